//! The HTTP server: connections, authentication, limits and the error format.

mod access;
mod arrival;
mod client_connection;
mod connections;
mod handlers;
mod listener;
mod page;
mod page_origin;
mod routes;

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use axum::body::{Body, Bytes, to_bytes};
use axum::extract::{Request, State};
use axum::http::request::Parts;
use axum::http::{HeaderValue, StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::{Json, Router};
use meshpay_base::{Instant, Rate, TokenBucket};
use meshpay_runtime::clock::get_boot_time;
use meshpay_runtime::model::{ErrorBody, ErrorCode};
use meshpay_runtime::{ApiLimits, Wallet};

use tokio::net::TcpListener;

pub(crate) use self::access::Authenticator;
use self::access::Caller;
use self::connections::{Authentication, Privilege};
pub(crate) use self::listener::bind_api;
use self::page_origin::PageOrigin;
pub(crate) use self::page_origin::bind_page;
use crate::signature::{NONCE_HEADER, PROOF_HEADER};

const MAX_BODY_BYTES: usize = 8 << 10;
const PREPARE_PATH: &str = "/v1/prepare";
/// Fits the most past purchases, each with the longest address.
const MAX_PREPARE_BODY_BYTES: usize = 5 << 20;
const BATCH_PATH: &str = "/v1/batches";
/// Fits the most recipients, each with the longest address.
const MAX_BATCH_BODY_BYTES: usize = 5 << 20;
const JOIN_PATH: &str = "/v1/town/join";
/// Fits the ids of the most channels.
const MAX_JOIN_BODY_BYTES: usize = 128 << 10;
const SCAN_PATH: &str = "/v1/scans";
/// For the head of a request, for its body, between the requests of a connection, and for a client
/// that does not read its response.
const IO_TIMEOUT: Duration = Duration::from_secs(10);

/// Serves the API, and the owner's page at `page_address`, until the future is dropped, which closes every
/// connection. Each listener has its own `limits`.
pub(crate) async fn serve_api(
    listener: TcpListener,
    (page_listener, page_address): (TcpListener, SocketAddr),
    wallet: Wallet,
    authenticator: Authenticator,
    limits: ApiLimits,
) -> Infallible {
    let origin = PageOrigin::new(&authenticator.signer, page_address);
    let page_authenticator =
        Authenticator { signer: origin.signer.clone(), ..authenticator.clone() };
    let serve = |listener, authenticator| {
        let router = build_router(wallet.clone(), authenticator, limits, &origin);
        connections::serve_connections(listener, router, limits.max_connection_count.get() as usize)
    };
    let serve_page = async {
        origin.demand.notified().await;
        serve(page_listener, page_authenticator).await
    };
    tokio::select! {
        never = serve(listener, authenticator) => never,
        never = serve_page => never,
    }
}

fn build_router(
    wallet: Wallet,
    authenticator: Authenticator,
    limits: ApiLimits,
    origin: &PageOrigin,
) -> Router {
    let key_route = origin.build_key_route(authenticator.signer.address);
    let admission = Arc::new(Admission {
        authenticator,
        max_requests_per_s: limits.max_requests_per_s.get(),
        owner_bucket: Mutex::default(),
        scoped_bucket: Mutex::default(),
    });
    routes::build_routes()
        .merge(key_route)
        // `admit_request` limits the body.
        .layer(axum::extract::DefaultBodyLimit::disable())
        .route_layer(middleware::from_fn_with_state(admission, admit_request))
        .merge(page::build_routes(origin.api_address.port()))
        .merge(origin.build_location_route())
        .with_state(wallet)
        .layer(middleware::map_response(finish_response))
        .layer(middleware::from_fn_with_state(Arc::default(), connections::throttle_request))
}

struct Admission {
    authenticator: Authenticator,
    max_requests_per_s: u32,
    owner_bucket: Mutex<TokenBucket>,
    /// Shared by all scoped tokens.
    scoped_bucket: Mutex<TokenBucket>,
}

impl Admission {
    /// Admits one second of requests as a burst, of which the bucket lends the last.
    fn check_rate(&self, privilege: Privilege) -> Result<(), ErrorBody> {
        let bucket =
            if privilege == Privilege::Owner { &self.owner_bucket } else { &self.scoped_bucket };
        let limit = self.max_requests_per_s;
        let (now, rate) = (Instant(0) + get_boot_time(), Rate::per_second(limit, limit - 1));
        if bucket.lock().unwrap_or_else(PoisonError::into_inner).try_consume(now, rate, 1) {
            return Ok(());
        }
        let message = format!("api_limits.max_requests_per_s = {limit} is exceeded");
        Err(ErrorBody::new(ErrorCode::LimitReached, message))
    }
}

/// Authenticates a request before any other check, so that a client without the token cannot use up
/// the rate. Adds the node's proof to the response to a signed one.
async fn admit_request(
    State(admission): State<Arc<Admission>>,
    request: Request,
    next: Next,
) -> Response {
    let ((head, body), authenticator) = (request.into_parts(), &admission.authenticator);
    let refuse = |error| {
        ([(NONCE_HEADER, authenticator.signer.nonce.clone())], ErrorResponse(error)).into_response()
    };
    let refuse_revoked =
        || refuse(ErrorBody::new(ErrorCode::Unauthorized, "the token has been revoked"));
    let caller = authenticator.authenticate_request(&head);
    if let Some(authentication) = head.extensions.get::<Authentication>() {
        let privilege = caller.as_ref().map_or(Privilege::Anonymous, Caller::get_privilege);
        authentication.record_request(privilege);
    }
    let caller = match caller {
        Ok(caller) => caller,
        Err(error) => return refuse(error),
    };
    let is_read = head.method.is_safe();
    let response = match read_request(&admission, head, body, &caller).await {
        // The body can arrive up to `IO_TIMEOUT` after the head.
        Ok(_) if !is_read && authenticator.is_revoked(&caller) => return refuse_revoked(),
        // `finish_response` drops the headers of an error that it rewrites, so it runs first.
        Ok(request) => finish_response(next.run(request).await).await,
        Err(error) => ErrorResponse(error).into_response(),
    };
    // A read can wait for a day. The answer to a write is kept, since a refusal would deny its effect.
    if is_read && authenticator.is_revoked(&caller) {
        return refuse_revoked();
    }
    (caller.proof.map(|proof| [(PROOF_HEADER, proof)]), response).into_response()
}

/// Checks the scope and the rate, then reads and checks the body.
async fn read_request(
    admission: &Admission,
    head: Parts,
    body: Body,
    caller: &Caller,
) -> Result<Request, ErrorBody> {
    caller.authorize_request(&head)?;
    admission.check_rate(caller.get_privilege())?;
    let max_byte_count = match head.uri.path() {
        PREPARE_PATH => MAX_PREPARE_BODY_BYTES,
        BATCH_PATH => MAX_BATCH_BODY_BYTES,
        JOIN_PATH => MAX_JOIN_BODY_BYTES,
        SCAN_PATH => crate::qr::MAX_FRAME_SIDE_PIXELS.pow(2),
        _ => MAX_BODY_BYTES,
    };
    let body = read_body(body, max_byte_count).await?;
    if caller.signature.as_ref().is_some_and(|it| !it.covers_body(&body)) {
        return Err(ErrorBody::new(ErrorCode::Unauthorized, "the signature is of another body"));
    }
    routes::check_unread_input(&head, &body)?;
    Ok(Request::from_parts(head, body.into()))
}

async fn read_body(body: Body, max_byte_count: usize) -> Result<Bytes, ErrorBody> {
    let reject = |cause: &dyn std::fmt::Display| {
        ErrorBody::new(ErrorCode::InvalidRequest, format!("cannot read the body: {cause}"))
    };
    let result = tokio::time::timeout(IO_TIMEOUT, to_bytes(body, max_byte_count)).await;
    match result.map_err(|cause| reject(&cause))?.map_err(axum::Error::into_inner) {
        Ok(bytes) => Ok(bytes),
        Err(cause) if cause.is::<http_body_util::LengthLimitError>() => {
            let message = format!("the body exceeds {max_byte_count} bytes");
            Err(ErrorBody::new(ErrorCode::TooLarge, message))
        }
        Err(cause) => Err(reject(&cause)),
    }
}

/// Gives the framework's own errors the API's format, and forbids caching and type sniffing.
async fn finish_response(mut response: Response) -> Response {
    if !response.status().is_success() && response.extensions().get::<ErrorCode>().is_none() {
        let (head, body) = response.into_parts();
        let text = to_bytes(body, usize::MAX).await.unwrap_or_default();
        let (code, message) = match head.status {
            StatusCode::NOT_FOUND => {
                (ErrorCode::NotFound, "no such route; see /openapi.json".into())
            }
            StatusCode::METHOD_NOT_ALLOWED => {
                (ErrorCode::MethodNotAllowed, "the route does not take this method".into())
            }
            _ => (ErrorCode::InvalidRequest, String::from_utf8_lossy(&text)),
        };
        response = ErrorResponse(ErrorBody::new(code, message)).into_response();
    }
    let headers = response.headers_mut();
    headers.insert(header::CACHE_CONTROL, HeaderValue::from_static("no-store"));
    headers.insert(header::X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    response
}

/// An error as an HTTP response.
#[derive(Clone)]
struct ErrorResponse(ErrorBody);

impl From<ErrorBody> for ErrorResponse {
    fn from(error: ErrorBody) -> Self {
        Self(error)
    }
}

impl IntoResponse for ErrorResponse {
    fn into_response(self) -> Response {
        let Self(error) = self;
        let status = match error.code {
            ErrorCode::InvalidRequest | ErrorCode::Expired => StatusCode::BAD_REQUEST,
            ErrorCode::Unauthorized => StatusCode::UNAUTHORIZED,
            ErrorCode::Forbidden => StatusCode::FORBIDDEN,
            ErrorCode::NotFound | ErrorCode::Unrecorded => StatusCode::NOT_FOUND,
            ErrorCode::MethodNotAllowed => StatusCode::METHOD_NOT_ALLOWED,
            ErrorCode::Conflict => StatusCode::CONFLICT,
            ErrorCode::TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            ErrorCode::LimitReached => StatusCode::TOO_MANY_REQUESTS,
            ErrorCode::Queued => StatusCode::GATEWAY_TIMEOUT,
            ErrorCode::LedgerUnreachable => StatusCode::BAD_GATEWAY,
            ErrorCode::Unavailable | ErrorCode::Interrupted => StatusCode::SERVICE_UNAVAILABLE,
        };
        let challenge = (error.code == ErrorCode::Unauthorized)
            .then_some([(header::WWW_AUTHENTICATE, "Bearer")]);
        (status, challenge, axum::Extension(error.code), Json(error)).into_response()
    }
}
