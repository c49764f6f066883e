//! One connection: a bounded request in, one response out.

use std::io;
use std::sync::Arc;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::{Notify, Semaphore, SemaphorePermit};
use tokio::time::{sleep, timeout};

use crate::limits::ConnectionLimits;
use crate::peer::channel::{Channel, MARKER};
use crate::peer::handler::PeerConnection;
use crate::replica::Replica;
use crate::request::encode_response;
use meshpay_ledger::RequestError;
use meshpay_ledger::limits::{
    CHUNK_BYTES, MAX_BUFFERED_BYTES, MAX_REQUEST_BYTES, OVERLOAD_TRANSFER_TIMEOUT, TRANSFER_BYTES,
    TRANSFER_TIMEOUT,
};

/// What all connections share.
pub(super) struct Resources {
    byte_budget: Semaphore,
    overload: Notify,
    forwarding_connections: Arc<Semaphore>,
}

impl Resources {
    pub fn new(limits: ConnectionLimits) -> Self {
        Self {
            byte_budget: Semaphore::new(MAX_BUFFERED_BYTES),
            overload: Notify::new(),
            forwarding_connections: Arc::new(Semaphore::new(limits.incoming_forward_count)),
        }
    }

    /// Closes each connection that has waited for its client for [`OVERLOAD_TRANSFER_TIMEOUT`].
    pub fn evict_stalled_connections(&self) {
        self.overload.notify_waiters();
    }

    fn reserve_bytes(&self, byte_count: usize) -> Option<SemaphorePermit<'_>> {
        let permit = self.byte_budget.try_acquire_many(byte_count as u32);
        permit.inspect_err(|_| self.evict_stalled_connections()).ok()
    }

    /// Waits for `transfer`, which moves at most [`TRANSFER_BYTES`].
    async fn await_transfer<T>(
        &self,
        transfer: impl Future<Output = io::Result<T>>,
    ) -> io::Result<T> {
        let eviction = async {
            sleep(OVERLOAD_TRANSFER_TIMEOUT).await;
            self.overload.notified().await;
        };
        tokio::select! {
            biased;
            result = timeout(TRANSFER_TIMEOUT, transfer) => result?,
            () = eviction => Err(io::ErrorKind::TimedOut.into()),
        }
    }

    /// Appends up to [`TRANSFER_BYTES`] to `bytes`. Returns whether the input may continue.
    async fn read_input(&self, stream: &mut TcpStream, bytes: &mut Vec<u8>) -> io::Result<bool> {
        let read_count =
            self.await_transfer(stream.take(TRANSFER_BYTES as u64).read_to_end(bytes)).await?;
        Ok(read_count == TRANSFER_BYTES)
    }
}

/// Serves the first request of `stream`, and returns it if it comes from a holder of the ledger's key. An error
/// only means that the other end is gone or too slow, or that the server is overloaded.
pub(super) async fn serve(
    stream: TcpStream,
    replica: Arc<Replica>,
    resources: Arc<Resources>,
) -> io::Result<Option<PeerConnection>> {
    let mut first_byte = [0];
    resources.await_transfer(stream.peek(&mut first_byte)).await?;
    if first_byte != [MARKER] {
        return serve_client(stream, &replica, &resources).await.map(|()| None);
    }
    let (channel, source_id, hello) =
        resources.await_transfer(Channel::accept(stream, &replica.identity)).await?;
    if let Some(hello) = &hello {
        replica.handle_hello(source_id, hello).await?;
    }
    let mut connection =
        PeerConnection::new(channel, hello, resources.forwarding_connections.clone());
    Ok(connection.serve_request(&replica).await?.then_some(connection))
}

async fn serve_client(
    mut stream: TcpStream,
    replica: &Arc<Replica>,
    resources: &Resources,
) -> io::Result<()> {
    let mut permits = Vec::new();
    let response = match read_request(&mut stream, resources, &mut permits).await? {
        Ok(request) => replica.answer_request(request).await,
        Err(error) => encode_response(&Err(error)),
    };
    permits.clear();
    if response.len() > CHUNK_BYTES {
        // The request has taken effect, so an overload must look like a lost response and not like a refusal.
        let permit = resources.reserve_bytes(response.len().min(MAX_BUFFERED_BYTES / 2));
        permits.push(permit.ok_or(io::ErrorKind::OutOfMemory)?);
    }
    for part in response.chunks(TRANSFER_BYTES) {
        resources.await_transfer(stream.write_all(part)).await?;
    }
    drop((response, permits));
    stream.shutdown().await?;
    // Closing with unread input would reset the connection and discard the response.
    timeout(TRANSFER_TIMEOUT, async {
        while resources.read_input(&mut stream, &mut Vec::new()).await? {}
        Ok(())
    })
    .await?
}

async fn read_request<'a>(
    stream: &mut TcpStream,
    resources: &'a Resources,
    permits: &mut Vec<SemaphorePermit<'a>>,
) -> io::Result<Result<Vec<u8>, RequestError>> {
    let mut bytes = Vec::new();
    loop {
        let may_continue = resources.read_input(stream, &mut bytes).await?;
        if bytes.len() > MAX_REQUEST_BYTES {
            return Ok(Err(RequestError::TooLarge));
        }
        if !may_continue {
            return Ok(Ok(bytes));
        }
        if bytes.len() / CHUNK_BYTES > permits.len() {
            match resources.reserve_bytes(CHUNK_BYTES) {
                Some(permit) => permits.push(permit),
                None => return Ok(Err(RequestError::Overloaded)),
            }
        }
    }
}
