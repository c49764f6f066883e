//! The ledger's clock. It never runs faster than the monotonic clock, so a step of the system clock
//! cannot end a dispute. It never goes back either: while it is ahead of the system clock, as after
//! a correction, it runs at half speed.

#![expect(clippy::disallowed_methods, reason = "the server gives the rules their time")]

use std::time::{Duration, Instant, SystemTime};

use meshpay_base::Timestamp;

fn read_system_duration() -> Duration {
    SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default()
}

pub(super) fn read_system_time() -> Timestamp {
    Timestamp(read_system_duration().as_secs())
}

pub(super) struct Clock {
    /// Since the Unix epoch.
    time: Duration,
    read_at: Instant,
    /// What [`skip_to`](Self::skip_to) has added.
    skipped: Duration,
}

impl Clock {
    /// Starts at the later of `stored` and the system clock.
    pub fn start(stored: Timestamp) -> Self {
        let time = read_system_duration().max(Duration::from_secs(stored.0));
        Self { time, read_at: Instant::now(), skipped: Duration::ZERO }
    }

    pub fn read_time(&mut self) -> Timestamp {
        let previous = std::mem::replace(&mut self.read_at, Instant::now());
        self.advance(self.read_at - previous, read_system_duration())
    }

    fn advance(&mut self, elapsed: Duration, system_time: Duration) -> Timestamp {
        let [min, max] = [elapsed / 2, elapsed].map(|step| self.time.saturating_add(step));
        // The margin keeps the jitter between the two clocks from adding up.
        let target =
            system_time.saturating_add(self.skipped).saturating_add(Duration::from_millis(100));
        self.time = target.clamp(min, max);
        Timestamp(self.time.as_secs())
    }

    /// A test control: jumps forward to `time`, and runs on at full speed.
    pub fn skip_to(&mut self, time: Timestamp) {
        let step = Duration::from_secs(time.0).saturating_sub(self.time);
        (self.time, self.skipped) = (self.time + step, self.skipped.saturating_add(step));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clock_returns_to_a_corrected_system_clock_and_follows_no_step() {
        let hours = |count: u64| Duration::from_secs(count * 3600);
        let mut clock =
            Clock { time: hours(102), read_at: Instant::now(), skipped: Duration::ZERO };
        let times =
            [102, 104, 106, 5000].map(|system| clock.advance(hours(2), hours(system)).0 / 3600);
        assert_eq!(times, [103, 104, 106, 108]);
    }
}
