//! An alarm for systems without `timerfd`. On Apple's, `CLOCK_MONOTONIC` includes suspend.

use std::io;
use std::time::Duration;

use rustix::time::ClockId;

pub(super) const CLOCK_ID: ClockId = ClockId::Monotonic;
/// The most by which a deadline that passed in suspend is noticed late.
const POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Debug)]
pub(super) struct Alarm;

impl Alarm {
    pub fn create() -> io::Result<Self> {
        Ok(Self)
    }

    /// Completes at the boot time `deadline` or earlier.
    pub async fn wait_at_most_until(&mut self, deadline: Duration) {
        let remaining = deadline.saturating_sub(super::get_boot_time());
        tokio::time::sleep(remaining.min(POLL_INTERVAL)).await;
    }
}
