//! Refills of a channel.

use meshpay_node::api::DepositView;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::format_amount;

/// A request to move more of the ledger account into an open channel.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
#[serde(deny_unknown_fields)]
pub struct RefillChannelRequest {
    /// The new value of the channel's `own_deposit_cents`: its present value plus the amount to add. A repeat
    /// therefore adds nothing more.
    pub deposit_cents: u64,
}

/// The stage of a refill that the ledger has not certified.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Enum))]
#[serde(rename_all = "snake_case")]
pub enum RefillStatus {
    /// It is stored, and every ledger sync carries it until one is answered.
    Queued,
    /// The ledger has refused it.
    Refused,
}

/// This node's last refill of a channel, unless the ledger has certified it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct Refill {
    pub status: RefillStatus,
    /// What a queued refill adds. Null for a refused one.
    pub amount_cents: Option<u64>,
    /// What the refill waits for, or why it was refused, for display.
    pub explanation: String,
}

impl Refill {
    pub(super) fn from_deposits(deposits: &DepositView) -> Option<Self> {
        if let Some(deposit) = deposits.queued {
            let amount_cents = deposit.saturating_sub(deposits.own).0;
            let explanation = format!(
                "A refill of {} is queued. It takes effect when this device next reaches the ledger.",
                format_amount(amount_cents)
            );
            return Some(Self {
                status: RefillStatus::Queued,
                amount_cents: Some(amount_cents),
                explanation,
            });
        }
        let explanation = format!("The ledger has refused the refill: {}.", deposits.refusal?);
        Some(Self { status: RefillStatus::Refused, amount_cents: None, explanation })
    }
}
