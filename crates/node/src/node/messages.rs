//! Passes messages between the mesh and the engine or the router.

use std::borrow::Cow;
use std::time::Duration;

use meshpay_base::{Address, Instant, NodeKind, Now};
use meshpay_mesh::{CONGESTED_QUEUE_DELAY, PathEstimate};
use meshpay_protocol::envelope::ANONYMOUS_KIND;
use meshpay_protocol::{LockOffer, Message, NodeKey, Outgoing, Store, StoreError, Topic};

use super::Node;
use crate::pseudonyms::HiddenSource;
use crate::retransmit::Path;
use crate::transport::{Packed, Received, Revealed, decode_locator, is_channel_message};

/// Who has authenticated a payload.
#[derive(Clone, Copy)]
enum Sender {
    OfMessage(NodeKey),
    OfAdvice(NodeKey),
    Unproven,
}

/// For this long after a boot, a resume is not replicated. When a whole town starts at once, it has no
/// routes yet, and the replicas of all its resumes would fill the radio for minutes.
const STARTUP_TIME: Duration = Duration::from_secs(45);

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
                let (mut source, mut arrival, mut envelope) =
                    (source, arrival, Cow::from(&payload));
                if payload.starts_with(&[ANONYMOUS_KIND]) {
                    let Some((hidden, inner)) = self.reveal_sender(instant, source, &payload)
                    else {
                        return Ok(());
                    };
                    arrival = arrival.resolve_alias(hidden.locator, hidden.initial_hop_count);
                    (source, envelope) = (hidden.address, inner.into());
                }
                let sender = self.handle_payload(now, store, source, &envelope, is_detoured)?;
                if !is_replicated && matches!(sender, Sender::OfMessage(_)) {
                    self.retransmitter.handle_live_message(instant, source);
                }
                let derive_token = |key| self.transport.derive_purge_token(&key, &payload);
                match sender {
                    Sender::OfAdvice(key) if !is_replicated => {
                        self.mesh.confirm_delivery(instant, arrival, key.to_address(), None)
                    }
                    Sender::OfAdvice(key) | Sender::OfMessage(key) => {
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

    /// The sender and the envelope in a `payload` from `alias`. One without a sender is handled here.
    fn reveal_sender(
        &mut self,
        now: Instant,
        alias: Address,
        payload: &[u8],
    ) -> Option<(HiddenSource, Vec<u8>)> {
        let is_valid = match self.transport.reveal_sender(alias, payload) {
            Some(Revealed::Envelope(source, envelope)) => return Some((source, envelope)),
            Some(Revealed::Anonymous(advice)) => self.handle_anonymous_advice(now, alias, advice),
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
        if let Some((source, envelope)) = self.reveal_sender(now.monotonic, peer, payload) {
            self.handle_payload(now, store, source.address, &envelope, false)?;
        }
        Ok(())
    }

    fn handle_payload(
        &mut self,
        now: Now,
        store: &dyn Store,
        source: Address,
        payload: &[u8],
        is_detoured: bool,
    ) -> Result<Sender, StoreError> {
        let instant = now.monotonic;
        let peer_key = self.engine.get_peer_key(source);
        let session = self.engine.get_peer_session(source);
        let known_key = peer_key.or_else(|| self.engine.find_reservation_peer_key(source));
        let received = self.transport.unpack(instant, source, known_key, session, payload);
        let sender = match &received {
            Some(Received::Protocol { message: Message::ChannelQuery, .. }) => Sender::Unproven,
            Some(Received::Protocol { sender, .. }) => Sender::OfMessage(*sender),
            Some(Received::Advice { sender, .. }) => Sender::OfAdvice(*sender),
            _ => Sender::Unproven,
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
                    self.urgency.handle_received(source, &message);
                }
                self.record_contact(now.monotonic, sender.to_address());
                self.call_engine(now, store, |engine, context| {
                    engine.handle_message(context, sender, boot_nonce, message)
                })?;
                true
            }
            Some(Received::Advice { sender, advice }) => {
                self.handle_advice(now, store, sender, advice)?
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

    /// Hastens the resume or the deferred list for which the lock of `offer` must wait.
    pub(super) fn expedite_exchange(&mut self, now: Instant, offer: LockOffer) {
        if !offer.is_resumed {
            self.retransmitter.expedite_resume(now, offer.peer);
        }
        if self.urgency.handle_offer(offer.hash)
            && !offer.pending_duration.is_zero()
            && (3 * self.mesh.get_queue_delay(now, offer.peer) >= CONGESTED_QUEUE_DELAY
                || self.mesh.is_congested(now))
            && let Some(topic) = self.urgency.promote_exchange(offer.peer)
        {
            self.engine.retransmit(topic);
        }
    }

    /// Whether `peer` is a phone whose channel has no lock and no pending list.
    fn is_idle_phone(&self, peer: Address) -> bool {
        self.engine.get_channel_with(peer).is_some_and(|channel| {
            channel.peer_kind == NodeKind::Phone
                && channel.locks.is_empty()
                && channel.funding.lock_count == 0
                && !channel.is_pending
        })
    }

    pub(super) fn send(&mut self, now: Instant, outgoing: &Outgoing) {
        if !self.challenge_limit.admit(now, outgoing) {
            return;
        }
        let receiver = outgoing.receiver;
        let is_live_only = matches!(outgoing.message, Message::Handshake(_))
            && now - self.booted_at < STARTUP_TIME;
        if let (Message::Handshake(handshake), Some(topic)) = (&outgoing.message, outgoing.topic)
            && handshake.token.is_none()
            && self.is_idle_phone(receiver)
            && self.retransmitter.defer_resume(now, topic, receiver)
        {
            return;
        }
        let (retry_count, spread) = outgoing.topic.map_or_else(Default::default, |topic| {
            let path = if is_live_only {
                Path::LiveOnly
            } else {
                Path::estimate(&self.mesh, now, receiver, decode_locator(&outgoing.locator))
            };
            self.retransmitter.handle_send(now, topic, receiver, path)
        });
        if let (Some(Topic::Payment(_) | Topic::Accept(_)), Some(key)) =
            (outgoing.topic, outgoing.receiver_key)
        {
            self.transport.remember_key(receiver, key);
        }
        self.transport.record_urgency(now, receiver, &outgoing.message);
        let (priority, marked) = self.urgency.classify_message(outgoing);
        let Some(mut message) = self.transport.pack(now, &marked, priority, retry_count, spread)
        else {
            return;
        };
        message.carry.take_if(|_| is_live_only);
        let (is_tunneled, packed) = match outgoing.receiver_key {
            Some(key) if !is_channel_message(&outgoing.message) => (
                self.tunnel_message(now, (&outgoing.message, &key), &message),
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
}
