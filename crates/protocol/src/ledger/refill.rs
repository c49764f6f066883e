//! The ledger's answer to a refill that it does not certify (D1).

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::amount::Amount;
use crate::limits::MAX_DAILY_REFILL_COUNT;
use crate::lock::ChannelId;

/// Why the ledger does not certify a refill.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    thiserror::Error,
    Serialize,
    Deserialize,
    Encode,
    Decode,
)]
#[cbor(index_only)]
pub enum RefillRefusal {
    /// The account holds less than the refill adds.
    #[error("the account holds less than the refill")]
    #[n(0)]
    InsufficientBalance,
    /// The channel is disputed or closed.
    #[error("the channel is closing or closed")]
    #[n(1)]
    ChannelClosing,
    /// The successor's total would exceed [`Amount::MAX`].
    #[error("the channel's total would exceed {}", Amount::MAX)]
    #[n(2)]
    TotalTooLarge,
    /// A statement about a channel of the account waits for the operator (X7).
    #[error("the account is blocked until the ledger's operator has decided a lost record")]
    #[n(3)]
    AccountBlocked,
    /// This end has reached [`MAX_DAILY_REFILL_COUNT`].
    #[error("one end refills a channel at most {MAX_DAILY_REFILL_COUNT} times a day")]
    #[n(4)]
    QuotaReached,
    /// The request is from an earlier boot, and the ledger has seen a later sync (U5a). Only the node concludes this.
    #[error(
        "it was queued before a restart or a restore, and a later sync has superseded it; repeat it"
    )]
    #[n(5)]
    Superseded,
}

/// An [`Action::Refill`](super::Action::Refill) that the ledger has refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RefusedRefill {
    pub channel: ChannelId,
    pub deposit: Amount,
    pub refusal: RefillRefusal,
}
