//! The one way out when the ledger's records are old or lost (X1 to X7).
//!
//! ```text
//! serving --missing revision or statement, restore--> collecting --end-------> serving, with held items
//!                                                                 --dismiss--> serving, as if nothing was lost
//! ```

pub(crate) mod holds;
pub(crate) mod legacy;
pub(crate) mod operator;
pub(crate) mod revisions;
pub(crate) mod statements;
pub(crate) mod status;

use std::collections::BTreeSet;

use meshpay_base::Timestamp;
use meshpay_protocol::NodeKey;
use meshpay_protocol::codec::hash;
use meshpay_protocol::ledger::{Epoch, RecoveryReport, Revision};
use meshpay_protocol::limits::DISPUTE_WINDOW;
use minicbor::{Decode, Encode};

use crate::records::RecordKey;
use crate::state::LedgerState;

/// One recovery, running or past.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Encode, Decode)]
pub struct Recovery {
    #[n(0)]
    pub(crate) epoch: Epoch,
    #[n(1)]
    pub(crate) phase: Phase,
    /// The ledger's time in the records on which it started. No deadline after it has taken effect.
    #[n(2)]
    pub(crate) pause_time: Timestamp,
    /// The time of the last change that these records share with the lost ones, or 0 if there is none.
    #[n(6)]
    pub(crate) records_time: Timestamp,
    #[n(3)]
    pub(crate) start_time: Timestamp,
    /// The number of the last revision before its start.
    #[n(4)]
    pub(crate) last_revision_number: u64,
    /// The runs of which a missing revision was presented to it.
    #[n(5)]
    pub(crate) lost_run_ids: BTreeSet<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Encode, Decode)]
#[cbor(index_only)]
pub(crate) enum Phase {
    #[n(0)]
    Collecting,
    #[n(1)]
    Ended,
    /// The operator has stated that the records lacked nothing.
    #[n(2)]
    Dismissed,
}

impl LedgerState {
    /// Whether the ledger only collects statements (X3).
    pub fn is_recovering(&self) -> bool {
        self.get_recovery().is_some_and(|recovery| recovery.phase == Phase::Collecting)
    }

    /// The epoch of the last recovery, if there was one.
    pub fn get_epoch(&self) -> Option<Epoch> {
        self.get_recovery().map(|recovery| recovery.epoch)
    }

    pub(crate) fn get_recovery(&self) -> Option<&Recovery> {
        self.recoveries.values().next_back()
    }

    /// The last recovery that was not dismissed.
    pub(crate) fn get_last_loss(&self) -> Option<&Recovery> {
        self.recoveries.values().rfind(|recovery| recovery.phase != Phase::Dismissed)
    }

    /// Whether `epoch` is that of [`get_last_loss`](Self::get_last_loss), or a later one.
    pub(crate) fn is_since_last_loss(&self, epoch: Epoch) -> bool {
        let mut newest_first = self.recoveries.values().rev();
        newest_first
            .find(|recovery| recovery.epoch == epoch || recovery.phase != Phase::Dismissed)
            .is_some_and(|recovery| recovery.epoch == epoch)
    }

    /// Starts the recovery `epoch` at `now` (X1). One that is running takes the new epoch, and starts over.
    pub(crate) fn start_recovery(&mut self, epoch: Epoch, now: Timestamp) {
        let running = self.is_recovering().then(|| self.recoveries.pop_last()).flatten();
        let last_change_time = self.get_revision().map(|it| it.time).unwrap_or_default();
        let recovery = Recovery {
            epoch,
            phase: Phase::Collecting,
            pause_time: running.as_ref().map_or(self.time, |(_, it)| it.pause_time),
            records_time: running.as_ref().map_or(last_change_time, |(_, it)| it.records_time),
            start_time: now.max(self.time),
            last_revision_number: self.get_revision_number(),
            lost_run_ids: running.map(|(_, it)| it.lost_run_ids).unwrap_or_default(),
        };
        self.recoveries.insert(self.recoveries.len() as u64, recovery);
        // The lost records may continue the current run, so no later change may get a revision of it.
        self.revisions.run_id = self.revisions.run_id.map(|_| u64::from_le_bytes(epoch.0));
        // The lost records may have withdrawn, declined or replaced each proposal.
        self.remove_all_proposals();
        self.edit_recovery();
    }

    /// Starts a recovery that a request has caused. The current run makes its epoch unique.
    pub(crate) fn start_detected_recovery(&mut self, now: Timestamp) {
        let seed = (self.revisions.run_id, self.get_revision(), now, self.get_epoch());
        self.start_recovery(Epoch(hash("epoch", &seed).truncate()), now);
    }

    pub(crate) fn edit_recovery(&mut self) -> &mut Recovery {
        self.mark_changed(RecordKey::Recovery(self.recoveries.len() as u64 - 1));
        self.recoveries.values_mut().next_back().expect("a recovery has started")
    }

    /// Starts a recovery if the records lack `revision`, which the ledger has confirmed, and no earlier
    /// recovery explains that. Each run therefore starts at most one (X1).
    pub(crate) fn check_revision(&mut self, revision: &Revision, now: Timestamp) {
        if self.has_revision(revision) {
            return;
        }
        if !self.is_loss_known(revision) {
            self.start_detected_recovery(now);
        }
        let Some(running) = self.get_recovery().filter(|_| self.is_recovering()) else { return };
        // A ledger that was rolled back may have served for long before this revision exposed it.
        let fork_time = self.revisions.find_fork_time(revision);
        let mut ended = self.recoveries.values().filter(|it| it.phase == Phase::Ended);
        let is_earlier = fork_time < running.records_time
            && !ended.any(|loss| {
                loss.lost_run_ids.contains(&revision.run_id) || self.precedes_loss(revision, loss)
            });
        if !running.lost_run_ids.contains(&revision.run_id) {
            self.edit_recovery().lost_run_ids.insert(revision.run_id);
        }
        if is_earlier {
            self.edit_recovery().records_time = fork_time;
        }
    }

    fn is_loss_known(&self, revision: &Revision) -> bool {
        self.recoveries.values().any(|recovery| recovery.lost_run_ids.contains(&revision.run_id))
            || self.get_last_loss().is_some_and(|loss| self.precedes_loss(revision, loss))
    }

    /// Whether the missing `revision` is of a run from before the start of `loss`.
    fn precedes_loss(&self, revision: &Revision, loss: &Recovery) -> bool {
        match self.revisions.by_run.get(&revision.run_id) {
            Some(last) => last.number <= loss.last_revision_number,
            None => revision.time <= loss.start_time,
        }
    }

    /// Whether the ledger has all statements of `account` since its last loss of records (X7).
    pub(crate) fn is_heard(&self, account: &NodeKey) -> bool {
        self.get_last_loss().is_none() || self.find_report(account).is_some()
    }

    /// Returns the report of `account` since the last loss of records.
    fn find_report(&self, account: &NodeKey) -> Option<&RecoveryReport> {
        self.reports.get(account).filter(|it| self.is_since_last_loss(it.epoch))
    }

    /// Returns whether the wallet of `account` has reported with a complete channel list. A skipped or restored
    /// one may still return a channel (X8).
    fn has_reported_all_channels(&self, account: &NodeKey) -> bool {
        self.get_last_loss().is_none()
            || self.find_report(account).is_some_and(|it| it.known_balance.is_some())
    }

    /// Whether lost records may have opened a channel of `account` that these lack. Its peer may be unheard
    /// or even unknown until every wallet has had to sync, and a late statement waits for the operator (X8).
    fn may_lack_channels(&self, account: &NodeKey) -> bool {
        let sync_deadline = self.get_last_loss().map(|loss| {
            let end_time = self.downtimes.get(&loss.pause_time).copied().unwrap_or(loss.start_time);
            self.postpone_deadline(end_time + DISPUTE_WINDOW)
        });
        sync_deadline.is_some_and(|it| self.time <= it) || self.has_undecided_statement(account)
    }

    /// Lists the channel peers of `account` that can return no further channel with it, or returns `None` if
    /// no wallet can (X8).
    pub(crate) fn list_complete_peers(&self, account: &NodeKey) -> Option<Vec<NodeKey>> {
        self.may_lack_channels(account).then(|| {
            let parties = self.iter_channels(account).flat_map(|it| it.get_opening().parties);
            let peers = parties.map(|party| party.key).filter(|key| key != account);
            let complete = peers.filter(|key| {
                self.has_reported_all_channels(key) && !self.has_undecided_statement(key)
            });
            Vec::from_iter(BTreeSet::from_iter(complete))
        })
    }

    /// Stores the first `report` of `account` in the current epoch, and its first with a complete channel list.
    pub(crate) fn insert_report(&mut self, account: NodeKey, report: RecoveryReport) {
        let is_known = self.has_account(&account) || self.statement_ids.contains_key(&account);
        let is_new = self.reports.get(&account).is_none_or(|it| {
            it.epoch != report.epoch || it.known_balance.is_none() && report.known_balance.is_some()
        });
        if is_known && is_new && self.get_epoch() == Some(report.epoch) {
            self.reports.insert(account, report);
            self.mark_changed(RecordKey::Report(account));
        }
    }

    /// Ends the running recovery with `phase`, and resumes the deadlines.
    pub(crate) fn finish_recovery(&mut self, phase: Phase) {
        let recovery = self.edit_recovery();
        recovery.phase = phase;
        let pause_time = recovery.pause_time;
        self.insert_downtime(pause_time, self.time);
        if phase == Phase::Ended {
            self.lost_periods.insert(pause_time);
            self.mark_changed(RecordKey::LostPeriod(pause_time));
        }
    }
}
