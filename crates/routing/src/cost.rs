//! The cost of a hop, in milliseconds: its delay plus the expected time lost to a failure.

use std::time::Duration;

use meshpay_base::Address;
use meshpay_protocol::Amount;

use crate::Radio;
use crate::bridges::REPORT_LIFETIME;
use crate::graph::{Edge, Graph, Vertex};
use crate::path::{BLOCKED, Costs, PathFinder, add_penalty};
use crate::reach::{Reach, Reaches, estimate_reaches};
use crate::units::{Delay, Tick};

/// Penalties are stated for a live route, and count once more per this much carry delay of the
/// fastest route, since a retry takes that much longer.
const CARRY_MS_PER_SCALE: u32 = 2000;
const RARE_OUTAGE_LIVE_SHARE: f32 = 0.8;
/// Added to a carried hop for the way between its ends, which their distances do not show.
const CARRY_BASE_MS: u32 = 40_000;
/// A message to a phone that is no hub is carried longer, since few nodes have a report of it. A
/// lock between two kiosks loses about as much time waiting for its turn.
const SLOW_CHANNEL_FACTOR: f32 = 1.5;
/// The share of the sum of two nodes' latencies that is expected between them.
const LATENCY_SUM_FACTOR: f32 = 0.7;
/// Signing, verifying and one commit at the receiver.
const PROCESSING_MS: u32 = 5;
/// A channel that nobody has measured is taken to span this many radio links, with this least delay.
const DEFAULT_LINK_COUNT: u32 = 12;
const DEFAULT_DELAY_MS: u32 = 220;
/// Charged per phone of unknown position: the mesh must look it up, and it may be flat.
const UNLOCATED_PHONE_MS: u32 = 150;
/// Charged per phone whose position was reported.
const LOCATED_PHONE_MS: u32 = 10;
/// Charged per phone that relays, where most phones sleep.
const SLEEPING_RELAY_MS: u32 = 1500;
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
/// The time lost to an attempt that a relay refuses, if a channel takes `DEFAULT_DELAY_MS`.
const FAILURE_MS: f32 = 400.0;
/// Charged for a payment that leaves the sender no balance.
const IMBALANCE_MS: f32 = 30.0;
/// Charged on a carried route for locking a whole balance, since the fast channels are few.
const SCARCITY_MS: f32 = 1500.0;
/// The settlement and its countersignature cross the last hop too (P10).
const LAST_HOP_EXTRA_DELAY_FACTOR: f32 = 1.3;

/// Prices the hops of one graph at one instant.
pub struct CostModel {
    now: Tick,
    own: Address,
    /// The factor of every penalty.
    scale: u32,
    /// By vertex.
    reaches: Vec<Reach>,
    live_hub_share: f32,
    default_delay_ms: u32,
    is_sleep_common: bool,
}

impl CostModel {
    /// A model that knows only the reports in `graph`, for choices that outlast the radio's state.
    pub fn from_reports(graph: &Graph, own: Address, now: Tick) -> Self {
        let reaches = vec![Reach::Guessed { delay_ms: 0 }; graph.get_vertices().len()];
        Self {
            now,
            own,
            scale: 1,
            reaches,
            live_hub_share: 1.0,
            default_delay_ms: DEFAULT_DELAY_MS,
            is_sleep_common: false,
        }
    }

    /// A model for a payment between the ends of `finder`, as the node at `own` sees the radio.
    pub fn for_payment(
        graph: &Graph,
        finder: Option<&PathFinder>,
        own: Address,
        now: Tick,
        radio: &dyn Radio,
    ) -> Self {
        let Reaches { by_vertex: reaches, live_hub_share, link_latency_ms } =
            estimate_reaches(graph, own, radio);
        let default_delay_ms =
            DEFAULT_DELAY_MS.max(link_latency_ms.unwrap_or(0) * DEFAULT_LINK_COUNT);
        let is_sleep_common = radio.is_sleep_common();
        let mut model =
            Self { now, own, scale: 1, reaches, live_hub_share, default_delay_ms, is_sleep_common };
        if let Some(finder) = finder
            && !model.is_outage_rare()
        {
            let costs = model.compute_radio_costs(graph);
            let path = finder.find_path(graph, &costs);
            let edges = path.iter().flatten().map(|hop| &graph.get_edges()[hop.edge]);
            model.scale +=
                edges.map(|edge| model.get_carry_ms(graph, edge) / CARRY_MS_PER_SCALE).sum::<u32>();
        }
        model
    }

    /// Whether nearly all hubs have a live path. A node without one is then down or soon back, so
    /// probing and waiting do better than a lock that is carried.
    pub fn is_outage_rare(&self) -> bool {
        self.live_hub_share >= RARE_OUTAGE_LIVE_SHARE
    }

    pub fn get_reach(&self, vertex: usize) -> Reach {
        self.reaches[vertex]
    }

    /// Adds to `cost` a penalty that is `penalty_ms` on a live route.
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
        self.get_live_delay_ms(graph, edge) + self.get_carry_ms(graph, edge)
    }

    /// The delay of a lock on `edge` if a radio path joins its ends.
    pub fn get_live_delay_ms(&self, graph: &Graph, edge: &Edge) -> u32 {
        let reported_ms = self.get_reported_delay_ms(graph, edge);
        let default_ms = match self.get_end_reaches(edge) {
            [Reach::Live { latency_ms: first }, Reach::Live { latency_ms: second }] => {
                ((first + second) as f32 * LATENCY_SUM_FACTOR) as u32
            }
            _ => self.default_delay_ms,
        };
        PROCESSING_MS + reported_ms.filter(|&ms| ms < Delay::MAX_LIVE_MS).unwrap_or(default_ms)
    }

    /// The time that a lock on `edge` is expected to wait or to be carried. Two nodes that are both
    /// near this one are near each other, so the farther end predicts it.
    pub fn get_carry_ms(&self, graph: &Graph, edge: &Edge) -> u32 {
        let reaches = self.get_end_reaches(edge);
        let distance_ms = reaches[0].get_carry_ms().max(reaches[1].get_carry_ms());
        // The common case in a connected town needs no look at the vertices.
        if distance_ms == 0 && edge.state.delay.get_ms() < Some(Delay::MAX_LIVE_MS) {
            return 0;
        }
        let vertices = graph.get_edge_vertices(edge);
        let is_own = vertices.iter().any(|vertex| vertex.address == self.own);
        let delay_ms = match self.get_reported_delay_ms(graph, edge) {
            _ if reaches.iter().all(|reach| matches!(reach, Reach::Live { .. })) => 0,
            None => distance_ms,
            Some(..Delay::MAX_LIVE_MS) if !is_own => distance_ms / 2,
            Some(reported_ms @ Delay::MAX_LIVE_MS..) if !is_own => {
                distance_ms.midpoint(reported_ms)
            }
            Some(..Delay::MAX_LIVE_MS) => distance_ms,
            Some(reported_ms) => reported_ms,
        };
        let is_hard_to_find = |vertex: &&Vertex| !vertex.is_hub() && vertex.address != self.own;
        let factor = if vertices.iter().any(is_hard_to_find) || graph.is_backbone(edge) {
            SLOW_CHANNEL_FACTOR
        } else {
            1.0
        };
        ((delay_ms + delay_ms.min(CARRY_BASE_MS)) as f32 * factor) as u32
    }

    /// The cost of each hop of `graph` for any amount.
    pub fn compute_radio_costs(&self, graph: &Graph) -> Costs {
        graph.get_edges().iter().map(|edge| [self.compute_radio_cost(graph, edge); 2]).collect()
    }

    /// The cost of each hop of `graph` for one payment. `radio_costs` are those of the same graph.
    pub fn compute_payment_costs(
        &self,
        graph: &Graph,
        radio_costs: &Costs,
        payee: Address,
        amount: Amount,
    ) -> Costs {
        let target = graph.find_vertex(payee).unwrap_or(usize::MAX);
        let mut costs = radio_costs.clone();
        for (edge, costs) in graph.get_edges().iter().zip(&mut costs) {
            let balances = [edge.state.liquidity[0].get_max(), edge.state.liquidity[1].get_max()];
            let capacity = balances[0].saturating_add(balances[1]);
            if amount > capacity {
                *costs = [BLOCKED; 2];
                continue;
            }
            let age_seconds = self.get_age_seconds(graph, edge) as f32;
            let trust = HALF_TRUST_SECONDS / (HALF_TRUST_SECONDS + age_seconds);
            for (side, cost) in costs.iter_mut().enumerate() {
                let liquidity_ms = compute_liquidity_cost(amount, balances[side], capacity, trust);
                let liquidity_ms =
                    liquidity_ms.saturating_mul(self.default_delay_ms) / DEFAULT_DELAY_MS;
                self.add_penalty(cost, liquidity_ms);
                if self.scale > 1 {
                    let share = amount.0 as f32 / balances[side].max(amount).0.max(1) as f32;
                    add_penalty(cost, (SCARCITY_MS * share * (self.scale - 1) as f32) as u32);
                }
                let receiver = usize::from(edge.ends[1 - side]);
                if receiver == target {
                    let delay_ms = self.get_delay_ms(graph, edge) as f32;
                    add_penalty(cost, (LAST_HOP_EXTRA_DELAY_FACTOR * delay_ms) as u32);
                } else if self.is_sleep_common && !graph.get_vertices()[receiver].is_kiosk() {
                    self.add_penalty(cost, SLEEPING_RELAY_MS);
                }
            }
        }
        costs
    }

    #[inline]
    fn get_end_reaches(&self, edge: &Edge) -> [Reach; 2] {
        let [low, high] = edge.get_ends();
        [self.reaches[low], self.reaches[high]]
    }

    #[inline]
    fn get_age_seconds(&self, graph: &Graph, edge: &Edge) -> u32 {
        if graph.is_backbone(edge) { 0 } else { edge.observed_at.get_age_seconds(self.now) }
    }

    #[inline]
    fn get_age(&self, graph: &Graph, edge: &Edge) -> Duration {
        Duration::from_secs(self.get_age_seconds(graph, edge).into())
    }

    fn compute_radio_cost(&self, graph: &Graph, edge: &Edge) -> u32 {
        if edge.state.is_closed() {
            return BLOCKED;
        }
        let phone_count =
            graph.get_edge_vertices(edge).iter().filter(|end| !end.is_kiosk()).count() as u32;
        let age = self.get_age(graph, edge);
        let penalty_ms = match edge.state.delay {
            _ if age >= REPORT_LIFETIME => {
                phone_count * UNLOCATED_PHONE_MS * self.default_delay_ms / DEFAULT_DELAY_MS
            }
            // A carry delay already allows for the missing path.
            Delay::UNREACHABLE if self.get_carry_ms(graph, edge) == 0 => UNREACHABLE_MS,
            Delay::UNKNOWN | Delay::UNREACHABLE => {
                phone_count * UNLOCATED_PHONE_MS * self.default_delay_ms / DEFAULT_DELAY_MS
            }
            _ => phone_count * LOCATED_PHONE_MS + age.as_secs() as u32 / DRIFT_SECONDS_PER_MS,
        };
        self.get_delay_ms(graph, edge) + penalty_ms
    }
}

/// The cost of sending `amount` from `balance`, on a channel whose `capacity` is at least `amount`.
#[inline]
fn compute_liquidity_cost(amount: Amount, balance: Amount, capacity: Amount, trust: f32) -> u32 {
    let is_covered = amount <= balance;
    let (amount, balance, capacity) = (amount.0 as f32, balance.0 as f32, capacity.0 as f32);
    let success_probability = if is_covered {
        let risk = STALE_BALANCE_RISK - (STALE_BALANCE_RISK - FRESH_BALANCE_RISK) * trust;
        1.0 - risk * amount / balance.max(1.0)
    } else {
        0.05 + 0.4 * (1.0 - trust) * (1.0 - amount / capacity)
    };
    let remaining_share = ((balance - amount) / capacity).max(0.0);
    let imbalance = (1.0 - remaining_share).powi(2);
    (FAILURE_MS * (1.0 / success_probability - 1.0) + IMBALANCE_MS * imbalance) as u32
}

/// The edges of up to `path_count` cheap paths that overlap little, best path first.
pub fn find_diverse_edges(
    graph: &Graph,
    mut costs: Costs,
    model: &CostModel,
    finder: &PathFinder,
    path_count: usize,
) -> Vec<usize> {
    const OVERLAP_PENALTY_MS: u32 = 500;
    let mut edges = Vec::new();
    for _ in 0..path_count {
        for hop in finder.find_path(graph, &costs).unwrap_or_default() {
            model.add_penalty(&mut costs[hop.edge][hop.side], OVERLAP_PENALTY_MS);
            if !edges.contains(&hop.edge) {
                edges.push(hop.edge);
            }
        }
    }
    edges
}
