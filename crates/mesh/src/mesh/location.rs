//! Registrations, forwarding pointers and resolvers: how kiosks learn where phones are.

use std::time::Duration;

use meshpay_base::{Address, Instant, LinkId};

use super::{Mesh, Role};
use crate::directory::{BINDING_LIFETIME, POINTER_LIFETIME, Resolvers};
use crate::id::KioskId;
use crate::wire::WireError;
use crate::wire::control::{Binding, Control, LinkMessage, Registration, Version};
use crate::wire::packet::{Endpoint, Packet};
use crate::{Event, Priority};

impl Mesh {
    /// Tells a phone's home kiosk to the channel peers that were last told another.
    pub(super) fn send_announcements(&mut self, now: Instant) {
        for peer in self.peers.take_uninformed(self.get_endpoint().kiosk) {
            let destination = self.resolve_endpoint(now, peer, None);
            self.send_control(now, destination, Priority::Upkeep, &Control::Announce);
        }
    }

    /// Leaves a host route to the phone, and passes the registration toward its kiosk.
    pub(super) fn handle_registration(
        &mut self,
        now: Instant,
        link: LinkId,
        sender: Address,
        registration: Registration,
        peers: Vec<Endpoint>,
    ) {
        let Binding { phone, kiosk, .. } = registration.binding;
        let Role::Phone(own) = &self.role else {
            return self.accept_registration(now, sender, registration, &peers);
        };
        let next_link = own.gradient.find_link(&self.links, kiosk.into());
        if let Some(neighbor) = self.links.get_neighbor_mut(link) {
            neighbor.is_child = true;
        }
        // Without a route, the sender is told to register again when there is one.
        let Some(next_link) =
            next_link.filter(|next| *next != link && phone != self.config.address)
        else {
            return;
        };
        self.links.send_message(next_link, &LinkMessage::Register(registration, peers));
        self.add_host_route(now, phone, sender, BINDING_LIFETIME);
    }

    fn accept_registration(
        &mut self,
        now: Instant,
        sender: Address,
        registration: Registration,
        peers: &[Endpoint],
    ) {
        let Registration { binding, former_kiosks, should_publish } = registration;
        let Binding { phone, version, .. } = binding;
        let Role::Kiosk(kiosk) = &mut self.role else { return };
        let known = kiosk.directory.get_version(now, phone);
        if binding.kiosk != self.id
            || known.is_some_and(|known| known != version && !version.replaces(known))
        {
            return;
        }
        let visitor =
            kiosk.directory.visitors.get(now, &phone).filter(|visitor| visitor.version == version);
        let is_new = visitor.is_none();
        let resolvers = match visitor {
            Some(visitor) => visitor.resolvers,
            None if should_publish => Resolvers::default(),
            None => kiosk.backbone.find_resolvers(now, phone),
        };
        kiosk.directory.insert_visitor(now, binding, resolvers, peers);
        if is_new {
            for former in former_kiosks.into_iter().flatten() {
                self.send_control(
                    now,
                    former.into(),
                    Priority::Discovery,
                    &Control::Moved { phone, version },
                );
            }
            if should_publish {
                self.publish_visitors(now);
            }
        }
        self.add_host_route(now, phone, sender, BINDING_LIFETIME);
        self.notify_waiters(now, phone, self.id);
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
        if let Some(Control::Moved { phone, version }) = packet.get_control() {
            self.publish_for_home(now, phone, version, packet.source);
        }
    }

    /// Sends the resolvers the binding of `phone` to the kiosk `home`, once.
    fn publish_for_home(&mut self, now: Instant, phone: Address, version: Version, home: Endpoint) {
        let Role::Kiosk(kiosk) = &self.role else { return };
        for (resolver, _) in kiosk.backbone.find_resolvers(now, phone).into_iter().flatten() {
            self.send_control(
                now,
                resolver.into(),
                Priority::Upkeep,
                &Control::Publish { phone, version },
            );
            if let Some(publication) = self.unrouted.back_mut() {
                publication.source = home;
            }
        }
    }

    pub(super) fn handle_neighbor_lost(&mut self, now: Instant, neighbor: Address) {
        if let Role::Kiosk(kiosk) = &mut self.role
            && self.search.get_next_hop(now, neighbor) == Some(neighbor)
            && let Some(visitor) = kiosk.directory.visitors.get_mut(now, &neighbor)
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
            return self.record_error(WireError::Malformed);
        };
        match (control, &mut self.role, packet.source.kiosk) {
            (Control::Unreachable { destination }, ..) => self.report_unreachable(now, destination),
            (Control::Located { phone, kiosk }, ..) => {
                if self.peers.record_success(now, phone, Some(kiosk), None)
                    | self.presence.mark_present(phone)
                {
                    self.events.push_back(Event::Reachable(phone));
                }
            }
            (Control::Departed { phone }, ..) => self.handle_departure(now, phone),
            (Control::Ping, ..) => {
                self.record_source(now, packet);
                self.send_control(now, packet.source, Priority::Upkeep, &Control::Announce);
            }
            (Control::Announce, ..) => self.record_source(now, packet),
            (Control::MapUpdate(records), Role::Kiosk(kiosk), Some(sender)) => {
                kiosk.backbone.handle_update(now, sender, records);
            }
            (Control::Vicinity(record), _, Some(sender)) => {
                self.handle_vicinity_record(now, sender, &record)
            }
            (Control::MapSummary { sequences, is_reply }, Role::Kiosk(kiosk), Some(sender)) => {
                if let Some((_, priority, reply)) =
                    kiosk.backbone.handle_summary(now, sender, sequences, is_reply)
                {
                    self.send_control(now, sender.into(), priority, &reply);
                }
            }
            (Control::Publish { phone, version }, _, Some(home)) => {
                self.store_binding(now, phone, home, version, BINDING_LIFETIME);
                self.send_control(
                    now,
                    home.into(),
                    Priority::Upkeep,
                    &Control::Published { phone },
                );
            }
            (Control::Published { phone }, Role::Kiosk(kiosk), Some(resolver)) => {
                kiosk.confirm_publication(now, phone, resolver)
            }
            (Control::Moved { phone, version }, Role::Kiosk(kiosk), Some(home)) => {
                // The new home assumes that the resolvers know this kiosk as the phone's anchor.
                let visitor = kiosk.directory.visitors.get(now, &phone);
                if visitor.is_some_and(|visitor| visitor.resolvers == Resolvers::default()) {
                    self.publish_for_home(now, phone, version, packet.source);
                }
                self.store_binding(now, phone, home, version, POINTER_LIFETIME);
            }
            _ => self.record_error(WireError::Malformed),
        }
    }

    fn store_binding(
        &mut self,
        now: Instant,
        phone: Address,
        home: KioskId,
        version: Version,
        lifetime: Duration,
    ) {
        let Role::Kiosk(kiosk) = &mut self.role else { return };
        if kiosk.directory.insert_remote(now, Binding { phone, kiosk: home, version }, lifetime) {
            self.search.remove_host_route(now, phone);
            self.retry_destination(now, phone);
            self.notify_waiters(now, phone, home);
        }
    }

    fn notify_waiters(&mut self, now: Instant, phone: Address, home: KioskId) {
        let Role::Kiosk(kiosk) = &mut self.role else { return };
        for waiter in kiosk.directory.take_waiters(now, phone) {
            self.send_control(
                now,
                waiter,
                Priority::Discovery,
                &Control::Located { phone, kiosk: home },
            );
        }
    }
}
