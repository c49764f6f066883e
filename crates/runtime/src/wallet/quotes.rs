//! The verdict on a payment, before it is made.

use std::time::Duration;

use meshpay_node::api::{self, ApiError, Request, Response};
use meshpay_protocol::text::Target;
use meshpay_protocol::{Amount, FailureReason, FundingLimits, NodeKey};

use super::{Answer, Wallet, call_node};
use crate::model::{Failure, Quote, QuoteRequest};

impl Wallet {
    /// The largest new reservation at `payee`, by the `quote` for the most that can be sent there.
    async fn estimate_reservable(&self, payee: NodeKey, quote: &api::Quote) -> Answer<Amount> {
        let Some(relay_balance) = quote.relay_balance else { return Ok(quote.largest_part) };
        let views = call_node!(self, Request::ListReservations, Response::Reservations);
        let own = views.iter().filter(|view| view.is_outgoing && view.peer == payee);
        let held: Amount = own.map(|view| view.locked).sum();
        let percent = u64::from(FundingLimits::default().max_funder_percent);
        let share = Amount(relay_balance.saturating_add(held).0.saturating_mul(percent) / 100);
        Ok(share.saturating_sub(held).saturating_sub(quote.fee).min(quote.largest_part))
    }

    /// Returns what a payment would cost now, or the most that can be sent. It reserves nothing.
    pub async fn create_quote(&self, request: QuoteRequest) -> Answer<Quote> {
        let QuoteRequest { target, amount_cents, max_fee_cents, batch_id, search_timeout_ms } =
            request;
        let (amount, max_fee) = (amount_cents.map(Amount), max_fee_cents.map(Amount));
        let (payee, invoice_id, asked_amount) = match target.parse().map_err(ApiError::from)? {
            Target::Invoice(invoice) => (invoice.payee.key, Some(invoice.id), Some(invoice.amount)),
            Target::Address(contact) => (contact.key, None, amount),
        };
        let timeout = search_timeout_ms.map(Duration::from_millis);
        let request = Request::Quote { target, amount, max_fee, batch_id, timeout };
        let result = call_node!(self, request, Response::Quote);
        // The quote of a batch is of another state of the channels.
        if let (Ok(quote), None) = (&result, batch_id) {
            self.record_quoted_fee((payee, quote.amount, invoice_id), quote.fee).await;
        }
        Ok(match result {
            Ok(quote) => Quote {
                amount_cents: quote.amount.0,
                fee_cents: quote.fee.0,
                part_count: quote.part_count as u8,
                reservable_cents: match asked_amount {
                    None => Some(self.estimate_reservable(payee, &quote).await?.0),
                    Some(_) => None,
                },
                has_untested_routes: quote.has_untested_routes,
                failure: None,
            },
            Err(reason) => {
                let asked_amount = asked_amount.unwrap_or(Amount(1));
                let mut failure = Failure::new(reason, asked_amount);
                self.explain_shortage(&mut failure, payee, asked_amount).await;
                if batch_id.is_some() && failure.reason == FailureReason::NoLiquidity.as_str() {
                    failure.message += " The earlier payments of the batch count as paid.";
                }
                let fee_cents = match reason {
                    FailureReason::InsufficientFunds { fee, .. } => fee.0,
                    _ => 0,
                };
                Quote { fee_cents, failure: Some(failure), ..Quote::default() }
            }
        })
    }
}
