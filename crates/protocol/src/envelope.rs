//! End-to-end encryption and authentication of one message.
//!
//! The key is derived from the pair's static keys, the direction and the sender's boot nonce, and
//! the cipher nonce counts the messages of that boot. So no handshake is needed, and a restored
//! disk cannot repeat a nonce.
//!
//! A *compact* envelope holds an [`Update`] without the boot nonce and the echoed token (S1). Both
//! enter its key instead, so it opens only within the session for which it was sealed.

mod pseudonym;

use meshpay_base::Address;
pub use pseudonym::{ANONYMOUS_KIND, Pseudonym, REPLY_KIND};
use serde::{Deserialize, Serialize};

use crate::codec::{DecodeError, decode, encode, encode_versioned, hash};
use crate::keys::{Cipher, Identity, NodeKey};
use crate::message::{Token, Update};
use crate::state::BootNonce;

/// The first byte of an envelope.
pub const ENVELOPE_VERSION: u8 = 6;
/// The first byte of a compact envelope, version 3.
pub const COMPACT_KIND: u8 = 0x43;

#[derive(Serialize, Deserialize)]
struct Header {
    /// Present when the receiver may not know it.
    sender: Option<NodeKey>,
    boot_nonce: BootNonce,
    counter: u64,
}

/// Why an envelope was rejected.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EnvelopeError {
    /// The header does not decode.
    #[error(transparent)]
    Header(#[from] DecodeError),
    /// The envelope does not carry the sender's key, and the receiver does not know it.
    #[error("the key of sender {0} is unknown")]
    UnknownSender(Address),
    /// The key is not the source's, or the ciphertext was not made with it for this receiver.
    #[error("the message from {0} fails authentication")]
    Unauthenticated(Address),
}

/// An authenticated message.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Opened {
    pub sender: NodeKey,
    pub boot_nonce: BootNonce,
    pub plaintext: Vec<u8>,
}

/// What the receiver of a compact envelope must know of its sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct PeerSession {
    pub sender: NodeKey,
    pub boot_nonce: BootNonce,
    /// The token that the receiver issued to that boot.
    pub echo: Token,
}

/// Seals and opens the messages of one boot.
#[derive(Debug)]
pub struct Sealer {
    identity: Identity,
    boot_nonce: BootNonce,
    counter: u64,
    random_count: u64,
}

impl Sealer {
    /// `boot_nonce` must be random and used for no other `Sealer`.
    pub fn new(identity: Identity, boot_nonce: BootNonce) -> Self {
        Self { identity, boot_nonce, counter: 0, random_count: 0 }
    }

    /// Encrypts `plaintext` for `receiver`. Returns `None` if `receiver` is not a valid key.
    pub fn seal(
        &mut self,
        receiver: &NodeKey,
        plaintext: &[u8],
        include_key: bool,
    ) -> Option<Vec<u8>> {
        let sender = self.identity.key();
        self.counter += 1;
        let header = Header {
            sender: include_key.then_some(sender),
            boot_nonce: self.boot_nonce,
            counter: self.counter,
        };
        let cipher = self.derive_cipher(receiver, &sender, &header)?;
        let mut bytes = encode_versioned(ENVELOPE_VERSION, &header);
        bytes.extend(cipher.encrypt(header.counter, plaintext));
        Some(bytes)
    }

    /// Decrypts `bytes`, which claim to come from `source`, whose key may be `known_key`.
    pub fn open(
        &self,
        source: Address,
        known_key: Option<NodeKey>,
        bytes: &[u8],
    ) -> Result<Opened, EnvelopeError> {
        let ((version, header), ciphertext) = postcard::take_from_bytes::<(u8, Header)>(bytes)
            .map_err(|error| DecodeError::Malformed(error.to_string()))?;
        if version != ENVELOPE_VERSION {
            let supported = ENVELOPE_VERSION;
            return Err(DecodeError::UnsupportedVersion { found: version, supported }.into());
        }
        let sender = header.sender.or(known_key).ok_or(EnvelopeError::UnknownSender(source))?;
        let plaintext = Some(sender)
            .filter(|sender| sender.to_address() == source && *sender != self.identity.key())
            .and_then(|sender| self.derive_cipher(&sender, &sender, &header))
            .and_then(|cipher| cipher.decrypt(header.counter, ciphertext))
            .ok_or(EnvelopeError::Unauthenticated(source))?;
        Ok(Opened { sender, boot_nonce: header.boot_nonce, plaintext })
    }

    /// Encrypts `update` in a compact envelope. Returns `None` if `receiver` is not a valid key.
    pub fn seal_update(
        &mut self,
        receiver: &NodeKey,
        echo: Token,
        update: &Update,
    ) -> Option<Vec<u8>> {
        let session =
            PeerSession { sender: self.identity.key(), boot_nonce: self.boot_nonce, echo };
        let cipher = self.derive_session_cipher(receiver, &session)?;
        self.counter += 1;
        let mut bytes = encode_versioned(COMPACT_KIND, &self.counter);
        bytes.extend(cipher.encrypt(self.counter, &encode(update)));
        Some(bytes)
    }

    /// Decrypts a compact envelope. Returns `None` unless it was sealed for `session`.
    pub fn open_update(&self, session: &PeerSession, bytes: &[u8]) -> Option<Update> {
        let body = bytes.strip_prefix(&[COMPACT_KIND])?;
        let (counter, ciphertext) = postcard::take_from_bytes(body).ok()?;
        let cipher = self.derive_session_cipher(&session.sender, session)?;
        decode(&cipher.decrypt(counter, ciphertext)?).ok()
    }

    /// A secret about `envelope` that only this node and `other` can compute. The receiver reveals it
    /// to tell the carriers that the envelope has arrived.
    pub fn derive_delivery_secret(&self, other: &NodeKey, envelope: &[u8]) -> Option<[u8; 8]> {
        let cipher = self.identity.derive_cipher(other, &hash("delivery secret", &envelope))?;
        cipher.encrypt(0, &[]).first_chunk().copied()
    }

    fn derive_session_cipher(&self, other: &NodeKey, session: &PeerSession) -> Option<Cipher> {
        self.identity.derive_cipher(other, &hash("compact envelope", session))
    }

    fn derive_cipher(&self, other: &NodeKey, sender: &NodeKey, header: &Header) -> Option<Cipher> {
        self.identity.derive_cipher(other, &hash("envelope", &(sender, header.boot_nonce)))
    }
}
