//! The funding locks of one channel end, and the operations on them that wait for a list.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use meshpay_base::Instant;

use super::Channel;
use crate::amount::Amount;
use crate::funding::{
    FundingClaim, FundingCondition, FundingEntry, FundingLock, FundingSet, get_claim_total,
};
use crate::ledger::LedgerStatus;
use crate::limits::{FUNDING_BATCH_SIZE, MAX_FUNDING_LOCK_COUNT};
use crate::lock::ReleaseCause;
use crate::route::ReleaseReason;
use crate::state::{Operation, OperationList, Side};

/// The operations on funding locks that a list with an ordinary lock or resolution takes along. A
/// claim has about 210 bytes, and the payment waits for the whole message.
const PIGGYBACK_BATCH_SIZE: usize = 8;

/// An incoming lock's index and condition. An old copy may hold another lock at the same index.
type LockKey = (u64, FundingCondition);

/// What waits unsigned. A boot loses it, and the resume derives it again.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct FundingQueue {
    /// The locks to add, each with the time at which it is withdrawn.
    pub locks: Vec<(Arc<FundingLock>, Instant)>,
    /// Since when `claims` has not been empty.
    pub claims_since: Option<Instant>,
    /// The ended outgoing lock from which the next search for droppable ones starts.
    pub drop_cursor: u64,
    claims: BTreeMap<LockKey, Arc<FundingClaim>>,
    ends: BTreeMap<LockKey, Option<ReleaseReason>>,
    /// Where the last full batch of `claims` stopped, so that no index starves.
    claim_cursor: Option<LockKey>,
}

impl FundingQueue {
    pub fn has_claims(&self) -> bool {
        !self.claims.is_empty()
    }

    /// The queued claim for the incoming lock `index` with `condition`.
    pub fn get_claim(
        &self,
        index: u64,
        condition: &FundingCondition,
    ) -> Option<&Arc<FundingClaim>> {
        self.claims.get(&(index, *condition))
    }

    fn insert_claim(&mut self, key: LockKey, claim: Arc<FundingClaim>) {
        if get_claim_total(self.claims.get(&key)) < claim.get_total() {
            self.claims.insert(key, claim);
        }
    }

    fn pop_claim(&mut self) -> Option<(LockKey, Arc<FundingClaim>)> {
        let next = self.claim_cursor.and_then(|cursor| self.claims.range(cursor..).next());
        let key = *next.or_else(|| self.claims.first_key_value())?.0;
        let claim = self.claims.remove(&key)?;
        self.claim_cursor = self.has_claims().then_some(key);
        Some((key, claim))
    }
}

impl Channel {
    /// The funding locks of `offerer`: by the ledger's outcome if there is one (L6).
    pub fn get_funding_set(&self, offerer: Side) -> &FundingSet {
        match self.get_status() {
            LedgerStatus::Closed(outcome) => &outcome.funding[offerer],
            _ => &self.copy.state.sides[offerer].funding,
        }
    }

    /// The outgoing funding locks that are signed and not committed.
    pub fn iter_signed_funding_locks(&self) -> impl Iterator<Item = (u64, &Arc<FundingLock>)> {
        let operations = if self.is_closed() { &[] } else { self.copy.get_pending_operations() };
        self.own_state().iter_adds(operations).filter_map(|(index, operation)| match operation {
            Operation::AddFunding(lock) => Some((index, lock)),
            _ => None,
        })
    }

    /// The outgoing funding locks that are not in the committed state yet: signed or queued.
    pub fn iter_uncommitted_funding_locks(&self) -> impl Iterator<Item = &Arc<FundingLock>> {
        let signed = self.iter_signed_funding_locks().map(|(_, lock)| lock);
        signed.chain(self.funding_queue.locks.iter().map(|(lock, _)| lock))
    }

    /// Whether the peer, or the ledger in its stead, has signed that the incoming funding lock
    /// `index` has paid `total` or has ended.
    pub fn is_total_countersigned(&self, index: u64, total: Amount) -> bool {
        let is_covered = |funding: &FundingSet| {
            funding.get_open(index).is_none_or(|entry| entry.get_total() >= total)
        };
        if self.is_closed() {
            return is_covered(self.get_funding_set(self.peer_side()));
        }
        let signed = &self.copy.record.evidence.state.sides[self.peer_side()];
        index < signed.next_lock_index && is_covered(&signed.funding)
    }

    /// Queues `claim` for the incoming lock `index`, unless the lock or the queue has one as high.
    pub fn queue_claim(
        &mut self,
        index: u64,
        condition: &FundingCondition,
        claim: Arc<FundingClaim>,
    ) {
        let is_redeemed = self.get_funding_set(self.peer_side()).get(index).is_some_and(|entry| {
            entry.lock.condition == *condition
                && (entry.is_ended || entry.get_total() >= claim.get_total())
        });
        if !is_redeemed {
            self.funding_queue.insert_claim((index, *condition), claim);
        }
    }

    /// Queues the end of the incoming lock `key`. It keeps `claim` even if the committed state has
    /// redeemed it, since a resume may replace that state.
    pub fn queue_end(
        &mut self,
        key: LockKey,
        claim: Option<Arc<FundingClaim>>,
        reason: Option<ReleaseReason>,
    ) {
        self.funding_queue.ends.entry(key).or_insert(reason);
        if let Some(claim) = claim {
            self.funding_queue.insert_claim(key, claim);
        }
    }

    /// Whether this end has decided to end the incoming lock `index` with `condition`.
    pub fn is_ending(&self, index: u64, condition: &FundingCondition) -> bool {
        let is_end = |operation: &Operation| matches!(operation, Operation::End { index: other, .. } if *other == index);
        self.funding_queue.ends.contains_key(&(index, *condition))
            || self.copy.iter_unconfirmed_operations().any(is_end)
    }

    /// The total with which the incoming `entry` has ended, or with which this end has signed its end.
    pub fn find_final_total(&self, index: u64, entry: &FundingEntry) -> Option<Amount> {
        let signed = self.copy.iter_unconfirmed_operations().find_map(|it| match it {
            Operation::End { index: other, claim, .. } if *other == index => {
                Some(get_claim_total(claim.as_ref()).max(entry.get_total()))
            }
            _ => None,
        });
        entry.is_ended.then(|| entry.get_total()).or(signed)
    }

    /// The highest claim that this end has redeemed, signed or queued for the incoming `entry`.
    pub fn find_highest_claim<'a>(
        &'a self,
        index: u64,
        entry: &'a FundingEntry,
    ) -> Option<&'a Arc<FundingClaim>> {
        let signed = self.copy.iter_unconfirmed_operations();
        let signed = signed.filter_map(Operation::get_redeemed_claim);
        let signed = signed.filter(|(other, _)| *other == index).map(|(_, claim)| claim);
        let queued = self.funding_queue.get_claim(index, &entry.lock.condition);
        signed.chain(queued).chain(&entry.claim).max_by_key(|claim| claim.get_total())
    }

    /// Each incoming funding lock that has a [highest claim](Self::find_highest_claim), by ascending index.
    pub fn iter_highest_claims(
        &self,
    ) -> impl Iterator<Item = (u64, &FundingEntry, &Arc<FundingClaim>)> {
        let incoming = self.get_funding_set(self.peer_side());
        let signed = self.copy.iter_unconfirmed_operations();
        let signed = signed.filter_map(Operation::get_redeemed_claim).map(|(index, _)| index);
        let queued = self.funding_queue.claims.keys().map(|(index, _)| *index);
        let committed = incoming.iter_claimed().map(|(index, _)| index);
        BTreeSet::from_iter(committed.chain(signed).chain(queued)).into_iter().filter_map(|index| {
            let entry = incoming.get(index)?;
            Some((index, entry, self.find_highest_claim(index, entry)?))
        })
    }

    /// Moves up to `max_count` queued funding locks to `list`.
    fn append_funding_locks(&mut self, list: &mut OperationList, max_count: usize) {
        for _ in 0..max_count {
            let amount = self.funding_queue.locks[0].0.amount;
            let added = list.iter().map(|operation| match operation {
                Operation::Add(lock) => lock.amount,
                Operation::AddFunding(lock) => lock.amount,
                _ => Amount::ZERO,
            });
            if self.get_spendable() < added.chain([amount]).sum() {
                return;
            }
            list.push(Operation::AddFunding(self.funding_queue.locks.remove(0).0));
        }
    }

    /// Appends a batch of ends to `list`. Adds and claims follow only if the list is sent anyway, or
    /// if they are due, since a list blocks this end's next one for a round trip.
    pub fn append_funding_operations(
        &mut self,
        list: &mut OperationList,
        are_adds_due: bool,
        are_claims_due: bool,
    ) {
        let batch_size = if list.is_empty() { FUNDING_BATCH_SIZE } else { PIGGYBACK_BATCH_SIZE };
        let max_length = list.len() + batch_size;
        let incoming = self.peer_state().funding.clone();
        let free_count = MAX_FUNDING_LOCK_COUNT.saturating_sub(self.own_state().funding.len());
        let get_total = |(index, condition): &LockKey| {
            let entry = incoming.get_open(*index).filter(|it| it.lock.condition == *condition);
            entry.map(FundingEntry::get_total)
        };
        let queue = &mut self.funding_queue;
        while list.len() < max_length
            && let Some((key, reason)) = queue.ends.pop_first()
        {
            let claim = queue.claims.remove(&key);
            if let Some(total) = get_total(&key) {
                let claim = claim.filter(|claim| claim.get_total() > total);
                list.push(Operation::End { index: key.0, claim, reason });
            }
        }
        if self.can_add_locks() && (are_adds_due || are_claims_due || !list.is_empty()) {
            let count = self.funding_queue.locks.len().min(free_count).min(max_length - list.len());
            self.append_funding_locks(list, count);
        }
        let queue = &mut self.funding_queue;
        while (are_claims_due || !list.is_empty())
            && list.len() < max_length
            && let Some((key, claim)) = queue.pop_claim()
        {
            if get_total(&key).is_some_and(|total| claim.get_total() > total) {
                list.push(Operation::Redeem { index: key.0, claim });
            }
        }
        if !queue.has_claims() {
            queue.claims_since = None;
        }
    }

    /// Removes the queued funding locks that have expired, or that the channel can no longer add.
    /// Ordinary locks take the funds first.
    pub fn take_unviable_funding_locks(
        &mut self,
        now: Instant,
    ) -> Vec<(Arc<FundingLock>, ReleaseCause)> {
        if self.funding_queue.locks.is_empty() {
            return Vec::new();
        }
        let queued = std::mem::take(&mut self.funding_queue.locks);
        let mut filter = self.create_queue_filter(now, self.get_spendable());
        let mut removed = Vec::new();
        for (lock, expires_at) in queued {
            match filter(lock.amount, expires_at) {
                Ok(()) => self.funding_queue.locks.push((lock, expires_at)),
                Err(cause) => removed.push((lock, cause)),
            }
        }
        removed
    }
}
