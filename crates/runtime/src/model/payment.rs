//! Payments and receipts.

use std::time::Duration;

use meshpay_base::Address;
use meshpay_node::api;
use meshpay_protocol::{self as protocol, Amount, InvoiceId, NodeKey, PaymentId, text};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::{Failure, Text};

/// The status at which a request is answered, unless its timeout comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Enum))]
#[serde(rename_all = "snake_case")]
pub enum Wait {
    /// Any.
    None,
    /// `committed`, `saved` or `failed`.
    Decided,
    /// `saved` or `failed`; for an invoice, any but `open` and `checking`.
    Final,
}

impl From<Wait> for api::Wait {
    fn from(wait: Wait) -> Self {
        match wait {
            Wait::None => Self::None,
            Wait::Decided => Self::Decided,
            Wait::Final => Self::Final,
        }
    }
}

/// Makes a read wait for a status.
#[derive(Clone, Copy, Debug, Deserialize, IntoParams)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct WaitQuery {
    /// The status to wait for; `none` by default.
    #[param(inline)]
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub wait: Option<Wait>,
    /// The longest wait; 30,000 by default and at most one day.
    #[param(maximum = 86_400_000)]
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub timeout_ms: Option<u64>,
}

/// A request to pay. Repeating it with the same `id` never pays twice.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
#[serde(deny_unknown_fields)]
pub struct PayRequest {
    /// 32 random hexadecimal digits, chosen by the client.
    #[schema(value_type = String, pattern = "^[0-9a-fA-F]{32}$")]
    pub id: PaymentId,
    /// An invoice (`mpi1...`) or an address (`mpa1...`).
    pub target: String,
    /// Required for an address. For an invoice it must be absent or equal the invoice's.
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub amount_cents: Option<u64>,
    /// The most to add for relays; by default 5% of the amount, and at least 50.
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub max_fee_cents: Option<u64>,
    /// From now to the deadline; 30,000 by default. In a repeat it only bounds the wait.
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub timeout_ms: Option<u64>,
    /// The system clock when the client sent the request, in milliseconds since the Unix epoch.
    /// The timeout then counts from that time, also if the request waits for a frozen node.
    /// Over HTTP on Linux, the default is the time at which the kernel received the request.
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub sent_at_ms: Option<u64>,
    /// For the payer's own history; the invoice's memo by default.
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub memo: Option<String>,
    /// Whether only to learn the result of an earlier request with this `id`, and never to pay.
    #[serde(default)]
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub is_repeat: bool,
    /// Whether the client has just drawn `id` at random and sends it for the first time. A failure
    /// is then final at once, whatever history the node may have lost. `is_repeat` overrides it.
    #[serde(default)]
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub is_first: bool,
    /// The status at which to answer; `decided` by default.
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub wait: Option<Wait>,
    /// Whether to pay from the balance alone: no reservation or hub pays, and none is closed. Set it to
    /// pay the amount of a quote for the most that can be sent.
    #[serde(default)]
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub skips_reservations: bool,
    /// Whether to pay although `id` may have failed in history that this node has lost. Set it for a
    /// refund. Without it or `is_first`, such a node only reports what the payee knows of `id`.
    #[serde(default)]
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub may_retry: bool,
}

impl PayRequest {
    /// The default of every `timeout_ms`.
    pub const DEFAULT_TIMEOUT_MS: u64 = 30_000;

    /// A request with every default.
    pub fn new(id: PaymentId, target: impl Into<String>) -> Self {
        Self {
            id,
            target: target.into(),
            amount_cents: None,
            max_fee_cents: None,
            timeout_ms: None,
            sent_at_ms: None,
            memo: None,
            is_repeat: false,
            is_first: false,
            wait: None,
            skips_reservations: false,
            may_retry: false,
        }
    }

    /// Returns `timeout_ms` or its default.
    pub fn get_timeout(&self) -> Duration {
        Duration::from_millis(self.timeout_ms.unwrap_or(Self::DEFAULT_TIMEOUT_MS))
    }
}

impl From<PayRequest> for api::PayRequest {
    fn from(request: PayRequest) -> Self {
        Self {
            timeout: request.get_timeout(),
            id: request.id,
            target: request.target,
            amount: request.amount_cents.map(Amount),
            max_fee: request.max_fee_cents.map(Amount),
            memo: request.memo,
            skips_reservations: request.skips_reservations,
            id_use: match (request.is_repeat, request.is_first) {
                (true, _) => api::IdUse::Repeat,
                (false, true) => api::IdUse::First,
                (false, false) if request.may_retry => api::IdUse::Unspecified,
                (false, false) => api::IdUse::FirstOrRepeat,
            },
            wait: request.wait.unwrap_or(Wait::Decided).into(),
        }
    }
}

/// The stage of a payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Enum))]
#[serde(rename_all = "snake_case")]
pub enum PaymentStatus {
    /// The node is looking for a route.
    Pending,
    /// The node has restarted or lost history, and waits for its peers or the payee to show the result.
    Recovering,
    /// The payment is paid if the payee hears of it within the grace period; the node waits for the receipt.
    Committed,
    /// Final: the node holds the payee's receipt.
    Saved,
    /// Final: nothing is paid.
    Failed,
    /// Payer and payee have both lost history, so neither can tell whether it was paid.
    Unknown,
}

/// A payment at its payer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct Payment {
    #[schema(value_type = String)]
    pub id: PaymentId,
    pub status: PaymentStatus,
    /// The payee's short address.
    #[schema(value_type = String)]
    pub payee: Address,
    /// The payee's public key. Identify a payee by it: two keys can share a short address.
    #[schema(value_type = String)]
    pub payee_key: NodeKey,
    /// What the payee receives.
    pub amount_cents: u64,
    /// What the payer adds for relays. Null until committed, and after the loss of the store.
    pub fee_cents: Option<u64>,
    pub memo: String,
    pub created_at: u64,
    /// The `sequence` of the first history entry after its start. Null if it was recovered from its receipt, or
    /// made by release 0.5 or earlier.
    #[serde(default)]
    pub start_sequence: Option<u64>,
    pub deadline: u64,
    /// The short addresses from the first hop to the payee. Empty while `fee_cents` is null.
    #[schema(value_type = Vec<String>)]
    pub path: Vec<Address>,
    /// The reservation that it was paid from, if any. `path` is then the reservation's.
    #[schema(value_type = Option<String>)]
    pub reservation_id: Option<protocol::ReservationId>,
    /// The reservation at the hub that is the first node of `path`, if it was paid through one.
    #[serde(default)]
    #[schema(value_type = Option<String>)]
    pub hub_reservation_id: Option<protocol::ReservationId>,
    /// Above 1 if the payment is split or draws on several reservations; `path` and the reservation ids are
    /// then those of its largest part. 0 without `path`.
    #[serde(default)]
    pub part_count: u8,
    /// What each route or reservation contributed. Empty without `path`, and for a split payment of an
    /// earlier release.
    #[serde(default)]
    pub parts: Vec<PaymentPart>,
    /// The receipt (`mpr1...`) of a saved payment.
    pub receipt: Option<String>,
    /// Why a failed payment failed.
    pub failure: Option<Failure>,
}

/// What one route or one reservation contributed to a payment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct PaymentPart {
    pub amount_cents: u64,
    pub fee_cents: u64,
    /// The short addresses from the first hop to the payee.
    #[schema(value_type = Vec<String>)]
    pub path: Vec<Address>,
    #[schema(value_type = Option<String>)]
    pub reservation_id: Option<protocol::ReservationId>,
    #[serde(default)]
    #[schema(value_type = Option<String>)]
    pub hub_reservation_id: Option<protocol::ReservationId>,
}

impl From<protocol::PaymentPart> for PaymentPart {
    fn from(part: protocol::PaymentPart) -> Self {
        Self {
            amount_cents: part.amount.0,
            fee_cents: part.fee.0,
            path: part.nodes,
            reservation_id: part.reservation,
            hub_reservation_id: part.hub_reservation,
        }
    }
}

fn describe_failure(reason: protocol::FailureReason, order: &protocol::Order) -> Failure {
    let mut failure = Failure::new(reason, order.amount);
    if reason == protocol::FailureReason::InvoiceTaken && order.invoice_id.is_none() {
        failure.cause = Text::AttemptPaid.into();
        failure.message = failure.cause.text.clone();
        failure.set_next_step(Text::DoNotPayAgain);
    }
    failure
}

impl From<&protocol::Payment> for Payment {
    fn from(payment: &protocol::Payment) -> Self {
        use protocol::PaymentStatus as Source;
        let (status, path, receipt, failure) = match &payment.status {
            Source::Pending => (PaymentStatus::Pending, None, None, None),
            Source::Recovering => (PaymentStatus::Recovering, None, None, None),
            Source::Unknown => (PaymentStatus::Unknown, None, None, None),
            Source::Committed { path, .. } => (PaymentStatus::Committed, Some(path), None, None),
            Source::Saved { receipt, path } => {
                (PaymentStatus::Saved, path.as_ref(), Some(receipt.to_string()), None)
            }
            Source::Failed(reason, _) => {
                (PaymentStatus::Failed, None, None, Some(describe_failure(*reason, &payment.order)))
            }
        };
        Self {
            id: payment.order.id,
            status,
            payee: payment.order.payee.to_address(),
            payee_key: payment.order.payee,
            amount_cents: payment.order.amount.0,
            part_count: path.map_or(0, |path| path.part_count),
            parts: path
                .into_iter()
                .flat_map(|path| path.list_parts(payment.order.amount))
                .map(PaymentPart::from)
                .collect(),
            fee_cents: path.map(|path| path.fee.0),
            memo: payment.order.memo.clone(),
            created_at: payment.created_at.0,
            // The request that created the record only fetched the receipt of a lost payment.
            start_sequence: (payment.start_sequence)
                .filter(|_| !matches!(payment.status, Source::Saved { path: None, .. })),
            deadline: payment.deadline.0,
            path: path.map(|path| path.nodes.clone()).unwrap_or_default(),
            reservation_id: path.and_then(|path| path.reservation),
            hub_reservation_id: path.and_then(|path| path.hub_reservation),
            receipt,
            failure,
        }
    }
}

/// A payee's signed statement that it was paid.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct Receipt {
    /// The payer's short address.
    #[schema(value_type = String)]
    pub payer: Address,
    /// The payer's public key.
    #[schema(value_type = String)]
    pub payer_key: NodeKey,
    /// The payee's public key.
    #[schema(value_type = String)]
    pub payee_key: NodeKey,
    #[schema(value_type = String)]
    pub payment_id: PaymentId,
    /// Null in a payment to an address.
    #[schema(value_type = Option<String>)]
    pub invoice_id: Option<InvoiceId>,
    pub amount_cents: u64,
    /// The payment's deadline.
    pub deadline: u64,
    /// The whole receipt (`mpr1...`).
    pub text: String,
}

impl From<&protocol::Receipt> for Receipt {
    fn from(receipt: &protocol::Receipt) -> Self {
        let terms = &receipt.terms;
        Self {
            payer: terms.payer.to_address(),
            payer_key: terms.payer,
            payee_key: terms.payee,
            payment_id: terms.payment_id,
            invoice_id: terms.invoice_id,
            amount_cents: terms.amount.0,
            deadline: terms.deadline.0,
            text: receipt.to_string(),
        }
    }
}

/// An invoice, an address or a receipt.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
#[serde(deny_unknown_fields)]
pub struct TextRequest {
    /// At most 466 characters.
    pub text: String,
}

/// The content of an invoice or an address.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct Target {
    /// The payee's short address.
    #[schema(value_type = String)]
    pub payee: Address,
    /// The payee's public key.
    #[schema(value_type = String)]
    pub payee_key: NodeKey,
    /// The name in the text. Anyone can claim any name: show it as unverified, unless `payee_key` is saved.
    #[serde(default)]
    pub claimed_name: Option<String>,
    /// The name of a saved payee that looks like `claimed_name`, unless `payee_key` is saved.
    #[serde(default)]
    pub imitated_name: Option<String>,
    /// The payee's address (`mpa1...`).
    pub address: String,
    /// Null for an address.
    pub amount_cents: Option<u64>,
    /// Null for an address.
    pub memo: Option<String>,
    /// By the payee's clock. Null for an address.
    pub expires_at: Option<u64>,
    /// This node's payment of the invoice, unless there is none or it has failed.
    pub payment: Option<Payment>,
}

impl From<text::Target> for Target {
    fn from(target: text::Target) -> Self {
        let (contact, invoice) = match target {
            text::Target::Invoice(invoice) => (invoice.payee.clone(), Some(invoice)),
            text::Target::Address(contact) => (contact, None),
        };
        Self {
            payee: contact.key.to_address(),
            payee_key: contact.key,
            claimed_name: None,
            imitated_name: None,
            address: contact.to_string(),
            amount_cents: invoice.as_ref().map(|invoice| invoice.amount.0),
            expires_at: invoice.as_ref().map(|invoice| invoice.expires_at.0),
            memo: invoice.map(|invoice| invoice.memo),
            payment: None,
        }
    }
}
