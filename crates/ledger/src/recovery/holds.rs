//! The pending locks and the closes that only the operator can decide after a loss of records (X5, X6).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use meshpay_base::Timestamp;
use meshpay_protocol::codec::{Digest, embedded, hash};
use meshpay_protocol::funding::{FundingClaim, FundingCondition, get_claim_total};
use meshpay_protocol::ledger::{Claim, Epoch};
use meshpay_protocol::limits::{CLOCK_TOLERANCE, MAX_DEADLINE_DISTANCE, MAX_EXPIRY_DISTANCE};
use meshpay_protocol::state::Side;
use meshpay_protocol::{Amount, ChannelId, Condition, Defect, Lock, Proof};
use minicbor::{Decode, Encode};

use crate::error::RecoveryError;
use crate::records::{RecordKey, Stage};
use crate::state::LedgerState;
use crate::wire::recovery::{HeldLock, Hop, LockResolution};

/// The operator's decision for all locks with one condition, on channels that are closed now or later.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Encode, Decode)]
#[cbor(flat)]
pub enum LockDecision {
    /// The ordinary rules apply, until the next loss of records after this epoch.
    #[n(0)]
    Resumed(#[n(0)] Epoch),
    /// Each lock ends with the most that one of them had paid: an ordinary one with `proof`, a funding lock
    /// with `claim`.
    #[n(1)]
    Ended {
        #[n(0)]
        proof: Option<Proof>,
        #[cbor(n(1), with = "embedded")]
        claim: Option<Arc<FundingClaim>>,
    },
}

/// What decides a pending lock.
pub(crate) enum LockRule<'a> {
    /// Its proof or claims, its release and its expiry.
    Ordinary,
    /// Nothing yet.
    Held,
    /// See [`LockDecision::Ended`].
    Ended { proof: Option<&'a Proof>, claim: Option<&'a Arc<FundingClaim>> },
}

/// The locks of closed channels that have one condition.
#[derive(Default)]
struct LockGroup<'a> {
    is_held: bool,
    is_filed: bool,
    hops: Vec<Hop>,
    paid_proof: Option<&'a Proof>,
    paid_claim: Option<&'a Arc<FundingClaim>>,
}

fn hash_condition(condition: &Condition) -> Digest {
    hash("held-lock", condition)
}

fn hash_funding_condition(condition: &FundingCondition) -> Digest {
    hash("held-funding-lock", condition)
}

impl LedgerState {
    pub(crate) fn find_lock_rule(&self, lock: &Lock) -> LockRule<'_> {
        self.find_rule(lock.deadline, MAX_DEADLINE_DISTANCE, || hash_condition(&lock.condition))
    }

    pub(crate) fn find_funding_lock_rule(&self, condition: &FundingCondition) -> LockRule<'_> {
        self.find_rule(condition.expiry, MAX_EXPIRY_DISTANCE, || hash_funding_condition(condition))
    }

    /// Holds a lock that may be older than the last loss of records (X6). No node admits a `deadline` that is
    /// more than `max_distance` after its own clock.
    fn find_rule(
        &self,
        deadline: Timestamp,
        max_distance: Duration,
        get_id: impl Fn() -> Digest,
    ) -> LockRule<'_> {
        if self
            .get_last_loss()
            .is_none_or(|loss| loss.start_time + max_distance + CLOCK_TOLERANCE < deadline)
            || self.experiments.has_defect(Defect::NoLockHold)
        {
            return LockRule::Ordinary;
        }
        match self.lock_decisions.get(&get_id()) {
            Some(LockDecision::Resumed(epoch)) if self.is_since_last_loss(*epoch) => {
                LockRule::Ordinary
            }
            Some(LockDecision::Ended { proof, claim }) => {
                LockRule::Ended { proof: proof.as_ref(), claim: claim.as_ref() }
            }
            Some(LockDecision::Resumed(_)) | None => LockRule::Held,
        }
    }

    /// When a proof of `lock` counts as filed, if a statement with `loss_time` returns it. While the lock is held
    /// no expiry has refunded a hop, so a late statement pays the same hops as one that the end has adopted (X6).
    pub(crate) fn get_lost_filing_time(&self, lock: &Lock, loss_time: Timestamp) -> Timestamp {
        match self.find_lock_rule(lock) {
            LockRule::Held => loss_time,
            _ => self.time,
        }
    }

    /// Maps the id of each condition in an undecided statement to the id of such a statement.
    fn index_undecided_conditions(&self) -> BTreeMap<Digest, Digest> {
        let mut statement_ids = BTreeMap::new();
        for id in self.list_undecided_statements() {
            let Some(outcome) = self.statements[&id].statement.get_outcome() else { continue };
            let ordinary = outcome.locks.iter().map(|it| hash_condition(&it.lock.condition));
            let funding = outcome.funding.iter().flat_map(|set| set.iter());
            let funding = funding.map(|(_, it)| hash_funding_condition(&it.lock.condition));
            statement_ids.extend(ordinary.chain(funding).map(|condition_id| (condition_id, id)));
        }
        statement_ids
    }

    /// Lists each condition with a held lock. It takes time linear in the size of the ledger.
    pub(crate) fn list_held_locks(&self) -> Vec<HeldLock> {
        let groups = self.group_held_locks().into_iter();
        groups.map(|(id, it)| HeldLock { id, is_filed: it.is_filed, hops: it.hops }).collect()
    }

    fn group_held_locks(&self) -> BTreeMap<Digest, LockGroup<'_>> {
        let mut groups = BTreeMap::<_, LockGroup<'_>>::new();
        for (id, channel) in self.channels.iter().filter(|_| self.get_last_loss().is_some()) {
            let Stage::Closed(outcome) = &channel.stage else { continue };
            let build_hop = |offerer: Side, amount, paid, is_pending| {
                let [offerer, receiver] =
                    [offerer, offerer.opposite()].map(|it| channel.get_opening().parties[it].key);
                Hop { channel: *id, offerer, receiver, amount, paid, is_pending }
            };
            for entry in &outcome.locks {
                let group = groups.entry(hash_condition(&entry.lock.condition)).or_default();
                let (amount, is_pending) = (entry.lock.amount, entry.claim == Claim::Pending);
                let mut paid = Amount::ZERO;
                if let Claim::Paid(proof) = &entry.claim {
                    group.paid_proof = Some(proof);
                    paid = amount;
                }
                group.is_held |=
                    is_pending && matches!(self.find_lock_rule(&entry.lock), LockRule::Held);
                group.is_filed = self.filings.contains_key(&entry.lock.condition);
                group.hops.push(build_hop(entry.offerer, amount, paid, is_pending));
            }
            for offerer in Side::BOTH {
                for (_, entry) in outcome.funding[offerer].iter() {
                    let (condition, is_pending) = (&entry.lock.condition, !entry.is_ended);
                    let group = groups.entry(hash_funding_condition(condition)).or_default();
                    if entry.get_total() > get_claim_total(group.paid_claim) {
                        group.paid_claim = entry.claim.as_ref();
                    }
                    group.is_held |= is_pending
                        && matches!(self.find_funding_lock_rule(condition), LockRule::Held);
                    group.is_filed = get_claim_total(self.claims.get(condition))
                        > get_claim_total(group.paid_claim);
                    let paid = entry.get_payout();
                    group.hops.push(build_hop(offerer, entry.lock.amount, paid, is_pending));
                }
            }
        }
        groups.retain(|_, group| group.is_held);
        groups
    }

    /// Decides all hops of each held condition in `ids`, or none if one is not held or is in an undecided
    /// statement, which may show how the lost records had decided it. Skips the `ids` that have this
    /// `resolution` already, since a failover can deliver a command twice.
    pub(crate) fn resolve_locks(
        &mut self,
        epoch: Epoch,
        ids: &[Digest],
        resolution: LockResolution,
    ) -> Result<(), RecoveryError> {
        let (groups, mut decisions) = (self.group_held_locks(), Vec::new());
        let statement_ids = self.index_undecided_conditions();
        for id in ids.iter().filter(|id| self.find_resolution(id) != Some(resolution)) {
            let group = groups.get(id).ok_or_else(|| RecoveryError::UnknownItem(id.to_string()))?;
            if let Some(&statement) = statement_ids.get(id) {
                return Err(RecoveryError::LockInUndecidedStatement { lock: *id, statement });
            }
            let decision = match resolution {
                LockResolution::Resume => LockDecision::Resumed(epoch),
                LockResolution::End => LockDecision::Ended {
                    proof: group.paid_proof.cloned(),
                    claim: group.paid_claim.cloned(),
                },
            };
            decisions.push((*id, decision, Vec::from_iter(group.hops.iter().map(|it| it.channel))));
        }
        for (id, decision, channels) in decisions {
            self.lock_decisions.insert(id, decision);
            self.mark_changed(RecordKey::LockDecision(id));
            for channel in channels {
                self.decide_claims(channel);
                self.decide_funding_locks(channel);
            }
        }
        Ok(())
    }

    /// Returns the operator's decision that is in force for the condition with `id`.
    fn find_resolution(&self, id: &Digest) -> Option<LockResolution> {
        match self.lock_decisions.get(id)? {
            LockDecision::Resumed(epoch) => {
                self.is_since_last_loss(*epoch).then_some(LockResolution::Resume)
            }
            LockDecision::Ended { .. } => Some(LockResolution::End),
        }
    }

    /// Whether channel `id` is not closed although its pair has opened another since, so that lost records
    /// have closed it. An end may have discarded its last state, so no dispute window decides it (X5).
    pub(crate) fn is_close_lost(&self, id: ChannelId) -> bool {
        let channel = &self.channels[&id];
        let opening = channel.get_opening();
        !self.recoveries.is_empty()
            && !matches!(channel.stage, Stage::Closed(_))
            && (self.iter_pair_channels(opening))
                .any(|other| other != opening && other.generation >= opening.generation)
    }
}
