//! The types that cross the boundary between the mesh and the node that drives it.

use std::time::Duration;

use meshpay_base::{Address, LinkId};
use serde::{Deserialize, Serialize};

use crate::id::KioskId;
use crate::wire::packet::Progress;
use crate::{DropCounts, DropReason, WireError};

/// The largest payload of one message.
pub const MAX_PAYLOAD_BYTES: usize = 512 * 1024;
/// The largest payload that is expected to cross a link within any contact: 0.5 s at 250 kbit/s.
pub const MAX_SHORT_PAYLOAD_BYTES: usize = 16 * 1024;

/// The scheduling class of a message, from the most to the least urgent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Priority {
    /// Ends a lock. Payment traffic.
    Resolve,
    /// Starts a lock that a person waits for, or asks a node nearby for its route. Payment traffic.
    Lock,
    /// Searches for the channel path of such a lock, or repairs radio routes.
    Discovery,
    /// Starts any other lock. Payment traffic.
    RemoteLock,
    /// Searches for the channel path of such a lock.
    Background,
    /// A copy for a neighbor's store. Payment traffic.
    Bundle,
    /// Maintains routing state.
    Upkeep,
}

impl Priority {
    /// Whether messages of this class count as payment traffic.
    pub fn is_payment(self) -> bool {
        matches!(self, Self::Resolve | Self::Lock | Self::RemoteLock | Self::Bundle)
    }
}

/// Where a node is: the kiosk that holds a path to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Locator {
    pub(crate) kiosk: KioskId,
}

impl Locator {
    /// Where the owner of an [`Alias`] is: back along the path of its message.
    pub const RETURN_PATH: Self = Self { kiosk: KioskId::ALIAS };

    /// Where the kiosk with `address` is.
    pub fn from_kiosk(address: Address) -> Self {
        Self { kiosk: address.into() }
    }
}

/// Ends the bundles of one message. The message holds only the token's hash, so a third party that
/// cannot compute the token cannot stop the message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PurgeToken(pub [u8; 8]);

impl PurgeToken {
    /// The token of a message whose sender names none. Any node can compute it.
    pub fn from_payload(payload: &[u8]) -> Self {
        Self(crate::wire::dtn::hash_parts(&[b"public purge token", payload]))
    }
}

/// How widely a message is replicated if it has no live route.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Spread {
    /// Toward lower ages of the destination.
    #[default]
    Narrow,
    /// The same with three times the slack.
    Wide,
    /// To every node, whatever the ages, which may be false.
    Epidemic,
}

/// How a message is carried when no live route exists.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Carry {
    /// A secret that the destination can compute from the payload, and then passes to
    /// [`Mesh::purge`](crate::Mesh::purge). Without one, any node can end the message's bundles.
    pub purge_token: Option<PurgeToken>,
    /// A sender widens this when it repeats a message.
    pub spread: Spread,
    /// Whether a person waits for the message. For a few seconds it is then replicated at the speed
    /// of the links, at several times the cost.
    pub is_urgent: bool,
    /// The earlier transmissions that got no answer. The delivery of a repeat is proven even on a lossy
    /// radio, and its load does not count against messages with a lower `retry_count`.
    pub retry_count: u32,
}

/// A message for [`Mesh::send`](crate::Mesh::send).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Message {
    /// The node that receives `payload`.
    pub destination: Address,
    /// Where `destination` last said it was. A missing or stale locator costs only time.
    pub locator: Option<Locator>,
    /// The scheduling class.
    pub priority: Priority,
    /// Whether no payment waits for the message. It then yields the radio like a relayed one, even if
    /// `destination` is a neighbor.
    pub is_deferrable: bool,
    /// How long a delivery remains useful.
    pub lifetime: Duration,
    /// Present if the destination proves the delivery. Nodes may then also store and carry payment
    /// traffic when no live route exists.
    pub carry: Option<Carry>,
    /// A newer message with the same source, destination and topic supersedes older ones.
    pub topic: Option<u32>,
    /// At most [`MAX_PAYLOAD_BYTES`] opaque bytes. A larger payload is undeliverable.
    pub payload: Vec<u8>,
}

/// What the header of a message names in place of its source.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Alias {
    /// Unpredictable, and used toward one destination only.
    pub address: Address,
    /// The hop count with which the packet starts, so that a neighbor cannot tell that it starts here.
    pub initial_hop_count: u8,
}

impl Alias {
    /// The alias `address`, with an initial hop count from one `random` byte.
    pub fn new(address: Address, [random]: [u8; 1]) -> Self {
        Self { address, initial_hop_count: random % 32 }
    }
}

/// A frame for the driver to transmit.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Frame {
    /// The link that carries the frame.
    pub link: LinkId,
    /// At most the link's `mtu_bytes`.
    pub bytes: Vec<u8>,
    /// How many of `bytes` are payment messages or their acknowledgements.
    pub payment_byte_count: usize,
}

/// What the header of a delivered message claims. It counts only once the node has authenticated the payload.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Arrival {
    /// Where the sender was.
    pub locator: Option<Locator>,
    /// The class in which the message crossed its last link.
    pub priority: Priority,
    /// That link, which a sender cannot choose freely as it can its address.
    pub link: Option<LinkId>,
    pub(crate) is_urgent: bool,
    pub(crate) progress: Progress,
    pub(crate) spread: Spread,
    /// Present if bundles exist.
    pub(crate) bundle_age_s: Option<u16>,
}

impl Arrival {
    /// The arrival of a message from an [`Alias`], with what its payload has revealed.
    pub fn resolve_alias(mut self, locator: Option<Locator>, initial_hop_count: u8) -> Self {
        self.progress.hop_count = self.progress.hop_count.saturating_sub(initial_hop_count);
        Self { locator: locator.filter(|locator| *locator != Locator::RETURN_PATH), ..self }
    }
}

/// What the mesh reports to its node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// A message arrived. It may be a duplicate.
    Delivered {
        /// The claimed sender. The mesh does not authenticate it.
        source: Address,
        /// The sender's bytes.
        payload: Vec<u8>,
        /// Whether the message was relayed or carried although its source is a neighbor now. A
        /// source uses its direct link, so such a message is probably old.
        is_detoured: bool,
        /// Whether bundles of the message exist, which [`Mesh::purge`](crate::Mesh::purge) ends.
        is_replicated: bool,
        /// For [`Mesh::confirm_delivery`](crate::Mesh::confirm_delivery).
        arrival: Arrival,
    },
    /// A message arrived for an [`Alias`] under which this node has written to `source`.
    Replied {
        /// The claimed sender.
        source: Address,
        /// The sender's bytes.
        payload: Vec<u8>,
    },
    /// A nearby node has given these bytes to [`Mesh::broadcast_to_kiosks`](crate::Mesh::broadcast_to_kiosks). The mesh
    /// does not authenticate them.
    Broadcast(Vec<u8>),
    /// This kiosk's map, for [`Mesh::restore_map`](crate::Mesh::restore_map) at the next boot.
    StoreMap(Vec<u8>),
    /// A direct link to this node came up, or this tracked peer got a route or moved.
    Reachable(Address),
    /// This leaf has gained a route to a kiosk, which it may have for only seconds.
    Attached,
    /// A message from this node found no live route. It may still arrive late. Congestion never
    /// causes this event.
    Undeliverable {
        /// The message's destination.
        destination: Address,
    },
}

/// What the mesh expects of a message sent now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PathEstimate {
    /// A route exists.
    Live {
        /// The expected one-way delay of a typical message.
        latency: Duration,
        /// The expected number of radio links; zero over an Internet link.
        hop_count: u32,
    },
    /// The destination's position is not known, but a message may find it.
    Unknown,
    /// No live route exists. Only a carried message can arrive.
    Unreachable,
}

/// Counters since the boot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MeshStatistics {
    /// Messages passed to `send`.
    pub sent_count: u64,
    /// Messages delivered to this node.
    pub delivered_count: u64,
    /// The radio links that the delivered messages crossed.
    pub delivered_hop_count: u64,
    /// Packets queued on a link, from any source.
    pub forwarded_count: u64,
    /// Packets that found no route at this node and waited.
    pub held_count: u64,
    /// Bundles that this node has stored.
    pub bundle_count: u64,
    /// Bundles that it has passed on.
    pub bundle_transfer_count: u64,
    /// Bundles dropped because the store was full.
    pub bundle_eviction_count: u64,
    /// Frames, link messages and packets that had no effect, by their reason.
    pub drop_counts: DropCounts,
    /// Links that stopped acknowledging before the driver reported their end.
    pub link_stall_count: u64,
    /// The most frames of classes below `Lock` that one `Resolve` packet waited for on a link,
    /// without their retransmissions.
    pub max_resolve_wait_frame_count: u32,
    /// Neighbors whose proof of their address was wrong or late.
    pub unproven_neighbor_count: u64,
    /// Packets that arrived only because this node sent a copy around its next hop.
    pub recovered_count: u64,
    /// The frame version of the latest neighbor that speaks another than [`FRAME_VERSION`](crate::FRAME_VERSION).
    /// The two exchange nothing.
    pub incompatible_version: Option<u8>,
    /// Why the latest invalid frame or message did not decode.
    pub last_error: Option<WireError>,
}

impl MeshStatistics {
    /// Counts and logs one input of the kind `input`.
    pub(crate) fn record_drop(&mut self, input: &'static str, reason: DropReason) {
        self.drop_counts.record_drops(input, reason, 1);
    }

    pub(crate) fn record_error(&mut self, error: WireError) {
        self.record_drop(error.as_str(), DropReason::Invalid);
        if let WireError::UnsupportedVersion(version) = error {
            self.incompatible_version = Some(version);
        }
        self.last_error = Some(error);
    }
}
