//! What the due payments of a batch would do, by the node's funds and its quotes.

use std::collections::{BTreeSet, HashMap, HashSet};

use crate::model::{Failure, Funds, FundsState, PayRequest, QuoteRequest, Text, format_amount};
use futures_util::{StreamExt, stream};
use meshpay_base::MAX_INTERACTIVE_TIMEOUT;
use meshpay_protocol::{FailureReason, NodeKey};

use super::recipients::Recipient;
use super::{BatchError, BatchOptions};
use crate::client::WalletClient;

/// A quote that fails takes seconds, so a dry run stops after this many.
pub const MAX_FAILURE_COUNT: usize = 20;

const ORDER_DOUBT: &str = "another row takes its only route if that recipient answers first. To be sure, run the \
     batch with only this row first";

/// Why each payment would fail, by its recipient's key.
type Failures = HashMap<NodeKey, Failure>;

/// What a dry run expects of the due rows.
#[derive(Default)]
pub struct Forecast {
    /// The payments that would fail beside the others. Outside a dry run, it may omit some.
    pub failures: Failures,
    /// The recipients to pay before the others, whose payments could take their only routes.
    pub priority_keys: HashSet<NodeKey>,
    /// Why the result of each further payment is unknown, by its recipient's key. Only a dry run has any.
    pub doubts: HashMap<NodeKey, String>,
}

impl Forecast {
    /// Whether the row of `key` has neither a failure nor a doubt.
    pub(super) fn is_payable(&self, key: &NodeKey) -> bool {
        !self.failures.contains_key(key) && !self.doubts.contains_key(key)
    }

    /// Adds the failures and the doubts of `other`.
    pub(super) fn extend(&mut self, other: Self) {
        self.failures.extend(other.failures);
        self.doubts.extend(other.doubts);
    }
}

/// Returns an error if the wallet cannot pay all of `due` with the fees.
pub(super) async fn forecast_payments<'a, C: WalletClient>(
    client: &C,
    options: &BatchOptions,
    funds: &Funds,
    due: &[&'a Recipient],
) -> Result<Forecast, BatchError<C::Error>> {
    let peers: HashMap<_, _> = funds.peers.iter().map(|peer| (peer.key, peer)).collect();
    // What a row takes from the funds that all rows share.
    let compute_cost = |recipient: &Recipient, fee_cents: u64| {
        let (amount_cents, peer) = (recipient.amount_cents, peers.get(&recipient.key));
        let cost_cents = amount_cents.saturating_add(fee_cents);
        match peer {
            // A voucher takes only what closing its reservations would return.
            Some(peer) if peer.reserved_cents >= amount_cents => {
                cost_cents.min(peer.releasable_cents)
            }
            Some(peer) if peer.private_cents >= amount_cents => 0,
            Some(peer) => cost_cents - peer.private_cents,
            None => cost_cents,
        }
    };
    // A payment with a long timeout can be carried to a peer that is out of reach.
    let total_cents = funds.sum_spendable_cents() + funds.get_part_cents(FundsState::OutOfReach);
    let due_cents: u64 = due.iter().map(|it| compute_cost(it, 0)).sum();
    let [needed, total] = [due_cents, total_cents].map(format_amount);
    let held = funds.describe_held_funds();
    let refuse = |fees: &str| {
        let message = format!(
            "nothing was paid: the batch needs {needed} and {fees}, and you have {total}.{held}"
        );
        BatchError::refuse(Text::ErrorBatchFunds, message)
    };
    if due_cents > total_cents {
        return Err(refuse("the relays' fees"));
    }
    let limits = due.iter().map(|it| {
        compute_cost(it, PayRequest::compute_fee_limit(it.amount_cents, options.max_fee_cents))
    });
    let needs_quotes = limits.fold(due_cents, u64::saturating_add) > total_cents;
    if !options.is_dry_run && !needs_quotes {
        return Ok(Forecast::default());
    }
    let quote_payments = async |priority_keys: &HashSet<NodeKey>| {
        let batch_id = Some(rand::random());
        let quote_payment = async |recipient: &'a Recipient| {
            let request = QuoteRequest {
                target: recipient.address.clone(),
                amount_cents: Some(recipient.amount_cents),
                max_fee_cents: options.max_fee_cents,
                batch_id,
                search_timeout_ms: None,
            };
            (recipient, client.create_quote(request).await)
        };
        let mut quotes = stream::iter([true, false]).flat_map(|has_priority| {
            let rows = due.iter().filter(move |it| priority_keys.contains(&it.key) == has_priority);
            stream::iter(rows.copied())
                .map(&quote_payment)
                .buffer_unordered(options.parallel_count.into())
        });
        let (mut fee_cents, mut failures) = (0, Failures::new());
        let mut unquoted = HashSet::<_>::from_iter(due.iter().map(|it| it.key));
        let (mut relayed_quotes, mut unpriced) = (BTreeSet::new(), Vec::new());
        while let Some((recipient, quote)) = quotes.next().await {
            let quote = quote.map_err(BatchError::Call)?;
            unquoted.remove(&recipient.key);
            fee_cents += compute_cost(recipient, quote.fee_cents) - compute_cost(recipient, 0);
            if !peers.contains_key(&recipient.key) {
                if quote.failure.is_none() {
                    relayed_quotes.insert((recipient.amount_cents, quote.fee_cents));
                } else if quote.fee_cents == 0 {
                    unpriced.push(recipient.amount_cents);
                }
            }
            failures.extend(quote.failure.map(|failure| (recipient.key, failure)));
            if options.is_dry_run && failures.len() == MAX_FAILURE_COUNT {
                break;
            }
        }
        fee_cents += unpriced.into_iter().map(|it| estimate_fee(it, &relayed_quotes)).sum::<u64>();
        if due_cents + fee_cents > total_cents {
            return Err(refuse(&format!("{} in fees", format_amount(fee_cents))));
        }
        let doubts = take_timeouts(options, &mut failures, unquoted);
        Ok(Forecast { failures, doubts, ..Forecast::default() })
    };
    let Forecast { failures, mut doubts, .. } = quote_payments(&HashSet::new()).await?;
    if (1..due.len().min(MAX_FAILURE_COUNT)).contains(&failures.len())
        && failures.values().all(|it| it.reason == FailureReason::NoLiquidity.as_str())
        && let priority_keys = HashSet::from_iter(failures.keys().copied())
        && quote_payments(&priority_keys).await.is_ok_and(|it| {
            it.failures.is_empty() && it.doubts.keys().all(|key| doubts.contains_key(key))
        })
    {
        // Only a batch that needs quotes finds this order again when it is paid.
        if needs_quotes {
            return Ok(Forecast { priority_keys, doubts, ..Forecast::default() });
        }
        doubts.extend(priority_keys.into_iter().map(|key| (key, ORDER_DOUBT.to_owned())));
        return Ok(Forecast { doubts, ..Forecast::default() });
    }
    Ok(Forecast { failures, doubts, ..Forecast::default() })
}

/// Removes the timeouts from the `failures` of a dry run whose payments would wait longer than their quotes have.
/// Returns them as doubts, with the `unquoted` rows if the timeouts have ended the dry run.
fn take_timeouts(
    options: &BatchOptions,
    failures: &mut Failures,
    unquoted: HashSet<NodeKey>,
) -> HashMap<NodeKey, String> {
    if !options.is_dry_run || options.timeout <= MAX_INTERACTIVE_TIMEOUT {
        return HashMap::new();
    }
    let timeouts = failures.extract_if(|_, it| it.reason == FailureReason::Timeout.as_str());
    let mut doubts = HashMap::from_iter(timeouts.map(|(key, failure)| {
        (key, format!("that depends on an answer within the timeout. {}", failure.message))
    }));
    if !doubts.is_empty() {
        let cause = format!("it was not quoted, since {MAX_FAILURE_COUNT} other quotes had failed");
        doubts.extend(unquoted.into_iter().map(|key| (key, cause.clone())));
    }
    doubts
}

/// Whether the forecast pays `recipient` from a reservation that another payment may close.
pub(super) fn uses_releasable_reservation(funds: &Funds, recipient: &Recipient) -> bool {
    funds.peers.iter().any(|peer| {
        peer.key == recipient.key
            && peer.releasable_cents > 0
            && peer.reserved_cents >= recipient.amount_cents
    })
}

/// The lowest fee for `amount_cents` that the amounts and fees of `quotes` suggest.
fn estimate_fee(amount_cents: u64, quotes: &BTreeSet<(u64, u64)>) -> u64 {
    let estimates = quotes.iter().map(|&(quoted_cents, fee_cents)| {
        fee_cents.saturating_mul(amount_cents.min(quoted_cents)) / quoted_cents
    });
    estimates.min().unwrap_or(0)
}
