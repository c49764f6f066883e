//! Copies a store of version 1, which is a redb database with no log, into a new store.

use std::sync::Arc;

use meshpay_ledger::verified_backend::open_verified_database;
use meshpay_protocol::migration::{find_history_loss, upgrade_record};
use meshpay_protocol::{StoreError, WriteBatch};
use redb::{BackendError, ReadableDatabase, ReadableTable, StorageBackend};

use super::{
    CACHE_BYTES, DatabaseError, METADATA, RECORDS, RedbStore, begin_transaction,
    convert_backend_error,
};

pub(super) fn is_version_1(backend: &impl StorageBackend) -> Result<bool, DatabaseError> {
    let mut magic = [0; 4];
    backend.read(0, &mut magic).map_err(convert_backend_error)?;
    Ok(magic == *b"redb")
}

/// No checksum covers the flag that selects one of redb's two commit slots. If it selects the older,
/// this makes redb recover: it then takes the newer one if that verifies, and else the older.
fn request_newest_commit(backend: &impl StorageBackend) -> Result<(), BackendError> {
    const FLAGS_OFFSET: u64 = 9;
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
    if ids[primary_index] < ids[1 - primary_index] {
        backend.write(FLAGS_OFFSET, &[flags[0] & !TWO_PHASE_COMMIT | RECOVERY_REQUIRED])?;
    }
    Ok(())
}

impl RedbStore {
    /// Creates a store in the empty backend `new` with the records of the version 1 store in `old`.
    /// It changes none of those, so a migration that was interrupted starts again.
    pub fn migrate_backend(
        old: impl StorageBackend,
        new: impl StorageBackend,
    ) -> Result<Self, DatabaseError> {
        request_newest_commit(&old).map_err(convert_backend_error)?;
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
