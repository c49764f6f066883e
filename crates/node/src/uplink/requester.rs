//! Gets the syncs of a node without a connection through a gateway: finds one, and repeats the sealed request.

use std::time::Duration;

use meshpay_base::Instant;
use meshpay_protocol::ledger::{AccountView, Action, KnownListings, SealedAnswer, Signed};
use meshpay_protocol::{Engine, NodeKey};

use super::directory::Directory;
use super::gateway::STORAGE_TIME;
use super::wire::{ForwardRequest, QuotaProof, SyncId, UplinkMessage};
use super::{Outgoing, UplinkContext};
use crate::api::Rejection;
use crate::ledger_sync::LedgerSync;
use crate::town::Enrollment;

/// The first and the longest timeout of a request while a gateway has a connection.
const MIN_ONLINE_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_ONLINE_TIMEOUT: Duration = Duration::from_secs(60);
/// The same while none has. A gateway sends the answer when it has one, so the repeats only cover its loss.
const MIN_OFFLINE_TIMEOUT: Duration = Duration::from_secs(15);
const MAX_OFFLINE_TIMEOUT: Duration = Duration::from_secs(1800);
/// The longest time for which the fragments of a transfer postpone a repeat.
const MAX_TRANSFER_TIME: Duration = Duration::from_secs(600);
/// The first queries follow each other quickly, since a client may wait. The interval then doubles.
const QUICK_QUERY_COUNT: u32 = 3;
const QUICK_QUERY_INTERVAL: Duration = Duration::from_secs(1);
const MIN_QUERY_INTERVAL: Duration = Duration::from_secs(15);
/// The longest interval while a proposal or a close waits for the ledger, and otherwise.
const MAX_URGENT_QUERY_INTERVAL: Duration = Duration::from_secs(600);
const MAX_QUERY_INTERVAL: Duration = Duration::from_secs(24 * 3600);

/// What the [`Requester`] asks of its owner.
#[expect(clippy::large_enum_variant, reason = "no action is stored")]
pub(super) enum RequesterAction {
    /// Ask the nearby nodes for gateways.
    Query,
    /// Call [`Requester::mark_durable`] once everything that the engine knows now is durable.
    AwaitCommit(SyncId),
    Send(Outgoing),
}

#[derive(Debug)]
struct OutstandingRequest {
    message: ForwardRequest,
    listings: KnownListings,
    signed_at: Instant,
    /// The next transmission. Absent until the state that the request may reveal is durable.
    transmit_at: Option<Instant>,
    /// The receiver and the time of the last transmission.
    last_transmission: Option<(NodeKey, Instant)>,
    /// The transmissions since the start of a window or a client's request.
    backoff_count: u32,
    /// Whether the last transmission had no effect but that a gateway stored the request.
    is_stored: bool,
}

impl OutstandingRequest {
    fn compute_timeout(&self, is_online: bool) -> Duration {
        let (min_timeout, max_timeout) = if is_online {
            (MIN_ONLINE_TIMEOUT, MAX_ONLINE_TIMEOUT)
        } else {
            (MIN_OFFLINE_TIMEOUT, MAX_OFFLINE_TIMEOUT)
        };
        min_timeout
            .saturating_mul(1 << self.backoff_count.saturating_sub(1).min(10))
            .min(max_timeout)
    }
}

#[derive(Debug)]
pub(super) struct Requester {
    outstanding: Option<OutstandingRequest>,
    last_id: SyncId,
    /// The queries since a client's request, or since a gateway was known.
    query_count: u32,
    next_query_at: Instant,
}

impl Requester {
    /// `first_id` must be random, so that a gateway takes no request for a repeat from an earlier boot.
    pub fn new(now: Instant, first_id: SyncId) -> Self {
        Self { outstanding: None, last_id: first_id, query_count: 0, next_query_at: now }
    }

    /// Restarts the backoff, since a client has asked or a window has begun. `delay` spreads a town's repeats.
    pub fn expedite_request(&mut self, now: Instant, delay: Duration) {
        (self.query_count, self.next_query_at) = (0, now);
        if let Some(request) = &mut self.outstanding {
            request.backoff_count = 0;
            let unanswered = request.last_transmission.filter(|_| !request.is_stored);
            let earliest_at = unanswered.map_or(now, |(_, sent_at)| sent_at + MIN_ONLINE_TIMEOUT);
            request.transmit_at =
                request.transmit_at.map(|at| at.min(earliest_at.max(now + delay)));
        }
    }

    pub fn mark_durable(&mut self, now: Instant, id: SyncId) {
        if let Some(request) = self.find_request(id) {
            request.transmit_at = Some(now);
        }
    }

    pub fn get_next_deadline(&self, sync: &LedgerSync, directory: &Directory) -> Option<Instant> {
        match &self.outstanding {
            Some(request) if sync.has_forwarded_sync() => request.transmit_at,
            _ if directory.iter_gateways().next().is_some() => sync.get_forwarding_time(),
            _ => Some(sync.get_forwarding_time()?.max(self.next_query_at)),
        }
    }

    /// Returns the actions that are due.
    pub fn poll_actions(
        &mut self,
        UplinkContext { engine, sync, peers }: UplinkContext,
        enrollment: &mut Enrollment,
        directory: &mut Directory,
    ) -> Vec<RequesterAction> {
        let now = peers.now;
        self.outstanding.take_if(|_| !sync.has_forwarded_sync());
        if self.get_next_deadline(sync, directory).is_none_or(|at| now < at) {
            return Vec::new();
        }
        directory.remove_expired(now);
        let gateway = directory.select_gateway(now);
        let is_obsolete = |request: &mut OutstandingRequest| {
            gateway.is_none() || now - request.signed_at >= STORAGE_TIME
        };
        if self.outstanding.take_if(is_obsolete).is_some() {
            sync.abandon_forwarded_sync(now, false);
            return Vec::new();
        }
        let Some(gateway) = gateway else {
            return self.poll_query(
                now,
                engine.is_awaiting_ledger() || sync.iter_queued_requests().next().is_some(),
            );
        };
        let Some(request) = &mut self.outstanding else {
            return Vec::from_iter(self.start_request(now, engine, enrollment, sync));
        };
        let (receiver, locator) = (gateway.get_key(), gateway.get_locator());
        // A phone hears no announcement, so only a query tells it of a better gateway.
        let needs_query = request.last_transmission.is_some() || !gateway.is_online(now);
        directory.record_request(now, receiver);
        request.last_transmission = Some((receiver, now));
        request.backoff_count += 1;
        request.is_stored = false;
        request.transmit_at =
            Some(now + request.compute_timeout(directory.has_online_gateway(now)));
        let message = ForwardRequest { locator: peers.get_locator(), ..request.message.clone() };
        let message = UplinkMessage::Request(Box::new(message));
        let send = RequesterAction::Send(Outgoing { receiver, locator, message });
        [send].into_iter().chain(needs_query.then_some(RequesterAction::Query)).collect()
    }

    fn poll_query(&mut self, now: Instant, is_urgent: bool) -> Vec<RequesterAction> {
        self.query_count += 1;
        let max_interval = if is_urgent { MAX_URGENT_QUERY_INTERVAL } else { MAX_QUERY_INTERVAL };
        let interval = match self.query_count.checked_sub(QUICK_QUERY_COUNT) {
            None => QUICK_QUERY_INTERVAL,
            Some(count) => MIN_QUERY_INTERVAL.saturating_mul(1 << count.min(16)).min(max_interval),
        };
        self.next_query_at = now + interval;
        vec![RequesterAction::Query]
    }

    fn start_request(
        &mut self,
        now: Instant,
        engine: &mut Engine,
        enrollment: &mut Enrollment,
        sync: &mut LedgerSync,
    ) -> Option<RequesterAction> {
        let signed = sync.start_forwarded_sync(engine, enrollment, now);
        let Some((request, listings)) = engine.seal_request(&signed) else {
            // Half of all mistyped keys are no curve points.
            sync.report_unconfirmed_key(engine);
            sync.abandon_forwarded_sync(now, true);
            return None;
        };
        self.last_id = self.last_id.wrapping_add(1);
        self.query_count = 0;
        let message = ForwardRequest {
            id: self.last_id,
            proof: QuotaProof::find_own(engine),
            locator: None,
            has_action: signed
                .body
                .actions
                .iter()
                .any(|it| !matches!(it, Action::ReportReadiness(_)))
                || !signed.body.statements.is_empty(),
            request,
        };
        self.outstanding = Some(OutstandingRequest {
            message,
            listings,
            signed_at: now,
            transmit_at: None,
            last_transmission: None,
            backoff_count: 0,
            is_stored: false,
        });
        Some(RequesterAction::AwaitCommit(self.last_id))
    }

    /// Handles the reply of `gateway` that it keeps the request `id` for its next window.
    pub fn handle_stored(
        &mut self,
        now: Instant,
        sync: &mut LedgerSync,
        directory: &mut Directory,
        gateway: NodeKey,
        id: SyncId,
        expects_window: bool,
    ) -> Result<(), Rejection> {
        let request = self.find_transmitted(gateway, id)?;
        directory.record_offline(now, gateway, expects_window);
        if !expects_window {
            request.transmit_at = Some(now);
            return Ok(());
        }
        let has_other_gateway = directory.has_online_gateway(now);
        if !has_other_gateway {
            request.is_stored = true;
            request.transmit_at = Some(now + request.compute_timeout(false));
            sync.mark_forwarded_sync_stored();
        }
        // No answer exists that a newer request would void.
        if !has_other_gateway && sync.has_newer_work() {
            self.outstanding = None;
            sync.abandon_forwarded_sync(now, false);
        }
        Ok(())
    }

    /// Handles the reply of `gateway` that the request `id` cannot be answered.
    pub fn handle_rejected(
        &mut self,
        now: Instant,
        sync: &mut LedgerSync,
        gateway: NodeKey,
        id: SyncId,
    ) -> Result<(), Rejection> {
        self.find_transmitted(gateway, id)?;
        self.outstanding = None;
        sync.abandon_forwarded_sync(now, true);
        Ok(())
    }

    /// Postpones the repeat of the request, since `gateway` has advanced a transfer.
    pub fn record_progress(&mut self, now: Instant, gateway: NodeKey) {
        if let Some(request) = &mut self.outstanding
            && let Some((receiver, sent_at)) = request.last_transmission
            && receiver == gateway
        {
            let postponed_at =
                (now + request.compute_timeout(true)).min(sent_at + MAX_TRANSFER_TIME);
            request.transmit_at = request.transmit_at.max(Some(postponed_at));
        }
    }

    /// Decrypts `answer` to the request `id`. Any gateway that has had the request may send it.
    pub fn open_answer(
        &mut self,
        engine: &Engine,
        id: SyncId,
        answer: &SealedAnswer,
    ) -> Result<Signed<AccountView>, Rejection> {
        let request = self.find_request(id).ok_or(Rejection::Unsolicited)?;
        engine.open_answer(answer, &request.listings).ok_or(Rejection::Undecryptable)
    }

    fn find_request(&mut self, id: SyncId) -> Option<&mut OutstandingRequest> {
        self.outstanding.as_mut().filter(|request| request.message.id == id)
    }

    /// Returns the request `id`, if it was last sent to `gateway` and has had no reply since.
    fn find_transmitted(
        &mut self,
        gateway: NodeKey,
        id: SyncId,
    ) -> Result<&mut OutstandingRequest, Rejection> {
        let is_awaited = |request: &&mut OutstandingRequest| {
            !request.is_stored && request.last_transmission.is_some_and(|it| it.0 == gateway)
        };
        self.find_request(id).filter(is_awaited).ok_or(Rejection::Unsolicited)
    }
}
