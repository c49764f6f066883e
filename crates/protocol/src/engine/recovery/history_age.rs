//! A lower bound on the age of history entries, which no wall clock can raise.

use std::time::Duration;

use meshpay_base::{Instant, Now, Timestamp};
use minicbor::{Decode, Encode};

use super::history_verifier::BootIndex;
use crate::clock::Anchor;
use crate::engine::{Engine, Services};
use crate::store::{Key, Store, StoreError, scan_records};

const PERIOD_DURATION: Duration = Duration::from_secs(300);
/// A wall clock that is further behind the ledger's time does not confirm that time.
const MAX_WALL_LAG: Duration = Duration::from_secs(24 * 60 * 60);
const SCAN_PAGE_SIZE: usize = 64;

/// Bounds the time of every entry before the next period's first. It is stored with its own first entry.
#[derive(Encode, Decode)]
struct HistoryPeriod {
    #[n(0)]
    first_sequence: u64,
    #[n(1)]
    boot: BootIndex,
    /// The period's end on the monotonic clock of `boot`, from its zero.
    #[n(2)]
    end: Duration,
    /// Present if `boot` had the ledger's time and the wall clock was at most [`MAX_WALL_LAG`] behind it.
    #[n(3)]
    ledger_end: Option<LedgerEnd>,
}

/// A period's end on the ledger's two clocks. Both must prove its age.
#[derive(Clone, Copy, Encode, Decode)]
struct LedgerEnd {
    /// The later of the ledger's time and the wall clock, which covers a view that arrived late.
    #[n(0)]
    time: Timestamp,
    /// The ledger's running time, which no correction of a clock advances.
    #[n(1)]
    running_time: Timestamp,
}

fn make_key(first_sequence: u64) -> Key {
    Key::HistoryPeriod(first_sequence.to_be_bytes())
}

impl Services {
    /// Notes the running `time` in a view that arrives `now`. If the view `is_delayed`, `time` only raises the estimate (U4).
    pub(in crate::engine) fn set_ledger_running_time(
        &mut self,
        now: Instant,
        time: Timestamp,
        is_delayed: bool,
    ) {
        let is_outdated = |anchor: Anchor| {
            if is_delayed { anchor.extrapolate(now) < time } else { anchor.time != time }
        };
        if self.ledger_running_time.is_none_or(is_outdated) {
            self.ledger_running_time = Some(Anchor { time, at: now });
            self.outbox.put(Key::LedgerRunningTime, &time);
        }
    }

    /// Starts a period with the entry `first_sequence`, unless one of this boot covers `now`.
    pub(in crate::engine) fn start_history_period(&mut self, now: Now, first_sequence: u64) {
        if self.history_period_end.is_some_and(|end| now.monotonic < end) {
            return;
        }
        let end = *self.history_period_end.insert(now.monotonic + PERIOD_DURATION);
        let max_end = self.clock.get_min_time(end).max(now.wall + PERIOD_DURATION);
        let is_confirmed = self.clock.has_exact_time()
            && self.clock.get_min_time(now.monotonic) - now.wall <= MAX_WALL_LAG;
        let period = HistoryPeriod {
            first_sequence,
            boot: self.history_verifier.get_current_boot(),
            end: end - Instant(0),
            ledger_end: self
                .ledger_running_time
                .filter(|_| is_confirmed)
                .map(|anchor| LedgerEnd { time: max_end, running_time: anchor.extrapolate(end) }),
        };
        self.outbox.put(make_key(first_sequence), &period);
    }
}

impl Engine {
    /// The number of history entries that the uptime or the ledger's time proves to have `min_age`.
    /// They are the oldest.
    pub fn count_old_entries(
        &self,
        now: Instant,
        store: &dyn Store,
        min_age: Duration,
    ) -> Result<u64, StoreError> {
        let Services { clock, history_verifier, outbox, ledger_running_time, .. } = &self.services;
        let time = outbox.get(store, Key::LedgerRunningTime)?.unwrap_or_default();
        let stored = Anchor { time, at: clock.get_boot_instant() };
        let running_time = ledger_running_time.unwrap_or(stored).extrapolate(now);
        let is_old = |period: &HistoryPeriod| {
            if period.boot == history_verifier.get_current_boot() {
                now - (Instant(0) + period.end) >= min_age
            } else {
                period.ledger_end.is_some_and(|end| {
                    (clock.get_min_time(now) - end.time).min(running_time - end.running_time)
                        >= min_age
                })
            }
        };
        let is_boot_old = now - clock.get_boot_instant() >= min_age;
        let min_count = if is_boot_old { self.services.first_history_sequence } else { 0 };
        // Only the durable entries have durable periods.
        let mut count = Self::list_history(store, None, 1)?.first().map_or(0, |it| it.sequence + 1);
        while count > min_count {
            let (start, end) = (make_key(min_count), make_key(count));
            let periods = scan_records::<HistoryPeriod>(store, start, end, SCAN_PAGE_SIZE)?;
            if periods.is_empty() {
                break;
            }
            for period in periods {
                if is_old(&period) {
                    return Ok(count);
                }
                count = period.first_sequence;
            }
        }
        Ok(min_count)
    }
}
