//! The filed vouchers of hub channels, and their completion with filed proofs (H9).
//!
//! A hub's payee may file its proof at the last moment, when no node has time to build a claim from it.

use meshpay_protocol::funding::{FundingCondition, HubFiling, get_claim_total};
use meshpay_protocol::{Condition, End, NodeKey};

use crate::disputes::downtime::get_refund_time;
use crate::error::ActionError;
use crate::filings::quotas::FilingSubject;
use crate::records::RecordKey;
use crate::state::{LedgerState, remove_from_index};

/// A routable condition, and the end that filed a voucher of it.
pub(crate) type HubFilingKey = (FundingCondition, End);

impl LedgerState {
    /// Keeps `filing` unless its end has filed as high a rank, and completes its voucher. After the claim expiry
    /// it has no effect.
    pub(crate) fn file_hub_voucher(
        &mut self,
        requester: NodeKey,
        condition: &FundingCondition,
        filing: &HubFiling,
    ) -> Result<(), ActionError> {
        let key = (*condition, filing.end);
        let filed = self.hub_filings.get(&key);
        if filed != Some(filing) && !filing.verify(condition) {
            return Err(ActionError::InvalidClaim);
        }
        if self.has_claim_expired(condition) || filed.is_some_and(|it| it.rank >= filing.rank) {
            return Ok(());
        }
        if filed.is_none() {
            self.charge_filing(requester, FilingSubject::FundingLock(condition))?;
        }
        self.insert_hub_filing(key, filing.clone());
        self.mark_changed(RecordKey::HubFiling(key));
        self.complete_hub_voucher(key);
        Ok(())
    }

    pub(crate) fn insert_hub_filing(&mut self, key: HubFilingKey, filing: HubFiling) {
        for lock in self.hub_filings.get(&key).into_iter().flat_map(|it| &it.voucher.body.locks) {
            remove_from_index(&mut self.hub_filings_by_lock, &lock.condition, &key);
        }
        for lock in &filing.voucher.body.locks {
            self.hub_filings_by_lock.entry(lock.condition).or_default().insert(key);
        }
        self.hub_filings.insert(key, filing);
    }

    /// Completes each filed voucher that lists a lock with the newly proven `condition`.
    pub(crate) fn complete_hub_vouchers(&mut self, condition: &Condition) {
        for key in self.hub_filings_by_lock.get(condition).cloned().unwrap_or_default() {
            self.complete_hub_voucher(key);
        }
    }

    /// Files the claim of the voucher `key` with the proofs that were filed by its claim expiry, if that claim is
    /// the highest. It needs no quota, since each filed voucher adds at most one record.
    fn complete_hub_voucher(&mut self, key: HubFilingKey) {
        let (condition, _) = key;
        let refund_time = self.postpone_expiry(get_refund_time(condition.get_claim_expiry()));
        let claim = self.hub_filings[&key].voucher.to_claim(|lock_condition| {
            let filing = self.filings.get(lock_condition).filter(|it| it.time < refund_time)?;
            Some(filing.proof.clone())
        });
        let filed_total = get_claim_total(self.claims.get(&condition));
        if let Some(claim) = claim.filter(|claim| claim.get_total() > filed_total) {
            self.insert_claim(&condition, &claim);
        }
    }
}
