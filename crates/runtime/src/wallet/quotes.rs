//! The cost of a payment, before it is made.

use meshpay_node::api::{ApiError, Request, Response};
use meshpay_protocol::Amount;
use meshpay_protocol::text::Target;

use super::{Answer, Wallet, call_node};
use crate::model::{Failure, Quote, QuoteRequest};

impl Wallet {
    /// Returns what a payment would cost now, or the most that can be sent. It reserves nothing.
    pub async fn create_quote(&self, request: QuoteRequest) -> Answer<Quote> {
        let (target, amount) = (request.target, request.amount_cents.map(Amount));
        let asked_amount = match target.parse().map_err(ApiError::from)? {
            Target::Invoice(invoice) => invoice.amount,
            Target::Address(_) => amount.unwrap_or(Amount(1)),
        };
        Ok(match call_node!(self, Request::Quote { target, amount }, Response::Quote) {
            Ok(quote) => Quote {
                amount_cents: quote.amount.0,
                fee_cents: quote.fee.0,
                part_count: quote.part_count as u8,
                failure: None,
            },
            Err(reason) => {
                let mut failure = Failure::new(reason, asked_amount);
                self.add_held_funds(&mut failure, Amount::ZERO).await;
                Quote { failure: Some(failure), ..Quote::default() }
            }
        })
    }
}
