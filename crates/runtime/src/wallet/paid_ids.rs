//! What a payee knows of this node's payments.

use meshpay_node::api::{Request, Response};
use meshpay_protocol::{NodeKey, PaidRecord, PaymentId};

use super::{Answer, Wallet, call_node};
use crate::model::{ErrorBody, ErrorCode, PaidIdsQuery, PayeeRecord, Wait, WaitQuery};

impl Wallet {
    /// Asks `payee` for the ids with which this node has paid its address. The error is `expired` if
    /// it does not answer in time. A request with `is_repeat` recovers the receipt of each.
    pub async fn list_paid_ids(
        &self,
        payee: NodeKey,
        query: PaidIdsQuery,
    ) -> Answer<Vec<PaymentId>> {
        let payments = self.list_payee_records(payee, query).await?;
        Ok(payments.into_iter().map(|payment| payment.id).collect())
    }

    /// As [`list_paid_ids`](Self::list_paid_ids), with each payment's amount and deadline.
    pub async fn list_payee_records(
        &self,
        payee: NodeKey,
        PaidIdsQuery { timeout_ms }: PaidIdsQuery,
    ) -> Answer<Vec<PayeeRecord>> {
        let deadline = self.compute_deadline(WaitQuery { wait: Some(Wait::Final), timeout_ms })?;
        let (mut records, mut before) = (Vec::new(), None);
        loop {
            let timeout = deadline - self.handle.clock.get_instant();
            let page = call_node!(
                self,
                Request::QueryPaidIds { payee, before, timeout },
                Response::PaidIds
            );
            let page = page.ok_or_else(|| create_timeout_error(payee))?;
            records.extend(page.payments.into_iter().map(|PaidRecord { id, terms }| PayeeRecord {
                id,
                amount_cents: terms.map(|terms| terms.amount.0),
                deadline: terms.map(|terms| terms.deadline.0),
            }));
            before = page.next_before;
            if before.is_none() {
                return Ok(records);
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
