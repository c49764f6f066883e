//! The verdict on a payment, before it is made.

use meshpay_node::api::{ApiError, Request, Response};
use meshpay_protocol::Amount;
use meshpay_protocol::text::Target;

use super::{Answer, Wallet, call_node};
use crate::model::{Failure, Quote, QuoteRequest};

impl Wallet {
    /// Returns what a payment would cost now, or the most that can be sent. It reserves nothing.
    pub async fn create_quote(&self, request: QuoteRequest) -> Answer<Quote> {
        let QuoteRequest { target, amount_cents, max_fee_cents } = request;
        let (amount, max_fee) = (amount_cents.map(Amount), max_fee_cents.map(Amount));
        let (payee, asked_amount) = match target.parse().map_err(ApiError::from)? {
            Target::Invoice(invoice) => (invoice.payee.key, invoice.amount),
            Target::Address(contact) => (contact.key, amount.unwrap_or(Amount(1))),
        };
        Ok(match call_node!(self, Request::Quote { target, amount, max_fee }, Response::Quote) {
            Ok(quote) => Quote {
                amount_cents: quote.amount.0,
                fee_cents: quote.fee.0,
                part_count: quote.part_count as u8,
                failure: None,
            },
            Err(reason) => {
                let mut failure = Failure::new(reason, asked_amount);
                self.explain_shortage(&mut failure, payee, asked_amount).await;
                Quote { failure: Some(failure), ..Quote::default() }
            }
        })
    }
}
