//! A list of payments that is safe to repeat.

use meshpay_protocol::PaymentId;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{ErrorBody, Failure, Message};

/// A request to pay each of `recipients` once. Repeating it with the same `batch` pays only the rest.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
#[serde(deny_unknown_fields)]
pub struct BatchRequest {
    /// Names this round of payments, such as "January water". Letter case and the kind of space or punctuation
    /// between words do not count.
    pub batch: String,
    /// 1 to 10,000 rows, each for another wallet.
    pub recipients: Vec<BatchRecipient>,
    /// The newest batch that paid these recipients the same amounts, or the id of a single such payment; at most 100.
    /// It confirms that they get the money once more, and that `batch` is not that name mistyped.
    #[serde(default)]
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub after: Vec<String>,
    /// The sum of all rows by the caller's own budget. If it differs, nobody is paid.
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub total_cents: Option<u64>,
    /// Whether to pay although the wallet may have lost its record of whom the batch has paid. Each recipient
    /// is then first asked which payments it has had.
    #[serde(default)]
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub force: bool,
    /// Whether to check the list and quote the payments, and pay nothing.
    #[serde(default)]
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub is_dry_run: bool,
    /// The number of payments at one time; 32 by default and at most 256.
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub parallel_count: Option<u16>,
    /// The most that each payment adds for relays; by default 5% of its amount, and at least 50.
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub max_fee_cents: Option<u64>,
    /// From the start of each payment to its deadline; 30,000 by default.
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub timeout_ms: Option<u64>,
}

impl BatchRequest {
    /// The most `recipients`. A longer list takes several requests with the same `batch`.
    pub const MAX_RECIPIENT_COUNT: usize = 10_000;
    /// The most names in `after`.
    pub const MAX_AFTER_COUNT: usize = 100;
}

/// One row of a request.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
#[serde(deny_unknown_fields)]
pub struct BatchRecipient {
    /// An address (`mpa1...`).
    pub address: String,
    pub amount_cents: u64,
}

/// The state of a batch after one run.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct BatchResult {
    /// One for each recipient, in the request's order.
    pub rows: Vec<BatchRow>,
    pub summary: BatchSummary,
}

/// The stage of one recipient.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Enum))]
#[serde(rename_all = "snake_case")]
pub enum BatchRowStatus {
    /// Not tried yet.
    #[default]
    Due,
    /// Nothing is paid. The next run tries again.
    Failed,
    /// A payment may have started, and is not known to be final. The next run waits for it.
    Running,
    /// Final: the node holds the recipient's receipt.
    Paid,
}

/// The state of one recipient.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct BatchRow {
    pub address: String,
    /// That of the payment if it is `running` or `paid`, even if the request now has another.
    pub amount_cents: u64,
    pub status: BatchRowStatus,
    /// Null unless the row is `running` or `paid`.
    #[schema(value_type = Option<String>)]
    pub payment_id: Option<PaymentId>,
    /// Null unless the row is `paid`, and after the loss of the store.
    pub fee_cents: Option<u64>,
    /// The receipt (`mpr1...`) of a `paid` row.
    pub receipt: Option<String>,
    /// Why the last attempt at a `failed` row failed.
    pub failure: Option<BatchFailure>,
    /// In a dry run: why the payment would fail. The check stops after 20 such rows.
    pub expected_failure: Option<Failure>,
    /// Why a dry run cannot tell the row's result, or why a row is `running` although this run has not
    /// paid it, in English.
    pub doubt: Option<String>,
}

/// Why a row is not paid: its payment failed, or the node refused to start one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct BatchFailure {
    /// The cause with its technical details, in English.
    pub message: String,
    /// The cause for the user.
    pub summary: Message,
}

impl From<&Failure> for BatchFailure {
    fn from(Failure { reason, message, cause, .. }: &Failure) -> Self {
        Self { message: format!("{message} ({reason})"), summary: cause.clone() }
    }
}

impl From<ErrorBody> for BatchFailure {
    fn from(ErrorBody { message, summary, .. }: ErrorBody) -> Self {
        Self { message, summary: *summary }
    }
}

/// The rows of a batch, by their status.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct BatchSummary {
    pub paid: BatchTotal,
    pub failed: BatchTotal,
    pub running: BatchTotal,
    pub due: BatchTotal,
    /// The known fees of the paid rows.
    pub fee_cents: u64,
    /// Recipients whose payment has another amount than the list has now.
    pub changed_amount_count: usize,
}

/// The rows with one status.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct BatchTotal {
    pub count: usize,
    pub amount_cents: u64,
}
