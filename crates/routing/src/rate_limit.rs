//! Bounds the work that other nodes can request.

use std::time::Duration;

use meshpay_base::Instant;

/// A token bucket, kept as the time at which it is full again.
pub struct RateLimit {
    token_interval: Duration,
    burst_count: u32,
    full_at: Instant,
}

impl RateLimit {
    pub fn new(tokens_per_second: u32, burst_count: u32) -> Self {
        let token_interval = Duration::from_secs(1) / tokens_per_second;
        Self { token_interval, burst_count, full_at: Instant::default() }
    }

    /// Takes `token_count` tokens unless the bucket is empty. It may go into debt once.
    pub fn take_tokens(&mut self, now: Instant, token_count: u32) -> bool {
        let has_token = self.full_at - now < self.token_interval * self.burst_count;
        if has_token {
            self.full_at = self.full_at.max(now) + self.token_interval * token_count;
        }
        has_token
    }
}
