//! Holds every effect back until the writes made before it are durable.

use std::collections::{BTreeMap, VecDeque};

use minicbor::Encode;

use super::Effect;
use crate::codec::{Stored, encode, encode_stored};
use crate::ledger::ChannelList;
use crate::store::{Key, Store, StoreError, WriteBatch, decode_record, read_record};

/// Writes and the effects that wait for them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Transaction {
    batch: WriteBatch,
    effects: Vec<Effect>,
}

/// The only way out of the engine. An effect moves from `open` to `committing` to `durable`, and
/// only `durable` can be read.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Outbox {
    open: Transaction,
    committing: Option<Transaction>,
    durable: VecDeque<Effect>,
    has_committed: bool,
}

impl Outbox {
    pub fn push(&mut self, effect: Effect) {
        self.open.effects.push(effect);
    }

    pub fn put<T: Encode<()>>(&mut self, key: Key, value: &T) {
        self.open.batch.records.insert(encode(&key), Some(encode_stored(value)));
    }

    pub fn delete(&mut self, key: Key) {
        self.open.batch.records.insert(encode(&key), None);
    }

    pub fn put_channel_list(&mut self, list: ChannelList) {
        self.open.batch.channel_list = Some(list);
        self.require_new_copy_marker();
    }

    /// Sets [`WriteBatch::needs_new_copy_marker`] for the open writes.
    pub fn require_new_copy_marker(&mut self) {
        self.open.batch.needs_new_copy_marker = true;
    }

    /// Reads `key`, with the writes that are not durable yet.
    pub fn get<T: Stored>(&self, store: &dyn Store, key: Key) -> Result<Option<T>, StoreError> {
        let bytes = encode(&key);
        let mut transactions = std::iter::once(&self.open).chain(&self.committing);
        match transactions.find_map(|transaction| transaction.batch.records.get(&bytes)) {
            Some(value) => value.as_ref().map(|value| decode_record(bytes, value)).transpose(),
            None => read_record(store, key),
        }
    }

    /// The last `limit` durable records from `first` to `last`, with the writes that are not durable yet.
    pub fn scan<T: Stored>(
        &self,
        store: &dyn Store,
        first: Key,
        last: Key,
        limit: usize,
    ) -> Result<Vec<T>, StoreError> {
        let range = encode(&first)..[encode(&last), vec![0]].concat();
        let durable = store.scan_backward(&range.start, &range.end, limit)?;
        let mut records =
            BTreeMap::from_iter(durable.iter().map(|(key, value)| (key, Some(value))));
        for transaction in self.committing.iter().chain([&self.open]) {
            let writes = transaction.batch.records.range(range.clone());
            records.extend(writes.map(|(key, value)| (key, value.as_ref())));
        }
        records
            .into_iter()
            .filter_map(|(key, value)| Some(decode_record(key.clone(), value?)))
            .collect()
    }

    pub fn is_committing(&self) -> bool {
        self.committing.is_some()
    }

    /// Closes the open transaction. Without writes its effects are released at once.
    pub fn begin_commit(&mut self) -> Option<WriteBatch> {
        assert!(!self.is_committing(), "one commit runs at a time");
        let transaction = std::mem::take(&mut self.open);
        if transaction.batch.is_empty() {
            self.durable.extend(transaction.effects);
            return None;
        }
        Some(self.committing.insert(transaction).batch.clone())
    }

    /// Whether a commit of this boot has finished.
    pub fn has_committed(&self) -> bool {
        self.has_committed
    }

    pub fn finish_commit(&mut self) {
        self.has_committed = true;
        self.durable.extend(self.committing.take().expect("a commit is in progress").effects);
    }

    /// The bug of [`Defect::NoFsync`](super::Defect::NoFsync).
    pub fn release_before_commit(&mut self) {
        self.durable.extend(self.committing.iter_mut().flat_map(|open| open.effects.drain(..)));
    }

    pub fn pop(&mut self) -> Option<Effect> {
        self.durable.pop_front()
    }
}
