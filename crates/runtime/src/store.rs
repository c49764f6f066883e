//! The node's key-value store, in redb.

use std::fs::{self, OpenOptions};
use std::io;
use std::path::Path;

use meshpay_protocol::migration::upgrade_record;
use meshpay_protocol::{Entry, Store, StoreError, WriteBatch};
use redb::backends::FileBackend;
use redb::{Database, ReadableDatabase, ReadableTable, StorageBackend, TableDefinition};

use crate::files::{create_private_file, sync_parent_directory};

/// The layout of the tables. The records in them carry versions of their own.
pub const STORE_VERSION: u64 = 2;

const RECORDS: TableDefinition<&[u8], &[u8]> = TableDefinition::new("records");
/// Exists only within the transaction of a migration.
const MIGRATED_RECORDS: TableDefinition<&[u8], &[u8]> = TableDefinition::new("migrated-records");
const METADATA: TableDefinition<&str, u64> = TableDefinition::new("metadata");
const VERSION_KEY: &str = "version";
/// Holds the branch pages of a busy kiosk. A phone's whole store is smaller.
const CACHE_BYTES: usize = 1 << 20;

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

/// A [`Store`] whose commits are atomic and durable. One thread may commit while another reads.
#[derive(Debug)]
pub struct RedbStore {
    database: Database,
}

impl RedbStore {
    /// Opens the store at `path`, or creates it if there is no such file.
    pub fn open_file(path: &Path) -> Result<Self, DatabaseError> {
        if !path.try_exists()? {
            // The file gets its name only when it is complete, so any defect in it is corruption.
            let temporary_path = path.with_added_extension("tmp");
            let store =
                Self::open_backend(FileBackend::new(create_private_file(&temporary_path)?))?;
            fs::rename(&temporary_path, path)?;
            sync_parent_directory(path)?;
            return Ok(store);
        }
        let file = OpenOptions::new().read(true).write(true).open(path)?;
        if file.metadata()?.len() == 0 {
            return Err(DatabaseError::Corrupt("the file is empty".into()));
        }
        Self::open_backend(FileBackend::new(file))
    }

    /// Opens the store in `backend`, or creates it if `backend` is empty. Verifies every checksum,
    /// and then commits once: that proves the device writable, and syncs a commit that is visible
    /// although its own sync failed or was interrupted. That commit also migrates a store of version
    /// 1, so a crash leaves one version or the other.
    pub fn open_backend(backend: impl StorageBackend) -> Result<Self, DatabaseError> {
        let database = Database::builder()
            .set_cache_size(CACHE_BYTES)
            .set_check_integrity_on_open(true)
            .create_with_backend(backend)?;
        let store = Self { database };
        store.run_transaction(|transaction| {
            transaction.open_table(RECORDS)?;
            let mut metadata = transaction.open_table(METADATA)?;
            let old_version = metadata.insert(VERSION_KEY, STORE_VERSION)?.map(|old| old.value());
            match old_version {
                None | Some(STORE_VERSION) => Ok(()),
                Some(1) => migrate_records(transaction),
                Some(version) => Err(DatabaseError::UnsupportedVersion(version)),
            }
        })?;
        Ok(store)
    }

    /// Applies the records of `batch` atomically and syncs them. The caller saves the channel list.
    pub fn commit(&self, batch: &WriteBatch) -> Result<(), DatabaseError> {
        self.run_transaction(|transaction| {
            let mut table = transaction.open_table(RECORDS)?;
            for (key, value) in &batch.records {
                match value {
                    Some(value) => table.insert(key.as_slice(), value.as_slice())?,
                    None => table.remove(key.as_slice())?,
                };
            }
            Ok(())
        })
    }

    fn run_transaction(
        &self,
        write: impl FnOnce(&redb::WriteTransaction) -> Result<(), DatabaseError>,
    ) -> Result<(), DatabaseError> {
        let mut transaction = self.database.begin_write()?;
        // With one phase, redb takes a damaged last commit for a torn one and rolls it back.
        transaction.set_two_phase_commit(true);
        write(&transaction)?;
        Ok(transaction.commit()?)
    }

    fn read_records<T>(
        &self,
        read: impl FnOnce(redb::ReadOnlyTable<&[u8], &[u8]>) -> Result<T, DatabaseError>,
    ) -> Result<T, StoreError> {
        let open_and_read = || read(self.database.begin_read()?.open_table(RECORDS)?);
        open_and_read().map_err(|error| StoreError::Read(error.to_string()))
    }
}

fn migrate_records(transaction: &redb::WriteTransaction) -> Result<(), DatabaseError> {
    let (old, mut new) =
        (transaction.open_table(RECORDS)?, transaction.open_table(MIGRATED_RECORDS)?);
    for entry in old.iter()? {
        let (key, value) = entry?;
        let records = upgrade_record(key.value(), value.value())
            .map_err(|error| DatabaseError::Corrupt(error.to_string()))?;
        for (key, value) in records {
            new.insert(key.as_slice(), value.as_slice())?;
        }
    }
    transaction.delete_table(old)?;
    Ok(transaction.rename_table(new, RECORDS)?)
}

impl Store for RedbStore {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        self.read_records(|table| Ok(table.get(key)?.map(|value| value.value().to_vec())))
    }

    fn scan_backward(
        &self,
        start: &[u8],
        end: &[u8],
        limit: usize,
    ) -> Result<Vec<Entry>, StoreError> {
        self.read_records(|table| {
            let entries = table.range(start..end)?.rev().take(limit);
            entries
                .map(|entry| {
                    let (key, value) = entry?;
                    Ok((key.value().to_vec(), value.value().to_vec()))
                })
                .collect()
        })
    }
}
