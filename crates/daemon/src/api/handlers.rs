//! The handlers of the API. Their doc comments are the text of the OpenAPI document.

use axum::body::Bytes;
use axum::extract::{Path, Query, State};
use axum::http::header;
use axum::response::IntoResponse;
use axum::response::sse::{self, KeepAlive, Sse};
use axum::{Extension, Json};
use meshpay_protocol::{ChannelId, InvoiceId, NodeKey, PaymentId, ReservationId};
use meshpay_runtime::Wallet;
use meshpay_runtime::model::*;
use tokio::sync::{Mutex, oneshot};

use super::ErrorResponse;
use super::client_connection::ClientConnection;
use crate::qr;

const METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

type Answer<T> = Result<Json<T>, ErrorResponse>;

/// Returns the node's address, funds, warnings and counters.
#[utoipa::path(get, path = "/v1/info", responses((status = OK, description = "The node", body = Info)))]
pub(super) async fn get_info(State(wallet): State<Wallet>) -> Answer<Info> {
    Ok(Json(wallet.get_info().await?))
}

/// Returns what the wallet owns, what it can pay now and to whom, and what the rest waits for.
#[utoipa::path(get, path = "/v1/funds", responses((status = OK, description = "The funds", body = Funds)))]
pub(super) async fn get_funds(State(wallet): State<Wallet>) -> Answer<Funds> {
    Ok(Json(wallet.get_funds().await?))
}

/// Syncs with the ledger now: opens agreed channels, submits closes and reads the account.
#[utoipa::path(post, path = "/v1/ledger/visit",
    responses((status = OK, description = "The node after the sync", body = Info)))]
pub(super) async fn visit_ledger(State(wallet): State<Wallet>) -> Answer<Info> {
    Ok(Json(wallet.visit_ledger().await?))
}

/// Pays an invoice or an address.
///
/// The answer comes at the status `wait`, or at the deadline. A failed payment is an answer, not
/// an error. After a lost connection, send the same request with `is_repeat`.
#[utoipa::path(post, path = "/v1/payments",
    responses((status = OK, description = "The payment", body = Payment)))]
pub(super) async fn create_payment(
    State(wallet): State<Wallet>,
    Extension(connection): Extension<ClientConnection>,
    Json(mut request): Json<PayRequest>,
) -> Answer<Payment> {
    request.sent_at_ms = request.sent_at_ms.or(connection.arrival_time.get_unix_ms());
    Ok(Json(wallet.create_payment(request).await?))
}

/// Pays each recipient of a list once.
///
/// The answer comes when every payment is final or past its deadline. Send the same request again
/// after a lost connection, or to retry the rows that are not `paid`: one `batch` never pays a
/// recipient twice.
#[utoipa::path(post, path = "/v1/batches",
    responses((status = OK, description = "The state of each row", body = BatchResult)))]
pub(super) async fn pay_batch(
    State(wallet): State<Wallet>,
    Extension(connection): Extension<ClientConnection>,
    Json(request): Json<BatchRequest>,
) -> Answer<BatchResult> {
    Ok(Json(wallet.pay_batch_until(request, move || connection.is_closed()).await?))
}

/// Returns the payments that are not final.
#[utoipa::path(get, path = "/v1/payments",
    responses((status = OK, description = "The payments", body = Vec<Payment>)))]
pub(super) async fn list_active_payments(State(wallet): State<Wallet>) -> Answer<Vec<Payment>> {
    Ok(Json(wallet.list_active_payments().await?))
}

/// Returns a payment, optionally once it is decided or final.
#[utoipa::path(get, path = "/v1/payments/{id}",
    params(("id" = String, Path, pattern = "^[0-9a-f]{32}$"), WaitQuery),
    responses((status = OK, description = "The payment", body = Payment)))]
pub(super) async fn get_payment(
    State(wallet): State<Wallet>,
    Path(id): Path<PaymentId>,
    Query(query): Query<WaitQuery>,
) -> Answer<Payment> {
    Ok(Json(wallet.get_payment(id, query).await?))
}

/// Fails a payment that is still pending. Any other status stays as it is.
#[utoipa::path(post, path = "/v1/payments/{id}/cancel",
    params(("id" = String, Path, pattern = "^[0-9a-f]{32}$")),
    responses((status = OK, description = "The payment", body = Payment)))]
pub(super) async fn cancel_payment(
    State(wallet): State<Wallet>,
    Path(id): Path<PaymentId>,
) -> Answer<Payment> {
    Ok(Json(wallet.cancel_payment(id).await?))
}

/// Returns what a payment would cost now, or the most that can be sent. It reserves nothing.
#[utoipa::path(post, path = "/v1/quotes",
    responses((status = OK, description = "The cost, or why there is none", body = Quote)))]
pub(super) async fn create_quote(
    State(wallet): State<Wallet>,
    Json(request): Json<QuoteRequest>,
) -> Answer<Quote> {
    Ok(Json(wallet.create_quote(request).await?))
}

/// Decodes an invoice or an address without paying it.
#[utoipa::path(post, path = "/v1/decode",
    responses((status = OK, description = "The content", body = Target)))]
pub(super) async fn decode_target(
    State(wallet): State<Wallet>,
    Json(request): Json<TextRequest>,
) -> Answer<Target> {
    Ok(Json(wallet.decode_target(request).await?))
}

/// Checks that the payee has signed a receipt. An invalid receipt is an answer, not an error.
#[utoipa::path(post, path = "/v1/receipts/verify",
    responses((status = OK, description = "The verdict", body = ReceiptVerdict)))]
pub(super) async fn verify_receipt(Json(request): Json<ReceiptRequest>) -> Answer<ReceiptVerdict> {
    Ok(Json(request.verify_receipt()?))
}

/// Returns one page of the history, newest first.
#[utoipa::path(get, path = "/v1/history", params(HistoryQuery),
    responses((status = OK, description = "The page", body = HistoryPage)))]
pub(super) async fn list_history(
    State(wallet): State<Wallet>,
    Query(query): Query<HistoryQuery>,
) -> Answer<HistoryPage> {
    Ok(Json(wallet.list_history(query).await?))
}

/// Returns all channels with their open locks, and then the proposals as of the last ledger sync.
#[utoipa::path(get, path = "/v1/channels",
    responses((status = OK, description = "The channels", body = Vec<Channel>)))]
pub(super) async fn list_channels(State(wallet): State<Wallet>) -> Answer<Vec<Channel>> {
    Ok(Json(wallet.list_channels().await?))
}

/// Agrees to a channel at the ledger. It opens when both ends have agreed.
#[utoipa::path(post, path = "/v1/channels",
    responses((status = OK, description = "The open or proposed channel", body = OpenChannelResponse)))]
pub(super) async fn open_channel(
    State(wallet): State<Wallet>,
    Extension(connection): Extension<ClientConnection>,
    Json(request): Json<OpenChannelRequest>,
) -> Answer<OpenChannelResponse> {
    connection.check_abandonment()?;
    Ok(Json(wallet.open_channel(request).await?))
}

/// Agrees to a peer's proposal at the ledger, which opens the channel.
#[utoipa::path(post, path = "/v1/channels/{id}/accept",
    params(("id" = String, Path, pattern = "^[0-9a-f]{16}$")),
    responses((status = OK, description = "The open channel", body = OpenChannelResponse)))]
pub(super) async fn accept_proposal(
    State(wallet): State<Wallet>,
    Extension(connection): Extension<ClientConnection>,
    Path(id): Path<ChannelId>,
) -> Answer<OpenChannelResponse> {
    connection.check_abandonment()?;
    Ok(Json(wallet.accept_proposal(id).await?))
}

/// Queues a refill of an open channel from the ledger account, and starts a ledger sync.
///
/// The channel's `refill` shows it until the ledger has certified it.
#[utoipa::path(post, path = "/v1/channels/{id}/refill",
    params(("id" = String, Path, pattern = "^[0-9a-f]{16}$")),
    responses((status = OK, description = "The channel", body = Channel)))]
pub(super) async fn refill_channel(
    State(wallet): State<Wallet>,
    Extension(connection): Extension<ClientConnection>,
    Path(id): Path<ChannelId>,
    Json(request): Json<RefillChannelRequest>,
) -> Answer<Channel> {
    connection.check_abandonment()?;
    Ok(Json(wallet.refill_channel(id, request).await?))
}

/// Starts to close a channel. The node submits the close when it reaches the ledger.
///
/// For a proposal, withdraws or declines it, which needs the ledger now.
#[utoipa::path(post, path = "/v1/channels/{id}/close",
    params(("id" = String, Path, pattern = "^[0-9a-f]{16}$")),
    responses((status = OK, description = "The channel", body = Channel)))]
pub(super) async fn close_channel(
    State(wallet): State<Wallet>,
    Extension(connection): Extension<ClientConnection>,
    Path(id): Path<ChannelId>,
    Json(request): Json<CloseChannelRequest>,
) -> Answer<Channel> {
    connection.check_abandonment()?;
    Ok(Json(wallet.close_channel(id, request).await?))
}

/// Creates an invoice.
#[utoipa::path(post, path = "/v1/invoices",
    responses((status = OK, description = "The open invoice", body = Invoice)))]
pub(super) async fn create_invoice(
    State(wallet): State<Wallet>,
    Json(request): Json<InvoiceRequest>,
) -> Answer<Invoice> {
    Ok(Json(wallet.create_invoice(request).await?))
}

/// Returns an invoice, optionally once it is neither open nor checking.
#[utoipa::path(get, path = "/v1/invoices/{id}",
    params(("id" = String, Path, pattern = "^[0-9a-f]{16}$"), WaitQuery),
    responses((status = OK, description = "The invoice", body = Invoice)))]
pub(super) async fn get_invoice(
    State(wallet): State<Wallet>,
    Path(id): Path<InvoiceId>,
    Query(query): Query<WaitQuery>,
) -> Answer<Invoice> {
    Ok(Json(wallet.get_invoice(id, query).await?))
}

/// Returns one page of the invoices, newest first.
#[utoipa::path(get, path = "/v1/invoices", params(InvoiceQuery),
    responses((status = OK, description = "The page", body = InvoicePage)))]
pub(super) async fn list_invoices(
    State(wallet): State<Wallet>,
    Query(query): Query<InvoiceQuery>,
) -> Answer<InvoicePage> {
    Ok(Json(wallet.list_invoices(query).await?))
}

/// Makes an invoice take no new payment.
///
/// The answer is `checking` while a payment is under way, which may still pay it. A final status
/// stays as it is.
#[utoipa::path(post, path = "/v1/invoices/{id}/cancel",
    params(("id" = String, Path, pattern = "^[0-9a-f]{16}$")),
    responses((status = OK, description = "The invoice", body = Invoice)))]
pub(super) async fn cancel_invoice(
    State(wallet): State<Wallet>,
    Path(id): Path<InvoiceId>,
) -> Answer<Invoice> {
    Ok(Json(wallet.cancel_invoice(id).await?))
}

/// Sets or removes the name that payers see on this wallet's invoices and its address.
#[utoipa::path(post, path = "/v1/name",
    responses((status = OK, description = "The node", body = Info)))]
pub(super) async fn set_name(
    State(wallet): State<Wallet>,
    Json(request): Json<NameRequest>,
) -> Answer<Info> {
    Ok(Json(wallet.set_name(request).await?))
}

/// Returns the saved payees, sorted by name.
#[utoipa::path(get, path = "/v1/payees",
    responses((status = OK, description = "The payees", body = Vec<Payee>)))]
pub(super) async fn list_payees(State(wallet): State<Wallet>) -> Answer<Vec<Payee>> {
    Ok(Json(wallet.list_payees().await?))
}

/// Saves an address under a name, or renames the payee with the same key.
#[utoipa::path(post, path = "/v1/payees",
    responses((status = OK, description = "The payee", body = Payee)))]
pub(super) async fn save_payee(
    State(wallet): State<Wallet>,
    Json(request): Json<PayeeRequest>,
) -> Answer<Payee> {
    Ok(Json(wallet.save_payee(request).await?))
}

/// Removes the payee with this public key, if there is one.
#[utoipa::path(delete, path = "/v1/payees/{key}",
    params(("key" = String, Path, pattern = "^[0-9a-f]{64}$")),
    responses((status = OK, description = "The remaining payees", body = Vec<Payee>)))]
pub(super) async fn remove_payee(
    State(wallet): State<Wallet>,
    Path(key): Path<NodeKey>,
) -> Answer<Vec<Payee>> {
    Ok(Json(wallet.remove_payee(key).await?))
}

/// Returns whether the node has a record of every payment that it has made to this public key.
///
/// It is `complete` only once the node has synced with the ledger since its start.
#[utoipa::path(get, path = "/v1/history/{key}",
    params(("key" = String, Path, pattern = "^[0-9a-f]{64}$")),
    responses((status = OK, description = "`complete`, `unverified` or `lost`", body = String,
        content_type = "application/json")))]
pub(super) async fn get_sent_history(
    State(wallet): State<Wallet>,
    Path(key): Path<NodeKey>,
) -> Answer<HistoryState> {
    Ok(Json(wallet.get_sent_history(key).await?))
}

/// Returns the node's `known_channel_history` for its payments to this public key.
#[utoipa::path(get, path = "/v1/history/{key}/known-channels",
    params(("key" = String, Path, pattern = "^[0-9a-f]{64}$")),
    responses((status = OK, description = "`complete`, `unverified` or `lost`", body = String,
        content_type = "application/json")))]
pub(super) async fn get_known_channel_history(
    State(wallet): State<Wallet>,
    Path(key): Path<NodeKey>,
) -> Answer<HistoryState> {
    Ok(Json(wallet.get_known_channel_history(key).await?))
}

/// Asks the node with this public key for the ids with which this node has paid its address.
///
/// The error is `expired` if it does not answer in time. A request with `is_repeat` recovers the
/// receipt of each.
#[utoipa::path(get, path = "/v1/history/{key}/paid",
    params(("key" = String, Path, pattern = "^[0-9a-f]{64}$"), PaidIdsQuery),
    responses((status = OK, description = "The payment ids", body = Vec<String>)))]
pub(super) async fn list_paid_ids(
    State(wallet): State<Wallet>,
    Path(key): Path<NodeKey>,
    Query(query): Query<PaidIdsQuery>,
) -> Answer<Vec<PaymentId>> {
    Ok(Json(wallet.list_paid_ids(key, query).await?))
}

/// As `/v1/history/{key}/paid`, with each payment's amount and deadline.
#[utoipa::path(get, path = "/v1/history/{key}/payee-records",
    params(("key" = String, Path, pattern = "^[0-9a-f]{64}$"), PaidIdsQuery),
    responses((status = OK, description = "The payments", body = Vec<PayeeRecord>)))]
pub(super) async fn list_payee_records(
    State(wallet): State<Wallet>,
    Path(key): Path<NodeKey>,
    Query(query): Query<PaidIdsQuery>,
) -> Answer<Vec<PayeeRecord>> {
    Ok(Json(wallet.list_payee_records(key, query).await?))
}

/// Prepares the refund of the payment that a receipt of this node names. It pays nothing.
///
/// To refund, send the answer's `id`, `target`, `amount_cents` and `memo` to `/v1/payments`. The
/// `id` stays the same until that payment has failed, so one payment is refunded at most once.
/// A wallet that may have lost history asks the payer first; the error is `expired` without an answer in time.
#[utoipa::path(post, path = "/v1/refunds", params(PaidIdsQuery),
    responses((status = OK, description = "The refund", body = Refund)))]
pub(super) async fn prepare_refund(
    State(wallet): State<Wallet>,
    Query(query): Query<PaidIdsQuery>,
    Json(request): Json<TextRequest>,
) -> Answer<Refund> {
    Ok(Json(wallet.prepare_refund_with_timeout(request, query).await?))
}

/// Returns the reservations of this node and at this node, and the latest that failed.
#[utoipa::path(get, path = "/v1/reservations",
    responses((status = OK, description = "The reservations", body = Vec<Reservation>)))]
pub(super) async fn list_reservations(State(wallet): State<Wallet>) -> Answer<Vec<Reservation>> {
    Ok(Json(wallet.list_reservations().await?))
}

/// Starts to reserve money at a payee. Payments to it then use the reservation by themselves.
#[utoipa::path(post, path = "/v1/reservations",
    responses((status = OK, description = "The reservation, still opening", body = Reservation)))]
pub(super) async fn open_reservation(
    State(wallet): State<Wallet>,
    Extension(connection): Extension<ClientConnection>,
    Json(mut request): Json<ReservationRequest>,
) -> Answer<Reservation> {
    request.sent_at_ms = request.sent_at_ms.or(connection.arrival_time.get_unix_ms());
    Ok(Json(wallet.open_reservation(request).await?))
}

/// Starts to return the unspent money of a reservation to its payer. Either end may ask.
#[utoipa::path(post, path = "/v1/reservations/{id}/close",
    params(("id" = String, Path, pattern = "^[0-9a-f]{16}$")),
    responses((status = OK, description = "The reservation", body = Reservation)))]
pub(super) async fn close_reservation(
    State(wallet): State<Wallet>,
    Extension(connection): Extension<ClientConnection>,
    Path(id): Path<ReservationId>,
) -> Answer<Reservation> {
    connection.check_abandonment()?;
    Ok(Json(wallet.close_reservation(id).await?))
}

/// Plans where to reserve for an outage, and starts to open that unless it is a dry run.
#[utoipa::path(post, path = "/v1/prepare",
    responses((status = OK, description = "The plan, with its reservations still opening", body = Preparation)))]
pub(super) async fn prepare_for_outage(
    State(wallet): State<Wallet>,
    Extension(connection): Extension<ClientConnection>,
    Json(request): Json<PrepareRequest>,
) -> Answer<Preparation> {
    connection.check_abandonment()?;
    Ok(Json(wallet.prepare_for_outage(request).await?))
}

/// Sets when this phone relays other nodes' messages.
#[utoipa::path(post, path = "/v1/power/mode",
    responses((status = OK, description = "The node", body = Info)))]
pub(super) async fn set_power_mode(
    State(wallet): State<Wallet>,
    Json(request): Json<PowerModeRequest>,
) -> Answer<Info> {
    Ok(Json(wallet.set_power_mode(request).await?))
}

/// Tells the node of the device's screen, battery and charger.
#[utoipa::path(post, path = "/v1/power/device",
    responses((status = OK, description = "The node", body = Info)))]
pub(super) async fn report_device_status(
    State(wallet): State<Wallet>,
    Json(status): Json<DeviceStatus>,
) -> Answer<Info> {
    Ok(Json(wallet.report_device_status(status).await?))
}

/// Turns automatic reservations on or off.
#[utoipa::path(post, path = "/v1/reservations/automatic",
    responses((status = OK, description = "The node", body = Info)))]
pub(super) async fn set_automatic_reservations(
    State(wallet): State<Wallet>,
    Extension(connection): Extension<ClientConnection>,
    Json(request): Json<AutomaticReservationsRequest>,
) -> Answer<Info> {
    connection.check_abandonment()?;
    Ok(Json(wallet.set_automatic_reservations(request).await?))
}

/// Returns this node's sales, refunds and net takings, and warns if its channels are filling.
#[utoipa::path(get, path = "/v1/takings", params(TakingsQuery),
    responses((status = OK, description = "The takings", body = Takings)))]
pub(super) async fn get_takings(
    State(wallet): State<Wallet>,
    Query(query): Query<TakingsQuery>,
) -> Answer<Takings> {
    Ok(Json(wallet.get_takings(query).await?))
}

/// Returns what the roster said of this wallet at the last ledger sync, or null if it does not list it.
#[utoipa::path(get, path = "/v1/town/membership",
    responses((status = OK, description = "The membership", body = Option<Membership>)))]
pub(super) async fn get_membership(State(wallet): State<Wallet>) -> Answer<Option<Membership>> {
    Ok(Json(wallet.get_membership().await?))
}

/// Accepts planned channels at the ledger. Each opens once its peer has accepted it too.
#[utoipa::path(post, path = "/v1/town/join",
    responses((status = OK, description = "The membership", body = Membership)))]
pub(super) async fn join_town(
    State(wallet): State<Wallet>,
    Extension(connection): Extension<ClientConnection>,
    Json(request): Json<JoinRequest>,
) -> Answer<Membership> {
    connection.check_abandonment()?;
    Ok(Json(wallet.join_town(request).await?))
}

/// Sets whether the town's kiosks and its operator learn how full this wallet's channels are.
#[utoipa::path(post, path = "/v1/town/sharing",
    responses((status = OK, description = "The membership", body = Membership)))]
pub(super) async fn set_fill_level_sharing(
    State(wallet): State<Wallet>,
    Json(request): Json<SharingRequest>,
) -> Answer<Membership> {
    Ok(Json(wallet.set_fill_level_sharing(request).await?))
}

/// Returns what this kiosk knows of the town's kiosks and vendors, and starts to ask them again.
#[utoipa::path(get, path = "/v1/town/status",
    responses((status = OK, description = "The town", body = TownStatus)))]
pub(super) async fn get_town_status(State(wallet): State<Wallet>) -> Answer<TownStatus> {
    Ok(Json(wallet.get_town_status().await?))
}

/// Streams every later event as server-sent events.
///
/// The stream ends instead of skipping an event. After it ends, subscribe again and then read the
/// history.
#[utoipa::path(get, path = "/v1/events",
    responses((status = OK, description = "The events", body = Event, content_type = "text/event-stream")))]
pub(super) async fn stream_events(State(wallet): State<Wallet>) -> impl IntoResponse {
    let mut events = wallet.subscribe_events();
    let stream = futures_util::stream::poll_fn(move |context| {
        events.poll_event(context).map(|event| event.map(|it| sse::Event::default().json_data(it)))
    });
    Sse::new(stream).keep_alive(KeepAlive::default())
}

/// Renders an invoice, an address or a receipt as a QR code.
#[utoipa::path(post, path = "/v1/qr",
    responses((status = OK, description = "The image", body = String, content_type = "image/svg+xml")))]
pub(super) async fn render_qr_code(
    Json(body): Json<TextRequest>,
) -> Result<impl IntoResponse, ErrorResponse> {
    let image =
        qr::render_svg(&body.text).map_err(|it| ErrorBody::new(ErrorCode::InvalidRequest, it))?;
    Ok(([(header::CONTENT_TYPE, "image/svg+xml")], image))
}

/// Reads the QR codes in a camera frame, which has one byte of luminance per pixel, row by row.
#[utoipa::path(post, path = "/v1/scans", params(FrameQuery),
    request_body(content = String, content_type = "application/octet-stream"),
    responses((status = OK, description = "The codes", body = Scan)))]
pub(super) async fn scan_frame(Query(query): Query<FrameQuery>, pixels: Bytes) -> Answer<Scan> {
    // One frame at a time, on a thread of its own: the node's commits need the blocking pool.
    static SCAN_LOCK: Mutex<()> = Mutex::const_new(());
    let guard = SCAN_LOCK.lock().await;
    let (sender, receiver) = oneshot::channel();
    let thread = std::thread::Builder::new().name("scanner".into()).spawn(move || {
        let _guard = guard;
        sender.send(qr::scan_frame(query.width, &pixels)).ok();
    });
    thread.map_err(|cause| ErrorBody::new(ErrorCode::Unavailable, cause))?;
    Ok(Json(receiver.await.map_err(|cause| ErrorBody::new(ErrorCode::Unavailable, cause))??))
}

/// Returns the Prometheus metrics, also while the node is stopped by a storage failure.
#[utoipa::path(get, path = "/metrics",
    responses((status = OK, description = "The metrics", body = String, content_type = "application/openmetrics-text")))]
pub(super) async fn get_metrics(State(wallet): State<Wallet>) -> impl IntoResponse {
    ([(header::CONTENT_TYPE, METRICS_CONTENT_TYPE)], wallet.encode_metrics().await)
}
