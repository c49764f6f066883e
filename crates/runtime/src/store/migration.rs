//! Copies a store of version 1, which is a redb database with no log, into a new store.

use std::sync::Arc;

use meshpay_platform::verified_backend::open_verified_database;
use meshpay_protocol::migration::{find_history_loss, upgrade_record};
use meshpay_protocol::{StoreError, WriteBatch};
use redb::backends::InMemoryBackend;
use redb::{BackendError, ReadableDatabase, ReadableTable, StorageBackend};

use super::{
    CACHE_BYTES, DatabaseError, METADATA, RECORDS, RedbStore, begin_transaction,
    convert_backend_error,
};

const FLAGS_OFFSET: u64 = 9;

pub(super) fn is_version_1(backend: &impl StorageBackend) -> Result<bool, DatabaseError> {
    let mut magic = [0; 4];
    backend.read(0, &mut magic).map_err(convert_backend_error)?;
    Ok(magic == *b"redb")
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

impl RedbStore {
    /// Creates a store in the empty backend `new` with the records of the version 1 store in `old`.
    /// It changes none of those, so a migration that was interrupted starts again.
    pub fn migrate_backend(
        old: impl StorageBackend,
        new: impl StorageBackend,
    ) -> Result<Self, DatabaseError> {
        if let Some(flags) = find_recovery_flags(&old).map_err(convert_backend_error)? {
            // A damaged slot may only look older, and a recovery would drop it without an error.
            let copy = copy_to_memory(&old).map_err(convert_backend_error)?;
            open_verified_database(Arc::new(copy), 0, CACHE_BYTES)?;
            old.write(FLAGS_OFFSET, &[flags]).map_err(convert_backend_error)?;
        }
        let old = open_verified_database(Arc::new(old), 0, CACHE_BYTES)?;
        let reader = old.begin_read()?;
        let version = reader.open_table(METADATA)?.get("version")?.map_or(0, |it| it.value());
        if version != 1 {
            return Err(DatabaseError::UnsupportedVersion(version));
        }
        let store = Self::open_backend(new)?;
        let transaction = begin_transaction(&store.database)?;
        let mut table = transaction.open_table(RECORDS)?;
        for entry in reader.open_table(RECORDS)?.iter()? {
            let (key, value) = entry?;
            let records = upgrade_record(key.value(), value.value())
                .map_err(|error| DatabaseError::Corrupt(error.to_string()))?;
            for (key, value) in records {
                table.insert(key.as_slice(), value.as_slice())?;
            }
        }
        drop(table);
        transaction.commit()?;
        let loss = find_history_loss(&store).map_err(|error| match error {
            StoreError::Read(cause) => DatabaseError::Device(cause),
            error => DatabaseError::Corrupt(error.to_string()),
        })?;
        if let Some((key, value)) = loss {
            store
                .commit(&WriteBatch { records: [(key, Some(value))].into(), channel_list: None })?;
        }
        Ok(store)
    }
}
