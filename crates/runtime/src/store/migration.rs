//! Copies a store of an earlier version into a new store, and converts its records.

use std::sync::{Arc, Mutex, RwLock};

use meshpay_platform::verified_backend::open_verified_database;
use meshpay_protocol::migration::{find_history_loss, migrate_store};
use meshpay_protocol::{StoreError, WriteBatch};
use redb::backends::InMemoryBackend;
use redb::{BackendError, StorageBackend};

use super::log::MAGIC;
use super::{
    CACHE_BYTES, DatabaseError, RECORDS, RedbStore, begin_transaction, convert_backend_error,
    read_metadata,
};

const FLAGS_OFFSET: u64 = 9;

/// Returns the version of the store in `backend`, if it needs a migration.
pub(super) fn find_earlier_version(
    backend: &impl StorageBackend,
) -> Result<Option<u64>, DatabaseError> {
    let mut header = [0; 16];
    backend.read(0, &mut header).map_err(convert_backend_error)?;
    Ok(match header.strip_prefix(MAGIC) {
        Some(version) => (version == 2_u64.to_le_bytes()).then_some(2),
        None => header.starts_with(b"redb").then_some(1),
    })
}

/// No checksum covers the flag that selects one of redb's two commit slots. If it selects the older,
/// this returns the flags that make redb recover: it then takes the newer one if that verifies, and else the older.
fn find_recovery_flags(backend: &impl StorageBackend) -> Result<Option<u8>, BackendError> {
    const TRANSACTION_ID_OFFSETS: [u64; 2] = [168, 296];
    const PRIMARY_SLOT: u8 = 1;
    const RECOVERY_REQUIRED: u8 = 2;
    const TWO_PHASE_COMMIT: u8 = 4;
    let (mut flags, mut ids) = ([0], [[0; 8]; 2]);
    backend.read(FLAGS_OFFSET, &mut flags)?;
    for (offset, id) in TRANSACTION_ID_OFFSETS.into_iter().zip(&mut ids) {
        backend.read(offset, id)?;
    }
    let (ids, primary_index) = (ids.map(u64::from_le_bytes), usize::from(flags[0] & PRIMARY_SLOT));
    let recovery_flags = flags[0] & !TWO_PHASE_COMMIT | RECOVERY_REQUIRED;
    Ok((ids[primary_index] < ids[1 - primary_index]).then_some(recovery_flags))
}

fn copy_to_memory(backend: &impl StorageBackend) -> Result<InMemoryBackend, BackendError> {
    let (copy, mut bytes) = (InMemoryBackend::new(), vec![0; backend.len()? as usize]);
    backend.read(0, &mut bytes)?;
    copy.set_len(bytes.len() as u64)?;
    copy.write(0, &bytes)?;
    Ok(copy)
}

/// Opens a store of version 1, which is a redb database with no log, for reading.
fn open_version_1(backend: impl StorageBackend) -> Result<RedbStore, DatabaseError> {
    if let Some(flags) = find_recovery_flags(&backend).map_err(convert_backend_error)? {
        // A damaged slot may only look older, and a recovery would drop it without an error.
        let copy = copy_to_memory(&backend).map_err(convert_backend_error)?;
        open_verified_database(Arc::new(copy), 0, CACHE_BYTES)?;
        backend.write(FLAGS_OFFSET, &[flags]).map_err(convert_backend_error)?;
    }
    let database = open_verified_database(Arc::new(backend), 0, CACHE_BYTES)?;
    match read_metadata(&database, "version")? {
        1 => Ok(RedbStore { database, log: Mutex::new(None), logged: RwLock::default() }),
        version => Err(DatabaseError::UnsupportedVersion(version)),
    }
}

fn convert_store_error(error: StoreError) -> DatabaseError {
    match error {
        StoreError::Read(cause) => DatabaseError::Device(cause),
        error => DatabaseError::Corrupt(error.to_string()),
    }
}

impl RedbStore {
    /// Creates a store in the empty backend `new` with the records of the earlier store in `old`.
    /// It changes none of those, so a migration that was interrupted starts again.
    pub fn migrate_backend(
        old: impl StorageBackend,
        new: impl StorageBackend,
    ) -> Result<Self, DatabaseError> {
        let is_version_1 = find_earlier_version(&old)? == Some(1);
        let old =
            if is_version_1 { open_version_1(old)? } else { Self::open_version(Arc::new(old), 2)? };
        let store = Self::open_backend(new)?;
        let transaction = begin_transaction(&store.database)?;
        let mut table = transaction.open_table(RECORDS)?;
        for entry in migrate_store(&old) {
            let (key, value) = entry.map_err(convert_store_error)?;
            table.insert(key.as_slice(), value.as_slice())?;
        }
        drop(table);
        transaction.commit()?;
        if is_version_1
            && let Some((key, value)) = find_history_loss(&store).map_err(convert_store_error)?
        {
            let records = [(key, Some(value))].into();
            store.commit(&WriteBatch { records, ..WriteBatch::default() })?;
        }
        Ok(store)
    }
}
