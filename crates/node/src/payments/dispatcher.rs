//! Owns each pending payment and each running quote, from its start to its last search.
//!
//! A quote passes the same stages as its payment. Where the payment closes a reservation, the quote
//! has the router assume that money instead.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use meshpay_base::{Address, Deadlines, Instant};
use meshpay_protocol::{
    Amount, ChannelPhase, FailureReason, NodeKey, Party, PaymentId, ReleaseCause, ReservationId,
};
use meshpay_routing::{Quote, QuoteOptions};

use super::batches::QuoteBatches;
use super::planner::{
    ChannelFilter, Evidence, FundingPlan, HopAmounts, PlanRequest, VoucherTerms, WalletView,
    plan_payment,
};
use super::search_checks::{CheckAction, CheckedSearch, SearchChecks, compute_step_deadline};
use crate::api::io::RequestId;
use crate::pathfinding::{RouteRequest, SearchSubject};
use crate::peers::reachability::{EchoState, EchoTarget};

/// A payment stops waiting for reclaimed money this long before its deadline, so that it fails for
/// the lack of funds and not by its timeout.
const RECLAIM_MARGIN: Duration = Duration::from_millis(500);

/// What the [`Dispatcher`] asks of the node.
#[derive(Debug)]
pub(crate) enum DispatchAction {
    RequestVoucher {
        id: PaymentId,
        max_fee: Amount,
    },
    /// Tests `target`, unless it has been tested since `since`.
    RequestEcho {
        target: EchoTarget,
        since: Instant,
    },
    /// Closes `reservations` for the payment `id`.
    Reclaim {
        id: PaymentId,
        reservations: Vec<ReservationId>,
    },
    /// Gives the router the current balances, of which it otherwise hears only after their commit.
    RefreshChannels,
    StartSearch {
        subject: SearchSubject,
        request: RouteRequest,
        options: QuoteOptions,
    },
    /// Makes the running search of the quote `id` count `returned` as capacity.
    AssumeFunds {
        id: RequestId,
        returned: HopAmounts,
    },
    AbortParts(PaymentId),
    FailPayment(PaymentId, FailureReason),
    FinishQuote(RequestId, Result<Quote, FailureReason>),
}

#[derive(Debug)]
enum PaymentStage {
    /// The engine offers a voucher.
    Voucher,
    /// A failed search has left locks, whose refund the next plan counts on.
    AwaitingRefund { channels: ChannelFilter },
    /// The payee and the paths of the reservations to reclaim are tested. Answers count from `since`.
    AwaitingEchoes { channels: ChannelFilter, since: Instant, deadline: Instant },
    /// Reclaimed money is on its way. Until `deadline`, the payment waits for the reservations in
    /// `closing` even if its own channels cover it, since a later hop may need that money.
    AwaitingFunds { closing: Vec<ReservationId>, deadline: Instant },
    /// The router has the payment.
    Searching(Option<SearchChecks>),
}

#[derive(Debug)]
struct PendingPayment {
    request: RouteRequest,
    stage: PaymentStage,
    /// Whether a failed search may be followed by one with reclaimed money.
    may_retry: bool,
    /// Whether money was reclaimed during a stalled search.
    has_late_reclaim: bool,
    /// Of a quote: its batch, and the money that it assumes. The default for a payment.
    options: QuoteOptions,
}

impl PendingPayment {
    fn get_wait_end(&self) -> Instant {
        self.request.deadline - RECLAIM_MARGIN
    }

    fn get_next_deadline(&self) -> Option<Instant> {
        match &self.stage {
            PaymentStage::Voucher => None,
            PaymentStage::Searching(checks) => checks.as_ref()?.get_next_deadline(),
            PaymentStage::AwaitingEchoes { deadline, .. } => Some(*deadline),
            PaymentStage::AwaitingFunds { closing, deadline } if !closing.is_empty() => {
                Some(*deadline)
            }
            PaymentStage::AwaitingRefund { .. } | PaymentStage::AwaitingFunds { .. } => {
                Some(self.get_wait_end())
            }
        }
    }

    /// Adds `returned` to the money that a quote assumes.
    fn assume_funds(&mut self, returned: HopAmounts) {
        for (hop, amount) in returned {
            let assumed = self.options.released.entry(hop).or_default();
            *assumed = amount.max(*assumed);
        }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Dispatcher {
    payments: BTreeMap<SearchSubject, PendingPayment>,
    /// Those of `payments` that wait for a refund, echoes or funds, which any input may bring.
    waiting: BTreeSet<SearchSubject>,
    timers: Deadlines<SearchSubject>,
    batches: QuoteBatches,
    actions: VecDeque<DispatchAction>,
}

impl Dispatcher {
    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.timers.get_next()
    }

    pub fn poll_action(&mut self) -> Option<DispatchAction> {
        self.actions.pop_front()
    }

    /// Starts to fund the new payment `id`. With `skips_reservations` none pays, and none is closed.
    pub fn start_payment(
        &mut self,
        wallet: &WalletView,
        id: PaymentId,
        request: RouteRequest,
        skips_reservations: bool,
    ) {
        let subject = SearchSubject::Payment(id);
        let mut payment = create_payment(request, QuoteOptions::default());
        let RouteRequest { payee, amount, max_fee, .. } = payment.request;
        // The payee itself tells a voucher which last hops it takes now.
        let voucher = Some(VoucherTerms { payee, suspended_hops: &[], excluded_hops: &[] });
        if skips_reservations {
            self.start_only_search(wallet, subject, &mut payment);
        } else if let FundingPlan::Voucher { .. } =
            plan_payment(wallet, &PlanRequest { voucher, ..PlanRequest::new(amount, max_fee) })
        {
            self.actions.push_back(DispatchAction::RequestVoucher { id, max_fee });
        } else {
            self.start_funding(wallet, subject, &mut payment, ChannelFilter::All);
        }
        self.insert_payment(subject, payment);
    }

    /// Starts the quote `id`, which ends with [`DispatchAction::FinishQuote`].
    pub fn start_quote(
        &mut self,
        wallet: &WalletView,
        id: RequestId,
        request: RouteRequest,
        options: QuoteOptions,
    ) {
        let (subject, mut payment) = (SearchSubject::Quote(id), create_payment(request, options));
        let RouteRequest { payee, amount, max_fee, .. } = payment.request;
        if payment.options.is_max {
            self.start_only_search(wallet, subject, &mut payment);
            return self.insert_payment(subject, payment);
        }
        let batch = payment
            .options
            .batch_id
            .map(|batch_id| self.batches.get_or_insert_batch(wallet.now.monotonic, batch_id));
        let (earlier_amount, earlier_fee) =
            batch.as_ref().map_or_else(Default::default, |batch| batch.get_vouchers(payee));
        let suspended_hops = wallet.peers.list_suspended_hops(payee.to_address());
        let voucher = Some(VoucherTerms {
            payee,
            suspended_hops,
            excluded_hops: &payment.options.excluded_peers,
        });
        let total = PlanRequest::new(
            earlier_amount.saturating_add(amount),
            earlier_fee.saturating_add(max_fee),
        );
        if let FundingPlan::Voucher { fee } =
            plan_payment(wallet, &PlanRequest { voucher, ..total })
        {
            if let Some(batch) = batch {
                batch.set_vouchers(payee, total.amount, fee);
            }
            let quote = Quote::for_voucher(amount, fee.saturating_sub(earlier_fee));
            return self.actions.push_back(DispatchAction::FinishQuote(id, Ok(quote)));
        }
        if let Some(batch) = batch {
            batch.routed_amount = batch.routed_amount.saturating_add(amount);
        }
        self.start_funding(wallet, subject, &mut payment, ChannelFilter::All);
        self.insert_payment(subject, payment);
    }

    /// Forgets `subject`, which is decided or abandoned.
    pub fn remove_payment(&mut self, subject: SearchSubject) {
        self.take_payment(subject);
    }

    /// Continues the payment `id` without a voucher, unless the payee's `cause` holds for any route.
    pub fn handle_failed_voucher(
        &mut self,
        wallet: &WalletView,
        id: PaymentId,
        cause: Option<ReleaseCause>,
    ) {
        let subject = SearchSubject::Payment(id);
        let Some(mut payment) = self.take_payment(subject) else { return };
        if let PaymentStage::Voucher = payment.stage {
            if let Some(reason) = cause.and_then(FailureReason::from_payee_cause) {
                return self.actions.push_back(DispatchAction::FailPayment(id, reason));
            }
            self.start_funding(wallet, subject, &mut payment, ChannelFilter::All);
        }
        self.insert_payment(subject, payment);
    }

    /// Fails `subject` with `reason`, unless the balance that it counted on is taken or has no route,
    /// and reservations can replace that. The new search starts without the parts of the failed one.
    pub fn handle_failed_search(
        &mut self,
        wallet: &WalletView,
        subject: SearchSubject,
        reason: FailureReason,
    ) {
        if let Some(mut payment) = self.take_payment(subject)
            && std::mem::take(&mut payment.may_retry)
            && let Some(channels) = self.select_retry(wallet, subject, &payment, reason)
        {
            if let SearchSubject::Payment(id) = subject {
                self.actions.push_back(DispatchAction::AbortParts(id));
            }
            payment.stage = PaymentStage::AwaitingRefund { channels };
            self.insert_payment(subject, payment);
            // It may have nothing to wait for, and no further input need come.
            return self.timers.set(subject, Some(wallet.now.monotonic));
        }
        self.actions.push_back(match subject {
            SearchSubject::Payment(id) => DispatchAction::FailPayment(id, reason),
            SearchSubject::Quote(id) => DispatchAction::FinishQuote(id, Err(reason)),
            SearchSubject::Reservation(_) => unreachable!("the dispatcher starts no reservation"),
        });
    }

    /// Advances the payments that are due or waiting. Returns `true` if it has stopped at a close of
    /// reservations: call it again after the actions, with a new `wallet`.
    pub fn advance_payments(&mut self, wallet: &WalletView) -> bool {
        while let Some(subject) = self.timers.pop_due(wallet.now.monotonic) {
            if !self.waiting.contains(&subject)
                && self.update_payment(subject, |this, payment| {
                    this.run_due_check(wallet, subject, payment)
                })
            {
                return true;
            }
        }
        // What the earlier waiting payments will take of the money.
        let mut earlier_amount = Amount::ZERO;
        Vec::from_iter(self.waiting.iter().copied()).into_iter().any(|subject| {
            self.update_payment(subject, |this, payment| {
                this.advance_waiting_payment(wallet, subject, payment, &mut earlier_amount)
            })
        })
    }

    fn update_payment(
        &mut self,
        subject: SearchSubject,
        update: impl FnOnce(&mut Self, &mut PendingPayment) -> bool,
    ) -> bool {
        let mut payment =
            self.take_payment(subject).expect("the indices list only pending payments");
        let has_closed = update(self, &mut payment);
        self.insert_payment(subject, payment);
        has_closed
    }

    fn insert_payment(&mut self, subject: SearchSubject, payment: PendingPayment) {
        if !matches!(payment.stage, PaymentStage::Voucher | PaymentStage::Searching(_)) {
            self.waiting.insert(subject);
        }
        self.timers.set(subject, payment.get_next_deadline());
        self.payments.insert(subject, payment);
    }

    fn take_payment(&mut self, subject: SearchSubject) -> Option<PendingPayment> {
        self.waiting.remove(&subject);
        self.timers.set(subject, None);
        self.payments.remove(&subject)
    }

    /// Returns the request for the planner. A quote competes with the other quotes of its batch.
    fn create_plan_request(
        &self,
        payment: &PendingPayment,
        amount: Amount,
    ) -> PlanRequest<'static> {
        let batch = self.batches.find_batch(payment.options.batch_id);
        let total_amount = batch.map_or(amount, |batch| batch.routed_amount.max(amount));
        PlanRequest { total_amount, ..PlanRequest::new(amount, payment.request.max_fee) }
    }

    fn start_funding(
        &mut self,
        wallet: &WalletView,
        subject: SearchSubject,
        payment: &mut PendingPayment,
        channels: ChannelFilter,
    ) {
        if !wallet.has_reservations() {
            return self.start_only_search(wallet, subject, payment);
        }
        let now = wallet.now.monotonic;
        // An earlier answer may precede the failure of a relay. But the quotes of a batch close nothing,
        // and do not each wait for a path that is known not to answer.
        let since =
            self.batches.find_batch(payment.options.batch_id).map_or(now, |batch| batch.started_at);
        let deadline = compute_step_deadline(now, payment.get_wait_end());
        payment.stage = PaymentStage::AwaitingEchoes { channels, since, deadline };
    }

    /// Returns whether it has closed reservations.
    fn advance_waiting_payment(
        &mut self,
        wallet: &WalletView,
        subject: SearchSubject,
        payment: &mut PendingPayment,
        earlier_amount: &mut Amount,
    ) -> bool {
        let now = wallet.now.monotonic;
        let has_time = now < payment.get_wait_end();
        let is_quote = matches!(subject, SearchSubject::Quote(_));
        let amount = if is_quote {
            payment.request.amount
        } else {
            earlier_amount.saturating_add(payment.request.amount)
        };
        if let PaymentStage::AwaitingRefund { channels } = payment.stage {
            if has_time && sum_locked_funds(wallet, subject) > Amount::ZERO {
                return false;
            }
            self.start_funding(wallet, subject, payment, channels);
        }
        if let PaymentStage::AwaitingEchoes { channels, since, deadline } = payment.stage {
            let request = PlanRequest { channels, ..self.create_plan_request(payment, amount) };
            let payee = payment.request.payee.to_address();
            let selected = match has_time {
                true => self.select_reservations(wallet, &request, payee, since, deadline),
                false => Some(Vec::new()),
            };
            let Some(ids) = selected else {
                *earlier_amount = if is_quote { *earlier_amount } else { amount };
                return false;
            };
            if is_quote {
                payment.assume_funds(wallet.compute_returned_funds(&ids, Evidence::Likely));
                self.start_checked_search(wallet, subject, payment);
                return false;
            }
            let deadline = compute_step_deadline(now, payment.get_wait_end());
            payment.stage = PaymentStage::AwaitingFunds { closing: ids.clone(), deadline };
            if self.reclaim_reservations(wallet, subject, payment, ids) {
                return true;
            }
        }
        if let PaymentStage::AwaitingFunds { closing, deadline } = &mut payment.stage {
            let funds = wallet.get_funds();
            if *deadline <= now || !funds.reservations.iter().any(|view| closing.contains(&view.id))
            {
                closing.clear();
            }
            let is_covered = amount
                <= funds
                    .sum_expected_balance(|view| wallet.is_reclaimable(view, Evidence::Possible));
            if is_covered {
                *earlier_amount = amount;
            }
            if !has_time || closing.is_empty() && !(is_covered && funds.balance < amount) {
                self.actions.push_back(DispatchAction::RefreshChannels);
                self.start_checked_search(wallet, subject, payment);
            }
        }
        false
    }

    /// Returns the reservations to reclaim for `request`, whose paths have answered since `since`.
    /// Returns `None` while better ones may still answer, which is at most until `deadline`.
    fn select_reservations(
        &mut self,
        wallet: &WalletView,
        request: &PlanRequest,
        payee: Address,
        since: Instant,
        deadline: Instant,
    ) -> Option<Vec<ReservationId>> {
        let best_ids = plan_payment(wallet, request).into_reclaimed_ids();
        if best_ids.is_empty() {
            return Some(best_ids);
        }
        let evidence = Evidence::Confirmed { payee, since };
        let ids = plan_payment(wallet, &PlanRequest { evidence, ..*request }).into_reclaimed_ids();
        let resuming =
            wallet.engine.iter_channels().filter(|it| it.phase == ChannelPhase::Resuming);
        let balances =
            resuming.map(|it| it.own_balance).chain([wallet.sum_balances(request.channels)]);
        let awaits_resume = balances.sum::<Amount>() >= request.compute_needed_amount();
        let awaits_echo = ids != best_ids && self.test_paths(wallet, payee, since);
        (deadline <= wallet.now.monotonic || !awaits_echo && !awaits_resume).then_some(ids)
    }

    /// Tests `payee` and the paths of the reclaimable reservations, unless they were tested since
    /// `since`. Returns whether an answer may still come.
    fn test_paths(&mut self, wallet: &WalletView, payee: Address, since: Instant) -> bool {
        let mut is_awaited = false;
        for target in [EchoTarget::Node(payee)].into_iter().chain(wallet.iter_path_targets()) {
            let state = wallet.peers.get_echo_state(target, since);
            if state == EchoState::Untested {
                self.actions.push_back(DispatchAction::RequestEcho { target, since });
            }
            is_awaited |= matches!(state, EchoState::Untested | EchoState::Pending);
        }
        is_awaited
    }

    /// Closes `ids` for a payment, or has the running search of a quote assume their money. Returns
    /// whether it has closed any.
    fn reclaim_reservations(
        &mut self,
        wallet: &WalletView,
        subject: SearchSubject,
        payment: &mut PendingPayment,
        mut ids: Vec<ReservationId>,
    ) -> bool {
        match subject {
            SearchSubject::Quote(id) => {
                payment.assume_funds(wallet.compute_returned_funds(&ids, Evidence::Likely));
                self.actions.push_back(DispatchAction::AssumeFunds {
                    id,
                    returned: payment.options.released.clone(),
                });
                false
            }
            SearchSubject::Payment(id) => {
                ids.retain(|id| wallet.get_funds().iter_automatic().any(|view| view.id == *id));
                let has_closed = !ids.is_empty();
                self.actions.extend(
                    has_closed.then_some(DispatchAction::Reclaim { id, reservations: ids }),
                );
                has_closed
            }
            SearchSubject::Reservation(_) => unreachable!("the dispatcher starts no reservation"),
        }
    }

    /// Starts a search that reclaims nothing, neither while it runs nor after it has failed.
    fn start_only_search(
        &mut self,
        wallet: &WalletView,
        subject: SearchSubject,
        payment: &mut PendingPayment,
    ) {
        payment.may_retry = false;
        self.start_search(wallet, subject, payment, None);
    }

    fn start_checked_search(
        &mut self,
        wallet: &WalletView,
        subject: SearchSubject,
        payment: &mut PendingPayment,
    ) {
        let (now, wait_end) = (wallet.now.monotonic, payment.get_wait_end());
        let needs_checks = now < wait_end && wallet.get_funds().channel_balances.len() > 1;
        self.start_search(
            wallet,
            subject,
            payment,
            needs_checks.then(|| SearchChecks::new(now, wait_end)),
        );
    }

    fn start_search(
        &mut self,
        wallet: &WalletView,
        subject: SearchSubject,
        payment: &mut PendingPayment,
        checks: Option<SearchChecks>,
    ) {
        payment.stage = PaymentStage::Searching(checks);
        let (request, options) = (payment.request.clone(), payment.options.clone());
        // The router also prices routes that are carried, which is not what can be paid now.
        if let SearchSubject::Quote(id) = subject
            && let Some(reason) = diagnose_absent_peer(wallet, payment)
        {
            return self.actions.push_back(DispatchAction::FinishQuote(id, Err(reason)));
        }
        self.actions.push_back(DispatchAction::StartSearch { subject, request, options });
    }

    /// Returns whether it has closed reservations.
    fn run_due_check(
        &mut self,
        wallet: &WalletView,
        subject: SearchSubject,
        payment: &mut PendingPayment,
    ) -> bool {
        let payee = payment.request.payee.to_address();
        let plan_request = self.create_plan_request(payment, payment.request.amount);
        let has_locks = sum_locked_funds(wallet, subject) > Amount::ZERO;
        let PaymentStage::Searching(Some(checks)) = &mut payment.stage else { return false };
        let mut has_closed = false;
        for action in
            checks.run_due_check(wallet, &CheckedSearch { subject, payee, plan_request, has_locks })
        {
            match action {
                CheckAction::TestPaths { since } => _ = self.test_paths(wallet, payee, since),
                CheckAction::TestPeer { peer, since } => {
                    self.actions.push_back(DispatchAction::RequestEcho {
                        target: EchoTarget::Node(peer),
                        since,
                    });
                }
                CheckAction::Reclaim { ids, is_stalled } => {
                    payment.has_late_reclaim |= is_stalled;
                    has_closed |= self.reclaim_reservations(wallet, subject, payment, ids);
                }
            }
        }
        has_closed
    }

    /// Returns the channels that a second search counts on, if reclaimed money may avoid the failure
    /// with `reason`.
    fn select_retry(
        &self,
        wallet: &WalletView,
        subject: SearchSubject,
        payment: &PendingPayment,
        reason: FailureReason,
    ) -> Option<ChannelFilter> {
        let lacks_funds = matches!(reason, FailureReason::InsufficientFunds { .. });
        // Until the reclaimed money counts, a quote reports a channel that its invoice excludes as full.
        let may_be_excluded = !payment.options.excluded_peers.is_empty()
            && matches!(
                reason,
                FailureReason::Refused
                    | FailureReason::HopFailed { cause: ReleaseCause::NoLiquidity, .. }
            );
        // The router counts channels out of reach too, and with those it reports a hop instead.
        let may_lack_funds =
            matches!(reason, FailureReason::NoLiquidity | FailureReason::HopFailed { .. });
        if !(lacks_funds || may_lack_funds || may_be_excluded) {
            return None;
        }
        let has_time = wallet.now.monotonic < payment.get_wait_end();
        let missing = payment.request.amount.saturating_sub(sum_locked_funds(wallet, subject));
        let [first, fallback] = [ChannelFilter::All, ChannelFilter::FirstHops].map(|channels| {
            wallet.predict_returned_funds(&PlanRequest {
                channels,
                ..self.create_plan_request(payment, missing)
            })
        });
        let adds_funds = |returned: &HopAmounts| {
            returned.iter().any(|(hop, amount)| payment.options.released.get(hop) < Some(amount))
        };
        let is_short = lacks_funds || wallet.sum_balances(ChannelFilter::All) < missing;
        if has_time && is_short && adds_funds(&first) {
            return Some(ChannelFilter::All);
        }
        let may_help = fallback != first
            && adds_funds(&fallback)
            && (may_be_excluded
                || may_lack_own_liquidity(reason, payment.request.payee, &fallback));
        (has_time && (payment.has_late_reclaim || may_help)).then_some(ChannelFilter::FirstHops)
    }
}

fn create_payment(request: RouteRequest, options: QuoteOptions) -> PendingPayment {
    PendingPayment {
        request,
        stage: PaymentStage::Voucher,
        may_retry: true,
        has_late_reclaim: false,
        options,
    }
}

/// Sums the open locks of `subject`. A quote has none.
fn sum_locked_funds(wallet: &WalletView, subject: SearchSubject) -> Amount {
    let SearchSubject::Payment(id) = subject else { return Amount::ZERO };
    let payment = wallet.engine.get_payment(wallet.store, id).ok().flatten();
    payment.map_or(Amount::ZERO, |payment| wallet.engine.sum_locked_funds(&payment))
}

/// Names a channel peer that is out of reach, if the other channels hold too little for `quote`.
fn diagnose_absent_peer(wallet: &WalletView, quote: &PendingPayment) -> Option<FailureReason> {
    let own_hops = quote.options.released.iter().filter(|(hop, _)| hop[0] == wallet.own_address);
    let mut needed = match quote.options.is_max {
        true => Amount(1),
        false => quote.request.amount.saturating_sub(own_hops.map(|(_, amount)| *amount).sum()),
    };
    let mut absent_peer = None;
    for channel in
        wallet.engine.iter_channels().filter(|it| it.is_usable() && it.own_balance > Amount::ZERO)
    {
        match wallet.peers.may_be_in_reach(channel.peer.to_address()) {
            true => needed = needed.saturating_sub(channel.own_balance),
            false => absent_peer = Some(channel.peer),
        }
        if needed == Amount::ZERO {
            return None;
        }
    }
    let peer = absent_peer.filter(|_| wallet.peers.has_neighbor())?;
    let receiver =
        if peer == quote.request.payee { Party::Payee } else { Party::Relay(peer.to_address()) };
    Some(FailureReason::HopFailed {
        sender: Party::Payer,
        receiver,
        cause: ReleaseCause::Unreachable,
    })
}

/// Whether the money that is `returned` to each hop may have avoided the failure with `reason` of a
/// payment to `payee`.
fn may_lack_own_liquidity(reason: FailureReason, payee: NodeKey, returned: &HopAmounts) -> bool {
    let FailureReason::HopFailed { sender, receiver, cause: ReleaseCause::NoLiquidity } = reason
    else {
        return matches!(
            reason,
            FailureReason::NoLiquidity | FailureReason::InsufficientFunds { .. }
        );
    };
    match (sender, receiver) {
        (Party::Relay(from), Party::Relay(to)) => returned.contains_key(&[from, to]),
        (Party::Relay(from), Party::Payee) => returned.contains_key(&[from, payee.to_address()]),
        _ => sender == Party::Payer,
    }
}
