//! Refunds, and the payment ids that make them and batches safe to repeat.

use meshpay_protocol::{NodeKey, PaymentId};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::{Message, Payment};

/// How many attempts of release 0.2 at one payment are recognized without a record of the failed ones.
const LEGACY_ATTEMPT_COUNT: u64 = 1000;

/// How long to wait for a payee's list of payments.
#[derive(Clone, Copy, Debug, Deserialize, IntoParams)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct PaidIdsQuery {
    /// The longest wait; 30,000 by default and at most one day.
    #[param(maximum = 86_400_000)]
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub timeout_ms: Option<u64>,
}

/// A payment from this node, as its payee lists it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct PayeeRecord {
    #[schema(value_type = String)]
    pub id: PaymentId,
    /// Null while the payee still settles the payment.
    pub amount_cents: Option<u64>,
    /// By this node's clock at the time of the payment. Null with `amount_cents`.
    pub deadline: Option<u64>,
}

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
    /// `warnings` with their codes.
    pub coded_warnings: Vec<Message>,
}

/// Returns the id of the payment to `payee` for `subject` after `failure_count` of them have failed,
/// and then the id that release 0.2 gave it. Look for a record of either, and pay the first.
///
/// An old store lacks failures too, and so derives an earlier id. The payee refuses that after a paid
/// retry, except one of release 0.2. Pay only if
/// [`Wallet::get_sent_history`](crate::Wallet::get_sent_history) is complete, or
/// [`Wallet::list_paid_ids`](crate::Wallet::list_paid_ids) has none of [`iter_legacy_payment_ids`].
pub fn derive_payment_ids(
    purpose: &str,
    payee: NodeKey,
    failure_count: u64,
    subject: &str,
) -> [PaymentId; 2] {
    let [first, earlier] =
        [0, failure_count].map(|count| PaymentId::derive(purpose, payee, count, subject));
    match u16::try_from(failure_count) {
        Ok(count @ 1..) => [first.to_retry(count), earlier],
        _ => [earlier; 2],
    }
}

/// Returns the ids that release 0.2 gave its attempts at the payment to `payee` for `subject`.
pub fn iter_legacy_payment_ids(
    purpose: &str,
    payee: NodeKey,
    subject: String,
) -> impl Iterator<Item = PaymentId> {
    (0..LEGACY_ATTEMPT_COUNT).map(move |count| PaymentId::derive(purpose, payee, count, &subject))
}
