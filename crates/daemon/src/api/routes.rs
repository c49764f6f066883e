//! The routes of the API, and its OpenAPI document.

use axum::Router;
use axum::extract::MatchedPath;
use axum::http::request::Parts;
use axum::routing::{delete, get, post};
use meshpay_runtime::Wallet;
use meshpay_runtime::model::{ErrorBody, ErrorCode};
use utoipa::OpenApi;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{Content, Ref, ResponseBuilder};

use super::handlers::*;

/// The routes of [`Document`]. They are listed twice because a router that collects the document
/// builds it at every start.
pub(super) fn build_routes() -> Router<Wallet> {
    Router::new()
        .route("/v1/info", get(get_info))
        .route("/v1/funds", get(get_funds))
        .route("/v1/invoices", get(list_invoices).post(create_invoice))
        .route("/v1/invoices/{id}", get(get_invoice))
        .route("/v1/invoices/{id}/cancel", post(cancel_invoice))
        .route("/v1/payments", get(list_active_payments).post(create_payment))
        .route("/v1/payments/{id}", get(get_payment))
        .route("/v1/payments/{id}/cancel", post(cancel_payment))
        .route(super::BATCH_PATH, post(pay_batch))
        .route("/v1/quotes", post(create_quote))
        .route("/v1/decode", post(decode_target))
        .route("/v1/receipts/verify", post(verify_receipt))
        .route("/v1/refunds", post(prepare_refund))
        .route("/v1/reservations", get(list_reservations).post(open_reservation))
        .route("/v1/reservations/{id}/close", post(close_reservation))
        .route("/v1/reservations/automatic", post(set_automatic_reservations))
        .route(super::PREPARE_PATH, post(prepare_for_outage))
        .route("/v1/power/mode", post(set_power_mode))
        .route("/v1/power/device", post(report_device_status))
        .route("/v1/history", get(list_history))
        .route("/v1/history/{key}", get(get_sent_history))
        .route("/v1/history/{key}/known-channels", get(get_known_channel_history))
        .route("/v1/history/{key}/paid", get(list_paid_ids))
        .route("/v1/history/{key}/payee-records", get(list_payee_records))
        .route("/v1/takings", get(get_takings))
        .route("/v1/name", post(set_name))
        .route("/v1/payees", get(list_payees).post(save_payee))
        .route("/v1/payees/{key}", delete(remove_payee))
        .route("/v1/channels", get(list_channels).post(open_channel))
        .route("/v1/channels/{id}/accept", post(accept_proposal))
        .route("/v1/channels/{id}/refill", post(refill_channel))
        .route("/v1/channels/{id}/close", post(close_channel))
        .route("/v1/ledger/visit", post(visit_ledger))
        .route("/v1/town/membership", get(get_membership))
        .route(super::JOIN_PATH, post(join_town))
        .route("/v1/town/sharing", post(set_fill_level_sharing))
        .route("/v1/town/status", get(get_town_status))
        .route("/v1/events", get(stream_events))
        .route("/v1/qr", post(render_qr_code))
        .route(super::SCAN_PATH, post(scan_frame))
        .route("/metrics", get(get_metrics))
}

/// The routes whose GET handler reads the query.
const QUERY_PATHS: [&str; 7] = [
    "/v1/invoices",
    "/v1/invoices/{id}",
    "/v1/payments/{id}",
    "/v1/history",
    "/v1/history/{key}/paid",
    "/v1/history/{key}/payee-records",
    "/v1/takings",
];
/// The routes whose POST handler reads no body.
const BODILESS_PATHS: [&str; 5] = [
    "/v1/invoices/{id}/cancel",
    "/v1/payments/{id}/cancel",
    "/v1/reservations/{id}/close",
    "/v1/channels/{id}/accept",
    "/v1/ledger/visit",
];

/// Refuses a field in a query or a body that the route's handler would not read.
pub(super) fn check_unread_input(head: &Parts, body: &[u8]) -> Result<(), ErrorBody> {
    let path = head.extensions.get::<MatchedPath>().map_or("", MatchedPath::as_str);
    let (method, query) = (&head.method, head.uri.query().unwrap_or_default());
    let reads_query = method.is_safe() && QUERY_PATHS.contains(&path)
        || ["/v1/refunds", super::SCAN_PATH].contains(&path);
    let reads_body = method == "POST" && !BODILESS_PATHS.contains(&path);
    let has_no_field = || {
        let object = serde_json::from_slice::<Option<serde_json::Map<_, _>>>(body);
        body.trim_ascii().is_empty() || object.is_ok_and(|it| it.is_none_or(|it| it.is_empty()))
    };
    let message = if !reads_query && !query.is_empty() {
        format!("{method} {path} takes no query, got {query:.80?}")
    } else if !reads_body && !has_no_field() {
        format!("{method} {path} takes no body")
    } else {
        return Ok(());
    };
    Err(ErrorBody::new(ErrorCode::InvalidRequest, message))
}

#[derive(OpenApi)]
#[openapi(
    info(
        title = "meshpay node",
        description = "Amounts are cents, and times are seconds since the Unix epoch."
    ),
    paths(
        get_sent_history, get_known_channel_history, list_paid_ids, list_payee_records,
        get_info, create_invoice, get_invoice, list_invoices, cancel_invoice, list_active_payments,
        create_payment, get_payment, cancel_payment, decode_target, list_history, list_channels,
        open_channel, accept_proposal, close_channel, visit_ledger, stream_events, render_qr_code,
        get_metrics, list_payees, save_payee, remove_payee, get_takings, prepare_refund,
        list_reservations, open_reservation, close_reservation, create_quote, prepare_for_outage,
        get_funds, set_automatic_reservations, set_power_mode, report_device_status,
        get_membership, join_town, set_fill_level_sharing, get_town_status, refill_channel,
        scan_frame, set_name, verify_receipt, pay_batch
    ),
    components(schemas(ErrorBody)),
    security(("token" = []))
)]
struct Document;

pub(super) fn build_document() -> utoipa::openapi::OpenApi {
    let mut document = Document::openapi();
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("token", scheme);
    let content = Content::new(Some(Ref::from_schema_name("ErrorBody")));
    let error = ResponseBuilder::new().description("An error").content("application/json", content);
    let error = error.build();
    let items = document.paths.paths.values_mut();
    for operation in
        items.flat_map(|item| [&mut item.get, &mut item.post, &mut item.delete]).flatten()
    {
        operation.responses.responses.insert("default".into(), error.clone().into());
    }
    document
}
