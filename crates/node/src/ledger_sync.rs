//! When the node syncs with the ledger, and which client requests each sync answers.

use std::time::Duration;

use meshpay_base::Instant;
use meshpay_protocol::ledger::{
    AccountView, Action, Epoch, ProposalRefusal, Rejection, Signed, SyncNonce, SyncRequest,
};
use meshpay_protocol::state::Opening;
use meshpay_protocol::{Amount, Context, Engine, NodeKey, ProposalView, StoreError, ViewError};

use crate::api::ApiError;
use crate::api::io::{RequestId, SyncError};
use crate::town::Enrollment;

/// The least time between two syncs that no client asked for.
const MIN_INTERVAL: Duration = Duration::from_millis(250);
/// A node that waits for an update syncs again after this fraction of its wait so far, but not before
/// [`MIN_POLL_INTERVAL`] or after its configured interval.
const POLL_DIVISOR: u32 = 4;
const MIN_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The first and the longest wait after the ledger did not answer.
const MIN_RETRY_INTERVAL: Duration = Duration::from_secs(15);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(600);

/// What a client wants of a sync.
#[derive(Debug)]
pub(crate) enum LedgerRequest {
    Synchronize,
    Open(Opening),
    /// Agrees to an incoming proposal.
    Accept(Opening),
    /// Withdraws an outgoing proposal, or declines an incoming one.
    Cancel(Box<ProposalView>),
}

/// A request that the ledger has carried out, or why it has not.
type RequestOutcome = (RequestId, Result<LedgerRequest, ApiError>);

/// A request in a running sync, with the index of its action if it has one.
type RunningRequest = (RequestId, LedgerRequest, Option<u32>);

#[derive(Debug)]
pub(crate) struct LedgerSync {
    own_key: NodeKey,
    /// The time between two syncs while the ledger answers.
    interval: Duration,
    next_at: Instant,
    earliest_at: Instant,
    /// When a client or the engine last asked for a sync.
    requested_at: Instant,
    failure_count: u32,
    waiting: Vec<(RequestId, LedgerRequest)>,
    /// The node's own answers to the proposals of the last view. The ledger ignores outdated ones.
    answers: Vec<Action>,
    /// The indices of the channel peers' actions in the last sync.
    forwarded_indices: Vec<u32>,
    /// The recovery for which the last sync had a report.
    reported_epoch: Option<Epoch>,
    running: Option<(SyncNonce, Vec<RunningRequest>)>,
    /// Whether this boot's last view showed an account.
    has_account: Option<bool>,
    /// Why the ledger that answered last is not this wallet's.
    pub mismatch: Option<String>,
}

impl LedgerSync {
    pub fn new(now: Instant, own_key: NodeKey, interval: Duration) -> Self {
        Self {
            own_key,
            interval,
            next_at: now,
            earliest_at: now,
            requested_at: now,
            failure_count: 0,
            waiting: Vec::new(),
            answers: Vec::new(),
            forwarded_indices: Vec::new(),
            reported_epoch: None,
            running: None,
            has_account: None,
            mismatch: None,
        }
    }

    pub fn add_request(&mut self, now: Instant, id: RequestId, request: LedgerRequest) {
        self.waiting.push((id, request));
        (self.next_at, self.requested_at) = (now, now);
    }

    /// Brings the next sync forward.
    pub fn request_sync(&mut self, now: Instant) {
        self.next_at = self.next_at.min(now.max(self.earliest_at));
        self.requested_at = now;
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.running.is_none().then_some(self.next_at)
    }

    /// Returns the request for the ledger, if a sync is due.
    pub fn start_due_sync(
        &mut self,
        engine: &mut Engine,
        enrollment: &mut Enrollment,
        now: Instant,
    ) -> Option<Box<Signed<SyncRequest>>> {
        if self.get_next_deadline().is_none_or(|deadline| now < deadline) {
            return None;
        }
        let (mut requests, mut actions) = (Vec::new(), Vec::new());
        let has_account = self.has_account.unwrap_or_else(|| {
            engine.get_certification().1.is_some() || engine.iter_channels().next().is_some()
        });
        for (id, request) in std::mem::take(&mut self.waiting) {
            let is_sendable = has_account || !needs_account(&request, self.own_key);
            let action = make_action(engine, &request).filter(|_| is_sendable);
            let action_index = action.is_some().then_some(actions.len() as u32);
            actions.extend(action);
            requests.push((id, request, action_index));
        }
        actions.extend(self.answers.iter().cloned());
        enrollment.extend_actions(engine, &mut actions);
        let sync_request = engine.prepare_sync(actions);
        self.forwarded_indices = (0..)
            .zip(&sync_request.body.actions)
            .filter_map(|(index, action)| matches!(action, Action::Forward(_)).then_some(index))
            .collect();
        self.reported_epoch = sync_request.body.report.map(|report| report.epoch);
        self.running = Some((sync_request.body.nonce, requests));
        self.earliest_at = now + MIN_INTERVAL;
        self.next_at = now + MAX_RETRY_INTERVAL;
        Some(Box::new(sync_request))
    }

    /// Applies the ledger's `answer`. Returns the outcome of each client request of the sync.
    pub fn finish_sync(
        &mut self,
        engine: &mut Engine,
        enrollment: &mut Enrollment,
        context: Context<'_>,
        answer: Result<Box<Signed<AccountView>>, SyncError>,
    ) -> Result<Vec<RequestOutcome>, StoreError> {
        let Some((nonce, requests)) = self.running.take() else { return Ok(Vec::new()) };
        let view = match answer {
            Ok(signed) => self.apply_view(engine, context, nonce, *signed)?,
            Err(error) => Err(error.into()),
        };
        if view.is_err() {
            engine.handle_sync_failure(context);
        }
        self.schedule_sync(engine, context.now.monotonic, view.as_ref().ok());
        if view.as_ref().is_ok_and(|view| enrollment.handle_view(engine, view)) {
            self.request_sync(context.now.monotonic);
        }
        let mut outcomes = Vec::new();
        for (id, request, action_index) in requests {
            let is_unsent = action_index.is_none() && needs_account(&request, self.own_key);
            match &view {
                Ok(view) if is_unsent => match check_account(request, view) {
                    Ok(request) => self.add_request(context.now.monotonic, id, request),
                    Err(error) => outcomes.push((id, Err(error))),
                },
                // The ledger changes no proposal before the wallet's report (X7), which the next sync has.
                Ok(view)
                    if view.epoch.is_some_and(|epoch| self.reported_epoch != Some(epoch))
                        && find_rejection(view, action_index).is_some() =>
                {
                    self.add_request(context.now.monotonic, id, request);
                }
                _ => outcomes
                    .push((id, check_request(&request, action_index, &view).map(|()| request))),
            }
        }
        Ok(outcomes)
    }

    fn apply_view(
        &mut self,
        engine: &mut Engine,
        context: Context<'_>,
        nonce: SyncNonce,
        signed: Signed<AccountView>,
    ) -> Result<Result<AccountView, ApiError>, StoreError> {
        let result = engine.handle_account_view(context, nonce, &signed);
        Ok(match result {
            Ok(()) => {
                self.has_account = Some(signed.body.balance.is_some());
                self.mismatch = engine.is_restored().then(|| {
                    format!("ledger {} has no account for this restored wallet", signed.signer)
                });
                Ok(signed.body)
            }
            Err(ViewError::Store(error)) => return Err(error),
            Err(error @ (ViewError::OtherLedger { .. } | ViewError::OldDatabase(_))) => {
                Err(ApiError::OtherLedger(self.mismatch.insert(error.to_string()).clone()))
            }
            Err(error @ ViewError::Recovering) => {
                self.mismatch = None;
                Err(ApiError::LedgerUnreachable(error.to_string()))
            }
            Err(error) => Err(ApiError::LedgerUnconfirmed(error.to_string())),
        })
    }

    fn schedule_sync(&mut self, engine: &mut Engine, now: Instant, view: Option<&AccountView>) {
        let Some(view) = view else {
            let interval = MIN_RETRY_INTERVAL.saturating_mul(1 << self.failure_count.min(8));
            self.failure_count += 1;
            self.next_at = self.next_at.min(now + interval);
            return;
        };
        self.failure_count = 0;
        let mut interval = self.interval;
        let has_own_rejection =
            view.rejections.iter().any(|it| !self.forwarded_indices.contains(&it.action_index));
        if has_own_rejection {
            // Repeating a rejected action at once would only be rejected again.
            self.earliest_at = now + MIN_RETRY_INTERVAL;
        }
        let sent = std::mem::replace(&mut self.answers, engine.answer_proposals());
        if self.answers.iter().any(|answer| !sent.contains(answer)) {
            interval = Duration::ZERO;
        } else if !has_own_rejection && engine.is_awaiting_ledger() {
            let poll_interval = (now - self.requested_at) / POLL_DIVISOR;
            interval = interval.min(poll_interval.max(MIN_POLL_INTERVAL));
        }
        self.next_at = self.next_at.min(now + interval);
    }
}

/// Whether the ledger rejects `request` while `own_key` has no account. It stores no sequence for such a
/// key, so a replay could take effect after the funding. The node therefore first asks for its account.
fn needs_account(request: &LedgerRequest, own_key: NodeKey) -> bool {
    match request {
        LedgerRequest::Open(_) => true,
        LedgerRequest::Accept(opening) => {
            opening.parties.iter().any(|it| it.key == own_key && it.deposit > Amount::ZERO)
        }
        LedgerRequest::Synchronize | LedgerRequest::Cancel(_) => false,
    }
}

/// What the next sync sends for a `request` that has waited for `view`.
fn check_account(request: LedgerRequest, view: &AccountView) -> Result<LedgerRequest, ApiError> {
    let request = match request {
        _ if view.balance.is_some() => return Ok(request),
        LedgerRequest::Open(opening) if view.proposals.iter().any(|it| it.opening == opening) => {
            LedgerRequest::Accept(opening)
        }
        _ => request,
    };
    if needs_account(&request, view.account) {
        let message = "the ledger has no account for this key; ask its operator to fund one";
        return Err(ApiError::LedgerRejected(message.to_owned()));
    }
    Ok(request)
}

/// Whether the sync that ended with `view` has carried out `request`.
fn check_request(
    request: &LedgerRequest,
    action_index: Option<u32>,
    view: &Result<AccountView, ApiError>,
) -> Result<(), ApiError> {
    let view = match (view, action_index) {
        (Ok(view), _) => view,
        (Err(ApiError::LedgerUnconfirmed(cause)), None) => {
            return Err(ApiError::LedgerUnreachable(cause.clone()));
        }
        // An old ledger applies the action, and a host on the path can sign a view with its own key.
        (Err(ApiError::OtherLedger(cause)), Some(_)) => {
            return Err(ApiError::LedgerUnconfirmed(cause.clone()));
        }
        (Err(error), _) => return Err(error.clone()),
    };
    if let Some(rejection) = find_rejection(view, action_index) {
        return Err(ApiError::LedgerRejected(rejection.message.clone()));
    }
    let LedgerRequest::Cancel(proposal) = request else { return Ok(()) };
    let replacement = view.proposals.iter().find(|it| {
        let peer_side = it.opening.find_side(&proposal.peer.key);
        peer_side.is_some_and(|side| (side != it.proposer) == proposal.is_outgoing)
    });
    if let Some(id) = replacement.map(|it| it.opening.to_channel_id()) {
        return Err(ApiError::LedgerRejected(format!(
            "proposal {id} has replaced it; close that one instead"
        )));
    }
    // Two proposals that cross open a channel with a third id.
    let opened = view.channels.iter().map(|it| &it.certificate.body.opening).find(|it| {
        it.generation == proposal.opening.generation && it.find_side(&proposal.peer.key).is_some()
    });
    opened.map_or(Ok(()), |opening| {
        let id = opening.to_channel_id();
        Err(ApiError::LedgerRejected(format!(
            "channel {id} has opened meanwhile; close it instead"
        )))
    })
}

fn find_rejection(view: &AccountView, action_index: Option<u32>) -> Option<&Rejection> {
    view.rejections.iter().find(|it| Some(it.action_index) == action_index)
}

fn make_action(engine: &Engine, request: &LedgerRequest) -> Option<Action> {
    Some(match request {
        LedgerRequest::Synchronize => return None,
        LedgerRequest::Open(opening) => engine.sign_opening(opening.clone()),
        LedgerRequest::Accept(opening) => engine.sign_acceptance(opening.clone()),
        LedgerRequest::Cancel(it) if it.is_outgoing => Action::Withdraw { channel: it.id },
        LedgerRequest::Cancel(it) => {
            Action::Refuse { channel: it.id, refusal: ProposalRefusal::Declined }
        }
    })
}
