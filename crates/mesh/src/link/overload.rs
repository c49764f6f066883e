//! Detects that a link shares a radio, at either end, with far more traffic than that can carry.
//!
//! A radio serves its links in turn, whatever their frames hold. With hundreds of busy links, a frame
//! waits for seconds, and the pauses of the [pacer](super::pacer) are too short to reduce that.

use std::time::Duration;

use meshpay_base::Instant;

/// A frame that waits this long for other links indicates an overload.
pub(super) const OVERLOAD_DELAY: Duration = Duration::from_millis(300);
/// A frame that waits less than this ends one.
const IDLE_DELAY: Duration = Duration::from_millis(25);
/// The pause between two frames, as a multiple of the overload's delay.
const PAUSE_FACTOR: u32 = 8;
const MAX_PAUSE: Duration = Duration::from_secs(16);
/// The same after one long wait, which may also be a stall of this node.
const FIRST_PAUSE_FACTOR: u32 = 4;
const MAX_FIRST_PAUSE: Duration = Duration::from_secs(4);
/// Bounds the effect of one frame that waited while the node was suspended.
const MAX_DELAY_SAMPLE: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub(super) struct OverloadDetector {
    /// The wait of the last frame, if it exceeded [`OVERLOAD_DELAY`], and otherwise zero.
    last_delay: Duration,
    /// When the first of the consecutive long waits ended.
    first_delay_end: Option<Instant>,
    /// The longest recent wait during an overload, and otherwise zero.
    peak_delay: Duration,
    sampled_at: Instant,
}

impl OverloadDetector {
    /// Records that a frame which entered the driver at `queued_at` waited `delay` for other links.
    pub fn add_sample(&mut self, now: Instant, queued_at: Instant, delay: Duration) {
        self.sampled_at = now;
        if delay > OVERLOAD_DELAY {
            self.last_delay = delay.min(MAX_DELAY_SAMPLE);
            // Two waits must not overlap, since one stall of this node delays every queued frame.
            if *self.first_delay_end.get_or_insert(now) <= queued_at {
                self.peak_delay = self.peak_delay.max(self.last_delay);
            }
            return;
        }
        self.last_delay = Duration::ZERO;
        self.peak_delay = self.peak_delay * 3 / 4;
        if delay < IDLE_DELAY || self.peak_delay < OVERLOAD_DELAY / 2 {
            self.peak_delay = Duration::ZERO;
            self.first_delay_end = None;
        }
    }

    /// Returns the least time between two frames that can wait.
    pub fn get_pause(&self) -> Duration {
        let first_pause = (FIRST_PAUSE_FACTOR * self.last_delay).min(MAX_FIRST_PAUSE);
        (PAUSE_FACTOR * self.peak_delay).clamp(first_pause, MAX_PAUSE)
    }

    /// Returns whether a frame has shown an overload within the last pause.
    pub fn is_overloaded(&self, now: Instant) -> bool {
        !self.peak_delay.is_zero() && now < self.sampled_at + self.get_pause()
    }

    /// Returns how much longer than usual the neighbor's answer may take: it waits for the same radio,
    /// possibly behind another frame.
    pub fn get_answer_delay(&self) -> Duration {
        2 * self.last_delay
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn only_consecutive_long_waits_are_an_overload() {
        let (mut detector, start) = (OverloadDetector::default(), Instant(0));
        (0..4).for_each(|_| detector.add_sample(start + SECOND, start, SECOND));
        assert!(!detector.is_overloaded(start + SECOND), "one stall of the node");
        detector.add_sample(start + 2 * SECOND, start + SECOND, SECOND);
        assert!(detector.is_overloaded(start + 9 * SECOND));
        assert!(!detector.is_overloaded(start + 10 * SECOND));
        detector.add_sample(start + 3 * SECOND, start + 3 * SECOND, Duration::ZERO);
        assert_eq!(detector.get_pause(), Duration::ZERO);
    }
}
