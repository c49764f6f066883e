//! The packets that a node has in custody.

use std::time::Duration;

use meshpay_base::{Address, Instant};

use crate::expiring_map::ExpiringMap;
use crate::id::KioskId;
use crate::wire::packet::{CustodyTag, Packet};

const MAX_FINISHED_COUNT: usize = 16_384;
/// How long a node refuses copies of a packet that it has passed on.
const FINISHED_LIFETIME: Duration = Duration::from_secs(900);
/// What a stored packet takes besides its payload.
const ENTRY_OVERHEAD_BYTES: usize = size_of::<StoredPacket>();

#[derive(Debug)]
pub(crate) struct StoredPacket {
    pub packet: Packet,
    pub tag: CustodyTag,
    pub stored_at: Instant,
    /// The nodes that were given a copy.
    pub recipients: Vec<Address>,
    /// How many of `recipients` were predicted to walk toward the target.
    pub predicted_count: usize,
    /// Whether there is news of the destination, so that the packet is to be routed again.
    pub is_released: bool,
    /// Whether the store is to refuse further copies once it has dropped this one.
    pub is_finished: bool,
    /// For a packet that walkers have taken toward a phone, the delay to that phone at the time.
    /// This copy stays, because the phone may be walking the other way.
    pub retained_delay_s: Option<u16>,
}

impl StoredPacket {
    pub fn new(now: Instant, packet: Packet, tag: CustodyTag) -> Self {
        Self {
            packet,
            tag,
            stored_at: now,
            recipients: Vec::new(),
            predicted_count: 0,
            is_released: false,
            is_finished: false,
            retained_delay_s: None,
        }
    }

    /// Forgets the copies given so far, as if the packet had just arrived.
    pub fn restart(&mut self, now: Instant) {
        let tag =
            CustodyTag { age_s: self.get_age_s(now), delay_s: CustodyTag::NO_DELAY, ..self.tag };
        *self = Self { is_released: self.is_released, ..Self::new(now, self.packet.clone(), tag) };
    }

    pub fn get_age_s(&self, now: Instant) -> u32 {
        self.tag.age_s.saturating_add((now - self.stored_at).as_secs() as u32)
    }

    /// The packet, ready for a fresh attempt.
    pub fn copy_packet(&self, now: Instant) -> Packet {
        let mut packet = self.packet.clone();
        packet.restart();
        packet.custody = Some(CustodyTag { age_s: self.get_age_s(now), carrier: None, ..self.tag });
        packet
    }

    fn get_size_bytes(&self) -> usize {
        ENTRY_OVERHEAD_BYTES + self.packet.payload.len()
    }
}

#[derive(Debug)]
pub(crate) struct CustodyStore {
    /// The oldest first.
    entries: Vec<StoredPacket>,
    max_bytes: usize,
    byte_count: usize,
    /// Packets that this node has passed on, and the kiosk that they were then bound for.
    finished: ExpiringMap<(u32, Option<KioskId>), (), MAX_FINISHED_COUNT>,
    pub eviction_count: u64,
}

impl CustodyStore {
    pub fn new(max_bytes: usize) -> Self {
        Self {
            entries: Vec::new(),
            max_bytes,
            byte_count: 0,
            finished: ExpiringMap::default(),
            eviction_count: 0,
        }
    }

    pub fn get_packet_count(&self) -> usize {
        self.entries.len()
    }

    /// Stores `entry`, unless it is a duplicate or superseded. A full store evicts the oldest packets
    /// of the lowest priority.
    pub fn insert(&mut self, now: Instant, entry: StoredPacket) {
        let is_obsolete = |held: &StoredPacket| {
            held.tag.id == entry.tag.id
                || (held.packet.supersedes(&entry.packet) && held.get_age_s(now) < entry.tag.age_s)
        };
        if self.entries.iter().any(is_obsolete) || self.is_finished(now, &entry.packet, entry.tag) {
            return;
        }
        self.retain(now, |held| !entry.packet.supersedes(&held.packet));
        self.byte_count += entry.get_size_bytes();
        self.entries.push(entry);
        while self.byte_count > self.max_bytes
            && let Some(index) =
                (0..self.entries.len()).rev().max_by_key(|i| self.entries[*i].packet.priority)
        {
            self.byte_count -= self.entries.remove(index).get_size_bytes();
            self.eviction_count += 1;
        }
    }

    /// Marks the packets for `address` as released. Returns whether there is any.
    pub fn mark_released(&mut self, address: Address) -> bool {
        let entries = self
            .entries
            .iter_mut()
            .filter(|entry| entry.packet.destination.address == Some(address));
        entries.map(|entry| entry.is_released = true).count() > 0
    }

    /// Records the delivery of a carried packet to this node. Returns false for a duplicate.
    pub fn record_delivery(&mut self, now: Instant, tag: CustodyTag) -> bool {
        let is_first = self.finished.get(now, &(tag.id, None)).is_none();
        self.finished.insert(now, (tag.id, None), (), now + FINISHED_LIFETIME);
        is_first
    }

    pub fn is_finished(&self, now: Instant, packet: &Packet, tag: CustodyTag) -> bool {
        self.finished.get(now, &(tag.id, packet.destination.kiosk)).is_some()
    }

    /// Keeps the packets that have not expired and for which `is_kept` returns true.
    pub fn retain(&mut self, now: Instant, mut is_kept: impl FnMut(&mut StoredPacket) -> bool) {
        self.entries.retain_mut(|entry| {
            let is_kept = entry.packet.expires_at > now && is_kept(entry);
            if entry.is_finished {
                let key = (entry.tag.id, entry.packet.destination.kiosk);
                self.finished.insert(now, key, (), now + FINISHED_LIFETIME);
            }
            self.byte_count -= if is_kept { 0 } else { entry.get_size_bytes() };
            is_kept
        });
        if self.entries.capacity() > 4 * self.entries.len() {
            self.entries.shrink_to(2 * self.entries.len());
        }
    }
}
