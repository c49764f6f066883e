//! The packets of one priority that wait for one link.

use std::collections::VecDeque;
use std::time::Duration;

use meshpay_base::{Instant, LinkId};

use crate::wire::packet::Packet;

/// The bytes that a queue of a slow link holds, apart from one packet that crosses the limit.
pub(crate) const MIN_QUEUE_LIMIT_BYTES: usize = 24 * 1024;
const MAX_QUEUE_LIMIT_BYTES: usize = 384 * 1024;
/// A payment queue holds twice the bytes that its link sends in this time.
const RATE_INTERVAL: Duration = Duration::from_millis(250);

/// The limit of a link's payment queues. It follows the link's rate, which shows only under a backlog.
#[derive(Debug, Default)]
pub(crate) struct QueueLimit {
    /// The bytes that the link sent in one [`RATE_INTERVAL`].
    interval_byte_count: Option<usize>,
    /// The start of the current interval, and the bytes sent since.
    sample: Option<(Instant, usize)>,
}

impl QueueLimit {
    pub fn get_bytes(&self) -> usize {
        let limit_bytes = self.interval_byte_count.map_or(usize::MAX, |count| 2 * count);
        limit_bytes.clamp(MIN_QUEUE_LIMIT_BYTES, MAX_QUEUE_LIMIT_BYTES)
    }

    /// Counts a frame of `byte_count` bytes, after which payments still wait if `has_backlog`.
    pub fn add_frame(&mut self, now: Instant, byte_count: usize, has_backlog: bool) {
        let (started_at, earlier_count) = self.sample.take().unwrap_or((now, 0));
        let sent_count = earlier_count + byte_count;
        if now - started_at >= RATE_INTERVAL {
            self.interval_byte_count = Some(sent_count);
        } else {
            self.interval_byte_count = self.interval_byte_count.map(|count| count.max(sent_count));
            self.sample = has_backlog.then_some((started_at, sent_count));
        }
    }
}

/// Two nodes in direct contact must be able to agree, however much else their link carries.
const DIRECT_FLOW_WEIGHT: usize = 16;

/// Where a packet came from. Flows share a link by their weights.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Flow {
    /// This node's messages for the link's neighbor. Those without a topic are a flow apart: they
    /// do not supersede each other, so answers to replayed messages can pile up.
    Direct {
        has_topic: bool,
    },
    /// This node's other messages.
    Own,
    /// Replicas, packets that waited at this node, and its control packets.
    Stored,
    Link(LinkId),
}

impl Flow {
    fn get_weight(self) -> usize {
        if matches!(self, Self::Direct { .. }) { DIRECT_FLOW_WEIGHT } else { 1 }
    }
}

#[derive(Debug)]
struct Entry {
    /// The virtual time at which the packet's service starts.
    start_tag: u64,
    flow: Flow,
    packet: Packet,
}

/// A start-time fair queue with one flow per ingress link. Flows are not keyed by source address,
/// because a sender can invent addresses but not links.
#[derive(Debug, Default)]
pub(crate) struct FairQueue {
    /// Sorted by `start_tag`.
    entries: VecDeque<Entry>,
    virtual_time: u64,
    byte_count: usize,
}

impl FairQueue {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn iter(&self) -> impl Iterator<Item = &Packet> {
        self.entries.iter().map(|entry| &entry.packet)
    }

    /// Adds `packet`. If the queue exceeds `limit_bytes`, it drops and returns the newest packets of
    /// the longest flow.
    pub fn push(&mut self, flow: Flow, packet: Packet, limit_bytes: usize) -> Vec<Packet> {
        let predecessor = self.entries.iter().rev().find(|entry| entry.flow == flow);
        let start_tag = predecessor.map_or(self.virtual_time, |last| {
            last.start_tag + last.packet.get_size_bytes().div_ceil(flow.get_weight()) as u64
        });
        let index = self.entries.partition_point(|entry| entry.start_tag <= start_tag);
        self.byte_count += packet.get_size_bytes();
        if self.entries.capacity() == 0 {
            self.entries.reserve_exact(1);
        }
        self.entries.insert(index, Entry { start_tag, flow, packet });
        let mut dropped = Vec::new();
        while let Some(entry) = self
            .entries
            .pop_back_if(|last| self.byte_count - last.packet.get_size_bytes() >= limit_bytes)
        {
            self.byte_count -= entry.packet.get_size_bytes();
            dropped.push(entry.packet);
        }
        dropped
    }

    /// Removes the next packet that has not expired.
    pub fn pop(&mut self, now: Instant) -> Option<Packet> {
        loop {
            let entry = self.entries.pop_front()?;
            self.byte_count -= entry.packet.get_size_bytes();
            self.virtual_time = entry.start_tag + 1;
            if self.entries.is_empty() && self.entries.capacity() > 4 {
                self.entries.shrink_to(1);
            }
            if entry.packet.expires_at > now {
                return Some(entry.packet);
            }
        }
    }

    pub fn remove_superseded(&mut self, newer: &Packet) {
        self.entries.retain(|entry| {
            let is_superseded = newer.supersedes(&entry.packet);
            self.byte_count -= if is_superseded { entry.packet.get_size_bytes() } else { 0 };
            !is_superseded
        });
    }

    pub fn take_all(&mut self) -> impl Iterator<Item = Packet> + use<> {
        std::mem::take(self).entries.into_iter().map(|entry| entry.packet)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_queue_limit_follows_the_rate_of_the_link() {
        let (mut limit, mut now) = (QueueLimit::default(), Instant(0));
        for (frame_time_us, expected_bytes) in
            [(16_000, MIN_QUEUE_LIMIT_BYTES), (100, MAX_QUEUE_LIMIT_BYTES), (2500, 101_000)]
        {
            for _ in 0..1000 {
                now = now + Duration::from_micros(frame_time_us);
                limit.add_frame(now, 500, true);
            }
            assert_eq!(limit.get_bytes(), expected_bytes);
        }
    }
}
