//! How long an own channel waits for countersignatures, which a new lock must wait for too.

use std::time::Duration;

use crate::PathEstimate;
use crate::units::{Delay, Tick};

/// Added to a pending channel's carry delay: its peer is often not where it was last heard.
const PENDING_DELAY: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Default)]
pub struct ChannelLoad {
    pending_since: Option<Tick>,
    /// The moving average of the periods for which the channel was pending.
    mean_pending_seconds: Option<u32>,
}

impl ChannelLoad {
    pub fn update(&mut self, now: Tick, is_pending: bool) {
        if is_pending {
            self.pending_since.get_or_insert(now);
        } else if let Some(since) = self.pending_since.take() {
            let seconds = since.get_age_seconds(now);
            self.mean_pending_seconds =
                Some(self.mean_pending_seconds.map_or(seconds, |mean| (2 * mean + seconds) / 3));
        }
    }

    /// The time until a new lock arrives, if a message takes `estimate`.
    pub fn estimate_lock_delay(self, now: Tick, estimate: PathEstimate) -> Delay {
        let pending_for = self.pending_since.map(|since| since.get_age(now));
        let mut delay = match (estimate, pending_for) {
            (PathEstimate::Carried { delay }, _) => delay,
            (PathEstimate::Unknown, Some(age))
                if age > PENDING_DELAY && crate::knob("AGE", 0) > 0 =>
            {
                Duration::ZERO
            }
            _ => return Delay::from_estimate(estimate),
        };
        if let Some(seconds) = self.mean_pending_seconds.filter(|_| crate::knob("MEASURED", 0) > 0)
        {
            delay = (delay + Duration::from_secs(seconds.into()) / 2) / 2;
        }
        let wait = pending_for
            .map_or(Duration::ZERO, |age| delay + PENDING_DELAY + age * crate::knob("AGE", 0) / 2);
        Delay::from_estimate(PathEstimate::Carried { delay: delay + wait })
    }
}
