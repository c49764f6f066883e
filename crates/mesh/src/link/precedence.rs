//! Gives a late exchange between two neighbors the radio (`journal/bugs/exchange-on-a-shared-radio.md`).
//!
//! The pauses of the [pacer](super::pacer) keep a contended radio full, so the link of an exchange gets one frame in
//! each turn of all links. A node whose direct messages have waited too long therefore *pauses* every link of that
//! radio, and asks each neighbor that sends on one to do the same.

use std::time::Duration;

use meshpay_base::{Instant, Rate, TokenBucket};

/// The milliseconds for which a link's direct messages may wait for other links.
const WAIT_RATE: Rate = Rate::per_second(250, 1500);
/// The length of a pause, in turns of all links. Each end of a link sends one frame in it, so those frames take an
/// eighth of the radio.
const TURNS_PER_PAUSE: u32 = 16;
const MIN_PAUSE: Duration = Duration::from_secs(2);
const MAX_PAUSE: Duration = Duration::from_secs(8);

/// How long the direct messages of one link have waited for other links.
#[derive(Debug, Default)]
pub(super) struct ExchangeWait {
    bucket: TokenBucket,
    drained_at: Instant,
}

impl ExchangeWait {
    /// Records that a frame has waited `delay`, and with `is_direct` has held up a direct message. Returns whether
    /// the exchange is late.
    pub fn add_sample(&mut self, now: Instant, delay: Duration, is_direct: bool) -> bool {
        // The waits of the frames in the driver's queue overlap.
        let delay = delay.min(now - std::mem::replace(&mut self.drained_at, now));
        is_direct
            && !delay.is_zero()
            && !self.bucket.try_consume(
                now,
                WAIT_RATE,
                delay.min(MIN_PAUSE / 4).as_millis() as usize,
            )
    }
}

/// A period in which a link sends, besides exchanges and counter payments, one frame per `duration`.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Pause {
    end: Instant,
    duration: Duration,
}

impl Pause {
    /// Starts the pause that a neighbor has requested. `duration` is its own claim.
    pub fn from_request(now: Instant, duration: Duration) -> Self {
        let duration = duration.min(MAX_PAUSE);
        Self { end: now + duration, duration }
    }

    /// Starts the pause of a radio on which one frame of each link takes `turn_duration`.
    pub fn for_radio(now: Instant, turn_duration: Duration) -> Self {
        Self::from_request(now, (TURNS_PER_PAUSE * turn_duration).max(MIN_PAUSE))
    }

    pub fn get_duration(self) -> Duration {
        self.duration
    }

    pub fn is_active(self, now: Instant) -> bool {
        now < self.end
    }

    /// Returns whether less than half of it is left.
    pub fn is_renewable(self, now: Instant) -> bool {
        self.end - now <= self.duration / 2
    }

    /// Becomes `other` if that ends later.
    pub fn extend(&mut self, other: Self) {
        if other.end > self.end {
            *self = other;
        }
    }

    /// Returns when the frame after one at `sent_at` is due, if that is after `now`.
    pub fn find_ready_time(self, now: Instant, sent_at: Instant) -> Option<Instant> {
        Some(self.end.min(sent_at + self.duration)).filter(|time| *time > now)
    }
}
