//! What a payee knows of this node's payments.

use meshpay_node::api::{Request, Response};
use meshpay_protocol::{NodeKey, PaymentId};

use super::{Answer, Wallet, call_node};
use crate::model::{ErrorBody, ErrorCode, PaidIdsQuery, Wait, WaitQuery};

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
            let timeout = deadline - self.handle.clock.get_instant();
            let page = call_node!(
                self,
                Request::QueryPaidIds { payee, before, timeout },
                Response::PaidIds
            );
            let page = page.ok_or_else(|| create_timeout_error(payee))?;
            ids.extend(page.ids);
            before = page.next_before;
            if before.is_none() {
                return Ok(ids);
            }
        }
    }
}

fn create_timeout_error(payee: NodeKey) -> ErrorBody {
    let message = format!(
        "the payee {} has not answered which payments it has from this wallet; try again when it \
         is in reach",
        payee.to_address()
    );
    ErrorBody::new(ErrorCode::Expired, message)
}
