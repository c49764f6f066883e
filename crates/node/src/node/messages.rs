//! Passes messages between the mesh and the engine or the router.

use meshpay_base::{Address, Instant, Now};
use meshpay_mesh::PathEstimate;
use meshpay_protocol::{Message, NodeKey, Outgoing, Store, StoreError, Topic};

use super::Node;
use crate::pathfinding::MeshRadio;
use crate::retransmit::Path;
use crate::transport::{Received, decode_locator, is_encrypted};

impl Node {
    pub(super) fn handle_mesh_event(
        &mut self,
        now: Now,
        store: &dyn Store,
        event: meshpay_mesh::Event,
    ) -> Result<(), StoreError> {
        let instant = now.monotonic;
        match event {
            meshpay_mesh::Event::Delivered {
                source,
                payload,
                is_detoured,
                is_replicated,
                arrival,
            } => {
                let sender = self.handle_payload(now, store, source, &payload, is_detoured)?;
                if !is_replicated && sender.is_some() {
                    self.retransmitter.handle_live_message(instant, source);
                }
                // A channel peer's message has arrived even if it belongs to another session.
                if let Some(key) = sender.or_else(|| self.engine.get_peer_key(source))
                    && let Some(token) = self.transport.derive_purge_token(&key, &payload)
                {
                    match sender {
                        Some(_) => {
                            self.mesh.confirm_delivery(instant, arrival, source, Some(token))
                        }
                        None => self.mesh.prove_delivery(instant, arrival, token),
                    }
                }
            }
            meshpay_mesh::Event::Reachable(address) => {
                self.pathfinder.router.handle_reachability_changed(instant);
                if let PathEstimate::Live { hop_count, .. } =
                    self.mesh.estimate_path(instant, address, None)
                {
                    let is_neighbor = hop_count <= 1;
                    if is_neighbor {
                        self.send_advert(now, address);
                    }
                    self.retransmitter.handle_reachable(instant, address, is_neighbor);
                }
            }
            meshpay_mesh::Event::Undeliverable { destination } => {
                let path = Path::estimate(&self.mesh, instant, destination, None);
                self.retransmitter.handle_undeliverable(destination, path)
            }
        }
        Ok(())
    }

    /// Returns the sender of a protocol message.
    fn handle_payload(
        &mut self,
        now: Now,
        store: &dyn Store,
        source: Address,
        payload: &[u8],
        is_detoured: bool,
    ) -> Result<Option<NodeKey>, StoreError> {
        let instant = now.monotonic;
        let peer_key = self.engine.get_peer_key(source);
        let session = self.engine.get_peer_session(source);
        let known_key = peer_key.or_else(|| self.engine.find_reservation_peer_key(source));
        let received = self.transport.unpack(instant, source, known_key, session, payload);
        let sender = match &received {
            // A channel query is not authenticated.
            Some(Received::Protocol { message: Message::ChannelQuery, .. }) => None,
            Some(Received::Protocol { sender, .. }) => Some(*sender),
            _ => None,
        };
        let is_valid = match received {
            Some(Received::Protocol { message, .. })
                if is_detoured
                    && !self.challenge_limit.admit_detoured(instant, &message, session) =>
            {
                false
            }
            Some(Received::Protocol { sender, boot_nonce, message }) => {
                if peer_key == Some(sender) {
                    self.transport.record_urgency(instant, source, &message);
                    self.delayed_acks.handle_received(instant, source, &message);
                }
                self.call_engine(now, store, |engine, context| {
                    engine.handle_message(context, sender, boot_nonce, message)
                })?;
                true
            }
            Some(Received::Routing(body)) => {
                let radio = MeshRadio { mesh: &self.mesh, now: instant };
                self.pathfinder.router.handle_message(instant, source, body, &radio).is_ok()
            }
            Some(Received::Reservation(message)) => {
                let tunneled = self.handle_reservation_message(now, store, source, message);
                if let Some((sender, payload)) = tunneled.filter(|it| is_encrypted(&it.1)) {
                    self.handle_payload(now, store, sender, &payload, false)?;
                }
                true
            }
            Some(Received::Duplicate) => true,
            None => false,
        };
        self.counters.rejected_message_count += u64::from(!is_valid);
        Ok(sender)
    }

    pub(super) fn send(&mut self, now: Instant, outgoing: &Outgoing) {
        if !self.challenge_limit.admit(now, outgoing) {
            return;
        }
        let receiver = outgoing.receiver;
        let (retry_count, spread) = outgoing.topic.map_or_else(Default::default, |topic| {
            let path = Path::estimate(&self.mesh, now, receiver, decode_locator(&outgoing.locator));
            self.retransmitter.handle_send(now, topic, receiver, path)
        });
        if let (Some(Topic::Payment(_) | Topic::Accept(_)), Some(key)) =
            (outgoing.topic, outgoing.receiver_key)
        {
            self.transport.remember_key(receiver, key);
        }
        self.transport.record_urgency(now, receiver, &outgoing.message);
        if let Some(message) = self.transport.pack(now, outgoing, retry_count, spread) {
            self.counters.payment_message_count += 1;
            self.counters.payment_message_bytes += message.payload.len() as u64;
            if !self.tunnel_message(now, &outgoing.message, &message) || retry_count > 0 {
                self.mesh.send(now, message);
            }
        }
    }
}
