//! Moves packets between the live routes and the replication.

use meshpay_base::{Address, Instant, LinkId};

use super::{Mesh, Role};
use crate::replication::{Attachment, ReplicaId};
use crate::wire::packet::Packet;

impl Mesh {
    /// Starts the replication of `packet` if it may be carried, unless this node has done so.
    pub(super) fn replicate(&mut self, now: Instant, packet: &mut Packet) {
        if packet.commitment.is_none() || packet.is_replicated_here {
            return;
        }
        // A resolver says nothing about where the destination is.
        let kiosk = packet.destination.kiosk;
        if packet.progress.lookup_count > 0 && packet.progress.redirect_count == 0 {
            if packet.replica.is_some() {
                return;
            }
            packet.destination.kiosk = None;
        }
        self.replicator.replicate(now, packet);
        (packet.destination.kiosk, packet.is_replicated_here) = (kiosk, true);
        self.report_failure_once(now, packet);
    }

    /// Stores a replica from the neighbor on `link`.
    pub(super) fn accept_replica(&mut self, now: Instant, link: LinkId, packet: Packet) {
        if let Some(id) = self.replicator.accept(now, link, packet) {
            self.route_replicas(now, Some(id), None);
        }
    }

    /// Sends each replica for which a kiosk has a live route on that route: the one with `id`, those
    /// for `address`, or all.
    pub(super) fn route_replicas(
        &mut self,
        now: Instant,
        id: Option<ReplicaId>,
        address: Option<Address>,
    ) {
        let Role::Kiosk(kiosk) = &self.role else { return };
        let has_route = |destination: Address, packet: &Packet| {
            if address.is_some_and(|address| address != destination) {
                return false;
            }
            let is_live =
                |target| target != self.id && kiosk.backbone.get_distance(target).is_some();
            let next_hop = self.search.get_next_hop(now, destination);
            packet.destination.kiosk.is_some_and(is_live)
                || next_hop.is_some_and(|next_hop| self.links.find_radio_link(next_hop).is_some())
                || kiosk.directory.find_remote(now, destination).is_some_and(is_live)
        };
        self.unrouted.extend(self.replicator.take_routable(now, id, has_route));
    }

    /// Tells the replication which kiosks this node reaches live.
    pub(super) fn update_attachment(&mut self, now: Instant) {
        match &self.role {
            Role::Phone(phone) => {
                let home = phone.gradient.get_home();
                let attachment = Attachment {
                    kiosk_count: home.map_or(0, |home| home.offer.kiosk_count.into()),
                    uplink: home.map(|home| home.link),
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
                    self.route_replicas(now, None, None);
                }
            }
        }
    }
}
