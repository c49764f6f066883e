//! The ledger's clock. It follows the *reference*: the system clock of a single replica, or the time that the
//! system clocks of a majority have reached. It never runs faster than the boot-time clock, and a step forward
//! during a run always counts as a downtime, so no wrong system clock ends a dispute early. It never goes back
//! either: while it is ahead of a corrected reference, it runs at half speed. Rule R7b.

mod step_limit;

use std::time::Duration;

use meshpay_base::Timestamp;
use meshpay_ledger::LedgerTime;
use meshpay_ledger::limits::{MAX_CLOCK_JUMP, MAX_IDLE_GAP};
use meshpay_platform::system_clock::{get_boot_time, get_system_time};
use tokio::sync::watch;

pub(super) use self::step_limit::StepLimit;

/// A reference that starts this far before the stored time counts as unset.
const MIN_UNSET_LAG: Duration = Duration::from_secs(24 * 60 * 60);
/// How far the ledger's time may be behind a system clock and still count as exact.
const MAX_EXACT_LAG: Duration = Duration::from_secs(60 * 60);
/// Two replicas' clocks agree if they differ by no more than this.
pub(super) const MAX_REPLICA_SKEW: Duration = Duration::from_secs(5);

pub(super) fn read_system_time() -> Timestamp {
    Timestamp(get_system_time().as_secs())
}

/// The latest time that the system clocks of a majority of the voters had reached at one boot time.
#[derive(Clone, Copy)]
pub(super) struct MajorityTime {
    time: Duration,
    read_at: Duration,
}

impl MajorityTime {
    pub fn new(time: Timestamp) -> Self {
        Self { time: Duration::from_secs(time.0), read_at: get_boot_time() }
    }
}

/// What a [`Clock`] follows.
pub(super) struct ClockOptions {
    pub step_limit: StepLimit,
    /// `None` for a single replica.
    pub majority_time: watch::Receiver<Option<MajorityTime>>,
}

/// The inputs of a [`Clock`] at one instant.
#[derive(Clone, Copy)]
struct Reading {
    boot_time: Duration,
    system_time: Duration,
    reference: Duration,
}

impl Reading {
    fn read_clocks(majority: Option<MajorityTime>) -> Self {
        let (boot_time, system_time) = (get_boot_time(), get_system_time());
        let majority_time = majority.map(|it| it.time + boot_time.saturating_sub(it.read_at));
        // The own clock has the finer resolution.
        let reference = majority_time.filter(|time| time.abs_diff(system_time) > MAX_REPLICA_SKEW);
        Self { boot_time, system_time, reference: reference.unwrap_or(system_time) }
    }
}

pub(super) struct Clock {
    /// Since the Unix epoch.
    time: Duration,
    last_reading: Reading,
    /// What [`skip_to`](Self::skip_to) has added.
    skipped: Duration,
    /// Whether the reference was unset at the start, and has not reached `time` since.
    is_reference_unset: bool,
    options: ClockOptions,
    /// The sum of the steps to the reference, in this run and all earlier ones.
    step_total_s: u64,
}

impl Clock {
    /// Starts at the later of `stored` and the reference, and adds that step to `step_total_s`.
    pub fn start(stored: Timestamp, step_total_s: u64, options: ClockOptions) -> Self {
        let reading = Reading::read_clocks(*options.majority_time.borrow());
        Self::start_at(stored, step_total_s, options, reading)
    }

    fn start_at(
        stored: Timestamp,
        step_total_s: u64,
        options: ClockOptions,
        reading: Reading,
    ) -> Self {
        let time = Duration::from_secs(stored.0);
        options.step_limit.start_term(time, reading.boot_time);
        let mut clock = Self {
            time,
            last_reading: reading,
            skipped: Duration::ZERO,
            is_reference_unset: time.saturating_sub(reading.reference) > MIN_UNSET_LAG,
            options,
            step_total_s,
        };
        clock.step_to_reference();
        clock
    }

    /// Ignores a reference beyond the [`StepLimit`]: only the operator can tell whether it is wrong, and a step
    /// is irreversible. The time is then a lower bound.
    fn step_to_reference(&mut self) {
        let reference = self.last_reading.reference;
        let step = reference.saturating_sub(self.time);
        if self.options.step_limit.admit_step(self.time, self.last_reading) {
            let step_s = reference.as_secs().saturating_sub(self.time.as_secs());
            (self.time, self.step_total_s) =
                (self.time + step, self.step_total_s.saturating_add(step_s));
        }
    }

    /// How far the time was behind the reference at the last reading.
    pub fn get_lag(&self) -> Duration {
        self.last_reading.reference.saturating_sub(self.time)
    }

    /// Whether the time has not followed a step of the reference that counts as a downtime.
    pub fn has_pending_jump(&self) -> bool {
        self.get_lag().as_secs() > MAX_IDLE_GAP.as_secs()
    }

    /// How far the time was ahead of the reference at the last reading.
    pub fn get_lead(&self) -> Duration {
        self.time.saturating_sub(self.last_reading.reference)
    }

    /// How far this replica's system clock was from the reference at the last reading.
    pub fn get_skew(&self) -> Duration {
        self.last_reading.system_time.abs_diff(self.last_reading.reference)
    }

    /// Reads the time of a log entry.
    pub fn read_ledger_time(&mut self) -> LedgerTime {
        let majority_time = *self.options.majority_time.borrow();
        self.advance_time(Reading::read_clocks(majority_time))
    }

    fn advance_time(&mut self, reading: Reading) -> LedgerTime {
        let Reading { boot_time, system_time, reference } = reading;
        let elapsed = boot_time - std::mem::replace(&mut self.last_reading, reading).boot_time;
        // No step can have caused a larger lead, so that reference is unset, and half speed would only add a lag.
        let min_step = if self.get_lead() > MAX_CLOCK_JUMP { elapsed } else { elapsed / 2 };
        let [min, max] = [min_step, elapsed].map(|step| self.time.saturating_add(step));
        // The margin keeps the jitter between the two clocks from adding up.
        let target =
            reference.saturating_add(self.skipped).saturating_add(Duration::from_millis(100));
        self.time = target.clamp(min, max);
        let is_newly_set = self.is_reference_unset && reference >= self.time;
        // A shorter step is no downtime, so a fast reference could repeat it to shorten a dispute window.
        if is_newly_set || self.has_pending_jump() {
            self.is_reference_unset = false;
            self.step_to_reference();
        }
        let is_behind = system_time.max(reference).saturating_sub(self.time) > MAX_EXACT_LAG;
        LedgerTime {
            now: Timestamp(self.time.as_secs()),
            step_total_s: self.step_total_s,
            is_lower_bound: self.is_reference_unset || is_behind,
            has_pending_jump: self.has_pending_jump(),
        }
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

    const STORED_H: u64 = 500_000;
    const MAX_JUMP_H: u64 = MAX_CLOCK_JUMP.as_secs() / 3600;

    fn create_reading(uptime_h: u64, reference_h: u64) -> Reading {
        let reference = Duration::from_hours(reference_h);
        Reading { boot_time: Duration::from_hours(uptime_h), system_time: reference, reference }
    }

    fn start_clock(reference_h: u64, accepts_jump: bool) -> Clock {
        let reading = create_reading(0, reference_h);
        start_term(&StepLimit::new_at(accepts_jump, reading), 0, reading)
    }

    /// Starts a term whose stored time is `offset_h` after [`STORED_H`].
    fn start_term(step_limit: &StepLimit, offset_h: u64, reading: Reading) -> Clock {
        let options =
            ClockOptions { step_limit: step_limit.clone(), majority_time: watch::channel(None).1 };
        Clock::start_at(Timestamp((STORED_H + offset_h) * 3600), 0, options, reading)
    }

    /// Returns the hours since the stored time, and whether they are a lower bound.
    fn read_hours(clock: &mut Clock, uptime_h: u64, reference_h: u64) -> (u64, bool) {
        let time = clock.advance_time(create_reading(uptime_h, reference_h));
        (time.now.0 / 3600 - STORED_H, time.is_lower_bound)
    }

    #[test]
    fn clock_returns_to_a_corrected_reference_at_half_speed() {
        let mut clock = start_clock(STORED_H - 2, false);
        let times = [2, 4, 6, 8].map(|it| read_hours(&mut clock, it, STORED_H - 2 + it).0);
        assert_eq!(times, [1, 2, 4, 6]);
    }

    #[test]
    fn clock_has_the_true_time_after_ten_days_whatever_its_reference_was_at_the_start() {
        for start_h in [0, STORED_H - 2, STORED_H, STORED_H + 240, 2 * STORED_H] {
            for uptime_h in [0, 1, 24 * 20] {
                let mut clock = start_clock(start_h, false);
                read_hours(&mut clock, uptime_h, start_h + uptime_h);
                let true_h = 240 + uptime_h;
                assert_eq!(read_hours(&mut clock, uptime_h, STORED_H + true_h), (true_h, false));
            }
        }
    }

    #[test]
    fn step_beyond_the_limit_needs_the_option_which_covers_one() {
        let jump_h = MAX_JUMP_H + 1;
        assert_eq!(
            read_hours(&mut start_clock(STORED_H + jump_h, false), 1, STORED_H + jump_h + 1),
            (1, true)
        );
        for start_h in [0, STORED_H + jump_h] {
            let mut clock = start_clock(start_h, true);
            assert_eq!(read_hours(&mut clock, 0, STORED_H + jump_h), (jump_h, false));
            assert_eq!(read_hours(&mut clock, 0, STORED_H + 2 * jump_h), (jump_h, true));
        }
    }

    #[test]
    fn option_covers_no_clock_that_fails_later_in_any_term() {
        for outage_h in [0, 240, 480] {
            let (true_h, wrong_h) = (STORED_H + outage_h, STORED_H + 9600);
            for (start_h, has_led) in [(0, false), (0, true), (true_h, false), (true_h, true)] {
                let step_limit = StepLimit::new_at(true, create_reading(0, start_h));
                step_limit.record_reading(create_reading(0, true_h));
                if has_led {
                    let mut clock = start_term(&step_limit, 0, create_reading(0, true_h));
                    assert_eq!(read_hours(&mut clock, 1, wrong_h), (outage_h + 1, true));
                }
                let mut clock = start_term(&step_limit, outage_h + 1, create_reading(1, wrong_h));
                assert_eq!(read_hours(&mut clock, 1, wrong_h), (outage_h + 1, true));
            }
        }
    }

    #[test]
    fn steps_of_one_process_add_up_to_at_most_the_limit() {
        for (step_h, has_elections) in [(3, false), (3, true), (13 * 24, false), (13 * 24, true)] {
            let (mut clock, mut time_h) = (start_clock(STORED_H, true), 0);
            for reference_h in (1..200).map(|index| STORED_H + index * step_h) {
                if has_elections {
                    clock = start_term(
                        &clock.options.step_limit,
                        time_h,
                        create_reading(0, reference_h),
                    );
                }
                time_h = read_hours(&mut clock, 0, reference_h).0;
            }
            assert_eq!(time_h, MAX_JUMP_H / step_h * step_h);
            assert!(clock.has_pending_jump());
        }
    }

    #[test]
    fn elections_do_not_renew_the_limit_of_a_process() {
        let limits = [(); 3].map(|()| StepLimit::new_at(false, create_reading(0, STORED_H)));
        let (step_h, mut time_h) = (13 * 24, 0);
        for limit in limits.iter().cycle().take(12) {
            let reference_h = STORED_H + time_h + step_h;
            let mut clock = start_term(limit, time_h, create_reading(0, reference_h));
            time_h = read_hours(&mut clock, 0, reference_h).0;
        }
        assert_eq!(time_h, 3 * step_h);
    }

    #[test]
    fn option_covers_no_failure_of_a_right_clock_that_the_ledger_is_ahead_of() {
        let mut clock = start_clock(STORED_H - 72, true);
        assert_eq!(read_hours(&mut clock, 0, STORED_H + 9600).0, 0);
    }

    #[test]
    #[should_panic(expected = "the ledger stays at its old time")]
    fn option_covers_the_time_of_the_majority_although_the_leaders_clock_is_fast() {
        let reference_h = STORED_H + 480;
        let system_time = Duration::from_hours(reference_h + 2);
        let reading = Reading { system_time, ..create_reading(0, reference_h) };
        let clock = start_term(&StepLimit::new_at(true, reading), 0, reading);
        assert!(!clock.has_pending_jump(), "the ledger stays at its old time");
    }

    #[test]
    fn downtimes_during_which_the_process_runs_do_not_count_toward_the_limit() {
        let step_limit = start_clock(STORED_H, false).options.step_limit;
        for uptime_h in [240, 480, 720] {
            let mut clock = start_term(
                &step_limit,
                uptime_h - 240,
                create_reading(uptime_h, STORED_H + uptime_h),
            );
            assert_eq!(read_hours(&mut clock, uptime_h, STORED_H + uptime_h), (uptime_h, false));
        }
    }

    #[test]
    fn fast_reference_gains_time_only_in_gaps_that_count_as_downtimes() {
        for step_s in [1, 59, 3600, 7199, 7200, 7201, 86_400] {
            let mut clock = start_clock(STORED_H, false);
            let (mut reading, mut previous) = (clock.last_reading, Timestamp(STORED_H * 3600));
            for _ in 0..10_000 {
                reading.boot_time += Duration::from_secs(1);
                reading.reference += Duration::from_secs(1 + step_s);
                let now = clock.advance_time(reading).now;
                let gap = now - std::mem::replace(&mut previous, now);
                assert!(gap == Duration::from_secs(1) || gap > MAX_IDLE_GAP, "{gap:?}");
            }
            let gain_s = previous.0 - STORED_H * 3600 - 10_000;
            let max_gain_s = (10_000 * step_s).min(MAX_CLOCK_JUMP.as_secs());
            let max_lag_s =
                MAX_IDLE_GAP.as_secs() + if 10_000 * step_s > max_gain_s { step_s } else { 0 };
            assert!(
                gain_s <= max_gain_s && max_gain_s - gain_s <= max_lag_s,
                "{gain_s} s with steps of {step_s} s"
            );
        }
    }
}
