//! The kiosk map: every known kiosk's latest record, and shortest paths over it.

use std::collections::BTreeMap;
use std::time::Duration;

use meshpay_base::Instant;
use meshpay_protocol::NodeKey;

use super::bucket_queue::BucketQueue;
use super::edges::{DirectedEdge, EdgeSource, EdgeTable};
use super::origin::Origin;
use crate::id::{Boot, Edge, KioskId, ShortId, is_sequence_newer};
use crate::signature::PublicIdentity;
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

/// What searches and scans read of a kiosk. It is small, since they read that of every kiosk.
#[derive(Debug)]
struct Entry {
    kiosk: KioskId,
    /// Absent if the kiosk is known only from the edges of others.
    header: Option<RecordHeader>,
    /// When the kiosk became unreachable, or was first heard of, in seconds; absent if it was
    /// reachable at the last recomputation.
    lost_at_s: Option<u32>,
}

/// A copy of fields of an [`Origin`].
#[derive(Clone, Copy, Debug)]
struct RecordHeader {
    sequence: u16,
    boot: Boot,
    is_certified: bool,
}

impl From<&Origin> for RecordHeader {
    fn from(Origin { record, is_certified, .. }: &Origin) -> Self {
        Self { sequence: record.sequence, boot: record.boot, is_certified: *is_certified }
    }
}

#[derive(Debug)]
struct VicinityEntry {
    base_sequence: u16,
    expires_at: Instant,
}

/// Shortest paths from the owner of the map, by index.
#[derive(Debug, Default)]
pub(crate) struct PathTree {
    nodes: Vec<TreeNode>,
    reachable_count: usize,
}

#[derive(Clone, Copy, Debug)]
struct TreeNode {
    /// The path's cost with its penalties.
    weight: u16,
    /// The same without them.
    distance: u16,
    predecessor: u16,
    first_hop: ShortId,
}

impl PathTree {
    pub fn get_reachable_count(&self) -> usize {
        self.reachable_count
    }

    fn get_distance(&self, index: u16) -> Option<u16> {
        self.nodes
            .get(usize::from(index))
            .filter(|node| node.weight != UNREACHABLE)
            .map(|node| node.distance)
    }
}

#[derive(Debug, Default)]
pub(super) struct KioskMap {
    entries: Vec<Entry>,
    /// By index, as `entries`.
    origins: Vec<Option<Box<Origin>>>,
    origin_count: usize,
    edges: EdgeTable,
    /// The index of each kiosk, sorted by id. Also the ring of resolvers.
    ring: Vec<(KioskId, u16)>,
    /// The vicinity records, by index. Their edges override those of the records.
    vicinity: BTreeMap<u16, VicinityEntry>,
}

impl KioskMap {
    pub fn new(now: Instant, owner: KioskId) -> Self {
        let mut map = Self::default();
        map.add_kiosk(now, owner);
        map
    }

    /// The kiosks that have a record or are the target of an edge.
    pub fn get_entry_count(&self) -> usize {
        self.entries.len()
    }

    /// The kiosks that have a record.
    pub fn get_origin_count(&self) -> usize {
        self.origin_count
    }

    pub fn iter_origins(&self) -> impl Iterator<Item = &Origin> {
        self.origins.iter().filter_map(Option::as_deref)
    }

    /// Verifies the credentials of the uncertified kiosks against `ledger_key`.
    pub fn verify_credentials(&mut self, ledger_key: Option<NodeKey>) {
        for (entry, origin) in self.entries.iter_mut().zip(&mut self.origins) {
            if let Some(origin) = origin {
                origin.accept_credential(origin.identity, ledger_key);
                entry.header = Some(RecordHeader::from(&**origin));
            }
        }
    }

    /// Calls [`Origin::accept_credential`] for `kiosk`, if it has a record.
    pub fn accept_credential(
        &mut self,
        kiosk: KioskId,
        identity: PublicIdentity,
        ledger_key: Option<NodeKey>,
    ) -> bool {
        let Some(index) = self.find_index(kiosk).map(usize::from) else { return false };
        let Some(origin) = &mut self.origins[index] else { return false };
        let is_accepted = origin.accept_credential(identity, ledger_key);
        self.entries[index].header = Some(RecordHeader::from(&**origin));
        is_accepted
    }

    /// Calls [`Origin::accept_vicinity_record`] for the kiosk of `record`, if it has a record.
    pub fn accept_vicinity_record(&mut self, now: Instant, record: &VicinityRecord) -> bool {
        let index = self.find_index(record.kiosk);
        let origin = index.and_then(|index| self.origins[usize::from(index)].as_mut());
        origin.is_some_and(|origin| origin.accept_vicinity_record(now, record))
    }

    pub fn contains(&self, kiosk: KioskId) -> bool {
        self.find_index(kiosk).is_some()
    }

    pub fn get_sequence(&self, kiosk: KioskId) -> Option<u16> {
        Some(self.get_entry(self.find_index(kiosk)?).header?.sequence)
    }

    pub fn get_origin(&self, kiosk: KioskId) -> Option<&Origin> {
        self.origins[usize::from(self.find_index(kiosk)?)].as_deref()
    }

    /// The edges of the owner's own record.
    pub fn iter_own_edges(&self) -> impl Iterator<Item = (KioskId, u8)> {
        let edges = self.edges.get_record_edges(ROOT).iter();
        edges.map(|edge| (self.get_entry(edge.target).kiosk, edge.cost))
    }

    /// The edges of the owner in the maps of nearby kiosks.
    pub fn iter_own_vicinity_edges(&self) -> impl Iterator<Item = (KioskId, u8)> {
        let edges = self.edges.get_current_edges(ROOT).iter();
        edges.map(|edge| (self.get_entry(edge.target).kiosk, edge.cost))
    }

    /// The kiosks that have a record, and its sequence number, sorted by id.
    pub fn iter_sequences(&self) -> impl Iterator<Item = (KioskId, u16)> {
        let ring = self.ring.iter();
        ring.filter_map(|&(kiosk, index)| Some((kiosk, self.get_entry(index).header?.sequence)))
    }

    /// Stores `origin` and its record. Returns false if the map is full.
    pub fn insert(&mut self, now: Instant, origin: Origin) -> bool {
        let Some(index) = self.add_kiosk(now, origin.record.kiosk) else { return false };
        let old = self.get_entry(index).header;
        let has_rebooted = old.is_some_and(|old| old.boot != origin.record.boot);
        let is_replaced = |known: &VicinityEntry| {
            has_rebooted || is_sequence_newer(origin.record.sequence, known.base_sequence)
        };
        if self.vicinity.get(&index).is_some_and(is_replaced) {
            self.vicinity.remove(&index);
            self.edges.replace_edges(index, EdgeSource::Vicinity, None);
        }
        self.replace_edges(now, index, EdgeSource::Record, &origin.record.edges);
        self.origin_count += usize::from(old.is_none());
        self.entries[usize::from(index)].header = Some(RecordHeader::from(&origin));
        self.origins[usize::from(index)] = Some(Box::new(origin));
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
            self.replace_edges(now, index, EdgeSource::Vicinity, &record.edges);
            let entry = VicinityEntry { base_sequence: record.base_sequence, expires_at };
            self.vicinity.insert(index, entry);
        }
        has_space
    }

    /// Drops the expired vicinity records, and returns whether there were any.
    pub fn remove_expired(&mut self, now: Instant) -> bool {
        let record_count = self.vicinity.len();
        for (index, _) in self.vicinity.extract_if(.., |_, entry| entry.expires_at <= now) {
            self.edges.replace_edges(index, EdgeSource::Vicinity, None);
        }
        self.vicinity.len() < record_count
    }

    /// When a vicinity record next expires, or an unreachable kiosk stops being a resolver.
    pub fn find_next_expiry(&self, now: Instant) -> Option<Instant> {
        let resolvers = self.entries.iter().filter_map(get_resolver_expiry);
        let records = self.vicinity.values().map(|entry| entry.expires_at);
        records.chain(resolvers).filter(|at| *at > now).min()
    }

    fn replace_edges(
        &mut self,
        now: Instant,
        index: u16,
        source: EdgeSource,
        edges: &[(KioskId, u8)],
    ) {
        let add_target = |&(kiosk, cost): &_| Some((self.add_kiosk(now, kiosk)?, cost));
        let targets = Vec::from_iter(edges.iter().filter_map(add_target));
        self.edges.replace_edges(index, source, Some(&targets));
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
        self.entries.push(Entry { kiosk, header: None, lost_at_s: Some(get_seconds(now)) });
        self.origins.push(None);
        self.edges.add_kiosk();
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
        for (entry, origin) in self.entries.iter().zip(std::mem::take(&mut self.origins)) {
            if let Some(origin) = origin.filter(|_| is_kept(&entry)) {
                map.insert(now, *origin);
            }
        }
        *self = map;
        true
    }

    /// The shortest paths from the owner. `own_edges` replace the edges of its record.
    pub fn compute_tree(&self, own_edges: impl Iterator<Item = (KioskId, u8)>) -> PathTree {
        self.compute_partial_tree(own_edges, UNREACHABLE)
    }

    /// As [`Self::compute_tree`], but only the paths up to `max_weight` are certain to be found and
    /// shortest.
    pub fn compute_partial_tree(
        &self,
        own_edges: impl Iterator<Item = (KioskId, u8)>,
        max_weight: u16,
    ) -> PathTree {
        let is_finished = |_, weight| weight > max_weight;
        self.run_dijkstra(own_edges, &[], is_finished, EdgeTable::get_current_edges)
    }

    /// The shortest path to `target` without `failed_edges`, from `target` back to the first hop.
    pub fn compute_route(
        &self,
        own_edges: impl Iterator<Item = (KioskId, u8)>,
        failed_edges: &[Edge],
        target: KioskId,
    ) -> Option<Vec<ShortId>> {
        let target_index = self.find_index(target)?;
        let is_finished = |index, _| index == target_index;
        let tree =
            self.run_dijkstra(own_edges, failed_edges, is_finished, EdgeTable::get_current_edges);
        Some(self.find_path(&tree, target)?.1.map(ShortId::from).collect())
    }

    /// As [`Self::compute_tree`], but without the vicinity records, which distant kiosks lack. Only
    /// the paths to `targets` are certain to be found and shortest.
    pub fn compute_town_tree(
        &self,
        own_edges: impl Iterator<Item = (KioskId, u8)>,
        targets: impl Iterator<Item = KioskId>,
    ) -> PathTree {
        let mut is_target = vec![false; self.entries.len()];
        let mut remaining_count = 0;
        for index in targets.filter_map(|kiosk| self.find_index(kiosk)) {
            remaining_count +=
                usize::from(!std::mem::replace(&mut is_target[usize::from(index)], true));
        }
        let is_finished = |index, _| {
            remaining_count -= usize::from(is_target[usize::from(index)]);
            remaining_count == 0
        };
        self.run_dijkstra(own_edges, &[], is_finished, EdgeTable::get_record_edges)
    }

    /// Gives `is_finished` the index and the weight of each kiosk whose path is final, until it
    /// returns true.
    fn run_dijkstra(
        &self,
        own_edges: impl Iterator<Item = (KioskId, u8)>,
        failed_edges: &[Edge],
        mut is_finished: impl FnMut(u16, u16) -> bool,
        get_edges: impl Fn(&EdgeTable, u16) -> &[DirectedEdge],
    ) -> PathTree {
        let first_hop = self.get_entry(ROOT).kiosk.into();
        let root = TreeNode { weight: 0, distance: 0, predecessor: ROOT, first_hop };
        let mut nodes = vec![TreeNode { weight: UNREACHABLE, ..root }; self.entries.len()];
        nodes[usize::from(ROOT)] = root;
        let mut queue = BucketQueue::new(self.entries.len());
        let own_edges = Vec::from_iter(own_edges.filter_map(|(kiosk, cost)| {
            Some(DirectedEdge { target: self.find_index(kiosk)?, cost, reverse_cost: 0 })
        }));
        let mut reachable_count = 0;
        queue.push(0, ROOT);
        while let Some((weight, index)) = queue.pop() {
            let node = nodes[usize::from(index)];
            if weight > node.weight {
                continue;
            }
            reachable_count += 1;
            if is_finished(index, weight) {
                break;
            }
            let entry = self.get_entry(index);
            let is_certified = entry.header.is_some_and(|header| header.is_certified);
            let edges = if index == ROOT { &own_edges } else { get_edges(&self.edges, index) };
            for &DirectedEdge { target, cost, reverse_cost } in edges {
                let (known, cost) = (&mut nodes[usize::from(target)], cost.max(reverse_cost));
                if weight.saturating_add(cost.into()) >= known.weight {
                    continue;
                }
                let next = self.get_entry(target);
                let is_failed = |failed: &Edge| failed.excludes(Edge::new(entry.kiosk, next.kiosk));
                if (index != ROOT && next.header.is_none()) || failed_edges.iter().any(is_failed) {
                    continue;
                }
                let is_verified = match index {
                    // Any phone can offer a bridge.
                    ROOT => cost < MIN_BRIDGE_COST || self.edges.find_cost(target, ROOT).is_some(),
                    _ => is_certified && reverse_cost != 0,
                };
                let penalty = if is_verified { 0 } else { UNVERIFIED_EDGE_PENALTY };
                let weight = weight.saturating_add(cost.saturating_add(penalty).into());
                if weight < known.weight {
                    let distance = node.distance.saturating_add(cost.into());
                    let first_hop = if index == ROOT { next.kiosk.into() } else { node.first_hop };
                    *known = TreeNode { weight, distance, predecessor: index, first_hop };
                    queue.push(weight, target);
                }
            }
        }
        PathTree { nodes, reachable_count }
    }

    /// The sorted ids of the kiosks that the owner reaches without phones, given its `neighbors`.
    pub fn compute_component(&self, neighbors: impl Iterator<Item = KioskId>) -> Vec<KioskId> {
        let mut is_member = vec![false; self.entries.len()];
        is_member[usize::from(ROOT)] = true;
        let mut stack: Vec<u16> = neighbors.filter_map(|kiosk| self.find_index(kiosk)).collect();
        stack.iter().for_each(|index| is_member[usize::from(*index)] = true);
        while let Some(index) = stack.pop() {
            for edge in self.edges.get_current_edges(index) {
                if edge.cost < MIN_BRIDGE_COST
                    && (1..MIN_BRIDGE_COST).contains(&edge.reverse_cost)
                    && !std::mem::replace(&mut is_member[usize::from(edge.target)], true)
                {
                    stack.push(edge.target);
                }
            }
        }
        self.ring.iter().filter(|slot| is_member[usize::from(slot.1)]).map(|slot| slot.0).collect()
    }

    /// The weight of the path to `kiosk`, and its first hop.
    pub fn find_first_hop(&self, tree: &PathTree, kiosk: KioskId) -> Option<(u16, ShortId)> {
        let index = self.find_index(kiosk).filter(|index| *index != ROOT)?;
        let node = tree.nodes.get(usize::from(index)).filter(|node| node.weight != UNREACHABLE)?;
        Some((node.weight, node.first_hop))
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
        let headers = reachable.filter_map(|slot| Some((slot.0, self.get_entry(slot.1).header?)));
        let has_certified = headers.clone().any(|(_, header)| header.is_certified);
        let eligible = headers.filter(move |(_, header)| header.is_certified == has_certified);
        eligible.map(|(kiosk, header)| (kiosk, header.boot))
    }

    pub fn get_size_bytes(&self) -> usize {
        let record_edge_count: usize =
            (0..self.entries.len() as u16).map(|it| self.edges.get_record_edges(it).len()).sum();
        self.edges.get_size_bytes()
            + record_edge_count * size_of::<(KioskId, u8)>()
            + self.origin_count * size_of::<Origin>()
            + size_of_val(&*self.origins)
            + self.entries.len()
                * (size_of::<Entry>() + size_of::<(KioskId, u16)>() + size_of::<TreeNode>())
            + self.vicinity.len() * size_of::<(u16, VicinityEntry)>()
    }

    fn find_index(&self, kiosk: KioskId) -> Option<u16> {
        let position = self.ring.binary_search_by_key(&kiosk, |slot| slot.0).ok()?;
        Some(self.ring[position].1)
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
