//! Repeats the decisions of a close that the ledger has lost. The previous hop has acted on them.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::channel::Resolution;
use crate::engine::Scope;
use crate::engine::outbox::Key;
use crate::funding::{FundingClaim, FundingCondition};
use crate::ledger::{Claim, LedgerStatus, LockOutcome};
use crate::lock::{ChannelId, LockReference, ReleaseCause};
use crate::store::StoreError;

/// What the lost outcomes of one channel showed of its incoming locks.
#[derive(Default, Serialize, Deserialize)]
struct RevertedClaims {
    locks: Vec<LockOutcome>,
    /// The paid claims, with their locks' indices. The end of a funding lock needs no record: it follows
    /// again from the next hop or from the beneficiary's reservation.
    funding: Vec<(u64, FundingCondition, Arc<FundingClaim>)>,
}

impl Scope<'_> {
    fn load_reverted_claims(&self, id: ChannelId) -> Result<RevertedClaims, StoreError> {
        Ok(self.load(Key::RevertedClaims(id))?.unwrap_or_default())
    }

    /// Stores the decided incoming locks of channel `id`, before an earlier listing replaces its outcome.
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
        self.services.outbox.put(Key::RevertedClaims(id), &claims);
        Ok(())
    }

    /// Queues the stored decision of each incoming lock of channel `id` that is open again.
    pub(in crate::engine) fn repeat_reverted_claims(
        &mut self,
        id: ChannelId,
    ) -> Result<(), StoreError> {
        let RevertedClaims { locks, funding } = self.load_reverted_claims(id)?;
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
