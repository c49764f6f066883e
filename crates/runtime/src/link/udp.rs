//! A link driver over one UDP socket.

use std::io;
use std::net::{SocketAddr, UdpSocket};

use meshpay_base::{Instant, LinkId};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use super::{LinkDescription, LinkDriver, LinkEvent};
use crate::clock::{Clock, Timer};

/// The most datagrams read per wake-up, so that a flood cannot starve timers and clients.
const MAX_BATCH_DATAGRAM_COUNT: usize = 32;

/// An I/O-free protocol that builds links from datagrams.
pub(crate) trait DatagramProtocol {
    /// The size of the receive buffer.
    const MAX_DATAGRAM_BYTES: usize;

    fn handle_datagram(&mut self, now: Instant, source: SocketAddr, datagram: &[u8]);
    fn handle_timeout(&mut self, now: Instant);
    fn get_next_deadline(&self) -> Option<Instant>;
    fn poll_event(&mut self) -> Option<LinkEvent>;
    fn send_frame(&mut self, link: LinkId, bytes: Vec<u8>, payment_byte_count: usize);
    fn poll_datagram(&mut self, now: Instant) -> Option<(SocketAddr, Vec<u8>)>;
    /// Starts a new session and discards all links without an event.
    fn restart_session(&mut self, now: Instant);
    /// See [`LinkDriver::list_links`].
    fn list_links(&self) -> Vec<LinkDescription> {
        Vec::new()
    }
    /// See [`LinkDriver::list_warnings`].
    fn list_warnings(&self) -> Vec<String> {
        Vec::new()
    }
}

pub(crate) struct UdpDriver<P> {
    /// Registered for reading only. With write interest, every send causes another wake-up.
    socket: AsyncFd<UdpSocket>,
    /// Whether IPv4 addresses must be mapped to IPv6.
    is_ipv6: bool,
    pub(super) protocol: P,
    pub(super) clock: Clock,
    timer: Timer,
    buffer: Vec<u8>,
}

impl<P: DatagramProtocol> UdpDriver<P> {
    pub fn new(socket: UdpSocket, clock: Clock, protocol: P) -> io::Result<Self> {
        socket.set_nonblocking(true)?;
        let is_ipv6 = socket.local_addr()?.is_ipv6();
        #[expect(deprecated, reason = "sound, since `UdpSocket` owns its file descriptor")]
        let socket = AsyncFd::with_interest(socket, Interest::READABLE)?;
        let timer = clock.create_timer()?;
        Ok(Self { socket, is_ipv6, protocol, clock, timer, buffer: vec![0; P::MAX_DATAGRAM_BYTES] })
    }

    fn receive_batch(&mut self) {
        let now = self.clock.get_instant();
        for _ in 0..MAX_BATCH_DATAGRAM_COUNT {
            match self.socket.try_io(Interest::READABLE, |it| it.recv_from(&mut self.buffer)) {
                Ok((length, mut source)) => {
                    source.set_ip(source.ip().to_canonical());
                    self.protocol.handle_datagram(now, source, &self.buffer[..length]);
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                Err(cause) => tracing::debug!(%cause, "cannot receive a datagram"),
            }
        }
        self.protocol.handle_timeout(now);
    }
}

impl<P: DatagramProtocol> LinkDriver for UdpDriver<P> {
    async fn wait_for_activity(&mut self) {
        tokio::select! {
            _ = self.socket.readable() => {}
            () = self.timer.sleep_until(self.protocol.get_next_deadline()) => {}
        }
        self.receive_batch();
    }

    fn poll_event(&mut self) -> Option<LinkEvent> {
        self.protocol.poll_event()
    }

    fn send_frame(&mut self, link: LinkId, bytes: Vec<u8>, payment_byte_count: usize) {
        self.protocol.send_frame(link, bytes, payment_byte_count);
    }

    fn flush(&mut self) {
        let now = self.clock.get_instant();
        while let Some((mut destination, datagram)) = self.protocol.poll_datagram(now) {
            if let (SocketAddr::V4(address), true) = (destination, self.is_ipv6) {
                destination.set_ip(address.ip().to_ipv6_mapped().into());
            }
            // A failed send is a lost datagram, which the layers above retransmit.
            if let Err(cause) = self.socket.get_ref().send_to(&datagram, destination) {
                tracing::debug!(%cause, %destination, "cannot send a datagram");
            }
        }
    }

    fn reset_links(&mut self) {
        self.protocol.restart_session(self.clock.get_instant());
    }

    fn list_links(&self) -> Vec<LinkDescription> {
        self.protocol.list_links()
    }

    fn list_warnings(&self) -> Vec<String> {
        self.protocol.list_warnings()
    }
}
