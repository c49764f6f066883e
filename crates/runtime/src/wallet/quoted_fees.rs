//! The fees of recent quotes, which limit those of their payments whatever source pays them.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use meshpay_base::Instant;
use meshpay_node::api::{PayRequest, Request, Response, Wait, get_fee_limit};
use meshpay_protocol::text::Target;
use meshpay_protocol::{Amount, InvoiceId, NodeKey, PaymentId};

use super::Wallet;
use crate::model::{Payment, PaymentStatus};

const QUOTE_LIFETIME: Duration = Duration::from_secs(120);

/// The payee, the amount and the invoice, if the target is one.
type QuoteKey = (NodeKey, Amount, Option<InvoiceId>);

struct QuotedFee {
    /// That of the latest quote.
    fee: Amount,
    expires_at: Instant,
    /// The quotes that no saved payment has used.
    unused_count: usize,
    /// The latest payment that this fee has limited.
    payment_id: Option<PaymentId>,
}

#[derive(Default)]
pub(super) struct QuotedFees {
    fees: HashMap<QuoteKey, QuotedFee>,
    /// Of every quote, earliest first.
    expiries: VecDeque<(Instant, QuoteKey)>,
}

impl QuotedFees {
    fn remove_expired(&mut self, now: Instant) {
        while let Some((_, key)) = self.expiries.pop_front_if(|(expiry, _)| *expiry <= now) {
            if self.fees.get(&key).is_some_and(|quoted| quoted.expires_at <= now) {
                self.fees.remove(&key);
            }
        }
    }
}

impl Wallet {
    pub(super) async fn record_quoted_fee(&self, key: QuoteKey, fee: Amount) {
        let mut quotes = self.quoted_fees.lock().await;
        let now = self.handle.clock.get_instant();
        quotes.remove_expired(now);
        let (earlier, expires_at) = (quotes.fees.get(&key), now + QUOTE_LIFETIME);
        let (unused_count, payment_id) =
            earlier.map_or((1, None), |it| (it.unused_count + 1, it.payment_id));
        quotes.fees.insert(key, QuotedFee { fee, expires_at, unused_count, payment_id });
        quotes.expiries.push_back((expires_at, key));
    }

    /// Returns the fee that was quoted for `request`, up to the default limit. A quote holds until a
    /// payment with it is saved.
    pub(super) async fn find_quoted_fee(&self, request: &PayRequest) -> Option<Amount> {
        let (payee, amount, invoice_id) = match request.target.parse().ok()? {
            Target::Invoice(invoice) => (invoice.payee.key, invoice.amount, Some(invoice.id)),
            Target::Address(contact) => (contact.key, request.amount?, None),
        };
        let (key, earlier_id) = {
            let mut quotes = self.quoted_fees.lock().await;
            quotes.remove_expired(self.handle.clock.get_instant());
            // The quote of an address also limits an invoice that has none of its own.
            let keys = [(payee, amount, invoice_id), (payee, amount, None)];
            keys.into_iter().find_map(|key| Some((key, quotes.fees.get(&key)?.payment_id)))?
        };
        // A repeated request keeps the fee limit of its payment, and must not use up a later quote.
        if let Some(PaymentStatus::Pending | PaymentStatus::Committed | PaymentStatus::Saved) =
            self.find_payment_status(request.id).await
        {
            return None;
        }
        let is_used = match earlier_id.filter(|id| *id != request.id) {
            Some(id) => self.find_payment_status(id).await == Some(PaymentStatus::Saved),
            None => false,
        };
        let mut quotes = self.quoted_fees.lock().await;
        let quoted = quotes.fees.get_mut(&key)?;
        quoted.unused_count -= usize::from(is_used && quoted.payment_id == earlier_id);
        quoted.payment_id = (quoted.unused_count > 0).then_some(request.id);
        quoted.payment_id.map(|_| quoted.fee.min(get_fee_limit(key.1, None)))
    }

    async fn find_payment_status(&self, id: PaymentId) -> Option<PaymentStatus> {
        let request = Request::GetPayment { id, wait: Wait::None, timeout: Duration::ZERO };
        let Ok(Response::Payment(payment)) = self.handle.call_node(request).await else {
            return None;
        };
        Some(Payment::from(&*payment).status)
    }
}
