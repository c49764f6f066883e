//! The packets of one priority that wait for one link.

use std::collections::VecDeque;

use meshpay_base::{Instant, LinkId};

use crate::wire::packet::Packet;

/// The bytes that a queue holds, apart from one packet that crosses the limit.
pub(crate) const MAX_QUEUE_BYTES: usize = 24 * 1024;

/// Where a packet came from. Flows share a link equally.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Flow {
    /// This node's own messages, unless they come out of custody.
    Own,
    /// Packets that waited at this node, and its control packets.
    Stored,
    Link(LinkId),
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

    /// Adds `packet`. If the queue overflows, it drops and returns the newest packets of the longest
    /// flow.
    pub fn push(&mut self, flow: Flow, packet: Packet) -> Vec<Packet> {
        let predecessor = self.entries.iter().rev().find(|entry| entry.flow == flow);
        let start_tag = predecessor
            .map_or(self.virtual_time, |last| last.start_tag + last.packet.get_size_bytes() as u64);
        let index = self.entries.partition_point(|entry| entry.start_tag <= start_tag);
        self.byte_count += packet.get_size_bytes();
        if self.entries.capacity() == 0 {
            self.entries.reserve_exact(1);
        }
        self.entries.insert(index, Entry { start_tag, flow, packet });
        let mut dropped = Vec::new();
        while let Some(entry) = self
            .entries
            .pop_back_if(|last| self.byte_count - last.packet.get_size_bytes() >= MAX_QUEUE_BYTES)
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
