//! The channels that a node holds between payments: its own, and a bounded selection of others.

use std::collections::BTreeMap;
use std::time::Duration;

use meshpay_base::{Address, NodeKind};

use crate::bridges::{Bridges, MAX_REPORT_EDGE_COUNT};
use crate::cost::CostModel;
use crate::graph::{Edge, EdgeState, Graph, Vertex};
use crate::selection::{select_table, select_vicinity};
use crate::sketch::Sketch;
use crate::units::{AdvertisedFees, Delay, Liquidity, Tick};
use crate::wire::Scope;
use crate::{ChannelInfo, PathEstimate, Radio, RouterConfig};

/// The number of other nodes' channels that a node may hold in a town of any size.
const MIN_CHANNEL_LIMIT: usize = 200;
/// The part of the limit that the table leaves to the cache and to running searches.
const SEARCH_RESERVE_COUNT: usize = 72;
/// The most own channels that take part in routing.
const MAX_OWN_CHANNEL_COUNT: usize = 16_384;
/// The shortest time between two reports about one backbone channel.
const REPORT_INTERVAL: Duration = Duration::from_secs(30);
/// The share of a kiosk's channel limit that holds reports of settled phones.
const BRIDGE_PERCENT: usize = 30;
const SUFFICIENT_BACKBONE_EDGE_COUNT: usize = 8;
/// Added to a pending channel's carry delay: its peer is often not where it was last heard.
const PENDING_DELAY: Duration = Duration::from_secs(60);
/// The size of a [`Scope::Vicinity`] reply.
const VICINITY_EDGE_COUNT: usize = 8;

pub struct Table {
    address: Address,
    kind: NodeKind,
    fees: AdvertisedFees,
    max_hop_count: usize,
    max_channel_limit: usize,
    own_channels: BTreeMap<Address, ChannelInfo>,
    /// Own channels that `graph` does not reflect yet, because they were just opened or closed.
    unpublished_peers: Vec<(Address, NodeKind)>,
    graph: Graph,
    bridges: Bridges,
    /// The census shares of this node's phone peers.
    delegated_shares: BTreeMap<Address, u16>,
    /// The edges of `graph` that are not this node's own.
    foreign_edge_count: usize,
    /// A lower bound of the number of channels in the town.
    town_channel_count: usize,
    sketch: Sketch,
    /// The part of the limit that is held outside the table.
    reserved_count: usize,
}

impl Table {
    pub fn new(config: &RouterConfig) -> Self {
        Self {
            address: config.address,
            kind: config.kind,
            fees: config.fees.into(),
            max_hop_count: config.max_hop_count.into(),
            max_channel_limit: config.options.max_channel_count.clamp(MIN_CHANNEL_LIMIT, 1024),
            own_channels: BTreeMap::new(),
            unpublished_peers: Vec::new(),
            graph: Graph::default(),
            bridges: Bridges::default(),
            delegated_shares: BTreeMap::new(),
            foreign_edge_count: 0,
            town_channel_count: 0,
            sketch: Sketch::default(),
            reserved_count: SEARCH_RESERVE_COUNT,
        }
    }

    pub fn get_graph(&self) -> &Graph {
        &self.graph
    }

    pub fn set_fees(&mut self, fees: AdvertisedFees) {
        self.fees = fees;
        self.graph.set_fees(self.address, fees);
        self.unpublished_peers.extend(self.own_channels.values().map(|it| (it.peer, it.peer_kind)));
    }

    pub fn has_node(&self, address: Address) -> bool {
        [&self.graph, self.bridges.get_graph()].iter().any(|it| it.find_vertex(address).is_some())
            || self.get_own_channels().contains_key(&address)
    }

    pub fn get_own_channels(&self) -> &BTreeMap<Address, ChannelInfo> {
        &self.own_channels
    }

    pub fn is_kiosk_peer(&self, peer: Address) -> bool {
        self.own_channels.get(&peer).is_some_and(|own| own.peer_kind == NodeKind::Kiosk)
    }

    /// Whether the table needs no more than the vicinity of each distant peer: it holds a backbone
    /// that joins its kiosks, or it is nearly full.
    pub fn is_sufficient(&self) -> bool {
        let capacity = self.get_channel_limit() - SEARCH_RESERVE_COUNT;
        if 8 * self.get_foreign_edge_count() >= 7 * capacity {
            return true;
        }
        let backbone = self.graph.filter_edges(|_, edge| self.graph.is_backbone(edge));
        // A tree has about one edge per vertex, and unrelated channels have half an edge.
        backbone.get_edge_count() >= SUFFICIENT_BACKBONE_EDGE_COUNT
            && 4 * backbone.get_edge_count() >= 3 * backbone.get_vertices().len()
    }

    /// The most channels of other nodes that the router may hold: a tenth of the town's.
    pub fn get_channel_limit(&self) -> usize {
        (self.town_channel_count / 10).clamp(MIN_CHANNEL_LIMIT, self.max_channel_limit)
    }

    pub fn get_town_channel_count(&self) -> usize {
        self.town_channel_count
    }

    /// Takes the edges that an earlier boot held, as far as they fit.
    pub fn restore_edges(&mut self, graph: &Graph, town_channel_count: usize) {
        self.town_channel_count = self.town_channel_count.max(town_channel_count);
        let edge_count = self.get_channel_limit() - SEARCH_RESERVE_COUNT;
        self.graph.merge(&self.remove_own_edges(graph).filter_edges(|index, _| index < edge_count));
        self.foreign_edge_count = self.graph.count_foreign_edges(self.address);
    }

    pub fn get_sketch(&self) -> &Sketch {
        &self.sketch
    }

    /// Returns whether the table's sketch changed.
    pub fn merge_sketch(&mut self, sketch: &Sketch) -> bool {
        let has_changed = self.sketch.merge(sketch);
        self.town_channel_count =
            self.town_channel_count.max(self.sketch.estimate_min_channel_count());
        has_changed
    }

    pub fn get_foreign_edge_count(&self) -> usize {
        self.foreign_edge_count + self.bridges.get_graph().get_edge_count()
    }

    /// Keeps imports from growing the table into `edge_count` edges of the limit.
    pub fn reserve_edges(&mut self, edge_count: usize) {
        self.reserved_count = edge_count.max(SEARCH_RESERVE_COUNT);
    }

    pub fn get_size_bytes(&self) -> usize {
        self.graph.get_size_bytes()
            + self.bridges.get_graph().get_size_bytes()
            + self.own_channels.len() * size_of::<ChannelInfo>()
    }

    /// Returns the previous value.
    pub fn update_channel(&mut self, channel: ChannelInfo) -> Option<ChannelInfo> {
        let previous = self.own_channels.get(&channel.peer).copied();
        if previous.is_none() && self.own_channels.len() >= MAX_OWN_CHANNEL_COUNT {
            return Some(channel);
        }
        if previous.is_none_or(|previous| previous.outbound.0 | previous.inbound.0 == 0) {
            self.unpublished_peers.push((channel.peer, channel.peer_kind));
        }
        self.own_channels.insert(channel.peer, channel)
    }

    pub fn remove_channel(&mut self, peer: Address) {
        if let Some(channel) = self.own_channels.remove(&peer) {
            self.delegated_shares.remove(&peer);
            self.unpublished_peers.push((peer, channel.peer_kind));
        }
    }

    fn create_own_vertex(&self) -> Vertex {
        let kiosk_count = self.list_peers().filter(|&(_, kind)| kind == NodeKind::Kiosk).count();
        let phone_count = self.own_channels.len() - kiosk_count;
        // A channel between equal kinds counts half at each end, and any other at its kiosk. A
        // phone divides its halves among its kiosks, which add them to their own shares.
        let census_share = match self.kind {
            NodeKind::Phone => 2 * phone_count / kiosk_count.max(1),
            NodeKind::Kiosk => {
                let delegated: usize =
                    self.delegated_shares.values().copied().map(usize::from).sum();
                2 * kiosk_count + 4 * phone_count + delegated
            }
        };
        Vertex {
            degree: self.own_channels.len().min(127) as u8,
            census_share: u16::try_from(census_share).unwrap_or(u16::MAX),
            fees: Some(self.fees),
            ..Vertex::new(self.address, self.kind)
        }
    }

    /// The current state of the channels with `peers`. A removed channel appears as closed.
    fn measure_channels(
        &self,
        peers: impl Iterator<Item = (Address, NodeKind)>,
        now: Tick,
        radio: &dyn Radio,
    ) -> Graph {
        let (addresses, kinds): (Vec<Address>, Vec<NodeKind>) = peers.unzip();
        let estimates = radio.estimate_paths(&addresses);
        let peers = addresses.into_iter().zip(kinds).zip(estimates);
        let measure_channel = |((peer, kind), estimate)| {
            let state = self.own_channels.get(&peer).map(|channel| EdgeState {
                liquidity: [channel.outbound, channel.inbound].map(Liquidity::from_amount),
                delay: estimate_lock_delay(channel, estimate),
            });
            (Vertex::new(peer, kind), state.unwrap_or_default())
        };
        Graph::from_star(self.create_own_vertex(), peers.map(measure_channel).collect(), now)
    }

    pub fn list_peers(&self) -> impl Iterator<Item = (Address, NodeKind)> {
        self.own_channels.values().map(|channel| (channel.peer, channel.peer_kind))
    }

    /// The table with the current state of every own channel, under `overlays`.
    pub fn create_snapshot(&self, overlays: &[&Graph], now: Tick, radio: &dyn Radio) -> Graph {
        let mut graph = self.graph.clone();
        graph.merge(self.bridges.get_graph());
        for overlay in overlays {
            graph.merge(&self.remove_own_edges(overlay));
        }
        let peers = self.list_peers().chain(self.unpublished_peers.iter().copied());
        graph.overwrite(&self.measure_channels(peers, now, radio));
        graph
    }

    /// Records the own channels that were opened or closed.
    pub fn publish_opened_channels(&mut self, now: Tick, radio: &dyn Radio) {
        let unpublished = std::mem::take(&mut self.unpublished_peers);
        if !unpublished.is_empty() {
            let key = Vertex::new(self.address, self.kind).get_key();
            self.merge_sketch(&Sketch::from_node(key, self.own_channels.len()));
            self.graph.overwrite(&self.measure_channels(unpublished.into_iter(), now, radio));
        }
    }

    /// Also records the own backbone channels that changed a lot.
    pub fn publish_own_channels(&mut self, now: Tick, radio: &dyn Radio) {
        self.publish_opened_channels(now, radio);
        if self.kind == NodeKind::Phone {
            return;
        }
        let kiosks = self.list_peers().filter(|&(_, kind)| kind == NodeKind::Kiosk);
        let measured = self.measure_channels(kiosks, now, radio);
        let changed = measured.filter_edges(|_, edge| {
            let [first, second] = measured.get_edge_vertices(edge).map(|vertex| vertex.address);
            self.graph.find_edge(first, second).is_none_or(|(index, _)| {
                is_report_due(&self.graph.get_edges()[index], edge.state, now)
            })
        });
        if changed.get_edge_count() > 0 {
            self.graph.overwrite(&changed);
        }
    }

    /// Only this node reports its own channels to itself.
    pub fn remove_own_edges(&self, graph: &Graph) -> Graph {
        let root = graph.find_vertex(self.address).unwrap_or(usize::MAX);
        graph.filter_edges(|_, edge| edge.find_side(root).is_none())
    }

    /// Merges another node's edges and drops what exceeds the limit. Returns the age of the
    /// newest report that the table has gained, if any.
    pub fn import_edges(
        &mut self,
        source: Address,
        offered: &Graph,
        now: Tick,
    ) -> Option<Duration> {
        self.graph.merge(&self.remove_own_edges(offered));
        self.graph.copy_vertex(offered, source);
        self.update_census(source, offered);
        self.enforce_limit(now);
        let changed = self.graph.get_edges().iter().filter(|edge| edge.changed_at == now);
        changed.map(|edge| edge.observed_at.get_age(now)).min()
    }

    fn update_census(&mut self, source: Address, offered: &Graph) {
        let is_own_phone =
            self.own_channels.get(&source).is_some_and(|own| own.peer_kind == NodeKind::Phone);
        if let Some(index) = offered.find_vertex(source).filter(|_| is_own_phone) {
            self.delegated_shares.insert(source, offered.get_vertices()[index].census_share);
        }
        let mut shares = [0, 0];
        for vertex in self.graph.get_vertices() {
            shares[usize::from(vertex.is_kiosk())] += usize::from(vertex.census_share);
        }
        self.town_channel_count = self.town_channel_count.max(shares[0].max(shares[1]) / 4);
    }

    /// Drops the least useful edges if there are too many.
    pub fn enforce_limit(&mut self, now: Tick) {
        let bridge_count = self.bridges.get_graph().get_edge_count();
        let edge_count =
            self.get_channel_limit().saturating_sub(self.reserved_count + bridge_count);
        self.foreign_edge_count = self.graph.count_foreign_edges(self.address);
        if self.foreign_edge_count <= edge_count {
            return;
        }
        // The slack lets the next few imports pass without a selection.
        let edge_count = edge_count - edge_count / 24;
        self.graph = match self.graph.find_vertex(self.address) {
            Some(root) => select_table(
                &self.graph,
                root,
                edge_count,
                self.max_hop_count,
                &CostModel::from_reports(&self.graph, self.address, now),
            ),
            None => Graph::default(),
        };
        self.foreign_edge_count = self.graph.count_foreign_edges(self.address);
    }

    /// Merges reports of settled phones.
    pub fn import_bridges(&mut self, offered: &Graph, now: Tick, radio: &dyn Radio) {
        let free_count = self.get_channel_limit().saturating_sub(self.reserved_count);
        self.bridges.import_edges(
            self.address,
            offered,
            free_count * BRIDGE_PERCENT / 100,
            now,
            radio,
        );
        self.enforce_limit(now);
    }

    /// This phone's best funded channels with kiosks, if it can join two kiosks.
    pub fn create_report(&self, now: Tick, radio: &dyn Radio) -> Option<Graph> {
        let mut channels: Vec<_> = (self.own_channels.values())
            .filter(|channel| channel.is_usable && channel.peer_kind == NodeKind::Kiosk)
            .collect();
        channels.sort_by_key(|channel| std::cmp::Reverse(channel.outbound));
        let peers =
            channels.iter().take(MAX_REPORT_EDGE_COUNT).map(|own| (own.peer, own.peer_kind));
        (channels.len() >= 2).then(|| self.measure_channels(peers, now, radio))
    }

    /// The edges of `scope` that changed at or after `since`, for `receiver`.
    pub fn export_edges(&self, receiver: Address, scope: Scope, since: Tick) -> Graph {
        let graph = &self.graph;
        let Some(root) = graph.find_vertex(self.address) else { return Graph::default() };
        let is_changed = |edge: &Edge| edge.changed_at >= since;
        let is_for_kiosk = self.kind == NodeKind::Phone && self.is_kiosk_peer(receiver);
        match scope {
            Scope::Vicinity => {
                graph.select_edges(select_vicinity(graph, root, VICINITY_EDGE_COUNT, |_, _| true))
            }
            Scope::Backbone => {
                graph.filter_edges(|_, edge| is_changed(edge) && graph.is_backbone(edge))
            }
            Scope::Neighborhood => {
                let mut changes = self.export_edges(receiver, Scope::Backbone, since);
                changes.merge(&self.bridges.get_graph().filter_edges(|_, edge| is_changed(edge)));
                changes
            }
            Scope::Full if is_for_kiosk => {
                let is_near = self.find_phone_region(root);
                graph.filter_edges(|_, edge| {
                    is_changed(edge) && edge.get_ends().iter().any(|&end| is_near[end])
                })
            }
            Scope::Full => graph.filter_edges(|_, edge| is_changed(edge)),
        }
    }

    /// Marks the phones that `root` reaches through phones alone. A kiosk learns the rest of the
    /// town from other kiosks, and would otherwise get one copy of it from each of its phones.
    fn find_phone_region(&self, root: usize) -> Vec<bool> {
        let vertices = self.graph.get_vertices();
        let mut is_reached = vec![false; vertices.len()];
        is_reached[root] = true;
        let edges = self.graph.get_edges().iter().map(Edge::get_ends);
        let edges =
            Vec::from_iter(edges.filter(|it| it.iter().all(|&end| !vertices[end].is_kiosk())));
        for _ in 0..self.max_hop_count {
            let previous = is_reached.clone();
            for &[low, high] in &edges {
                is_reached[low] |= previous[high];
                is_reached[high] |= previous[low];
            }
            if is_reached == previous {
                break;
            }
        }
        is_reached
    }
}

/// The time until a new lock arrives. Where walkers carry a channel's messages, the wait for a
/// pending list takes as long again on average.
pub fn estimate_lock_delay(channel: &ChannelInfo, mut estimate: PathEstimate) -> Delay {
    if let (PathEstimate::Carried { delay }, true) = (&mut estimate, channel.is_pending) {
        *delay = 2 * *delay + PENDING_DELAY;
    }
    Delay::from_estimate(estimate)
}

/// Whether `current` differs enough from the last report to be worth the town's radio time.
fn is_report_due(reported: &Edge, current: EdgeState, now: Tick) -> bool {
    let is_first_measurement = reported.state.delay == Delay::UNKNOWN;
    let has_delay_changed =
        current.delay != Delay::UNKNOWN && current.delay.is_far_from(reported.state.delay);
    let has_liquidity_changed = current.is_liquidity_far_from(reported.state);
    (has_delay_changed || has_liquidity_changed)
        && (is_first_measurement || reported.observed_at.get_age(now) >= REPORT_INTERVAL)
}
