//! What the mesh can tell its node about other nodes without sending anything.

use std::time::Duration;

use meshpay_base::{Address, Instant, NodeKind};

use super::{Mesh, Role};
use crate::backbone::LINK_COST;
use crate::{Locator, PathEstimate};

/// The round-trip time of a radio link, until one is measured.
const DEFAULT_RTT: Duration = Duration::from_millis(21);
/// What a typical message adds to half a link's round trip by its length.
const SERIALIZATION_TIME: Duration = Duration::from_millis(8);
const INTERNET_LATENCY: Duration = Duration::from_millis(50);
/// The length that a phone assumes for a path across the backbone which it has not seen used.
const DEFAULT_BACKBONE_HOP_COUNT: u32 = 10;
/// The length that a phone assumes for a host route.
const HOST_ROUTE_HOP_COUNT: u32 = 3;

/// In a partitioned town, a phone takes a kiosk with at most this carry delay to have a live path.
pub(super) const MAX_LIVE_CARRY_DELAY: Duration = Duration::from_secs(100);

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
        match direct.map(|neighbor| neighbor.is_radio).min() {
            Some(false) => return PathEstimate::Live { latency: INTERNET_LATENCY, hop_count: 0 },
            Some(true) => return self.estimate_hops(1),
            None => {}
        }
        let whereabouts = self.peers.get(now, destination);
        if !self.config.options.relay
            || whereabouts.is_unreachable(now)
            || self.is_absent(destination)
            || self.links.iter_radio_neighbors().next().is_none()
        {
            return PathEstimate::Unreachable;
        }
        let endpoint = self.resolve_endpoint(now, destination, locator);
        // Away from all kiosks, a phone searches the phones around it in any town.
        let is_partitioned = self.is_partitioned() && self.get_kiosk_hop_count().is_some();
        if matches!(self.role, Role::Phone(_))
            && is_partitioned
            && !whereabouts.is_recently_live(now)
            && self
                .estimate_carry_delay(now, destination, locator)
                .is_none_or(|delay| delay > MAX_LIVE_CARRY_DELAY)
        {
            return PathEstimate::Unreachable;
        }
        let observed_hop_count = whereabouts.hop_count.map(u32::from);
        let hop_count = match &self.role {
            Role::Kiosk(kiosk) => {
                let get_hop_count = |id| {
                    kiosk
                        .backbone
                        .get_distance(id)
                        .map(|cost| u32::from(cost / u16::from(LINK_COST)))
                };
                let phone_hop_count = || Some(get_hop_count(endpoint.kiosk?)? + 1);
                get_hop_count(destination.into()).or_else(phone_hop_count)
            }
            Role::Phone(phone) => match (phone.gradient.get_home(), endpoint.kiosk) {
                (Some(home), _) if home.offer.kiosk == destination.into() => {
                    Some(home.offer.hop_count.into())
                }
                (Some(home), Some(kiosk)) => {
                    let beyond_home =
                        if kiosk == home.offer.kiosk { 1 } else { DEFAULT_BACKBONE_HOP_COUNT };
                    observed_hop_count.or(Some(u32::from(home.offer.hop_count) + beyond_home))
                }
                (Some(_), None) => return PathEstimate::Unknown,
                (None, _) => None,
            },
        };
        let host_route = || {
            self.find_host_link(now, destination)
                .map(|_| observed_hop_count.unwrap_or(HOST_ROUTE_HOP_COUNT))
        };
        match hop_count.or_else(host_route) {
            Some(hop_count) => self.estimate_hops(hop_count),
            None if endpoint.get_phone().is_some()
                && !(is_partitioned && endpoint.kiosk.is_some()) =>
            {
                PathEstimate::Unknown
            }
            None => PathEstimate::Unreachable,
        }
    }

    /// The expected delay of a carried message to `destination`, if this node has learned one. It is
    /// known in a partitioned town, and includes about 20 s for each kiosk on the way.
    pub fn estimate_carry_delay(
        &self,
        now: Instant,
        destination: Address,
        locator: Option<Locator>,
    ) -> Option<Duration> {
        let vector = match &self.role {
            Role::Phone(phone) => &phone.delays.as_ref()?.1,
            Role::Kiosk(kiosk) => &kiosk.delays.vector,
        };
        let phone_delay_s =
            || vector.get_delay_s(self.resolve_endpoint(now, destination, locator).kiosk?);
        vector
            .get_delay_s(destination.into())
            .or_else(phone_delay_s)
            .map(|delay_s| Duration::from_secs(delay_s.into()))
    }

    /// The neighbours on usable radio links.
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
            Role::Phone(phone) => {
                phone.gradient.get_home().iter().map(|home| home.offer.kiosk).collect()
            }
            Role::Kiosk(kiosk) => kiosk.backbone.iter_adjacent().map(|(kiosk, _)| kiosk).collect(),
        };
        kiosks.into_iter().map(|kiosk| Locator { kiosk }).collect()
    }

    /// The number of radio links to the nearest kiosk: zero at a kiosk, `None` if there is no route.
    pub fn get_kiosk_hop_count(&self) -> Option<u32> {
        match &self.role {
            Role::Phone(phone) => phone.gradient.get_home().map(|home| home.offer.hop_count.into()),
            Role::Kiosk(_) => Some(0),
        }
    }

    fn estimate_hops(&self, hop_count: u32) -> PathEstimate {
        let hop_latency =
            self.links.get_radio_rtt().unwrap_or(DEFAULT_RTT) / 2 + SERIALIZATION_TIME;
        PathEstimate::Live { latency: hop_latency * hop_count, hop_count }
    }
}
