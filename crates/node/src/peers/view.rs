//! Answers every question about the reachability of other nodes.

use std::time::Duration;

use meshpay_base::{Address, Instant, NodeKind};
use meshpay_mesh::{Locator, Mesh, PathEstimate as MeshEstimate};
use meshpay_protocol::{Engine, NodeKey, ReservationId};
use meshpay_routing::{PathEstimate, PathTest, Radio};

use super::echo::EchoReply;
use super::reachability::{EchoState, EchoTarget, Reachability};
use crate::transport::envelope::encode_locator;
use crate::transport::{Transport, has_direct_link, has_internet_link};

/// The sleeping peers that one search tests, beside its payee.
const MAX_TESTED_FIRST_HOP_COUNT: usize = 8;

/// What the mesh and the latest echo requests show of other nodes, at the instant `now`.
#[derive(Clone, Copy)]
pub(crate) struct PeerView<'a> {
    pub now: Instant,
    pub(super) mesh: &'a Mesh,
    reachability: &'a Reachability,
}

impl<'a> PeerView<'a> {
    pub fn new(now: Instant, transport: &'a Transport, reachability: &'a Reachability) -> Self {
        Self::from_mesh(now, transport.get_mesh(), reachability)
    }

    /// Creates the view during a boot, before the transport exists.
    pub fn from_mesh(now: Instant, mesh: &'a Mesh, reachability: &'a Reachability) -> Self {
        Self { now, mesh, reachability }
    }

    /// Whether a message can reach `peer` without being carried, by the best evidence.
    pub fn is_in_reach(&self, peer: Address) -> bool {
        match self.reachability.find_reach(self.now, EchoTarget::Node(peer)) {
            Some(true) if self.has_neighbor() => true,
            Some(_) => has_direct_link(self.mesh, self.now, peer),
            None => self.has_mesh_path(peer),
        }
    }

    /// Like [`Self::is_in_reach`], but unanswered echo requests do not count. Those say nothing of a
    /// peer that has returned since, so they must not keep a payment from testing it again.
    pub fn may_be_in_reach(&self, peer: Address) -> bool {
        self.has_mesh_path(peer) || self.is_in_reach(peer)
    }

    /// Like [`Self::is_in_reach`], but false if neither an echo nor the mesh shows a path.
    pub fn has_live_path(&self, peer: Address) -> bool {
        self.is_in_reach(peer)
            && (self.reachability.find_reach(self.now, EchoTarget::Node(peer)).is_some()
                || self.mesh.estimate_path(self.now, peer, None) != MeshEstimate::Unknown)
    }

    /// Whether this kiosk has a link to `kiosk`, or a path in its map. That costs no message.
    pub fn is_on_backbone(&self, kiosk: NodeKey) -> bool {
        let address = kiosk.to_address();
        self.mesh.has_backbone_path(address) || has_direct_link(self.mesh, self.now, address)
    }

    /// Whether the channel peer `peer` is a leaf that has no link with this node, and has not been heard lately.
    pub fn is_asleep(&self, peer: Address) -> bool {
        self.mesh.is_asleep(self.now, peer)
    }

    /// Lists some channel peers of a phone that count as asleep. A kiosk has too many to test them for a payment.
    pub fn list_sleeping_first_hops(&self) -> Vec<Address> {
        let is_kiosk = self.mesh.get_kiosk_hop_count() == Some(0);
        let max_count = if is_kiosk { 0 } else { MAX_TESTED_FIRST_HOP_COUNT };
        self.mesh.iter_sleeping_peers(self.now).take(max_count).collect()
    }

    fn has_mesh_path(&self, peer: Address) -> bool {
        self.mesh.estimate_path(self.now, peer, None) != MeshEstimate::Unreachable
    }

    /// Returns what the answers and the requests from `since` on show of `target`.
    pub fn get_echo_state(&self, target: EchoTarget, since: Instant) -> EchoState {
        self.reachability.get_echo_state(self.now, target, since)
    }

    /// Returns the recent reply of `target`, if there is one.
    pub fn get_echo_reply(&self, target: EchoTarget) -> Option<&'a EchoReply> {
        self.reachability.get_reply(self.now, target)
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
        self.mesh.has_radio_link()
    }

    pub fn get_reachable_kiosk_count(&self) -> usize {
        self.mesh.get_reachable_kiosk_count()
    }

    /// Returns the key of the neighbor `address`, if it has proven it.
    pub fn get_neighbor_key(&self, address: Address) -> Option<NodeKey> {
        self.mesh.get_neighbor_key(address)
    }

    /// Returns the position of this node.
    pub fn get_locator(&self) -> Option<Locator> {
        self.mesh.get_locator()
    }

    /// Returns the encoded position of this node, which is empty if it has none.
    pub fn get_own_locator(&self) -> Vec<u8> {
        encode_locator(self.mesh.get_locator())
    }

    /// Returns the time since this boot's last message or report of `peer`.
    pub fn get_silence(&self, peer: Address) -> Option<Duration> {
        if self.has_internet_link(peer) {
            return Some(Duration::ZERO);
        }
        self.get_contact_age(peer)
            .into_iter()
            .chain(self.reachability.get_message_time(peer).map(|time| self.now - time))
            .min()
    }

    /// Whether the answer to a recent echo request along the reservation `id` is overdue.
    pub fn is_path_unresponsive(&self, id: ReservationId) -> bool {
        self.reachability.find_reach(self.now, EchoTarget::Path(id)) == Some(false)
    }

    /// Lists the last hops through which `payee` has recently said that it takes no voucher yet (V3).
    pub fn list_suspended_hops(&self, payee: Address) -> &'a [Address] {
        self.get_echo_reply(EchoTarget::Node(payee)).map_or(&[], |reply| &reply.voucher_waits)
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

    fn is_congested_for(&self, is_interactive: bool) -> bool {
        self.is_congested() && (!is_interactive || self.mesh.is_urgent_congested(self.now))
    }

    fn is_sleep_common(&self) -> bool {
        self.mesh.is_sleep_common()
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

    fn get_path_test(&self, reservation: ReservationId, since: Instant) -> PathTest {
        match self.get_echo_state(EchoTarget::Path(reservation), since) {
            EchoState::Untested => PathTest::Untested,
            EchoState::Pending => PathTest::Pending,
            EchoState::Answered => PathTest::Answered,
            EchoState::Failed => PathTest::Failed,
        }
    }
}
