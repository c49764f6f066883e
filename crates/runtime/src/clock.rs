//! The operating system's clocks, in the node's units. Monotonic time includes time spent in
//! suspend, which `std::time::Instant` and tokio's timers leave out on Linux and Android.

use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use meshpay_base::{Instant, Now, Timestamp};
pub use meshpay_platform::system_clock::{get_boot_time, get_system_time};

#[cfg_attr(any(target_os = "linux", target_os = "android"), path = "clock/timerfd.rs")]
#[cfg_attr(not(any(target_os = "linux", target_os = "android")), path = "clock/portable.rs")]
mod platform;

/// A monotonic clock that starts at 0, and the wall clock with an offset.
#[derive(Debug)]
pub(crate) struct Clock {
    origin: Duration,
    /// Added to the system's wall clock.
    offset_s: AtomicI64,
}

impl Clock {
    /// Starts the monotonic clock.
    pub fn start() -> Self {
        Self { origin: get_boot_time(), offset_s: AtomicI64::new(0) }
    }

    /// Sets the seconds that are added to the system's wall clock.
    pub fn set_offset(&self, offset_s: i64) {
        self.offset_s.store(offset_s, Ordering::Relaxed);
    }

    /// Reads the monotonic clock.
    pub fn get_instant(&self) -> Instant {
        Instant(0) + get_boot_time().saturating_sub(self.origin)
    }

    /// Reads both clocks.
    pub fn get_now(&self) -> Now {
        let offset_s = self.offset_s.load(Ordering::Relaxed);
        let wall = Timestamp(get_system_time().as_secs().saturating_add_signed(offset_s));
        Now { monotonic: self.get_instant(), wall }
    }

    /// Creates a timer for deadlines of this clock.
    pub fn create_timer(&self) -> std::io::Result<Timer> {
        Ok(Timer { origin: self.origin, alarm: platform::Alarm::create()? })
    }
}

/// Waits for deadlines of one [`Clock`]. One that passes in suspend expires at the resume.
#[derive(Debug)]
pub(crate) struct Timer {
    origin: Duration,
    alarm: platform::Alarm,
}

impl Timer {
    /// Completes at `deadline`, or never if it is `None`. Cancel-safe.
    pub async fn sleep_until(&mut self, deadline: Option<Instant>) {
        let Some(deadline) = deadline else { return std::future::pending().await };
        let deadline = self.origin + (deadline - Instant(0));
        while get_boot_time() < deadline {
            self.alarm.wait_at_most_until(deadline).await;
        }
    }
}
