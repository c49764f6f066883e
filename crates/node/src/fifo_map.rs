//! A map of bounded size.

use std::collections::{BTreeMap, VecDeque};

/// A map that holds at most `CAPACITY` keys, and evicts the one that was first inserted.
#[derive(Debug)]
pub(crate) struct FifoMap<K, V, const CAPACITY: usize> {
    values: BTreeMap<K, V>,
    keys_by_age: VecDeque<K>,
}

impl<K, V, const CAPACITY: usize> Default for FifoMap<K, V, CAPACITY> {
    fn default() -> Self {
        Self { values: BTreeMap::new(), keys_by_age: VecDeque::new() }
    }
}

impl<K: Copy + Ord, V, const CAPACITY: usize> FifoMap<K, V, CAPACITY> {
    pub fn get(&self, key: &K) -> Option<&V> {
        self.values.get(key)
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.values.get_mut(key)
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let value = self.values.remove(key)?;
        let index = self.keys_by_age.iter().rposition(|other| other == key);
        self.keys_by_age.remove(index.expect("every key has an age"));
        Some(value)
    }

    /// Removes the oldest keys for as long as their values are `is_expired`.
    pub fn remove_expired(&mut self, is_expired: impl Fn(&V) -> bool) {
        while let Some(key) = self.keys_by_age.pop_front_if(|key| is_expired(&self.values[key])) {
            self.values.remove(&key);
        }
    }

    /// Returns whether `key` is new. An existing key gets `value` and keeps its age.
    pub fn insert(&mut self, key: K, value: V) -> bool {
        if self.values.insert(key, value).is_some() {
            return false;
        }
        if self.keys_by_age.len() == CAPACITY
            && let Some(oldest) = self.keys_by_age.pop_front()
        {
            self.values.remove(&oldest);
        }
        self.keys_by_age.push_back(key);
        true
    }
}
