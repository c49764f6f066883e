//! Routing between kiosks: a slowly updated link-state map, and packets that carry the failures
//! which the map does not show yet.

mod adjacency;
mod bucket_queue;
mod checkpoint;
mod edges;
mod flooding;
mod map;
mod origin;
mod routes;
mod vicinity;

use std::time::Duration;

use meshpay_base::{Address, Instant, LinkId, TokenBucket};

use self::adjacency::Adjacencies;
pub(crate) use self::adjacency::LINK_COST;
use self::checkpoint::Checkpointer;
pub(crate) use self::flooding::Outgoing;
use self::map::{KioskMap, MAX_KIOSK_COUNT, MIN_BRIDGE_COST, PathTree};
use self::origin::Origin;
use crate::MeshConfig;
use crate::id::{Boot, KioskId, ShortId, hash_bytes};
use crate::link::LinkTable;
use crate::timer::{find_earliest, schedule_earliest};
use crate::wire::control::{Advertisement, KioskRecord, Offer};
use crate::wire::signed::UNSIGNED;

/// How many kiosks hold each phone's binding.
pub(crate) const RESOLVER_COUNT: usize = 2;
/// After its first adjacency or neighbor, a kiosk waits this long for the map before it asks phones
/// for bridges or publishes bindings.
const SETTLING_TIME: Duration = Duration::from_secs(3);
/// The component that every settling kiosk advertises.
const SETTLING_COMPONENT: ShortId = ShortId(0);
const ADJACENCY_RECOMPUTATION_DELAY: Duration = Duration::from_millis(30);
const URGENT_RECOMPUTATION_DELAY: Duration = Duration::from_millis(500);
/// A recomputation takes time in proportion to the map, and a large town has more urgent records.
const URGENT_RECOMPUTATION_DELAY_PER_KIOSK: Duration = Duration::from_millis(1);
const BATCH_RECOMPUTATION_DELAY: Duration = Duration::from_secs(10);
/// How long an unreachable kiosk stays in the map, unless the map is nearly full.
const UNREACHABLE_RETENTION: Duration = Duration::from_secs(3600);
/// A kiosk is *idle* once this long has passed since its boot and since the last packet of a counter payment.
const ACTIVE_TIME: Duration = Duration::from_secs(900);

#[derive(Debug)]
pub(crate) struct Backbone {
    config: MeshConfig,
    kiosk: KioskId,
    boot: Boot,
    map: KioskMap,
    checkpointer: Checkpointer,
    adjacencies: Adjacencies,
    /// Shortest paths over the live adjacencies and the other kiosks' records.
    tree: PathTree,
    /// When the map first changed after `tree` was computed.
    tree_stale_since: Option<Instant>,
    /// The sorted kiosks that this one reaches without phones.
    component_members: Vec<KioskId>,
    component: ShortId,
    /// At least the reachable kiosks, and at most a quarter more. Every change reaches all phones.
    advertised_kiosk_count: u16,
    settled_at: Option<Instant>,
    /// Until when this kiosk is not idle.
    active_until: Instant,
    sequence: u16,
    /// Whether other kiosks hold a record of this one that it did not originate in this boot.
    is_record_overridden: bool,
    next_record_at: Instant,
    urgent_bucket: TokenBucket,
    vicinity_sequence: u32,
    vicinity_bucket: TokenBucket,
    recomputation_bucket: TokenBucket,
    flush_at: Option<Instant>,
    recomputation_at: Option<Instant>,
}

impl Backbone {
    pub fn new(now: Instant, config: &MeshConfig, boot: Boot) -> Self {
        let kiosk = config.address.into();
        let map = KioskMap::new(now, kiosk);
        let mut backbone = Self {
            config: config.clone(),
            kiosk,
            boot,
            tree: map.compute_tree(std::iter::empty()),
            map,
            checkpointer: Checkpointer::new(now),
            adjacencies: Adjacencies::default(),
            tree_stale_since: None,
            component_members: vec![kiosk],
            component: SETTLING_COMPONENT,
            advertised_kiosk_count: 1,
            settled_at: None,
            active_until: now + ACTIVE_TIME,
            sequence: 0,
            is_record_overridden: false,
            next_record_at: now,
            urgent_bucket: TokenBucket::default(),
            vicinity_sequence: 0,
            vicinity_bucket: TokenBucket::default(),
            recomputation_bucket: TokenBucket::default(),
            flush_at: None,
            recomputation_at: None,
        };
        backbone.map.insert(now, backbone.sign_record(Vec::new()));
        backbone
    }

    /// Verifies the known credentials again, and floods the one in `config`.
    pub fn set_certification(&mut self, now: Instant, config: &MeshConfig) {
        self.config = config.clone();
        self.map.verify_credentials(config.ledger_key);
        self.is_record_overridden = true;
        self.handle_map_change(now, true);
    }

    fn sign_record(&self, edges: Vec<(KioskId, u8)>) -> Origin {
        let Self { kiosk, sequence, boot, ref config, .. } = *self;
        let record = KioskRecord {
            kiosk,
            sequence,
            boot,
            is_urgent: false,
            edges,
            signature: UNSIGNED,
            identity: None,
        };
        Origin::new(config.get_public_identity(), config.ledger_key, record.sign(&config.identity))
    }

    pub fn is_settled(&self, now: Instant) -> bool {
        self.settled_at.is_some_and(|at| at <= now)
    }

    fn is_idle(&self, now: Instant) -> bool {
        now >= self.active_until
    }

    /// Records a packet of a counter payment. A kiosk that was idle reports its outages now.
    pub fn record_activity(&mut self, now: Instant) {
        if self.is_idle(now) {
            self.schedule_recomputation(now + ADJACENCY_RECOMPUTATION_DELAY);
        }
        self.active_until = now + ACTIVE_TIME;
    }

    /// Whether this kiosk reaches at most half of the known kiosks without phones. Of the two sides of
    /// a cut, the smaller one asks its phones for bridges.
    pub fn needs_bridges(&self) -> bool {
        2 * self.component_members.len() <= self.map.get_entry_count()
    }

    pub fn build_advertisement(&self, is_busy: bool) -> Advertisement {
        let (kiosk, component, kiosk_count) =
            (self.kiosk, self.component, self.advertised_kiosk_count);
        [Offer { kiosk, component, hop_count: 0, kiosk_count, is_busy }].into_iter().collect()
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        find_earliest([self.flush_at, self.recomputation_at, self.checkpointer.due_at])
    }

    /// Follows a change of the neighbors or their offers. Returns whether the adjacencies changed.
    pub fn update_adjacencies(
        &mut self,
        now: Instant,
        links: &mut LinkTable,
        is_avoided: impl Fn(KioskId) -> bool,
    ) -> bool {
        if self.settled_at.is_none() && links.iter_radio_neighbors().next().is_some() {
            self.settled_at = Some(now + SETTLING_TIME);
            self.schedule_recomputation(now + SETTLING_TIME);
        }
        links.remove_offers(self.component);
        let is_settled = self.is_settled(now);
        let is_useful = |kiosk| is_settled && self.component_members.binary_search(&kiosk).is_err();
        let was_reachable = |kiosk| self.map.get_distance(&self.tree, kiosk).is_some();
        if !self.adjacencies.update(now, links, is_useful, is_avoided, was_reachable) {
            return false;
        }
        for adjacency in self.adjacencies.iter_live() {
            self.map.add_kiosk(now, adjacency.kiosk);
        }
        self.tree_stale_since = Some(now);
        self.update_tree(now, Duration::ZERO);
        self.schedule_recomputation(now + ADJACENCY_RECOMPUTATION_DELAY);
        self.schedule_next_flush(now + ADJACENCY_RECOMPUTATION_DELAY);
        true
    }

    /// Runs the due timers and appends their messages to `output`. Returns whether the routes, the
    /// resolvers or the component may have changed.
    pub fn handle_timeout(&mut self, now: Instant, output: &mut Vec<Outgoing>) -> bool {
        let is_recomputation_due = self.recomputation_at.take_if(|at| *at <= now).is_some();
        if is_recomputation_due {
            if self.map.remove_expired(now) {
                self.tree_stale_since = Some(now);
            }
            self.update_tree(now, Duration::ZERO);
            self.originate_vicinity_record(now, output);
            self.originate_record(now);
            // A new record has replaced the vicinity record, and may hold edges that are down.
            self.originate_vicinity_record(now, output);
            self.recompute_derived_state(now);
        }
        if self.flush_at.is_some_and(|at| at <= now) {
            self.flush(now, output);
        }
        is_recomputation_due
    }

    pub fn contains(&self, kiosk: KioskId) -> bool {
        self.map.contains(kiosk)
    }

    /// Whether this kiosk reaches `kiosk` without phones.
    pub fn is_member(&self, kiosk: KioskId) -> bool {
        self.component_members.binary_search(&kiosk).is_ok()
    }

    /// The adjacent kiosks, and the links on the path to each.
    pub fn iter_link_counts(&self) -> impl Iterator<Item = (KioskId, u16)> {
        self.adjacencies.iter_live_edges().map(|(kiosk, cost)| (kiosk, (cost / LINK_COST).into()))
    }

    pub fn get_reachable_count(&self) -> usize {
        self.tree.get_reachable_count()
    }

    /// The adjacent kiosks, each with the first link toward it.
    pub fn iter_adjacent(&self) -> impl Iterator<Item = (KioskId, LinkId)> {
        self.adjacencies
            .entries
            .iter()
            .filter_map(|adjacency| Some((adjacency.kiosk, adjacency.link?)))
    }

    pub fn get_kiosk_count(&self) -> usize {
        self.map.get_origin_count()
    }

    /// The cost of the shortest path to `kiosk`.
    pub fn get_distance(&self, kiosk: KioskId) -> Option<u16> {
        self.map.get_distance(&self.tree, kiosk)
    }

    /// The kiosks that should hold the binding of `phone`, each with its boot number. One of them
    /// may be unreachable for a short time.
    pub fn find_resolvers(
        &self,
        now: Instant,
        phone: Address,
    ) -> [Option<(KioskId, Boot)>; RESOLVER_COUNT] {
        let mut successors = self.map.iter_successors(&self.tree, phone.into(), Some(now)).fuse();
        std::array::from_fn(|_| successors.next())
    }

    /// The reachable kiosk to ask for the binding of `phone` after `lookup_count` others.
    pub fn find_next_resolver(&self, phone: Address, lookup_count: u8) -> Option<KioskId> {
        let successors = self.map.iter_successors(&self.tree, phone.into(), None);
        Some(successors.take(RESOLVER_COUNT).nth(lookup_count.into())?.0)
    }

    pub fn get_size_bytes(&self) -> usize {
        self.map.get_size_bytes()
            + size_of_val(&*self.component_members)
            + size_of_val(&*self.adjacencies.entries)
    }

    fn handle_map_change(&mut self, now: Instant, is_urgent: bool) {
        self.checkpointer.record_change(now);
        self.tree_stale_since.get_or_insert(now);
        let urgent_delay = URGENT_RECOMPUTATION_DELAY
            .max(URGENT_RECOMPUTATION_DELAY_PER_KIOSK * self.get_kiosk_count() as u32);
        self.schedule_recomputation(
            now + if is_urgent { urgent_delay } else { BATCH_RECOMPUTATION_DELAY },
        );
    }

    fn schedule_recomputation(&mut self, at: Instant) {
        schedule_earliest(&mut self.recomputation_at, at);
    }

    fn update_tree(&mut self, now: Instant, max_age: Duration) {
        if self.tree_stale_since.take_if(|since| *since + max_age <= now).is_some() {
            self.tree = self.map.compute_tree(self.adjacencies.iter_live_edges());
        }
    }

    /// Recomputes what derives from the map.
    fn recompute_derived_state(&mut self, now: Instant) {
        self.update_tree(now, Duration::ZERO);
        let is_crowded = self.map.get_entry_count() > MAX_KIOSK_COUNT * 7 / 8;
        let retention_us = if is_crowded { 0 } else { UNREACHABLE_RETENTION.as_micros() as u64 };
        if self.map.remove_unreachable(now, &self.tree, Instant(now.0.saturating_sub(retention_us)))
        {
            self.tree = self.map.compute_tree(self.adjacencies.iter_live_edges());
        }
        if let Some(at) = self.map.find_next_expiry(now) {
            self.schedule_recomputation(at);
        }
        let kiosk_count = self.get_reachable_count() as u16;
        if !(kiosk_count..=kiosk_count + kiosk_count / 4).contains(&self.advertised_kiosk_count) {
            self.advertised_kiosk_count = kiosk_count + kiosk_count / 8;
        }
        let direct = self.adjacencies.iter_live().filter(|adjacency| !adjacency.is_bridge());
        self.component_members =
            self.map.compute_component(direct.map(|adjacency| adjacency.kiosk));
        match self.settled_at {
            Some(at) if at > now => self.schedule_recomputation(at),
            Some(_) => self.component = self.compute_component_id(),
            None => {}
        }
    }

    /// The lowest id in the component. A kiosk at a fresh cut names a component of its own instead,
    /// because the kiosks behind it still use the old name, which would hide the bridges that it needs.
    fn compute_component_id(&self) -> ShortId {
        let lowest = self.component_members.first().copied().unwrap_or(self.kiosk);
        let is_at_cut = self
            .map
            .iter_own_edges()
            .any(|(kiosk, cost)| cost < MIN_BRIDGE_COST && !self.is_member(kiosk));
        if is_at_cut {
            ShortId(hash_bytes(1, &self.kiosk.0.to_le_bytes()) as u16)
        } else {
            lowest.into()
        }
    }
}
