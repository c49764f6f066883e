//! Releases and ends of pending locks that a restore has lost. The offerer may have refunded the previous
//! hop, so such a lock must not pay a later filing.

use std::collections::{BTreeMap, BTreeSet};

use meshpay_base::Timestamp;
use meshpay_protocol::codec::Digest;
use meshpay_protocol::funding::{FundingEntry, get_claim_total};
use meshpay_protocol::ledger::{Claim, ExpiredLocks, LockOutcome, LostEnd, Outcome};
use meshpay_protocol::limits::DISPUTE_WINDOW;
use meshpay_protocol::state::{Opening, Side};
use meshpay_protocol::{Amount, ChannelId, NodeKey};

use crate::disputes::downtime::get_refund_time;
use crate::filings::funding::FundingLocation;
use crate::records::{RecordKey, Stage};
use crate::state::{LedgerState, Timer};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct RestoreConfirmations {
    /// The restore time that each account has confirmed.
    by_account: BTreeMap<NodeKey, Timestamp>,
    /// The funding locks that end once their claim is paid. After a restart they wait for their claim expiry.
    pub deferred_ends: BTreeSet<FundingLocation>,
}

/// The [`ExpiredLocks`] elements of the locks in `outcome` that can pay no more: those that `account` offered,
/// and the ordinary ones that it received.
pub(crate) fn iter_ended_locks(
    opening: &Opening,
    outcome: &Outcome,
    account: &NodeKey,
) -> impl Iterator<Item = (Digest, Amount)> {
    let (id, side) = (opening.to_channel_id(), opening.find_side(account).expect("it is a party"));
    let refunded = (outcome.locks.iter()).filter(|it| it.claim == Claim::Refunded).map(move |it| {
        let hash = if it.offerer == side { hash_lock_outcome } else { hash_received_lock };
        (hash(id, it), Amount::ZERO)
    });
    refunded.chain(outcome.funding[side].iter_ended(0).map(move |(index, entry)| {
        (ExpiredLocks::hash_ended_lock((id, side, index), &entry.lock.condition), entry.get_total())
    }))
}

fn hash_lock_outcome(id: ChannelId, entry: &LockOutcome) -> Digest {
    ExpiredLocks::hash_ended_lock((id, entry.offerer, entry.index), &entry.lock.condition)
}

/// As [`hash_lock_outcome`], in a statement for the lock's receiver.
fn hash_received_lock(id: ChannelId, entry: &LockOutcome) -> Digest {
    ExpiredLocks::hash_ended_lock(
        (id, entry.offerer, entry.index),
        &("received", entry.lock.condition),
    )
}

impl LedgerState {
    /// The time of the last loss of a revision, or of a copy that the operator has not accepted yet.
    fn get_last_restore_time(&self) -> Option<Timestamp> {
        self.revisions.accepted_loss_time.max(self.revisions.copy_time)
    }

    /// That time, until every node has had a dispute window to sync.
    pub(crate) fn get_restore_time(&self) -> Option<Timestamp> {
        let time = self.get_last_restore_time()?;
        (self.time < self.postpone_deadline(time + DISPUTE_WINDOW)).then_some(time)
    }

    /// Adds the end of that window to the timers. An accepted copy falls back to the loss before it.
    pub(crate) fn index_restore(&mut self) {
        let times = [self.revisions.accepted_loss_time, self.revisions.copy_time];
        self.timers
            .extend(times.into_iter().flatten().map(|it| (it + DISPUTE_WINDOW, Timer::Restore)));
    }

    /// Whether `side` may yet show that a pending lock of channel `id` had ended.
    pub(crate) fn awaits_confirmation(&self, id: ChannelId, side: Side) -> bool {
        self.get_restore_time().is_some_and(|restore_time| {
            let key = &self.channels[&id].get_opening().parties[side].key;
            self.confirmations.by_account.get(key) != Some(&restore_time)
        })
    }

    /// The restored total of the ended lock with `digest`. A statement after `claim_expiry` has no effect:
    /// it may be of an expiry, which must be the same on every hop.
    fn find_ended_total(&self, digest: &Digest, claim_expiry: Timestamp) -> Option<Amount> {
        self.find_restored_total(digest, self.postpone_expiry(get_refund_time(claim_expiry)))
    }

    /// As [`find_claim`](Self::find_claim), for the pending lock `entry` of channel `id`.
    pub(crate) fn find_channel_claim(&self, id: ChannelId, entry: &LockOutcome) -> Option<Claim> {
        let is_restored = |digest: &Digest| {
            self.find_ended_total(digest, entry.lock.get_claim_expiry()).is_some()
        };
        // A relay's release counts only while its next hop has not paid.
        if !self.restored_expiries.is_empty()
            && (is_restored(&hash_lock_outcome(id, entry))
                || is_restored(&hash_received_lock(id, entry))
                    && !self.iter_next_claims(id, entry).any(|it| matches!(it, Claim::Paid(_))))
        {
            return Some(Claim::Refunded);
        }
        // A relay may yet show that both of its hops were refunded.
        let awaits_relay = || {
            self.awaits_confirmation(id, entry.offerer.opposite())
                && self.iter_next_claims(id, entry).next().is_some()
        };
        self.find_claim(&entry.lock).filter(|claim| {
            *claim == Claim::Refunded
                || !self.awaits_confirmation(id, entry.offerer) && !awaits_relay()
        })
    }

    /// The claims on the locks with the condition of `entry` that its receiver offered on closed channels.
    fn iter_next_claims(&self, id: ChannelId, entry: &LockOutcome) -> impl Iterator<Item = &Claim> {
        let receiver = &self.channels[&id].get_opening().parties[entry.offerer.opposite()].key;
        let condition = entry.lock.condition;
        self.iter_channels(receiver).flat_map(move |channel| {
            let side = channel.get_opening().find_side(receiver);
            let locks = match &channel.stage {
                Stage::Closed(outcome) => outcome.locks.as_slice(),
                Stage::Open | Stage::Disputed(_) => &[],
            };
            let next = locks
                .iter()
                .filter(move |it| Some(it.offerer) == side && it.lock.condition == condition);
            next.map(|it| &it.claim)
        })
    }

    /// The entry with which the open funding lock `old` at `location` had ended in lost records.
    pub(crate) fn find_restored_end(
        &self,
        location: FundingLocation,
        old: &FundingEntry,
    ) -> Option<FundingEntry> {
        if self.restored_ends.is_empty() {
            return None;
        }
        let digest = ExpiredLocks::hash_ended_lock(location, &old.lock.condition);
        let claim = self.restored_ends.get(&digest)?.as_ref();
        Some(old.to_redeemed(claim.filter(|it| it.voucher.total > old.get_total()), true))
    }

    /// Stores the `ends` that a restored statement covers, also for channels that have yet to close again.
    /// With the current `restore_time`, the other pending locks that `requester` offered may pay.
    pub(crate) fn confirm_restore(
        &mut self,
        requester: NodeKey,
        restore_time: Option<Timestamp>,
        ends: &[LostEnd],
    ) {
        for LostEnd { channel, offerer, index, condition, claim } in ends {
            let location = (*channel, *offerer, *index);
            let digest = ExpiredLocks::hash_ended_lock(location, condition);
            let restored_total = self.find_ended_total(&digest, condition.get_claim_expiry());
            if restored_total == Some(get_claim_total(claim.as_ref()))
                && !self.restored_ends.contains_key(&digest)
                && claim.as_ref().is_none_or(|claim| condition.is_met_by(claim))
            {
                self.restored_ends.insert(digest, claim.clone());
                self.mark_changed(RecordKey::RestoredEnd(digest));
                if self.channels.contains_key(channel) {
                    self.pay_funding_lock(location, false);
                }
            }
        }
        if let Some(time) = restore_time.filter(|time| Some(*time) == self.get_restore_time())
            && self.confirmations.by_account.insert(requester, time) != Some(time)
        {
            self.decide_pending_locks(self.accounts[&requester].channels.clone());
        }
    }

    pub(crate) fn decide_all_pending_locks(&mut self) {
        self.decide_pending_locks(self.channels.keys().copied().collect());
    }

    fn decide_pending_locks(&mut self, ids: Vec<ChannelId>) {
        for id in ids {
            self.decide_claims(id);
            self.decide_funding_locks(id);
        }
    }
}
