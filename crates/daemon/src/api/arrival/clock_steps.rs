//! Waits for a resume from suspend or a step of the system clock, without a periodic wake-up.

use std::io;
use std::os::fd::OwnedFd;

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// A timer that never expires, and that the kernel cancels at either event.
pub(super) struct ClockSteps(AsyncFd<OwnedFd>);

impl ClockSteps {
    pub fn subscribe() -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let descriptor = timerfd_create(TimerfdClockId::Realtime, flags)?;
        let it_value = Timespec { tv_sec: u32::MAX.into(), tv_nsec: 0 };
        let setting = Itimerspec { it_interval: Timespec::default(), it_value };
        let flags = TimerfdTimerFlags::ABSTIME | TimerfdTimerFlags::CANCEL_ON_SET;
        timerfd_settime(&descriptor, flags, &setting)?;
        #[expect(deprecated, reason = "sound, since `OwnedFd` owns its file descriptor")]
        AsyncFd::with_interest(descriptor, Interest::READABLE).map(Self)
    }

    /// Completes at the first event since [`subscribe`](Self::subscribe).
    pub async fn wait_for_step(self) {
        self.0.readable().await.ok();
    }
}
