//! Records the datagrams between two nodes, and decrypts what a node's own key opens.
//!
//! It reads the frames as `docs/internals/mesh.md` defines them, and looks for an envelope at every offset. So it
//! depends on no header's layout, and works on the formats of earlier releases too.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{SocketAddr, UdpSocket};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use chacha20poly1305::aead::Aead;
use chacha20poly1305::{ChaCha20Poly1305, KeyInit};
use meshpay_protocol::codec::hash;
use meshpay_protocol::envelope::{COMPACT_KIND, ENVELOPE_VERSION, PeerSession, Sealer};
use meshpay_protocol::message::{IssuedToken, Token, Update};
use meshpay_protocol::onion::{Layer, Onion, derive_hop_secret};
use meshpay_protocol::state::{BootNonce, Operation};
use meshpay_protocol::{ChannelId, Identity, Message, NodeKey};
use serde::de::DeserializeOwned;

/// `"MP"`, the version, the variant and two sessions.
const DATAGRAM_HEADER_BYTES: usize = 20;
const HANDSHAKE_VARIANT: u8 = 1;
const FRAME_TAG_BYTES: usize = 4;
const MAX_PACKET_HEADER_BYTES: usize = 64;
/// From frame version 3 on, this much of the header follows the payload.
const PACKET_TRAILER_BYTES: usize = 2;
const LINK_STREAM: u8 = 7;

/// The datagrams that one node has received on one link.
#[derive(Clone, Default)]
pub struct Recording(Arc<Mutex<Vec<Vec<u8>>>>);

impl Recording {
    /// Passes what arrives at `input` through `output` to `receiver`, until the recording is dropped.
    pub fn start(input: &UdpSocket, output: &UdpSocket, receiver: SocketAddr) -> Self {
        let [input, output] = [input, output].map(|socket| socket.try_clone().unwrap());
        input.set_read_timeout(Some(Duration::from_secs(1))).unwrap();
        let recording = Self::default();
        let datagrams = Arc::downgrade(&recording.0);
        std::thread::spawn(move || {
            let mut buffer = [0; 1500];
            while let Some(datagrams) = datagrams.upgrade() {
                if let Ok(length) = input.recv(&mut buffer) {
                    datagrams.lock().unwrap().push(buffer[..length].to_vec());
                    output.send_to(&buffer[..length], receiver).ok();
                }
            }
        });
        recording
    }

    /// The packets, up to the end of their payloads, and the link messages, reassembled from their fragments.
    pub fn list_messages(&self) -> Vec<Vec<u8>> {
        let (mut messages, mut partial_messages) = (Vec::new(), BTreeMap::<u8, Vec<u8>>::new());
        let datagrams = self.0.lock().unwrap();
        let mut seen_frames = BTreeSet::new();
        let frames = datagrams.iter().filter_map(|datagram| read_frame(datagram));
        for (version, _, mut records) in frames.filter(|frame| seen_frames.insert(*frame)) {
            while let Some((&[high, low], rest)) = records.split_first_chunk() {
                let excess_bit = if version >= 3 { high & 4 } else { 0 };
                let length = usize::from(u16::from_be_bytes([high & 7 & !excess_bit, low]));
                // A frame of an authenticated link ends with a tag.
                if records.len() == FRAME_TAG_BYTES && length != rest.len() {
                    break;
                }
                let fragment;
                (fragment, records) = rest.split_at(length);
                let message = partial_messages.entry(high & 0xe0 | excess_bit).or_default();
                if high & 0x10 != 0 {
                    message.clear();
                }
                message.extend(fragment);
                if high & 0x08 != 0 {
                    if version >= 3 && high >> 5 != LINK_STREAM {
                        message.truncate(message.len().saturating_sub(PACKET_TRAILER_BYTES));
                    }
                    messages.push(std::mem::take(message));
                }
            }
        }
        messages
    }
}

/// The version, the sequence number and the records of the frame in `datagram`, if it has any.
fn read_frame(datagram: &[u8]) -> Option<(u8, u8, &[u8])> {
    let frame: &[u8] = match datagram {
        // Version 1 has no variant and no length.
        [_, _, 1, ..] => &datagram[DATAGRAM_HEADER_BYTES - 1..],
        [_, _, _, 0, ..] => postcard::from_bytes_exact(&datagram[DATAGRAM_HEADER_BYTES..]).unwrap(),
        _ => return None,
    };
    let flags = *frame.first().filter(|flags| *flags & (1 | 8) != 0)?;
    let sequence_index = 2 + usize::from(flags & 4 != 0);
    Some((flags >> 5, frame[sequence_index], &frame[sequence_index + 1 + usize::from(flags & 2)..]))
}

/// Everything that one node has received or can decrypt.
pub struct View {
    /// As they crossed the radio.
    pub messages: Vec<Vec<u8>>,
    /// The content of every envelope that the node's key opens.
    pub plaintexts: Vec<Vec<u8>>,
    /// The content of those that do not show their sender, and of payloads without encryption.
    pub anonymous_plaintexts: Vec<Vec<u8>>,
    /// From the updates of its channel peers.
    pub operations: Vec<Operation>,
}

impl View {
    /// Decrypts `messages` as `identity`, which knows the `keys` of all nodes.
    pub fn new(identity: &Identity, keys: &[NodeKey], messages: Vec<Vec<u8>>) -> Self {
        let sealer = Sealer::new(identity.clone(), BootNonce([0; 8]));
        let anonymous = iter_suffixes(&messages).filter_map(|it| sealer.open_anonymous(None, it));
        let anonymous_plaintexts = Vec::from_iter(anonymous.map(|(_, plaintext)| plaintext));
        let (mut plaintexts, mut sessions, mut updates) = (Vec::new(), Vec::new(), Vec::new());
        let envelopes = iter_suffixes(&messages).chain(iter_suffixes(&anonymous_plaintexts));
        for bytes in envelopes.filter(|bytes| (1..=ENVELOPE_VERSION).contains(&bytes[0])) {
            let bytes = [&[ENVELOPE_VERSION], &bytes[1..]].concat();
            let open = |key: &NodeKey| sealer.open(key.to_address(), Some(*key), &bytes).ok();
            let Some(opened) = keys.iter().find_map(open) else { continue };
            let echo = match decode_padded(&opened.plaintext) {
                Some(Message::Update { echo, update }) => {
                    updates.push(update);
                    Some(echo)
                }
                _ => read_handshake_echo(&opened.plaintext),
            };
            let (sender, boot_nonce) = (opened.sender, opened.boot_nonce);
            sessions.extend(echo.map(|echo| PeerSession { sender, boot_nonce, echo }));
            plaintexts.push(opened.plaintext);
        }
        for bytes in iter_suffixes(&messages).filter(|it| (0x41..=COMPACT_KIND).contains(&it[0])) {
            updates.extend(sessions.iter().find_map(|it| open_update(identity, it, &bytes[1..])));
        }
        plaintexts.extend(updates.iter().map(meshpay_protocol::codec::encode));
        let lists = updates.into_iter().flat_map(|update| [update.last_list, update.pending_list]);
        let operations = lists.flatten().flatten().collect();
        Self { messages, plaintexts, anonymous_plaintexts, operations }
    }
}

/// Decrypts the `body` of a compact envelope of any format.
fn open_update(identity: &Identity, session: &PeerSession, body: &[u8]) -> Option<Update> {
    let (counter, ciphertext) = postcard::take_from_bytes::<u64>(body).ok()?;
    let key = identity.derive_pair_secret(&session.sender, &hash("compact envelope", session))?;
    let nonce: [u8; 12] = *u128::from(counter).to_le_bytes().first_chunk()?;
    decode_padded(&ChaCha20Poly1305::new(&(*key).into()).decrypt(&nonce.into(), ciphertext).ok()?)
}

/// The echo of a handshake. The fields after it differ between the formats.
fn read_handshake_echo(plaintext: &[u8]) -> Option<Token> {
    let fields = plaintext.strip_prefix(&[HANDSHAKE_VARIANT])?;
    decode_padded::<(ChannelId, Option<IssuedToken>, Option<Token>)>(fields)?.2
}

/// Decodes `plaintext`, which in format 1 lacks the optional fields at its end.
fn decode_padded<T: DeserializeOwned>(plaintext: &[u8]) -> Option<T> {
    Some(postcard::take_from_bytes(&[plaintext, &[0; 8]].concat()).ok()?.0)
}

/// The layers of the probes in `plaintext` that `identity` opens.
pub fn open_probes(identity: &Identity, plaintext: &[u8]) -> Vec<Layer> {
    let open_at = |offset| {
        let ((key, onion), _) =
            postcard::take_from_bytes::<(NodeKey, Onion)>(&plaintext[offset..]).ok()?;
        onion.is_well_formed().then_some(())?;
        onion.open_layer(&derive_hop_secret(identity, &key, b"probe")?)
    };
    (0..plaintext.len()).filter_map(open_at).collect()
}

/// Each of `messages` from every offset at which a payload can start.
fn iter_suffixes(messages: &[Vec<u8>]) -> impl Iterator<Item = &[u8]> {
    messages.iter().flat_map(|message| {
        (0..message.len().min(MAX_PACKET_HEADER_BYTES)).map(|offset| &message[offset..])
    })
}
