//! Carries out the engine's effects and the router's steps.

use meshpay_base::{Address, Instant, Now};
use meshpay_protocol::{
    ChannelPhase, Effect, Payment, PaymentStatus, ReleaseCause, RouteHop, Store,
};

use super::Node;
use crate::advice::Advice;
use crate::api::{Response, WalletEvent};
use crate::io::Output;
use crate::pathfinding::{MeshRadio, SearchSubject, Step};

impl Node {
    /// Passes outputs between the components, and starts a commit. It sets `needs_exchange` again
    /// if an effect may have caused more work.
    pub(super) fn exchange_outputs(&mut self, now: Now, store: &dyn Store) {
        self.handle_effects(now, store);
        self.resume_waiting_payments(now, store);
        self.run_pathfinder(now, store);
        self.start_due_visit(now.monotonic);
        self.send_channel_queries(now.monotonic);
        if let Some(batch) =
            self.call_engine(now, store, |engine, context| engine.begin_commit(context))
        {
            self.counters.commit_count += 1;
            self.outputs.push_back(Output::Commit(batch));
        }
        self.needs_exchange = self.handle_effects(now, store);
    }

    pub(super) fn run_pathfinder(&mut self, now: Now, store: &dyn Store) {
        let mut key_waiters = std::mem::take(&mut self.key_waiters);
        let due = key_waiters.take_due_tasks(now.monotonic, |it| self.find_key(it).is_some());
        self.key_waiters = key_waiters;
        for (step, has_keys) in due {
            if has_keys {
                self.take_step(now, store, step)
            } else {
                self.abandon_step(now.monotonic, step)
            }
        }
        while let Some(step) = self.pathfinder.poll_step(now.monotonic) {
            if let Step::Attempt(SearchSubject::Payment(id), ..) | Step::Part(id, ..) = step {
                let payment = self.engine.get_payment(store, id).ok().flatten();
                self.urgency.is_paying_invoice =
                    payment.is_some_and(|it| it.order.invoice_id.is_some());
            }
            self.take_step(now, store, step);
            self.urgency.is_paying_invoice = false;
        }
    }

    /// Tells the router that the first node of `step` whose key is unknown cannot be reached.
    pub(super) fn abandon_step(&mut self, now: Instant, step: Step) {
        let nodes = Vec::from_iter(step.get_route().iter().map(|hop| hop.node));
        let index = nodes.iter().position(|node| self.find_key(*node).is_none()).unwrap_or(0);
        let cause = ReleaseCause::Unreachable;
        match step {
            Step::Attempt(subject, _) => {
                if let SearchSubject::Reservation(id) = subject {
                    self.reservations.record_missing_key(id);
                }
                self.report_failed_route(now, subject, (&nodes, index), cause)
            }
            Step::Part(id, _, amount) => {
                let radio = MeshRadio { mesh: &self.mesh, now };
                self.pathfinder.handle_part_failed(&radio, id, (&nodes, amount), (index, cause));
            }
            _ => {}
        }
    }

    fn take_step(&mut self, now: Now, store: &dyn Store, step: Step) {
        let (mut route, mut missing) = (Vec::new(), Vec::new());
        for hop in step.get_route() {
            match self.find_key(hop.node) {
                Some(key) => route.push(RouteHop { key, fee: hop.fee }),
                None => missing.push(hop.node),
            }
        }
        if !missing.is_empty() {
            return self.wait_for_keys(now.monotonic, missing, step);
        }
        match step {
            Step::Attempt(SearchSubject::Reservation(id), _) => {
                self.start_funding_lock(now, store, id, &route)
            }
            Step::GiveUp(SearchSubject::Reservation(id), reason) => {
                self.give_up_reservation(now.monotonic, id, reason)
            }
            Step::Attempt(SearchSubject::Payment(id), _) => {
                self.call_engine(now, store, |engine, context| {
                    engine.start_attempt(context, id, &route)
                })
            }
            Step::GiveUp(SearchSubject::Payment(id), reason) => {
                self.call_engine(now, store, |engine, context| engine.give_up(context, id, reason))
            }
            Step::Part(id, _, amount) => self.call_engine(now, store, |engine, context| {
                engine.start_part(context, id, &route, amount)
            }),
            Step::Quote(id, quote) => {
                self.outputs.push_back(Output::Reply { id, result: Ok(Response::Quote(Ok(quote))) })
            }
            Step::GiveUp(subject @ SearchSubject::Quote(id, _), reason) => {
                self.pathfinder.finish_search(now.monotonic, subject, None);
                self.outputs
                    .push_back(Output::Reply { id, result: Ok(Response::Quote(Err(reason))) })
            }
            Step::Attempt(SearchSubject::Quote(..), _) => unreachable!("a quote locks nothing"),
            Step::StoreTable(table) => {
                let is_needed = |address| self.pathfinder.router.has_node(address);
                self.engine.store_routing_table(&self.keys.encode_with_table(&table, is_needed))
            }
            Step::AnnounceLocation => self.mesh.announce_location(now.monotonic),
            Step::Probe(request) => {
                if let Some(step) = self.probes.start_probe(request, &route) {
                    self.take_probe_step(now.monotonic, step);
                }
            }
            Step::Send(outgoing) => self.send_advice(now.monotonic, outgoing),
            Step::Answer(mut outgoing, relays) => {
                if let Advice::Routing(_, keys) = &mut outgoing.advice {
                    *keys = self.list_public_keys(&relays);
                }
                self.send_advice(now.monotonic, outgoing)
            }
            Step::LearnRelays(source, relays) => {
                self.request_table_keys(now.monotonic, source, relays)
            }
        }
    }

    /// Returns whether there was any effect.
    fn handle_effects(&mut self, now: Now, store: &dyn Store) -> bool {
        let (instant, mut has_effect) = (now.monotonic, false);
        while let Some(effect) = self.engine.poll_effect() {
            has_effect = true;
            match effect {
                Effect::Send(outgoing) => {
                    if let Some(outgoing) = self.delayed_acks.filter_outgoing(instant, outgoing) {
                        self.send(instant, &outgoing);
                    }
                }
                Effect::Payment(payment) => self.announce_payment(instant, payment),
                Effect::AttemptFailed { id, part: Some(amount), route, hop_index, cause } => {
                    self.policy_driver.policy.handle_failed_attempt(id, cause);
                    // The new plan needs the refunded balance, whose own effect comes later.
                    self.announce_channel(instant, route[0]);
                    let (radio, part) =
                        (MeshRadio { mesh: &self.mesh, now: instant }, (&route[..], amount));
                    self.pathfinder.handle_part_failed(&radio, id, part, (hop_index, cause));
                }
                Effect::AttemptFailed { id, part: None, route, hop_index, cause } => {
                    self.policy_driver.policy.handle_failed_attempt(id, cause);
                    let subject = SearchSubject::Payment(id);
                    self.report_failed_route(instant, subject, (&route, hop_index), cause)
                }
                Effect::VoucherFailed { id, cause } => {
                    self.handle_failed_voucher(now, store, id, cause)
                }
                Effect::Reservation(view) => self.announce_reservation(now, view),
                Effect::FundingFailed { view, hop_index, cause } => {
                    self.handle_failed_funding(instant, *view, hop_index, cause)
                }
                Effect::Received(receipt) => {
                    self.policy_driver.handle_receipt(&receipt);
                    self.outputs.push_back(Output::Wallet(WalletEvent::Received(receipt)))
                }
                Effect::Invoice(id) => {
                    self.outputs.push_back(Output::Wallet(WalletEvent::Invoice(id)))
                }
                Effect::ChannelChanged(peer) => self.announce_channel(instant, peer),
                Effect::PeerResumed(peer) => {
                    self.pathfinder.router.handle_peer_restarted(instant, peer)
                }
                Effect::LedgerVisitNeeded => self.visits.request_visit(instant),
                Effect::Barrier => self.outputs.extend(self.held_outputs.pop_front()),
                Effect::History(event) => self.outputs.push_back(Output::History(*event)),
            }
        }
        has_effect
    }

    fn announce_payment(&mut self, now: Instant, payment: Box<Payment>) {
        self.pathfinder.handle_status(now, &payment);
        self.policy_driver.handle_payment_status(now, &payment);
        if payment.status != PaymentStatus::Pending {
            self.reservations.cancel_deferred_search(payment.order.id);
        }
        self.outputs.push_back(Output::Wallet(WalletEvent::Payment(payment.clone())));
        for id in self.waiters.take_satisfied(&payment) {
            self.outputs
                .push_back(Output::Reply { id, result: Ok(Response::Payment(payment.clone())) });
        }
    }

    /// Tells the router that the node before `route[hop_index]` released a lock of `subject`.
    pub(crate) fn report_failed_route(
        &mut self,
        now: Instant,
        subject: SearchSubject,
        (route, hop_index): (&[Address], usize),
        cause: ReleaseCause,
    ) {
        // The retry needs the refunded balance, whose own effect comes later.
        self.announce_channel(now, route[0]);
        let radio = MeshRadio { mesh: &self.mesh, now };
        self.pathfinder.handle_attempt_failed(&radio, subject, (route, hop_index), cause);
    }

    fn announce_channel(&mut self, now: Instant, peer: Address) {
        let Some(channel) = self.engine.get_channel_with(peer) else { return };
        match channel.phase {
            ChannelPhase::Closed { .. } => self.mesh.remove_peer(peer),
            _ => self.mesh.add_peer(channel.peer, channel.peer_kind),
        }
        self.pathfinder.update_channel(now, peer, &channel);
    }
}
