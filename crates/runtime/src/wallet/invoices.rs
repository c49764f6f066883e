//! Invoices of this node.

use std::time::Duration;

use meshpay_node::api::{InvoiceView, Request, Response, WalletEvent};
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
        Ok(self.describe_invoice(*call_node!(self, request.into(), Response::Invoice)))
    }

    /// Returns an invoice, optionally once it is neither open nor checking, and its `sale_status` is not `checking`.
    pub async fn get_invoice(&self, id: InvoiceId, query: WaitQuery) -> Answer<Invoice> {
        let deadline = self.compute_deadline(query)?;
        loop {
            // Subscribed before the read, so that a payment between the two is not missed.
            let mut events = self.handle.subscribe_events();
            let view = call_node!(self, Request::GetInvoice { id }, Response::Invoice);
            let invoice = self.describe_sale(*view).await?;
            let now = self.handle.clock.get_instant();
            let status = invoice.sale_status.unwrap_or(invoice.status);
            if !matches!(status, InvoiceStatus::Open | InvoiceStatus::Checking) || deadline <= now {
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

    fn describe_invoice(&self, mut view: InvoiceView) -> Invoice {
        view.text = view.text.map(|text| self.own_name.attach_to(text));
        view.into()
    }

    /// Converts `view`, and adds to an unpaid replacement what the other invoices say of its sale.
    async fn describe_sale(&self, mut view: InvoiceView) -> Answer<Invoice> {
        use InvoiceStatus::*;
        let sale_ids = std::mem::take(&mut view.sale_ids);
        let mut invoice = self.describe_invoice(view);
        if matches!(invoice.status, Open | Paid) {
            return Ok(invoice);
        }
        let (mut statuses, mut missing_ids) = (Vec::new(), Vec::new());
        for id in sale_ids.iter().copied().filter(|id| *id != invoice.id) {
            statuses.push(match self.handle.call_node(Request::GetInvoice { id }).await {
                Ok(Response::Invoice(view)) => match Invoice::from(*view) {
                    Invoice { receipt: None, status, .. } => status,
                    paid => return Ok(Invoice { sale_receipt: paid.receipt, ..invoice }),
                },
                Ok(other) => unreachable!("expected an invoice, got {other:?}"),
                Err(error) if matches!(error.code, ErrorCode::NotFound | ErrorCode::Unrecorded) => {
                    missing_ids.push(Some(id));
                    if error.code == ErrorCode::Unrecorded { Unknown } else { Expired }
                }
                Err(error) => return Err(error),
            });
        }
        // An old store lacks the invoice, but has recorded the receipt that the payer returned.
        if !missing_ids.is_empty() {
            let request = Request::ListHistory { before: None, limit: HistoryQuery::MAX_LIMIT };
            let entries = call_node!(self, request, Response::History);
            invoice.sale_receipt = entries.iter().find_map(|entry| match &entry.activity {
                Activity::Received { receipt, .. }
                    if missing_ids.contains(&receipt.terms.invoice_id) =>
                {
                    Some((&**receipt).into())
                }
                _ => None,
            });
        }
        if invoice.sale_receipt.is_none() && matches!(invoice.status, Expired | Cancelled) {
            statuses.truncate(sale_ids.iter().take_while(|id| **id != invoice.id).count());
            invoice.sale_status = [Checking, Unknown].into_iter().find(|it| statuses.contains(it));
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
        Ok(InvoicePage {
            invoices: views.into_iter().map(|view| self.describe_invoice(view)).collect(),
            next_before,
        })
    }

    /// Makes an invoice take no new payment.
    ///
    /// The answer is `checking` while a payment is under way, which may still pay it. A final status
    /// stays as it is.
    pub async fn cancel_invoice(&self, id: InvoiceId) -> Answer<Invoice> {
        let view = call_node!(self, Request::CancelInvoice { id }, Response::Invoice);
        self.describe_sale(*view).await
    }
}
