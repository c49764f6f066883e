//! Joins the ledger syncs with the driver's connection and with the gateways.

use std::collections::BTreeMap;

use meshpay_base::{Instant, Now};
use meshpay_protocol::ledger::{AccountView, Proposal, Signed};
use meshpay_protocol::state::Opening;
use meshpay_protocol::{Amount, ProposalView, Store, StoreError};

use super::Node;
use crate::api::io::{Output, SyncError};
use crate::api::{LedgerRoute, Response};
use crate::context::NodeContext;
use crate::ledger_sync::{LedgerRequest, SyncResult};
use crate::peers::PeerView;
use crate::transport::Priority;
use crate::transport::control::{Disclosure, OutgoingControlMessage};
use crate::uplink::{GatewayAnswer, Outgoing, Uplink, UplinkAction, UplinkContext, UplinkMessage};

impl Node {
    /// Returns how a sync would reach the ledger at `now`.
    pub(crate) fn get_ledger_route(&self, now: Instant) -> LedgerRoute {
        self.uplink.get_route(now, &self.ledger_sync)
    }

    /// Lists the proposals of the last view, and the own ones that wait for a gateway.
    pub(super) fn list_proposals(&self) -> Vec<ProposalView> {
        let mut proposals = Vec::from_iter(self.engine.iter_proposals());
        for request in self.ledger_sync.iter_queued_requests() {
            let Some(opening) = request.get_opening() else { continue };
            if let Some(listed) = proposals.iter_mut().find(|it| it.opening == *opening) {
                listed.is_queued = true;
            } else if matches!(request, LedgerRequest::Open(_)) {
                let proposal = opening.find_side(&self.key).map(|proposer| Proposal {
                    opening: opening.clone(),
                    proposer,
                    refusal: None,
                });
                let view = proposal.and_then(|it| ProposalView::describe(&it, self.key));
                proposals.extend(view.map(|view| ProposalView { is_queued: true, ..view }));
            }
        }
        proposals
    }

    /// Starts the syncs that are due, directly and through a gateway, and answers the clients whose wait has ended.
    pub(super) fn run_ledger_syncs(&mut self, now: Now, store: &dyn Store) {
        let instant = now.monotonic;
        if let Some(request) =
            self.ledger_sync.start_due_sync(&mut self.engine, &mut self.town.enrollment, instant)
        {
            self.emit_when_durable(Output::Ledger(request));
        }
        let peers = PeerView::new(instant, &self.transport, &self.peers.reachability);
        let context =
            UplinkContext { engine: &mut self.engine, sync: &mut self.ledger_sync, peers };
        self.uplink.run_due_work(context, &mut self.town.enrollment);
        let outcomes = self.ledger_sync.take_outcomes(instant);
        self.ledger_sync.store_requests(&mut self.engine);
        while let Some(action) = self.uplink.poll_action() {
            match action {
                UplinkAction::Send(outgoing) => self.send_uplink_message(instant, outgoing),
                UplinkAction::Broadcast { payload, excluded } => {
                    self.transport.broadcast_to_kiosks(instant, &payload, excluded)
                }
                UplinkAction::Forward(id, request) => {
                    self.outputs.push(Output::LedgerForward { id, request })
                }
                UplinkAction::AwaitCommit(id) => self.outputs.await_commit(&mut self.engine, id),
            }
        }
        for (id, outcome) in outcomes {
            let result = outcome.map(|request| self.make_ledger_response(now, store, request));
            self.emit_when_durable(Output::Reply { id, result });
        }
    }

    pub(super) fn call_uplink<T>(
        &mut self,
        now: Instant,
        call: impl FnOnce(&mut Uplink, UplinkContext) -> T,
    ) -> T {
        let peers = PeerView::new(now, &self.transport, &self.peers.reachability);
        let context =
            UplinkContext { engine: &mut self.engine, sync: &mut self.ledger_sync, peers };
        call(&mut self.uplink, context)
    }

    /// Applies the driver's `answer` to the direct sync.
    pub(super) fn finish_direct_sync(
        &mut self,
        now: Now,
        store: &dyn Store,
        answer: Result<Box<Signed<AccountView>>, SyncError>,
    ) -> Result<(), StoreError> {
        let context = NodeContext::new(now, store, &self.transport, &self.peers.reachability);
        let result = self.ledger_sync.finish_direct_sync(
            &mut self.engine,
            &mut self.town.enrollment,
            context.as_engine_context(),
            answer,
            self.transport.has_link(),
        )?;
        self.uplink.set_online(now.monotonic, self.ledger_sync.is_online());
        if self.uplink.is_serving(now.monotonic) {
            self.ledger_sync.expedite_retry(now.monotonic);
        }
        self.follow_sync(now.monotonic, result);
        if let Some(timer) = &mut self.pooling_timer {
            timer.record_connection(now.monotonic, self.ledger_sync.is_online());
        }
        if let Some(policy) = &mut self.refill_policy {
            policy.record_connection(&mut self.engine, now.monotonic, self.ledger_sync.is_online());
        }
        Ok(())
    }

    /// Applies a gateway's `answer`. Returns whether it is the ledger's answer to the forwarded sync.
    pub(super) fn finish_forwarded_sync(
        &mut self,
        now: Now,
        store: &dyn Store,
        answer: &GatewayAnswer,
    ) -> Result<bool, StoreError> {
        let context = NodeContext::new(now, store, &self.transport, &self.peers.reachability);
        let context = context.as_engine_context();
        let result = self.ledger_sync.finish_forwarded_sync(
            &mut self.engine,
            &mut self.town.enrollment,
            context,
            &answer.view,
        )?;
        if result != SyncResult::Unanswered {
            self.uplink.record_answer(now.monotonic, answer);
        }
        self.follow_sync(now.monotonic, result);
        if result == SyncResult::Applied && self.engine.get_ledger_key().is_some() {
            self.pool_funds(now, store);
        }
        Ok(result != SyncResult::Unanswered)
    }

    fn follow_sync(&mut self, now: Instant, result: SyncResult) {
        self.follow_lock_offers(now, false);
        self.transport.update_certification(&self.engine, now);
        if result == SyncResult::Applied {
            let peers = PeerView::new(now, &self.transport, &self.peers.reachability);
            self.uplink.send_hints(&self.engine, peers);
            self.run_refill_policy(now);
        }
    }

    /// Returns what the proposals, the undecided requests, the queued refills and the roster will take from the account.
    pub(super) fn sum_promised_deposits(&self) -> Amount {
        let proposals = Vec::from_iter(
            self.engine.iter_proposals().filter(|it| it.is_outgoing && it.refusal.is_none()),
        );
        let proposed = proposals.iter().map(|it| &it.opening);
        // At most one channel opens with each peer.
        let mut deposits_by_peer = BTreeMap::new();
        let agreed = self.ledger_sync.iter_requests().filter_map(LedgerRequest::get_agreed_opening);
        for opening in proposed.chain(agreed) {
            let Some(side) = opening.find_side(&self.key) else { continue };
            let peer = opening.parties[side.opposite()].key;
            let deposit = deposits_by_peer.entry(peer).or_insert(Amount::ZERO);
            *deposit = opening.parties[side].deposit.max(*deposit);
        }
        let channels = self.engine.iter_channels().filter(|it| it.is_usable());
        let refills = channels.map(|it| it.deposits.get_queued_amount());
        let planned = self.town.enrollment.sum_unopened_deposits(&self.engine);
        deposits_by_peer.into_values().chain(refills).fold(planned, Amount::saturating_add)
    }

    fn run_refill_policy(&mut self, now: Instant) {
        let Some(mut policy) = self.refill_policy.take() else { return };
        let openings = self.ledger_sync.iter_requests().filter_map(LedgerRequest::get_opening);
        let queued_ids = openings.map(Opening::to_channel_id).collect();
        let promised = self.sum_promised_deposits();
        for opening in policy.handle_view(&mut self.engine, promised, &queued_ids, now) {
            let request = LedgerRequest::Accept(opening);
            self.ledger_sync.queue_request(&self.engine, now, None, request);
        }
        if let Some(at) =
            policy.find_withheld_refill_time().filter(|_| self.ledger_sync.is_offline())
        {
            self.ledger_sync.schedule_forwarding(at);
        }
        self.refill_policy = Some(policy);
    }

    /// Sends `outgoing` below every payment. Between the ends of a closing channel it is carried if it has no live route,
    /// since locks may wait for that close (L9).
    fn send_uplink_message(&mut self, now: Instant, outgoing: Outgoing) {
        let Outgoing { receiver, locator, message } = outgoing;
        let address = receiver.to_address();
        let is_carried = !matches!(message, UplinkMessage::SyncHint(_))
            && self.engine.get_channel_with(address).is_some_and(|channel| !channel.is_usable())
            && !self.get_peer_view(now).is_in_reach(address);
        let outgoing = OutgoingControlMessage {
            locator,
            is_carried,
            ..OutgoingControlMessage::new(
                address,
                Priority::Background,
                Disclosure::Public,
                &message,
            )
        };
        self.transport.send_control_message(&self.engine, now, &outgoing, &receiver);
    }

    /// The response to a `request` that the ledger has carried out.
    fn make_ledger_response(
        &self,
        now: Now,
        store: &dyn Store,
        request: LedgerRequest,
    ) -> Response {
        match request {
            LedgerRequest::Synchronize => Response::Info(Box::new(self.get_info(now, store))),
            LedgerRequest::Open(opening) | LedgerRequest::Accept(opening) => {
                let id = opening.to_channel_id();
                self.describe_channel(id).unwrap_or(Response::Proposed(id))
            }
            LedgerRequest::Cancel(proposal) => Response::Withdrawn(proposal),
        }
    }
}
