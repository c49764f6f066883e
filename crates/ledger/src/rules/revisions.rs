//! Which changes the records include, so that an old copy of them is recognized.

use std::collections::BTreeMap;

use meshpay_base::Timestamp;
use meshpay_protocol::ledger::Revision;

use super::Ledger;
use super::records::RecordKey;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Revisions {
    /// Absent until [`Ledger::start_run`].
    pub run_id: Option<u64>,
    /// The last revision of each run that changed a record.
    pub by_run: BTreeMap<u64, Revision>,
    latest: Option<Revision>,
    /// The operator has accepted the loss of the missing revisions up to this time.
    pub accepted_loss_time: Option<Timestamp>,
    /// The same for a loss that no revision shows. A missing revision still stops the ledger.
    pub declared_loss_time: Option<Timestamp>,
}

impl Revisions {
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

impl Ledger {
    /// The revision of the last change.
    pub fn get_revision(&self) -> Option<Revision> {
        self.revisions.latest
    }

    /// Whether the records lack `revision`, and the operator has not accepted that.
    pub fn lacks_revision(&self, revision: &Revision) -> bool {
        self.revisions.by_run.get(&revision.run_id).is_none_or(|last| last.number < revision.number)
            && self.revisions.accepted_loss_time < Some(revision.time)
    }

    /// The time up to which the operator has accepted that changes are missing.
    pub(super) fn get_loss_time(&self) -> Option<Timestamp> {
        self.revisions.accepted_loss_time.max(self.revisions.declared_loss_time)
    }

    /// Tells the nodes that changes up to `now` may be missing, although no revision is.
    pub fn declare_loss(&mut self, now: Timestamp) {
        self.revisions.declared_loss_time = Some(self.time.max(now));
        self.mark_changed(RecordKey::DeclaredLoss);
    }

    /// Gives up `revision`, and every other missing one up to its time or the ledger's.
    pub fn accept_loss(&mut self, revision: &Revision) {
        self.revisions.accepted_loss_time = Some(self.time.max(revision.time));
        self.mark_changed(RecordKey::AcceptedLoss);
    }
}
