//! The encoding of a [`SideState`]. Without funding locks it is that of format version 1, whose
//! stored states and signatures therefore stay valid.

use std::borrow::Cow;
use std::collections::BTreeMap;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{BootNonce, LockEntry, SideState};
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
}

impl SideState {
    /// What the state hash covers.
    pub(super) fn to_pruned_encoding(&self) -> SideEncoding<'_> {
        self.to_encoding(self.funding.to_pruned())
    }

    fn to_encoding(&self, funding: FundingSet) -> SideEncoding<'_> {
        let Self { balance, next_lock_index, fence, is_closing, .. } = *self;
        let suffix = match (funding.is_empty(), is_closing) {
            (true, false) => Suffix::Open,
            (true, true) => Suffix::Closing,
            (false, _) => Suffix::WithFunding { is_closing, funding },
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
        let (is_closing, funding) = match suffix {
            Suffix::Open => (false, FundingSet::default()),
            Suffix::Closing => (true, FundingSet::default()),
            Suffix::WithFunding { is_closing, funding } => (is_closing, funding),
        };
        Ok(Self { balance, next_lock_index, locks: locks.into_owned(), fence, is_closing, funding })
    }
}
