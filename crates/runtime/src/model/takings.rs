//! What the node has been paid, over time.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::{HistoryEntry, Message};

/// Selects the sales and refunds of a span of time.
#[derive(Clone, Copy, Debug, Default, Deserialize, IntoParams)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct TakingsQuery {
    /// The start of the span.
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub since: Option<u64>,
    /// The end of the span, which it excludes.
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub until: Option<u64>,
    /// Limits `latest_sales` to the payments of this amount that went to the address, and not to an invoice.
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub address_sale_cents: Option<u64>,
}

/// The sales of this node and its refunds in a span of time. A refund to this node is no sale.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct Takings {
    /// The number of sales, refunded ones too.
    pub count: u64,
    /// The sum of those sales.
    pub amount_cents: u64,
    /// The refunds that this node paid in the span, whenever their sales were.
    pub refund_count: u64,
    /// The sum of those refunds, without the relays' fees.
    pub refund_cents: u64,
    /// `amount_cents` less `refund_cents`.
    pub net_cents: i64,
    /// The intervals that have a sale or a refund in the span, with only those, oldest first.
    pub intervals: Vec<TakingsInterval>,
    /// The last five sales of the span, newest first.
    pub latest_sales: Vec<HistoryEntry>,
    /// Says for display that the channels are filling, whatever the span, or that sales may be missing.
    pub warnings: Vec<String>,
    /// `warnings` with their codes.
    pub coded_warnings: Vec<Message>,
}

impl Takings {
    pub(crate) const LATEST_SALE_COUNT: usize = 5;
}

/// The takings of a quarter of an hour, which lies within one day in any time zone.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct TakingsInterval {
    /// The start.
    pub time: u64,
    pub count: u64,
    pub amount_cents: u64,
    pub refund_count: u64,
    pub refund_cents: u64,
}

impl TakingsInterval {
    /// The length of every interval.
    pub const DURATION_S: u64 = 900;
}
