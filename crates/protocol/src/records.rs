//! The durable records of payments, invoices and the wallet's history.

use meshpay_base::{Address, Timestamp};
use serde::{Deserialize, Serialize};

use crate::amount::Amount;
use crate::engine::UnpaidWitness;
pub use crate::failure::FailureReason;
use crate::keys::NodeKey;
use crate::legacy::extended::Extended;
use crate::lock::ChannelId;
use crate::reservation::ReservationId;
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
#[serde(from = "PathEncoding", into = "PathEncoding")]
pub struct Path {
    /// From the first hop to the payee.
    pub nodes: Vec<Address>,
    /// What the payer pays on top of the amount, for all parts together.
    pub fee: Amount,
    /// Above 1 if the payment is split, or draws on several reservations. `nodes` and `reservation` are
    /// then those of the largest part.
    pub part_count: u8,
    /// Present if a voucher paid. `nodes` is then the route of the reservation's funding lock.
    pub reservation: Option<ReservationId>,
    /// Every part, if there are several. Format version 2 did not keep them.
    pub parts: Vec<PaymentPart>,
}

/// What one route or one reservation contributes to a payment.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PaymentPart {
    /// What the payee receives.
    pub amount: Amount,
    pub fee: Amount,
    pub nodes: Vec<Address>,
    pub reservation: Option<ReservationId>,
}

impl Path {
    /// This route as a part of `amount` that costs `fee`.
    pub fn to_part(&self, amount: Amount, fee: Amount) -> PaymentPart {
        PaymentPart { amount, fee, nodes: self.nodes.clone(), reservation: self.reservation }
    }

    /// The path of a payment with `parts`, of which there is at least one.
    pub(crate) fn from_parts(parts: Vec<PaymentPart>) -> Self {
        let largest = parts.iter().max_by_key(|part| part.amount).expect("a payment has a part");
        Self {
            nodes: largest.nodes.clone(),
            fee: parts.iter().map(|part| part.fee).sum(),
            part_count: parts.len() as u8,
            reservation: largest.reservation,
            parts: if parts.len() > 1 { parts } else { Vec::new() },
        }
    }

    /// The known parts of a payment of `amount` along this path.
    pub fn list_parts(&self, amount: Amount) -> Vec<PaymentPart> {
        if self.part_count == 1 { vec![self.to_part(amount, self.fee)] } else { self.parts.clone() }
    }
}

#[derive(Serialize, Deserialize)]
struct PathEncoding(Vec<Address>, Amount, Extended<u8, PaymentPart>, Option<ReservationId>);

impl From<Path> for PathEncoding {
    fn from(Path { nodes, fee, part_count, reservation, parts }: Path) -> Self {
        Self(nodes, fee, Extended(part_count, parts), reservation)
    }
}

impl From<PathEncoding> for Path {
    fn from(
        PathEncoding(nodes, fee, Extended(part_count, parts), reservation): PathEncoding,
    ) -> Self {
        Self { nodes, fee, part_count, reservation, parts }
    }
}

/// The stage of a [`Payment`] (P9).
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum PaymentStatus {
    /// Undecided, in the boot in which it started.
    Pending,
    /// It starts no more attempts, but a lost copy of the store may have paid it (S6).
    Recovering,
    /// The payer gave out the secret of one attempt, and waits for the receipt.
    Committed { secret: Secret, path: Path },
    /// Final: the payer holds the receipt. The path is unknown if the payer lost its disk.
    Saved { receipt: Box<Receipt>, path: Option<Path> },
    /// Final: nothing is paid, and every lock is refunded.
    Failed(FailureReason, UnpaidWitness),
    /// Payer and payee have both lost history, so neither can tell whether it was paid (S10). The
    /// node asks no more, but a channel that shows the settlement later makes it `Saved`.
    Unknown,
}

impl PaymentStatus {
    /// Whether the node has nothing more to do or to wait for.
    pub fn is_final(&self) -> bool {
        matches!(self, Self::Saved { .. } | Self::Failed(..) | Self::Unknown)
    }

    /// The name of the status in the API.
    pub fn as_str(&self) -> &'static str {
        match self {
            Self::Pending => "pending",
            Self::Recovering => "recovering",
            Self::Committed { .. } => "committed",
            Self::Saved { .. } => "saved",
            Self::Failed(..) => "failed",
            Self::Unknown => "unknown",
        }
    }
}

/// What a client knows of earlier requests with a payment's id (S8).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum IdUse {
    /// There was none.
    First,
    /// The client does not know. The node pays unless it has a record of the id, or it and the
    /// payee have both lost history.
    Unspecified,
    /// As `Unspecified`, but an earlier request may have been answered `failed`. Only this node knew
    /// that, so after a loss of history it asks the payee and pays nothing.
    FirstOrRepeat,
    /// One may have reached the node. Without a record, the node asks the payee and pays nothing.
    Repeat,
}

/// Whether a node's store holds all that the node ever did (S10).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HistoryState {
    /// Every party that keeps a record of it has answered, and none showed anything newer.
    Complete,
    /// A channel peer, the other end of a reservation or the ledger has not answered since the boot.
    Unverified,
    /// The node has run on an old or empty store.
    Lost,
}

/// An invoice at its payee.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct InvoiceRecord {
    pub id: InvoiceId,
    /// Orders the invoices of this store.
    pub sequence: u64,
    pub amount: Amount,
    pub memo: String,
    pub created_at: Timestamp,
    pub expires_at: Timestamp,
    /// The payment whose secret the payee took. It may not be confirmed yet (P10).
    pub taken_by: Option<(NodeKey, PaymentId)>,
    pub state: InvoiceState,
}

/// How an invoice relates to the others of its sale (V15).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct InvoiceLinks {
    /// The first invoice of the sale, if this one is a replacement.
    pub original: Option<InvoiceId>,
    /// The invoice that replaces this one.
    pub replacement: Option<InvoiceId>,
}

/// How an invoice ends unless it is paid. [`InvoiceStatus`] is what a client sees.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum InvoiceState {
    /// Not decided.
    Active,
    /// Cancelled, but a lock may still pay it.
    Cancelling,
    /// Nothing can pay it.
    Expired(UnpaidWitness),
    /// Nothing can pay it.
    Cancelled(UnpaidWitness),
    /// The store that held it was old.
    Unknown,
}

/// The stage of an invoice.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum InvoiceStatus {
    /// Not paid, and it can still be paid.
    Open,
    /// It takes no new payment, but one may be under way, or the channels have not yet shown
    /// whether one arrived before the boot (P13).
    Checking,
    /// Final.
    Paid(Box<Receipt>),
    /// Final: its lifetime or its boot ended, and it was not paid.
    Expired,
    /// Final: it was cancelled, and not paid.
    Cancelled,
    /// The node has lost history, so it may have been paid. It takes no new payment.
    Unknown,
}

impl InvoiceStatus {
    /// Whether the status never changes again.
    pub fn is_final(&self) -> bool {
        matches!(self, Self::Paid(_) | Self::Expired | Self::Cancelled)
    }

    /// The name of the status in the API.
    pub fn as_str(&self) -> &'static str {
        match self {
            Self::Open => "open",
            Self::Checking => "checking",
            Self::Paid(_) => "paid",
            Self::Expired => "expired",
            Self::Cancelled => "cancelled",
            Self::Unknown => "unknown",
        }
    }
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

impl Activity {
    /// The memo of a received payment whose secret marked it as a refund. Any other payment without an
    /// invoice has an empty one.
    pub const REFUND_MEMO: &str = "Refund";
}
