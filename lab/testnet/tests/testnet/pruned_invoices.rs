//! The status of an invoice whose record was pruned (`journal/bugs/pruned-invoice-reports-lost-history.md`).

use meshpay_node::api::{ApiError, HistoryState, Request};
use meshpay_protocol::InvoiceId;
use meshpay_protocol::limits::RETAINED_INVOICE_COUNT;
use meshpay_testnet::{DiskState, Setup, TestNetwork};

/// Cancels one invoice more than node 0 retains, and returns the id of the first.
pub(crate) fn prune_invoice(network: &mut TestNetwork) -> InvoiceId {
    let ids = Vec::from_iter((0..=RETAINED_INVOICE_COUNT).map(|_| {
        let (id, _) = network.create_invoice(0, 100);
        network.send_request(0, Request::CancelInvoice { id }).unwrap();
        id
    }));
    ids[0]
}

#[test]
fn pruned_invoice_is_not_reported_as_lost_history() {
    let mut network = Setup::create_line(2).start();
    let id = prune_invoice(&mut network);
    let reply = network.send_request(0, Request::GetInvoice { id });
    assert!(matches!(reply, Err(ApiError::PrunedInvoice(_))), "{reply:?}");
    network.restart_node(0, DiskState::Empty);
    let reply = network.send_request(0, Request::GetInvoice { id });
    let is_lost = matches!(reply, Err(ApiError::Unrecorded { history: HistoryState::Lost, .. }));
    assert!(is_lost, "{reply:?}");
}
