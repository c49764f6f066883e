//! The secrets of a saved split payment, as its payer files them for the payee (M5).

use serde::{Deserialize, Serialize};

use crate::blinding::{Blinding, End};
use crate::codec::{Digest, decode, encode, hash};
use crate::keys::{Cipher, Identity, NodeKey, Signature};
use crate::limits::MAX_PART_COUNT;
use crate::message::PartSet;
use crate::route::OnionContext;
use crate::terms::Condition;

/// Covers each part's secret and last hop, a receipt and the authentication tag.
const MAX_CIPHERTEXT_BYTES: usize = 32 * MAX_PART_COUNT + 256;

/// A [`PartSet`] that only the payee can read, signed with the payer's one-time key in `condition`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EncryptedSecrets {
    /// That of a part whose first hop is open.
    pub condition: Condition,
    salt: [u8; 16],
    ciphertext: Vec<u8>,
    signature: Signature,
}

impl EncryptedSecrets {
    /// Returns `None` if `payee` is invalid, or `condition` has no one-time key of `payer` (formats 1 and 2).
    pub fn encrypt(
        payer: &Identity,
        payee: &NodeKey,
        condition: Condition,
        set: &PartSet,
    ) -> Option<Self> {
        // Different plaintexts get different keys, and a repeated filing is equal.
        let salt = payer.derive_private_digest("filed-secrets-salt", &(condition, set)).truncate();
        let ciphertext = derive_cipher(payer, payee, salt)?.encrypt(0, &encode(set));
        let key_pair = Blinding::derive(payer, &condition.hash).blind_identity(End::Payer, payer);
        let mut filing = Self { condition, salt, ciphertext, signature: Signature([0; 64]) };
        filing.signature = key_pair.sign(&filing.to_digest());
        filing.verify().then_some(filing)
    }

    /// Whether the payer of `condition` signed it, and its size is within the limit.
    #[must_use]
    pub fn verify(&self) -> bool {
        self.ciphertext.len() <= MAX_CIPHERTEXT_BYTES
            && self.condition.get_onion_key().verify(&self.to_digest(), &self.signature)
    }

    pub(crate) fn decrypt(&self, payee: &Identity, payer: &NodeKey) -> Option<PartSet> {
        decode(&derive_cipher(payee, payer, self.salt)?.decrypt(0, &self.ciphertext)?).ok()
    }

    fn to_digest(&self) -> Digest {
        hash("filed-secrets", &(self.condition, self.salt, &self.ciphertext))
    }
}

fn derive_cipher(identity: &Identity, other: &NodeKey, salt: [u8; 16]) -> Option<Cipher> {
    identity.derive_cipher(other, &hash("filed-secrets-key", &salt))
}
