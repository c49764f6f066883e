//! Where a kiosk sends a packet for a phone: down a host route, after a forwarding pointer, or to a
//! resolver.

use std::time::Duration;

use meshpay_base::{Address, Instant, LinkId};

use super::bypass::is_for_resolver;
use super::{Mesh, Role, dispatch};
use crate::Priority;
use crate::wire::packet::{MAX_REDIRECT_COUNT, Packet};

/// How long a kiosk waits for a lost phone's forwarding pointer before it asks the resolvers.
const POINTER_TIMEOUT: Duration = Duration::from_millis(2400);
/// A kiosk searches its vicinity for a phone that it lost at most this long ago.
const MAX_SEARCHED_ABSENCE: Duration = Duration::from_secs(8);
/// A kiosk starts to search for an idle phone at most once in this time.
const IDLE_SEARCH_INTERVAL: Duration = Duration::from_secs(30);
/// That search is wide, so it is not repeated: only the packets within this time start it.
const IDLE_SEARCH_TIME: Duration = Duration::from_secs(1);
/// A packet that has crossed this many links follows no long chain of pointers, which may be a loop.
const MAX_CHAIN_HOP_COUNT: u8 = 128;
/// A host route this young is not the one on which a returning packet failed.
const FRESH_ROUTE_AGE: Duration = Duration::from_millis(60);

/// What a kiosk does with a packet for a phone, once the packet has reached its target.
pub(super) enum Step {
    Send(LinkId),
    Retarget,
    Hold,
}

/// Whether `packet` follows another forwarding pointer. A resolver may shorten a long chain, but the
/// chain from the kiosk that a resolver has named is the only way.
fn may_follow_pointer(packet: &Packet) -> bool {
    let progress = packet.progress;
    progress.redirect_count < MAX_REDIRECT_COUNT
        || progress.lookup_count > 0 && progress.hop_count < MAX_CHAIN_HOP_COUNT
}

impl Mesh {
    pub(super) fn locate_phone(&mut self, now: Instant, packet: &mut Packet) -> Step {
        let Some(phone) = packet.destination.address else { return Step::Hold };
        if std::mem::take(&mut packet.progress.is_bounced)
            && self.search.get_route_age(now, phone).is_some_and(|age| age > FRESH_ROUTE_AGE)
        {
            self.remove_failed_route(now, phone);
        }
        if let Some(link) = self.find_host_link(now, phone) {
            packet.progress.is_descending = true;
            packet.destination.kiosk = Some(self.id);
            packet.detour.clear();
            return Step::Send(link);
        }
        let Role::Kiosk(kiosk) = &mut self.role else { return Step::Hold };
        if let Some(visitor) = kiosk.directory.visitors.get_mut(now, &phone) {
            // A leaf's new home or its resolvers tell this kiosk when it has moved.
            if visitor.binding.is_leaf {
                visitor.lost_at.get_or_insert(now);
                packet.destination.kiosk = Some(self.id);
                return Step::Hold;
            }
            let is_idle = !visitor.max_silence.is_zero();
            // An idle phone must answer a ping or a table request, or the sender takes it to be absent.
            let is_searched = if is_idle {
                packet.expects_answer()
            } else {
                !packet.is_control && packet.priority < Priority::Upkeep
            };
            if is_idle && !is_searched {
                packet.destination.kiosk = Some(self.id);
                return Step::Hold;
            }
            visitor.lost_at.take_if(|at| is_idle && now - *at >= IDLE_SEARCH_INTERVAL);
            let absence = now - *visitor.lost_at.get_or_insert(now);
            let search_time = if is_idle { IDLE_SEARCH_TIME } else { MAX_SEARCHED_ABSENCE };
            if absence < search_time && is_searched {
                dispatch!(self.search.start_search(now, phone, None));
            }
            if absence < POINTER_TIMEOUT || packet.progress.lookup_count > 0 {
                packet.destination.kiosk = Some(self.id);
                return Step::Hold;
            }
        } else if let Some(home) =
            kiosk.directory.find_remote(now, phone).filter(|home| *home != self.id)
            && may_follow_pointer(packet)
        {
            packet.progress.redirect_count =
                MAX_REDIRECT_COUNT.min(packet.progress.redirect_count + 1);
            packet.set_target(home);
            return Step::Retarget;
        }
        // The lookup goes on, but a bundle that was sent here is to look for the phone here.
        if packet.bundle.is_some() {
            self.replicate(now, packet);
        }
        self.handle_unknown_phone(now, phone, packet)
    }

    /// Continues the lookup of `phone`, of which this kiosk has no usable binding.
    fn handle_unknown_phone(&mut self, now: Instant, phone: Address, packet: &mut Packet) -> Step {
        if let Role::Kiosk(kiosk) = &mut self.role
            && let Some(index) = packet.progress.lookup_count.checked_sub(1)
        {
            // The binding may be on its way to this resolver.
            if packet.priority.is_payment() && !packet.is_control {
                kiosk.directory.add_waiter(now, phone, packet.source);
            }
            // This kiosk was a resolver only during a cut that has since ended. If a resolver has named
            // it instead, a new lookup would return here, up to the packet's hop limit.
            if packet.held_since.is_some()
                && is_for_resolver(packet)
                && kiosk.backbone.find_next_resolver(phone, index) != Some(self.id)
            {
                packet.progress.lookup_count = 0;
            }
        }
        self.target_resolver(packet)
    }

    /// Sends a packet for a phone to the next resolver that it has not tried.
    pub(super) fn target_resolver(&self, packet: &mut Packet) -> Step {
        let (Role::Kiosk(kiosk), Some(phone)) = (&self.role, packet.destination.get_phone()) else {
            return Step::Hold;
        };
        let Some(resolver) = kiosk.backbone.find_next_resolver(phone, packet.progress.lookup_count)
        else {
            return Step::Hold;
        };
        packet.progress.lookup_count += 1;
        packet.progress.redirect_count = 0;
        packet.set_target(resolver);
        Step::Retarget
    }

    /// Removes the host route to `phone`, on which a packet has failed. The next hop may not notice a
    /// stall of its link, so it is told that the phones behind it must register again.
    pub(super) fn remove_failed_route(&mut self, now: Instant, phone: Address) {
        if let Some(next_hop) = self.search.get_next_hop(now, phone) {
            self.links.notify_stalled_child(next_hop);
        }
        self.search.remove_host_route(now, phone);
    }

    /// The usable link on which the host route to `destination` starts.
    pub(super) fn find_host_link(&self, now: Instant, destination: Address) -> Option<LinkId> {
        self.search.find_link(now, &self.links, destination)
    }
}
