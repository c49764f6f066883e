//! The ledger's clock. It never runs faster than the boot-time clock, so a step of the system clock
//! cannot end a dispute. It never goes back either: while it is ahead of the system clock, as after
//! a correction, it runs at half speed. The one step that it follows is the setting of a system clock
//! that was unset at the start.

use std::time::Duration;

use meshpay_base::Timestamp;
use meshpay_ledger::LedgerTime;

use super::ServerError;
use meshpay_ledger::limits::MAX_CLOCK_JUMP;
use meshpay_platform::system_clock::{get_boot_time, get_system_time};

/// A system clock that starts this far before the stored time counts as unset.
const MIN_UNSET_LAG: Duration = Duration::from_secs(24 * 60 * 60);

/// How far the ledger's time may be behind the system clock and still count as exact.
const MAX_EXACT_LAG: Duration = Duration::from_secs(60 * 60);

pub(super) fn read_system_time() -> Timestamp {
    Timestamp(get_system_time().as_secs())
}

/// Two replicas' clocks agree if they differ by no more than this.
pub(super) const MAX_REPLICA_SKEW: Duration = Duration::from_secs(5);

/// What limits the step at the start of a [`Clock`].
#[derive(Clone, Copy)]
pub(super) struct ClockOptions {
    /// Whether the system clock may be more than [`MAX_CLOCK_JUMP`] ahead of the stored time.
    pub accepts_jump: bool,
    /// The latest time that the system clocks of a majority of the voters have reached. Absent for a single replica.
    pub majority_time: Option<Timestamp>,
}

pub(super) struct Clock {
    /// Since the Unix epoch.
    time: Duration,
    /// The boot time of the last reading.
    read_at: Duration,
    /// What [`skip_to`](Self::skip_to) has added.
    skipped: Duration,
    /// The part of the step to the system clock that [`ClockOptions::majority_time`] has prevented at the start.
    majority_lag: Duration,
    /// Whether the system clock was unset at the start, and has not reached `time` since.
    is_system_clock_unset: bool,
    options: ClockOptions,
    /// The sum of the steps to the system clock, in this run and all earlier ones.
    step_total_s: u64,
}

impl Clock {
    /// Starts at the later of `stored` and the system clock, and adds that step to `step_total_s`. The step ends
    /// at the time that the majority of the replicas' clocks has reached. Rule R7b.
    pub fn start(
        stored: Timestamp,
        step_total_s: u64,
        options: ClockOptions,
    ) -> Result<Self, ServerError> {
        let system_time = get_system_time();
        let system = Timestamp(system_time.as_secs());
        check_jump(stored, system, options.accepts_jump)?;
        let limit = options.majority_time.filter(|time| system - *time > MAX_REPLICA_SKEW);
        let target = limit.map_or(system_time, |time| Duration::from_secs(time.0));
        let time = target.max(Duration::from_secs(stored.0));
        Ok(Self {
            time,
            majority_lag: system_time.saturating_sub(time),
            read_at: get_boot_time(),
            skipped: Duration::ZERO,
            is_system_clock_unset: stored - system > MIN_UNSET_LAG,
            options,
            step_total_s: step_total_s.saturating_add(target.as_secs().saturating_sub(stored.0)),
        })
    }

    /// Whether the unset system clock of one of several replicas has been set. The step to it needs a new
    /// [`ClockOptions::majority_time`].
    pub fn needs_majority_time(&mut self) -> bool {
        self.options.majority_time.is_some() && self.is_newly_set()
    }

    fn is_newly_set(&mut self) -> bool {
        self.is_system_clock_unset && read_system_time() >= self.read_time()
    }

    /// Repeats the start once a single replica's unset system clock is set. Fails if the system clock is more than
    /// [`MAX_CLOCK_JUMP`] ahead, apart from the lead that the start has accepted: only the operator can tell which of
    /// the two is wrong.
    pub fn check_system_clock(&mut self) -> Result<(), ServerError> {
        if self.options.majority_time.is_none() && self.is_newly_set() {
            *self = Self::start(self.read_time(), self.step_total_s, self.options)?;
            return Ok(());
        }
        check_jump(self.read_time() + self.majority_lag, read_system_time(), false)
    }

    /// Whether the true time may be far after the last reading.
    fn is_lower_bound(&self) -> bool {
        self.is_system_clock_unset || get_system_time().saturating_sub(self.time) > MAX_EXACT_LAG
    }

    /// Reads the time of a log entry.
    pub fn read_ledger_time(&mut self) -> LedgerTime {
        let now = self.read_time();
        LedgerTime { now, step_total_s: self.step_total_s, is_lower_bound: self.is_lower_bound() }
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

fn check_jump(stored: Timestamp, system: Timestamp, accepts_jump: bool) -> Result<(), ServerError> {
    if system - stored > MAX_CLOCK_JUMP && !accepts_jump {
        return Err(ServerError::ClockJump { stored, system });
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clock_returns_to_a_corrected_system_clock_and_follows_no_step() {
        let hours = |count: u64| Duration::from_secs(count * 3600);
        let options = ClockOptions { accepts_jump: true, majority_time: None };
        let mut clock =
            Clock { time: hours(102), ..Clock::start(Timestamp(0), 0, options).unwrap() };
        let times =
            [102, 104, 106, 5000].map(|system| clock.advance(hours(2), hours(system)).0 / 3600);
        assert_eq!(times, [103, 104, 106, 108]);
    }
}
