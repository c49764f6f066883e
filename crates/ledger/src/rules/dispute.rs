//! The evidence of a close, and the state that it decides.

use meshpay_base::Timestamp;
use meshpay_protocol::ledger::LedgerStatus;
use meshpay_protocol::limits::{MAX_HOP_COUNT, MAX_LOCK_COUNT, MAX_PAYLOAD_BYTES};
use meshpay_protocol::state::{ChannelState, Opening, Operation, Side, SideState, SignedState};
use meshpay_protocol::{Condition, Proof};
use serde::{Deserialize, Serialize};

use super::open::sum_deposits;
use crate::error::ActionError;

/// A close in its dispute window.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Dispute {
    /// The first time at which a submission is too late.
    pub ends_at: Timestamp,
    /// What each side submitted. The opposite side signed it.
    submitted: [Option<SignedState>; 2],
}

impl Dispute {
    pub fn new(ends_at: Timestamp) -> Self {
        Self { ends_at, submitted: [None, None] }
    }

    /// Keeps `evidence` if it is newer than what `submitter` gave before. An equal rank does not
    /// replace, so a replayed visit changes nothing.
    pub fn insert_evidence(&mut self, submitter: Side, evidence: &SignedState) {
        let current = &mut self.submitted[submitter];
        if current.as_ref().map(SignedState::get_rank) < Some(evidence.get_rank()) {
            *current = Some(evidence.clone());
        }
    }

    pub fn to_status(&self) -> LedgerStatus {
        let submitted = self.submitted.each_ref().map(|e| e.as_ref().map(SignedState::get_rank));
        LedgerStatus::Disputed { ends_at: self.ends_at, submitted }
    }

    /// The newest submitted state, advanced by every submitted list that was signed on it.
    ///
    /// Two different states of equal rank need both parties to have signed twice, which is outside
    /// the guarantee. Side B's submission then wins.
    pub fn decide_state(&self) -> ChannelState {
        let newest = self.submitted.iter().flatten().max_by_key(|evidence| evidence.get_rank());
        let base = &newest.expect("a dispute starts with a submission").state;
        let [list_a, list_b] = Side::BOTH.map(|signer| {
            let evidence = self.submitted[signer.opposite()].as_ref();
            evidence.filter(|e| e.state == *base).and_then(|e| e.list.as_deref()).unwrap_or(&[])
        });
        base.advance(Side::A, list_a, list_b).expect("valid lists on one state merge")
    }
}

/// Checks the signature, state and list of `evidence`. The caller checks the state's proofs.
pub(super) fn check_evidence(
    opening: &Opening,
    signer: Side,
    evidence: &SignedState,
) -> Result<(), ActionError> {
    let state = &evidence.state;
    if state.version == u64::MAX
        || !state.sides.iter().all(is_within_limits)
        || state.sum_total() != sum_deposits(opening)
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
            *index < side.next_lock_index
                && entry.lock.route.len() < MAX_HOP_COUNT
                && entry.lock.payload.len() <= MAX_PAYLOAD_BYTES
        })
}

/// The proofs of the settled locks in the state of `evidence` and of the settlements in its list.
pub(super) fn iter_proofs(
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
