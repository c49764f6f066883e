//! Accepts connections within the limit. Those that have not shown the owner's token cannot keep out
//! one that has it, and none holds its slot for long without progress.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::extract::State;
use axum::middleware::Next;
use axum::response::Response;
use axum::{Extension, Router};
use futures_util::future::{Either, FutureExt};
use hyper::Request;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use meshpay_runtime::model::{ErrorBody, ErrorCode};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Mutex, oneshot};
use tokio::task::{AbortHandle, JoinSet};
use tokio_io_timeout::TimeoutWriter;
use tower_layer::Layer;

use super::arrival::{ArrivalTime, PauseMonitor, TimestampedReader, enable_timestamps};
use super::client_connection::{ClientConnection, DISCONNECT_TIMEOUT};
use super::{ErrorResponse, IO_TIMEOUT};

const MAX_HEAD_BYTES: usize = 16 << 10;
/// Connections past the limit that are told so. Further ones are closed at once.
const MAX_REJECTED_CONNECTION_COUNT: usize = 32;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// The time between two requests that [`throttle_request`] delays.
const THROTTLE_INTERVAL: Duration = Duration::from_millis(1);

#[derive(Default)]
struct ConnectionFlags {
    has_request: AtomicBool,
    /// Whether any request had the owner's token.
    has_owner_token: AtomicBool,
    /// Whether the last request had a scoped token, which can be revoked between two requests.
    has_scoped_token: AtomicBool,
}

/// The token of a request, in the order in which the limit closes connections.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Privilege {
    Anonymous,
    Scoped,
    Owner,
}

/// Which token the requests of a connection had. An extension of each of them.
#[derive(Clone, Default)]
pub(super) struct Authentication(Arc<ConnectionFlags>);

impl Authentication {
    pub fn record_request(&self, privilege: Privilege) {
        self.0.has_owner_token.fetch_or(privilege == Privilege::Owner, Ordering::Relaxed);
        self.0.has_scoped_token.store(privilege == Privilege::Scoped, Ordering::Relaxed);
    }

    fn get_privilege(&self) -> Privilege {
        if self.0.has_owner_token.load(Ordering::Relaxed) {
            Privilege::Owner
        } else if self.0.has_scoped_token.load(Ordering::Relaxed) {
            Privilege::Scoped
        } else {
            Privilege::Anonymous
        }
    }
}

/// Passes the requests of unauthenticated connections through one slow `queue`, so that they cannot
/// occupy the node's thread. A connection's first request skips it, since it may authenticate.
pub(super) async fn throttle_request(
    State(queue): State<Arc<Mutex<()>>>,
    Extension(authentication): Extension<Authentication>,
    request: axum::extract::Request,
    next: Next,
) -> Response {
    if authentication.get_privilege() == Privilege::Anonymous
        && authentication.0.has_request.swap(true, Ordering::Relaxed)
    {
        let _guard = queue.lock().await;
        tokio::time::sleep(THROTTLE_INTERVAL).await;
    }
    next.run(request).await
}

/// Serves `router` until the future is dropped, which closes every connection.
pub(super) async fn serve_connections(
    listener: TcpListener,
    router: Router,
    max_count: usize,
) -> Infallible {
    enable_timestamps(&listener);
    let pauses = Arc::new(PauseMonitor::default());
    let mut heartbeats = std::pin::pin!(pauses.run_heartbeats(&listener));
    let (mut tasks, mut rejections) = (JoinSet::new(), JoinSet::new());
    // By the order of arrival.
    let mut connections = BTreeMap::<u64, (AbortHandle, Authentication)>::new();
    let mut accepted_count = 0;
    loop {
        let accepted = tokio::select! {
            biased;
            never = &mut heartbeats => return never,
            Some(_) = tasks.join_next() => continue,
            Some(_) = rejections.join_next() => continue,
            accepted = listener.accept() => accepted,
        };
        let stream = match accepted.and_then(|(it, _)| it.set_nodelay(true).map(|()| it)) {
            Ok(stream) => stream,
            Err(cause) => {
                tracing::warn!(%cause, "cannot accept an API connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        if tasks.len() >= max_count {
            // Lets new connections read their first request, which keeps them from being closed.
            tokio::task::yield_now().await;
        }
        if connections.len() < max_count || free_slot(&mut connections, max_count) {
            let authentication = Authentication::default();
            let service = Extension(authentication.clone()).layer(router.clone());
            let (stream, connection) = wrap_stream(stream, &pauses);
            let service = TowerToHyperService::new(Extension(connection).layer(service));
            let service = service_fn(move |request: Request<Incoming>| {
                if request.method().is_safe() {
                    Either::Left(service.call(request).map(|Ok(response)| Ok(response)))
                } else {
                    Either::Right(spawn_handler(service.call(request).map(|Ok(response)| response)))
                }
            });
            let task = tasks.spawn(create_builder().serve_connection(stream, service));
            connections.insert(accepted_count, (task, authentication));
            accepted_count += 1;
        } else if rejections.len() < MAX_REJECTED_CONNECTION_COUNT {
            let message = format!("api_limits.max_connection_count = {max_count} is reached");
            let error = ErrorResponse(ErrorBody::new(ErrorCode::LimitReached, message));
            let service = TowerToHyperService::new(Router::new().fallback(async || error));
            let (stream, _) = wrap_stream(stream, &pauses);
            rejections.spawn(create_builder().keep_alive(false).serve_connection(stream, service));
        }
    }
}

/// Runs `handler` outside its connection, which drops its request unread if the client's close
/// arrives together with it.
fn spawn_handler<T: Send + 'static>(
    handler: impl Future<Output = T> + Send + 'static,
) -> oneshot::Receiver<T> {
    let (mut sender, receiver) = oneshot::channel();
    tokio::spawn(async move {
        let mut handler = std::pin::pin!(handler);
        tokio::select! {
            response = &mut handler => drop(sender.send(response)),
            () = sender.closed() => drop(tokio::time::timeout(DISCONNECT_TIMEOUT, handler).await),
        }
    });
    receiver
}

/// Forgets the connections that have ended. If `max_count` remain, closes the oldest without a
/// token, or else the oldest with a scoped one. Returns whether a slot is free.
fn free_slot(
    connections: &mut BTreeMap<u64, (AbortHandle, Authentication)>,
    max_count: usize,
) -> bool {
    connections.retain(|_, (task, _)| !task.is_finished());
    for privilege in [Privilege::Anonymous, Privilege::Scoped] {
        if connections.len() >= max_count
            && let Some((_, (task, _))) =
                connections.extract_if(.., |_, (_, it)| it.get_privilege() == privilege).next()
        {
            task.abort();
        }
    }
    connections.len() < max_count
}

fn create_builder() -> http1::Builder {
    let mut builder = http1::Builder::new();
    builder.timer(TokioTimer::new()).header_read_timeout(IO_TIMEOUT).max_buf_size(MAX_HEAD_BYTES);
    builder
}

fn wrap_stream(
    stream: TcpStream,
    pauses: &Arc<PauseMonitor>,
) -> (TokioIo<impl AsyncRead + AsyncWrite + Unpin + use<>>, ClientConnection) {
    let pauses = pauses.subscribe(&stream);
    let (reader, writer) = stream.into_split();
    let mut writer = TimeoutWriter::new(writer);
    writer.set_timeout(Some(IO_TIMEOUT));
    let (reader, arrival_time) = (Arc::new(reader), ArrivalTime::default());
    let connection =
        ClientConnection { reader: Arc::downgrade(&reader), arrival_time: arrival_time.clone() };
    let reader = TimestampedReader(reader, arrival_time, pauses);
    (TokioIo::new(tokio::io::join(reader, Box::pin(writer))), connection)
}
