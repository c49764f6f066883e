//! Which channel peers have left the mesh. No clock refunds a lock, so a node must learn that a peer
//! is absent before it signs one.
//!
//! A phone names its channel peers in each registration. Its home kiosk tells them when the phone
//! departs and when it registers again. Pings cover a lost notice, and a peer that never attached.
//!
//! A notice holds the phone's latest signed binding, which only the nodes on its way have seen.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use meshpay_base::{Address, Instant, Rate, TokenBucket};
use meshpay_protocol::codec::hash;
use rand::RngExt;

use super::{Mesh, Role};
use crate::Priority;
use crate::expiring_map::ExpiringMap;
use crate::timer::{find_earliest, schedule_earliest};
use crate::wire::WireError;
use crate::wire::control::{Announcement, Binding, Control, LinkMessage, hash_payload};
use crate::wire::packet::Packet;

/// A phone that neither registers again nor leaves a forwarding pointer within this time has departed.
const DEPARTURE_DELAY: Duration = Duration::from_secs(2);
const MAX_PENDING_DEPARTURE_COUNT: usize = 1024;
const MAX_PHONES_PER_MESSAGE: usize = 64;
/// The delay from a node's first attachment to its pings. Attached peers have announced themselves
/// by then.
const FIRST_PING_DELAY_MS: Range<u64> = 40_000..60_000;
/// The interval between pings to a peer that does not answer. It doubles from the start to the end.
const PING_INTERVAL: Range<Duration> = Duration::from_secs(5)..Duration::from_secs(640);
/// The first interval if the peer's return will be reported, by its kiosk or by itself.
const DEPARTED_PING_INTERVAL: Duration = Duration::from_secs(40);
/// The notices of one peer that are believed. One more revokes them.
const NOTICE_RATE: Rate = Rate { token_interval: Duration::from_secs(120), burst_token_count: 3 };
/// How long after it has sent a message a node believes a report that it found no route.
const REPORT_TIMEOUT: Duration = Duration::from_secs(30);

/// A channel peer that must be heard before its pings stop.
#[derive(Clone, Copy, Debug)]
struct Suspect {
    is_absent: bool,
    ping_at: Instant,
    ping_interval: Duration,
}

#[derive(Debug, Default)]
pub(super) struct Presence {
    suspects: BTreeMap<Address, Suspect>,
    /// No later than the earliest `ping_at` in `suspects`.
    ping_at: Option<Instant>,
    has_attached: bool,
    /// The visitors to which a kiosk has lost its path, and when each counts as departed.
    departures: VecDeque<(Instant, Address)>,
    notice_buckets: ExpiringMap<Address, TokenBucket, 8192>,
    /// The destinations and payload hashes of this node's recent messages.
    sent_payloads: ExpiringMap<(Address, [u8; 4]), (), 4096>,
}

impl Presence {
    pub fn get_next_deadline(&self) -> Option<Instant> {
        find_earliest([self.ping_at, self.departures.front().map(|entry| entry.0)])
    }

    /// Records that `peer` is reachable. Returns whether it was absent.
    pub fn mark_present(&mut self, peer: Address) -> bool {
        self.suspects.remove(&peer).is_some_and(|suspect| suspect.is_absent)
    }

    pub fn record_sent_payload(&mut self, now: Instant, destination: Address, payload: &[u8]) {
        self.sent_payloads.insert(
            now,
            (destination, hash_payload(payload)),
            (),
            now + REPORT_TIMEOUT,
        );
    }

    /// Whether this node has recently sent that payload to `destination`, and has no report of it yet.
    pub fn take_sent_payload(
        &mut self,
        now: Instant,
        destination: Address,
        payload_hash: [u8; 4],
    ) -> bool {
        self.sent_payloads.remove(now, &(destination, payload_hash)).is_some()
    }

    pub fn get_size_bytes(&self) -> usize {
        self.suspects.len() * size_of::<(Address, Suspect)>()
    }

    fn insert_suspect(&mut self, peer: Address, suspect: Suspect) {
        schedule_earliest(&mut self.ping_at, suspect.ping_at);
        self.suspects.insert(peer, suspect);
    }
}

impl Mesh {
    /// Whether `peer` is a channel peer that is known to have left the live mesh.
    pub(super) fn is_absent(&self, peer: Address) -> bool {
        self.presence.suspects.get(&peer).is_some_and(|suspect| suspect.is_absent)
            && self.is_connected()
    }

    /// Whether this kiosk has just lost its path to `phone`, and has not yet reported a departure.
    pub(super) fn is_departing(&self, now: Instant, phone: Address) -> bool {
        self.presence.departures.iter().any(|entry| entry.1 == phone)
            && self.find_host_link(now, phone).is_none()
    }

    /// Whether this node has a route to a kiosk. Otherwise silence proves nothing.
    fn is_connected(&self) -> bool {
        self.get_kiosk_hop_count().is_some()
    }

    /// Handles a report that a packet found no route to `peer`.
    pub(super) fn suspect_peer(&mut self, now: Instant, peer: Address) {
        self.mark_absent(now, peer, PING_INTERVAL.start);
    }

    /// Handles a notice that the phone of the authentic `binding` has left its kiosk.
    pub(super) fn handle_departure(&mut self, now: Instant, binding: Binding) {
        let peer = binding.get_phone();
        if !self.peers.is_phone(peer) || !self.peers.advance_sequence(now, peer, binding.sequence) {
            return;
        }
        let mut bucket = self.presence.notice_buckets.get(now, &peer).copied().unwrap_or_default();
        let is_believed = bucket.try_consume(now, NOTICE_RATE, 1);
        self.presence.notice_buckets.insert(
            now,
            peer,
            bucket,
            now + NOTICE_RATE.token_interval * 4,
        );
        if is_believed {
            self.mark_absent(now, peer, DEPARTED_PING_INTERVAL);
        } else {
            self.presence.mark_present(peer);
        }
    }

    /// Tells a phone's home kiosk to the channel peers that were last told another.
    pub(super) fn send_announcements(&mut self, now: Instant) {
        for peer in self.peers.take_uninformed(self.get_endpoint().kiosk) {
            self.send_announcement(now, peer, false);
        }
    }

    fn send_announcement(&mut self, now: Instant, peer: Address, is_ping: bool) {
        let sequence =
            if let Role::Phone(phone) = &self.role { phone.registrant.sequence } else { 0 };
        let announcement = Announcement { kiosk: self.get_endpoint().kiosk, sequence, is_ping };
        if let Some(tag) = self.derive_announcement_tag(peer, peer, announcement) {
            let control = Control::Announce(announcement, tag);
            self.send_control(
                now,
                self.resolve_endpoint(now, peer, None),
                Priority::Upkeep,
                &control,
            );
        }
    }

    pub(super) fn handle_announcement(
        &mut self,
        now: Instant,
        packet: &Packet,
        announcement: Announcement,
        tag: [u8; 8],
    ) {
        let Some(peer) = packet.source.address else { return };
        let expected_tag = self.derive_announcement_tag(peer, self.config.address, announcement);
        if expected_tag != Some(tag) {
            return self.record_error(WireError::Unauthenticated);
        }
        let kiosk = announcement
            .kiosk
            .filter(|_| self.peers.advance_sequence(now, peer, announcement.sequence));
        self.record_location(
            now,
            peer,
            kiosk,
            Some(packet.progress.hop_count).filter(|count| *count > 0),
        );
        if announcement.is_ping {
            self.send_announcement(now, peer, false);
        }
    }

    /// The tag of an `announcement` to `receiver`, which is this node or its channel peer `peer`.
    fn derive_announcement_tag(
        &self,
        peer: Address,
        receiver: Address,
        announcement: Announcement,
    ) -> Option<[u8; 8]> {
        let context = hash("announcement", &(receiver, announcement));
        let secret =
            self.config.identity.derive_pair_secret(&self.peers.get_key(peer)?, &context)?;
        secret.first_chunk().copied()
    }

    fn mark_absent(&mut self, now: Instant, peer: Address, ping_interval: Duration) {
        if self.peers.is_phone(peer) && self.is_connected() && !self.is_absent(peer) {
            let suspect = Suspect { is_absent: true, ping_at: now + ping_interval, ping_interval };
            self.presence.insert_suspect(peer, suspect);
        }
    }

    /// Schedules the pings of a node that has gained a route: after the first one to the peers that it
    /// has not heard, and otherwise to those whose return it may have missed.
    pub(super) fn handle_attached(&mut self, now: Instant) {
        if self.presence.has_attached {
            if matches!(self.role, Role::Phone(_)) && !self.presence.suspects.is_empty() {
                let suspects = self.presence.suspects.values_mut();
                suspects
                    .filter(|suspect| suspect.is_absent)
                    .for_each(|absent| absent.ping_at = now);
                self.presence.ping_at = Some(now);
            }
            return;
        }
        self.presence.has_attached = true;
        for peer in self.peers.iter_channel_peers().filter(|peer| self.peers.is_phone(*peer)) {
            let ping_at = now + Duration::from_millis(self.rng.random_range(FIRST_PING_DELAY_MS));
            let suspect = Suspect { is_absent: false, ping_at, ping_interval: Duration::ZERO };
            self.presence.insert_suspect(peer, suspect);
        }
    }

    /// Removes the host routes to `phones` that start at `neighbor`, and passes the loss toward the kiosk.
    pub(super) fn handle_phones_lost(
        &mut self,
        now: Instant,
        neighbor: Address,
        mut phones: Vec<Address>,
    ) {
        if !self.is_connected() {
            return;
        }
        phones.retain(|phone| self.search.get_next_hop(now, *phone) == Some(neighbor));
        phones.iter().for_each(|phone| self.search.remove_host_route(now, *phone));
        if let Some(uplink) = self.get_uplink() {
            for chunk in phones.chunks(MAX_PHONES_PER_MESSAGE) {
                self.links.send_message(uplink, &LinkMessage::Lost(chunk.to_vec()));
            }
        } else {
            let space = MAX_PENDING_DEPARTURE_COUNT - self.presence.departures.len();
            let departures = phones.into_iter().map(|phone| (now + DEPARTURE_DELAY, phone));
            self.presence.departures.extend(departures.take(space));
        }
    }

    pub(super) fn run_presence_timers(&mut self, now: Instant) {
        while let Some((_, phone)) = self.presence.departures.pop_front_if(|entry| entry.0 <= now) {
            self.report_departure(now, phone);
        }
        if self.presence.ping_at.take_if(|at| *at <= now).is_some() {
            self.send_pings(now);
        }
    }

    /// Tells the channel peers of `phone` that it has departed, unless it is back or has moved.
    fn report_departure(&mut self, now: Instant, phone: Address) {
        let link = self.find_host_link(now, phone).or(self.links.find_radio_link(phone));
        let (Role::Kiosk(kiosk), None) = (&mut self.role, link) else { return };
        let Some(binding) = kiosk.directory.get_binding(now, phone) else { return };
        for peer in kiosk.directory.subscribe_peers(now, phone) {
            self.send_control(now, peer, Priority::Discovery, &Control::Departed(binding));
        }
    }

    fn send_pings(&mut self, now: Instant) {
        for (peer, mut suspect) in std::mem::take(&mut self.presence.suspects) {
            if suspect.ping_at <= now {
                if !self.is_connected() {
                    continue;
                }
                // The first ping is unanswered. The peer will announce itself when it attaches.
                if !suspect.is_absent && !suspect.ping_interval.is_zero() {
                    (suspect.is_absent, suspect.ping_interval) = (true, DEPARTED_PING_INTERVAL);
                }
                suspect.ping_interval =
                    (2 * suspect.ping_interval).clamp(PING_INTERVAL.start, PING_INTERVAL.end);
                suspect.ping_at = now + suspect.ping_interval;
                self.send_announcement(now, peer, true);
            }
            self.presence.insert_suspect(peer, suspect);
        }
    }
}
