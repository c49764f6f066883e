//! The ledger's records in redb.

use std::path::{Path, PathBuf};

use meshpay_protocol::codec::{DecodeError, encode};
use redb::{ReadableTable, TableDefinition};

use super::ServerError;
use crate::directory::sync_parent_directory;
use crate::{Record, RecordKey};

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

    /// Creates the database with `records`. The file gets its name only when it is complete.
    pub fn create(
        data_directory: &Path,
        records: &[(RecordKey, Record)],
    ) -> Result<(), ServerError> {
        let path = data_directory.join(FILE_NAME);
        let temporary_path = path.with_added_extension("new");
        let wrap_error = |cause| ServerError::Database { path: path.clone(), cause };
        let create = || -> Result<_, redb::Error> {
            std::fs::File::create(&temporary_path)?;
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
            let mut builder = redb::Database::builder();
            Ok(builder.set_cache_size(CACHE_BYTES).set_check_integrity_on_open(true).open(&path)?)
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
