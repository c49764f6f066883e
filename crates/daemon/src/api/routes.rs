//! The handlers of the API. Their doc comments are the text of the OpenAPI document.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Path, Query, State};
use axum::http::header;
use axum::response::IntoResponse;
use axum::response::sse::{self, KeepAlive, Sse};
use axum::routing::{get, post};
use axum::{Json, Router};
use meshpay_base::Instant;
use meshpay_node::api::{ApiError, Request, Response, WalletEvent};
use meshpay_protocol::limits::MAX_TIMEOUT;
use meshpay_protocol::{ChannelId, PaymentId, text};
use utoipa::OpenApi;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{Content, Ref, ResponseBuilder};

use super::{invoices, payees, refunds, reservations, takings};
use crate::clock::get_system_time;
use crate::model::{
    Channel, CloseChannelRequest, ErrorBody, ErrorCode, Event, HistoryEntry, HistoryPage,
    HistoryQuery, Info, OpenChannelRequest, OpenChannelResponse, PayRequest, Payment,
    PaymentStatus, Target, TextRequest, Wait, WaitQuery,
};
use crate::runtime::NodeHandle;
use crate::{metrics, qr};

/// The longest wait inside the node, where a disconnected client's request cannot be cancelled.
const MAX_NODE_WAIT: Duration = Duration::from_secs(10);

pub(super) type Handle = State<Arc<NodeHandle>>;
pub(super) type Answer<T> = Result<Json<T>, ErrorBody>;

/// Calls the node and extracts the variant of [`Response`] that the request documents.
macro_rules! call_node {
    ($handle:expr, $request:expr, $variant:path) => {
        match $handle.call_node($request).await? {
            $variant(value) => value,
            other => unreachable!("expected {}, got {other:?}", stringify!($variant)),
        }
    };
}
pub(super) use call_node;

/// The routes of [`Document`]. They are listed twice because a router that collects the document
/// builds it at every start.
pub(super) fn build_routes() -> Router<Arc<NodeHandle>> {
    Router::new()
        .route("/v1/info", get(get_info))
        .route("/v1/invoices", get(invoices::list_invoices).post(invoices::create_invoice))
        .route("/v1/invoices/{id}", get(invoices::get_invoice))
        .route("/v1/invoices/{id}/cancel", post(invoices::cancel_invoice))
        .route("/v1/payments", get(list_active_payments).post(create_payment))
        .route("/v1/payments/{id}", get(get_payment))
        .route("/v1/payments/{id}/cancel", post(cancel_payment))
        .route("/v1/decode", post(decode_target))
        .route("/v1/refunds", post(refunds::prepare_refund))
        .route(
            "/v1/reservations",
            get(reservations::list_reservations).post(reservations::open_reservation),
        )
        .route("/v1/reservations/{id}/close", post(reservations::close_reservation))
        .route("/v1/history", get(list_history))
        .route("/v1/channels", get(list_channels).post(open_channel))
        .route("/v1/channels/{id}/accept", post(accept_proposal))
        .route("/v1/channels/{id}/close", post(close_channel))
        .route("/v1/ledger/visit", post(visit_ledger))
        .route("/v1/events", get(stream_events))
        .route("/v1/qr", post(render_qr_code))
        .route("/metrics", get(get_metrics))
}

#[derive(OpenApi)]
#[openapi(
    info(
        title = "meshpay node",
        description = "Amounts are cents, and times are seconds since the Unix epoch."
    ),
    paths(
        get_info, invoices::create_invoice, invoices::get_invoice, invoices::list_invoices,
        invoices::cancel_invoice, list_active_payments, create_payment, get_payment, cancel_payment,
        decode_target, list_history, list_channels, open_channel, accept_proposal, close_channel,
        visit_ledger,
        stream_events, render_qr_code, get_metrics, payees::list_payees, payees::save_payee,
        payees::remove_payee, takings::get_takings, refunds::prepare_refund,
        reservations::list_reservations, reservations::open_reservation,
        reservations::close_reservation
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

/// Returns the node's address, funds, warnings and counters.
#[utoipa::path(get, path = "/v1/info", responses((status = OK, description = "The node", body = Info)))]
async fn get_info(State(handle): Handle) -> Answer<Info> {
    request_info(&handle, Request::GetInfo).await
}

/// Visits the ledger now: opens agreed channels, submits closes and reads the account.
#[utoipa::path(post, path = "/v1/ledger/visit",
    responses((status = OK, description = "The node after the visit", body = Info)))]
async fn visit_ledger(State(handle): Handle) -> Answer<Info> {
    request_info(&handle, Request::VisitLedger).await
}

async fn request_info(handle: &NodeHandle, request: Request) -> Answer<Info> {
    let info = call_node!(handle, request, Response::Info);
    let mut info = Info::describe(*info, handle.clock.get_now().wall);
    let (links, warnings) = handle.get_link_status();
    info.links = links;
    info.warnings.extend(warnings);
    Ok(Json(info))
}

/// Returns when the wait that `query` asks for ends.
pub(super) fn compute_deadline(
    handle: &NodeHandle,
    query: WaitQuery,
) -> Result<Instant, ErrorBody> {
    let timeout_ms = query.timeout_ms.unwrap_or(PayRequest::DEFAULT_TIMEOUT_MS);
    let timeout = Duration::from_millis(timeout_ms);
    if timeout > MAX_TIMEOUT {
        let message =
            format!("timeout_ms is {timeout_ms}; the limit is {}", MAX_TIMEOUT.as_millis());
        return Err(ErrorBody::new(ErrorCode::InvalidRequest, message));
    }
    let is_waiting = query.wait.is_some_and(|wait| wait != Wait::None);
    Ok(handle.clock.get_instant() + if is_waiting { timeout } else { Duration::ZERO })
}

/// Pays an invoice or an address.
///
/// The answer comes at the status `wait`, or at the deadline. A failed payment is an answer, not
/// an error. After a lost connection, send the same request with `is_repeat`.
#[utoipa::path(post, path = "/v1/payments",
    responses((status = OK, description = "The payment", body = Payment)))]
async fn create_payment(State(handle): Handle, Json(body): Json<PayRequest>) -> Answer<Payment> {
    let sent_at = body.sent_at_ms.map_or_else(get_system_time, Duration::from_millis);
    match handle.call_node_since(Request::Pay(body.into()), sent_at).await? {
        Response::Payment(payment) => Ok(add_locked_funds(&handle, (&*payment).into()).await),
        other => unreachable!("expected a payment, got {other:?}"),
    }
}

/// Returns the payments that are not final.
#[utoipa::path(get, path = "/v1/payments",
    responses((status = OK, description = "The payments", body = Vec<Payment>)))]
async fn list_active_payments(State(handle): Handle) -> Answer<Vec<Payment>> {
    let payments = call_node!(handle, Request::ListActivePayments, Response::Payments);
    Ok(Json(payments.iter().map(Payment::from).collect()))
}

/// Returns a payment, optionally once it is decided or final.
#[utoipa::path(get, path = "/v1/payments/{id}",
    params(("id" = String, Path, pattern = "^[0-9a-f]{32}$"), WaitQuery),
    responses((status = OK, description = "The payment", body = Payment)))]
async fn get_payment(
    State(handle): Handle,
    Path(id): Path<PaymentId>,
    Query(query): Query<WaitQuery>,
) -> Answer<Payment> {
    let (deadline, wait) = (compute_deadline(&handle, query)?, query.wait.unwrap_or(Wait::None));
    loop {
        let timeout = MAX_NODE_WAIT.min(deadline - handle.clock.get_instant());
        let request = Request::GetPayment { id, wait: wait.into(), timeout };
        let payment = Payment::from(&*call_node!(handle, request, Response::Payment));
        let is_met = match payment.status {
            PaymentStatus::Saved | PaymentStatus::Failed | PaymentStatus::Unknown => true,
            PaymentStatus::Committed => wait != Wait::Final,
            PaymentStatus::Pending | PaymentStatus::Recovering => false,
        };
        if is_met || deadline <= handle.clock.get_instant() {
            return Ok(add_locked_funds(&handle, payment).await);
        }
    }
}

/// Fails a payment that is still pending. Any other status stays as it is.
#[utoipa::path(post, path = "/v1/payments/{id}/cancel",
    params(("id" = String, Path, pattern = "^[0-9a-f]{32}$")),
    responses((status = OK, description = "The payment", body = Payment)))]
async fn cancel_payment(State(handle): Handle, Path(id): Path<PaymentId>) -> Answer<Payment> {
    let payment = call_node!(handle, Request::CancelPayment { id }, Response::Payment);
    Ok(add_locked_funds(&handle, (&*payment).into()).await)
}

/// Adds what a failed `payment` still has locked. An error here must not hide the payment's result.
async fn add_locked_funds(handle: &NodeHandle, mut payment: Payment) -> Json<Payment> {
    if let Some(failure) = &mut payment.failure
        && let Ok(Response::LockedFunds(locked)) =
            handle.call_node(Request::GetLockedFunds { id: payment.id }).await
    {
        failure.set_locked_funds(locked);
    }
    Json(payment)
}

/// Decodes an invoice or an address without paying it.
#[utoipa::path(post, path = "/v1/decode",
    responses((status = OK, description = "The content", body = Target)))]
async fn decode_target(State(handle): Handle, Json(body): Json<TextRequest>) -> Answer<Target> {
    let mut target = Target::from(body.text.parse::<text::Target>().map_err(ApiError::from)?);
    if target.amount_cents.is_some() {
        let request = Request::FindInvoicePayment { invoice: body.text };
        target.payment = call_node!(handle, request, Response::Payments).first().map(Payment::from);
    }
    Ok(Json(target))
}

/// Returns the size of a page: `limit`, or the default.
pub(super) fn check_page_limit(limit: Option<usize>) -> Result<usize, ErrorBody> {
    let limit = limit.unwrap_or(50);
    if !(1..=HistoryQuery::MAX_LIMIT).contains(&limit) {
        let message = format!("limit is {limit}; expected 1 to {}", HistoryQuery::MAX_LIMIT);
        return Err(ErrorBody::new(ErrorCode::InvalidRequest, message));
    }
    Ok(limit)
}

/// Returns one page of the history, newest first.
#[utoipa::path(get, path = "/v1/history", params(HistoryQuery),
    responses((status = OK, description = "The page", body = HistoryPage)))]
async fn list_history(
    State(handle): Handle,
    Query(query): Query<HistoryQuery>,
) -> Answer<HistoryPage> {
    let limit = check_page_limit(query.limit)?;
    let times = query.since.unwrap_or(0)..query.until.unwrap_or(u64::MAX);
    let is_filtered = query.since.or(query.until).is_some();
    let page_size = if is_filtered { HistoryQuery::MAX_LIMIT } else { limit };
    let (mut entries, mut before) = (Vec::new(), query.before);
    // A clock can be set back, so an entry that is too old does not end the search.
    while entries.len() < limit && before != Some(0) {
        let request = Request::ListHistory { before, limit: page_size };
        let page = call_node!(handle, request, Response::History);
        before = Some(page.last().map_or(0, |entry| entry.sequence));
        entries.extend(page.into_iter().filter(|entry| times.contains(&entry.time.0)));
    }
    entries.truncate(limit);
    let next_before = entries.get(limit - 1).map(|it| it.sequence).filter(|&it| it > 0);
    Ok(Json(HistoryPage {
        entries: entries.into_iter().map(HistoryEntry::from).collect(),
        next_before,
    }))
}

/// Returns all channels with their open locks, and then the proposals as of the last ledger visit.
#[utoipa::path(get, path = "/v1/channels",
    responses((status = OK, description = "The channels", body = Vec<Channel>)))]
async fn list_channels(State(handle): Handle) -> Answer<Vec<Channel>> {
    let channels = call_node!(handle, Request::ListChannels, Response::Channels);
    let mut proposals = call_node!(handle, Request::ListProposals, Response::Proposals);
    proposals.retain(|proposal| channels.iter().all(|channel| channel.id != proposal.id));
    let proposals = proposals.into_iter().map(Channel::from);
    Ok(Json(channels.into_iter().map(Channel::from).chain(proposals).collect()))
}

/// Agrees to a channel at the ledger. It opens when both ends have agreed.
#[utoipa::path(post, path = "/v1/channels",
    responses((status = OK, description = "The open or proposed channel", body = OpenChannelResponse)))]
async fn open_channel(
    State(handle): Handle,
    Json(body): Json<OpenChannelRequest>,
) -> Answer<OpenChannelResponse> {
    Ok(Json(describe_opening(handle.call_node(body.into()).await?)))
}

/// Agrees to a peer's proposal at the ledger, which opens the channel.
#[utoipa::path(post, path = "/v1/channels/{id}/accept",
    params(("id" = String, Path, pattern = "^[0-9a-f]{16}$")),
    responses((status = OK, description = "The open channel", body = OpenChannelResponse)))]
async fn accept_proposal(
    State(handle): Handle,
    Path(id): Path<ChannelId>,
) -> Answer<OpenChannelResponse> {
    Ok(Json(describe_opening(handle.call_node(Request::AcceptProposal { id }).await?)))
}

fn describe_opening(response: Response) -> OpenChannelResponse {
    match response {
        Response::Channel(view) => {
            OpenChannelResponse { id: view.id, channel: Some((*view).into()) }
        }
        Response::Proposed(id) => OpenChannelResponse { id, channel: None },
        other => unreachable!("expected a channel or a proposal, got {other:?}"),
    }
}

/// Starts to close a channel. The node submits the close when it reaches the ledger.
///
/// For a proposal, withdraws or declines it, which needs the ledger now.
#[utoipa::path(post, path = "/v1/channels/{id}/close",
    params(("id" = String, Path, pattern = "^[0-9a-f]{16}$")),
    responses((status = OK, description = "The channel", body = Channel)))]
async fn close_channel(
    State(handle): Handle,
    Path(id): Path<ChannelId>,
    Json(body): Json<CloseChannelRequest>,
) -> Answer<Channel> {
    Ok(Json(match handle.call_node(Request::CloseChannel { id, mode: body.into() }).await? {
        Response::Channel(view) => (*view).into(),
        Response::Withdrawn(proposal) => Channel::describe_withdrawn(*proposal),
        other => unreachable!("expected a channel or a proposal, got {other:?}"),
    }))
}

/// Streams every later event as server-sent events.
///
/// The stream ends instead of skipping an event. After it ends, subscribe again and then read the
/// history.
#[utoipa::path(get, path = "/v1/events",
    responses((status = OK, description = "The events", body = Event, content_type = "text/event-stream")))]
async fn stream_events(State(handle): Handle) -> impl IntoResponse {
    let mut events = handle.subscribe_events();
    let encode_event =
        |event: Arc<WalletEvent>| sse::Event::default().json_data(Event::from(&*event));
    let stream = futures_util::stream::poll_fn(move |context| {
        events.poll_recv(context).map(|event| event.map(encode_event))
    });
    Sse::new(stream).keep_alive(KeepAlive::default())
}

/// Renders an invoice, an address or a receipt as a QR code.
#[utoipa::path(post, path = "/v1/qr",
    responses((status = OK, description = "The image", body = String, content_type = "image/svg+xml")))]
async fn render_qr_code(Json(body): Json<TextRequest>) -> Result<impl IntoResponse, ErrorBody> {
    let image =
        qr::render_svg(&body.text).map_err(|it| ErrorBody::new(ErrorCode::InvalidRequest, it))?;
    Ok(([(header::CONTENT_TYPE, "image/svg+xml")], image))
}

/// Returns the Prometheus metrics, also while the node is stopped by a storage failure.
#[utoipa::path(get, path = "/metrics",
    responses((status = OK, description = "The metrics", body = String, content_type = "application/openmetrics-text")))]
async fn get_metrics(State(handle): Handle) -> impl IntoResponse {
    let info = request_info(&handle, Request::GetInfo).await.ok();
    ([(header::CONTENT_TYPE, metrics::CONTENT_TYPE)], handle.metrics.encode_text(info.as_deref()))
}
