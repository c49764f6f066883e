//! An asynchronous client of the HTTP API.

use std::error::Error;
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use http_body_util::{BodyExt, Full};
use hyper::body::{Bytes, Incoming};
use hyper::{Method, Request, Response, StatusCode, header};
use hyper_util::client::legacy::Client as HttpClient;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::{TokioExecutor, TokioTimer};
use meshpay_protocol::{ChannelId, InvoiceId, NodeKey, PaymentId, ReservationId};
use meshpay_runtime::client::CallError;
use meshpay_runtime::clock::{get_boot_time, get_system_time};
use meshpay_runtime::model::*;
use meshpay_runtime::{Home, HomeError};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::watch;

use crate::page_key::{Challenge, LOCATION_PATH, PageKey, PageLocation};
use crate::signature::{NONCE_HEADER, PROOF_HEADER, Signer};

const REPEAT_INTERVAL: Duration = Duration::from_millis(200);
/// How long a request without an effect is repeated while the node is at a limit.
const LIMIT_TIMEOUT: Duration = Duration::from_secs(3);
/// Well below the node's own limit, so that the node does not close a connection as it is reused.
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);

/// Why a call has no result.
#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    /// The home directory cannot be read. The request was not sent.
    #[error(transparent)]
    Home(#[from] HomeError),
    /// No node is listening at a known address. The request was not sent.
    #[error("{0}")]
    NotRunning(String),
    /// The connection ended before the answer. The request may have taken effect.
    #[error("the connection to the node was lost: {0}")]
    Disconnected(String),
    /// The node answered with an error.
    #[error(transparent)]
    Api(#[from] ErrorBody),
    /// The answer is not one of this API.
    #[error("the node's answer is invalid: {0}")]
    InvalidResponse(String),
}

impl ClientError {
    /// Whether the node is down or restarting, so that a repeat of the request may succeed.
    pub fn is_transient(&self) -> bool {
        self.is_ambiguous()
            || matches!(
                self,
                Self::NotRunning(_) | Self::Api(ErrorBody { code: ErrorCode::Unavailable, .. })
            )
    }

    /// Whether the request may have taken effect.
    pub fn is_ambiguous(&self) -> bool {
        matches!(
            self,
            Self::Disconnected(_) | Self::Api(ErrorBody { code: ErrorCode::Interrupted, .. })
        )
    }
}

impl CallError for ClientError {
    fn to_body(&self) -> ErrorBody {
        match self {
            Self::Api(body) => body.clone(),
            Self::Disconnected(_) => ErrorBody::new(ErrorCode::Interrupted, self),
            Self::NotRunning(_) => ErrorBody::new(ErrorCode::Unavailable, self),
            Self::Home(_) | Self::InvalidResponse(_) => {
                ErrorBody::new(ErrorCode::InvalidRequest, self)
            }
        }
    }
}

impl From<hyper::Error> for ClientError {
    fn from(error: hyper::Error) -> Self {
        Self::Disconnected(error.to_string())
    }
}

fn decode_json<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, ClientError> {
    serde_json::from_slice(bytes).map_err(|error| ClientError::InvalidResponse(error.to_string()))
}

/// Sends a request that has no effect. Its interruption thus leaves nothing in doubt, and it can be
/// repeated while the node limits the request rate.
async fn run_query<T, F: Future<Output = Result<T, ClientError>>>(
    send: impl Fn() -> F,
) -> Result<T, ClientError> {
    let deadline = get_boot_time() + LIMIT_TIMEOUT;
    loop {
        match send().await {
            Err(ClientError::Api(ErrorBody { code: ErrorCode::LimitReached, .. }))
                if get_boot_time() < deadline => {}
            Err(error) if error.is_ambiguous() => {
                return Err(ErrorBody::new(ErrorCode::Unavailable, error).into());
            }
            result => return result,
        }
        tokio::time::sleep(REPEAT_INTERVAL).await;
    }
}

fn format_page_query(before: Option<u64>, limit: usize) -> String {
    let before = before.map(|sequence| format!("&before={sequence}")).unwrap_or_default();
    format!("limit={limit}{before}")
}

fn build_http_client(max_idle_count: usize) -> HttpClient<HttpConnector, Full<Bytes>> {
    HttpClient::builder(TokioExecutor::new())
        .pool_timer(TokioTimer::new())
        .pool_idle_timeout(IDLE_TIMEOUT)
        .pool_max_idle_per_host(max_idle_count)
        .build_http()
}

/// Calls the node of one home directory. Each call looks the node up, so a client outlives restarts
/// of the node. By default a call opens its own connection and has no timeout.
///
/// The client signs its requests and never sends the token, since another process may have the port.
#[derive(Clone, Debug)]
pub struct Client {
    home: Home,
    timeout: Duration,
    http: HttpClient<HttpConnector, Full<Bytes>>,
    /// The nonce of the node's process, or empty if it is not known.
    nonce: watch::Sender<String>,
}

impl Client {
    /// Creates a client without accessing the home directory.
    pub fn from_home(home: &Home) -> Self {
        let nonce = watch::Sender::default();
        Self { home: home.clone(), timeout: Duration::MAX, http: build_http_client(0), nonce }
    }

    /// Reuses connections, which saves the node CPU time at thousands of calls a second
    /// (`journal/measurements/node-throughput.md`). It is off by default, because a call just after the node has
    /// stopped may then fail with an [ambiguous](ClientError::is_ambiguous) error.
    #[must_use]
    pub fn with_keep_alive(self) -> Self {
        Self { http: build_http_client(usize::MAX), ..self }
    }

    /// Makes a call fail with [`ClientError::Disconnected`] if its answer does not start within
    /// `timeout`.
    #[must_use]
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// Returns the API's address, once the server there has proved to be the node.
    pub async fn verify_address(&self) -> Result<SocketAddr, ClientError> {
        run_query(|| async {
            let (address, response) =
                self.exchange_request(&Method::GET, "/v1/info", Bytes::new()).await?;
            if response.headers().contains_key(PROOF_HEADER) {
                return Ok(address);
            }
            Err(ClientError::Api(read_json(response.into_body()).await?))
        })
        .await
    }

    /// Returns the address and the token of the owner's page. Both end with the node's process.
    pub async fn locate_page(&self) -> Result<(SocketAddr, String), ClientError> {
        let (api_address, challenge): (_, Challenge) =
            (self.verify_address().await?, rand::random());
        let uri =
            format!("http://{api_address}{LOCATION_PATH}?challenge={}", hex::encode(challenge));
        let request = self.http.get(uri.parse().expect("the challenge is hexadecimal"));
        let read_location = async {
            read_json(request.await.map_err(|_| self.report_not_running())?.into_body()).await
        };
        let result = tokio::time::timeout(self.timeout, read_location).await;
        let PageLocation { address, nonce, proof } =
            result.map_err(|_| self.report_not_running())??;
        let key = PageKey::derive(&self.home.read_token()?);
        if proof != key.compute_proof(challenge, address, &nonce) {
            let message = format!("the server at {api_address} is not this wallet's node");
            return Err(ClientError::NotRunning(message));
        }
        Ok((address, key.derive_token(address, &nonce)))
    }

    /// Returns the node's identity, funds and counters.
    pub async fn get_info(&self) -> Result<Info, ClientError> {
        self.get("/v1/info").await
    }

    /// Returns what the wallet owns, what it can pay now and to whom, and what the rest waits for.
    pub async fn get_funds(&self) -> Result<Funds, ClientError> {
        self.get("/v1/funds").await
    }

    /// Sets or removes the name on the wallet's invoices and its address.
    pub async fn set_name(&self, name: Option<String>) -> Result<Info, ClientError> {
        self.post("/v1/name", &NameRequest { name }).await
    }

    /// Creates an invoice.
    pub async fn create_invoice(&self, request: &InvoiceRequest) -> Result<Invoice, ClientError> {
        self.post("/v1/invoices", request).await
    }

    /// Returns an invoice once it is neither open nor checking, or after `timeout`, which may be zero.
    pub async fn wait_for_invoice(
        &self,
        id: InvoiceId,
        timeout: Duration,
    ) -> Result<Invoice, ClientError> {
        self.wait_across_restarts(&format!("/v1/invoices/{id}?wait=final"), timeout).await
    }

    /// Returns the newest `limit` invoices below the position `before`.
    pub async fn list_invoices(
        &self,
        before: Option<u64>,
        limit: usize,
    ) -> Result<InvoicePage, ClientError> {
        self.get(&format!("/v1/invoices?{}", format_page_query(before, limit))).await
    }

    /// Makes an invoice take no new payment.
    pub async fn cancel_invoice(&self, id: InvoiceId) -> Result<Invoice, ClientError> {
        self.post(&format!("/v1/invoices/{id}/cancel"), &()).await
    }

    /// Returns what a payment would cost now, or the most that can be sent to an address.
    pub async fn create_quote(&self, request: &QuoteRequest) -> Result<Quote, ClientError> {
        run_query(|| self.post("/v1/quotes", request)).await
    }

    /// Fails a payment if it is still pending.
    pub async fn cancel_payment(&self, id: PaymentId) -> Result<Payment, ClientError> {
        self.post(&format!("/v1/payments/{id}/cancel"), &()).await
    }

    /// Returns the content of an invoice or an address, and this node's payment of the invoice.
    pub async fn decode_target(&self, text: String) -> Result<Target, ClientError> {
        let request = TextRequest { text };
        run_query(|| self.post("/v1/decode", &request)).await
    }

    /// Sends one request to pay, with `sent_at_ms` set to now unless the caller has set it.
    pub async fn pay(&self, request: &PayRequest) -> Result<Payment, ClientError> {
        let sent_at_ms = request.sent_at_ms.or(Some(get_system_time().as_millis() as u64));
        self.post("/v1/payments", &PayRequest { sent_at_ms, ..request.clone() }).await
    }

    /// Pays, and repeats the request until its deadline while the node restarts (S8). After an
    /// error that is not [ambiguous](ClientError::is_ambiguous), this call has paid nothing.
    pub async fn pay_with_repeats(&self, mut request: PayRequest) -> Result<Payment, ClientError> {
        let deadline = get_boot_time().saturating_add(request.get_timeout());
        let first_error = match self.pay(&request).await {
            Err(error) if error.is_ambiguous() => error,
            result => return result,
        };
        (request.is_repeat, request.sent_at_ms) = (true, None);
        while get_boot_time() < deadline {
            tokio::time::sleep(REPEAT_INTERVAL).await;
            request.timeout_ms = Some(deadline.saturating_sub(get_boot_time()).as_millis() as u64);
            // No error of a repeat says what became of the first request.
            if let Ok(payment) = self.pay(&request).await {
                return Ok(payment);
            }
        }
        Err(first_error)
    }

    /// Returns a payment once `wait` is met, or after `timeout`.
    pub async fn wait_for_payment(
        &self,
        id: PaymentId,
        wait: Wait,
        timeout: Duration,
    ) -> Result<Payment, ClientError> {
        let path = format!("/v1/payments/{id}?wait={}", get_variant_name(wait));
        self.wait_across_restarts(&path, timeout).await
    }

    /// Returns whether the node has a record of every payment that it has made to `payee`.
    ///
    /// It is `complete` only once the node has synced with the ledger since its start.
    pub async fn get_sent_history(&self, payee: NodeKey) -> Result<HistoryState, ClientError> {
        self.get(&format!("/v1/history/{payee}")).await
    }

    /// As [`get_sent_history`](Self::get_sent_history), for the channels that the node knows.
    pub async fn get_known_channel_history(
        &self,
        payee: NodeKey,
    ) -> Result<HistoryState, ClientError> {
        self.get(&format!("/v1/history/{payee}/known-channels")).await
    }

    /// Asks `payee` for the payments that the node has made to its address.
    pub async fn list_payee_records(
        &self,
        payee: NodeKey,
        timeout: Duration,
    ) -> Result<Vec<PayeeRecord>, ClientError> {
        self.get(&format!("/v1/history/{payee}/payee-records?timeout_ms={}", timeout.as_millis()))
            .await
    }

    /// Prepares the refund of the payment that `receipt` names. It pays nothing.
    /// A node that may have lost history waits up to `timeout` for the payer.
    pub async fn prepare_refund(
        &self,
        receipt: String,
        timeout: Duration,
    ) -> Result<Refund, ClientError> {
        let request = TextRequest { text: receipt };
        let path = format!("/v1/refunds?timeout_ms={}", timeout.as_millis());
        run_query(|| self.post(&path, &request)).await
    }

    /// Returns the payments that are not final.
    pub async fn list_active_payments(&self) -> Result<Vec<Payment>, ClientError> {
        self.get("/v1/payments").await
    }

    /// Returns the newest `limit` entries with a sequence below `before`.
    pub async fn list_history(
        &self,
        before: Option<u64>,
        limit: usize,
    ) -> Result<HistoryPage, ClientError> {
        self.search_history(before, limit, None).await
    }

    /// Like [`list_history`](Self::list_history), with only the entries in the span `times`.
    pub async fn search_history(
        &self,
        before: Option<u64>,
        limit: usize,
        times: Option<Range<u64>>,
    ) -> Result<HistoryPage, ClientError> {
        let times =
            times.map(|it| format!("&since={}&until={}", it.start, it.end)).unwrap_or_default();
        self.get(&format!("/v1/history?{}{times}", format_page_query(before, limit))).await
    }

    /// Returns the history's sent and received payments with `id`.
    pub async fn find_history_entries(&self, id: PaymentId) -> Result<HistoryPage, ClientError> {
        self.get(&format!("/v1/history?id={id}")).await
    }

    /// Returns the sales and refunds of this node in the span `times`.
    pub async fn get_takings(&self, times: Range<u64>) -> Result<Takings, ClientError> {
        self.get(&format!("/v1/takings?since={}&until={}", times.start, times.end)).await
    }

    /// Returns all channels, closed ones too.
    pub async fn list_channels(&self) -> Result<Vec<Channel>, ClientError> {
        self.get("/v1/channels").await
    }

    /// Agrees to a channel at the ledger.
    pub async fn open_channel(
        &self,
        request: &OpenChannelRequest,
    ) -> Result<OpenChannelResponse, ClientError> {
        self.post("/v1/channels", request).await
    }

    /// Agrees to a peer's proposal at the ledger.
    pub async fn accept_proposal(&self, id: ChannelId) -> Result<OpenChannelResponse, ClientError> {
        self.post(&format!("/v1/channels/{id}/accept"), &()).await
    }

    /// Queues a refill of an open channel.
    pub async fn refill_channel(
        &self,
        id: ChannelId,
        request: RefillChannelRequest,
    ) -> Result<Channel, ClientError> {
        self.post(&format!("/v1/channels/{id}/refill"), &request).await
    }

    /// Starts to close a channel, or withdraws or declines a proposal.
    pub async fn close_channel(
        &self,
        id: ChannelId,
        request: CloseChannelRequest,
    ) -> Result<Channel, ClientError> {
        self.post(&format!("/v1/channels/{id}/close"), &request).await
    }

    /// Returns the reservations of both roles.
    pub async fn list_reservations(&self) -> Result<Vec<Reservation>, ClientError> {
        self.get("/v1/reservations").await
    }

    /// Starts to reserve money at a payee, with `sent_at_ms` as for [`pay`](Self::pay).
    pub async fn open_reservation(
        &self,
        request: &ReservationRequest,
    ) -> Result<Reservation, ClientError> {
        let sent_at_ms = request.sent_at_ms.or(Some(get_system_time().as_millis() as u64));
        self.post("/v1/reservations", &ReservationRequest { sent_at_ms, ..request.clone() }).await
    }

    /// Starts to return the unspent money of a reservation.
    pub async fn close_reservation(&self, id: ReservationId) -> Result<Reservation, ClientError> {
        self.post(&format!("/v1/reservations/{id}/close"), &()).await
    }

    /// Plans where to reserve for an outage, and starts to open that unless it is a dry run.
    pub async fn prepare_for_outage(
        &self,
        request: &PrepareRequest,
    ) -> Result<Preparation, ClientError> {
        let send = || self.post("/v1/prepare", request);
        if request.is_dry_run { run_query(send).await } else { send().await }
    }

    /// Sets when the phone relays.
    pub async fn set_power_mode(&self, mode: PowerMode) -> Result<Info, ClientError> {
        self.post("/v1/power/mode", &PowerModeRequest { mode }).await
    }

    /// Tells the node of the screen, the battery and the charger.
    pub async fn report_device_status(&self, status: &DeviceStatus) -> Result<Info, ClientError> {
        self.post("/v1/power/device", status).await
    }

    /// Turns automatic reservations on or off.
    pub async fn set_automatic_reservations(&self, is_enabled: bool) -> Result<Info, ClientError> {
        self.post("/v1/reservations/automatic", &AutomaticReservationsRequest { is_enabled }).await
    }

    /// Returns what the roster said of this wallet at the last ledger sync.
    pub async fn get_membership(&self) -> Result<Option<Membership>, ClientError> {
        self.get("/v1/town/membership").await
    }

    /// Accepts planned channels at the ledger.
    pub async fn join_town(&self, request: &JoinRequest) -> Result<Membership, ClientError> {
        self.post("/v1/town/join", request).await
    }

    /// Sets whether the wallet shares its fill level.
    pub async fn set_fill_level_sharing(
        &self,
        is_enabled: bool,
    ) -> Result<Membership, ClientError> {
        self.post("/v1/town/sharing", &SharingRequest { is_enabled }).await
    }

    /// Returns what this kiosk knows of the town's kiosks and vendors, and starts to ask them again.
    pub async fn get_town_status(&self) -> Result<TownStatus, ClientError> {
        self.get("/v1/town/status").await
    }

    /// Makes the node sync with the ledger now.
    pub async fn visit_ledger(&self) -> Result<Info, ClientError> {
        self.post("/v1/ledger/visit", &()).await
    }

    /// Subscribes to every event from the return of this call on.
    pub async fn subscribe_events(&self) -> Result<EventStream, ClientError> {
        let body = self.send_request(Method::GET, "/v1/events", Vec::new()).await?;
        Ok(EventStream { body, buffer: Vec::new() })
    }

    /// Requests `path` with the rest of `timeout`, and again if the node stops during the wait.
    async fn wait_across_restarts<T: DeserializeOwned>(
        &self,
        path: &str,
        timeout: Duration,
    ) -> Result<T, ClientError> {
        let (start, mut remaining) = (get_boot_time(), timeout);
        loop {
            let result = self.get(&format!("{path}&timeout_ms={}", remaining.as_millis())).await;
            let is_first = remaining == timeout;
            remaining = timeout.saturating_sub(get_boot_time() - start + REPEAT_INTERVAL);
            match result {
                Err(error @ ClientError::NotRunning(_)) if is_first => return Err(error),
                Err(error) if error.is_transient() && !remaining.is_zero() => {
                    tokio::time::sleep(REPEAT_INTERVAL).await;
                }
                result => return result,
            }
        }
    }

    async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T, ClientError> {
        run_query(|| async {
            read_json(self.send_request(Method::GET, path, Vec::new()).await?).await
        })
        .await
    }

    async fn post<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl Serialize,
    ) -> Result<T, ClientError> {
        let body = serde_json::to_vec(body).expect("a request has only string keys");
        read_json(self.send_request(Method::POST, path, body).await?).await
    }

    async fn send_request(
        &self,
        method: Method,
        path: &str,
        body: Vec<u8>,
    ) -> Result<Incoming, ClientError> {
        let (_, response) = self.exchange_request(&method, path, body.into()).await?;
        if response.status().is_success() {
            return Ok(response.into_body());
        }
        Err(ClientError::Api(read_json(response.into_body()).await?))
    }

    /// Finds the node and sends a request, which is signed again if the node's nonce has changed.
    async fn exchange_request(
        &self,
        method: &Method,
        path: &str,
        body: Bytes,
    ) -> Result<(SocketAddr, Response<Incoming>), ClientError> {
        let (token, announced) = (self.home.read_token()?, self.home.find_api_address()?);
        let address = announced.or_else(|| self.home.predict_api_address());
        let address = address.ok_or_else(|| self.report_not_running())?;
        let mut signer = Signer { token, address, nonce: self.nonce.borrow().clone() };
        let exchange = async {
            // Without a nonce the request only fetches one, and the node would not read its body.
            let first_body = if signer.nonce.is_empty() { Bytes::new() } else { body.clone() };
            let response = self.send_signed_request(&signer, method, path, first_body).await?;
            let nonce = response.headers().get(NONCE_HEADER).and_then(|it| it.to_str().ok());
            match nonce.filter(|nonce| *nonce != signer.nonce) {
                Some(nonce) => signer.nonce = nonce.to_owned(),
                None => return Ok(response),
            }
            self.nonce.send_replace(signer.nonce.clone());
            drop(response);
            self.send_signed_request(&signer, method, path, body).await
        };
        let result = tokio::time::timeout(self.timeout, exchange).await;
        let timed_out =
            |_| ClientError::Disconnected(format!("no answer within {:?}", self.timeout));
        let response =
            result.map_err(timed_out)?.inspect_err(|_| self.nonce.send_modify(String::clear))?;
        // Another wallet's node has the predicted address.
        if announced.is_none() && response.status() == StatusCode::UNAUTHORIZED {
            return Err(self.report_not_running());
        }
        if response.status() == StatusCode::UNAUTHORIZED
            && !response.headers().contains_key(NONCE_HEADER)
        {
            return Err(ClientError::NotRunning(format!(
                "the server at {address} takes no signed requests: if meshpay was upgraded, restart the node"
            )));
        }
        Ok((address, response))
    }

    /// Returns a response with a valid proof, or a refusal that precedes the authentication.
    async fn send_signed_request(
        &self,
        signer: &Signer,
        method: &Method,
        path: &str,
        body: Bytes,
    ) -> Result<Response<Incoming>, ClientError> {
        let (address, signature) = (signer.address, signer.sign_request(method, path, &body));
        let request = Request::builder()
            .method(method)
            .uri(format!("http://{address}{path}"))
            .header(header::AUTHORIZATION, signature.format_authorization())
            .header(header::CONTENT_TYPE, "application/json")
            .body(Full::new(body))
            .expect("the path and the signature are visible ASCII");
        let response = self.http.request(request).await.map_err(|error| {
            if error.is_connect() {
                return self.report_not_running();
            }
            ClientError::Disconnected(error.source().unwrap_or(&error).to_string())
        })?;
        let is_valid = match response.headers().get(PROOF_HEADER) {
            Some(proof) => *proof == signer.compute_proof(&signature),
            None => matches!(
                response.status(),
                StatusCode::UNAUTHORIZED | StatusCode::TOO_MANY_REQUESTS
            ),
        };
        is_valid.then_some(response).ok_or_else(|| {
            ClientError::Disconnected(format!("the server at {address} is not this wallet's node"))
        })
    }

    fn report_not_running(&self) -> ClientError {
        let directory = self.home.get_directory().display();
        ClientError::NotRunning(if self.home.is_in_use() {
            format!(
                "a process uses {directory} but has published no API address: it is starting, is \
                 embedded, or cannot write there, as on a full disk; see its log"
            )
        } else {
            format!("no node is running: start it with `meshpay node --home {directory}`")
        })
    }
}

impl meshpay_runtime::client::WalletClient for Client {
    type Error = ClientError;

    async fn get_info(&self) -> Result<Info, ClientError> {
        Client::get_info(self).await
    }

    async fn get_funds(&self) -> Result<Funds, ClientError> {
        Client::get_funds(self).await
    }

    async fn list_active_payments(&self) -> Result<Vec<Payment>, ClientError> {
        Client::list_active_payments(self).await
    }

    async fn list_history(
        &self,
        before: Option<u64>,
        limit: usize,
    ) -> Result<HistoryPage, ClientError> {
        Client::list_history(self, before, limit).await
    }

    async fn get_payment(&self, id: PaymentId) -> Result<Payment, ClientError> {
        self.wait_for_payment(id, Wait::None, Duration::ZERO).await
    }

    async fn get_known_channel_history(&self, payee: NodeKey) -> Result<HistoryState, ClientError> {
        Client::get_known_channel_history(self, payee).await
    }

    async fn list_payee_records(
        &self,
        payee: NodeKey,
        timeout: Duration,
    ) -> Result<Vec<PayeeRecord>, ClientError> {
        Client::list_payee_records(self, payee, timeout).await
    }

    async fn create_quote(&self, request: QuoteRequest) -> Result<Quote, ClientError> {
        Client::create_quote(self, &request).await
    }

    async fn create_payment(&self, request: PayRequest) -> Result<Payment, ClientError> {
        self.pay_with_repeats(request).await
    }
}

async fn read_json<T: DeserializeOwned>(body: Incoming) -> Result<T, ClientError> {
    decode_json(&body.collect().await?.to_bytes())
}

/// A subscription to a node's events.
#[derive(Debug)]
pub struct EventStream {
    body: Incoming,
    buffer: Vec<u8>,
}

impl EventStream {
    /// Returns the next event. After an error the subscription is over, and events may have been
    /// missed. Cancel-safe.
    pub async fn receive_event(&mut self) -> Result<Event, ClientError> {
        loop {
            while let Some(index) = self.buffer.iter().position(|&byte| byte == b'\n') {
                let line: Vec<u8> = self.buffer.drain(..=index).collect();
                if let Some(data) = line.strip_prefix(b"data:") {
                    return decode_json(data);
                }
            }
            let frame = self.body.frame().await;
            let frame =
                frame.ok_or(ClientError::Disconnected("the event stream ended".into()))??;
            self.buffer.extend(frame.into_data().unwrap_or_default());
        }
    }
}
