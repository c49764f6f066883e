//! Drives one boot of the node. Commits run on a second thread, so frames keep flowing during a
//! slow sync; the node itself holds back whatever depends on them.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use meshpay_node::api::{Request, Response, WalletEvent};
use meshpay_node::{
    DeviceStatus, ForwardError, ForwardId, Input, Node, Output, RadioState, RequestId, SyncError,
};
use meshpay_protocol::ledger::{SealedRequest, Signed, SyncRequest};
use meshpay_protocol::{PaymentStatus, WriteBatch};
use tokio::task::{JoinError, JoinSet};

use super::handle::{Call, ReplySender, deduct_delay};
use super::{Fault, NodeRuntime};
use crate::RedbStore;
use crate::clock::get_system_time;
use crate::copy_marker::MarkedStore;
use crate::link::{LinkDriver, LinkEvent};
use crate::model::{ErrorBody, ErrorCode, Text};

/// Requests that the node has not answered, and whose client still waits.
const MAX_OPEN_REQUEST_COUNT: usize = 16_384;
/// How long after a commit the sync of the store's copy marker starts. No payment waits for that (S9).
const COPY_MARKER_DELAY: Duration = Duration::from_millis(500);

pub(super) struct EventLoop<'a, L> {
    runtime: &'a mut NodeRuntime,
    links: &'a mut L,
    node: Node,
    store: Arc<MarkedStore>,
    /// At most one commit and one ledger sync, and the syncs that the node forwards.
    tasks: JoinSet<Result<Input, Fault>>,
    is_committing: bool,
    /// Whether the running or last commit leaves the store's copy marker unsynced.
    is_commit_unmarked: bool,
    /// Present while a finished commit is newer than the last sync of that marker.
    copy_marker_deadline: Option<tokio::time::Instant>,
    /// At most one sync of that marker, which runs beside the commits.
    copy_marker_task: JoinSet<Result<(), Fault>>,
    replies: HashMap<RequestId, ReplySender>,
    request_count: u64,
    /// What the node was last told.
    device_status: DeviceStatus,
    /// Outlives each sync, since it knows which replica answered last.
    ledger_client: Option<meshpay_ledger::Client>,
}

impl<'a, L: LinkDriver> EventLoop<'a, L> {
    pub fn new(
        runtime: &'a mut NodeRuntime,
        links: &'a mut L,
        node: Node,
        store: RedbStore,
    ) -> Self {
        let store = Arc::new(MarkedStore::new(runtime.home.clone(), store));
        let (tasks, replies) = (JoinSet::new(), HashMap::new());
        let device_status = DeviceStatus::default();
        links.start_radio();
        Self {
            runtime,
            links,
            node,
            store,
            tasks,
            is_committing: false,
            is_commit_unmarked: false,
            copy_marker_deadline: None,
            copy_marker_task: JoinSet::new(),
            replies,
            request_count: 0,
            device_status,
            ledger_client: None,
        }
    }

    /// Runs until a stop command or a fault. On return no commit is in progress.
    pub async fn run(mut self) -> Result<(), Fault> {
        let result = self.handle_inputs().await;
        self.tasks.shutdown().await;
        self.copy_marker_task.shutdown().await;
        self.runtime.handle.disconnect_subscribers();
        if let Err(Fault::Device(cause)) = &result {
            let message = format!("the node's storage failed during the request: {cause}");
            for reply in self.replies.into_values() {
                reply.send(Err(ErrorBody::new(ErrorCode::Interrupted, &message))).ok();
            }
        }
        result
    }

    async fn handle_inputs(&mut self) -> Result<(), Fault> {
        self.update_device_status()?;
        loop {
            self.drain_queues()?;
            // Under a flood of datagrams no branch below is ever pending.
            tokio::task::coop::consume_budget().await;
            let NodeRuntime { calls, commands, timer, .. } = &mut *self.runtime;
            let marker_deadline =
                self.copy_marker_deadline.filter(|_| self.copy_marker_task.is_empty());
            tokio::select! {
                Some(()) = sleep_until_deadline(marker_deadline) => {
                    self.copy_marker_deadline = None;
                    let store = self.store.clone();
                    self.copy_marker_task.spawn_blocking(move || store.sync_marker());
                }
                Some(joined) = self.copy_marker_task.join_next() => unwrap_joined(joined)?,
                () = self.links.wait_for_activity() => {}
                () = timer.sleep_until(self.node.get_next_deadline()) => {
                    self.dispatch_input(Input::Timeout)?;
                }
                Some(call) = calls.recv() => self.handle_calls(call)?,
                Some(joined) = self.tasks.join_next() => self.finish_task(joined)?,
                Some(command) = commands.recv() => {
                    if self.runtime.handle_command(command, self.links).is_break() {
                        if self.commit_stop().await.is_err() {
                            tracing::warn!("storage failed during the stop; the next boot recovers as after a crash");
                        }
                        return Ok(());
                    }
                    self.dispatch_input(Input::Fees(self.runtime.config.fees))?;
                }
            }
        }
    }

    fn finish_task(
        &mut self,
        joined: Result<Result<Input, Fault>, JoinError>,
    ) -> Result<(), Fault> {
        let input = unwrap_joined(joined)?;
        if matches!(input, Input::Committed) {
            self.is_committing = false;
            if self.is_commit_unmarked {
                self.copy_marker_deadline
                    .get_or_insert(tokio::time::Instant::now() + COPY_MARKER_DELAY);
            }
        }
        self.dispatch_input(input)
    }

    /// Gives [`Input::Stop`] and waits for its commits, without taking a further frame or request.
    async fn commit_stop(&mut self) -> Result<(), Fault> {
        self.dispatch_input(Input::Stop)?;
        loop {
            self.drain_outputs()?;
            if !self.is_committing {
                // Every copy of the running node's store must mismatch, whatever it lacks (S9).
                let batch = WriteBatch { needs_new_copy_marker: true, ..WriteBatch::default() };
                return self.store.commit_batch(batch);
            }
            let joined = self.tasks.join_next().await.expect("a commit is in progress");
            self.finish_task(joined)?;
        }
    }

    /// Passes link events in and outputs out until neither is left.
    fn drain_queues(&mut self) -> Result<(), Fault> {
        self.give_link_events()?;
        self.drain_outputs()?;
        while self.give_link_events()? > 0 {
            self.drain_outputs()?;
        }
        self.links.set_certification(self.node.get_certification());
        self.links.flush();
        Ok(())
    }

    fn drain_outputs(&mut self) -> Result<(), Fault> {
        loop {
            let now = self.runtime.handle.clock.get_now();
            let output = self.node.poll_output(now, &self.store.records);
            match output.map_err(|error| Fault::from_store_error(&self.runtime.home, error))? {
                Some(output) => self.handle_output(output),
                None => return Ok(()),
            }
        }
    }

    /// Returns the number of events.
    fn give_link_events(&mut self) -> Result<usize, Fault> {
        let mut event_count = 0;
        while let Some(event) = self.links.poll_event() {
            event_count += 1;
            self.dispatch_input(match event {
                LinkEvent::LinkUp { link, kind, mtu_bytes } => {
                    Input::LinkUp { link, kind, mtu_bytes }
                }
                LinkEvent::LinkDown { link } => Input::LinkDown { link },
                LinkEvent::Drained { link, frame_count } => {
                    Input::LinkDrained { link, frame_count }
                }
                LinkEvent::Frame { link, bytes } => {
                    self.runtime.handle.metrics.received_bytes.inc_by(bytes.len() as u64);
                    Input::Frame { link, bytes }
                }
            })?;
        }
        Ok(event_count)
    }

    fn dispatch_input(&mut self, input: Input) -> Result<(), Fault> {
        let now = self.runtime.handle.clock.get_now();
        let result = self.node.handle_input(now, input, &self.store.records);
        result.map_err(|error| Fault::from_store_error(&self.runtime.home, error))
    }

    fn update_device_status(&mut self) -> Result<(), Fault> {
        let status = self.runtime.handle.get_device_status();
        if std::mem::replace(&mut self.device_status, status) == status {
            return Ok(());
        }
        self.dispatch_input(Input::Device(status))
    }

    /// Stores the power mode if `request` sets it.
    fn store_power_mode(&self, request: &Request) -> Result<(), ErrorBody> {
        let Request::SetPowerMode(mode) = *request else { return Ok(()) };
        let result = self.runtime.home.write_power_mode(mode);
        result.map_err(|cause| ErrorBody::new(ErrorCode::Unavailable, cause.to_string()))
    }

    /// Handles `first` and every queued call, so that they share one commit.
    fn handle_calls(&mut self, first: Call) -> Result<(), Fault> {
        let mut next = Some(first);
        while let Some(Call { mut request, sent_at, reply }) = next {
            self.update_device_status()?;
            if self.replies.len() >= MAX_OPEN_REQUEST_COUNT {
                self.drop_abandoned_requests()?;
            }
            let delay = get_system_time().saturating_sub(sent_at);
            let id = deduct_delay(&mut request, delay).and_then(|()| self.allocate_request_id());
            match id.and_then(|id| self.store_power_mode(&request).map(|()| id)) {
                Ok(id) => {
                    self.replies.insert(id, reply);
                    self.dispatch_input(Input::Request { id, request })?;
                }
                Err(error) => drop(reply.send(Err(error))),
            }
            next = self.runtime.calls.try_recv().ok();
        }
        Ok(())
    }

    fn drop_abandoned_requests(&mut self) -> Result<(), Fault> {
        let ids = self.replies.extract_if(|_, reply| reply.is_closed()).map(|(id, _)| id);
        let ids = BTreeSet::from_iter(ids);
        if ids.is_empty() { Ok(()) } else { self.dispatch_input(Input::RequestsAbandoned(ids)) }
    }

    fn allocate_request_id(&mut self) -> Result<RequestId, ErrorBody> {
        if self.replies.len() >= MAX_OPEN_REQUEST_COUNT {
            let message = format!("the limit of {MAX_OPEN_REQUEST_COUNT} open requests is reached");
            return Err(ErrorBody::new(ErrorCode::LimitReached, message));
        }
        self.request_count += 1;
        Ok(RequestId(self.request_count))
    }

    fn handle_output(&mut self, output: Output) {
        match output {
            Output::Frame { link, bytes, payment_byte_count } => {
                self.runtime.handle.metrics.sent_bytes.inc_by(bytes.len() as u64);
                self.links.send_frame(link, bytes, payment_byte_count);
            }
            Output::Radio(RadioState::On) => self.links.start_radio(),
            Output::Radio(RadioState::Off { check_in_at }) => {
                self.links.stop_radio(check_in_at - self.runtime.handle.clock.get_instant())
            }
            Output::Commit(batch) => self.start_commit(batch),
            Output::Ledger(sync_request) => self.start_ledger_sync(sync_request),
            Output::LedgerForward { id, request } => self.start_forward(id, request),
            Output::Reply { id, result } => {
                // A leaf that the request has woken had no links when it arrived.
                if matches!(result, Ok(Response::Info(_))) {
                    self.update_link_status();
                }
                if let Some(reply) = self.replies.remove(&id) {
                    // The client may have disconnected.
                    reply.send(result.map_err(ErrorBody::from)).ok();
                }
            }
            Output::Wallet(event) => {
                log_event(&event);
                self.runtime.handle.metrics.count_event(&event);
                self.runtime.handle.publish_event(event);
            }
            Output::History(event) => {
                if let Some(log) = &mut self.runtime.history_log {
                    log.append(event);
                }
            }
        }
    }

    fn update_link_status(&self) {
        let (links, details) = (self.links.list_links(), self.links.list_warnings());
        let mut warnings =
            Vec::from_iter(details.into_iter().map(|detail| Text::LinkProblem { detail }.into()));
        if self.runtime.config.ledger.is_none() {
            warnings.push(Text::NoLedgerAddress.into());
        }
        self.runtime.handle.set_link_status((links, warnings));
    }

    fn start_commit(&mut self, batch: WriteBatch) {
        (self.is_committing, self.is_commit_unmarked) = (true, !batch.needs_new_copy_marker);
        let (store, handle) = (self.store.clone(), self.runtime.handle.clone());
        self.tasks.spawn_blocking(move || {
            let start = Instant::now();
            store.commit_batch(batch)?;
            handle.metrics.commit_duration.observe(start.elapsed().as_secs_f64());
            Ok(Input::Committed)
        });
    }

    /// Returns the client of the `ledger` setting, which a reload may have changed.
    fn get_ledger_client(&mut self) -> Option<meshpay_ledger::Client> {
        let addresses = self.runtime.config.ledger.as_ref()?;
        self.ledger_client.take_if(|client| client.get_addresses() != addresses.as_slice());
        Some(
            self.ledger_client
                .get_or_insert_with(|| meshpay_ledger::Client::new(addresses))
                .clone(),
        )
    }

    fn start_ledger_sync(&mut self, sync_request: Box<Signed<SyncRequest>>) {
        let (client, identity) = (self.get_ledger_client(), self.runtime.identity.clone());
        let ledger_key = self.node.get_ledger_key();
        self.tasks.spawn(async move {
            let Some(client) = client else {
                return Ok(Input::Ledger(Err(SyncError::NotConfigured)));
            };
            let cause =
                match client.with_ledger_key(ledger_key).sync(&identity, *sync_request).await {
                    Ok(view) => return Ok(Input::Ledger(Ok(view))),
                    Err(cause) => cause,
                };
            if matches!(cause, meshpay_ledger::ClientError::OtherVersion(_)) {
                tracing::warn!(%cause, "the ledger runs another release");
            }
            tracing::debug!(%cause, "ledger sync failed");
            Ok(if cause.is_ambiguous() {
                Input::Ledger(Err(SyncError::Unconfirmed(cause.to_string())))
            } else {
                Input::Ledger(Err(SyncError::NotApplied(cause.to_string())))
            })
        });
    }

    fn start_forward(&mut self, id: ForwardId, request: SealedRequest) {
        let client = self.get_ledger_client();
        self.tasks.spawn(async move {
            let Some(client) = client else {
                return Ok(Input::LedgerForwarded { id, result: Err(ForwardError::Unreachable) });
            };
            let result = client.forward_request(request).await;
            let result = result.map_err(|cause| {
                tracing::debug!(%cause, "forwarding a sync failed");
                if cause.is_permanent() {
                    ForwardError::Rejected
                } else {
                    ForwardError::Unreachable
                }
            });
            Ok(Input::LedgerForwarded { id, result })
        });
    }
}

/// Returns `None` at once without a `deadline`.
async fn sleep_until_deadline(deadline: Option<tokio::time::Instant>) -> Option<()> {
    tokio::time::sleep_until(deadline?).await;
    Some(())
}

fn unwrap_joined<T>(joined: Result<T, JoinError>) -> T {
    joined.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
}

fn log_event(event: &WalletEvent) {
    match event {
        WalletEvent::Payment(payment) if payment.status.is_final() => {
            let reason = match payment.status {
                PaymentStatus::Failed(reason, _) => Some(reason.as_str()),
                _ => None,
            };
            tracing::info!(
                payment = %payment.order.id,
                status = payment.status.as_str(),
                reason,
                payee = %payment.order.payee.to_address(),
                amount_cents = payment.order.amount.0,
                "payment finished"
            );
        }
        WalletEvent::Payment(payment) => {
            let status = payment.status.as_str();
            tracing::debug!(payment = %payment.order.id, status, "payment in progress");
        }
        WalletEvent::Reservation(view) => {
            let (phase, peer) = (view.phase.as_str(), view.peer.to_address());
            tracing::debug!(reservation = %view.id, phase, %peer, "reservation changed");
        }
        WalletEvent::Invoice(_) => {}
        WalletEvent::Received(receipt) => tracing::info!(
            payment = %receipt.terms.payment_id,
            payer = %receipt.terms.payer.to_address(),
            amount_cents = receipt.terms.amount.0,
            "payment received"
        ),
    }
}
