//! Non-blocking UDP sockets, a sub-millisecond wait, and batches of envelopes.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::time::Duration;

use meshpay_base::Instant;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::net::sockopt;

/// The kernel lowers this to its own limit.
const SOCKET_BUFFER_BYTES: usize = 32 << 20;
const THREAD_NICENESS: i32 = -20;
/// A batch exceeds this only if its single datagram does.
const BATCH_BYTES: usize = 16 << 10;
/// The least time between two partial batches. Without it batches stay small, and each one costs a
/// wake-up of its receiver (`journal/decisions/emulator-process.md`).
const BATCH_INTERVAL: Duration = Duration::from_millis(2);

/// Lets the calling thread preempt the nodes, of which thousands may be runnable at once. Without
/// the privilege for that, the lag is higher while the processors are saturated.
pub(super) fn raise_thread_priority() {
    let _ = rustix::process::setpriority_process(None, THREAD_NICENESS);
}

/// Returns a non-blocking socket with large buffers.
pub(super) fn bind_socket(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = UdpSocket::bind(address)?;
    socket.set_nonblocking(true)?;
    // Some kernels refuse a size above their limit. The default size only costs retransmissions.
    let _ = sockopt::set_socket_recv_buffer_size(&socket, SOCKET_BUFFER_BYTES);
    let _ = sockopt::set_socket_send_buffer_size(&socket, SOCKET_BUFFER_BYTES);
    Ok(socket)
}

/// Returns when one of `sockets` is readable, or after `timeout`.
pub(super) fn wait_for_datagram<const N: usize>(
    sockets: [&UdpSocket; N],
    timeout: Duration,
) -> io::Result<()> {
    let timeout = Timespec::try_from(timeout).map_err(io::Error::other)?;
    match poll(&mut sockets.map(|socket| PollFd::new(socket, PollFlags::IN)), Some(&timeout)) {
        Ok(_) | Err(Errno::INTR) => Ok(()),
        Err(error) => Err(error.into()),
    }
}

/// Envelopes that will share one datagram.
#[derive(Default)]
pub(super) struct Batch {
    bytes: Vec<u8>,
    next_flush: Instant,
}

impl Batch {
    /// Appends `envelopes`, after sending the batch if they do not fit.
    pub fn append_envelopes(&mut self, envelopes: &[u8], send: impl FnOnce(&[u8])) {
        if self.bytes.len() + envelopes.len() > BATCH_BYTES && !self.bytes.is_empty() {
            send(&self.bytes);
            self.bytes.clear();
        }
        self.bytes.extend_from_slice(envelopes);
    }

    /// Returns when [`flush_datagram`](Self::flush_datagram) will send.
    pub fn get_next_deadline(&self) -> Option<Instant> {
        (!self.bytes.is_empty()).then_some(self.next_flush)
    }

    /// Returns how long after `now` no partial batch is sent.
    pub fn get_flush_delay(&self, now: Instant) -> Duration {
        self.next_flush - now
    }

    /// Sends the batch unless it is empty or the last one was too recent.
    pub fn flush_datagram(&mut self, now: Instant, send: impl FnOnce(&[u8])) {
        if self.get_next_deadline().is_some_and(|deadline| deadline <= now) {
            send(&self.bytes);
            self.bytes.clear();
            self.next_flush = now + BATCH_INTERVAL;
        }
    }
}
