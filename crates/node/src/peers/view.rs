//! Answers every question about the reachability of other nodes.

use std::time::Duration;

use meshpay_base::{Address, Instant, NodeKind};
use meshpay_mesh::{Locator, Mesh, PathEstimate as MeshEstimate};
use meshpay_protocol::{Engine, ReservationId, ReservationView};
use meshpay_routing::{PathEstimate, Radio};

use super::contacts::PeerProber;
use crate::transport::envelope::encode_locator;
use crate::transport::{Transport, has_internet_link};

/// What the mesh and the latest echo requests show of other nodes, at the instant `now`.
#[derive(Clone, Copy)]
pub(crate) struct PeerView<'a> {
    pub now: Instant,
    pub(super) mesh: &'a Mesh,
    prober: &'a PeerProber,
}

impl<'a> PeerView<'a> {
    pub fn new(now: Instant, transport: &'a Transport, prober: &'a PeerProber) -> Self {
        Self::from_mesh(now, transport.get_mesh(), prober)
    }

    /// Creates the view during a boot, before the transport exists.
    pub fn from_mesh(now: Instant, mesh: &'a Mesh, prober: &'a PeerProber) -> Self {
        Self { now, mesh, prober }
    }

    /// Whether a message can reach `peer` without being carried.
    pub fn is_in_reach(&self, peer: Address) -> bool {
        self.prober.is_in_reach(self.mesh, self.now, peer)
    }

    /// Like [`Self::is_in_reach`], but false if neither an echo nor the mesh shows a path.
    pub fn has_live_path(&self, peer: Address) -> bool {
        self.prober.has_live_path(self.mesh, self.now, peer)
    }

    pub fn has_internet_link(&self, peer: Address) -> bool {
        has_internet_link(self.mesh, self.now, peer)
    }

    /// Whether `peer` is at the other end of a radio or internet link.
    pub fn is_adjacent(&self, peer: Address) -> bool {
        matches!(
            self.mesh.estimate_path(self.now, peer, None),
            MeshEstimate::Live { hop_count: 0 | 1, .. }
        )
    }

    /// Whether any channel peer of `engine` has an internet link.
    pub fn is_online(&self, engine: &Engine) -> bool {
        engine.iter_channels().any(|channel| self.has_internet_link(channel.peer.to_address()))
    }

    /// Iterates over the nodes at the other ends of the radio links.
    pub fn iter_neighbors(&self) -> impl Iterator<Item = Address> + use<'a> {
        self.mesh.iter_neighbors().map(|(address, _)| address)
    }

    pub fn has_neighbor(&self) -> bool {
        self.iter_neighbors().next().is_some()
    }

    pub fn get_reachable_kiosk_count(&self) -> usize {
        self.mesh.get_reachable_kiosk_count()
    }

    /// Returns the encoded position of this node, which is empty if it has none.
    pub fn get_own_locator(&self) -> Vec<u8> {
        encode_locator(self.mesh.get_locator())
    }

    /// Whether an authenticated message of `peer` has arrived after `since`.
    pub fn is_heard_since(&self, peer: Address, since: Instant) -> bool {
        self.prober.get_silence(self.now, peer).is_some_and(|silence| silence < self.now - since)
    }

    /// Returns the time since this boot's last message or report of `peer`.
    pub fn get_silence(&self, peer: Address) -> Option<Duration> {
        if self.has_internet_link(peer) {
            return Some(Duration::ZERO);
        }
        self.get_contact_age(peer).into_iter().chain(self.prober.get_silence(self.now, peer)).min()
    }

    /// Whether the answer to a recent echo request along the reservation `id` is overdue.
    pub fn is_path_unresponsive(&self, id: ReservationId) -> bool {
        self.prober.is_path_unresponsive(self.now, id)
    }

    /// Whether the beneficiary of `view` has recently said that it takes no voucher on it yet.
    pub fn is_suspended(&self, view: &ReservationView) -> bool {
        self.prober.is_suspended(self.now, view)
    }

    fn convert_estimate(&self, destination: Address, estimate: MeshEstimate) -> PathEstimate {
        let carried = || {
            let delay = self.mesh.estimate_carry_delay(self.now, destination, None)?;
            Some(PathEstimate::Carried { delay })
        };
        match estimate {
            MeshEstimate::Live { hop_count: 0, .. } => PathEstimate::Internet,
            MeshEstimate::Live { latency, hop_count } => PathEstimate::Live {
                latency,
                hop_count: u8::try_from(hop_count).unwrap_or(u8::MAX),
            },
            MeshEstimate::Unknown => PathEstimate::Unknown,
            MeshEstimate::Unreachable => carried().unwrap_or(PathEstimate::Unreachable),
        }
    }
}

impl Radio for PeerView<'_> {
    fn estimate_path(&self, destination: Address) -> PathEstimate {
        self.convert_estimate(destination, self.mesh.estimate_path(self.now, destination, None))
    }

    fn estimate_paths(&self, destinations: &[Address]) -> Vec<PathEstimate> {
        let estimates = destinations.iter().zip(self.mesh.estimate_paths(self.now, destinations));
        estimates.map(|(&destination, it)| self.convert_estimate(destination, it)).collect()
    }

    fn is_congested(&self) -> bool {
        self.mesh.is_congested(self.now)
    }

    fn get_contact_age(&self, destination: Address) -> Option<Duration> {
        self.mesh.get_contact_age(self.now, destination)
    }

    fn filter_nearby_kiosks(&self, kiosks: &mut dyn Iterator<Item = Address>) -> Vec<Address> {
        let nearby = self.mesh.list_nearby_kiosks();
        kiosks
            .filter(|&kiosk| nearby.contains(&Locator::from_kiosk(kiosk)))
            .take(nearby.len())
            .collect()
    }

    fn get_neighbors(&self) -> Vec<(Address, NodeKind)> {
        self.mesh.iter_neighbors().collect()
    }
}
