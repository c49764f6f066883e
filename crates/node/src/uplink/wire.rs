//! The messages between gateways and the nodes that use them. None of them is trusted with money.

use meshpay_protocol::ledger::{SealedAnswer, SealedRequest, Signable, Signed};
use meshpay_protocol::{Credential, NodeKey};
use serde::{Deserialize, Serialize};

use super::directory::MAX_GATEWAY_COUNT;
use crate::transport::Locator;
use crate::transport::control::{ControlBody, ControlKind};
use crate::transport::transfers::TransferMessage;

/// A node's statement that its last ledger sync has succeeded.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Announcement {
    /// Grows with the ledger's time, so it orders a gateway's announcements over all its boots.
    pub sequence: u64,
    /// The first `sequence` since the gateway's connection last returned.
    pub window: u64,
    pub credential: Option<Credential>,
    pub locator: Option<Locator>,
}

impl Signable for Announcement {
    const DOMAIN: &'static str = "gateway-announcement";
}

/// An [`Announcement`], and what the sender knows of its gateway.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct GatewayOffer {
    pub announcement: Signed<Announcement>,
    pub age_s: u32,
    /// The nodes that have passed the announcement on.
    pub hop_count: u8,
    /// Whether the gateway has lost its connection since the announcement.
    pub is_offline: bool,
}

/// Tells a requester's sealed requests apart.
pub(crate) type SyncId = u32;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ForwardRequest {
    pub id: SyncId,
    /// The requester's. It gives a quota apart from that of the strangers.
    pub credential: Option<Credential>,
    pub locator: Option<Locator>,
    /// Whether the sync has an action, such as a close or a filing. It then goes first.
    pub has_action: bool,
    pub request: SealedRequest,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum UplinkMessage {
    /// Asks for [`Self::Offers`]. A node that knows no gateway does not answer.
    Query(Option<Locator>),
    /// As [`Self::Query`], from the other end of a close. A receiver that has taken the close to the ledger offers itself.
    CloseQuery(Option<Locator>),
    Offers(Vec<GatewayOffer>),
    /// The ledger has a proposal or a close that concerns the receiver. The sender has used this gateway.
    SyncHint(GatewayOffer),
    Request(Box<ForwardRequest>),
    /// The gateway has no connection, and keeps the request for its next window.
    Stored {
        id: SyncId,
        /// False if the gateway has only had the connection that every node had before the outage.
        expects_window: bool,
    },
    /// The ledger has returned an error, so only a new request can be answered.
    Rejected(SyncId),
    Answer {
        id: SyncId,
        answer: SealedAnswer,
        is_online: bool,
    },
    /// A step in the transfer of a large [`Self::Request`] or [`Self::Answer`].
    Transfer(TransferMessage),
}

impl ControlBody for UplinkMessage {
    const KIND: ControlKind = ControlKind::Uplink;

    fn is_well_formed(&self) -> bool {
        !matches!(self, Self::Offers(offers) if offers.len() > MAX_GATEWAY_COUNT)
    }
}

/// What a node sends to its nearby kiosks, whose keys it may not know.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Broadcast {
    /// As [`UplinkMessage::Query`].
    Query { key: NodeKey, locator: Option<Locator> },
    /// A kiosk without a connection floods a new `offer` to its other neighbors.
    Offer { offer: Box<GatewayOffer>, sender: Option<Locator> },
}
