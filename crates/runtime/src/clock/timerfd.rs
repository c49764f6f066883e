//! An alarm on `CLOCK_BOOTTIME`.

use std::io;
use std::os::fd::OwnedFd;
use std::time::Duration;

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// Deadlines are rounded up to it, so that close ones share a wake-up.
const RESOLUTION_MS: u64 = 1;

#[derive(Debug)]
pub(super) struct Alarm {
    descriptor: AsyncFd<OwnedFd>,
    /// The boot time that the descriptor is set to, until its expiry is seen.
    expiry: Option<Duration>,
}

impl Alarm {
    pub fn create() -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let descriptor = timerfd_create(TimerfdClockId::Boottime, flags)?;
        #[expect(deprecated, reason = "sound, since `OwnedFd` owns its file descriptor")]
        let descriptor = AsyncFd::with_interest(descriptor, Interest::READABLE)?;
        Ok(Self { descriptor, expiry: None })
    }

    /// Completes at the boot time `deadline` or earlier. An earlier expiry is left set, because
    /// most waits are cancelled and a spurious wake-up costs less than a system call for each.
    pub async fn wait_at_most_until(&mut self, deadline: Duration) {
        let deadline = Duration::from_millis(deadline.as_millis() as u64 + RESOLUTION_MS);
        if self.expiry.is_none_or(|expiry| deadline < expiry) {
            let it_value = Timespec::try_from(deadline).expect("the deadline fits 63 bits");
            let setting = Itimerspec { it_interval: Timespec::default(), it_value };
            timerfd_settime(&self.descriptor, TimerfdTimerFlags::ABSTIME, &setting)
                .expect("the descriptor and the deadline are valid");
            self.expiry = Some(deadline);
        }
        // Setting the descriptor resets its expiration count, so it is never read.
        self.descriptor.readable().await.expect("the runtime outlives the alarm").clear_ready();
        self.expiry = None;
    }
}
