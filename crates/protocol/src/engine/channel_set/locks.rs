//! Queues new locks and resolutions.

use std::sync::Arc;

use meshpay_base::{Instant, NodeKind};

use super::ChannelSet;
use crate::channel::{
    Channel, LockClass, LockHints, QueuedLock, Resolution, exceeds_share, has_slot,
};
use crate::engine::{Context, LockOffer};
use crate::limits::{MAX_QUEUED_LOCK_COUNT, MIN_LIMITED_RANK};
use crate::lock::{AttemptId, ChannelId, Lock, LockReference, ReleaseCause};
use crate::route::RoutedLock;

impl ChannelSet {
    /// Queues `lock` for the next list on channel `id`. It stays unsigned until
    /// `max_expiry` at most.
    pub fn offer_lock(
        &mut self,
        context: Context<'_>,
        kind: NodeKind,
        id: ChannelId,
        lock: Arc<Lock>,
        (mut lock_hints, max_expiry): (LockHints, Instant),
    ) -> Result<(), ReleaseCause> {
        let channel = self.get(id).filter(|channel| channel.accepts_locks());
        let channel = channel.ok_or(ReleaseCause::UnknownPeer)?;
        let now = context.now;
        let time_left = lock_hints.deadline - now.monotonic;
        let class = LockClass::from_time_left(time_left);
        check_capacity(channel, kind, &lock, class, lock_hints.rank)?;
        let is_own = lock.is_own(&channel.identity);
        if is_own {
            lock_hints.rank = u8::try_from(channel.count_own_locks(class)).unwrap_or(u8::MAX);
        }
        let offer = LockOffer {
            peer: channel.peer_address,
            hub_channel: channel.get_hub().map(|_| id),
            hash: lock.condition.hash,
            amount: lock.amount,
            is_own,
            time_left,
            is_resumed: channel.is_resumed,
            pending_duration: now.monotonic - channel.pending_since.unwrap_or(now.monotonic),
        };
        self.lock_offers.push(offer);
        let wait = context.admission.admit(&offer)?;
        let expires_at = max_expiry.min(now.monotonic + wait);
        let slot_rank = if is_own { 0 } else { lock_hints.rank };
        let queued =
            QueuedLock { lock, expires_at, lock_hints, class, slot_rank, lacks_slot: false };
        self.touch(id).queued_locks.push(queued);
        Ok(())
    }

    /// Releases the incoming `lock` at `reference` for a cause that this node found.
    pub fn release_lock(&mut self, reference: LockReference, lock: &Lock, cause: ReleaseCause) {
        let reason = lock.as_reports().create_report(&self[reference.channel].identity, cause);
        self.resolve_lock(reference, lock, Resolution::Release(reason));
    }

    /// Queues the resolution of the incoming lock at `reference`, which has the condition of
    /// `lock`. The channel may be unknown or old: its resume derives the resolution again.
    pub fn resolve_lock(&mut self, reference: LockReference, lock: &Lock, resolution: Resolution) {
        if let Resolution::Settle(proof) = &resolution {
            assert_eq!(proof.secret.to_hash(), lock.condition.hash, "a proof is that of its lock");
        }
        if self.get(reference.channel).is_none() {
            return;
        }
        let channel = self.touch(reference.channel);
        channel.resolutions.entry((reference.index, lock.condition)).or_insert(resolution);
        self.has_ledger_work |= channel.is_frozen();
    }

    /// Forgets the resolution that is queued for the incoming lock at `reference`.
    pub fn withdraw_resolution(&mut self, reference: LockReference) {
        let channel = self.touch(reference.channel);
        channel.resolutions.retain(|(index, _), _| *index != reference.index);
        channel.refundable_locks.retain(|(index, _)| *index != reference.index);
    }

    /// Whether channel `id` may show a lock as open that was resolved long ago.
    pub fn is_old_copy(&self, id: ChannelId) -> bool {
        let channel = &self[id];
        !channel.is_resumed && !channel.is_closed()
    }

    /// Withdraws this node's own lock of `attempt` from channel `id`, unless it is signed.
    /// Returns whether the lock was still queued.
    pub fn cancel_own_lock(&mut self, id: ChannelId, attempt: AttemptId) -> bool {
        if self.get(id).is_none() {
            return false;
        }
        let Channel { identity, queued_locks, .. } = self.touch(id);
        let is_cancelled = |lock: &Lock| lock.is_own(identity) && lock.has_id(attempt);
        let queued_count = queued_locks.len();
        queued_locks.retain(|queued| !is_cancelled(&queued.lock));
        queued_locks.len() < queued_count
    }
}

/// Checks that `lock` of `class` and `rank` may take its share of the funds and the queue of `channel`. It then
/// waits in the queue for a slot.
fn check_capacity(
    channel: &Channel,
    kind: NodeKind,
    lock: &Lock,
    class: LockClass,
    rank: u8,
) -> Result<(), ReleaseCause> {
    let spendable = channel.get_spendable();
    if spendable < lock.amount {
        return Err(ReleaseCause::NoLiquidity);
    }
    let source = lock.get_source(&channel.identity);
    let is_from_source =
        |other: &&Arc<Lock>| source.is_some() && other.get_source(&channel.identity) == source;
    let unresolved = channel.iter_unresolved_locks();
    let held_cents = unresolved.filter(is_from_source).map(|open| open.amount.0).sum();
    // A phone has so few channels that the rest of its funds would stay unused.
    let is_kiosk = kind == NodeKind::Kiosk;
    if !has_slot(rank, channel.count_queued_locks(class), MAX_QUEUED_LOCK_COUNT)
        || (is_kiosk
            && rank >= MIN_LIMITED_RANK
            && exceeds_share(held_cents, lock.amount.0, spendable.0))
    {
        return Err(ReleaseCause::TooManyLocks);
    }
    Ok(())
}
