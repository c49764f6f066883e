//! Divides a channel's lock slots between interactive and long payments (C6).
//!
//! A lock toward an absent node stays open until that node returns, even after its deadline. So it must neither
//! compete with a counter payment, nor fill the state.

use std::sync::Arc;
use std::time::Duration;

use meshpay_base::{Instant, MAX_INTERACTIVE_TIMEOUT};

use super::{Channel, QueuedLock};
use crate::limits::{MAX_HUB_LOCK_COUNT, MAX_LOCK_COUNT};
use crate::lock::Lock;
use crate::route::RoutedLock;

/// Each class has its own slots, queue limit and ranks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum LockClass {
    /// At most [`MAX_INTERACTIVE_TIMEOUT`] was left when the lock was queued.
    Interactive,
    /// Relays may sign it toward an absent node.
    Long,
}

impl LockClass {
    pub fn from_time_left(time_left: Duration) -> Self {
        if time_left <= MAX_INTERACTIVE_TIMEOUT { Self::Interactive } else { Self::Long }
    }
}

/// The slot of an open lock that this boot has signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Slot {
    class: LockClass,
    /// The payer's deadline. From then on, the lock counts only against the size of the state.
    expires_at: Instant,
}

impl Channel {
    /// Removes the queued locks that get one of the `slot_count` slots of their class, and fit into the state.
    /// A settled lock stays in the state until it is among the `dropped_count` that the same list drops (C4).
    pub(super) fn take_addable_locks(
        &mut self,
        now: Instant,
        dropped_count: usize,
        slot_count: usize,
    ) -> Vec<Arc<Lock>> {
        let own = &self.copy.state.sides[self.copy.side];
        self.slots.retain(|index, _| own.get_open_lock(*index).is_some());
        if self.queued_locks.is_empty() || !self.can_add_locks() {
            return Vec::new();
        }
        let (mut lock_count, first_index) = (own.locks.len() - dropped_count, own.next_lock_index);
        let classes = [LockClass::Interactive, LockClass::Long];
        let max_counts = classes.map(|class| self.get_max_lock_count(class));
        let mut used_counts = classes.map(|class| {
            self.slots.values().filter(|it| it.class == class && now < it.expires_at).count()
        });
        let addable = self.queued_locks.extract_if(.., |queued| {
            let class_index = queued.class as usize;
            let is_addable = has_slot(queued.slot_rank, used_counts[class_index], slot_count)
                && has_slot(queued.slot_rank, lock_count, max_counts[class_index]);
            used_counts[class_index] += usize::from(is_addable);
            lock_count += usize::from(is_addable);
            queued.lacks_slot = !is_addable;
            is_addable
        });
        let mut locks = Vec::new();
        for (index, QueuedLock { lock, lock_hints, class, .. }) in (first_index..).zip(addable) {
            self.signed_hints.insert(lock.to_salted_id(), lock_hints);
            self.slots.insert(index, Slot { class, expires_at: lock_hints.deadline });
            locks.push(lock);
        }
        locks
    }

    /// Returns how many outgoing locks the state may hold once a lock of `class` is added.
    fn get_max_lock_count(&self, class: LockClass) -> usize {
        let capacity = if self.get_hub().is_some() { MAX_HUB_LOCK_COUNT } else { MAX_LOCK_COUNT };
        match class {
            LockClass::Interactive => capacity,
            LockClass::Long => capacity - capacity / 4,
        }
    }

    /// Counts the further locks of `class` that fit into the state, behind the signed locks and the queued ones of `class`.
    pub fn count_free_slots(&self, class: LockClass) -> usize {
        let overtaken_count = self.queued_locks.len() - self.count_queued_locks(class);
        let used_count = self.iter_unresolved_locks().count() - overtaken_count;
        self.get_max_lock_count(class).saturating_sub(used_count)
    }

    pub fn count_queued_locks(&self, class: LockClass) -> usize {
        self.queued_locks.iter().filter(|queued| queued.class == class).count()
    }

    /// Counts this node's own unresolved locks of `class` that this boot has queued or signed.
    pub fn count_own_locks(&self, class: LockClass) -> usize {
        let signed = self.own_state().iter_open_locks().chain(self.copy.iter_pending_adds());
        let signed =
            signed.filter(|(index, _)| self.slots.get(index).is_some_and(|it| it.class == class));
        let queued = self.queued_locks.iter().filter(|queued| queued.class == class);
        let locks = signed.map(|(_, lock)| lock).chain(queued.map(|queued| &queued.lock));
        locks.filter(|lock| lock.is_own(&self.identity)).count()
    }

    /// Returns the first time after `now` at which an open lock leaves its slot.
    pub fn find_next_slot_expiry(&self, now: Instant) -> Option<Instant> {
        self.slots.values().map(|slot| slot.expires_at).filter(|it| now < *it).min()
    }
}

/// Whether a lock of `rank` gets one of `slot_count` slots, of which `used_count` are taken. The last
/// quarter is for low ranks, and one payer's locks get at most half of it.
pub(crate) fn has_slot(rank: u8, used_count: usize, slot_count: usize) -> bool {
    let free_count = slot_count.saturating_sub(used_count);
    free_count > (slot_count / 4).min(2 * usize::from(rank))
}
