//! When a request reached the kernel. A paused or suspended node reads it much later.

#[cfg(any(target_os = "linux", target_os = "android"))]
mod clock_steps;
mod pauses;
#[cfg(any(target_os = "linux", target_os = "android"))]
mod socket_diagnostics;

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll};
use std::time::Duration;

use tokio::io::{AsyncRead, Interest, ReadBuf};
use tokio::net::tcp::OwnedReadHalf;
use tokio::net::{TcpListener, TcpStream};

use self::pauses::Pause;
pub(super) use self::pauses::{PauseMonitor, PauseSubscription};

/// The most headers that hyper accepts.
const MAX_HEADER_COUNT: usize = 100;

/// When the last bytes that were read from a connection arrived.
#[derive(Clone, Default)]
pub(super) struct ArrivalTime(Arc<AtomicU64>);

impl ArrivalTime {
    /// Returns the milliseconds since the Unix epoch, if the kernel has reported them.
    pub fn get_unix_ms(&self) -> Option<u64> {
        Some(self.0.load(Ordering::Relaxed)).filter(|&it| it > 0)
    }
}

/// Reads a connection, and updates its [`ArrivalTime`].
pub(super) struct TimestampedReader(pub Arc<OwnedReadHalf>, pub ArrivalTime, pub PauseSubscription);

impl AsyncRead for TimestampedReader {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self(stream, ArrivalTime(arrival_time), pauses) = &*self;
        let stream = &**stream;
        loop {
            // After a pause, the header timeout fires before the readiness event. So this reads
            // without one too, or a request that has arrived would get no answer.
            let is_ready = stream.as_ref().poll_read_ready(context)?.is_ready();
            let mut read_buffer = || read_bytes(stream.as_ref(), buffer.initialize_unfilled());
            let result = match is_ready {
                true => stream.as_ref().try_io(Interest::READABLE, read_buffer),
                false => read_buffer(),
            };
            let (byte_count, timestamps) = match result {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock && is_ready => continue,
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Poll::Pending,
                result => result?,
            };
            if byte_count > 0 {
                let bytes = buffer.initialize_unfilled_to(byte_count);
                let unix_ms = timestamps.map(|it| {
                    it.compute_arrival(bytes, pauses.find_pause(it.last_segment)).as_millis() as u64
                });
                arrival_time.store(unix_ms.unwrap_or(0), Ordering::Relaxed);
            }
            buffer.advance(byte_count);
            return Poll::Ready(Ok(()));
        }
    }
}

/// The system times that the kernel reports for one read.
struct Timestamps {
    /// The kernel merges later data and a FIN into unread bytes, and overwrites their timestamp.
    last_segment: Duration,
    /// The arrival of the last data, unless a FIN hides it.
    last_data: Option<Duration>,
    /// Whether a FIN follows. `last_data` is then late by the time in suspend since.
    is_closed: bool,
}

impl Timestamps {
    /// Returns when the first request in `bytes` arrived, or the start of the `pause` in which a
    /// later segment may have overwritten that time.
    fn compute_arrival(&self, bytes: &[u8], pause: Option<Pause>) -> Duration {
        let timestamp = self.last_data.unwrap_or(self.last_segment);
        let Some(pause) = pause else { return timestamp };
        let is_hidden_by_fin = self.last_data.is_none() || self.is_closed && pause.has_suspend;
        let may_be_pipelined = match parse_request_size(bytes) {
            Some(size) if size <= bytes.len() => size < bytes.len(),
            _ => timestamp < pause.end,
        };
        if is_hidden_by_fin || may_be_pipelined { timestamp.min(pause.start) } else { timestamp }
    }
}

/// Returns the size of the request's head at the start of `bytes`, plus its `Content-Length`.
fn parse_request_size(bytes: &[u8]) -> Option<usize> {
    let mut headers = [httparse::EMPTY_HEADER; MAX_HEADER_COUNT];
    let mut request = httparse::Request::new(&mut headers);
    let Ok(httparse::Status::Complete(head_size)) = request.parse(bytes) else { return None };
    match request.headers.iter().find(|it| it.name.eq_ignore_ascii_case("content-length")) {
        Some(header) => head_size.checked_add(str::from_utf8(header.value).ok()?.parse().ok()?),
        None => Some(head_size),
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

/// Returns the number of bytes read, and their timestamps.
#[cfg(any(target_os = "linux", target_os = "android"))]
fn read_bytes(stream: &TcpStream, buffer: &mut [u8]) -> io::Result<(usize, Option<Timestamps>)> {
    use std::os::fd::AsRawFd;

    use nix::sys::socket::{ControlMessageOwned, MsgFlags, recv, recvmsg};
    use nix::sys::time::TimeSpec;
    let (mut slices, mut control) = ([io::IoSliceMut::new(buffer)], nix::cmsg_space!(TimeSpec));
    let message =
        recvmsg::<()>(stream.as_raw_fd(), &mut slices, Some(&mut control), MsgFlags::empty())?;
    let last_segment = message.cmsgs().into_iter().flatten().find_map(|it| match it {
        ControlMessageOwned::ScmTimestampns(time) => Some(Duration::from(time)),
        _ => None,
    });
    let flags = MsgFlags::MSG_PEEK | MsgFlags::MSG_DONTWAIT;
    let is_closed = message.bytes > 0 && recv(stream.as_raw_fd(), &mut [0], flags) == Ok(0);
    let timestamps = last_segment.map(|last_segment| {
        let last_data = match is_closed {
            true => socket_diagnostics::query_last_data_time(stream)
                .map(|unix_ms| last_segment.min(Duration::from_millis(unix_ms))),
            false => Some(last_segment),
        };
        Timestamps { last_segment, last_data, is_closed }
    });
    Ok((message.bytes, timestamps))
}

#[cfg(not(any(target_os = "linux", target_os = "android")))]
pub(super) fn enable_timestamps(_: &TcpListener) {}

#[cfg(not(any(target_os = "linux", target_os = "android")))]
fn read_bytes(stream: &TcpStream, buffer: &mut [u8]) -> io::Result<(usize, Option<Timestamps>)> {
    Ok((stream.try_read(buffer)?, None))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn closed_connection_dates_from_the_pause_after_a_suspend_or_without_diagnostics() {
        let [start, data, last_segment, end] = [10, 20, 30, 40].map(Duration::from_secs);
        for (last_data, has_suspend, expected) in
            [(Some(data), false, data), (Some(data), true, start), (None, false, start)]
        {
            let timestamps = Timestamps { last_segment, last_data, is_closed: true };
            let bytes = b"POST / HTTP/1.1\r\nContent-Length: 2\r\n\r\n{}";
            let pause = Some(Pause { start, end, has_suspend });
            assert_eq!(timestamps.compute_arrival(bytes, pause), expected);
        }
    }
}
