//! What a search has learned beyond the table, from hints, answers, probes and releases.

use std::time::Duration;

use meshpay_base::Address;
use meshpay_protocol::{Amount, ReleaseCause};

use super::discovery::{Discovery, Question};
use super::failures::Failures;
use super::hubs::measure_unlisted_channels;
use super::plan::Plan;
use super::probing::Probes;
use super::schedule::INTERACTIVE_DURATION;
use super::step::SearchContext;
use crate::concealment::Concealment;
use crate::context::Shared;
use crate::graph::Graph;
use crate::query::{Direction, select_access_edges};
use crate::units::{Delay, Liquidity};
use crate::wire::decode_hints;

/// Added to each phone on the route of a probe that has not returned in time.
const OVERDUE_PROBE_PENALTY_MS: u32 = 300;

#[derive(Default)]
pub struct SearchCache {
    /// The bytes from the payee's invoice or address. An empty `overlay` is decoded from them.
    hints: Box<[u8]>,
    /// The edges from the hints and from answers.
    overlay: Graph,
    pub failures: Failures,
    pub discovery: Discovery,
    pub probes: Probes,
}

impl SearchCache {
    pub fn new(hints: &[u8]) -> Self {
        Self { hints: hints.into(), ..Self::default() }
    }

    pub fn get_edge_count(&self) -> usize {
        self.overlay.get_edge_count()
    }

    pub fn get_size_bytes(&self) -> usize {
        self.hints.len()
            + self.overlay.get_size_bytes()
            + self.failures.get_size_bytes()
            + self.probes.get_size_bytes()
    }

    pub fn clear_overlay(&mut self) {
        self.overlay = Graph::default();
    }

    pub fn load_hints(&mut self, step: &SearchContext<'_>) {
        if self.overlay.get_edge_count() == 0 {
            let tick = step.shared.get_tick(step.order.started_at);
            // An address does not tell its age, and any answer is newer.
            let tick = tick.subtract_seconds(u32::from(!step.order.is_invoice));
            self.overlay = decode_hints(&self.hints, tick).unwrap_or_default();
        }
    }

    pub fn handle_answer(&mut self, step: &SearchContext<'_>, answer: &Graph) {
        let concealment = Concealment::new(step.get_payer(), Some(step.order.payee));
        self.overlay.merge(&concealment.reveal_graph(answer, &self.create_snapshot(step)));
        self.discovery.handle_answer();
    }

    pub fn create_snapshot(&self, step: &SearchContext<'_>) -> Graph {
        let mut graph = step.shared.create_snapshot(&self.overlay, step.now, step.radio);
        if step.iter_unlisted_channels().next().is_some() {
            graph.overwrite(&measure_unlisted_channels(step));
        }
        graph
    }

    /// Prices every known hop for a lock of `amount`.
    pub fn create_plan(&self, step: &SearchContext<'_>, amount: Amount) -> Plan {
        self.add_penalties(step, Plan::new(step, self.create_snapshot(step), amount, &[]))
    }

    /// Prices every known hop for a part of any amount, which may need reclaimed money.
    pub fn create_split_plan(&self, step: &SearchContext<'_>) -> Plan {
        let graph = self.create_snapshot(step);
        let mut plan = Plan::new(step, graph, Amount(1), step.get_reclaimable());
        if !step.schedule.is_deferred {
            plan.block_absent_peers(step, step.order.amount, step.get_reclaimable());
        }
        self.add_penalties(step, plan)
    }

    fn add_penalties(&self, step: &SearchContext<'_>, mut plan: Plan) -> Plan {
        self.failures.apply_penalties(&mut plan, step.now);
        for &relay in self.probes.iter_overdue_routes(step.now).flatten() {
            if relay != step.order.payee && plan.graph.is_phone(relay) {
                plan.penalize_node(relay, OVERDUE_PROBE_PENALTY_MS);
            }
        }
        plan
    }

    /// A query for routes that carry `amount` and avoid the hops that have failed.
    pub fn create_question<'a>(&self, plan: &'a Plan, amount: Amount) -> Question<'a> {
        let excluded_hops = self.failures.iter_hops().map(|(hop, _)| hop).collect();
        Question {
            plan,
            amount,
            needs_alternatives: false,
            is_risky: false,
            is_split: false,
            excluded_hops,
            access_edges: Default::default(),
        }
    }

    /// Drops what exceeds `max_edge_count`, keeping the edges that `plan` uses, then its best
    /// paths, then the payee's inbound edges.
    pub fn trim_overlay(&mut self, step: &SearchContext<'_>, plan: &Plan, max_edge_count: usize) {
        if self.overlay.get_edge_count() <= max_edge_count {
            return;
        }
        let (graph, payee) = (&plan.graph, step.order.payee);
        let inbound =
            select_access_edges(graph, payee, Direction::Inbound, plan.amount, max_edge_count);
        let ranked = [&plan.used_edges[..], &plan.list_alternative_edges(), &inbound].concat();
        let mut is_kept = vec![false; self.overlay.get_edge_count()];
        let kept = (self.overlay.find_edges_of(graph, ranked))
            .filter(|&index| !std::mem::replace(&mut is_kept[index], true));
        self.overlay = self.overlay.select_edges(kept.take(max_edge_count));
    }

    /// Keeps the edges of an accepted `route` that the table lacks.
    pub fn cache_route(&self, shared: &mut Shared, route: &[Address]) {
        let table = shared.table.get_graph();
        let hops = route.windows(2).filter(|hop| table.find_edge(hop[0], hop[1]).is_none());
        let edges = hops.filter_map(|hop| Some(self.overlay.find_edge(hop[0], hop[1])?.0));
        let learned = self.overlay.select_edges(edges);
        shared.cache.insert_edges(&learned);
    }

    /// Excludes the hop to `route[index]`, which refused `amount`, for at least `min_delay`.
    pub fn record_failure(
        &mut self,
        step: &mut SearchContext<'_>,
        (route, amount): (&[Address], Amount),
        (index, cause): (usize, ReleaseCause),
        min_delay: Duration,
    ) {
        let hop = [if index == 0 { step.get_payer() } else { route[index - 1] }, route[index]];
        // A refusal near the payer costs little radio time, and a radio path may return in seconds.
        let has_backoff = index > 1 || step.now - step.order.started_at > INTERACTIVE_DURATION;
        let retry_delay = step.shared.add_jitter(step.schedule.retry_delay.max(min_delay));
        self.failures.record_failure(step.now, hop, cause, retry_delay, has_backoff);
        if index > 0 {
            self.cache_failure(step, hop, amount, cause);
        }
    }

    /// Lets the next searches avoid `hop` too.
    fn cache_failure(
        &self,
        step: &mut SearchContext<'_>,
        [from, to]: [Address; 2],
        amount: Amount,
        cause: ReleaseCause,
    ) {
        let graph = self.create_snapshot(step);
        let Some((edge, side)) = graph.find_edge(from, to) else { return };
        let mut observed = graph.select_edges([edge]);
        observed.update_edge(0, step.shared.get_tick(step.now), |state| match cause {
            ReleaseCause::Unreachable => state.delay = Delay::UNREACHABLE,
            ReleaseCause::UnknownPeer => *state = Default::default(),
            ReleaseCause::NoLiquidity => {
                let total: Amount = state.liquidity.map(Liquidity::get_max).into_iter().sum();
                let balance = state.liquidity[side].get_min().min(Amount(amount.0 / 2));
                state.liquidity[side] = Liquidity::from_amount(balance);
                state.liquidity[1 - side] = Liquidity::from_amount(total.saturating_sub(balance));
            }
            _ => {}
        });
        step.shared.cache.insert_edges(&observed);
    }
}
