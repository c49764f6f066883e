//! Takes money back for a running search that counts on a channel whose peer does not answer. The mesh
//! takes seconds to notice that a peer has stopped.

use std::time::Duration;

use meshpay_base::{Address, Instant, Now};
use meshpay_protocol::{Amount, ChannelPhase, ChannelView, PaymentId};

use super::{
    ECHO_TIMEOUT, EchoTarget, FundsReclaimer, MIN_ECHO_TIMEOUT, ReleaseContext, WaitingPayment,
    compute_needed_range, is_first_hop, may_return_money, measure_funds,
};

/// The longest time from the start of a search to its echo requests, and from those to the release.
const MAX_STEP_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub(super) struct PeerCheck {
    pub payee: Address,
    pub needed: (Amount, Amount),
    pub started_at: Instant,
    pub step_interval: Duration,
    pub due_at: Instant,
    pub awaits_echoes: bool,
}

impl PeerCheck {
    pub fn new(now: Instant, payment: &WaitingPayment) -> Self {
        let step_interval =
            ((payment.get_wait_end() - now) / 4).clamp(MIN_ECHO_TIMEOUT, MAX_STEP_INTERVAL);
        Self {
            payee: payment.request.payee.to_address(),
            needed: compute_needed_range(payment.request.amount, payment.request.max_fee),
            started_at: now,
            step_interval,
            due_at: now + step_interval,
            awaits_echoes: false,
        }
    }
}

impl FundsReclaimer {
    pub(super) fn run_peer_checks(&mut self, context: &mut ReleaseContext, now: Now) {
        let due = self.peer_checks.extract_if(.., |_, check| check.due_at <= now.monotonic);
        for (id, check) in Vec::from_iter(due) {
            self.run_peer_check(context, now, id, check);
        }
    }

    /// Sends echo requests if the pending payment `id` depends on a silent peer. At a later call,
    /// it closes the reservations that replace that peer's channel.
    fn run_peer_check(
        &mut self,
        context: &mut ReleaseContext,
        now: Now,

        id: PaymentId,
        check: PeerCheck,
    ) {
        let (instant, engine) = (now.monotonic, &*context.engine);
        let channels = engine.iter_channels().filter(|it| it.phase == ChannelPhase::Open);
        let (heard, silent): (Vec<_>, Vec<_>) = channels.partition(|channel| {
            context.node.peers.is_heard_since(channel.peer.to_address(), check.started_at)
        });
        if silent.is_empty() {
            return;
        }
        let mut funds = measure_funds(engine, context.reservations, now);
        funds.balance = heard.iter().map(sum_own_funds).sum();
        let due_at = instant + check.step_interval;
        if check.awaits_echoes {
            let policy = &context.driver.policy;
            let ids = policy.plan_release(&funds, funds.balance, check.needed, |view| {
                self.has_answers(check.payee, view.id)
            });
            if !ids.is_empty() {
                Self::release_reservations(context, id, ids);
            } else if instant < check.started_at + check.step_interval + ECHO_TIMEOUT {
                self.peer_checks.insert(id, PeerCheck { due_at, ..check });
            }
            return;
        }
        let may_release = funds.iter_automatic().any(|view| {
            may_return_money(context.node.peers, view)
                && (heard.iter().chain(&silent))
                    .any(|it| is_first_hop(it, view) && sum_own_funds(it) < check.needed.1)
        });
        if may_release && funds.balance < check.needed.1 {
            self.send_echo_requests(context.node.peers, &funds, check.payee);
            for channel in silent {
                // An answer from before the search shows nothing.
                let peer = channel.peer.to_address();
                self.echoes.retain(|target, echo| {
                    *target != EchoTarget::Payee(peer) || echo.sent_at >= check.started_at
                });
                self.start_echo(instant, EchoTarget::Payee(peer));
            }
            self.peer_checks.insert(id, PeerCheck { due_at, awaits_echoes: true, ..check });
        }
    }
}

/// The balance of `channel` with its outgoing locks, which may be those of the checked payment.
fn sum_own_funds(channel: &ChannelView) -> Amount {
    let locks = channel.locks.iter().filter(|lock| lock.is_outgoing);
    locks.map(|lock| lock.amount).chain([channel.own_balance]).sum()
}
