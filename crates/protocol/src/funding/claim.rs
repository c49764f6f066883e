//! The claim that decides what the funding locks of a condition pay (V6, H3).

use std::sync::Arc;

use serde::de::{Error as _, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{DirectClaim, Draw, FundingCondition, HubClaim, Voucher};
use crate::amount::Amount;
use crate::terms::{Condition, Proof, SecretHash};

/// The proof of a total. Of two claims on one condition, the higher total wins.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum FundingClaim {
    /// Valid only if the condition is not routable.
    Direct(DirectClaim),
    /// Valid only if the condition is routable.
    Hub(HubClaim),
}

impl FundingClaim {
    /// Returns the total that the claim states. [`FundingCondition::is_met_by`] verifies it.
    pub fn get_total(&self) -> Amount {
        match self {
            Self::Direct(claim) => claim.voucher.total,
            Self::Hub(claim) => claim.get_total(),
        }
    }

    /// Returns the claim if it is for a payment to the beneficiary itself.
    pub fn as_direct(&self) -> Option<&DirectClaim> {
        match self {
            Self::Direct(claim) => Some(claim),
            Self::Hub(_) => None,
        }
    }

    /// Returns the secret hash of a direct claim's voucher.
    pub fn get_voucher_hash(&self) -> Option<SecretHash> {
        self.as_direct().map(|claim| claim.voucher.hash)
    }

    /// Returns what the claim's voucher draws on other virtual channels (V16).
    pub fn get_other_draws(&self) -> &[Draw] {
        self.as_direct().map_or(&[], |claim| &claim.voucher.other_draws)
    }

    /// Returns the proof with which a hub claim counts a lock with `condition`.
    pub fn find_proof(&self, condition: &Condition) -> Option<&Proof> {
        match self {
            Self::Direct(_) => None,
            Self::Hub(claim) => claim.find_proof(condition),
        }
    }

    /// Converts this claim on `condition` to a claim on `other`, if its voucher draws on that too (V16).
    pub fn convert_to_condition(
        &self,
        condition: &FundingCondition,
        other: &FundingCondition,
    ) -> Option<Arc<Self>> {
        Some(Arc::new(Self::Direct(self.as_direct()?.convert_to_condition(condition, other)?)))
    }

    /// Returns whether this valid claim proves its total. One of format version 2 does not.
    pub fn is_bound(&self) -> bool {
        self.as_direct().is_none_or(|claim| claim.proof.secret.to_hash() != claim.voucher.hash)
    }
}

/// Returns the total of `claim`, which is zero without one.
pub fn get_claim_total(claim: Option<&Arc<FundingClaim>>) -> Amount {
    claim.map_or(Amount::ZERO, |claim| claim.get_total())
}

impl FundingCondition {
    /// Returns whether `claim` proves its total for this condition (V12, H3).
    #[must_use]
    pub fn is_met_by(&self, claim: &FundingClaim) -> bool {
        match claim {
            FundingClaim::Direct(claim) => claim.verify(self),
            FundingClaim::Hub(claim) => claim.verify(self),
        }
    }
}

/// A direct claim keeps the bytes of formats 2 to 4. They start with its total, or with a zero and then its
/// total. No valid total is zero, so two zeros introduce a hub claim.
impl Serialize for FundingClaim {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Direct(DirectClaim { voucher, proof }) => (voucher, proof).serialize(serializer),
            Self::Hub(claim) => (Amount::ZERO, Amount::ZERO, claim).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for FundingClaim {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(4, ClaimVisitor)
    }
}

struct ClaimVisitor;

impl ClaimVisitor {
    fn read_field<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(
        fields: &mut A,
    ) -> Result<T, A::Error> {
        fields.next_element()?.ok_or_else(|| A::Error::custom("a funding claim is truncated"))
    }
}

impl<'de> Visitor<'de> for ClaimVisitor {
    type Value = FundingClaim;

    fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("a voucher with its proof, or two zeros and a hub claim")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Self::Value, A::Error> {
        let mut total: Amount = Self::read_field(&mut fields)?;
        let mut other_draws = Vec::new();
        if total == Amount::ZERO {
            total = Self::read_field(&mut fields)?;
            if total == Amount::ZERO {
                return Ok(FundingClaim::Hub(Self::read_field(&mut fields)?));
            }
            other_draws = Self::read_field(&mut fields)?;
        }
        let (hash, terms_hash, signature, proof) = Self::read_field(&mut fields)?;
        let voucher = Voucher { total, other_draws, hash, terms_hash, signature };
        Ok(FundingClaim::Direct(DirectClaim { voucher, proof }))
    }
}
