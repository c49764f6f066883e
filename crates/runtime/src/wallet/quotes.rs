//! The verdict on a payment, before it is made.

use std::time::Duration;

use meshpay_node::api::{self, ApiError, InvoiceQuery, Reachability, Request, Response};
use meshpay_protocol::text::{Invoice, Target};
use meshpay_protocol::{Amount, FailureReason, FundingLimits, NodeKey};

use super::{Answer, Wallet, call_node};
use crate::model::{Failure, Quote, QuoteRequest};

/// How long a quote waits for the payee's echo reply, and how old an earlier one may be.
const PAYEE_TIMEOUT: Duration = Duration::from_secs(4);
const MAX_PAYEE_ANSWER_AGE: Duration = Duration::from_secs(2);
/// What a route search gets of `search_timeout_ms` although the wait for the payee has used that up.
const MIN_SEARCH_TIMEOUT: Duration = Duration::from_millis(400);
/// The time from the start of a quote by which its second search ends, if `search_timeout_ms` is not less.
const QUOTE_TIMEOUT: Duration = Duration::from_secs(14);

/// The timeout of a search that starts `elapsed` into a quote with `time_limit`.
fn compute_search_timeout(time_limit: Duration, elapsed: Duration) -> Duration {
    time_limit.saturating_sub(elapsed).max(time_limit.min(MIN_SEARCH_TIMEOUT))
}

/// As [`compute_search_timeout`], for the search after a late echo reply.
fn compute_second_search_timeout(time_limit: Option<Duration>, elapsed: Duration) -> Duration {
    compute_search_timeout(time_limit.map_or(QUOTE_TIMEOUT, |it| it.min(QUOTE_TIMEOUT)), elapsed)
}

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

    /// Whether `invoice` has expired by this node's clock, unless that is known to be wrong.
    async fn is_expired(&self, invoice: &Invoice) -> Answer<bool> {
        Ok(invoice.expires_at < self.handle.clock.get_now().wall
            && call_node!(self, Request::GetInfo, Response::Info).clock_error.is_none())
    }

    /// Returns what a payment would cost now, or the most that can be sent. It reserves nothing.
    pub async fn create_quote(&self, request: QuoteRequest) -> Answer<Quote> {
        let QuoteRequest { target, amount_cents, max_fee_cents, batch_id, search_timeout_ms } =
            request;
        let (amount, max_fee) = (amount_cents.map(Amount), max_fee_cents.map(Amount));
        let (payee, locator, invoice) = match target.parse().map_err(ApiError::from)? {
            Target::Invoice(invoice) => {
                (invoice.payee.key, invoice.payee.locator.clone(), Some(invoice))
            }
            Target::Address(contact) => (contact.key, contact.locator, None),
        };
        let query = (invoice.as_ref()).map(|it| InvoiceQuery {
            id: it.id,
            amount: it.amount,
            nonce: rand::random(),
        });
        let asked_amount = query.map(|query| query.amount).or(amount);
        let (start, time_limit) =
            (self.handle.clock.get_instant(), search_timeout_ms.map(Duration::from_millis));
        let get_elapsed = || self.handle.clock.get_instant() - start;
        let get_remaining_time = || time_limit.map(|it| it.saturating_sub(get_elapsed()));
        // The relays answer only for a route, so the payee is asked itself.
        let probe_payee = async |max_age, timeout| {
            let create_request = |max_age| Request::ProbePayee {
                key: payee,
                locator: locator.clone(),
                query,
                max_age,
            };
            let probe = self.poll_contacts(create_request, max_age, timeout);
            let limit = get_remaining_time().unwrap_or(Duration::MAX);
            let contacts = match tokio::time::timeout(limit, probe).await {
                Ok(contacts) => contacts?,
                Err(_) => call_node!(self, create_request(Duration::MAX), Response::Reachability),
            };
            Answer::Ok(if contacts[0] == Reachability::Expected {
                Reachability::Absent
            } else {
                contacts[0]
            })
        };
        let mut contact = probe_payee(MAX_PAYEE_ANSWER_AGE, Duration::ZERO).await?;
        if asked_amount.is_some()
            && self.list_reservations().await?.iter().any(|it| it.is_automatic)
        {
            // Tests the reservations that the payment may have to close.
            let balance = self.get_info().await?.balance;
            if asked_amount > Some(Amount(balance.max_sendable_cents)) {
                let peers = self.read_funds().await?.peers;
                let peer = peers.iter().find(|peer| peer.short_address == payee.to_address());
                if asked_amount > peer.map(|peer| Amount(peer.reserved_cents)) {
                    // The rows of a batch do not each wait for a path that is known not to answer.
                    let timeout = if batch_id.is_some() { Duration::ZERO } else { PAYEE_TIMEOUT };
                    self.probe_reservations(MAX_PAYEE_ANSWER_AGE, timeout).await?;
                }
                if balance.releasable_cents > 0 {
                    self.get_funds().await?;
                }
            }
        }
        let search_routes = async |timeout| {
            let target = target.clone();
            let request = Request::Quote { target, amount, max_fee, batch_id, timeout, query };
            // The default limit depends on the amount, which a quote for the most that can be sent finds.
            Answer::Ok(call_node!(self, request, Response::Quote).and_then(|quote| {
                let (fee, max_fee) = (quote.fee, api::get_fee_limit(quote.amount, max_fee));
                if fee <= max_fee {
                    Ok(quote)
                } else {
                    Err(FailureReason::FeeAboveLimit { fee, max_fee })
                }
            }))
        };
        let timeout = time_limit.map(|it| compute_search_timeout(it, get_elapsed()));
        let mut result = search_routes(timeout).await?;
        if result.is_ok() && contact == Reachability::Absent {
            contact = probe_payee(Duration::MAX, PAYEE_TIMEOUT).await?;
            // The search lacked this reply. In a batch, a second one would count the amount twice.
            if contact == Reachability::Restricted && batch_id.is_none() {
                let timeout = compute_second_search_timeout(time_limit, get_elapsed());
                result = search_routes(Some(timeout)).await?;
            }
        }
        let result = match (contact, invoice) {
            (Reachability::Confirmed(refusal), _) => refusal.map_or(result, Err),
            (Reachability::Restricted, _) => result,
            (_, Some(invoice)) if self.is_expired(&invoice).await? => {
                Err(FailureReason::InvalidInvoice)
            }
            _ => result.and(Err(FailureReason::Timeout)),
        };
        // The quote of a batch is of another state of the channels.
        if let (Ok(quote), None) = (&result, batch_id) {
            self.record_quoted_fee((payee, quote.amount, query.map(|it| it.id)), quote.fee).await;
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn second_search_ends_by_the_quote_timeout() {
        for (limit_ms, elapsed_ms, expected_ms) in [
            (None, 11_000, 3000),
            (Some(60_000), 11_000, 3000),
            (Some(5000), 4000, 1000),
            (None, 15_000, 400),
            (Some(100), 100, 100),
        ] {
            let [elapsed, expected] = [elapsed_ms, expected_ms].map(Duration::from_millis);
            let time_limit = limit_ms.map(Duration::from_millis);
            assert_eq!(compute_second_search_timeout(time_limit, elapsed), expected);
        }
    }
}
