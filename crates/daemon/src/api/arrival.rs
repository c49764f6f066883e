//! When a request reached the kernel. A paused or suspended node reads it much later.

#[cfg(any(target_os = "linux", target_os = "android"))]
mod socket_diagnostics;

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, Interest, ReadBuf};
use tokio::net::tcp::OwnedReadHalf;
use tokio::net::{TcpListener, TcpStream};

/// When the last bytes that were read from a connection arrived. An extension of each of its requests.
#[derive(Clone, Default)]
pub(super) struct ArrivalTime(Arc<AtomicU64>);

impl ArrivalTime {
    /// Returns the milliseconds since the Unix epoch, if the kernel has reported them.
    pub fn get_unix_ms(&self) -> Option<u64> {
        Some(self.0.load(Ordering::Relaxed)).filter(|&it| it > 0)
    }
}

/// Reads a connection, and updates its [`ArrivalTime`].
pub(super) struct TimestampedReader(pub OwnedReadHalf, pub ArrivalTime);

impl AsyncRead for TimestampedReader {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self(stream, ArrivalTime(arrival_time)) = &*self;
        loop {
            // After a pause, the header timeout fires before the readiness event. So this reads
            // without one too, or a request that has arrived would get no answer.
            let is_ready = stream.as_ref().poll_read_ready(context)?.is_ready();
            let mut read_buffer = || read_bytes(stream.as_ref(), buffer.initialize_unfilled());
            let result = match is_ready {
                true => stream.as_ref().try_io(Interest::READABLE, read_buffer),
                false => read_buffer(),
            };
            let (byte_count, unix_ms) = match result {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock && is_ready => continue,
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Poll::Pending,
                result => result?,
            };
            if byte_count > 0 {
                arrival_time.store(unix_ms.unwrap_or(0), Ordering::Relaxed);
            }
            buffer.advance(byte_count);
            return Poll::Ready(Ok(()));
        }
    }
}

/// Makes the kernel timestamp the connections of `listener`, also before they are accepted.
#[cfg(any(target_os = "linux", target_os = "android"))]
pub(super) fn enable_timestamps(listener: &TcpListener) {
    use nix::sys::socket::{setsockopt, sockopt};
    if let Err(cause) = setsockopt(listener, sockopt::ReceiveTimestampns, &true) {
        tracing::warn!(%cause, "cannot set SO_TIMESTAMPNS; only sent_at_ms dates a request");
    }
}

/// Returns the number of bytes read, and their arrival in milliseconds since the Unix epoch.
#[cfg(any(target_os = "linux", target_os = "android"))]
fn read_bytes(stream: &TcpStream, buffer: &mut [u8]) -> io::Result<(usize, Option<u64>)> {
    use std::os::fd::AsRawFd;

    use nix::sys::socket::{ControlMessageOwned, MsgFlags, recv, recvmsg};
    use nix::sys::time::{TimeSpec, TimeValLike};
    let (mut slices, mut control) = ([io::IoSliceMut::new(buffer)], nix::cmsg_space!(TimeSpec));
    let message =
        recvmsg::<()>(stream.as_raw_fd(), &mut slices, Some(&mut control), MsgFlags::empty())?;
    let unix_ms = message.cmsgs().into_iter().flatten().find_map(|it| match it {
        ControlMessageOwned::ScmTimestampns(time) => time.num_milliseconds().try_into().ok(),
        _ => None,
    });
    // The kernel merges a FIN into the unread bytes, and overwrites their timestamp with its own.
    let flags = MsgFlags::MSG_PEEK | MsgFlags::MSG_DONTWAIT;
    let is_closed = message.bytes > 0 && recv(stream.as_raw_fd(), &mut [0], flags) == Ok(0);
    let data_ms = is_closed.then(|| socket_diagnostics::query_last_data_time(stream)).flatten();
    Ok((message.bytes, unix_ms.into_iter().chain(data_ms).min()))
}

#[cfg(not(any(target_os = "linux", target_os = "android")))]
pub(super) fn enable_timestamps(_: &TcpListener) {}

#[cfg(not(any(target_os = "linux", target_os = "android")))]
fn read_bytes(stream: &TcpStream, buffer: &mut [u8]) -> io::Result<(usize, Option<u64>)> {
    Ok((stream.try_read(buffer)?, None))
}
