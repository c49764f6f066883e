//! The messages that move no money, as kinds and bytes, and what their packets may reveal.

use meshpay_base::Address;
use meshpay_mesh::{Locator, Priority};
use meshpay_protocol::codec::{decode, encode};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::api::Rejection;

/// Selects the component that decodes a [`ControlMessage`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ControlKind {
    Routing,
    Probe,
    Tunnel,
    KeyRequest,
    Keys,
    PaidIdQuery,
    PaidIds,
    EchoRequest,
    EchoReply,
    Advert,
    Vendors,
    AdvertRequest,
    StatusQuery,
    Status,
    Uplink,
}

/// A component's own message type.
pub(crate) trait ControlBody: Serialize + DeserializeOwned {
    const KIND: ControlKind;

    /// Whether a decoded body is within its size limits, and any signature in it is valid.
    fn is_well_formed(&self) -> bool {
        true
    }
}

/// An encoded [`ControlBody`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct ControlMessage {
    pub kind: ControlKind,
    pub bytes: Vec<u8>,
}

impl ControlMessage {
    pub fn encode_body<Body: ControlBody>(body: &Body) -> Self {
        Self { kind: Body::KIND, bytes: encode(body) }
    }

    pub fn decode_body<Body: ControlBody>(&self) -> Result<Body, Rejection> {
        if self.kind != Body::KIND {
            return Err(Rejection::UnexpectedKind);
        }
        decode(&self.bytes).ok().filter(Body::is_well_formed).ok_or(Rejection::Malformed)
    }
}

/// Who learns the sender of a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Disclosure {
    /// The receiver, and every carrier.
    Public,
    /// Only the receiver.
    Private,
    /// Nobody.
    Anonymous,
    /// The message answers an anonymous one, so its receiver is an alias.
    Reply,
}

#[derive(Debug)]
pub(crate) struct OutgoingControlMessage {
    pub receiver: Address,
    pub locator: Option<Locator>,
    pub priority: Priority,
    pub disclosure: Disclosure,
    /// Whether nodes store and carry the message if it has no live route.
    pub is_carried: bool,
    /// Whether a person waits for it, so that relays pass it around a silent neighbor as early as a payment.
    pub is_urgent: bool,
    pub control: ControlMessage,
}

impl OutgoingControlMessage {
    pub fn new(
        receiver: Address,
        priority: Priority,
        disclosure: Disclosure,
        body: &impl ControlBody,
    ) -> Self {
        let control = ControlMessage::encode_body(body);
        Self {
            receiver,
            locator: None,
            priority,
            disclosure,
            is_carried: false,
            is_urgent: false,
            control,
        }
    }
}
