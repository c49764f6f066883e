//! The share of recent time in which a condition held.

use meshpay_base::Instant;

/// The time constant of the moving average.
const MEMORY_S: f32 = 900.0;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Availability {
    updated_at: Instant,
    pub is_up: bool,
    up_s: f32,
    total_s: f32,
}

impl Availability {
    /// Starts with `down_s` seconds of evidence that the condition does not hold.
    pub fn new(now: Instant, down_s: f32) -> Self {
        Self { updated_at: now, is_up: false, up_s: 0.0, total_s: down_s }
    }

    pub fn set_state(&mut self, now: Instant, is_up: bool) {
        if is_up != self.is_up {
            self.advance(now);
            self.is_up = is_up;
        }
    }

    fn advance(&mut self, now: Instant) {
        let elapsed_s = (now - self.updated_at).as_secs_f32();
        // A rational decay, unlike `exp`, gives the same result on every platform.
        let decay = MEMORY_S / (MEMORY_S + elapsed_s);
        self.up_s = (self.up_s + if self.is_up { elapsed_s } else { 0.0 }) * decay;
        self.total_s = (self.total_s + elapsed_s) * decay;
        self.updated_at = now;
    }

    /// From 0 to 1.
    pub fn get_share(mut self, now: Instant) -> f32 {
        self.advance(now);
        self.up_s / self.total_s.max(1.0)
    }
}
