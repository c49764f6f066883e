//! What ends a phone's idleness, and when a node solicits its neighbors' routes.

use std::time::Duration;

use meshpay_base::{Instant, LinkId};

use super::{Mesh, Role};
use crate::Priority;
use crate::solicitation::Lease;
use crate::wire::control::SolicitScope;
use crate::wire::packet::Packet;

/// How long after its last message of a payment or a route search a phone is not idle.
const TRAFFIC_ACTIVE_TIME: Duration = Duration::from_secs(15);
/// The same after an invoice. A vendor's next customer then finds a link that is ready.
const INVOICE_ACTIVE_TIME: Duration = Duration::from_secs(600);

impl Mesh {
    /// Makes an idle phone meet its neighbors and register, because traffic is about to start.
    pub fn wake(&mut self, now: Instant) {
        self.extend_activity(now, TRAFFIC_ACTIVE_TIME);
        self.propagate_changes(now);
    }

    /// Keeps this phone reachable without a search, and tells its channel peers where it is. Call it
    /// when a payment to this node is about to start: the last relay then needs no resolver.
    pub fn expect_payment(&mut self, now: Instant) {
        self.extend_activity(now, INVOICE_ACTIVE_TIME);
        self.expect_traffic(now, true);
        self.announce_location(now);
    }

    /// Whether this is a phone that is idle unless it has traffic.
    pub fn may_be_idle(&self) -> bool {
        matches!(&self.role, Role::Phone(phone) if phone.may_be_idle())
    }

    /// Tells the channel peers where this phone is.
    pub fn announce_location(&mut self, now: Instant) {
        if let Role::Phone(phone) = &mut self.role {
            phone.repeat_wake_announcement(now);
        }
        self.register_if_outdated(now);
        match &mut self.role {
            Role::Phone(phone) if phone.is_route_pending() => phone.request_announcement(),
            Role::Phone(phone) if phone.gradient.get_home().is_some() => {
                self.send_announcements(now)
            }
            _ => {}
        }
        self.propagate_changes(now);
    }

    /// Makes sure that the answer to this node's own `packet` finds it.
    pub(super) fn prepare_for_answer(&mut self, now: Instant, packet: &Packet) {
        if packet.priority.is_payment() {
            self.expect_traffic(now, packet.is_urgent);
        }
        if packet.priority < Priority::Upkeep {
            self.extend_activity(now, TRAFFIC_ACTIVE_TIME);
        } else if self.links.find_direct_link(packet.destination, true).is_none() {
            self.register_if_outdated(now);
        }
    }

    /// Handles a relayed payment message for this node.
    pub(super) fn record_payment_arrival(&mut self, now: Instant, is_urgent: bool) {
        self.expect_traffic(now, is_urgent);
        self.wake(now);
    }

    /// Prepares a phone for payment messages. With `is_urgent`, it tests its uplink. It would otherwise notice
    /// a loss only when the driver does, and could not receive until then.
    fn expect_traffic(&mut self, now: Instant, is_urgent: bool) {
        if let Role::Phone(phone) = &mut self.role {
            phone.expect_traffic(now, is_urgent);
        }
    }

    fn extend_activity(&mut self, now: Instant, duration: Duration) {
        let Role::Phone(phone) = &mut self.role else { return };
        let was_idle = phone.is_idle(now);
        phone.extend_activity(now, duration);
        self.links.has_changed |= phone.may_be_idle();
        if was_idle {
            self.challenge_route_neighbors(now);
        }
        self.register_if_outdated(now);
    }

    /// Challenges the neighbor on `link` if an idle phone's route starts there, and measures a kiosk's load.
    pub(super) fn record_link_use(&mut self, now: Instant, link: LinkId, packet: &Packet) {
        match &mut self.role {
            Role::Phone(phone) if phone.gradient.iter_routes().any(|it| it.link == link) => {
                self.challenge_neighbor(now, link)
            }
            Role::Kiosk(kiosk)
                if packet.priority.is_payment() && packet.detour.bridge.is_none() =>
            {
                if let Some(phone) = packet.destination.get_phone()
                    && self.links.get_neighbor_mut(link).is_some_and(|it| it.kiosk.is_none())
                {
                    self.links.has_changed |= kiosk.record_recipient(now, phone);
                }
            }
            _ => {}
        }
    }

    /// Solicits a route for a packet, if this phone lacks one only because it is idle.
    pub(super) fn request_pending_route(&mut self, now: Instant) {
        if let Role::Phone(phone) = &mut self.role
            && phone.is_route_pending()
            && self.solicitation.get_start(now).is_none()
        {
            phone.request_routes(now);
            self.links.has_changed = true;
        }
    }

    /// Whether this node advertises its routes to neighbors that have not solicited them. Those may form
    /// a bridge of them, and where no phone is idle they all would.
    pub(super) fn is_advertising_to_all(&self, now: Instant) -> bool {
        matches!(self.solicitation.get_lease(now).scope, SolicitScope::Bridges(_))
            || !self.may_be_idle()
    }

    /// Tells a phone whether it may be idle. Returns whether that has changed.
    pub(super) fn update_town_connectivity(&mut self, now: Instant) -> bool {
        let Role::Phone(phone) = &mut self.role else { return false };
        let is_connected = self.replicator.is_town_connected(now);
        std::mem::replace(&mut phone.is_town_connected, is_connected) != is_connected
    }

    /// Challenges the first hop of each route. An idle phone does so only when it uses the route.
    pub(super) fn challenge_route_neighbors(&mut self, now: Instant) {
        if let Role::Phone(phone) = &self.role
            && !phone.is_idle(now)
        {
            for route in phone.gradient.get_routes().into_iter().flatten() {
                self.challenge_neighbor(now, route.link);
            }
        }
    }

    /// Solicits the neighbors while this node needs routes, for itself or for a neighbor.
    pub(super) fn update_solicitation(&mut self, now: Instant) {
        match &mut self.role {
            Role::Phone(phone) => {
                let has_route = phone.gradient.get_home().is_some();
                let neighbors = self.links.iter_radio_neighbors();
                // A phone that hears a kiosk ends a bridge to it.
                let relayed = neighbors.filter(|it| it.kiosk.is_some() || !phone.has_direct_home());
                let demands = relayed.filter_map(|it| it.lease.relay(now, has_route));
                self.solicitation
                    .set_demand(now, demands.fold(phone.get_demand(now), Lease::merge));
                phone.update_presumed_home(now, self.solicitation.get_start(now), &self.links);
            }
            Role::Kiosk(kiosk) if kiosk.backbone.needs_bridges() => {
                self.solicitation.set_demand(now, Lease::FOR_BRIDGES)
            }
            Role::Kiosk(_) => self.solicitation.set_demand(now, Lease::default()),
        }
        self.links.solicit_neighbors(now, self.solicitation.get_lease(now));
    }
}
