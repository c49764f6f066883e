//! A rate limit with a burst allowance.

use std::time::Duration;

use crate::Instant;

/// The parameters of a [`TokenBucket`].
#[derive(Clone, Copy, Debug)]
pub struct Rate {
    /// The time in which one token is replaced.
    pub token_interval: Duration,
    pub burst_token_count: u32,
}

impl Rate {
    /// `token_count` tokens a second, after a burst of `burst_token_count`.
    pub const fn per_second(token_count: u32, burst_token_count: u32) -> Self {
        let token_interval = Duration::from_micros(1_000_000 / token_count as u64);
        Self { token_interval, burst_token_count }
    }
}

/// A token bucket, stored as the time at which it is full again. It may go into debt.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct TokenBucket {
    full_at: Instant,
}

impl TokenBucket {
    /// The earliest time at which the bucket is out of debt.
    pub fn get_ready_time(self, rate: Rate) -> Instant {
        let burst_us = rate.token_interval.as_micros() as u64 * u64::from(rate.burst_token_count);
        Instant(self.full_at.0.saturating_sub(burst_us))
    }

    /// The tokens that the bucket holds at `now`; zero while it is in debt.
    pub fn count_tokens(self, now: Instant, rate: Rate) -> u32 {
        let missing_us = self.full_at.0.saturating_sub(now.0);
        let missing_count = missing_us.div_ceil((rate.token_interval.as_micros() as u64).max(1));
        u64::from(rate.burst_token_count).saturating_sub(missing_count) as u32
    }

    /// Takes `token_count` tokens, whatever the bucket holds.
    pub fn consume(&mut self, now: Instant, rate: Rate, token_count: usize) {
        let cost_us = rate.token_interval.as_micros() as u64 * token_count as u64;
        self.full_at = Instant(self.full_at.max(now).0.saturating_add(cost_us));
    }

    /// Takes `token_count` tokens unless the bucket is in debt.
    pub fn try_consume(&mut self, now: Instant, rate: Rate, token_count: usize) -> bool {
        let is_ready = self.get_ready_time(rate) <= now;
        if is_ready {
            self.consume(now, rate, token_count);
        }
        is_ready
    }
}
