//! The cost of a hop, in milliseconds: its delay plus the expected time lost to a failure.

use std::time::Duration;

use meshpay_base::Address;

use crate::Radio;
use crate::bridges::REPORT_LIFETIME;
use crate::graph::{Edge, Graph};
use crate::path::{BLOCKED, Costs, add_penalty};
use crate::units::{Delay, Tick};

/// How many times longer everything takes where walkers carry the messages. The constants of this
/// crate that end in `_MS` are for a connected town, and are multiplied by it.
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
/// The carry delay assumed toward a node of which the mesh has learned nothing.
const UNKNOWN_CARRY_MS: u32 = 1000;
/// The age at which a report about a phone's balances is trusted by half. Backbone channels are
/// reported again when they change, so their reports do not age.
const HALF_TRUST_SECONDS: f32 = 300.0;

/// Prices hops at one instant.
#[derive(Clone, Copy)]
pub struct CostModel {
    now: Tick,
    scale: u32,
}

impl CostModel {
    pub fn new(now: Tick, radio: &dyn Radio) -> Self {
        Self { now, scale: if radio.is_partitioned() { CARRY_SCALE } else { 1 } }
    }

    /// Adds a penalty of `penalty_ms` in a connected town to `cost`.
    pub fn add_penalty(self, cost: &mut u32, penalty_ms: u32) {
        add_penalty(cost, penalty_ms.saturating_mul(self.scale));
    }

    /// Whether a hop of this cost is more likely to fail than to succeed.
    pub fn is_doubtful(self, cost: u32) -> bool {
        cost >= self.scale * UNREACHABLE_MS / 2
    }

    /// The expected delay of a message between the ends of `edge`, if it arrives.
    pub fn get_delay_ms(self, edge: &Edge) -> u32 {
        self.scale * PROCESSING_MS
            + edge.state.delay.get_ms().unwrap_or(self.scale * DEFAULT_DELAY_MS)
    }

    /// The cost of each hop of `graph` for any amount.
    pub fn compute_radio_costs(self, graph: &Graph) -> Costs {
        graph.get_edges().iter().map(|edge| [self.compute_radio_cost(graph, edge); 2]).collect()
    }

    /// The cost of each hop of `graph` for one payment.
    pub fn compute_payment_costs(
        self,
        graph: &Graph,
        payee: Address,
        amount_cents: u64,
        k: &[f32],
    ) -> Costs {
        let target = graph.find_vertex(payee).unwrap_or(usize::MAX);
        let compute_edge_costs = |edge: &Edge| {
            let radio_ms = self.compute_radio_cost(graph, edge);
            let age_seconds = self.get_age(graph, edge).as_secs_f32();
            let trust = HALF_TRUST_SECONDS / (HALF_TRUST_SECONDS + age_seconds);
            [0, 1].map(|side| {
                let Some(liquidity_ms) = compute_liquidity_cost(edge, side, amount_cents, trust, k)
                else {
                    return BLOCKED;
                };
                let mut cost = radio_ms;
                self.add_penalty(&mut cost, liquidity_ms);
                // The settlement and its countersignature cross the last hop too (P10).
                if edge.get_ends()[1 - side] == target {
                    add_penalty(&mut cost, (k[3] * self.get_delay_ms(edge) as f32) as u32);
                }
                cost
            })
        };
        graph.get_edges().iter().map(compute_edge_costs).collect()
    }

    fn get_age(self, graph: &Graph, edge: &Edge) -> Duration {
        if graph.is_backbone(edge) { Duration::ZERO } else { edge.observed_at.get_age(self.now) }
    }

    fn compute_radio_cost(self, graph: &Graph, edge: &Edge) -> u32 {
        let phone_count =
            graph.get_edge_vertices(edge).iter().filter(|end| !end.is_kiosk()).count() as u32;
        let age = self.get_age(graph, edge);
        let unlocated_ms = PROCESSING_MS + DEFAULT_DELAY_MS + phone_count * UNLOCATED_PHONE_MS;
        let located_ms =
            phone_count * LOCATED_PHONE_MS + age.as_secs() as u32 / DRIFT_SECONDS_PER_MS;
        match edge.state.delay {
            _ if edge.state.is_closed() => BLOCKED,
            _ if age >= REPORT_LIFETIME => self.scale * unlocated_ms,
            Delay::UNKNOWN => self.scale * unlocated_ms,
            Delay::UNREACHABLE => self.scale * UNREACHABLE_MS,
            _ => self.get_delay_ms(edge) + self.scale * located_ms,
        }
    }

    /// Gives each edge of `graph` without a current delay the carry delay from this node to its
    /// farther end. Reports cross a partitioned town slowly, and a short route stays near.
    pub fn estimate_carry_delays(self, graph: &mut Graph, own: Address, radio: &dyn Radio) {
        if self.scale == 1 {
            return;
        }
        let distances_ms = self.estimate_distances(graph, own, radio);
        for index in 0..graph.get_edge_count() {
            let edge = &graph.get_edges()[index];
            let is_current = match edge.state.delay {
                Delay::UNKNOWN | Delay::UNREACHABLE => false,
                _ => self.get_age(graph, edge) < REPORT_LIFETIME,
            };
            if !is_current {
                let [first, second] = edge.get_ends().map(|end| distances_ms[end]);
                let delay = Delay::from_ms(if graph.is_backbone(edge) {
                    first.max(second) * 3 / 2
                } else {
                    first.max(second)
                });
                graph.update_edge(index, self.now, |state| state.delay = delay);
            }
        }
    }

    /// The delay from this node to each vertex. A phone is taken to be among its kiosks.
    fn estimate_distances(self, graph: &Graph, own: Address, radio: &dyn Radio) -> Vec<u32> {
        let vertices = graph.get_vertices();
        let unknown_ms = self.scale * UNKNOWN_CARRY_MS;
        let mut distances_ms: Vec<u32> = (vertices.iter())
            .map(|vertex| match vertex.is_kiosk() {
                _ if vertex.address == own => 0,
                true => Delay::from_estimate(radio.estimate_path(vertex.address))
                    .get_ms()
                    .unwrap_or(unknown_ms),
                false => unknown_ms,
            })
            .collect();
        let mut sums = vec![(0, 0); vertices.len()];
        for [first, second] in graph.get_edges().iter().map(Edge::get_ends) {
            for (phone, kiosk) in [(first, second), (second, first)] {
                if !vertices[phone].is_kiosk() && vertices[kiosk].is_kiosk() {
                    sums[phone] =
                        (sums[phone].0 + u64::from(distances_ms[kiosk]), sums[phone].1 + 1);
                }
            }
        }
        for (index, (sum_ms, kiosk_count)) in sums.into_iter().enumerate() {
            if kiosk_count > 0 && vertices[index].address != own {
                distances_ms[index] =
                    (sum_ms / kiosk_count) as u32 + self.scale * UNLOCATED_PHONE_MS;
            }
        }
        distances_ms
    }
}

/// `None` if the channel's total is below `amount_cents`.
fn compute_liquidity_cost(
    edge: &Edge,
    side: usize,
    amount_cents: u64,
    trust: f32,
    k: &[f32],
) -> Option<u32> {
    let [own, other] = [side, 1 - side].map(|side| edge.state.liquidity[side]);
    let capacity_cents = own.get_max_cents().saturating_add(other.get_max_cents());
    if amount_cents > capacity_cents {
        return None;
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
    Some((k[0] * (1.0 / success_probability - 1.0) + k[1] * imbalance) as u32)
}
