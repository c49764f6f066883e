//! Carries out the engine's effects .

use meshpay_base::Now;
use meshpay_protocol::{Effect, Payment, PaymentStatus, Store};

use super::Node;
use crate::api::io::Output;
use crate::api::{Response, WalletEvent};
use crate::pathfinding::SearchSubject;

use crate::peers::PeerView;

impl Node {
    /// Passes outputs between the components, and starts a commit. It sets `needs_exchange` again
    /// if an effect may have caused more work.
    pub(super) fn exchange_outputs(&mut self, now: Now, store: &dyn Store) {
        self.handle_effects(now, store);
        self.run_payments(now, store);
        self.run_ledger_syncs(now, store);
        self.run_peer_requests(now.monotonic);
        if let Some(batch) =
            self.call_engine(now, store, |engine, context| engine.begin_commit(context))
        {
            self.commit_count += 1;
            self.is_committing = true;
            self.outputs.push(Output::Commit(batch));
        }
        self.needs_exchange = self.handle_effects(now, store);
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
                Effect::Payment(payment) => self.announce_payment(now, payment),
                Effect::AttemptFailed { id, part: Some(amount), route, hop_index, cause } => {
                    self.policy_driver.policy.handle_failed_attempt(id, cause);
                    // The new plan needs the refunded balance, whose own effect comes later.
                    self.refresh_reserved_funds(now, store);
                    self.announce_channel(instant, route[0]);
                    let peers = PeerView::new(instant, &self.transport, &self.peers.reachability);
                    self.pathfinder.handle_part_failed(
                        &peers,
                        id,
                        (&route, amount),
                        (hop_index, cause),
                    );
                }
                Effect::AttemptFailed { id, part: None, route, hop_index, cause } => {
                    self.policy_driver.policy.handle_failed_attempt(id, cause);
                    self.refresh_reserved_funds(now, store);
                    let subject = SearchSubject::Payment(id);
                    self.report_failed_route(instant, subject, &route, hop_index, cause)
                }
                Effect::VoucherFailed { id, cause } => {
                    self.call_payments(now, store, |payments, _| {
                        payments.dispatcher.handle_failed_voucher(id, cause)
                    })
                }
                Effect::Reservation(view) => {
                    self.reservations.announce_reservation(view);
                    self.run_reservation_actions(now);
                }
                Effect::CloseRequested(payee) => {
                    self.policy_driver.observe_close_request(&mut self.engine, now, payee)
                }
                Effect::FundingFailed { view, hop_index, cause } => {
                    self.reservations.handle_failed_funding(
                        &self.engine,
                        instant,
                        *view,
                        hop_index,
                        cause,
                    );
                    self.run_reservation_actions(now);
                }
                Effect::Received(receipt) => {
                    self.outputs.push(Output::Wallet(WalletEvent::Received(receipt)))
                }
                Effect::Invoice(id) => self.outputs.push(Output::Wallet(WalletEvent::Invoice(id))),
                Effect::ChannelChanged(peer) => self.announce_channel(instant, peer),
                // The router reads the hub channels at each exchange while it searches.
                Effect::HubChannelChanged(_) => {}
                Effect::PeerResumed(peer) => {
                    self.pathfinder.router.handle_peer_restarted(instant, peer)
                }
                Effect::LedgerSyncNeeded => self.ledger_sync.request_sync(instant),
                Effect::Barrier => {
                    if let Some(id) = self.outputs.handle_barrier() {
                        self.uplink.mark_durable(instant, id);
                    }
                }
                Effect::History(event) => self.outputs.push(Output::History(*event)),
            }
        }
        has_effect
    }

    fn announce_payment(&mut self, now: Now, payment: Box<Payment>) {
        self.pathfinder.handle_status(now.monotonic, &payment);
        self.policy_driver.observe_payment(&self.engine, now, &payment);
        if payment.status != PaymentStatus::Pending {
            self.payments.dispatcher.remove_payment(payment.order.id);
        }
        self.outputs.push(Output::Wallet(WalletEvent::Payment(payment.clone())));
        for id in self.payments.waiters.take_satisfied(&payment) {
            self.outputs.push(Output::Reply { id, result: Ok(Response::Payment(payment.clone())) });
        }
    }
}
