//! The evidence of a close, and the state that it decides.

use std::time::Duration;

use meshpay_base::Timestamp;
use meshpay_protocol::ledger::{Consent, DisputeStatus, OfferedLocks, Submission};
use meshpay_protocol::limits::{
    DISPUTE_WINDOW, DRAIN_PERIOD, MAX_FUNDING_LOCK_COUNT, MAX_LOCK_COUNT, MAX_OPERATION_COUNT,
};
use meshpay_protocol::state::{
    ChannelState, Opening, Operation, Refills, Side, SideState, SignedState,
};
use meshpay_protocol::{Amount, Condition, Proof};
use minicbor::{Decode, Encode};

use crate::error::ActionError;

/// One tick less than a window. An end that sees a whole window keeps draining, so each of its syncs would extend it again.
pub(crate) const WINDOW_EXTENSION: Duration = DISPUTE_WINDOW.saturating_sub(Duration::from_secs(1));

/// A close that is not paid out yet.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Encode, Decode)]
pub(crate) struct Dispute {
    /// The end of the window without extensions; absent until a party forces the close.
    #[n(0)]
    pub ends_at: Option<Timestamp>,
    /// What each side submitted. The opposite side signed it.
    #[n(1)]
    pub submitted: [Option<SignedState>; 2],
    /// The adds, releases and refills that each side declared with its submission.
    #[n(2)]
    pub offered: [OfferedLocks; 2],
    #[n(3)]
    pub consents: [Option<Consent>; 2],
    /// How long the window stays open for each side while that side [is awaited](Self::is_awaited) (L2a).
    #[n(4)]
    pub extensions: Option<[Timestamp; 2]>,
}

impl Dispute {
    /// Returns the first time at which a submission is too late, before any downtime.
    pub fn get_end(&self) -> Option<Timestamp> {
        let awaited = Side::BOTH.into_iter().filter(|side| self.is_awaited(*side));
        let extensions = awaited.filter_map(|side| Some(self.extensions?[side]));
        Some(extensions.fold(self.ends_at?, Timestamp::max))
    }

    /// Whether `side` may hold a signature of its peer that it has not submitted, and relies on it (L8a).
    pub fn is_awaited(&self, side: Side) -> bool {
        self.consents[side] <= Some(Consent::Draining)
    }

    /// Keeps what `submission` adds to what `submitter` gave before. An equal rank does not replace
    /// the evidence, and a consent never falls, so a replayed sync changes nothing.
    pub fn insert_submission(&mut self, now: Timestamp, submitter: Side, submission: &Submission) {
        let Submission { evidence, offered, consent, is_forced } = submission;
        self.insert_evidence(submitter, evidence, offered);
        self.consents[submitter] = self.consents[submitter].max(Some(*consent));
        if *is_forced && self.ends_at.is_none() {
            let start = if *consent == Consent::Draining { now + DRAIN_PERIOD } else { now };
            self.ends_at = Some(start + DISPUTE_WINDOW);
        }
    }

    /// Keeps `evidence` and the lists `offered` after it, if it outranks what `submitter` gave before.
    /// With the same evidence, it keeps a list that `submitter` has signed since.
    pub fn insert_evidence(
        &mut self,
        submitter: Side,
        evidence: &SignedState,
        offered: &OfferedLocks,
    ) {
        let current = &mut self.submitted[submitter];
        if current.as_ref().map(SignedState::get_rank) < Some(evidence.get_rank()) {
            *current = Some(evidence.clone());
            self.offered[submitter].clone_from(offered);
        } else if current.as_ref() == Some(evidence) {
            for (stored, list) in self.offered[submitter].iter_mut().zip(offered) {
                if stored.is_empty() {
                    stored.extend(list.iter().filter(|it| !it.is_add()).cloned());
                }
            }
        }
    }

    /// Describes the dispute of a channel whose sides have refilled `refill_totals`.
    pub fn to_status(&self, refill_totals: [Amount; 2]) -> DisputeStatus {
        let submitted = Side::BOTH.map(|side| {
            self.submitted[side].as_ref().map(SignedState::get_rank).zip(self.consents[side])
        });
        let balances = Some(self.decide_state().compute_balances(refill_totals));
        DisputeStatus { ends_at: self.get_end(), submitted, balances }
    }

    /// Whether a submission has a refill above `refill_totals`.
    pub fn exceeds_refills(&self, refill_totals: [Amount; 2]) -> bool {
        Side::BOTH.into_iter().any(|side| {
            self.submitted[side].as_ref().is_some_and(|evidence| {
                collect_refills(side, evidence, &self.offered[side]).exceeds(refill_totals)
            })
        })
    }

    /// Whether the ledger pays without waiting for the window (C5, L8).
    pub fn is_agreed(&self) -> bool {
        let state = self.decide_state();
        let is_idle = |side: Side| {
            state.sides[side].iter_open_locks().next().is_none()
                && state.sides[side].funding.count_open() == 0
                && self.iter_unproven_adds(side).next().is_none()
        };
        let required =
            if Side::BOTH.into_iter().all(is_idle) { Consent::IfIdle } else { Consent::Full };
        state.is_final() || self.consents.iter().all(|consent| *consent >= Some(required))
    }

    /// The newest submitted state, advanced by every submitted list that was signed on it.
    pub fn decide_state(&self) -> ChannelState {
        let [list_a, list_b] = Side::BOTH.map(|signer| self.find_list(signer).unwrap_or(&[]));
        self.get_base().advance(Side::A, list_a, list_b).expect("valid lists on one state merge")
    }

    /// The adds among the [unproven operations](Self::iter_unproven_operations) of `offerer`.
    pub fn iter_unproven_adds(&self, offerer: Side) -> impl Iterator<Item = &Operation> {
        self.iter_unproven_operations(offerer).filter(|operation| operation.is_add())
    }

    /// Whether `receiver` has declared the release of its incoming lock `index`. Its peer may have refunded
    /// the hop before it, and then lost the signature (L7).
    pub fn has_declared_release(&self, receiver: Side, index: u64) -> bool {
        let mut operations = self.iter_unproven_operations(receiver);
        operations
            .any(|it| matches!(it, Operation::Release { index: other, .. } if *other == index))
    }

    /// The declared operations of the versions for which no signature of `offerer` was submitted (L7).
    /// A list that the counterparty holds replaces the declaration, so a fence voids it (S5).
    fn iter_unproven_operations(&self, offerer: Side) -> impl Iterator<Item = &Operation> {
        let own_version = self.submitted[offerer].as_ref().map_or(0, |own| own.state.version);
        let proven_version = self.get_base().version + u64::from(self.find_list(offerer).is_some());
        let proven_count = usize::try_from(proven_version - own_version).unwrap_or(usize::MAX);
        self.offered[offerer].iter().skip(proven_count).flatten()
    }

    /// The newest submitted state. Two different states of equal rank need both parties to have
    /// signed twice, which is outside the guarantee; side B's submission then wins.
    fn get_base(&self) -> &ChannelState {
        let newest = self.submitted.iter().flatten().max_by_key(|evidence| evidence.get_rank());
        &newest.expect("a dispute starts with a submission").state
    }

    /// The list that `signer` signed on the newest state, if its counterparty submitted one.
    fn find_list(&self, signer: Side) -> Option<&[Operation]> {
        let evidence = self.submitted[signer.opposite()].as_ref();
        evidence.filter(|evidence| evidence.state == *self.get_base())?.list.as_deref()
    }
}

/// Collects the highest refills in the `evidence` of `submitter`, and in the lists that it has `offered` since.
pub(crate) fn collect_refills(
    submitter: Side,
    evidence: &SignedState,
    offered: &OfferedLocks,
) -> Refills {
    let mut refills = Refills::default();
    refills.insert_state(&evidence.state);
    refills.insert_list(submitter.opposite(), evidence.list.as_deref().unwrap_or_default());
    offered.iter().for_each(|list| refills.insert_list(submitter, list));
    refills
}

/// Checks the signature, state and list of a submission. The caller checks its proofs, claims and refills.
pub(crate) fn check_evidence(
    opening: &Opening,
    signer: Side,
    evidence: &SignedState,
    offered: &OfferedLocks,
) -> Result<(), ActionError> {
    let state = &evidence.state;
    let is_declarable = |operation: &Operation| match operation {
        Operation::Add(lock) => lock.is_well_formed(),
        Operation::AddFunding(lock) => lock.is_well_formed(),
        Operation::Release { .. } | Operation::Refill { .. } => true,
        _ => false,
    };
    if state.version == u64::MAX
        || !state.sides.iter().all(is_within_limits)
        || !state.is_complete()
        || offered.iter().any(|list| list.len() > MAX_OPERATION_COUNT)
        || !offered.iter().flatten().all(is_declarable)
        || state.sum_total() != opening.compute_total(state.get_refill_totals())
    {
        return Err(ActionError::InvalidState);
    }
    if !evidence.verify(opening, signer) {
        return Err(ActionError::InvalidSignature);
    }
    let list = evidence.list.as_deref().unwrap_or(&[]);
    state.validate(signer, list).map_err(ActionError::InvalidList)
}

fn is_within_limits(side: &SideState) -> bool {
    side.locks.len() <= MAX_LOCK_COUNT
        && side.locks.iter().all(|(index, entry)| {
            // An add would overwrite a lock at or after the next index, and destroy its amount.
            *index < side.next_lock_index && entry.lock.is_well_formed()
        })
        && side.funding.len() <= MAX_FUNDING_LOCK_COUNT
        && (side.funding.iter())
            .all(|(index, entry)| index < side.next_lock_index && entry.lock.is_well_formed())
}

/// The proofs of the settled locks in the state of `evidence` and of the settlements in its list.
pub(crate) fn iter_proofs(
    signer: Side,
    evidence: &SignedState,
) -> impl Iterator<Item = (&Condition, &Proof)> {
    let entries = evidence.state.sides.iter().flat_map(|side| side.locks.values());
    let settled = entries.filter_map(|entry| Some((&entry.lock.condition, entry.proof.as_ref()?)));
    let offerer = &evidence.state.sides[signer.opposite()];
    let settling = evidence.list.iter().flatten().filter_map(|operation| match operation {
        Operation::Settle { index, proof } => {
            Some((&offerer.get_open_lock(*index)?.condition, proof))
        }
        _ => None,
    });
    settled.chain(settling)
}
