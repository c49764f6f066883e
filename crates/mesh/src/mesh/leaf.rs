//! Leaves: phones that sleep most of the time. A leaf relays nothing, and its last home kiosk keeps
//! its packets. docs/internals/power.md describes both.

use meshpay_base::{Address, Instant};

use super::{Mesh, Role};
use crate::Priority;
use crate::wire::control::{Binding, Control};
use crate::wire::packet::Packet;

impl Mesh {
    /// Sets whether this phone is a leaf. A kiosk never is.
    pub fn set_leaf(&mut self, now: Instant, is_leaf: bool) {
        let Role::Phone(phone) = &mut self.role else { return };
        if phone.registrant.is_leaf != is_leaf {
            phone.registrant.set_leaf(now, is_leaf);
            self.links.set_leaf(is_leaf);
            self.handle_wake(now);
            self.register(now);
            self.propagate_changes(now);
        }
    }

    /// Makes the next registration go out at once, and tells the channel peers of it. Call it when a
    /// leaf wakes: they take it to be asleep until then.
    pub fn handle_wake(&mut self, now: Instant) {
        if let Role::Phone(phone) = &mut self.role {
            phone.woke_at = Some(now);
            phone.is_wake_unannounced = true;
            self.wake(now);
        }
    }

    /// Whether this node is a leaf, or at least half of the phones among it and its channel peers are.
    pub fn is_sleep_common(&self) -> bool {
        let [leaf_count, phone_count] = self.peers.count_leaves();
        let is_phone = matches!(self.role, Role::Phone(_));
        self.role.is_leaf()
            || leaf_count > 0 && 2 * leaf_count >= phone_count + usize::from(is_phone)
    }

    /// Whether the channel peer `address` is a leaf that has no link with this node, and has not been
    /// heard lately.
    pub fn is_asleep(&self, now: Instant, address: Address) -> bool {
        self.peers.get(now, address).is_asleep(now)
            && self.links.iter_neighbors().all(|neighbor| neighbor.address != address)
    }

    /// Iterates over the channel peers for which [`Self::is_asleep`] holds.
    pub fn iter_sleeping_peers(&self, now: Instant) -> impl Iterator<Item = Address> {
        self.peers.iter_leaves().filter(move |&peer| self.is_asleep(now, peer))
    }

    /// Whether this is a phone to which a neighbor offers a route to a kiosk.
    pub fn has_uplink(&self) -> bool {
        self.role.get_uplink().is_some()
    }

    /// Whether a link has a payment packet that its other end has not acknowledged.
    pub fn has_unacknowledged_payment_traffic(&self) -> bool {
        self.links.has_unacknowledged_payment_traffic()
    }

    /// The binding of the destination of `packet`, if that is a leaf whose last home is this kiosk,
    /// and no path leads to it.
    pub(super) fn find_sleeping_leaf(&self, now: Instant, packet: &Packet) -> Option<Binding> {
        let (Role::Kiosk(kiosk), Some(phone)) = (&self.role, packet.destination.address) else {
            return None;
        };
        let binding = kiosk.directory.visitors.get(now, &phone)?.binding;
        (binding.is_leaf && self.find_host_link(now, phone).is_none()).then_some(binding)
    }

    /// Takes `packet`, which has waited in vain for the leaf of `binding`, and tells its source.
    pub(super) fn keep_for_leaf(&mut self, now: Instant, binding: Binding, mut packet: Packet) {
        if packet.is_local {
            self.peers.record_sleep(now, binding.get_phone(), binding.kiosk);
        } else if packet.source.get_alias().is_none()
            && !packet.progress.is_reported
            && !packet.is_excess()
            && matches!(packet.get_control(), None | Some(Control::Announce(..)))
        {
            self.send_control(now, packet.source, Priority::Upkeep, &Control::Departed(binding));
            // The notice replaces the report, and the leaf will announce its wake itself.
            packet.progress.is_reported = true;
        }
        self.report_failure_once(now, &mut packet);
        self.store_in_mailbox(now, binding.get_phone(), packet);
    }

    pub(super) fn store_in_mailbox(&mut self, now: Instant, leaf: Address, packet: Packet) {
        match &mut self.role {
            Role::Kiosk(kiosk) if packet.may_be_carried() => {
                kiosk.mailbox.insert(now, leaf, packet)
            }
            _ => self.statistics.record_drop("packet", crate::DropReason::NoRoute),
        }
    }

    /// Routes the packets that this kiosk has kept for `leaf`, which has registered here or elsewhere.
    pub(super) fn release_mailbox(&mut self, now: Instant, leaf: Address) {
        if let Role::Kiosk(kiosk) = &mut self.role {
            self.unrouted.extend(kiosk.mailbox.take_packets(now, leaf));
        }
    }
}
