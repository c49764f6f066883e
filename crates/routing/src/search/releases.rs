//! What a search learns from a released attempt or a refused probe.

use std::time::Duration;

use meshpay_base::{Address, Instant};
use meshpay_protocol::{FailureReason, ReleaseCause};

use super::schedule::INTERACTIVE_DURATION;
use super::{HEDGE_DELAY_FACTOR, MAX_ATTEMPT_COUNT, Search};
use crate::Radio;
use crate::context::Shared;
use crate::fees::sum_fees;
use crate::units::{Delay, Liquidity};

/// The payee may refuse one attempt because of what a relay did to it.
const MAX_REFUSAL_COUNT: u32 = 2;
/// A hop that failed on a carried route is excluded for at least this share of the route's delay.
const CARRIED_RETRY_DELAY_FACTOR: f32 = 0.06;
/// A deadline that another node finds expired this long before its time shows a wrong clock.
const CLOCK_ERROR_MARGIN: Duration = Duration::from_secs(3);

impl Search {
    pub fn handle_attempt_failed(
        &mut self,
        shared: &mut Shared,
        now: Instant,
        route: &[Address],
        failed_hop_index: usize,
        cause: ReleaseCause,
        radio: &dyn Radio,
    ) {
        let Some(position) = self.open_attempts.iter().position(|open| open.route == route) else {
            return;
        };
        let attempt = self.open_attempts.remove(position);
        (self.hedge_at, self.idle_since) = (now, now);
        let is_late = cause == ReleaseCause::Expired
            && self.started_at + self.timeout - now <= CLOCK_ERROR_MARGIN;
        if is_late {
            self.final_reason = self.open_attempts.is_empty().then_some(FailureReason::Timeout);
            return;
        }
        if failed_hop_index >= route.len() {
            return self.handle_payee_release(shared, now, route, cause, radio);
        }
        if let (ReleaseCause::Fee(policy), 1..) = (cause, failed_hop_index) {
            shared.fee_demands.insert_policy(now, route[failed_hop_index - 1], policy);
            let graph = shared.create_snapshot(&self.overlay, now, radio);
            match self.price_route(shared, now, &graph, route) {
                Ok(hops) if sum_fees(&hops) <= attempt.fee => {}
                Ok(hops) if self.attempt_count < MAX_ATTEMPT_COUNT => {
                    return self.start_attempt(
                        shared,
                        now,
                        hops,
                        attempt.delay,
                        HEDGE_DELAY_FACTOR,
                    );
                }
                _ => return,
            }
        }
        self.record_failure(shared, now, route, failed_hop_index, cause, radio);
    }

    pub(super) fn handle_payee_release(
        &mut self,
        shared: &mut Shared,
        now: Instant,
        route: &[Address],
        cause: ReleaseCause,
        radio: &dyn Radio,
    ) {
        self.refusal_count += 1;
        self.final_reason = FailureReason::from_payee_cause(cause).or(match cause {
            _ if self.refusal_count < MAX_REFUSAL_COUNT => None,
            ReleaseCause::DeadlineTooFar => Some(FailureReason::Clock),
            ReleaseCause::Restarted | ReleaseCause::Expired => None,
            _ => Some(FailureReason::Refused),
        });
        // The last relay may have altered the lock, so another one is preferred.
        self.record_failure(shared, now, route, route.len() - 1, ReleaseCause::InvalidTerms, radio);
    }

    pub(super) fn record_failure(
        &mut self,
        shared: &mut Shared,
        now: Instant,
        route: &[Address],
        index: usize,
        cause: ReleaseCause,
        radio: &dyn Radio,
    ) {
        self.idle_since = now;
        let from = if index == 0 { shared.config.address } else { route[index - 1] };
        let hop = [from, route[index]];
        // A refusal near the payer costs little radio time, and a radio path may return in seconds.
        let has_backoff = index > 1 || now - self.started_at > INTERACTIVE_DURATION;
        let carried_delay = self.carry_delay.mul_f32(CARRIED_RETRY_DELAY_FACTOR);
        let min_delay =
            if index == 0 { Duration::ZERO } else { carried_delay.min(self.timeout / 50) };
        let retry_delay = shared.add_jitter(self.schedule.retry_delay.max(min_delay));
        self.failures.record_failure(now, hop, cause, retry_delay, has_backoff);
        if index > 0 {
            self.cache_failure(shared, now, hop, cause, radio);
        }
    }

    /// Lets the next searches avoid `hop` too.
    fn cache_failure(
        &self,
        shared: &mut Shared,
        now: Instant,
        [from, to]: [Address; 2],
        cause: ReleaseCause,
        radio: &dyn Radio,
    ) {
        let graph = shared.create_snapshot(&self.overlay, now, radio);
        let Some((edge, side)) = graph.find_edge(from, to) else { return };
        let mut observed = graph.select_edges([edge]);
        observed.update_edge(0, shared.get_tick(now), |state| match cause {
            ReleaseCause::Unreachable => state.delay = Delay::UNREACHABLE,
            ReleaseCause::UnknownPeer => *state = Default::default(),
            ReleaseCause::NoLiquidity => {
                let [first, second] = state.liquidity.map(Liquidity::get_max_cents);
                let cents = state.liquidity[side].get_min_cents().min(self.amount_cents / 2);
                state.liquidity[side] = Liquidity::from_cents(cents);
                state.liquidity[1 - side] =
                    Liquidity::from_cents(first.saturating_add(second) - cents);
            }
            _ => {}
        });
        shared.cache.insert_edges(&observed);
    }
}
