//! What a search knows at one instant, with the price of each hop.

use std::time::Duration;

use meshpay_base::{Address, Instant, NodeKind};

use super::failures::penalize_vertex;
use super::{Search, iter_hops};
use crate::Radio;
use crate::context::Shared;
use crate::cost::CostModel;
use crate::graph::{Edge, EdgeState, Graph, Vertex};
use crate::path::{BLOCKED, Costs, Hop, PathTree, find_diverse_edges, find_path};
use crate::query::{Direction, select_access_edges};
use crate::reach::Reach;
use crate::units::{Delay, Liquidity, Tick};

/// Added to each hop and each relay of an open attempt, so that a hedge avoids what may be stuck.
const OPEN_ATTEMPT_PENALTY_MS: u32 = 400;
/// Added to each phone on the route of a probe that has not returned in time.
const OVERDUE_PROBE_PENALTY_MS: u32 = 300;
/// Added to the hops that no answer names, since the responder may know better why not.
const UNCONFIRMED_PENALTY_MS: u32 = 100;
/// The same for the last hop to the payee of a new invoice, which omits its depleted channels.
const UNCONFIRMED_LAST_HOP_PENALTY_MS: u32 = 1000;
/// With fewer edges left, a search asks its payee for them again before it asks anyone else.
const MIN_HINT_EDGE_COUNT: usize = 3;
const POOR_PATH_RELAY_COUNT: usize = 2;
/// The paths whose edges a search prefers to keep.
const KEPT_PATH_COUNT: usize = 8;

pub struct Plan {
    pub graph: Graph,
    pub model: CostModel,
    pub costs: Costs,
    payer: Address,
    /// The payer and the payee, if `graph` has both.
    ends: Option<[usize; 2]>,
    max_hop_count: usize,
}

impl Plan {
    pub fn find_path(&self, costs: &Costs) -> Option<Vec<Hop>> {
        find_path(&self.graph, costs, self.ends?, self.max_hop_count)
    }

    /// Whether a path to the payee is known, funded or not.
    pub fn is_connected(&self) -> bool {
        self.find_path(&self.model.compute_radio_costs(&self.graph)).is_some()
    }

    pub fn get_route(&self, path: &[Hop]) -> Vec<Address> {
        path.iter()
            .map(|hop| self.graph.get_vertices()[hop.get_target(&self.graph)].address)
            .collect()
    }

    /// Makes the next path avoid the hops and relays of `route`.
    pub fn penalize_route(&mut self, route: &[Address]) {
        let mut costs = std::mem::take(&mut self.costs);
        self.add_route_penalty(&mut costs, route);
        self.costs = costs;
    }

    pub fn add_route_penalty(&self, costs: &mut Costs, route: &[Address]) {
        for [from, to] in iter_hops(self.payer, route) {
            if let Some((edge, side)) = self.graph.find_edge(from, to) {
                self.model.add_penalty(&mut costs[edge][side], OPEN_ATTEMPT_PENALTY_MS);
            }
            penalize_vertex(&self.graph, costs, &self.model, to, OPEN_ATTEMPT_PENALTY_MS / 2);
        }
    }

    /// The relays of `path` that are phones with no recent report: each may be flat or out of range.
    pub fn count_unlocated_relays(&self, path: &[Hop]) -> usize {
        let is_unlocated = |hops: &&[Hop]| {
            let relay = &self.graph.get_vertices()[hops[0].get_target(&self.graph)];
            let onward = &self.graph.get_edges()[hops[1].edge];
            let inward = &self.graph.get_edges()[hops[0].edge];
            !relay.is_kiosk()
                && [inward, onward]
                    .iter()
                    .any(|edge| self.model.get_reported_delay_ms(&self.graph, edge).is_none())
        };
        path.windows(2).filter(is_unlocated).count()
    }

    /// Whether `path` is missing, or so risky that the search needs many alternatives.
    pub fn is_poor(&self, path: &[Hop]) -> bool {
        path.is_empty() || self.count_unlocated_relays(path) >= POOR_PATH_RELAY_COUNT
    }

    /// Whether a hop of `path` is more likely to fail than to succeed.
    pub fn is_doubtful(&self, path: &[Hop]) -> bool {
        path.iter().any(|hop| self.model.is_doubtful(self.costs[hop.edge][hop.side]))
    }

    /// Up to `edge_count` edges of the payer's shortest funded paths, nearest first.
    pub fn list_tree_edges(&self, edge_count: usize) -> Vec<usize> {
        let Some(root) = self.graph.find_vertex(self.payer) else { return Vec::new() };
        let tree =
            PathTree::compute(&self.graph, &self.costs, root, self.max_hop_count.saturating_sub(1));
        let mut hops: Vec<(usize, usize)> = (0..self.graph.get_vertices().len())
            .filter_map(|vertex| {
                let hop_count = tree.get_hop_count(vertex)?;
                Some((hop_count, tree.trace_path(vertex, hop_count).next()?.edge))
            })
            .collect();
        hops.sort_unstable();
        hops.into_iter().take(edge_count).map(|(_, edge)| edge).collect()
    }

    /// Blocks every hop into a vertex whose reach satisfies `predicate`.
    pub fn block_vertices(&self, costs: &mut Costs, predicate: impl Fn(Reach) -> bool) {
        for (edge, cost) in self.graph.get_edges().iter().zip(costs) {
            for (side, end) in edge.get_ends().into_iter().enumerate() {
                if predicate(self.model.get_reach(end)) {
                    cost[1 - side] = BLOCKED;
                }
            }
        }
    }

    /// The index of the first hop of `path` into a node that has no live radio path.
    pub fn find_carried_hop(&self, path: &[Hop]) -> Option<usize> {
        path.iter().position(|hop| !self.model.get_reach(hop.get_target(&self.graph)).may_be_live())
    }

    /// Whether a message to `address` is expected to arrive without being carried.
    pub fn is_live(&self, address: Address) -> bool {
        let vertex = self.graph.find_vertex(address);
        vertex.is_none_or(|vertex| self.model.get_reach(vertex).get_carry_ms() == 0)
    }

    /// The time that a lock is expected to take along `path`.
    pub fn get_delay(&self, path: &[Hop]) -> Duration {
        self.get_live_delay(path) + self.get_carry_delay(path)
    }

    /// The time that a lock takes along `path` if every hop has a radio path.
    pub fn get_live_delay(&self, path: &[Hop]) -> Duration {
        self.sum_delays(path, CostModel::get_live_delay_ms)
    }

    /// The time that a lock along `path` is expected to be carried. Zero where outages are rare:
    /// a payer then waits for the path to return, or tries another.
    pub fn get_carry_delay(&self, path: &[Hop]) -> Duration {
        if self.model.is_outage_rare() {
            return Duration::ZERO;
        }
        self.sum_delays(path, CostModel::get_carry_ms)
    }

    fn sum_delays(&self, path: &[Hop], get_ms: fn(&CostModel, &Graph, &Edge) -> u32) -> Duration {
        let edges = path.iter().map(|hop| &self.graph.get_edges()[hop.edge]);
        Duration::from_millis(
            edges.map(|edge| u64::from(get_ms(&self.model, &self.graph, edge))).sum(),
        )
    }
}

impl Search {
    pub(super) fn create_plan(&self, shared: &Shared, now: Instant, radio: &dyn Radio) -> Plan {
        let address = shared.config.address;
        let mut graph = shared.create_snapshot(&self.overlay, now, radio);
        self.add_last_route(&mut graph, shared.get_tick(now));
        let ends = graph.find_vertex(address).zip(graph.find_vertex(self.payee)).map(Into::into);
        let model = CostModel::for_payment(&graph, ends, shared, now, radio);
        let mut costs = model.compute_payment_costs(&graph, self.payee, self.amount_cents);
        for channel in shared.table.get_own_channels().values() {
            let is_refunded =
                channel.is_usable && self.released_cents.contains_key(&[address, channel.peer]);
            if !is_refunded
                && !channel.can_send(self.amount_cents)
                && let Some((edge, side)) = graph.find_edge(address, channel.peer)
            {
                costs[edge][side] = BLOCKED;
            }
        }
        if self.discovery.has_answer {
            self.prefer_overlay(&graph, &mut costs, &model);
        }
        self.failures.apply_penalties(&graph, &mut costs, &model, now);
        for &relay in self.probes.iter_overdue_routes(now).flatten() {
            if relay != self.payee && graph.is_phone(relay) {
                penalize_vertex(&graph, &mut costs, &model, relay, OVERDUE_PROBE_PENALTY_MS);
            }
        }
        let max_hop_count = shared.config.max_hop_count.into();
        let mut plan = Plan { graph, model, costs, payer: address, ends, max_hop_count };
        self.open_attempts.iter().for_each(|attempt| plan.penalize_route(&attempt.route));
        plan
    }

    fn prefer_overlay(&self, graph: &Graph, costs: &mut Costs, model: &CostModel) {
        let mut is_confirmed = vec![false; costs.len()];
        for edge in self.overlay.get_edges() {
            let [first, second] = self.overlay.get_edge_vertices(edge);
            if let Some((index, _)) = graph.find_edge(first.address, second.address) {
                is_confirmed[index] = true;
            }
        }
        let payee = graph.find_vertex(self.payee).filter(|_| self.schedule.is_interactive);
        for (index, edge) in graph.get_edges().iter().enumerate() {
            let penalty_ms = match payee.and_then(|payee| edge.find_side(payee)) {
                _ if is_confirmed[index] => continue,
                Some(_) => UNCONFIRMED_LAST_HOP_PENALTY_MS,
                None => UNCONFIRMED_PENALTY_MS,
            };
            costs[index].iter_mut().for_each(|cost| model.add_penalty(cost, penalty_ms));
        }
    }

    /// Drops what exceeds `max_edge_count`, keeping the best paths and then the ways in.
    pub(super) fn trim_overlay(&mut self, plan: &Plan, max_edge_count: usize) {
        if self.overlay.get_edge_count() <= max_edge_count {
            return;
        }
        let graph = &plan.graph;
        let find_edges = |ends| {
            find_diverse_edges(
                graph,
                plan.costs.clone(),
                &plan.model,
                ends,
                plan.max_hop_count,
                KEPT_PATH_COUNT,
            )
        };
        let ways_in = select_access_edges(
            graph,
            self.payee,
            Direction::Inbound,
            self.amount_cents,
            max_edge_count,
        );
        let kept = plan.ends.into_iter().flat_map(find_edges).chain(ways_in).filter_map(|edge| {
            let [first, second] = graph.get_edge_vertices(&graph.get_edges()[edge]);
            Some(self.overlay.find_edge(first.address, second.address)?.0)
        });
        self.overlay = self.overlay.select_edges(kept.take(max_edge_count));
    }

    /// Drops at least a quarter of the overlay, keeping the payee's best ways in.
    pub fn shrink_overlay(&mut self) {
        let edge_count = 3 * self.overlay.get_edge_count() / 4;
        let ways_in = select_access_edges(
            &self.overlay,
            self.payee,
            Direction::Inbound,
            self.amount_cents,
            edge_count,
        );
        self.has_lost_hints = ways_in.len() < MIN_HINT_EDGE_COUNT;
        self.overlay = self.overlay.select_edges(ways_in);
    }

    /// Adds the hops of the chosen route that `graph` has lost, as just able to carry the amount.
    fn add_last_route(&self, graph: &mut Graph, now: Tick) {
        let liquidity = [Liquidity::from_cents(self.amount_cents); 2];
        for hop in self.last_route.windows(2) {
            if graph.find_edge(hop[0], hop[1]).is_none() {
                let [from, to] = [0, 1].map(|side| Vertex::new(hop[side], NodeKind::Phone));
                let state = EdgeState { liquidity, delay: Delay::UNKNOWN };
                graph.merge(&Graph::from_star(from, vec![(to, state)], now));
            }
        }
    }
}
