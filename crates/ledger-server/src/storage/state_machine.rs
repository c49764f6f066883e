//! Applies committed batches to the records.

use std::io;

use futures_util::{Stream, StreamExt};
use meshpay_ledger::Record;
use meshpay_protocol::codec::DecodeError;
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::type_config::alias::{SnapshotMetaOf, SnapshotOf};
use openraft::{EntryPayload, RaftSnapshotBuilder};

use super::{POISONED, Snapshot, Storage};
use crate::ServerError;
use crate::money_log::log_movement;
use crate::raft_types::{Batch, Entry, LogId, Membership, Types};

/// The most entries between two checks for a checkpoint.
const APPLY_ENTRY_COUNT: usize = 32;

impl Storage {
    /// Returns for each entry whether it is a batch that was applied.
    fn apply_entries(&self, entries: &[Entry]) -> Result<Vec<bool>, ServerError> {
        let mut standby = self.lock_standby();
        let mut checkpoint = self.0.checkpoint.lock().expect(POISONED);
        let (mut applied, mut results) = (self.get_metadata().applied, Vec::new());
        for entry in entries {
            applied.log_id = Some(entry.log_id);
            results.push(match &entry.payload {
                EntryPayload::Normal(batch) if batch.parent_id == applied.batch_id => {
                    let records = batch.records.iter().cloned();
                    checkpoint.unsaved_records.extend(records.map(|it| (it.key, it.value)));
                    applied.batch_id = batch.id;
                    applied.batch_log_id = applied.log_id;
                    true
                }
                EntryPayload::Membership(membership) => {
                    applied.membership = Membership::new(applied.log_id, membership.clone());
                    false
                }
                _ => false,
            });
        }
        self.0.metadata.lock().expect(POISONED).set_applied(applied);
        drop(checkpoint);
        for (entry, is_applied) in entries.iter().zip(&results) {
            let (EntryPayload::Normal(batch), true) = (&entry.payload, is_applied) else {
                continue;
            };
            let records = decode_records(batch).map_err(|cause| self.wrap_decode_error(cause))?;
            let is_replayed = self.is_from_before_boot(Some(entry.log_id));
            records.iter().for_each(|record| log_movement(record, is_replayed));
            if let Some(state) = &mut *standby {
                state.apply_changes(records);
            }
        }
        Ok(results)
    }

    async fn open_raft_snapshot(&self) -> io::Result<SnapshotOf<Types, Snapshot>> {
        Ok(self.run_blocking(Self::open_snapshot).await?.into_raft_snapshot())
    }
}

fn decode_records(batch: &Batch) -> Result<Vec<Record>, DecodeError> {
    batch.records.iter().map(|record| Record::decode(&record.value)).collect()
}

impl RaftSnapshotBuilder<Types> for Storage {
    type SnapshotData = Snapshot;

    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<Types, Snapshot>> {
        self.open_raft_snapshot().await
    }
}

impl RaftStateMachine<Types> for Storage {
    type SnapshotData = Snapshot;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, Membership)> {
        let applied = self.get_metadata().applied;
        Ok((applied.log_id, applied.membership))
    }

    async fn apply<S>(&mut self, entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        let mut chunks = entries.chunks(APPLY_ENTRY_COUNT);
        while let Some(chunk) = chunks.next().await {
            let (entries, responders): (Vec<_>, Vec<_>) =
                chunk.into_iter().collect::<io::Result<_>>()?;
            let results = self.run_blocking(move |storage| storage.apply_entries(&entries)).await?;
            for (responder, is_applied) in responders.into_iter().zip(results) {
                if let Some(responder) = responder {
                    responder.send(is_applied);
                }
            }
            self.run_blocking(Self::save_checkpoint_if_due).await?;
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(
        &mut self,
        _: &SnapshotMetaOf<Types>,
        snapshot: Snapshot,
    ) -> io::Result<()> {
        self.run_blocking(move |storage| storage.install_staged_snapshot(snapshot)).await
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<SnapshotOf<Types, Snapshot>>> {
        let snapshot = self.open_raft_snapshot().await?;
        Ok(snapshot.meta.last_log_id.is_some().then_some(snapshot))
    }
}

#[cfg(test)]
mod tests {
    use meshpay_base::Timestamp;
    use meshpay_ledger::Ledger;

    use super::*;
    use crate::Server;
    use crate::raft_types::{EncodedRecord, LeaderId};

    #[test]
    fn batch_whose_parent_was_not_applied_is_skipped() {
        let directory = tempfile::tempdir().unwrap();
        let identity = Server::initialize(directory.path(), &[1; 32]).unwrap();
        let storage = Storage::open(directory.path(), identity.key(), false).unwrap();
        // Each batch sets the ledger's time to its id. Raft has refused batch 2.
        let entries = [(1, 0), (3, 2)].map(|(id, parent_id)| {
            let mut ledger = Ledger::new(identity.clone());
            ledger.advance_time(Timestamp(id));
            let records = EncodedRecord::encode_all(&ledger.take_changes());
            Entry {
                log_id: LogId::new(LeaderId { term: 2, node_id: 1 }, 1 + id),
                payload: EntryPayload::Normal(Batch { id, parent_id, records }),
            }
        });
        assert_eq!(storage.apply_entries(&entries).unwrap(), [true, false]);
        assert_eq!(storage.take_standby().unwrap().0.get_time(), Timestamp(1));
        assert_eq!(storage.read_state().unwrap().get_time(), Timestamp(1));
    }

    /// Two leaders each submit a chain of three batches, and Raft commits any subset of them. The second leader
    /// reads its working copy after any prefix of the first one's entries. Each batch holds the ledger's time,
    /// whose decimal digits are the ids of the batches that its working copy has executed. Rule R6b.
    #[test]
    fn applied_batches_are_one_working_copys_history_for_every_subset_of_entries() {
        let directory = tempfile::tempdir().unwrap();
        let identity = Server::initialize(directory.path(), &[1; 32]).unwrap();
        let storage = Storage::open(directory.path(), identity.key(), false).unwrap();
        let initial = storage.get_metadata().applied;
        let build_chain = |first_id: u64, mut history: u64| {
            [0, 1, 2].map(|offset| {
                let (id, parent_id) = (first_id + offset, history % 10);
                history = 10 * history + id;
                let mut ledger = Ledger::new(identity.clone());
                ledger.advance_time(Timestamp(history));
                let records = EncodedRecord::encode_all(&ledger.take_changes());
                (history, Batch { id, parent_id, records })
            })
        };
        let mut skipped_count = 0;
        for (committed_mask, read_index) in
            (0..64).flat_map(|mask| (0..=3).map(move |index| (mask, index)))
        {
            storage.0.metadata.lock().unwrap().set_applied(initial.clone());
            let (mut batches, mut history) = (Vec::from(build_chain(1, 0)), 0);
            for index in 0..6 {
                if index == read_index {
                    batches.extend(build_chain(4, history));
                }
                let (result, batch) = batches[index].clone();
                let (id, log_id) =
                    (batch.id, LogId::new(LeaderId { term: 2, node_id: 1 }, 2 + batch.id));
                if committed_mask >> index & 1 == 1 {
                    let entry = Entry { log_id, payload: EntryPayload::Normal(batch) };
                    let is_applied = storage.apply_entries(&[entry]).unwrap()[0];
                    assert_eq!(
                        is_applied,
                        result == 10 * history + id,
                        "batch {id} follows {history}"
                    );
                    skipped_count += usize::from(!is_applied);
                    history = if is_applied { result } else { history };
                }
            }
        }
        assert!(skipped_count > 0);
    }
}
