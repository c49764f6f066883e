//! The messages that move no money, and what their packets may reveal.

use meshpay_base::Address;
use meshpay_mesh::{Locator, Priority};
use meshpay_protocol::{NodeKey, PaidIdPage};
use serde::{Deserialize, Serialize};

use crate::payments::probes::ProbeMessage;
use crate::peers::key_directory::MAX_KEY_COUNT;
use crate::peers::paid_ids::PaidIdQuery;
use crate::reservations::ReservationMessage;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ControlMessage {
    /// A router's message, with the keys of relays that it names.
    Routing(Vec<u8>, Vec<NodeKey>),
    Probe(ProbeMessage),
    Reservation(ReservationMessage),
    /// Asks for the keys of nodes in the receiver's table.
    KeyRequest(KeyUse, Vec<Address>),
    Keys(Vec<NodeKey>),
    PaidIdQuery(PaidIdQuery),
    /// Answers the [`PaidIdQuery`] with this nonce.
    PaidIds(u64, PaidIdPage),
}

impl ControlMessage {
    pub fn is_well_formed(&self) -> bool {
        match self {
            Self::Routing(_, keys) | Self::Keys(keys) => keys.len() <= MAX_KEY_COUNT,
            Self::KeyRequest(_, addresses) => addresses.len() <= MAX_KEY_COUNT,
            Self::Reservation(message) => message.is_well_formed(),
            Self::PaidIds(_, page) => page.ids.len() <= PaidIdPage::MAX_RECORD_COUNT,
            Self::Probe(_) | Self::PaidIdQuery(_) => true,
        }
    }
}

/// What keys are requested for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum KeyUse {
    Table,
    /// A payer asks its payee.
    LiveRoute,
    CarriedRoute,
}

impl KeyUse {
    /// Addresses a request for keys, or its reply.
    pub fn address_control_message(
        self,
        receiver: Address,
        control: ControlMessage,
    ) -> OutgoingControlMessage {
        let outgoing = match self {
            Self::Table => {
                OutgoingControlMessage::new(receiver, Priority::Upkeep, Disclosure::Public, control)
            }
            _ => OutgoingControlMessage::new(
                receiver,
                Priority::Discovery,
                Disclosure::Private,
                control,
            ),
        };
        OutgoingControlMessage { is_carried: self == Self::CarriedRoute, ..outgoing }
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
    pub control: ControlMessage,
}

impl OutgoingControlMessage {
    pub fn new(
        receiver: Address,
        priority: Priority,
        disclosure: Disclosure,
        control: ControlMessage,
    ) -> Self {
        Self { receiver, locator: None, priority, disclosure, is_carried: false, control }
    }
}
