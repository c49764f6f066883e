//! Ties each forwarded lock to its incoming one (P3, P7, P8, S4, S5).
//!
//! ```text
//! upstream                  relay                         downstream
//!     --- add ------------>   --- add, less the fee ---------->      only in the boot of its arrival
//!     <-- settle ----------   <-- settle, with the proof ------      or a release on both
//!     --- countersignature ->
//!                             --- drop of the proof ---------->      with the next list
//! ```
//!
//! The proof stays in the downstream state until upstream has countersigned, so a relay that loses its
//! disk gets it back in the resume. After a boot, an incoming lock without a forward is released only
//! once downstream has countersigned a fence, which voids any add that another disk still holds.

mod counts;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use meshpay_base::Address;

use super::channel_set::ChannelSet;
use super::{Defect, Scope};
use crate::amount::Amount;
use crate::channel::{LockClass, LockHints, Resolution};
use crate::lock::{ChannelId, Hop, Lock, LockReference, LockSalt, ReleaseCause};
use crate::message::LockFingerprint;
use crate::route::RoutedLock;
use crate::terms::Condition;
use crate::view::RelayCounts;

/// The relay stores nothing of a forwarded lock: the two channels' states hold all of it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Relay {
    /// The unresolved incoming locks that this boot has forwarded. A route that returns to this node
    /// would freeze one amount on several of its channels. Two parts of a set differ in their salt.
    forwarded: BTreeMap<(Condition, LockSalt), RankKey>,
    /// The class and the rank with which each of those arrived.
    incoming_ranks: BTreeMap<RankKey, (LockClass, u8)>,
    counts: UncomparedCounts,
}

/// The counts affect no rule, so they must not tell two states of a model check apart.
#[derive(Clone, Debug, Default)]
struct UncomparedCounts(counts::RecentCounts);

impl PartialEq for UncomparedCounts {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for UncomparedCounts {}

impl std::hash::Hash for UncomparedCounts {
    fn hash<H: std::hash::Hasher>(&self, _: &mut H) {}
}

/// The ledger channel that an incoming lock counts against, and the lock. For a hub channel that is its last
/// hop, since one device can open any number of hub channels under new keys.
type RankKey = (ChannelId, LockReference);

impl Relay {
    pub fn get_counts(&self) -> RelayCounts {
        self.counts.0.sum_periods()
    }

    /// Forwards, or else releases, a lock that arrived for the first time (P3).
    pub fn forward_lock(
        &mut self,
        scope: &mut Scope<'_>,
        reference: LockReference,
        incoming: &Lock,
        lock_hints: LockHints,
    ) {
        let result = scope.check_deadline(incoming, lock_hints.deadline).and_then(|()| {
            let forward = incoming.to_forward(&scope.services.identity, Some(reference));
            let (hop, mut outgoing) = forward.ok_or(ReleaseCause::InvalidTerms)?;
            check_forward(scope, reference.channel, hop, outgoing.amount)?;
            let time = scope.services.clock.get_time(scope.now);
            scope.channels.check_hub_forward(scope.services, reference.channel, incoming, time)?;
            let key = (incoming.condition, incoming.route.get_salt());
            if self.forwarded.contains_key(&key) {
                return Err(ReleaseCause::InvalidTerms);
            }
            let hub = scope.channels[reference.channel].get_hub();
            let source = hub.and_then(|hub| hub.funding_channel).unwrap_or(reference.channel);
            let class = LockClass::from_time_left(lock_hints.deadline - scope.now.monotonic);
            let rank = self.raise_rank(source, class, lock_hints.rank);
            let next = scope.channels.get_newest(hop.node).ok_or(ReleaseCause::UnknownPeer)?;
            scope.channels.attach_backup(
                scope.services,
                reference.channel,
                next.id,
                &mut outgoing,
            )?;
            scope.offer_lock(next.id, Arc::new(outgoing), LockHints { rank, ..lock_hints })?;
            self.incoming_ranks.insert((source, reference), (class, lock_hints.rank));
            self.forwarded.insert(key, (source, reference));
            Ok(())
        });
        self.counts.0.count_lock(result.is_err());
        if let Err(cause) = result {
            scope.channels.release_lock(reference, incoming, cause);
            scope.channels.mark_refundable(reference, LockFingerprint::new(incoming));
        }
    }

    /// Raises `rank` to the number of forwarded locks of `class` from `channel` whose rank was no higher. So
    /// a peer gains nothing by false ranks, and its further locks raise no other payer's.
    fn raise_rank(&self, channel: ChannelId, class: LockClass, rank: u8) -> u8 {
        let first = (channel, LockReference { channel: ChannelId([0; 8]), index: 0 });
        let others = self.incoming_ranks.range(first..).take_while(|(key, _)| key.0 == channel);
        let ahead = others.filter(|(_, other)| other.0 == class && other.1 <= rank);
        rank.max(u8::try_from(ahead.count()).unwrap_or(u8::MAX))
    }

    /// Notes that the incoming `lock` at `reference` is resolved.
    pub fn forget_lock(&mut self, reference: LockReference, lock: &Lock) {
        let key = (lock.condition, lock.route.get_salt());
        if let Some(&rank_key) = self.forwarded.get(&key).filter(|it| it.1 == reference) {
            self.forwarded.remove(&key);
            self.incoming_ranks.remove(&rank_key);
        }
    }

    /// Resolves the relayed locks whose outcome shows in the next channel's state,
    /// where no event told of it: after a boot, a resume or a close of the channels `ids`. It never
    /// forwards one (S4). Returns the peers whose locks it has examined.
    pub fn reconcile_locks(
        &mut self,
        scope: &mut Scope<'_>,
        ids: &[ChannelId],
    ) -> BTreeSet<Address> {
        // The input that leads here may just have exposed the store as old (H5c).
        scope.channels.suspend_hub_channels_after_loss(scope.services);
        scope.channels.index_backups(ids);
        let is_open = |&(_, LockReference { channel: id, index }): &RankKey| {
            scope.channels.get(id).is_some_and(|channel| {
                !channel.is_closed() && channel.peer_state().get_open_lock(index).is_some()
            })
        };
        self.forwarded.retain(|_, rank_key| is_open(rank_key));
        self.incoming_ranks.retain(|rank_key, _| is_open(rank_key));
        let mut peers = BTreeSet::from_iter(scope.channels.take_answered_peers());
        peers.extend(ids.iter().map(|id| scope.channels[*id].peer_address));
        for (reference, lock, next) in list_relayed_locks(scope.channels) {
            let source = &scope.channels[reference.channel];
            let last_hop = source.get_hub().and_then(|hub| hub.funding_channel);
            if peers.contains(&source.peer_address)
                || peers.contains(&next)
                || last_hop.is_some_and(|id| ids.contains(&id))
            {
                self.reconcile_lock(scope, reference, &lock, next);
            }
        }
        peers
    }

    fn reconcile_lock(
        &mut self,
        scope: &mut Scope<'_>,
        reference: LockReference,
        lock: &Lock,
        peer: Address,
    ) {
        let is_forward = |other: &Lock| {
            other.get_reference(&scope.services.identity) == Some(reference)
                && other.condition == lock.condition
        };
        let forward =
            scope.channels.iter_with(peer).find_map(|next| next.find_outgoing(is_forward));
        match forward.map(|proof| proof.cloned()) {
            Some(Some(proof)) => {
                scope.channels.resolve_lock(reference, lock, Resolution::Settle(proof))
            }
            None if prove_absence(scope, reference, peer, LockFingerprint::new(lock)) => {
                scope.channels.release_lock(reference, lock, ReleaseCause::Restarted)
            }
            _ => {}
        }
    }

    /// The bug of [`Defect::RefundOnClock`](super::Defect::RefundOnClock).
    pub fn release_overdue_locks(&mut self, scope: &mut Scope<'_>) {
        for (reference, lock, _) in list_relayed_locks(scope.channels) {
            if lock.deadline <= scope.now.wall {
                scope.channels.release_lock(reference, &lock, ReleaseCause::Expired);
            }
        }
    }
}

/// Whether the lock at `incoming`, of which no channel with `peer` shows a forward, is open and
/// can have none (P8). The latter is stored until the resume that shows the former (S12a).
pub(super) fn prove_absence(
    scope: &mut Scope<'_>,
    incoming: LockReference,
    peer: Address,
    fingerprint: LockFingerprint,
) -> bool {
    let time = scope.services.clock.get_time(scope.now);
    let is_old_copy = scope.channels.is_old_copy(incoming.channel);
    let may_lack_proof = scope.channels.may_have_dropped_proofs(incoming.channel, time)
        && !scope.services.config.has_defect(Defect::HubInfersRefund);
    let is_absent = scope.channels.is_refundable(incoming, fingerprint)
        || !may_lack_proof
            && match is_old_copy {
                true => scope.channels.is_absence_proven(peer, fingerprint),
                false => scope.channels.prove_absence(scope.services, peer, fingerprint),
            };
    if is_absent {
        scope.channels.mark_refundable(incoming, fingerprint);
    }
    is_absent && !is_old_copy
}

/// Checks the next `hop` of a lock that arrived on channel `source`, and its fee for the `forwarded`
/// amount (P3).
pub(super) fn check_forward(
    scope: &Scope<'_>,
    source: ChannelId,
    hop: Hop,
    forwarded: Amount,
) -> Result<(), ReleaseCause> {
    let fees = scope.services.config.fees;
    let synced = [scope.channels[source].peer_address, scope.services.identity.address()];
    if synced.contains(&hop.node) {
        Err(ReleaseCause::InvalidTerms)
    } else if forwarded.0 == 0 || hop.fee != fees.compute_fee(forwarded) {
        Err(ReleaseCause::Fee(fees))
    } else {
        Ok(())
    }
}

/// Every open incoming lock that names a next hop and has no resolution yet, with that hop.
fn list_relayed_locks(channels: &ChannelSet) -> Vec<(LockReference, Arc<Lock>, Address)> {
    let locks = channels.iter_busy().flat_map(|channel| {
        let open = channel.iter_locks(channel.peer_side()).filter(|known| {
            known.proof.is_none()
                && !channel.resolutions.contains_key(&(known.index, known.lock.condition))
        });
        open.filter_map(|known| {
            let reference = LockReference { channel: channel.id, index: known.index };
            Some((reference, known.lock.clone(), known.lock.get_next_hop(&channel.identity)?.node))
        })
    });
    locks.collect()
}
