//! The secrets of a split payment, as its payer files them for the payee, and the queries for them (M5).

use std::collections::{BTreeMap, BTreeSet};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::blinding::{Blinding, End, KeyOffset};
use crate::codec::{Digest, decode, encode, hash};
use crate::keys::{Cipher, Identity, NodeKey, SharedSecret, Signature};
use crate::limits::MAX_PART_COUNT;
use crate::lock::Lock;
use crate::message::PartSet;
use crate::route::OnionContext;
use crate::terms::{Condition, Proof, Terms};

/// Covers the filing key, each part's secret, last hop, terms and condition, a receipt and the authentication tags.
const MAX_CIPHERTEXT_BYTES: usize = 288 * MAX_PART_COUNT + 304;
const FILING_DOMAIN: &str = "filed-secrets-key";
const REQUEST_DOMAIN: &str = "secrets-request-key";

/// A [`PartSet`] that only the payee can read, signed with `key`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EncryptedSecrets {
    /// The result of [`derive_key`](Self::derive_key) for a part whose first hop is open.
    pub key: NodeKey,
    content: SaltedCiphertext,
    /// The conditions of the other open parts, encrypted for the holders of the lock. Empty if the set has a receipt.
    other_conditions: Vec<u8>,
    signature: Signature,
}

impl EncryptedSecrets {
    /// The filing key of `lock`, which is equal on every hop. Deriving it needs the lock's payload, which no
    /// filed proof contains, and signing with it needs the payer's private key.
    pub fn derive_key(lock: &Lock) -> Option<NodeKey> {
        derive_key_offset(lock).blind_key(&lock.condition.get_onion_key())
    }

    /// Returns `None` if `payee` is invalid, or `lock` has no one-time key of `payer` (formats 1 and 2).
    /// `other_parts` are the terms of the other open parts if `set` has no receipt, and otherwise empty.
    pub fn encrypt(
        payer: &Identity,
        payee: &NodeKey,
        lock: &Lock,
        set: &PartSet,
        other_parts: &[Terms],
    ) -> Option<Self> {
        let key = Self::derive_key(lock)?;
        // The key is part of the plaintext, so that the filings of two parts have unrelated ciphertexts.
        let content =
            SaltedCiphertext::encrypt(payer, payee, FILING_DOMAIN, &(key, set, other_parts))?;
        let conditions: Vec<Condition> =
            other_parts.iter().map(Terms::to_condition).collect::<Option<_>>()?;
        let other_conditions = match conditions.is_empty() {
            true => Vec::new(),
            false => derive_lock_cipher(lock, content.salt).encrypt(0, &encode(&conditions)),
        };
        let offset = Blinding::derive(payer, &lock.condition.hash).to_offset(End::Payer);
        let key_pair = (offset + derive_key_offset(lock)).blind_identity(payer);
        let mut filing = Self { key, content, other_conditions, signature: Signature([0; 64]) };
        filing.signature = key_pair.sign(&filing.to_digest());
        filing.verify().then_some(filing)
    }

    /// Whether `key` signed it, and its size is within the limit.
    #[must_use]
    pub fn verify(&self) -> bool {
        self.content.ciphertext.len() + self.other_conditions.len() <= MAX_CIPHERTEXT_BYTES
            && self.key.verify(&self.to_digest(), &self.signature)
    }

    /// Whether the payer had a receipt. Otherwise the filing counts only with a filed proof of another part.
    pub fn has_receipt(&self) -> bool {
        self.other_conditions.is_empty()
    }

    /// The set and the terms of the other parts.
    pub(crate) fn decrypt(
        &self,
        payee: &Identity,
        payer: &NodeKey,
    ) -> Option<(PartSet, Vec<Terms>)> {
        let (_, set, mut other_parts): (NodeKey, _, Vec<_>) =
            self.content.decrypt(payee, payer, FILING_DOMAIN)?;
        other_parts.truncate(MAX_PART_COUNT);
        Some((set, other_parts))
    }

    /// The conditions of the other parts, if this is a filing for `lock` without a receipt.
    pub(crate) fn decrypt_other_conditions(&self, lock: &Lock) -> Vec<Condition> {
        let plaintext =
            derive_lock_cipher(lock, self.content.salt).decrypt(0, &self.other_conditions);
        let mut conditions: Vec<_> = plaintext.and_then(|it| decode(&it).ok()).unwrap_or_default();
        conditions.truncate(MAX_PART_COUNT);
        conditions
    }

    fn to_digest(&self) -> Digest {
        hash("filed-secrets", &(self.key, &self.content, &self.other_conditions))
    }
}

fn derive_key_offset(lock: &Lock) -> KeyOffset {
    KeyOffset::new(End::Payer, &hash("filed-secrets-offset", &lock.payload).0)
}

fn derive_lock_cipher(lock: &Lock, salt: [u8; 16]) -> Cipher {
    SharedSecret(hash("filed-conditions-key", &lock.payload).0)
        .derive_cipher("filed-conditions", &salt)
}

/// Asks for every filing whose key starts with one of some prefixes, and for the state of some proofs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SecretQuery {
    /// The length of the prefixes. With 0 they match every filing, and tell nothing of a lock.
    pub prefix_bit_count: u16,
    /// Results of [`truncate_key`](Self::truncate_key).
    pub prefixes: BTreeSet<NodeKey>,
    /// Those whose filed proofs decide whether the requester closes a channel, or settles a part.
    pub conditions: BTreeSet<Condition>,
}

impl SecretQuery {
    /// The `prefix_bit_count` of an entire key.
    pub const MAX_PREFIX_BIT_COUNT: u16 = 256;

    /// `key` with zeros after its first `prefix_bit_count` bits.
    pub fn truncate_key(&self, NodeKey(mut bytes): NodeKey) -> NodeKey {
        for (bit_index, byte) in (0..).step_by(8).zip(&mut bytes) {
            let kept_bit_count = self.prefix_bit_count.saturating_sub(bit_index).min(8);
            *byte &= (0xff00_u16 >> kept_bit_count) as u8;
        }
        NodeKey(bytes)
    }
}

/// The ledger's answer to a [`SecretQuery`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SecretAnswer {
    pub filings: Vec<EncryptedSecrets>,
    /// Whether `filings` is empty because the prefixes match too many.
    pub is_overflow: bool,
    /// The filed proof of each of [`SecretQuery::conditions`], if it has one.
    pub proofs: BTreeMap<Condition, Option<Proof>>,
    /// The [tags](Self::to_proof_tag) of recently filed proofs, up to a limit. `None` without a query.
    pub proof_tags: Option<BTreeSet<[u8; 16]>>,
}

impl SecretAnswer {
    /// Identifies `condition` only to those who know it.
    pub fn to_proof_tag(condition: &Condition) -> [u8; 16] {
        hash("filed-proof-tag", condition).truncate()
    }

    /// Whether this answer shows that the proof of `condition` is filed.
    pub(crate) fn shows_proof(&self, condition: &Condition) -> bool {
        matches!(self.proofs.get(condition), Some(Some(_)))
            || self
                .proof_tags
                .as_ref()
                .is_some_and(|it| it.contains(&Self::to_proof_tag(condition)))
    }
}

/// The content of an action that only its requester and the ledger can read. In another account's sync it
/// does not decrypt.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EncryptedRequest(SaltedCiphertext);

impl EncryptedRequest {
    /// Returns `None` if `ledger` is not a valid key.
    pub fn encrypt(requester: &Identity, ledger: &NodeKey, value: &impl Serialize) -> Option<Self> {
        SaltedCiphertext::encrypt(requester, ledger, REQUEST_DOMAIN, value).map(Self)
    }

    /// Returns `None` unless `requester` encrypted a `T` for `ledger`.
    pub fn decrypt<T: DeserializeOwned>(
        &self,
        ledger: &Identity,
        requester: &NodeKey,
    ) -> Option<T> {
        self.0.decrypt(ledger, requester, REQUEST_DOMAIN)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct SaltedCiphertext {
    salt: [u8; 16],
    ciphertext: Vec<u8>,
}

impl SaltedCiphertext {
    fn encrypt(
        sender: &Identity,
        recipient: &NodeKey,
        domain: &str,
        value: &impl Serialize,
    ) -> Option<Self> {
        // Different plaintexts get different keys, and a repeated one gives an equal result.
        let plaintext = encode(value);
        let salt = sender.derive_private_digest("filed-secrets-salt", &plaintext).truncate();
        let ciphertext = derive_cipher(sender, recipient, domain, salt)?.encrypt(0, &plaintext);
        Some(Self { salt, ciphertext })
    }

    fn decrypt<T: DeserializeOwned>(
        &self,
        recipient: &Identity,
        sender: &NodeKey,
        domain: &str,
    ) -> Option<T> {
        let cipher = derive_cipher(recipient, sender, domain, self.salt)?;
        decode(&cipher.decrypt(0, &self.ciphertext)?).ok()
    }
}

fn derive_cipher(
    identity: &Identity,
    other: &NodeKey,
    domain: &str,
    salt: [u8; 16],
) -> Option<Cipher> {
    identity.derive_cipher(other, &hash(domain, &salt))
}
