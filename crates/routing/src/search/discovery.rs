//! The queries of one search.

use meshpay_base::{Address, Instant, NodeKind};

use super::Search;
use crate::context::Shared;
use crate::graph::Graph;
use crate::query::{Direction, select_access_edges};
use crate::wire::{Message, Query};
use crate::{PathEstimate, Radio};

const MAX_ROUND_COUNT: u32 = 8;
const QUERIES_PER_ROUND: usize = 2;
/// The ways out, and the ways in, that a query names.
const QUERY_EDGE_COUNT: usize = 8;

#[derive(Default)]
pub struct Discovery {
    pub round_count: u32,
    pub next_round_at: Instant,
    /// The destination of each query so far.
    asked: Vec<Address>,
}

impl Discovery {
    /// When another round may start.
    pub fn get_next_round(&self) -> Option<Instant> {
        (self.round_count < MAX_ROUND_COUNT).then_some(self.next_round_at)
    }

    /// Counts a round and returns whether it is due.
    pub fn start_round(&mut self, now: Instant, first_delay: std::time::Duration) -> bool {
        if self.get_next_round().is_none_or(|next_round_at| now < next_round_at) {
            return false;
        }
        self.next_round_at = now + first_delay.mul_f64(1.6f64.powi(self.round_count as i32));
        self.round_count += 1;
        true
    }
}

impl Search {
    /// Asks the next few nodes for paths, if a round is due.
    pub(super) fn send_queries(
        &mut self,
        shared: &mut Shared,
        now: Instant,
        graph: &Graph,
        radio: &dyn Radio,
    ) {
        if !self.discovery.start_round(now, self.schedule.query_delay) {
            return;
        }
        let select_edges = |address, direction| {
            select_access_edges(graph, address, direction, self.amount_cents, QUERY_EDGE_COUNT)
        };
        let ways_out = select_edges(shared.config.address, Direction::Outbound);
        let ways_in = select_edges(self.payee, Direction::Inbound);
        let responders = self.list_responders(shared, graph, [&ways_out, &ways_in], radio);
        for responder in responders.into_iter().take(QUERIES_PER_ROUND) {
            self.discovery.asked.push(responder);
            let ways_in = ways_in.iter().filter(|_| responder != self.payee);
            let known = graph.select_edges(ways_out.iter().chain(ways_in).copied());
            let query = Query {
                search: self.id.0,
                payee: self.payee,
                amount_cents: self.amount_cents,
                graph: shared.encode_graph(&known, now),
                excluded_hops: self.failures.get_recent_hops(),
            };
            shared.send_message(responder, &Message::Query(query));
        }
    }

    /// The nodes whose tables may hold a path, those not yet asked first: the payee, the nearest
    /// kiosk, then in turns the nodes on the ways out and on the ways in.
    fn list_responders(
        &self,
        shared: &Shared,
        graph: &Graph,
        ways: [&[usize]; 2],
        radio: &dyn Radio,
    ) -> Vec<Address> {
        let mut neighbours = radio.get_neighbours().into_iter();
        let kiosk = neighbours.find(|&(_, kind)| kind == NodeKind::Kiosk).map(|(kiosk, _)| kiosk);
        let edges =
            (0..QUERY_EDGE_COUNT).flat_map(|index| ways.map(|edges| edges.get(index))).flatten();
        let vertices = edges.flat_map(|&edge| graph.get_edge_vertices(&graph.get_edges()[edge]));
        let mut responders = Vec::new();
        for address in
            [self.payee].into_iter().chain(kiosk).chain(vertices.map(|vertex| vertex.address))
        {
            if address != shared.config.address
                && !responders.contains(&address)
                && radio.estimate_path(address) != PathEstimate::Unreachable
            {
                responders.push(address);
            }
        }
        // Nothing can replace the answer of a payee whose ways in are unknown.
        let is_repeated = |address: &Address| *address == self.payee && ways[1].is_empty();
        responders.sort_by_key(|address| {
            let asked = self.discovery.asked.iter();
            asked.filter(|&other| other == address && !is_repeated(address)).count()
        });
        responders
    }
}
