//! The cost of a hop, in milliseconds: its delay plus the expected time lost to a failure.

use std::time::Duration;

use meshpay_base::Address;

use crate::bridges::REPORT_LIFETIME;
use crate::graph::{Edge, Graph};
use crate::path::{BLOCKED, Costs};
use crate::units::{Delay, Tick};

/// Signing, verifying and one commit at the receiver.
const PROCESSING_MS: u32 = 5;
/// The delay assumed for a channel that nobody has measured.
const DEFAULT_DELAY_MS: u32 = 220;
/// Charged per phone of unknown position: the mesh must look it up, and it may be flat.
const UNLOCATED_PHONE_MS: u32 = 150;
/// Charged per phone whose position was reported.
const LOCATED_PHONE_MS: u32 = 10;
/// How fast a reported phone is expected to move away.
const DRIFT_SECONDS_PER_MS: u32 = 12;
const MAX_RETURN_MS: u32 = 500;
/// The cost of a hop that has no live radio path.
pub const UNREACHABLE_MS: u32 = 4000;
/// The largest charge for sending from the poorer end of a channel, which steers payments toward
/// the direction that refills it.
/// The age at which a report about a phone's channel is trusted by half. Backbone channels are
/// reported again when they change, so their reports do not age.
const HALF_TRUST_SECONDS: f32 = 300.0;

/// The expected delay of a message between the ends of `edge`, if they are connected.
pub fn get_delay_ms(edge: &Edge) -> u32 {
    PROCESSING_MS + edge.state.delay.get_ms().unwrap_or(DEFAULT_DELAY_MS)
}

/// The cost of each hop of `graph` for any amount.
pub fn compute_radio_costs(graph: &Graph, now: Tick) -> Costs {
    graph.get_edges().iter().map(|edge| [compute_radio_cost(graph, edge, now); 2]).collect()
}

/// The cost of each hop of `graph` for one payment.
pub fn compute_payment_costs(
    graph: &Graph,
    payee: Address,
    amount_cents: u64,
    now: Tick,
    options: &crate::RouterOptions,
) -> Costs {
    let k = &options.k;
    let target = graph.find_vertex(payee).unwrap_or(usize::MAX);
    let compute_edge_costs = |edge: &Edge| {
        let radio_ms = compute_radio_cost(graph, edge, now);
        let trust = if graph.is_backbone(edge) { 1.0 } else { compute_trust(edge, now) };
        [0, 1].map(|side| {
            // The settlement and its countersignature cross the last hop before the receipt (P10).
            let is_last = edge.get_ends()[1 - side] == target;
            let return_ms =
                if is_last { (k[3] * radio_ms.min(MAX_RETURN_MS) as f32) as u32 } else { 0 };
            let liquidity_ms = compute_liquidity_cost(edge, side, amount_cents, trust, k);
            radio_ms.saturating_add(return_ms).saturating_add(liquidity_ms)
        })
    };
    graph.get_edges().iter().map(compute_edge_costs).collect()
}

fn compute_trust(edge: &Edge, now: Tick) -> f32 {
    HALF_TRUST_SECONDS / (HALF_TRUST_SECONDS + edge.observed_at.get_age_seconds(now) as f32)
}

fn compute_radio_cost(graph: &Graph, edge: &Edge, now: Tick) -> u32 {
    let phone_count =
        graph.get_edge_vertices(edge).iter().filter(|end| !end.is_kiosk()).count() as u32;
    let age = if phone_count == 0 { Duration::ZERO } else { edge.observed_at.get_age(now) };
    let unlocated_ms = PROCESSING_MS + DEFAULT_DELAY_MS + phone_count * UNLOCATED_PHONE_MS;
    match edge.state.delay {
        _ if edge.state.is_closed() => BLOCKED,
        _ if age >= REPORT_LIFETIME => unlocated_ms,
        Delay::UNKNOWN => unlocated_ms,
        Delay::UNREACHABLE => UNREACHABLE_MS,
        _ => {
            get_delay_ms(edge)
                + phone_count * LOCATED_PHONE_MS
                + age.as_secs() as u32 / DRIFT_SECONDS_PER_MS
        }
    }
}

fn compute_liquidity_cost(
    edge: &Edge,
    side: usize,
    amount_cents: u64,
    trust: f32,
    k: &[f32],
) -> u32 {
    let [own, other] = [side, 1 - side].map(|side| edge.state.liquidity[side]);
    let capacity_cents = own.get_max_cents().saturating_add(other.get_max_cents());
    if amount_cents > capacity_cents {
        return BLOCKED;
    }
    let (amount, capacity) = (amount_cents as f32, capacity_cents as f32);
    let balance = own.get_max_cents() as f32;
    let success_probability = if amount_cents <= own.get_max_cents() {
        1.0 - (0.7 - (0.7 - k[2]) * trust) * amount / balance.max(1.0)
    } else {
        0.05 + 0.4 * (1.0 - trust) * (1.0 - amount / capacity)
    };
    let remaining_share = ((balance - amount) / capacity).max(0.0);
    let imbalance = (1.0 - remaining_share).powi(2);
    (k[0] * (1.0 / success_probability - 1.0) + k[1] * imbalance) as u32
}
