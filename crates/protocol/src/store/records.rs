//! Reads and decodes stored records.

use serde::de::DeserializeOwned;

use super::{Key, Store, StoreError};
use crate::codec::{decode_stored, encode};

pub(crate) const RECORD_VERSION: u8 = 4;

/// The last `limit` durable records from `start` up to, and without, `end`, in descending order.
pub(crate) fn scan_records<T: DeserializeOwned>(
    store: &dyn Store,
    start: Key,
    end: Key,
    limit: usize,
) -> Result<Vec<T>, StoreError> {
    let entries = store.scan_backward(&encode(&start), &encode(&end), limit)?;
    entries.into_iter().map(|(key, value)| decode_record(key, &value)).collect()
}

/// Reads the durable record `key`.
pub(crate) fn read_record<T: DeserializeOwned>(
    store: &dyn Store,
    key: Key,
) -> Result<Option<T>, StoreError> {
    let key = encode(&key);
    store.get(&key)?.map(|value| decode_record(key, &value)).transpose()
}

pub(crate) fn decode_record<T: DeserializeOwned>(
    key: Vec<u8>,
    value: &[u8],
) -> Result<T, StoreError> {
    decode_stored(RECORD_VERSION, value).map_err(|cause| StoreError::Corrupt { key, cause })
}
