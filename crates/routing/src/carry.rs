//! The delays of channels in a partitioned town, where reports of them are late or missing.
//!
//! The mesh knows the carry delay from this node to every kiosk, and a kiosk's mesh knows it to
//! most phones too. A channel's delay is at least the difference between those of its ends.

use meshpay_base::Address;

use crate::Radio;
use crate::bridges::find_phone_side;
use crate::graph::{Edge, Graph, Vertex};
use crate::units::Delay;

/// The delay assumed to a node of which the mesh has not heard. It hears of near ones first.
const UNKNOWN_DISTANCE_MS: u32 = 1_500_000;
/// Added to a channel for each end that is a phone of unknown location.
const UNLOCATED_PHONE_MS: u32 = 250_000;
/// Added to an unreported channel of a phone: the phone may be walking, or the channel depleted.
const UNREPORTED_PHONE_MS: u32 = 180_000;
/// The farther two nodes are, the less equal distances say that they are together.
const DISTANCE_PER_UNCERTAINTY: u32 = 8;

/// The carry delay from this node to each vertex of one graph.
pub struct CarryDistances {
    distances_ms: Vec<u32>,
    is_located: Vec<bool>,
}

impl CarryDistances {
    /// A phone of unknown location is taken to be among its kiosks.
    pub fn new(graph: &Graph, own: Address, radio: &dyn Radio) -> Self {
        let estimate_distance = |vertex: &Vertex| match vertex.address {
            address if address == own => Some(0),
            address => Delay::from_estimate(radio.estimate_path(address)).get_ms(),
        };
        let estimates = graph.get_vertices().iter().map(estimate_distance);
        let (is_located, mut distances_ms): (Vec<_>, Vec<_>) =
            estimates.map(|known| (known.is_some(), known.unwrap_or(UNKNOWN_DISTANCE_MS))).unzip();
        let mut sums = vec![(0, 0); distances_ms.len()];
        for edge in graph.get_edges() {
            if let Some(side) = find_phone_side(graph, edge) {
                let (sum_ms, kiosk_count) = &mut sums[edge.get_ends()[side]];
                *sum_ms += u64::from(distances_ms[edge.get_ends()[1 - side]]);
                *kiosk_count += 1;
            }
        }
        for (index, (sum_ms, kiosk_count)) in sums.into_iter().enumerate() {
            if kiosk_count > 0 && !is_located[index] {
                distances_ms[index] = (sum_ms / kiosk_count) as u32;
            }
        }
        Self { distances_ms, is_located }
    }

    /// The expected delay of a lock on `edge`, whose current report, if any, is `reported_ms`.
    pub fn estimate_delay_ms(&self, graph: &Graph, edge: &Edge, reported_ms: Option<u32>) -> u32 {
        let ends = edge.get_ends();
        let [first, second] = ends.map(|end| self.distances_ms[end]);
        let unlocated_count = ends.iter().filter(|end| !self.is_located[**end]).count() as u32;
        let unlocated_ms = unlocated_count * UNLOCATED_PHONE_MS;
        match reported_ms {
            Some(delay_ms) if unlocated_count > 0 => delay_ms,
            Some(delay_ms) => delay_ms.max(first.abs_diff(second)),
            // Kiosks trade across the town, and their channels are usually busy.
            None if graph.is_backbone(edge) => first.max(second) * 3 / 2,
            None if find_phone_side(graph, edge).is_none() => first.max(second) + unlocated_ms,
            None => {
                first.abs_diff(second)
                    + first.min(second) / DISTANCE_PER_UNCERTAINTY
                    + unlocated_ms
                    + UNREPORTED_PHONE_MS
            }
        }
    }
}
