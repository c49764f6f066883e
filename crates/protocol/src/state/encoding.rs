//! The encoding of a [`SideState`]. Without funding locks and refills it is that of format version 1, whose
//! stored states and signatures therefore stay valid.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{BootNonce, LockEntry, Refill, SideState};
use crate::amount::Amount;
use crate::funding::FundingSet;

#[derive(Serialize, Deserialize)]
pub(super) struct SideEncoding<'a> {
    balance: Amount,
    next_lock_index: u64,
    locks: Cow<'a, BTreeMap<u64, LockEntry>>,
    fence: Option<BootNonce>,
    suffix: Suffix,
}

/// The first two variants encode like the Boolean close flag of format version 1.
#[derive(Serialize, Deserialize)]
enum Suffix {
    Open,
    Closing,
    WithFunding { is_closing: bool, funding: FundingSet },
    WithRefill { is_closing: bool, funding: FundingSet, refill: Arc<Refill> },
}

impl SideState {
    /// What the state hash covers.
    pub(super) fn to_pruned_encoding(&self) -> SideEncoding<'_> {
        self.to_encoding(self.funding.to_pruned())
    }

    fn to_encoding(&self, funding: FundingSet) -> SideEncoding<'_> {
        let Self { balance, next_lock_index, fence, is_closing, .. } = *self;
        let suffix = match (self.refill.clone(), funding.is_empty(), is_closing) {
            (None, true, false) => Suffix::Open,
            (None, true, true) => Suffix::Closing,
            (None, false, _) => Suffix::WithFunding { is_closing, funding },
            (Some(refill), ..) => Suffix::WithRefill { is_closing, funding, refill },
        };
        SideEncoding { balance, next_lock_index, locks: Cow::Borrowed(&self.locks), fence, suffix }
    }
}

impl Serialize for SideState {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.to_encoding(self.funding.clone()).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for SideState {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let SideEncoding { balance, next_lock_index, locks, fence, suffix } =
            SideEncoding::deserialize(deserializer)?;
        let (is_closing, funding, refill) = match suffix {
            Suffix::Open => (false, FundingSet::default(), None),
            Suffix::Closing => (true, FundingSet::default(), None),
            Suffix::WithFunding { is_closing, funding } => (is_closing, funding, None),
            Suffix::WithRefill { is_closing, funding, refill } => {
                (is_closing, funding, Some(refill))
            }
        };
        let locks = locks.into_owned();
        Ok(Self { balance, next_lock_index, locks, fence, is_closing, funding, refill })
    }
}
