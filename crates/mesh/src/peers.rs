//! What a node knows about the nodes that it exchanges messages with.

use std::collections::BTreeMap;
use std::time::Duration;

use meshpay_base::{Address, Instant, NodeKind};
use meshpay_protocol::NodeKey;

use crate::Spread;
use crate::congestion::QueueDelay;
use crate::expiring_map::ExpiringMap;
use crate::id::KioskId;

const MAX_CORRESPONDENT_COUNT: usize = 4096;
/// How long the location of a node other than a channel peer is remembered.
const CORRESPONDENT_LIFETIME: Duration = Duration::from_secs(3600);
/// For this long, a location seen in a packet is preferred to a locator from the caller.
const FRESH_LOCATION_AGE: Duration = Duration::from_secs(60);
/// How long a report that a node is unreachable is believed.
const UNREACHABLE_TIME: Duration = Duration::from_secs(15);
/// How long after its last message a leaf counts as awake.
const LEAF_AWAKE_TIME: Duration = Duration::from_secs(45);

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct PeerLocation {
    kiosk: Option<KioskId>,
    heard_at: Option<Instant>,
    /// The highest sequence number in the node's bindings and announcements.
    sequence: u32,
    /// The radio links that the node's last relayed packet crossed.
    pub hop_count: Option<u8>,
    /// When a packet to the node was last reported unreachable, unless it was heard since.
    failed_at: Option<Instant>,
    /// The home kiosk of this node that was last announced to the peer.
    announced_kiosk: Option<KioskId>,
    /// Present if the node is a leaf: until when it counts as awake.
    awake_until: Option<Instant>,
    /// How widely the node spread its latest message. An answer needs as much.
    pub spread: Spread,
    /// What the node's latest packet met on its way.
    pub queue_delay: QueueDelay,
}

impl PeerLocation {
    /// The kiosk to address, given the caller's `locator`.
    pub fn select_kiosk(&self, now: Instant, locator: Option<KioskId>) -> Option<KioskId> {
        let is_fresh = self.heard_at.is_some_and(|at| now - at < FRESH_LOCATION_AGE);
        if is_fresh { self.kiosk.or(locator) } else { locator.or(self.kiosk) }
    }

    /// How long ago the node was last heard over a live path.
    pub fn get_age(&self, now: Instant) -> Option<Duration> {
        self.heard_at.map(|at| now - at)
    }

    /// Whether the node was heard over a live path within [`FRESH_LOCATION_AGE`].
    pub fn is_recently_live(&self, now: Instant) -> bool {
        self.hop_count.is_some() && self.heard_at.is_some_and(|at| now - at < FRESH_LOCATION_AGE)
    }

    pub fn is_leaf(&self) -> bool {
        self.awake_until.is_some()
    }

    pub fn is_asleep(&self, now: Instant) -> bool {
        self.awake_until.is_some_and(|until| until <= now)
    }

    pub fn is_unreachable(&self, now: Instant) -> bool {
        self.failed_at.is_some_and(|at| now - at < UNREACHABLE_TIME)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Peers {
    channel_peers: BTreeMap<Address, (NodeKind, PeerLocation)>,
    keys: BTreeMap<Address, NodeKey>,
    correspondents: ExpiringMap<Address, PeerLocation, MAX_CORRESPONDENT_COUNT>,
}

impl Peers {
    pub fn add(&mut self, key: NodeKey, kind: NodeKind) {
        let address = key.to_address();
        self.keys.insert(address, key);
        self.channel_peers.entry(address).or_insert((kind, PeerLocation::default())).0 = kind;
    }

    pub fn remove(&mut self, address: Address) {
        self.channel_peers.remove(&address);
        self.keys.remove(&address);
    }

    /// The key of the channel peer `address`.
    pub fn get_key(&self, address: Address) -> Option<NodeKey> {
        self.keys.get(&address).copied()
    }

    /// Records a location of `address` with `sequence`. Returns false if a later one is known.
    pub fn advance_sequence(&mut self, now: Instant, address: Address, sequence: u32) -> bool {
        let old = self.get(now, address);
        self.set(now, address, PeerLocation { sequence: sequence.max(old.sequence), ..old });
        sequence >= old.sequence
    }

    /// Records an unauthenticated claim that `address` is at `kiosk`, unless that node is a channel
    /// peer or has recently said where it is.
    pub fn record_claim(&mut self, now: Instant, address: Address, kiosk: Option<KioskId>) {
        let old = self.get(now, address);
        if !self.keys.contains_key(&address)
            && old.get_age(now).is_none_or(|age| age > FRESH_LOCATION_AGE)
        {
            self.set(now, address, PeerLocation { kiosk: kiosk.or(old.kiosk), ..old });
        }
    }

    /// The channel peers that were not yet told that this node is at `kiosk`, or with `is_for_all` all
    /// of them. They now count as told.
    pub fn take_uninformed(&mut self, kiosk: Option<KioskId>, is_for_all: bool) -> Vec<Address> {
        let peers = self.channel_peers.iter_mut().map(|(address, peer)| (*address, &mut peer.1));
        let mut uninformed = Vec::new();
        for (address, peer) in peers.filter(|(_, peer)| is_for_all || peer.announced_kiosk != kiosk)
        {
            peer.announced_kiosk = kiosk;
            uninformed.push(address);
        }
        uninformed
    }

    /// Records whether the channel peer `address`, which has just been heard, is a leaf.
    pub fn set_leaf(&mut self, now: Instant, address: Address, is_leaf: bool) {
        if let Some((NodeKind::Phone, location)) = self.channel_peers.get_mut(&address) {
            location.awake_until = is_leaf.then(|| now + LEAF_AWAKE_TIME);
        }
    }

    /// Records that the channel peer `address` is a leaf that its home `kiosk` does not reach.
    pub fn record_sleep(&mut self, now: Instant, address: Address, kiosk: KioskId) {
        if let Some((NodeKind::Phone, location)) = self.channel_peers.get_mut(&address) {
            location.kiosk = Some(kiosk);
            location.awake_until = Some(now);
        }
    }

    /// Counts the channel peers that are leaves, and those that are phones.
    pub fn count_leaves(&self) -> [usize; 2] {
        let phones = self.channel_peers.values().filter(|(kind, _)| *kind == NodeKind::Phone);
        [phones.clone().filter(|(_, location)| location.is_leaf()).count(), phones.count()]
    }

    pub fn iter_leaves(&self) -> impl Iterator<Item = Address> {
        let leaves = self.channel_peers.iter().filter(|(_, (_, location))| location.is_leaf());
        leaves.map(|(address, _)| *address)
    }

    pub fn get_channel_peer_count(&self) -> usize {
        self.channel_peers.len()
    }

    /// Records how widely the latest message from `address` was spread.
    pub fn record_spread(&mut self, now: Instant, address: Address, spread: Spread) {
        let old = self.get(now, address);
        if old.spread != spread {
            self.set(now, address, PeerLocation { spread, ..old });
        }
    }

    /// Records the queueing `delay` that the latest packet from `address` met.
    pub fn record_queue_delay(&mut self, now: Instant, address: Address, delay: Duration) {
        let old = self.get(now, address);
        if old.queue_delay.get(now) != delay {
            self.set(
                now,
                address,
                PeerLocation { queue_delay: QueueDelay::new(now, delay), ..old },
            );
        }
    }

    /// The spread for an answer to `address`. It is one step narrower and applies once, or two nodes
    /// would keep it for good.
    pub fn take_spread(&mut self, now: Instant, address: Address) -> Spread {
        let spread = self.get(now, address).spread;
        self.record_spread(now, address, Spread::Narrow);
        if spread == Spread::Epidemic { Spread::Wide } else { Spread::Narrow }
    }

    pub fn is_kiosk(&self, address: Address) -> bool {
        self.channel_peers.get(&address).is_some_and(|(kind, _)| *kind == NodeKind::Kiosk)
    }

    /// Whether `address` is a channel peer and a phone.
    pub fn is_phone(&self, address: Address) -> bool {
        self.channel_peers.get(&address).is_some_and(|(kind, _)| *kind == NodeKind::Phone)
    }

    pub fn iter_channel_peers(&self) -> impl Iterator<Item = Address> {
        self.channel_peers.keys().copied()
    }

    pub fn get(&self, now: Instant, address: Address) -> PeerLocation {
        let peer = self.channel_peers.get(&address).map(|(_, location)| location);
        peer.or_else(|| self.correspondents.get(now, &address)).copied().unwrap_or_default()
    }

    /// Records that `address` is reachable, at `kiosk` if given. Returns whether it was reported
    /// unreachable before, or counted as asleep.
    pub fn record_success(
        &mut self,
        now: Instant,
        address: Address,
        kiosk: Option<KioskId>,
        hop_count: Option<u8>,
    ) -> bool {
        let old = self.get(now, address);
        let (kiosk, heard_at) =
            if kiosk.is_some() { (kiosk, Some(now)) } else { (old.kiosk, old.heard_at) };
        let hop_count = hop_count.or(old.hop_count);
        let awake_until = old.awake_until.map(|_| now + LEAF_AWAKE_TIME);
        let failed_at = None;
        self.set(
            now,
            address,
            PeerLocation { kiosk, heard_at, hop_count, failed_at, awake_until, ..old },
        );
        old.failed_at.is_some() || old.is_asleep(now)
    }

    pub fn record_failure(&mut self, now: Instant, address: Address) {
        self.set(now, address, PeerLocation { failed_at: Some(now), ..self.get(now, address) });
    }

    pub fn clear_failure(&mut self, now: Instant, address: Address) {
        if self.get(now, address).failed_at.is_some() {
            self.record_success(now, address, None, None);
        }
    }

    /// Clears the failure of each channel peer for which `is_reachable`, and returns those peers.
    pub fn clear_failures(
        &mut self,
        is_reachable: impl Fn(Address, Option<KioskId>) -> bool,
    ) -> Vec<Address> {
        let failed = self.channel_peers.iter_mut().filter(|(_, peer)| peer.1.failed_at.is_some());
        let recovered = failed.filter(|(address, (kind, location))| {
            let own_kiosk = (*kind == NodeKind::Kiosk).then(|| (**address).into());
            is_reachable(**address, own_kiosk.or(location.kiosk))
        });
        recovered.filter_map(|(address, peer)| peer.1.failed_at.take().map(|_| *address)).collect()
    }

    pub fn get_size_bytes(&self) -> usize {
        let peer_bytes = self.channel_peers.len() * size_of::<(Address, NodeKind, PeerLocation)>();
        peer_bytes + self.correspondents.get_size_bytes()
    }

    fn set(&mut self, now: Instant, address: Address, location: PeerLocation) {
        match self.channel_peers.get_mut(&address) {
            Some(peer) => peer.1 = location,
            None => {
                self.correspondents.insert(now, address, location, now + CORRESPONDENT_LIFETIME)
            }
        }
    }
}
