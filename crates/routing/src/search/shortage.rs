//! When a search knows that its amount cannot fit, so that it need not wait for its timeout.

use std::time::Duration;

use meshpay_protocol::{Amount, FailureReason, Party, ReleaseCause};

use super::diagnosis::diagnose_own_channels;
use super::plan::Plan;
use super::step::SearchContext;
use super::{MAX_INTERACTIVE_TIMEOUT, Strategy};
use crate::wallet::sum_returned;

/// How long a payment above the payer's balance waits for a resume, which may raise that balance.
const RESUME_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a customer waits although the payee's channels, or her own, are known to lack the amount.
/// Another payment's lock may still be refunded.
const REFUSAL_DELAY: Duration = Duration::from_millis(1500);

impl Strategy {
    /// Ends the search if no own channel can cover the amount, however its open locks resolve.
    pub(super) fn check_own_channels(
        &self,
        step: &mut SearchContext<'_>,
    ) -> Result<(), FailureReason> {
        let attempts = self.whole.get_attempts();
        let limit = {
            let funds =
                step.iter_open_channels().map(|own| own.outbound.saturating_add(own.locked));
            // A released attempt may be followed by a split.
            if attempts.has_started() { Some(funds.sum()) } else { funds.max() }
        };
        // Only the refund of another payment could help, and a customer waits.
        let refusal_at = step.order.started_at + REFUSAL_DELAY;
        let is_short = step.schedule.is_interactive
            && !attempts.has_started()
            && step.sum_reclaimable_balances() < step.order.amount;
        step.schedule_wake(is_short.then_some(refusal_at));
        let may_be_covered =
            limit >= Some(step.order.amount) && !(is_short && refusal_at <= step.now);
        if !attempts.get_open().is_empty() || may_be_covered {
            return Ok(());
        }
        let resume_deadline = step.order.started_at + RESUME_TIMEOUT;
        if step.now < resume_deadline && step.iter_open_channels().any(|own| own.is_resuming) {
            step.schedule_wake(resume_deadline);
            return Ok(());
        }
        diagnose_own_channels(step).map_or(Ok(()), Err)
    }

    /// Whether the payee has confirmed that its channels cannot receive the amount. An open attempt may
    /// itself hold the room.
    pub(super) fn is_refused_by_payee_channels(
        &mut self,
        step: &mut SearchContext<'_>,
        plan: &Plan,
    ) -> bool {
        if !step.schedule.is_interactive || !is_payee_full(step, plan) {
            return false;
        }
        let question = self.knowledge.create_question(plan, step.order.amount);
        self.knowledge.discovery.ask_payee_once(step, &question);
        let refusal_at = step.order.started_at + REFUSAL_DELAY;
        step.schedule_wake(refusal_at);
        self.has_payee_answered
            && refusal_at <= step.now
            && self.whole.get_attempts().get_open().is_empty()
    }

    /// Whether a customer waits, and a split has failed with `reason` after a relay has refused the whole
    /// amount. Its exact balances then cover every known route, so no further attempt would pass.
    pub(super) fn is_shortage_certain(
        &self,
        step: &SearchContext<'_>,
        reason: FailureReason,
    ) -> bool {
        let mut failures =
            self.suspended_failures.iter_hops().chain(self.knowledge.failures.iter_hops());
        step.schedule.is_interactive
            && step.order.timeout <= MAX_INTERACTIVE_TIMEOUT
            && matches!(
                reason,
                FailureReason::NoLiquidity
                    | FailureReason::HopFailed {
                        sender: Party::Relay(_),
                        cause: ReleaseCause::NoLiquidity,
                        ..
                    }
            )
            && self.whole.get_attempts().get_open().is_empty()
            && self.suspended_failures.iter_hops().next().is_some()
            && failures.all(|(hop, cause)| {
                hop[0] != step.get_payer() && cause == ReleaseCause::NoLiquidity
            })
            && step.iter_open_channels().all(|own| step.radio.estimate_path(own.peer).may_be_live())
    }
}

/// Whether all channels of an invoice's payee hold too little for it. The balances in an address may be old.
pub fn is_payee_full(step: &SearchContext<'_>, plan: &Plan) -> bool {
    let balances = plan.iter_last_hops().map(|hop| {
        let returned = sum_returned(step.get_reclaimable(), plan.get_hop_ends(hop));
        plan.get_max_balance(hop).saturating_add(returned)
    });
    let inbound: Amount = balances.sum();
    inbound < step.order.amount && plan.has_all_last_hops() && step.order.is_invoice
}
