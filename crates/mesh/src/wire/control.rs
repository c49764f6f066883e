//! The mesh's own messages. They are encoded with postcard, so the order of fields and variants is
//! part of the wire format.

use meshpay_base::{Address, NodeKind};
use meshpay_protocol::{NodeKey, Signature};
use serde::{Deserialize, Serialize};

use super::dtn::DtnMessage;
use super::packet::Endpoint;
use crate::PurgeToken;
use crate::handshake::Nonce;
use crate::id::{Boot, KioskId, ShortId};
use crate::signature::PublicIdentity;

/// The most kiosks that one advertisement offers.
pub const MAX_OFFER_COUNT: usize = 3;
/// The most offers in a [`LinkMessage::Borders`].
pub const MAX_BORDER_COUNT: usize = 32;
/// The most adjacencies of a kiosk. Its record lists all of them.
pub const MAX_EDGE_COUNT: usize = 1024;

/// The most channel peers in one registration.
pub const MAX_REGISTERED_PEER_COUNT: usize = 8;

/// A message for a neighbor.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LinkMessage {
    /// The first message on a link. A repeat changes only `is_leaf`.
    Hello {
        address: Address,
        kind: NodeKind,
        /// Whether the sender takes only the bundles that are for itself.
        is_leaf: bool,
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
    /// Returns along the path of the query `id`, and leaves a host route to its target.
    Reply {
        id: QueryId,
        /// The target, or a kiosk in its place, and its signature of [`QueryId::to_digest`].
        proof: (PublicIdentity, Signature),
    },
    /// Has no effect other than its acknowledgement, which shows that the link works.
    Probe,
    /// Travels up the gradient to a kiosk: the sender has lost its host routes to these phones.
    Lost(Vec<Address>),
    Dtn(DtnMessage),
    /// Starts or answers the handshake that proves the addresses of the hellos.
    Identity {
        identity: PublicIdentity,
        nonce: Nonce,
    },
    /// Shows that the sender holds the link's keys.
    Proof([u8; 8]),
    /// Returns along the path of the packet whose commitment the token opens.
    Delivered(PurgeToken),
    /// Travels up the gradient: further components that the sender reaches. Replaces its previous list.
    Borders(Vec<Offer>),
    /// Asks a phone for its advertisement and every change of it. Replaces the sender's previous lease.
    Solicit {
        /// The highest value stands for a lease without an end.
        lease_s: u16,
        scope: SolicitScope,
    },
    /// Asks the neighbor to leave the sender's radio to exchanges and counter payments.
    Pause {
        duration_ms: u16,
    },
}

/// Which phones relay a solicitation. A later variant includes the earlier ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SolicitScope {
    /// None.
    #[default]
    Neighbors,
    /// Those without a route, because the neighbors have offered the sender none.
    Routeless,
    /// This many more in a row, which also offer their routes to all neighbors. A kiosk needs bridges.
    Bridges(u8),
}

/// The kiosks that a node can reach without crossing another kiosk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Advertisement {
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
pub struct Offer {
    pub kiosk: KioskId,
    /// Equal for kiosks that reach each other without phones.
    pub component: ShortId,
    /// From the sender to `kiosk`.
    pub hop_count: u8,
    /// About how many kiosks `kiosk` reaches live, itself included.
    pub kiosk_count: u16,
    /// Whether so many phones of `kiosk` get payment messages that registering costs less than searching.
    pub is_busy: bool,
}

impl Offer {
    /// Returns whether `other` leads to the same kiosk, or to another one of its component.
    pub fn has_same_target(self, other: Self) -> bool {
        self.kiosk == other.kiosk || self.component == other.component
    }
}

/// The signed statement of the phone with `key` that it is registered at `kiosk`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Binding {
    pub key: NodeKey,
    pub kiosk: KioskId,
    /// The highest one of a phone counts, over all its boots.
    pub sequence: u32,
    /// Whether the phone may sleep, and wants `kiosk` to keep its packets.
    pub is_leaf: bool,
    pub signature: Signature,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Registration {
    pub binding: Binding,
    /// The earlier home kiosks that get a forwarding pointer: the last one, and the one that the
    /// resolvers name.
    pub former_kiosks: [Option<KioskId>; 2],
    /// Whether the resolvers get the binding too.
    pub should_publish: bool,
    /// How long after the loss of this path the phone registers again. Until then the kiosk searches
    /// for it, and reports no departure. Zero unless the phone is idle.
    pub max_silence_s: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct QueryId(#[serde(with = "postcard::fixint::le")] pub u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Query {
    pub id: QueryId,
    /// An alias, if the node writes to `target` under one.
    pub origin: Address,
    pub target: Address,
    /// How often the query may still be repeated to all neighbors.
    pub hop_limit: u8,
    pub bypass: Option<Bypass>,
}

impl Query {
    pub fn new(id: QueryId, origin: Address, target: Address, hop_limit: u8) -> Self {
        Self { id, origin, target, hop_limit, bypass: None }
    }
}

/// What a search for a way around a node asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Bypass {
    /// The query and its reply do not cross this node.
    pub avoided: KioskId,
    /// If present, a kiosk may reply in place of the target: one that has a route to this kiosk, or
    /// without it any.
    pub exit_target: Option<Option<KioskId>>,
}

/// The payload of a control packet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Control {
    /// Kiosk records that the receiver may lack.
    MapUpdate(Vec<KioskRecord>),
    /// The sequence numbers of the sender's kiosk records. The receiver sends what is newer.
    MapSummary { sequences: Vec<(KioskId, u16)>, kind: SummaryKind },
    /// For a resolver of the phone.
    Publish(Binding),
    /// Confirms `Publish`.
    Published { phone: Address },
    /// For a former home kiosk of the phone.
    Moved(Binding),
    /// For the source of a packet that found no route. Only a node on the packet's path knows
    /// `payload_hash`.
    Unreachable { destination: Address, payload_hash: [u8; 4] },
    /// For a node that was told `Unreachable`: the phone has registered again. For the phone
    /// itself: an earlier boot has used this sequence number.
    Located(Binding),
    /// For a channel peer, with a tag that derives from the pair's secret.
    Announce(Announcement, [u8; 8]),
    /// The current edges of a nearby kiosk.
    Vicinity(VicinityRecord),
    /// For a channel peer of the phone: its home kiosk has lost it. `Located` follows its return.
    Departed(Binding),
    /// Opaque bytes for the node of a nearby kiosk.
    Broadcast(Vec<u8>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SummaryKind {
    /// Lists the whole map. The receiver replies if that shows a record which it lacks.
    Request,
    Reply,
    /// Lists only the region of a kiosk that has just booted with a stored map.
    Regional,
}

impl Control {
    /// Whether the repair of a loss on the first link may take some seconds.
    pub fn is_deferrable(&self) -> bool {
        match self {
            Self::MapUpdate(records) => records.iter().all(|record| !record.is_urgent),
            _ => false,
        }
    }
}

/// Where the sender is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Announcement {
    pub kiosk: Option<KioskId>,
    /// That of the sender's latest [`Binding`].
    pub sequence: u32,
    /// Whether the receiver is to answer with its own announcement.
    pub is_ping: bool,
    /// Whether the sender will soon be asleep.
    pub is_leaf: bool,
}

/// Overrides the edges of a [`KioskRecord`] in the maps of nearby kiosks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VicinityRecord {
    pub kiosk: KioskId,
    pub boot: Boot,
    pub sequence: u32,
    /// The sequence number of the kiosk's latest [`KioskRecord`]. A later one replaces this record.
    pub base_sequence: u16,
    /// How often the record may still be repeated.
    pub hop_limit: u8,
    /// As [`KioskRecord::edges`].
    pub edges: Vec<(KioskId, u8)>,
    pub signature: Signature,
}

/// One kiosk's entry in the kiosk map.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KioskRecord {
    pub kiosk: KioskId,
    pub sequence: u16,
    /// A change tells other kiosks that this resolver lost its bindings.
    pub boot: Boot,
    /// Whether the record adds connectivity, and so is flooded without batching.
    pub is_urgent: bool,
    /// Adjacent kiosks and their costs, sorted by id; at most [`MAX_EDGE_COUNT`].
    pub edges: Vec<(KioskId, u8)>,
    pub signature: Signature,
    /// Present if the receiver may not know it.
    pub identity: Option<PublicIdentity>,
}

/// Names a payload in [`Control::Unreachable`].
pub fn hash_payload(payload: &[u8]) -> [u8; 4] {
    (crate::id::hash_bytes(0, payload) as u32).to_le_bytes()
}
