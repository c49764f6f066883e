//! Decides the next hop of each packet.
//!
//! A packet climbs the gradient to a kiosk, crosses the backbone to the destination's kiosk, and
//! descends host routes to the phone. A direct link to the destination wins at every node.

use meshpay_base::{Address, Instant, LinkId};

use super::lookup::Step;
use super::{Mesh, Role, dispatch};
use crate::delivery::is_awaited;
use crate::hold::{MAX_HOLD_TIME, REPORT_DELAY};
use crate::id::KioskId;
use crate::link::Flow;
use crate::wire::control::{Control, hash_payload};
use crate::wire::packet::{Endpoint, Packet};
use crate::{Arrival, DropReason, Event, Locator, MAX_SHORT_PAYLOAD_BYTES, Priority, PurgeToken};

/// A bundle that arrives within this many seconds has crossed a live path.
const MAX_LIVE_BUNDLE_AGE_S: u16 = 1;

impl Mesh {
    /// Handles a packet that arrived on `link`.
    pub(super) fn handle_packet(&mut self, now: Instant, link: LinkId, mut packet: Packet) {
        let Some(&mut neighbor) = self.links.get_neighbor_mut(link) else {
            return self.statistics.record_drop("packet", DropReason::UnknownNeighbor);
        };
        let may_relay = neighbor.is_radio && self.config.options.relay;
        let is_destination = self.is_destination(&packet);
        if !is_destination && !may_relay {
            return self.statistics.record_drop("packet", DropReason::NotRelayed);
        }
        if dispatch!(self.policer.admit_packet(now, neighbor, &mut packet, is_destination)) {
            packet.progress.hop_count =
                packet.progress.hop_count.saturating_add(neighbor.is_radio.into());
            self.links.record_arrival(now, link, &mut packet);
            if !packet.is_for_store() {
                self.return_paths.record_packet(now, link, &packet);
            }
            if packet.is_for_store() && !is_destination {
                return self.accept_bundle(now, link, packet);
            }
            if !(is_destination && packet.source.address == Some(neighbor.address)) {
                self.deliveries.record_arrival(now, link, &packet);
            }
            self.route_packet(now, Some(link), packet);
        }
    }

    /// Sends the start of a packet on the link that the whole will probably take.
    pub(super) fn forward_prefix(&mut self, now: Instant, ingress: LinkId, mut packet: Packet) {
        let is_radio = self.links.get_neighbor_mut(ingress).is_some_and(|it| it.is_radio);
        packet.progress.hop_count = packet.progress.hop_count.saturating_add(1);
        if !is_radio
            || !self.config.options.relay
            || self.is_destination(&packet)
            || packet.destination.get_alias().is_some()
            || packet.progress.is_bounced
            || packet.progress.hop_count == u8::MAX
        {
            return;
        }
        // A packet without a commitment is not replicated.
        let commitment = packet.commitment.take();
        let direct_link = self.links.find_direct_link(packet.destination, false);
        if let Some(link) =
            direct_link.or_else(|| self.find_relay_link(now, Some(ingress), &mut packet))
        {
            self.links.send_prefix(now, link, &Packet { commitment, ..packet });
        }
    }

    fn find_relay_link(
        &mut self,
        now: Instant,
        ingress: Option<LinkId>,
        packet: &mut Packet,
    ) -> Option<LinkId> {
        match self.role {
            Role::Phone(_) => self.route_at_phone(now, ingress, packet),
            Role::Kiosk(_) => self.route_at_kiosk(now, ingress, packet),
        }
    }

    fn is_destination(&self, packet: &Packet) -> bool {
        match packet.destination.address {
            Some(address) => address == self.config.address,
            None => {
                packet.destination.kiosk == Some(self.id) && matches!(self.role, Role::Kiosk(_))
            }
        }
    }

    fn is_source(&self, packet: &Packet) -> bool {
        packet.is_local || packet.source.address == Some(self.config.address)
    }

    pub(super) fn route_packet(
        &mut self,
        now: Instant,
        ingress: Option<LinkId>,
        mut packet: Packet,
    ) {
        if let Role::Kiosk(kiosk) = &mut self.role
            && is_awaited(&packet)
        {
            kiosk.backbone.record_activity(now);
        }
        if let Some(alias) = packet.destination.get_alias() {
            return self.route_to_alias(now, ingress, alias, packet);
        }
        if self.is_destination(&packet) {
            return self.deliver(now, ingress, packet);
        }
        if packet.progress.hop_count == u8::MAX {
            return self.statistics.record_drop("packet", DropReason::HopLimit);
        }
        if self.is_source(&packet) && packet.bundle.is_none() && packet.source.get_alias().is_none()
        {
            packet.source = self.get_endpoint();
        }
        let direct_link = self.links.find_direct_link(packet.destination, self.is_source(&packet));
        let is_awaited = direct_link.is_none()
            && dispatch!(self.authenticator.challenge_destination(now, &packet));
        let link =
            direct_link.or_else(|| self.bypass.follow_route(now, &self.links, ingress, &packet));
        let may_relay = !is_awaited && self.config.options.relay;
        let link =
            link.or_else(|| may_relay.then(|| self.find_relay_link(now, ingress, &mut packet))?);
        // Where routes fail often, an urgent packet cannot wait to learn whether its own does.
        if packet.is_urgent
            && !is_awaited
            && (link.is_none()
                || packet.is_local && link != self.links.find_direct_link(packet.destination, true))
            && self.replicator.is_hedging_useful(now)
        {
            self.replicate(now, &mut packet);
        }
        match link {
            Some(link) => {
                // A packet that has found a route is replicated again wherever that route fails.
                if std::mem::take(&mut packet.is_replicated_here) && packet.held_since.is_some() {
                    self.replicator.mark_routed(&packet);
                }
                self.forward_packet(now, link, ingress, packet)
            }
            None => self.hold_packet(now, packet),
        }
    }

    pub(super) fn enqueue_packet(
        &mut self,
        now: Instant,
        link: LinkId,
        ingress: Option<LinkId>,
        mut packet: Packet,
    ) {
        self.statistics.forwarded_count += 1;
        let flow = match ingress {
            Some(ingress) => Flow::Link(ingress),
            None if !packet.is_local => Flow::Stored,
            None if packet.is_deferrable => Flow::Own,
            None if self.links.find_direct_link(packet.destination, self.is_source(&packet))
                == Some(link) =>
            {
                let has_alias = packet.source.get_alias().is_some();
                Flow::Direct { has_topic: packet.topic.is_some(), has_alias }
            }
            None => Flow::Own,
        };
        // A lock for the neighbor must not wait for the resolutions of others.
        if matches!(flow, Flow::Direct { .. }) && packet.priority.is_payment() {
            packet.priority = Priority::Resolve;
        }
        // A packet blocks its class until its end, and starts again in each contact. One that may outlast
        // this contact too must not hold up the shorter messages with which its two ends agree.
        if packet.payload.len() > MAX_SHORT_PAYLOAD_BYTES
            && (packet.held_since.is_some() || packet.bundle.is_some())
            && self.links.find_direct_link(packet.destination, self.is_source(&packet))
                == Some(link)
        {
            packet.priority = packet.priority.max(Priority::Lock);
        }
        self.record_link_use(now, link, &packet);
        self.links.send_packet(now, link, flow, packet);
    }

    /// Prepares a packet whose link failed for another routing decision at this node.
    pub(super) fn undo_last_hop(&self, packet: &mut Packet) {
        if matches!(self.role, Role::Kiosk(_)) {
            packet.detour.route.clear();
            packet.progress.distance = packet.progress.distance.saturating_add(1);
        }
    }

    fn deliver(&mut self, now: Instant, ingress: Option<LinkId>, packet: Packet) {
        let is_replicated = packet.bundle.is_some();
        if is_replicated && !self.replicator.record_delivery(&packet) {
            return;
        }
        if packet.is_control {
            return self.handle_control(now, &packet);
        }
        let Some(source) = packet.source.address else { return };
        let is_named = packet.source.get_alias().is_none();
        if is_named {
            self.peers.record_claim(now, source, packet.source.kiosk);
        }
        let arrival = Arrival {
            locator: packet.source.kiosk.filter(|_| is_named).map(|kiosk| Locator { kiosk }),
            priority: packet.priority,
            is_urgent: packet.is_urgent,
            link: ingress,
            progress: packet.progress,
            spread: packet.spread,
            bundle_age_s: packet.bundle.map(|tag| tag.age_s),
        };
        if packet.commitment.is_some() {
            self.prove_delivery(now, arrival, PurgeToken::from_payload(&packet.payload));
        }
        self.statistics.delivered_count += 1;
        self.statistics.delivered_hop_count += u64::from(packet.progress.hop_count);
        let is_detoured = self.is_detoured(source, arrival);
        self.events.push_back(Event::Delivered {
            source,
            payload: packet.payload,
            is_detoured,
            is_replicated,
            arrival,
        });
    }

    /// Returns whether the packet of `arrival` was relayed or carried, although `sender` is a neighbor.
    pub fn is_detoured(&self, sender: Address, arrival: Arrival) -> bool {
        (arrival.progress.hop_count > 1 || arrival.bundle_age_s.is_some())
            && self.links.find_radio_link(sender).is_some()
    }

    /// Tells the mesh that the payload of `arrival` is authentic and from `sender`. The mesh remembers
    /// how to answer, proves the delivery to the path with `token`, and ends the bundles.
    pub fn confirm_delivery(
        &mut self,
        now: Instant,
        arrival: Arrival,
        sender: Address,
        token: Option<PurgeToken>,
    ) {
        let Arrival { locator, progress, spread, bundle_age_s, .. } = arrival;
        let kiosk = locator.map(|locator| locator.kiosk);
        self.peers.record_spread(now, sender, spread);
        self.record_queue_delay(now, sender, arrival.priority, progress.get_queue_delay());
        self.replicator.record_source(now, Endpoint::new(sender, kiosk), bundle_age_s.unwrap_or(0));
        if bundle_age_s.is_none_or(|age_s| age_s <= MAX_LIVE_BUNDLE_AGE_S) {
            self.record_location(now, sender, kiosk, Some(progress.hop_count).filter(|it| *it > 0));
        }
        if let Some(token) = token {
            self.prove_delivery(now, arrival, token);
            if progress.hop_count > 0 {
                self.record_payment_arrival(now, arrival.is_urgent);
            }
        }
    }

    /// The part of [`Self::confirm_delivery`] that needs no authentic payload: a wrong `token` has no effect.
    pub fn prove_delivery(&mut self, now: Instant, arrival: Arrival, token: PurgeToken) {
        self.deliveries.confirm_delivery(now, token);
        if arrival.bundle_age_s.is_some() {
            self.purge(now, token);
        }
    }

    /// Delivers or forwards `packet`, whose destination is `alias`. It never waits for a route.
    fn route_to_alias(
        &mut self,
        now: Instant,
        ingress: Option<LinkId>,
        alias: Address,
        packet: Packet,
    ) {
        if let Some(peer) = self.return_paths.get_peer(now, alias) {
            return self.deliver_to_alias(now, peer, packet);
        }
        let link = self.return_paths.find_link(now, &self.links, alias);
        match link.filter(|link| Some(*link) != ingress && packet.progress.hop_count < u8::MAX) {
            Some(link) => self.enqueue_packet(now, link, ingress, packet),
            None => self.statistics.record_drop("reply", DropReason::NoRoute),
        }
    }

    /// Takes a packet for the alias under which this node has written to `peer`. Any other packet than
    /// a reply from `peer` or a report of it could draw an answer that names this node.
    fn deliver_to_alias(&mut self, now: Instant, peer: Address, packet: Packet) {
        match packet.get_control() {
            Some(Control::Unreachable { destination, .. }) if destination == peer => {
                self.handle_control(now, &packet)
            }
            Some(Control::Located(binding)) if binding.get_phone() == peer => {
                self.handle_control(now, &packet)
            }
            _ if !packet.is_control && packet.source.address == Some(peer) => {
                self.events.push_back(Event::Replied { source: peer, payload: packet.payload })
            }
            _ => {}
        }
    }

    fn route_at_phone(
        &mut self,
        now: Instant,
        ingress: Option<LinkId>,
        packet: &mut Packet,
    ) -> Option<LinkId> {
        let Role::Phone(phone) = &self.role else { return None };
        let is_climbing = packet.detour.bridge.is_none() && !packet.progress.is_descending;
        if let Some(bridge) = packet.detour.bridge {
            let link = phone.gradient.find_link(&self.links, bridge.to);
            if link.is_some() && link != ingress {
                return link;
            }
            packet.detour.bridge = None;
            packet.detour.route.clear();
            packet.detour.add_failure(bridge);
        }
        // Two phones that distrust their own nearest kiosks' routes are each other's uplink. The other
        // has then chosen one of this phone's further routes.
        let onward_link = (phone.gradient.iter_routes().map(|route| route.link))
            .find(|link| is_climbing && Some(*link) != ingress);
        let uplink = onward_link.or(self.role.get_uplink());
        let Some(destination) = packet.destination.address else {
            self.request_pending_route(now);
            return uplink;
        };
        let progress = &mut packet.progress;
        if progress.is_descending || uplink.is_none() {
            let link = self.find_host_link(now, destination);
            if link.is_some() && link != ingress {
                (progress.is_descending, progress.is_bounced) = (true, false);
                return link;
            }
            self.remove_failed_route(now, destination);
            progress.is_bounced |= std::mem::take(&mut progress.is_descending);
        }
        if self.role.is_route_pending() {
            self.request_pending_route(now);
        } else if uplink.is_some() {
            if packet.is_local && !self.replicator.is_probably_live(now, packet.destination.kiosk) {
                self.replicate(now, packet);
            }
        } else if packet.destination.get_phone().is_none()
            || (packet.may_be_carried() && self.is_far(now, packet.destination))
        {
            // A search would fail: a kiosk in this cloud of phones would have offered itself.
            if self.links.iter_radio_neighbors().next().is_some() {
                self.replicate(now, packet);
            }
        } else if (packet.held_since.is_none() || packet.priority.is_payment())
            && !packet.is_control
            && !packet.is_relayed_excess()
            && (packet.priority < Priority::Upkeep || self.search.admit_upkeep_search(now))
        {
            dispatch!(self.search.start_search(now, destination, None));
        }
        uplink
    }

    fn route_at_kiosk(
        &mut self,
        now: Instant,
        ingress: Option<LinkId>,
        packet: &mut Packet,
    ) -> Option<LinkId> {
        packet.detour.bridge = None;
        if std::mem::take(&mut packet.progress.is_descending) {
            let link = packet.destination.address.and_then(|phone| self.find_host_link(now, phone));
            if link.is_some() && link != ingress {
                packet.progress.is_descending = true;
                return link;
            }
            packet.progress.is_bounced = true;
        }
        loop {
            let Role::Kiosk(kiosk) = &mut self.role else { return None };
            let destination = packet.destination;
            let as_kiosk = destination.address.map(KioskId::from);
            let as_kiosk = || {
                as_kiosk.filter(|id| {
                    kiosk.backbone.contains(*id) || self.replicator.is_known_kiosk(now, *id)
                })
            };
            packet.destination.kiosk = destination.kiosk.or_else(as_kiosk);
            let step = match packet.destination.kiosk.filter(|target| *target != self.id) {
                None => self.locate_phone(now, packet),
                Some(target) => {
                    kiosk.backbone.remove_repaired_edges(packet);
                    match kiosk.backbone.route(now, &self.links, target, packet) {
                        Some(link) => Step::Send(link),
                        // A resolver has named this target, so no other would name a better one.
                        None if packet.progress.lookup_count > 0
                            && packet.progress.redirect_count > 0 =>
                        {
                            Step::Hold
                        }
                        None => {
                            // A resolver would replace the target, which the replication needs.
                            let is_urgent = packet.destination.get_phone().is_some()
                                || kiosk.backbone.get_reachable_count() == 1;
                            if is_urgent && kiosk.backbone.get_distance(target).is_none() {
                                self.replicate(now, packet);
                            }
                            self.target_resolver(packet)
                        }
                    }
                }
            };
            match step {
                Step::Send(link) => return Some(link),
                Step::Retarget => {}
                Step::Hold => return None,
            }
        }
    }

    fn hold_packet(&mut self, now: Instant, mut packet: Packet) {
        self.statistics.held_count += u64::from(packet.held_since.is_none());
        let held_since = *packet.held_since.get_or_insert(now);
        // A route is usually repaired or found within the delay.
        if now - held_since >= REPORT_DELAY || packet.bundle.is_some() {
            if let Some(binding) = self.find_sleeping_leaf(now, &packet) {
                return self.keep_for_leaf(now, binding, packet);
            }
            self.replicate(now, &mut packet);
        }
        if now - held_since >= REPORT_DELAY {
            self.report_failure_once(now, &mut packet);
        }
        // A bundle is routed again when a route appears, unless a lookup is under way.
        let is_stored = packet.is_replicated_here && self.is_far(now, packet.destination);
        let is_over = is_stored || now - held_since >= MAX_HOLD_TIME || packet.expires_at <= now;
        let dropped = if is_over { Some(packet) } else { self.held.push(now, held_since, packet) };
        match dropped {
            Some(mut packet) if packet.may_be_carried() => self.replicate(now, &mut packet),
            Some(_) => self.statistics.record_drop("packet", DropReason::NoRoute),
            None => {}
        }
    }

    /// Tells the source of `packet` that it has found no route, unless a node has done so.
    pub(super) fn report_failure_once(&mut self, now: Instant, packet: &mut Packet) {
        if std::mem::replace(&mut packet.progress.is_reported, true) || packet.is_relayed_excess() {
            return;
        }
        let Some(destination) = packet.destination.address else {
            return self.replace_failed_pointer(now, packet);
        };
        if let Role::Kiosk(kiosk) = &mut self.role
            && packet.destination.kiosk == Some(self.id)
            && packet.expects_answer()
        {
            kiosk.directory.add_waiter(now, destination, packet.source);
        }
        if packet.is_control {
            return;
        }
        let payload_hash = hash_payload(&packet.payload);
        if self.is_source(packet) {
            // The packet may have waited at another resolver before it returned here.
            let sent_at = self.presence.take_send_time(now, destination, payload_hash);
            self.report_unreachable(now, destination, sent_at.unwrap_or(now));
        } else if packet.source.address.is_some() {
            let control = Control::Unreachable { destination, payload_hash };
            // The report inherits the label, so that those of a flood do not displace other reports.
            let report_index = self.unrouted.len();
            self.send_control(now, packet.source, Priority::Discovery, &control);
            if let Some(report) = self.unrouted.get_mut(report_index) {
                report.progress.rate_label = packet.progress.rate_label;
            }
        }
    }

    /// Handles a packet that was sent at `sent_at` and has found no route to `destination`. The report
    /// comes at least [`REPORT_DELAY`] later, so it is obsolete if `destination` was heard in between.
    pub(super) fn report_unreachable(
        &mut self,
        now: Instant,
        destination: Address,
        sent_at: Instant,
    ) {
        if self.peers.get(now, destination).get_age(now).is_some_and(|age| age < now - sent_at) {
            return;
        }
        self.peers.record_failure(now, destination);
        dispatch!(self.presence.suspect_peer(now, destination));
        self.events.push_back(Event::Undeliverable { destination });
    }
}
