//! The cost of a payment, before it is made.

use meshpay_protocol::Amount;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Failure, PayRequest};

/// A question about the cost of a payment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
#[serde(deny_unknown_fields)]
pub struct QuoteRequest {
    /// An invoice (`mpi1...`) or an address (`mpa1...`).
    pub target: String,
    /// Without it, the quote for an address is for the most that this node can send there.
    pub amount_cents: Option<u64>,
    /// The limit that the payment will have, with the same default.
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub max_fee_cents: Option<u64>,
    /// A random number that the quotes of several payments share. Each then assumes that the earlier
    /// ones without a failure are paid. The node keeps the 32 latest batches until it restarts.
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub batch_id: Option<u64>,
    /// The time limit of the route search and the wait for the payee together. The default is 14000.
    /// The search gets at least 400 ms of it, even after that wait.
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub search_timeout_ms: Option<u64>,
}

impl QuoteRequest {
    /// The default of `search_timeout_ms`.
    pub const DEFAULT_TIMEOUT: std::time::Duration = meshpay_node::api::DEFAULT_QUOTE_TIMEOUT;
}

/// What a payment would cost now. The payment itself may take other routes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct Quote {
    /// What the payee would get.
    pub amount_cents: u64,
    /// What the relays would keep.
    pub fee_cents: u64,
    /// The number of routes that the payment needs.
    pub part_count: u8,
    /// In a quote for the most that can be sent: the largest new reservation at that payee that
    /// relays with the default limits would take.
    pub reservable_cents: Option<u64>,
    /// Whether some routes had not answered when the search ended. A longer `search_timeout_ms` may then
    /// find a higher amount or a lower fee.
    #[serde(default)]
    #[cfg_attr(feature = "uniffi", uniffi(default = false))]
    pub has_untested_routes: bool,
    /// Why the payment would fail. The other fields are then zero, except `fee_cents` if this node
    /// cannot afford the amount with that fee.
    pub failure: Option<Failure>,
}

impl PayRequest {
    /// Returns `max_fee_cents`, or else the default limit of a payment of `amount_cents`.
    pub fn compute_fee_limit(amount_cents: u64, max_fee_cents: Option<u64>) -> u64 {
        meshpay_node::api::get_fee_limit(Amount(amount_cents), max_fee_cents.map(Amount)).0
    }
}
