//! `ledger.redb`: the ledger's records, the replicated log and the replica's metadata.

use std::fs::{OpenOptions, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use meshpay_base::Timestamp;
use meshpay_ledger::{LedgerState, Record};
use meshpay_platform::directory::{create_private_file, sync_parent_directory};
use meshpay_platform::verified_backend::open_verified_database;
use meshpay_protocol::NodeKey;
use meshpay_protocol::codec::encode_versioned;
use redb::backends::{FileBackend, InMemoryBackend};
use redb::{
    Durability, ReadTransaction, ReadableDatabase, ReadableTable, StorageBackend, TableDefinition,
    TableError, WriteTransaction,
};

use super::metadata::Metadata;
use crate::ServerError;
use crate::raft_types::{EncodedRecord, decode_trusted};

pub(crate) type RecordTable = TableDefinition<'static, &'static [u8], &'static [u8]>;

const FILE_NAME: &str = "ledger.redb";
pub(crate) const RECORDS: RecordTable = TableDefinition::new("records");
/// The entries by their index.
pub(super) const LOG: TableDefinition<u64, &[u8]> = TableDefinition::new("log");
const METADATA: TableDefinition<(), &[u8]> = TableDefinition::new("replica");
/// The first byte of the metadata. It also covers the encoding of the log.
const METADATA_VERSION: u8 = 1;
/// The ledger keeps all records in memory, so the database reads them only once.
const CACHE_BYTES: usize = 16 << 20;

pub(crate) struct Database {
    path: PathBuf,
    database: redb::Database,
}

impl Database {
    pub fn build_path(data_directory: &Path) -> PathBuf {
        data_directory.join(FILE_NAME)
    }

    pub fn build_staged_path(data_directory: &Path) -> PathBuf {
        Self::build_path(data_directory).with_added_extension("new")
    }

    pub fn exists(data_directory: &Path) -> bool {
        Self::build_path(data_directory).exists()
    }

    /// When the file was created, if its file system records that.
    pub fn read_birth_time(&self) -> Option<Timestamp> {
        let time = self.path.metadata().and_then(|metadata| metadata.created()).ok()?;
        Some(Timestamp(time.duration_since(UNIX_EPOCH).ok()?.as_secs()))
    }

    /// Creates an empty database under a temporary name, which [`publish`](Self::publish) replaces.
    pub fn stage(data_directory: &Path) -> Result<Self, ServerError> {
        let path = Self::build_staged_path(data_directory);
        let create = || -> Result<_, redb::Error> {
            create_private_file(&path)?;
            Ok(redb::Database::builder().set_cache_size(CACHE_BYTES).create(&path)?)
        };
        match create() {
            Ok(database) => Ok(Self { path, database }),
            Err(cause) => Err(ServerError::Database { path, cause }),
        }
    }

    /// Closes a staged database, and gives it its final name.
    pub fn publish(self) -> Result<(), ServerError> {
        drop(self.database);
        let path = self.path.with_file_name(FILE_NAME);
        let result = std::fs::rename(&self.path, &path).and_then(|()| sync_parent_directory(&path));
        result.map_err(|cause| ServerError::Database { path, cause: cause.into() })
    }

    /// Opens the database, and verifies its checksums. It fails while another process has it open.
    pub fn open(data_directory: &Path) -> Result<Self, ServerError> {
        Self::open_backend(data_directory, |path| {
            let file = OpenOptions::new().read(true).write(true).open(path)?;
            // Release 0.3 created the file with the mode of the umask. Only its owner can change that.
            file.set_permissions(Permissions::from_mode(0o600)).ok();
            Ok(Arc::new(FileBackend::new(file)))
        })
    }

    /// Opens and verifies a copy of the database in memory. The file is only read.
    pub fn open_in_memory(data_directory: &Path) -> Result<Self, ServerError> {
        Self::open_backend(data_directory, |path| {
            let (bytes, backend) = (std::fs::read(path)?, InMemoryBackend::new());
            backend.set_len(bytes.len() as u64).map_err(io::Error::other)?;
            backend.write(0, &bytes).map_err(io::Error::other)?;
            Ok(Arc::new(backend))
        })
    }

    fn open_backend(
        data_directory: &Path,
        create_backend: impl FnOnce(&Path) -> Result<Arc<dyn StorageBackend>, redb::Error>,
    ) -> Result<Self, ServerError> {
        let path = Self::build_path(data_directory);
        if !Self::exists(data_directory) {
            return Err(ServerError::MissingDatabase { path });
        }
        let open = || -> Result<_, redb::Error> {
            if path.metadata()?.len() == 0 {
                return Err(redb::Error::Corrupted("the file is empty".into()));
            }
            Ok(open_verified_database(create_backend(&path)?, 0, CACHE_BYTES)?)
        };
        match open() {
            Ok(database) => Ok(Self { path, database }),
            Err(cause) => Err(ServerError::Database { path, cause }),
        }
    }

    /// Builds the state from the records, and checks its sums and that its key is `loaded`.
    pub fn read_state(&self, loaded: NodeKey) -> Result<LedgerState, ServerError> {
        let mut failure = None;
        let state = self.read(|transaction| {
            let table = transaction.open_table(RECORDS)?;
            let decode_row = |row: Result<(_, redb::AccessGuard<&[u8]>), redb::StorageError>| {
                let (_, value) = row.map_err(|cause| self.wrap_error(cause.into()))?;
                match Record::decode(value.value()) {
                    Ok(Record::Header { key: stored, .. }) if stored != loaded => {
                        Err(ServerError::ForeignDatabase { stored, loaded })
                    }
                    Ok(record) => Ok(record),
                    Err(cause) => {
                        Err(ServerError::CorruptRecord { path: self.path.clone(), cause })
                    }
                }
            };
            let records = table.iter()?.map(decode_row);
            let records = records.map_while(|it| it.map_err(|error| failure = Some(error)).ok());
            Ok(LedgerState::load(loaded, records))
        })?;
        failure.map_or(Ok(()), Err)?;
        match state.audit() {
            audit if audit.is_balanced() => Ok(state),
            audit => Err(ServerError::Unbalanced(audit)),
        }
    }

    /// Runs `read` on the last commit.
    pub fn read<T>(
        &self,
        read: impl FnOnce(ReadTransaction) -> Result<T, redb::Error>,
    ) -> Result<T, ServerError> {
        let result = self.database.begin_read().map_err(Into::into).and_then(read);
        result.map_err(|cause| self.wrap_error(cause))
    }

    /// Commits the changes of `write` atomically. With [`Durability::None`], the next durable commit
    /// saves them.
    pub fn write<T>(
        &self,
        durability: Durability,
        write: impl FnOnce(&WriteTransaction) -> Result<T, redb::Error>,
    ) -> Result<T, ServerError> {
        let commit = || -> Result<T, redb::Error> {
            let mut transaction = self.database.begin_write()?;
            transaction.set_two_phase_commit(true);
            transaction.set_durability(durability)?;
            let result = write(&transaction)?;
            transaction.commit()?;
            Ok(result)
        };
        commit().map_err(|cause| self.wrap_error(cause))
    }

    /// Adds or replaces `records` in `table`, durably.
    pub fn write_records(
        &self,
        table: RecordTable,
        records: &[EncodedRecord],
    ) -> Result<(), ServerError> {
        self.write(Durability::Immediate, |transaction| insert_records(transaction, table, records))
    }

    fn wrap_error(&self, cause: redb::Error) -> ServerError {
        ServerError::Database { path: self.path.clone(), cause }
    }
}

pub(super) fn insert_records(
    transaction: &WriteTransaction,
    table: RecordTable,
    records: &[EncodedRecord],
) -> Result<(), redb::Error> {
    let mut table = transaction.open_table(table)?;
    for record in records {
        table.insert(&record.key[..], &record.value[..])?;
    }
    Ok(())
}

/// Returns `None` for a database that has never been served as a replica.
pub(crate) fn read_metadata(
    transaction: &ReadTransaction,
) -> Result<Option<Metadata>, redb::Error> {
    let table = match transaction.open_table(METADATA) {
        Err(TableError::TableDoesNotExist(_)) => return Ok(None),
        table => table?,
    };
    let Some(value) = ReadableTable::get(&table, ())? else { return Ok(None) };
    match value.value() {
        [METADATA_VERSION, bytes @ ..] => Ok(Some(decode_trusted(bytes)?)),
        _ => Err(io::Error::other("a newer release has written the replica's metadata").into()),
    }
}

pub(crate) fn write_metadata(
    transaction: &WriteTransaction,
    metadata: &Metadata,
) -> Result<(), redb::Error> {
    let bytes = encode_versioned(METADATA_VERSION, metadata);
    transaction.open_table(METADATA)?.insert((), &bytes[..])?;
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;

    const VALUE_BYTES: usize = 256;

    fn build_record(index: usize) -> EncodedRecord {
        let value = format!("note {index:<VALUE_BYTES$}").into_bytes();
        EncodedRecord { key: index.to_be_bytes().to_vec(), value }
    }

    #[test]
    fn bit_that_flips_in_an_open_database_gets_no_valid_checksum() {
        let directory = tempfile::tempdir().unwrap();
        let records = Vec::from_iter((0..3 * CACHE_BYTES / VALUE_BYTES).map(build_record));
        let database = Database::stage(directory.path()).unwrap();
        database.write_records(RECORDS, &records).unwrap();
        database.publish().unwrap();
        let database = Database::open(directory.path()).unwrap();
        // This evicts the first records from the cache.
        let count = database.read(|it| Ok(it.open_table(RECORDS)?.iter()?.count()));
        assert_eq!(count.unwrap(), records.len());
        let bytes = std::fs::read(&database.path).unwrap();
        let offset = bytes.windows(7).position(|window| window == b"note 0 ").unwrap();
        let file = OpenOptions::new().write(true).open(&database.path).unwrap();
        file.write_all_at(b"o", offset as u64).unwrap();

        let error = database.write_records(RECORDS, &[build_record(1)]).unwrap_err();
        assert!(error.to_string().contains("is damaged"), "{error}");
        drop(database);
        assert!(matches!(Database::open(directory.path()), Err(ServerError::Database { .. })));
    }
}
