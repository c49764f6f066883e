//! Filed claims, and the funding locks of closed channels (V9).
//!
//! A pending funding lock pays each higher claim as it is filed. That adds up to paying the highest
//! one at the end, and the receiver does not wait for its money.

use std::cmp::Reverse;
use std::sync::Arc;

use meshpay_protocol::funding::{
    FundingClaim, FundingClose, FundingCondition, FundingEntry, OpenedCondition, get_claim_total,
};
use meshpay_protocol::ledger::{Action, FiledLock, FundingFilings};
use meshpay_protocol::message::VoucherCommit;
use meshpay_protocol::state::{Side, SignedState};
use meshpay_protocol::{Amount, ChannelId, Defect, End, LockReference, NodeKey, SecretHash};
use rayon::prelude::*;

use crate::disputes::downtime::get_refund_time;
use crate::error::ActionError;
use crate::filings::quotas::{Filer, FilingSubject};
use crate::limits::{MAX_ACTION_COUNT, MAX_FILED_LOCK_COUNT};
use crate::records::{RecordKey, Stage};
use crate::recovery::holds::LockRule;
use crate::state::{LedgerState, Timer, remove_from_index};

/// The fewest claims that are worth a thread.
const MIN_PARALLEL_CLAIM_COUNT: usize = 64;

/// A funding lock's channel, offerer and index.
pub(crate) type FundingLocation = (ChannelId, Side, u64);

type ClaimFiling<'a> = (&'a FundingCondition, &'a Arc<FundingClaim>);

/// The claims in the state of `evidence`, and those that the list of `signer` redeems.
pub(crate) fn list_claims(signer: Side, evidence: &SignedState) -> Vec<ClaimFiling<'_>> {
    let entries = evidence.state.sides.iter().flat_map(|side| side.funding.iter());
    let redeemed = entries.filter_map(|(_, it)| Some((&it.lock.condition, it.claim.as_ref()?)));
    let incoming = &evidence.state.sides[signer.opposite()].funding;
    let redeeming = evidence.list.iter().flatten().filter_map(|operation| {
        let (index, claim) = operation.get_redeemed_claim()?;
        Some((&incoming.get(index)?.lock.condition, claim))
    });
    redeemed.chain(redeeming).collect()
}

impl LedgerState {
    pub(crate) fn file_claim(
        &mut self,
        requester: NodeKey,
        condition: &FundingCondition,
        claim: &Arc<FundingClaim>,
    ) -> Result<(), ActionError> {
        self.check_claims(&[(condition, claim)])?;
        self.store_claim(requester, condition, claim)
    }

    pub(crate) fn check_claims(&self, claims: &[ClaimFiling<'_>]) -> Result<(), ActionError> {
        let is_valid = |(condition, claim): &ClaimFiling<'_>| {
            self.claims.get(condition) == Some(claim) || condition.is_met_by(claim)
        };
        if !claims.par_iter().with_min_len(MIN_PARALLEL_CLAIM_COUNT).all(is_valid) {
            return Err(ActionError::InvalidClaim);
        }
        Ok(())
    }

    pub(crate) fn has_claim_expired(&self, condition: &FundingCondition) -> bool {
        self.time >= self.postpone_expiry(get_refund_time(condition.get_claim_expiry()))
    }

    /// Files the checked `claim`. After its expiry it has no effect.
    pub(crate) fn store_claim(
        &mut self,
        filer: impl Into<Filer>,
        condition: &FundingCondition,
        claim: &Arc<FundingClaim>,
    ) -> Result<(), ActionError> {
        let filed = self.claims.get(condition);
        if self.has_claim_expired(condition) || claim.get_total() <= get_claim_total(filed) {
            return Ok(());
        }
        if filed.is_none() {
            self.charge_filing(filer, FilingSubject::FundingLock(condition))?;
        }
        self.insert_claim(condition, claim);
        Ok(())
    }

    pub(crate) fn insert_claim(&mut self, condition: &FundingCondition, claim: &Arc<FundingClaim>) {
        self.claims.insert(*condition, claim.clone());
        self.mark_changed(RecordKey::Claim(*condition));
        self.pay_funding_locks(condition);
        if let Some(direct) = claim.as_direct() {
            self.complete_draws(direct.voucher.hash);
        }
    }

    /// Indexes `commit` by its voucher if that has several draws.
    pub(crate) fn insert_commit(&mut self, condition: FundingCondition, commit: VoucherCommit) {
        let (hash, has_other_draws) = (commit.offer.hash, !commit.offer.other_draws.is_empty());
        if let Some(old) = self.commits.insert(condition, commit) {
            remove_from_index(&mut self.drawn_conditions, &old.offer.hash, &condition);
        }
        if has_other_draws {
            self.drawn_conditions.entry(hash).or_default().insert(condition);
        }
    }

    /// Files a claim of the voucher with `hash` on each of its draws that has a filed commit. The beneficiary
    /// may have lost the claim after it redeemed only one draw (V16d).
    fn complete_draws(&mut self, hash: SecretHash) {
        if self.experiments.has_defect(Defect::NoDrawCompletion) {
            return;
        }
        let conditions = self.drawn_conditions.get(&hash).cloned().unwrap_or_default();
        let claims = conditions.iter().filter_map(|it| Some((*it, self.claims.get(it)?.clone())));
        let has_hash =
            |claim: &FundingClaim| claim.as_direct().is_some_and(|it| it.voucher.hash == hash);
        for (source, claim) in Vec::from_iter(claims.filter(|(_, claim)| has_hash(claim))) {
            for condition in &conditions {
                if let Some(claim) = claim.convert_to_condition(&source, condition)
                    && claim.get_total() > get_claim_total(self.claims.get(condition))
                    && !self.has_claim_expired(condition)
                    && condition.is_met_by(&claim)
                {
                    self.insert_claim(condition, &claim);
                }
            }
        }
    }

    pub(crate) fn pay_funding_locks(&mut self, condition: &FundingCondition) {
        for location in self.funding_locks.get(condition).cloned().unwrap_or_default() {
            self.pay_funding_lock(location, false);
        }
    }

    /// Keeps `commit` for the beneficiary, unless a commit with as high a total is filed (V14).
    pub(crate) fn file_commit(
        &mut self,
        requester: NodeKey,
        condition: &OpenedCondition,
        commit: &VoucherCommit,
    ) -> Result<(), ActionError> {
        if !commit.verify(condition) {
            return Err(ActionError::InvalidClaim);
        }
        if !self.commits.contains_key(condition) {
            self.charge_filing(requester, FilingSubject::FundingLock(condition))?;
        }
        if self.commits.get(condition).is_none_or(|it| it.offer.total < commit.offer.total) {
            self.insert_commit(**condition, commit.clone());
            self.mark_changed(RecordKey::Commit(**condition));
            self.complete_draws(commit.offer.hash);
        }
        Ok(())
    }

    /// Keeps `close` for the beneficiary, unless a close with as high a total is filed (V14).
    pub(crate) fn file_close(
        &mut self,
        requester: NodeKey,
        condition: &FundingCondition,
        close: &FundingClose,
    ) -> Result<(), ActionError> {
        let filed = self.funding_closes.get(condition);
        if filed != Some(close) && !close.verify(condition) {
            return Err(ActionError::InvalidClaim);
        }
        if filed.is_none_or(|it| it.total < close.total) {
            if filed.is_none() {
                self.charge_filing(requester, FilingSubject::FundingLock(condition))?;
            }
            self.funding_closes.insert(*condition, *close);
            self.mark_changed(RecordKey::FundingClose(*condition));
        }
        Ok(())
    }

    /// The answers to the queries among `actions`. A commit that a claim has passed is omitted. That of the
    /// claim itself has the terms of the sale, which the beneficiary may have lost (V14h).
    pub(crate) fn answer_filing_queries(&self, actions: &[Action]) -> Vec<FundingFilings> {
        let answer_query = |action: &Action| {
            let Action::QueryFilings { condition } = *action else { return None };
            let claim = self.claims.get(&condition);
            let commit = self.commits.get(&condition);
            let is_omitted =
                claim.is_some() && self.experiments.has_defect(Defect::NoClaimedCommit);
            let commit = commit
                .filter(|it| it.offer.total >= get_claim_total(claim) && !is_omitted)
                .cloned();
            let close = self.funding_closes.get(&condition).copied();
            let hub_close = self.hub_filings.get(&(condition, End::Payer)).cloned().map(Box::new);
            Some(FundingFilings { condition, claim: claim.cloned(), commit, close, hub_close })
        };
        actions.iter().take(MAX_ACTION_COUNT).filter_map(answer_query).collect()
    }

    /// The locks with an undecided commit that are open in their offerer's filed state, on the unclosed
    /// channels of `account` (V14). Above [`MAX_FILED_LOCK_COUNT`], it lists those whose commit adds the most.
    pub(crate) fn list_filed_locks(&self, account: &NodeKey) -> Vec<FiledLock> {
        let ids = self.accounts.get(account).into_iter().flat_map(|it| &it.channels);
        let unclosed = ids.filter(|id| !matches!(self.channels[id].stage, Stage::Closed(_)));
        let mut locks = Vec::new();
        for (id, offerer) in unclosed.flat_map(|id| Side::BOTH.map(|side| (*id, side))) {
            let Some(filed) = self.filed_states.get(&(id, offerer)) else { continue };
            let is_outgoing = self.channels[&id].get_opening().parties[offerer].key == *account;
            for (index, entry) in filed.state.sides[offerer].funding.iter() {
                let condition = &entry.lock.condition;
                let Some(commit) = self.commits.get(condition) else { continue };
                let paid = entry.get_total().max(get_claim_total(self.claims.get(condition)));
                let amount = commit.offer.total.min(condition.capacity).saturating_sub(paid);
                if amount > Amount::ZERO && !entry.is_ended && !self.has_claim_expired(condition) {
                    let location = LockReference { channel: id, index };
                    locks.push((amount, FiledLock { location, is_outgoing, entry: entry.clone() }));
                }
            }
        }
        locks.sort_by_key(|(amount, _)| Reverse(*amount));
        locks.into_iter().take(MAX_FILED_LOCK_COUNT).map(|(_, lock)| lock).collect()
    }

    /// Ends a funding lock at the request of its receiver (V7, V8). A held lock only has `claim` filed.
    pub(crate) fn end_funding_lock(
        &mut self,
        requester: NodeKey,
        id: ChannelId,
        index: u64,
        claim: Option<&Arc<FundingClaim>>,
    ) -> Result<(), ActionError> {
        let (channel, side) = self.find_own_channel(&requester, id)?;
        let Stage::Closed(outcome) = &channel.stage else {
            return Err(ActionError::ChannelNotClosed(id));
        };
        let entry = outcome.funding[side.opposite()].get(index);
        let entry = entry.ok_or(ActionError::UnknownLock(index))?;
        let (condition, is_open) = (entry.lock.condition, !entry.is_ended);
        if let Some(claim) = claim {
            self.file_claim(requester, &condition, claim)?;
        }
        if is_open && matches!(self.find_funding_lock_rule(&condition), LockRule::Held) {
            return Err(ActionError::LockHeld(index));
        }
        self.pay_funding_lock((id, side.opposite(), index), true);
        Ok(())
    }

    /// Pays the funding locks of the closed channel `id` what is filed, and ends the expired ones.
    pub(crate) fn decide_funding_locks(&mut self, id: ChannelId) {
        for (location, condition) in self.list_open_funding_locks(id) {
            self.pay_funding_lock(location, self.has_claim_expired(&condition));
        }
    }

    pub(crate) fn index_funding_locks(&mut self, id: ChannelId) {
        for (location, condition) in self.list_open_funding_locks(id) {
            self.claim_timers.insert(make_timer(location, &condition));
            self.funding_locks.entry(condition).or_default().insert(location);
        }
    }

    pub(crate) fn list_open_funding_locks(
        &self,
        id: ChannelId,
    ) -> Vec<(FundingLocation, FundingCondition)> {
        let Stage::Closed(outcome) = &self.channels[&id].stage else { return Vec::new() };
        let locks = Side::BOTH.into_iter().flat_map(|offerer| {
            let open = outcome.funding[offerer].iter().filter(|(_, entry)| !entry.is_ended);
            open.map(move |(index, entry)| ((id, offerer, index), entry.lock.condition))
        });
        locks.collect()
    }

    /// Pays the receiver what the highest filed claim adds, and with `is_ended` the offerer the rest.
    pub(crate) fn pay_funding_lock(&mut self, location: FundingLocation, is_ended: bool) {
        let (id, offerer, index) = location;
        let Stage::Closed(outcome) = &self.channels[&id].stage else { return };
        let Some(old) = outcome.funding[offerer].get_open(index).cloned() else { return };
        let condition = old.lock.condition;
        let (claim, is_ended) = match self.find_funding_lock_rule(&condition) {
            LockRule::Ordinary => (self.claims.get(&condition), is_ended),
            LockRule::Held => return,
            LockRule::Ended { claim, .. } => (claim, true),
        };
        let claim = claim.filter(|claim| claim.get_total() > old.get_total());
        if claim.is_some() || is_ended {
            self.replace_funding_entry(location, &old, old.to_redeemed(claim, is_ended));
        }
    }

    /// Replaces the open entry `old` at `location` with `new`, and pays both parties the difference.
    fn replace_funding_entry(
        &mut self,
        location: FundingLocation,
        old: &FundingEntry,
        new: FundingEntry,
    ) {
        let (id, offerer, index) = location;
        let (condition, is_ended) = (old.lock.condition, new.is_ended);
        let (payout, refund) = split_difference(old, &new);
        self.edit_outcome(id).funding[offerer].insert(index, new);
        self.pay_party(id, offerer.opposite(), payout);
        self.pay_party(id, offerer, refund);
        if is_ended {
            self.unindex_funding_lock(location, &condition);
        }
    }

    pub(crate) fn unindex_funding_lock(
        &mut self,
        location: FundingLocation,
        condition: &FundingCondition,
    ) {
        self.claim_timers.remove(&make_timer(location, condition));
        remove_from_index(&mut self.funding_locks, condition, &location);
    }
}

fn make_timer(
    location: FundingLocation,
    condition: &FundingCondition,
) -> (meshpay_base::Timestamp, Timer) {
    (get_refund_time(condition.get_claim_expiry()), Timer::FundingLock(location))
}

/// What the receiver and the offerer get when a lock changes from `old` to `new`.
fn split_difference(old: &FundingEntry, new: &FundingEntry) -> (Amount, Amount) {
    let payout = new.get_payout().checked_sub(old.get_payout()).expect("a total only rises");
    let freed = old.get_locked_amount().checked_sub(new.get_locked_amount());
    (
        payout,
        freed.and_then(|it| it.checked_sub(payout)).expect("a lock pays what it holds at most"),
    )
}
