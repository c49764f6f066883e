//! The mesh's own messages. They are encoded with postcard, so the order of fields and variants is
//! part of the wire format.

use meshpay_base::{Address, NodeKind};
use serde::{Deserialize, Serialize};

use super::packet::Endpoint;
use super::replication::ReplicationMessage;
use crate::id::{Boot, KioskId, ShortId, is_sequence_newer};

/// The most kiosks that one advertisement offers.
pub(crate) const MAX_OFFER_COUNT: usize = 3;
/// The most adjacencies of a kiosk. Its record lists all of them.
pub(crate) const MAX_EDGE_COUNT: usize = 1024;

/// The most channel peers in one registration.
pub(crate) const MAX_REGISTERED_PEER_COUNT: usize = 8;

/// A message for a neighbor.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum LinkMessage {
    /// The first message on a link.
    Hello {
        address: Address,
        kind: NodeKind,
    },
    /// Replaces the sender's previous advertisement.
    Advertisement(Advertisement),
    /// Travels up the gradient to a kiosk, and leaves a host route to the phone. The list holds
    /// the channel peers that are to be told of the phone's departure.
    Register(Registration, Vec<Endpoint>),
    /// The sender's path to its home kiosk changed, so its children must register again.
    PathChanged,
    /// Searches the vicinity for a node.
    Query(Query),
    /// Returns along the path of the query `id`, and leaves a host route to `target`.
    Reply {
        id: QueryId,
        target: Address,
    },
    /// Has no effect other than its acknowledgement, which shows that the link works.
    Probe,
    /// Travels up the gradient to a kiosk: the sender has lost its host routes to these phones.
    Lost(Vec<Address>),
    Replication(ReplicationMessage),
}

/// The kiosks that a node can reach without crossing another kiosk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Advertisement {
    /// The sender's home kiosk first, then the nearest kiosks of other components.
    pub offers: [Option<Offer>; MAX_OFFER_COUNT],
}

impl Advertisement {
    pub fn iter_offers(&self) -> impl Iterator<Item = Offer> {
        self.offers.iter().flatten().copied()
    }

    /// Drops the offers that are of no use to a kiosk of `component`.
    pub fn remove_component(&mut self, component: ShortId) {
        *self = self.iter_offers().filter(|offer| offer.component != component).collect();
    }
}

impl FromIterator<Offer> for Advertisement {
    fn from_iter<I: IntoIterator<Item = Offer>>(offers: I) -> Self {
        let mut offers = offers.into_iter().fuse();
        Self { offers: std::array::from_fn(|_| offers.next()) }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Offer {
    pub kiosk: KioskId,
    /// Equal for kiosks that reach each other without phones.
    pub component: ShortId,
    /// From the sender to `kiosk`.
    pub hop_count: u8,
    /// About how many kiosks `kiosk` reaches live, itself included.
    pub kiosk_count: u16,
}

/// Orders the registrations of one phone, or the vicinity records of one kiosk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Version {
    pub boot: Boot,
    pub sequence: u16,
}

impl Version {
    /// Versions of different boots have no order, so the one that arrives later wins.
    pub fn replaces(self, current: Version) -> bool {
        self.boot != current.boot || is_sequence_newer(self.sequence, current.sequence)
    }
}

/// States that `phone` is registered at `kiosk`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Binding {
    pub phone: Address,
    pub kiosk: KioskId,
    pub version: Version,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Registration {
    pub binding: Binding,
    /// The earlier home kiosks that get a forwarding pointer: the last one, and the one that the
    /// resolvers name.
    pub former_kiosks: [Option<KioskId>; 2],
    /// Whether the resolvers get the binding too.
    pub should_publish: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct QueryId(#[serde(with = "postcard::fixint::le")] pub u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Query {
    pub id: QueryId,
    pub origin: Address,
    pub target: Address,
    /// How often the query may still be repeated to all neighbors.
    pub hop_limit: u8,
}

/// The payload of a control packet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Control {
    /// Kiosk records that the receiver may lack.
    MapUpdate(Vec<KioskRecord>),
    /// The sequence numbers of the sender's kiosk records. The receiver sends what is newer.
    MapSummary { sequences: Vec<(KioskId, u16)>, is_reply: bool },
    /// For a resolver: the phone is registered at the packet's source.
    Publish { phone: Address, version: Version },
    /// Confirms `Publish`.
    Published { phone: Address },
    /// For a former home kiosk: the phone is registered at the packet's source.
    Moved { phone: Address, version: Version },
    /// For the source of a packet that found no route.
    Unreachable { destination: Address },
    /// For a node that was told `Unreachable`: the phone has registered again.
    Located { phone: Address, kiosk: KioskId },
    /// For a channel peer: the packet's source field holds the sender's location.
    Announce,
    /// The current edges of a nearby kiosk.
    Vicinity(VicinityRecord),
    /// For a channel peer of the phone: its home kiosk has lost it. `Located` follows its return.
    Departed { phone: Address },
    /// For a channel peer, which answers with `Announce`.
    Ping,
}

/// Overrides the edges of a [`KioskRecord`] in the maps of nearby kiosks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct VicinityRecord {
    pub kiosk: KioskId,
    pub version: Version,
    /// The sequence number of the kiosk's latest [`KioskRecord`]. A later one replaces this record.
    pub base_sequence: u16,
    /// How often the record may still be repeated.
    pub hop_limit: u8,
    /// As [`KioskRecord::edges`].
    pub edges: Vec<(KioskId, u8)>,
}

/// One kiosk's entry in the kiosk map.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct KioskRecord {
    pub kiosk: KioskId,
    pub sequence: u16,
    /// A change tells other kiosks that this resolver lost its bindings.
    pub boot: Boot,
    /// Whether the record adds connectivity, and so is flooded without batching.
    pub is_urgent: bool,
    /// Adjacent kiosks and their costs; at most [`MAX_EDGE_COUNT`].
    pub edges: Vec<(KioskId, u8)>,
}
