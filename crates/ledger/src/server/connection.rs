//! One connection: a bounded request in, one response out.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::Sender;

use meshpay_protocol::codec::{decode_versioned, encode_versioned};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::{Semaphore, SemaphorePermit, oneshot};
use tokio::time::timeout;

use super::worker::Job;
use crate::RequestError;
use crate::limits::{CHUNK_BYTES, MAX_REQUEST_BYTES, TRANSFER_TIMEOUT};
use crate::wire::{Request, Response, WIRE_VERSION};

/// Serves `stream`. An error only means that the client is gone, or that the server is stopping.
pub(super) async fn serve(
    mut stream: TcpStream,
    jobs: Sender<Job>,
    byte_budget: Arc<Semaphore>,
) -> io::Result<()> {
    let mut permits = Vec::new();
    let reading = read_request(&mut stream, &byte_budget, &mut permits);
    let response: Response = match timeout(TRANSFER_TIMEOUT, reading).await?? {
        Ok(request) => {
            let (responder, response) = oneshot::channel();
            jobs.send(Job { request, responder }).map_err(|_| io::ErrorKind::BrokenPipe)?;
            response.await.map_err(io::Error::other)?
        }
        Err(error) => Err(error),
    };
    drop(permits);
    let bytes = encode_versioned(WIRE_VERSION, &response);
    drop(response);
    for chunk in bytes.chunks(CHUNK_BYTES) {
        timeout(TRANSFER_TIMEOUT, stream.write_all(chunk)).await??;
    }
    timeout(TRANSFER_TIMEOUT, async {
        stream.shutdown().await?;
        // Closing with unread input would reset the connection and discard the response.
        tokio::io::copy(&mut stream, &mut tokio::io::sink()).await.map(drop)
    })
    .await?
}

async fn read_request<'a>(
    stream: &mut TcpStream,
    byte_budget: &'a Semaphore,
    permits: &mut Vec<SemaphorePermit<'a>>,
) -> io::Result<Result<Request, RequestError>> {
    let mut bytes = Vec::new();
    loop {
        let read_count = (&mut *stream).take(CHUNK_BYTES as u64).read_to_end(&mut bytes).await?;
        if bytes.len() > MAX_REQUEST_BYTES {
            return Ok(Err(RequestError::TooLarge));
        }
        if read_count < CHUNK_BYTES {
            let request = decode_versioned(WIRE_VERSION, &bytes);
            return Ok(request.map_err(|error| RequestError::Malformed(error.to_string())));
        }
        match byte_budget.try_acquire_many(CHUNK_BYTES as u32) {
            Ok(permit) => permits.push(permit),
            Err(_) => return Ok(Err(RequestError::Overloaded)),
        }
    }
}
