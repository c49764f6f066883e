//! Bounds the log lines that other devices can cause.

use std::time::Duration;

use meshpay_base::{Instant, Rate, TokenBucket};

const RATE: Rate = Rate { token_interval: Duration::from_secs(10), burst_token_count: 20 };

/// Admits a burst of lines, and then one line every 10 s.
#[derive(Debug, Default)]
pub(super) struct LogLimit {
    bucket: TokenBucket,
    suppressed_count: u64,
}

impl LogLimit {
    /// Calls `write_line` unless the limit is exceeded. Its argument is the number of lines that
    /// were suppressed since the last call, if any were.
    pub fn log(&mut self, now: Instant, write_line: impl FnOnce(Option<u64>)) {
        if self.bucket.try_consume(now, RATE, 1) {
            write_line(Some(std::mem::take(&mut self.suppressed_count)).filter(|&it| it > 0));
        } else {
            self.suppressed_count += 1;
        }
    }
}
