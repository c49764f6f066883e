//! Repeats the decisions of a close that the ledger has lost. The previous hop has acted on them.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::channel::{Channel, Resolution};
use crate::engine::Scope;
use crate::funding::{FundingClaim, FundingCondition};
use crate::ledger::{Action, Claim, LedgerStatus, LockOutcome};
use crate::lock::{ChannelId, LockReference, ReleaseCause};
use crate::store::{Key, StoreError};

/// What the lost outcomes of one channel showed of its locks.
#[derive(Default, Serialize, Deserialize)]
struct RevertedClaims {
    /// The decided incoming locks.
    locks: Vec<LockOutcome>,
    /// The paid claims, with their locks' indices. The end of a funding lock needs no record: it follows
    /// again from the next hop or from the beneficiary's reservation.
    funding: Vec<(u64, FundingCondition, Arc<FundingClaim>)>,
    /// The proofs and claims of the outgoing locks, with their indices. The peer may have lost its copies.
    filings: Vec<(u64, Action)>,
}

/// The proofs and claims with which the outcome of `channel` has paid outgoing locks beyond its state.
fn list_outgoing_filings(channel: &Channel) -> Vec<(u64, Action)> {
    let side = channel.copy.side;
    let proofs = channel.iter_locks(side).filter_map(|known| {
        let (condition, proof) = (known.lock.condition, known.proof?.clone());
        Some((known.index, Action::FileProof { condition, proof }))
    });
    let signed = &channel.copy.record.evidence.state.sides[side].funding;
    let claims = channel.get_funding_set(side).iter().filter_map(|(index, entry)| {
        let is_signed = signed.get(index).is_some_and(|it| it.get_total() >= entry.get_total());
        let claim = entry.claim.clone().filter(|_| !is_signed)?;
        Some((index, Action::FileClaim { condition: entry.lock.condition, claim }))
    });
    proofs.chain(claims).collect()
}

/// Whether `filing` can still make the ledger pay the outgoing lock `index` of `channel`.
fn is_filing_needed(channel: &Channel, index: u64, filing: &Action) -> bool {
    let side = channel.copy.side;
    match filing {
        _ if !channel.is_closed() => true,
        Action::FileClaim { claim, .. } => (channel.get_funding_set(side).get_open(index))
            .is_some_and(|entry| entry.get_total() < claim.voucher.total),
        _ => channel.iter_locks(side).any(|known| known.index == index && known.proof.is_none()),
    }
}

impl Scope<'_> {
    fn load_reverted_claims(&self, id: ChannelId) -> Result<RevertedClaims, StoreError> {
        Ok(self.load(Key::RevertedClaims(id))?.unwrap_or_default())
    }

    /// Stores the decided locks of channel `id`, before an earlier listing replaces its outcome.
    pub(super) fn store_reverted_claims(&mut self, id: ChannelId) -> Result<(), StoreError> {
        let channel = &self.channels[id];
        let LedgerStatus::Closed(outcome) = &channel.listing.status else { return Ok(()) };
        let mut claims = self.load_reverted_claims(id)?;
        for entry in outcome.locks.iter().filter(|it| it.offerer == channel.peer_side()) {
            if entry.claim != Claim::Pending && !claims.locks.contains(entry) {
                claims.locks.push(entry.clone());
            }
        }
        for (index, entry) in outcome.funding[channel.peer_side()].iter() {
            let claim = entry.claim.clone().map(|claim| (index, entry.lock.condition, claim));
            claims.funding.extend(claim.filter(|claim| !claims.funding.contains(claim)));
        }
        let mut filings = list_outgoing_filings(channel);
        filings.retain(|filing| !claims.filings.contains(filing));
        claims.filings.extend(filings);
        self.services.outbox.put(Key::RevertedClaims(id), &claims);
        Ok(())
    }

    /// Queues the stored decision of each lock of channel `id` that is open again.
    pub(in crate::engine) fn repeat_reverted_claims(
        &mut self,
        id: ChannelId,
    ) -> Result<(), StoreError> {
        let RevertedClaims { locks, funding, mut filings } = self.load_reverted_claims(id)?;
        // A void channel can return as closed, and its peer can then release a lock at once.
        if !self.channels.is_fundable(id) {
            filings.retain(|(index, filing)| is_filing_needed(&self.channels[id], *index, filing));
        }
        self.channels.set_lost_filings(id, filings.into_iter().map(|(_, it)| it).collect());
        for (index, condition, claim) in funding {
            self.channels.redeem_funding_lock(
                LockReference { channel: id, index },
                &condition,
                claim,
            );
        }
        for LockOutcome { index, lock, claim, .. } in locks {
            if self.channels[id].is_resolution_countersigned(index) {
                continue;
            }
            let reference = LockReference { channel: id, index };
            if let Claim::Paid(proof) = claim {
                self.channels.resolve_lock(reference, &lock, Resolution::Settle(proof));
            } else {
                self.channels.release_lock(reference, &lock, ReleaseCause::Aborted);
            }
        }
        Ok(())
    }
}
