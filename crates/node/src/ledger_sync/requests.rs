//! The clients' requests that the ledger has not decided, and what each client is told.

use std::collections::BTreeMap;
use std::time::Duration;

use meshpay_base::Instant;
use meshpay_protocol::ledger::{AccountView, Action, ProposalRefusal, Rejection};
use meshpay_protocol::state::Opening;
use meshpay_protocol::{Amount, Engine, NodeKey, ProposalView};

use super::record::StoredRequest;
use crate::api::ApiError;
use crate::api::io::RequestId;

/// How long a client whose direct sync has failed waits for the node to find a gateway, and for a gateway's answer.
const DISCOVERY_TIMEOUT: Duration = Duration::from_secs(3);
const GATEWAY_TIMEOUT: Duration = Duration::from_secs(10);
/// The requests that stay after their clients were told `queued`.
const MAX_QUEUED_COUNT: usize = 256;

/// What a client wants of a sync.
#[derive(Clone, Debug)]
pub(crate) enum LedgerRequest {
    Synchronize,
    Open(Opening),
    /// Agrees to an incoming proposal.
    Accept(Opening),
    /// Withdraws an outgoing proposal, or declines an incoming one.
    Cancel(Box<ProposalView>),
}

impl LedgerRequest {
    fn is_opening(&self) -> bool {
        matches!(self, Self::Open(_) | Self::Accept(_))
    }

    /// Returns the opening that the request is about.
    pub fn get_opening(&self) -> Option<&Opening> {
        match self {
            Self::Synchronize => None,
            Self::Open(opening) | Self::Accept(opening) => Some(opening),
            Self::Cancel(proposal) => Some(&proposal.opening),
        }
    }
}

/// A request that the ledger has carried out, or why it has not.
pub(crate) type RequestOutcome = (RequestId, Result<LedgerRequest, ApiError>);

/// The requests in one sync, by their numbers, each with the index of its action if it has one.
pub(super) type IncludedRequests = BTreeMap<u64, Option<u32>>;

#[derive(Debug)]
struct PendingRequest {
    request: LedgerRequest,
    /// Absent once the client has been told that the request is queued.
    client: Option<RequestId>,
    /// Since when the client waits for a gateway.
    waiting_since: Option<Instant>,
    /// Why no direct sync has decided the request.
    error: Option<ApiError>,
    /// Whether a gateway may have the request or one that it replaces, which can take effect at any later time.
    is_forwarded: bool,
    /// Whether a gateway keeps the request for a later window.
    is_stored: bool,
    /// The node's sequence in the store that this proposal or acceptance comes from, until the first view of this boot.
    /// A higher one at the ledger may belong to a withdrawal that an old store lacks, so the action waits for that view.
    restored_sequence: Option<u64>,
}

impl PendingRequest {
    /// Whether a gateway can still make the request change something.
    fn may_take_effect(&self) -> bool {
        self.is_forwarded && !matches!(self.request, LedgerRequest::Synchronize)
    }
}

#[derive(Debug, Default)]
pub(super) struct RequestQueue {
    /// By a number that gives their order.
    requests: BTreeMap<u64, PendingRequest>,
    request_count: u64,
    outcomes: Vec<RequestOutcome>,
    /// Whether the node knows a gateway.
    pub has_gateway: bool,
    /// Why the ledger has rejected the last queued request that it has decided.
    pub queued_rejection: Option<String>,
    /// The content of the store's record.
    record: Vec<StoredRequest>,
}

impl RequestQueue {
    /// Queues the requests in `record`, which an earlier boot has stored together with the sync `sequence`.
    pub fn restore(record: Vec<StoredRequest>, own_key: NodeKey, sequence: u64) -> Self {
        let mut queue = Self::default();
        for request in record.iter().filter_map(|it| it.to_request(own_key)) {
            queue.add_request(None, request);
        }
        for pending in queue.requests.values_mut() {
            pending.is_forwarded = true;
            pending.restored_sequence = pending.request.is_opening().then_some(sequence);
        }
        Self { record, ..queue }
    }

    /// Stores the requests that a gateway may hold with the next commit of `engine`, if they have changed (U5).
    pub fn store_forwarded(&mut self, engine: &mut Engine) {
        let forwarded = self.requests.values().filter(|it| it.is_forwarded);
        let record =
            Vec::from_iter(forwarded.filter_map(|it| StoredRequest::from_request(&it.request)));
        if record != self.record {
            engine.put_forwarded_requests(&record);
            self.record = record;
        }
    }

    /// Adds `request`. It replaces the queued requests about the same pair, as its action does at the ledger.
    pub fn add_request(&mut self, client: Option<RequestId>, request: LedgerRequest) {
        let get_keys =
            |it: &LedgerRequest| it.get_opening().map(|it| it.parties.map(|party| party.key));
        let replaced = self.requests.extract_if(.., |_, old| {
            old.client.is_none()
                && !matches!(old.request, LedgerRequest::Cancel(_))
                && get_keys(&old.request) == get_keys(&request)
        });
        let is_forwarded = replaced.filter(|(_, old)| old.is_forwarded).count() > 0;
        self.request_count += 1;
        let pending = PendingRequest {
            request,
            client,
            waiting_since: None,
            error: None,
            is_forwarded,
            is_stored: false,
            restored_sequence: None,
        };
        self.requests.insert(self.request_count, pending);
    }

    pub fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    pub fn has_client(&self) -> bool {
        self.requests.values().any(|it| it.client.is_some())
    }

    pub fn iter_requests(&self) -> impl Iterator<Item = &LedgerRequest> {
        self.requests.values().map(|it| &it.request)
    }

    /// Iterates over the requests that no client waits for.
    pub fn iter_queued(&self) -> impl Iterator<Item = &LedgerRequest> {
        self.requests.values().filter(|it| it.client.is_none()).map(|it| &it.request)
    }

    /// Builds the actions of all requests. One that needs an account waits for a view unless the node `has_account`.
    pub fn build_actions(
        &self,
        engine: &Engine,
        own_key: NodeKey,
        has_account: bool,
    ) -> (Vec<Action>, IncludedRequests) {
        let (mut actions, mut included) = (Vec::new(), IncludedRequests::new());
        for (number, PendingRequest { request, restored_sequence, .. }) in &self.requests {
            let is_sendable =
                restored_sequence.is_none() && (has_account || !needs_account(request, own_key));
            let action = make_action(engine, request).filter(|_| is_sendable);
            included.insert(*number, action.is_some().then_some(actions.len() as u32));
            actions.extend(action);
        }
        (actions, included)
    }

    /// Notes that all requests are in a sync for a gateway.
    pub fn mark_forwarded(&mut self, now: Instant) {
        for pending in self.requests.values_mut() {
            pending.waiting_since.get_or_insert(now);
            pending.is_forwarded = true;
        }
    }

    /// Notes that a gateway keeps the `included` requests for a later window.
    pub fn mark_stored(&mut self, included: &IncludedRequests) {
        let stored = self.requests.iter_mut().filter(|(number, _)| included.contains_key(number));
        stored.for_each(|(_, pending)| pending.is_stored = true);
    }

    /// Handles the `error` of the direct sync with the `included` requests. With `may_forward`, they wait for a gateway.
    pub fn handle_failure(
        &mut self,
        now: Instant,
        included: &IncludedRequests,
        error: &ApiError,
        may_forward: bool,
    ) {
        for (number, action_index) in included {
            let Some(pending) = self.requests.get_mut(number) else { continue };
            let error = match pending.error.take() {
                Some(earlier @ ApiError::LedgerUnconfirmed(_)) => earlier,
                _ => convert_error(error, action_index.is_some()),
            };
            if may_forward || pending.is_forwarded || pending.client.is_none() {
                pending.waiting_since.get_or_insert(now);
                pending.error = Some(error);
            } else {
                self.finish_request(*number, Err(error));
            }
        }
    }

    /// Decides the `included` requests by `view`. With `is_repeatable`, one that the ledger has rejected stays.
    pub fn handle_view(
        &mut self,
        included: &IncludedRequests,
        view: &AccountView,
        is_repeatable: bool,
    ) {
        for (number, action_index) in included {
            let Some(pending) = self.requests.get_mut(number) else { continue };
            if let Some(sequence) = pending.restored_sequence.take() {
                if view.sequence > sequence {
                    let result = check_superseded_request(&pending.request, view);
                    self.finish_request(*number, result);
                }
            } else if action_index.is_none() && needs_account(&pending.request, view.account) {
                match check_account(pending.request.clone(), view) {
                    Ok(request) => pending.request = request,
                    Err(error) => self.finish_request(*number, Err(error)),
                }
            } else if !is_repeatable || find_rejection(view, *action_index).is_none() {
                let result = check_request(&pending.request, *action_index, view);
                self.finish_request(*number, result);
            }
        }
    }

    /// Returns when the wait of a client ends. The requests in the `running` direct sync wait for its result.
    pub fn get_next_deadline(&self, running: Option<&IncludedRequests>) -> Option<Instant> {
        self.requests.keys().filter_map(|number| self.get_deadline(*number, running)).min()
    }

    fn get_deadline(&self, number: u64, running: Option<&IncludedRequests>) -> Option<Instant> {
        let pending = &self.requests[&number];
        let since = pending.waiting_since.filter(|_| pending.client.is_some())?;
        if pending.is_stored {
            Some(since)
        } else if self.has_gateway || pending.may_take_effect() {
            Some(since + GATEWAY_TIMEOUT)
        } else {
            running.is_none_or(|it| !it.contains_key(&number)).then_some(since + DISCOVERY_TIMEOUT)
        }
    }

    /// Returns the outcomes for the clients: of the decided requests, and of those whose wait has ended at `now`.
    pub fn take_outcomes(
        &mut self,
        now: Instant,
        running: Option<&IncludedRequests>,
    ) -> Vec<RequestOutcome> {
        let is_due = |number: &u64| self.get_deadline(*number, running).is_some_and(|at| at <= now);
        for number in Vec::from_iter(self.requests.keys().copied().filter(is_due)) {
            let has_capacity = self.iter_queued().count() < MAX_QUEUED_COUNT;
            let pending = self.requests.get_mut(&number).expect("the request is due");
            if !self.has_gateway && !pending.may_take_effect() {
                let cause = "the gateway has lost its connection".to_owned();
                let error = pending.error.take().unwrap_or(ApiError::LedgerUnreachable(cause));
                self.finish_request(number, Err(error));
            } else if matches!(pending.request, LedgerRequest::Synchronize) {
                self.finish_request(number, Err(ApiError::LedgerQueued));
            } else if has_capacity {
                self.outcomes
                    .extend(pending.client.take().map(|id| (id, Err(ApiError::LedgerQueued))));
            } else {
                let cause = format!("{MAX_QUEUED_COUNT} other requests wait for a gateway");
                self.finish_request(number, Err(ApiError::LedgerUnconfirmed(cause)));
            }
        }
        std::mem::take(&mut self.outcomes)
    }

    fn finish_request(&mut self, number: u64, result: Result<(), ApiError>) {
        let PendingRequest { request, client, .. } =
            self.requests.remove(&number).expect("the request is pending");
        match client {
            Some(id) => self.outcomes.push((id, result.map(|()| request))),
            None => {
                let opening = request.get_opening().map(Opening::to_channel_id);
                let describe = |(id, error)| format!("channel {id}: {error}");
                self.queued_rejection = opening.zip(result.err()).map(describe);
            }
        }
    }
}

/// Returns what the `error` of a sync means for one request in it.
fn convert_error(error: &ApiError, has_action: bool) -> ApiError {
    match error {
        ApiError::LedgerUnconfirmed(cause) if !has_action => {
            ApiError::LedgerUnreachable(cause.clone())
        }
        // An old ledger applies the action, and a host on the path can sign a view with its own key.
        ApiError::OtherLedger(cause) if has_action => ApiError::LedgerUnconfirmed(cause.clone()),
        error => error.clone(),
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

/// Whether `view` shows the effect of a `request` from an earlier boot, which a later sync has superseded.
fn check_superseded_request(request: &LedgerRequest, view: &AccountView) -> Result<(), ApiError> {
    let channels = view.channels.iter().map(|it| &it.certificate.body.opening);
    let own_proposals = (view.proposals.iter())
        .filter(|it| it.opening.find_side(&view.account) == Some(it.proposer));
    let mut openings = channels.chain(own_proposals.map(|it| &it.opening));
    if openings.any(|opening| Some(opening) == request.get_opening()) {
        return Ok(());
    }
    let message = "a later sync has superseded this request from before the node's restart";
    Err(ApiError::LedgerRejected(message.to_owned()))
}

/// Whether the sync that ended with `view` has carried out `request`.
fn check_request(
    request: &LedgerRequest,
    action_index: Option<u32>,
    view: &AccountView,
) -> Result<(), ApiError> {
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
