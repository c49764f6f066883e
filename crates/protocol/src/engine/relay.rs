//! Ties each forwarded lock to its incoming one (P3, P7, P8, S4, S5).

mod funding;

use std::collections::BTreeSet;
use std::sync::Arc;

use meshpay_base::{Address, Instant};

use super::channel_set::{Absence, ChannelSet};
use super::{Scope, Services, Topic};
use crate::amount::Amount;
use crate::channel::Resolution;
use crate::lock::{ChannelId, Hop, Lock, LockReference, ReleaseCause};

/// The relay keeps no record of a forwarded lock: the two channels' states hold all of it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Relay {
    /// The nodes that were asked for a channel that this node does not know (S9).
    queried_peers: BTreeSet<Address>,
}

impl Relay {
    /// Forwards, or else releases, a lock that arrived for the first time (P3).
    pub fn forward_lock(
        &mut self,
        scope: &mut Scope<'_>,
        reference: LockReference,
        incoming: &Lock,
        hop: Hop,
        deadline: Instant,
    ) {
        let result = scope.check_deadline(incoming, deadline).and_then(|()| {
            let amount = check_forward(scope, reference.channel, incoming.amount, &incoming.route)?;
            let route = incoming.route[1..].to_vec();
            let outgoing = Lock { amount, route, reference: Some(reference), ..incoming.clone() };
            scope.offer_lock(hop.node, Arc::new(outgoing), deadline)
        });
        if let Err(cause) = result {
            scope.channels.release_lock(reference, incoming, cause);
        }
    }

    /// Resolves the relayed locks of both kinds whose outcome shows in the next channel's state,
    /// where no event told of it: after a boot, a resume or a close of the channels `ids`. It never
    /// forwards one (S4).
    pub fn reconcile_locks(&mut self, scope: &mut Scope<'_>, ids: &[ChannelId]) {
        let is_known = |peer: &Address| {
            !matches!(scope.channels.classify_absence(*peer), Absence::NeedsChannel)
        };
        let mut peers = BTreeSet::from_iter(self.queried_peers.extract_if(.., is_known));
        peers.extend(ids.iter().map(|id| scope.channels[*id].peer_address));
        for (reference, lock) in list_relayed_locks(scope.channels) {
            let previous = scope.channels[reference.channel].peer_address;
            if peers.contains(&previous) || peers.contains(&lock.route[0].node) {
                self.reconcile_lock(scope, reference, &lock);
            }
        }
        let funding = peers.iter().flat_map(|peer| scope.channels.iter_funding_locks_toward(*peer));
        for location in Vec::from_iter(funding) {
            self.reconcile_funding_lock(scope, location);
        }
    }

    fn reconcile_lock(&mut self, scope: &mut Scope<'_>, reference: LockReference, lock: &Lock) {
        let peer = lock.route[0].node;
        let is_forward =
            |other: &Lock| other.reference == Some(reference) && other.condition == lock.condition;
        let forward =
            scope.channels.iter_with(peer).find_map(|next| next.find_outgoing(is_forward));
        match forward.map(|proof| proof.cloned()) {
            Some(Some(proof)) => {
                scope.channels.resolve_lock(reference, lock, Resolution::Settle(proof))
            }
            None if self.prove_absence(scope, reference.channel, peer) => {
                scope.channels.release_lock(reference, lock, ReleaseCause::Restarted)
            }
            _ => {}
        }
    }

    /// Whether a lock on channel `source`, of which no channel with `peer` shows a forward, is open
    /// and can have none (P8). Asks `peer` if a channel with it may be unknown (S9).
    fn prove_absence(&mut self, scope: &mut Scope<'_>, source: ChannelId, peer: Address) -> bool {
        if scope.channels.is_old_copy(source) {
            return false;
        }
        let absence = scope.channels.classify_absence(peer);
        if matches!(absence, Absence::NeedsChannel) && self.queried_peers.insert(peer) {
            self.send_channel_query(scope.services, peer);
        }
        matches!(absence, Absence::Proven)
    }

    /// Asks `peer` for its channels with this node, until it or the ledger has told them.
    pub fn send_channel_query(&self, services: &mut Services, peer: Address) -> bool {
        let is_needed = self.queried_peers.contains(&peer);
        if is_needed {
            services.send_channel_query(peer, Some(Topic::ChannelQuery(peer)));
        }
        is_needed
    }

    /// The bug of [`Defect::RefundOnClock`](super::Defect::RefundOnClock).
    pub fn release_overdue_locks(&mut self, scope: &mut Scope<'_>) {
        for (reference, lock) in list_relayed_locks(scope.channels) {
            if lock.deadline <= scope.now.wall {
                scope.channels.release_lock(reference, &lock, ReleaseCause::Expired);
            }
        }
    }
}

/// Checks the route and the fee of a lock of `amount` that arrived on channel `source`, and returns
/// the amount to forward (P3).
fn check_forward(
    scope: &Scope<'_>,
    source: ChannelId,
    amount: Amount,
    route: &[Hop],
) -> Result<Amount, ReleaseCause> {
    let (fees, fee) = (scope.services.config.fees, route[0].fee);
    let forwarded = amount.saturating_sub(fee);
    if has_loop(scope, source, route) {
        Err(ReleaseCause::InvalidTerms)
    } else if forwarded.0 == 0 || fee < fees.compute_fee(forwarded) {
        Err(ReleaseCause::Fee(fees))
    } else {
        Ok(forwarded)
    }
}

/// Whether `route`, in a lock that arrived on channel `source`, visits a node twice. One such
/// lock would freeze its amount on several channels of that node.
fn has_loop(scope: &Scope<'_>, source: ChannelId, route: &[Hop]) -> bool {
    let visited = [scope.channels[source].peer_address, scope.services.identity.address()];
    route.iter().enumerate().any(|(index, hop)| {
        visited.contains(&hop.node) || route[..index].iter().any(|other| other.node == hop.node)
    })
}

/// Every open incoming lock that names a next hop and has no resolution yet.
fn list_relayed_locks(channels: &ChannelSet) -> Vec<(LockReference, Arc<Lock>)> {
    let locks = channels.iter_busy().flat_map(|channel| {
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
