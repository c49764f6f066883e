//! A link driver over one UDP socket.

use std::io;
use std::net::SocketAddr;

use meshpay_base::{Instant, LinkId};

use super::socket::DatagramSocket;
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
    /// Returns the next datagram for a host that is probably absent. The driver may drop it.
    fn poll_beacon(&mut self) -> Option<(SocketAddr, Vec<u8>)> {
        None
    }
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
    pub(super) socket: DatagramSocket,
    pub(super) protocol: P,
    pub(super) clock: Clock,
    timer: Timer,
    buffer: Vec<u8>,
}

impl<P: DatagramProtocol> UdpDriver<P> {
    pub fn bind(address: SocketAddr, clock: Clock, protocol: P) -> io::Result<Self> {
        let socket = DatagramSocket::bind_when_free(address)?;
        let timer = clock.create_timer()?;
        Ok(Self { socket, protocol, clock, timer, buffer: vec![0; P::MAX_DATAGRAM_BYTES] })
    }

    fn receive_batch(&mut self) {
        let now = self.clock.get_instant();
        for _ in 0..MAX_BATCH_DATAGRAM_COUNT {
            let Some((length, source)) = self.socket.receive_datagram(&mut self.buffer) else {
                break;
            };
            self.protocol.handle_datagram(now, source, &self.buffer[..length]);
        }
        self.protocol.handle_timeout(now);
    }
}

impl<P: DatagramProtocol> LinkDriver for UdpDriver<P> {
    async fn wait_for_activity(&mut self) {
        tokio::select! {
            () = self.socket.wait_until_readable() => {}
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
        while let Some((destination, datagram)) = self.protocol.poll_datagram(now) {
            self.socket.send_datagram(destination, &datagram);
        }
        // A datagram for an absent host stays in the send buffer until address resolution times out.
        while let Some((destination, beacon)) = self.protocol.poll_beacon() {
            if self.socket.has_spare_send_buffer() {
                self.socket.send_datagram(destination, &beacon);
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
