//! Opens what the mesh delivers, and confirms the delivery.

use meshpay_base::{Address, Instant, LinkId, Rate};
use meshpay_mesh::{Arrival, Event, PathEstimate, Priority};
use meshpay_protocol::envelope::ANONYMOUS_KIND;
use meshpay_protocol::state::BootNonce;
use meshpay_protocol::{Engine, Message, NodeKey, ReservationId};

use super::Transport;
use super::control::ControlMessage;
use super::envelope::{Received, Reply, Revealed};
use super::retransmit::Path;
use super::transfers::TransferKind;
use crate::api::Rejection;

/// The key queries that are answered for each link. They are anonymous, so a limit for the whole node
/// would let one sender hide its key from all others.
const KEY_QUERY_RATE: Rate = Rate::per_second(100, 100);

#[expect(clippy::large_enum_variant, reason = "most events are `Received`, and none is stored")]
pub(crate) enum TransportEvent {
    /// A payload has arrived that claims to be from `source`. After handling `content`, give
    /// `delivery` to [`Transport::confirm_delivery`].
    Received { source: Address, content: Result<Content, Rejection>, delivery: Option<Delivery> },
    /// The mesh has found or lost its way to `peer`.
    PathChanged { peer: Address, is_reachable: bool },
    /// This leaf has gained a route to a kiosk.
    Attached,
    /// A nearby node has sent these bytes to its kiosks. Nothing authenticates them.
    Broadcast(Vec<u8>),
    /// The mesh's map of the kiosks, for the next boot.
    StoreMap(Vec<u8>),
}

/// What a payload held for the layers above.
pub(crate) enum Content {
    Protocol {
        sender: NodeKey,
        boot_nonce: BootNonce,
        message: Message,
    },
    Control {
        sender: NodeKey,
        control: ControlMessage,
    },
    /// A message whose sender only `alias` names.
    Anonymous {
        alias: Address,
        control: ControlMessage,
    },
    /// The answer of `sender` to an anonymous message.
    Reply {
        sender: Address,
        control: ControlMessage,
    },
    /// The answer to a key query.
    Key(NodeKey),
    /// The packet of [`Transport::send_path_echo`] has returned.
    PathEcho(ReservationId),
    /// A relay of this node's reservation lacks funds for payments.
    YieldRequest(ReservationId),
    /// The transport has handled the payload itself.
    None,
}

/// A packet whose sender awaits the confirmation of its delivery.
pub(crate) struct Delivery {
    source: Address,
    sender: Sender,
    payload: Vec<u8>,
    arrival: Arrival,
    is_replicated: bool,
}

impl Delivery {
    /// Returns the authenticated sender, if the packet has come over a live path.
    pub fn get_live_sender(&self) -> Option<Address> {
        (!self.is_replicated && !matches!(self.sender, Sender::Unproven)).then_some(self.source)
    }
}

/// Who has authenticated a payload.
#[derive(Clone, Copy)]
enum Sender {
    OfMessage(NodeKey),
    OfControlMessage(NodeKey),
    Unproven,
}

impl Transport {
    pub fn poll_event(&mut self, engine: &mut Engine, now: Instant) -> Option<TransportEvent> {
        let event = self.mesh.poll_event()?;
        if let Event::Reachable(peer) | Event::Undeliverable { destination: peer } = event
            && engine.get_peer_key(peer).is_some()
        {
            self.envelopes.transfers.record_path_change(now, peer);
        }
        Some(match event {
            Event::Delivered { source, payload, is_detoured, is_replicated, arrival } => {
                let delivery =
                    Delivery { source, sender: Sender::Unproven, payload, arrival, is_replicated };
                self.open_packet(engine, now, delivery, is_detoured)
            }
            Event::Replied { source, payload } => {
                let content =
                    self.envelopes.unpack_reply(source, &payload).map(|reply| match reply {
                        Reply::Key(key) => Content::Key(key),
                        Reply::Control(control) => Content::Reply { sender: source, control },
                    });
                TransportEvent::Received { source, content, delivery: None }
            }
            Event::Attached => {
                self.sender.retransmitter.handle_attached(now);
                TransportEvent::Attached
            }
            Event::Broadcast(payload) => TransportEvent::Broadcast(payload),
            Event::StoreMap(bytes) => TransportEvent::StoreMap(bytes),
            Event::Reachable(peer) => {
                self.handle_reachable(engine, now, peer);
                TransportEvent::PathChanged { peer, is_reachable: true }
            }
            Event::Undeliverable { destination: peer } => {
                let path = Path::estimate(&self.mesh, now, peer, None);
                self.sender.retransmitter.handle_undeliverable(now, peer, path);
                self.tunnel_queue.handle_undeliverable(now, peer);
                TransportEvent::PathChanged { peer, is_reachable: false }
            }
        })
    }

    /// Tells the mesh that the packet of `delivery` has arrived, so that its copies end.
    pub fn confirm_delivery(&mut self, engine: &Engine, now: Instant, delivery: Delivery) {
        let Delivery { source, sender, payload, arrival, is_replicated } = delivery;
        if !is_replicated && matches!(sender, Sender::OfMessage(_)) {
            self.handle_live_answer(now, source);
        }
        let derive_token = |key| self.envelopes.derive_purge_token(&key, &payload);
        match sender {
            Sender::OfControlMessage(key) if !is_replicated => {
                self.mesh.confirm_delivery(now, arrival, key.to_address(), None);
                if let Some(token) = derive_token(key) {
                    self.mesh.prove_delivery(now, arrival, token);
                }
            }
            Sender::OfControlMessage(key) | Sender::OfMessage(key) => {
                self.mesh.confirm_delivery(now, arrival, source, derive_token(key))
            }
            // A channel peer's message has arrived even if it belongs to another session.
            Sender::Unproven => {
                if let Some(token) = engine.get_peer_key(source).and_then(derive_token) {
                    self.mesh.prove_delivery(now, arrival, token);
                }
            }
        }
    }

    fn handle_reachable(&mut self, engine: &mut Engine, now: Instant, peer: Address) {
        if let PathEstimate::Live { hop_count, .. } = self.mesh.estimate_path(now, peer, None) {
            self.sender.retransmitter.handle_reachable(now, peer, hop_count <= 1);
        }
        self.sender.start_dormant_resume(engine, peer);
        self.repeat_tunnel_packets(engine, now, peer);
        // At once, since the mesh's next failure to deliver would put a timer off again.
        for end in self.list_tunnel_ends(engine, now, peer) {
            for topic in self.sender.retransmitter.iter_reservation_topics(end) {
                engine.retransmit(topic);
            }
        }
    }

    fn open_packet(
        &mut self,
        engine: &mut Engine,
        now: Instant,
        mut delivery: Delivery,
        mut is_detoured: bool,
    ) -> TransportEvent {
        let (alias, mut inner_envelope) = (delivery.source, None);
        if delivery.payload.starts_with(&[ANONYMOUS_KIND]) {
            let end_packet =
                |content| TransportEvent::Received { source: alias, content, delivery: None };
            match self.envelopes.reveal_sender(alias, &delivery.payload) {
                Ok(Revealed::Envelope(hidden, envelope)) => {
                    delivery.arrival =
                        delivery.arrival.resolve_alias(hidden.locator, hidden.initial_hop_count);
                    delivery.source = hidden.address;
                    is_detoured = self.mesh.is_detoured(hidden.address, delivery.arrival);
                    inner_envelope = Some(envelope);
                }
                Ok(Revealed::Anonymous(control, token)) => {
                    if let Some(token) = token {
                        self.mesh.prove_delivery(now, delivery.arrival, token);
                    }
                    return end_packet(Ok(Content::Anonymous { alias, control }));
                }
                Err(reason) => return end_packet(Err(reason)),
            }
        }
        let (source, priority) = (delivery.source, delivery.arrival.priority);
        let envelope = inner_envelope.as_ref().unwrap_or(&delivery.payload);
        let received = self.unpack_envelope(engine, now, source, envelope, priority);
        delivery.sender = match &received {
            Ok(Received::Protocol { message: Message::ChannelQuery, .. }) => Sender::Unproven,
            Ok(Received::Protocol { sender, .. } | Received::Transfer { sender, .. }) => {
                Sender::OfMessage(*sender)
            }
            Ok(Received::ControlMessage { sender, .. }) => Sender::OfControlMessage(*sender),
            _ => Sender::Unproven,
        };
        let content = received.and_then(|received| {
            if let Received::Protocol { message, .. } = &received
                && is_detoured
                && !self.sender.challenge_limit.admit_detoured(
                    now,
                    message,
                    engine.get_peer_session(source),
                )
            {
                return Err(Rejection::Replayed);
            }
            self.admit_key_query(now, delivery.arrival.link, &received)?;
            Ok(self.extract_content(engine, now, source, received, priority))
        });
        TransportEvent::Received { source, content, delivery: Some(delivery) }
    }

    /// Opens a `payload` that the channel peer `peer` has passed on from the other end of a reservation.
    pub(super) fn open_tunneled_payload(
        &mut self,
        engine: &mut Engine,
        now: Instant,
        peer: Address,
        payload: &[u8],
    ) -> Result<Content, Rejection> {
        let Revealed::Envelope(source, envelope) = self.envelopes.reveal_sender(peer, payload)?
        else {
            return Err(Rejection::UnexpectedKind);
        };
        let (source, priority) = (source.address, Priority::RemoteLock);
        let received = self.unpack_envelope(engine, now, source, &envelope, priority)?;
        self.admit_key_query(now, None, &received)?;
        Ok(self.extract_content(engine, now, source, received, priority))
    }

    /// Charges `received` to `link` if it is a key query. One that has crossed no link is refused.
    fn admit_key_query(
        &mut self,
        now: Instant,
        link: Option<LinkId>,
        received: &Received,
    ) -> Result<(), Rejection> {
        let is_admitted = !matches!(received, Received::KeyQuery)
            || link
                .and_then(|link| self.links.get_mut(&link))
                .is_some_and(|bucket| bucket.try_consume(now, KEY_QUERY_RATE, 1));
        if is_admitted { Ok(()) } else { Err(Rejection::RequestRateLimit) }
    }

    /// Decrypts `envelope`, and expedites the resume with `source` if the envelope shows a need for it.
    fn unpack_envelope(
        &mut self,
        engine: &mut Engine,
        now: Instant,
        source: Address,
        envelope: &[u8],
        priority: Priority,
    ) -> Result<Received, Rejection> {
        let (peer_key, session) = (engine.get_peer_key(source), engine.get_peer_session(source));
        let known_key = peer_key.or_else(|| engine.find_reservation_peer_key(source));
        // The other party of a proposal may have opened the channel since the last ledger sync.
        let known_key = known_key.or_else(|| {
            engine.iter_proposals().map(|it| it.peer.key).find(|key| key.to_address() == source)
        });
        let received = self.envelopes.unpack(now, source, known_key, session, envelope);
        let is_urgent = priority < Priority::RemoteLock;
        let is_handshake = matches!(
            received,
            Ok(Received::Protocol { message: Message::Handshake(_), .. }
                | Received::Transfer { kind: TransferKind::Handshake, .. })
        );
        if peer_key.is_some() && is_handshake && is_urgent {
            self.sender.urgency.promote_resume(source);
        } else if peer_key.is_some() && !is_handshake && session.is_none() {
            // The peer may not know of this boot, and its compact envelopes draw no challenge.
            self.sender.expedite_resume(engine, now, source, is_urgent);
        }
        received
    }

    /// Answers what the transport handles itself in `received`, and returns the rest.
    fn extract_content(
        &mut self,
        engine: &Engine,
        now: Instant,
        source: Address,
        received: Received,
        priority: Priority,
    ) -> Content {
        match received {
            Received::Protocol { sender, boot_nonce, message } => {
                if engine.get_peer_key(source) == Some(sender) {
                    self.envelopes.record_urgency(now, source, &message);
                    self.sender.handle_received(now, source, &message);
                } else if message.get_hub_channel().is_some()
                    && engine.find_reservation_peer_key(source) == Some(sender)
                {
                    self.envelopes.record_urgency(now, source, &message);
                    self.sender.urgency.handle_received(source, &message);
                }
                return Content::Protocol { sender, boot_nonce, message };
            }
            Received::ControlMessage { sender, control } => {
                return Content::Control { sender, control };
            }
            Received::Transfer { sender, kind, replies } => {
                for reply in &replies {
                    if let Some(packed) =
                        self.envelopes.pack_transfer_reply(&sender, kind, reply, priority)
                    {
                        self.payment_message_bytes += packed.0.payload.len() as u64;
                        packed.send(now, &mut self.mesh);
                    }
                }
            }
            Received::KeyQuery => self.envelopes.pack_own_key(source).send(now, &mut self.mesh),
            Received::Duplicate => {}
        }
        Content::None
    }
}
