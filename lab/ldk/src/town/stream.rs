//! An ordered byte stream to one peer, over the mesh's best-effort messages.
//!
//! It has no keep-alives and never times out, so a connection outlives any change of the radio
//! path. Only a reboot ends it.

use std::collections::BTreeMap;
use std::time::Duration;

use meshpay_base::Instant;
use meshpay_node::DeliveryPath;
use serde::{Deserialize, Serialize};

use super::options::{Tuning, convert_ms};

/// Mesh topics are reused after this many blocks.
const BLOCK_TOPIC_COUNT: u64 = 120;
const ACK_TOPIC: u32 = 0;
const MAX_LIVE_TIMEOUT: Duration = Duration::from_secs(120);
/// A longer time to an acknowledgement was an outage, and says nothing about the live path.
const MAX_ROUND_TRIP_SAMPLE: Duration = Duration::from_secs(5);
/// What a byte in flight adds to the retransmission timeout: twice its time at 250 kbit/s.
const TIMEOUT_PER_BYTE: Duration = Duration::from_micros(64);

/// The payload of one mesh message.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Segment {
    /// Names the connection. A higher epoch replaces a lower one.
    pub epoch: u32,
    /// The position of `bytes` in the sender's stream.
    pub offset: u64,
    /// How much of the receiver's stream the sender has.
    pub ack_offset: u64,
    pub bytes: Vec<u8>,
}

/// A segment to send.
pub struct Transmission {
    pub segment: Segment,
    /// Present if the segment supersedes older ones with this topic.
    pub topic: Option<u32>,
}

/// One end of one connection.
#[derive(Default)]
pub struct Stream {
    epoch: u32,
    /// The bytes from `acked_offset` on.
    unacked_bytes: Vec<u8>,
    acked_offset: u64,
    /// The offset of the next byte to transmit.
    sent_offset: u64,
    /// Since when the peer owes an acknowledgement.
    waiting_since: Option<Instant>,
    retransmit_at: Option<Instant>,
    retry_count: u32,
    /// The retries that followed a timeout with no live path.
    loss_count: usize,
    /// The smoothed time from a transmission to its acknowledgement.
    round_trip: Duration,
    received_offset: u64,
    reordered_bytes: BTreeMap<u64, Vec<u8>>,
    /// The bytes received since the last acknowledgement.
    unreported_byte_count: usize,
    ack_at: Option<Instant>,
}

impl Stream {
    pub fn new(epoch: u32) -> Self {
        Self { epoch, ..Self::default() }
    }

    pub fn get_epoch(&self) -> u32 {
        self.epoch
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.retransmit_at.into_iter().chain(self.ack_at).min()
    }

    /// Returns for how long the peer has owed an acknowledgement.
    pub fn get_stall_duration(&self, now: Instant) -> Duration {
        self.waiting_since.map_or(Duration::ZERO, |since| now - since)
    }

    pub fn get_unacked_byte_count(&self) -> usize {
        self.unacked_bytes.len()
    }

    /// Appends `bytes` to the outgoing stream.
    pub fn write_bytes(&mut self, bytes: &[u8]) {
        self.unacked_bytes.extend(bytes);
    }

    /// Brings the retransmission forward, because the mesh found a way to the peer. The copies
    /// that the mesh holds take that way first.
    pub fn handle_reachable(&mut self, now: Instant, tuning: &Tuning) {
        if let Some(deadline) = &mut self.retransmit_at {
            *deadline = (now + convert_ms(tuning.min_retransmit_ms)).min(*deadline);
            self.retry_count = 0;
        }
    }

    /// Takes a segment of this stream's epoch, and returns the bytes that are now in order.
    pub fn handle_segment(&mut self, now: Instant, segment: Segment, tuning: &Tuning) -> Vec<u8> {
        self.handle_ack(now, segment.ack_offset);
        if segment.bytes.is_empty() {
            return Vec::new();
        }
        self.ack_at.get_or_insert(now + convert_ms(tuning.ack_delay_ms));
        let stored = self.reordered_bytes.entry(segment.offset).or_default();
        if stored.len() < segment.bytes.len() {
            *stored = segment.bytes;
        }
        let mut ordered_bytes = Vec::new();
        while let Some(entry) = self.reordered_bytes.first_entry()
            && let Some(known_count) = self.received_offset.checked_sub(*entry.key())
        {
            let bytes = entry.remove();
            let new_bytes = bytes.get(known_count as usize..).unwrap_or_default();
            self.received_offset += new_bytes.len() as u64;
            ordered_bytes.extend(new_bytes);
        }
        self.unreported_byte_count += ordered_bytes.len();
        if self.unreported_byte_count >= tuning.window_bytes as usize / 2 {
            self.ack_at = Some(now);
        }
        ordered_bytes
    }

    fn handle_ack(&mut self, now: Instant, ack_offset: u64) {
        if ack_offset <= self.acked_offset {
            return;
        }
        self.sent_offset = self.sent_offset.max(ack_offset);
        self.unacked_bytes.drain(..(ack_offset - self.acked_offset) as usize);
        self.acked_offset = ack_offset;
        if let (0, Some(since)) = (self.retry_count, self.waiting_since) {
            self.round_trip = (self.round_trip * 3 + (now - since).min(MAX_ROUND_TRIP_SAMPLE)) / 4;
        }
        (self.retry_count, self.loss_count) = (0, 0);
        self.waiting_since = (ack_offset < self.sent_offset).then_some(now);
        self.retransmit_at = None;
    }

    pub fn get_loss_count(&self) -> usize {
        self.loss_count
    }

    /// Puts off the retransmission while the mesh carries the segments, as a meshpay node does.
    pub fn handle_undeliverable(&mut self, now: Instant, path: DeliveryPath) {
        if let (Some(deadline), DeliveryPath::Carried(_)) = (&mut self.retransmit_at, path) {
            *deadline = (*deadline).max(now + path.compute_timeout(self.retry_count));
        }
    }

    /// Returns what is due. Call it after every other change, and at the deadline.
    pub fn poll_transmissions(
        &mut self,
        now: Instant,
        path: DeliveryPath,
        tuning: &Tuning,
    ) -> Vec<Transmission> {
        if self.retransmit_at.take_if(|deadline| *deadline <= now).is_some() {
            self.retry_count += 1;
            self.loss_count += usize::from(matches!(path, DeliveryPath::Carried(_)));
            self.sent_offset = self.acked_offset;
        }
        let is_carried = self.retry_count > 1 || !matches!(path, DeliveryPath::Live(_));
        let block_bytes = u64::from(tuning.block_bytes);
        let window_bytes = if is_carried { u64::MAX } else { tuning.window_bytes.into() };
        let end_offset = self.acked_offset + window_bytes.min(self.unacked_bytes.len() as u64);
        let mut transmissions = Vec::new();
        while self.sent_offset < end_offset {
            let block_index = self.sent_offset / block_bytes;
            let (start, end, topic) = if is_carried {
                // All of the block that is unacknowledged, so that it can supersede older copies.
                let start = (block_index * block_bytes).max(self.acked_offset);
                let topic = ACK_TOPIC + 1 + (block_index % BLOCK_TOPIC_COUNT) as u32;
                (start, (block_index + 1) * block_bytes, Some(topic))
            } else {
                (self.sent_offset, self.sent_offset + u64::from(tuning.segment_bytes), None)
            };
            self.sent_offset = end.min(end_offset);
            let segment = self.build_segment(start, self.sent_offset);
            transmissions.push(Transmission { segment, topic });
        }
        if transmissions.is_empty() && self.ack_at.is_some_and(|deadline| deadline <= now) {
            let segment = self.build_segment(self.acked_offset, self.acked_offset);
            transmissions.push(Transmission { segment, topic: Some(ACK_TOPIC) });
        }
        if !transmissions.is_empty() {
            (self.ack_at, self.unreported_byte_count) = (None, 0);
        }
        if !self.unacked_bytes.is_empty() && self.retransmit_at.is_none() {
            self.waiting_since.get_or_insert(now);
            self.retransmit_at = Some(now + self.compute_timeout(path, tuning));
        }
        transmissions
    }

    fn build_segment(&self, start_offset: u64, end_offset: u64) -> Segment {
        let [start, end] = [start_offset, end_offset].map(|at| (at - self.acked_offset) as usize);
        let (epoch, bytes) = (self.epoch, self.unacked_bytes[start..end].to_vec());
        Segment { epoch, offset: start_offset, ack_offset: self.received_offset, bytes }
    }

    /// Without a live path the timeouts are those of a meshpay node.
    fn compute_timeout(&self, path: DeliveryPath, tuning: &Tuning) -> Duration {
        let DeliveryPath::Live(latency) = path else {
            return path.compute_timeout(self.retry_count);
        };
        let first =
            convert_ms(tuning.min_retransmit_ms).max(3 * latency + convert_ms(tuning.ack_delay_ms));
        let sending_time = TIMEOUT_PER_BYTE.saturating_mul(self.unacked_bytes.len() as u32);
        let timeout = first.max(2 * self.round_trip) + sending_time;
        (timeout * (1 << self.retry_count.min(12))).min(MAX_LIVE_TIMEOUT)
    }
}

#[cfg(test)]
mod tests {
    use clap::Parser;
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    const PATH: DeliveryPath = DeliveryPath::Live(Duration::ZERO);

    proptest! {
        /// Each step writes at one end, and then delivers, duplicates or drops a segment.
        #[test]
        fn delivers_in_order_despite_loss_duplication_and_reordering(
            steps in vec((0..2usize, 0..3000usize, any::<usize>(), 0..3u8), 0..60),
        ) {
            let tuning = Tuning::parse_from(["test"]);
            let mut ends = [Stream::new(0), Stream::new(0)];
            let (mut written, mut received) = ([vec![], vec![]], [vec![], vec![]]);
            let (mut now, mut in_flight) = (Instant(0), Vec::new());
            let lossless_steps = (0..5000).map(|index| (index % 2, 0, 0, 0));
            for (side, byte_count, choice, fate) in steps.into_iter().chain(lossless_steps) {
                now = now + Duration::from_millis(200);
                let bytes: Vec<_> = (0..byte_count).map(|index| (index ^ choice) as u8).collect();
                ends[side].write_bytes(&bytes);
                written[side].extend(bytes);
                let transmissions = ends[side].poll_transmissions(now, PATH, &tuning);
                in_flight.extend(transmissions.into_iter().map(|sent| (side, sent.segment)));
                let Some(index) = choice.checked_rem(in_flight.len()) else { continue };
                let (sender, segment) =
                    if fate == 1 { in_flight[index].clone() } else { in_flight.remove(index) };
                if fate != 2 {
                    received[sender].extend(ends[1 - sender].handle_segment(now, segment, &tuning));
                }
            }
            prop_assert_eq!(received, written);
            prop_assert!(ends.iter().all(|end| end.get_next_deadline().is_none()));
        }
    }
}
