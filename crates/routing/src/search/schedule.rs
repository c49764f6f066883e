//! The timers of a search, which follow from the payment's timeout.

use std::time::Duration;

pub use meshpay_base::MAX_INTERACTIVE_TIMEOUT;

/// When an interactive payment fails if no attempt has been accepted.
const INTERACTIVE_GIVE_UP_DELAY: Duration = Duration::from_secs(14);
/// How long the payee of an invoice is expected to wait.
pub const INTERACTIVE_DURATION: Duration = Duration::from_secs(5);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(700);
/// How long a search whose routes are too expensive or too narrow waits for answers with others.
pub const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
/// A payment with a longer timeout can outlast the sleep of its payee.
const MIN_DEFERRED_TIMEOUT: Duration = Duration::from_secs(300);
/// A search's replan interval is at least this share of its age, up to the limit.
const AGE_PER_REPLAN_INTERVAL: u32 = 32;
const MAX_REPLAN_INTERVAL: Duration = Duration::from_secs(180);

#[derive(Clone, Copy)]
pub struct Schedule {
    pub is_interactive: bool,
    /// Whether the payee and the payer may sleep before the accept. No probe can confirm a route then,
    /// and a lock that gets no answer is probably waiting for the payee.
    pub is_deferred: bool,
    /// From the start until the search gives up.
    pub give_up_delay: Duration,
    /// The least wait for an attempt before the next one starts beside it.
    pub hedge_delay: Duration,
    /// The least time for which a failed hop is excluded.
    pub retry_delay: Duration,
    /// How often a search without a usable route looks again, since nodes move.
    pub replan_interval: Duration,
    /// The wait for the answers to the first round of queries.
    pub query_delay: Duration,
    /// How long a search without any usable route waits for balances or tables to change.
    pub idle_timeout: Duration,
    pub max_parallel_count: usize,
}

impl Schedule {
    /// The schedule that applies `elapsed` after the start. An invoice with a distant deadline is
    /// interactive at first, and is then treated like a payment to an address.
    pub fn new(timeout: Duration, elapsed: Duration, is_invoice: bool) -> Self {
        let is_short = timeout <= MAX_INTERACTIVE_TIMEOUT;
        if is_invoice && (is_short || elapsed < INTERACTIVE_DURATION) {
            return Self {
                is_interactive: true,
                is_deferred: false,
                give_up_delay: if is_short {
                    timeout.min(INTERACTIVE_GIVE_UP_DELAY)
                } else {
                    timeout
                },
                hedge_delay: MIN_RETRY_DELAY,
                retry_delay: MIN_RETRY_DELAY,
                replan_interval: Duration::from_millis(400),
                query_delay: MIN_RETRY_DELAY,
                idle_timeout: INTERACTIVE_DURATION,
                max_parallel_count: 4,
            };
        }
        Self {
            is_interactive: false,
            is_deferred: false,
            give_up_delay: timeout,
            hedge_delay: (timeout / 20).clamp(MIN_RETRY_DELAY, Duration::from_secs(6)),
            retry_delay: (timeout / 100).clamp(MIN_RETRY_DELAY, Duration::from_secs(10)),
            replan_interval: (timeout / 50).clamp(MIN_RETRY_DELAY, Duration::from_secs(30)),
            query_delay: (timeout / 100).clamp(MIN_RETRY_DELAY, Duration::from_secs(5)),
            idle_timeout: timeout / 2,
            max_parallel_count: 3,
        }
    }

    /// This schedule in a town where most phones sleep.
    pub fn adapt_to_sleep(self) -> Self {
        let timeout = self.give_up_delay;
        if self.is_interactive || timeout < MIN_DEFERRED_TIMEOUT {
            return self;
        }
        Self {
            is_deferred: true,
            hedge_delay: timeout / 8,
            retry_delay: Duration::from_secs(2),
            query_delay: Duration::from_secs(2),
            idle_timeout: timeout,
            ..self
        }
    }

    /// This schedule for a search that has run for `age`. A payment may wait all night for its payee or for
    /// funds, and what has not changed for hours seldom changes within seconds.
    pub fn adapt_to_age(self, age: Duration) -> Self {
        let interval = (age / AGE_PER_REPLAN_INTERVAL).min(MAX_REPLAN_INTERVAL);
        Self {
            replan_interval: self.replan_interval.max(interval),
            // A hop that fails repeatedly is excluded for 16 times this delay.
            retry_delay: self.retry_delay.max(interval / 16),
            ..self
        }
    }

    /// The schedule of a quote. A client waits for it, but it may take all of `timeout` on slow links.
    pub fn for_quote(timeout: Duration) -> Self {
        Self {
            give_up_delay: timeout,
            idle_timeout: INTERACTIVE_DURATION.max(timeout / 3),
            ..Self::new(INTERACTIVE_GIVE_UP_DELAY, Duration::ZERO, true)
        }
    }

    /// How long a search waits for a silent route or reservation before it closes another reservation.
    pub fn get_stall_delay(&self) -> Duration {
        (self.give_up_delay / 4).min(ANSWER_TIMEOUT)
    }

    /// The delay before an attempt starts beside `open_attempt_count` others.
    pub fn get_hedge_delay(&self, open_attempt_count: usize) -> Duration {
        self.hedge_delay * if self.is_interactive { 1 } else { open_attempt_count.pow(2) as u32 }
    }
}
