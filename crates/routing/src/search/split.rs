//! Splits a payment that no single route can carry, and quotes (`journal/decisions/split-payments.md`).
//!
//! Tables round balances by up to a fifth, and the parts must add up exactly. So the payer first
//! probes the routes that it means to use for their exact balances and fees. If those fall short or stay
//! silent, it also counts reclaimable reservations, and a payment closes the ones that its parts need.

mod substitute;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meshpay_base::{Address, Instant};
use meshpay_protocol::{Amount, FailureReason, ReleaseCause};

use super::attempts::MAX_ATTEMPT_COUNT;
use super::diagnosis::{
    awaits_payee, diagnose_carried_hop, diagnose_own_channels, diagnose_shortfall,
};
use super::flow::{Capacities, Division, Flow, add_loads, deduct_parts};
use super::hubs::list_hub_routes;
use super::knowledge::SearchCache;
use super::plan::Plan;
use super::reclaim::Candidates;
use super::schedule::ANSWER_TIMEOUT;
use super::step::{SearchContext, iter_hops};
use crate::cache::Loads;
use crate::fees::{Part, sum_fees};
use crate::graph::Edge;
use crate::probe::RelayReport;
use crate::wallet::{Reclaimable, sum_returned};
use crate::{Output, Quote};

/// How long a customer waits for wider routes after the first answer. It covers two rounds of queries.
const WIDER_ROUTE_TIMEOUT: Duration = Duration::from_millis(1300);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    Payment,
    /// A payment that one own channel covers, but whose attempts or routes make no progress.
    StalledPayment,
    Quote,
    /// A quote for the most that can be sent.
    MaxQuote,
}

impl Purpose {
    fn is_quote(self) -> bool {
        matches!(self, Self::Quote | Self::MaxQuote)
    }
}

/// What a hop without a report is taken to carry.
#[derive(Clone, Copy)]
enum Estimate {
    /// Nothing, also if a close would return money to it.
    Zero,
    /// The low end of its balance in the table.
    Low,
    High,
    /// The channel's total, since the table may be out of date.
    Total,
}

impl Estimate {
    /// What the end of `edge` at `side` is taken to send.
    fn get_balance(self, edge: &Edge, side: usize) -> Amount {
        let liquidity = edge.state.liquidity;
        match self {
            Self::Zero => Amount::ZERO,
            Self::Low => liquidity[side].get_min(),
            Self::High => liquidity[side].get_max(),
            Self::Total => liquidity.iter().map(|it| it.get_max()).sum(),
        }
    }
}

pub struct Split {
    purpose: Purpose,
    started_at: Instant,
    /// The parts of a recent quote, which a payment tries first.
    quoted_parts: Vec<Part>,
    open_parts: Vec<Part>,
    started_count: u32,
    /// How many of the started parts were aborted with their set, and so count as no attempt.
    aborted_count: u32,
    /// The balance of each reported hop, as it would be without `open_parts`.
    reported: BTreeMap<[Address; 2], Amount>,
    /// Since when probes have been sent and none has returned.
    silent_since: Option<Instant>,
    /// Since when the routes that need no close have lacked a report, or the money.
    blocked_since: Option<Instant>,
    /// Whether a probe has reached the payee.
    has_payee_answered: bool,
    /// The closed reservations whose money the payment waits for, and until when.
    awaited_closes: (Vec<Reclaimable>, Instant),
    /// The most that the known routes have carried while they fall short, and since when.
    shortfall: Option<(Amount, Instant)>,
    /// Whether the quote is out. Events still arrive until the caller has polled it.
    has_quoted: bool,
}

impl Split {
    pub fn new(purpose: Purpose, quoted_parts: Vec<Part>, now: Instant) -> Box<Self> {
        Box::new(Self {
            purpose,
            started_at: now,
            quoted_parts,
            open_parts: Vec::new(),
            started_count: 0,
            aborted_count: 0,
            reported: BTreeMap::new(),
            silent_since: None,
            blocked_since: None,
            has_payee_answered: false,
            awaited_closes: (Vec::new(), now),
            shortfall: None,
            has_quoted: false,
        })
    }

    /// Whether the search may still pay the whole amount on one route instead.
    pub fn can_be_abandoned(&self) -> bool {
        !self.purpose.is_quote() && self.open_parts.is_empty()
    }

    /// What the open parts lock on `hop`, which is not the payer's.
    fn sum_locked(&self, hop: [Address; 2]) -> Amount {
        let get_amount = |part: &Part| Some(part.get_lock_amount(part.find_hop(hop)?));
        self.open_parts.iter().filter_map(get_amount).sum()
    }

    /// Takes the `reports` of the relays of `route`, up to the hop that failed.
    pub fn handle_reports(
        &mut self,
        step: &mut SearchContext<'_>,
        route: &[Address],
        reports: &[RelayReport],
    ) {
        self.silent_since = None;
        self.has_payee_answered |= reports.len() + 1 == route.len();
        for (hop, report) in route.windows(2).map(|hop| [hop[0], hop[1]]).zip(reports) {
            self.reported.insert(hop, report.outbound.saturating_add(self.sum_locked(hop)));
            step.shared.fee_demands.insert_policy(step.now, hop[0], report.fees);
        }
    }

    /// Handles the release of the part with `route` and `amount`. Returns whether it was open.
    pub fn handle_release(
        &mut self,
        step: &mut SearchContext<'_>,
        knowledge: &mut SearchCache,
        (route, amount): (&[Address], Amount),
        failure: (usize, ReleaseCause),
    ) -> bool {
        let is_released = |part: &Part| part.amount == amount && part.get_route() == route;
        let Some(position) = self.open_parts.iter().position(is_released) else { return false };
        self.open_parts.remove(position);
        match failure {
            // The payer has aborted the set for the failure of another part (M1b).
            (0, ReleaseCause::Aborted) => self.aborted_count += 1,
            (index @ 1.., ReleaseCause::Fee(policy)) => {
                step.shared.fee_demands.insert_policy(step.now, route[index - 1], policy);
            }
            // The report is out of date, so the next step asks again.
            (index @ 1.., ReleaseCause::NoLiquidity)
                if self.reported.remove(&[route[index - 1], route[index]]).is_some() => {}
            _ => knowledge.record_failure(step, (route, amount), failure, Duration::ZERO),
        }
        true
    }

    /// Does what is due. Returns a part that carries the whole amount, which is left to the caller.
    pub fn advance(
        &mut self,
        step: &mut SearchContext<'_>,
        knowledge: &mut SearchCache,
        plan: &mut Plan,
    ) -> Result<Option<Part>, FailureReason> {
        let locked = self.open_parts.iter().map(|part| part.amount).sum();
        let remaining = step.order.amount.saturating_sub(locked);
        if remaining == Amount::ZERO || self.has_quoted || self.wait_for_closes(step) {
            return Ok(None);
        }
        if self.purpose == Purpose::StalledPayment {
            // The attempts on one route are suspended meanwhile.
            let deadline = self.started_at + 3 * step.schedule.get_stall_delay();
            step.schedule_wake(deadline);
            if deadline <= step.now {
                return Err(FailureReason::Timeout);
            }
        }
        let silence = self.silent_since.map_or(Duration::ZERO, |since| step.now - since);
        let is_silent = silence >= step.schedule.idle_timeout;
        if self.purpose.is_quote() {
            let last_step_at = compute_last_step_time(step);
            step.schedule_wake(last_step_at);
            if (is_silent || last_step_at <= step.now)
                && let Some(parts) = self.find_reported_parts(step, plan)
            {
                return self.start_parts(step, parts);
            }
        }
        if is_silent {
            // On slow links a payment's lock outlasts the idle timeout, so a quote waits as long.
            match diagnose_missing_reports(step, plan) {
                FailureReason::Timeout if self.purpose.is_quote() => {}
                reason => return Err(reason),
            }
        }
        if silence > ANSWER_TIMEOUT || !self.are_quoted_parts_usable(step, knowledge) {
            self.quoted_parts.clear();
        }
        let parts = match self.quoted_parts.clone() {
            quoted if quoted.is_empty() => self.divide_amount(step, knowledge, plan, remaining)?,
            quoted if step.schedule.is_interactive || plan.is_carried() => quoted,
            quoted if self.wait_for_reports(step, knowledge, plan, &quoted) => Vec::new(),
            quoted => quoted,
        };
        if parts.is_empty() { Ok(None) } else { self.start_parts(step, parts) }
    }

    /// The parts of a quote on only the hops that have reported, if those suffice.
    fn find_reported_parts(&self, step: &SearchContext<'_>, plan: &Plan) -> Option<Vec<Part>> {
        let flow = self.compute_flow(step, plan, step.order.amount, Estimate::Zero, &[]);
        let needed = if self.purpose == Purpose::MaxQuote { Amount(1) } else { step.order.amount };
        (needed <= flow.sum_amounts() && diagnose_direct_part(step, plan, &flow).is_none())
            .then_some(flow.parts)
    }

    fn are_quoted_parts_usable(&self, step: &SearchContext<'_>, knowledge: &SearchCache) -> bool {
        let mut needed = Loads::new();
        add_loads(&mut needed, step.get_payer(), &self.quoted_parts);
        needed.into_iter().all(|(hop, amount)| {
            !knowledge.failures.is_excluded(step.now, hop)
                && self.reported.get(&hop).is_none_or(|&balance| amount <= balance)
                && (hop[0] != step.get_payer()
                    || deduct_parts(step, hop[1], &[], &self.quoted_parts).is_some())
        })
    }

    /// The parts for `amount`, or none while the split waits for reports or routes.
    fn divide_amount(
        &mut self,
        step: &mut SearchContext<'_>,
        knowledge: &mut SearchCache,
        plan: &mut Plan,
        amount: Amount,
    ) -> Result<Vec<Part>, FailureReason> {
        knowledge.probes.iter_overdue_routes(step.now).for_each(|route| plan.penalize_route(route));
        // A probe is not carried, but a quote promises that the route works.
        let is_carried = self.purpose == Purpose::Payment && plan.is_carried();
        let carried_flow =
            is_carried.then(|| self.compute_flow(step, plan, amount, Estimate::Low, &[]));
        // A customer's payment that needs a close tests its routes as its quote does, since the mesh may be wrong.
        let may_close = step.schedule.is_interactive && !step.get_reclaimable().is_empty();
        let carried_flow = carried_flow.filter(|flow| !may_close || amount <= flow.sum_amounts());
        let can_probe = carried_flow.is_none();
        let mut flow = carried_flow
            .unwrap_or_else(|| self.compute_flow(step, plan, amount, Estimate::High, &[]));
        let mut routes = flow.parts.clone();
        let is_short = flow.sum_amounts() < amount;
        if can_probe && is_short {
            routes.extend(self.compute_flow(step, plan, amount, Estimate::Total, &[]).parts);
        }
        if can_probe && step.schedule.is_interactive && !self.purpose.is_quote() {
            // A customer does not wait for a better route once the reported ones suffice.
            let reported = self.compute_flow(step, plan, amount, Estimate::Zero, &[]);
            if !self.reported.is_empty()
                && amount <= reported.sum_amounts()
                && self.check_fees(step, &reported.parts).is_ok()
            {
                return Ok(reported.parts);
            }
            if !is_short && !routes.iter().all(|part| self.is_reported(part)) {
                routes.extend(list_hub_routes(step, plan, &routes));
            }
        }
        let is_unreported = !routes.iter().all(|part| self.is_reported(part));
        let candidates = Candidates::new(step, self.get_test_start(step));
        if !can_probe || !is_short && !is_unreported {
            self.blocked_since = None;
        } else if let Some(parts) =
            self.find_substitute(step, knowledge, plan, &candidates, (&flow, &mut routes), amount)?
        {
            return Ok(parts);
        }
        if can_probe && self.wait_for_reports(step, knowledge, plan, &routes) {
            return Ok(Vec::new());
        }
        // The failure then names what lacks although the wallet has the money.
        let closes = candidates.list_all();
        if can_probe && is_short && !closes.is_empty() && amount <= step.sum_balances_after(&closes)
        {
            let reclaimed = self.compute_flow(step, plan, amount, Estimate::High, &closes);
            if (flow.sum_amounts()..amount).contains(&reclaimed.sum_amounts()) {
                flow = reclaimed;
            }
        }
        let missing = amount.saturating_sub(flow.sum_amounts());
        if missing > Amount::ZERO {
            let is_max = self.purpose == Purpose::MaxQuote;
            let needed = if is_max { Amount(1) } else { missing };
            let reason = diagnose_shortfall(step, plan, &knowledge.failures, (&flow, needed));
            // Low estimates do not show that a channel is full, only that no probe could check it.
            let lacks_reports = !can_probe
                && self.compute_flow(step, plan, amount, Estimate::High, &[]).sum_amounts()
                    >= amount;
            let awaits_answer = self.purpose.is_quote() && awaits_payee(step, plan);
            if self.wait_for_routes(
                step,
                knowledge,
                (&flow, needed),
                reason,
                lacks_reports,
                awaits_answer,
            ) {
                ask_for_routes(step, knowledge, plan, &flow, missing);
                return Ok(Vec::new());
            }
            if lacks_reports {
                return Err(diagnose_missing_reports(step, plan));
            }
            if self.needs_excluded_hop(step, knowledge) {
                return Err(FailureReason::Refused);
            }
            if !is_max || flow.parts.is_empty() {
                return Err(self.include_open_parts(reason));
            }
        }
        match diagnose_direct_part(step, plan, &flow) {
            Some(reason) if self.purpose.is_quote() => Err(reason),
            _ => Ok(flow.parts),
        }
    }

    fn is_reported(&self, part: &Part) -> bool {
        part.hops.windows(2).all(|hop| self.reported.contains_key(&[hop[0].node, hop[1].node]))
    }

    /// Returns the fees of `parts` and the open parts, if they are within the limit.
    fn check_fees(
        &self,
        step: &SearchContext<'_>,
        parts: &[Part],
    ) -> Result<Amount, FailureReason> {
        let fee = self.open_parts.iter().chain(parts).map(|part| sum_fees(&part.hops)).sum();
        let max_fee = step.order.max_fee;
        if fee > max_fee { Err(FailureReason::FeeAboveLimit { fee, max_fee }) } else { Ok(fee) }
    }

    /// Whether a quote that falls short would be covered with the channels that its invoice excludes.
    fn needs_excluded_hop(&self, step: &SearchContext<'_>, knowledge: &SearchCache) -> bool {
        let amount = step.order.amount;
        !step.order.quote.excluded_peers.is_empty() && {
            let (plan, closes) =
                (knowledge.create_split_plan(step), Vec::from_iter(step.get_reclaimable()));
            amount <= self.compute_flow(step, &plan, amount, Estimate::High, &closes).sum_amounts()
        }
    }

    /// Adds the open parts, which a failure refunds, to the amounts of `reason`.
    fn include_open_parts(&self, mut reason: FailureReason) -> FailureReason {
        if let FailureReason::InsufficientFunds { fee, balance, channel_balance } = &mut reason {
            for part in &self.open_parts {
                *fee = fee.saturating_add(sum_fees(&part.hops));
                *balance = balance.saturating_add(part.get_lock_amount(0));
            }
            *channel_balance = *balance;
        }
        reason
    }

    fn compute_flow(
        &self,
        step: &SearchContext<'_>,
        plan: &Plan,
        amount: Amount,
        estimate: Estimate,
        closes: &[&Reclaimable],
    ) -> Flow {
        let balances = self.estimate_balances(plan, estimate);
        let capacities = self.compute_capacities(step, plan, (balances, estimate), closes);
        let division = Division { step, plan, open_parts: &self.open_parts, amount, closes };
        Flow::compute(&division, &capacities)
    }

    /// The balance of each hop by its report, or else by `estimate`.
    fn estimate_balances(&self, plan: &Plan, estimate: Estimate) -> Capacities {
        let estimate_edge =
            |edge: &Edge| [estimate.get_balance(edge, 0), estimate.get_balance(edge, 1)];
        let mut balances = Capacities::from_iter(plan.graph.get_edges().iter().map(estimate_edge));
        for (&[from, to], &balance) in &self.reported {
            if let Some((edge, side)) = plan.graph.find_edge(from, to) {
                balances[edge][side] = balance;
            }
        }
        balances
    }

    /// What each hop can carry for further parts after `closes`, given the result of [`Self::estimate_balances`].
    fn compute_capacities(
        &self,
        step: &SearchContext<'_>,
        plan: &Plan,
        (mut capacities, estimate): (Capacities, Estimate),
        closes: &[&Reclaimable],
    ) -> Capacities {
        let (graph, payer) = (&plan.graph, step.get_payer());
        // Only these few hops can differ from their balances.
        let mut hops = BTreeSet::from_iter(graph.iter_peers(payer).map(|peer| [payer, peer]));
        hops.extend(closes.iter().flat_map(|close| close.returned.keys()));
        hops.extend(step.find_batch().into_iter().flat_map(|batch| batch.loads.keys()));
        for part in &self.open_parts {
            hops.extend(iter_hops(payer, &part.get_route()));
        }
        for hop in hops {
            let Some((edge, side)) = graph.find_edge(hop[0], hop[1]) else { continue };
            let capacity = &mut capacities[edge][side];
            if hop[0] == payer {
                *capacity = step.deduct_batch_load(hop, step.sum_budgets(hop[1], closes));
            } else if !matches!(estimate, Estimate::Zero) || self.reported.contains_key(&hop) {
                let balance = capacity.saturating_add(sum_returned(closes.iter().copied(), hop));
                *capacity =
                    step.deduct_batch_load(hop, balance).saturating_sub(self.sum_locked(hop));
            }
        }
        capacities
    }

    /// Probes those of `parts` that have a hop without a report. Returns whether there is any.
    fn wait_for_reports(
        &mut self,
        step: &mut SearchContext<'_>,
        knowledge: &mut SearchCache,
        plan: &mut Plan,
        parts: &[Part],
    ) -> bool {
        self.send_probes(step, knowledge, plan, parts, false)
    }

    /// As [`Self::wait_for_reports`]. With `needs_payee`, it also probes a direct channel.
    fn send_probes(
        &mut self,
        step: &mut SearchContext<'_>,
        SearchCache { probes, .. }: &mut SearchCache,
        plan: &mut Plan,
        parts: &[Part],
        needs_payee: bool,
    ) -> bool {
        let paths = parts.iter().flat_map(|part| plan.find_route(&part.get_route()));
        plan.used_edges = paths.map(|hop| hop.edge).collect();
        let mut unreported = BTreeMap::from_iter(parts.iter().map(|part| (part.get_route(), part)));
        unreported.retain(|route, part| !self.is_reported(part) || needs_payee && route.len() == 1);
        if unreported.is_empty() {
            self.silent_since = None;
            return false;
        }
        if probes.get_reply_deadline(step.now).is_some() {
            // A detour does not wait for the probes of the routes that it avoids.
            let is_stalled = self
                .blocked_since
                .is_some_and(|since| step.now - since >= step.schedule.get_stall_delay());
            unreported.retain(|route, _| is_stalled && !probes.has_route(route));
        }
        if !unreported.is_empty() && !probes.admit_surveys(step, unreported.len()) {
            step.schedule_wake(
                probes.get_survey_time().max(step.now + step.schedule.replan_interval),
            );
        } else if !unreported.is_empty() {
            let backoff = (step.now - *self.silent_since.get_or_insert(step.now)) / 8;
            for (route, part) in unreported {
                let delay = plan.get_live_delay(&plan.find_route(&route)) + backoff;
                probes.send_probe(step, part.hops.clone(), delay, None);
            }
        }
        step.schedule_wake(probes.get_reply_deadline(step.now));
        true
    }

    /// Returns whether the split, whose `flow` lacks `missing` for `reason`, waits for more routes
    /// or for a hop to recover. The wait starts again whenever the flow grows.
    fn wait_for_routes(
        &mut self,
        step: &mut SearchContext<'_>,
        knowledge: &mut SearchCache,
        (flow, missing): (&Flow, Amount),
        reason: FailureReason,
        lacks_reports: bool,
        awaits_answer: bool,
    ) -> bool {
        let retry_at = knowledge.failures.get_next_expiry(step.now);
        let is_resuming = step.iter_open_channels().any(|own| own.is_resuming);
        // The lock of a released part is deducted until its release is countersigned.
        let locked: Amount = step.iter_open_channels().map(|own| own.locked).sum();
        let in_parts = self.open_parts.iter().map(|part| part.get_lock_amount(0)).sum();
        let expects_refund = self.started_count > 0 && locked.saturating_sub(in_parts) >= missing;
        // A payment that fits one own channel is rather carried whole, and open parts hold others' funds.
        let awaits_live_path =
            lacks_reports && self.open_parts.is_empty() && diagnose_own_channels(step).is_some();
        let timeout = match reason {
            FailureReason::NoChannel => return false,
            FailureReason::InsufficientFunds { .. } if !is_resuming && !expects_refund => {
                return false;
            }
            FailureReason::NoRoute if awaits_answer => step.schedule.give_up_delay,
            FailureReason::NoRoute => step.schedule.idle_timeout,

            _ if is_resuming || awaits_live_path || retry_at.is_some() => {
                step.schedule.idle_timeout
            }
            _ if step.schedule.is_interactive
                && !self.purpose.is_quote()
                && knowledge.discovery.has_answer()
                && !step.radio.is_congested() =>
            {
                WIDER_ROUTE_TIMEOUT
            }
            _ => ANSWER_TIMEOUT.min(step.schedule.idle_timeout),
        };
        if self.shortfall.is_none_or(|(best, _)| best < flow.sum_amounts()) {
            self.shortfall = None;
            knowledge.discovery.restart_rounds();
        }
        let (_, since) = *self.shortfall.get_or_insert((flow.sum_amounts(), step.now));
        let until = (since + timeout).min(compute_last_step_time(step));
        step.schedule_replan();
        step.schedule_wake(until);
        step.schedule_wake(retry_at);
        step.now < until
    }

    fn start_parts(
        &mut self,
        step: &mut SearchContext<'_>,
        mut parts: Vec<Part>,
    ) -> Result<Option<Part>, FailureReason> {
        let search = step.order.id;
        (self.shortfall, self.quoted_parts) = (None, Vec::new());
        let fee = self.check_fees(step, &parts)?;
        if self.purpose.is_quote() {
            let amount = parts.iter().map(|part| part.amount).sum();
            let largest = parts.iter().max_by_key(|part| part.amount);
            let route = largest.map(Part::get_route).unwrap_or_default();
            let quote = Quote {
                amount,
                fee,
                part_count: parts.len(),
                largest_part: largest.map_or(amount, |part| part.amount),
                relay_balance: route
                    .windows(2)
                    .filter_map(|hop| self.reported.get(hop))
                    .min()
                    .copied(),
                has_untested_routes: self.silent_since.is_some()
                    || compute_last_step_time(step) <= step.now,
            };
            self.has_quoted = true;
            step.shared.outputs.push_back(Output::Quote { search, quote });
            if let Some(batch_id) = step.order.quote.batch_id {
                let payer = step.get_payer();
                let batch = step.shared.cache.get_or_insert_batch(step.now, batch_id);
                add_loads(&mut batch.loads, payer, &parts);
            }
            step.shared.cache.record_quote(step.now, step.order.payee, parts);
            return Ok(None);
        }
        if self.started_count - self.aborted_count >= MAX_ATTEMPT_COUNT {
            return Err(FailureReason::NoLiquidity);
        }
        self.purpose = Purpose::Payment;
        let whole = parts.pop_if(|part| part.amount == step.order.amount);
        for part in parts {
            let Part { hops: route, amount } = part.clone();
            step.shared.outputs.push_back(Output::Part { search, route, amount });
            self.open_parts.push(part);
            self.started_count += 1;
        }
        Ok(whole)
    }
}

/// When a split stops waiting, since a result in time is better than a timeout.
fn compute_last_step_time(step: &SearchContext<'_>) -> Instant {
    step.order.started_at + step.schedule.give_up_delay * 7 / 8
}

/// Names the channel with the payee if `flow` uses it without a live path. No probe tests that channel.
fn diagnose_direct_part(
    step: &SearchContext<'_>,
    plan: &Plan,
    flow: &Flow,
) -> Option<FailureReason> {
    let direct = flow.parts.iter().find(|part| part.hops.len() == 1)?;
    diagnose_carried_hop(step, plan, &plan.find_route(&direct.get_route()))
}

/// Why no probe has brought the balances of the best path.
fn diagnose_missing_reports(step: &SearchContext<'_>, plan: &Plan) -> FailureReason {
    let path = plan.find_path(&plan.costs).unwrap_or_default();
    diagnose_carried_hop(step, plan, &path).unwrap_or(FailureReason::Timeout)
}

/// Asks for routes that carry a quarter of what is `missing`, around the hops that `flow` fills.
fn ask_for_routes(
    step: &mut SearchContext<'_>,
    knowledge: &mut SearchCache,
    plan: &Plan,
    flow: &Flow,
    missing: Amount,
) {
    let payer = step.get_payer();
    let get_residual = |[from, to]: [Address; 2]| {
        let edge = plan.graph.find_edge(from, to);
        edge.map_or(Amount::ZERO, |(edge, side)| flow.residual[edge][side])
    };
    let balances = step.iter_open_channels().map(|own| {
        let hop = [payer, own.peer];
        get_residual(hop).saturating_add(sum_returned(step.get_reclaimable(), hop))
    });
    let widest = balances.max();
    let amount = Amount((missing.min(widest.unwrap_or_default()).0 / 4).max(1));
    let mut question = knowledge.create_question(plan, amount);
    (question.needs_alternatives, question.is_split) = (true, true);
    question.excluded_hops.extend(step.order.iter_excluded_hops());
    for part in &flow.parts {
        let route = part.get_route();
        let full_hops = iter_hops(payer, &route).filter(|hop| get_residual(*hop) < amount);
        question.excluded_hops.extend(full_hops.last());
    }
    let next_round_at = knowledge.discovery.send_queries(step, &question);
    step.schedule_wake(next_round_at);
}
