//! The mesh's own messages. They are encoded with postcard, so the order of fields and variants is
//! part of the wire format.

use meshpay_base::{Address, NodeKind};
use serde::{Deserialize, Serialize};

use super::packet::Endpoint;
use crate::id::{KioskId, ShortId, is_sequence_newer};

/// The most kiosks that one advertisement offers.
pub(crate) const MAX_OFFER_COUNT: usize = 3;
/// The most edges in one kiosk's record.
pub(crate) const MAX_EDGE_COUNT: usize = 14;

/// The most channel peers in one registration.
pub(crate) const MAX_REGISTERED_PEER_COUNT: usize = 8;
/// The most habitual destinations in one registration.
pub(crate) const MAX_DESTINATION_COUNT: usize = 5;
/// The most kiosks in one delay vector.
const MAX_DELAY_COUNT: usize = 1024;

/// A message for a neighbour.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum LinkMessage {
    /// The first message on a link.
    Hello { address: Address, kind: NodeKind },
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
    Reply { id: QueryId, target: Address },
    /// Has no effect other than its acknowledgement, which shows that the link works.
    Probe,
    /// Travels up the gradient to a kiosk: the sender has lost its host routes to these phones.
    Lost(Vec<Address>),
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
    /// Whether `kiosk` has no live path to most of the town.
    pub is_partitioned: bool,
}

/// Orders the registrations of one phone, or the vicinity records of one kiosk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Version {
    /// Random per boot, because the mesh stores no sequence number.
    pub boot: u8,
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

/// A binding as the kiosks of a partitioned town gossip it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LocationRecord {
    pub binding: Binding,
    /// The kiosk at which the phone entered its current district.
    pub anchor: KioskId,
    /// The seconds since the registration.
    pub age_s: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Registration {
    pub binding: Binding,
    /// The earlier home kiosks that get a forwarding pointer: the last one, and the one that the
    /// resolvers name.
    pub former_kiosks: [Option<KioskId>; 2],
    /// Whether the resolvers get the binding too.
    pub should_publish: bool,
    /// If the phone has walked here from the first of `former_kiosks`, how long that took.
    pub travel_s: Option<u16>,
    /// Whether the phone has packets in custody, and so needs the kiosk's delay vector.
    pub is_carrying: bool,
    /// Kiosks at which a walking phone has stayed before, and to which it may be returning.
    pub destinations: [Option<KioskId>; MAX_DESTINATION_COUNT],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct QueryId(#[serde(with = "postcard::fixint::le")] pub u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Query {
    pub id: QueryId,
    pub origin: Address,
    pub target: Address,
    /// How often the query may still be repeated to all neighbours.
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
    Unreachable { destination: Address, topic: Option<u32> },
    /// For a node that was told `Unreachable`: the phone has registered again.
    Located { phone: Address, kiosk: KioskId },
    /// For a channel peer: the packet's source field holds the sender's location.
    Announce,
    /// The delay vector of `kiosk`. A phone answers with the vector of `requested`, if it has it.
    Delays { kiosk: KioskId, vector: DelayVector, requested: Option<KioskId> },
    /// For a neighbouring kiosk in a partitioned town: where phones have registered lately.
    Locations(Vec<LocationRecord>),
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

/// Expected store-and-carry delays to kiosks, in seconds: at most [`MAX_DELAY_COUNT`], sorted by id.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<(KioskId, u16)>")]
pub(crate) struct DelayVector(Vec<(KioskId, u16)>);

impl From<Vec<(KioskId, u16)>> for DelayVector {
    /// Keeps the lowest delay of each kiosk, and the nearest kiosks if there are too many.
    fn from(mut entries: Vec<(KioskId, u16)>) -> Self {
        // The input consists of sorted runs, which the stable sort merges.
        entries.sort();
        entries.dedup_by_key(|entry| entry.0);
        if entries.len() > MAX_DELAY_COUNT {
            entries.select_nth_unstable_by_key(MAX_DELAY_COUNT, |entry| (entry.1, entry.0));
            entries.truncate(MAX_DELAY_COUNT);
            entries.sort_unstable();
        }
        entries.shrink_to_fit();
        Self(entries)
    }
}

impl DelayVector {
    pub fn get_delay_s(&self, kiosk: KioskId) -> Option<u16> {
        self.0.binary_search_by_key(&kiosk, |entry| entry.0).ok().map(|index| self.0[index].1)
    }

    pub fn iter(&self) -> impl Iterator<Item = (KioskId, u16)> {
        self.0.iter().copied()
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn get_size_bytes(&self) -> usize {
        size_of_val(&*self.0)
    }
}

/// One kiosk's entry in the kiosk map.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct KioskRecord {
    pub kiosk: KioskId,
    pub sequence: u16,
    /// Random per boot. A change tells other kiosks that this resolver lost its bindings.
    pub boot: u8,
    /// Whether the record adds connectivity, and so is flooded without batching.
    pub is_urgent: bool,
    /// Adjacent kiosks and their costs; at most [`MAX_EDGE_COUNT`].
    pub edges: Vec<(KioskId, u8)>,
}
