//! A reliable, ordered stream of items over datagrams: go-back-N with exponential back-off.

use std::collections::VecDeque;
use std::time::Duration;

use meshpay_base::Instant;

use crate::wire::{Item, Segment};

/// Longer than a full link queue takes to drain, so that a credit can carry the acknowledgement.
const INITIAL_TIMEOUT: Duration = Duration::from_millis(200);
const MAX_TIMEOUT: Duration = Duration::from_millis(1600);
/// Small enough for the receiver's default socket buffer.
const WINDOW_ITEM_COUNT: usize = 64;
/// A segment holds more than this only if its single item does.
const SEGMENT_BYTES: usize = 1200;
/// An upper bound on the encoding of an item without its frame.
const ITEM_OVERHEAD_BYTES: usize = 16;

/// One end of a session: sends items of type `T` and acknowledges the opposite stream.
#[derive(Debug)]
pub struct Stream<T> {
    /// The unacknowledged items. The first `in_flight_count` have been sent.
    queue: VecDeque<T>,
    in_flight_count: usize,
    queued_frame_bytes: usize,
    acknowledged_count: u64,
    received_count: u64,
    is_acknowledgement_due: bool,
    timeout: Duration,
    deadline: Option<Instant>,
}

impl<T> Default for Stream<T> {
    fn default() -> Self {
        Self {
            queue: VecDeque::new(),
            in_flight_count: 0,
            queued_frame_bytes: 0,
            acknowledged_count: 0,
            received_count: 0,
            is_acknowledgement_due: false,
            timeout: INITIAL_TIMEOUT,
            deadline: None,
        }
    }
}

impl<T: Item> Stream<T> {
    /// Queues `item`. The caller bounds the queue.
    pub fn push_item(&mut self, item: T) {
        self.queued_frame_bytes += item.get_frame_length();
        self.queue.push_back(item);
    }

    /// Returns the number of unacknowledged items.
    pub fn get_queued_count(&self) -> usize {
        self.queue.len()
    }

    /// Returns the total length of the frames in the unacknowledged items.
    pub fn get_queued_frame_bytes(&self) -> usize {
        self.queued_frame_bytes
    }

    /// Makes the next [`poll_segment`](Self::poll_segment) return a segment, with items or without.
    pub fn request_acknowledgement(&mut self) {
        self.is_acknowledgement_due = true;
    }

    /// Applies the acknowledgement in `segment` and returns its new items, in order. New items are
    /// acknowledged by the next segment that is sent; a duplicate or a gap forces one.
    pub fn handle_segment<U>(&mut self, now: Instant, segment: Segment<U>) -> Vec<U> {
        self.handle_acknowledgement(now, segment.received_count);
        let mut items = segment.items;
        if segment.first_sequence != self.received_count && !items.is_empty() {
            self.is_acknowledgement_due = true;
            let duplicate_count = self.received_count.checked_sub(segment.first_sequence);
            items.drain(..duplicate_count.unwrap_or(u64::MAX).min(items.len() as u64) as usize);
        }
        self.received_count += items.len() as u64;
        items
    }

    fn handle_acknowledgement(&mut self, now: Instant, received_count: u64) {
        let new_count = received_count.saturating_sub(self.acknowledged_count);
        if new_count == 0 || new_count > self.queue.len() as u64 {
            return;
        }
        for item in self.queue.drain(..new_count as usize) {
            self.queued_frame_bytes -= item.get_frame_length();
        }
        self.acknowledged_count = received_count;
        self.in_flight_count = self.in_flight_count.saturating_sub(new_count as usize);
        self.timeout = INITIAL_TIMEOUT;
        self.deadline = (self.in_flight_count > 0).then(|| now + self.timeout);
    }

    /// Returns when the unacknowledged items are sent again.
    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.deadline
    }

    /// Schedules a retransmission if the deadline has passed, and returns whether it has.
    pub fn handle_timeout(&mut self, now: Instant) -> bool {
        let is_expired = self.deadline.take_if(|deadline| *deadline <= now).is_some();
        if is_expired {
            self.in_flight_count = 0;
            self.timeout = (self.timeout * 2).min(MAX_TIMEOUT);
        }
        is_expired
    }

    /// Returns the next segment to send.
    pub fn poll_segment(&mut self, now: Instant) -> Option<Segment<T>> {
        let first_sequence = self.acknowledged_count + self.in_flight_count as u64;
        let mut items = Vec::new();
        let mut byte_count = 0;
        // After a timeout only one segment is in flight. The receiver is usually paused or
        // overloaded, and copies of the whole window would overflow its socket.
        let is_probing = self.timeout > INITIAL_TIMEOUT && self.in_flight_count > 0;
        let window_item_count = if is_probing { 0 } else { WINDOW_ITEM_COUNT };
        for item in self.queue.iter().take(window_item_count).skip(self.in_flight_count) {
            byte_count += item.get_frame_length() + ITEM_OVERHEAD_BYTES;
            if byte_count > SEGMENT_BYTES && !items.is_empty() {
                break;
            }
            items.push(item.clone());
        }
        if !std::mem::take(&mut self.is_acknowledgement_due) && items.is_empty() {
            return None;
        }
        self.in_flight_count += items.len();
        if self.in_flight_count > 0 {
            self.deadline.get_or_insert(now + self.timeout);
        }
        Some(Segment { received_count: self.received_count, first_sequence, items })
    }
}
