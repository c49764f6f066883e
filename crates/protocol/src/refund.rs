//! The token by which a buyer recognizes the refund of a purchase with its key alone (P14).

use meshpay_base::define_bytes;

use crate::amount::Amount;
use crate::keys::{Identity, NodeKey};
use crate::terms::{PaymentId, Terms};

define_bytes! {
    /// A MAC under a buyer's private key. A purchase gives it to the vendor, and the refund returns it.
    RefundToken, 8
}

impl RefundToken {
    /// The token of the payment `id` of `amount` from `buyer` to `vendor`.
    pub(crate) fn issue(buyer: &Identity, vendor: NodeKey, id: PaymentId, amount: Amount) -> Self {
        Self::compute(buyer, vendor, id.to_refund(buyer.key()), amount)
    }

    fn compute(buyer: &Identity, vendor: NodeKey, refund_id: PaymentId, amount: Amount) -> Self {
        let fields = (vendor, refund_id.to_series(), amount);
        Self(buyer.derive_private_digest("refund-token", &fields).truncate())
    }
}

impl PaymentId {
    /// The id of the first refund of this payment of `buyer`.
    pub fn to_refund(self, buyer: NodeKey) -> Self {
        Self::derive("refund", buyer, 0, &self.to_string())
    }
}

impl Terms {
    /// Whether the terms return a payment that their payee, `buyer`, has offered their payer.
    pub(crate) fn is_refund_to(&self, buyer: &Identity) -> bool {
        let expected = RefundToken::compute(buyer, self.payer, self.payment_id, self.amount);
        self.invoice_id.is_none() && self.refund_token == Some(expected)
    }
}

#[cfg(test)]
mod tests {
    use meshpay_base::Timestamp;

    use super::*;
    use crate::terms::{InvoiceId, SecretHash};

    #[test]
    fn token_proves_only_the_refund_of_its_purchase() {
        let [buyer, vendor, other] = [1, 2, 3].map(|seed| Identity::from_seed(&[seed; 32]));
        let (id, amount) = (PaymentId([4; 16]), Amount(10));
        let refund = Terms {
            payer: vendor.key(),
            payee: buyer.key(),
            payment_id: id.to_refund(buyer.key()),
            invoice_id: None,
            hash: SecretHash([5; 20]),
            amount,
            deadline: Timestamp(6),
            blinding: None,
            refund_token: Some(RefundToken::issue(&buyer, vendor.key(), id, amount)),
        };
        let retry = Terms { payment_id: refund.payment_id.to_retry(3), ..refund };
        assert!(refund.is_refund_to(&buyer) && retry.is_refund_to(&buyer));
        assert!(!refund.is_refund_to(&other));
        for changed in [
            Terms { payer: other.key(), ..refund },
            Terms { payment_id: id, ..refund },
            Terms { amount: Amount(11), ..refund },
            Terms { invoice_id: Some(InvoiceId([7; 8])), ..refund },
            Terms { refund_token: None, ..refund },
        ] {
            assert!(!changed.is_refund_to(&buyer), "{changed:?}");
        }
    }
}
