//! Turns a repair that records of format 4 had begun into a recovery.

use meshpay_base::Timestamp;
use meshpay_protocol::codec::hash;
use meshpay_protocol::ledger::Epoch;

use crate::recovery::Phase;
use crate::state::LedgerState;

/// What records of format 4 say of their last restore.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct LegacyRepair {
    /// The time up to which the operator has accepted a loss.
    pub loss_time: Option<Timestamp>,
    /// When the ledger started on a copy that the operator has not accepted.
    pub copy_time: Option<Timestamp>,
}

impl LedgerState {
    /// Starts a recovery for a copy that was not accepted, or records an ended one for an accepted loss. Either
    /// holds the locks of that time, and collects the channels that have not returned.
    pub(crate) fn convert_legacy_repair(&mut self) {
        let LegacyRepair { loss_time, copy_time } = self.legacy_repair;
        let Some(time) = loss_time.max(copy_time).filter(|_| self.recoveries.is_empty()) else {
            return;
        };
        let seed = (self.revisions.run_id, time);
        self.start_recovery(Epoch(hash("epoch", &seed).truncate()), self.time);
        if copy_time.is_none() {
            let recovery = self.edit_recovery();
            recovery.phase = Phase::Ended;
            recovery.pause_time = time;
            recovery.records_time = time;
            recovery.start_time = time;
        } else if loss_time.is_some() {
            // A dismissal of the copy must not forget the earlier loss.
            self.edit_recovery().phase = Phase::Ended;
            self.start_detected_recovery(self.time);
        }
    }
}
