//! The close request that a funder leaves at the ledger (V14).

use serde::{Deserialize, Serialize};

use super::{Draw, FundingCondition, OpenedCondition};
use crate::amount::Amount;
use crate::blinding::End;
use crate::codec::{Digest, hash};
use crate::keys::{Identity, Signature};

/// The funder's signature that it commits no further voucher, and holds no claim above `total`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FundingClose {
    pub total: Amount,
    pub signature: Signature,
}

impl FundingClose {
    /// Signs the close of `condition` at `total`, with the one-time key of its `funder`.
    pub fn sign(funder: &Identity, condition: &OpenedCondition, total: Amount) -> Self {
        Self { total, signature: condition.sign(End::Payer, funder, &hash_close(condition, total)) }
    }

    /// Whether the funder of `condition` signed this close.
    #[must_use]
    pub fn verify(&self, condition: &FundingCondition) -> bool {
        condition.funder.verify(&hash_close(condition, self.total), &self.signature)
    }
}

fn hash_close(condition: &FundingCondition, total: Amount) -> Digest {
    hash("funding-close", &Draw::new(condition, total))
}
