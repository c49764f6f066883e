//! What the mesh can tell its node about other nodes without sending anything.

use std::time::Duration;

use meshpay_base::{Address, Instant, NodeKind};

use super::{Mesh, Role};
use crate::backbone::LINK_COST;
use crate::id::KioskId;
use crate::wire::packet::Endpoint;
use crate::{Locator, PathEstimate};

/// The round-trip time of a radio link, until one is measured.
const DEFAULT_RTT: Duration = Duration::from_millis(21);
const TYPICAL_MESSAGE_BYTES: usize = 250;
/// The least that such a message adds to half a link's round trip. A socket shows no airtime.
const MIN_SERIALIZATION_TIME: Duration = Duration::from_millis(8);
const INTERNET_LATENCY: Duration = Duration::from_millis(50);
/// The length that a phone assumes for a path across the backbone which it has not seen used.
const DEFAULT_BACKBONE_HOP_COUNT: u32 = 10;
/// The length that a phone assumes for a host route.
const HOST_ROUTE_HOP_COUNT: u32 = 3;

/// A report this fresh has probably come over a path that still exists.
const MAX_LIVE_AGE: Duration = Duration::from_secs(12);
/// A phone whose report would be older than this is not in the same cloud of phones.
const MAX_NEARBY_AGE: Duration = Duration::from_secs(60);
/// That limit grows by this for each kiosk in the component.
const AGE_PER_KIOSK: Duration = Duration::from_secs(10);
/// What a link adds to the age of a report, with the wait for the next update.
const AGE_PER_LINK: Duration = Duration::from_secs(3);
/// The least delay of a packet that has no live route.
const MIN_CARRY_DELAY: Duration = Duration::from_secs(10);
/// The expected wait until a leaf wakes.
const LEAF_CARRY_DELAY: Duration = Duration::from_secs(1200);

impl Mesh {
    /// What to expect of a message sent to `destination` now. A kiosk knows its distance to every
    /// kiosk. A phone has no map, and reports the length of the destination's last message.
    pub fn estimate_path(
        &self,
        now: Instant,
        destination: Address,
        locator: Option<Locator>,
    ) -> PathEstimate {
        let direct = self.links.iter_neighbors().filter(|neighbor| neighbor.address == destination);
        let is_radio = direct.map(|it| it.is_radio).min();
        self.estimate_path_with(now, destination, locator, is_radio, self.estimate_hop_latency())
    }

    /// [`Self::estimate_path`] for each of `destinations`, with one pass over the links.
    pub fn estimate_paths(&self, now: Instant, destinations: &[Address]) -> Vec<PathEstimate> {
        let mut links =
            Vec::from_iter(self.links.iter_neighbors().map(|it| (it.address, it.is_radio)));
        links.sort_unstable();
        let hop_latency = self.estimate_hop_latency();
        let estimate = |&destination: &Address| {
            let first = links.get(links.partition_point(|link| link.0 < destination));
            let is_radio = first.filter(|link| link.0 == destination).map(|link| link.1);
            self.estimate_path_with(now, destination, None, is_radio, hop_latency)
        };
        destinations.iter().map(estimate).collect()
    }

    /// `is_radio` is present if `destination` is a neighbor, and describes the best link to it.
    fn estimate_path_with(
        &self,
        now: Instant,
        destination: Address,
        locator: Option<Locator>,
        is_radio: Option<bool>,
        hop_latency: Duration,
    ) -> PathEstimate {
        let estimate_hops =
            |hop_count| PathEstimate::Live { latency: hop_latency * hop_count, hop_count };
        match is_radio {
            Some(false) => return PathEstimate::Live { latency: INTERNET_LATENCY, hop_count: 0 },
            Some(true) => return estimate_hops(1),
            None => {}
        }
        let location = self.peers.get(now, destination);
        if !self.config.options.relay
            || location.is_unreachable(now)
            || location.is_asleep(now)
            || self.presence.is_departing(destination)
                && self.find_host_link(now, destination).is_none()
                && !self.is_idle_visitor(now, destination)
            || !self.links.has_radio_link()
        {
            return PathEstimate::Unreachable;
        }
        let by_age = || {
            let contact_age = self.replicator.get_contact_age(now, destination);
            let live_age = contact_age.filter(|age| *age <= MAX_LIVE_AGE);
            live_age.map(|age| age.div_duration_f32(AGE_PER_LINK) as u32 + 1)
        };
        if self.presence.is_absent(&self.role, destination) && by_age().is_none() {
            return PathEstimate::Unreachable;
        }
        if let Some(hop_count) = self.count_hops_to_kiosk(destination.into()) {
            return estimate_hops(hop_count);
        }
        let endpoint = self.resolve_endpoint(now, destination, locator);
        if self.has_lost_visitor(now, destination, endpoint) {
            return PathEstimate::Unreachable;
        }
        let observed_hop_count = location.hop_count.map(u32::from);
        let hop_count = match &self.role {
            Role::Kiosk(_) => endpoint.kiosk.and_then(|id| Some(self.count_hops_to_kiosk(id)? + 1)),
            Role::Phone(phone) => match (phone.get_presumed_home(), endpoint.kiosk) {
                (Some(home), _) if home.kiosk == destination.into() => Some(home.hop_count.into()),
                (Some(_), kiosk) if !self.replicator.is_probably_live(now, kiosk) => None,
                (Some(home), Some(kiosk)) => {
                    let beyond_home =
                        if kiosk == home.kiosk { 1 } else { DEFAULT_BACKBONE_HOP_COUNT };
                    observed_hop_count.or(Some(u32::from(home.hop_count) + beyond_home))
                }
                (Some(_), None) => return PathEstimate::Unknown,
                (None, _) => None,
            },
        };
        let host_route = || {
            self.find_host_link(now, destination)
                .map(|_| observed_hop_count.unwrap_or(HOST_ROUTE_HOP_COUNT))
        };
        let by_packet = observed_hop_count
            .filter(|_| matches!(self.role, Role::Phone(_)) && location.is_recently_live(now));
        if let Some(hop_count) = hop_count.or_else(host_route).or(by_packet).or_else(by_age) {
            return estimate_hops(hop_count);
        }
        // A kiosk in the same cloud of phones would have offered itself.
        let is_cut_off = endpoint.get_phone().is_none() && self.get_kiosk_hop_count().is_none();
        // Without demand, ages grow even on live paths.
        let is_far = self.is_far(now, endpoint) && self.replicator.has_demand();
        let is_unmapped = endpoint.get_phone().is_none()
            && matches!(self.role, Role::Kiosk(_))
            && !self.replicator.is_hedging_useful(now);
        if is_cut_off || is_far || is_unmapped {
            PathEstimate::Unreachable
        } else {
            PathEstimate::Unknown
        }
    }

    /// The links from this kiosk to the kiosk `id`, by its map.
    fn count_hops_to_kiosk(&self, id: KioskId) -> Option<u32> {
        let Role::Kiosk(kiosk) = &self.role else { return None };
        Some(u32::from(kiosk.backbone.get_distance(id)? / u16::from(LINK_COST)))
    }

    /// Whether this kiosk is where `phone` was last seen, and has no path to it any more.
    fn has_lost_visitor(&self, now: Instant, phone: Address, endpoint: Endpoint) -> bool {
        let Role::Kiosk(kiosk) = &self.role else { return false };
        // A phone names no kiosk until it has registered.
        let was_adjacent = || self.peers.get(now, phone).hop_count == Some(1);
        endpoint.kiosk.map_or_else(was_adjacent, |id| id == self.id)
            && kiosk.directory.find_remote(now, phone).is_none_or(|id| id == self.id)
            && self.find_host_link(now, phone).is_none()
            && !self.is_idle_visitor(now, phone)
    }

    /// Whether this kiosk expects a search to find `phone`.
    fn is_idle_visitor(&self, now: Instant, phone: Address) -> bool {
        matches!(&self.role, Role::Kiosk(it) if !it.directory.get_max_silence(now, phone).is_zero())
    }

    /// The expected delay of a carried message to `destination`, if this node has a report of it or of
    /// the kiosk that it was last near.
    pub fn estimate_carry_delay(
        &self,
        now: Instant,
        destination: Address,
        locator: Option<Locator>,
    ) -> Option<Duration> {
        if self.peers.get(now, destination).is_asleep(now) {
            return Some(LEAF_CARRY_DELAY);
        }
        let endpoint = self.resolve_endpoint(now, destination, locator);
        Some(self.replicator.estimate_contact_age(now, endpoint)? + MIN_CARRY_DELAY)
    }

    /// The age of the freshest report of `address`: seconds if a live path exists, and otherwise about
    /// the time that its packets need to get here. Of a phone with few channels, only this node's own
    /// contacts and the packets that it has seen count.
    pub fn get_contact_age(&self, now: Instant, address: Address) -> Option<Duration> {
        if self.links.find_radio_link(address).is_some() {
            return Some(Duration::ZERO);
        }
        let location_age = || Some(self.replicator.find_location(now, address)?.1);
        self.replicator.get_contact_age(now, address).or_else(location_age)
    }

    /// About how many kiosks this node has a live route to, itself included.
    pub fn get_reachable_kiosk_count(&self) -> usize {
        self.role.count_reachable_kiosks()
    }

    /// Whether this node is a kiosk whose map has a path to `kiosk`.
    pub fn has_backbone_path(&self, kiosk: Address) -> bool {
        matches!(&self.role, Role::Kiosk(own) if own.backbone.get_distance(kiosk.into()).is_some())
    }

    /// Whether this node has a radio link, even one on which no hello has named the neighbor yet.
    pub fn has_radio_link(&self) -> bool {
        self.links.has_radio_link()
    }

    /// The neighbors on usable radio links. An idle phone does not know its idle neighbors.
    pub fn iter_neighbors(&self) -> impl Iterator<Item = (Address, NodeKind)> {
        self.links.iter_radio_neighbors().map(|neighbor| {
            (
                neighbor.address,
                if neighbor.kiosk.is_some() { NodeKind::Kiosk } else { NodeKind::Phone },
            )
        })
    }

    /// A phone's home kiosk, or the kiosks that a kiosk reaches with no other kiosk between.
    pub fn list_nearby_kiosks(&self) -> Vec<Locator> {
        let kiosks: Vec<_> = match &self.role {
            Role::Phone(phone) => phone.get_presumed_home().iter().map(|it| it.kiosk).collect(),
            Role::Kiosk(kiosk) => kiosk.backbone.iter_adjacent().map(|(kiosk, _)| kiosk).collect(),
        };
        kiosks.into_iter().map(|kiosk| Locator { kiosk }).collect()
    }

    /// The number of radio links to the nearest kiosk: zero at a kiosk, `None` if there is no route.
    pub fn get_kiosk_hop_count(&self) -> Option<u32> {
        self.role.get_kiosk_hop_count()
    }

    /// Whether the report shows that no flood of this node's component would find `destination`.
    pub(super) fn is_far(&self, now: Instant, destination: Endpoint) -> bool {
        let age = self.replicator.estimate_contact_age(now, destination);
        age.is_some_and(|age| {
            age > MAX_NEARBY_AGE + AGE_PER_KIOSK * self.get_reachable_kiosk_count() as u32
        })
    }

    fn estimate_hop_latency(&self) -> Duration {
        let min_latency =
            self.links.get_radio_rtt().unwrap_or(DEFAULT_RTT) / 2 + MIN_SERIALIZATION_TIME;
        min_latency.max(self.links.estimate_round_trip(2 * TYPICAL_MESSAGE_BYTES) / 2)
    }
}
