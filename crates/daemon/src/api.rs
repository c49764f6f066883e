//! The HTTP server: connections, authentication, limits and the error format.

mod connections;
mod handlers;
mod listener;
mod page;
mod routes;

use std::convert::Infallible;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use axum::body::{Body, Bytes, to_bytes};
use axum::extract::{Request, State};
use axum::http::{HeaderValue, StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::{Json, Router};
use meshpay_base::{Instant, Rate, TokenBucket};
use meshpay_runtime::clock::get_boot_time;
use meshpay_runtime::model::{ErrorBody, ErrorCode};
use meshpay_runtime::{ApiLimits, Wallet};
use subtle::ConstantTimeEq;
use tokio::net::TcpListener;

use self::connections::Authentication;
pub(crate) use self::listener::bind_api;

const MAX_BODY_BYTES: usize = 8 << 10;
const PREPARE_PATH: &str = "/v1/prepare";
/// Fits the most past purchases, each with the longest address.
const MAX_PREPARE_BODY_BYTES: usize = 5 << 20;
/// For the head of a request, for its body, between the requests of a connection, and for a client
/// that does not read its response.
const IO_TIMEOUT: Duration = Duration::from_secs(10);

/// Serves the API until the future is dropped, which closes every connection.
pub(crate) async fn serve_api(
    listener: TcpListener,
    wallet: Wallet,
    token: String,
    limits: ApiLimits,
) -> Infallible {
    let router = build_router(wallet, token, limits);
    connections::serve_connections(listener, router, limits.max_connection_count.get() as usize)
        .await
}

fn build_router(wallet: Wallet, token: String, limits: ApiLimits) -> Router {
    let admission = Arc::new(Admission {
        token,
        max_requests_per_s: limits.max_requests_per_s.get(),
        bucket: Mutex::default(),
    });
    routes::build_routes()
        // `admit_request` limits the body.
        .layer(axum::extract::DefaultBodyLimit::disable())
        .route_layer(middleware::from_fn_with_state(admission, admit_request))
        .merge(page::build_routes())
        .with_state(wallet)
        .layer(middleware::map_response(finish_response))
}

struct Admission {
    token: String,
    max_requests_per_s: u32,
    bucket: Mutex<TokenBucket>,
}

impl Admission {
    /// Admits one second of requests as a burst, of which the bucket lends the last.
    fn check_rate(&self) -> Result<(), ErrorBody> {
        let limit = self.max_requests_per_s;
        let (now, rate) = (Instant(0) + get_boot_time(), Rate::per_second(limit, limit - 1));
        if self.bucket.lock().unwrap_or_else(PoisonError::into_inner).try_consume(now, rate, 1) {
            return Ok(());
        }
        let message = format!("api_limits.max_requests_per_s = {limit} is exceeded");
        Err(ErrorBody::new(ErrorCode::LimitReached, message))
    }
}

/// Checks the token, the rate and the size of the body, in that order: a client without the token
/// cannot use up the rate.
async fn admit_request(
    State(admission): State<Arc<Admission>>,
    request: Request,
    next: Next,
) -> Result<Response, ErrorResponse> {
    let (head, body) = request.into_parts();
    let authorization = head.headers.get(header::AUTHORIZATION).and_then(|it| it.to_str().ok());
    let is_authorized =
        authorization.and_then(|it| it.split_once(' ')).is_some_and(|(scheme, token)| {
            scheme.eq_ignore_ascii_case("bearer")
                && token.as_bytes().ct_eq(admission.token.as_bytes()).into()
        });
    if !is_authorized {
        let message =
            "expected the header `Authorization: Bearer TOKEN`, with the token in api.token";
        return Err(ErrorBody::new(ErrorCode::Unauthorized, message).into());
    }
    if let Some(authentication) = head.extensions.get::<Authentication>() {
        authentication.confirm();
    }
    admission.check_rate()?;
    let is_preparation = head.uri.path() == PREPARE_PATH;
    let max_byte_count = if is_preparation { MAX_PREPARE_BODY_BYTES } else { MAX_BODY_BYTES };
    let body = read_body(body, max_byte_count).await?;
    routes::check_unread_input(&head, &body)?;
    Ok(next.run(Request::from_parts(head, body.into())).await)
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
            ErrorCode::NotFound | ErrorCode::Unrecorded => StatusCode::NOT_FOUND,
            ErrorCode::MethodNotAllowed => StatusCode::METHOD_NOT_ALLOWED,
            ErrorCode::Conflict => StatusCode::CONFLICT,
            ErrorCode::TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            ErrorCode::LimitReached => StatusCode::TOO_MANY_REQUESTS,
            ErrorCode::LedgerUnreachable => StatusCode::BAD_GATEWAY,
            ErrorCode::Unavailable | ErrorCode::Interrupted => StatusCode::SERVICE_UNAVAILABLE,
        };
        let challenge = (error.code == ErrorCode::Unauthorized)
            .then_some([(header::WWW_AUTHENTICATE, "Bearer")]);
        (status, challenge, axum::Extension(error.code), Json(error)).into_response()
    }
}
