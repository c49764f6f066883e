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
    /// See [`LedgerState::get_copy_marker`].
    pub copy_marker: Option<Digest>,
}

impl Revisions {
    pub fn insert(&mut self, revision: Revision) {
        self.by_run.insert(revision.run_id, revision);
        if self.latest.is_none_or(|latest| latest.number < revision.number) {
            self.latest = Some(revision);
        }
    }

    /// The time of the last change that can precede the `missing` revision, or 0 if there is none. A rollback
    /// ends a run, so that change is the last of its run.
    pub fn find_fork_time(&self, missing: &Revision) -> Timestamp {
        let earlier =
            self.by_run.values().filter(|it| it.number < missing.number && it.time <= missing.time);
        earlier.map(|it| it.time).max().unwrap_or_default()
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

    /// Whether the records include the change with `revision`.
    pub fn has_revision(&self, revision: &Revision) -> bool {
        self.revisions
            .by_run
            .get(&revision.run_id)
            .is_some_and(|last| revision.number <= last.number)
    }

    /// The digest of the copy marker file beside which records of format 4 were stored.
    pub fn get_copy_marker(&self) -> Option<Digest> {
        self.revisions.copy_marker
    }
}
