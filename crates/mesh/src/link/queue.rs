//! The packets of one priority that wait for one link.

use std::collections::VecDeque;
use std::time::Duration;

use meshpay_base::{Instant, LinkId};

use crate::wire::packet::Packet;

/// Another node's packet is dropped after this long in one queue. Its source has repeated it by then.
const MAX_QUEUE_TIME: Duration = Duration::from_secs(10);
/// Two nodes in direct contact must be able to agree, however much else their link carries.
const DIRECT_FLOW_WEIGHT: usize = 16;

/// Where a packet came from. Flows share a link by their weights.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Flow {
    /// This node's messages for the link's neighbor. Those without a topic are a flow apart: they
    /// do not supersede each other, so answers to replayed messages can pile up. So are those under
    /// an alias: their number grows with the payments, and must not displace a channel's one message.
    Direct {
        has_topic: bool,
        has_alias: bool,
    },
    /// This node's other messages.
    Own,
    /// Bundles, packets that waited at this node, and its control packets.
    Stored,
    Link(LinkId),
}

impl Flow {
    pub fn is_direct(self) -> bool {
        matches!(self, Self::Direct { .. })
    }

    fn get_weight(self) -> usize {
        if self.is_direct() { DIRECT_FLOW_WEIGHT } else { 1 }
    }
}

#[derive(Debug)]
struct Entry {
    /// The virtual time at which the packet's service starts.
    start_tag: u64,
    flow: Flow,
    queued_at: Instant,
    packet: Packet,
}

/// A start-time fair queue with one flow per ingress link. Flows are not keyed by source address,
/// because a sender can invent addresses but not links. A queue of excess packets is ordered by their
/// labels instead.
#[derive(Debug, Default)]
pub(crate) struct FairQueue {
    /// Sorted by `start_tag`.
    entries: VecDeque<Entry>,
    virtual_time: u64,
    direct_count: u32,
    byte_count: usize,
}

impl FairQueue {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// Whether a packet of a direct flow waits.
    pub fn has_direct_flow(&self) -> bool {
        self.direct_count > 0
    }

    pub fn iter(&self) -> impl Iterator<Item = &Packet> {
        self.entries.iter().map(|entry| &entry.packet)
    }

    /// Adds `packet`. If the queue exceeds `limit_bytes`, it drops the newest packets of
    /// the longest flow, and returns their number.
    pub fn push(&mut self, now: Instant, flow: Flow, packet: Packet, limit_bytes: usize) -> u32 {
        let start_tag = if packet.is_excess() {
            packet.progress.rate_label.0.into()
        } else {
            let predecessor = self.entries.iter().rev().find(|entry| entry.flow == flow);
            predecessor.map_or(self.virtual_time, |last| {
                last.start_tag + last.packet.get_size_bytes().div_ceil(flow.get_weight()) as u64
            })
        };
        let index = self.entries.partition_point(|entry| entry.start_tag <= start_tag);
        self.byte_count += packet.get_size_bytes();
        self.direct_count += u32::from(flow.is_direct());
        if self.entries.capacity() == 0 {
            self.entries.reserve_exact(1);
        }
        self.entries.insert(index, Entry { start_tag, flow, queued_at: now, packet });
        let mut drop_count = 0;
        while let Some(entry) = self
            .entries
            .pop_back_if(|last| self.byte_count - last.packet.get_size_bytes() >= limit_bytes)
        {
            self.subtract_entry(&entry);
            drop_count += 1;
        }
        drop_count
    }

    /// Removes the next packet that is still of use, and returns it with its flow and its wait.
    pub fn pop(&mut self, now: Instant, drop_count: &mut u32) -> Option<(Packet, Flow, Duration)> {
        loop {
            let entry = self.entries.pop_front()?;
            self.subtract_entry(&entry);
            self.virtual_time = entry.start_tag + 1;
            if self.entries.is_empty() && self.entries.capacity() > 4 {
                self.entries.shrink_to(1);
            }
            let wait = now - entry.queued_at;
            if entry.packet.expires_at > now && (wait < MAX_QUEUE_TIME || entry.packet.is_local) {
                return Some((entry.packet, entry.flow, wait));
            }
            *drop_count += 1;
        }
    }

    pub fn remove_superseded(&mut self, newer: &Packet) {
        let index = self.entries.iter().position(|entry| newer.supersedes(&entry.packet));
        if let Some(entry) = index.and_then(|index| self.entries.remove(index)) {
            self.subtract_entry(&entry);
            self.remove_superseded(newer);
        }
    }

    fn subtract_entry(&mut self, entry: &Entry) {
        self.byte_count -= entry.packet.get_size_bytes();
        self.direct_count -= u32::from(entry.flow.is_direct());
    }

    pub fn take_all(&mut self) -> impl Iterator<Item = Packet> + use<> {
        std::mem::take(self).entries.into_iter().map(|entry| entry.packet)
    }
}
