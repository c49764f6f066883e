//! The timers of a search, which follow from the payment's timeout.

use std::time::Duration;

/// A payment with at most this timeout has somebody waiting for the answer.
pub const MAX_INTERACTIVE_TIMEOUT: Duration = Duration::from_secs(60);
/// When an interactive payment fails if no attempt has been accepted.
const INTERACTIVE_GIVE_UP_DELAY: Duration = Duration::from_secs(14);

#[derive(Clone, Copy)]
pub struct Schedule {
    pub is_interactive: bool,
    /// From the start until the search gives up.
    pub give_up_delay: Duration,
    /// The least wait for an attempt before the next one starts beside it.
    pub hedge_delay: Duration,
    /// The least time for which a failed hop is excluded.
    pub retry_delay: Duration,
    /// The wait for the answers to the first round of queries.
    pub query_delay: Duration,
    /// How long a search without any usable route waits for balances or tables to change.
    pub idle_timeout: Duration,
    pub max_parallel_count: usize,
}

impl Schedule {
    pub fn from_timeout(timeout: Duration, is_partitioned: bool) -> Self {
        if timeout <= MAX_INTERACTIVE_TIMEOUT {
            return Self {
                is_interactive: true,
                give_up_delay: timeout.min(INTERACTIVE_GIVE_UP_DELAY),
                hedge_delay: Duration::from_millis(700),
                retry_delay: Duration::from_millis(700),
                query_delay: Duration::from_millis(600),
                idle_timeout: Duration::from_secs(5),
                max_parallel_count: 4,
            };
        }
        Self {
            is_interactive: false,
            give_up_delay: timeout,
            hedge_delay: if is_partitioned { timeout / 16 } else { Duration::from_secs(6) },
            retry_delay: if is_partitioned {
                timeout / 50
            } else {
                (timeout / 100).min(Duration::from_secs(10))
            },
            query_delay: (timeout / 100).min(Duration::from_secs(5)),
            idle_timeout: timeout / 2,
            max_parallel_count: 3,
        }
    }

    /// The delay before an attempt starts beside `open_attempt_count` others.
    pub fn get_hedge_delay(&self, open_attempt_count: usize) -> Duration {
        let exponent = if self.is_interactive { 1 } else { 2 };
        self.hedge_delay * (open_attempt_count as u32).pow(exponent)
    }
}
