//! Cheapest paths under a hop limit.

use crate::graph::Graph;

/// The cost of a hop that cannot be used.
pub const BLOCKED: u32 = u32::MAX;

/// For each edge, the cost of sending from each of its two ends. Every cost is positive.
pub type Costs = Vec<[u32; 2]>;

/// One edge, with the side of the end that sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hop {
    pub edge: usize,
    pub side: usize,
}

impl Hop {
    /// The vertex that receives.
    pub fn get_target(self, graph: &Graph) -> usize {
        graph.get_edges()[self.edge].get_ends()[1 - self.side]
    }
}

#[derive(Clone, Copy)]
struct Label {
    cost: u32,
    last_edge: u16,
}

/// The cheapest path from one source to every vertex, for every hop limit up to a maximum.
///
/// This is Bellman-Ford with one layer per hop. Dijkstra's algorithm does not apply, because the
/// cheapest path to a relay may use up hops that the rest of the route needs.
pub struct PathTree<'a> {
    graph: &'a Graph,
    /// `layers[limit][vertex]` ends the cheapest path of at most `limit` hops.
    layers: Vec<Vec<Label>>,
}

impl<'a> PathTree<'a> {
    pub fn compute(graph: &'a Graph, costs: &Costs, source: usize, max_hop_count: usize) -> Self {
        let mut first = vec![Label { cost: BLOCKED, last_edge: 0 }; graph.get_vertices().len()];
        first[source].cost = 0;
        let mut layers = vec![first];
        for limit in 0..max_hop_count {
            let previous = &layers[limit];
            let mut layer = previous.clone();
            let mut has_improved = false;
            for (index, (edge, cost)) in graph.get_edges().iter().zip(costs).enumerate() {
                let ends = edge.get_ends();
                for side in 0..2 {
                    let cost = previous[ends[side]].cost.saturating_add(cost[side]);
                    if cost < layer[ends[1 - side]].cost {
                        layer[ends[1 - side]] = Label { cost, last_edge: index as u16 };
                        has_improved = true;
                    }
                }
            }
            if !has_improved {
                break;
            }
            layers.push(layer);
        }
        Self { graph, layers }
    }

    /// The smallest number of hops to `vertex`.
    pub fn get_hop_count(&self, vertex: usize) -> Option<usize> {
        self.layers.iter().position(|layer| layer[vertex].cost != BLOCKED)
    }

    /// The hops of the cheapest path of at most `max_hop_count` hops, from `vertex` back to the
    /// source. Empty if there is none.
    pub fn trace_path(&self, mut vertex: usize, max_hop_count: usize) -> impl Iterator<Item = Hop> {
        self.layers.iter().take(max_hop_count.saturating_add(1)).rev().map_while(move |layer| {
            let label = layer[vertex];
            if label.cost == 0 || label.cost == BLOCKED {
                return None;
            }
            let ends = self.graph.get_edges()[usize::from(label.last_edge)].get_ends();
            let side = usize::from(ends[0] == vertex);
            vertex = ends[side];
            Some(Hop { edge: label.last_edge.into(), side })
        })
    }
}

/// The cheapest path from `source` to `target`, in sending order.
pub fn find_path(
    graph: &Graph,
    costs: &Costs,
    [source, target]: [usize; 2],
    max_hop_count: usize,
) -> Option<Vec<Hop>> {
    let tree = PathTree::compute(graph, costs, source, max_hop_count);
    let mut path: Vec<Hop> = tree.trace_path(target, max_hop_count).collect();
    path.reverse();
    (!path.is_empty()).then_some(path)
}

/// Adds `penalty` to a cost without blocking the hop.
pub fn add_penalty(cost: &mut u32, penalty: u32) {
    if *cost != BLOCKED {
        *cost = cost.saturating_add(penalty).min(BLOCKED / 16);
    }
}
