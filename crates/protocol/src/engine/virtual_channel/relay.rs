//! Ties each forwarded funding lock to its incoming one (V1, V6, V8).

use std::sync::Arc;

use crate::channel::{FundingEvent, FundingStep};
use crate::engine::relay::{check_forward, prove_absence};
use crate::engine::{Defect, Scope};
use crate::funding::{FundingEntry, FundingLock};
use crate::lock::{ChannelId, Hop, LockReference, ReleaseCause};
use crate::records::Activity;
use crate::route::{ReleaseReason, RoutedLock};

/// Acts on a change of a lock on `channel` that this node forwards.
pub(super) fn handle_lock_change(scope: &mut Scope<'_>, channel: ChannelId, event: &FundingEvent) {
    let FundingEvent { is_outgoing, index, ref entry, step } = *event;
    let location = LockReference { channel, index };
    let identity = &scope.services.identity;
    match (is_outgoing, step) {
        (true, FundingStep::Redeemed) => pass_upstream(scope, entry, None),
        (true, FundingStep::Ended(reason)) => {
            let reason = reason.map(|reason| entry.lock.as_reports().wrap_report(identity, reason));
            pass_upstream(scope, entry, reason)
        }
        (false, FundingStep::Added) => forward_lock(scope, location, &entry.lock),
        (false, FundingStep::Recovered) => reconcile_lock(scope, location),
        (false, FundingStep::Ended(_)) if entry.compute_fee(identity).0 > 0 => {
            scope.append_history(Activity::FeeEarned { fee: entry.compute_fee(identity) });
        }
        _ => {}
    }
}

/// Reconciles each open incoming lock whose route continues with one of `peers`.
pub(super) fn reconcile_locks(scope: &mut Scope<'_>, peers: &super::Peers) {
    let locations = peers.iter().flat_map(|peer| scope.channels.iter_funding_locks_toward(*peer));
    for location in Vec::from_iter(locations) {
        reconcile_lock(scope, location);
    }
}

/// Redeems or ends the incoming lock at `location` as the next channel's state shows. It never
/// forwards the lock (S4).
fn reconcile_lock(scope: &mut Scope<'_>, location: LockReference) {
    let channel = &scope.channels[location.channel];
    let incoming = channel.get_funding_set(channel.peer_side()).get_open(location.index);
    let Some(lock) = incoming.map(|entry| entry.lock.clone()) else { return };
    let Some(Hop { node: peer, .. }) = lock.get_next_hop(&channel.identity) else { return };
    let is_forward = |other: &FundingLock| {
        other.get_reference(&channel.identity) == Some(location)
            && other.condition == lock.condition
    };
    let committed = (scope.channels.iter_funding_locks(&lock.condition))
        .find(|known| known.is_outgoing && is_forward(&known.entry.lock))
        .map(|known| known.entry.clone());
    if let Some(entry) = committed {
        return pass_upstream(scope, &entry, None);
    }
    let is_uncommitted = (scope.channels.iter_with(peer))
        .any(|next| next.iter_uncommitted_funding_locks().any(|other| is_forward(other)));
    if !is_uncommitted && prove_absence(scope, location, peer, (&lock.condition).into()) {
        refuse_lock(scope, location, &lock, ReleaseCause::Restarted);
    }
}

/// Forwards, or else ends, a lock that arrived for the first time (P3).
fn forward_lock(scope: &mut Scope<'_>, location: LockReference, incoming: &FundingLock) {
    let result = scope.check_expiry(&incoming.condition).and_then(|()| {
        let forward = incoming.to_forward(&scope.services.identity, Some(location));
        let (hop, outgoing) = forward.ok_or(ReleaseCause::InvalidTerms)?;
        check_forward(scope, location.channel, hop, outgoing.amount)?;
        let has_loop = scope
            .channels
            .iter_funding_locks(&incoming.condition)
            .any(|it| !it.is_outgoing && it.location.channel != location.channel);
        // A commit on such a lock could close the next channel early (V16f).
        let is_legacy = incoming.condition.id.is_legacy()
            && !scope.services.config.has_defect(Defect::LegacyReservations);
        if has_loop || is_legacy || outgoing.amount < outgoing.condition.capacity {
            return Err(ReleaseCause::InvalidTerms);
        }
        scope.offer_funding_lock(hop.node, Arc::new(outgoing))
    });
    if let Err(cause) = result {
        refuse_lock(scope, location, incoming, cause);
    }
}

/// Ends the incoming lock at `location`, which has no forward. `lock` is that lock or its forward.
pub(super) fn refuse_lock(
    scope: &mut Scope<'_>,
    location: LockReference,
    lock: &FundingLock,
    cause: ReleaseCause,
) {
    let reason = lock.as_reports().create_report(&scope.services.identity, cause);
    scope.channels.end_funding_lock(location, &lock.condition, None, Some(reason));
    scope.channels.mark_refundable(location, (&lock.condition).into());
}

/// Gives the incoming lock of `outgoing` its claim, and ends it if `outgoing` has ended.
fn pass_upstream(scope: &mut Scope<'_>, outgoing: &FundingEntry, reason: Option<ReleaseReason>) {
    let Some(location) = outgoing.lock.get_reference(&scope.services.identity) else { return };
    let (condition, config) = (&outgoing.lock.condition, &scope.services.config);
    let claim = outgoing.claim.clone();
    // Only a lock with a claim stays in the next channel's state.
    if outgoing.is_ended && claim.is_none() {
        scope.channels.mark_refundable(location, condition.into());
    }
    if outgoing.is_ended || claim.is_some() && config.has_defect(Defect::EndOnRedeem) {
        let claim = claim.filter(|_| !config.has_defect(Defect::EndWithoutClaim));
        scope.channels.end_funding_lock(location, condition, claim, reason);
    } else if let Some(claim) = claim {
        scope.channels.redeem_funding_lock(location, condition, claim);
    }
}
