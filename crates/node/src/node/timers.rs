//! The node's timers above the mesh, and what each runs.

use meshpay_base::{Instant, Now};
use meshpay_protocol::{Store, StoreError};

use super::Node;
use crate::api::Response;
use crate::api::io::Output;
use crate::context::NodeContext;
use crate::fund_pooling::PoolingTimer;
use crate::peers::PeerView;
use crate::peers::own_address::AddressBuilder;
use crate::peers::reachability::EchoTarget;

/// Each component holds its own deadlines. A timer stands for the earliest one of a component.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum NodeTimer {
    /// A leaf's next check-in, or the end of its time awake.
    Power,
    /// The end of a leaf's wait for its first route.
    WakeQueue,
    /// Route searches and gossip.
    Router,
    /// The searches of reservations over the internet.
    ReservationSearches,
    /// Opening and closing automatic reservations, and the vendor directory.
    ReservationPolicy,
    /// The deadlines of payments, invoices and locks.
    Engine,
    /// Unanswered protocol messages, and delayed countersignatures.
    Retransmit,
    /// The clients that wait for a payment's status.
    PaymentWaiters,
    /// The stages of payments, quotes and balances.
    PaymentStages,
    /// The requests to other nodes that await a response.
    PeerRequests,
    /// The next query of a round that a client has started.
    TownSurvey,
    /// The next look for money that should move into a kiosk channel.
    FundPooling,
    LedgerSync,
    /// The announcements and forwards of a gateway, and the syncs through one.
    Uplink,
}

impl NodeTimer {
    /// In the order in which they run. A payment's last attempt precedes its expiry, and that precedes
    /// the reply to a client whose wait ends at the same instant.
    const ALL: [Self; 14] = [
        Self::Power,
        Self::WakeQueue,
        Self::Router,
        Self::ReservationSearches,
        Self::ReservationPolicy,
        Self::Engine,
        Self::Retransmit,
        Self::PaymentWaiters,
        Self::PaymentStages,
        Self::PeerRequests,
        Self::TownSurvey,
        Self::FundPooling,
        Self::LedgerSync,
        Self::Uplink,
    ];
}

impl Node {
    pub(super) fn compute_next_deadline(&self) -> Option<Instant> {
        NodeTimer::ALL.into_iter().filter_map(|timer| self.get_timer_deadline(timer)).min()
    }

    pub(super) fn handle_timeout(&mut self, now: Now, store: &dyn Store) -> Result<(), StoreError> {
        let is_due = |deadline: Option<Instant>| deadline.is_some_and(|time| time <= now.monotonic);
        if is_due(self.get_mesh_deadline()) {
            self.transport.handle_mesh_timeout(now.monotonic);
        }
        if is_due(self.timer_deadline) {
            self.needs_exchange = true;
            for timer in NodeTimer::ALL {
                if is_due(self.get_timer_deadline(timer)) {
                    self.handle_timer(now, store, timer)?;
                }
            }
        }
        Ok(())
    }

    /// The mesh's timers run while a driver that cannot turn its radio off keeps a link.
    pub(super) fn get_mesh_deadline(&self) -> Option<Instant> {
        let is_running = !self.power.is_asleep() || self.transport.has_link();
        is_running.then(|| self.transport.get_mesh_deadline())?
    }

    /// Whether `timer` waits until a leaf wakes, as it does in a suspend. One that a client waits for does not.
    fn is_deferrable(&self, timer: NodeTimer) -> bool {
        match timer {
            NodeTimer::Power
            | NodeTimer::WakeQueue
            | NodeTimer::PaymentWaiters
            | NodeTimer::PaymentStages
            | NodeTimer::PeerRequests => false,
            NodeTimer::Engine => {
                self.engine.iter_active_payments().len() == 0 && !self.engine.has_open_invoice()
            }
            // The engine ends the search of a payment, and the router those of other requests.
            NodeTimer::Router | NodeTimer::ReservationSearches => {
                self.payments.quotes.is_empty() && !self.reservations.has_requested_search()
            }
            // A lock can still arrive at a driver that keeps its links.
            NodeTimer::Retransmit => !self.transport.has_delayed_ack(),
            NodeTimer::LedgerSync | NodeTimer::Uplink => !self.ledger_sync.has_client(),
            _ => true,
        }
    }

    fn get_timer_deadline(&self, timer: NodeTimer) -> Option<Instant> {
        match timer {
            _ if self.power.is_asleep() && self.is_deferrable(timer) => None,
            NodeTimer::Power => self.power.get_next_deadline(),
            NodeTimer::WakeQueue => self.wake_queue.get_next_deadline(),
            NodeTimer::Router => self.pathfinder.router.get_next_deadline(),
            NodeTimer::ReservationSearches => self.reservations.get_next_deadline(),
            NodeTimer::ReservationPolicy => self.policy_driver.get_next_deadline(),
            NodeTimer::Engine => self.engine.get_next_deadline(),
            NodeTimer::Retransmit => self.transport.get_retransmit_deadline(),
            NodeTimer::PaymentWaiters => self.payments.waiters.get_next_deadline(),
            NodeTimer::PaymentStages => self.payments.get_stage_deadline(),
            NodeTimer::PeerRequests => self.peers.get_next_deadline(),
            NodeTimer::TownSurvey => self.town.survey.get_next_deadline(),
            NodeTimer::FundPooling => self.pooling_timer.as_ref().map(PoolingTimer::get_deadline),
            NodeTimer::LedgerSync => self.ledger_sync.get_next_deadline(),
            NodeTimer::Uplink => self.uplink.get_next_deadline(&self.ledger_sync),
        }
    }

    fn handle_timer(
        &mut self,
        now: Now,
        store: &dyn Store,
        timer: NodeTimer,
    ) -> Result<(), StoreError> {
        let instant = now.monotonic;
        let peers = PeerView::new(instant, &self.transport, &self.peers.reachability);
        match timer {
            NodeTimer::Power => self.update_power_state(instant),
            NodeTimer::Router => {
                self.pathfinder.router.handle_timeout(instant, &peers);
                self.run_pathfinder(now, store);
            }
            NodeTimer::ReservationSearches => {
                self.reservations.retry_online_searches(&self.engine, peers);
                self.run_reservation_actions(now);
            }
            NodeTimer::ReservationPolicy => {
                let (context, router) =
                    (NodeContext { now, store, peers }, &self.pathfinder.router);
                let own_address =
                    AddressBuilder { key: self.key, kind: self.config.kind, peers, router };
                let listings = self.policy_driver.handle_timeout(
                    &mut self.engine,
                    &mut self.reservations,
                    context,
                    &own_address,
                );
                self.run_reservation_actions(now);
                self.send_control_messages(instant, listings);
            }
            NodeTimer::Engine => {
                self.call_engine(now, store, |engine, context| engine.handle_timeout(context))
            }
            NodeTimer::Retransmit => {
                for receiver in self.transport.handle_retransmit_timeout(&mut self.engine, instant)
                {
                    // One request, since the transport has its own backoff.
                    self.peers.start_echo_round(
                        &self.transport,
                        instant,
                        EchoTarget::Node(receiver),
                        None,
                        instant,
                    );
                }
            }
            NodeTimer::PaymentWaiters => {
                while let Some((id, payment_id)) = self.payments.waiters.poll_expired(instant) {
                    let payment = self.engine.get_payment(store, payment_id)?.map(Box::new);
                    let result = payment
                        .map(Response::Payment)
                        .ok_or_else(|| self.report_missing_payment(payment_id));
                    self.emit_when_durable(Output::Reply { id, result });
                }
            }
            NodeTimer::TownSurvey => self.send_status_queries(instant),
            NodeTimer::FundPooling => self.request_pooling_view(instant),
            // Any input may advance these, so they run in the exchange of outputs that follows.
            NodeTimer::WakeQueue
            | NodeTimer::PaymentStages
            | NodeTimer::PeerRequests
            | NodeTimer::LedgerSync
            | NodeTimer::Uplink => {}
        }
        Ok(())
    }
}
