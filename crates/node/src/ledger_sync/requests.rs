//! The clients' requests that the ledger has not decided, and what each client is told.

use std::collections::BTreeMap;
use std::time::Duration;

use meshpay_base::Instant;
use meshpay_protocol::ledger::{AccountView, Action, ProposalRefusal, Rejection};
use meshpay_protocol::state::Opening;
use meshpay_protocol::{Amount, Engine, NodeKey, ProposalView};

use super::record::StoredRequest;
use super::rejections::{QueuedRejections, has_same_parties};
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
    /// Returns the opening that the request agrees to.
    pub fn get_agreed_opening(&self) -> Option<&Opening> {
        self.get_opening().filter(|_| !matches!(self, Self::Cancel(_)))
    }

    /// Returns the opening that the request is about.
    pub fn get_opening(&self) -> Option<&Opening> {
        match self {
            Self::Synchronize => None,
            Self::Open(opening) | Self::Accept(opening) => Some(opening),
            Self::Cancel(proposal) => Some(&proposal.opening),
        }
    }

    /// Whether this request makes `old` obsolete, as its action does at the ledger.
    fn replaces(&self, old: &Self) -> bool {
        match (self, old.get_agreed_opening()) {
            (Self::Synchronize, _) => matches!(old, Self::Synchronize),
            (Self::Cancel(proposal), Some(agreed)) => proposal.opening == *agreed,
            (Self::Open(opening) | Self::Accept(opening), Some(agreed)) => {
                has_same_parties(opening, agreed)
            }
            (_, None) => false,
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
    /// The highest sequence that cannot have decided or withdrawn the request. It is the node's sequence when the
    /// request was made, and rises while the request waits for an account.
    sequence: u64,
    /// Whether a view has shown no account for the request, which fails once the ledger has seen a higher `sequence`.
    has_pending_refusal: bool,
    /// For a `Cancel`, the node's own proposals to its peer that the user knows of, and that may therefore remain.
    known_proposals: Vec<Opening>,
    /// Whether an earlier boot has stored the request, and no view has arrived since (U5a).
    is_restored: bool,
}

impl PendingRequest {
    /// Whether a gateway can still make the request change something.
    fn may_take_effect(&self) -> bool {
        self.is_forwarded && !matches!(self.request, LedgerRequest::Synchronize)
    }

    /// Whether the store has the request, so that a backup can have it too.
    fn is_in_record(&self) -> bool {
        (self.client.is_none() || self.is_forwarded) && self.request.get_opening().is_some()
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
    pub rejections: QueuedRejections,
    /// The content of the store's record.
    record: Vec<StoredRequest>,
}

impl RequestQueue {
    /// Queues the requests in `record`, which an earlier boot has stored.
    pub fn restore(engine: &Engine, record: Vec<StoredRequest>, own_key: NodeKey) -> Self {
        let mut queue = Self::default();
        for (request, sequence) in record.iter().filter_map(|it| it.to_request(own_key)) {
            queue.add_request(engine, None, request, sequence);
        }
        for pending in queue.requests.values_mut() {
            (pending.is_forwarded, pending.is_restored) = (true, true);
        }
        let rejections = record.iter().filter_map(StoredRequest::get_rejection).cloned().collect();
        Self { record, rejections: QueuedRejections::new(rejections), ..queue }
    }

    /// Stores the requests that are queued or that a gateway may hold, and the rejections, with the next commit of
    /// `engine`, if they have changed (U5).
    pub fn store_requests(&mut self, engine: &mut Engine) {
        let kept = self.requests.values().filter(|it| it.is_in_record());
        let mut record = Vec::from_iter(
            kept.filter_map(|it| StoredRequest::from_request(&it.request, it.sequence)),
        );
        let rejections = self.rejections.get_entries();
        let (old_requests, old_rejections) =
            self.record.split_at(self.record.partition_point(|it| it.get_rejection().is_none()));
        if record != old_requests
            || !old_rejections.iter().filter_map(StoredRequest::get_rejection).eq(rejections)
        {
            record.extend(rejections.iter().cloned().map(StoredRequest::Rejected));
            engine.put_forwarded_requests(&record);
            self.record = record;
        }
    }

    /// Adds `request`, which is made at the node's `sequence`, and removes the queued requests that it replaces.
    pub fn add_request(
        &mut self,
        engine: &Engine,
        client: Option<RequestId>,
        request: LedgerRequest,
        sequence: u64,
    ) {
        let replaced = (self.requests)
            .extract_if(.., |_, old| old.client.is_none() && request.replaces(&old.request));
        // The replacement has had an effect, so the client of `request` must not be told that it has failed.
        let is_forwarded =
            replaced.filter(|(_, old)| old.is_forwarded || request.get_opening().is_some()).count()
                > 0;
        let mut known_proposals = Vec::new();
        if let LedgerRequest::Cancel(proposal) = &request {
            let agreed = self.iter_requests().filter_map(LedgerRequest::get_agreed_opening);
            let listed = engine.iter_proposals().filter(|it| it.is_outgoing);
            let openings = agreed.cloned().chain(listed.map(|it| it.opening));
            known_proposals.extend(openings.filter(|it| has_same_parties(it, &proposal.opening)));
        } else if let LedgerRequest::Open(opening) = &request {
            let cancels = self.requests.values_mut().filter(|old| {
                matches!(&old.request, LedgerRequest::Cancel(it) if has_same_parties(&it.opening, opening))
            });
            cancels.for_each(|old| old.known_proposals.push(opening.clone()));
        }
        self.request_count += 1;
        let pending = PendingRequest {
            request,
            client,
            waiting_since: None,
            error: None,
            is_forwarded,
            is_stored: false,
            sequence,
            has_pending_refusal: false,
            known_proposals,
            is_restored: false,
        };
        self.requests.insert(self.request_count, pending);
    }

    pub fn has_restored_request(&self) -> bool {
        self.requests.values().any(|it| it.is_restored)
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
        for (number, PendingRequest { request, .. }) in &self.requests {
            let is_sendable = has_account || !needs_account(request, own_key);
            let action = make_action(engine, request).filter(|_| is_sendable);
            included.insert(*number, action.is_some().then_some(actions.len() as u32));
            actions.extend(action);
        }
        (actions, included)
    }

    /// Notes that the sync with `sequence` and the `included` requests cannot decide those that wait for an account.
    pub fn mark_omitted(&mut self, included: &IncludedRequests, sequence: u64) {
        for (number, pending) in &mut self.requests {
            let is_omitted = included.get(number) == Some(&None);
            if is_omitted && !pending.is_restored && !pending.has_pending_refusal {
                pending.sequence = sequence;
            }
        }
    }

    /// Whether the refusal of a request waits for a sequence above the node's `sequence`.
    pub fn needs_higher_sequence(&self, sequence: u64) -> bool {
        self.requests.values().any(|it| it.has_pending_refusal && it.sequence >= sequence)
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
    ///
    /// A stored request ends only once the ledger's sequence is above its own, which stops a backup's copy (U5b).
    pub fn handle_view(
        &mut self,
        included: &IncludedRequests,
        view: &AccountView,
        is_repeatable: bool,
    ) {
        self.rejections.remove_expired(view.time);
        for (number, action_index) in included {
            let Some(pending) = self.requests.get_mut(number) else { continue };
            let rejection = find_rejection(view, *action_index);
            let has_higher_sequence = view.sequence > pending.sequence;
            let is_final = has_higher_sequence || !pending.is_in_record();
            let is_superseded = std::mem::take(&mut pending.is_restored)
                && has_higher_sequence
                && (action_index.is_none() || rejection.is_some());
            let is_waiting =
                action_index.is_none() && needs_account(&pending.request, view.account);
            let result = match is_waiting.then(|| check_account(pending.request.clone(), view)) {
                Some(Err(error)) if is_final => Err(error),
                Some(Err(_)) => {
                    pending.has_pending_refusal = true;
                    continue;
                }
                _ if is_superseded => check_superseded_request(pending, view, rejection),
                Some(Ok(request)) => {
                    (pending.request, pending.has_pending_refusal) = (request, false);
                    pending.sequence = pending.sequence.max(view.sequence);
                    continue;
                }
                None if is_repeatable && (rejection.is_some() || !is_final) => continue,
                None => check_request(pending, rejection, view),
            };
            match &result {
                Ok(()) => self.rejections.handle_success(&pending.request),
                Err(error) if pending.client.is_none() => {
                    self.rejections.insert_rejection(&pending.request, error, view.time)
                }
                Err(_) => {}
            }
            self.finish_request(*number, result);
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
        self.outcomes.extend(client.map(|id| (id, result.map(|()| request))));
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

/// Whether `view` shows the effect of a `pending` request from an earlier boot, which the node must not repeat (U5a).
/// `rejection` is the ledger's answer to it in this boot, if it was sent.
fn check_superseded_request(
    pending: &PendingRequest,
    view: &AccountView,
    rejection: Option<&Rejection>,
) -> Result<(), ApiError> {
    let request = &pending.request;
    let has_effect = if let LedgerRequest::Cancel(proposal) = request {
        view.proposals.iter().all(|it| it.opening != proposal.opening)
    } else {
        let channels = view.channels.iter().map(|it| &it.certificate.body.opening);
        let own_proposals = (view.proposals.iter())
            .filter(|it| it.opening.find_side(&view.account) == Some(it.proposer));
        let mut openings = channels.chain(own_proposals.map(|it| &it.opening));
        openings.any(|opening| Some(opening) == request.get_opening())
    };
    if has_effect {
        return check_request(pending, None, view);
    }
    let cause = rejection.map_or("a later sync has voided it", |it| &it.message);
    Err(ApiError::LedgerRejected(format!(
        "this request from before the node's restart is superseded or refused: {cause}"
    )))
}

/// Whether the sync that ended with `view`, and with `rejection` for `pending`, has carried that request out.
fn check_request(
    pending: &PendingRequest,
    rejection: Option<&Rejection>,
    view: &AccountView,
) -> Result<(), ApiError> {
    let request = &pending.request;
    // The ledger rejects the withdrawal of a key without an account, which has no proposal there.
    if matches!(request, LedgerRequest::Cancel(it) if it.is_outgoing) && view.balance.is_none() {
        return Ok(());
    }
    if let Some(rejection) = rejection {
        return Err(ApiError::LedgerRejected(rejection.message.clone()));
    }
    let LedgerRequest::Cancel(proposal) = request else { return Ok(()) };
    let replacement = view.proposals.iter().find(|it| {
        let peer_side = it.opening.find_side(&proposal.peer.key);
        peer_side.is_some_and(|side| (side != it.proposer) == proposal.is_outgoing)
            && !(proposal.is_outgoing && pending.known_proposals.contains(&it.opening))
    });
    if let Some(id) = replacement.map(|it| it.opening.to_channel_id()) {
        return Err(ApiError::LedgerRejected(format!(
            "proposal {id} remains, which is older or has replaced it; close that one too"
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
