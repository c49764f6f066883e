//! The packets that a kiosk keeps for the leaves that went to sleep there.
//!
//! Their senders repeat them, so an eviction or a reboot of the kiosk costs only time.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use meshpay_base::{Address, Instant};

use crate::wire::dtn::BundleTag;
use crate::wire::packet::Packet;

/// The longest timeout of a payment.
const RETENTION: Duration = meshpay_protocol::limits::MAX_TIMEOUT;
/// The lifetime of a packet that leaves the mailbox.
const RELEASED_LIFETIME: Duration = Duration::from_secs(3600);
/// A sender's repeats replace its oldest packets beyond this many.
const MAX_PACKETS_PER_SOURCE: usize = 6;
/// A leaf receives this much in about 2 s at 250 kbit/s.
const MAX_BYTES_PER_LEAF: usize = 64 * 1024;
const MAX_TOTAL_BYTES: usize = 4 * 1024 * 1024;

#[derive(Debug)]
struct Entry {
    stored_at: Instant,
    packet: Packet,
}

impl Entry {
    fn get_size_bytes(&self) -> usize {
        size_of::<Self>() + self.packet.payload.len()
    }
}

/// The packets for one leaf, the oldest first.
#[derive(Debug, Default)]
struct Queue {
    entries: VecDeque<Entry>,
    byte_count: usize,
}

impl Queue {
    fn count_packets(&self, source: Option<Address>) -> usize {
        self.entries.iter().filter(|entry| entry.packet.source.address == source).count()
    }

    /// Removes the oldest packet of the source with the most packets. One beyond its quota goes first.
    fn evict_packet(&mut self) {
        let ranked = self.entries.iter().enumerate().rev().max_by_key(|(_, entry)| {
            (entry.packet.is_excess(), self.count_packets(entry.packet.source.address))
        });
        if let Some((index, _)) = ranked {
            self.remove_entry(index);
        }
    }

    fn remove_entry(&mut self, index: usize) {
        self.byte_count -= self.entries.remove(index).map_or(0, |entry| entry.get_size_bytes());
    }

    fn remove_expired(&mut self, now: Instant) {
        while self.entries.front().is_some_and(|entry| now - entry.stored_at >= RETENTION) {
            self.remove_entry(0);
        }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Mailbox {
    queues: BTreeMap<Address, Queue>,
    byte_count: usize,
    /// When the next insertion removes the expired packets of all leaves.
    sweep_at: Instant,
}

impl Mailbox {
    /// Keeps `packet` for `leaf`, unless a copy of it is kept or it exceeds the leaf's quota.
    pub fn insert(&mut self, now: Instant, leaf: Address, packet: Packet) {
        let entry = Entry { stored_at: now, packet };
        if entry.get_size_bytes() > MAX_BYTES_PER_LEAF {
            return;
        }
        if self.sweep_at <= now {
            self.sweep_at = now + RELEASED_LIFETIME;
            for leaf in Vec::from_iter(self.queues.keys().copied()) {
                self.update_queue(leaf, |queue| queue.remove_expired(now));
            }
        }
        self.update_queue(leaf, |queue| {
            if queue.entries.iter().any(|other| other.packet.payload == entry.packet.payload) {
                return;
            }
            let source = entry.packet.source.address;
            if queue.count_packets(source) >= MAX_PACKETS_PER_SOURCE
                && let Some(index) =
                    queue.entries.iter().position(|other| other.packet.source.address == source)
            {
                queue.remove_entry(index);
            }
            queue.byte_count += entry.get_size_bytes();
            queue.entries.push_back(entry);
            while queue.byte_count > MAX_BYTES_PER_LEAF {
                queue.evict_packet();
            }
        });
        while self.byte_count > MAX_TOTAL_BYTES
            && let Some((&largest, _)) = self.queues.iter().max_by_key(|(_, it)| it.byte_count)
        {
            self.update_queue(largest, Queue::evict_packet);
        }
    }

    /// Removes the packets for `leaf`, the oldest first. Each has a bundle's tag with its age, so that
    /// the leaf does not take it for a sign that its sender is in reach.
    pub fn take_packets(&mut self, now: Instant, leaf: Address) -> Vec<Packet> {
        let Some(mut queue) = self.queues.remove(&leaf) else { return Vec::new() };
        self.byte_count -= queue.byte_count;
        queue.remove_expired(now);
        let release = |Entry { stored_at, mut packet }| {
            let earlier_age_s = packet.bundle.map_or(0, |tag| tag.age_s);
            let age_s = u16::try_from((now - stored_at).as_secs()).unwrap_or(u16::MAX);
            let age_s = age_s.saturating_add(earlier_age_s);
            packet.restart();
            packet.bundle = Some(BundleTag { is_routed: true, age_s, ..BundleTag::INITIAL });
            Packet { expires_at: now + RELEASED_LIFETIME, is_urgent: false, ..packet }
        };
        queue.entries.into_iter().map(release).collect()
    }

    fn update_queue(&mut self, leaf: Address, update: impl FnOnce(&mut Queue)) {
        let queue = self.queues.entry(leaf).or_default();
        self.byte_count -= queue.byte_count;
        update(queue);
        self.byte_count += queue.byte_count;
        if queue.entries.is_empty() {
            self.queues.remove(&leaf);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Priority;
    use crate::wire::packet::Endpoint;

    const LEAF: Address = Address([0; 6]);

    fn create_address(number: u16) -> Address {
        let [high, low] = number.to_be_bytes();
        Address([1, 0, 0, 0, high, low])
    }

    /// A packet of 1,000 bytes that start with `number`.
    fn create_packet(source: u16, number: u16) -> Packet {
        let payload = [number.to_be_bytes(), source.to_be_bytes()].concat().repeat(250);
        let [source, leaf] = [create_address(source), LEAF].map(|it| Endpoint::new(it, None));
        Packet::new(Priority::Resolve, source, leaf, Instant(0), payload)
    }

    fn take_numbers(mailbox: &mut Mailbox, now: Instant, source: u16) -> Vec<u8> {
        let packets = mailbox.take_packets(now, LEAF).into_iter();
        let sent = packets.filter(|packet| packet.source.address == Some(create_address(source)));
        sent.map(|packet| packet.payload[1]).collect()
    }

    #[test]
    fn newest_packets_of_a_source_are_kept_once_and_for_a_day() {
        for (age, expected) in [(RETENTION / 2, vec![4, 5, 6, 7, 8, 9]), (RETENTION, vec![])] {
            let mut mailbox = Mailbox::default();
            for number in (0..10).flat_map(|number| [number; 2]) {
                mailbox.insert(Instant(0), LEAF, create_packet(1, number));
            }
            assert_eq!(take_numbers(&mut mailbox, Instant(0) + age, 1), expected);
            assert_eq!(mailbox.byte_count, 0);
        }
    }

    #[test]
    fn busy_sources_and_leaves_lose_their_packets_first() {
        let mut mailbox = Mailbox::default();
        mailbox.insert(Instant(0), LEAF, create_packet(1, 7));
        for (source, number) in (2..20).flat_map(|source| (0..6).map(move |it| (source, it))) {
            mailbox.insert(Instant(0), LEAF, create_packet(source, number));
            assert!(mailbox.byte_count <= MAX_BYTES_PER_LEAF);
        }
        for number in 0..8000 {
            let leaf = create_address(number % 100);
            mailbox.insert(Instant(0), leaf, create_packet(number / 100, number));
            assert!(mailbox.byte_count <= MAX_TOTAL_BYTES);
        }
        assert_eq!(take_numbers(&mut mailbox, Instant(0), 1), [7]);
    }
}
