//! The durable records of payments, invoices and the wallet's history.

use meshpay_base::{Address, Timestamp};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::amount::Amount;
use crate::engine::UnpaidWitness;
pub use crate::failure::FailureReason;
use crate::keys::NodeKey;
use crate::lock::ChannelId;
use crate::reservation::ReservationId;
use crate::terms::{InvoiceId, PaymentId, Receipt, Secret};

/// What a client asked to pay.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Encode, Decode)]
pub struct Order {
    #[n(0)]
    pub id: PaymentId,
    #[n(1)]
    pub payee: NodeKey,
    /// Where the payee was, for the transport.
    #[cbor(n(2), with = "minicbor::bytes")]
    pub payee_locator: Vec<u8>,
    #[n(3)]
    pub invoice_id: Option<InvoiceId>,
    #[n(4)]
    pub amount: Amount,
    #[n(5)]
    pub memo: String,
}

/// A payment at its payer.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Encode, Decode)]
pub struct Payment {
    #[n(0)]
    pub order: Order,
    #[n(1)]
    pub created_at: Timestamp,
    #[n(2)]
    pub deadline: Timestamp,
    #[n(3)]
    pub status: PaymentStatus,
    /// The length of the history at its creation; its own entry is written when it ends. `None` if the record was
    /// built from a receipt, or stored by release 0.5 or earlier.
    #[n(4)]
    pub start_sequence: Option<u64>,
}

/// The route of an attempt.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Encode, Decode)]
pub struct Path {
    /// From the first hop to the payee.
    #[n(0)]
    pub nodes: Vec<Address>,
    /// What the payer pays on top of the amount, for all parts together.
    #[n(1)]
    pub fee: Amount,
    /// Above 1 if the payment is split, or draws on several reservations. `nodes` and `reservation` are
    /// then those of the largest part.
    #[n(2)]
    pub part_count: u8,
    /// Present if a voucher paid. `nodes` is then the route of the reservation's funding lock.
    #[n(3)]
    pub reservation: Option<ReservationId>,
    /// Every part, if there are several. Format version 2 did not keep them.
    #[n(4)]
    pub parts: Vec<PaymentPart>,
    /// Present if the first hop is the hub channel of this reservation. `fee` includes its relays' share.
    #[n(5)]
    pub hub_reservation: Option<ReservationId>,
}

/// What one route or one reservation contributes to a payment.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Encode, Decode)]
pub struct PaymentPart {
    /// What the payee receives.
    #[n(0)]
    pub amount: Amount,
    #[n(1)]
    pub fee: Amount,
    #[n(2)]
    pub nodes: Vec<Address>,
    #[n(3)]
    pub reservation: Option<ReservationId>,
    #[n(4)]
    pub hub_reservation: Option<ReservationId>,
}

impl Path {
    /// This route as a part of `amount` that costs `fee`.
    pub fn to_part(&self, amount: Amount, fee: Amount) -> PaymentPart {
        let Self { reservation, hub_reservation, .. } = *self;
        PaymentPart { amount, fee, nodes: self.nodes.clone(), reservation, hub_reservation }
    }

    /// The path of a payment with `parts`, of which there is at least one.
    pub(crate) fn from_parts(parts: Vec<PaymentPart>) -> Self {
        let largest = parts.iter().max_by_key(|part| part.amount).expect("a payment has a part");
        Self {
            nodes: largest.nodes.clone(),
            fee: parts.iter().map(|part| part.fee).sum(),
            part_count: parts.len() as u8,
            reservation: largest.reservation,
            hub_reservation: largest.hub_reservation,
            parts: if parts.len() > 1 { parts } else { Vec::new() },
        }
    }

    /// The known parts of a payment of `amount` along this path.
    pub fn list_parts(&self, amount: Amount) -> Vec<PaymentPart> {
        if self.part_count == 1 { vec![self.to_part(amount, self.fee)] } else { self.parts.clone() }
    }
}

/// The stage of a [`Payment`] (P9).
#[derive(Clone, Debug, PartialEq, Eq, Hash, Encode, Decode)]
#[cbor(flat)]
pub enum PaymentStatus {
    /// Undecided, in the boot in which it started.
    #[n(0)]
    Pending,
    /// It starts no more attempts, but a lost copy of the store may have paid it (S6).
    #[n(1)]
    Recovering,
    /// The payer gave out the secret of one attempt, and waits for the receipt.
    #[n(2)]
    Committed {
        #[n(0)]
        secret: Secret,
        #[n(1)]
        path: Path,
    },
    /// Final: the payer holds the receipt. The path is unknown if the payer lost its disk.
    #[n(3)]
    Saved {
        #[n(0)]
        receipt: Box<Receipt>,
        #[n(1)]
        path: Option<Path>,
    },
    /// Final: nothing is paid, and every lock is refunded.
    #[n(4)]
    Failed(#[n(0)] FailureReason, #[n(1)] UnpaidWitness),
    /// Payer and payee have both lost history, so neither can tell whether it was paid (S10). The
    /// node asks no more, but a channel that shows the settlement later makes it `Saved`.
    #[n(5)]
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
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
#[serde(rename_all = "snake_case")]
#[cbor(flat)]
pub enum HistoryState {
    /// Every party that keeps a record of it has answered, and none showed anything newer.
    #[n(0)]
    Complete,
    /// A channel peer, the other end of a reservation or the ledger has not answered since the boot.
    #[n(1)]
    Unverified,
    /// The node has run on an old or empty store.
    #[n(2)]
    Lost,
}

/// An invoice at its payee.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Encode, Decode)]
pub struct InvoiceRecord {
    #[n(0)]
    pub id: InvoiceId,
    /// Orders the invoices of this store.
    #[n(1)]
    pub sequence: u64,
    #[n(2)]
    pub amount: Amount,
    #[n(3)]
    pub memo: String,
    #[n(4)]
    pub created_at: Timestamp,
    #[n(5)]
    pub expires_at: Timestamp,
    /// The payment whose secret the payee took. It may not be confirmed yet (P10).
    #[n(6)]
    pub taken_by: Option<(NodeKey, PaymentId)>,
    #[n(7)]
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
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Encode, Decode)]
#[cbor(flat)]
pub enum InvoiceState {
    /// Not decided.
    #[n(0)]
    Active,
    /// Cancelled, but a lock may still pay it.
    #[n(1)]
    Cancelling,
    /// Nothing can pay it.
    #[n(2)]
    Expired(#[n(0)] UnpaidWitness),
    /// Nothing can pay it.
    #[n(3)]
    Cancelled(#[n(0)] UnpaidWitness),
    /// The store that held it was old.
    #[n(4)]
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
#[derive(Clone, Debug, PartialEq, Eq, Hash, Encode, Decode)]
pub struct HistoryEntry {
    /// Counts the entries of this store from 0.
    #[n(0)]
    pub sequence: u64,
    #[n(1)]
    pub time: Timestamp,
    #[n(2)]
    pub activity: Activity,
}

/// What a [`HistoryEntry`] records.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Encode, Decode)]
#[cbor(flat)]
pub enum Activity {
    /// The node's deposit entered a channel.
    #[n(0)]
    ChannelOpened {
        #[n(0)]
        channel: ChannelId,
        #[n(1)]
        peer: NodeKey,
        #[n(2)]
        deposit: Amount,
    },
    /// The ledger paid `payout` of a closed channel to the node's account.
    #[n(1)]
    ChannelPaidOut {
        #[n(0)]
        channel: ChannelId,
        #[n(1)]
        peer: NodeKey,
        #[n(2)]
        payout: Amount,
    },
    /// A payment of this node became final.
    #[n(2)]
    Sent(#[n(0)] Box<Payment>),
    /// A payment to this node is paid.
    #[n(3)]
    Received {
        #[n(0)]
        receipt: Box<Receipt>,
        #[n(1)]
        memo: String,
    },
    /// The node relayed a payment and kept `fee`, which is not zero.
    #[n(4)]
    FeeEarned {
        #[n(0)]
        fee: Amount,
    },
    /// The ledger moved `amount` from the node's account into an open channel.
    #[n(5)]
    ChannelRefilled {
        #[n(0)]
        channel: ChannelId,
        #[n(1)]
        peer: NodeKey,
        #[n(2)]
        amount: Amount,
    },
}

impl Activity {
    /// The memo of a received payment whose token proves it a refund (P14). Any other payment without an
    /// invoice has an empty one.
    pub const REFUND_MEMO: &str = "Refund";
}
