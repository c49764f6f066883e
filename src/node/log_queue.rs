//! Writes the log from a thread of its own, so that a pipe that nobody reads cannot stop the process.

use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, SyncSender};
use std::time::{Duration, Instant};

const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);
const FLUSH_POLL_INTERVAL: Duration = Duration::from_millis(1);

#[derive(Default)]
struct Counts {
    /// The lines that are queued or being written.
    pending: AtomicU64,
    /// The lines dropped since the last report.
    dropped: AtomicU64,
}

/// Each call of `write` queues one line, and never blocks.
#[derive(Clone)]
pub struct LogQueue {
    sender: SyncSender<Vec<u8>>,
    counts: Arc<Counts>,
}

impl LogQueue {
    /// Starts the thread that writes to standard error. Lines that find `max_line_count` others waiting
    /// are dropped and counted.
    pub fn start(max_line_count: usize) -> io::Result<Self> {
        let (sender, receiver) = mpsc::sync_channel::<Vec<u8>>(max_line_count);
        let counts = Arc::new(Counts::default());
        let queue = Self { sender, counts: counts.clone() };
        std::thread::Builder::new().name("log".into()).spawn(move || {
            for line in receiver {
                // The log has no other place in which to report a failed write.
                io::stderr().write_all(&line).ok();
                if counts.pending.load(Ordering::Acquire) == 1
                    && let line_count @ 1.. = counts.dropped.swap(0, Ordering::Relaxed)
                {
                    tracing::warn!(line_count, "dropped log lines, as standard error was not read");
                }
                counts.pending.fetch_sub(1, Ordering::Release);
            }
        })?;
        Ok(queue)
    }

    /// Waits until every queued line is written, or [`FLUSH_TIMEOUT`] has passed.
    pub fn wait_until_written(&self) {
        let deadline = Instant::now() + FLUSH_TIMEOUT;
        while self.counts.pending.load(Ordering::Acquire) > 0 && Instant::now() < deadline {
            std::thread::sleep(FLUSH_POLL_INTERVAL);
        }
    }
}

impl Write for LogQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.counts.pending.fetch_add(1, Ordering::AcqRel);
        if self.sender.try_send(line.to_vec()).is_err() {
            self.counts.dropped.fetch_add(1, Ordering::Relaxed);
            self.counts.pending.fetch_sub(1, Ordering::Release);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
