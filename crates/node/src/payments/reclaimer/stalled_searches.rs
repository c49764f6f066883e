//! Takes money back for a running search that has no lock, although a channel that funds no reservation
//! covers it. Such a search may give up too late for a second one.

use meshpay_base::{Instant, Now};
use meshpay_protocol::{PaymentId, Store};

use super::{
    ChannelFilter, ECHO_TIMEOUT, FundsReclaimer, MIN_ECHO_TIMEOUT, PeerCheck, ReleaseContext,
    WaitingPayment, has_locks, may_return_money, measure_funds, sum_live_balance,
};

#[derive(Debug)]
pub(super) struct StallCheck {
    pub search: PeerCheck,
    /// No reservation is closed from this time on.
    deadline: Instant,
    /// Present while it waits for echoes.
    echo_deadline: Option<Instant>,
}

impl StallCheck {
    pub fn new(now: Instant, payment: &WaitingPayment) -> Self {
        let search = PeerCheck::new(now, payment);
        Self { search, deadline: payment.get_wait_end(), echo_deadline: None }
    }

    pub fn awaits_echoes(&self) -> bool {
        self.echo_deadline.is_some()
    }
}

impl FundsReclaimer {
    pub(super) fn run_stall_checks(
        &mut self,
        context: &mut ReleaseContext,
        now: Now,
        store: &dyn Store,
    ) {
        let due = self.stall_checks.extract_if(.., |_, it| it.search.due_at <= now.monotonic);
        for (id, mut check) in Vec::from_iter(due) {
            if now.monotonic < check.deadline
                && let Some(due_at) = self.run_stall_check(context, now, store, id, &mut check)
            {
                check.search.due_at = due_at;
                self.stall_checks.insert(id, check);
            }
        }
    }

    /// Closes the reservations whose first hops lack the money for the payment `id`, if that has no
    /// lock. Returns the time of the next check; there is none after unanswered echo requests.
    fn run_stall_check(
        &mut self,
        context: &mut ReleaseContext,
        now: Now,
        store: &dyn Store,
        id: PaymentId,
        check: &mut StallCheck,
    ) -> Option<Instant> {
        let PeerCheck { payee, needed, started_at, step_interval, .. } = check.search;
        let (instant, engine) = (now.monotonic, &*context.engine);
        let (policy, peers) = (&context.driver.policy, context.node.peers);
        let next_at = instant + step_interval.max((instant - started_at) / 4);
        let echo_deadline = check.echo_deadline.take();
        let funds = measure_funds(engine, context.reservations, now);
        let balance = sum_live_balance(engine, peers, &funds, ChannelFilter::FirstHops);
        let best_ids =
            policy.plan_release(&funds, balance, needed, |view| may_return_money(peers, view));
        // A close returns money to a channel of the payee only if its path includes the payee.
        let is_useless = context.pathfinder.lacks_inbound(id)
            && !(funds.reservations.iter().filter(|view| best_ids.contains(&view.id)))
                .any(|view| view.path.as_ref().is_some_and(|path| path.nodes.contains(&payee)));
        if best_ids.is_empty() || is_useless || has_locks(engine, store, id) {
            return Some(next_at);
        }
        let Some(echo_deadline) = echo_deadline else {
            self.send_echo_requests(peers, &funds, payee);
            check.echo_deadline = Some(instant + ECHO_TIMEOUT.min((check.deadline - instant) / 2));
            return Some(instant + MIN_ECHO_TIMEOUT);
        };
        let ids = policy.plan_release(&funds, balance, needed, |it| self.has_answers(payee, it.id));
        if ids != best_ids && instant < echo_deadline {
            check.echo_deadline = Some(echo_deadline);
            return Some(instant + MIN_ECHO_TIMEOUT);
        }
        if ids.is_empty() {
            return None;
        }
        self.late_releases.insert(id, check.deadline);
        Self::release_reservations(context, id, ids);
        Some(next_at)
    }

    /// Whether money was taken back during the search of the payment `id`, which has time for another.
    pub fn has_late_release(&self, now: Instant, id: PaymentId) -> bool {
        self.late_releases.get(&id).is_some_and(|deadline| now < *deadline)
    }
}
