//! Turns the waiting locks and resolutions of a channel end into its next list.

use std::sync::Arc;

use meshpay_base::Instant;

use super::{Channel, Resolution};
use crate::amount::Amount;
use crate::lock::{Lock, ReleaseCause};
use crate::state::{BootNonce, Operation, OperationList};

impl Channel {
    /// Moves the waiting operations, except those on funding locks, into a list that is valid on the
    /// committed state once `dropped_count` settled locks are dropped before it.
    pub fn take_list(
        &mut self,
        now: Instant,
        dropped_count: usize,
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
        let locks = self.take_addable_locks(now, dropped_count, slot_count);
        list.extend(locks.into_iter().map(Operation::Add));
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

    /// Removes the queued locks that have expired or that the channel can no longer add.
    pub fn take_unviable_locks(&mut self, now: Instant) -> Vec<(Arc<Lock>, ReleaseCause)> {
        if self.queued_locks.is_empty() {
            return Vec::new();
        }
        let mut filter = self.create_queue_filter(now, self.get_queue_budget());
        let (mut removed, can_add_locks) = (Vec::new(), self.can_add_locks());
        self.queued_locks.retain(|queued| {
            let result = match filter(queued.lock.amount, queued.expires_at) {
                Err(ReleaseCause::Unreachable) if queued.lacks_slot && can_add_locks => {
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

/// Whether a sender that holds `held` units may not take `requested` of the `free` ones. It gets
/// three quarters of what the others leave, and more only as a single lock.
pub fn exceeds_share(held: u64, requested: u64, free: u64) -> bool {
    held > 0 && 4 * (held + requested) > 3 * (held + free)
}
