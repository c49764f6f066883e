//! Turns the waiting locks and resolutions of a channel end into its next list.

use std::collections::BTreeSet;
use std::sync::Arc;

use meshpay_base::Instant;

use super::{Channel, Resolution};
use crate::amount::Amount;
use crate::limits::MAX_LOCK_COUNT;
use crate::lock::{Lock, ReleaseCause};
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
        // The adds may spend the refill. After the close flag there are none, and the ledger pays it back (D4).
        let mut list =
            Vec::from_iter(self.find_endorsed_refill().filter(|_| !self.own_state().is_closing));
        for ((index, condition), resolution) in std::mem::take(&mut self.resolutions) {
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
        if self.is_closing() && !self.own_state().is_closing && !self.is_hub_end() {
            list.push(Operation::Close);
        }
        list
    }

    /// Removes the queued locks that get a slot. A settled lock stays in the state until it is in
    /// `droppable` (C4), which needs its payer's return, so it counts only against [`MAX_LOCK_COUNT`].
    fn take_addable_locks(
        &mut self,
        droppable: &BTreeSet<u64>,
        slot_count: usize,
    ) -> Vec<Arc<Lock>> {
        if self.queued_locks.is_empty() {
            return Vec::new();
        }
        let locks = &self.own_state().locks;
        let mut open_count = locks.values().filter(|entry| entry.proof.is_none()).count();
        let settled_count = locks.len() - open_count - droppable.len();
        let addable = self.queued_locks.extract_if(.., |queued| {
            queued.lacks_slot = !has_slot(queued.slot_rank, open_count, slot_count)
                || !has_slot(queued.slot_rank, open_count + settled_count, MAX_LOCK_COUNT);
            open_count += usize::from(!queued.lacks_slot);
            !queued.lacks_slot
        });
        let addable: Vec<_> = addable.collect();
        self.signed_hints.extend(addable.iter().map(|it| (it.lock.to_salted_id(), it.lock_hints)));
        addable.into_iter().map(|queued| queued.lock).collect()
    }

    /// Removes the queued locks that have expired or that the channel can no longer add.
    pub fn take_unviable_locks(&mut self, now: Instant) -> Vec<(Arc<Lock>, ReleaseCause)> {
        if self.queued_locks.is_empty() {
            return Vec::new();
        }
        let mut filter = self.create_queue_filter(now, self.get_queue_budget());
        let (mut removed, can_propose) = (Vec::new(), self.can_propose());
        self.queued_locks.retain(|queued| {
            let result = match filter(queued.lock.amount, queued.expires_at) {
                Err(ReleaseCause::Unreachable) if queued.lacks_slot && can_propose => {
                    Err(ReleaseCause::TooManyLocks)
                }
                result => result,
            };
            result.map_err(|cause| removed.push((queued.lock.clone(), cause))).is_ok()
        });
        removed
    }

    /// Whether operations wait for a list, and the channel can still add each queued lock.
    pub fn is_queue_viable(&self, now: Instant) -> bool {
        let mut filter = self.create_queue_filter(now, self.get_queue_budget());
        self.accepts_locks()
            && !(self.queued_locks.is_empty() && self.resolutions.is_empty())
            && self.queued_locks.iter().all(|it| filter(it.lock.amount, it.expires_at).is_ok())
    }

    /// Returns the amount that the queued ordinary locks may take in total.
    fn get_queue_budget(&self) -> Amount {
        self.get_signed_balance().saturating_sub(self.get_withheld_refill())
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

/// Whether a lock of `rank` gets one of `slot_count` slots, of which `used_count` are taken. The last
/// quarter is for low ranks, and one payer's locks get at most half of it.
pub(crate) fn has_slot(rank: u8, used_count: usize, slot_count: usize) -> bool {
    let free_count = slot_count.saturating_sub(used_count);
    free_count > (slot_count / 4).min(2 * usize::from(rank))
}

/// Whether a sender that holds `held` units may not take `requested` of the `free` ones. It gets
/// three quarters of what the others leave, and more only as a single lock.
pub fn exceeds_share(held: u64, requested: u64, free: u64) -> bool {
    held > 0 && 4 * (held + requested) > 3 * (held + free)
}
