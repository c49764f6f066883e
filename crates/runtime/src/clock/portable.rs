//! An alarm for systems without `timerfd`.

use std::io;
use std::time::Duration;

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
