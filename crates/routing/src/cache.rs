//! What this node's own attempts have shown. It is never passed on as a report.

use std::collections::VecDeque;
use std::time::Duration;

use meshpay_base::{Address, Instant};

use crate::graph::{Edge, Graph};
use crate::units::Tick;

/// How long an own observation overrides the table.
const OVERRIDE_DURATION: Duration = Duration::from_secs(120);
/// How long an accept shows that its payee is reachable.
const ACCEPT_LIFETIME: Duration = Duration::from_secs(1);
const MAX_ACCEPT_COUNT: usize = 32;

#[derive(Default)]
pub struct Cache {
    graph: Graph,
    /// The payees that accepted an attempt recently, and when, oldest first.
    accepts: VecDeque<(Address, Instant)>,
}

impl Cache {
    pub const MAX_EDGE_COUNT: usize = 20;

    /// Adds the edges of `observed` and drops the least recently added ones beyond the limit.
    pub fn insert_edges(&mut self, observed: &Graph) {
        self.graph.overwrite(observed);
        let edges = self.graph.get_edges();
        let mut indices: Vec<usize> = (0..edges.len()).collect();
        indices.sort_by_key(|&index| std::cmp::Reverse(edges[index].changed_at));
        self.graph = self.graph.select_edges(indices.into_iter().take(Self::MAX_EDGE_COUNT));
    }

    /// The recent observations, and the older ones about channels that `table` lacks.
    pub fn get_graph(&self, table: &Graph, now: Tick) -> Graph {
        let is_in_table = |edge: &Edge| {
            let [first, second] = self.graph.get_edge_vertices(edge).map(|vertex| vertex.address);
            table.find_edge(first, second).is_some()
        };
        self.graph.filter_edges(|_, edge| {
            edge.changed_at.get_age(now) < OVERRIDE_DURATION || !is_in_table(edge)
        })
    }

    pub fn record_accept(&mut self, now: Instant, payee: Address) {
        self.accepts.retain(|&(other, time)| other != payee && now - time < ACCEPT_LIFETIME);
        if self.accepts.len() == MAX_ACCEPT_COUNT {
            self.accepts.pop_front();
        }
        self.accepts.push_back((payee, now));
    }

    pub fn has_recent_accept(&self, now: Instant, payee: Address) -> bool {
        self.accepts.iter().any(|&(other, time)| other == payee && now - time < ACCEPT_LIFETIME)
    }

    pub fn get_edge_count(&self) -> usize {
        self.graph.get_edge_count()
    }

    pub fn get_size_bytes(&self) -> usize {
        self.graph.get_size_bytes() + self.accepts.len() * size_of::<(Address, Instant)>()
    }
}
