//! The handlers of invoices. Their doc comments are the text of the OpenAPI document.

use std::time::Duration;

use axum::Json;
use axum::extract::{Path, Query, State};
use meshpay_node::api::{Request, Response, WalletEvent};
use meshpay_protocol::InvoiceId;

use super::routes::{Answer, Handle, call_node, check_page_limit, compute_deadline};
use crate::model::{Invoice, InvoicePage, InvoiceQuery, InvoiceRequest, InvoiceStatus, WaitQuery};

/// How often a waiting request reads its invoice, because not every change has an event.
const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Creates an invoice.
#[utoipa::path(post, path = "/v1/invoices",
    responses((status = OK, description = "The open invoice", body = Invoice)))]
pub(super) async fn create_invoice(
    State(handle): Handle,
    Json(body): Json<InvoiceRequest>,
) -> Answer<Invoice> {
    Ok(Json((*call_node!(handle, body.into(), Response::Invoice)).into()))
}

/// Returns an invoice, optionally once it is neither open nor checking.
#[utoipa::path(get, path = "/v1/invoices/{id}",
    params(("id" = String, Path, pattern = "^[0-9a-f]{16}$"), WaitQuery),
    responses((status = OK, description = "The invoice", body = Invoice)))]
pub(super) async fn get_invoice(
    State(handle): Handle,
    Path(id): Path<InvoiceId>,
    Query(query): Query<WaitQuery>,
) -> Answer<Invoice> {
    let deadline = compute_deadline(&handle, query)?;
    loop {
        // Subscribed before the read, so that a payment between the two is not missed.
        let mut events = handle.subscribe_events();
        let invoice =
            Invoice::from(*call_node!(handle, Request::GetInvoice { id }, Response::Invoice));
        let now = handle.clock.get_instant();
        if !matches!(invoice.status, InvoiceStatus::Open | InvoiceStatus::Checking)
            || deadline <= now
        {
            return Ok(Json(invoice));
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
#[utoipa::path(get, path = "/v1/invoices", params(InvoiceQuery),
    responses((status = OK, description = "The page", body = InvoicePage)))]
pub(super) async fn list_invoices(
    State(handle): Handle,
    Query(InvoiceQuery { before, limit }): Query<InvoiceQuery>,
) -> Answer<InvoicePage> {
    let limit = check_page_limit(limit)?;
    let views = call_node!(handle, Request::ListInvoices { before, limit }, Response::Invoices);
    let next_before = views.get(limit - 1).map(|it| it.record.sequence).filter(|&it| it > 0);
    Ok(Json(InvoicePage { invoices: views.into_iter().map(Invoice::from).collect(), next_before }))
}

/// Makes an invoice take no new payment.
///
/// The answer is `checking` while a payment is under way, which may still pay it. A final status
/// stays as it is.
#[utoipa::path(post, path = "/v1/invoices/{id}/cancel",
    params(("id" = String, Path, pattern = "^[0-9a-f]{16}$")),
    responses((status = OK, description = "The invoice", body = Invoice)))]
pub(super) async fn cancel_invoice(
    State(handle): Handle,
    Path(id): Path<InvoiceId>,
) -> Answer<Invoice> {
    Ok(Json((*call_node!(handle, Request::CancelInvoice { id }, Response::Invoice)).into()))
}
