//! Invoices at their payee.

use std::time::Duration;

use meshpay_node::api;
use meshpay_protocol::{self as protocol, Amount, InvoiceId};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::Receipt;

/// A request to create an invoice.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
#[serde(deny_unknown_fields)]
pub struct InvoiceRequest {
    #[schema(minimum = 1, maximum = 1_000_000_000_000_u64)]
    pub amount_cents: u64,
    /// At most 120 bytes of UTF-8, shown to the payer.
    #[serde(default)]
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub memo: String,
    /// From now to the expiry; 600 by default and at most one day.
    #[schema(minimum = 1, maximum = 86_400)]
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub lifetime_s: Option<u64>,
    /// An invoice of the same sale and amount, such as one that is `checking` after a restart. If an
    /// invoice of that sale is paid or open, the answer is that one. A wallet that has paid one pays no
    /// other: it returns its receipt, which cancels the replacement.
    #[schema(value_type = Option<String>)]
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub replaces: Option<InvoiceId>,
}

impl From<InvoiceRequest> for api::Request {
    fn from(request: InvoiceRequest) -> Self {
        let lifetime = Duration::from_secs(request.lifetime_s.unwrap_or(600));
        let (amount, memo) = (Amount(request.amount_cents), request.memo);
        match request.replaces {
            Some(id) => Self::ReplaceInvoice { id, amount, memo, lifetime },
            None => Self::CreateInvoice { amount, memo, lifetime },
        }
    }
}

/// The stage of an invoice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Enum))]
#[serde(rename_all = "snake_case")]
pub enum InvoiceStatus {
    /// It can be paid.
    Open,
    /// It takes no new payment, but one may be under way or may have arrived before a restart.
    Checking,
    /// Final.
    Paid,
    /// Final: it is not paid.
    Expired,
    /// Final: it is not paid.
    Cancelled,
    /// The node has lost history, so it may have been paid. It takes no new payment.
    Unknown,
}

/// An invoice at its payee.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct Invoice {
    #[schema(value_type = String)]
    pub id: InvoiceId,
    pub status: InvoiceStatus,
    pub amount_cents: u64,
    pub memo: String,
    pub created_at: u64,
    pub expires_at: u64,
    /// What the payer scans (`mpi1...`), while the invoice is open.
    pub text: Option<String>,
    /// The receipt of a paid invoice.
    pub receipt: Option<Receipt>,
    /// The first invoice of the same sale, if this one is a replacement.
    #[schema(value_type = Option<String>)]
    pub original: Option<InvoiceId>,
    /// The invoice that replaces this one.
    #[schema(value_type = Option<String>)]
    pub replacement: Option<InvoiceId>,
    /// If this replacement is neither open nor paid, and another invoice of its sale is paid, the
    /// receipt of that one. Null in lists.
    pub sale_receipt: Option<Receipt>,
    /// `checking` or `unknown` if this replacement has ended unpaid while an earlier invoice of its sale
    /// has that status, so that the sale may still be paid. Null in lists.
    #[serde(default)]
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub sale_status: Option<InvoiceStatus>,
}

impl From<api::InvoiceView> for Invoice {
    fn from(view: api::InvoiceView) -> Self {
        let (status, receipt) = match view.status {
            protocol::InvoiceStatus::Open => (InvoiceStatus::Open, None),
            protocol::InvoiceStatus::Checking => (InvoiceStatus::Checking, None),
            protocol::InvoiceStatus::Cancelled => (InvoiceStatus::Cancelled, None),
            protocol::InvoiceStatus::Unknown => (InvoiceStatus::Unknown, None),
            protocol::InvoiceStatus::Paid(receipt) => {
                (InvoiceStatus::Paid, Some((&*receipt).into()))
            }
            protocol::InvoiceStatus::Expired => (InvoiceStatus::Expired, None),
        };
        Self {
            id: view.record.id,
            status,
            amount_cents: view.record.amount.0,
            memo: view.record.memo,
            created_at: view.record.created_at.0,
            expires_at: view.record.expires_at.0,
            text: view.text,
            receipt,
            original: view.links.original,
            replacement: view.links.replacement,
            sale_receipt: None,
            sale_status: None,
        }
    }
}

/// Selects one page of the invoices.
#[derive(Clone, Copy, Debug, Deserialize, IntoParams)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct InvoiceQuery {
    /// The `next_before` of the previous page.
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub before: Option<u64>,
    /// The most invoices, from 1 to 1,000; 50 by default.
    #[param(minimum = 1, maximum = 1000)]
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub limit: Option<usize>,
    /// Whether to list only the invoices that are `open`, `checking` or `unknown`.
    #[serde(default)]
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub is_unfinished: bool,
}

/// Invoices, newest first.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct InvoicePage {
    pub invoices: Vec<Invoice>,
    /// The `before` of the next page; null on the last page.
    pub next_before: Option<u64>,
}
