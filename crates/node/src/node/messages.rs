//! Passes messages between the mesh and the engine or the router.

use std::borrow::Cow;

use meshpay_base::{Address, Instant, Now};
use meshpay_mesh::{Arrival, PathEstimate, Priority};
use meshpay_protocol::envelope::ANONYMOUS_KIND;
use meshpay_protocol::{Message, NodeKey, Outgoing, Store, StoreError};

use super::Node;
use crate::layers::borrow_layers;
use crate::reservations::policy::EchoTarget;
use crate::reservations::{ReservationMessage, tunnel};
use crate::scope::borrow_scope;
use crate::transport::pseudonyms::HiddenSource;
use crate::transport::retransmit::Path;
use crate::transport::transfers::TransferKind;
use crate::transport::{Packed, Received, Revealed, is_channel_message};

/// Who has authenticated a payload.
#[derive(Clone, Copy)]
enum Sender {
    OfMessage(NodeKey),
    OfControlMessage(NodeKey),
    Unproven,
}

impl Node {
    pub(super) fn handle_mesh_event(
        &mut self,
        now: Now,
        store: &dyn Store,
        event: meshpay_mesh::Event,
    ) -> Result<(), StoreError> {
        let instant = now.monotonic;
        if let meshpay_mesh::Event::Reachable(peer)
        | meshpay_mesh::Event::Undeliverable { destination: peer } = event
            && self.engine.get_peer_key(peer).is_some()
        {
            self.transport.transfers.record_path_change(instant, peer);
        }
        match event {
            meshpay_mesh::Event::Delivered {
                source,
                payload,
                is_detoured,
                is_replicated,
                arrival,
            } => {
                let (mut source, mut arrival, mut envelope) =
                    (source, arrival, Cow::from(&payload));
                if payload.starts_with(&[ANONYMOUS_KIND]) {
                    let Some((hidden, inner)) =
                        self.reveal_sender(instant, source, &payload, Some(arrival))
                    else {
                        return Ok(());
                    };
                    arrival = arrival.resolve_alias(hidden.locator, hidden.initial_hop_count);
                    (source, envelope) = (hidden.address, inner.into());
                }
                let sender = self.handle_payload(
                    now,
                    store,
                    source,
                    &envelope,
                    (arrival.priority, is_detoured),
                )?;
                if !is_replicated && matches!(sender, Sender::OfMessage(_)) {
                    self.message_sender.retransmitter.handle_live_message(instant, source);
                }
                let derive_token = |key| self.transport.derive_purge_token(&key, &payload);
                match sender {
                    Sender::OfControlMessage(key) if !is_replicated => {
                        self.mesh.confirm_delivery(instant, arrival, key.to_address(), None);
                        if let Some(token) = derive_token(key) {
                            self.mesh.prove_delivery(instant, arrival, token);
                        }
                    }
                    Sender::OfControlMessage(key) | Sender::OfMessage(key) => {
                        self.mesh.confirm_delivery(instant, arrival, source, derive_token(key))
                    }
                    // A channel peer's message has arrived even if it belongs to another session.
                    Sender::Unproven => {
                        if let Some(token) = self.engine.get_peer_key(source).and_then(derive_token)
                        {
                            self.mesh.prove_delivery(instant, arrival, token);
                        }
                    }
                }
            }
            meshpay_mesh::Event::Replied { source, payload } => {
                let is_valid = self.handle_reply(instant, source, &payload);
                self.counters.rejected_message_count += u64::from(!is_valid);
            }
            meshpay_mesh::Event::Reachable(address) => {
                self.pathfinder.router.handle_reachability_changed(instant);
                if let PathEstimate::Live { hop_count, .. } =
                    self.mesh.estimate_path(instant, address, None)
                {
                    let is_neighbor = hop_count <= 1;
                    if is_neighbor {
                        self.policy_driver.send_advert(&mut borrow_scope!(self), now, address);
                    }
                    self.message_sender.retransmitter.handle_reachable(
                        instant,
                        address,
                        is_neighbor,
                    );
                }
                // At once, since the mesh's next failure to deliver would put a timer off again.
                for end in tunnel::list_remote_ends(&borrow_scope!(self), instant, address) {
                    for topic in self.message_sender.retransmitter.iter_reservation_topics(end) {
                        self.engine.retransmit(topic);
                    }
                }
            }
            meshpay_mesh::Event::Undeliverable { destination } => {
                let path = Path::estimate(&self.mesh, instant, destination, None);
                self.message_sender.retransmitter.handle_undeliverable(instant, destination, path)
            }
        }
        Ok(())
    }

    /// The sender and the envelope in a `payload` from `alias`. One without a sender is handled here.
    fn reveal_sender(
        &mut self,
        now: Instant,
        alias: Address,
        payload: &[u8],
        arrival: Option<Arrival>,
    ) -> Option<(HiddenSource, Vec<u8>)> {
        let is_valid = match self.transport.reveal_sender(alias, payload) {
            Some(Revealed::Envelope(source, envelope)) => return Some((source, envelope)),
            Some(Revealed::Anonymous(control, token)) => {
                if let Some((arrival, token)) = arrival.zip(token) {
                    self.mesh.prove_delivery(now, arrival, token);
                }
                self.handle_anonymous_control_message(now, alias, control)
            }
            None => false,
        };
        self.counters.rejected_message_count += u64::from(!is_valid);
        None
    }

    /// Handles a `payload` that the channel peer `peer` has passed on from the other end of a reservation.
    pub(super) fn handle_tunneled_payload(
        &mut self,
        now: Now,
        store: &dyn Store,
        peer: Address,
        payload: &[u8],
    ) -> Result<(), StoreError> {
        if let Some((source, envelope)) = self.reveal_sender(now.monotonic, peer, payload, None) {
            self.handle_payload(
                now,
                store,
                source.address,
                &envelope,
                (Priority::RemoteLock, false),
            )?;
        }
        Ok(())
    }

    fn handle_payload(
        &mut self,
        now: Now,
        store: &dyn Store,
        source: Address,
        payload: &[u8],
        (priority, is_detoured): (Priority, bool),
    ) -> Result<Sender, StoreError> {
        let instant = now.monotonic;
        let peer_key = self.engine.get_peer_key(source);
        let session = self.engine.get_peer_session(source);
        let known_key = peer_key.or_else(|| self.engine.find_reservation_peer_key(source));
        // The other party of a proposal may have opened the channel since the last ledger sync.
        let known_key = known_key.or_else(|| {
            self.engine
                .iter_proposals()
                .map(|it| it.peer.key)
                .find(|key| key.to_address() == source)
        });
        let received = self.transport.unpack(instant, source, known_key, session, payload);
        let is_urgent = priority < Priority::RemoteLock;
        let is_handshake = matches!(
            received,
            Some(
                Received::Protocol { message: Message::Handshake(_), .. }
                    | Received::Transfer { kind: TransferKind::Handshake, .. }
            )
        );
        if peer_key.is_some() && is_handshake && is_urgent {
            self.message_sender.urgency.promote_resume(source);
        } else if peer_key.is_some() && !is_handshake && session.is_none() {
            // The peer may not know of this boot, and its compact envelopes draw no challenge.
            self.message_sender.expedite_resume(&mut self.engine, instant, source, is_urgent);
        }
        let sender = match &received {
            Some(Received::Protocol { message: Message::ChannelQuery, .. }) => Sender::Unproven,
            Some(Received::Protocol { sender, .. } | Received::Transfer { sender, .. }) => {
                Sender::OfMessage(*sender)
            }
            Some(Received::ControlMessage { sender, .. }) => Sender::OfControlMessage(*sender),
            _ => Sender::Unproven,
        };
        let is_valid = match received {
            Some(Received::Protocol { message, .. })
                if is_detoured
                    && !self
                        .message_sender
                        .challenge_limit
                        .admit_detoured(instant, &message, session) =>
            {
                false
            }
            Some(Received::Protocol { sender, boot_nonce, message }) => {
                if peer_key == Some(sender) {
                    self.transport.record_urgency(instant, source, &message);
                    self.message_sender.handle_received(instant, source, &message);
                }
                self.contacts.record_contact(&self.engine, now.monotonic, sender.to_address());
                self.call_engine(now, store, |engine, context| {
                    engine.handle_message(context, sender, boot_nonce, message)
                })?;
                true
            }
            Some(Received::ControlMessage { sender, control }) => {
                self.handle_control_message(now, store, sender, control)?
            }
            Some(Received::Transfer { sender, kind, replies }) => {
                for reply in &replies {
                    if let Some(packed) =
                        self.transport.pack_transfer_reply(&sender, kind, reply, priority)
                    {
                        self.counters.payment_message_bytes += packed.0.payload.len() as u64;
                        packed.send(instant, &mut self.mesh);
                    }
                }
                true
            }
            Some(Received::KeyQuery) => {
                self.transport.pack_own_key(source).send(instant, &mut self.mesh);
                true
            }
            Some(Received::Duplicate) => true,
            None => false,
        };
        self.counters.rejected_message_count += u64::from(!is_valid);
        Ok(sender)
    }

    pub(super) fn send_message(&mut self, now: Instant, outgoing: &Outgoing) {
        let packed = self.message_sender.pack_message(&mut borrow_layers!(self), now, outgoing);
        let Some((message, retry_count)) = packed else { return };
        let (is_tunneled, packed) = match outgoing.receiver_key {
            Some(key) if !is_channel_message(&outgoing.message) => (
                tunnel::send_message(
                    &mut borrow_scope!(self),
                    now,
                    (&outgoing.message, &key),
                    &message,
                ),
                self.transport.hide_sender(now, message, &key, self.mesh.get_locator()),
            ),
            _ => (false, Some(Packed(message, None))),
        };
        let Some(packed) = packed else { return };
        self.counters.payment_message_count += 1;
        self.counters.payment_message_bytes += packed.0.payload.len() as u64;
        if !is_tunneled || retry_count > 0 {
            packed.send(now, &mut self.mesh);
        }
    }

    /// Handles `message` from `source`. Returns the protocol message that it has brought.
    pub(super) fn handle_reservation_message(
        &mut self,
        now: Now,
        store: &dyn Store,
        source: Address,
        message: ReservationMessage,
    ) -> Result<Option<Vec<u8>>, StoreError> {
        let instant = now.monotonic;
        let scope = &mut borrow_scope!(self);
        match message {
            ReservationMessage::Advert(advert) => self.policy_driver.handle_advert(
                scope,
                &mut self.reservations,
                now,
                store,
                source,
                advert,
            ),
            ReservationMessage::Vendors(listings) => {
                self.policy_driver.handle_listings(scope, now, source, listings)
            }
            ReservationMessage::Tunnel(packet) => {
                let Some(packet) = tunnel::forward_packet(scope, instant, source, packet) else {
                    return Ok(None);
                };
                if !packet.payload.is_empty() {
                    return Ok(Some(packet.payload));
                } else if packet.is_for_beneficiary {
                    tunnel::start_packet(scope, instant, packet.id, false, Vec::new());
                } else {
                    self.contacts.record_path_answer(packet.id);
                    self.reclaimer.handle_echo_reply(EchoTarget::Path(packet.id));
                }
            }
            ReservationMessage::EchoRequest(query) => {
                self.contacts.answer_echo_request(scope, now, store, (source, query))?
            }
            ReservationMessage::EchoReply { voucher_waits, query, refusal, excluded_peers } => {
                self.contacts.record_contact(scope.engine, instant, source);
                self.contacts.record_answer(
                    instant,
                    (source, query),
                    voucher_waits,
                    (refusal, excluded_peers),
                );
                self.reclaimer.handle_echo_reply(EchoTarget::Payee(source));
                self.message_sender.retransmitter.handle_live_message(instant, source);
            }
        }
        Ok(None)
    }
}
