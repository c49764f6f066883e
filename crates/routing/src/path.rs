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

/// A path's cost, its number of hops and its last edge, from the highest bits down. So the minimum
/// needs no branch, and of equal costs it keeps the one that was found first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Label(u64);

impl Label {
    fn new(cost: u32, hop_count: usize, last_edge: usize) -> Self {
        Self(u64::from(cost) << 32 | (hop_count as u64) << 16 | last_edge as u64)
    }

    fn get_cost(self) -> u32 {
        (self.0 >> 32) as u32
    }

    fn get_last_edge(self) -> usize {
        usize::from(self.0 as u16)
    }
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
        let mut first = vec![Label::new(BLOCKED, 0, 0); graph.get_vertices().len()];
        first[source] = Label::new(0, 0, 0);
        let mut layers = vec![first];
        for hop_count in 1..=max_hop_count {
            let previous = &layers[hop_count - 1];
            let mut layer = previous.clone();
            for (index, (edge, costs)) in graph.get_edges().iter().zip(costs).enumerate() {
                let ends = edge.get_ends();
                for side in 0..2 {
                    let cost = previous[ends[side]].get_cost().saturating_add(costs[side]);
                    let label = &mut layer[ends[1 - side]];
                    *label = Label::new(cost, hop_count, index).min(*label);
                }
            }
            if layer == *previous {
                break;
            }
            layers.push(layer);
        }
        Self { graph, layers }
    }

    /// The smallest number of hops to `vertex`.
    pub fn get_hop_count(&self, vertex: usize) -> Option<usize> {
        self.layers.iter().position(|layer| layer[vertex].get_cost() != BLOCKED)
    }

    /// The hops of the cheapest path of at most `max_hop_count` hops, from `vertex` back to the
    /// source. Empty if there is none.
    pub fn trace_path(&self, mut vertex: usize, max_hop_count: usize) -> impl Iterator<Item = Hop> {
        self.layers.iter().take(max_hop_count.saturating_add(1)).rev().map_while(move |layer| {
            let label = layer[vertex];
            if [0, BLOCKED].contains(&label.get_cost()) {
                return None;
            }
            let ends = self.graph.get_edges()[label.get_last_edge()].get_ends();
            let side = usize::from(ends[0] == vertex);
            vertex = ends[side];
            Some(Hop { edge: label.get_last_edge(), side })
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
