//! What this node's own attempts have shown. It is never passed on as a report.

use std::time::Duration;

use crate::graph::{Edge, Graph};
use crate::units::Tick;

/// How long an own observation overrides the table.
const OVERRIDE_DURATION: Duration = Duration::from_secs(120);

#[derive(Default)]
pub struct Cache {
    graph: Graph,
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

    pub fn get_edge_count(&self) -> usize {
        self.graph.get_edge_count()
    }

    pub fn get_size_bytes(&self) -> usize {
        self.graph.get_size_bytes()
    }
}
