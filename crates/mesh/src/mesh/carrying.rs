//! Moves packets between the live routes and the replication.

use meshpay_base::{Address, Instant, LinkId};

use super::bypass::is_for_resolver;
use super::{Mesh, Role};
use crate::dtn::{Attachment, Selection};
use crate::wire::packet::Packet;
use crate::{PathEstimate, Priority};

impl Mesh {
    /// Whether most of the town is reached only by bundles, and those are in use.
    pub fn is_partitioned(&self, now: Instant) -> bool {
        self.replicator.is_partitioned(now)
    }

    /// Whether live routes reach most of the town, and bundles are not in use.
    pub fn is_town_connected(&self, now: Instant) -> bool {
        self.replicator.is_town_connected(now)
    }

    /// Whether a message to `destination` would probably be replicated.
    pub fn is_probably_carried(&self, now: Instant, destination: Address) -> bool {
        match self.estimate_path(now, destination, None) {
            PathEstimate::Live { .. } => false,
            PathEstimate::Unknown => self.replicator.is_hedging_useful(now),
            PathEstimate::Unreachable => true,
        }
    }

    /// Starts the replication of `packet` if it may be carried, unless this node has done so.
    pub(super) fn replicate(&mut self, now: Instant, packet: &mut Packet) {
        if !packet.may_be_carried() || packet.is_replicated_here {
            return;
        }
        // A resolver says nothing about where the destination is.
        let kiosk = packet.destination.kiosk;
        if is_for_resolver(packet) {
            if packet.bundle.is_some() {
                return;
            }
            packet.destination.kiosk = None;
        }
        let is_looked_up = packet.progress.lookup_count > 0 || kiosk == Some(self.id);
        self.replicator.replicate(now, packet, is_looked_up);
        (packet.destination.kiosk, packet.is_replicated_here) = (kiosk, true);
        // An urgent bundle may arrive as soon as a live packet would.
        if !packet.is_urgent {
            self.report_failure_once(now, packet);
        }
    }

    /// Stores a bundle from the neighbor on `link`.
    pub(super) fn accept_bundle(&mut self, now: Instant, link: LinkId, packet: Packet) {
        let destination = packet.destination.address;
        if let Some(binding) = self.find_sleeping_leaf(now, &packet) {
            let priority = Priority::RemoteLock;
            self.store_in_mailbox(now, binding.get_phone(), Packet { priority, ..packet.clone() });
        }
        if let Some(id) = self.replicator.accept(now, link, packet)
            && matches!(self.role, Role::Kiosk(_))
        {
            let is_destination_local =
                destination.is_some_and(|phone| self.find_host_link(now, phone).is_some());
            self.route_bundles(now, Selection::New { id, is_destination_local });
        }
    }

    /// Sends each bundle in `selection` for which a kiosk has a live route on that route.
    pub(super) fn route_bundles(&mut self, now: Instant, selection: Selection) {
        let Role::Kiosk(kiosk) = &self.role else { return };
        let has_route = |packet: &Packet| {
            let phone = packet.destination.address;
            kiosk.has_route(now, packet.destination)
                || phone
                    .is_some_and(|phone| self.search.find_link(now, &self.links, phone).is_some())
        };
        self.unrouted.extend(self.replicator.take_routable(now, selection, has_route));
    }

    /// Tells the replication which kiosks this node reaches live.
    pub(super) fn update_attachment(&mut self, now: Instant) {
        match &self.role {
            Role::Phone(phone) => {
                let attachment = Attachment {
                    kiosk_count: self.role.count_reachable_kiosks(),
                    uplink: self.role.get_uplink(),
                };
                let routes = phone.gradient.iter_routes();
                let kiosks = routes.map(|route| (route.offer.kiosk, route.offer.hop_count.into()));
                self.replicator.set_attachment(now, attachment, kiosks);
            }
            Role::Kiosk(kiosk) => {
                let kiosk_count = kiosk.backbone.get_reachable_count();
                let kiosks = [(self.id, 0)].into_iter().chain(kiosk.backbone.iter_link_counts());
                self.replicator.set_attachment(
                    now,
                    Attachment { kiosk_count, uplink: None },
                    kiosks,
                );
                if kiosk_count > 1 {
                    self.route_bundles(now, Selection::All);
                }
            }
        }
    }
}
