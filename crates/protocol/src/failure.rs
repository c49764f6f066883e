//! Why a payment failed, and at which node.

use meshpay_base::Address;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::amount::Amount;
use crate::lock::ReleaseCause;

/// A node on the route of a payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
#[cbor(flat)]
pub enum Party {
    /// The node that made the payment.
    #[n(0)]
    Payer,
    /// A node between the payer and the payee.
    #[n(1)]
    Relay(#[n(0)] Address),
    /// The last node of the route.
    #[n(2)]
    Payee,
}

/// Why a payment failed. Stored records hold the index of a variant, so a new one goes last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
#[cbor(flat)]
pub enum FailureReason {
    /// No channel path to the payee was found.
    #[n(0)]
    NoRoute,
    /// The paths lacked the funds, and no single hop is the cause.
    #[n(1)]
    NoLiquidity,
    /// The payee accepted no attempt before the deadline, and no hop is known to be the cause.
    #[n(2)]
    Timeout,
    /// The payee refused the payment.
    #[n(3)]
    Refused,
    /// The invoice is expired, or is from before the payee's restart.
    #[n(4)]
    InvalidInvoice,
    /// Another payment paid the invoice or is paying it.
    #[n(5)]
    InvoiceTaken,
    /// The fees exceeded the maximum. Only version 1, which did not keep them, recorded this.
    #[n(6)]
    FeeTooHigh,
    /// The payer's clock disagrees with that of a relay, the payee or the ledger.
    #[n(7)]
    Clock,
    /// The payer stopped before it decided. After a crash, its channels or the payee showed that it was not paid.
    #[n(8)]
    Interrupted,
    /// The payer has no channel that takes new locks.
    #[n(9)]
    NoChannel,
    /// The payer had no link to another node while the payment was pending.
    #[n(10)]
    NoLink,
    /// No channel of the payer covers the amount and `fee`.
    #[n(11)]
    InsufficientFunds {
        /// The fees of the cheapest known route; zero if the amount alone is not covered.
        #[n(0)]
        fee: Amount,
        /// The payer's balance in all channels, without open locks.
        #[n(1)]
        balance: Amount,
        /// Its balance in the channel that came closest.
        #[n(2)]
        channel_balance: Amount,
    },
    /// The cheapest known route costs `fee`, which exceeds the payer's `max_fee`.
    #[n(12)]
    FeeAboveLimit {
        #[n(0)]
        fee: Amount,
        #[n(1)]
        max_fee: Amount,
    },
    /// No lock got from `sender` to `receiver`, and no other route was left.
    #[n(13)]
    HopFailed {
        #[n(0)]
        sender: Party,
        #[n(1)]
        receiver: Party,
        #[n(2)]
        cause: ReleaseCause,
    },
    /// The payee cancelled the invoice.
    #[n(14)]
    InvoiceCancelled,
    /// The payee restarted, and cannot tell whether the invoice was paid before.
    #[n(15)]
    InvoiceUnknown,
    /// The payer's client cancelled the payment before it was committed.
    #[n(16)]
    Cancelled,
    /// The payment cannot have more than `part_count` parts, and those carry too little.
    #[n(17)]
    TooManyParts {
        #[n(0)]
        part_count: u8,
    },
}

impl FailureReason {
    /// The reason that the payee's `cause` gives, if no other attempt can change it.
    pub fn from_payee_cause(cause: ReleaseCause) -> Option<Self> {
        match cause {
            ReleaseCause::InvalidInvoice => Some(Self::InvalidInvoice),
            ReleaseCause::InvoiceTaken => Some(Self::InvoiceTaken),
            ReleaseCause::InvoiceCancelled => Some(Self::InvoiceCancelled),
            ReleaseCause::InvoiceUnknown => Some(Self::InvoiceUnknown),
            _ => None,
        }
    }

    /// The class of the reason, as the API and result files name it.
    pub fn as_str(&self) -> &'static str {
        match self {
            Self::NoLiquidity
            | Self::InsufficientFunds { .. }
            | Self::TooManyParts { .. }
            | Self::HopFailed {
                cause: ReleaseCause::NoLiquidity | ReleaseCause::FundingLimit,
                ..
            } => "no_liquidity",
            Self::NoRoute
            | Self::NoChannel
            | Self::NoLink
            | Self::HopFailed { cause: ReleaseCause::UnknownPeer, .. } => "no_route",
            Self::FeeTooHigh
            | Self::FeeAboveLimit { .. }
            | Self::HopFailed { cause: ReleaseCause::Fee(_), .. } => "fee_too_high",
            Self::Clock | Self::HopFailed { cause: ReleaseCause::DeadlineTooFar, .. } => "clock",
            Self::Timeout | Self::HopFailed { .. } => "timeout",
            Self::Refused => "refused",
            Self::InvalidInvoice | Self::InvoiceCancelled | Self::InvoiceUnknown => {
                "invalid_invoice"
            }
            Self::Cancelled => "cancelled",
            Self::InvoiceTaken => "invoice_taken",
            Self::Interrupted => "interrupted",
        }
    }
}
