//! The hops that have failed during one search.

use std::time::Duration;

use meshpay_base::{Address, Instant};
use meshpay_protocol::ReleaseCause;

use super::plan::Plan;
use crate::path::BLOCKED;

/// Added to a hop for each of its failures, once its exclusion has ended.
const HOP_PENALTY_MS: u32 = 2500;
/// Added to every hop into a relay that one of its peers could not reach.
const RELAY_PENALTY_MS: u32 = 4200;
/// Added to every hop into a relay whose clock has refused a deadline.
const CLOCK_PENALTY_MS: u32 = 12_000;

#[derive(Clone)]
struct Failure {
    hop: [Address; 2],
    cause: ReleaseCause,
    count: u32,
    excluded_until: Instant,
}

#[derive(Clone, Default)]
pub struct Failures {
    entries: Vec<Failure>,
    /// Whether the payee has refused the channel of a last hop.
    pub has_refused_channel: bool,
}

impl Failures {
    /// Excludes `hop` for a multiple of `retry_delay`, which doubles per failure if `has_backoff`.
    pub fn record_failure(
        &mut self,
        now: Instant,
        hop: [Address; 2],
        cause: ReleaseCause,
        retry_delay: Duration,
        has_backoff: bool,
    ) {
        let position = self.entries.iter().position(|entry| entry.hop == hop);
        let count = position.map_or(0, |position| self.entries.remove(position).count) + 1;
        let factor = match cause {
            ReleaseCause::Unreachable | ReleaseCause::TooManyLocks | ReleaseCause::Expired => 1,
            ReleaseCause::NoLiquidity => 4,
            ReleaseCause::UnknownPeer
            | ReleaseCause::DeadlineTooFar
            | ReleaseCause::FundingLimit
            | ReleaseCause::Fee(_) => 1 << 16,
            // A relay restarted or altered the lock, so the same hop can still succeed.
            _ => 0,
        };
        let backoff = if has_backoff { 1 << (count - 1).min(4) } else { 1 };
        let excluded_until = now + retry_delay * factor * backoff;
        self.entries.push(Failure { hop, cause, count, excluded_until });
    }

    /// Excludes the hop of the newest failure, whose channel the payee has refused, until `deadline`.
    pub fn exclude_refused_channel(&mut self, deadline: Instant) {
        if let Some(failure) = self.entries.last_mut() {
            (failure.excluded_until, self.has_refused_channel) = (deadline, true);
        }
    }

    pub fn apply_penalties(&self, plan: &mut Plan, now: Instant) {
        for failure in &self.entries {
            let [from, to] = failure.hop;
            if let Some((edge, side)) = plan.graph.find_edge(from, to) {
                plan.model.add_penalty(&mut plan.costs[edge][side], HOP_PENALTY_MS * failure.count);
                if now < failure.excluded_until {
                    plan.costs[edge][side] = BLOCKED;
                }
            }
            match failure.cause {
                ReleaseCause::Unreachable => plan.penalize_node(to, RELAY_PENALTY_MS),
                ReleaseCause::DeadlineTooFar => plan.penalize_node(from, CLOCK_PENALTY_MS),
                _ => {}
            }
        }
    }

    /// Forgets the hops that failed for lack of funds, since they may carry a smaller amount.
    pub fn remove_liquidity_failures(&mut self) {
        self.entries.retain(|entry| entry.cause != ReleaseCause::NoLiquidity);
    }

    pub fn is_excluded(&self, now: Instant, hop: [Address; 2]) -> bool {
        self.entries.iter().any(|entry| entry.hop == hop && now < entry.excluded_until)
    }

    /// Whether a relay would release a lock on `route`, unless something has changed. The last
    /// relay keeps a lock for a payee that is out of reach.
    pub fn predicts_refusal(&self, route: &[Address]) -> bool {
        self.entries.iter().any(|entry| {
            let is_refusal = match entry.cause {
                ReleaseCause::NoLiquidity => true,
                ReleaseCause::Unreachable => route.last() != Some(&entry.hop[1]),
                _ => false,
            };
            is_refusal && route.windows(2).any(|hop| hop == entry.hop)
        })
    }

    /// The end of the next exclusion.
    pub fn get_next_expiry(&self, now: Instant) -> Option<Instant> {
        self.entries.iter().map(|entry| entry.excluded_until).filter(|&until| until > now).min()
    }

    /// The end of the next exclusion of a hop that was out of reach.
    pub fn get_next_retry(&self, now: Instant) -> Option<Instant> {
        let unreachable = self.entries.iter().filter(|it| it.cause == ReleaseCause::Unreachable);
        unreachable.map(|entry| entry.excluded_until).filter(|&until| until > now).min()
    }

    /// The failed hops with their causes, newest first.
    pub fn iter_hops(&self) -> impl Iterator<Item = ([Address; 2], ReleaseCause)> {
        self.entries.iter().rev().map(|entry| (entry.hop, entry.cause))
    }

    pub fn get_size_bytes(&self) -> usize {
        size_of_val(self.entries.as_slice())
    }
}
