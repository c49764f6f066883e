//! Turns protocol and control messages into mesh payloads and back.
//!
//! The first byte of a payload names its kind. For a protocol message it is the format version of
//! the envelope, so the most common kind costs no extra byte.
//!
//! The first transmission of an update has a compact envelope, which a receiver in another session
//! cannot open. To the protocol that is one lost message: every repeat has a full envelope, and so
//! draws a challenge (`journal/measurements/radio-capacity.md`).
//!
//! On a live but unstable path, a large handshake or repeated update is sent in [fragments](crate::transport::transfers).

use std::collections::BTreeMap;
use std::time::Duration;

use meshpay_base::{Address, Instant, Rate, TokenBucket};
use meshpay_mesh::{
    Alias, Carry, Locator, MAX_SHORT_PAYLOAD_BYTES, Mesh, Priority, PurgeToken, Spread,
};
use meshpay_protocol::codec::{
    decode, decode_prefix, decode_versioned, encode, encode_versioned, hash,
};
use meshpay_protocol::envelope::{COMPACT_KIND, PeerSession, Sealer};
use meshpay_protocol::message::{BeneficiaryStatus, FunderRequest};
use meshpay_protocol::state::BootNonce;
use meshpay_protocol::{Identity, Message, NodeKey, Outgoing, Signature, Topic};

use super::control::{ControlMessage, Disclosure, OutgoingControlMessage};
use super::duplicate_filter::DuplicateFilter;
use super::pseudonyms::{HiddenSource, Pseudonyms, seal_payload};
use super::transfers::{
    MAX_WHOLE_MESSAGE_BYTES, TransferKind, TransferMessage, TransferOutput, Transfers,
};
use crate::api::Rejection;
use crate::fifo_map::FifoMap;

/// A [`Message::ChannelQuery`] to a node whose key is unknown, version 4: the sender's key and boot
/// nonce follow.
const CHANNEL_QUERY_KIND: u8 = 0x84;
/// Asks the receiver anonymously for its key, version 3.
const KEY_QUERY_KIND: u8 = 0x93;
/// Answers that, version 3: the key follows.
const KEY_KIND: u8 = 0xa3;
/// The first byte of the plaintext of [`ControlMessage`], version 3. That of a protocol message is lower.
const CONTROL_KIND: u8 = 0xb3;
/// The same for a [`TransferKind`] and a [`TransferMessage`], version 4.
const TRANSFER_KIND: u8 = 0xc4;

/// How long the mesh may carry a protocol message.
pub const PAYMENT_MESSAGE_LIFETIME: Duration = Duration::from_secs(3600);
const CONTROL_MESSAGE_LIFETIME: Duration = Duration::from_secs(10);
/// How long after an urgent lock the messages of its channel are urgent too.
pub const URGENT_EXCHANGE_TIME: Duration = Duration::from_secs(5);
/// A lock with at most this much time left is one that a customer waits for.
pub const MAX_URGENT_TIME_LEFT: Duration = Duration::from_secs(130);
/// A prime that keeps every mesh topic within two bytes on the wire.
const PAYMENT_TOPIC_COUNT: u32 = 16_001;
/// The keys of payers and payees that a node remembers. A retransmission carries its sender's key.
const KNOWN_KEY_COUNT: usize = 1024;
/// Messages a second from nodes that are neither channel peers nor were sent a message recently.
/// Each may cost a key agreement and a stored record.
const STRANGER_RATE: Rate = Rate::per_second(100, 100);

/// What a payload held.
pub(crate) enum Received {
    Protocol {
        sender: NodeKey,
        boot_nonce: BootNonce,
        message: Message,
    },
    ControlMessage {
        sender: NodeKey,
        control: ControlMessage,
    },
    /// A step of a large message's transfer, which `replies` answer.
    Transfer {
        sender: NodeKey,
        kind: TransferKind,
        replies: Vec<TransferMessage>,
    },
    KeyQuery,
    /// A copy of a protocol message that this boot has handled.
    Duplicate,
}

/// What a payload from an alias held.
pub(crate) enum Revealed {
    /// The source is only a claim until the envelope opens.
    Envelope(HiddenSource, Vec<u8>),
    Anonymous(ControlMessage, Option<PurgeToken>),
}

/// What a payload for an alias of this node held.
pub(crate) enum Reply {
    /// The answer to a key query.
    Key(NodeKey),
    Control(ControlMessage),
}

/// A message for the mesh, and the alias that its header names as the source, if any.
pub(crate) struct Packed(pub meshpay_mesh::Message, pub Option<Alias>);

impl Packed {
    pub fn send(self, now: Instant, mesh: &mut Mesh) {
        mesh.send_from(now, self.1, self.0);
    }
}

#[derive(Debug)]
pub(crate) struct Envelopes {
    own_key: NodeKey,
    boot_nonce: BootNonce,
    sealer: Sealer,
    pseudonyms: Pseudonyms,
    duplicates: DuplicateFilter,
    pub transfers: Transfers,
    known_keys: FifoMap<Address, NodeKey, KNOWN_KEY_COUNT>,
    /// The signature of the last update to each channel peer, by which a repeat is recognized.
    last_signatures: BTreeMap<Address, Option<Signature>>,
    /// Until when the messages for a peer answer an urgent lock.
    urgent_peers: FifoMap<Address, Instant, 256>,
    stranger_bucket: TokenBucket,
}

impl Envelopes {
    pub fn new(identity: Identity, boot_nonce: BootNonce) -> Self {
        Self {
            own_key: identity.key(),
            boot_nonce,
            sealer: Sealer::new(identity, boot_nonce),
            pseudonyms: Pseudonyms::default(),
            duplicates: DuplicateFilter::default(),
            transfers: Transfers::default(),
            known_keys: FifoMap::default(),
            last_signatures: BTreeMap::new(),
            urgent_peers: FifoMap::default(),
            stranger_bucket: TokenBucket::default(),
        }
    }

    /// Expects messages from `key` that do not carry it.
    pub fn remember_key(&mut self, address: Address, key: NodeKey) {
        self.known_keys.insert(address, key);
    }

    /// Encrypts `outgoing`. Returns `None` if the receiver's key is invalid. Only a large message asks
    /// `has_live_path`, and is sent whole without one, since a carried round trip takes minutes.
    pub fn pack(
        &mut self,
        now: Instant,
        outgoing: &Outgoing,
        priority: Priority,
        retry_count: u32,
        spread: Spread,
        has_live_path: impl FnOnce() -> bool,
    ) -> Option<meshpay_mesh::Message> {
        let Outgoing { receiver, receiver_key, locator, message, .. } = outgoing;
        // A channel peer has the key unless its channel list is old, which is rare.
        let is_for_peer = matches!(outgoing.topic, Some(Topic::Channel(_)));
        let include_key =
            retry_count >= if is_for_peer { 3 } else { 1 } || may_reach_stranger(message);
        let payload = match (receiver_key, message) {
            (Some(key), Message::Update { echo, update })
                if self.record_update(*receiver, update.signature) && retry_count == 0 =>
            {
                self.sealer.seal_update(key, *echo, update)?
            }
            (Some(key), _) => {
                let mut plaintext = encode(message);
                if let Some(kind) = get_transfer_kind(message)
                    && plaintext.len() > MAX_SHORT_PAYLOAD_BYTES
                    && (plaintext.len() > MAX_WHOLE_MESSAGE_BYTES
                        || self.transfers.is_path_unstable(now, *receiver, retry_count)
                            && has_live_path())
                {
                    let manifest = self.transfers.start_upload(now, (*receiver, kind), &plaintext);
                    plaintext = encode_versioned(TRANSFER_KIND, &(kind, manifest));
                }
                self.sealer.seal(key, &plaintext, include_key)?
            }
            (None, _) => encode(&(CHANNEL_QUERY_KIND, self.own_key, self.boot_nonce)),
        };
        let is_urgent = has_urgent_lock(message)
            || self.urgent_peers.get(receiver).is_some_and(|until| now < *until);
        let purge_token = receiver_key.and_then(|key| self.derive_purge_token(&key, &payload));
        Some(meshpay_mesh::Message {
            destination: *receiver,
            locator: decode_locator(locator),
            priority,
            is_deferrable: is_reservation_maintenance(message),
            lifetime: PAYMENT_MESSAGE_LIFETIME,
            carry: is_worth_carrying(message).then_some(Carry {
                purge_token,
                spread,
                is_urgent,
                retry_count,
            }),
            topic: get_mesh_topic(message),
            payload,
        })
    }

    /// Encrypts `reply`, a step of the transfer of `kind` with the channel peer `receiver`.
    pub fn pack_transfer_reply(
        &mut self,
        receiver: &NodeKey,
        kind: TransferKind,
        reply: &TransferMessage,
        priority: Priority,
    ) -> Option<Packed> {
        let plaintext = encode_versioned(TRANSFER_KIND, &(kind, reply));
        let payload = self.sealer.seal(receiver, &plaintext, false)?;
        let purge_token = self.derive_purge_token(receiver, &payload);
        // A repeat replaces an equal reply that is still queued. No other topic has the highest bit.
        let topic = u32::from_le_bytes(hash("transfer-topic", &plaintext).truncate()) | 1 << 31;
        let message = meshpay_mesh::Message {
            destination: receiver.to_address(),
            locator: None,
            priority: priority.min(Priority::RemoteLock),
            is_deferrable: false,
            lifetime: PAYMENT_MESSAGE_LIFETIME,
            carry: Some(Carry { purge_token, ..Carry::default() }),
            topic: Some(topic),
            payload,
        };
        Some(Packed(message, None))
    }

    /// Moves this node's address and `own_locator` from the header of `message` into its payload.
    pub fn hide_sender(
        &mut self,
        now: Instant,
        mut message: meshpay_mesh::Message,
        receiver: &NodeKey,
        own_locator: Option<Locator>,
    ) -> Option<Packed> {
        let sender = Some((self.own_key.to_address(), own_locator));
        let (alias, payload) = self.pseudonyms.wrap_payload(
            now,
            &mut self.sealer,
            receiver,
            sender,
            &message.payload,
        )?;
        if let Some(carry) = &mut message.carry {
            carry.purge_token = self.derive_purge_token(receiver, &payload);
        }
        Some(Packed(meshpay_mesh::Message { payload, ..message }, Some(alias)))
    }

    /// As [`hide_sender`](Self::hide_sender), for a `payload` that channel relays pass on. Its pseudonym
    /// occurs in no packet, whose header would tell them `receiver`.
    pub fn hide_tunneled_sender(&mut self, payload: &[u8], receiver: &NodeKey) -> Option<Vec<u8>> {
        let mut pseudonym = self.sealer.create_pseudonym(receiver)?;
        Some(seal_payload(&mut pseudonym, Some((self.own_key.to_address(), None)), 0, payload))
    }

    /// Decrypts a payload from `alias`. It names its sender, unless that stays anonymous.
    pub fn reveal_sender(&mut self, alias: Address, payload: &[u8]) -> Result<Revealed, Rejection> {
        let unwrapped = self.pseudonyms.unwrap_payload(&self.sealer, alias, payload);
        Ok(match unwrapped.ok_or(Rejection::Undecryptable)? {
            (Some(source), envelope) => Revealed::Envelope(source, envelope),
            (None, plaintext) => Revealed::Anonymous(
                decode_control_message(&plaintext)?,
                self.pseudonyms.derive_token(alias, payload),
            ),
        })
    }

    /// Encrypts `outgoing` for `receiver`, which knows this node's key if it `is_peer`.
    pub fn pack_control_message(
        &mut self,
        now: Instant,
        outgoing: &OutgoingControlMessage,
        (receiver, is_peer): (&NodeKey, bool),
        own_locator: Option<Locator>,
    ) -> Option<Packed> {
        let plaintext = encode_control_message(&outgoing.control);
        if outgoing.disclosure == Disclosure::Anonymous {
            let (alias, payload) =
                self.pseudonyms.wrap_payload(now, &mut self.sealer, receiver, None, &plaintext)?;
            let token = self.pseudonyms.derive_token(outgoing.receiver, &payload);
            return Some(Packed(frame_control_message(outgoing, payload, token), Some(alias)));
        }
        let payload = self.sealer.seal(receiver, &plaintext, !is_peer)?;
        let token = self.derive_purge_token(receiver, &payload);
        let message = frame_control_message(outgoing, payload, token);
        match outgoing.disclosure {
            Disclosure::Public => Some(Packed(message, None)),
            _ => self.hide_sender(now, message, receiver, own_locator),
        }
    }

    /// Encrypts `outgoing` for the alias that is its receiver.
    pub fn pack_reply(&mut self, outgoing: &OutgoingControlMessage) -> Option<Packed> {
        let plaintext = encode_control_message(&outgoing.control);
        let payload =
            self.pseudonyms.wrap_reply(&mut self.sealer, outgoing.receiver, &plaintext)?;
        let locator = Some(Locator::RETURN_PATH);
        Some(Packed(
            meshpay_mesh::Message { locator, ..frame_control_message(outgoing, payload, None) },
            None,
        ))
    }

    /// Decodes and authenticates what `source` has sent to an alias of this node.
    pub fn unpack_reply(&self, source: Address, payload: &[u8]) -> Result<Reply, Rejection> {
        match decode_versioned::<NodeKey>(KEY_KIND, payload) {
            Ok(key) if key.to_address() == source => Ok(Reply::Key(key)),
            Ok(_) => Err(Rejection::Malformed),
            Err(_) => {
                let plaintext = self.pseudonyms.unwrap_reply(source, payload);
                decode_control_message(&plaintext.ok_or(Rejection::Undecryptable)?)
                    .map(Reply::Control)
            }
        }
    }

    /// Asks `receiver` for its key, under an alias that is used once.
    pub fn pack_key_query(&mut self, receiver: Address, priority: Priority) -> Packed {
        let alias = Alias::new(Address(self.sealer.draw_random()), self.sealer.draw_random());
        let message = frame_key_message(receiver, None, vec![KEY_QUERY_KIND]);
        Packed(meshpay_mesh::Message { priority, ..message }, Some(alias))
    }

    /// Answers the query of `alias` for this node's key.
    pub fn pack_own_key(&self, alias: Address) -> Packed {
        let payload = encode_versioned(KEY_KIND, &self.own_key);
        Packed(frame_key_message(alias, Some(Locator::RETURN_PATH), payload), None)
    }

    pub fn draw_random_byte(&mut self) -> u8 {
        u8::from_le_bytes(self.sealer.draw_random())
    }

    /// Notes a message to or from `peer`. The next few seconds' messages settle an urgent lock in it.
    pub fn record_urgency(&mut self, now: Instant, peer: Address, message: &Message) {
        if has_urgent_lock(message) {
            self.urgent_peers.insert(peer, now + URGENT_EXCHANGE_TIME);
        }
    }

    /// The token that ends the bundles of `payload`, which was exchanged with the node `other`.
    pub fn derive_purge_token(&self, other: &NodeKey, payload: &[u8]) -> Option<PurgeToken> {
        self.sealer.derive_delivery_secret(other, payload).map(PurgeToken)
    }

    /// Returns whether the update with `signature` differs from the last one to `receiver`.
    fn record_update(&mut self, receiver: Address, signature: Option<Signature>) -> bool {
        self.last_signatures.insert(receiver, signature) != Some(signature)
    }

    /// Decodes and authenticates a payload from `source`, whose `peer_key` is present if it is the other
    /// end of a channel or a virtual channel.
    pub fn unpack(
        &mut self,
        now: Instant,
        source: Address,
        peer_key: Option<NodeKey>,
        session: Option<PeerSession>,
        payload: &[u8],
    ) -> Result<Received, Rejection> {
        let (&kind, body) = payload.split_first().ok_or(Rejection::Malformed)?;
        if kind == KEY_QUERY_KIND {
            return Ok(Received::KeyQuery);
        }
        if kind == COMPACT_KIND {
            let session @ PeerSession { sender, boot_nonce, echo } =
                session.ok_or(Rejection::Undecryptable)?;
            let update =
                self.sealer.open_update(&session, payload).ok_or(Rejection::Undecryptable)?;
            let message = Message::Update { echo, update };
            return Ok(Received::Protocol { sender, boot_nonce, message });
        }
        let known_key = peer_key.or_else(|| self.known_keys.get(&source).copied());
        if known_key.is_none() && !self.stranger_bucket.try_consume(now, STRANGER_RATE, 1) {
            return Err(Rejection::StrangerRateLimit);
        }
        if kind == CHANNEL_QUERY_KIND {
            // Unauthenticated, but the answer is encrypted to the key that it names.
            let ((sender, boot_nonce), message) =
                (decode(body).or(Err(Rejection::Malformed))?, Message::ChannelQuery);
            return Ok(Received::Protocol { sender, boot_nonce, message });
        }
        let opened =
            self.sealer.open(source, known_key, payload).or(Err(Rejection::Undecryptable))?;
        if opened.plaintext.starts_with(&[CONTROL_KIND]) {
            let control = decode_control_message(&opened.plaintext)?;
            return Ok(Received::ControlMessage { sender: opened.sender, control });
        }
        if !self.duplicates.insert_envelope(payload) {
            return Ok(Received::Duplicate);
        }
        let (sender, boot_nonce) = (opened.sender, opened.boot_nonce);
        if opened.plaintext.starts_with(&[TRANSFER_KIND]) && peer_key.is_some() {
            return self.unpack_transfer(now, sender, boot_nonce, &opened.plaintext);
        }
        let message = decode(&opened.plaintext).or(Err(Rejection::Malformed))?;
        Ok(Received::Protocol { sender, boot_nonce, message })
    }

    /// Handles a step of a transfer with `sender`. The last one yields the protocol message.
    fn unpack_transfer(
        &mut self,
        now: Instant,
        sender: NodeKey,
        boot_nonce: BootNonce,
        plaintext: &[u8],
    ) -> Result<Received, Rejection> {
        let (kind, message) =
            decode_versioned(TRANSFER_KIND, plaintext).or(Err(Rejection::Malformed))?;
        let key = (sender.to_address(), kind);
        Ok(match self.transfers.handle_message(now, key, boot_nonce, message) {
            Some(TransferOutput::Complete(boot_nonce, bytes)) => {
                // The answer takes the same path, and has no repeats of its own to count.
                self.transfers.record_path_change(now, key.0);
                Received::Protocol {
                    sender,
                    boot_nonce,
                    message: decode(&bytes).or(Err(Rejection::Malformed))?,
                }
            }
            Some(TransferOutput::Replies(replies)) => Received::Transfer { sender, kind, replies },
            None => Received::Transfer { sender, kind, replies: Vec::new() },
        })
    }
}

/// The packet of `outgoing`. With `purge_token`, its delivery is proven unless it is upkeep.
fn frame_control_message(
    outgoing: &OutgoingControlMessage,
    payload: Vec<u8>,
    purge_token: Option<PurgeToken>,
) -> meshpay_mesh::Message {
    let OutgoingControlMessage { receiver, locator, priority, is_carried, is_urgent, .. } =
        *outgoing;
    let is_proven = purge_token.is_some() && priority < Priority::Upkeep;
    meshpay_mesh::Message {
        destination: receiver,
        locator,
        priority: if is_carried { Priority::RemoteLock } else { priority },
        is_deferrable: false,
        lifetime: if is_carried { PAYMENT_MESSAGE_LIFETIME } else { CONTROL_MESSAGE_LIFETIME },
        carry: (is_carried || is_proven).then(|| Carry {
            purge_token,
            is_urgent,
            ..Carry::default()
        }),
        topic: None,
        payload,
    }
}

fn frame_key_message(
    destination: Address,
    locator: Option<Locator>,
    payload: Vec<u8>,
) -> meshpay_mesh::Message {
    let (priority, lifetime) = (Priority::Discovery, CONTROL_MESSAGE_LIFETIME);
    meshpay_mesh::Message {
        destination,
        locator,
        priority,
        is_deferrable: false,
        lifetime,
        carry: None,
        topic: None,
        payload,
    }
}

fn encode_control_message(control: &ControlMessage) -> Vec<u8> {
    [&encode_versioned(CONTROL_KIND, &control.kind), &control.bytes[..]].concat()
}

fn decode_control_message(plaintext: &[u8]) -> Result<ControlMessage, Rejection> {
    match decode_prefix::<(u8, _)>(plaintext) {
        Ok(((CONTROL_KIND, kind), bytes)) => Ok(ControlMessage { kind, bytes: bytes.to_vec() }),
        _ => Err(Rejection::Malformed),
    }
}

/// Whether `message` is between the two ends of a channel, which tables name anyway. Every other one is
/// between a payer and its payee.
pub(crate) fn is_channel_message(message: &Message) -> bool {
    use Message::{Certificate, ChannelQuery, ChannelSummary, CloseNotice, Handshake, Update};
    matches!(
        message,
        Update { .. }
            | Handshake(_)
            | ChannelQuery
            | ChannelSummary(_)
            | Certificate(..)
            | CloseNotice(_)
            | Message::FinalRanks(_)
            | Message::ChannelAnnouncement(_)
            | Message::ClosedChannel(_)
    )
}

pub(crate) fn encode_locator(locator: Option<Locator>) -> Vec<u8> {
    locator.map_or_else(Vec::new, |locator| encode(&locator))
}

/// A locator is only a hint, so one that does not decode is absent.
pub(crate) fn decode_locator(bytes: &[u8]) -> Option<Locator> {
    if bytes.is_empty() { None } else { decode(bytes).ok() }
}

/// Whether the receiver of `message` may not know the sender's key, although its disk is intact.
fn may_reach_stranger(message: &Message) -> bool {
    match message {
        Message::ClosePayment { .. }
        | Message::ChannelAnnouncement(_)
        | Message::ChannelQuery
        | Message::ChannelSummary(_)
        | Message::Certificate(..)
        | Message::ClosedChannel(_)
        | Message::ReceiptAck { .. }
        | Message::ReceiptQuery { .. }
        | Message::ReturnedParts(_)
        | Message::ReturnedReceipt(_)
        | Message::ReturnedVoucher(_) => true,
        // The receiver may have finished with the virtual channel.
        Message::Funder(message) => matches!(message.request, Some(FunderRequest::Close(_))),
        Message::Beneficiary(message) => message.status != BeneficiaryStatus::Open,
        _ => false,
    }
}

/// After each boot, a node asks the other end of every reservation. That can wait for a live path.
fn is_worth_carrying(message: &Message) -> bool {
    match message {
        Message::Funder(message) => !message.is_bare_query(),
        Message::Beneficiary(message) => !message.is_bare_query(),
        Message::ChannelAnnouncement(_) => false,
        _ => true,
    }
}

/// Returns whether `message` concerns a reservation but none of its vouchers. A vendor can have
/// hundreds of these at once, after a boot or at the end of an outage.
fn is_reservation_maintenance(message: &Message) -> bool {
    match message {
        Message::Funder(message) => {
            matches!(message.request, None | Some(FunderRequest::Close(None)))
                && message.aborted.is_empty()
        }
        Message::Beneficiary(message) => message.decision.is_none() && message.accepted.is_empty(),
        _ => false,
    }
}

/// The messages that grow with a channel's locks have a kind.
fn get_transfer_kind(message: &Message) -> Option<TransferKind> {
    match message {
        Message::Update { .. } => Some(TransferKind::Update),
        Message::Handshake(_) => Some(TransferKind::Handshake),
        Message::ClosedChannel(_) => Some(TransferKind::ClosedChannel),
        _ => None,
    }
}

fn has_urgent_lock(message: &Message) -> bool {
    let Some(update) = message.get_update() else { return false };
    let mut times_left = update.timing.iter().flat_map(|timing| &timing.times_left);
    times_left.any(|ticks| {
        (Duration::from_millis(1)..=MAX_URGENT_TIME_LEFT).contains(&ticks.to_duration())
    })
}

pub(crate) fn derive_mesh_topic(bytes: &[u8]) -> u32 {
    // Every byte counts, since a client may number its payment ids.
    let add_byte = |sum: u32, byte: &u8| (sum << 8 | u32::from(*byte)) % PAYMENT_TOPIC_COUNT;
    2 + bytes.iter().fold(0, add_byte)
}

/// Messages with one topic make their predecessors useless. Should the topics of two attempts
/// collide, one message is lost, and retransmitted like any other.
fn get_mesh_topic(message: &Message) -> Option<u32> {
    let derive = |bytes: &[u8]| Some(derive_mesh_topic(bytes));
    match message {
        Message::Update { .. } => Some(0),
        Message::Handshake(handshake)
            if handshake.snapshot.is_some()
                || handshake.pages.is_some()
                || handshake.token.is_none() =>
        {
            Some(1)
        }
        // Equal challenges have one effect, and those for different boots must all arrive.
        Message::Handshake(handshake) => derive(&encode(&(handshake.token, handshake.echo))),
        Message::HubUpdate { channel, .. } => derive(&channel.0),
        Message::HubHandshake(handshake) => {
            derive(&encode(&(handshake.channel, handshake.token, handshake.echo)))
        }
        Message::Funder(message) => derive(&message.condition.id.0),
        Message::Beneficiary(message) => derive(&message.condition.id.0),
        Message::Accept { attempt, .. }
        | Message::PartQuery { attempt, .. }
        | Message::Abort { attempt, .. }
        | Message::Refusal { attempt: Some(attempt), .. } => derive(&attempt.0),
        Message::Secret { secret, .. } => derive(&secret.to_hash().0),
        Message::Receipt(receipt, _) => derive(&receipt.hash.0),
        Message::ReturnedVoucher(returned) => derive(&returned.receipt.hash.0),
        Message::Secrets { payment_id, .. }
        | Message::ClosePayment { payment_id, .. }
        | Message::ReceiptQuery { payment_id }
        | Message::Refusal { payment_id, .. } => derive(&payment_id.0),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use meshpay_protocol::message::{Token, Update};

    use super::*;

    const BOOT_NONCE: BootNonce = BootNonce([7; 8]);
    const ECHO: Token = Token([8; 8]);

    struct Pair {
        sender: Envelopes,
        receiver: Envelopes,
        session: PeerSession,
    }

    impl Pair {
        fn new() -> Self {
            let [sender, receiver] =
                [1, 2].map(|seed| Envelopes::new(Identity::from_seed(&[seed; 32]), BOOT_NONCE));
            let session =
                PeerSession { sender: sender.own_key, boot_nonce: BOOT_NONCE, echo: ECHO };
            Self { sender, receiver, session }
        }

        fn pack_update(&mut self, version: u8) -> Vec<u8> {
            let outgoing = Outgoing {
                receiver: self.receiver.own_key.to_address(),
                receiver_key: Some(self.receiver.own_key),
                locator: Vec::new(),
                message: create_update(version),
                topic: None,
            };
            self.sender
                .pack(Instant(0), &outgoing, Priority::Lock, 0, Spread::Narrow, || true)
                .unwrap()
                .payload
        }

        fn unpack_message(
            &mut self,
            session: Option<PeerSession>,
            payload: &[u8],
        ) -> Option<Message> {
            let key = self.sender.own_key;
            match self
                .receiver
                .unpack(Instant(0), key.to_address(), Some(key), session, payload)
                .ok()?
            {
                Received::Protocol { message, .. } => Some(message),
                Received::ControlMessage { .. }
                | Received::Transfer { .. }
                | Received::KeyQuery
                | Received::Duplicate => None,
            }
        }
    }

    fn create_update(version: u8) -> Message {
        let (signature, version) = (Some(Signature([version; 64])), version.into());
        let update =
            Update { version, last_list: None, pending_list: None, signature, timing: None };
        Message::Update { echo: ECHO, update }
    }

    #[test]
    fn first_transmission_of_an_update_opens_only_in_its_session() {
        let mut pair = Pair::new();
        let (payload, session) = (pair.pack_update(1), pair.session);
        assert_eq!(pair.unpack_message(Some(session), &payload), Some(create_update(1)));
        for other_session in [
            None,
            Some(PeerSession { echo: Token([9; 8]), ..session }),
            Some(PeerSession { boot_nonce: BootNonce([9; 8]), ..session }),
        ] {
            assert_eq!(pair.unpack_message(other_session, &payload), None);
        }
        let reflected = PeerSession { sender: pair.receiver.own_key, ..session };
        assert_eq!(pair.sender.sealer.open_update(&reflected, &payload), None);
    }

    #[test]
    fn altered_or_truncated_compact_envelope_is_rejected() {
        let mut pair = Pair::new();
        let (payload, session) = (pair.pack_update(1), Some(pair.session));
        for index in 0..payload.len() {
            let mut altered = payload.clone();
            altered[index] ^= 1;
            assert_eq!(pair.unpack_message(session, &altered), None);
            assert_eq!(pair.unpack_message(session, &payload[..index]), None);
        }
    }

    #[test]
    fn close_requests_of_numbered_payments_have_distinct_topics() {
        let ids = (1..=20u128).flat_map(|number| [number.to_le_bytes(), number.to_be_bytes()]);
        let find_topic = |id| {
            let payment_id = meshpay_protocol::PaymentId(id);
            get_mesh_topic(&Message::ClosePayment { payment_id, payer_locator: Vec::new() })
        };
        assert_eq!(ids.filter_map(find_topic).collect::<std::collections::BTreeSet<_>>().len(), 40);
    }

    /// A countersignature has no retransmission timer, so its `retry_count` is always 0.
    #[test]
    fn repeated_update_opens_without_a_session() {
        let mut pair = Pair::new();
        let [first, repeat, next] = [1, 1, 2].map(|version| pair.pack_update(version));
        assert_eq!(pair.unpack_message(None, &repeat), Some(create_update(1)));
        assert_eq!([first.len(), next.len()], [repeat.len() - 18; 2]);
    }
}
