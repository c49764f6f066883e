//! `pay --quote` and `pay --all`.

use std::time::Duration;

use anyhow::ensure;
use meshpay_protocol::text::Target;
use meshpay_runtime::client::MIN_TIMEOUT;
use meshpay_runtime::model::{PayRequest, Quote, QuoteRequest, format_amount};

use super::output::format_field;
use super::payment::describe_failure;
use super::{Context, Outcome};
use crate::console::print_diagnostic;

/// The cost of `request`, or with `is_all` of the most that can be sent to its target.
pub(super) async fn request_quote(
    context: &Context,
    request: &PayRequest,
    is_all: bool,
) -> anyhow::Result<Quote> {
    match request.target.parse() {
        Ok(Target::Invoice(_)) => {
            ensure!(!is_all, "--all needs an address; an invoice sets the amount")
        }
        Ok(Target::Address(_)) => {
            ensure!(is_all || request.amount_cents.is_some(), "an address needs an amount or --all")
        }
        // The node names the cause.
        Err(_) => {}
    }
    // A long timeout is meant for slow links. The quote of `--all` counts against it.
    let mut timeout = QuoteRequest::DEFAULT_TIMEOUT.max(request.get_timeout() / 2);
    if is_all {
        timeout =
            timeout.min(request.get_timeout().saturating_sub(MIN_TIMEOUT).max(MIN_TIMEOUT / 2));
    }
    let request = QuoteRequest {
        target: request.target.clone(),
        amount_cents: request.amount_cents,
        max_fee_cents: request.max_fee_cents,
        batch_id: None,
        search_timeout_ms: Some(timeout.as_millis() as u64),
    };
    Ok(context.create_client(timeout)?.create_quote(&request).await?)
}

/// The balance of the channels that are not closing, or `None` if the node does not answer.
pub(super) async fn read_free_cents(context: &Context) -> Option<u64> {
    let balance = context.create_client(Duration::ZERO).ok()?.get_info().await.ok()?.balance;
    Some(balance.balance_cents.saturating_sub(balance.closing_cents))
}

/// Warns if the `quote` of `--all` spends less than `free_cents`. It also does with `--json`, whose
/// result has no field for that.
pub(super) fn warn_of_remainder(quote: &Quote, free_cents: Option<u64>) {
    let spent_cents = quote.amount_cents.saturating_add(quote.fee_cents);
    let remaining_cents = free_cents.unwrap_or(0).saturating_sub(spent_cents);
    if quote.failure.is_none() && remaining_cents > 0 {
        let cause = match quote.has_untested_routes {
            true => {
                "no route that answered in time can carry it. A slow route needs a longer --timeout."
            }
            false => "the channels in reach cannot carry more to this payee.",
        };
        let remainder = format_amount(remaining_cents);
        print_diagnostic(format!(
            "warning: --all leaves {remainder} in this wallet, because {cause}"
        ));
    }
}

pub(super) fn report_quote(context: &Context, quote: &Quote) -> anyhow::Result<Outcome> {
    context.printer.print_result(quote, || match &quote.failure {
        Some(failure) => {
            [&["The payment would fail.".to_owned()][..], &describe_failure(failure)].concat()
        }
        None => vec![
            format_field("Amount", format_amount(quote.amount_cents)),
            format_field("Fee", format_amount(quote.fee_cents)),
            format_field("Parts", quote.part_count),
            "Nothing was paid.".to_owned(),
        ],
    })?;
    Ok(if quote.failure.is_some() { Outcome::Negative } else { Outcome::Success })
}
