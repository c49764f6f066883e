//! A reliable, ordered stream of items over datagrams: go-back-N with exponential back-off.

use std::collections::VecDeque;
use std::time::Duration;

use meshpay_base::Instant;

use crate::wire::{Item, Segment};

/// How long an acknowledgement waits to share a segment with items.
const ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(200);
const INITIAL_TIMEOUT: Duration = ACKNOWLEDGEMENT_DELAY.saturating_mul(2);
const MAX_TIMEOUT: Duration = Duration::from_millis(1600);
/// Small enough for the receiver's default socket buffer.
const WINDOW_ITEM_COUNT: usize = 64;
/// Received items are acknowledged without delay once they reach this count, or this size.
const MAX_UNACKNOWLEDGED_ITEM_COUNT: usize = WINDOW_ITEM_COUNT / 4;
const MAX_UNACKNOWLEDGED_BYTES: usize = 8 << 10;
/// A segment holds more than this only if its single item does.
const SEGMENT_BYTES: usize = 1200;
/// An upper bound on the encoding of an item without its frame.
const ITEM_OVERHEAD_BYTES: usize = 16;

/// The received items that no segment has acknowledged yet.
#[derive(Debug)]
struct PendingAcknowledgement {
    due_at: Instant,
    item_count: usize,
    byte_count: usize,
}

/// One end of a session: sends items of type `T` and acknowledges the opposite stream.
#[derive(Debug)]
pub struct Stream<T> {
    /// The unacknowledged items. The first `in_flight_count` have been sent.
    queue: VecDeque<T>,
    in_flight_count: usize,
    queued_frame_bytes: usize,
    acknowledged_count: u64,
    received_count: u64,
    pending_acknowledgement: Option<PendingAcknowledgement>,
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
            pending_acknowledgement: None,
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

    /// Applies the acknowledgement in `segment` and returns its new items, in order. New items are
    /// acknowledged by the next segment that is sent, or after a delay; a duplicate or a gap at once.
    pub fn handle_segment<U: Item>(&mut self, now: Instant, segment: Segment<U>) -> Vec<U> {
        self.handle_acknowledgement(now, segment.received_count);
        let mut items = segment.items;
        if items.is_empty() {
            return items;
        }
        let pending = self.pending_acknowledgement.get_or_insert(PendingAcknowledgement {
            due_at: now + ACKNOWLEDGEMENT_DELAY,
            item_count: 0,
            byte_count: 0,
        });
        pending.item_count += items.len();
        pending.byte_count += items.iter().map(U::get_frame_length).sum::<usize>();
        if segment.first_sequence != self.received_count
            || pending.item_count >= MAX_UNACKNOWLEDGED_ITEM_COUNT
            || pending.byte_count >= MAX_UNACKNOWLEDGED_BYTES
        {
            pending.due_at = now;
        }
        let duplicate_count = self.received_count.checked_sub(segment.first_sequence);
        items.drain(..duplicate_count.unwrap_or(u64::MAX).min(items.len() as u64) as usize);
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

    /// Returns when the unacknowledged items are sent again, or an acknowledgement is due.
    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.pending_acknowledgement.iter().map(|pending| pending.due_at).chain(self.deadline).min()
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
        if items.is_empty()
            && self.pending_acknowledgement.as_ref().is_none_or(|it| it.due_at > now)
        {
            return None;
        }
        self.pending_acknowledgement = None;
        self.in_flight_count += items.len();
        if self.in_flight_count > 0 {
            self.deadline.get_or_insert(now + self.timeout);
        }
        Some(Segment { received_count: self.received_count, first_sequence, items })
    }
}
