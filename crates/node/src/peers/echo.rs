//! The messages with which a node tests whether another answers, and takes a payment.

use meshpay_base::Address;
use meshpay_protocol::{
    Amount, Context, Engine, InvoiceId, ReleaseCause, SessionEpoch, StoreError,
};
use serde::{Deserialize, Serialize};

use crate::transport::control::{ControlBody, ControlKind, Disclosure, OutgoingControlMessage};
use crate::transport::{Locator, Priority};

/// The most addresses in each list of an [`EchoReply`].
const MAX_LISTED_PEER_COUNT: usize = 16;

/// Asks the receiver of an echo request whether its invoice takes a new payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct InvoiceQuery {
    pub id: InvoiceId,
    pub amount: Amount,
    /// Differs between quotes, so that none takes the reply to an earlier one.
    pub nonce: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct EchoRequest(pub Option<InvoiceQuery>);

impl ControlBody for EchoRequest {
    const KIND: ControlKind = ControlKind::EchoRequest;
}

impl EchoRequest {
    pub fn address_to(
        &self,
        receiver: Address,
        locator: Option<Locator>,
    ) -> OutgoingControlMessage {
        let outgoing =
            OutgoingControlMessage::new(receiver, Priority::Discovery, Disclosure::Private, self);
        OutgoingControlMessage { locator, is_urgent: self.0.is_some(), ..outgoing }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct EchoReply {
    /// Some of the last hops through which the sender takes no voucher yet (V3).
    pub voucher_waits: Vec<Address>,
    /// That of the request.
    pub query: Option<InvoiceQuery>,
    /// Why the sender would refuse a payment of the invoice of `query`.
    pub refusal: Option<ReleaseCause>,
    /// Some of the sender's peers whose channels that invoice cannot use (S10).
    pub excluded_peers: Vec<Address>,
    /// The sender's session on its channel with the receiver.
    pub session: Option<SessionEpoch>,
}

impl ControlBody for EchoReply {
    const KIND: ControlKind = ControlKind::EchoReply;

    fn is_well_formed(&self) -> bool {
        self.voucher_waits.len().max(self.excluded_peers.len()) <= MAX_LISTED_PEER_COUNT
    }
}

impl EchoReply {
    /// Builds the answer of `engine` to an echo request of `source` with `query`.
    pub fn build_reply(
        engine: &mut Engine,
        context: Context<'_>,
        source: Address,
        query: Option<InvoiceQuery>,
    ) -> Result<Self, StoreError> {
        let refusal =
            query.map_or(Ok(None), |it| engine.check_invoice(context, it.id, it.amount))?;
        let mut voucher_waits = engine.list_voucher_waits();
        voucher_waits.truncate(MAX_LISTED_PEER_COUNT);
        let payable = query.filter(|_| refusal.is_none());
        let mut excluded_peers =
            payable.map_or_else(Vec::new, |it| engine.list_excluded_peers(context, it.id));
        excluded_peers.truncate(MAX_LISTED_PEER_COUNT);
        Ok(Self {
            voucher_waits,
            query,
            refusal,
            excluded_peers,
            session: engine.get_session_epoch(source),
        })
    }

    pub fn address_to(&self, receiver: Address) -> OutgoingControlMessage {
        let outgoing =
            OutgoingControlMessage::new(receiver, Priority::Discovery, Disclosure::Private, self);
        OutgoingControlMessage { is_urgent: self.query.is_some(), ..outgoing }
    }
}
