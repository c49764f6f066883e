//! Invoices of this node.

use std::time::Duration;

use meshpay_node::api::{Request, Response, WalletEvent};
use meshpay_protocol::InvoiceId;

use super::{Answer, Wallet, call_node, check_page_limit};
use crate::model::{Invoice, InvoicePage, InvoiceQuery, InvoiceRequest, InvoiceStatus, WaitQuery};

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
                return Ok(invoice);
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

    /// Returns one page of the invoices, newest first.
    pub async fn list_invoices(
        &self,
        InvoiceQuery { before, limit }: InvoiceQuery,
    ) -> Answer<InvoicePage> {
        let limit = check_page_limit(limit)?;
        let views = call_node!(self, Request::ListInvoices { before, limit }, Response::Invoices);
        let next_before = views.get(limit - 1).map(|it| it.record.sequence).filter(|&it| it > 0);
        Ok(InvoicePage { invoices: views.into_iter().map(Invoice::from).collect(), next_before })
    }

    /// Makes an invoice take no new payment.
    ///
    /// The answer is `checking` while a payment is under way, which may still pay it. A final status
    /// stays as it is.
    pub async fn cancel_invoice(&self, id: InvoiceId) -> Answer<Invoice> {
        Ok((*call_node!(self, Request::CancelInvoice { id }, Response::Invoice)).into())
    }
}
