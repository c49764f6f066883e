//! The durable key-value store, as the I/O-free code sees it.

mod channel_list;
mod copy_marker;
mod keys;
pub mod migration;
mod records;
mod signed;

use std::collections::BTreeMap;
use std::ops::Bound;

pub use self::copy_marker::CopyMarkerId;
pub(crate) use self::keys::Key;
pub(crate) use self::records::{decode_record, read_record, scan_records};
use crate::codec::DecodeError;
use crate::ledger::ChannelList;

/// A key and its value.
pub type Entry = (Vec<u8>, Vec<u8>);

/// Why a read failed. The node that met it must be dropped and booted again.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    /// The storage device or database reported an error.
    #[error("the store cannot be read: {0}")]
    Read(String),
    /// A record does not decode.
    #[error("the store holds an unreadable record with key {key:02x?}: {cause}")]
    Corrupt { key: Vec<u8>, cause: DecodeError },
    /// The store or the channel list was written by another identity.
    #[error("the store or the channel list belongs to another identity key")]
    ForeignIdentity,
}

/// Read access to everything that earlier batches committed. A batch that is being committed may
/// or may not be visible.
pub trait Store {
    /// The value of `key`.
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError>;

    /// The last `limit` entries with a key in `start..end`, in descending key order.
    fn scan_backward(
        &self,
        start: &[u8],
        end: &[u8],
        limit: usize,
    ) -> Result<Vec<Entry>, StoreError>;
}

/// The changes of one commit.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct WriteBatch {
    /// Applied atomically. `None` deletes the key.
    pub records: BTreeMap<Vec<u8>, Option<Vec<u8>>>,
    /// When present, replaces the channel list file atomically, before `records` are applied.
    pub channel_list: Option<ChannelList>,
    /// Whether no peer would show a copy of the store that it lacks this batch, or only too late. The host then
    /// replaces the store's copy marker (S9).
    pub needs_new_copy_marker: bool,
}

impl WriteBatch {
    /// Whether the batch changes nothing.
    pub fn is_empty(&self) -> bool {
        self.records.is_empty() && self.channel_list.is_none()
    }
}

/// A [`Store`] in memory, for simulations and tests.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub struct MemoryStore(BTreeMap<Vec<u8>, Vec<u8>>);

impl MemoryStore {
    /// Applies the records of `batch`. The caller keeps the channel list.
    pub fn apply(&mut self, batch: &WriteBatch) {
        for (key, value) in &batch.records {
            match value {
                Some(value) => self.0.insert(key.clone(), value.clone()),
                None => self.0.remove(key),
            };
        }
    }
}

impl Store for MemoryStore {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        Ok(self.0.get(key).cloned())
    }

    fn scan_backward(
        &self,
        start: &[u8],
        end: &[u8],
        limit: usize,
    ) -> Result<Vec<Entry>, StoreError> {
        let entries = self.0.range::<[u8], _>((Bound::Included(start), Bound::Excluded(end)));
        Ok(entries.rev().take(limit).map(|(key, value)| (key.clone(), value.clone())).collect())
    }
}
