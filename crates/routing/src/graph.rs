//! A set of channels. Tables, hints, queries and answers are all values of this one type.

use meshpay_base::{Address, NodeKind};
use serde::{Deserialize, Serialize};

use crate::units::{AdvertisedFees, Delay, Liquidity, Tick};

/// A report that repeats a state after this long is passed on as a change.
const RENEWAL_SECONDS: u32 = 120;
const MIN_HUB_DEGREE: u8 = 6;

/// What is known about one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Vertex {
    pub address: Address,
    pub kind: NodeKind,
    /// The number of the node's channels, or 0 if unknown.
    pub degree: u8,
    /// The node's share of the town's channel count, in quarters. The sum over distinct kiosks is
    /// a lower bound of that count, and so is the sum over distinct phones.
    pub census_share: u16,
    pub fees: Option<AdvertisedFees>,
}

impl Vertex {
    pub fn new(address: Address, kind: NodeKind) -> Self {
        Self { address, kind, degree: 0, census_share: 0, fees: None }
    }

    pub fn is_kiosk(&self) -> bool {
        self.kind == NodeKind::Kiosk
    }

    /// Whether many routes pass through the node, and the mesh keeps its age.
    pub fn is_hub(&self) -> bool {
        self.is_kiosk() || self.degree >= MIN_HUB_DEGREE
    }

    /// Orders like `address`, in one comparison.
    pub fn get_key(&self) -> u64 {
        get_address_key(self.address)
    }
}

fn get_address_key(Address([a, b, c, d, e, f]): Address) -> u64 {
    u64::from_be_bytes([0, 0, a, b, c, d, e, f])
}

/// The condition of a channel, as one of its ends reported it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EdgeState {
    /// What each end can send, in the order of the ends' addresses. Both are zero after a close.
    pub liquidity: [Liquidity; 2],
    pub delay: Delay,
}

impl EdgeState {
    pub fn is_liquidity_far_from(self, other: Self) -> bool {
        (0..2).any(|side| self.liquidity[side].is_far_from(other.liquidity[side]))
    }

    pub fn is_closed(&self) -> bool {
        self.liquidity == [Liquidity::default(); 2]
    }
}

/// One channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Edge {
    /// Indices into the vertices, ascending.
    pub ends: [u16; 2],
    pub state: EdgeState,
    /// When an end reported `state`.
    pub observed_at: Tick,
    /// When this node learned `state`.
    pub changed_at: Tick,
}

impl Edge {
    pub fn get_ends(&self) -> [usize; 2] {
        [self.ends[0].into(), self.ends[1].into()]
    }

    /// Orders like `ends`, in one comparison.
    fn get_key(&self) -> u32 {
        u32::from(self.ends[0]) << 16 | u32::from(self.ends[1])
    }

    /// The position of `vertex` in `ends`.
    pub fn find_side(&self, vertex: usize) -> Option<usize> {
        self.get_ends().iter().position(|&end| end == vertex)
    }
}

/// Vertices in ascending order of address, and edges in ascending order of their ends.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Graph {
    vertices: Vec<Vertex>,
    edges: Vec<Edge>,
}

impl Graph {
    /// Returns `None` unless the order is canonical and every end is a vertex.
    pub fn from_parts(vertices: Vec<Vertex>, edges: Vec<Edge>) -> Option<Self> {
        let is_valid = vertices.is_sorted_by(|first, second| first.get_key() < second.get_key())
            && edges.is_sorted_by(|first, second| first.ends < second.ends)
            && edges
                .iter()
                .map(Edge::get_ends)
                .all(|[low, high]| low < high && high < vertices.len());
        is_valid.then_some(Self { vertices, edges })
    }

    /// The channels from `center` to each peer. `state.liquidity[0]` is what `center` can send.
    pub fn from_star(center: Vertex, mut peers: Vec<(Vertex, EdgeState)>, now: Tick) -> Self {
        peers.retain(|(peer, _)| peer.address != center.address);
        peers.sort_by_key(|(peer, _)| peer.get_key());
        peers.dedup_by_key(|(peer, _)| peer.address);
        let center_index = peers.partition_point(|(peer, _)| peer.get_key() < center.get_key());
        let mut vertices: Vec<Vertex> = peers.iter().map(|&(peer, _)| peer).collect();
        vertices.insert(center_index, center);
        let create_edge = |(index, (_, mut state)): (usize, (Vertex, EdgeState))| {
            let ends = if index < center_index {
                state.liquidity.reverse();
                [index, center_index]
            } else {
                [center_index, index + 1]
            };
            Edge { ends: ends.map(|end| end as u16), state, observed_at: now, changed_at: now }
        };
        Self { vertices, edges: peers.into_iter().enumerate().map(create_edge).collect() }
    }

    pub fn get_vertices(&self) -> &[Vertex] {
        &self.vertices
    }

    pub fn get_edges(&self) -> &[Edge] {
        &self.edges
    }

    pub fn get_edge_count(&self) -> usize {
        self.edges.len()
    }

    #[inline]
    pub fn get_edge_vertices(&self, edge: &Edge) -> [&Vertex; 2] {
        let [low, high] = edge.get_ends();
        [&self.vertices[low], &self.vertices[high]]
    }

    /// Whether both ends of `edge` are kiosks.
    #[inline]
    pub fn is_backbone(&self, edge: &Edge) -> bool {
        let [low, high] = self.get_edge_vertices(edge);
        low.is_kiosk() & high.is_kiosk()
    }

    pub fn is_phone(&self, address: Address) -> bool {
        self.find_vertex(address).is_some_and(|index| !self.vertices[index].is_kiosk())
    }

    pub fn find_vertex(&self, address: Address) -> Option<usize> {
        self.vertices.binary_search_by_key(&get_address_key(address), Vertex::get_key).ok()
    }

    /// The index of the edge between two addresses, and the side of `from`.
    pub fn find_edge(&self, from: Address, to: Address) -> Option<(usize, usize)> {
        let (from, to) = (self.find_vertex(from)? as u16, self.find_vertex(to)? as u16);
        let ends = [from.min(to), from.max(to)];
        let index = self.edges.binary_search_by_key(&ends, |edge| edge.ends).ok()?;
        Some((index, usize::from(from > to)))
    }

    /// The indices here of the edges that have `indices` in `other`.
    pub fn find_edges_of(
        &self,
        other: &Self,
        indices: impl IntoIterator<Item = usize>,
    ) -> impl Iterator<Item = usize> {
        indices.into_iter().filter_map(|index| {
            let [first, second] = other.get_edge_vertices(&other.edges[index]);
            Some(self.find_edge(first.address, second.address)?.0)
        })
    }

    /// The index of each edge that ends at `vertex`, and the side of `vertex`.
    pub fn iter_incident_edges(&self, vertex: usize) -> impl Iterator<Item = (usize, usize)> {
        // `vertex` is the low end of one run of edges, and the high end only of earlier ones.
        let start = self.edges.partition_point(|edge| edge.get_ends()[0] < vertex);
        let (earlier, later) = self.edges.split_at(start);
        let earlier = earlier.iter().enumerate().filter(move |(_, it)| it.get_ends()[1] == vertex);
        let run = (start..).zip(later).take_while(move |(_, edge)| edge.get_ends()[0] == vertex);
        earlier.map(|(index, _)| (index, 1)).chain(run.map(|(index, _)| (index, 0)))
    }

    /// The other end of each edge that ends at `address`.
    pub fn iter_peers(&self, address: Address) -> impl Iterator<Item = Address> {
        let edges =
            self.find_vertex(address).into_iter().flat_map(|it| self.iter_incident_edges(it));
        edges.map(|(index, side)| self.get_edge_vertices(&self.edges[index])[1 - side].address)
    }

    /// The number of edges that do not end at `address`.
    pub fn count_foreign_edges(&self, address: Address) -> usize {
        self.edges.len() - self.iter_peers(address).count()
    }

    pub fn get_size_bytes(&self) -> usize {
        size_of_val(self.vertices.as_slice()) + size_of_val(self.edges.as_slice())
    }

    /// The edges that satisfy `predicate(index, edge)`, with their ends.
    pub fn filter_edges(&self, mut predicate: impl FnMut(usize, &Edge) -> bool) -> Self {
        let is_selected = self.edges.iter().enumerate().map(|(index, edge)| predicate(index, edge));
        let mut edges = Vec::from_iter(
            list_set_indices(is_selected).into_iter().map(|index| self.edges[index]),
        );
        let mut new_indices = vec![0; self.vertices.len()];
        for [low, high] in edges.iter().map(Edge::get_ends) {
            (new_indices[low], new_indices[high]) = (1, 1);
        }
        let old_indices = list_set_indices(new_indices.iter().map(|is_end| *is_end == 1));
        for (new_index, &old_index) in old_indices.iter().enumerate() {
            new_indices[old_index] = new_index as u16;
        }
        renumber_ends(&mut edges, &new_indices);
        Self { vertices: old_indices.iter().map(|&index| self.vertices[index]).collect(), edges }
    }

    /// The edges with the given indices, with their ends.
    pub fn select_edges(&self, indices: impl IntoIterator<Item = usize>) -> Self {
        let mut is_selected = vec![false; self.edges.len()];
        indices.into_iter().for_each(|index| is_selected[index] = true);
        self.filter_edges(|index, _| is_selected[index])
    }

    /// Adds the edges of `other`. Of two reports about one channel, the newer one wins.
    pub fn merge(&mut self, other: &Self) {
        self.merge_with(other, |known, offered| offered.observed_at > known.observed_at);
    }

    /// Adds the edges of `other`, replacing every report about the same channels.
    pub fn overwrite(&mut self, other: &Self) {
        self.merge_with(other, |_, _| true);
    }

    fn merge_with(&mut self, other: &Self, is_replaced: impl Fn(&Edge, &Edge) -> bool) {
        let new_indices = self.merge_vertices(&other.vertices);
        let mut insertions = Vec::new();
        let mut index = 0;
        for offered in &other.edges {
            let offered = Edge { ends: offered.get_ends().map(|end| new_indices[end]), ..*offered };
            index += self.edges[index..].partition_point(|edge| edge.get_key() < offered.get_key());
            match self.edges.get_mut(index) {
                Some(known) if known.ends == offered.ends => {
                    if is_replaced(known, &offered) {
                        let is_same = known.state == offered.state
                            && known.observed_at.get_age_seconds(offered.observed_at)
                                < RENEWAL_SECONDS;
                        let changed_at =
                            if is_same { known.changed_at } else { offered.changed_at };
                        *known = Edge { changed_at, ..offered };
                    }
                }
                _ => insertions.push((index, offered)),
            }
        }
        insert_all(&mut self.edges, &insertions);
    }

    /// Adds `offered` to the vertices and returns the new index of each.
    fn merge_vertices(&mut self, offered: &[Vertex]) -> Vec<u16> {
        let mut offered_indices = Vec::with_capacity(offered.len());
        let mut insertions = Vec::new();
        let mut index = 0;
        for &vertex in offered {
            index +=
                self.vertices[index..].partition_point(|known| known.get_key() < vertex.get_key());
            offered_indices.push((index + insertions.len()) as u16);
            match self.vertices.get_mut(index) {
                Some(known) if known.address == vertex.address => {
                    let fees = AdvertisedFees::merge(known.fees, vertex.fees);
                    if (known.degree, known.census_share) < (vertex.degree, vertex.census_share) {
                        *known = vertex;
                    }
                    known.fees = fees;
                }
                _ => insertions.push((index, vertex)),
            }
        }
        if insertions.first().is_some_and(|&(index, _)| index < self.vertices.len()) {
            let mut known_indices = Vec::with_capacity(self.vertices.len());
            let run_ends = insertions.iter().map(|&(index, _)| index).chain([self.vertices.len()]);
            for (shift, run_end) in run_ends.enumerate() {
                let new_range = known_indices.len() + shift..run_end + shift;
                known_indices.extend(new_range.map(|index| index as u16));
            }
            renumber_ends(&mut self.edges, &known_indices);
        }
        insert_all(&mut self.vertices, &insertions);
        offered_indices
    }

    /// Takes the degree and the fees of the vertex at `address` from `other`, if both graphs have it.
    pub fn copy_vertex(&mut self, other: &Self, address: Address) {
        if let (Some(index), Some(source)) = (self.find_vertex(address), other.find_vertex(address))
        {
            self.vertices[index] = other.vertices[source];
        }
    }

    pub fn set_fees(&mut self, address: Address, fees: AdvertisedFees) {
        if let Some(index) = self.find_vertex(address) {
            self.vertices[index].fees = Some(fees);
        }
    }

    /// Changes the balances of the edge at `index`, and keeps its age.
    pub fn set_liquidity(&mut self, index: usize, liquidity: [Liquidity; 2]) {
        self.edges[index].state.liquidity = liquidity;
    }

    /// The same channels between other vertices. `replace` must keep their addresses distinct.
    pub fn map_vertices(&self, replace: impl FnMut(&Vertex) -> Vertex) -> Self {
        let mut order = Vec::from_iter(self.vertices.iter().map(replace).enumerate());
        order.sort_by_key(|(_, vertex)| vertex.get_key());
        let mut new_indices = vec![0; order.len()];
        for (new_index, (old_index, _)) in order.iter().enumerate() {
            new_indices[*old_index] = new_index as u16;
        }
        let mut edges = self.edges.clone();
        for edge in &mut edges {
            edge.ends = edge.get_ends().map(|end| new_indices[end]);
            if edge.ends[0] > edge.ends[1] {
                edge.ends.reverse();
                edge.state.liquidity.reverse();
            }
        }
        edges.sort_by_key(|edge| edge.ends);
        Self { vertices: order.into_iter().map(|(_, vertex)| vertex).collect(), edges }
    }

    /// Changes the state of the edge at `index`, as observed at `now`.
    pub fn update_edge(&mut self, index: usize, now: Tick, update: impl FnOnce(&mut EdgeState)) {
        let edge = &mut self.edges[index];
        update(&mut edge.state);
        (edge.observed_at, edge.changed_at) = (now, now);
    }
}

/// The positions of the true `flags`. The loop has no branch on a flag, since none could be predicted.
fn list_set_indices(flags: impl ExactSizeIterator<Item = bool>) -> Vec<usize> {
    let (mut indices, mut count) = (vec![0; flags.len()], 0);
    for (index, is_set) in flags.enumerate() {
        indices[count] = index;
        count += usize::from(is_set);
    }
    indices.truncate(count);
    indices
}

fn renumber_ends(edges: &mut [Edge], new_indices: &[u16]) {
    for Edge { ends: [low, high], .. } in edges {
        *low = new_indices[usize::from(*low)];
        *high = new_indices[usize::from(*high)];
    }
}

/// Inserts each item before the element that has its index now. The indices must not descend.
fn insert_all<T: Copy>(items: &mut Vec<T>, insertions: &[(usize, T)]) {
    let mut run_end = items.len();
    items.reserve_exact(insertions.len());
    items.extend(insertions.iter().map(|&(_, item)| item));
    for (earlier_count, &(index, item)) in insertions.iter().enumerate().rev() {
        items.copy_within(index..run_end, index + earlier_count + 1);
        items[index + earlier_count] = item;
        run_end = index;
    }
}

#[cfg(test)]
pub mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use proptest::prelude::*;

    use super::*;

    /// Builds a graph from the numbers of each channel's ends, and the age of its report in seconds.
    /// A later entry replaces an earlier one with the same ends, and a loop is omitted.
    pub fn build_graph(channels: impl IntoIterator<Item = ([u8; 2], u32)>) -> Graph {
        let channels = channels.into_iter().filter(|([first, second], _)| first != second);
        let channels = BTreeMap::from_iter(
            channels
                .map(|([first, second], age_s)| ([first.min(second), first.max(second)], age_s)),
        );
        let numbers = BTreeSet::from_iter(channels.keys().flatten().copied());
        let edges = channels.into_iter().map(|(ends, age_s)| Edge {
            ends: ends.map(|end| numbers.range(..end).count() as u16),
            state: EdgeState::default(),
            observed_at: Tick::default().subtract_seconds(age_s),
            changed_at: Tick::default(),
        });
        let vertices = numbers.iter().map(|&it| Vertex::new(Address([it; 6]), NodeKind::Phone));
        Graph::from_parts(vertices.collect(), edges.collect()).unwrap()
    }

    fn generate_channels() -> impl Strategy<Value = Vec<[u8; 2]>> {
        prop::collection::vec([0..16u8, 0..16u8], 0..24)
    }

    proptest! {
        #![proptest_config(crate::create_proptest_config())]

        #[test]
        fn merge_keeps_the_newer_report_of_each_channel(old in generate_channels(), new in generate_channels()) {
            let [old, new] = [(old, 9), (new, 1)]
                .map(|(channels, age_s)| Vec::from_iter(channels.into_iter().map(|ends| (ends, age_s))));
            let expected = build_graph([&old[..], &new].concat());
            for (known, offered) in [(&old, &new), (&new, &old)] {
                let mut graph = build_graph(known.clone());
                graph.merge(&build_graph(offered.clone()));
                prop_assert_eq!(&graph, &expected);
            }
        }
    }
}
