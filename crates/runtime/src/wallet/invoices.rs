//! Invoices of this node.

use std::time::Duration;

use meshpay_node::api::{Request, Response, WalletEvent};
use meshpay_protocol::{Activity, InvoiceId};

use super::{Answer, Wallet, call_node, check_page_limit};
use crate::model::{
    ErrorCode, HistoryQuery, Invoice, InvoicePage, InvoiceQuery, InvoiceRequest, InvoiceStatus,
    WaitQuery,
};

/// How often a waiting request reads its invoice, because not every change has an event.
const POLL_INTERVAL: Duration = Duration::from_secs(1);

impl Wallet {
    /// Creates an invoice.
    pub async fn create_invoice(&self, request: InvoiceRequest) -> Answer<Invoice> {
        Ok((*call_node!(self, request.into(), Response::Invoice)).into())
    }

    /// Returns an invoice, optionally once it is neither open nor checking.
    pub async fn get_invoice(&self, id: InvoiceId, query: WaitQuery) -> Answer<Invoice> {
        let deadline = self.compute_deadline(query)?;
        loop {
            // Subscribed before the read, so that a payment between the two is not missed.
            let mut events = self.handle.subscribe_events();
            let invoice =
                Invoice::from(*call_node!(self, Request::GetInvoice { id }, Response::Invoice));
            let now = self.handle.clock.get_instant();
            if !matches!(invoice.status, InvoiceStatus::Open | InvoiceStatus::Checking)
                || deadline <= now
            {
                return self.add_sale_receipt(invoice).await;
            }
            let wait_for_change = async {
                while let Some(event) = events.recv().await {
                    if matches!(&*event, WalletEvent::Invoice(it) if *it == id) {
                        break;
                    }
                }
            };
            tokio::time::timeout(POLL_INTERVAL.min(deadline - now), wait_for_change).await.ok();
        }
    }

    /// Adds to a cancelled replacement the receipt of the invoice that paid its sale, if there is one.
    async fn add_sale_receipt(&self, mut invoice: Invoice) -> Answer<Invoice> {
        let mut next = invoice.original.filter(|_| invoice.status == InvoiceStatus::Cancelled);
        while let Some(id) = next.take().filter(|_| invoice.sale_receipt.is_none()) {
            match self.handle.call_node(Request::GetInvoice { id }).await {
                Ok(Response::Invoice(view)) => {
                    let other = Invoice::from(*view);
                    (invoice.sale_receipt, next) = (other.receipt, other.replacement);
                }
                Ok(other) => unreachable!("expected an invoice, got {other:?}"),
                // An old store lacks the invoice, but has recorded the receipt that the payer returned.
                Err(error) if matches!(error.code, ErrorCode::NotFound | ErrorCode::Unrecorded) => {
                    let request =
                        Request::ListHistory { before: None, limit: HistoryQuery::MAX_LIMIT };
                    let entries = call_node!(self, request, Response::History);
                    invoice.sale_receipt = entries.iter().find_map(|entry| match &entry.activity {
                        Activity::Received { receipt, .. }
                            if receipt.terms.invoice_id == Some(id) =>
                        {
                            Some((&**receipt).into())
                        }
                        _ => None,
                    });
                }
                Err(error) => return Err(error),
            }
        }
        Ok(invoice)
    }

    /// Returns one page of the invoices, newest first.
    pub async fn list_invoices(
        &self,
        InvoiceQuery { before, limit, is_unfinished }: InvoiceQuery,
    ) -> Answer<InvoicePage> {
        let limit = check_page_limit(limit)?;
        let request = Request::ListInvoices { before, limit, is_unfinished };
        let views = call_node!(self, request, Response::Invoices);
        let next_before = views.get(limit - 1).map(|it| it.record.sequence).filter(|&it| it > 0);
        Ok(InvoicePage { invoices: views.into_iter().map(Invoice::from).collect(), next_before })
    }

    /// Makes an invoice take no new payment.
    ///
    /// The answer is `checking` while a payment is under way, which may still pay it. A final status
    /// stays as it is.
    pub async fn cancel_invoice(&self, id: InvoiceId) -> Answer<Invoice> {
        let view = call_node!(self, Request::CancelInvoice { id }, Response::Invoice);
        self.add_sale_receipt((*view).into()).await
    }
}
