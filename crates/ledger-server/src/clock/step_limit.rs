//! Which steps forward the ledger's time may take. One process has one limit for all of its terms. Rule R7c.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use meshpay_ledger::limits::MAX_CLOCK_JUMP;

use super::{MAX_EXACT_LAG, MIN_UNSET_LAG, Reading};

/// A time that advances with the boot-time clock, and so takes no step.
#[derive(Clone, Copy)]
struct SteadyTime {
    time: Duration,
    boot_time: Duration,
}

impl SteadyTime {
    fn get_time(self, boot_time: Duration) -> Duration {
        (self.time + boot_time).saturating_sub(self.boot_time)
    }
}

struct State {
    accepts_jump: bool,
    /// The system clock at the start of the process.
    start_clock: SteadyTime,
    /// The system clock after its first step forward of over [`MIN_UNSET_LAG`].
    first_set_clock: Option<SteadyTime>,
    /// The ledger's time at the first term of this process, or after the last accepted jump.
    baseline: Option<SteadyTime>,
}

#[derive(Clone)]
pub(crate) struct StepLimit(Arc<Mutex<State>>);

impl StepLimit {
    /// Call it at the start of the process: `accepts_jump` confirms only the system clock of that instant.
    pub fn new(accepts_jump: bool) -> Self {
        Self::new_at(accepts_jump, Reading::read_clocks(None))
    }

    pub(super) fn new_at(accepts_jump: bool, reading: Reading) -> Self {
        let start_clock = SteadyTime { time: reading.system_time, boot_time: reading.boot_time };
        let state = State { accepts_jump, start_clock, first_set_clock: None, baseline: None };
        Self(Arc::new(Mutex::new(state)))
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no holder of the lock panics")
    }

    /// Records the first setting of the system clock, which may happen while this replica is a follower.
    pub async fn monitor_system_clock(&self) -> std::convert::Infallible {
        loop {
            self.record_reading(Reading::read_clocks(None));
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    }

    pub(super) fn record_reading(&self, Reading { boot_time, system_time, .. }: Reading) {
        let mut state = self.lock_state();
        if system_time > state.start_clock.get_time(boot_time) + MIN_UNSET_LAG {
            state.first_set_clock.get_or_insert(SteadyTime { time: system_time, boot_time });
        }
    }

    /// Starts a term at the `stored` time. The steps of other leaders since this process's first term count too.
    pub(super) fn start_term(&self, stored: Duration, boot_time: Duration) {
        self.lock_state().baseline.get_or_insert(SteadyTime { time: stored, boot_time });
    }

    /// Whether the ledger's `time` may step to the reference of `reading`. The steps since the baseline add up to
    /// at most [`MAX_CLOCK_JUMP`], unless the operator has confirmed that reference.
    pub(super) fn admit_step(&self, time: Duration, reading: Reading) -> bool {
        self.record_reading(reading);
        let (Reading { boot_time, reference, .. }, mut state) = (reading, self.lock_state());
        let baseline = state.baseline.map_or(time, |it| it.get_time(boot_time));
        // A right clock can be up to that far behind a ledger that has followed a fast one.
        let was_unset = time > state.start_clock.get_time(boot_time) + MAX_CLOCK_JUMP;
        let confirmed = if was_unset { state.first_set_clock } else { Some(state.start_clock) };
        if reference <= time.min(baseline) + MAX_CLOCK_JUMP {
            return true;
        }
        let is_confirmed = state.accepts_jump
            && confirmed
                .is_some_and(|it| it.get_time(boot_time).abs_diff(reference) <= MAX_EXACT_LAG);
        if is_confirmed {
            state.baseline = Some(SteadyTime { time: reference, boot_time });
        }
        is_confirmed
    }
}
