//! The most that a payment or a reservation may cost.

use meshpay_protocol::Amount;

const MIN_DEFAULT_FEE_LIMIT: Amount = Amount(50);

/// `max_fee`, or else the default for `amount`.
pub fn get_fee_limit(amount: Amount, max_fee: Option<Amount>) -> Amount {
    max_fee.unwrap_or(Amount(amount.0 / 20).max(MIN_DEFAULT_FEE_LIMIT))
}
