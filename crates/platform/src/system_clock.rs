//! The operating system's clocks.

use std::time::{Duration, SystemTime};

use rustix::time::ClockId;

#[cfg(any(target_os = "linux", target_os = "android"))]
const CLOCK_ID: ClockId = ClockId::Boottime;
/// On Apple's systems it includes suspend.
#[cfg(not(any(target_os = "linux", target_os = "android")))]
const CLOCK_ID: ClockId = ClockId::Monotonic;

/// Returns the time since the system's boot. Unlike `std::time::Instant`, it includes suspend.
pub fn get_boot_time() -> Duration {
    rustix::time::clock_gettime(CLOCK_ID).try_into().unwrap_or_default()
}

/// Returns the system's time since the Unix epoch, or zero if its clock is set earlier.
pub fn get_system_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}
