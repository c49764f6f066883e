//! The ledger's clock. It never runs faster than the boot-time clock, so a step of the system clock
//! cannot end a dispute. It never goes back either: while it is ahead of the system clock, as after
//! a correction, it runs at half speed.

use std::time::Duration;

use meshpay_base::Timestamp;

use crate::system_clock::{get_boot_time, get_system_time};

pub(super) fn read_system_time() -> Timestamp {
    Timestamp(get_system_time().as_secs())
}

pub(super) struct Clock {
    /// Since the Unix epoch.
    time: Duration,
    /// The boot time of the last reading.
    read_at: Duration,
    /// What [`skip_to`](Self::skip_to) has added.
    skipped: Duration,
}

impl Clock {
    /// Starts at the later of `stored` and the system clock.
    pub fn start(stored: Timestamp) -> Self {
        let time = get_system_time().max(Duration::from_secs(stored.0));
        Self { time, read_at: get_boot_time(), skipped: Duration::ZERO }
    }

    pub fn read_time(&mut self) -> Timestamp {
        let previous = std::mem::replace(&mut self.read_at, get_boot_time());
        self.advance(self.read_at - previous, get_system_time())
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
            Clock { time: hours(102), read_at: get_boot_time(), skipped: Duration::ZERO };
        let times =
            [102, 104, 106, 5000].map(|system| clock.advance(hours(2), hours(system)).0 / 3600);
        assert_eq!(times, [103, 104, 106, 108]);
    }
}
