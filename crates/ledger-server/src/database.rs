//! The ledger's records in redb.

use std::fs::{OpenOptions, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use meshpay_base::Timestamp;
use meshpay_protocol::codec::{DecodeError, encode};
use redb::backends::FileBackend;
use redb::{ReadableTable, TableDefinition};

use super::ServerError;
use meshpay_ledger::{Record, RecordKey};
use meshpay_platform::directory::{create_private_file, sync_parent_directory};
use meshpay_platform::verified_backend::open_verified_database;

const FILE_NAME: &str = "ledger.redb";
const RECORDS: TableDefinition<&[u8], &[u8]> = TableDefinition::new("records");
/// The ledger keeps all records in memory, so the database reads them only once.
const CACHE_BYTES: usize = 16 << 20;

pub(super) struct Database {
    path: PathBuf,
    database: redb::Database,
}

impl Database {
    pub fn exists(data_directory: &Path) -> bool {
        data_directory.join(FILE_NAME).exists()
    }

    /// When the file was created, if its file system records that.
    pub fn read_birth_time(&self) -> Option<Timestamp> {
        let time = self.path.metadata().and_then(|metadata| metadata.created()).ok()?;
        Some(Timestamp(time.duration_since(UNIX_EPOCH).ok()?.as_secs()))
    }

    /// Creates the database with `records`. The file gets its name only when it is complete.
    pub fn create(
        data_directory: &Path,
        records: &[(RecordKey, Record)],
    ) -> Result<(), ServerError> {
        let path = data_directory.join(FILE_NAME);
        let temporary_path = path.with_added_extension("new");
        let wrap_error = |cause| ServerError::Database { path: path.clone(), cause };
        let create = || -> Result<_, redb::Error> {
            create_private_file(&temporary_path)?;
            Ok(redb::Database::create(&temporary_path)?)
        };
        Self { path: path.clone(), database: create().map_err(wrap_error)? }.commit(records)?;
        let result =
            std::fs::rename(&temporary_path, &path).and_then(|()| sync_parent_directory(&path));
        result.map_err(|cause| wrap_error(cause.into()))
    }

    /// Opens the database, and verifies its checksums. It fails while another process has it open.
    pub fn open(data_directory: &Path) -> Result<Self, ServerError> {
        let path = data_directory.join(FILE_NAME);
        if !Self::exists(data_directory) {
            return Err(ServerError::MissingDatabase { path });
        }
        let open = || -> Result<_, redb::Error> {
            if path.metadata()?.len() == 0 {
                return Err(redb::Error::Corrupted("the file is empty".into()));
            }
            let file = OpenOptions::new().read(true).write(true).open(&path)?;
            // Release 0.3 created the file with the mode of the umask. Only its owner can change that.
            file.set_permissions(Permissions::from_mode(0o600)).ok();
            Ok(open_verified_database(Arc::new(FileBackend::new(file)), 0, CACHE_BYTES)?)
        };
        match open() {
            Ok(database) => Ok(Self { path, database }),
            Err(cause) => Err(ServerError::Database { path, cause }),
        }
    }

    pub fn read_records(&self) -> Result<Vec<Record>, ServerError> {
        let read = || -> Result<Vec<Result<Record, DecodeError>>, redb::Error> {
            let transaction = self.database.begin_write()?;
            let mut records = Vec::new();
            for entry in transaction.open_table(RECORDS)?.iter()? {
                records.push(Record::decode(entry?.1.value()));
            }
            Ok(records)
        };
        let records = read().map_err(|cause| self.wrap_error(cause))?;
        let records: Result<_, _> = records.into_iter().collect();
        records.map_err(|cause| ServerError::CorruptRecord { path: self.path.clone(), cause })
    }

    /// Makes `changes` durable atomically.
    pub fn commit(&self, changes: &[(RecordKey, Record)]) -> Result<(), ServerError> {
        let commit = || -> Result<(), redb::Error> {
            let mut transaction = self.database.begin_write()?;
            transaction.set_two_phase_commit(true);
            let mut table = transaction.open_table(RECORDS)?;
            for (key, record) in changes {
                table.insert(&encode(key)[..], &record.encode()[..])?;
            }
            drop(table);
            Ok(transaction.commit()?)
        };
        commit().map_err(|cause| self.wrap_error(cause))
    }

    fn wrap_error(&self, cause: redb::Error) -> ServerError {
        ServerError::Database { path: self.path.clone(), cause }
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use meshpay_protocol::{Amount, NodeKey};

    use super::*;
    use meshpay_ledger::wire::{Adjustment, AdjustmentKind, DepositId};

    const NOTE_BYTES: usize = 256;

    fn build_change(index: usize) -> (RecordKey, Record) {
        let adjustment = Adjustment {
            id: DepositId((index as u128).to_be_bytes()),
            account: NodeKey([1; 32]),
            amount: Amount(1),
            kind: AdjustmentKind::Credit,
            note: format!("note {index:<NOTE_BYTES$}"),
        };
        (RecordKey::Adjustment(adjustment.id), Record::Adjustment(adjustment))
    }

    #[test]
    fn bit_that_flips_in_an_open_database_gets_no_valid_checksum() {
        let directory = tempfile::tempdir().unwrap();
        let changes = Vec::from_iter((0..3 * CACHE_BYTES / NOTE_BYTES).map(build_change));
        Database::create(directory.path(), &changes).unwrap();
        let database = Database::open(directory.path()).unwrap();
        // This evicts the first records from the cache.
        assert_eq!(database.read_records().unwrap().len(), changes.len());
        let bytes = std::fs::read(&database.path).unwrap();
        let offset = bytes.windows(7).position(|window| window == b"note 0 ").unwrap();
        let file = OpenOptions::new().write(true).open(&database.path).unwrap();
        file.write_all_at(b"o", offset as u64).unwrap();

        let error = database.commit(&[build_change(1)]).unwrap_err();
        assert!(error.to_string().contains("is damaged"), "{error}");
        drop(database);
        assert!(matches!(Database::open(directory.path()), Err(ServerError::Database { .. })));
    }
}
