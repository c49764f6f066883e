//! The queries of one search.

use std::time::Duration;

use meshpay_base::{Address, Instant, NodeKind, Rate};
use rand::seq::{IteratorRandom, SliceRandom};

use super::plan::Plan;
use super::{Search, iter_hops};
use crate::Radio;
use crate::context::Shared;
use crate::graph::Graph;
use crate::path::Hop;
use crate::query::{Direction, MAX_EXCLUDED_HOP_COUNT, select_access_edges};
use crate::wire::{Message, Query};

/// The edges that a node sends in queries, at about 15 bytes each. A payer with many payments would
/// otherwise fill its links with them, and lose its probes too. Interactive payments do not wait.
const QUERY_EDGE_RATE: Rate = Rate::per_second(150, 1000);
const MAX_ROUND_COUNT: u32 = 16;
/// The delay between two rounds grows by this factor, up to the maximum.
const ROUND_DELAY_FACTOR: f64 = 1.6;
const MAX_ROUND_DELAY: Duration = Duration::from_secs(120);
/// The rounds after which a responder is sent the tree again: it may have been lost or changed.
const TREE_ROUND_PERIOD: u32 = 4;
const QUERIES_PER_ROUND: usize = 2;
/// The same while no path to the payee is known, funded or not.
const UNCONNECTED_QUERIES_PER_ROUND: usize = 4;
/// The ways out, and the ways in, that a query names.
const QUERY_EDGE_COUNT: usize = 8;

/// How long an interactive payment waits for the answer of a node nearby.
const NEIGHBOR_ANSWER_TIMEOUT: Duration = Duration::from_millis(200);
const NEIGHBOR_ANSWER_LIFETIME: Duration = Duration::from_secs(15);
/// The edges of the payer's path tree that a query names if the known paths are poor.
const QUERY_TREE_EDGE_COUNT: usize = 128;

#[derive(Default)]
pub struct Discovery {
    pub round_count: u32,
    pub next_round_at: Instant,
    /// The destination of each query so far.
    asked: Vec<Address>,
    /// The responders that were sent more than the ways out and the ways in.
    tree_receivers: Vec<Address>,
    pub has_answer: bool,
    /// When a node nearby was last asked, and whether its answer is outstanding.
    neighbor_query: Option<(Instant, bool)>,
}

impl Discovery {
    pub fn handle_answer(&mut self) {
        self.has_answer = true;
        self.neighbor_query = self.neighbor_query.map(|(asked_at, _)| (asked_at, false));
    }

    /// When another round may start.
    pub fn get_next_round(&self) -> Option<Instant> {
        (self.round_count < MAX_ROUND_COUNT).then_some(self.next_round_at)
    }

    /// Counts a round and returns whether it is due.
    pub fn start_round(&mut self, now: Instant, first_delay: Duration) -> bool {
        if self.get_next_round().is_none_or(|next_round_at| now < next_round_at) {
            return false;
        }
        let delay = first_delay.mul_f64(ROUND_DELAY_FACTOR.powi(self.round_count as i32));
        self.next_round_at = now + delay.min(MAX_ROUND_DELAY);
        self.round_count += 1;
        if self.round_count.is_multiple_of(TREE_ROUND_PERIOD) {
            self.tree_receivers.clear();
        }
        true
    }
}

impl Search {
    /// Asks the next few nodes for paths, if a round is due.
    pub(super) fn send_queries(
        &mut self,
        shared: &mut Shared,
        now: Instant,
        plan: &Plan,
        path: &[Hop],
        radio: &dyn Radio,
    ) {
        let mut channels = shared.table.get_own_channels().values();
        let is_funded = !self.released_cents.is_empty()
            || channels.any(|channel| channel.outbound_cents >= self.amount_cents);
        if !is_funded
            || !self.is_query_allowed(shared, now)
            || !self.discovery.start_round(now, self.schedule.query_delay)
        {
            return;
        }
        let (graph, is_connected) = (&plan.graph, plan.is_connected());
        if self.has_lost_hints && plan.is_live(self.payee) {
            // Only the payee can replace the hints that this search has lost.
            return self.send_query(shared, now, graph, self.payee, &[]);
        }
        let query_count =
            if is_connected { QUERIES_PER_ROUND } else { UNCONNECTED_QUERIES_PER_ROUND };
        let tree_edges = select_tree_edges(plan, path);
        let [_, ways_in] = self.select_ways(shared, graph);
        let is_wide = !is_connected || self.discovery.round_count >= TREE_ROUND_PERIOD;
        let near_payee = graph.select_edges(ways_in);
        for responder in self.list_responders(shared, plan, radio).into_iter().take(query_count) {
            // The tree is large, and only a table from the payee's side of the town adds to it.
            let needs_tree = !self.discovery.tree_receivers.contains(&responder)
                && (responder == self.payee
                    || (is_wide && near_payee.find_vertex(responder).is_some()));
            self.send_query(
                shared,
                now,
                graph,
                responder,
                if needs_tree { &tree_edges } else { &[] },
            );
        }
    }

    /// Gets a recent answer from a node nearby before the payer locks. Returns until when to wait.
    pub(super) fn wait_for_neighbor(
        &mut self,
        shared: &mut Shared,
        now: Instant,
        plan: &Plan,
        path: &[Hop],
        radio: &dyn Radio,
    ) -> Option<Instant> {
        let is_recent = self
            .discovery
            .neighbor_query
            .is_some_and(|(asked_at, _)| now - asked_at < NEIGHBOR_ANSWER_LIFETIME);
        // A search that waits among many loses its hints.
        let may_wait = self.schedule.is_interactive || !shared.is_crowded;
        if !is_recent
            && may_wait
            && self.is_query_allowed(shared, now)
            && self.ask_neighbor(shared, now, plan, path, radio)
        {
            self.discovery.neighbor_query = Some((now, true));
        }
        let timeout = if self.schedule.is_interactive {
            NEIGHBOR_ANSWER_TIMEOUT
        } else {
            5 * NEIGHBOR_ANSWER_TIMEOUT
        };
        let (asked_at, is_awaited) = self.discovery.neighbor_query?;
        Some(asked_at + timeout).filter(|&until| is_awaited && now < until)
    }

    /// Asks the payee if it is adjacent and its table may hold a better path, and otherwise a kiosk
    /// nearby, whose table is newer than a phone's. Returns whether it asked anyone.
    fn ask_neighbor(
        &mut self,
        shared: &mut Shared,
        now: Instant,
        plan: &Plan,
        path: &[Hop],
        radio: &dyn Radio,
    ) -> bool {
        let graph = &plan.graph;
        if radio.estimate_path(self.payee).is_nearby() {
            let tree_edges = select_tree_edges(plan, path);
            if !tree_edges.is_empty() {
                self.send_query(shared, now, graph, self.payee, &tree_edges);
                return true;
            }
        }
        if shared.config.kind == NodeKind::Kiosk || !shared.config.options.ask_kiosk_first {
            return false;
        }
        let kiosk =
            shared.list_nearby_kiosks(radio).into_iter().min_by_key(|&kiosk| kiosk != self.payee);
        let edges = if plan.get_carry_delay(path).is_zero() {
            Vec::new()
        } else {
            select_tree_edges(plan, path)
        };
        kiosk.inspect(|&kiosk| self.send_query(shared, now, graph, kiosk, &edges)).is_some()
    }

    fn is_query_allowed(&self, shared: &mut Shared, now: Instant) -> bool {
        self.schedule.is_interactive || shared.query_budget.try_consume(now, QUERY_EDGE_RATE, 1)
    }

    fn select_ways(&self, shared: &Shared, graph: &Graph) -> [Vec<usize>; 2] {
        let select_edges = |address, direction| {
            select_access_edges(graph, address, direction, self.amount_cents, QUERY_EDGE_COUNT)
        };
        [
            select_edges(shared.config.address, Direction::Outbound),
            select_edges(self.payee, Direction::Inbound),
        ]
    }

    fn send_query(
        &mut self,
        shared: &mut Shared,
        now: Instant,
        graph: &Graph,
        responder: Address,
        extra_edges: &[usize],
    ) {
        self.discovery.asked.push(responder);
        if !extra_edges.is_empty() {
            self.discovery.tree_receivers.push(responder);
        }
        let [mut ways_out, ways_in] = self.select_ways(shared, graph);
        ways_out.extend(extra_edges);
        let ways_in = ways_in.into_iter().filter(|_| responder != self.payee);
        let known = graph.select_edges(ways_out.into_iter().chain(ways_in));
        shared.query_budget.consume(now, QUERY_EDGE_RATE, known.get_edge_count());
        let query = Query {
            search: self.id.0,
            payee: self.payee,
            amount_cents: self.amount_cents,
            is_deferrable: self.is_deferrable(),
            graph: shared.encode_graph(&known, now),
            excluded_hops: self.list_excluded_hops(shared, now, graph),
        };
        shared.send_message(responder, &Message::Query(query));
    }

    /// The hops that an answer should avoid: those that failed, and for each overdue probe a random
    /// hop into a phone, since the payer cannot tell which phone is silent.
    fn list_excluded_hops(
        &self,
        shared: &mut Shared,
        now: Instant,
        graph: &Graph,
    ) -> Vec<[Address; 2]> {
        let mut hops = [self.failures.get_recent_hops(), self.saturated_hops.clone()].concat();
        hops.truncate(MAX_EXCLUDED_HOP_COUNT);
        for route in self.probes.iter_overdue_routes(now).take(MAX_EXCLUDED_HOP_COUNT - hops.len())
        {
            let suspects = iter_hops(shared.config.address, route)
                .filter(|&[_, to]| to != self.payee && graph.is_phone(to));
            hops.extend(suspects.choose(&mut shared.random));
        }
        hops
    }

    /// The nodes whose tables may hold a path, those not yet asked first: the payee, the nearest
    /// kiosk, then in turns the nodes on the ways out and on the ways in, then any neighbor.
    fn list_responders(&self, shared: &mut Shared, plan: &Plan, radio: &dyn Radio) -> Vec<Address> {
        let graph = &plan.graph;
        let ways = self.select_ways(shared, graph);
        let kiosk = shared.list_nearby_kiosks(radio).first().copied();
        let edges = (0..QUERY_EDGE_COUNT)
            .flat_map(|index| ways.each_ref().map(|edges| edges.get(index)))
            .flatten();
        let vertices = edges.flat_map(|&edge| graph.get_edge_vertices(&graph.get_edges()[edge]));
        let mut responders = Vec::new();
        for address in
            [self.payee].into_iter().chain(kiosk).chain(vertices.map(|vertex| vertex.address))
        {
            if address != shared.config.address
                && !responders.contains(&address)
                && plan.is_live(address)
                && radio.estimate_path(address).may_be_live()
            {
                responders.push(address);
            }
        }
        let mut neighbors = radio.get_neighbors();
        neighbors.retain(|(address, _)| !responders.contains(address));
        neighbors.shuffle(&mut shared.random);
        responders.extend(neighbors.into_iter().map(|(address, _)| address));
        // Nothing can replace the answer of a payee whose ways in are unknown.
        let is_repeated = |address: &Address| *address == self.payee && ways[1].is_empty();
        responders.sort_by_key(|address| {
            let asked = self.discovery.asked.iter();
            asked.filter(|&other| other == address && !is_repeated(address)).count()
        });
        responders
    }
}

/// If `path` is missing, poor or carried, the edges with which a responder can join both nodes' tables.
fn select_tree_edges(plan: &Plan, path: &[Hop]) -> Vec<usize> {
    if plan.is_poor(path) || !plan.get_carry_delay(path).is_zero() {
        plan.list_tree_edges(QUERY_TREE_EDGE_COUNT)
    } else {
        Vec::new()
    }
}
