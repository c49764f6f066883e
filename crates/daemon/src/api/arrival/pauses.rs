//! When this process last did not run. That bounds the arrival of bytes whose timestamp is lost.
//!
//! A heartbeat runs only while a connection is open. No bytes arrive on a connection before it is made,
//! so the first one's age, which the kernel knows, stands for the last heartbeat before it.

use std::convert::Infallible;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use meshpay_runtime::clock::get_system_time;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);
/// The shortest time between two heartbeats that counts as a pause.
const MIN_PAUSE: Duration = Duration::from_millis(500);
/// How long after a pause the bytes that arrived in it may still be unread.
const BACKLOG_DURATION: Duration = Duration::from_secs(1);

/// A span of the system clock without a heartbeat.
#[derive(Clone, Copy)]
pub struct Pause {
    pub start: Duration,
    pub end: Duration,
    /// Whether the system was suspended in it, or its clock was set forward.
    pub has_suspend: bool,
}

struct Heartbeat {
    system_time: Duration,
    /// Omits time in suspend.
    instant: Instant,
    last_pause: Option<Pause>,
    /// Whether no further heartbeat is due before the next connection.
    is_stopped: bool,
}

#[derive(Default)]
pub struct PauseMonitor {
    heartbeat: Mutex<Option<Heartbeat>>,
    subscription_count: AtomicUsize,
    subscribed: Notify,
}

/// Keeps the heartbeat running for one connection.
pub struct PauseSubscription(Arc<PauseMonitor>);

impl Drop for PauseSubscription {
    fn drop(&mut self) {
        self.0.subscription_count.fetch_sub(1, Ordering::Relaxed);
    }
}

impl PauseSubscription {
    /// Returns the pause whose bytes may have been unread at the system time `timestamp`.
    pub fn find_pause(&self, timestamp: Duration) -> Option<Pause> {
        self.0
            .record_heartbeat()
            .filter(|it| (it.start..it.end + BACKLOG_DURATION).contains(&timestamp))
    }
}

impl PauseMonitor {
    /// Runs the heartbeats for the connections of `listener`. They never stop on a system that does
    /// not tell a connection's age.
    pub async fn run_heartbeats(&self, listener: &TcpListener) -> Infallible {
        loop {
            self.record_heartbeat();
            if self.subscription_count.load(Ordering::Relaxed) == 0
                && let Some(step) = system::subscribe_to_steps(listener)
            {
                self.wait_while_idle(step).await;
            } else {
                tokio::time::sleep(HEARTBEAT_INTERVAL).await;
            }
        }
    }

    /// Completes at the next subscription, or after the clock's `step` if no connection has followed it.
    async fn wait_while_idle(&self, step: impl Future<Output = ()>) {
        self.lock_heartbeat().iter_mut().for_each(|heartbeat| heartbeat.is_stopped = true);
        let wait_for_backlog = async {
            step.await;
            tokio::time::sleep(BACKLOG_DURATION).await;
        };
        tokio::select! {
            biased;
            () = self.subscribed.notified() => {}
            () = wait_for_backlog => *self.lock_heartbeat() = None,
        }
    }

    /// Watches for pauses from when `stream`, which was just accepted, was made.
    pub fn subscribe(self: &Arc<Self>, stream: &TcpStream) -> PauseSubscription {
        self.subscription_count.fetch_add(1, Ordering::Relaxed);
        if let Some(heartbeat) = self.lock_heartbeat().as_mut().filter(|it| it.is_stopped) {
            // A suspend since the last heartbeat stays in the gap, because the age omits it.
            let age = system::query_connection_age(stream).unwrap_or(Duration::MAX);
            let idle_time = heartbeat.instant.elapsed().saturating_sub(age);
            heartbeat.system_time += idle_time;
            heartbeat.instant += idle_time;
            heartbeat.is_stopped = false;
            self.subscribed.notify_one();
        }
        PauseSubscription(self.clone())
    }

    fn lock_heartbeat(&self) -> MutexGuard<'_, Option<Heartbeat>> {
        self.heartbeat.lock().expect("no holder of the heartbeat panics")
    }

    /// Returns the last pause.
    fn record_heartbeat(&self) -> Option<Pause> {
        let mut heartbeat = self.lock_heartbeat();
        let (end, instant) = (get_system_time(), Instant::now());
        let last_pause = heartbeat.take().and_then(|previous| {
            let gap = end.saturating_sub(previous.system_time);
            if gap < MIN_PAUSE {
                return previous.last_pause;
            }
            let has_suspend = gap >= instant - previous.instant + MIN_PAUSE;
            // Too short a run may not have read the bytes of the pause before it.
            match previous
                .last_pause
                .filter(|it| previous.system_time < it.end + HEARTBEAT_INTERVAL)
            {
                Some(it) => Some(Pause { end, has_suspend: has_suspend || it.has_suspend, ..it }),
                None => Some(Pause { start: previous.system_time, end, has_suspend }),
            }
        });
        *heartbeat = Some(Heartbeat { system_time: end, instant, last_pause, is_stopped: false });
        last_pause
    }
}

#[cfg(any(target_os = "linux", target_os = "android"))]
mod system {
    use super::super::clock_steps::ClockSteps;
    use super::super::socket_diagnostics::is_supported;
    pub(super) use super::super::socket_diagnostics::query_connection_age;

    /// Returns a future of the next resume or clock step, if the heartbeat may stop on this system.
    pub(super) fn subscribe_to_steps(
        listener: &super::TcpListener,
    ) -> Option<impl Future<Output = ()> + use<>> {
        is_supported(listener).then(ClockSteps::subscribe)?.ok().map(ClockSteps::wait_for_step)
    }
}

#[cfg(not(any(target_os = "linux", target_os = "android")))]
mod system {
    pub(super) fn query_connection_age(_: &super::TcpStream) -> Option<super::Duration> {
        None
    }

    pub(super) fn subscribe_to_steps(_: &super::TcpListener) -> Option<std::future::Pending<()>> {
        None
    }
}
