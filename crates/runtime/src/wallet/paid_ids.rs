//! What a payee knows of this node's payments.

use std::time::Duration;

use meshpay_base::Instant;
use meshpay_node::api::{PaidIdQuery, Request, Response};
use meshpay_protocol::{NodeKey, PaidIdPage, PaymentId};

use super::{Answer, Wallet, call_node};
use crate::model::{ErrorBody, ErrorCode, PaidIdsQuery, Wait, WaitQuery};

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(2);
const MIN_RETRANSMIT_INTERVAL: Duration = Duration::from_millis(500);
const MAX_RETRANSMIT_INTERVAL: Duration = Duration::from_secs(60);
/// How long a query is sent only on live routes.
const LIVE_ROUTE_TIMEOUT: Duration = Duration::from_secs(30);

impl Wallet {
    /// Asks `payee` for the ids with which this node has paid its address. The error is `expired` if
    /// it does not answer in time. A request with `is_repeat` recovers the receipt of each.
    pub async fn list_paid_ids(
        &self,
        payee: NodeKey,
        PaidIdsQuery { timeout_ms }: PaidIdsQuery,
    ) -> Answer<Vec<PaymentId>> {
        let deadline = self.compute_deadline(WaitQuery { wait: Some(Wait::Final), timeout_ms })?;
        let (mut ids, mut before) = (Vec::new(), None);
        loop {
            let page = self.request_paid_ids(payee, before, deadline).await?;
            ids.extend(page.ids);
            before = page.next_before;
            if before.is_none() {
                return Ok(ids);
            }
        }
    }

    async fn request_paid_ids(
        &self,
        payee: NodeKey,
        before: Option<PaymentId>,
        deadline: Instant,
    ) -> Answer<PaidIdPage> {
        let (nonce, start) = (rand::random(), self.handle.clock.get_instant());
        let (mut now, mut due_at) = (start, start);
        while now < deadline {
            let (elapsed, is_due) = (now - start, due_at <= now);
            if is_due {
                due_at =
                    now + (elapsed / 2).clamp(MIN_RETRANSMIT_INTERVAL, MAX_RETRANSMIT_INTERVAL);
            }
            let query = PaidIdQuery { nonce, before, is_carried: elapsed > LIVE_ROUTE_TIMEOUT };
            let request = Request::PollPaidIds { payee, query, is_due };
            if let Some(page) = call_node!(self, request, Response::PaidIds) {
                return Ok(page);
            }
            tokio::time::sleep((elapsed / 8).clamp(MIN_POLL_INTERVAL, MIN_RETRANSMIT_INTERVAL))
                .await;
            now = self.handle.clock.get_instant();
        }
        let message = format!(
            "the payee {} has not answered which payments it has from this wallet; try again when \
             it is in reach",
            payee.to_address()
        );
        Err(ErrorBody::new(ErrorCode::Expired, message))
    }
}
