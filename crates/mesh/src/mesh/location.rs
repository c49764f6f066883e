//! Registrations, forwarding pointers and resolvers: how kiosks learn where phones are.

use std::time::Duration;

use meshpay_base::{Address, Instant, LinkId};

use super::{Mesh, Role, dispatch};
use crate::directory::{BINDING_LIFETIME, POINTER_LIFETIME, Resolvers, get_binding_lifetime};
use crate::id::KioskId;
use crate::wire::WireError;
use crate::wire::control::{Binding, Control, LinkMessage, Registration};
use crate::wire::packet::{Endpoint, Packet};
use crate::{DropReason, Event, Priority};

impl Mesh {
    /// Leaves a host route to the phone, and passes the registration toward its kiosk.
    pub(super) fn handle_registration(
        &mut self,
        now: Instant,
        link: LinkId,
        sender: Address,
        registration: Registration,
        peers: Vec<Endpoint>,
    ) {
        let (phone, kiosk) = (registration.binding.get_phone(), registration.binding.kiosk);
        if !self.search.has_route_space(now, phone, sender) {
            return self.statistics.record_drop("registration", DropReason::RateLimit);
        }
        if !self.is_binding_authentic(now, registration.binding) {
            return self.statistics.record_error(WireError::Unauthenticated);
        }
        if let Some(neighbor) = self.links.get_neighbor_mut(link) {
            neighbor.is_child = true;
        }
        let Role::Phone(own) = &self.role else {
            return self.accept_registration(now, (link, sender), registration, &peers);
        };
        let next_link = own.gradient.find_link(&self.links, kiosk.into());
        // Without a route, the sender is told to register again when there is one.
        let Some(next_link) =
            next_link.filter(|next| *next != link && phone != self.config.address)
        else {
            return self.statistics.record_drop("registration", DropReason::NoRoute);
        };
        self.challenge_neighbor(now, next_link);
        self.links.send_message(next_link, &LinkMessage::Register(registration, peers));
        self.add_registered_route(now, phone, sender);
    }

    /// Verifies `binding`, unless this kiosk has stored the same one.
    fn is_binding_authentic(&self, now: Instant, binding: Binding) -> bool {
        let stored = match &self.role {
            Role::Kiosk(kiosk) => kiosk.directory.get_binding(now, binding.get_phone()),
            Role::Phone(_) => None,
        };
        stored == Some(binding) || binding.is_authentic()
    }

    fn add_registered_route(&mut self, now: Instant, phone: Address, next_hop: Address) {
        dispatch!(self.search.add_host_route(now, phone, next_hop, BINDING_LIFETIME));
    }

    fn accept_registration(
        &mut self,
        now: Instant,
        (link, sender): (LinkId, Address),
        registration: Registration,
        peers: &[Endpoint],
    ) {
        let Registration { binding, former_kiosks, should_publish, max_silence_s } = registration;
        let phone = binding.get_phone();
        let Role::Kiosk(kiosk) = &mut self.role else { return };
        if binding.kiosk != self.id {
            return self.statistics.record_drop("registration", DropReason::NoRoute);
        }
        let known = kiosk.directory.get_binding(now, phone);
        if let Some(later) = known.filter(|it| *it != binding && it.sequence >= binding.sequence) {
            // An old binding may be a replay, so it leaves no host route here.
            let destination = Endpoint::new(phone, Some(self.id));
            self.send_control(now, destination, Priority::Discovery, &Control::Located(later));
            if let Some(mut packet) = self.unrouted.pop_back() {
                packet.progress.is_descending = true;
                self.enqueue_packet(now, link, Some(link), packet);
            }
            return;
        }
        let visitor =
            kiosk.directory.visitors.get(now, &phone).filter(|visitor| visitor.binding == binding);
        let is_new = visitor.is_none();
        // After a boot of the town, the resolvers and the pointers from the anchor are empty.
        let should_publish = should_publish || kiosk.backbone.is_restarting(now);
        let resolvers = match visitor {
            Some(visitor) => visitor.resolvers,
            None if should_publish => Resolvers::default(),
            None => kiosk.backbone.find_resolvers(now, phone),
        };
        kiosk.directory.insert_visitor(now, registration, resolvers, peers);
        if is_new {
            let priority = if max_silence_s > 0 { Priority::Upkeep } else { Priority::Discovery };
            for former in former_kiosks.into_iter().flatten().map(Endpoint::from) {
                self.send_control(now, former, priority, &Control::Moved(binding));
            }
            if should_publish {
                self.publish_visitors(now);
            }
        }
        self.add_registered_route(now, phone, sender);
        self.notify_waiters(now, binding);
    }

    /// Sends visitors' bindings to the resolvers that have not confirmed them: because the phone asked
    /// for it, or because a resolver is new or has rebooted.
    pub(super) fn publish_visitors(&mut self, now: Instant) {
        let Role::Kiosk(kiosk) = &mut self.role else { return };
        for (resolver, control) in kiosk.take_publications(now) {
            self.send_control(now, resolver.into(), Priority::Upkeep, &control);
        }
    }

    /// A forwarding pointer that cannot be placed would break the chain from the resolvers to the
    /// phone, so the resolvers get the binding instead.
    pub(super) fn replace_failed_pointer(&mut self, now: Instant, packet: &Packet) {
        if let Some(Control::Moved(binding)) = packet.get_control() {
            self.publish_binding(now, binding);
        }
    }

    /// Sends `binding` to its phone's resolvers, once.
    fn publish_binding(&mut self, now: Instant, binding: Binding) {
        let Role::Kiosk(kiosk) = &self.role else { return };
        for (resolver, _) in
            kiosk.backbone.find_resolvers(now, binding.get_phone()).into_iter().flatten()
        {
            self.send_control(now, resolver.into(), Priority::Upkeep, &Control::Publish(binding));
        }
    }

    pub(super) fn handle_neighbor_lost(&mut self, now: Instant, neighbor: Address) {
        if let Role::Kiosk(kiosk) = &mut self.role
            && self.search.get_next_hop(now, neighbor) == Some(neighbor)
            && let Some(visitor) = kiosk.directory.visitors.get_mut(now, &neighbor)
            && visitor.max_silence.is_zero()
        {
            visitor.lost_at.get_or_insert(now);
        }
        if self.links.find_radio_link(neighbor).is_none() {
            let phones = self.search.list_destinations(now, neighbor);
            self.handle_phones_lost(now, neighbor, phones);
        }
    }

    /// Handles a control packet that is addressed to this node.
    pub(super) fn handle_control(&mut self, now: Instant, packet: &Packet) {
        let Some(control) = packet.get_control() else {
            return self.statistics.record_error(WireError::Malformed);
        };
        if let Control::Publish(binding)
        | Control::Moved(binding)
        | Control::Located(binding)
        | Control::Departed(binding) = control
            && !self.is_binding_authentic(now, binding)
        {
            return self.statistics.record_error(WireError::Unauthenticated);
        }
        match (control, &mut self.role, packet.source.kiosk) {
            (Control::Unreachable { destination, payload_hash }, ..) => {
                if let Some(sent_at) = self.presence.take_send_time(now, destination, payload_hash)
                {
                    self.report_unreachable(now, destination, sent_at);
                }
            }
            (Control::Located(binding), Role::Phone(phone), _)
                if binding.key == self.config.identity.key() =>
            {
                if phone.registrant.supersede_binding(now, binding) {
                    self.register(now);
                }
            }
            (Control::Located(binding), ..) => {
                let phone = binding.get_phone();
                if self.peers.advance_sequence(now, phone, binding.sequence) {
                    self.record_location(now, phone, Some(binding.kiosk), None);
                }
            }
            (Control::Departed(binding), ..) => {
                dispatch!(self.presence.handle_departure(now, binding));
                let destination = binding.get_phone();
                if binding.is_leaf && self.is_asleep(now, destination) {
                    self.peers.record_failure(now, destination);
                    self.events.push_back(Event::Undeliverable { destination });
                }
            }
            (Control::Announce(announcement, commitment), ..) => {
                self.handle_announcement(now, packet, announcement, commitment)
            }
            (Control::MapUpdate(records), Role::Kiosk(kiosk), Some(sender)) => {
                let count = kiosk.backbone.handle_update(now, sender, records);
                self.statistics.drop_counts.record_drops(
                    "kiosk record",
                    DropReason::RefusedRecord,
                    count,
                );
            }
            (Control::Broadcast(payload), Role::Kiosk(_), _) => {
                self.events.push_back(Event::Broadcast(payload))
            }
            (Control::Vicinity(record), _, Some(sender)) => {
                self.handle_vicinity_record(now, sender, &record)
            }
            (Control::MapSummary { sequences, kind }, Role::Kiosk(kiosk), Some(sender)) => {
                if let Some((_, priority, reply)) =
                    kiosk.backbone.handle_summary(now, sender, sequences, kind)
                {
                    self.send_control(now, sender.into(), priority, &reply);
                }
            }
            (Control::Publish(binding), Role::Kiosk(kiosk), _) => {
                let phone = binding.get_phone();
                let known = kiosk.directory.get_binding(now, phone);
                if let Some(later) =
                    known.filter(|known| *known != binding && known.sequence >= binding.sequence)
                {
                    let destination = Endpoint::new(phone, Some(binding.kiosk));
                    self.send_control(now, destination, Priority::Upkeep, &Control::Located(later));
                }
                // A leaf that has rebooted does not know which kiosk keeps its packets. The next binding
                // of the same boot has made the new home tell that kiosk.
                if let Some(old) = known.filter(|old| {
                    old.is_leaf
                        && old.kiosk != binding.kiosk
                        && old.sequence.saturating_add(1) < binding.sequence
                }) {
                    let pointer = Control::Moved(binding);
                    self.send_control(now, old.kiosk.into(), Priority::Upkeep, &pointer);
                }
                self.store_binding(now, binding, get_binding_lifetime(binding));
                let home = binding.kiosk.into();
                self.send_control(now, home, Priority::Upkeep, &Control::Published { phone });
            }
            (Control::Published { phone }, Role::Kiosk(kiosk), Some(resolver)) => {
                kiosk.confirm_publication(now, phone, resolver)
            }
            (Control::Moved(binding), Role::Kiosk(kiosk), _) => {
                // The new home assumes that the resolvers know this kiosk as the phone's anchor.
                let visitor = kiosk.directory.visitors.get(now, &binding.get_phone());
                if visitor.is_some_and(|visitor| visitor.resolvers == Resolvers::default()) {
                    self.publish_binding(now, binding);
                }
                self.store_binding(now, binding, POINTER_LIFETIME);
            }
            _ => self.statistics.record_error(WireError::Malformed),
        }
    }

    /// Records an authenticated sign that `address` is reachable, at `kiosk` if given.
    pub(super) fn record_location(
        &mut self,
        now: Instant,
        address: Address,
        kiosk: Option<KioskId>,
        hop_count: Option<u8>,
    ) {
        if self.peers.record_success(now, address, kiosk, hop_count)
            | self.presence.mark_present(address)
        {
            self.events.push_back(Event::Reachable(address));
        }
    }

    fn store_binding(&mut self, now: Instant, binding: Binding, lifetime: Duration) {
        let Role::Kiosk(kiosk) = &mut self.role else { return };
        if kiosk.directory.insert_remote(now, binding, lifetime) {
            self.search.remove_host_route(now, binding.get_phone());
            self.retry_destination(now, binding.get_phone());
            self.notify_waiters(now, binding);
        }
    }

    fn notify_waiters(&mut self, now: Instant, binding: Binding) {
        let Role::Kiosk(kiosk) = &mut self.role else { return };
        for waiter in kiosk.directory.take_waiters(now, binding.get_phone()) {
            self.send_control(now, waiter, Priority::Discovery, &Control::Located(binding));
        }
    }
}
