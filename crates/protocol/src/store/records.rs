//! Reads and decodes stored records.

use super::{Key, Store, StoreError};
use crate::codec::{Stored, decode_stored, encode};

/// The last `limit` durable records from `start` up to, and without, `end`, in descending order.
pub(crate) fn scan_records<T: Stored>(
    store: &dyn Store,
    start: Key,
    end: Key,
    limit: usize,
) -> Result<Vec<T>, StoreError> {
    let entries = store.scan_backward(&encode(&start), &encode(&end), limit)?;
    entries.into_iter().map(|(key, value)| decode_record(key, &value)).collect()
}

/// Reads the durable record `key`.
pub(crate) fn read_record<T: Stored>(store: &dyn Store, key: Key) -> Result<Option<T>, StoreError> {
    let key = encode(&key);
    store.get(&key)?.map(|value| decode_record(key, &value)).transpose()
}

pub(crate) fn decode_record<T: Stored>(key: Vec<u8>, value: &[u8]) -> Result<T, StoreError> {
    decode_stored(value).map_err(|cause| StoreError::Corrupt { key, cause })
}
