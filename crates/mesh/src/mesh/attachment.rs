//! Keeps a node's routes and advertisements in step with its links.

use std::time::Duration;

use meshpay_base::{Instant, LinkId, Rate};

use super::{Mesh, Role, dispatch};
use crate::Event;
use crate::backbone::Outgoing;
use crate::gradient::get_damping_end;
use crate::id::{Edge, KioskId};
use crate::timer::is_due;
use crate::wire::control::{LinkMessage, MAX_REGISTERED_PEER_COUNT, VicinityRecord};

/// Rounds of advertisements: 10 a second. A neighbor that flaps cannot cause more.
const ADVERTISEMENT_RATE: Rate =
    Rate { token_interval: Duration::from_millis(100), burst_token_count: 8 };

impl Mesh {
    /// Selects the routes again if the links, the offers or the demand for routes have changed.
    pub(super) fn update_stale_routes(&mut self, now: Instant) {
        self.links.has_changed |= self.update_town_connectivity(now);
        if std::mem::take(&mut self.links.has_changed) && self.config.options.relay {
            self.update_phone_routes(now);
            self.update_kiosk_routes(now);
        }
    }

    fn update_phone_routes(&mut self, now: Instant) {
        let Role::Phone(phone) = &mut self.role else { return };
        let old = phone.gradient.get_home().map(|home| (home.offer.kiosk, home.link));
        let (old_routes, old_offer) = (phone.gradient.get_routes(), phone.get_presumed_home());
        phone.gradient.select_routes(now, &self.links, &mut self.rng, |id| {
            self.deliveries.get_reputation(now, id).is_avoided(now)
        });
        phone.update_presumed_home(now, self.solicitation.get_start(now), &self.links);
        let new = phone.gradient.get_home().map(|home| (home.offer.kiosk, home.link));
        let has_become_busy = phone.has_busy_home() && old_offer.is_some_and(|it| !it.is_busy);
        if (phone.gradient.get_routes(), phone.get_presumed_home()) != (old_routes, old_offer) {
            self.update_attachment(now);
            self.update_town_connectivity(now);
            self.challenge_route_neighbors(now);
        }
        self.update_solicitation(now);
        self.send_advertisements(now);
        if new != old {
            self.register_after_change(now);
        } else if has_become_busy {
            self.register_if_outdated(now);
        }
        // The children may not notice: the rate limit merges a retraction with the next offer.
        if new.is_some_and(|new| old.is_none_or(|old| old.0 == new.0 && old.1 != new.1)) {
            self.links.notify_children();
        }
        if old.is_none() && new.is_some() && self.role.is_leaf() {
            self.events.push_back(Event::Attached);
        }
        if old_offer.is_none() && new.is_some() {
            dispatch!(self.presence.handle_attached(now));
            self.handle_routes_gained(now);
        } else if old.is_none() && old_offer.is_some() && !self.role.is_route_pending() {
            self.unrouted.extend(self.held.take_matching(|_| true));
        }
    }

    fn update_kiosk_routes(&mut self, now: Instant) {
        let Role::Kiosk(kiosk) = &mut self.role else { return };
        kiosk.update_load(now, &self.links);
        let is_avoided = |id| self.deliveries.get_reputation(now, id).is_faulty(now);
        if kiosk.backbone.update_adjacencies(now, &mut self.links, is_avoided) {
            for (_, link) in Vec::from_iter(kiosk.backbone.iter_adjacent()) {
                self.challenge_neighbor(now, link);
            }
            dispatch!(self.presence.handle_attached(now));
            self.update_attachment(now);
            self.handle_routes_gained(now);
        }
        self.update_solicitation(now);
        self.send_advertisements(now);
    }

    fn send_advertisements(&mut self, now: Instant) {
        let ready_at = self.advertisement_bucket.get_ready_time(ADVERTISEMENT_RATE);
        let end_times = self.links.iter_radio_neighbors().flat_map(|neighbor| {
            let reputation = self.deliveries.get_reputation(now, neighbor.address);
            [get_damping_end(neighbor), reputation.avoided_until]
        });
        self.advertise_at = end_times.chain([ready_at]).filter(|at| *at > now).min();
        if ready_at > now {
            return;
        }
        let is_for_all = self.is_advertising_to_all(now);
        let has_sent_routes = self
            .links
            .update_advertisements(now, is_for_all, |link| self.role.build_advertisement(link));
        let borders = self.role.list_border_offers(now);
        let has_sent_borders = self.links.update_borders(self.role.get_uplink(), &borders);
        if has_sent_routes || has_sent_borders {
            self.advertisement_bucket.consume(now, ADVERTISEMENT_RATE, 1);
        }
    }

    /// Retries what waits for a route, and tells the node of channel peers that may have one now.
    fn handle_routes_gained(&mut self, now: Instant) {
        self.unrouted.extend(self.held.take_matching(|_| true));
        let recovered = self.peers.clear_failures(|peer, kiosk| match &self.role {
            Role::Phone(_) => !self.replicator.is_known_remote(now, kiosk),
            Role::Kiosk(kiosk) => kiosk.backbone.get_distance(peer.into()).is_some(),
        });
        self.events.extend(recovered.into_iter().map(Event::Reachable));
    }

    /// Registers a phone whose path has changed, now or later.
    fn register_after_change(&mut self, now: Instant) {
        let Role::Phone(phone) = &mut self.role else { return };
        if phone.admit_registration(now, self.replicator.has_demand()) {
            self.register(now);
        }
    }

    /// Renews an outdated registration, because an answer must find this phone.
    pub(super) fn register_if_outdated(&mut self, now: Instant) {
        if matches!(&self.role, Role::Phone(phone) if phone.is_registration_outdated(now)) {
            self.register(now);
        }
    }

    /// Sends a phone's registration to its home kiosk.
    pub(super) fn register(&mut self, now: Instant) {
        let Role::Phone(phone) = &mut self.role else { return };
        let Some((uplink, registration)) = phone.register(now, &mut self.rng) else {
            self.links.has_changed |= phone.is_route_pending();
            return;
        };
        // Each loss of the route costs two notices per peer, and some phones lose it every minute.
        // The peers of a leaf expect its departure.
        let is_reported = phone.registrant.is_stable(now) && !phone.registrant.is_leaf;
        let peer_count = if is_reported { MAX_REGISTERED_PEER_COUNT } else { 0 };
        let peers = self.peers.iter_channel_peers().take(peer_count);
        let peers = peers.map(|peer| self.resolve_endpoint(now, peer, None));
        let peers =
            peers.filter(|peer| !self.replicator.is_known_remote(now, peer.kiosk)).collect();
        self.challenge_neighbor(now, uplink);
        self.links.send_message(uplink, &LinkMessage::Register(registration, peers));
    }

    pub(super) fn handle_path_changed(&mut self, now: Instant, link: LinkId) {
        if self.role.get_uplink() == Some(link) {
            self.register_after_change(now);
            // An uplink that is also a child would return the message, without end.
            self.links.notify_children_except(link);
        }
    }

    pub(super) fn run_role_timers(&mut self, now: Instant) {
        self.links.has_changed |=
            is_due(self.advertise_at, now) || is_due(self.solicitation.get_next_deadline(), now);
        match &mut self.role {
            Role::Phone(phone) => {
                let tasks = phone.handle_timeout(now, &mut self.links);
                if tasks.is_refresh_due {
                    self.register(now);
                } else if tasks.is_registration_due {
                    self.register_after_change(now);
                }
                if tasks.is_announcement_due {
                    self.send_announcements(now);
                }
            }
            Role::Kiosk(kiosk) => {
                let mut outgoing = Vec::new();
                self.events.extend(kiosk.backbone.poll_checkpoint(now).map(Event::StoreMap));
                let mut is_publication_due = kiosk.is_publication_due(now);
                if kiosk.backbone.handle_timeout(now, &mut outgoing) {
                    self.links.has_changed = true;
                    is_publication_due = true;
                    self.handle_routes_gained(now);
                    self.update_attachment(now);
                }
                if is_publication_due {
                    self.publish_visitors(now);
                }
                self.send_to_kiosks(now, outgoing);
            }
        }
    }

    /// Stores `record`. It is newer than what waiting packets have learned of its kiosk's edges.
    pub(super) fn handle_vicinity_record(
        &mut self,
        now: Instant,
        sender: KioskId,
        record: &VicinityRecord,
    ) {
        let Role::Kiosk(kiosk) = &mut self.role else { return };
        let mut outgoing = Vec::new();
        if kiosk.backbone.handle_vicinity_record(now, sender, record, &mut outgoing) {
            let is_repaired = |failed: &Edge| {
                record
                    .edges
                    .iter()
                    .any(|edge| failed.has_same_ends(Edge::new(record.kiosk, edge.0)))
            };
            for packet in self.held.iter_mut() {
                packet.detour.failed_edges.retain(|failed| !is_repaired(failed));
            }
        }
        self.send_to_kiosks(now, outgoing);
    }

    fn send_to_kiosks(&mut self, now: Instant, messages: Vec<Outgoing>) {
        for (kiosk, priority, control) in messages {
            self.send_control(now, kiosk.into(), priority, &control);
        }
    }
}
