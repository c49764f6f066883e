//! The operating system's clocks, in the node's units.

use std::sync::atomic::{AtomicI64, Ordering};
use std::time::{Duration, SystemTime};

use meshpay_base::{Instant, Now, Timestamp};

/// A monotonic clock that starts at 0, and the wall clock with an offset.
#[derive(Debug)]
pub(crate) struct Clock {
    origin: tokio::time::Instant,
    /// Added to the system's wall clock.
    offset_s: AtomicI64,
}

impl Clock {
    /// Starts the monotonic clock.
    pub fn start() -> Self {
        Self { origin: tokio::time::Instant::now(), offset_s: AtomicI64::new(0) }
    }

    /// Sets the seconds that are added to the system's wall clock.
    pub fn set_offset(&self, offset_s: i64) {
        self.offset_s.store(offset_s, Ordering::Relaxed);
    }

    /// Reads the monotonic clock.
    pub fn get_instant(&self) -> Instant {
        Instant(0) + self.origin.elapsed()
    }

    /// Reads both clocks.
    pub fn get_now(&self) -> Now {
        let offset_s = self.offset_s.load(Ordering::Relaxed);
        let wall = Timestamp(get_system_time().as_secs().saturating_add_signed(offset_s));
        Now { monotonic: self.get_instant(), wall }
    }

    /// Completes at `deadline`, or never if it is `None`.
    pub async fn sleep_until(&self, deadline: Option<Instant>) {
        match deadline.and_then(|deadline| self.origin.checked_add(deadline - Instant(0))) {
            Some(deadline) => tokio::time::sleep_until(deadline).await,
            None => std::future::pending().await,
        }
    }
}

/// Returns the system's time since the Unix epoch, or zero if its clock is set earlier.
pub(crate) fn get_system_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}
