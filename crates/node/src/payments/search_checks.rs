//! Reclaims money during a running search, which may give up too late for a second one.

use std::time::Duration;

use meshpay_base::{Address, Instant};
use meshpay_protocol::{ChannelView, ReservationId};

use super::planner::{
    ChannelFilter, Evidence, PlanRequest, WalletView, is_first_hop, plan_payment, sum_own_funds,
};
use crate::pathfinding::SearchSubject;
use crate::peers::reachability::ECHO_TIMEOUT;

/// How often a check looks for the answers to its echo requests.
const MIN_STEP_INTERVAL: Duration = Duration::from_millis(100);
/// The longest time from the start of a search to its echo requests, and from those to the reclaim.
const MAX_STEP_INTERVAL: Duration = Duration::from_secs(2);

/// What a check asks of the dispatcher.
pub(super) enum CheckAction {
    /// Test the payee and the paths of the reclaimable reservations, unless they were tested since then.
    TestPaths {
        since: Instant,
    },
    TestPeer {
        peer: Address,
        since: Instant,
    },
    /// With `is_stalled`, the search has no lock, and may be repeated with this money.
    Reclaim {
        ids: Vec<ReservationId>,
        is_stalled: bool,
    },
}

/// The search that is checked.
pub(super) struct CheckedSearch<'a> {
    pub subject: SearchSubject,
    pub payee: Address,
    pub plan_request: PlanRequest<'a>,
    pub has_locks: bool,
}

#[derive(Clone, Copy, Debug)]
struct Check {
    due_at: Instant,
    /// When it sent the echo requests that it waits for.
    requested_at: Option<Instant>,
}

#[derive(Debug)]
pub(super) struct SearchChecks {
    started_at: Instant,
    /// A stalled search reclaims nothing from this time on.
    deadline: Instant,
    step_interval: Duration,
    /// For a channel whose peer does not answer. The mesh takes seconds to notice that.
    silent_peer: Option<Check>,
    /// For a search without a lock, although a channel that funds no reservation covers it.
    stall: Option<Check>,
}

impl SearchChecks {
    pub fn new(now: Instant, deadline: Instant) -> Self {
        let step_interval = ((deadline - now) / 4).clamp(MIN_STEP_INTERVAL, MAX_STEP_INTERVAL);
        let check = Some(Check { due_at: now + step_interval, requested_at: None });
        Self { started_at: now, deadline, step_interval, silent_peer: check, stall: check }
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        [self.silent_peer, self.stall].into_iter().flatten().map(|check| check.due_at).min()
    }

    /// Runs one check that is due. The other must see the closes that result from it.
    pub fn run_due_check(
        &mut self,
        wallet: &WalletView,
        search: &CheckedSearch,
    ) -> Vec<CheckAction> {
        let (now, mut actions) = (wallet.now.monotonic, Vec::new());
        if let Some(check) = self.silent_peer.take_if(|check| check.due_at <= now) {
            self.silent_peer = self.check_silent_peers(wallet, search, check, &mut actions);
        } else if let Some(check) = self.stall.take_if(|check| check.due_at <= now)
            && now < self.deadline
        {
            self.stall = self.check_stall(wallet, search, check, &mut actions);
        }
        actions
    }

    /// Sends echo requests if the search depends on a silent peer. At a later call, reclaims the
    /// reservations that replace that peer's channel. Returns the next check.
    fn check_silent_peers(
        &self,
        wallet: &WalletView,
        search: &CheckedSearch,
        check: Check,
        actions: &mut Vec<CheckAction>,
    ) -> Option<Check> {
        let now = wallet.now.monotonic;
        let channels = Vec::from_iter(wallet.iter_open_channels());
        let peers = channels.iter().map(|channel| channel.peer.to_address());
        let silent_peers = Vec::from_iter(
            peers.filter(|&peer| !wallet.peers.is_heard_since(peer, self.started_at)),
        );
        if silent_peers.is_empty() {
            return None;
        }
        let (filter, due_at) =
            (ChannelFilter::HeardSince(self.started_at), now + self.step_interval);
        if let Some(requested_at) = check.requested_at {
            let evidence = Evidence::Confirmed { payee: search.payee, since: requested_at };
            let request = PlanRequest { channels: filter, evidence, ..search.plan_request };
            let ids = plan_payment(wallet, &request).into_reclaimed_ids();
            if ids.is_empty() {
                return (now < requested_at + ECHO_TIMEOUT).then_some(Check { due_at, ..check });
            }
            actions.push(CheckAction::Reclaim { ids, is_stalled: false });
            return None;
        }
        let needed = search.plan_request.compute_needed_amount();
        let may_help = wallet.get_funds().iter_automatic().any(|view| {
            let is_short = |channel: &ChannelView| {
                is_first_hop(channel, view) && sum_own_funds(channel) < needed
            };
            wallet.is_reclaimable(view, Evidence::Possible) && channels.iter().any(is_short)
        });
        if !may_help || wallet.sum_balances(filter) >= needed {
            return None;
        }
        // An answer from before the search would show nothing of a silent peer.
        let since = self.started_at;
        actions.extend(silent_peers.into_iter().map(|peer| CheckAction::TestPeer { peer, since }));
        actions.push(CheckAction::TestPaths { since: now });
        Some(Check { due_at, requested_at: Some(now) })
    }

    /// Reclaims the reservations whose first hops lack the money for a search without a lock. Returns
    /// the next check; there is none after unanswered echo requests.
    fn check_stall(
        &self,
        wallet: &WalletView,
        search: &CheckedSearch,
        check: Check,
        actions: &mut Vec<CheckAction>,
    ) -> Option<Check> {
        let now = wallet.now.monotonic;
        let next_check = Check {
            due_at: now + self.step_interval.max((now - self.started_at) / 4),
            requested_at: None,
        };
        let request = PlanRequest { channels: ChannelFilter::FirstHops, ..search.plan_request };
        let best_ids = plan_payment(wallet, &request).into_reclaimed_ids();
        // A close returns money to a channel of the payee only if its path includes the payee.
        let is_useless = wallet.pathfinder.lacks_inbound(search.subject)
            && !(wallet.get_funds().reservations.iter().filter(|view| best_ids.contains(&view.id)))
                .any(|view| {
                    view.path.as_ref().is_some_and(|path| path.nodes.contains(&search.payee))
                });
        if best_ids.is_empty() || is_useless || search.has_locks {
            return Some(next_check);
        }
        let due_at = now + MIN_STEP_INTERVAL;
        let Some(requested_at) = check.requested_at else {
            actions.push(CheckAction::TestPaths { since: now });
            return Some(Check { due_at, requested_at: Some(now) });
        };
        let evidence = Evidence::Confirmed { payee: search.payee, since: requested_at };
        let ids = plan_payment(wallet, &PlanRequest { evidence, ..request }).into_reclaimed_ids();
        if ids != best_ids && now < compute_step_deadline(requested_at, self.deadline) {
            return Some(Check { due_at, ..check });
        }
        if ids.is_empty() {
            return None;
        }
        actions.push(CheckAction::Reclaim { ids, is_stalled: true });
        Some(next_check)
    }
}

/// Returns the end of a wait for echoes or a close that starts at `start`. It leaves half of the time
/// until `deadline` to the next step.
pub(super) fn compute_step_deadline(start: Instant, deadline: Instant) -> Instant {
    start + ECHO_TIMEOUT.min((deadline - start) / 2)
}
