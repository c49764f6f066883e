//! The encoding of routing messages and hints: one version byte, then postcard.

use meshpay_base::{Address, NodeKind};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::TrafficClass;
use crate::concealment::RoughAmount;
use crate::graph::{Edge, EdgeState, Graph, Vertex};
use crate::query::QUERY_EDGE_COUNT;
use crate::sketch::Sketch;
use crate::units::{AdvertisedFees, Delay, Tick};

const FORMAT_VERSION: u8 = 2;

/// The largest routing message that is sent or parsed.
pub const MAX_MESSAGE_BYTES: usize = 40 * 1024;

/// The most edges in one encoded graph. That many always fit into [`MAX_MESSAGE_BYTES`].
pub const MAX_WIRE_EDGE_COUNT: usize = 1100;

/// Why a routing message or a payee's hints were ignored.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// The input exceeds [`MAX_MESSAGE_BYTES`].
    #[error("routing data has {0} bytes, more than the limit of {MAX_MESSAGE_BYTES}")]
    TooLong(usize),
    /// The first byte names a format that this build does not know.
    #[error("routing data has format version {0}, expected {FORMAT_VERSION}")]
    UnknownVersion(u8),
    /// The input is empty, truncated, or not a value of the format.
    #[error("routing data is malformed: {0}")]
    Malformed(String),
    /// A channel list is unsorted, too long, or refers to a node that it does not contain.
    #[error("routing data holds an invalid channel list")]
    InvalidGraph,
}

/// The part of a table that is requested.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Scope {
    /// The responder's few best edges toward the rest of the town.
    Vicinity,
    /// Channels between kiosks.
    Backbone,
    /// The backbone, and the reports of the phones nearby.
    Neighborhood,
    /// Everything that is useful to a channel peer.
    Full,
}

/// Asks anonymously for the best paths between the placeholders of [`Concealment`](crate::concealment::Concealment).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Query {
    /// A random value, which the answer repeats.
    pub token: u32,
    pub is_responder_payee: bool,
    pub amount: RoughAmount,
    /// Between the payer and the responder, if they are near each other.
    pub access_delay: Option<Delay>,
    pub is_interactive: bool,
    /// The number of paths that the payer asks for.
    pub path_count: u8,
    /// The payer's outbound edges and the payee's inbound edges.
    pub graph: WireGraph,
    /// Hops that have failed.
    pub excluded_hops: Vec<[Address; 2]>,
}

impl Query {
    /// The class of the query and of its answer.
    pub fn get_class(&self) -> TrafficClass {
        let is_short = self.graph.edges.len() <= 2 * QUERY_EDGE_COUNT;
        match self.is_interactive {
            true if is_short && self.access_delay.is_some() => TrafficClass::Blocking,
            true => TrafficClass::Interactive,
            false => TrafficClass::Background,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// Asks for the edges that changed within `max_age_seconds`, or for all.
    TableRequest {
        scope: Scope,
        max_age_seconds: Option<u32>,
    },
    /// Answers a `TableRequest`.
    TableReply(WireGraph),
    /// Changes that a channel peer sends unasked.
    TableUpdate(WireGraph),
    /// A settled phone's channels with kiosks, for the kiosk beside it.
    Report(WireGraph),
    Query(Query),
    Answer {
        token: u32,
        graph: WireGraph,
        is_congested: bool,
    },
    /// What a channel peer knows about the size of the town.
    Sketch(Sketch),
}

/// A [`Graph`] with ages in place of local times.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WireGraph {
    vertices: Vec<WireVertex>,
    edges: Vec<WireEdge>,
    /// The distinct fee policies of `vertices`.
    fee_policies: Vec<AdvertisedFees>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct WireVertex {
    address: Address,
    /// The degree, at most 127, above one bit that is set for a kiosk.
    degree_and_kind: u8,
    census_share: u16,
    /// One more than an index into `fee_policies`, or 0 if the fees are unknown.
    fee_number: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct WireEdge {
    /// The lower end, as the difference from the previous edge's.
    low_end_step: u16,
    high_end: u16,
    state: EdgeState,
    age_seconds: u32,
}

impl WireGraph {
    pub fn from_graph(graph: &Graph, now: Tick) -> Self {
        if graph.get_edge_count() > MAX_WIRE_EDGE_COUNT {
            return Self::from_graph(&graph.select_edges(0..MAX_WIRE_EDGE_COUNT), now);
        }
        let mut fee_policies = Vec::new();
        let mut get_fee_number = |fees| {
            if !fee_policies.contains(&fees) && fee_policies.len() < u8::MAX.into() {
                fee_policies.push(fees);
            }
            fee_policies.iter().position(|&known| known == fees).map_or(0, |index| index as u8 + 1)
        };
        let encode_vertex = |vertex: &Vertex| WireVertex {
            address: vertex.address,
            degree_and_kind: vertex.degree.min(127) << 1 | u8::from(vertex.is_kiosk()),
            census_share: vertex.census_share,
            fee_number: vertex.fees.map_or(0, &mut get_fee_number),
        };
        let mut low_end = 0;
        let encode_edge = |edge: &Edge| WireEdge {
            low_end_step: edge.ends[0] - std::mem::replace(&mut low_end, edge.ends[0]),
            high_end: edge.ends[1],
            state: edge.state,
            age_seconds: edge.observed_at.get_age_seconds(now),
        };
        Self {
            vertices: graph.get_vertices().iter().map(encode_vertex).collect(),
            edges: graph.get_edges().iter().map(encode_edge).collect(),
            fee_policies,
        }
    }

    pub fn to_graph(&self, now: Tick) -> Result<Graph, DecodeError> {
        if self.edges.len() > MAX_WIRE_EDGE_COUNT || self.vertices.len() > 2 * self.edges.len() {
            return Err(DecodeError::InvalidGraph);
        }
        let decode_vertex = |vertex: &WireVertex| Vertex {
            address: vertex.address,
            kind: if vertex.degree_and_kind & 1 == 1 { NodeKind::Kiosk } else { NodeKind::Phone },
            degree: vertex.degree_and_kind >> 1,
            census_share: vertex.census_share,
            fees: (vertex.fee_number.checked_sub(1))
                .and_then(|index| self.fee_policies.get(usize::from(index)).copied()),
        };
        let mut low_end = 0u16;
        let decode_edge = |edge: &WireEdge| {
            low_end = low_end.saturating_add(edge.low_end_step);
            Edge {
                ends: [low_end, edge.high_end],
                state: edge.state,
                observed_at: now.subtract_seconds(edge.age_seconds),
                changed_at: now,
            }
        };
        let vertices = self.vertices.iter().map(decode_vertex).collect();
        Graph::from_parts(vertices, self.edges.iter().map(decode_edge).collect())
            .ok_or(DecodeError::InvalidGraph)
    }
}

/// Decodes the hints of an invoice or an address. Addresses of version 1 are still in use.
pub fn decode_hints(bytes: &[u8], now: Tick) -> Result<Graph, DecodeError> {
    let [1, body @ ..] = bytes else { return decode_value::<WireGraph>(bytes)?.to_graph(now) };
    let (vertices, edges): (Vec<(Address, u8, u16)>, _) = decode_body(body)?;
    let add_fees = |(address, degree_and_kind, census_share)| WireVertex {
        address,
        degree_and_kind,
        census_share,
        fee_number: 0,
    };
    let vertices = vertices.into_iter().map(add_fees).collect();
    WireGraph { vertices, edges, fee_policies: Vec::new() }.to_graph(now)
}

fn decode_body<T: DeserializeOwned>(body: &[u8]) -> Result<T, DecodeError> {
    meshpay_protocol::codec::decode(body).map_err(|error| DecodeError::Malformed(error.to_string()))
}

pub fn encode_value(value: &impl Serialize) -> Vec<u8> {
    postcard::to_vec(&(FORMAT_VERSION, value)).expect("routing values have an encoding")
}

pub fn decode_value<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    match bytes {
        _ if bytes.len() > MAX_MESSAGE_BYTES => Err(DecodeError::TooLong(bytes.len())),
        [] => Err(DecodeError::Malformed("the input is empty".into())),
        [FORMAT_VERSION, body @ ..] => decode_body(body),
        [version, ..] => Err(DecodeError::UnknownVersion(*version)),
    }
}
