//! A downtime or a recovery of the ledger postpones the dispute windows and claim expiries that were running (L2).

use std::time::Duration;

use meshpay_base::Timestamp;
use meshpay_protocol::limits::{CLAIM_PERIOD, DISPUTE_WINDOW};

use crate::limits::MAX_IDLE_GAP;
use crate::records::RecordKey;
use crate::state::LedgerState;

/// The first time at which a filing is too late for `claim_expiry`.
pub(crate) fn get_refund_time(claim_expiry: Timestamp) -> Timestamp {
    claim_expiry + Duration::from_secs(1)
}

impl LedgerState {
    /// Records the gap until `now` as a downtime if it exceeds [`MAX_IDLE_GAP`]. A step of the clock counts too:
    /// the windows that began before it have not had the stepped time.
    pub(crate) fn record_downtime(&mut self, now: Timestamp) {
        // A recovery is one downtime, which its end records.
        if now - self.time > MAX_IDLE_GAP && !self.channels.is_empty() && !self.is_recovering() {
            self.insert_downtime(self.time, now);
        }
    }

    pub(crate) fn insert_downtime(&mut self, start: Timestamp, end: Timestamp) {
        self.downtimes.insert(start, end);
        self.mark_dirty(RecordKey::Downtime(start));
    }

    /// When `deadline`, the end of a dispute window, takes effect. Each downtime that began before it adds its
    /// length, up to a dispute window after its end; a lost period leaves at least that window. The result is
    /// monotonic in `deadline`, so timers keep their order.
    pub(crate) fn postpone_deadline(&self, deadline: Timestamp) -> Timestamp {
        self.apply_downtimes(deadline, DISPUTE_WINDOW)
    }

    /// As [`postpone_deadline`](Self::postpone_deadline), for the end of a claim period. A downtime leaves it up
    /// to that period, since M4 and V14 need three syncs in sequence. It depends on no channel, so all hops of
    /// a payment expire together.
    pub(crate) fn postpone_expiry(&self, expiry: Timestamp) -> Timestamp {
        self.apply_downtimes(expiry, CLAIM_PERIOD)
    }

    /// When `deadline`, the end of a `period`, takes effect.
    fn apply_downtimes(&self, mut deadline: Timestamp, period: Duration) -> Timestamp {
        for (&start, &end) in &self.downtimes {
            if deadline <= start {
                break;
            }
            deadline = deadline.max((end + period).min(deadline + (end - start)));
            if self.lost_periods.contains(&start) {
                // The nodes get a whole dispute window to repeat their lost submissions and filings.
                deadline = deadline.max(end + DISPUTE_WINDOW);
            }
        }
        deadline
    }
}
