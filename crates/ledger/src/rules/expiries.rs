//! Whether a lock is paid or has expired (L1), also if its claim expiry fell into a lost period.

use std::collections::BTreeSet;

use meshpay_protocol::ledger::{Claim, ExpiredLocks, Signed};
use meshpay_protocol::{Lock, NodeKey};

use super::Ledger;
use super::close::get_refund_time;
use super::records::{RecordKey, Stage};
use crate::error::ActionError;

impl Ledger {
    /// Who gets the amount of `lock`, or `None` while it is pending. The result is the same on every hop,
    /// and never changes once it is present.
    pub(super) fn find_claim(&self, lock: &Lock) -> Option<Claim> {
        let (refund_time, loss_start) =
            self.apply_downtimes(get_refund_time(lock.get_claim_expiry()));
        let filing = self.filings.get(&lock.condition).filter(|it| it.time < refund_time);
        // The lost records may have refunded the lock, and the nodes have until `refund_time` to show that.
        if loss_start.is_some_and(|start| filing.is_none_or(|it| start < it.time)) {
            let restore_time = self.restored_expiries.get(&ExpiredLocks::hash_lock(lock));
            if restore_time.is_some_and(|time| *time < refund_time) {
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

    pub(super) fn sign_expired_locks(&self, account: &NodeKey) -> Option<Signed<ExpiredLocks>> {
        let entries = self.iter_channels(account).flat_map(|channel| match &channel.stage {
            Stage::Closed(outcome) => &outcome.locks[..],
            Stage::Open | Stage::Disputed(_) => &[],
        });
        let expired = entries.filter(|it| {
            it.claim == Claim::Refunded && self.find_claim(&it.lock) == Some(Claim::Refunded)
        });
        let digests = BTreeSet::from_iter(expired.map(|it| ExpiredLocks::hash_lock(&it.lock)));
        (!digests.is_empty()).then(|| Signed::sign(&self.identity, ExpiredLocks(digests)))
    }

    /// Stores the expiries in `signed`, and refunds their pending locks on every channel.
    pub(super) fn restore_expiries(
        &mut self,
        signed: &Signed<ExpiredLocks>,
    ) -> Result<(), ActionError> {
        if signed.signer != self.key() || !signed.verify() {
            return Err(ActionError::InvalidSignature);
        }
        let digests = signed.body.0.iter().filter(|it| !self.restored_expiries.contains_key(it));
        let new_digests = Vec::from_iter(digests.copied());
        if new_digests.is_empty() {
            return Ok(());
        }
        for digest in new_digests {
            self.restored_expiries.insert(digest, self.time);
            self.mark_changed(RecordKey::RestoredExpiry(digest));
        }
        let pending =
            self.channels.iter().filter(|(_, it)| it.iter_pending_locks().next().is_some());
        for id in Vec::from_iter(pending.map(|(id, _)| *id)) {
            self.decide_claims(id);
        }
        Ok(())
    }
}
