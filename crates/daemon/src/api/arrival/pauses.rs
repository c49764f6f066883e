//! When this process last did not run. That bounds the arrival of bytes whose timestamp is lost.

use std::convert::Infallible;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use meshpay_runtime::clock::get_system_time;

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
}

#[derive(Default)]
pub struct PauseMonitor(Mutex<Option<Heartbeat>>);

impl PauseMonitor {
    pub async fn run_heartbeats(&self) -> Infallible {
        loop {
            self.record_heartbeat();
            tokio::time::sleep(HEARTBEAT_INTERVAL).await;
        }
    }

    /// Returns the pause whose bytes may have been unread at the system time `timestamp`.
    pub fn find_pause(&self, timestamp: Duration) -> Option<Pause> {
        self.record_heartbeat()
            .filter(|it| (it.start..it.end + BACKLOG_DURATION).contains(&timestamp))
    }

    /// Returns the last pause.
    fn record_heartbeat(&self) -> Option<Pause> {
        let mut heartbeat = self.0.lock().expect("no holder of the heartbeat panics");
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
        *heartbeat = Some(Heartbeat { system_time: end, instant, last_pause });
        last_pause
    }
}
