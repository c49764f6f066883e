//! Cheapest paths under a hop limit.

use std::collections::VecDeque;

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

/// A path's cost, its number of hops and its last edge, from the highest bits down. So of equal costs
/// the minimum does not depend on the order of the search.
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

/// A hop, as its sender's list holds it.
#[derive(Clone, Copy, Default)]
struct OutgoingHop {
    edge: u16,
    side: u8,
    target: u16,
}

/// The hops of a graph, grouped by the vertex that sends.
struct AdjacencyList {
    /// The hops from `vertex` are `hops[offsets[vertex]..offsets[vertex + 1]]`.
    offsets: Vec<u32>,
    hops: Vec<OutgoingHop>,
}

impl AdjacencyList {
    fn new(graph: &Graph) -> Self {
        let mut offsets = vec![0; graph.get_vertices().len() + 1];
        for edge in graph.get_edges() {
            offsets[usize::from(edge.ends[0])] += 1;
            offsets[usize::from(edge.ends[1])] += 1;
        }
        let mut end_offset = 0;
        for offset in &mut offsets {
            end_offset += *offset;
            *offset = end_offset;
        }
        // Each offset moves from the end of its group to the start.
        let mut hops = vec![OutgoingHop::default(); end_offset as usize];
        for (index, edge) in graph.get_edges().iter().enumerate() {
            for side in 0..2 {
                let offset = &mut offsets[usize::from(edge.ends[side])];
                *offset -= 1;
                hops[*offset as usize] = OutgoingHop {
                    edge: index as u16,
                    side: side as u8,
                    target: edge.ends[1 - side],
                };
            }
        }
        Self { offsets, hops }
    }

    fn get_hops(&self, vertex: usize) -> &[OutgoingHop] {
        &self.hops[self.offsets[vertex] as usize..self.offsets[vertex + 1] as usize]
    }

    /// Returns the distance in hops from each vertex to `target`, or `limit` if that is less.
    fn compute_distances(&self, target: usize, limit: u8) -> Vec<u8> {
        let mut distances = vec![limit; self.offsets.len() - 1];
        distances[target] = 0;
        let mut queue = VecDeque::with_capacity(distances.len());
        queue.push_back(target);
        while let Some(vertex) = queue.pop_front()
            && distances[vertex] + 1 < limit
        {
            for neighbor in self.get_hops(vertex).iter().map(|hop| usize::from(hop.target)) {
                if distances[neighbor] == limit {
                    distances[neighbor] = distances[vertex] + 1;
                    queue.push_back(neighbor);
                }
            }
        }
        distances
    }

    /// Returns the layers of a [`PathTree`]. A path is extended only if it has just become cheaper,
    /// and if `is_extended(layer, hop_count, vertex)` holds for its last vertex.
    fn compute_layers(
        &self,
        costs: &Costs,
        source: usize,
        max_hop_count: usize,
        is_extended: impl Fn(&[Label], usize, usize) -> bool,
    ) -> Vec<Vec<Label>> {
        let mut first = vec![Label::new(BLOCKED, 0, 0); self.offsets.len() - 1];
        first[source] = Label::new(0, 0, 0);
        let (mut layers, mut frontier) = (vec![first], vec![source]);
        for hop_count in 1..=max_hop_count {
            let previous = &layers[hop_count - 1];
            frontier.retain(|&vertex| is_extended(previous, hop_count - 1, vertex));
            if frontier.is_empty() {
                break;
            }
            let mut layer = previous.clone();
            let mut improved = Vec::new();
            for vertex in frontier {
                let path_cost = previous[vertex].get_cost();
                for &OutgoingHop { edge, side, target } in self.get_hops(vertex) {
                    let (edge, target) = (usize::from(edge), usize::from(target));
                    let cost = path_cost.saturating_add(costs[edge][usize::from(side)]);
                    let label = Label::new(cost, hop_count, edge);
                    if label < layer[target] {
                        if layer[target] == previous[target] {
                            improved.push(target);
                        }
                        layer[target] = label;
                    }
                }
            }
            layers.push(layer);
            frontier = improved;
        }
        layers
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
        let layers =
            AdjacencyList::new(graph).compute_layers(costs, source, max_hop_count, |_, _, _| true);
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

/// Finds paths between two vertices of one graph, for any costs.
pub struct PathFinder {
    adjacency: AdjacencyList,
    source: usize,
    target: usize,
    max_hop_count: u8,
    /// By vertex, a lower bound of the number of hops to `target`.
    distances: Vec<u8>,
}

impl PathFinder {
    pub fn new(graph: &Graph, [source, target]: [usize; 2], max_hop_count: u8) -> Self {
        /// Most vertices are farther from a target, and are reached with enough hops left anyway.
        const DISTANCE_LIMIT: u8 = 4;
        let adjacency = AdjacencyList::new(graph);
        let distances = adjacency.compute_distances(target, DISTANCE_LIMIT);
        Self { adjacency, source, target, max_hop_count, distances }
    }

    /// Iterates over the hops from the source.
    pub fn iter_first_hops(&self) -> impl Iterator<Item = Hop> {
        let hops = self.adjacency.get_hops(self.source).iter();
        hops.map(|hop| Hop { edge: hop.edge.into(), side: hop.side.into() })
    }

    /// Iterates over the hops into the target.
    pub fn iter_last_hops(&self) -> impl Iterator<Item = Hop> {
        let hops = self.adjacency.get_hops(self.target).iter();
        hops.map(|hop| Hop { edge: hop.edge.into(), side: usize::from(1 - hop.side) })
    }

    /// The cheapest path, in sending order. `graph` must be the one that `self` was created for.
    pub fn find_path(&self, graph: &Graph, costs: &Costs) -> Option<Vec<Hop>> {
        // Otherwise a target that cannot be reached makes the search visit the whole graph.
        self.iter_last_hops().find(|hop| costs[hop.edge][hop.side] != BLOCKED)?;
        let max_hop_count = usize::from(self.max_hop_count);
        let may_improve_target = |layer: &[Label], hop_count: usize, vertex: usize| {
            hop_count + usize::from(self.distances[vertex]) <= max_hop_count
                && layer[vertex].get_cost() < layer[self.target].get_cost()
        };
        let layers =
            self.adjacency.compute_layers(costs, self.source, max_hop_count, may_improve_target);
        let mut path =
            Vec::from_iter(PathTree { graph, layers }.trace_path(self.target, max_hop_count));
        path.reverse();
        (!path.is_empty()).then_some(path)
    }
}

/// Adds `penalty` to a cost without blocking the hop.
pub fn add_penalty(cost: &mut u32, penalty: u32) {
    if *cost != BLOCKED {
        *cost = cost.saturating_add(penalty).min(BLOCKED / 16);
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::graph::tests::build_graph;

    /// Bellman-Ford that relaxes every hop in every layer.
    fn compute_exhaustive_tree<'a>(
        graph: &'a Graph,
        costs: &Costs,
        max_hop_count: usize,
    ) -> PathTree<'a> {
        let mut layers = vec![vec![Label::new(BLOCKED, 0, 0); graph.get_vertices().len()]];
        layers[0][0] = Label::new(0, 0, 0);
        for hop_count in 1..=max_hop_count {
            let (previous, mut layer) = (&layers[hop_count - 1], layers[hop_count - 1].clone());
            for (index, edge) in graph.get_edges().iter().enumerate() {
                for (side, &hop_cost) in costs[index].iter().enumerate() {
                    let [from, to] = [side, 1 - side].map(|side| edge.get_ends()[side]);
                    let cost = previous[from].get_cost().saturating_add(hop_cost);
                    layer[to] = layer[to].min(Label::new(cost, hop_count, index));
                }
            }
            layers.push(layer);
        }
        PathTree { graph, layers }
    }

    proptest! {
        #![proptest_config(crate::create_proptest_config())]

        #[test]
        fn pruned_searches_find_the_paths_of_the_exhaustive_search(
            channels in prop::collection::vec([0..20u8, 20..40u8], 1..70),
            hop_costs in prop::collection::vec(prop_oneof![6 => 1..4u32, 1 => Just(20), 1 => Just(BLOCKED)], 140),
            max_hop_count in 1..9u8,
        ) {
            let graph = build_graph(channels.into_iter().map(|[first, second]| ([first, second - first % 2 * 19], 0)));
            prop_assume!(graph.get_edge_count() > 0);
            let costs = hop_costs.as_chunks().0[..graph.get_edge_count()].to_vec();
            let hop_limit = usize::from(max_hop_count);
            let expected_tree = compute_exhaustive_tree(&graph, &costs, hop_limit);
            let tree = PathTree::compute(&graph, &costs, 0, hop_limit);
            for target in 0..graph.get_vertices().len() {
                prop_assert_eq!(tree.get_hop_count(target), expected_tree.get_hop_count(target));
                for limit in 0..=hop_limit {
                    prop_assert!(tree.trace_path(target, limit).eq(expected_tree.trace_path(target, limit)));
                }
                let path = PathFinder::new(&graph, [0, target], max_hop_count).find_path(&graph, &costs);
                prop_assert!(path.into_iter().flatten().rev().eq(expected_tree.trace_path(target, hop_limit)));
            }
        }
    }
}
