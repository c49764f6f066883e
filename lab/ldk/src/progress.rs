//! Progress lines of a long simulation. Two simulations may share standard error, so it has no bar.

use std::time::{Duration, Instant};

use meshpay_scenario::{SECOND_US, Scenario};

const LOG_INTERVAL: Duration = Duration::from_secs(30);

pub struct ProgressLog {
    system_name: &'static str,
    duration_s: u64,
    logged_at: Instant,
}

impl ProgressLog {
    pub fn new(system_name: &'static str, scenario: &Scenario) -> Self {
        let duration_s = scenario.settings.duration_us / SECOND_US;
        Self { system_name, duration_s, logged_at: Instant::now() }
    }

    /// Prints the simulated `time_us`, at most once per [`LOG_INTERVAL`] of real time.
    pub fn log_time(&mut self, time_us: i64) {
        if self.logged_at.elapsed() >= LOG_INTERVAL {
            self.logged_at = Instant::now();
            let time_s = time_us / SECOND_US.cast_signed();
            eprintln!("{}: {time_s}/{} s", self.system_name, self.duration_s);
        }
    }
}
