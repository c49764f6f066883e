//! Snapshots. The database is its own snapshot: an outgoing one is a read transaction, and an incoming
//! one is a second table that replaces the records. Neither is ever in memory as a whole.

use std::ops::Bound;

use openraft::type_config::alias::{SnapshotMetaOf, SnapshotOf};
use redb::{Durability, ReadOnlyTable, ReadableTable, TableDefinition};
use tokio::sync::OwnedMutexGuard;

use super::checkpoint::Checkpoint;
use super::database::{RECORDS, RecordTable, insert_records, read_metadata};
use super::metadata::AppliedState;
use super::{POISONED, Storage};
use crate::ServerError;
use crate::raft_types::{EncodedRecord, Types};

const STAGED_RECORDS: RecordTable = TableDefinition::new("staged_records");
const CHUNK_BYTES: usize = 1 << 20;

/// The records as of `applied`.
pub(crate) struct Snapshot {
    pub applied: AppliedState,
    source: Source,
}

enum Source {
    Outgoing {
        table: ReadOnlyTable<&'static [u8], &'static [u8]>,
        next_key: Bound<Vec<u8>>,
    },
    /// The guard keeps a second transfer out of the staging table.
    Incoming {
        _guard: OwnedMutexGuard<()>,
    },
}

impl Snapshot {
    pub fn into_raft_snapshot(self) -> SnapshotOf<Types, Self> {
        let meta = SnapshotMetaOf::<Types> {
            last_log_id: self.applied.log_id,
            last_membership: self.applied.membership.clone(),
        };
        SnapshotOf::<Types, Self> { meta, snapshot: self }
    }

    /// Returns the next records of an outgoing snapshot, and none at its end.
    pub fn read_chunk(&mut self) -> Result<Vec<EncodedRecord>, redb::Error> {
        let Source::Outgoing { table, next_key } = &mut self.source else {
            unreachable!("an incoming snapshot is only installed")
        };
        let (mut records, mut byte_count) = (Vec::new(), 0);
        let range = (next_key.as_ref().map(Vec::as_slice), Bound::Unbounded);
        for row in ReadableTable::range(table, range)? {
            let (key, value) = row?;
            let record = EncodedRecord { key: key.value().to_vec(), value: value.value().to_vec() };
            byte_count += record.count_bytes();
            records.push(record);
            if byte_count >= CHUNK_BYTES {
                break;
            }
        }
        if let Some(record) = records.last() {
            *next_key = Bound::Excluded(record.key.clone());
        }
        Ok(records)
    }
}

impl Storage {
    pub fn open_snapshot(&self) -> Result<Snapshot, ServerError> {
        self.save_checkpoint()?;
        self.read(|transaction| {
            let applied = read_metadata(&transaction)?.unwrap_or_default().applied;
            let table = transaction.open_table(RECORDS)?;
            Ok(Snapshot { applied, source: Source::Outgoing { table, next_key: Bound::Unbounded } })
        })
    }

    /// Starts an incoming snapshot, once no other is in transfer.
    pub async fn start_incoming_snapshot(
        &self,
        applied: AppliedState,
    ) -> std::io::Result<Snapshot> {
        let guard = self.0.staging_lock.clone().lock_owned().await;
        self.run_blocking(move |storage| {
            storage.write(Durability::None, |transaction, _| {
                transaction.delete_table(STAGED_RECORDS)?;
                insert_records(transaction, STAGED_RECORDS, &[])
            })?;
            Ok(Snapshot { applied, source: Source::Incoming { _guard: guard } })
        })
        .await
    }

    /// Adds `records` to the incoming snapshot.
    pub fn stage_records(&self, records: &[EncodedRecord]) -> Result<(), ServerError> {
        self.write(Durability::Immediate, |transaction, _| {
            insert_records(transaction, STAGED_RECORDS, records)
        })
    }

    pub(super) fn install_staged_snapshot(&self, snapshot: Snapshot) -> Result<(), ServerError> {
        let mut standby = self.lock_standby();
        let mut checkpoint = self.0.checkpoint.lock().expect(POISONED);
        self.write_at(&snapshot.applied, Durability::Immediate, |transaction, metadata| {
            transaction.delete_table(RECORDS)?;
            transaction.rename_table(STAGED_RECORDS, RECORDS)?;
            metadata.set_applied(snapshot.applied.clone());
            metadata.copy_marker_number += 1;
            Ok(())
        })?;
        *checkpoint = Checkpoint::new(snapshot.applied.clone());
        drop(checkpoint);
        *standby = None;
        self.rename_copy_marker()
    }
}
