//! Carries out the actions of the payment components and of [`Peers`](crate::peers::Peers).

use std::collections::BTreeSet;

use meshpay_base::{Instant, Now};
use meshpay_protocol::{ChannelView, Store};
use meshpay_routing::QuoteOptions;

use super::Node;
use crate::api::Response;
use crate::api::io::{Output, RequestId};
use crate::context::NodeContext;
use crate::pathfinding::{RouteRequest, SearchSubject};
use crate::payments::Payments;
use crate::payments::dispatcher::DispatchAction;
use crate::payments::quotes::QuoteAction;
use crate::payments::wallet_view::WalletView;
use crate::peers::{PeerAction, PeerView};
use crate::power::wake::DeferredWork;

impl Node {
    /// Runs `call`, and then the actions that it has queued in the dispatcher.
    pub(super) fn call_payments<T>(
        &mut self,
        now: Now,
        store: &dyn Store,
        call: impl FnOnce(&mut Payments, &WalletView) -> T,
    ) -> T {
        let mut payments = std::mem::take(&mut self.payments);
        let result = call(&mut payments, &self.get_wallet_view(now, store));
        self.payments = payments;
        while let Some(action) = self.payments.dispatcher.poll_action() {
            self.execute_dispatch_action(now, store, action);
        }
        result
    }

    pub(super) fn get_wallet_view<'a>(&'a self, now: Now, store: &'a dyn Store) -> WalletView<'a> {
        WalletView::new(
            NodeContext::new(now, store, &self.transport, &self.peers.reachability),
            self.key.to_address(),
            &self.engine,
            &self.pathfinder,
            &self.policy_driver.policy,
            &self.reservations,
        )
    }

    /// Gives the router the current hub channels and reclaimable reservations.
    pub(super) fn refresh_reserved_funds(&mut self, now: Now, store: &dyn Store) {
        let reserved = self.get_wallet_view(now, store).measure_reserved_funds();
        if reserved.reclaimable != self.pathfinder.router.get_reservations().reclaimable {
            // The router otherwise hears of the money that a close has returned only after its commit.
            for channel in self.engine.iter_channels().filter(ChannelView::is_usable) {
                self.pathfinder.update_channel(now.monotonic, channel.peer.to_address(), &channel);
            }
        }
        self.pathfinder.router.update_reservations(now.monotonic, reserved);
    }

    /// Advances the payments and the quotes with their searches, until none can go on.
    pub(super) fn run_payments(&mut self, now: Now, store: &dyn Store) {
        loop {
            self.call_payments(now, store, |payments, wallet| {
                payments.dispatcher.start_due_races(wallet)
            });
            if self.pathfinder.has_wallet_search() {
                self.refresh_reserved_funds(now, store);
            }
            self.run_pathfinder(now, store);
            let actions = self.call_payments(now, store, |payments, wallet| {
                payments.quotes.advance_quotes(wallet)
            });
            if actions.is_empty() {
                break;
            }
            for action in actions {
                match action {
                    QuoteAction::Dispatch(id, request, options) => {
                        self.call_payments(now, store, |payments, wallet| {
                            payments.dispatcher.start_quote(wallet, id, request, options)
                        })
                    }
                    QuoteAction::StopTesting(target) => {
                        self.peers.reachability.shorten_round(target)
                    }
                    QuoteAction::Reply(id, result) => {
                        self.outputs.push(Output::Reply { id, result: Ok(Response::Quote(result)) })
                    }
                }
            }
        }
        let peers = PeerView::new(now.monotonic, &self.transport, &self.peers.reachability);
        for id in self.payments.funds_probes.take_finished(peers) {
            let result = Ok(Response::Info(Box::new(self.get_info(now, store))));
            self.emit_when_durable(Output::Reply { id, result });
        }
    }

    /// Sends the requests to other nodes that are due, and ends those that have expired.
    pub(super) fn run_peer_requests(&mut self, now: Instant) {
        while let Some(action) = self.peers.poll_action(&self.engine, &self.transport, now) {
            match action {
                PeerAction::Send(outgoing) => self.send_control_message(now, outgoing),
                PeerAction::SendTo(key, outgoing) => {
                    self.transport.send_control_message(&self.engine, now, &outgoing, &key)
                }
                PeerAction::SendPathEcho(id) => {
                    self.transport.send_path_echo(&self.engine, now, id)
                }
                PeerAction::QueryChannel(neighbor) => self.engine.query_channel(neighbor),
                PeerAction::ExpirePaidIdQuery(id) => {
                    self.outputs.push(Output::Reply { id, result: Ok(Response::PaidIds(None)) })
                }
            }
        }
    }

    /// Stops the work that only the disconnected clients of `ids` wait for.
    pub(super) fn abandon_requests(&mut self, now: Instant, ids: &BTreeSet<RequestId>) {
        self.payments.waiters.remove_requests(ids);
        self.peers.paid_id_queries.cancel_queries(ids);
        for &id in ids {
            self.payments.funds_probes.remove_probe(id);
            self.payments.quotes.remove_quote(id);
            self.pathfinder.finish_search(now, SearchSubject::Quote(id), None);
        }
    }

    /// Starts the search of a payment or a quote.
    pub(super) fn start_wallet_search(
        &mut self,
        now: Now,
        store: &dyn Store,
        subject: SearchSubject,
        request: &RouteRequest,
        options: QuoteOptions,
    ) {
        let first_hops = self.get_peer_view(now.monotonic).list_sleeping_first_hops();
        for peer in first_hops.into_iter().chain([request.payee.to_address()]) {
            self.test_sleeping_peer(now.monotonic, peer);
        }
        self.refresh_reserved_funds(now, store);
        let peers = PeerView::new(now.monotonic, &self.transport, &self.peers.reachability);
        self.pathfinder.start_search(&peers, subject, request, options)
    }

    fn execute_dispatch_action(&mut self, now: Now, store: &dyn Store, action: DispatchAction) {
        match action {
            DispatchAction::RequestVoucher { id, max_fee } => {
                if !self.call_engine(now, store, |engine, context| {
                    engine.request_voucher(context, id, max_fee)
                }) {
                    self.payments.dispatcher.handle_failed_voucher(id, None);
                }
            }
            DispatchAction::StartSearch {
                subject: SearchSubject::Payment(id), request, ..
            } if self.wake_queue.is_waiting() => {
                let timeout = request.deadline - now.monotonic;
                let work = DeferredWork::PaymentSearch { id, request };
                self.wake_queue.defer_work(now.monotonic, work, Some(timeout));
            }
            DispatchAction::StartSearch { subject, request, options } => {
                self.start_wallet_search(now, store, subject, &request, options)
            }
            DispatchAction::FailPayment(id, reason) => {
                self.call_engine(now, store, |engine, context| {
                    engine.fail_payment(context, id, reason)
                })
            }
            DispatchAction::FinishQuote(id, result) => {
                self.payments.quotes.handle_price(id, result)
            }
        }
    }
}
