//! Breadth-first searches over the channel graph.

use crate::{Channel, NodeId};

/// The hop count of a node that a search did not reach.
pub(crate) const UNREACHED: u8 = u8::MAX;

/// One direction of a channel.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Edge {
    pub peer: NodeId,
    /// Twice the channel's index, plus 1 for the direction from `node_b` to `node_a`. So
    /// `index ^ 1` is the opposite direction.
    pub index: usize,
    pub total_cents: u64,
}

/// Adjacency lists of the channels.
pub(crate) struct ChannelGraph {
    edges: Vec<Vec<Edge>>,
}

impl ChannelGraph {
    pub fn new(node_count: usize, channels: &[Channel]) -> Self {
        let mut edges = vec![Vec::new(); node_count];
        for (channel_index, channel) in channels.iter().enumerate() {
            let (index, total_cents) = (2 * channel_index, channel.get_total_cents());
            let forward = Edge { peer: channel.node_b, index, total_cents };
            edges[channel.node_a as usize].push(forward);
            let backward = Edge { peer: channel.node_a, index: index + 1, total_cents };
            edges[channel.node_b as usize].push(backward);
        }
        Self { edges }
    }

    /// Iterates over the peers of `node` on channels whose total covers `amount_cents`.
    pub fn iter_peers(&self, node: NodeId, amount_cents: u64) -> impl Iterator<Item = NodeId> {
        let edges = self.edges[node as usize].iter();
        edges.filter(move |edge| edge.total_cents >= amount_cents).map(|edge| edge.peer)
    }

    /// Returns each node's hop count to `target` over channels whose total covers `amount_cents`,
    /// or [`UNREACHED`] beyond `max_hop_count`.
    pub fn compute_hop_counts(
        &self,
        target: NodeId,
        amount_cents: u64,
        max_hop_count: u8,
    ) -> Vec<u8> {
        let mut hop_counts = vec![UNREACHED; self.edges.len()];
        hop_counts[target as usize] = 0;
        let mut frontier = vec![target];
        for hop_count in 1..=max_hop_count.min(UNREACHED - 1) {
            for node in std::mem::take(&mut frontier) {
                for peer in self.iter_peers(node, amount_cents) {
                    if hop_counts[peer as usize] == UNREACHED {
                        hop_counts[peer as usize] = hop_count;
                        frontier.push(peer);
                    }
                }
            }
        }
        hop_counts
    }
}

/// How a search reached a node.
#[derive(Clone, Copy, Default)]
struct Visit {
    search_number: u64,
    /// The previous node, and the index of the edge between them in the direction of payment.
    parent: Option<(NodeId, usize)>,
}

/// A bidirectional shortest-path search with reusable buffers.
pub(crate) struct PathFinder<'a> {
    graph: &'a ChannelGraph,
    /// From the payer, and from the payee.
    visits: [Vec<Visit>; 2],
    search_number: u64,
}

impl<'a> PathFinder<'a> {
    pub fn new(graph: &'a ChannelGraph) -> Self {
        let visits = [(); 2].map(|()| vec![Visit::default(); graph.edges.len()]);
        Self { graph, visits, search_number: 0 }
    }

    /// Returns the length of the shortest path, whatever its balances.
    pub fn find_hop_count(&mut self, ends: [NodeId; 2], max_hop_count: u8) -> Option<u8> {
        self.find_path(ends, max_hop_count, |_| true).map(|path| path.len() as u8)
    }

    /// Returns the [`Edge::index`] values, in no particular order, of a shortest path from
    /// `ends[0]` to a different node `ends[1]` on which every index satisfies `is_usable`.
    pub fn find_path(
        &mut self,
        ends: [NodeId; 2],
        max_hop_count: u8,
        is_usable: impl Fn(usize) -> bool,
    ) -> Option<Vec<usize>> {
        self.search_number += 1;
        let search_number = self.search_number;
        for (visits, end) in self.visits.iter_mut().zip(ends) {
            visits[end as usize] = Visit { search_number, parent: None };
        }
        let mut frontiers = ends.map(|end| vec![end]);
        for _ in 0..max_hop_count {
            let side = usize::from(frontiers[1].len() < frontiers[0].len());
            for node in std::mem::take(&mut frontiers[side]) {
                for edge in &self.graph.edges[node as usize] {
                    let (peer, index) = (edge.peer as usize, edge.index ^ side);
                    if self.visits[side][peer].search_number == search_number || !is_usable(index) {
                        continue;
                    }
                    self.visits[side][peer] = Visit { search_number, parent: Some((node, index)) };
                    if self.visits[1 - side][peer].search_number == search_number {
                        return Some(self.collect_path(edge.peer));
                    }
                    frontiers[side].push(edge.peer);
                }
            }
        }
        None
    }

    fn collect_path(&self, meeting_node: NodeId) -> Vec<usize> {
        let halves = self.visits.iter().flat_map(|visits| {
            let first = visits[meeting_node as usize].parent;
            std::iter::successors(first, |(node, _)| visits[*node as usize].parent)
        });
        halves.map(|(_, index)| index).collect()
    }
}
