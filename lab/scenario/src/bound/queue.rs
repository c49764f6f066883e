//! The priority queue of a journey search.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use crate::NodeId;

/// A time in microseconds, and the node that a message reaches then.
type Entry = (u64, NodeId);

/// Yields the earliest entry first. Most entries are added in ascending order, because all ordinary
/// links have one flight time, and those bypass the heap (`journal/measurements/omniscient-bound.md`).
#[derive(Default)]
pub(super) struct ArrivalQueue {
    ascending: VecDeque<Entry>,
    heap: BinaryHeap<Reverse<Entry>>,
}

impl ArrivalQueue {
    pub fn clear(&mut self) {
        self.ascending.clear();
        self.heap.clear();
    }

    pub fn push(&mut self, entry: Entry) {
        self.heap.push(Reverse(entry));
    }

    /// Adds an entry that is no earlier than any other that was added with this method.
    pub fn push_ascending(&mut self, entry: Entry) {
        debug_assert!(self.ascending.back().is_none_or(|last| last.0 <= entry.0));
        self.ascending.push_back(entry);
    }

    pub fn peek(&self) -> Option<Entry> {
        if self.is_heap_first() {
            self.heap.peek().map(|it| it.0)
        } else {
            self.ascending.front().copied()
        }
    }

    pub fn pop(&mut self) -> Option<Entry> {
        if self.is_heap_first() {
            self.heap.pop().map(|it| it.0)
        } else {
            self.ascending.pop_front()
        }
    }

    fn is_heap_first(&self) -> bool {
        self.heap.peek().is_some_and(|it| self.ascending.front().is_none_or(|first| it.0 < *first))
    }
}
