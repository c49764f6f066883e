//! The bindings that a kiosk holds: of the phones registered at it, of phones that moved on, and of
//! the phones for which it is a resolver.

use std::time::Duration;

use meshpay_base::{Address, Instant};

use crate::backbone::RESOLVER_COUNT;
use crate::expiring_map::ExpiringMap;
use crate::id::{Boot, KioskId};
use crate::registrant::{MAX_POINTER_INTERVAL, REFRESH_INTERVAL};
use crate::wire::control::{Binding, MAX_REGISTERED_PEER_COUNT, Registration};
use crate::wire::packet::Endpoint;

const MAX_BINDING_COUNT: usize = 16_384;
const MAX_AWAITED_PHONE_COUNT: usize = 512;
const MAX_WAITERS_PER_PHONE: usize = MAX_REGISTERED_PEER_COUNT + 4;
const WAITER_LIFETIME: Duration = BINDING_LIFETIME;
/// How long the binding of a phone, and the host routes to it, outlive its last registration.
pub(crate) const BINDING_LIFETIME: Duration =
    REFRESH_INTERVAL.saturating_mul(5).checked_div(2).unwrap();
/// The same for the binding of a leaf, which may sleep for longer than a payment's timeout.
const LEAF_BINDING_LIFETIME: Duration = Duration::from_secs(36 * 3600);
/// How long a former home kiosk, other than a resolver, keeps its forwarding pointer.
pub(crate) const POINTER_LIFETIME: Duration =
    MAX_POINTER_INTERVAL.saturating_add(Duration::from_secs(60));

/// The resolvers that are believed to hold a binding, each with its boot number.
pub(crate) type Resolvers = [Option<(KioskId, Boot)>; RESOLVER_COUNT];

/// How long the home kiosk and the resolvers keep `binding`.
pub(crate) fn get_binding_lifetime(binding: Binding) -> Duration {
    if binding.is_leaf { LEAF_BINDING_LIFETIME } else { BINDING_LIFETIME }
}

/// A phone whose home is this kiosk.
#[derive(Debug)]
pub(crate) struct Visitor {
    pub binding: Binding,
    pub resolvers: Resolvers,
    /// The earliest time of the next publication.
    pub publish_at: Instant,
    /// The publications since the last confirmation.
    pub unconfirmed_count: u8,
    /// When this kiosk noticed that it has no path to the phone.
    pub lost_at: Option<Instant>,
    /// How long the phone may stay nearby without a path. Zero unless it is idle and has not departed.
    pub max_silence: Duration,
    /// The channel peers that are told if the phone departs.
    pub peers: Vec<Endpoint>,
}

#[derive(Debug, Default)]
pub(crate) struct Directory {
    pub visitors: ExpiringMap<Address, Visitor, MAX_BINDING_COUNT>,
    /// Phones that are registered elsewhere, and until when a resolver must keep each.
    remote: ExpiringMap<Address, (Binding, Instant), MAX_BINDING_COUNT>,
    /// Nodes that were told that a phone is unreachable.
    waiters: ExpiringMap<Address, Vec<Endpoint>, MAX_AWAITED_PHONE_COUNT>,
}

impl Directory {
    pub fn find_remote(&self, now: Instant, phone: Address) -> Option<KioskId> {
        self.remote.get(now, &phone).map(|(binding, _)| binding.kiosk)
    }

    /// Returns how long the visitor `phone` may stay nearby without a path. Zero unless it is idle.
    pub fn get_max_silence(&self, now: Instant, phone: Address) -> Duration {
        self.visitors.get(now, &phone).map_or(Duration::ZERO, |visitor| visitor.max_silence)
    }

    /// The latest binding of `phone`, here or elsewhere.
    pub fn get_binding(&self, now: Instant, phone: Address) -> Option<Binding> {
        let visitor = self.visitors.get(now, &phone).map(|visitor| visitor.binding);
        visitor.or_else(|| Some(self.remote.get(now, &phone)?.0))
    }

    pub fn insert_visitor(
        &mut self,
        now: Instant,
        Registration { binding, max_silence_s, .. }: Registration,
        resolvers: Resolvers,
        peers: &[Endpoint],
    ) {
        let visitor = Visitor {
            binding,
            resolvers,
            publish_at: now,
            unconfirmed_count: 0,
            lost_at: None,
            max_silence: Duration::from_secs(max_silence_s.into()).min(BINDING_LIFETIME),
            peers: peers
                .iter()
                .copied()
                .filter(|peer| peer.address.is_some())
                .take(MAX_REGISTERED_PEER_COUNT)
                .collect(),
        };
        self.visitors.insert(
            now,
            binding.get_phone(),
            visitor,
            now + get_binding_lifetime(binding),
        );
    }

    /// Stores a binding to another kiosk for at least `lifetime`. Returns false if a binding that is
    /// at least as new is known. A full table takes no new phone, since keys cost nothing.
    pub fn insert_remote(&mut self, now: Instant, binding: Binding, lifetime: Duration) -> bool {
        let phone = binding.get_phone();
        let latest = self.get_binding(now, phone);
        if latest.is_none() && self.remote.is_full(now) {
            return false;
        }
        let is_new = latest.is_none_or(|latest| binding.sequence > latest.sequence);
        let known = self.remote.get(now, &phone).copied();
        let expires_at = known.map_or(now, |(_, at)| at).max(now + lifetime);
        let binding = known.filter(|_| !is_new).map_or(binding, |known| known.0);
        self.remote.insert(now, phone, (binding, expires_at), expires_at);
        if is_new {
            self.visitors.remove(now, &phone);
        }
        is_new
    }

    pub fn add_waiter(&mut self, now: Instant, phone: Address, waiter: Endpoint) {
        let mut waiters = self.take_waiters(now, phone);
        waiters.retain(|other| other.address != waiter.address);
        waiters.insert(0, waiter);
        waiters.truncate(MAX_WAITERS_PER_PHONE);
        self.waiters.insert(now, phone, waiters, now + WAITER_LIFETIME);
    }

    /// Records that the visitor `phone` has departed. Makes waiters of its channel peers, once per
    /// registration, and returns them.
    pub fn record_departure(&mut self, now: Instant, phone: Address) -> Vec<Endpoint> {
        let Some(visitor) = self.visitors.get_mut(now, &phone) else { return Vec::new() };
        visitor.max_silence = Duration::ZERO;
        let peers = std::mem::take(&mut visitor.peers);
        peers.iter().for_each(|peer| self.add_waiter(now, phone, *peer));
        peers
    }

    pub fn take_waiters(&mut self, now: Instant, phone: Address) -> Vec<Endpoint> {
        self.waiters.remove(now, &phone).unwrap_or_default()
    }

    pub fn get_size_bytes(&self) -> usize {
        let peer_bytes: usize =
            self.visitors.iter_values().map(|visitor| size_of_val(&*visitor.peers)).sum();
        peer_bytes
            + self.visitors.get_size_bytes()
            + self.remote.get_size_bytes()
            + self.waiters.get_size_bytes()
    }
}
