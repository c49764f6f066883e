//! Replaces the routes of a split that fall short or stay silent, with reclaimed money if it must.

use meshpay_base::Instant;
use meshpay_protocol::{Amount, FailureReason};

use super::{Estimate, Purpose, Split, ask_for_routes, diagnose_direct_part};
use crate::Output;
use crate::fees::Part;
use crate::search::flow::{Division, Flow};
use crate::search::knowledge::SearchCache;
use crate::search::plan::Plan;
use crate::search::reclaim::{
    CLOSE_TIMEOUT, Candidates, FundedFlow, is_outstanding, list_needed_closes, select_closes,
};
use crate::search::step::{SearchContext, iter_hops};
use crate::wallet::Reclaimable;

/// Added to each hop without a report once the probes are stalled, so that any other route is preferred.
const SILENT_HOP_PENALTY_MS: u32 = 10_000;

impl Split {
    /// The time from which the echo requests along reservations count. The quotes of a batch close
    /// nothing, and do not each wait for a path that is known not to answer.
    pub(super) fn get_test_start(&self, step: &SearchContext<'_>) -> Instant {
        step.find_batch().map_or(self.started_at, |batch| batch.started_at)
    }

    /// Looks for other parts of `amount` than those of `free`, which need no close but fall short or
    /// lack reports. Returns the parts to start, which are none while the split waits for them, or
    /// `None` if there is no substitute. It adds the routes that need a probe to `routes`.
    pub(super) fn find_substitute(
        &mut self,
        step: &mut SearchContext<'_>,
        knowledge: &mut SearchCache,
        plan: &mut Plan,
        candidates: &Candidates,
        (free, routes): (&Flow, &mut Vec<Part>),
        amount: Amount,
    ) -> Result<Option<Vec<Part>>, FailureReason> {
        let stalled_at =
            *self.blocked_since.get_or_insert(step.now) + step.schedule.get_stall_delay();
        let (is_stalled, missing) =
            (stalled_at <= step.now, amount.saturating_sub(free.sum_amounts()));
        let unreported = Vec::from_iter(routes.iter().filter(|part| !self.is_reported(part)));
        step.schedule_wake(stalled_at);
        if self.purpose == Purpose::MaxQuote || missing == Amount::ZERO && !is_stalled {
            return Ok(None);
        }
        if is_stalled {
            for part in &unreported {
                let route = part.get_route();
                let hops = iter_hops(step.get_payer(), &route);
                let silent_hops = hops.filter(|hop| !self.reported.contains_key(hop));
                plan.penalize_hops(silent_hops, SILENT_HOP_PENALTY_MS);
            }
        }
        let may_free_routes_suffice = !unreported.is_empty();
        let select = |reservations: &[&Reclaimable], estimate| {
            let balances = self.estimate_balances(plan, estimate);
            select_closes(step, plan, reservations, |closes| {
                let capacities =
                    self.compute_capacities(step, plan, (balances.clone(), estimate), closes);
                let division =
                    Division { step, plan, open_parts: &self.open_parts, amount, closes };
                Flow::compute_complete(&division, &capacities)
            })
        };
        let all = candidates.list_all();
        let Some(best) = select(&all, Estimate::High)
            .or_else(|| select(&all, Estimate::Total).filter(|it| !self.is_verified(it)))
        else {
            return Ok(None);
        };
        // A channel that has not resumed since the boot may hold the missing money.
        let resume_deadline = self.started_at + 2 * step.schedule.get_stall_delay();
        let resuming_balance =
            step.iter_open_channels().filter(|own| own.is_resuming).map(|own| own.outbound).sum();
        let awaits_resume =
            step.now < resume_deadline && (Amount(1)..=resuming_balance).contains(&missing);
        let is_ready = |it: &FundedFlow| {
            self.is_verified(it)
                && (it.closes.is_empty() || !awaits_resume && candidates.have_answered(&it.closes))
        };
        if is_stalled
            && !is_ready(&best)
            && let Some(answered) = select(&candidates.list_answered(), Estimate::Zero)
            && is_ready(&answered)
        {
            return self.start_closes(step, plan, answered).map(Some);
        }
        // An answer may bring a route for the free money.
        let lacks_answer = missing > Amount::ZERO
            && amount <= free.own_balance
            && !knowledge.discovery.has_asked();
        if is_ready(&best) && (is_stalled || !may_free_routes_suffice && !lacks_answer) {
            return self.start_closes(step, plan, best).map(Some);
        }
        if lacks_answer || is_stalled && !plan.has_all_last_hops() {
            ask_for_routes(step, knowledge, plan, free, missing);
        }
        let mut needs_closes = !best.closes.is_empty();
        routes.extend(best.flow.parts);
        if is_stalled {
            // The fewest closes may still leave a silent route, which more money avoids.
            let detour = self.compute_flow(step, plan, amount, Estimate::Total, &all);
            needs_closes |= !list_needed_closes(step, plan, &detour, &all).is_empty();
            routes.extend(detour.parts);
        }
        if needs_closes {
            candidates.request_tests(step);
            step.schedule_wake(resume_deadline);
            step.schedule_replan();
        }
        let needs_payee = needs_closes && !self.has_payee_answered;
        self.send_probes(step, knowledge, plan, routes, needs_payee);
        Ok(Some(Vec::new()))
    }

    /// Whether the probes show that the parts of `funded` would arrive.
    fn is_verified(&self, funded: &FundedFlow) -> bool {
        funded.flow.parts.iter().all(|part| self.is_reported(part))
            && (funded.closes.is_empty() || self.has_payee_answered)
    }

    /// Returns the parts of `funded`, or none if this payment must first close its reservations.
    fn start_closes(
        &mut self,
        step: &mut SearchContext<'_>,
        plan: &Plan,
        FundedFlow { flow, closes }: FundedFlow,
    ) -> Result<Vec<Part>, FailureReason> {
        if self.purpose.is_quote() {
            return diagnose_direct_part(step, plan, &flow).map_or(Ok(flow.parts), Err);
        }
        if closes.is_empty() {
            return Ok(flow.parts);
        }
        self.check_fees(step, &flow.parts)?;
        let reservations = closes.iter().map(|close| close.id).collect();
        step.shared.outputs.push_back(Output::Reclaim { search: step.order.id, reservations });
        self.purpose = Purpose::Payment;
        self.awaited_closes = (closes, step.now + CLOSE_TIMEOUT);
        self.wait_for_closes(step);
        Ok(Vec::new())
    }

    /// Adds the money of the finished closes to the reports. Returns whether the split waits for more.
    pub(super) fn wait_for_closes(&mut self, step: &mut SearchContext<'_>) -> bool {
        let (closes, deadline) = &mut self.awaited_closes;
        for close in closes.extract_if(.., |close| !is_outstanding(step, close.id)) {
            for (hop, amount) in close.returned {
                self.reported.entry(hop).and_modify(|it| *it = it.saturating_add(amount));
            }
        }
        if closes.is_empty() || *deadline <= step.now {
            return false;
        }
        step.schedule_wake(*deadline);
        step.timers.replan_from = Some(step.now);
        self.silent_since = None;
        true
    }
}
