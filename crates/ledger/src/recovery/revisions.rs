//! Which changes the records include, so that an old copy of them is recognized.

use std::collections::BTreeMap;

use meshpay_base::Timestamp;
use meshpay_protocol::codec::Digest;
use meshpay_protocol::ledger::Revision;

use crate::records::RecordKey;
use crate::state::LedgerState;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Revisions {
    /// Absent until [`Operation::StartRun`](crate::Operation::StartRun).
    pub run_id: Option<u64>,
    /// The last revision of each run that changed a record.
    pub by_run: BTreeMap<u64, Revision>,
    latest: Option<Revision>,
    /// The operator has accepted the loss of the missing revisions up to this time.
    pub accepted_loss_time: Option<Timestamp>,
    /// The same for a loss that no revision shows. A missing revision still stops the ledger.
    pub declared_loss_time: Option<Timestamp>,
    /// See [`LedgerState::get_copy_marker`].
    pub copy_marker: Option<Digest>,
    /// When the ledger last started on a copy. It pays no withdrawal until the operator accepts that.
    pub copy_time: Option<Timestamp>,
}

impl Revisions {
    fn contains(&self, revision: &Revision) -> bool {
        self.by_run.get(&revision.run_id).is_some_and(|last| revision.number <= last.number)
    }

    pub fn insert(&mut self, revision: Revision) {
        self.by_run.insert(revision.run_id, revision);
        if self.latest.is_none_or(|latest| latest.number < revision.number) {
            self.latest = Some(revision);
        }
    }

    /// Counts a change at `time`, and returns the key of the record that holds its revision.
    pub fn count_change(&mut self, time: Timestamp) -> Option<RecordKey> {
        let (run_id, number) = (self.run_id?, self.latest.map_or(0, |it| it.number) + 1);
        self.insert(Revision { run_id, number, time });
        Some(RecordKey::Revision(run_id))
    }
}

impl LedgerState {
    /// The revision of the last change.
    pub fn get_revision(&self) -> Option<Revision> {
        self.revisions.latest
    }

    /// The number of that revision, or 0 before the first.
    pub fn get_revision_number(&self) -> u64 {
        self.revisions.latest.map_or(0, |it| it.number)
    }

    /// Whether the records lack `revision`, and the operator has not accepted that.
    pub fn lacks_revision(&self, revision: &Revision) -> bool {
        !self.revisions.contains(revision)
            && self.revisions.accepted_loss_time < Some(revision.time)
    }

    /// Whether a view with `revision` is older than the last accepted loss.
    pub(crate) fn precedes_loss(&self, revision: &Revision) -> bool {
        // The loss time may be ahead of the clock, but the end of a lost period is not.
        let end = self.lost_periods.last().and_then(|start| self.downtimes.get(start)).copied();
        let loss_time = self.get_loss_time();
        loss_time.is_some()
            && (!self.revisions.contains(revision) || Some(revision.time) < loss_time.min(end))
    }

    /// The time up to which the operator has accepted that changes are missing.
    pub(crate) fn get_loss_time(&self) -> Option<Timestamp> {
        self.revisions.accepted_loss_time.max(self.revisions.declared_loss_time)
    }

    /// Tells the nodes that changes up to `time` may be missing, although no revision is.
    pub fn declare_loss(&mut self, time: Timestamp) {
        self.revisions.declared_loss_time = Some(time);
        self.mark_changed(RecordKey::DeclaredLoss);
    }

    /// Accepts the restores up to `time`. A repeat does nothing, and neither does a `time` before the
    /// start of the last copy.
    pub fn accept_restore(&mut self, now: Timestamp, time: Timestamp) {
        let Revisions { declared_loss_time, copy_time, .. } = self.revisions;
        if declared_loss_time < Some(time) && copy_time <= Some(time) {
            self.accept_records(now);
            self.declare_loss(time);
        }
    }

    /// Gives up `revision`, and every other missing one up to its time or `report_time`. A copy still
    /// needs [`Self::accept_restore`].
    pub fn accept_loss(&mut self, now: Timestamp, revision: &Revision, report_time: Timestamp) {
        self.resume_after_loss(now);
        if let Some(run_id) = self.revisions.run_id {
            // No later loss may have the number that the operator has accepted.
            let number = revision.number.max(self.get_revision_number());
            self.revisions.insert(Revision { run_id, number, time: self.time });
        }
        self.revisions.accepted_loss_time = Some(report_time.min(self.time).max(revision.time));
        self.mark_changed(RecordKey::AcceptedLoss);
        self.index_restore();
        self.remove_all_proposals();
    }

    fn accept_records(&mut self, now: Timestamp) {
        self.resume_after_loss(now);
        if self.revisions.copy_time.take().is_none() {
            self.remove_all_proposals();
        }
        self.mark_dirty(RecordKey::CopyMarker);
        self.decide_all_pending_locks();
    }

    /// The digest of the copy marker file beside which the records were stored. Earlier releases had none.
    pub fn get_copy_marker(&self) -> Option<Digest> {
        self.revisions.copy_marker
    }

    /// Returns whether `digest` differs from the stored one.
    pub fn set_copy_marker(&mut self, digest: Digest) -> bool {
        let is_changed = self.revisions.copy_marker.replace(digest) != Some(digest);
        if is_changed {
            self.mark_dirty(RecordKey::CopyMarker);
        }
        is_changed
    }

    /// Notes that the records are a copy, which may lack changes up to `now`.
    pub fn mark_copied(&mut self, now: Timestamp) {
        self.resume_after_loss(now);
        self.remove_all_proposals();
        self.revisions.copy_time = Some(self.time);
        self.index_restore();
        self.mark_dirty(RecordKey::CopyMarker);
    }
}
