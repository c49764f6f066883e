//! Prices a payment from the sources that it would use, after the earlier payments of its batch.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meshpay_base::{Address, Instant, Now};
use meshpay_protocol::{Amount, ChannelPhase, FailureReason, NodeKey, Party, ReleaseCause};
use meshpay_routing::{Quote, QuoteOptions};

use super::Node;
use crate::api::io::RequestId;
use crate::pathfinding::{RouteRequest, SearchSubject};
use crate::payments::reclaimer::{ChannelFilter, may_lack_own_liquidity};
use crate::peers::PeerView;
use crate::peers::contacts::Reachability;
use crate::peers::echo::EchoRequest;

pub(crate) const MAX_BATCH_COUNT: usize = 32;
/// How old the echo of a reservation's path may be at the start of a quote.
const MAX_ECHO_AGE: Duration = Duration::from_secs(2);
/// From the start of a quote to its echo requests to silent channel peers, and from those to the
/// release that replaces their channels. A payment waits as long.
const PEER_CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// The running quotes that may get a second search.
pub(crate) type FirstQuotes = BTreeMap<RequestId, FirstQuote>;

#[derive(Debug)]
pub(crate) struct FirstQuote {
    request: RouteRequest,
    batch_id: Option<u64>,
    excluded_peers: Vec<Address>,
    started_at: Instant,
    /// The time of the next check for silent channel peers.
    pub check_at: Option<Instant>,
    awaits_echoes: bool,
}

/// What the quotes of one batch have asked for. The router keeps their load on each hop.
#[derive(Debug, Default)]
pub(crate) struct QuoteBatch {
    /// The amount and the fee of the vouchers to each payee.
    vouchers: BTreeMap<NodeKey, (Amount, Amount)>,
    /// The sum of the other amounts, with those whose quotes are still running.
    routed: Amount,
}

impl Node {
    /// Returns the quote of `request` and adds it to `batch`. `None` means that the router replies.
    pub(crate) fn quote_payment(
        &mut self,
        now: Now,
        id: RequestId,
        request: &RouteRequest,
        mut options: QuoteOptions,
        batch: &mut QuoteBatch,
    ) -> Option<Result<Quote, FailureReason>> {
        let RouteRequest { payee, amount, max_fee, .. } = *request;
        let mut needed = Amount(1);
        if !options.is_max {
            let (earlier, earlier_fee) = batch.vouchers.get(&payee).copied().unwrap_or_default();
            let total = earlier.saturating_add(amount);
            let last_hop = self.engine.find_voucher_last_hop(payee, amount);
            if let Some(total_fee) = self.quote_voucher(now.monotonic, payee, total)
                && last_hop.is_none_or(|peer| !options.excluded_peers.contains(&peer))
                && let fee = total_fee.saturating_sub(earlier_fee)
                && fee <= max_fee
            {
                batch.vouchers.insert(payee, (total, total_fee));
                return Some(Ok(Quote {
                    amount,
                    fee,
                    part_count: 1,
                    largest_part: amount,
                    relay_balance: None,
                }));
            }
            let estimator = self.get_release_estimator(now);
            // A batch that exceeds the funds still closes reservations for the payments that fit.
            let balances =
                self.engine.iter_channels().filter(|it| it.is_usable()).map(|it| it.own_balance);
            let funds = balances.chain([estimator.sum_releasable_funds(now)]).sum();
            batch.routed = batch.routed.saturating_add(amount).min(funds);
            options.released = estimator.predict_release(now, batch.routed.max(amount), max_fee);
            let own_hops =
                options.released.iter().filter(|(hop, _)| hop[0] == self.key.to_address());
            needed = amount.saturating_sub(own_hops.map(|(_, released)| *released).sum());
        }
        // The router also prices routes that are carried, which is not what can be paid now.
        if self.get_peer_view(now.monotonic).has_neighbor()
            && let Some(peer) = self.find_missing_peer(now.monotonic, needed)
        {
            let receiver =
                if peer == payee.to_address() { Party::Payee } else { Party::Relay(peer) };
            let (sender, cause) = (Party::Payer, ReleaseCause::Unreachable);
            return Some(Err(FailureReason::HopFailed { sender, receiver, cause }));
        }
        if !options.is_max {
            if self.predict_quote_fallback(now, request, batch.routed).is_some() {
                self.probe_release_paths(now, MAX_ECHO_AGE);
            }
            let copy = RouteRequest { hints: request.hints.clone(), ..*request };
            let quote = FirstQuote {
                request: copy,
                batch_id: options.batch_id,
                excluded_peers: options.excluded_peers.clone(),
                started_at: now.monotonic,
                check_at: Some(now.monotonic + PEER_CHECK_INTERVAL),
                awaits_echoes: false,
            };
            self.first_quotes.insert(id, quote);
        }
        let peers = PeerView::new(now.monotonic, &self.transport, &self.contacts);
        self.pathfinder.start_search_with(&peers, SearchSubject::Quote(id), request, options);
        None
    }

    /// Searches again for the quote `id` if its payment would, after a failure with `reason`.
    pub(crate) fn retry_quote(&mut self, now: Now, id: RequestId, reason: FailureReason) -> bool {
        // Until the released money counts, an excluded channel is reported as a full payee.
        let is_hop_full =
            matches!(reason, FailureReason::HopFailed { cause: ReleaseCause::NoLiquidity, .. });
        if let Some(FirstQuote { request, batch_id, excluded_peers, .. }) =
            self.first_quotes.remove(&id)
            && let batch = batch_id.and_then(|id| self.quote_batches.get(&id))
            && let routed = batch.map_or(Amount::ZERO, |batch| batch.routed)
            && let Some(released) = self.predict_quote_fallback(now, &request, routed)
            && (reason == FailureReason::Refused
                || is_hop_full && !excluded_peers.is_empty()
                || may_lack_own_liquidity(reason, request.payee, &released))
            && !self.probe_release_paths(now, Duration::MAX).contains(&Reachability::Expected)
        {
            let peers = PeerView::new(now.monotonic, &self.transport, &self.contacts);
            let options = QuoteOptions { is_max: false, released, batch_id, excluded_peers };
            self.pathfinder.start_search_with(&peers, SearchSubject::Quote(id), &request, options);
            return true;
        }
        false
    }

    /// Lets each slow quote count the reservations that its payment would close in place of the
    /// channels whose peers do not answer.
    pub(crate) fn run_quote_peer_checks(&mut self, now: Now) {
        let instant = now.monotonic;
        let is_due = |quote: &FirstQuote| quote.check_at.is_some_and(|time| time <= instant);
        let due = Vec::from_iter(self.first_quotes.extract_if(.., |_, quote| is_due(quote)));
        let mut echo_receivers = BTreeSet::new();
        for (id, mut quote) in due {
            let channels = self.engine.iter_channels().filter(|it| it.phase == ChannelPhase::Open);
            let (heard, silent): (Vec<_>, Vec<_>) =
                channels.map(|channel| channel.peer.to_address()).partition(|peer| {
                    self.get_peer_view(instant).is_heard_since(*peer, quote.started_at)
                });
            quote.check_at = None;
            let may_release = !silent.is_empty()
                && heard.len() + silent.len() > 1
                && !self.get_release_estimator(now).list_echo_paths(now).is_empty();
            if may_release && !quote.awaits_echoes {
                echo_receivers.extend(silent);
                // A second search needs an answered round, so that of the quote's start is kept.
                self.probe_release_paths(now, instant - quote.started_at + MAX_ECHO_AGE);
                (quote.check_at, quote.awaits_echoes) = (Some(instant + PEER_CHECK_INTERVAL), true);
            } else if may_release {
                let amounts = (quote.request.amount, quote.request.max_fee);
                let estimator = self.get_release_estimator(now);
                let released = estimator.predict_release_without_silent_peers(now, amounts, &heard);
                let peers = PeerView::new(instant, &self.transport, &self.contacts);
                self.pathfinder.raise_quote_release(&peers, id, &released);
            }
            self.first_quotes.insert(id, quote);
        }
        for peer in echo_receivers {
            self.send_control_message(instant, EchoRequest(None).address_to(peer, None));
        }
    }

    /// The second release of `request`, in a batch whose rows sum to `routed`.
    fn predict_quote_fallback(
        &self,
        now: Now,
        request: &RouteRequest,
        routed: Amount,
    ) -> Option<BTreeMap<[Address; 2], Amount>> {
        let estimator = self.get_release_estimator(now);
        let balance = estimator.sum_balances(now, ChannelFilter::FirstHops);
        let funds = balance.saturating_add(estimator.sum_releasable_funds(now));
        estimator.predict_fallback_release(now, request, routed.min(funds).max(request.amount))
    }

    pub(super) fn probe_release_paths(&mut self, now: Now, max_age: Duration) -> Vec<Reachability> {
        let ids = self.get_release_estimator(now).list_echo_paths(now).into_iter();

        ids.map(|id| {
            self.contacts.probe_path(&mut self.transport, &self.engine, now.monotonic, id, max_age)
        })
        .collect()
    }
}
