//! A downtime or a restore of the ledger postpones the dispute windows and claim expiries that were running (L2).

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
        if now - self.time > MAX_IDLE_GAP && !self.channels.is_empty() {
            self.downtimes.insert(self.time, now);
            self.mark_dirty(RecordKey::Downtime(self.time));
        }
    }

    /// As [`Self::record_downtime`], for records that may lack the requests since the ledger's time.
    /// The nodes get a whole dispute window to repeat them.
    pub(crate) fn resume_after_loss(&mut self, now: Timestamp) {
        let start = self.time;
        self.downtimes.insert(start, now.max(start));
        self.lost_periods.insert(start);
        self.mark_dirty(RecordKey::Downtime(start));
        self.mark_dirty(RecordKey::LostPeriod(start));
        self.advance_time(now);
    }

    /// When `deadline`, the end of a dispute window, takes effect. Each downtime that began before it adds its
    /// length, up to a dispute window after its end; a lost period moves it to that limit. The result is
    /// monotonic in `deadline`, so timers keep their order.
    pub(crate) fn postpone_deadline(&self, deadline: Timestamp) -> Timestamp {
        self.apply_downtimes(deadline, DISPUTE_WINDOW).0
    }

    /// As [`postpone_deadline`](Self::postpone_deadline), for the end of a claim period. A downtime leaves it up
    /// to that period, since M4 and V14 need three syncs in sequence. It depends on no channel, so all hops of
    /// a payment expire together.
    pub(crate) fn postpone_expiry(&self, expiry: Timestamp) -> Timestamp {
        self.apply_downtimes(expiry, CLAIM_PERIOD).0
    }

    /// When `deadline`, the end of a `period`, takes effect, and the start of the first lost period in which
    /// it may already have taken effect.
    pub(crate) fn apply_downtimes(
        &self,
        mut deadline: Timestamp,
        period: Duration,
    ) -> (Timestamp, Option<Timestamp>) {
        let mut loss_start = None;
        for (&start, &end) in &self.downtimes {
            let is_lost = self.lost_periods.contains(&start);
            let limit = end + if is_lost { DISPUTE_WINDOW } else { period };
            if deadline <= start || limit <= deadline {
                continue;
            }
            if is_lost {
                loss_start = loss_start.or((deadline <= end).then_some(start));
                deadline = limit;
            } else {
                deadline = limit.min(deadline + (end - start));
            }
        }
        (deadline, loss_start)
    }
}
