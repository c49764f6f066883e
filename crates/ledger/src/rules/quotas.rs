//! Daily quotas on the records that visitors add. The ledger cannot tell an invented condition from
//! that of a lock on an open channel, so an account may file as much as its channels can hold.

use std::collections::BTreeMap;

use meshpay_protocol::funding::FundingCondition;
use meshpay_protocol::limits::{MAX_FUNDING_LOCK_COUNT, MAX_LOCK_COUNT};
use meshpay_protocol::state::{Opening, Operation, SignedState};
use meshpay_protocol::{Condition, NodeKey};

use super::Ledger;
use super::records::Stage;
use crate::error::ActionError;
use crate::limits::{
    BASE_FILING_QUOTA, FILING_QUOTA_PER_LOCK, QUOTA_PERIOD, UNENROLLED_OPENING_QUOTA,
};

/// The use of each quota in the current period. It is not stored, so a restart begins a new period.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Quotas {
    period_index: u64,
    counts: BTreeMap<Quota, u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Quota {
    Filings(NodeKey),
    /// Further filings for the locks in an account's submitted states. A channel peer can use up the
    /// first quota by delaying its signatures, but it cannot add to these locks.
    SubmittedLockFilings(NodeKey),
    UnenrolledOpenings,
}

/// The condition that a filing is about.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum FilingSubject<'a> {
    Lock(&'a Condition),
    FundingLock(&'a FundingCondition),
}

impl FilingSubject<'_> {
    fn is_added_by(self, operation: &Operation) -> bool {
        match operation {
            Operation::Add(lock) => self == FilingSubject::Lock(&lock.condition),
            Operation::AddFunding(lock) => self == FilingSubject::FundingLock(&lock.condition),
            _ => false,
        }
    }

    fn is_in_evidence(self, evidence: &SignedState) -> bool {
        evidence.list.iter().flatten().any(|operation| self.is_added_by(operation))
            || evidence.state.sides.iter().any(|side| match self {
                Self::Lock(condition) => {
                    side.locks.values().any(|it| it.lock.condition == *condition)
                }
                Self::FundingLock(condition) => {
                    side.funding.iter().any(|(_, it)| it.lock.condition == *condition)
                }
            })
    }
}

impl Ledger {
    /// Counts a new record about `subject` against a quota of `visitor`, unless a pending lock waits for it.
    pub(super) fn charge_filing(
        &mut self,
        visitor: NodeKey,
        subject: FilingSubject<'_>,
    ) -> Result<(), ActionError> {
        let is_awaited = match subject {
            FilingSubject::Lock(condition) => self.claimants.contains_key(condition),
            FilingSubject::FundingLock(condition) => self.funding_locks.contains_key(condition),
        };
        let limit = self.compute_filing_quota(&visitor);
        let is_admitted = is_awaited
            || self.try_charge(Quota::Filings(visitor), limit)
            || self.has_submitted_lock(&visitor, subject)
                && self.try_charge(Quota::SubmittedLockFilings(visitor), limit);
        if is_admitted { Ok(()) } else { Err(ActionError::FilingQuotaReached(limit)) }
    }

    /// Counts a new channel, unless the limit on the channels of an enrolled party bounds it. Other keys cost nothing.
    pub(super) fn charge_opening(&mut self, opening: &Opening) -> Result<(), ActionError> {
        let is_admitted =
            opening.parties.iter().any(|party| self.enrolled_keys.contains(&party.key))
                || self.try_charge(Quota::UnenrolledOpenings, UNENROLLED_OPENING_QUOTA);
        if is_admitted { Ok(()) } else { Err(ActionError::OpeningQuotaReached) }
    }

    fn try_charge(&mut self, quota: Quota, limit: u64) -> bool {
        let Some(quotas) = &mut self.quotas else { return true };
        let period_index = self.time.0 / QUOTA_PERIOD.as_secs();
        if quotas.period_index != period_index {
            *quotas = Quotas { period_index, counts: BTreeMap::new() };
        }
        let count = quotas.counts.entry(quota).or_default();
        let is_admitted = *count < limit;
        *count += u64::from(is_admitted);
        is_admitted
    }

    fn compute_filing_quota(&self, account: &NodeKey) -> u64 {
        const SLOT_COUNT: u64 = (MAX_LOCK_COUNT + MAX_FUNDING_LOCK_COUNT) as u64;
        let funded = self.iter_channels(account).filter(|it| !matches!(it.stage, Stage::Closed(_)));
        // An open lock holds at least one cent.
        let lock_count: u64 =
            funded.map(|it| it.get_opening().sum_deposits().0.min(SLOT_COUNT)).sum();
        let base = if self.enrolled_keys.contains(account) { BASE_FILING_QUOTA } else { 0 };
        base + FILING_QUOTA_PER_LOCK * lock_count
    }

    /// Whether a dispute of `account`, or a state that it has filed, holds a lock of `subject`.
    fn has_submitted_lock(&self, account: &NodeKey, subject: FilingSubject<'_>) -> bool {
        self.accounts[account].channels.iter().any(|id| {
            let channel = &self.channels[id];
            let side = channel.get_opening().find_side(account).expect("the account is a party");
            self.filed_states.get(&(*id, side)).is_some_and(|it| subject.is_in_evidence(it))
                || matches!(&channel.stage, Stage::Disputed(dispute)
                    if dispute.submitted.iter().flatten().any(|it| subject.is_in_evidence(it))
                        || dispute.offered.iter().flatten().flatten().any(|it| subject.is_added_by(it)))
        })
    }
}
