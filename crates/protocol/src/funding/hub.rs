//! The vouchers of a hub channel, the claims that they give, and their filings at the ledger (H2, H3, H9).

use std::sync::Arc;

use meshpay_base::define_bytes;
use serde::{Deserialize, Serialize};

use super::{FundingClaim, FundingCondition, OpenedCondition};
use crate::amount::Amount;
use crate::blinding::End;
use crate::codec::{Digest, hash};
use crate::keys::{Identity, Signature};
use crate::limits::MAX_HUB_LOCK_COUNT;
use crate::state::{ChannelState, Operation, OperationList, Side, SignedState, hash_signed_state};
use crate::terms::{Condition, Proof};

define_bytes! {
    /// The hash of a lock's [`Condition`]. The relays under a hub see no more of an unproven lock.
    ConditionHash, 20
}

impl ConditionHash {
    fn new(condition: &Condition) -> Self {
        Self(hash("hub-lock", condition).truncate())
    }
}

/// What a voucher covers of an open or pending lock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HubLock {
    pub condition: Condition,
    pub amount: Amount,
}

/// What the funder of a hub channel signs in place of [`hash_signed_state`] (H2). Both ends compute it from
/// the channel's state, so a voucher adds no byte and no signature to an update.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HubVoucherBody {
    /// The hub's balance.
    pub balance: Amount,
    /// The funder's open locks, and then those that its pending list adds.
    pub locks: Vec<HubLock>,
    /// The [`hash_signed_state`] of the state and the list.
    pub state_hash: Digest,
}

impl HubVoucherBody {
    /// Builds the body for `state` and the pending `list` of `funder`, whose [`hash_signed_state`] is `state_hash`.
    pub fn new(
        funder: Side,
        state: &ChannelState,
        list: Option<&OperationList>,
        state_hash: Digest,
    ) -> Self {
        let open = state.sides[funder].iter_open_locks().map(|(_, lock)| lock);
        let pending = list.into_iter().flatten().filter_map(|operation| match operation {
            Operation::Add(lock) => Some(lock),
            _ => None,
        });
        let locks =
            open.chain(pending).map(|it| HubLock { condition: it.condition, amount: it.amount });
        Self { balance: state.sides[funder.opposite()].balance, locks: locks.collect(), state_hash }
    }

    /// Returns the total of a claim that proves every lock.
    pub fn sum_amounts(&self) -> Amount {
        self.locks.iter().fold(self.balance, |sum, lock| sum.saturating_add(lock.amount))
    }

    /// Returns the digest that the one-time key of the funder of `condition` signs.
    pub fn to_digest(&self, condition: &FundingCondition) -> Digest {
        hash_voucher(condition, self.balance, &self.hash_locks(), &self.state_hash)
    }

    fn hash_locks(&self) -> Vec<(ConditionHash, Amount)> {
        self.locks.iter().map(|lock| (ConditionHash::new(&lock.condition), lock.amount)).collect()
    }
}

fn hash_voucher(
    condition: &FundingCondition,
    balance: Amount,
    locks: &[(ConditionHash, Amount)],
    state_hash: &Digest,
) -> Digest {
    hash("hub-voucher", &(condition, balance, locks, state_hash))
}

/// Returns whether the funder of `condition` signed a voucher that stays within the limits of H1.
fn verify_voucher(
    condition: &FundingCondition,
    balance: Amount,
    locks: &[(ConditionHash, Amount)],
    state_hash: &Digest,
    signature: &Signature,
) -> bool {
    let max_total = locks.iter().try_fold(balance, |sum, (_, amount)| sum.checked_add(*amount));
    condition.is_routable()
        && locks.len() <= MAX_HUB_LOCK_COUNT
        && max_total.is_some_and(|total| total <= condition.capacity)
        && condition.funder.verify(&hash_voucher(condition, balance, locks, state_hash), signature)
}

/// The funder's signature that it pays the hub's balance, and each listed lock that has a proof (H2).
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HubVoucher {
    pub body: HubVoucherBody,
    pub signature: Signature,
}

impl HubVoucher {
    /// Reads the voucher from `evidence`, which the side `funder` of the hub channel with `opening_hash` signed.
    /// Returns `None` for the unsigned initial state.
    pub fn from_evidence(
        opening_hash: &Digest,
        funder: Side,
        evidence: &SignedState,
    ) -> Option<Self> {
        let (state, list, signature) =
            (&evidence.state, evidence.list.as_ref(), evidence.signature?);
        let state_hash = hash_signed_state(opening_hash, funder, &state.to_digest(), list);
        Some(Self { body: HubVoucherBody::new(funder, state, list, state_hash), signature })
    }

    /// Returns whether the funder of `condition` signed this voucher, and it stays within the limits of H1.
    #[must_use]
    pub fn verify(&self, condition: &FundingCondition) -> bool {
        let HubVoucherBody { balance, state_hash, .. } = &self.body;
        verify_voucher(condition, *balance, &self.body.hash_locks(), state_hash, &self.signature)
    }

    /// Builds the claim that counts each lock for which `find_proof` returns a proof (H3). It is called once per
    /// lock, in order, and the proofs are not verified. Returns `None` if the total is zero.
    pub fn to_claim(
        &self,
        mut find_proof: impl FnMut(&Condition) -> Option<Proof>,
    ) -> Option<Arc<FundingClaim>> {
        let locks = self.body.locks.iter().map(|&HubLock { condition, amount }| {
            let status = match find_proof(&condition) {
                Some(proof) => LockStatus::Proven(Box::new((condition, proof))),
                None => LockStatus::Unproven(ConditionHash::new(&condition)),
            };
            (status, amount)
        });
        let HubVoucherBody { balance, state_hash, .. } = self.body;
        let claim =
            HubClaim { balance, locks: locks.collect(), state_hash, signature: self.signature };
        (claim.get_total() > Amount::ZERO).then(|| Arc::new(FundingClaim::Hub(claim)))
    }
}

/// A [`HubVoucher`] with the proofs of any of its locks (H3). It needs no signature of the hub.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HubClaim {
    balance: Amount,
    locks: Vec<(LockStatus, Amount)>,
    state_hash: Digest,
    signature: Signature,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
enum LockStatus {
    Unproven(ConditionHash),
    Proven(Box<(Condition, Proof)>),
}

impl HubClaim {
    /// Returns the hub's balance in the voucher.
    pub fn get_balance(&self) -> Amount {
        self.balance
    }

    /// Returns the balance plus the amounts of the proven locks.
    pub fn get_total(&self) -> Amount {
        self.iter_proven_locks()
            .fold(self.balance, |sum, (lock, _)| sum.saturating_add(lock.amount))
    }

    /// Iterates over the locks that count, with their proofs.
    pub fn iter_proven_locks(&self) -> impl Iterator<Item = (HubLock, &Proof)> {
        self.locks.iter().filter_map(|(status, amount)| match status {
            LockStatus::Proven(proven) => {
                Some((HubLock { condition: proven.0, amount: *amount }, &proven.1))
            }
            LockStatus::Unproven(_) => None,
        })
    }

    /// Returns whether the voucher lists a lock with `condition`, and each such lock counts.
    pub fn counts_every_lock(&self, condition: &Condition) -> bool {
        let unproven = LockStatus::Unproven(ConditionHash::new(condition));
        self.find_proof(condition).is_some() && self.locks.iter().all(|(it, _)| *it != unproven)
    }

    pub(super) fn find_proof(&self, condition: &Condition) -> Option<&Proof> {
        self.iter_proven_locks().find(|(lock, _)| lock.condition == *condition).map(|it| it.1)
    }

    pub(super) fn verify(&self, condition: &FundingCondition) -> bool {
        let locks = Vec::from_iter(self.locks.iter().map(|(status, amount)| match status {
            LockStatus::Proven(proven) => (ConditionHash::new(&proven.0), *amount),
            LockStatus::Unproven(hash) => (*hash, *amount),
        }));
        self.get_total() > Amount::ZERO
            && verify_voucher(condition, self.balance, &locks, &self.state_hash, &self.signature)
            && self.iter_proven_locks().all(|(lock, proof)| lock.condition.is_met_by(proof))
    }
}

/// One end's newest voucher, which the ledger completes with filed proofs (H9). The funder's filing is also its
/// close request: it adds no further lock (H8).
///
/// The end signs it with its one-time key, so the ledger keeps at most two per condition, and neither end can
/// replace the other's.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HubFiling {
    pub end: End,
    /// The [`SignedState::get_rank`] of the voucher. The ledger keeps each end's highest.
    pub rank: (u64, bool),
    pub voucher: HubVoucher,
    signature: Signature,
}

impl HubFiling {
    /// Signs the filing of `voucher` by `identity`, which is that `end` of `condition`.
    pub fn sign(
        identity: &Identity,
        condition: &OpenedCondition,
        end: End,
        rank: (u64, bool),
        voucher: HubVoucher,
    ) -> Self {
        let signature = condition.sign(end, identity, &hash_filing(condition, end, rank, &voucher));
        Self { end, rank, voucher, signature }
    }

    /// Returns whether that end of `condition` signed this filing, and its voucher is valid.
    #[must_use]
    pub fn verify(&self, condition: &FundingCondition) -> bool {
        let key = if self.end == End::Payer { condition.funder } else { condition.beneficiary };
        self.voucher.verify(condition)
            && key.verify(
                &hash_filing(condition, self.end, self.rank, &self.voucher),
                &self.signature,
            )
    }
}

fn hash_filing(
    condition: &FundingCondition,
    end: End,
    rank: (u64, bool),
    voucher: &HubVoucher,
) -> Digest {
    hash("hub-filing", &(condition, end, rank, voucher))
}
