//! The node's key-value store: one file with a write-ahead log, followed by a redb database.
//!
//! A commit appends its batch to the log, which costs one page and one sync. When the log is full, a
//! checkpoint moves its records into redb (`journal/decisions/store-log.md`).

mod log;
mod migration;

use std::collections::BTreeMap;
use std::fs::{self, OpenOptions};
use std::io;
use std::ops::Bound;
use std::path::Path;
use std::sync::{Arc, Mutex, RwLock};

use meshpay_platform::verified_backend::open_verified_database;
use meshpay_protocol::{Entry, Store, StoreError, WriteBatch};
use redb::backends::FileBackend;
use redb::{
    BackendError, Database, ReadableDatabase, ReadableTable, StorageBackend, TableDefinition,
};

use self::log::{LOG_BYTES, Log};
use crate::files::{create_private_file, sync_parent_directory};

/// The version of the file. 1 has no log, 2 holds records of formats 2 to 4, and 3 those of format 5.
pub const STORE_VERSION: u64 = 3;

const RECORDS: TableDefinition<&[u8], &[u8]> = TableDefinition::new("records");
const METADATA: TableDefinition<&str, u64> = TableDefinition::new("metadata");
/// The oldest generation of the log that the database does not contain.
const GENERATION_KEY: &str = "generation";
/// The end offset of the last generation that the database contains. Earlier releases did not store it.
const END_OFFSET_KEY: &str = "end_offset";
/// Holds the branch pages of a busy kiosk. A phone's whole store is smaller.
const CACHE_BYTES: usize = 1 << 20;
const NOT_POISONED: &str = "a panic ends the node";

/// Changed records by key. `None` deletes the key.
type Changes = BTreeMap<Vec<u8>, Option<Vec<u8>>>;

/// Why the store cannot be opened or written.
#[derive(Debug, thiserror::Error)]
pub enum DatabaseError {
    /// The file is not what the node wrote. It is left in place.
    #[error("the store is corrupt: {0}")]
    Corrupt(String),
    /// The file was written by a release with another layout.
    #[error("the store has format version {0}; this release reads versions 1 to {STORE_VERSION}")]
    UnsupportedVersion(u64),
    /// The device failed or is full. The store must be opened again.
    #[error("{0}")]
    Device(String),
}

impl<E: Into<redb::Error>> From<E> for DatabaseError {
    fn from(error: E) -> Self {
        use io::ErrorKind::{InvalidData, UnexpectedEof};
        match error.into() {
            redb::Error::Corrupted(cause) => Self::Corrupt(cause),
            redb::Error::Io(cause) if matches!(cause.kind(), InvalidData | UnexpectedEof) => {
                Self::Corrupt(cause.to_string())
            }
            redb::Error::Io(cause) => Self::Device(cause.to_string()),
            error @ (redb::Error::UpgradeRequired(_) | redb::Error::TableTypeMismatch(_)) => {
                Self::Corrupt(error.to_string())
            }
            error => Self::Device(error.to_string()),
        }
    }
}

fn convert_backend_error(error: BackendError) -> DatabaseError {
    redb::StorageError::from(error).into()
}

/// A [`Store`] whose commits are atomic and durable. One thread may commit while another reads.
#[derive(Debug)]
pub struct RedbStore {
    database: Database,
    /// Absent after a failed commit, since the file may then hold a part of it.
    log: Mutex<Option<Log>>,
    /// The records in the log.
    logged: RwLock<Changes>,
}

impl RedbStore {
    /// Opens the store at `path`, creates it if there is no such file, and migrates an earlier one.
    pub fn open_file(path: &Path) -> Result<Self, DatabaseError> {
        if !path.try_exists()? {
            return Self::replace_file(path, Self::open_backend);
        }
        let backend = FileBackend::new(OpenOptions::new().read(true).write(true).open(path)?);
        if backend.len().map_err(convert_backend_error)? == 0 {
            Err(DatabaseError::Corrupt("the file is empty".into()))
        } else if migration::find_earlier_version(&backend)?.is_some() {
            Self::replace_file(path, |new| Self::migrate_backend(backend, new))
        } else {
            Self::open_backend(backend)
        }
    }

    /// The file gets its name only when it is complete, so any defect in it is corruption.
    fn replace_file(
        path: &Path,
        create: impl FnOnce(FileBackend) -> Result<Self, DatabaseError>,
    ) -> Result<Self, DatabaseError> {
        let temporary_path = path.with_added_extension("tmp");
        // A partial file can hold the last free space of the disk.
        let store = create(FileBackend::new(create_private_file(&temporary_path)?))
            .inspect_err(|_| _ = fs::remove_file(&temporary_path))?;
        fs::rename(&temporary_path, path)?;
        sync_parent_directory(path)?;
        Ok(store)
    }

    /// Opens the store in `backend`, or creates it if `backend` is empty. Verifies every checksum
    /// before it writes, and then makes a checkpoint: that proves the device writable, and syncs a
    /// commit that is visible although its own sync failed or was interrupted.
    pub fn open_backend(backend: impl StorageBackend) -> Result<Self, DatabaseError> {
        Self::open_version(Arc::new(backend), STORE_VERSION)
    }

    fn open_version(backend: Arc<dyn StorageBackend>, version: u64) -> Result<Self, DatabaseError> {
        let (mut log, mut changes) = Log::open(backend.clone(), version)?;
        let database = open_verified_database(backend, LOG_BYTES as u64, CACHE_BYTES)?;
        let generation = read_metadata(&database, GENERATION_KEY)?;
        // A crash can separate the two steps of a checkpoint. The entries that it moved are then still in
        // the log, where any later commit would have overwritten the first.
        if generation == log.get_generation() + 1
            && log.get_end_offset() >= read_metadata(&database, END_OFFSET_KEY)?
        {
            changes.clear();
        } else if generation != log.get_generation() {
            let cause = format!(
                "the log has generation {}, the database {generation}",
                log.get_generation()
            );
            return Err(DatabaseError::Corrupt(cause));
        }
        write_checkpoint(&database, &mut log, changes.iter())?;
        Ok(Self { database, log: Mutex::new(Some(log)), logged: RwLock::default() })
    }

    /// Applies the records of `batch` atomically and syncs them. The caller saves the channel list.
    pub fn commit(&self, batch: &WriteBatch) -> Result<(), DatabaseError> {
        let mut slot = self.log.lock().expect(NOT_POISONED);
        let mut log =
            slot.take().ok_or(DatabaseError::Device("an earlier commit failed".into()))?;
        if log.try_append(&batch.records)? {
            self.logged.write().expect(NOT_POISONED).extend(batch.records.clone());
        } else {
            let logged = self.logged.read().expect(NOT_POISONED);
            write_checkpoint(&self.database, &mut log, logged.iter().chain(&batch.records))?;
            drop(logged);
            self.logged.write().expect(NOT_POISONED).clear();
        }
        *slot = Some(log);
        Ok(())
    }

    fn read_records<T>(
        &self,
        read: impl FnOnce(&Changes, redb::ReadOnlyTable<&[u8], &[u8]>) -> Result<T, DatabaseError>,
    ) -> Result<T, StoreError> {
        let logged = self.logged.read().expect(NOT_POISONED);
        let open_and_read = || read(&logged, self.database.begin_read()?.open_table(RECORDS)?);
        open_and_read().map_err(|error| StoreError::Read(error.to_string()))
    }
}

/// An absent `key` has the value 0.
fn read_metadata(database: &Database, key: &str) -> Result<u64, DatabaseError> {
    match database.begin_read()?.open_table(METADATA) {
        Ok(table) => Ok(table.get(key)?.map_or(0, |value| value.value())),
        Err(redb::TableError::TableDoesNotExist(_)) => Ok(0),
        Err(error) => Err(error.into()),
    }
}

fn begin_transaction(database: &Database) -> Result<redb::WriteTransaction, DatabaseError> {
    let mut transaction = database.begin_write()?;
    // With one phase, redb takes a damaged last commit for a torn one and rolls it back.
    transaction.set_two_phase_commit(true);
    Ok(transaction)
}

/// Applies `changes` to `database` in their order, and then empties `log`.
fn write_checkpoint<'a>(
    database: &Database,
    log: &mut Log,
    changes: impl Iterator<Item = (&'a Vec<u8>, &'a Option<Vec<u8>>)>,
) -> Result<(), DatabaseError> {
    let end_offset = log.seal_generation()?;
    let transaction = begin_transaction(database)?;
    let mut metadata = transaction.open_table(METADATA)?;
    metadata.insert(GENERATION_KEY, log.get_generation() + 1)?;
    metadata.insert(END_OFFSET_KEY, end_offset)?;
    drop(metadata);
    let mut table = transaction.open_table(RECORDS)?;
    for (key, value) in changes {
        match value {
            Some(value) => table.insert(key.as_slice(), value.as_slice())?,
            None => table.remove(key.as_slice())?,
        };
    }
    drop(table);
    transaction.commit()?;
    log.start_next_generation()
}

impl Store for RedbStore {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        self.read_records(|logged, table| match logged.get(key) {
            Some(value) => Ok(value.clone()),
            None => Ok(table.get(key)?.map(|value| value.value().to_vec())),
        })
    }

    fn scan_backward(
        &self,
        start: &[u8],
        end: &[u8],
        limit: usize,
    ) -> Result<Vec<Entry>, StoreError> {
        self.read_records(|logged, table| {
            let changes = logged.range::<[u8], _>((Bound::Included(start), Bound::Excluded(end)));
            let present =
                changes.rev().filter_map(|(key, value)| Some((key.clone(), value.clone()?)));
            let mut entries = Vec::from_iter(present.take(limit));
            let is_current = |entry: &Result<(redb::AccessGuard<'_, &[u8]>, _), _>| {
                !entry.as_ref().is_ok_and(|(key, _)| logged.contains_key(key.value()))
            };
            for entry in table.range(start..end)?.rev().filter(is_current).take(limit) {
                let (key, value) = entry?;
                entries.push((key.value().to_vec(), value.value().to_vec()));
            }
            entries.sort_by(|left, right| right.0.cmp(&left.0));
            entries.truncate(limit);
            Ok(entries)
        })
    }
}
