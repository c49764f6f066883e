//! The messages that tell channel peers where a phone is, or that it has departed.

use meshpay_base::{Address, Instant};
use meshpay_protocol::codec::hash;

use super::{Mesh, Role};
use crate::Priority;
use crate::wire::WireError;
use crate::wire::control::{Announcement, Control, LinkMessage};
use crate::wire::packet::Packet;

const MAX_PHONES_PER_MESSAGE: usize = 64;

impl Mesh {
    /// Tells a phone's home kiosk to the channel peers that were last told another.
    pub(super) fn send_announcements(&mut self, now: Instant) {
        let is_wake = match &mut self.role {
            Role::Phone(phone)
                if phone.gradient.get_home().is_none() && phone.is_wake_unannounced =>
            {
                return;
            }
            Role::Phone(phone) => std::mem::take(&mut phone.is_wake_unannounced),
            Role::Kiosk(_) => false,
        };
        for peer in self.peers.take_uninformed(self.get_endpoint().kiosk, is_wake) {
            // A peer that woke while this phone slept still counts as asleep, so a wake asks it.
            let is_asleep = self.is_asleep(now, peer);
            if is_wake || !is_asleep {
                self.send_announcement(now, peer, is_asleep);
            }
        }
    }

    pub(super) fn send_announcement(&mut self, now: Instant, peer: Address, is_ping: bool) {
        let sequence =
            if let Role::Phone(phone) = &self.role { phone.registrant.sequence } else { 0 };
        let announcement = Announcement {
            kiosk: self.get_endpoint().kiosk,
            sequence,
            is_ping,
            is_leaf: self.role.is_leaf(),
        };
        if let Some(tag) = self.derive_announcement_tag(peer, peer, announcement) {
            let control = Control::Announce(announcement, tag);
            let destination = self.resolve_endpoint(now, peer, None);
            // A peer that misses an announcement refuses locks toward this node.
            let priority = if is_ping { Priority::Upkeep } else { Priority::Discovery };
            self.send_control(now, destination, priority, &control);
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
            return self.statistics.record_error(WireError::Unauthenticated);
        }
        let kiosk = announcement
            .kiosk
            .filter(|_| self.peers.advance_sequence(now, peer, announcement.sequence));
        let hop_count = Some(packet.progress.hop_count).filter(|count| *count > 0);
        self.record_location(now, peer, kiosk, hop_count);
        if kiosk == announcement.kiosk {
            self.peers.set_leaf(now, peer, announcement.is_leaf);
        }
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

    /// Removes the host routes to `phones` that start at `neighbor`, and passes the loss toward the kiosk.
    pub(super) fn handle_phones_lost(
        &mut self,
        now: Instant,
        neighbor: Address,
        mut phones: Vec<Address>,
    ) {
        if self.get_kiosk_hop_count().is_none() {
            return;
        }
        phones.retain(|phone| self.search.get_next_hop(now, *phone) == Some(neighbor));
        phones.iter().for_each(|phone| self.search.remove_host_route(now, *phone));
        if let Some(uplink) = self.role.get_uplink() {
            for chunk in phones.chunks(MAX_PHONES_PER_MESSAGE) {
                self.links.send_message(uplink, &LinkMessage::Lost(chunk.to_vec()));
            }
        } else if let Role::Kiosk(kiosk) = &self.role {
            for phone in phones {
                let max_silence = kiosk.directory.get_max_silence(now, phone);
                self.presence.schedule_departure(now, phone, max_silence);
            }
        }
    }

    /// Tells the channel peers of `phone` that it has departed, unless it is back or has moved.
    pub(super) fn report_departure(&mut self, now: Instant, phone: Address) {
        let link = self.find_host_link(now, phone).or(self.links.find_radio_link(phone));
        let (Role::Kiosk(kiosk), None) = (&mut self.role, link) else { return };
        let Some(binding) = kiosk.directory.get_binding(now, phone) else { return };
        for peer in kiosk.directory.record_departure(now, phone) {
            self.send_control(now, peer, Priority::Discovery, &Control::Departed(binding));
        }
    }
}
