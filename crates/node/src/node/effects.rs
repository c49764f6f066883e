//! Carries out the engine's effects and the router's steps.

use meshpay_base::{Instant, Now};
use meshpay_protocol::{
    Effect, FailureReason, Payment, PaymentId, PaymentStatus, ReleaseCause, RouteHop, Store,
};

use super::Node;
use crate::api::io::Output;
use crate::api::{Response, WalletEvent};
use crate::control::ControlMessage;
use crate::layers::borrow_layers;
use crate::payments::pathfinding::{MeshRadio, RouteRequest, RouterAction, SearchSubject};
use crate::reservations::policy::{ChannelFilter, may_lack_own_liquidity};
use crate::scope::borrow_scope;

impl Node {
    /// Passes outputs between the components, and starts a commit. It sets `needs_exchange` again
    /// if an effect may have caused more work.
    pub(super) fn exchange_outputs(&mut self, now: Now, store: &dyn Store) {
        self.handle_effects(now, store);
        self.call_reclaimer(|reclaimer, context| {
            reclaimer.resume_waiting_payments(context, now, store)
        });
        self.run_pathfinder(now, store);
        self.ledger_sync.start_due_sync(&mut borrow_scope!(self), now.monotonic);
        self.channel_queries.send_due_queries(&mut self.engine, &self.mesh, now.monotonic);
        if let Some(batch) =
            self.call_engine(now, store, |engine, context| engine.begin_commit(context))
        {
            self.counters.commit_count += 1;
            self.outputs.push(Output::Commit(batch));
        }
        self.needs_exchange = self.handle_effects(now, store);
    }

    pub(super) fn run_pathfinder(&mut self, now: Now, store: &dyn Store) {
        let due = self.control_sender.take_due_steps(&borrow_layers!(self), now.monotonic);
        for (step, has_keys) in due {
            if has_keys {
                self.execute_router_action(now, store, step)
            } else {
                self.abandon_step(now.monotonic, step)
            }
        }
        while let Some(step) = self.pathfinder.poll_step(now.monotonic) {
            self.execute_router_action(now, store, step);
        }
    }

    /// Tells the router that the first node of `step` whose key is unknown cannot be reached.
    pub(super) fn abandon_step(&mut self, now: Instant, step: RouterAction) {
        let nodes = Vec::from_iter(step.get_route().iter().map(|hop| hop.node));
        let index = nodes
            .iter()
            .position(|node| self.control_sender.find_key(&borrow_layers!(self), *node).is_none())
            .unwrap_or(0);
        let cause = ReleaseCause::Unreachable;
        match step {
            RouterAction::Attempt(subject, _) => {
                if let SearchSubject::Reservation(id) = subject {
                    self.reservations.record_missing_key(id);
                }
                borrow_scope!(self).report_failed_route(now, subject, (&nodes, index), cause)
            }
            RouterAction::Part(id, _, amount) => {
                let radio = MeshRadio { mesh: &self.mesh, now };
                self.pathfinder.handle_part_failed(&radio, id, (&nodes, amount), (index, cause));
            }
            _ => {}
        }
    }

    fn execute_router_action(&mut self, now: Now, store: &dyn Store, step: RouterAction) {
        let (mut route, mut missing) = (Vec::new(), Vec::new());
        for hop in step.get_route() {
            match self.control_sender.find_key(&borrow_layers!(self), hop.node) {
                Some(key) => route.push(RouteHop { key, fee: hop.fee }),
                None => missing.push(hop.node),
            }
        }
        if !missing.is_empty() {
            if let Some(step) = self.control_sender.wait_for_keys(
                &mut borrow_layers!(self),
                now.monotonic,
                missing,
                step,
            ) {
                self.abandon_step(now.monotonic, step);
            }
            return;
        }
        if let RouterAction::Attempt(SearchSubject::Payment(id), ..) | RouterAction::Part(id, ..) =
            step
        {
            let payment = self.engine.get_payment(store, id).ok().flatten();
            self.message_sender.urgency.is_paying_invoice =
                payment.is_some_and(|it| it.order.invoice_id.is_some());
        }
        match step {
            RouterAction::Attempt(SearchSubject::Reservation(id), _) => {
                let is_affordable = self.policy_driver.is_reservation_affordable(
                    &self.engine,
                    &self.reservations,
                    now,
                    id,
                );
                self.policy_driver.observe_route(&mut self.engine, id, &route);
                let scope = &mut borrow_scope!(self);
                self.reservations.start_funding_lock(scope, now, store, id, &route, is_affordable)
            }
            RouterAction::GiveUp(SearchSubject::Reservation(id), reason) => self
                .reservations
                .abandon_reservation(&mut borrow_scope!(self), now.monotonic, id, reason),
            RouterAction::Attempt(SearchSubject::Payment(id), _) => {
                self.call_engine(now, store, |engine, context| {
                    engine.start_attempt(context, id, &route)
                })
            }
            RouterAction::GiveUp(SearchSubject::Payment(id), reason) => {
                self.handle_failed_search(now, store, id, reason)
            }
            RouterAction::Part(id, _, amount) => self.call_engine(now, store, |engine, context| {
                engine.start_part(context, id, &route, amount)
            }),
            RouterAction::Quote(id, quote) => {
                self.first_quotes.remove(&id);
                self.outputs.push(Output::Reply { id, result: Ok(Response::Quote(Ok(quote))) })
            }
            RouterAction::GiveUp(subject @ SearchSubject::Quote(id), reason) => {
                self.pathfinder.finish_search(now.monotonic, subject, None);
                if !self.retry_quote(now, id, reason) {
                    self.outputs
                        .push(Output::Reply { id, result: Ok(Response::Quote(Err(reason))) })
                }
            }
            RouterAction::Attempt(SearchSubject::Quote(..), _) => {
                unreachable!("a quote locks nothing")
            }
            RouterAction::StoreTable(table) => {
                self.control_sender.store_table(&mut borrow_layers!(self), &table)
            }
            RouterAction::ExpediteResume { peer, is_urgent } => self
                .message_sender
                .expedite_resume(&mut self.engine, now.monotonic, peer, is_urgent),
            RouterAction::AnnounceLocation => self.mesh.announce_location(now.monotonic),
            RouterAction::Probe(request) => {
                if let Some(step) = self.probes.start_probe(request, &route) {
                    self.take_probe_step(now.monotonic, step);
                }
            }
            RouterAction::Send(outgoing) => self.send_control_message(now.monotonic, outgoing),
            RouterAction::Answer(mut outgoing, relays) => {
                if let ControlMessage::Routing(_, keys) = &mut outgoing.control {
                    *keys = self.control_sender.list_public_keys(&borrow_layers!(self), &relays);
                }
                self.send_control_message(now.monotonic, outgoing)
            }
            RouterAction::LearnRelays(source, relays) => self.control_sender.request_table_keys(
                &mut borrow_layers!(self),
                now.monotonic,
                source,
                relays,
            ),
        }
        self.message_sender.urgency.is_paying_invoice = false;
    }

    /// Fails the payment `id`, unless the balance that it counted on is taken or has no route, and
    /// reservations can replace that. The new search starts without the parts of the failed one.
    fn handle_failed_search(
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
            && let estimator = self.get_release_estimator()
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
            return self.call_reclaimer(|reclaimer, context| {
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
                    if let Some(outgoing) =
                        self.message_sender.delayed_acks.filter_outgoing(instant, outgoing)
                    {
                        self.send_message(instant, &outgoing);
                    }
                }
                Effect::Payment(payment) => self.announce_payment(instant, payment),
                Effect::AttemptFailed { id, part: Some(amount), route, hop_index, cause } => {
                    self.policy_driver.policy.handle_failed_attempt(id, cause);
                    // The new plan needs the refunded balance, whose own effect comes later.
                    borrow_scope!(self).announce_channel(instant, route[0]);
                    let (radio, part) =
                        (MeshRadio { mesh: &self.mesh, now: instant }, (&route[..], amount));
                    self.pathfinder.handle_part_failed(&radio, id, part, (hop_index, cause));
                }
                Effect::AttemptFailed { id, part: None, route, hop_index, cause } => {
                    self.policy_driver.policy.handle_failed_attempt(id, cause);
                    let subject = SearchSubject::Payment(id);
                    borrow_scope!(self).report_failed_route(
                        instant,
                        subject,
                        (&route, hop_index),
                        cause,
                    )
                }
                Effect::VoucherFailed { id, cause } => {
                    self.handle_failed_voucher(now, store, id, cause)
                }
                Effect::Reservation(view) => {
                    let scope = &mut borrow_scope!(self);
                    self.policy_driver.observe_reservation(instant, &view);
                    self.reservations.announce_reservation(scope, now, view)
                }
                Effect::CloseRequested(payee) => {
                    self.policy_driver.observe_close_request(&mut self.engine, now, payee)
                }
                Effect::FundingFailed { view, hop_index, cause } => {
                    self.reservations.handle_failed_funding(
                        &mut borrow_scope!(self),
                        instant,
                        *view,
                        hop_index,
                        cause,
                    )
                }
                Effect::Received(receipt) => {
                    self.outputs.push(Output::Wallet(WalletEvent::Received(receipt)))
                }
                Effect::Invoice(id) => self.outputs.push(Output::Wallet(WalletEvent::Invoice(id))),
                Effect::ChannelChanged(peer) => borrow_scope!(self).announce_channel(instant, peer),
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
            self.reservations.cancel_deferred_search(payment.order.id);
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
        if !self.reservations.request_voucher(&mut borrow_scope!(self), now, store, id, request) {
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
        let scope = &mut borrow_scope!(self);
        if let Some(request) = self.reservations.handle_failed_voucher(scope, now, store, id, cause)
        {
            self.call_reclaimer(|reclaimer, context| {
                reclaimer.start_funded_search(context, now, store, id, request, ChannelFilter::All)
            });
        }
    }
}
