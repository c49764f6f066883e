//! The congestion signal: queueing delays, which packets collect on their way.

use std::time::Duration;

use meshpay_base::Instant;

use crate::Priority;

/// A link or a path is congested from this queueing delay on.
pub const CONGESTED_QUEUE_DELAY: Duration = Duration::from_millis(300);
/// The mean delay from which the classes of counter payments are congested. With 150 ms, an overload of
/// counter payments started too many hedges (`journal/decisions/early-hedges.md`).
pub(crate) const CONGESTED_URGENT_DELAY: Duration = Duration::from_millis(40);
/// A measured delay falls to zero within this time.
const DECAY_TIME: Duration = Duration::from_secs(8);

/// Whether `priority` is a class of counter payments. Its packets pass those of the lower classes, and so
/// collect only the delay of these two. `Resolve` is excluded, since it also answers remote locks.
pub(crate) fn is_urgent_class(priority: Priority) -> bool {
    matches!(priority, Priority::Lock | Priority::Discovery)
}

/// A queueing delay that decays unless it is measured again.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct QueueDelay {
    delay_ms: u32,
    measured_at: Instant,
}

impl QueueDelay {
    pub fn new(now: Instant, delay: Duration) -> Self {
        Self { delay_ms: delay.min(DECAY_TIME).as_millis() as u32, measured_at: now }
    }

    pub fn get(self, now: Instant) -> Duration {
        let remaining_ms = DECAY_TIME.saturating_sub(now - self.measured_at).as_millis() as u32;
        Duration::from_millis((self.delay_ms * remaining_ms / DECAY_TIME.as_millis() as u32).into())
    }

    /// Moves the delay a quarter of the way to `sample`.
    pub fn add_sample(&mut self, now: Instant, sample: Duration) {
        *self = Self::new(now, (3 * self.get(now) + sample) / 4);
    }
}
