//! What the due payments of a batch would do, by the node's funds and its quotes.

use std::collections::HashMap;

use anyhow::ensure;
use futures_util::{StreamExt, stream};
use meshpay_daemon::Client;
use meshpay_runtime::model::{FundsState, PayRequest, QuoteRequest, format_amount};

use super::BatchArgs;
use super::recipients::Recipient;
use crate::wallet::output::escape_text;

/// A quote that fails takes seconds, so the forecast stops after this many.
const MAX_FAILURE_COUNT: usize = 20;

/// Returns an error if the wallet cannot pay all of `due` with the fees. Otherwise returns a line on
/// each payment that would fail beside the others; outside a dry run, that list may be incomplete.
pub async fn forecast_payments(
    client: &Client,
    args: &BatchArgs,
    due: &[&Recipient],
) -> anyhow::Result<Vec<String>> {
    let funds = client.get_funds().await?;
    let reserved: HashMap<_, _> =
        funds.peers.iter().map(|it| (it.key, it.reserved_cents)).collect();
    let is_routed =
        |it: &Recipient| reserved.get(&it.key).is_none_or(|&cents| cents < it.amount_cents);
    let routed = due.iter().filter(|it| is_routed(it)).map(|it| it.amount_cents);
    // A payment with a long timeout can be carried to a peer that is out of reach.
    let total_cents = funds.sum_spendable_cents() + funds.get_part_cents(FundsState::OutOfReach);
    let due_cents: u64 = routed.clone().sum();
    let [needed, total] = [due_cents, total_cents].map(format_amount);
    let held = funds.describe_held_funds();
    ensure!(
        due_cents <= total_cents,
        "the batch needs {needed} and the relays' fees, and you have {total}.{held}"
    );
    let limits = routed.map(|cents| PayRequest::compute_fee_limit(cents, args.limits.max_fee));
    if !args.dry_run && limits.fold(due_cents, u64::saturating_add) <= total_cents {
        return Ok(Vec::new());
    }
    let batch_id = Some(rand::random());
    let mut quotes = stream::iter(due)
        .map(async |recipient| {
            let request = QuoteRequest {
                target: recipient.address.clone(),
                amount_cents: Some(recipient.amount_cents),
                max_fee_cents: args.limits.max_fee,
                batch_id,
            };
            (recipient, client.create_quote(&request).await)
        })
        .buffer_unordered(args.parallel.into());
    let (mut fee_cents, mut failures) = (0, Vec::new());
    while let Some((recipient, quote)) = quotes.next().await {
        let quote = quote?;
        if is_routed(recipient) {
            fee_cents += quote.fee_cents;
        }
        failures.extend(quote.failure.map(|failure| {
            let (address, name) = (recipient.key.to_address(), escape_text(&recipient.name));
            format!(
                "{address} ({name:?}) would not be paid: {} ({})",
                failure.message, failure.reason
            )
        }));
        if failures.len() == MAX_FAILURE_COUNT {
            failures.push(format!("the check stops after {MAX_FAILURE_COUNT} failures"));
            break;
        }
    }
    ensure!(
        due_cents + fee_cents <= total_cents,
        "the batch needs {needed} and {} in fees, and you have {total}.{held}",
        format_amount(fee_cents)
    );
    Ok(failures)
}
