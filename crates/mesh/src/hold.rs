//! Packets that wait a few seconds for a route.

use std::time::Duration;

use meshpay_base::Instant;

use crate::timer::schedule_earliest;
use crate::wire::packet::Packet;

/// How long after its first failure a packet is reported to its source.
pub(crate) const REPORT_DELAY: Duration = Duration::from_millis(500);
/// How long after its first failure a packet is dropped.
pub(crate) const MAX_HOLD_TIME: Duration = Duration::from_secs(6);
/// The times after its first failure at which a packet is tried again without any other cause.
const RETRY_DELAYS: [Duration; 3] = [REPORT_DELAY, Duration::from_millis(2500), MAX_HOLD_TIME];
/// The bytes that the buffer holds, apart from one packet that crosses the limit.
const MAX_HOLD_BYTES: usize = 64 * 1024;

#[derive(Debug, Default)]
pub(crate) struct HoldBuffer {
    /// Each packet, and when it is next tried.
    entries: Vec<(Packet, Instant)>,
    byte_count: usize,
    deadline: Option<Instant>,
}

impl HoldBuffer {
    /// Adds `packet`, which first failed at `held_since`. If the buffer is full, it returns the
    /// oldest packet of the lowest priority.
    pub fn push(&mut self, now: Instant, held_since: Instant, packet: Packet) -> Option<Packet> {
        let mut retry_times = RETRY_DELAYS.iter().map(|delay| held_since + *delay);
        let retry_at = retry_times.find(|at| *at > now).unwrap_or(now);
        schedule_earliest(&mut self.deadline, retry_at);
        let was_full = self.byte_count >= MAX_HOLD_BYTES;
        let size_bytes = packet.get_size_bytes();
        let packets = self.entries.iter().map(|entry| &entry.0).enumerate().rev();
        let evictable = packets.filter(|(_, held)| {
            (held.is_excess(), held.priority) >= (packet.is_excess(), packet.priority)
        });
        let mut evicted = None;
        if was_full {
            // The victim must free as much space as `packet` takes, or the buffer would keep growing.
            let large = evictable.filter(|(_, held)| {
                self.byte_count - held.get_size_bytes() + size_bytes <= 2 * MAX_HOLD_BYTES
            });
            let Some((index, _)) = large.max_by_key(|(_, held)| (held.is_excess(), held.priority))
            else {
                return Some(packet);
            };
            let victim = self.entries.remove(index).0;
            self.byte_count -= victim.get_size_bytes();
            evicted = Some(victim);
        }
        self.byte_count += size_bytes;
        self.entries.push((packet, retry_at));
        evicted
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Packet> {
        self.entries.iter_mut().map(|entry| &mut entry.0)
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.deadline
    }

    pub fn take_due(&mut self, now: Instant) -> Vec<Packet> {
        if self.deadline.is_none_or(|deadline| deadline > now) {
            return Vec::new();
        }
        self.take_entries(|_, retry_at| retry_at <= now)
    }

    pub fn take_matching(&mut self, is_match: impl Fn(&Packet) -> bool) -> Vec<Packet> {
        self.take_entries(|packet, _| is_match(packet))
    }

    fn take_entries(&mut self, is_match: impl Fn(&Packet, Instant) -> bool) -> Vec<Packet> {
        let entries = self.entries.extract_if(.., |(packet, retry_at)| is_match(packet, *retry_at));
        let taken: Vec<Packet> = entries.map(|entry| entry.0).collect();
        self.byte_count -= taken.iter().map(Packet::get_size_bytes).sum::<usize>();
        self.deadline = self.entries.iter().map(|entry| entry.1).min();
        if self.entries.is_empty() {
            self.entries = Vec::new();
        }
        taken
    }
}
