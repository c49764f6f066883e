//! Non-blocking UDP sockets, a sub-millisecond wait, and batches of envelopes.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::net::sockopt;

/// The kernel lowers this to its own limit.
const SOCKET_BUFFER_BYTES: usize = 32 << 20;
const THREAD_NICENESS: i32 = -20;
/// A batch exceeds this only if its single datagram does.
const BATCH_BYTES: usize = 16 << 10;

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
pub(super) struct Batch(Vec<u8>);

impl Batch {
    /// Appends `envelopes`, after sending the batch if they do not fit.
    pub fn append_envelopes(&mut self, envelopes: &[u8], send: impl FnOnce(&[u8])) {
        if self.0.len() + envelopes.len() > BATCH_BYTES {
            self.flush_datagram(send);
        }
        self.0.extend_from_slice(envelopes);
    }

    /// Sends the batch unless it is empty.
    pub fn flush_datagram(&mut self, send: impl FnOnce(&[u8])) {
        if !self.0.is_empty() {
            send(&self.0);
            self.0.clear();
        }
    }
}
