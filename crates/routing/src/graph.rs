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
        self.ends.map(usize::from)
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

    pub fn get_edge_vertices(&self, edge: &Edge) -> [&Vertex; 2] {
        edge.get_ends().map(|end| &self.vertices[end])
    }

    /// Whether both ends of `edge` are kiosks.
    pub fn is_backbone(&self, edge: &Edge) -> bool {
        self.get_edge_vertices(edge).iter().all(|vertex| vertex.is_kiosk())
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

    /// The number of edges that do not end at `address`.
    pub fn count_foreign_edges(&self, address: Address) -> usize {
        let vertex = self.find_vertex(address).unwrap_or(usize::MAX);
        self.edges.iter().filter(|edge| edge.find_side(vertex).is_none()).count()
    }

    pub fn get_size_bytes(&self) -> usize {
        size_of_val(self.vertices.as_slice()) + size_of_val(self.edges.as_slice())
    }

    /// The edges that satisfy `predicate(index, edge)`, with their ends.
    pub fn filter_edges(&self, mut predicate: impl FnMut(usize, &Edge) -> bool) -> Self {
        let mut edges: Vec<Edge> = (self.edges.iter().enumerate())
            .filter_map(|(index, edge)| predicate(index, edge).then_some(*edge))
            .collect();
        let mut new_indices = vec![None; self.vertices.len()];
        for end in edges.iter().flat_map(Edge::get_ends) {
            new_indices[end] = Some(0);
        }
        let mut vertices = Vec::with_capacity(new_indices.iter().flatten().count());
        for (vertex, new_index) in self.vertices.iter().zip(&mut new_indices) {
            if let Some(new_index) = new_index {
                *new_index = vertices.len() as u16;
                vertices.push(*vertex);
            }
        }
        for edge in &mut edges {
            edge.ends = edge.get_ends().map(|end| new_indices[end].unwrap_or_default());
        }
        edges.shrink_to_fit();
        Self { vertices, edges }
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
        let known_count = self.edges.len();
        let mut cursor = 0;
        for offered in &other.edges {
            let offered = Edge { ends: offered.get_ends().map(|end| new_indices[end]), ..*offered };
            while cursor < known_count && self.edges[cursor].ends < offered.ends {
                cursor += 1;
            }
            match self.edges[..known_count].get_mut(cursor) {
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
                _ => self.edges.push(offered),
            }
        }
        if self.edges.len() > known_count {
            self.edges.sort_by_key(|edge| edge.ends);
        }
    }

    /// Adds `offered` to the vertices and returns the new index of each.
    fn merge_vertices(&mut self, offered: &[Vertex]) -> Vec<u16> {
        let mut merged = Vec::with_capacity(self.vertices.len() + offered.len());
        let mut known_indices = Vec::with_capacity(self.vertices.len());
        let mut offered_indices = Vec::with_capacity(offered.len());
        let mut known = self.vertices.iter().peekable();
        for &(mut vertex) in offered {
            while let Some(&other) = known.next_if(|other| other.get_key() <= vertex.get_key()) {
                known_indices.push(merged.len() as u16);
                if other.get_key() < vertex.get_key() {
                    merged.push(other);
                    continue;
                }
                let fees = AdvertisedFees::merge(other.fees, vertex.fees);
                if (other.degree, other.census_share) >= (vertex.degree, vertex.census_share) {
                    vertex = other;
                }
                vertex.fees = fees;
            }
            offered_indices.push(merged.len() as u16);
            merged.push(vertex);
        }
        for &other in known {
            known_indices.push(merged.len() as u16);
            merged.push(other);
        }
        for edge in &mut self.edges {
            edge.ends = edge.get_ends().map(|end| known_indices[end]);
        }
        merged.shrink_to_fit();
        self.vertices = merged;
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
