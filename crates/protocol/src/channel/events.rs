//! What a list of operations does to each lock.

use std::sync::Arc;

use crate::funding::FundingEntry;
use crate::keys::Identity;
use crate::lock::Lock;
use crate::route::{ReleaseReason, RoutedLock};
use crate::state::{ChannelState, Operation, Side};
use crate::terms::Proof;

/// A change of a lock in the committed state.
#[derive(Clone, Debug)]
pub(crate) struct LockEvent {
    pub is_outgoing: bool,
    pub index: u64,
    pub lock: Arc<Lock>,
    pub step: LockStep,
}

#[derive(Clone, Debug)]
pub(crate) enum LockStep {
    Added,
    Settled(Proof),
    Released(ReleaseReason),
}

/// A change of a funding lock.
#[derive(Clone, Debug)]
pub(crate) struct FundingEvent {
    pub is_outgoing: bool,
    pub index: u64,
    /// The lock after the step.
    pub entry: FundingEntry,
    pub step: FundingStep,
}

impl FundingEvent {
    /// Whether this node forwards the lock, and is neither its funder nor its beneficiary.
    pub fn is_relayed(&self, identity: &Identity) -> bool {
        let lock = &self.entry.lock;
        if self.is_outgoing {
            !lock.is_own(identity)
        } else {
            lock.get_next_hop(identity).is_some()
        }
    }

    /// Whether it ends a lock of which this node is the funder.
    pub fn ends_own_lock(&self, identity: &Identity) -> bool {
        self.is_outgoing && !self.is_relayed(identity) && matches!(self.step, FundingStep::Ended(_))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FundingStep {
    /// The lock entered the committed state, and no earlier boot has seen it.
    Added,
    /// The lock is in a state that a boot, a resume or the ledger produced, and steps may have been
    /// skipped. A lock that ended without a claim is absent from such a state, and has no event.
    Recovered,
    /// The committed state shows a higher claim.
    Redeemed,
    /// The committed state shows the lock ended, with a reason if a node refused it.
    Ended(Option<ReleaseReason>),
    /// The peer has signed the result of this end's redeem or end.
    Countersigned,
}

/// What the valid `list` of `signer` does to the ordinary locks of `base`, as `own_side` sees it.
pub(super) fn iter_lock_events<'a>(
    base: &'a ChannelState,
    own_side: Side,
    signer: Side,
    list: &'a [Operation],
) -> impl Iterator<Item = LockEvent> + 'a {
    let is_outgoing = signer == own_side;
    let adds = base.sides[signer].iter_adds(list).filter_map(move |(index, operation)| {
        let Operation::Add(lock) = operation else { return None };
        Some(LockEvent { is_outgoing, index, lock: lock.clone(), step: LockStep::Added })
    });
    adds.chain(list.iter().filter_map(move |operation| {
        let (index, step) = match operation {
            Operation::Settle { index, proof } => (*index, LockStep::Settled(proof.clone())),
            Operation::Release { index, reason } => (*index, LockStep::Released(*reason)),
            _ => return None,
        };
        let lock = base.sides[signer.opposite()].locks[&index].lock.clone();
        Some(LockEvent { is_outgoing: !is_outgoing, index, lock, step })
    }))
}

/// The same as [`iter_lock_events`] for funding locks.
pub(super) fn iter_funding_events<'a>(
    base: &'a ChannelState,
    own_side: Side,
    signer: Side,
    list: &'a [Operation],
) -> impl Iterator<Item = FundingEvent> + 'a {
    let is_outgoing = signer == own_side;
    let adds = base.sides[signer].iter_adds(list).filter_map(move |(index, operation)| {
        let Operation::AddFunding(lock) = operation else { return None };
        let entry = FundingEntry::new(lock.clone());
        Some(FundingEvent { is_outgoing, index, entry, step: FundingStep::Added })
    });
    adds.chain(list.iter().filter_map(move |operation| {
        let (index, claim, step) = match operation {
            Operation::Redeem { index, claim } => (*index, Some(claim), FundingStep::Redeemed),
            Operation::End { index, claim, reason } => {
                (*index, claim.as_ref(), FundingStep::Ended(*reason))
            }
            _ => return None,
        };
        let old = base.sides[signer.opposite()].funding.get(index).expect("the list is valid");
        let entry = old.to_redeemed(claim, step != FundingStep::Redeemed);
        Some(FundingEvent { is_outgoing: !is_outgoing, index, entry, step })
    }))
}
