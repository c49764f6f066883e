//! Daily quotas on the records that requesters add. The ledger cannot tell an invented condition from
//! that of a lock on an open channel, so an account may file as much as its channels can hold.

use std::collections::BTreeMap;

use meshpay_protocol::funding::FundingCondition;
use meshpay_protocol::limits::{MAX_DAILY_REFILL_COUNT, MAX_FUNDING_LOCK_COUNT, MAX_LOCK_COUNT};
use meshpay_protocol::state::{Opening, Operation, Side, SignedState};
use meshpay_protocol::{ChannelId, Condition, NodeKey};

use crate::error::ActionError;
use crate::limits::{
    BASE_FILING_QUOTA, FILING_QUOTA_PER_LOCK, QUOTA_PERIOD, UNENROLLED_OPENING_QUOTA,
};
use crate::records::Stage;
use crate::state::LedgerState;

/// The use of each quota in the current period. It is not stored, so a restart begins a new period.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Quotas {
    period_index: u64,
    counts: BTreeMap<Quota, u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Quota {
    Filings(NodeKey),
    /// Further filings for the open locks in one channel's submitted states. A channel peer can use up
    /// the first quota by delaying its signatures, but it cannot add to these locks.
    SubmittedLockFilings(NodeKey, ChannelId),
    /// Further filings of the proofs and claims inside one channel's submitted states.
    EvidenceFilings(NodeKey, ChannelId),
    UnenrolledOpenings,
    Refills(ChannelId, Side),
}

/// Who files a record.
#[derive(Clone, Copy)]
pub(crate) struct Filer {
    pub account: NodeKey,
    /// The channel whose submitted state holds the proof or claim.
    pub evidence_channel: Option<ChannelId>,
}

impl From<NodeKey> for Filer {
    fn from(account: NodeKey) -> Self {
        Self { account, evidence_channel: None }
    }
}

/// The condition that a filing is about.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum FilingSubject<'a> {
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
                Self::Lock(condition) => side
                    .locks
                    .values()
                    .any(|it| it.proof.is_none() && it.lock.condition == *condition),
                Self::FundingLock(condition) => side
                    .funding
                    .iter()
                    .any(|(_, it)| !it.is_ended && it.lock.condition == *condition),
            })
    }
}

impl LedgerState {
    /// Counts a new record about `subject` against a quota of `filer`, unless a pending lock waits for it.
    pub(crate) fn charge_filing(
        &mut self,
        filer: impl Into<Filer>,
        subject: FilingSubject<'_>,
    ) -> Result<(), ActionError> {
        let is_awaited = match subject {
            FilingSubject::Lock(condition) => self.claimants.contains_key(condition),
            FilingSubject::FundingLock(condition) => self.funding_locks.contains_key(condition),
        };
        let Filer { account, evidence_channel } = filer.into();
        let limit = self.compute_filing_quota(&account);
        let is_admitted = is_awaited
            || self.try_charge(Quota::Filings(account), limit)
            || evidence_channel.is_some_and(|id| {
                self.try_charge(Quota::EvidenceFilings(account, id), self.compute_channel_quota(id))
            })
            || self.list_channels_with_submitted_lock(&account, subject).into_iter().any(|id| {
                let quota = Quota::SubmittedLockFilings(account, id);
                self.try_charge(quota, self.compute_channel_quota(id))
            });
        if is_admitted { Ok(()) } else { Err(ActionError::FilingQuotaReached(limit)) }
    }

    /// Counts a new channel, unless the limit on the channels of an enrolled party bounds it. Other keys cost nothing.
    pub(crate) fn charge_opening(&mut self, opening: &Opening) -> Result<(), ActionError> {
        let is_admitted =
            opening.parties.iter().any(|party| self.enrolled_keys.contains(&party.key))
                || self.try_charge(Quota::UnenrolledOpenings, UNENROLLED_OPENING_QUOTA);
        if is_admitted { Ok(()) } else { Err(ActionError::OpeningQuotaReached) }
    }

    /// Whether `side` may refill channel `id` again in this period.
    pub(crate) fn has_refill_quota(&self, id: ChannelId, side: Side) -> bool {
        let count = self.quotas.counts.get(&Quota::Refills(id, side));
        self.quotas.period_index != self.get_period_index()
            || count.is_none_or(|count| *count < MAX_DAILY_REFILL_COUNT)
    }

    pub(crate) fn charge_refill(&mut self, id: ChannelId, side: Side) {
        self.try_charge(Quota::Refills(id, side), MAX_DAILY_REFILL_COUNT);
    }

    fn get_period_index(&self) -> u64 {
        self.time.0 / QUOTA_PERIOD.as_secs()
    }

    fn try_charge(&mut self, quota: Quota, limit: u64) -> bool {
        let period_index = self.get_period_index();
        let quotas = &mut self.quotas;
        if quotas.period_index != period_index {
            *quotas = Quotas { period_index, counts: BTreeMap::new() };
        }
        let count = quotas.counts.entry(quota).or_default();
        let is_admitted = *count < limit;
        *count += u64::from(is_admitted);
        is_admitted
    }

    fn compute_filing_quota(&self, account: &NodeKey) -> u64 {
        let base = if self.enrolled_keys.contains(account) { BASE_FILING_QUOTA } else { 0 };
        let ids = self.accounts[account].channels.iter();
        base + ids.map(|id| self.compute_channel_quota(*id)).sum::<u64>()
    }

    /// A closed channel has no quota, since its pending locks need none.
    fn compute_channel_quota(&self, id: ChannelId) -> u64 {
        const SLOT_COUNT: u64 = (MAX_LOCK_COUNT + MAX_FUNDING_LOCK_COUNT) as u64;
        let channel = &self.channels[&id];
        if matches!(channel.stage, Stage::Closed(_)) {
            return 0;
        }
        // An open lock holds at least one cent.
        FILING_QUOTA_PER_LOCK * channel.get_total().0.min(SLOT_COUNT)
    }

    /// The channels of `account` whose dispute, or whose state that it has filed, holds an open lock of `subject`.
    fn list_channels_with_submitted_lock(
        &self,
        account: &NodeKey,
        subject: FilingSubject<'_>,
    ) -> Vec<ChannelId> {
        let ids = self.accounts[account].channels.iter().copied().filter(|id| {
            let channel = &self.channels[id];
            let side = channel.get_opening().find_side(account).expect("the account is a party");
            self.filed_states.get(&(*id, side)).is_some_and(|it| subject.is_in_evidence(it))
                || matches!(&channel.stage, Stage::Disputed(dispute)
                    if dispute.submitted.iter().flatten().any(|it| subject.is_in_evidence(it))
                        || dispute.offered.iter().flatten().flatten().any(|it| subject.is_added_by(it)))
        });
        ids.collect()
    }
}
