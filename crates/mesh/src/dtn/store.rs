//! The bundles that a node holds, and those that it knows to be obsolete.

use std::collections::VecDeque;
use std::time::Duration;

use hashbrown::HashTable;
use meshpay_base::{Address, Instant};

use super::bundle::{Bundle, BundleId, WakeCondition, get_prefix};
use super::clock::Seconds;
use crate::PurgeToken;
use crate::wire::dtn::{Commitment, DeltaList, LandmarkId};

const BASE_TOMBSTONE_COUNT: usize = 6144;
/// A tombstone outlasts its bundle by this long, since each link rounds the lifetime of a copy.
const TOMBSTONE_MARGIN: Duration = Duration::from_secs(1200);
/// A bundle is evicted as if it had been inactive for this much longer per excess level. If it went
/// before those that stopped long ago, its neighbors would offer it again at once.
const EXCESS_PENALTY_S: Seconds = 150;
/// Honest ids rarely share a prefix. Beyond this many, a checksum no longer shows that one is known.
const MAX_PREFIX_ID_COUNT: usize = 8;

/// What a store knows of a bundle.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Record {
    /// It is at this index of the bundles.
    Held(u32),
    /// It was delivered to this node, which has not given its token.
    Delivered(Commitment),
    /// The store had no room for it. Neighbors still offer it, and a new copy would evict another bundle.
    Evicted(Commitment),
    Purged(PurgeToken),
}

/// What a scan needs in order to skip a bundle. Most bundles have stopped spreading, and reading
/// them all would be most of a scan's time.
#[derive(Clone, Copy, Debug)]
struct Trigger {
    target: LandmarkId,
    /// `i16::MAX` stands for any age.
    wake_age_s: i16,
    adds_slack: bool,
    destination_byte: u8,
}

#[derive(Debug)]
pub(crate) struct Store {
    bundles: Vec<Bundle>,
    /// One for each of `bundles`.
    triggers: Vec<Trigger>,
    /// Hashed by the id's prefix, which is all that an inventory or a purge gives.
    records: HashTable<(BundleId, Record)>,
    /// The ids of the records that are not `Held`, the oldest first, and when their bundles expire.
    tombstones: VecDeque<(BundleId, Instant)>,
    base_max_bytes: usize,
    max_bytes: usize,
    max_tombstone_count: usize,
    byte_count: usize,
    pub eviction_count: u64,
}

impl Store {
    pub fn new(max_bytes: usize) -> Self {
        let (bundles, triggers, records, tombstones) = Default::default();
        Self {
            bundles,
            triggers,
            records,
            tombstones,
            base_max_bytes: max_bytes,
            max_bytes,
            max_tombstone_count: BASE_TOMBSTONE_COUNT,
            byte_count: 0,
            eviction_count: 0,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.bundles.is_empty()
    }

    /// Whether the store holds any memory.
    pub fn is_allocated(&self) -> bool {
        self.records.capacity() > 0
    }

    pub fn get_record(&self, id: BundleId) -> Option<Record> {
        self.records.find(hash_prefix(id.get_prefix()), |entry| entry.0 == id).map(|entry| entry.1)
    }

    pub fn get_mut(&mut self, id: BundleId) -> Option<&mut Bundle> {
        let Record::Held(index) = self.get_record(id)? else { return None };
        Some(&mut self.bundles[index as usize])
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Bundle> {
        self.bundles.iter_mut()
    }

    /// The bundles for `destination`. It reads few others.
    pub fn iter_destination_mut(
        &mut self,
        destination: Address,
    ) -> impl Iterator<Item = &mut Bundle> {
        let matches =
            self.triggers.iter().zip(&mut self.bundles).filter(move |(trigger, bundle)| {
                trigger.destination_byte == destination.0[0] && bundle.destination == destination
            });
        matches.map(|(_, bundle)| bundle)
    }

    /// The bundle with `Record::Held(index)`.
    pub fn get_held_mut(&mut self, index: u32) -> &mut Bundle {
        &mut self.bundles[index as usize]
    }

    /// The prefix and the record of each bundle that an inventory with `salt` lists in `digests`.
    pub fn find_listed(&self, digests: &DeltaList, salt: u16) -> Vec<(u16, Option<Record>)> {
        let digests = digests.iter().map_while(|(key, sum)| Some((u16::try_from(key).ok()?, sum)));
        // The first pass hardly branches on what it reads, so its cache misses overlap.
        let candidates = Vec::from_iter(digests.map(|(prefix, checksum)| {
            (prefix, checksum, self.records.iter_hash(hash_prefix(prefix)).next().copied())
        }));
        let records = candidates.into_iter().map(|(prefix, checksum, first)| {
            let is_listed = |(id, _): &(BundleId, Record)| {
                id.get_prefix() == prefix && id.compute_checksum(salt) == checksum
            };
            let found = match first {
                Some(entry) if !is_listed(&entry) => {
                    self.iter_prefix(prefix).take(MAX_PREFIX_ID_COUNT).find(is_listed)
                }
                first => first,
            };
            (prefix, found.map(|(_, record)| record))
        });
        records.collect()
    }

    /// The indices of the bundles that may be for one of `neighbors`, or whose wake condition is
    /// met.
    pub fn list_awake(
        &self,
        neighbors: impl Iterator<Item = Address>,
        slack_s: Seconds,
        mut get_age_s: impl FnMut(LandmarkId) -> Seconds,
    ) -> Vec<u32> {
        let mut is_neighbor = [false; 256];
        neighbors.for_each(|neighbor| is_neighbor[usize::from(neighbor.0[0])] = true);
        let awake = (0..).zip(&self.triggers).filter(|(_, trigger)| {
            trigger.wake_age_s == i16::MAX
                || is_neighbor[usize::from(trigger.destination_byte)]
                || get_age_s(trigger.target)
                    <= Seconds::from(trigger.wake_age_s)
                        + slack_s * Seconds::from(trigger.adds_slack)
        });
        awake.map(|(index, _)| index).collect()
    }

    /// Excludes the bundle at `index` from scans until `condition` is met.
    pub fn set_wake_condition(&mut self, index: u32, condition: WakeCondition) {
        let trigger = &mut self.triggers[index as usize];
        trigger.wake_age_s = i16::try_from(condition.max_age_s).unwrap_or(i16::MAX);
        trigger.adds_slack = condition.adds_slack;
    }

    /// Includes the bundle `id` in the next scan, and returns its index.
    pub fn wake_bundle(&mut self, id: BundleId) -> Option<u32> {
        let Record::Held(index) = self.get_record(id)? else { return None };
        self.set_wake_condition(index, WakeCondition::ALWAYS);
        Some(index)
    }

    /// Includes every bundle in the next scan, and clears `closed_bits` in its `offered_bits`.
    pub fn wake_all(&mut self, closed_bits: u64) {
        self.triggers.iter_mut().for_each(|trigger| trigger.wake_age_s = i16::MAX);
        self.bundles.iter_mut().for_each(|bundle| bundle.offered_bits &= !closed_bits);
    }

    /// Multiplies the limits on bytes and on tombstones by `scale`.
    pub fn set_scale(&mut self, scale: f32) {
        self.max_bytes = (self.base_max_bytes as f32 * scale) as usize;
        self.max_tombstone_count = (BASE_TOMBSTONE_COUNT as f32 * scale) as usize;
    }

    /// Stores `bundle`, whose id must have no record, or an evicted one.
    pub fn insert(&mut self, now: Instant, bundle: Bundle) {
        self.byte_count += bundle.get_size_bytes();
        self.set_record(bundle.id, Record::Held(self.bundles.len() as u32));
        self.triggers.push(Trigger {
            target: bundle.target.unwrap_or(LandmarkId(0)),
            wake_age_s: i16::MAX,
            adds_slack: false,
            destination_byte: bundle.destination.0[0],
        });
        self.bundles.push(bundle);
        if self.byte_count > self.max_bytes {
            self.remove_expired(now);
            self.evict_inactive();
        }
    }

    pub fn record_delivery(&mut self, id: BundleId, commitment: Commitment, expires_at: Instant) {
        self.insert_tombstone(id, Record::Delivered(commitment), expires_at);
    }

    /// Ends the bundles that `token` opens. Returns the union of their `offered_bits`, or `None` if
    /// it ended nothing.
    pub fn purge(&mut self, token: PurgeToken) -> Option<u64> {
        let commitment = Commitment::from(token);
        let mut offered_bits = None;
        loop {
            let found =
                self.iter_prefix(get_prefix(commitment)).find(|(_, record)| match *record {
                    Record::Held(index) => self.bundles[index as usize].is_purged_by(commitment),
                    Record::Delivered(other) | Record::Evicted(other) => other == commitment,
                    Record::Purged(_) => false,
                });
            let Some((id, record)) = found else { return offered_bits };
            if let Record::Held(index) = record {
                let bundle = self.remove(index as usize);
                *offered_bits.get_or_insert(0) |= bundle.offered_bits;
                self.insert_tombstone(id, Record::Purged(token), bundle.expires_at);
            } else {
                offered_bits = Some(u64::MAX);
                self.set_record(id, Record::Purged(token));
            }
        }
    }

    /// Drops the bundles and the tombstones that have expired, and frees the memory of a past peak.
    pub fn remove_expired(&mut self, now: Instant) {
        self.remove_matching(|bundle| bundle.expires_at <= now);
        while let Some((id, _)) = self.tombstones.pop_front_if(|it| it.1 + TOMBSTONE_MARGIN <= now)
        {
            self.remove_tombstone(id);
        }
        if self.bundles.capacity() > 4 * self.bundles.len() {
            self.bundles.shrink_to(2 * self.bundles.len());
            self.triggers.shrink_to(2 * self.triggers.len());
        }
        if self.records.capacity() > 4 * self.records.len() {
            let hash_entry = |entry: &(BundleId, Record)| hash_prefix(entry.0.get_prefix());
            self.records.shrink_to(2 * self.records.len(), hash_entry);
            self.tombstones.shrink_to(2 * self.tombstones.len());
        }
    }

    /// Frees an eighth of the store, so that a full store is not searched at every insertion. The
    /// bundles that began here go last, and otherwise those that have not spread for longest go first.
    fn evict_inactive(&mut self) {
        let get_rank = |bundle: &Bundle| {
            (
                bundle.is_origin && bundle.excess_level == 0,
                bundle.active_at - EXCESS_PENALTY_S * Seconds::from(bundle.excess_level),
                bundle.created_at,
                bundle.id,
            )
        };
        let mut ranked: Vec<_> =
            self.bundles.iter().map(|bundle| (get_rank(bundle), bundle.get_size_bytes())).collect();
        ranked.sort_unstable();
        let mut excess_bytes = self.byte_count.saturating_sub(self.max_bytes * 7 / 8);
        let victims = ranked.iter().take_while(|(_, size_bytes)| {
            let is_needed = excess_bytes > 0;
            excess_bytes = excess_bytes.saturating_sub(*size_bytes);
            is_needed
        });
        let Some((last_index, &(last_rank, _))) = victims.enumerate().last() else { return };
        self.eviction_count += last_index as u64 + 1;
        for bundle in self.remove_matching(|bundle| get_rank(bundle) <= last_rank) {
            if let Some(commitment) = bundle.packet.commitment {
                self.insert_tombstone(bundle.id, Record::Evicted(commitment), bundle.expires_at);
            }
        }
    }

    fn remove_matching(&mut self, is_match: impl Fn(&Bundle) -> bool) -> Vec<Bundle> {
        let mut removed = Vec::new();
        for index in (0..self.bundles.len()).rev() {
            if is_match(&self.bundles[index]) {
                removed.push(self.remove(index));
            }
        }
        removed
    }

    fn remove(&mut self, index: usize) -> Bundle {
        let bundle = self.bundles.swap_remove(index);
        self.triggers.swap_remove(index);
        self.byte_count -= bundle.get_size_bytes();
        self.remove_record(bundle.id);
        if let Some(moved) = self.bundles.get(index) {
            self.set_record(moved.id, Record::Held(index as u32));
        }
        bundle
    }

    fn insert_tombstone(&mut self, id: BundleId, record: Record, expires_at: Instant) {
        if self.set_record(id, record) {
            self.tombstones.push_back((id, expires_at));
        }
        if self.tombstones.len() > self.max_tombstone_count
            && let Some((oldest, _)) = self.tombstones.pop_front()
        {
            self.remove_tombstone(oldest);
        }
    }

    /// An evicted bundle `id` may be held again, and then keeps its record.
    fn remove_tombstone(&mut self, id: BundleId) {
        if !matches!(self.get_record(id), Some(Record::Held(_))) {
            self.remove_record(id);
        }
    }

    /// Returns whether `id` had no record.
    fn set_record(&mut self, id: BundleId, record: Record) -> bool {
        let hash = hash_prefix(id.get_prefix());
        let old = self.records.find_mut(hash, |entry| entry.0 == id);
        let is_new = old.map(|entry| entry.1 = record).is_none();
        if is_new {
            self.records
                .insert_unique(hash, (id, record), |entry| hash_prefix(entry.0.get_prefix()));
        }
        is_new
    }

    fn remove_record(&mut self, id: BundleId) {
        if let Ok(entry) =
            self.records.find_entry(hash_prefix(id.get_prefix()), |entry| entry.0 == id)
        {
            entry.remove();
        }
    }

    fn iter_prefix(&self, prefix: u16) -> impl Iterator<Item = (BundleId, Record)> {
        let records = self.records.iter_hash(hash_prefix(prefix)).copied();
        records.filter(move |(id, _)| id.get_prefix() == prefix)
    }
}

/// A prefix is uniform already. The table reads the lowest and the highest bits of its hash.
fn hash_prefix(prefix: u16) -> u64 {
    u64::from(prefix) << 48 | u64::from(prefix)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Priority;
    use crate::wire::packet::{Endpoint, Packet};

    #[test]
    fn purged_bundles_leave_no_memory_once_their_copies_have_expired() {
        let (mut store, address) = (Store::new(1 << 20), Address([1; 6]));
        let (end, expires_at) = (Endpoint::new(address, None), Instant(3_600_000_000));
        for index in 0..1000u64 {
            let token = PurgeToken(index.to_le_bytes());
            let packet = Packet::new(Priority::Lock, end, end, expires_at, vec![0; 100]);
            let packet = Packet { commitment: Some(token.into()), ..packet };
            let id = BundleId::from_packet(&packet).unwrap();
            store.insert(Instant(0), Bundle::new(Instant(0), id, address, packet));
        }
        assert!((0..1000u64).all(|index| store.purge(PurgeToken(index.to_le_bytes())).is_some()));
        store.remove_expired(expires_at);
        assert_eq!((store.records.len(), store.bundles.capacity()), (1000, 0));
        store.remove_expired(expires_at + TOMBSTONE_MARGIN);
        assert!(!store.is_allocated() && store.tombstones.capacity() == 0);
    }

    #[test]
    fn excess_bundle_outlasts_only_a_long_inactive_one() {
        for (inactive_time_s, expected_ids) in [(200, [0, 2]), (400, [1, 2])] {
            let mut store = Store::new(30_000);
            for (id, time_s) in [(0, 0), (1, inactive_time_s), (2, inactive_time_s)] {
                let (now, address) = (Instant(time_s * 1_000_000), Address([1; 6]));
                let (end, payload) = (Endpoint::new(address, None), vec![0; 10_000]);
                let packet = Packet::new(Priority::Lock, end, end, Instant(u64::MAX), payload);
                let mut bundle = Bundle::new(now, BundleId(id), address, packet);
                bundle.excess_level = if id == 1 { 2 } else { 0 };
                store.insert(now, bundle);
            }
            let held_ids = (0..3).filter(|id| store.get_record(BundleId(*id)).is_some());
            assert_eq!(Vec::from_iter(held_ids), expected_ids);
        }
    }
}
