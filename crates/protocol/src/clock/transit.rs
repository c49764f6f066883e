//! Estimates how long a channel peer's message was under way, from monotonic clocks alone.
//!
//! The receiver's clock minus the sender's uptime is a constant plus the delay. The smallest such
//! difference stands for no delay, so the estimate is too short by the delay of the fastest message.

use std::time::Duration;

use meshpay_base::Instant;

use crate::state::BootNonce;

/// Two monotonic clocks are assumed to drift apart by at most one part in this many.
const DRIFT_DIVISOR: i64 = 5000;
/// Two messages in a row whose delays differ by less show a stalled clock, not a slow path.
const MIN_JITTER_MS: i64 = 1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Sample {
    received_ms: i64,
    /// The receiver's clock minus the sender's uptime.
    offset_ms: i64,
}

impl Sample {
    fn new(now: Instant, uptime: Duration) -> Self {
        let received_ms = (now.0 / 1000).cast_signed();
        Self { received_ms, offset_ms: received_ms - uptime.as_millis() as i64 }
    }

    fn get_uptime_ms(&self) -> i64 {
        self.received_ms - self.offset_ms
    }
}

/// The samples of one boot of one peer.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct TransitEstimator {
    nonce: BootNonce,
    fastest: Sample,
    last: Sample,
}

impl TransitEstimator {
    pub fn new(nonce: BootNonce, now: Instant, uptime: Duration) -> Self {
        let sample = Sample::new(now, uptime);
        Self { nonce, fastest: sample, last: sample }
    }

    /// The uptime that the peer's boot `nonce` has at least `now`.
    pub fn get_min_uptime(&self, nonce: BootNonce, now: Instant) -> Duration {
        let elapsed_ms = (now.0 / 1000).cast_signed() - self.fastest.received_ms;
        let uptime_ms = self.fastest.get_uptime_ms() + elapsed_ms - elapsed_ms / DRIFT_DIVISOR;
        Duration::from_millis(if nonce == self.nonce { uptime_ms.unsigned_abs() } else { 0 })
    }

    /// The delay of a message that arrives `now`, and that the boot `nonce` sent at its `uptime`.
    pub fn estimate_delay(&mut self, nonce: BootNonce, now: Instant, uptime: Duration) -> Duration {
        let sample = Sample::new(now, uptime);
        let drift_ms = (sample.received_ms - self.fastest.received_ms) / DRIFT_DIVISOR;
        let delay_ms = sample.offset_ms - self.fastest.offset_ms - drift_ms;
        let is_constant = (sample.offset_ms - self.last.offset_ms).abs() < MIN_JITTER_MS
            && sample.get_uptime_ms() != self.last.get_uptime_ms();
        if nonce != self.nonce || delay_ms <= 0 || is_constant {
            *self = Self::new(nonce, now, uptime);
            return Duration::ZERO;
        }
        self.last = sample;
        Duration::from_millis(delay_ms.unsigned_abs())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NONCE: BootNonce = BootNonce([1; 8]);

    /// The estimates, in seconds, for messages of (uptime when sent, receiver's clock).
    fn estimate_delays(messages_s: &[(u64, u64)]) -> Vec<u64> {
        let mut estimator = TransitEstimator::new(NONCE, Instant(0), Duration::ZERO);
        let estimate = |&(uptime_s, now_s): &(u64, u64)| {
            let now = Instant(0) + Duration::from_secs(now_s);
            let delay = estimator.estimate_delay(NONCE, now, Duration::from_secs(uptime_s));
            delay.as_secs_f64().round() as u64
        };
        messages_s.iter().map(estimate).collect()
    }

    #[test]
    fn carried_message_shows_its_delay() {
        assert_eq!(estimate_delays(&[(10, 310), (400, 520), (600, 600)]), [300, 120, 0]);
    }

    #[test]
    fn drift_of_ten_days_is_no_delay() {
        // The sender's clock runs 100 parts in a million slow.
        assert_eq!(estimate_delays(&[(864_000 - 86, 864_000)]), [0]);
    }

    #[test]
    fn stalled_clock_of_the_sender_delays_one_message() {
        assert_eq!(estimate_delays(&[(10, 1010), (12, 1012), (50, 1050)]), [1000, 0, 0]);
    }
}
