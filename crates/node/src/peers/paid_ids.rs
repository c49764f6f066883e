//! Asks a payee with which ids this node has paid it. Neither end stores anything (S11).

use meshpay_base::{Instant, Rate, TokenBucket};
use meshpay_mesh::Priority;
use meshpay_protocol::{NodeKey, PaidIdPage, PaymentId, Store, StoreError};
use serde::{Deserialize, Serialize};

use crate::control::{ControlMessage, Disclosure, OutgoingControlMessage};
use crate::fifo_map::FifoMap;
use crate::layers::borrow_layers;
use crate::scope::Scope;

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

#[derive(Debug, Default)]
pub(crate) struct PaidIdQueries {
    /// The reply to each open query, by its payee and nonce.
    replies: FifoMap<(NodeKey, u64), Option<PaidIdPage>, MAX_OPEN_QUERY_COUNT>,
    reply_bucket: TokenBucket,
}

impl PaidIdQueries {
    /// Removes and returns the reply to `query`. Without one, sends `query` if `is_due`.
    pub fn poll_reply(
        &mut self,
        scope: &mut Scope,
        now: Instant,
        (payee, query): (NodeKey, PaidIdQuery),
        is_due: bool,
    ) -> Option<PaidIdPage> {
        let key = (payee, query.nonce);
        if let Some(Some(_)) = self.replies.get(&key) {
            return self.replies.remove(&key).flatten();
        }
        if is_due {
            self.replies.insert(key, None);
            send_control_message(scope, now, (payee, query), ControlMessage::PaidIdQuery(query));
        }
        None
    }

    pub fn answer_query(
        &mut self,
        scope: &mut Scope,
        now: Instant,
        store: &dyn Store,
        (payer, query): (NodeKey, PaidIdQuery),
    ) -> Result<(), StoreError> {
        if self.reply_bucket.try_consume(now, REPLY_RATE, 1) {
            let page = scope.engine.list_paid_ids(store, payer, query.before)?;
            send_control_message(
                scope,
                now,
                (payer, query),
                ControlMessage::PaidIds(query.nonce, page),
            );
        }
        Ok(())
    }

    pub fn record_reply(&mut self, payee: NodeKey, nonce: u64, page: PaidIdPage) {
        if self.replies.get(&(payee, nonce)).is_some() {
            self.replies.insert((payee, nonce), Some(page));
        }
    }
}

fn send_control_message(
    scope: &mut Scope,
    now: Instant,
    (receiver, PaidIdQuery { is_carried, .. }): (NodeKey, PaidIdQuery),
    control: ControlMessage,
) {
    scope.control_sender.learn_keys(&scope.pathfinder.router, [receiver]);
    let outgoing = OutgoingControlMessage::new(
        receiver.to_address(),
        Priority::Discovery,
        Disclosure::Private,
        control,
    );
    let outgoing = OutgoingControlMessage { is_carried, ..outgoing };
    scope.control_sender.send_control_message(&mut borrow_layers!(scope), now, outgoing);
}
