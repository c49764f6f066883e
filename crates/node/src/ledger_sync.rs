//! When the node syncs with the ledger, over its own connection and through a gateway.
//!
//! At most one sync of each kind runs. Both have every undecided request, and the first answer ends the other (U3).

mod record;
mod rejections;
mod requests;

use std::time::Duration;

use meshpay_base::{Instant, NodeKind};
use meshpay_protocol::ledger::{AccountView, Action, Epoch, Signed, SyncRequest};
use meshpay_protocol::{
    Context, Engine, NodeKey, Store, StoreError, SyncMode, SyncTicket, ViewError,
};

pub(crate) use self::requests::LedgerRequest;
use self::requests::{IncludedRequests, RequestOutcome, RequestQueue};
use crate::NodeConfig;
use crate::api::ApiError;
use crate::api::io::{RequestId, SyncError};
use crate::town::Enrollment;

/// The least time between two syncs that no client asked for, directly and through a gateway.
const MIN_INTERVAL: Duration = Duration::from_millis(250);
const MIN_FORWARDING_INTERVAL: Duration = Duration::from_millis(500);
/// A node that waits for an update syncs again after this fraction of its wait so far, but not before
/// [`MIN_POLL_INTERVAL`] or after its configured interval.
const POLL_DIVISOR: u32 = 4;
const MIN_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The same through a gateway, where a peer's hint usually comes first.
const FORWARDING_POLL_INTERVALS: [Duration; 2] =
    [Duration::from_secs(5), Duration::from_secs(3600)];
/// The first and the longest wait after the ledger did not answer. A kiosk must notice a window of some minutes.
const MIN_RETRY_INTERVAL: Duration = Duration::from_secs(15);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(600);
const MAX_KIOSK_RETRY_INTERVAL: Duration = Duration::from_secs(60);
/// The age up to which a request that has not reached the ledger is sent again instead of a new one.
const MAX_RESEND_AGE: Duration = Duration::from_secs(3600);
/// How long a sync through a gateway waits for a direct one that has just started.
const DIRECT_HEAD_START: Duration = Duration::from_secs(1);
/// The least age of its last view at which a kiosk syncs at the start of a gateway's window, and later in it.
const MIN_WINDOW_REFRESH_AGE: Duration = Duration::from_secs(15);
const REFRESH_AGE: Duration = Duration::from_secs(900);
/// The age of its last view at which an idle node looks for a gateway, well within the dispute window (L2).
const MAX_VIEW_AGE: Duration = Duration::from_secs(14 * 24 * 3600);

/// What a sync has achieved.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SyncResult {
    Applied,
    /// The node's ledger has answered, but the view is superseded, or the ledger must recover first.
    Unapplied,
    Unanswered,
}

#[derive(Debug)]
struct RunningSync {
    ticket: SyncTicket,
    started_at: Instant,
    /// The request of a direct sync, unless the ledger would reject its second delivery.
    resendable_request: Option<Box<Signed<SyncRequest>>>,
    /// Whether the request was signed for an earlier attempt.
    is_resent: bool,
    requests: IncludedRequests,
    sequence: Option<u64>,
    /// The recovery for which the sync has a report.
    reported_epoch: Option<Epoch>,
    /// The value of [`LedgerSync::demand_count`] at the start.
    demand_count: u64,
}

#[derive(Debug)]
pub(crate) struct LedgerSync {
    own_key: NodeKey,
    /// The time between two direct syncs while the ledger answers.
    interval: Duration,
    max_retry_interval: Duration,
    /// Whether the last direct sync has reached the ledger. Absent before the first has ended.
    is_online: Option<bool>,
    /// Whether the node had a key to seal its syncs for when a direct sync last failed. Only then does it use a gateway (U1).
    has_ledger_key: bool,
    direct: Option<RunningSync>,
    /// The last direct sync, if it has not reached the ledger and no view has arrived since.
    undelivered: Option<RunningSync>,
    next_at: Instant,
    earliest_at: Instant,
    failure_count: u32,
    forwarded: Option<RunningSync>,
    /// When the next sync through a gateway is due, if the node is offline by then.
    forward_at: Option<Instant>,
    earliest_forward_at: Instant,
    forwarding_failure_count: u32,
    /// Whether a client has asked since [`take_expedite_request`](Self::take_expedite_request).
    needs_expedite: bool,
    /// When a client, the engine or a peer last asked for a sync, and how often they have.
    requested_at: Instant,
    demand_count: u64,
    /// When the request of the last applied view was signed.
    viewed_at: Option<Instant>,
    /// Of the last signed sync.
    last_sequence: Option<u64>,
    requests: RequestQueue,
    /// The node's own answers to the proposals of the last view. The ledger ignores outdated ones.
    answers: Vec<Action>,
    /// Whether this boot's last view showed an account.
    has_account: Option<bool>,
    /// Why the ledger that answered or rejected last is not this wallet's.
    pub mismatch: Option<String>,
}

impl LedgerSync {
    /// Starts with the requests that an earlier boot has stored.
    pub fn load(
        now: Instant,
        own_key: NodeKey,
        config: &NodeConfig,
        engine: &Engine,
        store: &dyn Store,
    ) -> Result<Self, StoreError> {
        let record = engine.get_forwarded_requests(store)?.unwrap_or_default();
        let requests = RequestQueue::restore(engine, record, own_key);
        let is_kiosk = config.kind == NodeKind::Kiosk;
        Ok(Self {
            own_key,
            interval: Duration::from_secs(config.ledger_interval_s),
            max_retry_interval: if is_kiosk {
                MAX_KIOSK_RETRY_INTERVAL
            } else {
                MAX_RETRY_INTERVAL
            },
            is_online: None,
            has_ledger_key: false,
            direct: None,
            undelivered: None,
            next_at: now,
            earliest_at: now,
            failure_count: 0,
            forwarded: None,
            forward_at: (!requests.is_empty()).then_some(now),
            earliest_forward_at: now,
            forwarding_failure_count: 0,
            needs_expedite: false,
            requested_at: now,
            demand_count: 0,
            viewed_at: None,
            last_sequence: None,
            requests,
            answers: Vec::new(),
            has_account: None,
            mismatch: None,
        })
    }

    /// Stores the queued requests. Call it before a sealed request or a reply waits for a commit.
    pub fn store_requests(&mut self, engine: &mut Engine) {
        self.requests.store_requests(engine);
    }

    pub fn add_request(
        &mut self,
        engine: &Engine,
        now: Instant,
        id: RequestId,
        request: LedgerRequest,
    ) {
        self.queue_request(engine, now, Some(id), request);
    }

    /// Adds `request` to every sync until a view decides it. A request without a `client` never fails for lack of a ledger.
    pub fn queue_request(
        &mut self,
        engine: &Engine,
        now: Instant,
        client: Option<RequestId>,
        request: LedgerRequest,
    ) {
        self.requests.add_request(engine, client, request, engine.get_sync_sequence());
        (self.next_at, self.earliest_forward_at, self.needs_expedite) = (now, now, true);
        self.request_forwarded_sync(now);
    }

    /// Brings the next sync forward.
    pub fn request_sync(&mut self, now: Instant) {
        self.next_at = self.next_at.min(now.max(self.earliest_at));
        self.request_forwarded_sync(now);
    }

    /// As [`request_sync`](Self::request_sync), without a further direct attempt.
    pub fn request_forwarded_sync(&mut self, now: Instant) {
        self.requested_at = now;
        self.demand_count += 1;
        self.schedule_forwarding(now);
    }

    /// Makes a kiosk sync at `at` if its view is old by then. At the start of a window, `window_age` counts as old.
    pub fn schedule_refresh(&mut self, at: Instant, window_age: Option<Duration>) {
        let max_age = window_age.map_or(REFRESH_AGE, |age| age.max(MIN_WINDOW_REFRESH_AGE));
        if self.viewed_at.is_none_or(|viewed_at| at - viewed_at >= max_age) {
            self.schedule_forwarding(at);
        }
    }

    /// Makes an offline gateway try its connection soon, since other nodes wait for it.
    pub fn expedite_retry(&mut self, now: Instant) {
        if self.is_offline() {
            self.next_at = self.next_at.min(now + MIN_RETRY_INTERVAL);
        }
    }

    /// Takes the node to be offline until a direct sync, which starts now, shows otherwise.
    pub fn handle_lost_connection(&mut self, now: Instant) {
        if self.is_online.replace(false) == Some(true) {
            self.next_at = self.next_at.min(now.max(self.earliest_at));
        }
    }

    pub fn is_online(&self) -> bool {
        self.is_online == Some(true)
    }

    pub fn is_offline(&self) -> bool {
        self.is_online == Some(false)
    }

    pub fn set_has_gateway(&mut self, has_gateway: bool) {
        self.requests.has_gateway = has_gateway;
    }

    /// Whether a client waits for a sync.
    pub fn has_client(&self) -> bool {
        self.requests.has_client()
    }

    /// Returns whether a request was added since the last call.
    pub fn take_expedite_request(&mut self) -> bool {
        std::mem::take(&mut self.needs_expedite)
    }

    /// Iterates over the other parties of the undecided requests.
    pub fn iter_request_peers(&self) -> impl Iterator<Item = NodeKey> {
        let parties = self
            .requests
            .iter_requests()
            .filter_map(|it| it.get_opening())
            .flat_map(|it| it.parties);
        parties.map(|party| party.key).filter(|key| *key != self.own_key)
    }

    /// Iterates over the undecided requests that no client waits for.
    pub fn iter_queued_requests(&self) -> impl Iterator<Item = &LedgerRequest> {
        self.requests.iter_queued()
    }

    /// Iterates over the undecided requests, also those for which a client waits.
    pub fn iter_requests(&self) -> impl Iterator<Item = &LedgerRequest> {
        self.requests.iter_requests()
    }

    /// Returns why the ledger has rejected queued requests, unless a later one about the same peer has succeeded.
    pub fn format_queued_rejections(&self) -> Option<String> {
        self.requests.rejections.format_rejections()
    }

    /// Returns when a direct sync is due, or the wait of a client ends.
    pub fn get_next_deadline(&self) -> Option<Instant> {
        let client_deadline =
            self.requests.get_next_deadline(self.direct.as_ref().map(|it| &it.requests));
        client_deadline.into_iter().chain(self.direct.is_none().then_some(self.next_at)).min()
    }

    /// Returns the outcomes that the clients have not been told.
    pub fn take_outcomes(&mut self, now: Instant) -> Vec<RequestOutcome> {
        self.requests.take_outcomes(now, self.direct.as_ref().map(|it| &it.requests))
    }

    /// Returns the request for the driver, if a direct sync is due.
    pub fn start_due_sync(
        &mut self,
        engine: &mut Engine,
        enrollment: &mut Enrollment,
        now: Instant,
    ) -> Option<Box<Signed<SyncRequest>>> {
        if self.direct.is_some() || now < self.next_at {
            return None;
        }
        let (request, running) = self.take_resendable_sync(now).unwrap_or_else(|| {
            let (request, running) = self.sign_sync(engine, enrollment, now);
            let is_resendable = !request.body.actions.iter().any(Action::changes_proposal);
            let resendable_request = is_resendable.then(|| Box::new(request.clone()));
            (Box::new(request), RunningSync { resendable_request, ..running })
        });
        self.direct = Some(running);
        self.earliest_at = now + MIN_INTERVAL;
        self.next_at = now + MAX_RETRY_INTERVAL;
        Some(request)
    }

    /// Returns the undelivered sync for another attempt, unless it is old or a sync was requested after it.
    ///
    /// A retry in an outage thus builds and signs nothing. The ticket keeps its age, so the engine treats the answer
    /// like that to a request that a gateway has held (U4).
    fn take_resendable_sync(
        &mut self,
        now: Instant,
    ) -> Option<(Box<Signed<SyncRequest>>, RunningSync)> {
        let sync = self.undelivered.take().filter(|sync| {
            sync.demand_count == self.demand_count && sync.ticket.get_age(now) < MAX_RESEND_AGE
        })?;
        let request = sync.resendable_request.clone()?;
        Some((request, RunningSync { started_at: now, is_resent: true, ..sync }))
    }

    /// Applies the driver's `answer`. If the node `has_link`, the requests of a failed sync wait for a gateway.
    pub fn finish_direct_sync(
        &mut self,
        engine: &mut Engine,
        enrollment: &mut Enrollment,
        context: Context<'_>,
        answer: Result<Box<Signed<AccountView>>, SyncError>,
        has_link: bool,
    ) -> Result<SyncResult, StoreError> {
        let Some(sync) = self.direct.take() else { return Ok(SyncResult::Unanswered) };
        let now = context.now.monotonic;
        self.is_online = Some(answer.is_ok());
        let is_undelivered =
            matches!(answer, Err(SyncError::NotApplied(_) | SyncError::NotConfigured));
        let (result, error) = match answer {
            Ok(signed) => self.apply_view(engine, enrollment, context, &sync, &signed)?,
            Err(error) => (SyncResult::Unanswered, Some(error.into())),
        };
        self.is_online = Some(result != SyncResult::Unanswered);
        let Some(mut error) = error else {
            self.failure_count = 0;
            // A superseded view has decided nothing, and a resent request may lack the latest filings.
            let is_complete = result == SyncResult::Applied && !sync.is_resent;
            let interval = if is_complete { self.interval } else { MIN_INTERVAL };
            self.next_at = self.next_at.min(now + interval);
            return Ok(result);
        };
        engine.handle_sync_failure();
        self.has_ledger_key = engine.find_gateway_ledger_key().is_some();
        let is_pinned = engine.get_ledger_key().is_some();
        let may_forward = self.is_offline() && has_link && is_pinned;
        if let ApiError::LedgerUnreachable(cause) = &mut error
            && self.is_offline()
            && has_link
            && !is_pinned
        {
            cause.push_str("; to use a gateway, set `ledger_key` in config.toml");
        }
        self.requests.handle_failure(now, &sync.requests, &error, may_forward);
        self.next_at = self
            .next_at
            .min(now + compute_backoff(self.failure_count).min(self.max_retry_interval));
        self.failure_count += 1;
        self.undelivered = is_undelivered.then_some(sync);
        let is_stale = engine.iter_channels().next().is_some()
            && engine.estimate_view_age(context.now) >= MAX_VIEW_AGE;
        if self.forward_at.is_none()
            && self.forwarded.is_none()
            && (is_stale || engine.is_awaiting_ledger())
        {
            self.schedule_forwarding(now);
        }
        Ok(result)
    }

    /// Returns when the next sync through a gateway is due.
    pub fn get_forwarding_time(&self) -> Option<Instant> {
        let at = self
            .forward_at
            .filter(|_| self.is_offline() && self.has_ledger_key)?
            .max(self.earliest_forward_at);
        Some(
            self.direct.as_ref().map_or(at, |direct| at.max(direct.started_at + DIRECT_HEAD_START)),
        )
    }

    pub fn has_forwarded_sync(&self) -> bool {
        self.forwarded.is_some()
    }

    /// Whether a sync that is signed now may do more than the forwarded one.
    pub fn has_newer_work(&self) -> bool {
        self.forwarded.as_ref().is_some_and(|sync| sync.demand_count != self.demand_count)
    }

    /// Returns the request for a gateway.
    pub fn start_forwarded_sync(
        &mut self,
        engine: &mut Engine,
        enrollment: &mut Enrollment,
        now: Instant,
    ) -> Signed<SyncRequest> {
        // Only the view of a pinned ledger decides a client's request (S9f).
        let (request, running) = if engine.get_ledger_key().is_some() {
            self.requests.mark_forwarded(now);
            self.sign_sync(engine, enrollment, now)
        } else {
            self.sign_actions(engine, now, Vec::new(), IncludedRequests::new(), SyncMode::CloseOnly)
        };
        (self.forwarded, self.forward_at) = (Some(running), None);
        self.earliest_forward_at = now + MIN_FORWARDING_INTERVAL;
        request
    }

    /// Notes that a gateway keeps the forwarded sync for a later window.
    pub fn mark_forwarded_sync_stored(&mut self) {
        self.forwarded.iter().for_each(|sync| self.requests.mark_stored(&sync.requests));
    }

    /// Gives up the answer to the forwarded sync, and schedules another: after a backoff if it `has_failed`.
    pub fn abandon_forwarded_sync(&mut self, now: Instant, has_failed: bool) {
        self.forwarded = None;
        if has_failed {
            // The first failure may only mean that two gateways have delivered the request.
            let backoff = self.forwarding_failure_count.checked_sub(1).map(compute_backoff);
            self.earliest_forward_at =
                self.earliest_forward_at.max(now + backoff.unwrap_or_default());
            self.forwarding_failure_count += 1;
        }
        self.schedule_forwarding(now);
    }

    /// Notes that a sync could not be sealed for the pinned key, or was rejected by a gateway that this key has not
    /// certified. The key is probably mistyped, unless it has signed something for this wallet.
    pub fn report_unconfirmed_key(&mut self, engine: &Engine) {
        let is_confirmed = self.viewed_at.is_some()
            || engine.get_certification().1.is_some()
            || engine.iter_channels().next().is_some();
        if let Some(key) = engine.get_ledger_key().filter(|_| !is_confirmed) {
            self.mismatch = Some(format!(
                "no request reaches the ledger through a gateway, so the ledger key {key} may be mistyped. \
                 Compare it with the `Ledger key` of a kiosk. To correct it, set `ledger_key` in config.toml \
                 and restart the node"
            ));
        }
    }

    /// Applies the `view` that a gateway has delivered. The forwarded sync goes on waiting if it is invalid.
    pub fn finish_forwarded_sync(
        &mut self,
        engine: &mut Engine,
        enrollment: &mut Enrollment,
        context: Context<'_>,
        view: &Signed<AccountView>,
    ) -> Result<SyncResult, StoreError> {
        let Some(mut sync) = self.forwarded.take() else { return Ok(SyncResult::Unanswered) };
        sync.ticket.is_forwarded = true;
        let (result, _) = self.apply_view(engine, enrollment, context, &sync, view)?;
        match result {
            SyncResult::Applied => self.forwarding_failure_count = 0,
            SyncResult::Unapplied => self.abandon_forwarded_sync(context.now.monotonic, true),
            SyncResult::Unanswered => self.forwarded = Some(sync),
        }
        Ok(result)
    }

    /// Makes a sync through a gateway due at `at`, unless one is due earlier.
    pub fn schedule_forwarding(&mut self, at: Instant) {
        self.forward_at = Some(self.forward_at.map_or(at, |old| old.min(at)));
    }

    fn schedule_forwarded_poll(&mut self, now: Instant) {
        let interval = (now - self.requested_at) / POLL_DIVISOR;
        let [min_interval, max_interval] = FORWARDING_POLL_INTERVALS;
        self.schedule_forwarding(now + interval.clamp(min_interval, max_interval));
    }

    fn sign_sync(
        &mut self,
        engine: &mut Engine,
        enrollment: &mut Enrollment,
        now: Instant,
    ) -> (Signed<SyncRequest>, RunningSync) {
        let has_account = self.has_account.unwrap_or_else(|| {
            engine.get_certification().1.is_some() || engine.iter_channels().next().is_some()
        });
        let (mut actions, requests) =
            self.requests.build_actions(engine, self.own_key, has_account);
        actions.extend(self.answers.iter().cloned());
        enrollment.extend_actions(engine, &mut actions);
        let is_restored = self.requests.has_restored_request();
        let mode = if is_restored { SyncMode::Restored } else { SyncMode::Normal };
        let (request, running) = self.sign_actions(engine, now, actions, requests, mode);
        self.requests.mark_omitted(&running.requests, engine.get_sync_sequence());
        (request, running)
    }

    fn sign_actions(
        &mut self,
        engine: &mut Engine,
        now: Instant,
        actions: Vec<Action>,
        requests: IncludedRequests,
        mode: SyncMode,
    ) -> (Signed<SyncRequest>, RunningSync) {
        let (request, ticket) = engine.prepare_sync(now, actions, mode);
        self.last_sequence = self.last_sequence.max(request.body.sequence);
        let running = RunningSync {
            ticket,
            started_at: now,
            resendable_request: None,
            is_resent: false,
            requests,
            sequence: request.body.sequence,
            reported_epoch: request.body.report.map(|report| report.epoch),
            demand_count: self.demand_count,
        };
        (request, running)
    }

    /// Gives the answer to `sync` to the engine. Returns the result, and the error for the clients if it has one.
    fn apply_view(
        &mut self,
        engine: &mut Engine,
        enrollment: &mut Enrollment,
        context: Context<'_>,
        sync: &RunningSync,
        signed: &Signed<AccountView>,
    ) -> Result<(SyncResult, Option<ApiError>), StoreError> {
        self.undelivered = None;
        let error = match engine.handle_account_view(context, &sync.ticket, signed) {
            // The signer is only the certifier of the node's channels (S9f).
            Ok(()) if sync.ticket.is_forwarded && engine.get_ledger_key().is_none() => {
                if engine.is_awaiting_ledger() {
                    self.schedule_forwarded_poll(context.now.monotonic);
                }
                return Ok((SyncResult::Applied, None));
            }
            Ok(()) => {
                self.mismatch =
                    (engine.is_restored() && signed.body.balance.is_none()).then(|| {
                        format!("ledger {} has no account for this restored wallet", signed.signer)
                    });
                self.follow_view(engine, context.now.monotonic, sync, &signed.body);
                if enrollment.handle_view(engine, &signed.body) {
                    self.request_sync(context.now.monotonic);
                }
                return Ok((SyncResult::Applied, None));
            }
            Err(error) => error,
        };
        let cause = error.to_string();
        Ok(match error {
            ViewError::Store(error) => return Err(error),
            ViewError::Superseded => (SyncResult::Unapplied, None),
            ViewError::Invalid => {
                (SyncResult::Unanswered, Some(ApiError::LedgerUnconfirmed(cause)))
            }
            ViewError::OtherLedger { .. } => (
                SyncResult::Unanswered,
                Some(ApiError::OtherLedger(self.mismatch.insert(cause).clone())),
            ),
            ViewError::OldDatabase(_) => (
                SyncResult::Unapplied,
                Some(ApiError::OtherLedger(self.mismatch.insert(cause).clone())),
            ),
            ViewError::Recovering => {
                self.mismatch = None;
                (SyncResult::Unapplied, Some(ApiError::LedgerUnreachable(cause)))
            }
        })
    }

    /// Decides the requests of `sync` by its applied `view`, and schedules the next syncs.
    fn follow_view(
        &mut self,
        engine: &mut Engine,
        now: Instant,
        sync: &RunningSync,
        view: &AccountView,
    ) {
        self.has_account = Some(view.balance.is_some());
        (self.viewed_at, self.forwarded, self.forward_at) = (Some(sync.started_at), None, None);
        // The ledger changes no proposal before the wallet's report (X7), or after a later sync. The next has both.
        let lacks_report = view.epoch.is_some_and(|epoch| sync.reported_epoch != Some(epoch));
        let is_overtaken =
            sync.sequence < Some(view.sequence) && Some(view.sequence) <= self.last_sequence;
        // A gateway or the direct connection can deliver a later sync with the same actions until the ledger has seen that sequence (U5).
        let has_held_successor =
            Some(view.sequence) < self.last_sequence && sync.sequence < self.last_sequence;
        // The ledger may have rejected this boot's requests only for the old sequence (U5a).
        let has_old_sequence = sync.ticket.mode == SyncMode::Restored;
        let is_repeatable = lacks_report || is_overtaken || has_held_successor || has_old_sequence;
        self.requests.handle_view(&sync.requests, view, is_repeatable);
        if self.requests.needs_higher_sequence(engine.get_sync_sequence()) {
            engine.raise_sync_sequence();
        }
        if !view.rejections.is_empty() && !has_old_sequence {
            // Repeating a rejected action at once would only be rejected again.
            self.earliest_at = now + MIN_RETRY_INTERVAL;
            self.earliest_forward_at = self.earliest_at;
        }
        let sent = std::mem::replace(&mut self.answers, engine.answer_proposals());
        if has_held_successor
            || !self.requests.is_empty()
            || self.answers.iter().any(|answer| !sent.contains(answer))
        {
            (self.next_at, self.earliest_forward_at) = (now, now);
            self.schedule_forwarding(now);
        } else if sync.demand_count != self.demand_count {
            self.schedule_forwarding(now);
        } else if view.rejections.is_empty() && engine.is_awaiting_ledger() {
            self.schedule_forwarded_poll(now);
            if !self.is_offline() {
                let interval = (now - self.requested_at) / POLL_DIVISOR;
                self.next_at = self.next_at.min(now + interval.max(MIN_POLL_INTERVAL));
            }
        }
    }
}

/// Returns the wait after a failure that follows `failure_count` others.
fn compute_backoff(failure_count: u32) -> Duration {
    MIN_RETRY_INTERVAL.saturating_mul(1 << failure_count.min(8)).min(MAX_RETRY_INTERVAL)
}
