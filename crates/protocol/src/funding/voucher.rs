//! Vouchers and claims, and how a receipt is bound to their totals (V12, V16).

use serde::{Deserialize, Serialize};

use super::FundingCondition;
use crate::amount::Amount;
use crate::blinding::End;
use crate::codec::{Digest, hash};
use crate::keys::{Identity, Signature};
use crate::legacy::extended::Extended;
use crate::limits::MAX_DRAW_COUNT;
use crate::terms::{Condition, Proof, Secret, SecretHash, Terms, TermsBlinding};

/// The total that a voucher brings one virtual channel to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Draw {
    /// The [`FundingCondition::to_digest`] of the virtual channel.
    pub condition: Digest,
    pub total: Amount,
}

impl Draw {
    /// The draw that brings `condition` to `total`.
    pub fn new(condition: &FundingCondition, total: Amount) -> Self {
        Self { condition: condition.to_digest(), total }
    }

    /// This draw and `others`, in the order in which hashes and signatures cover them.
    pub(crate) fn join_draws(self, others: &[Self]) -> Vec<Self> {
        let mut draws = [others, &[self]].concat();
        draws.sort_unstable();
        draws
    }

    /// The total of `condition` in `draws`, and the other draws.
    pub(crate) fn split_draws(
        mut draws: Vec<Self>,
        condition: &FundingCondition,
    ) -> Option<(Amount, Vec<Self>)> {
        let digest = condition.to_digest();
        let index = draws.iter().position(|draw| draw.condition == digest)?;
        Some((draws.remove(index).total, draws))
    }
}

impl Secret {
    /// The secret whose hash the terms of a voucher with the sorted `draws` name. A receipt signs that
    /// hash, so it proves one total for each condition, and nothing for any other condition (V12).
    pub fn bind_to_draws(&self, draws: &[Draw]) -> Self {
        Self(hash("voucher-secret", &(self, draws)).truncate())
    }
}

/// The funder's signature that it has paid `total` in all, if the attempt with `hash` is paid.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "VoucherEncoding", into = "VoucherEncoding")]
pub struct Voucher {
    pub total: Amount,
    /// What the same payment draws on other virtual channels of the pair, sorted (V16).
    pub other_draws: Vec<Draw>,
    pub hash: SecretHash,
    pub terms_hash: Digest,
    pub signature: Signature,
}

impl Voucher {
    /// Signs the attempt with `terms` and the sorted `draws`, of which one must be on `condition`.
    pub fn sign(
        funder: &Identity,
        condition: &FundingCondition,
        draws: &[Draw],
        terms: &Terms,
    ) -> Self {
        let (hash, terms_hash) = (terms.hash, terms.to_digest());
        let digest = hash_voucher(draws, &hash, &terms_hash);
        let signature = match terms.blinding {
            Some(TermsBlinding::Voucher(it)) => it.blind_identity(End::Payer, funder).sign(&digest),
            _ => funder.sign(&digest),
        };
        let (total, other_draws) =
            Draw::split_draws(draws.to_vec(), condition).expect("a draw is on the condition");
        Self { total, other_draws, hash, terms_hash, signature }
    }

    fn list_draws(&self, condition: &FundingCondition) -> Vec<Draw> {
        Draw::new(condition, self.total).join_draws(&self.other_draws)
    }
}

fn hash_voucher(draws: &[Draw], secret_hash: &SecretHash, terms_hash: &Digest) -> Digest {
    match draws {
        [draw] => hash("voucher", &(draw, secret_hash, terms_hash)),
        _ => hash("combined-voucher", &(draws, secret_hash, terms_hash)),
    }
}

/// A voucher with its secret and the beneficiary's receipt.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct DirectClaim {
    pub voucher: Voucher,
    /// Its secret is the one before [`Secret::bind_to_draws`].
    pub proof: Proof,
}

impl DirectClaim {
    pub(super) fn convert_to_condition(
        &self,
        condition: &FundingCondition,
        other: &FundingCondition,
    ) -> Option<Self> {
        let (total, other_draws) = Draw::split_draws(self.voucher.list_draws(condition), other)?;
        let voucher = Voucher { total, other_draws, ..self.voucher };
        Some(Self { voucher, proof: self.proof.clone() })
    }

    /// Returns whether this holds a valid voucher on `condition`, its secret and the beneficiary's receipt (P7, V12).
    pub(super) fn verify(&self, condition: &FundingCondition) -> bool {
        let Voucher { hash, terms_hash, .. } = self.voucher;
        condition.verify_voucher(&self.voucher)
            && condition.derive_preimage(&self.voucher, self.proof.secret).is_some_and(|secret| {
                let proof = Proof { secret, receipt: self.proof.receipt };
                Condition { hash, terms_hash, payee: condition.beneficiary }.is_met_by(&proof)
            })
    }
}

impl FundingCondition {
    /// Whether the funder signed `voucher` for this condition, with one total of 1 to the capacity. A routable
    /// condition takes only the vouchers of its hub channel (H1).
    #[must_use]
    pub fn verify_voucher(&self, voucher: &Voucher) -> bool {
        let draws = voucher.list_draws(self);
        !self.is_routable()
            && (Amount(1)..=self.capacity).contains(&voucher.total)
            && draws.len() <= MAX_DRAW_COUNT
            && voucher.other_draws.is_sorted()
            && draws.is_sorted_by(|left, right| left.condition < right.condition)
            && self.funder.verify(
                &hash_voucher(&draws, &voucher.hash, &voucher.terms_hash),
                &voucher.signature,
            )
    }

    /// The preimage of the hash of `voucher`, if `secret` yields it.
    pub fn derive_preimage(&self, voucher: &Voucher, secret: Secret) -> Option<Secret> {
        let bound = secret.bind_to_draws(&voucher.list_draws(self));
        let unbound = self.admit_unbound_secret(secret);
        [bound].into_iter().chain(unbound).find(|secret| secret.to_hash() == voucher.hash)
    }
}

/// Signed states of format version 2 hold vouchers, so one with a single draw keeps its bytes.
#[derive(Serialize, Deserialize)]
struct VoucherEncoding(Extended<Amount, Draw>, SecretHash, Digest, Signature);

impl From<Voucher> for VoucherEncoding {
    fn from(Voucher { total, other_draws, hash, terms_hash, signature }: Voucher) -> Self {
        Self(Extended(total, other_draws), hash, terms_hash, signature)
    }
}

impl From<VoucherEncoding> for Voucher {
    fn from(VoucherEncoding(draws, hash, terms_hash, signature): VoucherEncoding) -> Self {
        Self { total: draws.0, other_draws: draws.1, hash, terms_hash, signature }
    }
}
