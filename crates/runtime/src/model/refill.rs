//! Refills of a channel.

use meshpay_node::api::DepositView;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Message, Text};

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
    /// `explanation` with its code.
    pub coded_explanation: Message,
}

impl Refill {
    pub(super) fn from_deposits(deposits: &DepositView) -> Option<Self> {
        let (status, amount_cents, text) = match deposits.queued {
            Some(deposit) => {
                let amount_cents = deposit.saturating_sub(deposits.own).0;
                (RefillStatus::Queued, Some(amount_cents), Text::RefillQueued { amount_cents })
            }
            None => (
                RefillStatus::Refused,
                None,
                Text::RefillRefused { detail: deposits.refusal?.to_string() },
            ),
        };
        let coded_explanation = Message::from(text);
        Some(Self {
            status,
            amount_cents,
            explanation: coded_explanation.text.clone(),
            coded_explanation,
        })
    }
}
