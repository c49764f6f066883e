//! Joins a quote's price with the verdict of its payee. The relays answer only for a route, so the
//! payee is asked itself, and the quote waits for it as long as a payment would.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meshpay_base::{Instant, Timestamp};
use meshpay_protocol::{Amount, FailureReason};
use meshpay_routing::{Quote, QuoteOptions};

use super::wallet_view::WalletView;
use crate::api::fee_limit::get_fee_limit;
use crate::api::io::RequestId;
use crate::pathfinding::RouteRequest;
use crate::peers::echo::EchoReply;
use crate::peers::reachability::{
    ECHO_TIMEOUT, EchoState, EchoTarget, MAX_ECHO_AGE, REACH_TIMEOUT,
};

/// What a search gets although the wait for the payee has used up the quote's timeout.
const MIN_SEARCH_TIMEOUT: Duration = Duration::from_millis(400);

/// The parameters of a quote.
#[derive(Debug)]
pub(crate) struct QuoteOrder {
    /// Its deadline is that of the whole quote.
    pub request: RouteRequest,
    /// The client's limit. The default one depends on the amount, which a quote with `is_max` finds.
    pub max_fee: Option<Amount>,
    pub is_max: bool,
    pub batch_id: Option<u64>,
    /// The payee, or its invoice.
    pub target: EchoTarget,
    /// Of the invoice.
    pub expires_at: Option<Timestamp>,
    pub started_at: Instant,
}

impl QuoteOrder {
    /// Returns the payee's reply, if it is recent enough for this quote.
    fn find_reply<'a>(&self, wallet: &WalletView<'a>) -> Option<&'a EchoReply> {
        let state = wallet.peers.get_echo_state(self.target, self.started_at - MAX_ECHO_AGE);
        wallet.peers.get_echo_reply(self.target).filter(|_| state == EchoState::Answered)
    }
}

/// What [`Quotes`] asks of the node.
pub(crate) enum QuoteAction {
    /// Give the quote to the dispatcher, and its result to [`Quotes::handle_price`].
    Dispatch(RequestId, RouteRequest, QuoteOptions),
    Reply(RequestId, Result<Quote, FailureReason>),
    /// No quote waits for this target any longer.
    StopTesting(EchoTarget),
}

#[derive(Clone, Copy, Debug)]
enum QuoteStage {
    /// The reply may restrict the sources, so pricing waits briefly for it.
    AwaitingPayee,
    Pricing,
    AwaitingVerdict(Result<Quote, FailureReason>),
}

#[derive(Debug)]
struct RunningQuote {
    order: QuoteOrder,
    stage: QuoteStage,
    reply: Option<EchoReply>,
    /// Whether the latest pricing has used `reply`.
    is_priced_with_reply: bool,
    wake_at: Option<Instant>,
}

#[derive(Debug, Default)]
pub(crate) struct Quotes {
    running: BTreeMap<RequestId, RunningQuote>,
    /// Those of the quotes that have ended without a reply.
    ended_targets: BTreeSet<EchoTarget>,
}

impl Quotes {
    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.running.values().filter_map(|quote| quote.wake_at).min()
    }

    pub fn is_empty(&self) -> bool {
        self.running.is_empty()
    }

    /// Starts the quote `id`. The caller tests its target.
    pub fn start_quote(&mut self, id: RequestId, order: QuoteOrder) {
        self.running.insert(
            id,
            RunningQuote {
                order,
                stage: QuoteStage::AwaitingPayee,
                reply: None,
                is_priced_with_reply: false,
                wake_at: None,
            },
        );
    }

    pub fn remove_quote(&mut self, id: RequestId) {
        self.ended_targets.extend(self.running.remove(&id).map(|quote| quote.order.target));
    }

    /// Takes the dispatcher's `result` for the quote `id`.
    pub fn handle_price(&mut self, id: RequestId, result: Result<Quote, FailureReason>) {
        if let Some(quote) = self.running.get_mut(&id) {
            quote.stage = QuoteStage::AwaitingVerdict(result.and_then(|price| {
                let (fee, max_fee) = (price.fee, get_fee_limit(price.amount, quote.order.max_fee));
                if fee <= max_fee {
                    Ok(price)
                } else {
                    Err(FailureReason::FeeAboveLimit { fee, max_fee })
                }
            }));
        }
    }

    pub fn advance_quotes(&mut self, wallet: &WalletView) -> Vec<QuoteAction> {
        let mut actions = Vec::new();
        self.running.retain(|&id, quote| {
            let action = quote.advance(wallet, id);
            let is_running = !matches!(action, Some(QuoteAction::Reply(..)));
            if !is_running && quote.reply.is_none() {
                self.ended_targets.insert(quote.order.target);
            }
            actions.extend(action);
            is_running
        });
        if !self.ended_targets.is_empty() {
            for quote in self.running.values() {
                self.ended_targets.remove(&quote.order.target);
            }
            actions.extend(
                std::mem::take(&mut self.ended_targets).into_iter().map(QuoteAction::StopTesting),
            );
        }
        actions
    }
}

impl RunningQuote {
    fn advance(&mut self, wallet: &WalletView, id: RequestId) -> Option<QuoteAction> {
        let (now, payee) = (wallet.now.monotonic, self.order.request.payee.to_address());
        let QuoteOrder { started_at, request: RouteRequest { deadline, .. }, .. } = self.order;
        self.wake_at = None;
        if self.reply.is_none() {
            self.reply = self.order.find_reply(wallet).cloned();
        }
        match self.stage {
            QuoteStage::Pricing => None,
            QuoteStage::AwaitingPayee => {
                let wait_end = deadline.min(started_at + REACH_TIMEOUT);
                if self.reply.is_none() && now < wait_end && wallet.peers.is_in_reach(payee) {
                    self.wake_at = Some(wait_end);
                    return None;
                }
                Some(self.find_refusal().map_or_else(
                    || self.start_pricing(now, id),
                    |reason| QuoteAction::Reply(id, Err(reason)),
                ))
            }
            QuoteStage::AwaitingVerdict(result) => {
                if let Some(reply) = &self.reply {
                    let is_restricted =
                        !reply.excluded_peers.is_empty() || !reply.voucher_waits.is_empty();
                    let result = self.find_refusal().map_or(result, Err);
                    // In a batch, a second pricing would count the amount twice.
                    let is_outdated = is_restricted
                        && !self.is_priced_with_reply
                        && self.order.batch_id.is_none();
                    return Some(if result.is_ok() && is_outdated {
                        self.start_pricing(now, id)
                    } else {
                        QuoteAction::Reply(id, result)
                    });
                }
                let min_wait_end = deadline.min(started_at + ECHO_TIMEOUT);
                if result.is_ok()
                    && (now < min_wait_end || now < deadline && wallet.peers.may_be_in_reach(payee))
                {
                    self.wake_at = Some(if now < min_wait_end { min_wait_end } else { deadline });
                    return None;
                }
                let is_expired = self.order.expires_at.is_some_and(|time| time < wallet.now.wall)
                    && wallet.engine.find_clock_error(wallet.now).is_none();
                let reason = if is_expired {
                    FailureReason::InvalidInvoice
                } else {
                    result.err().unwrap_or(FailureReason::Timeout)
                };
                Some(QuoteAction::Reply(id, Err(reason)))
            }
        }
    }

    fn find_refusal(&self) -> Option<FailureReason> {
        self.reply.as_ref()?.refusal.and_then(FailureReason::from_payee_cause)
    }

    fn start_pricing(&mut self, now: Instant, id: RequestId) -> QuoteAction {
        self.stage = QuoteStage::Pricing;
        self.is_priced_with_reply = self.reply.is_some();
        let QuoteOrder { request, is_max, batch_id, started_at, .. } = &self.order;
        let deadline =
            request.deadline.max(now + MIN_SEARCH_TIMEOUT.min(request.deadline - *started_at));
        let excluded_peers =
            self.reply.as_ref().map_or_else(Vec::new, |reply| reply.excluded_peers.clone());
        let options = QuoteOptions { is_max: *is_max, batch_id: *batch_id, excluded_peers };
        QuoteAction::Dispatch(id, RouteRequest { deadline, ..request.clone() }, options)
    }
}
