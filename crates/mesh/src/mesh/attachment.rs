//! Keeps a node's routes and advertisements in step with its links.

use std::time::Duration;

use meshpay_base::{Instant, LinkId, Rate};
use rand::RngExt;

use super::{Mesh, Role};
use crate::Event;
use crate::backbone::Outgoing;
use crate::id::{Edge, KioskId};
use crate::timer::{self, find_earliest};
use crate::wire::control::{LinkMessage, MAX_REGISTERED_PEER_COUNT, VicinityRecord};

/// Rounds of advertisements: 10 a second. A neighbour that flaps cannot cause more.
const ADVERTISEMENT_RATE: Rate =
    Rate { token_interval: Duration::from_millis(100), burst_token_count: 8 };
/// An idle phone registers at most once in this time, divided by the square of the kiosks that its
/// home reaches. Few packets come down a host route in a small component, and a search repairs it.
const REGISTRATION_INTERVAL: Duration = Duration::from_secs(40);
/// How long after payment traffic a phone keeps testing its uplink.
const ACTIVE_TIME: Duration = Duration::from_millis(2500);
const PROBE_INTERVAL: Duration = Duration::from_millis(500);

/// When a whole town starts at once, the kiosk map and the resolvers need this long.
const FIRST_ANNOUNCEMENT_DELAY_MS: std::ops::Range<u64> = 5_000..35_000;

/// An announcement follows the registration by this long, so that it cannot overtake it.
const ANNOUNCEMENT_DELAY_MS: u64 = 100;

impl Mesh {
    pub(super) fn update_routes(&mut self, now: Instant) {
        match &mut self.role {
            Role::Phone(phone) => {
                let old = phone.gradient.get_home().map(|home| (home.offer.kiosk, home.link));
                let old_routes = phone.gradient.get_routes();
                phone.gradient.select_routes(now, &self.links);
                let new = phone.gradient.get_home().map(|home| (home.offer.kiosk, home.link));
                if phone.gradient.get_routes() != old_routes {
                    self.update_attachment(now);
                }
                self.send_advertisements(now);
                if new != old {
                    self.register_after_change(now);
                }
                // The children may not notice: the rate limit merges a retraction with the next offer.
                if new.is_some_and(|new| old.is_none_or(|old| old.0 == new.0 && old.1 != new.1)) {
                    self.links.notify_children();
                }
                if old.is_none() && new.is_some() {
                    self.handle_attached(now);
                    self.handle_routes_gained(now);
                }
            }
            Role::Kiosk(kiosk) => {
                if kiosk.backbone.update_adjacencies(now, &mut self.links) {
                    self.handle_attached(now);
                    self.update_attachment(now);
                    self.handle_routes_gained(now);
                }
                self.send_advertisements(now);
            }
        }
    }

    fn send_advertisements(&mut self, now: Instant) {
        let ready_at = self.advertisement_bucket.get_ready_time(ADVERTISEMENT_RATE);
        self.advertise_at = (ready_at > now).then_some(ready_at);
        let build = |link| match &self.role {
            Role::Phone(phone) => phone.gradient.build_advertisement(link),
            Role::Kiosk(kiosk) => kiosk.backbone.build_advertisement(),
        };
        if ready_at <= now && self.links.update_advertisements(build) {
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

    /// Registers a phone whose path has changed, unless it is idle and its path keeps changing.
    fn register_after_change(&mut self, now: Instant) {
        let Role::Phone(phone) = &mut self.role else { return };
        let kiosk_count = phone.gradient.get_home().map_or(u16::MAX, |home| home.offer.kiosk_count);
        let token_interval = REGISTRATION_INTERVAL / u32::from(kiosk_count.max(1)).pow(2);
        let rate = Rate { token_interval, burst_token_count: 2 };
        if now < phone.active_until
            || !self.replicator.has_demand()
            || phone.registration_bucket.try_consume(now, rate, 1)
        {
            self.register(now);
        } else {
            phone.register_at = Some(phone.registration_bucket.get_ready_time(rate));
        }
    }

    /// Sends a registration that was held back, because an answer must find this phone.
    pub(super) fn register_if_deferred(&mut self, now: Instant) {
        if matches!(&self.role, Role::Phone(phone) if phone.register_at.is_some()) {
            self.register(now);
        }
    }

    /// Sends a phone's registration to its home kiosk.
    pub(super) fn register(&mut self, now: Instant) {
        let Role::Phone(phone) = &mut self.role else { return };
        phone.register_at = None;
        let Some(home) = phone.gradient.get_home() else { return phone.registrant.detach() };
        let is_first = phone.registrant.get_last_kiosk().is_none();
        let registration = phone.registrant.register(now, home.offer.kiosk);
        // Peers are usually nearer than the resolvers, so telling them too halves their path.
        if registration.should_publish {
            let delay_ms = if is_first {
                self.rng.random_range(FIRST_ANNOUNCEMENT_DELAY_MS)
            } else {
                ANNOUNCEMENT_DELAY_MS
            };
            phone.announce_at.get_or_insert(now + Duration::from_millis(delay_ms));
        }
        let peers = self.peers.iter_channel_peers().take(MAX_REGISTERED_PEER_COUNT);
        let peers = peers.map(|peer| self.resolve_endpoint(now, peer, None));
        let peers =
            peers.filter(|peer| !self.replicator.is_known_remote(now, peer.kiosk)).collect();
        self.links.send_message(home.link, &LinkMessage::Register(registration, peers));
    }

    pub(super) fn handle_path_changed(&mut self, now: Instant, link: LinkId) {
        if self.get_uplink() == Some(link) {
            self.register_after_change(now);
            self.links.notify_children();
        }
    }

    /// A phone's first link toward its home kiosk.
    pub(super) fn get_uplink(&self) -> Option<LinkId> {
        let Role::Phone(phone) = &self.role else { return None };
        phone.gradient.get_home().map(|home| home.link)
    }

    /// Starts testing the uplink. An idle phone would notice its loss only when the driver does, and
    /// could not receive until then.
    pub(super) fn mark_active(&mut self, now: Instant) {
        if let Role::Phone(phone) = &mut self.role {
            phone.active_until = now + ACTIVE_TIME;
            phone.probe_at.get_or_insert(now + PROBE_INTERVAL);
        }
    }

    pub(super) fn get_role_deadline(&self) -> Option<Instant> {
        match &self.role {
            Role::Phone(phone) => find_earliest([
                phone.gradient.get_next_deadline(),
                phone.registrant.get_next_deadline(),
                phone.probe_at,
                phone.register_at,
                phone.announce_at,
            ]),
            Role::Kiosk(kiosk) => {
                find_earliest([kiosk.backbone.get_next_deadline(), kiosk.publish_at])
            }
        }
    }

    pub(super) fn run_role_timers(&mut self, now: Instant) {
        let is_due = |deadline| timer::is_due(deadline, now);
        self.links.has_changed |= is_due(self.advertise_at);
        match &mut self.role {
            Role::Phone(phone) => {
                self.links.has_changed |= is_due(phone.gradient.get_next_deadline());
                if is_due(phone.probe_at) {
                    phone.probe_at =
                        Some(now + PROBE_INTERVAL).filter(|at| *at <= phone.active_until);
                    if let Some(home) = phone.gradient.get_home() {
                        self.links.send_probe(home.link);
                    }
                }
                let is_announcement_due = phone.announce_at.take_if(|at| *at <= now).is_some();
                if is_due(phone.registrant.get_next_deadline()) {
                    self.register(now);
                } else if is_due(phone.register_at) {
                    self.register_after_change(now);
                }
                if is_announcement_due {
                    self.send_announcements(now);
                }
            }
            Role::Kiosk(kiosk) => {
                let mut outgoing = Vec::new();
                let mut is_publication_due = is_due(kiosk.publish_at);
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
