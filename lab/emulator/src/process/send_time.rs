//! When a node sent a packet, by the emulator's clock.
//!
//! The model starts a frame at that time, so the way to the emulator overlaps the link's latency instead of
//! adding to it (`journal/decisions/emulator-send-times.md`).

use std::time::Duration;

use meshpay_base::Instant;

/// A sample counts for one to two such periods, so that the estimate follows clocks that drift apart.
const PERIOD_US: u64 = 5_000_000;
/// Bounds the error after a node's clock has stood still, as in a paused virtual machine.
const MAX_DELAY: Duration = Duration::from_millis(100);

/// Relates the clock of one session to the emulator's. It takes the fastest recent packet to have had no
/// delay, so no estimate precedes the true time while both clocks run at the same rate.
#[derive(Default)]
pub(super) struct SendTimeEstimator {
    period_index: u64,
    /// The least difference between a packet's arrival and its `sent_us`, in this period and the one before.
    min_offsets_us: [Option<i128>; 2],
    last_estimate: Instant,
}

impl SendTimeEstimator {
    /// Returns the send time of a packet that arrives at `now`. The results never decrease.
    pub fn estimate_send_time(&mut self, now: Instant, sent_us: u64) -> Instant {
        let period_index = now.0 / PERIOD_US;
        match period_index - std::mem::replace(&mut self.period_index, period_index) {
            0 => {}
            1 => self.min_offsets_us = [None, self.min_offsets_us[0]],
            _ => self.min_offsets_us = [None; 2],
        }
        let offset_us = i128::from(now.0) - i128::from(sent_us);
        self.min_offsets_us[0] = Some(self.min_offsets_us[0].unwrap_or(offset_us).min(offset_us));
        let min_offset_us = self.min_offsets_us.into_iter().flatten().fold(offset_us, i128::min);
        let delay_us = (offset_us - min_offset_us).min(MAX_DELAY.as_micros() as i128) as u64;
        self.last_estimate = self.last_estimate.max(Instant(now.0.saturating_sub(delay_us)));
        self.last_estimate
    }
}
