//! Carries out the engine's effects .

use meshpay_base::{Instant, Now};
use meshpay_protocol::{
    Effect, FailureReason, Payment, PaymentId, PaymentStatus, ReleaseCause, Store,
};

use super::Node;
use crate::api::io::Output;
use crate::api::{Response, WalletEvent};
use crate::pathfinding::{RouteRequest, SearchSubject};
use crate::payments::reclaimer::{ChannelFilter, may_lack_own_liquidity};
use crate::peers::PeerView;

impl Node {
    /// Passes outputs between the components, and starts a commit. It sets `needs_exchange` again
    /// if an effect may have caused more work.
    pub(super) fn exchange_outputs(&mut self, now: Now, store: &dyn Store) {
        self.handle_effects(now, store);
        self.call_reclaimer(now, store, |reclaimer, context| {
            reclaimer.resume_waiting_payments(context, now, store)
        });
        self.run_pathfinder(now, store);
        if let Some(request) = self.ledger_sync.start_due_sync(&mut self.engine, now.monotonic) {
            self.emit_when_durable(Output::Ledger(request));
        }
        let peers = PeerView::new(now.monotonic, &self.transport, &self.contacts);
        self.channel_queries.send_due_queries(&mut self.engine, peers);
        if let Some(batch) =
            self.call_engine(now, store, |engine, context| engine.begin_commit(context))
        {
            self.commit_count += 1;
            self.outputs.push(Output::Commit(batch));
        }
        self.needs_exchange = self.handle_effects(now, store);
    }

    /// Fails the payment `id`, unless the balance that it counted on is taken or has no route, and
    /// reservations can replace that. The new search starts without the parts of the failed one.
    pub(super) fn handle_failed_search(
        &mut self,
        now: Now,
        store: &dyn Store,
        id: PaymentId,
        reason: FailureReason,
    ) {
        let lacks_funds = matches!(reason, FailureReason::InsufficientFunds { .. });
        // The router counts channels out of reach too, and with those it reports a hop instead.
        let may_lack_funds =
            matches!(reason, FailureReason::NoLiquidity | FailureReason::HopFailed { .. });
        if (lacks_funds || may_lack_funds)
            && let Some(request) = self.reclaimer.take_search_request(id)
            && let Ok(Some(payment)) = self.engine.get_payment(store, id)
            && let missing = request.amount.saturating_sub(self.engine.sum_locked_funds(&payment))
            && let estimator = self.get_release_estimator(now)
            && let is_due = (lacks_funds || estimator.is_release_due(now, &request, missing))
            && let is_short =
                (is_due && !estimator.predict_release(now, missing, request.max_fee).is_empty())
            && (is_short
                || self.reclaimer.has_late_release(now.monotonic, id)
                || estimator
                    .predict_fallback_release(now, &request, missing)
                    .is_some_and(|it| may_lack_own_liquidity(reason, request.payee, &it)))
        {
            let filter = if is_short { ChannelFilter::All } else { ChannelFilter::FirstHops };
            self.pathfinder.finish_search(now.monotonic, SearchSubject::Payment(id), None);
            self.call_engine(now, store, |engine, context| engine.abort_parts(context, id));
            return self.call_reclaimer(now, store, |reclaimer, context| {
                reclaimer.start_funded_search(context, now, store, id, request, filter)
            });
        }
        self.call_engine(now, store, |engine, context| engine.fail_payment(context, id, reason))
    }

    /// Returns whether there was any effect.
    fn handle_effects(&mut self, now: Now, store: &dyn Store) -> bool {
        let (instant, mut has_effect) = (now.monotonic, false);
        while let Some(effect) = self.engine.poll_effect() {
            has_effect = true;
            match effect {
                Effect::Send(outgoing) => {
                    self.transport.send_message(&self.engine, instant, outgoing)
                }
                Effect::Payment(payment) => self.announce_payment(instant, payment),
                Effect::AttemptFailed { id, part: Some(amount), route, hop_index, cause } => {
                    self.policy_driver.policy.handle_failed_attempt(id, cause);
                    // The new plan needs the refunded balance, whose own effect comes later.
                    self.announce_channel(instant, route[0]);
                    let peers = PeerView::new(instant, &self.transport, &self.contacts);
                    self.pathfinder.handle_part_failed(
                        &peers,
                        id,
                        (&route, amount),
                        (hop_index, cause),
                    );
                }
                Effect::AttemptFailed { id, part: None, route, hop_index, cause } => {
                    self.policy_driver.policy.handle_failed_attempt(id, cause);
                    let subject = SearchSubject::Payment(id);
                    self.report_failed_route(instant, subject, &route, hop_index, cause)
                }
                Effect::VoucherFailed { id, cause } => {
                    self.handle_failed_voucher(now, store, id, cause)
                }
                Effect::Reservation(view) => {
                    self.policy_driver.observe_reservation(instant, &view);
                    self.reservations.announce_reservation(view);
                    self.run_reservation_actions(instant);
                }
                Effect::CloseRequested(payee) => {
                    self.policy_driver.observe_close_request(&mut self.engine, now, payee)
                }
                Effect::FundingFailed { view, hop_index, cause } => {
                    self.reservations.handle_failed_funding(&self.engine, *view, hop_index, cause);
                    self.run_reservation_actions(instant);
                }
                Effect::Received(receipt) => {
                    self.outputs.push(Output::Wallet(WalletEvent::Received(receipt)))
                }
                Effect::Invoice(id) => self.outputs.push(Output::Wallet(WalletEvent::Invoice(id))),
                Effect::ChannelChanged(peer) => self.announce_channel(instant, peer),
                Effect::PeerResumed(peer) => {
                    self.pathfinder.router.handle_peer_restarted(instant, peer)
                }
                Effect::LedgerSyncNeeded => self.ledger_sync.request_sync(instant),
                Effect::Barrier => self.outputs.handle_barrier(),
                Effect::History(event) => self.outputs.push(Output::History(*event)),
            }
        }
        has_effect
    }

    fn announce_payment(&mut self, now: Instant, payment: Box<Payment>) {
        self.pathfinder.handle_status(now, &payment);
        self.policy_driver.policy.handle_payment_status(now, &payment);
        self.reclaimer.handle_payment_status(&payment);
        self.policy_driver.schedule_restorations();
        if payment.status != PaymentStatus::Pending {
            self.deferred_searches.remove(&payment.order.id);
        }
        self.outputs.push(Output::Wallet(WalletEvent::Payment(payment.clone())));
        for id in self.waiters.take_satisfied(&payment) {
            self.outputs.push(Output::Reply { id, result: Ok(Response::Payment(payment.clone())) });
        }
    }

    /// Pays the new payment `id` with a voucher if a reservation covers it, and else along a route.
    pub(crate) fn start_attempts(
        &mut self,
        now: Now,
        store: &dyn Store,
        id: PaymentId,
        request: RouteRequest,
    ) {
        let max_fee = request.max_fee;
        self.deferred_searches.insert(id, request);
        if !self
            .call_engine(now, store, |engine, context| engine.request_voucher(context, id, max_fee))
        {
            self.handle_failed_voucher(now, store, id, None);
        }
    }

    fn handle_failed_voucher(
        &mut self,
        now: Now,
        store: &dyn Store,
        id: PaymentId,
        cause: Option<ReleaseCause>,
    ) {
        let Some(request) = self.deferred_searches.remove(&id) else { return };
        if let Some(reason) = cause.and_then(FailureReason::from_payee_cause) {
            self.call_engine(now, store, |engine, context| {
                engine.fail_payment(context, id, reason)
            });
        } else {
            self.call_reclaimer(now, store, |reclaimer, context| {
                reclaimer.start_funded_search(context, now, store, id, request, ChannelFilter::All)
            });
        }
    }
}
