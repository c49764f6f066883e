//! A priority queue that is first in, first out among equal keys.

use std::cmp::Ordering;
use std::collections::BinaryHeap;

/// Items in order of `K`, then of insertion.
pub struct TimeQueue<K, T> {
    heap: BinaryHeap<Entry<K, T>>,
    next_sequence: u64,
}

impl<K: Ord + Copy, T> Default for TimeQueue<K, T> {
    fn default() -> Self {
        Self { heap: BinaryHeap::new(), next_sequence: 0 }
    }
}

impl<K: Ord + Copy, T> TimeQueue<K, T> {
    /// Inserts `item` after every item whose key is at most `key`.
    pub fn push(&mut self, key: K, item: T) {
        self.heap.push(Entry { key, sequence: self.next_sequence, item });
        self.next_sequence += 1;
    }

    /// Returns the smallest key.
    pub fn peek_key(&self) -> Option<K> {
        self.heap.peek().map(|entry| entry.key)
    }

    /// Removes the first item if its key is at most `max_key`.
    pub fn pop_until(&mut self, max_key: K) -> Option<(K, T)> {
        self.peek_key().filter(|key| *key <= max_key)?;
        self.heap.pop().map(|entry| (entry.key, entry.item))
    }
}

struct Entry<K, T> {
    key: K,
    sequence: u64,
    item: T,
}

impl<K: Ord, T> Ord for Entry<K, T> {
    /// Reversed, since `BinaryHeap` pops its greatest element.
    fn cmp(&self, other: &Self) -> Ordering {
        (&other.key, other.sequence).cmp(&(&self.key, self.sequence))
    }
}

impl<K: Ord, T> PartialOrd for Entry<K, T> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<K: Ord, T> PartialEq for Entry<K, T> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl<K: Ord, T> Eq for Entry<K, T> {}
