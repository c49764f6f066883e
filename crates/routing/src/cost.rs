//! The cost of a hop, in milliseconds: its delay plus the expected time lost to a failure.

use crate::graph::{Edge, Graph};
use crate::path::{BLOCKED, Costs};
use crate::units::{Delay, Tick};

/// Signing, verifying and one commit at the receiver.
const PROCESSING_MS: u32 = 15;
/// The delay assumed for a channel that nobody has measured.
const DEFAULT_DELAY_MS: u32 = 220;
/// Charged per phone among a channel's ends: phones go flat and walk out of range.
const PHONE_PENALTY_MS: u32 = 150;
/// The cost of a hop that has no live radio path.
pub const UNREACHABLE_MS: u32 = 4000;
/// The time lost to a failed attempt.
const FAILURE_MS: f32 = 800.0;
/// The largest charge for sending from the poorer end of a channel, which steers payments toward
/// the direction that refills it.
const IMBALANCE_MS: f32 = 60.0;
/// The age at which a report about a phone's channel is trusted by half. Backbone channels are
/// reported again when they change, so their reports do not age.
const HALF_TRUST_SECONDS: f32 = 300.0;

/// The expected delay of a message between the ends of `edge`, if they are connected.
pub fn get_delay_ms(edge: &Edge) -> u32 {
    PROCESSING_MS + edge.state.delay.get_ms().unwrap_or(DEFAULT_DELAY_MS)
}

/// The cost of each hop of `graph`. Without `amount_cents`, balances are ignored.
pub fn compute_costs(graph: &Graph, amount_cents: Option<u64>, now: Tick) -> Costs {
    let compute_edge_costs = |edge: &Edge| {
        if edge.state.is_closed() {
            return [BLOCKED; 2];
        }
        let ends = graph.get_edge_vertices(edge);
        let phone_count = ends.iter().filter(|vertex| !vertex.is_kiosk()).count() as u32;
        let age_seconds = if phone_count == 0 { 0 } else { edge.observed_at.get_age_seconds(now) };
        let trust = HALF_TRUST_SECONDS / (HALF_TRUST_SECONDS + age_seconds as f32);
        let radio_ms = compute_radio_cost(edge, trust) + phone_count * PHONE_PENALTY_MS;
        let Some(amount_cents) = amount_cents else { return [radio_ms; 2] };
        [0, 1].map(|side| {
            radio_ms.saturating_add(compute_liquidity_cost(edge, side, amount_cents, trust))
        })
    };
    graph.get_edges().iter().map(compute_edge_costs).collect()
}

fn compute_radio_cost(edge: &Edge, trust: f32) -> u32 {
    let reported_ms = match edge.state.delay {
        Delay::UNREACHABLE => UNREACHABLE_MS,
        _ => get_delay_ms(edge),
    };
    let default_ms = PROCESSING_MS + DEFAULT_DELAY_MS;
    (trust * reported_ms as f32 + (1.0 - trust) * default_ms as f32) as u32
}

fn compute_liquidity_cost(edge: &Edge, side: usize, amount_cents: u64, trust: f32) -> u32 {
    let [own, other] = [side, 1 - side].map(|side| edge.state.liquidity[side]);
    let capacity_cents = own.get_max_cents().saturating_add(other.get_max_cents());
    if amount_cents > capacity_cents {
        return BLOCKED;
    }
    let (amount, capacity) = (amount_cents as f32, capacity_cents as f32);
    let balance = own.get_max_cents() as f32;
    let success_probability = if amount_cents <= own.get_max_cents() {
        1.0 - (0.7 - 0.4 * trust) * amount / balance.max(1.0)
    } else {
        0.05 + 0.4 * (1.0 - trust) * (1.0 - amount / capacity)
    };
    let remaining_share = ((balance - amount) / capacity).max(0.0);
    let imbalance = (1.0 - remaining_share).powi(2);
    (FAILURE_MS * (1.0 / success_probability - 1.0) + IMBALANCE_MS * imbalance) as u32
}
