//! The in-memory form of a scenario directory.

use std::collections::BTreeMap;

use meshpay_base::NodeKind;
use serde::{Deserialize, Serialize};

use crate::generator::stream_contacts;
use crate::{Contact, ContactCache, Contacts, Fault, FaultTimeline, Settings, Uplinks};

/// A node's index in [`Scenario::nodes`].
pub type NodeId = u32;

/// The most nodes in a scenario.
pub const MAX_NODE_COUNT: usize = 1_000_000;

/// The largest balance or payment amount.
pub const MAX_AMOUNT_CENTS: u64 = 1_000_000_000_000;

/// Everything that a run takes as input.
#[derive(Clone, Debug, PartialEq)]
pub struct Scenario {
    /// `scenario.toml`.
    pub settings: Settings,
    /// Indexed by [`NodeId`].
    pub nodes: Vec<Node>,
    /// In file order; at most one per pair.
    pub channels: Vec<Channel>,
    /// Read them with [`Scenario::iter_contacts`].
    pub contacts: Contacts,
    /// In file order, which need not be time order. A payment's position is its index in results.
    pub payments: Vec<Payment>,
    /// Sorted by time.
    pub faults: Vec<Fault>,
    /// What the wallets prepare for the outage with, in file order.
    pub past_purchases: Vec<PastPurchase>,
    /// When single nodes reach the ledger in the storm.
    pub uplinks: Uplinks,
    /// By node, the cents in its ledger account besides its deposits. A missing node has none.
    pub account_balances: BTreeMap<NodeId, u64>,
}

impl Scenario {
    /// Returns a scenario with `nodes` and nothing else.
    pub fn new(settings: Settings, nodes: Vec<Node>) -> Self {
        Self {
            settings,
            nodes,
            channels: Vec::new(),
            contacts: Contacts::Stored(Vec::new()),
            payments: Vec::new(),
            faults: Vec::new(),
            past_purchases: Vec::new(),
            uplinks: Uplinks::default(),
            account_balances: BTreeMap::new(),
        }
    }

    /// Iterates over the merged contacts in order of start time. They lie within
    /// `0..duration_us` and take no account of faults.
    pub fn iter_contacts(&self) -> Box<dyn Iterator<Item = Contact> + Send + '_> {
        match &self.contacts {
            Contacts::Stored(contacts) => Box::new(contacts.iter().copied()),
            Contacts::Generated(options) => {
                Box::new(stream_contacts(options, self.settings.duration_us))
            }
            Contacts::Cached(cache) => Box::new(cache.iter()),
        }
    }

    /// Starts to compute generated contacts once, in the background, for all later passes. The
    /// duration must not change afterwards.
    pub fn cache_contacts(&mut self) {
        if let Contacts::Generated(options) = &self.contacts {
            let cache = ContactCache::start(options.clone(), self.settings.duration_us);
            self.contacts = Contacts::Cached(cache);
        }
    }

    /// Returns whether the link of `nodes` uses the radio of `[link.backbone]`.
    pub fn is_backbone_link(&self, nodes: [NodeId; 2]) -> bool {
        self.settings.backbone_link.is_some()
            && nodes.iter().all(|node| self.nodes[*node as usize].kind == NodeKind::Kiosk)
    }

    /// Returns the set-up time of the link of `contact`.
    pub fn get_setup_us(&self, contact: Contact) -> u64 {
        let is_backbone = self.is_backbone_link([contact.node_a, contact.node_b]);
        self.settings.list_radios()[usize::from(is_backbone)].setup_us
    }

    /// Returns the past purchases by payer.
    pub fn group_past_purchases(&self) -> BTreeMap<NodeId, Vec<PastPurchase>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for purchase in &self.past_purchases {
            groups.entry(purchase.payer).or_default().push(*purchase);
        }
        groups
    }

    /// Combines overlapping faults into per-node intervals.
    pub fn build_fault_timeline(&self) -> FaultTimeline {
        FaultTimeline::new(self.nodes.len(), &self.faults)
    }
}

/// A device.
#[derive(Clone, Debug, PartialEq)]
pub struct Node {
    /// Phone or kiosk.
    pub kind: NodeKind,
    /// Untrusted display text; may be empty.
    pub name: String,
    /// Where the node is when it has no waypoints. For reports only.
    pub position: Option<Position>,
    /// The node's movement in time order. For reports only.
    pub waypoints: Vec<Waypoint>,
}

impl Node {
    /// Returns a node without name or position.
    pub fn new(kind: NodeKind) -> Self {
        Self { kind, name: String::new(), position: None, waypoints: Vec::new() }
    }

    /// Returns the position at `time_us`, interpolated linearly between waypoints.
    pub fn get_position(&self, time_us: u64) -> Option<Position> {
        let (passed, remaining) =
            self.waypoints.split_at(self.waypoints.partition_point(|w| w.time_us <= time_us));
        match (passed.last(), remaining.first()) {
            (Some(from), Some(to)) => Some(from.interpolate_position(to, time_us)),
            (Some(only), None) | (None, Some(only)) => Some(only.position),
            (None, None) => self.position,
        }
    }
}

/// A point in a plane, in metres.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Position {
    /// Metres east.
    pub x_m: f64,
    /// Metres north.
    pub y_m: f64,
}

impl Position {
    /// Returns the straight-line distance to `other`.
    pub fn get_distance_m(self, other: Position) -> f64 {
        let (east_m, north_m) = (self.x_m - other.x_m, self.y_m - other.y_m);
        (east_m * east_m + north_m * north_m).sqrt()
    }
}

/// A node's position at one time. It moves in a straight line to its next waypoint.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Waypoint {
    /// When the node is at `position`.
    pub time_us: u64,
    /// Where the node is at `time_us`.
    pub position: Position,
}

impl Waypoint {
    /// Returns the position at `time_us`, which lies in `self.time_us..next.time_us`.
    pub(crate) fn interpolate_position(&self, next: &Waypoint, time_us: u64) -> Position {
        let fraction = (time_us - self.time_us) as f64 / (next.time_us - self.time_us) as f64;
        let (from, to) = (self.position, next.position);
        Position {
            x_m: from.x_m + (to.x_m - from.x_m) * fraction,
            y_m: from.y_m + (to.y_m - from.y_m) * fraction,
        }
    }
}

/// A channel that is opened before time 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Channel {
    /// One end.
    pub node_a: NodeId,
    /// The other end.
    pub node_b: NodeId,
    /// What `node_a` can send at first.
    pub balance_a_cents: u64,
    /// What `node_b` can send at first.
    pub balance_b_cents: u64,
    /// Whether it carries only payments between its ends, which have no internet link.
    pub is_private: bool,
}

impl Channel {
    /// Returns a channel that is not private. `balances_cents` are in the order of the nodes.
    pub fn new([node_a, node_b]: [NodeId; 2], balances_cents: [u64; 2]) -> Self {
        let [balance_a_cents, balance_b_cents] = balances_cents;
        Self { node_a, node_b, balance_a_cents, balance_b_cents, is_private: false }
    }

    /// Returns the sum of both balances.
    pub fn get_total_cents(&self) -> u64 {
        self.balance_a_cents.saturating_add(self.balance_b_cents)
    }
}

/// How the payer learns about the payee.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Method {
    /// A counter payment: the payer scans a new invoice.
    Invoice,
    /// A remote payment: the payer knows the payee's static address.
    Address,
}

impl Method {
    /// The names in `payments.csv`.
    pub(crate) const NAMES: [(&str, Method); 2] =
        [("invoice", Method::Invoice), ("address", Method::Address)];
}

/// A counter purchase before the storm. It moves no money.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PastPurchase {
    /// The customer.
    pub payer: NodeId,
    /// The vendor; never the payer.
    pub payee: NodeId,
    /// Positive.
    pub amount_cents: u64,
}

/// An offered payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Payment {
    /// When the payer's client asks for it.
    pub time_us: u64,
    /// The sender.
    pub payer: NodeId,
    /// The recipient; never the payer.
    pub payee: NodeId,
    /// What the payee receives; positive.
    pub amount_cents: u64,
    /// The time from `time_us` to the deadline.
    pub timeout_us: u64,
    /// Counter or remote.
    pub method: Method,
}

impl Payment {
    /// Returns `time_us + timeout_us`.
    pub fn get_deadline_us(&self) -> u64 {
        self.time_us.saturating_add(self.timeout_us)
    }
}
