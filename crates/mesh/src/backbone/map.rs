//! The kiosk map: every known kiosk's latest record, and shortest paths over it.

use std::collections::BTreeMap;
use std::time::Duration;

use meshpay_base::Instant;

use super::bucket_queue::BucketQueue;
use super::origin::Origin;
use crate::id::{Boot, Edge, KioskId, ShortId, is_sequence_newer};
use crate::wire::control::VicinityRecord;

pub(crate) const MAX_KIOSK_COUNT: usize = 8192;
/// Edges of this cost or more cross phones.
pub(crate) const MIN_BRIDGE_COST: u8 = 5;
/// An unreachable kiosk remains a resolver for this long, so that a short cut moves no bindings.
const RESOLVER_RETENTION: Duration = Duration::from_secs(40);
const MAX_VICINITY_RECORD_COUNT: usize = 256;
/// What a path pays for an edge that its target does not list, and for crossing an uncertified kiosk.
/// It exceeds the cost of crossing a town, so a false edge attracts only what has no other path.
const UNVERIFIED_EDGE_PENALTY: u8 = 100;
const UNREACHABLE: u16 = u16::MAX;
/// The index of the kiosk that owns the map.
const ROOT: u16 = 0;

#[derive(Debug)]
struct Entry {
    kiosk: KioskId,
    /// Absent if the kiosk is known only from the edges of others.
    origin: Option<Box<Origin>>,
    edges: EdgeList,
    /// When the kiosk became unreachable, or was first heard of, in seconds; absent if it was
    /// reachable at the last recomputation.
    lost_at_s: Option<u32>,
}

/// The index and the cost of each edge's target, sorted by the target's id.
#[derive(Debug, Default)]
struct EdgeList(Box<[(u16, u8)]>);

impl EdgeList {
    fn iter(&self) -> impl Iterator<Item = (u16, u8)> {
        self.0.iter().copied()
    }
}

#[derive(Debug)]
struct VicinityEntry {
    base_sequence: u16,
    edges: EdgeList,
    expires_at: Instant,
}

/// Shortest paths from the owner of the map, by index.
#[derive(Debug, Default)]
pub(crate) struct PathTree {
    nodes: Vec<TreeNode>,
}

#[derive(Clone, Copy, Debug)]
struct TreeNode {
    /// The path's cost with its penalties.
    weight: u16,
    /// The same without them.
    distance: u16,
    predecessor: u16,
}

impl PathTree {
    pub fn get_reachable_count(&self) -> usize {
        self.nodes.iter().filter(|node| node.weight != UNREACHABLE).count()
    }

    fn get_distance(&self, index: u16) -> Option<u16> {
        self.nodes
            .get(usize::from(index))
            .filter(|node| node.weight != UNREACHABLE)
            .map(|node| node.distance)
    }
}

#[derive(Debug)]
pub(super) struct KioskMap {
    entries: Vec<Entry>,
    /// The index of each kiosk, sorted by id. Also the ring of resolvers.
    ring: Vec<(KioskId, u16)>,
    /// The vicinity records, by index. They override the edges in `entries`.
    vicinity: BTreeMap<u16, VicinityEntry>,
}

impl KioskMap {
    pub fn new(now: Instant, owner: KioskId) -> Self {
        let mut map = Self { entries: Vec::new(), ring: Vec::new(), vicinity: BTreeMap::new() };
        map.add_kiosk(now, owner);
        map
    }

    /// The kiosks that have a record or are the target of an edge.
    pub fn get_entry_count(&self) -> usize {
        self.entries.len()
    }

    pub fn iter_origins(&self) -> impl Iterator<Item = &Origin> {
        self.entries.iter().filter_map(|entry| entry.origin.as_deref())
    }

    pub fn iter_origins_mut(&mut self) -> impl Iterator<Item = &mut Origin> {
        self.entries.iter_mut().filter_map(|entry| entry.origin.as_deref_mut())
    }

    pub fn contains(&self, kiosk: KioskId) -> bool {
        self.find_index(kiosk).is_some()
    }

    pub fn get_sequence(&self, kiosk: KioskId) -> Option<u16> {
        Some(self.get_origin(kiosk)?.record.sequence)
    }

    pub fn get_origin(&self, kiosk: KioskId) -> Option<&Origin> {
        self.get_entry(self.find_index(kiosk)?).origin.as_deref()
    }

    pub fn get_origin_mut(&mut self, kiosk: KioskId) -> Option<&mut Origin> {
        let index = self.find_index(kiosk)?;
        self.entries[usize::from(index)].origin.as_deref_mut()
    }

    /// The edges of the owner's own record.
    pub fn iter_own_edges(&self) -> impl Iterator<Item = (KioskId, u8)> {
        self.get_entry(ROOT).edges.iter().map(|(target, cost)| (self.get_entry(target).kiosk, cost))
    }

    /// The edges of the owner in the maps of nearby kiosks.
    pub fn iter_own_vicinity_edges(&self) -> impl Iterator<Item = (KioskId, u8)> {
        self.get_current_edges(ROOT)
            .iter()
            .map(|(target, cost)| (self.get_entry(target).kiosk, cost))
    }

    /// The kiosks that have a record, and its sequence number, sorted by id.
    pub fn iter_sequences(&self) -> impl Iterator<Item = (KioskId, u16)> {
        self.ring.iter().filter_map(|&(kiosk, index)| {
            Some((kiosk, self.get_entry(index).origin.as_ref()?.record.sequence))
        })
    }

    /// Stores `origin` and its record. Returns false if the map is full.
    pub fn insert(&mut self, now: Instant, origin: Origin) -> bool {
        let Some(index) = self.add_kiosk(now, origin.record.kiosk) else { return false };
        let old = self.get_entry(index).origin.as_ref();
        let has_rebooted = old.is_some_and(|old| old.record.boot != origin.record.boot);
        let is_replaced = |known: &VicinityEntry| {
            has_rebooted || is_sequence_newer(origin.record.sequence, known.base_sequence)
        };
        if self.vicinity.get(&index).is_some_and(is_replaced) {
            self.vicinity.remove(&index);
        }
        let edges = self.build_edge_list(now, &origin.record.edges);
        let entry = &mut self.entries[usize::from(index)];
        (entry.origin, entry.edges) = (Some(Box::new(origin)), edges);
        true
    }

    /// Stores `record` until `expires_at`. Returns false if it finds no space.
    pub fn insert_vicinity_record(
        &mut self,
        now: Instant,
        record: &VicinityRecord,
        expires_at: Instant,
    ) -> bool {
        let Some(index) = self.find_index(record.kiosk) else { return false };
        let has_space = index == ROOT
            || self.vicinity.contains_key(&index)
            || self.vicinity.len() < MAX_VICINITY_RECORD_COUNT;
        if has_space {
            let (edges, base_sequence) =
                (self.build_edge_list(now, &record.edges), record.base_sequence);
            self.vicinity.insert(index, VicinityEntry { base_sequence, edges, expires_at });
        }
        has_space
    }

    /// Drops the expired vicinity records, and returns whether there were any.
    pub fn remove_expired(&mut self, now: Instant) -> bool {
        let record_count = self.vicinity.len();
        self.vicinity.retain(|_, entry| entry.expires_at > now);
        self.vicinity.len() < record_count
    }

    /// When a vicinity record next expires, or an unreachable kiosk stops being a resolver.
    pub fn find_next_expiry(&self, now: Instant) -> Option<Instant> {
        let resolvers = self.entries.iter().filter_map(get_resolver_expiry);
        let records = self.vicinity.values().map(|entry| entry.expires_at);
        records.chain(resolvers).filter(|at| *at > now).min()
    }

    fn build_edge_list(&mut self, now: Instant, edges: &[(KioskId, u8)]) -> EdgeList {
        let edges = edges.iter();
        EdgeList(
            edges.filter_map(|&(kiosk, cost)| Some((self.add_kiosk(now, kiosk)?, cost))).collect(),
        )
    }

    /// The index of `kiosk`, which is added if it is new and the map has space.
    pub fn add_kiosk(&mut self, now: Instant, kiosk: KioskId) -> Option<u16> {
        let position = match self.ring.binary_search_by_key(&kiosk, |slot| slot.0) {
            Ok(position) => return Some(self.ring[position].1),
            Err(position) => position,
        };
        if self.entries.len() >= MAX_KIOSK_COUNT {
            return None;
        }
        let index = self.entries.len() as u16;
        self.ring.insert(position, (kiosk, index));
        self.entries.push(Entry {
            kiosk,
            origin: None,
            edges: EdgeList::default(),
            lost_at_s: Some(get_seconds(now)),
        });
        Some(index)
    }

    /// Drops the kiosks that were not reachable since `cutoff`. If it returns true, indexes have
    /// changed and every [`PathTree`] is invalid.
    pub fn remove_unreachable(&mut self, now: Instant, tree: &PathTree, cutoff: Instant) -> bool {
        for (index, entry) in self.entries.iter_mut().enumerate() {
            let lost_at_s = entry.lost_at_s.unwrap_or(get_seconds(now));
            entry.lost_at_s = tree.get_distance(index as u16).is_none().then_some(lost_at_s);
        }
        let is_kept =
            |entry: &&Entry| entry.lost_at_s.is_none_or(|at_s| at_s >= get_seconds(cutoff));
        if self.entries.iter().all(|entry| is_kept(&entry)) {
            return false;
        }
        let mut map = Self::new(now, self.get_entry(ROOT).kiosk);
        for entry in self.entries.iter().filter(is_kept) {
            if let Some(index) = map.add_kiosk(now, entry.kiosk) {
                map.entries[usize::from(index)].lost_at_s = entry.lost_at_s;
            }
        }
        for entry in self.entries.iter().filter(is_kept) {
            if let Some(origin) = &entry.origin {
                map.insert(now, Origin::clone(origin));
            }
        }
        *self = map;
        true
    }

    /// The shortest paths from the owner. `own_edges` replace the edges of its record.
    pub fn compute_tree(&self, own_edges: impl Iterator<Item = (KioskId, u8)>) -> PathTree {
        self.prefetch_entries();
        self.run_dijkstra(own_edges, &[], None, |index| self.get_current_edges(index))
    }

    /// Reads each entry's allocations in a loop whose cache misses overlap, unlike those of a search.
    fn prefetch_entries(&self) {
        for entry in &self.entries {
            let is_certified = entry.origin.as_ref().map(|origin| origin.is_certified);
            std::hint::black_box((is_certified, entry.edges.iter().next()));
        }
    }

    /// The shortest path to `target` without `failed_edges`, from `target` back to the first hop.
    pub fn compute_route(
        &self,
        own_edges: impl Iterator<Item = (KioskId, u8)>,
        failed_edges: &[Edge],
        target: KioskId,
    ) -> Option<Vec<ShortId>> {
        let last_index = Some(self.find_index(target)?);
        let tree = self.run_dijkstra(own_edges, failed_edges, last_index, |index| {
            self.get_current_edges(index)
        });
        Some(self.find_path(&tree, target)?.1.map(ShortId::from).collect())
    }

    /// As [`Self::compute_tree`], but without the vicinity records, which distant kiosks lack.
    pub fn compute_town_tree(&self, own_edges: impl Iterator<Item = (KioskId, u8)>) -> PathTree {
        self.run_dijkstra(own_edges, &[], None, |index| &self.get_entry(index).edges)
    }

    /// Stops once the path to `last_index` is final.
    fn run_dijkstra<'a>(
        &self,
        own_edges: impl Iterator<Item = (KioskId, u8)>,
        failed_edges: &[Edge],
        last_index: Option<u16>,
        get_edges: impl Fn(u16) -> &'a EdgeList,
    ) -> PathTree {
        let root = TreeNode { weight: 0, distance: 0, predecessor: ROOT };
        let mut nodes = vec![TreeNode { weight: UNREACHABLE, ..root }; self.entries.len()];
        nodes[usize::from(ROOT)] = root;
        let mut queue = BucketQueue::new(self.entries.len());
        let mut own_edges =
            own_edges.filter_map(|(kiosk, cost)| Some((self.find_index(kiosk)?, cost)));
        queue.push(0, ROOT);
        while let Some((weight, index)) = queue.pop() {
            let node = nodes[usize::from(index)];
            if weight > node.weight {
                continue;
            }
            if Some(index) == last_index {
                break;
            }
            let entry = self.get_entry(index);
            let is_certified = entry.origin.as_ref().is_some_and(|origin| origin.is_certified);
            let relax = |(target, cost): (u16, u8)| {
                let (known, next) = (&mut nodes[usize::from(target)], self.get_entry(target));
                let is_failed = |failed: &Edge| failed.excludes(Edge::new(entry.kiosk, next.kiosk));
                if weight.saturating_add(cost.into()) >= known.weight
                    || (index != ROOT && next.origin.is_none())
                    || failed_edges.iter().any(is_failed)
                {
                    return;
                }
                let reverse_cost = self.find_edge_cost(target, index).filter(|_| index != ROOT);
                let cost = cost.max(reverse_cost.unwrap_or(0));
                let is_verified = match index {
                    // Any phone can offer a bridge.
                    ROOT => cost < MIN_BRIDGE_COST || self.find_edge_cost(target, ROOT).is_some(),
                    _ => is_certified && reverse_cost.is_some(),
                };
                let penalty = if is_verified { 0 } else { UNVERIFIED_EDGE_PENALTY };
                let weight = weight.saturating_add(cost.saturating_add(penalty).into());
                if weight < known.weight {
                    let distance = node.distance.saturating_add(cost.into());
                    *known = TreeNode { weight, distance, predecessor: index };
                    queue.push(weight, target);
                }
            };
            if index == ROOT {
                own_edges.by_ref().for_each(relax)
            } else {
                get_edges(index).iter().for_each(relax)
            }
        }
        PathTree { nodes }
    }

    /// The sorted ids of the kiosks that the owner reaches without phones, given its `neighbors`.
    pub fn compute_component(&self, neighbors: impl Iterator<Item = KioskId>) -> Vec<KioskId> {
        let mut is_member = vec![false; self.entries.len()];
        is_member[usize::from(ROOT)] = true;
        let mut stack: Vec<u16> = neighbors.filter_map(|kiosk| self.find_index(kiosk)).collect();
        stack.iter().for_each(|index| is_member[usize::from(*index)] = true);
        while let Some(index) = stack.pop() {
            for (target, cost) in self.get_current_edges(index).iter() {
                if cost < MIN_BRIDGE_COST
                    && !is_member[usize::from(target)]
                    && self.find_edge_cost(target, index).is_some_and(|cost| cost < MIN_BRIDGE_COST)
                    && !std::mem::replace(&mut is_member[usize::from(target)], true)
                {
                    stack.push(target);
                }
            }
        }
        self.ring.iter().filter(|slot| is_member[usize::from(slot.1)]).map(|slot| slot.0).collect()
    }

    pub fn get_distance(&self, tree: &PathTree, kiosk: KioskId) -> Option<u16> {
        tree.get_distance(self.find_index(kiosk)?)
    }

    /// The weight of the path to `kiosk`, and its kiosks from `kiosk` back to the first hop.
    pub fn find_path(
        &self,
        tree: &PathTree,
        kiosk: KioskId,
    ) -> Option<(u16, impl Iterator<Item = KioskId> + Clone)> {
        let index = self.find_index(kiosk)?;
        tree.get_distance(index)?;
        let indexes = std::iter::successors(Some(index), |index| {
            Some(tree.nodes[usize::from(*index)].predecessor)
        });
        let path =
            indexes.take_while(|index| *index != ROOT).map(|index| self.get_entry(index).kiosk);
        Some((tree.nodes[usize::from(index)].weight, path))
    }

    /// The reachable kiosks in ring order from `key`, each with its boot number. With `retained_at`,
    /// also those that became unreachable less than [`RESOLVER_RETENTION`] before it. If one of them
    /// is certified, only those are: a new key could choose its position.
    pub fn iter_successors(
        &self,
        tree: &PathTree,
        key: KioskId,
        retained_at: Option<Instant>,
    ) -> impl Iterator<Item = (KioskId, Boot)> {
        let (before, after) = self.ring.split_at(self.ring.partition_point(|slot| slot.0 < key));
        let is_retained = move |index| {
            let expires_at = get_resolver_expiry(self.get_entry(index));
            retained_at.is_some_and(|now| expires_at.is_none_or(|at| at > now))
        };
        let reachable = (after.iter().chain(before))
            .filter(move |slot| tree.get_distance(slot.1).is_some() || is_retained(slot.1));
        let origins = reachable.filter_map(|slot| self.get_entry(slot.1).origin.as_deref());
        let has_certified = origins.clone().any(|origin| origin.is_certified);
        let eligible = origins.filter(move |origin| origin.is_certified == has_certified);
        eligible.map(|origin| (origin.record.kiosk, origin.record.boot))
    }

    pub fn get_size_bytes(&self) -> usize {
        let edge_bytes: usize = self.entries.iter().map(|entry| size_of_val(&*entry.edges.0)).sum();
        let get_origin_bytes = |it: &Origin| size_of::<Origin>() + size_of_val(&*it.record.edges);
        edge_bytes
            + self.iter_origins().map(get_origin_bytes).sum::<usize>()
            + self.entries.len()
                * (size_of::<Entry>() + size_of::<(KioskId, u16)>() + size_of::<TreeNode>())
            + self.vicinity.len() * size_of::<(u16, VicinityEntry)>()
    }

    fn find_index(&self, kiosk: KioskId) -> Option<u16> {
        let position = self.ring.binary_search_by_key(&kiosk, |slot| slot.0).ok()?;
        Some(self.ring[position].1)
    }

    /// The cost at which the vicinity record of the kiosk at `index`, or else its record, lists the
    /// one at `target`.
    fn find_edge_cost(&self, index: u16, target: u16) -> Option<u8> {
        let mut edges =
            self.get_current_edges(index).iter().chain(self.get_entry(index).edges.iter());
        edges.find(|edge| edge.0 == target).map(|edge| edge.1)
    }

    fn get_current_edges(&self, index: u16) -> &EdgeList {
        self.vicinity.get(&index).map_or(&self.get_entry(index).edges, |entry| &entry.edges)
    }

    fn get_entry(&self, index: u16) -> &Entry {
        &self.entries[usize::from(index)]
    }
}

fn get_resolver_expiry(entry: &Entry) -> Option<Instant> {
    Some(Instant(0) + Duration::from_secs(entry.lost_at_s?.into()) + RESOLVER_RETENTION)
}

fn get_seconds(instant: Instant) -> u32 {
    (instant.0 / 1_000_000) as u32
}
