//! A lock on one channel, and the reasons to release one.

mod offer;
mod salt;

use std::time::Duration;

use meshpay_base::{Address, Timestamp, define_bytes};
use minicbor::{Decode, Encode};
pub use salt::{AttemptId, LockSalt};
use serde::{Deserialize, Serialize};

use crate::amount::{Amount, FeePolicy};
use crate::limits::{CLAIM_PERIOD, GRACE_PERIOD_RANGE, MAX_PAYLOAD_BYTES, MAX_TIMEOUT};
use crate::route::{Route, RoutedLock};
use crate::terms::Condition;

define_bytes! {
    /// A prefix of the hash of a channel's opening. The ledger keeps it unique.
    ChannelId, 8
}

/// Names a lock that a node received.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Encode, Decode,
)]
pub struct LockReference {
    #[n(0)]
    pub channel: ChannelId,
    #[n(1)]
    pub index: u64,
}

/// One forwarding step of a route.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Hop {
    /// The node to forward to.
    pub node: Address,
    /// What the forwarding relay keeps.
    pub fee: Amount,
}

/// Money that the offerer sets aside on a channel until the receiver resolves it (P1). Its index
/// is its position among all locks that the offerer ever added to the channel.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Lock {
    pub condition: Condition,
    pub amount: Amount,
    pub deadline: Timestamp,
    pub route: Route,
    /// The rest of the terms, which only payer and payee can read.
    pub payload: Vec<u8>,
}

/// What a payer tells the payee in a lock, besides the terms.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct LockDetails {
    /// Where the payer is, for the transport.
    pub payer_locator: Vec<u8>,
    /// How long after its arrival the payee keeps the lock without a secret (P11).
    pub hold_duration: Duration,
    /// What the payee gets by this lock, if it is a part of a split payment (M1).
    pub part: Option<Amount>,
    pub salt: LockSalt,
}

impl LockDetails {
    /// The details of a payment with `timeout`. By default its grace period is five times as long.
    pub fn new(payer_locator: Vec<u8>, timeout: Duration, grace_period: Option<Duration>) -> Self {
        let [min, max] = GRACE_PERIOD_RANGE;
        let grace_period = grace_period.unwrap_or((5 * timeout).max(min)).min(max);
        let hold_duration = timeout + grace_period;
        Self { payer_locator, hold_duration, part: None, salt: LockSalt::NONE }
    }
}

impl Default for LockDetails {
    /// No locator, and the longest hold.
    fn default() -> Self {
        Self::new(Vec::new(), MAX_TIMEOUT, None)
    }
}

impl RoutedLock for Lock {
    type Condition = Condition;

    fn as_parts(&self) -> (&Route, &Condition) {
        (&self.route, &self.condition)
    }

    fn to_rerouted(&self, route: Route, fee: Amount) -> Self {
        let (amount, payload) = (self.amount.saturating_sub(fee), self.payload.clone());
        Self { amount, route, payload, ..*self }
    }
}

impl Lock {
    /// Whether the amount, the route and the payload are within their limits.
    pub fn is_well_formed(&self) -> bool {
        self.amount > Amount::ZERO
            && self.route.is_well_formed()
            && self.payload.len() <= MAX_PAYLOAD_BYTES
    }

    /// The time at which the ledger refunds the lock unless its proof was filed (L1).
    pub fn get_claim_expiry(&self) -> Timestamp {
        self.deadline + CLAIM_PERIOD
    }
}

/// Why a node releases a lock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
#[cbor(flat)]
pub enum ReleaseCause {
    /// The balance on the next channel is too small.
    #[n(0)]
    NoLiquidity,
    /// The next node is not expected to answer in time.
    #[n(1)]
    Unreachable,
    /// There is no open channel to the next node.
    #[n(2)]
    UnknownPeer,
    /// The next channel has no free lock slot for this sender.
    #[n(3)]
    TooManyLocks,
    /// The fee is below this policy of the relay.
    #[n(4)]
    Fee(#[n(0)] FeePolicy),
    /// The payer's time ran out before the lock reached the refusing node.
    #[n(5)]
    Expired,
    /// The deadline is weeks before or after the refusing node's time (L5).
    #[n(6)]
    DeadlineTooFar,
    /// The relay restarted before it forwarded the lock.
    #[n(7)]
    Restarted,
    /// The lock does not match the payer's terms, or its route has a loop.
    #[n(8)]
    InvalidTerms,
    /// The invoice is unknown, expired, from before the payee's boot or for another amount.
    #[n(9)]
    InvalidInvoice,
    /// Another payment paid the invoice or is paying it.
    #[n(10)]
    InvoiceTaken,
    /// The payer aborted the attempt, or the payment is already paid or closed.
    #[n(11)]
    Aborted,
    /// Funding locks, or those of this funder, would hold too much of the next channel's funds.
    #[n(12)]
    FundingLimit,
    /// Neither a secret nor an abort came within the grace period (P11).
    #[n(13)]
    PayerTimeout,
    /// The payee cancelled the invoice.
    #[n(14)]
    InvoiceCancelled,
    /// The payee cannot tell whether the invoice was paid before its boot (S10).
    #[n(15)]
    InvoiceUnknown,
}

impl ReleaseCause {
    /// The length of the longest encoding, that of [`Self::Fee`].
    pub const MAX_ENCODED_BYTES: usize = 21;

    /// The name of the cause in histories and logs.
    pub fn as_str(&self) -> &'static str {
        match self {
            Self::NoLiquidity => "no_liquidity",
            Self::Unreachable => "unreachable",
            Self::UnknownPeer => "unknown_peer",
            Self::TooManyLocks => "too_many_locks",
            Self::Fee(_) => "fee",
            Self::Expired => "expired",
            Self::DeadlineTooFar => "deadline_too_far",
            Self::Restarted => "restarted",
            Self::InvalidTerms => "invalid_terms",
            Self::InvalidInvoice => "invalid_invoice",
            Self::InvoiceTaken => "invoice_taken",
            Self::Aborted => "aborted",
            Self::PayerTimeout => "payer_timeout",
            Self::InvoiceCancelled => "invoice_cancelled",
            Self::InvoiceUnknown => "invoice_unknown",
            Self::FundingLimit => "funding_limit",
        }
    }
}
