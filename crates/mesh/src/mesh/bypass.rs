//! Routes around a neighbor that acknowledges packets and drops them.
//!
//! When the proof of a delivery is overdue, each node on the path sends one copy around its next
//! hop, the node nearest to the destination first. A copy ends where it meets the packet's path
//! again. If the copy arrives, later packets take the way around at once.

use std::collections::VecDeque;
use std::time::Duration;

use meshpay_base::{Address, Instant, LinkId, Rate, TokenBucket};

use super::lookup::Step;
use super::{Mesh, Role};
use crate::backbone::LINK_COST;
use crate::delivery::{Egress, get_commitment};
use crate::expiring_map::ExpiringMap;
use crate::id::{Edge, KioskId, ShortId};
use crate::wire::control::{Bypass, LinkMessage};
use crate::wire::packet::Packet;
use crate::wire::replication::Commitment;
use crate::{Priority, PurgeToken};

/// What the destination may take to answer.
const MIN_PROOF_TIMEOUT: Duration = Duration::from_millis(200);
/// The round trip of a link that is assumed until a proof has measured it.
const DEFAULT_HOP_ROUND_TRIP: Duration = Duration::from_millis(30);
/// A proof may take this many times as long as usual, and as much again per [`TYPICAL_PAYLOAD_BYTES`].
const ROUND_TRIPS_PER_TIMEOUT: u32 = 2;
const TYPICAL_PAYLOAD_BYTES: usize = 512;
/// The expected length of a host route.
const DESCENT_HOP_COUNT: u32 = 3;
/// The copies that one node sends. Lost proofs must not multiply the load.
const COPY_RATE: Rate = Rate::per_second(4, 16);
const SEARCH_TIMEOUT: Duration = Duration::from_millis(700);
const MAX_WAITING_COUNT: usize = 64;
/// The searches around neighbors that have not yet been shown to lose packets.
const TRIAL_SEARCH_RATE: Rate =
    Rate { token_interval: Duration::from_secs(20), burst_token_count: 2 };
const ROUTE_LIFETIME: Duration = Duration::from_secs(10);
/// A packet that has crossed this many links takes no further way around, so that it cannot loop.
const MAX_HOP_COUNT: u8 = 96;

/// A packet that waits for a search around `avoided`.
#[derive(Debug)]
struct WaitingPacket {
    deadline: Instant,
    avoided: Address,
    /// Whether `avoided` has had the packet.
    is_overdue: bool,
    packet: Packet,
}

#[derive(Debug, Default)]
pub(super) struct BypassState {
    waiting: VecDeque<WaitingPacket>,
    /// The next hop toward each destination without each avoided node.
    routes: ExpiringMap<(Address, u16), Address, 256>,
    copy_bucket: TokenBucket,
    trial_bucket: TokenBucket,
}

impl BypassState {
    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.waiting.front().map(|waiting| waiting.deadline)
    }
}

impl Mesh {
    /// Sends `packet` on `link`, or around it if its neighbor is avoided.
    pub(super) fn forward_packet(
        &mut self,
        now: Instant,
        link: LinkId,
        ingress: Option<LinkId>,
        mut packet: Packet,
    ) {
        packet.detour.skips_proof |=
            packet.is_local && packet.commitment.is_some() && self.links.has_lossy_radio();
        match self.find_relay(link, &packet) {
            Some(relay)
                if self.deliveries.is_avoided(now, relay.into())
                    && packet.progress.hop_count < MAX_HOP_COUNT =>
            {
                self.bypass_neighbor(now, relay, false, packet)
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

    fn transmit_packet(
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
            let round_trip = self.deliveries.hop_round_trip.unwrap_or(DEFAULT_HOP_ROUND_TRIP);
            let round_trip = round_trip.max(self.links.get_radio_rtt().unwrap_or_default());
            let factor =
                ROUND_TRIPS_PER_TIMEOUT + (packet.payload.len() / TYPICAL_PAYLOAD_BYTES) as u32;
            let deadline = now + MIN_PROOF_TIMEOUT + round_trip * hop_count * factor;
            let egress = Egress { link, neighbor, sent_at: now, deadline, hop_count, copy: None };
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
        let (ingress, is_loss_proven) = self.deliveries.handle_proof(now, sender, token);
        self.links.has_changed |= is_loss_proven;
        self.statistics.recovered_count += u64::from(is_loss_proven);
        if let Some(link) = ingress {
            self.links.send_message(link, &LinkMessage::Delivered(token));
        }
    }

    /// Tells the path of a packet that it waits for a route, here or behind `neighbor`.
    pub(super) fn report_hold(
        &mut self,
        now: Instant,
        commitment: Commitment,
        neighbor: Option<Address>,
    ) {
        // A phone meets a neighbor too briefly to learn how often it lies.
        let is_phone = neighbor.is_some() && matches!(self.role, Role::Phone(_));
        let is_doubted =
            |packet: &Packet| is_phone && packet.is_urgent && !packet.progress.is_descending;
        if let Some(link) = self.deliveries.record_hold(now, commitment, neighbor, is_doubted) {
            self.links.send_message(link, &LinkMessage::Held(commitment));
        }
    }

    /// The next link of a searched route around a node that `packet` avoids.
    pub(super) fn follow_bypass_route(
        &self,
        now: Instant,
        ingress: Option<LinkId>,
        packet: &Packet,
    ) -> Option<LinkId> {
        let mut loops = packet.detour.failed_edges.iter().rev().filter(|edge| edge.from == edge.to);
        let link = loops.find_map(|edge| self.find_searched_link(now, packet, edge.to));
        link.filter(|link| Some(*link) != ingress && packet.progress.hop_count < MAX_HOP_COUNT)
    }

    fn find_searched_link(
        &self,
        now: Instant,
        packet: &Packet,
        avoided: ShortId,
    ) -> Option<LinkId> {
        let next_hop = self.bypass.routes.get(now, &(packet.destination.address?, avoided.0))?;
        self.links.find_radio_link(*next_hop)
    }

    pub(super) fn run_bypass_timers(&mut self, now: Instant) {
        self.send_proofs(now, None);
        while let Some((neighbor, mut packet)) = self.deliveries.poll_overdue(now) {
            // A neighbor can fake the signal, but a congested one still delivers some of a kiosk's packets.
            let is_congested = self.is_congested(now)
                && (matches!(self.role, Role::Phone(_))
                    || self.deliveries.is_delivering(now, neighbor));
            // A neighbor that delivers others is probably slow, which only a counter lock cannot wait for.
            if !is_congested
                && (packet.priority == Priority::Lock
                    || !self.deliveries.is_delivering(now, neighbor))
                && packet.progress.hop_count < MAX_HOP_COUNT
                && self.bypass.copy_bucket.try_consume(now, COPY_RATE, 1)
            {
                packet.detour.is_copy = true;
                // The packet itself reports a missing route.
                (packet.progress.is_reported, packet.held_since) = (true, None);
                self.bypass_neighbor(now, neighbor, true, packet);
            }
        }
        while let Some(waiting) = self.bypass.waiting.pop_front_if(|it| it.deadline <= now) {
            self.abandon_bypass(now, waiting);
        }
    }

    /// Sends `packet` around `avoided` on a known route, or else searches for one.
    fn bypass_neighbor(
        &mut self,
        now: Instant,
        avoided: Address,
        is_overdue: bool,
        mut packet: Packet,
    ) {
        if let Some(link) = self.find_bypass_link(now, avoided, &mut packet) {
            return self.transmit_packet(now, link, None, packet);
        }
        let (destination, id) = (packet.destination, KioskId::from(avoided));
        // A search costs hundreds of messages, and most late packets are only delayed.
        let is_trial_justified = packet.priority <= Priority::Lock
            && packet.is_urgent
            && !self.is_congested(now)
            && !self.deliveries.is_delivering(now, avoided);
        // Replication is the usual way around a failed route where it is frequent.
        let is_searched = packet.priority < Priority::Upkeep
            && !(is_for_resolver(&packet) && destination.kiosk == Some(id))
            && !self.replicator.is_hedging_useful(now)
            && self.bypass.waiting.len() < MAX_WAITING_COUNT
            && (self.deliveries.is_avoided(now, id)
                || is_trial_justified
                    && self.bypass.trial_bucket.try_consume(now, TRIAL_SEARCH_RATE, 1));
        let is_near = destination.kiosk == Some(id)
            || packet.progress.is_descending && destination.kiosk == self.get_endpoint().kiosk;
        let bypass = Bypass { avoided: id, exit_target: (!is_near).then_some(destination.kiosk) };
        let waiting = WaitingPacket { deadline: now + SEARCH_TIMEOUT, avoided, is_overdue, packet };
        match destination.address {
            Some(target) if is_searched && self.start_bypass_search(now, target, bypass) => {
                self.bypass.waiting.push_back(waiting)
            }
            _ => self.abandon_bypass(now, waiting),
        }
    }

    /// Stores the result of a search, and sends the packets that wait for it.
    pub(super) fn add_bypass_route(
        &mut self,
        now: Instant,
        destination: Address,
        avoided: ShortId,
        next_hop: Address,
    ) {
        self.bypass.routes.insert(now, (destination, avoided.0), next_hop, now + ROUTE_LIFETIME);
        for mut waiting in std::mem::take(&mut self.bypass.waiting) {
            if waiting.packet.destination.address == Some(destination)
                && let Some(link) = self.find_bypass_link(now, waiting.avoided, &mut waiting.packet)
            {
                self.transmit_packet(now, link, None, waiting.packet);
            } else {
                self.bypass.waiting.push_back(waiting);
            }
        }
    }

    /// The first link of a known route without `avoided`. Only if there is one does `packet` change.
    fn find_bypass_link(
        &mut self,
        now: Instant,
        avoided: Address,
        packet: &mut Packet,
    ) -> Option<LinkId> {
        let (id, avoided_link) = (KioskId::from(avoided), self.links.find_radio_link(avoided));
        let mut detour = packet.detour.clone();
        detour.add_failure(Edge::new(id, id));
        let link = self
            .find_direct_link(packet.destination, false)
            .or_else(|| self.find_searched_link(now, packet, id.into()));
        let link = match (link, &self.role) {
            (Some(link), _) => {
                (detour.bridge, detour.route, packet.progress.is_descending) =
                    (None, Vec::new(), false);
                packet.progress.distance = u8::MAX;
                link
            }
            (None, Role::Kiosk(kiosk)) => {
                kiosk.backbone.route_around(packet.destination.kiosk?, avoided_link, &mut detour)?
            }
            (None, Role::Phone(_)) => return None,
        };
        packet.detour = detour;
        Some(link)
    }

    /// Without a way around, the avoided neighbor gets a new packet after all. The copy of one that it
    /// has had goes to a resolver if the neighbor was its target, and is otherwise replicated.
    fn abandon_bypass(&mut self, now: Instant, waiting: WaitingPacket) {
        let WaitingPacket { avoided, is_overdue, mut packet, .. } = waiting;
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

fn is_for_resolver(packet: &Packet) -> bool {
    packet.progress.lookup_count > 0 && packet.progress.redirect_count == 0
}
