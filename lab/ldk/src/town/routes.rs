//! Routes for LDK's payers, from a map of the whole town that costs them no time and no bytes.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use meshpay_mesh::PathEstimate;
use meshpay_scenario::{NodeId, Scenario};

use super::options::Tuning;

/// The delay assumed where the mesh has no estimate.
const DEFAULT_DELAY_MS: u64 = 220;
/// The cost of a hop that has no live radio path, or that has refused this payment once.
const UNREACHABLE_COST_MS: u64 = 4000;

/// What a node knows of one of its channels.
pub struct ChannelView {
    pub peer: NodeId,
    pub is_usable: bool,
    pub outbound_cents: u64,
    pub inbound_cents: u64,
    pub path: PathEstimate,
    /// How long walkers take to reach the peer, or 0 if the mesh does not depend on them.
    pub carry_delay_ms: u32,
}

/// One direction of a channel.
#[derive(Clone)]
struct Edge {
    receiver: NodeId,
    available_cents: u64,
    is_usable: bool,
    /// The sender's estimate of the radio path.
    path: PathEstimate,
    /// The receiver's estimate of the path back, which is `Unreachable` if it has no power.
    return_path: PathEstimate,
    /// As the sender and the receiver estimate it. An HTLC needs both directions.
    carry_delays_ms: [u32; 2],
}

/// What a route must do.
pub struct Query<'a> {
    pub payer: NodeId,
    pub payee: NodeId,
    pub amount_cents: u64,
    /// Whether a hop with no live radio path is allowed.
    pub may_be_carried: bool,
    /// The sender and the receiver of each hop that has refused the payment.
    pub failed_hops: &'a [[NodeId; 2]],
}

/// The channel graph with the last known state of each channel.
#[derive(Clone)]
pub struct TownMap {
    /// By sender.
    edges: Vec<Vec<Edge>>,
    max_hop_count: u8,
    tuning: Tuning,
}

impl TownMap {
    /// Returns a map that knows only each channel's total.
    pub fn new(scenario: &Scenario, tuning: Tuning) -> Self {
        let mut edges = vec![Vec::new(); scenario.nodes.len()];
        for channel in &scenario.channels {
            let (a, b) = (channel.node_a, channel.node_b);
            for (sender, receiver) in [(a, b), (b, a)] {
                edges[sender as usize].push(Edge {
                    receiver,
                    available_cents: channel.get_total_cents(),
                    is_usable: true,
                    path: PathEstimate::Unknown,
                    return_path: PathEstimate::Unknown,
                    carry_delays_ms: [0; 2],
                });
            }
        }
        Self { edges, max_hop_count: scenario.settings.max_hop_count, tuning }
    }

    /// Records the `views` of `node`, which are absent if it has no power.
    pub fn update_node(&mut self, node: NodeId, views: Option<&[ChannelView]>) {
        for index in 0..self.edges[node as usize].len() {
            let edge = &mut self.edges[node as usize][index];
            let peer = edge.receiver;
            let view = views.into_iter().flatten().find(|view| view.peer == peer);
            edge.is_usable = view.is_some_and(|view| view.is_usable);
            if let Some(view) = view {
                (edge.available_cents, edge.path) = (view.outbound_cents, view.path);
                edge.carry_delays_ms[0] = view.carry_delay_ms;
            }
            for reverse in self.edges[peer as usize].iter_mut().filter(|e| e.receiver == node) {
                reverse.return_path = view.map_or(PathEstimate::Unreachable, |view| view.path);
                if let Some(view) = view {
                    reverse.available_cents = view.inbound_cents;
                    reverse.carry_delays_ms[1] = view.carry_delay_ms;
                    reverse.is_usable |= view.is_usable;
                }
            }
        }
    }

    /// Returns the cheapest route from the payer to the payee, both included.
    pub fn find_route(&self, query: &Query) -> Option<Vec<NodeId>> {
        // Each label is a node and the index of the label before it. A node is expanded again only
        // with fewer hops, which a dearer route may need to stay within the hop limit.
        let mut labels = vec![(query.payer, 0)];
        let mut queue = BinaryHeap::from([Reverse((0, 0, 0))]);
        let mut least_hop_counts = vec![u8::MAX; self.edges.len()];
        while let Some(Reverse((cost_ms, hop_count, index))) = queue.pop() {
            let node = labels[index].0;
            if node == query.payee {
                let indices = std::iter::successors(Some(index), |&i| (i > 0).then(|| labels[i].1));
                let mut route: Vec<_> = indices.map(|index| labels[index].0).collect();
                route.reverse();
                return Some(route);
            }
            if hop_count >= least_hop_counts[node as usize].min(self.max_hop_count) {
                continue;
            }
            least_hop_counts[node as usize] = hop_count;
            for edge in &self.edges[node as usize] {
                let receiver = edge.receiver as usize;
                let is_useful = edge.receiver == query.payee
                    || (self.edges[receiver].len() > 1 && hop_count < least_hop_counts[receiver]);
                if is_useful && let Some(edge_ms) = self.compute_cost(node, edge, query) {
                    queue.push(Reverse((cost_ms + edge_ms, hop_count + 1, labels.len())));
                    labels.push((edge.receiver, index));
                }
            }
        }
        None
    }

    fn compute_cost(&self, sender: NodeId, edge: &Edge, query: &Query) -> Option<u64> {
        let is_unreachable = edge.path == PathEstimate::Unreachable;
        // Only the payer's own channels are known to be as the map says.
        let is_blocked = !edge.is_usable || (is_unreachable && !query.may_be_carried);
        if edge.available_cents < query.amount_cents || (sender == query.payer && is_blocked) {
            return None;
        }
        // A phone has no map and assumes a long path, so the lower estimate is the better one.
        let delays_ms = [edge.path, edge.return_path].into_iter().filter_map(|path| match path {
            PathEstimate::Live { latency, .. } => Some(latency.as_millis() as u64),
            _ => None,
        });
        let delay_ms = delays_ms.min().unwrap_or(DEFAULT_DELAY_MS);
        let ends = [sender, edge.receiver];
        let failure_count = query.failed_hops.iter().filter(|hop| **hop == ends).count() as u64
            + 4 * u64::from(!edge.is_usable);
        let outage_ms = UNREACHABLE_COST_MS
            * u64::from(is_unreachable || edge.return_path == PathEstimate::Unreachable);
        let carry_ms: u64 = edge.carry_delays_ms.map(u64::from).iter().sum();
        let depletion_ms =
            u64::from(self.tuning.depletion_cost_ms) * query.amount_cents / edge.available_cents;
        Some(
            delay_ms
                + u64::from(self.tuning.hop_cost_ms)
                + outage_ms
                + carry_ms
                + (UNREACHABLE_COST_MS + 2 * carry_ms) * failure_count
                + depletion_ms,
        )
    }
}
