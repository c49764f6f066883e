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
    /// The same for funding locks.
    funding_peers: BTreeSet<Address>,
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

    /// Resolves the relayed locks whose outcome shows in the next channel's state, where no event
    /// told of it: after a boot, or after a close. It never forwards one (S4).
    pub fn reconcile_locks(&mut self, scope: &mut Scope<'_>) {
        let mut unknown_peers = BTreeSet::new();
        for (reference, lock) in list_relayed_locks(scope.channels) {
            let peer = lock.route[0].node;
            let is_forward = |other: &Lock| {
                other.reference == Some(reference) && other.condition == lock.condition
            };
            let forward =
                scope.channels.iter_with(peer).find_map(|next| next.find_outgoing(is_forward));
            match forward.map(|proof| proof.cloned()) {
                Some(Some(proof)) => {
                    scope.channels.resolve_lock(reference, &lock, Resolution::Settle(proof))
                }
                Some(None) => {}
                None if scope.channels.is_old_copy(reference.channel) => {}
                None => match scope.channels.classify_absence(peer) {
                    Absence::Proven => {
                        scope.channels.release_lock(reference, &lock, ReleaseCause::Restarted)
                    }
                    Absence::NeedsChannel => {
                        unknown_peers.insert(peer);
                    }
                    Absence::Undecided => {}
                },
            }
        }
        let queried_peers = std::mem::replace(&mut self.queried_peers, unknown_peers.clone());
        for peer in unknown_peers.difference(&queried_peers) {
            self.send_channel_query(scope.services, *peer);
        }
    }

    /// Asks `peer` for its channels with this node, as long as a lock waits for the answer.
    pub fn send_channel_query(&self, services: &mut Services, peer: Address) -> bool {
        let is_needed = self.queried_peers.contains(&peer) || self.funding_peers.contains(&peer);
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
    let locks = channels.iter().flat_map(|channel| {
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
