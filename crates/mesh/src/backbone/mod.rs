//! Routing between kiosks: a slowly updated link-state map, and packets that carry the failures
//! which the map does not show yet.
//!
//! A packet follows each kiosk's shortest path while its distance to the target keeps falling. The
//! first kiosk at which it does not fall writes an explicit route into the packet. A kiosk that
//! cannot follow that route adds the edge to the packet's failed edges and writes a new route that
//! avoids all of them. So no loop forms, however much the kiosks' maps differ.

mod adjacency;
mod bucket_queue;
mod flooding;
mod map;
mod vicinity;

use std::time::Duration;

use meshpay_base::{Address, Instant, LinkId, TokenBucket};

use self::adjacency::Adjacencies;
pub(crate) use self::adjacency::LINK_COST;
pub(crate) use self::flooding::Outgoing;
use self::map::{KioskMap, MAX_KIOSK_COUNT, MIN_BRIDGE_COST, PathTree};
use crate::id::{Edge, KioskId, ShortId, hash_bytes};
use crate::link::LinkTable;
use crate::timer::schedule_earliest;
use crate::wire::control::{Advertisement, Offer};
use crate::wire::packet::{MAX_ROUTE_LENGTH, Packet};

/// How many kiosks hold each phone's binding.
pub(crate) const RESOLVER_COUNT: usize = 2;
/// After its first adjacency or neighbour, a kiosk waits this long for the map before it asks phones
/// for bridges or publishes bindings.
const SETTLING_TIME: Duration = Duration::from_secs(3);
/// The component that every settling kiosk advertises.
const SETTLING_COMPONENT: ShortId = ShortId(0);
const ADJACENCY_REVIEW_DELAY: Duration = Duration::from_millis(30);
const URGENT_REVIEW_DELAY: Duration = Duration::from_millis(500);
const BATCH_REVIEW_DELAY: Duration = Duration::from_secs(10);
/// Forwarding uses shortest paths that miss the other kiosks' changes of up to this long.
const MAX_TREE_AGE: Duration = Duration::from_secs(5);
/// A queue of this many bytes delays a packet as much as one unit of path cost does. The factor is
/// conservative, because a longer path also takes capacity from other packets.
const QUEUED_BYTES_PER_COST: usize = 300;
const MIN_AVOIDED_QUEUE_COST: usize = 3;
const MAX_DIVERSION_COUNT: u8 = 4;
/// How long an unreachable kiosk stays in the map, unless the map is nearly full.
const UNREACHABLE_RETENTION: Duration = Duration::from_secs(3600);

#[derive(Debug)]
pub(crate) struct Backbone {
    kiosk: KioskId,
    boot: u8,
    map: KioskMap,
    adjacencies: Adjacencies,
    /// Shortest paths over the live adjacencies and the other kiosks' records.
    tree: PathTree,
    /// When the map first changed after `tree` was computed.
    tree_stale_since: Option<Instant>,
    /// The sorted kiosks that this one reaches without phones.
    component_members: Vec<KioskId>,
    component: ShortId,
    settled_at: Option<Instant>,
    sequence: u16,
    /// Whether other kiosks hold a record of this one that it did not originate in this boot.
    is_record_overridden: bool,
    next_record_at: Instant,
    urgent_bucket: TokenBucket,
    vicinity_sequence: u16,
    vicinity_bucket: TokenBucket,
    flush_at: Option<Instant>,
    review_at: Option<Instant>,
}

impl Backbone {
    pub fn new(now: Instant, kiosk: KioskId, boot: u8) -> Self {
        let map = KioskMap::new(now, kiosk);
        Self {
            kiosk,
            boot,
            tree: map.compute_tree(std::iter::empty(), &[]),
            map,
            adjacencies: Adjacencies::default(),
            tree_stale_since: None,
            component_members: vec![kiosk],
            component: SETTLING_COMPONENT,
            settled_at: None,
            sequence: 0,
            is_record_overridden: false,
            next_record_at: now,
            urgent_bucket: TokenBucket::default(),
            vicinity_sequence: 0,
            vicinity_bucket: TokenBucket::default(),
            flush_at: None,
            review_at: None,
        }
    }

    pub fn is_settled(&self, now: Instant) -> bool {
        self.settled_at.is_some_and(|at| at <= now)
    }

    pub fn build_advertisement(&self, is_partitioned: bool) -> Advertisement {
        [Offer { kiosk: self.kiosk, component: self.component, hop_count: 0, is_partitioned }]
            .into_iter()
            .collect()
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.flush_at.into_iter().chain(self.review_at).min()
    }

    /// Follows a change of the neighbours or their offers. Returns whether the adjacencies changed.
    pub fn update_adjacencies(&mut self, now: Instant, links: &mut LinkTable) -> bool {
        if self.settled_at.is_none() && links.iter_radio_neighbors().next().is_some() {
            self.settled_at = Some(now + SETTLING_TIME);
            self.schedule_review(now + SETTLING_TIME);
        }
        links.remove_offers(self.component);
        let is_settled = self.is_settled(now);
        let is_useful = |kiosk| is_settled && self.component_members.binary_search(&kiosk).is_err();
        if !self.adjacencies.update(now, links, is_useful) {
            return false;
        }
        for adjacency in self.adjacencies.iter_live() {
            self.map.add_kiosk(now, adjacency.kiosk);
        }
        self.tree_stale_since = Some(now);
        self.update_tree(now, Duration::ZERO);
        self.schedule_review(now + ADJACENCY_REVIEW_DELAY);
        if self.adjacencies.iter_live().any(|entry| entry.summary_at <= now) {
            self.schedule_flush(now + ADJACENCY_REVIEW_DELAY);
        }
        true
    }

    /// Runs the due timers and appends their messages to `output`. Returns whether the routes, the
    /// resolvers or the component may have changed.
    pub fn handle_timeout(&mut self, now: Instant, output: &mut Vec<Outgoing>) -> bool {
        let is_review_due = self.review_at.take_if(|at| *at <= now).is_some();
        if is_review_due {
            if self.map.remove_expired(now) {
                self.tree_stale_since = Some(now);
            }
            self.update_tree(now, Duration::ZERO);
            self.review_vicinity_record(now, output);
            self.review_record(now);
            // A new record has replaced the vicinity record, and may hold edges that are down.
            self.review_vicinity_record(now, output);
            self.review_map(now);
        }
        if self.flush_at.is_some_and(|at| at <= now) {
            self.flush(now, output);
        }
        is_review_due
    }

    /// The link on which `packet` continues toward the kiosk `target`, if a path exists.
    pub fn route(
        &mut self,
        now: Instant,
        links: &LinkTable,
        target: KioskId,
        packet: &mut Packet,
    ) -> Option<LinkId> {
        let planned = packet.detour.route.pop();
        let next = match planned {
            Some(next) if self.adjacencies.find_live(next).is_some() => next,
            _ => {
                packet.detour.route.clear();
                if planned
                    .is_some_and(|next| !packet.detour.add_failure(Edge::new(self.kiosk, next)))
                {
                    return None;
                }
                self.update_tree(now, MAX_TREE_AGE);
                self.follow_tree(target, packet).or_else(|| self.plan_detour(target, packet))?
            }
        };
        let next = self.avoid_congestion(links, target, next, packet).unwrap_or(next);
        let adjacency = self.adjacencies.find_live(next)?;
        packet.detour.bridge = adjacency.is_bridge().then_some(Edge::new(self.kiosk, next));
        adjacency.link
    }

    /// If the queue toward `next` takes longer than another path, writes that path into `packet` and
    /// returns its first kiosk.
    fn avoid_congestion(
        &self,
        links: &LinkTable,
        target: KioskId,
        next: ShortId,
        packet: &mut Packet,
    ) -> Option<ShortId> {
        let get_queue_cost =
            |link| links.count_bytes_ahead(link, packet.priority) / QUEUED_BYTES_PER_COST;
        let queue_cost = get_queue_cost(self.adjacencies.find_live(next)?.link?);
        if queue_cost < MIN_AVOIDED_QUEUE_COST
            || packet.detour.diversion_count >= MAX_DIVERSION_COUNT
        {
            return None;
        }
        let own_edges = self.adjacencies.iter_live().filter_map(|adjacency| {
            let cost = usize::from(adjacency.cost) + get_queue_cost(adjacency.link?);
            Some((adjacency.kiosk, u8::try_from(cost).unwrap_or(u8::MAX)))
        });
        let tree = self.map.compute_tree(own_edges, &packet.detour.failed_edges);
        let mut route: Vec<ShortId> =
            self.map.find_path(&tree, target)?.1.map(ShortId::from).collect();
        let first = route.pop().filter(|first| *first != next && route.len() < MAX_ROUTE_LENGTH)?;
        packet.detour.route = route;
        packet.detour.diversion_count += 1;
        Some(first)
    }

    /// The next kiosk on the shortest path, if `packet` needs no explicit route.
    fn follow_tree(&self, target: KioskId, packet: &mut Packet) -> Option<ShortId> {
        let (distance, path) = self.map.find_path(&self.tree, target)?;
        let distance = u8::try_from(distance).ok().filter(|d| *d < packet.progress.distance)?;
        if !packet.detour.failed_edges.is_empty() {
            return None;
        }
        packet.progress.distance = distance;
        path.last().map(ShortId::from)
    }

    /// Writes a route that avoids the failed edges into `packet`, and returns its first kiosk.
    fn plan_detour(&self, target: KioskId, packet: &mut Packet) -> Option<ShortId> {
        let detour = &mut packet.detour;
        for (kiosk, cost) in self.map.iter_own_edges() {
            if cost < MIN_BRIDGE_COST && self.adjacencies.find_live(kiosk.into()).is_none() {
                detour.add_failure(Edge::new(self.kiosk, kiosk));
            }
        }
        let find_route = |map: &KioskMap, tree: &PathTree| {
            let route: Vec<ShortId> = map.find_path(tree, target)?.1.map(ShortId::from).collect();
            let predecessors = route.iter().copied().skip(1).chain([self.kiosk.into()]);
            let mut edges = predecessors.zip(&route).map(|(from, to)| Edge::new(from, *to));
            (route.len() <= MAX_ROUTE_LENGTH && !edges.any(|edge| detour.has_failed(edge)))
                .then_some(route)
        };
        let is_tree_exact =
            self.tree_stale_since.is_none() && self.map.get_distance(&self.tree, target).is_none();
        if is_tree_exact || !self.map.contains(target) {
            return None;
        }
        detour.route = find_route(&self.map, &self.tree).or_else(|| {
            let tree =
                self.map.compute_tree(self.adjacencies.iter_live_edges(), &detour.failed_edges);
            find_route(&self.map, &tree)
        })?;
        detour.route.pop()
    }

    /// Forgets the failures of `packet` that this kiosk knows to be over. A bridge may look usable
    /// from here and fail further on, so it is tried again only by a packet that has waited.
    pub fn remove_repaired_edges(&self, packet: &mut Packet) {
        let has_waited = packet.held_since.is_some();
        packet.detour.failed_edges.retain(|failed| {
            let mut usable = self
                .adjacencies
                .iter_live()
                .filter(|adjacency| has_waited || !adjacency.is_bridge());
            !usable.any(|adjacency| failed.has_same_ends(Edge::new(self.kiosk, adjacency.kiosk)))
        });
    }

    pub fn contains(&self, kiosk: KioskId) -> bool {
        self.map.contains(kiosk)
    }

    /// Whether this kiosk reaches `kiosk` without phones.
    pub fn is_member(&self, kiosk: KioskId) -> bool {
        self.component_members.binary_search(&kiosk).is_ok()
    }

    /// The kiosks that this one reaches without phones, and the costs of the paths.
    pub fn iter_member_distances(&self) -> impl Iterator<Item = (KioskId, u16)> {
        self.component_members.iter().filter_map(|kiosk| Some((*kiosk, self.get_distance(*kiosk)?)))
    }

    pub fn get_member_count(&self) -> usize {
        self.component_members.len()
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
        self.map.get_kiosk_count()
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
    ) -> [Option<(KioskId, u8)>; RESOLVER_COUNT] {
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
        self.tree_stale_since.get_or_insert(now);
        self.schedule_review(
            now + if is_urgent { URGENT_REVIEW_DELAY } else { BATCH_REVIEW_DELAY },
        );
    }

    fn schedule_review(&mut self, at: Instant) {
        schedule_earliest(&mut self.review_at, at);
    }

    fn update_tree(&mut self, now: Instant, max_age: Duration) {
        if self.tree_stale_since.take_if(|since| *since + max_age <= now).is_some() {
            self.tree = self.map.compute_tree(self.adjacencies.iter_live_edges(), &[]);
        }
    }

    /// Recomputes what derives from the map.
    fn review_map(&mut self, now: Instant) {
        self.update_tree(now, Duration::ZERO);
        let is_crowded = self.map.get_kiosk_count() > MAX_KIOSK_COUNT * 7 / 8;
        let retention_us = if is_crowded { 0 } else { UNREACHABLE_RETENTION.as_micros() as u64 };
        if self.map.remove_unreachable(now, &self.tree, Instant(now.0.saturating_sub(retention_us)))
        {
            self.tree = self.map.compute_tree(self.adjacencies.iter_live_edges(), &[]);
        }
        if let Some(at) = self.map.find_next_expiry(now) {
            self.schedule_review(at);
        }
        let direct = self.adjacencies.iter_live().filter(|adjacency| !adjacency.is_bridge());
        self.component_members =
            self.map.compute_component(direct.map(|adjacency| adjacency.kiosk));
        match self.settled_at {
            Some(at) if at > now => self.schedule_review(at),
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
