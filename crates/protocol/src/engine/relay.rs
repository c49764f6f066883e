//! Offering locks, and tying each forwarded lock to its incoming one (P3, P7, P8, S4, S5).

use std::sync::Arc;

use meshpay_base::{Address, NodeKind};

use super::{Context, Engine, LockOffer};
use crate::channel::{Channel, QueuedLock, Resolution, exceeds_share};
use crate::limits::{MAX_DEADLINE_DISTANCE, MAX_QUEUED_LOCK_COUNT};
use crate::lock::{ChannelId, Hop, Lock, LockReference, ReleaseCause, ReleaseReason};
use crate::store::StoreError;
use crate::terms::Proof;

/// Whether a lock that this node does not see on its channels with a peer can still exist.
enum Absence {
    /// It cannot.
    Proven,
    /// The channel list may lack a channel with the peer (S9).
    NeedsChannel,
    /// A resume, its fence (S5) or the ledger's outcome will tell.
    Undecided,
}

impl Engine {
    /// Forwards, or else releases, a lock that arrived for the first time (P3).
    pub(super) fn forward_lock(
        &mut self,
        context: Context<'_>,
        reference: LockReference,
        incoming: &Lock,
        hop: Hop,
    ) {
        let amount = incoming.amount.saturating_sub(hop.fee);
        let result = self.check_deadline(context, incoming).and_then(|()| {
            if self.has_loop(reference.channel, &incoming.route) {
                return Err(ReleaseCause::InvalidTerms);
            }
            if amount.0 == 0 || hop.fee < self.config.fees.compute_fee(amount) {
                return Err(ReleaseCause::Fee(self.config.fees));
            }
            let route = incoming.route[1..].to_vec();
            let outgoing = Lock { amount, route, reference: Some(reference), ..incoming.clone() };
            self.offer_lock(context, hop.node, Arc::new(outgoing))
        });
        if let Err(cause) = result {
            self.release_lock(reference, incoming, cause);
        }
    }

    /// Whether `route`, in a lock that arrived on channel `source`, visits a node twice. One such
    /// lock would freeze its amount on several channels of that node.
    fn has_loop(&self, source: ChannelId, route: &[Hop]) -> bool {
        let visited = [self.channels[&source].peer_address, self.identity.address()];
        route.iter().enumerate().any(|(index, hop)| {
            visited.contains(&hop.node) || route[..index].iter().any(|other| other.node == hop.node)
        })
    }

    /// Bounds the deadline of a new lock on both sides (P3, L5).
    pub(super) fn check_deadline(
        &self,
        context: Context<'_>,
        lock: &Lock,
    ) -> Result<(), ReleaseCause> {
        if lock.deadline <= context.now.wall.max(self.ledger.time) {
            Err(ReleaseCause::Expired)
        } else if lock.deadline > context.now.wall + MAX_DEADLINE_DISTANCE {
            Err(ReleaseCause::DeadlineTooFar)
        } else {
            Ok(())
        }
    }

    /// Queues `lock` for the next list on the channel with `peer`.
    pub(super) fn offer_lock(
        &mut self,
        context: Context<'_>,
        peer: Address,
        lock: Arc<Lock>,
    ) -> Result<(), ReleaseCause> {
        let channel = self.get_newest_channel(peer).filter(|channel| channel.accepts_locks());
        let channel = channel.ok_or(ReleaseCause::UnknownPeer)?;
        self.check_capacity(channel, &lock)?;
        let now = context.now;
        let time_left = lock.deadline - now.wall;
        let wait = context.admission.admit(&LockOffer {
            peer,
            payee: lock.route.last().map_or(peer, |hop| hop.node),
            amount: lock.amount,
            is_own: lock.reference.is_none(),
            remaining_hop_count: lock.route.len(),
            time_left,
            is_resumed: channel.is_resumed,
            pending_duration: now.monotonic - channel.pending_since.unwrap_or(now.monotonic),
        })?;
        let expires_at = now.monotonic + wait.min(time_left);
        self.touch(channel.id).queued_locks.push(QueuedLock { lock, expires_at });
        Ok(())
    }

    /// Checks the funds and the queue of `channel`, and the share of each that the incoming channel
    /// of `lock` holds. The lock then waits in the queue for a slot.
    fn check_capacity(&self, channel: &Channel, lock: &Lock) -> Result<(), ReleaseCause> {
        let spendable = channel.get_spendable();
        if spendable < lock.amount {
            return Err(ReleaseCause::NoLiquidity);
        }
        let is_from_source = |other: &&Arc<Lock>| {
            lock.reference.is_some() && other.get_source() == lock.get_source()
        };
        let queued = channel.queued_locks.iter().map(|queued| &queued.lock);
        let free_count = MAX_QUEUED_LOCK_COUNT.saturating_sub(queued.len()) as u64;
        let unresolved = channel.iter_unresolved_locks();
        let held_cents = unresolved.filter(is_from_source).map(|open| open.amount.0).sum();
        // A phone has so few channels that the rest of its funds would stay unused.
        let is_kiosk = self.config.kind == NodeKind::Kiosk;
        if free_count == 0
            || exceeds_share(queued.filter(is_from_source).count() as u64, 1, free_count)
            || (is_kiosk && exceeds_share(held_cents, lock.amount.0, spendable.0))
        {
            return Err(ReleaseCause::TooManyLocks);
        }
        Ok(())
    }

    /// Gives up an outgoing lock that was never signed.
    pub(super) fn withdraw_lock(&mut self, context: Context<'_>, lock: &Lock, cause: ReleaseCause) {
        self.handle_outgoing_released(context, lock, make_reason(cause, lock.route.len() + 1));
    }

    pub(super) fn handle_outgoing_settled(
        &mut self,
        context: Context<'_>,
        lock: &Lock,
        proof: Proof,
    ) -> Result<(), StoreError> {
        match lock.reference {
            Some(reference) => self.resolve_lock(reference, lock, Resolution::Settle(proof)),
            None => self.save_settled_payment(context, lock, &proof)?,
        }
        Ok(())
    }

    pub(super) fn handle_outgoing_released(
        &mut self,
        context: Context<'_>,
        lock: &Lock,
        reason: ReleaseReason,
    ) {
        match lock.reference {
            Some(reference) => self.resolve_lock(reference, lock, Resolution::Release(reason)),
            None => self.handle_attempt_released(context, lock, reason),
        }
    }

    /// Releases the incoming `lock` at `reference` for a cause that this node found.
    pub(super) fn release_lock(
        &mut self,
        reference: LockReference,
        lock: &Lock,
        cause: ReleaseCause,
    ) {
        self.resolve_lock(
            reference,
            lock,
            Resolution::Release(make_reason(cause, lock.route.len())),
        );
    }

    /// Queues the resolution of the incoming lock at `reference`, which has the condition of
    /// `lock`. The channel may be unknown or old: its resume derives the resolution again.
    pub(super) fn resolve_lock(
        &mut self,
        reference: LockReference,
        lock: &Lock,
        resolution: Resolution,
    ) {
        if !self.channels.contains_key(&reference.channel) {
            return;
        }
        let channel = self.touch(reference.channel);
        channel.resolutions.entry(reference.index).or_insert((lock.condition, resolution));
        if channel.is_frozen() {
            self.outbox.push(super::Effect::LedgerVisitNeeded);
        }
    }

    /// Every open incoming lock that names a next hop and has no resolution yet.
    fn list_relayed_locks(&self) -> Vec<(LockReference, Arc<Lock>)> {
        let locks = self.channels.values().flat_map(|channel| {
            let open = channel.iter_locks(channel.peer_side()).filter(|known| {
                known.proof.is_none()
                    && !known.lock.route.is_empty()
                    && !channel.resolutions.contains_key(&known.index)
            });
            open.map(|known| {
                (LockReference { channel: channel.id, index: known.index }, known.lock.clone())
            })
        });
        locks.collect()
    }

    /// Resolves the relayed locks whose outcome shows in the next channel's state, where no event
    /// told of it: after a boot, or after a close. It never forwards one (S4).
    pub(super) fn review_relayed_locks(&mut self) {
        let mut unknown_peers = std::collections::BTreeSet::new();
        for (reference, lock) in self.list_relayed_locks() {
            let peer = lock.route[0].node;
            let is_forward = |other: &Lock| {
                other.reference == Some(reference) && other.condition == lock.condition
            };
            let forward =
                self.iter_channels_with(peer).find_map(|next| next.find_outgoing(is_forward));
            match forward.map(|proof| proof.cloned()) {
                Some(Some(proof)) => self.resolve_lock(reference, &lock, Resolution::Settle(proof)),
                Some(None) => {}
                None if self.is_old_copy(reference.channel) => {}
                None => match self.judge_absence(peer) {
                    Absence::Proven => self.release_lock(reference, &lock, ReleaseCause::Restarted),
                    Absence::NeedsChannel => {
                        unknown_peers.insert(peer);
                    }
                    Absence::Undecided => {}
                },
            }
        }
        let queried_peers = std::mem::replace(&mut self.queried_peers, unknown_peers.clone());
        for peer in unknown_peers.difference(&queried_peers) {
            self.send_channel_query(*peer);
        }
    }

    /// Whether channel `id` may show a lock as open that was resolved long ago.
    fn is_old_copy(&self, id: ChannelId) -> bool {
        let channel = &self.channels[&id];
        !channel.is_resumed && !channel.is_closed()
    }

    fn judge_absence(&self, peer: Address) -> Absence {
        let is_synchronized = self.ledger.is_synchronized;
        let mut channels = self.iter_channels_with(peer);
        let Some(newest) = channels.next_back() else {
            return if is_synchronized { Absence::Proven } else { Absence::NeedsChannel };
        };
        let closed_count = channels.filter(|channel| channel.is_closed()).count();
        if closed_count != newest.replica.opening.generation as usize {
            Absence::Undecided
        } else if newest.is_closed() {
            if is_synchronized { Absence::Proven } else { Absence::NeedsChannel }
        } else if newest.is_resumed && !newest.needs_fence {
            Absence::Proven
        } else {
            Absence::Undecided
        }
    }

    /// The bug of [`Defect::RefundOnClock`](super::Defect::RefundOnClock).
    pub(super) fn release_overdue_locks(&mut self, context: Context<'_>) {
        for (reference, lock) in self.list_relayed_locks() {
            if lock.deadline <= context.now.wall {
                self.release_lock(reference, &lock, ReleaseCause::Expired);
            }
        }
    }
}

fn make_reason(cause: ReleaseCause, remaining_hop_count: usize) -> ReleaseReason {
    ReleaseReason {
        cause,
        remaining_hop_count: u8::try_from(remaining_hop_count).unwrap_or(u8::MAX),
    }
}
