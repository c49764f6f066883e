//! Indices over the funding locks of all channels. They follow the differences between two
//! versions of a set, so no update scans one.

use std::collections::{BTreeMap, BTreeSet};

use meshpay_base::Address;

use crate::amount::Amount;
use crate::channel::Channel;
use crate::funding::{FundingEntry, FundingId, FundingSet};
use crate::keys::NodeKey;
use crate::lock::{ChannelId, LockReference};
use crate::reservation::ReservationId;
use crate::route::RoutedLock;
use crate::state::Side;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(in crate::engine) struct FundingIndex {
    /// The sets that the indices describe, if they are not empty.
    sets: BTreeMap<(ChannelId, Side), FundingSet>,
    /// Every entry, with its offerer.
    by_id: BTreeMap<FundingId, BTreeSet<(LockReference, Side)>>,
    /// The open incoming locks that name a next hop.
    by_next_hop: BTreeMap<Address, BTreeSet<LockReference>>,
    /// What the open locks of each offerer and funder hold.
    locked_cents: BTreeMap<(ChannelId, Side, NodeKey), u64>,
    /// The number of outgoing entries, by their channel and that of their incoming lock.
    forwarded_counts: BTreeMap<(ChannelId, ChannelId), u64>,
    /// What those entries hold.
    forwarded_cents: BTreeMap<(ChannelId, ChannelId), u64>,
}

impl FundingIndex {
    /// Takes over what has changed in `channel`.
    pub fn update(&mut self, channel: &Channel) {
        for offerer in Side::BOTH {
            let new_set = channel.get_funding_set(offerer);
            let old_set = if new_set.is_empty() {
                self.sets.remove(&(channel.id, offerer))
            } else {
                self.sets.insert((channel.id, offerer), new_set.clone())
            };
            for change in old_set.unwrap_or_default().list_changes(new_set) {
                for (entry, is_present) in [(change.old, false), (change.new, true)] {
                    if let Some(entry) = entry {
                        self.set_presence(channel, offerer, change.index, entry, is_present);
                    }
                }
            }
        }
    }

    fn set_presence(
        &mut self,
        channel: &Channel,
        offerer: Side,
        index: u64,
        entry: &FundingEntry,
        is_present: bool,
    ) {
        let (location, lock) = (LockReference { channel: channel.id, index }, &entry.lock);
        set_member(&mut self.by_id, lock.condition.id, (location, offerer), is_present);
        let funder_key = (channel.id, offerer, lock.condition.funder);
        add_to_sum(&mut self.locked_cents, funder_key, entry.get_locked_amount().0, is_present);
        if offerer == channel.copy.side {
            if let Some(source) = lock.get_reference(&channel.identity) {
                add_to_sum(&mut self.forwarded_counts, (channel.id, source.channel), 1, is_present);
                add_to_sum(
                    &mut self.forwarded_cents,
                    (channel.id, source.channel),
                    entry.get_locked_amount().0,
                    is_present,
                );
            }
        } else if let Some(hop) = lock.get_next_hop(&channel.identity).filter(|_| !entry.is_ended) {
            set_member(&mut self.by_next_hop, hop.node, location, is_present);
        }
    }

    pub fn iter_by_id(&self, id: FundingId) -> impl Iterator<Item = (LockReference, Side)> {
        self.by_id.get(&id).into_iter().flatten().copied()
    }

    /// The entries of all routes that were tried for the reservation `id`.
    pub fn iter_by_reservation(
        &self,
        id: ReservationId,
    ) -> impl Iterator<Item = (LockReference, Side)> {
        let ids = id.to_funding_ids();
        self.by_id.range(ids).flat_map(|(_, entries)| entries).copied()
    }

    pub fn iter_by_next_hop(&self, peer: Address) -> impl Iterator<Item = LockReference> {
        self.by_next_hop.get(&peer).into_iter().flatten().copied()
    }

    pub fn get_locked_amount(&self, channel: ChannelId, offerer: Side, funder: NodeKey) -> Amount {
        Amount(self.locked_cents.get(&(channel, offerer, funder)).copied().unwrap_or(0))
    }

    pub fn get_forwarded_amount(&self, channel: ChannelId, source: ChannelId) -> Amount {
        Amount(self.forwarded_cents.get(&(channel, source)).copied().unwrap_or(0))
    }

    pub fn get_forwarded_count(&self, channel: ChannelId, source: ChannelId) -> u64 {
        self.forwarded_counts.get(&(channel, source)).copied().unwrap_or(0)
    }
}

fn set_member<K: Ord + Copy, V: Ord>(
    sets: &mut BTreeMap<K, BTreeSet<V>>,
    key: K,
    member: V,
    is_present: bool,
) {
    let set = sets.entry(key).or_default();
    if is_present {
        set.insert(member);
    } else if set.remove(&member) && set.is_empty() {
        sets.remove(&key);
    }
}

/// Adds `term` to the sum at `key`, or subtracts it if not `is_present`. A zero sum has no entry.
fn add_to_sum<K: Ord + Copy>(sums: &mut BTreeMap<K, u64>, key: K, term: u64, is_present: bool) {
    let sum = sums.entry(key).or_default();
    *sum = if is_present { *sum + term } else { *sum - term };
    if *sum == 0 {
        sums.remove(&key);
    }
}
