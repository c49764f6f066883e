//! A payer's congestion window: how many of its searches may wait for a reply at once. Interactive
//! payments count toward it but never wait for it (`journal/source-control.md`).

use std::time::Duration;

use meshpay_base::Instant;

const INITIAL_SIZE: f32 = 8.0;
/// The reports of congestion within this time have one cause, and halve the window once.
const RECOVERY_PERIOD: Duration = Duration::from_secs(2);

/// Slow start, then additive increase and multiplicative decrease.
pub struct Window {
    size: f32,
    decreased_at: Option<Instant>,
}

impl Default for Window {
    fn default() -> Self {
        Self { size: INITIAL_SIZE, decreased_at: None }
    }
}

impl Window {
    pub fn get_size(&self) -> usize {
        (self.size as usize).max(crate::knob("WMIN", 16) as usize)
    }

    /// Grows the window after an accept while searches were waiting for it.
    pub fn handle_accept(&mut self, now: Instant) {
        let is_slow_start = self.decreased_at.is_none_or(|at| now - at > 16 * RECOVERY_PERIOD);
        self.size += if is_slow_start { 1.0 } else { crate::knob("WINC", 1) as f32 / self.size };
        self.size = self.size.min(crate::knob("WMAX", 100000) as f32);
    }

    pub fn handle_congestion(&mut self, now: Instant) {
        if self.decreased_at.is_none_or(|at| now - at >= RECOVERY_PERIOD) {
            (self.size, self.decreased_at) =
                ((self.size / 2.0).max(crate::knob("WMIN", 16) as f32), Some(now));
        }
    }
}
