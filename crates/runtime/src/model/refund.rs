//! Refunds, and the payment ids that make them and batches safe to repeat.

use meshpay_protocol::{NodeKey, PaymentId};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use utoipa::ToSchema;

use super::Payment;

/// The payment that returns a received one to its payer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct Refund {
    #[schema(value_type = String)]
    pub id: PaymentId,
    /// The payer's address (`mpa1...`).
    pub target: String,
    pub amount_cents: u64,
    pub memo: String,
    /// The refund, if it is saved or running.
    pub payment: Option<Payment>,
    /// Why the payment may have been refunded although `payment` is null, for display.
    pub warnings: Vec<String>,
}

/// Returns the id of the payment to `payee` for `subject`, after `failure_count` of them have
/// failed. The derivation must never change: what an earlier release paid would be paid again.
///
/// An old store lacks failures too, and so derives an id that the payee has never seen. Pay it only if
/// [`Wallet::get_sent_history`](crate::Wallet::get_sent_history) is complete.
pub fn derive_payment_id(
    purpose: &str,
    payee: NodeKey,
    failure_count: u64,
    subject: &str,
) -> PaymentId {
    let digest = Sha256::digest(format!("meshpay {purpose}\n{payee}\n{failure_count}\n{subject}"));
    PaymentId(*digest.first_chunk().expect("a digest has 32 bytes"))
}
