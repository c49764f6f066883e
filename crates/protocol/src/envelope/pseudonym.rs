//! Envelopes that do not show their sender.
//!
//! The sender agrees on a secret with the receiver under a one-time key, as in the Noise pattern N. It
//! stays anonymous, or puts an ordinary envelope inside, as in Signal's sealed sender.

use meshpay_base::Address;

use super::Sealer;
use crate::blinding::{Blinding, End};
use crate::codec::encode_versioned;
use crate::keys::{NodeKey, SharedSecret};

/// The first byte of an envelope from a pseudonym, version 3.
pub const ANONYMOUS_KIND: u8 = 0x53;
/// The first byte of an envelope to a pseudonym, version 3.
pub const REPLY_KIND: u8 = 0x63;

/// A one-time key under which one node talks to one other. Both of them hold this value.
#[derive(Clone, Copy, Debug)]
pub struct Pseudonym {
    key: NodeKey,
    secret: SharedSecret,
    /// The envelopes that its owner has sealed. The counter of the boot would link pseudonyms.
    sealed_count: u64,
}

impl Pseudonym {
    /// What packet headers name in place of the owner's address.
    pub fn to_alias(&self) -> Address {
        self.key.to_address()
    }

    /// Encrypts `plaintext` as the owner, who must not seal with two copies of one pseudonym.
    pub fn seal(&mut self, plaintext: &[u8]) -> Vec<u8> {
        self.sealed_count += 1;
        let mut bytes = encode_versioned(ANONYMOUS_KIND, &(self.key, self.sealed_count));
        bytes.extend(
            self.secret.derive_cipher("anonymous", &[]).encrypt(self.sealed_count, plaintext),
        );
        bytes
    }

    /// As [`Sealer::derive_delivery_secret`], for an `envelope` whose sender stays anonymous.
    pub fn derive_delivery_secret(&self, envelope: &[u8]) -> Option<[u8; 8]> {
        self.secret
            .derive_cipher("delivery secret", envelope)
            .encrypt(0, &[])
            .first_chunk()
            .copied()
    }

    /// Decrypts a reply as the owner. Only the node that it talks to can have made one.
    pub fn open_reply(&self, bytes: &[u8]) -> Option<Vec<u8>> {
        let (salt, ciphertext) = bytes.strip_prefix(&[REPLY_KIND])?.split_first_chunk::<8>()?;
        self.secret.derive_cipher("reply", salt).decrypt(0, ciphertext)
    }
}

impl Sealer {
    /// Bytes that no other node can predict or link to this one.
    pub fn draw_random<const N: usize>(&mut self) -> [u8; N] {
        self.random_count += 1;
        self.identity
            .derive_private_digest("sealer", &(self.boot_nonce, self.random_count))
            .truncate()
    }

    /// A new pseudonym for talking to `receiver`. `None` if `receiver` is not a valid key.
    pub fn create_pseudonym(&mut self, receiver: &NodeKey) -> Option<Pseudonym> {
        let key = Blinding(self.draw_random()).blind_identity(End::Payer, &self.identity);
        Some(Pseudonym { key: key.key(), secret: key.agree_secret(receiver)?, sealed_count: 0 })
    }

    /// Decrypts an envelope from a pseudonym. If that is `known`, it needs no key agreement.
    pub fn open_anonymous(
        &self,
        known: Option<Pseudonym>,
        bytes: &[u8],
    ) -> Option<(Pseudonym, Vec<u8>)> {
        let body = bytes.strip_prefix(&[ANONYMOUS_KIND])?;
        let ((key, counter), ciphertext) =
            postcard::take_from_bytes::<(NodeKey, u64)>(body).ok()?;
        let known_secret = known.filter(|known| known.key == key).map(|known| known.secret);
        let secret = known_secret.or_else(|| self.identity.agree_secret(&key))?;
        let plaintext = secret.derive_cipher("anonymous", &[]).decrypt(counter, ciphertext)?;
        Some((Pseudonym { key, secret, sealed_count: 0 }, plaintext))
    }

    /// Encrypts `plaintext` for the owner of `pseudonym`.
    pub fn seal_reply(&mut self, pseudonym: &Pseudonym, plaintext: &[u8]) -> Vec<u8> {
        // A replayed request is answered again, also by another boot, so each reply has its own key.
        let salt: [u8; 8] = self.draw_random();
        let ciphertext = pseudonym.secret.derive_cipher("reply", &salt).encrypt(0, plaintext);
        [&[REPLY_KIND][..], &salt, &ciphertext].concat()
    }
}
