//! What the node has been paid, over time.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// Selects the intervals that start in a span of time.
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
}

/// The payments to this node in a span of time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct Takings {
    pub count: u64,
    pub amount_cents: u64,
    /// The intervals that have a payment, oldest first.
    pub intervals: Vec<TakingsInterval>,
    /// Says for display that the channels are filling, whatever the span.
    pub warnings: Vec<String>,
}

/// The payments to this node in a quarter of an hour, which lies within one day in any time zone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct TakingsInterval {
    /// The start.
    pub time: u64,
    pub count: u64,
    pub amount_cents: u64,
}

impl TakingsInterval {
    /// The length of every interval.
    pub const DURATION_S: u64 = 900;
}
