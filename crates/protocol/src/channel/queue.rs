//! Turns the waiting locks and resolutions of a channel end into its next list.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use meshpay_base::Instant;

use super::{Channel, Resolution};
use crate::amount::Amount;
use crate::limits::MAX_LOCK_COUNT;
use crate::lock::{ChannelId, Lock, ReleaseCause};
use crate::route::RoutedLock;
use crate::state::{BootNonce, Operation, OperationList};

impl Channel {
    /// Moves the waiting operations, except those on funding locks, into a list that is valid on the
    /// committed state once the settled locks in `droppable` are dropped before it.
    pub fn take_list(
        &mut self,
        droppable: &BTreeSet<u64>,
        slot_count: usize,
        nonce: BootNonce,
    ) -> OperationList {
        let mut list = Vec::new();
        for (index, (condition, resolution)) in std::mem::take(&mut self.resolutions) {
            if self
                .peer_state()
                .get_open_lock(index)
                .is_some_and(|lock| lock.condition == condition)
            {
                list.push(match resolution {
                    Resolution::Settle(proof) => Operation::Settle { index, proof },
                    Resolution::Release(reason) => Operation::Release { index, reason },
                });
            }
        }
        list.extend(self.take_addable_locks(droppable, slot_count).into_iter().map(Operation::Add));
        if std::mem::take(&mut self.repeats_fence)
            || self.needs_fence && self.own_state().fence != Some(nonce)
        {
            list.push(Operation::Fence(nonce));
        }
        if self.is_closing() && !self.own_state().is_closing {
            list.push(Operation::Close);
        }
        list
    }

    /// Removes the queued locks that get a slot. A settled lock keeps its slot until it is in
    /// `droppable` (C4), and the locks from one incoming channel get only a share of the slots.
    fn take_addable_locks(
        &mut self,
        droppable: &BTreeSet<u64>,
        slot_count: usize,
    ) -> Vec<Arc<Lock>> {
        if self.queued_locks.is_empty() {
            return Vec::new();
        }
        let locks = &self.own_state().locks;
        let used_count = locks.len() - droppable.len();
        let mut free_count = slot_count.min(MAX_LOCK_COUNT).saturating_sub(used_count) as u64;
        let mut held_counts = BTreeMap::<Option<ChannelId>, u64>::new();
        for (_, entry) in locks.iter().filter(|(index, _)| !droppable.contains(index)) {
            *held_counts.entry(entry.lock.get_source(&self.identity)).or_default() += 1;
        }
        let addable = self.queued_locks.extract_if(.., |queued| {
            let source = queued.lock.get_source(&self.identity);
            let held_count = held_counts.entry(source).or_default();
            let has_slot =
                free_count > 0 && (source.is_none() || !exceeds_share(*held_count, 1, free_count));
            if has_slot {
                (*held_count, free_count) = (*held_count + 1, free_count - 1);
            }
            has_slot
        });
        let addable: Vec<_> = addable.collect();
        let deadlines = addable.iter().map(|queued| (queued.lock.condition.hash, queued.deadline));
        self.signed_deadlines.extend(deadlines);
        addable.into_iter().map(|queued| queued.lock).collect()
    }

    /// Removes the queued locks that have expired or that the channel can no longer add.
    pub fn take_unviable_locks(&mut self, now: Instant) -> Vec<(Arc<Lock>, ReleaseCause)> {
        if self.queued_locks.is_empty() {
            return Vec::new();
        }
        let mut filter = self.create_queue_filter(now, self.get_signed_balance());
        let mut removed = Vec::new();
        self.queued_locks.retain(|queued| {
            let result = filter(queued.lock.amount, queued.expires_at);
            result.map_err(|cause| removed.push((queued.lock.clone(), cause))).is_ok()
        });
        removed
    }

    /// A function that admits queued locks, by amount and expiry, while `spendable` covers them.
    pub(super) fn create_queue_filter(
        &self,
        now: Instant,
        mut spendable: Amount,
    ) -> impl FnMut(Amount, Instant) -> Result<(), ReleaseCause> + use<> {
        let accepts_locks = self.accepts_locks();
        move |amount, expires_at| {
            if !accepts_locks {
                return Err(ReleaseCause::UnknownPeer);
            } else if expires_at <= now {
                return Err(ReleaseCause::Unreachable);
            }
            spendable = spendable.checked_sub(amount).ok_or(ReleaseCause::NoLiquidity)?;
            Ok(())
        }
    }
}

/// Whether a sender that holds `held` units may not take `requested` of the `free` ones. It gets
/// three quarters of what the others leave, and more only as a single lock.
pub fn exceeds_share(held: u64, requested: u64, free: u64) -> bool {
    held > 0 && 4 * (held + requested) > 3 * (held + free)
}
