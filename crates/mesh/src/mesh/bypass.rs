//! Routes around a neighbor that acknowledges packets and drops them.
//!
//! When the proof of a delivery is overdue, each node on the path sends one copy around its next
//! hop, the node nearest to the destination first. If the copy arrives first, later packets take the
//! way around at once.

use std::collections::VecDeque;
use std::time::Duration;

use meshpay_base::{Address, Instant, LinkId, Rate, TokenBucket};

use super::context::{Context, Effect};
use super::search::Search;
use crate::Priority;
use crate::delivery::is_awaited;
use crate::expiring_map::ExpiringMap;
use crate::id::{Edge, KioskId, ShortId};
use crate::link::LinkTable;
use crate::role::Role;
use crate::wire::control::Bypass;
use crate::wire::packet::Packet;

const SEARCH_TIMEOUT: Duration = Duration::from_millis(700);
const MAX_WAITING_COUNT: usize = 64;
/// The searches around neighbors that have not yet been shown to lose packets.
const TRIAL_SEARCH_RATE: Rate =
    Rate { token_interval: Duration::from_secs(20), burst_token_count: 2 };
const ROUTE_LIFETIME: Duration = Duration::from_secs(10);
/// A packet that has crossed this many links takes no further way around, so that it cannot loop.
pub(super) const MAX_HOP_COUNT: u8 = 96;

/// A packet to send around `avoided`.
#[derive(Debug)]
pub(super) struct BypassRequest {
    pub avoided: Address,
    /// Whether `avoided` has had the packet.
    pub is_overdue: bool,
    pub packet: Packet,
}

#[derive(Debug, Default)]
pub(super) struct BypassRouter {
    /// The requests that wait for a search, with their deadlines.
    waiting: VecDeque<(Instant, BypassRequest)>,
    /// The next hop toward each destination without each avoided node.
    routes: ExpiringMap<(Address, u16), Address, 256>,
    trial_bucket: TokenBucket,
}

impl BypassRouter {
    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.waiting.front().map(|entry| entry.0)
    }

    /// Removes the next request whose search has timed out.
    pub fn poll_expired(&mut self, now: Instant) -> Option<BypassRequest> {
        self.waiting.pop_front_if(|entry| entry.0 <= now).map(|entry| entry.1)
    }

    /// The next link of a searched route around a node that `packet` avoids.
    pub fn follow_route(
        &self,
        now: Instant,
        links: &LinkTable,
        ingress: Option<LinkId>,
        packet: &Packet,
    ) -> Option<LinkId> {
        let mut loops = packet.detour.failed_edges.iter().rev().filter(|edge| edge.from == edge.to);
        let link = loops.find_map(|edge| self.find_searched_link(now, links, packet, edge.to));
        link.filter(|link| Some(*link) != ingress && packet.progress.hop_count < MAX_HOP_COUNT)
    }

    fn find_searched_link(
        &self,
        now: Instant,
        links: &LinkTable,
        packet: &Packet,
        avoided: ShortId,
    ) -> Option<LinkId> {
        let next_hop = self.routes.get(now, &(packet.destination.address?, avoided.0))?;
        links.find_radio_link(*next_hop)
    }

    /// Sends the packet of `request` on a known route, or else searches for one unless `is_hedging`.
    pub fn route_packet(
        &mut self,
        context: &mut Context,
        search: &mut Search,
        mut request: BypassRequest,
        own_kiosk: Option<KioskId>,
        is_hedging: bool,
    ) {
        if let Some(link) = self.find_bypass_link(context, &mut request) {
            return context.effects.push(Effect::Transmit(link, request.packet));
        }
        let BypassRequest { avoided, ref packet, .. } = request;
        let (destination, id) = (packet.destination, KioskId::from(avoided));
        let reputation = context.deliveries.get_reputation(context.now, id);
        // A search costs hundreds of messages, and most late packets are only delayed.
        let is_justified = packet.priority <= Priority::Discovery
            && (reputation.is_silent() || !context.links.is_busy(context.now));
        let mut admit_trial = || {
            (reputation.is_silent() && packet.priority <= Priority::Lock
                || is_awaited(packet) && !reputation.is_trusted())
                && self.trial_bucket.try_consume(context.now, TRIAL_SEARCH_RATE, 1)
        };
        // Replication is the usual way around a failed route where it is frequent.
        let is_searched = packet.priority < Priority::Upkeep
            && !(is_for_resolver(packet) && destination.kiosk == Some(id))
            && !is_hedging
            && self.waiting.len() < MAX_WAITING_COUNT
            && (reputation.is_faulty(context.now)
                || is_justified && (reputation.is_avoided(context.now) || admit_trial()));
        let is_near = destination.kiosk == Some(id)
            || packet.progress.is_descending && destination.kiosk == own_kiosk;
        let bypass = Bypass { avoided: id, exit_target: (!is_near).then_some(destination.kiosk) };
        match destination.address {
            Some(target) if is_searched && search.start_search(context, target, Some(bypass)) => {
                self.waiting.push_back((context.now + SEARCH_TIMEOUT, request))
            }
            _ => context.effects.push(Effect::BypassFailed(request)),
        }
    }

    /// Stores the result of a search, and sends the packets that wait for it.
    pub fn add_route(
        &mut self,
        context: &mut Context,
        destination: Address,
        avoided: ShortId,
        next_hop: Address,
    ) {
        let expires_at = context.now + ROUTE_LIFETIME;
        self.routes.insert(context.now, (destination, avoided.0), next_hop, expires_at);
        for (deadline, mut request) in std::mem::take(&mut self.waiting) {
            if request.packet.destination.address == Some(destination)
                && let Some(link) = self.find_bypass_link(context, &mut request)
            {
                context.effects.push(Effect::Transmit(link, request.packet));
            } else {
                self.waiting.push_back((deadline, request));
            }
        }
    }

    /// The first link of a known route without `avoided`. Only if there is one does `packet` change.
    fn find_bypass_link(&self, context: &Context, request: &mut BypassRequest) -> Option<LinkId> {
        let (avoided, packet) = (request.avoided, &mut request.packet);
        let (id, avoided_link) = (KioskId::from(avoided), context.links.find_radio_link(avoided));
        let mut detour = packet.detour.clone();
        detour.add_failure(Edge::new(id, id));
        let link = context.links.find_direct_link(packet.destination, false);
        let link =
            link.or_else(|| self.find_searched_link(context.now, context.links, packet, id.into()));
        let link = match (link, &context.role) {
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
}

pub fn is_for_resolver(packet: &Packet) -> bool {
    packet.progress.lookup_count > 0 && packet.progress.redirect_count == 0
}
