//! The ids with which a payer has paid this node, for a payer that has lost them (S11).

use meshpay_base::Timestamp;
use serde::{Deserialize, Serialize};

use super::{Engine, IncomingRecord, Key};
use crate::amount::Amount;
use crate::codec::{decode, encode};
use crate::keys::NodeKey;
use crate::store::{Store, StoreError};
use crate::terms::{PaymentId, Terms};

/// A payment for which the payee has signed a receipt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PaidRecord {
    pub id: PaymentId,
    /// Absent until the last hop has countersigned the payment.
    pub terms: Option<PaidTerms>,
}

/// What a payer needs to recognize a repeated payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PaidTerms {
    pub amount: Amount,
    pub deadline: Timestamp,
}

/// A range of one payer's payments for which the payee has signed a receipt.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PaidIdPage {
    /// In descending order.
    pub payments: Vec<PaidRecord>,
    /// The `before` of the next page, unless this is the last.
    pub next_before: Option<PaymentId>,
}

impl PaidIdPage {
    /// The most records that one page covers.
    pub const MAX_RECORD_COUNT: usize = 64;
}

impl Engine {
    /// Lists the durable payments of `payer` with an id below `before`, except paid ones of an invoice.
    pub fn list_paid_ids(
        &self,
        store: &dyn Store,
        payer: NodeKey,
        before: Option<PaymentId>,
    ) -> Result<PaidIdPage, StoreError> {
        let bounds = [PaymentId([0; 16]), before.unwrap_or(PaymentId([u8::MAX; 16]))];
        let [start, mut end] = bounds.map(|id| encode(&Key::IncomingPayment(payer, id)));
        // The end of a scan is exclusive.
        end.extend(before.is_none().then_some(0));
        let records = store.scan_backward(&start, &end, PaidIdPage::MAX_RECORD_COUNT)?;
        let keys = records.iter().filter_map(|it| decode::<(u8, NodeKey, PaymentId)>(&it.0).ok());
        let mut page = PaidIdPage::default();
        for (_, _, id) in keys {
            match self.services.outbox.get(store, Key::IncomingPayment(payer, id))? {
                None | Some(IncomingRecord::Closed) => {}
                Some(IncomingRecord::Paid(receipt)) => {
                    let Terms { invoice_id, amount, deadline, .. } = receipt.terms;
                    let terms = Some(PaidTerms { amount, deadline });
                    page.payments.extend(invoice_id.is_none().then_some(PaidRecord { id, terms }));
                }
                Some(_) => page.payments.push(PaidRecord { id, terms: None }),
            }
            page.next_before = (records.len() == PaidIdPage::MAX_RECORD_COUNT).then_some(id);
        }
        Ok(page)
    }
}
