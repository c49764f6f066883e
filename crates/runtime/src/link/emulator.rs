//! Links that the link emulator provides.

use std::net::SocketAddr;

use meshpay_base::{Instant, LinkId};
use meshpay_emulator_client::Client;

use super::LinkEvent;
use super::udp::DatagramProtocol;
use crate::EmulatorConfig;

pub(crate) struct EmulatorSession {
    config: EmulatorConfig,
    client: Client,
}

impl EmulatorSession {
    pub fn new(config: EmulatorConfig, now: Instant) -> Self {
        Self { config, client: Client::new(config.node_id, rand::random(), now) }
    }
}

impl DatagramProtocol for EmulatorSession {
    const MAX_DATAGRAM_BYTES: usize = meshpay_emulator_client::MAX_DATAGRAM_BYTES;

    fn handle_datagram(&mut self, now: Instant, source: SocketAddr, datagram: &[u8]) {
        // The client identifies the emulator by the random session, not by `source`: a host with
        // several addresses may answer from another one.
        if let Err(cause) = self.client.handle_datagram(now, datagram) {
            tracing::debug!(%cause, %source, "discarded a datagram");
        }
    }

    fn handle_timeout(&mut self, now: Instant) {
        self.client.handle_timeout(now);
    }

    fn get_next_deadline(&self) -> Option<Instant> {
        Some(self.client.get_next_deadline())
    }

    fn poll_event(&mut self) -> Option<LinkEvent> {
        self.client.poll_event()
    }

    fn send_frame(&mut self, link: LinkId, bytes: Vec<u8>, payment_byte_count: usize) {
        self.client.send_frame(link, bytes, payment_byte_count);
    }

    fn poll_datagram(&mut self, now: Instant) -> Option<(SocketAddr, Vec<u8>)> {
        Some((self.config.address, self.client.poll_datagram(now)?))
    }

    fn restart_session(&mut self, now: Instant) {
        *self = Self::new(self.config, now);
    }
}
