//! The tunnel packets that a relay sends again when the link to their next hop returns.
//!
//! The ends of a reservation do not see that link, and would repeat their messages only after minutes.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use meshpay_base::{Address, Instant};

use super::envelope::PAYMENT_MESSAGE_LIFETIME;
use super::tunnel::TunnelPacket;

/// The mesh reports a missing route within this time. A packet without a report counts as delivered.
const REPORT_TIMEOUT: Duration = Duration::from_secs(30);
/// The packets that are kept for one peer. The oldest is dropped first.
const MAX_PACKET_COUNT: usize = 1024;

struct Entry {
    packet: TunnelPacket,
    received_at: Instant,
    /// When the packet was last sent. Absent once the mesh has reported that it found no route.
    sent_at: Option<Instant>,
}

impl Entry {
    fn is_needed(&self, now: Instant) -> bool {
        now - self.received_at < PAYMENT_MESSAGE_LIFETIME
            && self.sent_at.is_none_or(|time| now - time < REPORT_TIMEOUT)
    }
}

#[derive(Default)]
pub(super) struct TunnelQueue {
    by_peer: BTreeMap<Address, VecDeque<Entry>>,
    next_cleanup_at: Instant,
}

impl TunnelQueue {
    /// Records that `packet` is sent to `peer`. It replaces an earlier one of its tunnel.
    pub fn record_packet(&mut self, now: Instant, peer: Address, packet: TunnelPacket) {
        let entries = self.by_peer.entry(peer).or_default();
        entries.retain(|entry| !entry.packet.has_same_tunnel(&packet));
        if entries.len() >= MAX_PACKET_COUNT {
            entries.pop_front();
        }
        entries.push_back(Entry { packet, received_at: now, sent_at: Some(now) });
    }

    /// Marks the recent packets for `peer` as lost.
    pub fn handle_undeliverable(&mut self, now: Instant, peer: Address) {
        let entries = self.by_peer.get_mut(&peer).into_iter().flatten();
        entries.filter(|entry| entry.is_needed(now)).for_each(|entry| entry.sent_at = None);
    }

    /// Returns the lost packets for `peer`, which the caller sends again.
    pub fn take_lost_packets(&mut self, now: Instant, peer: Address) -> Vec<TunnelPacket> {
        let entries = self.by_peer.get_mut(&peer).into_iter().flatten();
        let lost = entries.filter(|entry| entry.sent_at.is_none() && entry.is_needed(now));
        Vec::from_iter(lost.map(|entry| {
            entry.sent_at = Some(now);
            entry.packet.clone()
        }))
    }

    /// Frees the packets that are no longer needed, at most once per [`REPORT_TIMEOUT`].
    pub fn remove_expired(&mut self, now: Instant) {
        if now >= self.next_cleanup_at {
            self.next_cleanup_at = now + REPORT_TIMEOUT;
            self.by_peer.retain(|_, entries| {
                entries.retain(|entry| entry.is_needed(now));
                !entries.is_empty()
            });
        }
    }
}
