//! The replicas that a node holds, and those that it knows to be obsolete.

use std::collections::VecDeque;

use hashbrown::HashTable;
use meshpay_base::Instant;

use super::replica::{Replica, ReplicaId, get_prefix};
use crate::PurgeToken;
use crate::wire::replication::Commitment;

const MAX_TOMBSTONE_COUNT: usize = 6144;
/// Honest ids rarely share a prefix. Beyond this many, a checksum no longer shows that one is known.
const MAX_PREFIX_ID_COUNT: usize = 8;

/// What a store knows of a replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Record {
    /// It is at this index of the replicas.
    Held(u32),
    /// It was delivered to this node, which has not given its token.
    Delivered(Commitment),
    Purged(PurgeToken),
}

#[derive(Debug)]
pub(crate) struct Store {
    replicas: Vec<Replica>,
    /// Hashed by the id's prefix, which is all that an inventory or a purge gives.
    records: HashTable<(ReplicaId, Record)>,
    /// The ids of the records that are not `Held`, the oldest first.
    tombstones: VecDeque<ReplicaId>,
    max_bytes: usize,
    byte_count: usize,
    pub eviction_count: u64,
}

impl Store {
    pub fn new(max_bytes: usize) -> Self {
        let (replicas, records, tombstones) = Default::default();
        Self { replicas, records, tombstones, max_bytes, byte_count: 0, eviction_count: 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.replicas.is_empty()
    }

    pub fn get_record(&self, id: ReplicaId) -> Option<Record> {
        self.records.find(hash_prefix(id.get_prefix()), |entry| entry.0 == id).map(|entry| entry.1)
    }

    pub fn get_mut(&mut self, id: ReplicaId) -> Option<&mut Replica> {
        let Record::Held(index) = self.get_record(id)? else { return None };
        Some(&mut self.replicas[index as usize])
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Replica> {
        self.replicas.iter_mut()
    }

    /// The replica with `Record::Held(index)`.
    pub fn get_held_mut(&mut self, index: u32) -> &mut Replica {
        &mut self.replicas[index as usize]
    }

    /// The record of the replica that an inventory with `salt` lists as `prefix` and `checksum`.
    pub fn find_listed(&self, prefix: u16, checksum: u8, salt: u16) -> Option<Record> {
        let mut candidates = self.iter_prefix(prefix).take(MAX_PREFIX_ID_COUNT);
        candidates.find(|(id, _)| id.compute_checksum(salt) == checksum).map(|(_, record)| record)
    }

    /// Stores `replica`, whose id must have no record.
    pub fn insert(&mut self, now: Instant, replica: Replica) {
        self.byte_count += replica.get_size_bytes();
        self.set_record(replica.id, Record::Held(self.replicas.len() as u32));
        self.replicas.push(replica);
        if self.byte_count > self.max_bytes {
            self.remove_expired(now);
            self.evict_inactive();
        }
    }

    pub fn record_delivery(&mut self, id: ReplicaId, commitment: Commitment) {
        self.insert_tombstone(id, Record::Delivered(commitment));
    }

    /// Ends the replicas that `token` opens. Returns the union of their `offered_bits`, or `None` if
    /// it ended nothing.
    pub fn purge(&mut self, token: PurgeToken) -> Option<u64> {
        let commitment = Commitment::from(token);
        let mut offered_bits = None;
        loop {
            let found =
                self.iter_prefix(get_prefix(commitment)).find(|(_, record)| match *record {
                    Record::Held(index) => self.replicas[index as usize].is_purged_by(commitment),
                    Record::Delivered(other) => other == commitment,
                    Record::Purged(_) => false,
                });
            let Some((id, record)) = found else { return offered_bits };
            *offered_bits.get_or_insert(0) |= match record {
                Record::Held(index) => self.remove(index as usize).offered_bits,
                _ => u64::MAX,
            };
            self.insert_tombstone(id, Record::Purged(token));
        }
    }

    pub fn remove_expired(&mut self, now: Instant) {
        self.remove_matching(|replica| replica.expires_at <= now);
    }

    /// Frees an eighth of the store, so that a full store is not searched at every insertion. The
    /// replicas that began here go last, and otherwise those that have not spread for longest go first.
    fn evict_inactive(&mut self) {
        let get_rank = |replica: &Replica| {
            (replica.is_origin, replica.active_at, replica.created_at, replica.id)
        };
        let mut ranked: Vec<_> = self
            .replicas
            .iter()
            .map(|replica| (get_rank(replica), replica.get_size_bytes()))
            .collect();
        ranked.sort_unstable();
        let mut excess_bytes = self.byte_count.saturating_sub(self.max_bytes * 7 / 8);
        let victims = ranked.iter().take_while(|(_, size_bytes)| {
            let is_needed = excess_bytes > 0;
            excess_bytes = excess_bytes.saturating_sub(*size_bytes);
            is_needed
        });
        let Some((last_index, &(last_rank, _))) = victims.enumerate().last() else { return };
        self.eviction_count += last_index as u64 + 1;
        self.remove_matching(|replica| get_rank(replica) <= last_rank);
    }

    fn remove_matching(&mut self, is_match: impl Fn(&Replica) -> bool) {
        for index in (0..self.replicas.len()).rev() {
            if is_match(&self.replicas[index]) {
                self.remove(index);
            }
        }
        if self.replicas.capacity() > 4 * self.replicas.len() {
            self.replicas.shrink_to(2 * self.replicas.len());
        }
    }

    fn remove(&mut self, index: usize) -> Replica {
        let replica = self.replicas.swap_remove(index);
        self.byte_count -= replica.get_size_bytes();
        self.remove_record(replica.id);
        if let Some(moved) = self.replicas.get(index) {
            self.set_record(moved.id, Record::Held(index as u32));
        }
        replica
    }

    fn insert_tombstone(&mut self, id: ReplicaId, record: Record) {
        if self.set_record(id, record) {
            self.tombstones.push_back(id);
        }
        if self.tombstones.len() > MAX_TOMBSTONE_COUNT
            && let Some(oldest) = self.tombstones.pop_front()
        {
            self.remove_record(oldest);
        }
    }

    /// Returns whether `id` had no record.
    fn set_record(&mut self, id: ReplicaId, record: Record) -> bool {
        let hash = hash_prefix(id.get_prefix());
        let old = self.records.find_mut(hash, |entry| entry.0 == id);
        let is_new = old.map(|entry| entry.1 = record).is_none();
        if is_new {
            self.records
                .insert_unique(hash, (id, record), |entry| hash_prefix(entry.0.get_prefix()));
        }
        is_new
    }

    fn remove_record(&mut self, id: ReplicaId) {
        if let Ok(entry) =
            self.records.find_entry(hash_prefix(id.get_prefix()), |entry| entry.0 == id)
        {
            entry.remove();
        }
    }

    fn iter_prefix(&self, prefix: u16) -> impl Iterator<Item = (ReplicaId, Record)> {
        let records = self.records.iter_hash(hash_prefix(prefix)).copied();
        records.filter(move |(id, _)| id.get_prefix() == prefix)
    }
}

/// A prefix is uniform already. The table reads the lowest and the highest bits of its hash.
fn hash_prefix(prefix: u16) -> u64 {
    u64::from(prefix) << 48 | u64::from(prefix)
}
