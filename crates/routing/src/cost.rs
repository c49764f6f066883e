//! The cost of a hop, in milliseconds: its delay plus the expected time lost to a failure.

use std::time::Duration;

use meshpay_base::Address;

use crate::Radio;
use crate::bridges::REPORT_LIFETIME;
use crate::carry::CarryDistances;
use crate::graph::{Edge, Graph};
use crate::path::{BLOCKED, Costs, add_penalty};
use crate::units::{Delay, Tick};

/// How many times longer everything takes where walkers carry the messages. Penalties are stated
/// for a connected town, and are multiplied by it.
const CARRY_SCALE: u32 = 600;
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
/// The cost of a hop that has no radio path.
const UNREACHABLE_MS: u32 = 4000;
/// The age at which a report about a phone's balances is trusted by half. Backbone channels are
/// reported again when they change, so their reports do not age.
const HALF_TRUST_SECONDS: f32 = 300.0;
/// The probability that a channel refuses its whole reported balance, for a new and an old report.
const FRESH_BALANCE_RISK: f32 = 0.2;
const STALE_BALANCE_RISK: f32 = 0.7;
/// The time lost to an attempt that a relay refuses.
const FAILURE_MS: f32 = 400.0;
/// Charged for a payment that leaves the sender no balance.
const IMBALANCE_MS: f32 = 30.0;
/// Charged in a partitioned town for locking a whole balance, since the fast channels are few.
const SCARCITY_MS: f32 = 1500.0;
/// The settlement and its countersignature cross the last hop too (P10).
const LAST_HOP_EXTRA_DELAY_FACTOR: f32 = 1.3;

/// Prices the hops of one graph at one instant.
pub struct CostModel {
    now: Tick,
    scale: u32,
    /// Present in a partitioned town.
    distances: Option<CarryDistances>,
}

impl CostModel {
    pub fn new(graph: &Graph, own: Address, now: Tick, radio: &dyn Radio) -> Self {
        if radio.is_partitioned() {
            Self {
                now,
                scale: CARRY_SCALE,
                distances: Some(CarryDistances::new(graph, own, radio)),
            }
        } else {
            Self { now, scale: 1, distances: None }
        }
    }

    /// Adds a penalty of `penalty_ms` in a connected town to `cost`.
    pub fn add_penalty(&self, cost: &mut u32, penalty_ms: u32) {
        add_penalty(cost, penalty_ms.saturating_mul(self.scale));
    }

    /// Whether a hop of this cost is more likely to fail than to succeed.
    pub fn is_doubtful(&self, cost: u32) -> bool {
        cost >= self.scale * UNREACHABLE_MS / 2
    }

    /// The delay of `edge`, if its report is recent.
    pub fn get_reported_delay_ms(&self, graph: &Graph, edge: &Edge) -> Option<u32> {
        edge.state.delay.get_ms().filter(|_| self.get_age(graph, edge) < REPORT_LIFETIME)
    }

    /// The expected delay of a lock between the ends of `edge`, if it arrives.
    pub fn get_delay_ms(&self, graph: &Graph, edge: &Edge) -> u32 {
        let reported_ms = self.get_reported_delay_ms(graph, edge);
        let delay_ms = match &self.distances {
            Some(distances) => distances.estimate_delay_ms(graph, edge, reported_ms),
            None => reported_ms.unwrap_or(DEFAULT_DELAY_MS),
        };
        self.scale * PROCESSING_MS + delay_ms
    }

    /// In a partitioned town, writes the expected delays into `edges` of `graph`, for a payer that
    /// does not know where the phones on its route are.
    pub fn record_carry_delays(&self, graph: &mut Graph, edges: &[usize]) {
        for &index in edges.iter().filter(|_| self.distances.is_some()) {
            let delay_ms =
                self.get_delay_ms(graph, &graph.get_edges()[index]) - self.scale * PROCESSING_MS;
            graph.update_edge(index, self.now, |state| state.delay = Delay::from_ms(delay_ms));
        }
    }

    /// The cost of each hop of `graph` for any amount.
    pub fn compute_radio_costs(&self, graph: &Graph) -> Costs {
        graph.get_edges().iter().map(|edge| [self.compute_radio_cost(graph, edge); 2]).collect()
    }

    /// The cost of each hop of `graph` for one payment.
    pub fn compute_payment_costs(&self, graph: &Graph, payee: Address, amount_cents: u64) -> Costs {
        let target = graph.find_vertex(payee).unwrap_or(usize::MAX);
        let compute_edge_costs = |edge: &Edge| {
            let radio_ms = self.compute_radio_cost(graph, edge);
            let age_seconds = self.get_age(graph, edge).as_secs_f32();
            let trust = HALF_TRUST_SECONDS / (HALF_TRUST_SECONDS + age_seconds);
            [0, 1].map(|side| {
                let Some(liquidity_ms) = compute_liquidity_cost(edge, side, amount_cents, trust)
                else {
                    return BLOCKED;
                };
                let mut cost = radio_ms;
                self.add_penalty(&mut cost, liquidity_ms);
                if self.distances.is_some() {
                    let balance_cents =
                        edge.state.liquidity[side].get_max_cents().max(amount_cents);
                    let share = amount_cents as f32 / balance_cents.max(1) as f32;
                    self.add_penalty(&mut cost, (SCARCITY_MS * share) as u32);
                }
                // Where walkers carry the locks, the commit matters more than an early receipt.
                if edge.get_ends()[1 - side] == target && self.distances.is_none() {
                    add_penalty(
                        &mut cost,
                        (LAST_HOP_EXTRA_DELAY_FACTOR * self.get_delay_ms(graph, edge) as f32)
                            as u32,
                    );
                }
                cost
            })
        };
        graph.get_edges().iter().map(compute_edge_costs).collect()
    }

    fn get_age(&self, graph: &Graph, edge: &Edge) -> Duration {
        if graph.is_backbone(edge) { Duration::ZERO } else { edge.observed_at.get_age(self.now) }
    }

    fn compute_radio_cost(&self, graph: &Graph, edge: &Edge) -> u32 {
        if edge.state.is_closed() {
            return BLOCKED;
        }
        let phone_count =
            graph.get_edge_vertices(edge).iter().filter(|end| !end.is_kiosk()).count() as u32;
        let age = self.get_age(graph, edge);
        let penalty_ms = match edge.state.delay {
            _ if age >= REPORT_LIFETIME => phone_count * UNLOCATED_PHONE_MS,
            // In a partitioned town, this says only that the mesh had not learned the way yet.
            Delay::UNREACHABLE if self.distances.is_none() => UNREACHABLE_MS,
            Delay::UNKNOWN | Delay::UNREACHABLE => phone_count * UNLOCATED_PHONE_MS,
            _ => phone_count * LOCATED_PHONE_MS + age.as_secs() as u32 / DRIFT_SECONDS_PER_MS,
        };
        self.get_delay_ms(graph, edge) + self.scale * penalty_ms
    }
}

/// `None` if the channel's total is below `amount_cents`.
fn compute_liquidity_cost(edge: &Edge, side: usize, amount_cents: u64, trust: f32) -> Option<u32> {
    let [own, other] = [side, 1 - side].map(|side| edge.state.liquidity[side]);
    let capacity_cents = own.get_max_cents().saturating_add(other.get_max_cents());
    if amount_cents > capacity_cents {
        return None;
    }
    let (amount, capacity) = (amount_cents as f32, capacity_cents as f32);
    let balance = own.get_max_cents() as f32;
    let success_probability = if amount_cents <= own.get_max_cents() {
        let risk = STALE_BALANCE_RISK - (STALE_BALANCE_RISK - FRESH_BALANCE_RISK) * trust;
        1.0 - risk * amount / balance.max(1.0)
    } else {
        0.05 + 0.4 * (1.0 - trust) * (1.0 - amount / capacity)
    };
    let remaining_share = ((balance - amount) / capacity).max(0.0);
    let imbalance = (1.0 - remaining_share).powi(2);
    Some((FAILURE_MS * (1.0 / success_probability - 1.0) + IMBALANCE_MS * imbalance) as u32)
}
