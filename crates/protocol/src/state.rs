//! The state of a channel and the pure rules that advance it (C1, C2, C4, C5). Both ends and the
//! ledger apply the same rules.

mod encoding;
mod funding;
mod opening;
mod refill;
mod signed;

use std::collections::BTreeMap;
use std::sync::Arc;

use meshpay_base::define_bytes;
pub use opening::{Opening, Party, Side};
pub use refill::{Refill, Refills};
use serde::{Deserialize, Serialize};
pub use signed::{SignedState, hash_signed_state};

use crate::amount::Amount;
use crate::codec::{Digest, hash};
use crate::funding::{FundingClaim, FundingLock, FundingSet};
use crate::keys::Signature;
use crate::limits::{MAX_FUNDING_LOCK_COUNT, MAX_LOCK_COUNT, MAX_OPERATION_COUNT};
use crate::lock::Lock;
use crate::route::ReleaseReason;
use crate::terms::Proof;

define_bytes! {
    /// The random value that names one boot of a node (S1).
    BootNonce, 8
}

/// One change to a channel.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Operation {
    /// Offers a lock with the signer's next index.
    Add(Arc<Lock>),
    /// Takes the amount of the peer's lock.
    Settle { index: u64, proof: Proof },
    /// Refunds the peer's lock.
    Release { index: u64, reason: ReleaseReason },
    /// Removes the signer's settled lock, or its ended funding lock (C4).
    Drop { index: u64 },
    /// Records the signer's boot nonce, which makes the list unique to this boot (S5).
    Fence(BootNonce),
    /// Sets the signer's close flag (C5).
    Close,
    /// Offers a funding lock with the signer's next index (V1).
    AddFunding(Arc<FundingLock>),
    /// Takes from the peer's funding lock what `claim` pays beyond the lock's own claim (V6).
    Redeem { index: u64, claim: Arc<FundingClaim> },
    /// Redeems `claim`, if present, and refunds the rest of the peer's funding lock (V7, V8).
    /// `reason` is present if a node refused the lock.
    End { index: u64, claim: Option<Arc<FundingClaim>>, reason: Option<ReleaseReason> },
    /// Adds to the signer's balance what the ledger's certificate exceeds its last one by (D2). The state does
    /// not know the ledger's key, so whoever receives the list verifies the certificate, or else its own
    /// `endorsement` (D3a).
    Refill { refill: Refill, endorsement: Box<Signature> },
}

impl Operation {
    /// Whether it adds a lock of either kind.
    pub fn is_add(&self) -> bool {
        matches!(self, Self::Add(_) | Self::AddFunding(_))
    }

    /// The funding lock and the claim that this operation redeems.
    pub fn get_redeemed_claim(&self) -> Option<(u64, &Arc<FundingClaim>)> {
        match self {
            Self::Redeem { index, claim } | Self::End { index, claim: Some(claim), .. } => {
                Some((*index, claim))
            }
            _ => None,
        }
    }
}

/// One end's operations for one version.
pub type OperationList = Vec<Operation>;

/// A lock in a state.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LockEntry {
    pub lock: Arc<Lock>,
    /// Present once the lock is settled.
    pub proof: Option<Proof>,
}

/// One end's part of a state.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct SideState {
    /// Excludes what open locks of both kinds hold.
    pub balance: Amount,
    /// Counts the locks of both kinds.
    pub next_lock_index: u64,
    /// The locks that this end offered, by index.
    pub locks: BTreeMap<u64, LockEntry>,
    pub fence: Option<BootNonce>,
    pub is_closing: bool,
    /// The funding locks that this end offered.
    pub funding: FundingSet,
    /// The certificate of the refills that this end has added to its balance.
    pub refill: Option<Arc<Refill>>,
}

impl SideState {
    /// The locks of both kinds that `list` adds as this end's next list, with their indices.
    pub fn iter_adds<'a>(
        &self,
        list: &'a [Operation],
    ) -> impl Iterator<Item = (u64, &'a Operation)> + use<'a> {
        (self.next_lock_index..=u64::MAX).zip(list.iter().filter(|it| it.is_add()))
    }

    /// The locks that this end offered and the other has not resolved.
    pub fn iter_open_locks(&self) -> impl Iterator<Item = (u64, &Arc<Lock>)> {
        let open = self.locks.iter().filter(|(_, entry)| entry.proof.is_none());
        open.map(|(index, entry)| (*index, &entry.lock))
    }

    /// The lock with `index`, if it is open.
    pub fn get_open_lock(&self, index: u64) -> Option<&Arc<Lock>> {
        self.locks.get(&index).filter(|entry| entry.proof.is_none()).map(|entry| &entry.lock)
    }
}

/// Why a list is invalid on a state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error, Serialize, Deserialize)]
pub enum ListError {
    /// The list is longer than [`MAX_OPERATION_COUNT`].
    #[error("the list has more than {MAX_OPERATION_COUNT} operations")]
    TooManyOperations,
    /// An add exceeds [`MAX_LOCK_COUNT`].
    #[error("the offerer would hold more than {MAX_LOCK_COUNT} locks")]
    TooManyLocks,
    /// A lock has a zero amount, or a route or payload past its limit.
    #[error("a lock has a zero amount, or its route or payload is too long")]
    MalformedLock,
    /// An add exceeds the offerer's balance.
    #[error("a lock exceeds the offerer's balance")]
    InsufficientBalance,
    /// An add follows a close flag.
    #[error("a lock is added to a closing channel")]
    ChannelClosing,
    /// A settlement or release names a lock that is not open.
    #[error("lock {0} is not open")]
    LockNotOpen(u64),
    /// A drop names a lock that is not settled.
    #[error("lock {0} is not settled")]
    LockNotSettled(u64),
    /// A settlement's secret or receipt does not match the lock.
    #[error("the proof for lock {0} is invalid")]
    InvalidProof(u64),
    /// A balance or counter leaves its range.
    #[error("a balance or counter overflows")]
    Overflow,
    /// An add exceeds [`MAX_FUNDING_LOCK_COUNT`].
    #[error("the offerer would hold more than {MAX_FUNDING_LOCK_COUNT} funding locks")]
    TooManyFundingLocks,
    /// A claim's total is not above the total that the funding lock has paid.
    #[error("the claim for funding lock {0} is not higher than the lock's")]
    ClaimNotHigher(u64),
    /// A list redeems or ends one funding lock twice.
    #[error("the list changes funding lock {0} twice")]
    RepeatedOperation(u64),
    /// The state holds only the hashes of some funding locks.
    #[error("the state's funding locks are pruned")]
    PrunedState,
    /// A refill's total is not above the one that the state includes.
    #[error("a refill is not higher than the signer's last one")]
    RefillNotHigher,
}

/// One version of a channel.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ChannelState {
    pub version: u64,
    pub sides: [SideState; 2],
}

impl ChannelState {
    /// Version 0 of the channel of `opening`.
    pub fn new(opening: &Opening) -> Self {
        let sides = opening
            .parties
            .map(|party| SideState { balance: party.deposit, ..SideState::default() });
        Self { version: 0, sides }
    }

    /// The state hash. It covers the funding locks by their root hashes.
    pub fn to_digest(&self) -> Digest {
        hash("state", &(self.version, self.sides.each_ref().map(SideState::to_pruned_encoding)))
    }

    /// Both balances and all open locks.
    pub fn sum_total(&self) -> Amount {
        let locks = self.sides.iter().flat_map(SideState::iter_open_locks);
        let balances = self.sides.iter().flat_map(|side| [side.balance, side.funding.sum_locked()]);
        locks.map(|(_, lock)| lock.amount).chain(balances).sum()
    }

    /// Whether both close flags are set and no lock is open, so the balances cannot change (C5).
    pub fn is_final(&self) -> bool {
        self.is_complete()
            && self.sides.iter().all(|side| {
                side.is_closing
                    && side.iter_open_locks().next().is_none()
                    && side.funding.count_open() == 0
            })
    }

    /// Whether the state holds all of its funding locks, and not only their hashes.
    pub fn is_complete(&self) -> bool {
        self.sides.iter().all(|side| side.funding.is_complete())
    }

    /// Checks the list of `signer` against this state alone (C2), proofs included.
    pub fn validate(&self, signer: Side, list: &[Operation]) -> Result<(), ListError> {
        if list.len() > MAX_OPERATION_COUNT {
            return Err(ListError::TooManyOperations);
        }
        self.clone().apply_list(self, signer, list)?;
        for operation in list {
            if let Operation::Settle { index, proof } = operation {
                let lock = self.sides[signer.opposite()].get_open_lock(*index);
                if !lock.is_some_and(|lock| lock.condition.is_met_by(proof)) {
                    return Err(ListError::InvalidProof(*index));
                }
            } else if let Some((index, claim)) = operation.get_redeemed_claim() {
                let entry = self.sides[signer.opposite()].funding.get(index);
                if !entry.is_some_and(|entry| entry.lock.condition.is_met_by(claim)) {
                    return Err(ListError::InvalidProof(index));
                }
            }
        }
        Ok(())
    }

    /// The next version, from the list of `side` and the list of the opposite side. Lists that
    /// each pass [`validate`](Self::validate) always merge. Proofs are not verified again.
    pub fn advance(
        &self,
        side: Side,
        list: &[Operation],
        opposite_list: &[Operation],
    ) -> Result<Self, ListError> {
        let mut next = self.clone();
        next.version = self.version.checked_add(1).ok_or(ListError::Overflow)?;
        next.apply_list(self, side, list)?;
        next.apply_list(self, side.opposite(), opposite_list)?;
        Ok(next)
    }

    /// Applies `list` to `self`, judging it by `base` so that the other list has no influence.
    fn apply_list(
        &mut self,
        base: &Self,
        signer: Side,
        list: &[Operation],
    ) -> Result<(), ListError> {
        if !base.is_complete() {
            return Err(ListError::PrunedState);
        }
        let offerer = signer.opposite();
        let mut funding_count = base.sides[signer].funding.len();
        let mut spendable = base.sides[signer].balance;
        let mut lock_count = base.sides[signer].locks.len();
        for operation in list {
            match operation {
                Operation::Add(lock) => {
                    base.check_add(lock, lock_count)?;
                    spendable =
                        spendable.checked_sub(lock.amount).ok_or(ListError::InsufficientBalance)?;
                    lock_count += 1;
                    self.add_lock(signer, lock)?;
                }
                Operation::Settle { index, proof } => {
                    let lock = self.take_open_lock(base, offerer, *index)?;
                    self.credit(signer, lock.amount)?;
                    let entry = LockEntry { lock, proof: Some(proof.clone()) };
                    self.sides[offerer].locks.insert(*index, entry);
                }
                Operation::Release { index, .. } => {
                    let lock = self.take_open_lock(base, offerer, *index)?;
                    self.credit(offerer, lock.amount)?;
                }
                Operation::Drop { index } if base.sides[signer].funding.get(*index).is_some() => {
                    self.drop_funding_lock(base, signer, *index)?;
                    funding_count -= 1;
                }
                Operation::Drop { index } => {
                    let settled =
                        base.sides[signer].locks.get(index).and_then(|e| e.proof.as_ref());
                    settled
                        .and_then(|_| self.sides[signer].locks.remove(index))
                        .ok_or(ListError::LockNotSettled(*index))?;
                    lock_count -= 1;
                }
                Operation::Fence(nonce) => self.sides[signer].fence = Some(*nonce),
                Operation::Close => self.sides[signer].is_closing = true,
                Operation::AddFunding(lock) => {
                    base.check_funding_add(lock, funding_count)?;
                    spendable =
                        spendable.checked_sub(lock.amount).ok_or(ListError::InsufficientBalance)?;
                    funding_count += 1;
                    self.add_funding_lock(signer, lock)?;
                }
                Operation::Redeem { index, claim } => {
                    self.redeem_funding_lock(base, offerer, *index, Some(claim), false)?;
                }
                Operation::End { index, claim, .. } => {
                    self.redeem_funding_lock(base, offerer, *index, claim.as_ref(), true)?;
                }
                Operation::Refill { refill, .. } => {
                    spendable = spendable.saturating_add(self.add_refill(signer, refill)?);
                }
            }
        }
        Ok(())
    }

    fn check_add(&self, lock: &Lock, lock_count: usize) -> Result<(), ListError> {
        if self.sides.iter().any(|side| side.is_closing) {
            Err(ListError::ChannelClosing)
        } else if lock_count >= MAX_LOCK_COUNT {
            Err(ListError::TooManyLocks)
        } else if !lock.is_well_formed() {
            Err(ListError::MalformedLock)
        } else {
            Ok(())
        }
    }

    fn add_lock(&mut self, offerer: Side, lock: &Arc<Lock>) -> Result<(), ListError> {
        let index = self.allocate_lock(offerer, lock.amount)?;
        self.sides[offerer].locks.insert(index, LockEntry { lock: lock.clone(), proof: None });
        Ok(())
    }

    /// Takes `amount` from the balance of `offerer`, and returns the index of its new lock.
    fn allocate_lock(&mut self, offerer: Side, amount: Amount) -> Result<u64, ListError> {
        let side = &mut self.sides[offerer];
        let index = side.next_lock_index;
        side.balance = side.balance.checked_sub(amount).ok_or(ListError::Overflow)?;
        side.next_lock_index = index.checked_add(1).ok_or(ListError::Overflow)?;
        Ok(index)
    }

    fn take_open_lock(
        &mut self,
        base: &Self,
        offerer: Side,
        index: u64,
    ) -> Result<Arc<Lock>, ListError> {
        let lock = base.sides[offerer]
            .get_open_lock(index)
            .and(self.sides[offerer].get_open_lock(index))
            .cloned()
            .ok_or(ListError::LockNotOpen(index))?;
        self.sides[offerer].locks.remove(&index);
        Ok(lock)
    }

    /// Credits `side` with what `refill` adds, and returns that amount.
    fn add_refill(&mut self, side: Side, refill: &Refill) -> Result<Amount, ListError> {
        let amount = refill.total.saturating_sub(self.sides[side].get_refill_total());
        if amount == Amount::ZERO {
            return Err(ListError::RefillNotHigher);
        } else if refill.total > Amount::MAX {
            return Err(ListError::Overflow);
        }
        self.credit(side, amount)?;
        self.sides[side].refill = Some(Arc::new(*refill));
        Ok(amount)
    }

    /// The balance may exceed [`Amount::MAX`], since a forged refill can raise the total above it (D3). That limit
    /// would make the validity of one list depend on the other.
    fn credit(&mut self, side: Side, amount: Amount) -> Result<(), ListError> {
        let balance = &mut self.sides[side].balance;
        balance.0 = balance.0.checked_add(amount.0).ok_or(ListError::Overflow)?;
        Ok(())
    }
}
