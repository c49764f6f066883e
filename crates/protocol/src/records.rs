//! The durable records of payments, invoices and the wallet's history.

use meshpay_base::{Address, Timestamp};
use serde::{Deserialize, Serialize};

use crate::amount::Amount;
pub use crate::failure::FailureReason;
use crate::keys::NodeKey;
use crate::lock::ChannelId;
use crate::terms::{InvoiceId, PaymentId, Receipt, Secret};

/// What a client asked to pay.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Order {
    pub id: PaymentId,
    pub payee: NodeKey,
    /// Where the payee was, for the transport.
    pub payee_locator: Vec<u8>,
    pub invoice_id: Option<InvoiceId>,
    pub amount: Amount,
    pub memo: String,
}

/// A payment at its payer.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Payment {
    pub order: Order,
    pub created_at: Timestamp,
    pub deadline: Timestamp,
    pub status: PaymentStatus,
}

/// The route of an attempt.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Path {
    /// From the first hop to the payee.
    pub nodes: Vec<Address>,
    /// What the payer pays on top of the amount.
    pub fee: Amount,
}

/// The stage of a [`Payment`] (P9).
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum PaymentStatus {
    /// Undecided, in the boot in which it started.
    Pending,
    /// Undecided before a boot. Only the payee can tell how it ended (S6).
    Recovering,
    /// The payer gave out the secret of one attempt, and waits for the receipt.
    Committed { secret: Secret, path: Path },
    /// Final: the payer holds the receipt. The path is unknown if the payer lost its disk.
    Saved { receipt: Box<Receipt>, path: Option<Path> },
    /// Final: nothing is paid, and every lock is refunded.
    Failed(FailureReason),
}

impl PaymentStatus {
    /// Whether the status never changes again.
    pub fn is_final(&self) -> bool {
        matches!(self, Self::Saved { .. } | Self::Failed(_))
    }

    /// The name of the status in the API.
    pub fn as_str(&self) -> &'static str {
        match self {
            Self::Pending => "pending",
            Self::Recovering => "recovering",
            Self::Committed { .. } => "committed",
            Self::Saved { .. } => "saved",
            Self::Failed(_) => "failed",
        }
    }
}

/// An invoice at its payee.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct InvoiceRecord {
    pub id: InvoiceId,
    pub amount: Amount,
    pub memo: String,
    pub created_at: Timestamp,
    pub expires_at: Timestamp,
    /// The payment whose secret the payee took. It may not be confirmed yet (P10).
    pub taken_by: Option<(NodeKey, PaymentId)>,
}

/// The stage of an invoice.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum InvoiceStatus {
    /// Not paid, and it can still be paid.
    Open,
    /// The payee holds the secret and waits for the last hop's countersignature (P10).
    Settling,
    /// Final.
    Paid(Box<Receipt>),
    /// Past its expiry or from before a boot. It takes no new lock, but a lock that the payee
    /// accepted earlier can still pay it.
    Expired,
}

/// One line of the wallet's history.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HistoryEntry {
    /// Counts the entries of this store from 0.
    pub sequence: u64,
    pub time: Timestamp,
    pub activity: Activity,
}

/// What a [`HistoryEntry`] records.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Activity {
    /// The node's deposit entered a channel.
    ChannelOpened { channel: ChannelId, peer: NodeKey, deposit: Amount },
    /// The ledger paid `payout` of a closed channel to the node's account.
    ChannelPaidOut { channel: ChannelId, peer: NodeKey, payout: Amount },
    /// A payment of this node became final.
    Sent(Box<Payment>),
    /// A payment to this node is paid.
    Received { receipt: Box<Receipt>, memo: String },
    /// The node relayed a payment and kept `fee`, which is not zero.
    FeeEarned { fee: Amount },
}
