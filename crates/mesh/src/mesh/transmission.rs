//! Sends a routed packet to its next hop, and tracks the proof of its delivery.

use std::time::Duration;

use meshpay_base::{Address, Instant, LinkId};

use super::bypass::{BypassRequest, MAX_HOP_COUNT, is_for_resolver};
use super::lookup::Step;
use super::{Mesh, Role, dispatch};
use crate::backbone::LINK_COST;
use crate::delivery::{Egress, get_commitment, is_awaited};
use crate::id::{Edge, KioskId};
use crate::wire::control::LinkMessage;
use crate::wire::packet::Packet;
use crate::{Priority, PurgeToken};

/// What the destination may take to answer.
const MIN_PROOF_TIMEOUT: Duration = Duration::from_millis(200);
/// What a proof may take longer if nobody waits for the packet, and again on a busy mesh.
const QUEUEING_ALLOWANCE: Duration = Duration::from_secs(3);
/// A proof may take this many times as long as usual.
const ROUND_TRIPS_PER_TIMEOUT: u32 = 2;
/// The expected length of a host route.
const DESCENT_HOP_COUNT: u32 = 3;

impl Mesh {
    /// Sends `packet` on `link`, or around it if its neighbor is avoided.
    pub(super) fn forward_packet(
        &mut self,
        now: Instant,
        link: LinkId,
        ingress: Option<LinkId>,
        packet: Packet,
    ) {
        match self.find_relay(link, &packet) {
            Some(avoided)
                if self.deliveries.get_reputation(now, avoided).is_avoided(now)
                    && packet.progress.hop_count < MAX_HOP_COUNT =>
            {
                self.bypass_neighbor(now, BypassRequest { avoided, is_overdue: false, packet })
            }
            _ => self.transmit_packet(now, link, ingress, packet),
        }
    }

    /// The neighbor on `link`, unless it is the destination of `packet`.
    fn find_relay(&mut self, link: LinkId, packet: &Packet) -> Option<Address> {
        let (neighbor, destination) = (self.links.get_neighbor_mut(link)?, packet.destination);
        let is_destination = destination
            .address
            .map_or(destination.kiosk == neighbor.kiosk, |it| it == neighbor.address);
        (!is_destination || !neighbor.authentication.is_proven()).then_some(neighbor.address)
    }

    pub(super) fn transmit_packet(
        &mut self,
        now: Instant,
        link: LinkId,
        ingress: Option<LinkId>,
        packet: Packet,
    ) {
        if let Some((neighbor, commitment)) =
            self.find_relay(link, &packet).zip(get_commitment(&packet))
        {
            let hop_count = self.estimate_remaining_hops(&packet);
            let round_trip = self.links.estimate_round_trip(packet.get_size_bytes());
            let round_trip = round_trip.max(self.deliveries.hop_round_trip.unwrap_or_default());
            let expected_at =
                now + MIN_PROOF_TIMEOUT + round_trip * hop_count * ROUND_TRIPS_PER_TIMEOUT;
            let reputation = self.deliveries.get_reputation(now, neighbor);
            let is_excused =
                reputation.is_excused(self.links.is_busy(now)) && !reputation.is_silent();
            let allowance_count = u32::from(is_excused) + u32::from(!is_awaited(&packet));
            let deadline = expected_at + QUEUEING_ALLOWANCE * allowance_count;
            let egress = Egress {
                link,
                neighbor,
                sent_at: now,
                expected_at,
                deadline,
                hop_count,
                copy: None,
            };
            self.deliveries.record_transmission(commitment, egress, &packet);
        }
        self.send_proofs(now, Some(link));
        self.enqueue_packet(now, link, ingress, packet);
    }

    /// Falls along a packet's path, so that the node before a loss is the first to time out.
    fn estimate_remaining_hops(&self, packet: &Packet) -> u32 {
        let town_hop_count = 3 * (self.get_reachable_kiosk_count() as u32).min(400).isqrt() / 2;
        let hop_count = match &self.role {
            Role::Phone(_) if packet.progress.is_descending => return DESCENT_HOP_COUNT - 1,
            Role::Phone(_) => self.get_kiosk_hop_count().unwrap_or(0) + town_hop_count,
            Role::Kiosk(kiosk) => {
                let cost = packet.destination.kiosk.and_then(|it| kiosk.backbone.get_distance(it));
                u32::from(cost.unwrap_or(0) / u16::from(LINK_COST))
                    + if is_for_resolver(packet) { town_hop_count } else { 0 }
            }
        };
        hop_count + DESCENT_HOP_COUNT
    }

    fn send_proofs(&mut self, now: Instant, busy_link: Option<LinkId>) {
        while let Some((link, token)) = self.deliveries.poll_proof(now, busy_link) {
            self.links.send_message(link, &LinkMessage::Delivered(token));
        }
    }

    pub(super) fn handle_delivery_proof(
        &mut self,
        now: Instant,
        sender: Address,
        token: PurgeToken,
    ) {
        let (ingress_links, bypassed) =
            self.deliveries.handle_proof(now, sender, token, self.links.is_busy(now));
        self.links.has_changed |= bypassed.is_some();
        self.statistics.recovered_count += u64::from(bypassed.is_some_and(|it| it != sender));
        for link in ingress_links {
            self.links.send_message(link, &LinkMessage::Delivered(token));
        }
    }

    pub(super) fn run_delivery_timers(&mut self, now: Instant) {
        self.send_proofs(now, None);
        while let Some((avoided, mut packet)) =
            self.deliveries.poll_overdue(now, self.links.is_busy(now))
        {
            if packet.progress.hop_count < MAX_HOP_COUNT {
                packet.detour.is_copy = true;
                // The packet itself reports a missing route.
                (packet.progress.is_reported, packet.held_since) = (true, None);
                self.bypass_neighbor(now, BypassRequest { avoided, is_overdue: true, packet });
            }
        }
        while let Some(request) = self.bypass.poll_expired(now) {
            self.abandon_bypass(now, request);
        }
    }

    fn bypass_neighbor(&mut self, now: Instant, request: BypassRequest) {
        let (kiosk, is_hedging) =
            (self.get_endpoint().kiosk, self.replicator.is_hedging_useful(now));
        dispatch!(self.bypass.route_packet(now, &mut self.search, request, kiosk, is_hedging));
    }

    /// Without a way around, the avoided neighbor gets a new packet after all. The copy of one that it
    /// has had goes to a resolver if the neighbor was its target, and is otherwise replicated.
    pub(super) fn abandon_bypass(&mut self, now: Instant, request: BypassRequest) {
        let BypassRequest { avoided, is_overdue, mut packet } = request;
        let id = KioskId::from(avoided);
        if packet.destination.kiosk == Some(id)
            && (is_overdue || is_for_resolver(&packet))
            && !self.replicator.is_hedging_useful(now)
            && matches!(self.target_resolver(&mut packet), Step::Retarget)
        {
            packet.detour.add_failure(Edge::new(id, id));
            self.unrouted.push_back(packet);
        } else if !is_overdue {
            match self.links.find_radio_link(avoided) {
                Some(link) => self.transmit_packet(now, link, None, packet),
                None => self.links.orphans.push(packet),
            }
        } else if self.replicator.has_demand()
            && (packet.priority == Priority::Lock || self.replicator.is_hedging_useful(now))
        {
            self.replicate(now, &mut packet);
        }
    }
}
