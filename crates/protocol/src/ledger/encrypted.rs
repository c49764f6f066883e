//! Encrypts a reply of the ledger for the signer of its request, so that a replay discloses nothing.

use serde::{Deserialize, Serialize};

use crate::codec::hash;
use crate::keys::{Cipher, Identity, NodeKey};

/// Bytes that only their sender and their recipient can read.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EncryptedReply {
    sender: NodeKey,
    salt: [u8; 16],
    ciphertext: Vec<u8>,
}

impl EncryptedReply {
    /// `salt` must be random. Returns `None` if `recipient` is not a valid key.
    pub fn encrypt(
        sender: &Identity,
        recipient: &NodeKey,
        salt: [u8; 16],
        plaintext: &[u8],
    ) -> Option<Self> {
        let ciphertext = derive_cipher(sender, recipient, salt)?.encrypt(0, plaintext);
        Some(Self { sender: sender.key(), salt, ciphertext })
    }

    pub(super) fn get_sender(&self) -> NodeKey {
        self.sender
    }

    pub(super) fn count_bytes(&self) -> usize {
        self.ciphertext.len()
    }

    /// Returns `None` unless the bytes were encrypted for `recipient`. Any key may have sent them.
    pub fn decrypt(&self, recipient: &Identity) -> Option<Vec<u8>> {
        derive_cipher(recipient, &self.sender, self.salt)?.decrypt(0, &self.ciphertext)
    }
}

fn derive_cipher(identity: &Identity, other: &NodeKey, salt: [u8; 16]) -> Option<Cipher> {
    identity.derive_cipher(other, &hash("ledger-reply", &salt))
}
