//! The time of a run on one machine.

use std::time::Duration;

use meshpay_emulator::process::get_unix_us;
use meshpay_history::Time;
use serde::{Deserialize, Serialize};

/// Measures time from the start of the storm by the system clock, which also stamps the nodes'
/// history logs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Clock {
    pub storm_start_unix_us: i64,
}

impl Clock {
    pub fn get_time(self) -> Time {
        self.convert_unix_us(get_unix_us())
    }

    pub fn convert_unix_us(self, unix_us: i64) -> Time {
        Time(unix_us.saturating_sub(self.storm_start_unix_us))
    }

    /// Returns the time until `time`, or zero if it has passed.
    pub fn get_remaining(self, time: Time) -> Duration {
        Duration::from_micros(time.get_elapsed_us(self.get_time()))
    }

    pub async fn sleep_until(self, time: Time) {
        while self.get_time() < time {
            tokio::time::sleep(self.get_remaining(time)).await;
        }
    }
}
