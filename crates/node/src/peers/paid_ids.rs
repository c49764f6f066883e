//! Asks a payee with which ids this node has paid it. Neither end stores anything (S11).

use meshpay_base::{Instant, Rate, TokenBucket};
use meshpay_mesh::Priority;
use meshpay_protocol::{NodeKey, PaidIdPage, PaymentId};
use serde::{Deserialize, Serialize};

use crate::api::Rejection;
use crate::fifo_map::FifoMap;
use crate::transport::control::{ControlBody, ControlKind, Disclosure, OutgoingControlMessage};

const MAX_OPEN_QUERY_COUNT: usize = 1024;
const REPLY_RATE: Rate = Rate::per_second(20, 100);

/// Asks for one [`PaidIdPage`] of the sender's own payments.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PaidIdQuery {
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
        self.page.ids.len() <= PaidIdPage::MAX_RECORD_COUNT
    }
}

#[derive(Debug, Default)]
pub(crate) struct PaidIdQueries {
    /// The reply to each open query, by its payee and nonce.
    replies: FifoMap<(NodeKey, u64), Option<PaidIdPage>, MAX_OPEN_QUERY_COUNT>,
    reply_bucket: TokenBucket,
}

impl PaidIdQueries {
    pub fn take_reply(&mut self, payee: NodeKey, nonce: u64) -> Option<PaidIdPage> {
        self.replies.get(&(payee, nonce))?.as_ref()?;
        self.replies.remove(&(payee, nonce)).flatten()
    }

    pub fn start_query(&mut self, payee: NodeKey, query: PaidIdQuery) -> OutgoingControlMessage {
        self.replies.insert((payee, query.nonce), None);
        query.address_body(payee, &query)
    }

    pub fn admit_query(&mut self, now: Instant) -> Result<(), Rejection> {
        self.reply_bucket
            .try_consume(now, REPLY_RATE, 1)
            .then_some(())
            .ok_or(Rejection::RequestRateLimit)
    }

    pub fn record_reply(&mut self, payee: NodeKey, PaidIdReply { nonce, page }: PaidIdReply) {
        if self.replies.get(&(payee, nonce)).is_some() {
            self.replies.insert((payee, nonce), Some(page));
        }
    }
}
