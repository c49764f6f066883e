//! The status of an invoice whose record was pruned (`journal/bugs/pruned-invoice-reports-lost-history.md`).

use meshpay_node::api::{ApiError, Request};

use super::*;
use crate::pruned_invoices::prune_invoice;

#[test]
#[should_panic(expected = "the intact node does not confirm that the invoice is unpaid")]
fn pruned_invoice_is_confirmed_as_unpaid() {
    let mut network = Setup::create_line(2).start();
    let id = prune_invoice(&mut network);
    let reply = network.send_request(0, Request::GetInvoice { id });
    let is_unpaid = matches!(reply, Ok(_) | Err(ApiError::UnknownInvoice(..)));
    assert!(is_unpaid, "the intact node does not confirm that the invoice is unpaid");
}
