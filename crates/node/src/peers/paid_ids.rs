//! Asks a payee with which ids this node has paid it. Neither end stores anything (S11).

use std::collections::BTreeSet;
use std::time::Duration;

use meshpay_base::{Instant, Rate, TokenBucket};
use meshpay_mesh::Priority;
use meshpay_protocol::{NodeKey, PaidIdPage, PaymentId};
use serde::{Deserialize, Serialize};

use super::PeerAction;
use super::request_table::{Backoff, RequestEvent, RequestTable};
use crate::api::Rejection;
use crate::api::io::RequestId;
use crate::transport::control::{ControlBody, ControlKind, Disclosure, OutgoingControlMessage};

const BACKOFF: Backoff = Backoff {
    first_interval: Duration::from_millis(500),
    growth_percent: 150,
    max_interval: Duration::from_secs(60),
};
/// How long a query is sent only on live routes.
const LIVE_ROUTE_TIMEOUT: Duration = Duration::from_secs(30);
const REPLY_RATE: Rate = Rate::per_second(20, 100);

/// Asks for one [`PaidIdPage`] of the sender's own payments.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PaidIdQuery {
    /// Differs between queries, so that none takes the reply to another.
    pub nonce: u64,
    pub before: Option<PaymentId>,
    /// Whether nodes carry the query and its reply if there is no live route.
    pub is_carried: bool,
}

impl ControlBody for PaidIdQuery {
    const KIND: ControlKind = ControlKind::PaidIdQuery;
}

impl PaidIdQuery {
    /// Addresses `body`, which is this query or its reply, to `receiver`.
    pub(crate) fn address_body(
        &self,
        receiver: NodeKey,
        body: &impl ControlBody,
    ) -> OutgoingControlMessage {
        let outgoing = OutgoingControlMessage::new(
            receiver.to_address(),
            Priority::Discovery,
            Disclosure::Private,
            body,
        );
        OutgoingControlMessage { is_carried: self.is_carried, ..outgoing }
    }
}

/// Answers the [`PaidIdQuery`] with `nonce`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PaidIdReply {
    pub nonce: u64,
    pub page: PaidIdPage,
}

impl ControlBody for PaidIdReply {
    const KIND: ControlKind = ControlKind::PaidIds;

    fn is_well_formed(&self) -> bool {
        self.page.payments.len() <= PaidIdPage::MAX_RECORD_COUNT
    }
}

/// A client's request for the page before `before` from `payee`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct PaidIdRequest {
    pub client: RequestId,
    pub payee: NodeKey,
    pub before: Option<PaymentId>,
}

#[derive(Debug)]
pub(crate) struct PaidIdQueries {
    /// By nonce.
    requests: RequestTable<u64, PaidIdRequest>,
    next_nonce: u64,
    reply_bucket: TokenBucket,
}

impl PaidIdQueries {
    /// `first_nonce` must differ between boots, since a reply may be carried for an hour.
    pub(super) fn new(first_nonce: u64) -> Self {
        Self {
            requests: RequestTable::new(BACKOFF),
            next_nonce: first_nonce,
            reply_bucket: TokenBucket::default(),
        }
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.requests.get_next_deadline()
    }

    pub fn start_query(&mut self, now: Instant, request: PaidIdRequest, deadline: Instant) {
        self.requests.start_request(now, self.next_nonce, request, deadline);
        self.next_nonce = self.next_nonce.wrapping_add(1);
    }

    pub fn cancel_queries(&mut self, clients: &BTreeSet<RequestId>) {
        self.requests.finish_requests(|_, request| clients.contains(&request.client));
    }

    pub(super) fn poll_action(&mut self, now: Instant) -> Option<PeerAction> {
        Some(match self.requests.poll_event(now)? {
            RequestEvent::Send { id: nonce, request, age } => {
                let query = PaidIdQuery {
                    nonce,
                    before: request.before,
                    is_carried: age > LIVE_ROUTE_TIMEOUT,
                };
                PeerAction::SendTo(request.payee, query.address_body(request.payee, &query))
            }
            RequestEvent::Expired { request, .. } => PeerAction::ExpirePaidIdQuery(request.client),
        })
    }

    /// Applies the rate limit to a query from a payer.
    pub fn admit_query(&mut self, now: Instant) -> Result<(), Rejection> {
        self.reply_bucket
            .try_consume(now, REPLY_RATE, 1)
            .then_some(())
            .ok_or(Rejection::RequestRateLimit)
    }

    /// Ends the query that the reply of `sender` with `nonce` answers, and returns its client.
    pub fn finish_query(&mut self, sender: NodeKey, nonce: u64) -> Option<RequestId> {
        self.requests.get_request(nonce).filter(|request| request.payee == sender)?;
        self.requests.finish_request(nonce).map(|request| request.client)
    }
}
