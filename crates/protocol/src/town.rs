//! What the ledger tells a wallet of the town's roster, and what the wallet reports back. None of it moves money.

use meshpay_base::Timestamp;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::codec::{Digest, hash};
use crate::keys::NodeKey;
use crate::state::Opening;

/// What a wallet does in its town. Of a planned channel's ends, the lower role proposes it.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Encode, Decode,
)]
#[serde(rename_all = "lowercase")]
#[cbor(flat)]
pub enum Role {
    #[n(0)]
    Resident,
    #[n(1)]
    Vendor,
    #[n(2)]
    Kiosk,
}

/// One wallet's part of the roster.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct Membership {
    #[n(0)]
    pub name: String,
    #[n(1)]
    pub role: Role,
    /// The channels that the operator has funded and cannot sign for, opened or not.
    #[n(2)]
    pub channels: Vec<PlannedChannel>,
    /// The town's kiosks and vendors. A resident gets only the vendors of its unplanned channels.
    #[n(3)]
    pub directory: Vec<DirectoryEntry>,
}

impl Membership {
    /// The value of [`Readiness::membership_digest`].
    pub fn to_digest(&self) -> Digest {
        hash("membership", self)
    }
}

/// A channel that opens once both ends have accepted it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct PlannedChannel {
    #[n(0)]
    pub opening: Opening,
    /// A kiosk does not learn a resident's name.
    #[n(1)]
    pub peer_name: Option<String>,
    #[n(2)]
    pub peer_role: Role,
}

/// A kiosk or a vendor.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct DirectoryEntry {
    #[n(0)]
    pub key: NodeKey,
    #[n(1)]
    pub name: String,
    #[n(2)]
    pub role: Role,
}

/// What a member reports at each ledger sync. Its values are coarse, so that they reveal no payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct Readiness {
    /// The view omits the [`Membership`] while it has this digest.
    #[n(0)]
    pub membership_digest: Digest,
    /// Until when the wallet can pay without a kiosk: the last expiry of its open reservations that have money
    /// left, rounded down to a day. It is far in the future while the wallet has money in a private channel.
    #[n(1)]
    pub reserved_until: Option<Timestamp>,
    /// Whether any channel peer has money on its side.
    #[n(2)]
    pub can_receive: bool,
    /// The wallet's own share of its channels, rounded down. Absent unless its user shares it.
    #[n(3)]
    pub fill_percent: Option<u8>,
}
