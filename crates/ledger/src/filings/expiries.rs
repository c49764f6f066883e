//! Whether a lock is paid or has expired (L1, V9), also if its claim expiry fell into a lost period.

use std::collections::BTreeSet;
use std::sync::Arc;

use meshpay_base::Timestamp;
use meshpay_protocol::codec::Digest;
use meshpay_protocol::funding::{FundingClaim, FundingCondition, get_claim_total};
use meshpay_protocol::ledger::{Claim, ExpiredLocks, Signed};
use meshpay_protocol::limits::CLAIM_PERIOD;
use meshpay_protocol::{Amount, Lock, NodeKey};

use crate::disputes::downtime::get_refund_time;
use crate::error::ActionError;
use crate::records::{RecordKey, Stage};
use crate::recovery::lost_releases::iter_ended_locks;
use crate::state::LedgerState;

impl LedgerState {
    /// Who gets the amount of `lock`, or `None` while it is pending. The result is the same on every hop,
    /// and never changes once it is present.
    pub(crate) fn find_claim(&self, lock: &Lock) -> Option<Claim> {
        let (refund_time, loss_start) =
            self.apply_downtimes(get_refund_time(lock.get_claim_expiry()), CLAIM_PERIOD);
        let filing = self.filings.get(&lock.condition).filter(|it| it.time < refund_time);
        // The lost records may have refunded the lock, and the nodes have until `refund_time` to show that.
        if loss_start.is_some_and(|start| filing.is_none_or(|it| start < it.time)) {
            if self.find_restored_total(&ExpiredLocks::hash_lock(lock), refund_time).is_some() {
                return Some(Claim::Refunded);
            } else if self.time < refund_time {
                return None;
            }
        }
        match filing {
            Some(filing) => Some(Claim::Paid(filing.proof.clone())),
            None => (self.time >= refund_time).then_some(Claim::Refunded),
        }
    }

    /// The total that a statement has restored for `digest` before `refund_time`.
    pub(crate) fn find_restored_total(
        &self,
        digest: &Digest,
        refund_time: Timestamp,
    ) -> Option<Amount> {
        let (time, total) = self.restored_expiries.get(digest)?;
        (*time < refund_time).then_some(*total)
    }

    /// Whether the claim expiry of `condition` may have taken effect in a lost period.
    pub(crate) fn is_expiry_in_lost_period(&self, condition: &FundingCondition) -> bool {
        self.apply_downtimes(get_refund_time(condition.get_claim_expiry()), CLAIM_PERIOD)
            .1
            .is_some()
    }

    fn find_restored_funding_total(&self, condition: &FundingCondition) -> Option<Amount> {
        let refund_time = self.postpone_expiry(get_refund_time(condition.get_claim_expiry()));
        self.find_restored_total(&ExpiredLocks::hash_funding_condition(condition), refund_time)
    }

    /// The total up to which the deferred claims of `condition` pay, or `None` while a statement may
    /// still arrive. It never changes once it is present.
    fn find_claim_limit(&self, condition: &FundingCondition) -> Option<Amount> {
        self.find_restored_funding_total(condition)
            .or_else(|| self.has_claim_expired(condition).then_some(condition.capacity))
    }

    fn find_deferred_claim(
        &self,
        condition: &FundingCondition,
        max_total: Amount,
    ) -> Option<&Arc<FundingClaim>> {
        let range = (*condition, Amount::ZERO)..=(*condition, max_total);
        self.deferred_claims.range(range).next_back().map(|(_, claim)| claim)
    }

    /// Whether a deferred claim of `condition` may yet pay.
    pub(crate) fn has_undecided_claim(&self, condition: &FundingCondition) -> bool {
        self.find_deferred_claim(condition, condition.capacity).is_some()
            && self.find_claim_limit(condition).is_none()
    }

    /// The highest filed claim that pays the locks with `condition` (V9).
    pub(crate) fn find_payable_claim(
        &self,
        condition: &FundingCondition,
    ) -> Option<&Arc<FundingClaim>> {
        // A claim is deferred only if it exceeds the one in `claims`.
        (self.find_claim_limit(condition))
            .and_then(|limit| self.find_deferred_claim(condition, limit))
            .or(self.claims.get(condition))
    }

    pub(crate) fn sign_expired_locks(
        &self,
        account: &NodeKey,
        identity: &meshpay_protocol::Identity,
    ) -> Option<Signed<ExpiredLocks>> {
        let mut elements = BTreeSet::new();
        for channel in self.iter_channels(account) {
            let Stage::Closed(outcome) = &channel.stage else { continue };
            let expired = outcome.locks.iter().filter(|it| {
                it.claim == Claim::Refunded && self.find_claim(&it.lock) == Some(Claim::Refunded)
            });
            elements.extend(expired.map(|it| (ExpiredLocks::hash_lock(&it.lock), Amount::ZERO)));
            elements.extend(iter_ended_locks(channel.get_opening(), outcome, account));
            let entries = outcome.funding.iter().flat_map(|set| set.iter());
            let conditions = entries.map(|(_, entry)| &entry.lock.condition);
            for condition in conditions.filter(|it| self.has_claim_expired(it)) {
                let total = get_claim_total(self.find_payable_claim(condition))
                    .max(self.find_restored_funding_total(condition).unwrap_or_default());
                elements.insert((ExpiredLocks::hash_funding_condition(condition), total));
            }
        }
        (!elements.is_empty()).then(|| Signed::sign(identity, ExpiredLocks(elements)))
    }

    /// Stores the expiries in `signed`. On every channel, it refunds their pending ordinary locks and pays
    /// the deferred claims that were in time.
    pub(crate) fn restore_expiries(
        &mut self,
        signed: &Signed<ExpiredLocks>,
    ) -> Result<(), ActionError> {
        if signed.signer != self.key() || !signed.verify() {
            return Err(ActionError::InvalidSignature);
        }
        let elements =
            signed.body.0.iter().filter(|it| !self.restored_expiries.contains_key(&it.0));
        let new_elements = Vec::from_iter(elements.copied());
        if new_elements.is_empty() {
            return Ok(());
        }
        for (digest, total) in new_elements {
            self.restored_expiries.insert(digest, (self.time, total));
            self.mark_changed(RecordKey::RestoredExpiry(digest));
        }
        for condition in BTreeSet::from_iter(self.deferred_claims.keys().map(|it| it.0)) {
            self.pay_funding_locks(&condition);
        }
        let pending =
            self.channels.iter().filter(|(_, it)| it.iter_pending_locks().next().is_some());
        for id in Vec::from_iter(pending.map(|(id, _)| *id)) {
            self.decide_claims(id);
        }
        Ok(())
    }
}
