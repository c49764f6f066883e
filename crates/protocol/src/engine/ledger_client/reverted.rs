//! Repeats the decisions of a close that the ledger has lost. The previous hop has acted on them.

use std::sync::Arc;

use minicbor::{Decode, Encode};

use crate::channel::{Channel, Resolution};
use crate::codec::embedded;
use crate::engine::Scope;
use crate::funding::{FundingClaim, FundingCondition};
use crate::ledger::{Action, Claim, LedgerStatus, LockOutcome};
use crate::lock::{ChannelId, LockReference, ReleaseCause};
use crate::store::{Key, StoreError};
use crate::terms::{Condition, Proof};

/// What the lost outcomes of one channel showed of its locks.
#[derive(Default, Encode, Decode)]
struct RevertedClaims {
    /// The decided incoming locks.
    #[n(0)]
    locks: Vec<LockOutcome>,
    /// The paid claims, with their locks' indices. The end of a funding lock needs no record: it follows
    /// again from the next hop or from the beneficiary's reservation.
    #[cbor(n(1), with = "embedded")]
    funding: Vec<(u64, FundingCondition, Arc<FundingClaim>)>,
    /// The proofs and claims of the outgoing locks, with their indices. The peer may have lost its copies.
    #[n(2)]
    filings: Vec<(u64, Filing)>,
}

/// The stored form of an [`Action::FileProof`] or an [`Action::FileClaim`].
#[derive(Clone, PartialEq, Encode, Decode)]
#[cbor(flat)]
enum Filing {
    #[n(2)]
    Proof {
        #[n(0)]
        condition: Condition,
        #[n(1)]
        proof: Proof,
    },
    #[n(4)]
    Claim {
        #[n(0)]
        condition: FundingCondition,
        #[cbor(n(1), with = "embedded")]
        claim: Arc<FundingClaim>,
    },
}

impl From<Filing> for Action {
    fn from(filing: Filing) -> Self {
        match filing {
            Filing::Proof { condition, proof } => Self::FileProof { condition, proof },
            Filing::Claim { condition, claim } => Self::FileClaim { condition, claim },
        }
    }
}

/// The proofs and claims with which the outcome of `channel` has paid outgoing locks beyond its state.
fn list_outgoing_filings(channel: &Channel) -> Vec<(u64, Filing)> {
    let side = channel.copy.side;
    let proofs = channel.iter_locks(side).filter_map(|known| {
        let (condition, proof) = (known.lock.condition, known.proof?.clone());
        Some((known.index, Filing::Proof { condition, proof }))
    });
    let signed = &channel.copy.record.evidence.state.sides[side].funding;
    let claims = channel.get_funding_set(side).iter().filter_map(|(index, entry)| {
        let is_signed = signed.get(index).is_some_and(|it| it.get_total() >= entry.get_total());
        let claim = entry.claim.clone().filter(|_| !is_signed)?;
        Some((index, Filing::Claim { condition: entry.lock.condition, claim }))
    });
    proofs.chain(claims).collect()
}

/// Whether `filing` can still make the ledger pay the outgoing lock `index` of `channel`.
fn is_filing_needed(channel: &Channel, index: u64, filing: &Filing) -> bool {
    let side = channel.copy.side;
    match filing {
        _ if !channel.is_closed() => true,
        Filing::Claim { claim, .. } => (channel.get_funding_set(side).get_open(index))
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
        self.channels.set_lost_filings(id, filings.into_iter().map(|(_, it)| it.into()).collect());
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
