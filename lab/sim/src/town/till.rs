//! The payee's client: follows the status of each invoice, and cancels some.

use std::collections::HashMap;

use meshpay_history::{Entry, InvoiceStatus as Status};
use meshpay_node::api::{InvoiceView, Request};
use meshpay_protocol::{InvoiceId, InvoiceStatus};
use meshpay_scenario::NodeId;

use super::Town;
use super::tasks::Purpose;

/// The invoices of all payees.
#[derive(Default, serde::Serialize, serde::Deserialize)]
pub(super) struct Invoices {
    /// By payment index.
    ids: HashMap<u32, InvoiceId>,
    /// The payment index and the last recorded status of each.
    states: HashMap<(NodeId, InvoiceId), (u32, Option<Status>)>,
}

impl Town<'_> {
    /// Starts to follow `invoice`, which `payee` created for payment `index`.
    pub(super) fn add_invoice(&mut self, payee: NodeId, index: u32, invoice: &InvoiceView) {
        self.invoices.ids.insert(index, invoice.record.id);
        self.invoices.states.insert((payee, invoice.record.id), (index, None));
    }

    pub(super) fn read_invoice(&mut self, payee: NodeId, id: InvoiceId) {
        self.send_request(payee, Request::GetInvoice { id }, Purpose::InvoiceStatus { id });
    }

    /// Reads the invoice of payment `index`, if it has one.
    pub(super) fn read_payment_invoice(&mut self, index: u32) {
        if let Some(&id) = self.invoices.ids.get(&index) {
            self.read_invoice(self.scenario.payments[index as usize].payee, id);
        }
    }

    /// Cancels the invoice of payment `index`, if it has one.
    pub(super) fn cancel_invoice(&mut self, index: u32) {
        let Some(&id) = self.invoices.ids.get(&index) else { return };
        self.push_record(Entry::CancelInvoice { index });
        let payee = self.scenario.payments[index as usize].payee;
        self.send_request(payee, Request::CancelInvoice { id }, Purpose::InvoiceStatus { id });
    }

    /// Records the status of the invoice `id` of `payee`, if it has changed.
    pub(super) fn handle_invoice_status(
        &mut self,
        time_us: i64,
        (payee, id): (NodeId, InvoiceId),
        status: &InvoiceStatus,
    ) {
        let Some((index, last_status)) = self.invoices.states.get_mut(&(payee, id)) else { return };
        let status = match status {
            InvoiceStatus::Open => Status::Open,
            InvoiceStatus::Checking => Status::Checking,
            InvoiceStatus::Paid(_) => Status::Paid,
            InvoiceStatus::Expired => Status::Expired,
            InvoiceStatus::Cancelled => Status::Cancelled,
            InvoiceStatus::Unknown => Status::Unknown,
        };
        if last_status.replace(status) != Some(status) {
            let entry = Entry::Invoice { index: *index, status };
            self.push_record_at(time_us, entry);
        }
    }

    /// Reads each invoice whose last status was not final or, with `includes_final`, every invoice.
    pub(super) fn read_last_invoice_statuses(&mut self, includes_final: bool) {
        for (index, payment) in (0..).zip(&self.scenario.payments) {
            let id = self.invoices.ids.get(&index);
            let status = id.and_then(|&id| self.invoices.states[&(payment.payee, id)].1);
            if includes_final || matches!(status, Some(Status::Open | Status::Checking)) {
                self.read_payment_invoice(index);
            }
        }
    }
}
