//! Identity keys, signatures and pairwise encryption.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError};

use chacha20poly1305::ChaCha20Poly1305;
use chacha20poly1305::aead::{Aead, KeyInit};
use ed25519_dalek::{Signer, SigningKey, VerifyingKey};
use hkdf::Hkdf;
use meshpay_base::{Address, define_bytes};
use sha2::Sha256;
use zeroize::Zeroizing;

use crate::codec::{Digest, hash};

/// The number of pairwise keys that an identity caches.
const PAIR_KEY_CACHE_SIZE: usize = 4096;

define_bytes! {
    /// The Ed25519 public key of a node or of the ledger.
    NodeKey, 32
}
define_bytes! {
    /// An Ed25519 signature over a [`Digest`].
    Signature, 64
}

impl NodeKey {
    /// The short name of the node.
    pub fn to_address(&self) -> Address {
        Address(hash("address", self).truncate())
    }

    /// Whether `signature` is this key's signature of `digest`. Verification is strict, so every
    /// node and the ledger judge a signature alike.
    #[must_use]
    pub fn verify(&self, digest: &Digest, signature: &Signature) -> bool {
        let signature = ed25519_dalek::Signature::from_bytes(&signature.0);
        VerifyingKey::from_bytes(&self.0)
            .is_ok_and(|key| key.verify_strict(&digest.0, &signature).is_ok())
    }

    /// Whether the bytes are a curve point that can sign and agree on a key.
    pub fn is_valid(&self) -> bool {
        self.decompress().is_some()
    }

    fn decompress(&self) -> Option<VerifyingKey> {
        VerifyingKey::from_bytes(&self.0).ok().filter(|key| !key.is_weak())
    }
}

/// A private key. Clones share the key and its cache.
#[derive(Clone)]
pub struct Identity {
    key: NodeKey,
    address: Address,
    secrets: Arc<Secrets>,
}

struct Secrets {
    signing_key: SigningKey,
    pair_keys: Mutex<BTreeMap<NodeKey, Zeroizing<[u8; 32]>>>,
}

impl Identity {
    /// Derives the key pair from 32 secret bytes.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let signing_key = SigningKey::from_bytes(seed);
        let key = NodeKey(signing_key.verifying_key().to_bytes());
        let secrets = Arc::new(Secrets { signing_key, pair_keys: Mutex::default() });
        Self { key, address: key.to_address(), secrets }
    }

    /// The public key.
    pub fn key(&self) -> NodeKey {
        self.key
    }

    /// The short name of the public key.
    pub fn address(&self) -> Address {
        self.address
    }

    /// Signs `digest`. The same digest always gives the same signature.
    pub fn sign(&self, digest: &Digest) -> Signature {
        Signature(self.secrets.signing_key.sign(&digest.0).to_bytes())
    }

    /// The cipher that this identity and `other` derive for `context`, or `None` if `other` is
    /// not a valid key. The caller must never use one nonce twice in one context.
    pub(crate) fn derive_cipher(&self, other: &NodeKey, context: &Digest) -> Option<Cipher> {
        let key = self.derive_pair_secret(other, context)?;
        Some(Cipher(ChaCha20Poly1305::new(&(*key).into())))
    }

    /// The secret that only this identity and `other` derive for `context`, or `None` if `other` is
    /// not a valid key.
    pub fn derive_pair_secret(
        &self,
        other: &NodeKey,
        context: &Digest,
    ) -> Option<Zeroizing<[u8; 32]>> {
        let mut key = Zeroizing::new([0; 32]);
        Hkdf::<Sha256>::from_prk(&*self.derive_pair_key(other)?)
            .ok()?
            .expand(&context.0, &mut *key)
            .ok()?;
        Some(key)
    }

    fn derive_pair_key(&self, other: &NodeKey) -> Option<Zeroizing<[u8; 32]>> {
        let mut cache = self.secrets.pair_keys.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(pair_key) = cache.get(other) {
            return Some(pair_key.clone());
        }
        let public = x25519_dalek::PublicKey::from(other.decompress()?.to_montgomery().to_bytes());
        let secret = x25519_dalek::StaticSecret::from(self.secrets.signing_key.to_scalar_bytes());
        let salt = hash("pair", &(self.key.min(*other), self.key.max(*other)));
        let (extracted, _) =
            Hkdf::<Sha256>::extract(Some(&salt.0), secret.diffie_hellman(&public).as_bytes());
        let pair_key = Zeroizing::new(<[u8; 32]>::from(extracted));
        if cache.len() >= PAIR_KEY_CACHE_SIZE {
            cache.pop_first();
        }
        cache.insert(*other, pair_key.clone());
        Some(pair_key)
    }
}

impl std::fmt::Debug for Identity {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "Identity({})", self.address)
    }
}

impl PartialEq for Identity {
    fn eq(&self, other: &Self) -> bool {
        self.key == other.key
    }
}

impl Eq for Identity {}

impl std::hash::Hash for Identity {
    fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
        self.key.hash(hasher);
    }
}

/// ChaCha20-Poly1305 under one derived key.
pub(crate) struct Cipher(ChaCha20Poly1305);

impl Cipher {
    pub fn encrypt(&self, counter: u64, plaintext: &[u8]) -> Vec<u8> {
        self.0
            .encrypt(&Self::make_nonce(counter).into(), plaintext)
            .expect("plaintext is far below the cipher's length limit")
    }

    pub fn decrypt(&self, counter: u64, ciphertext: &[u8]) -> Option<Vec<u8>> {
        self.0.decrypt(&Self::make_nonce(counter).into(), ciphertext).ok()
    }

    fn make_nonce(counter: u64) -> [u8; 12] {
        let mut nonce = [0; 12];
        nonce[..8].copy_from_slice(&counter.to_le_bytes());
        nonce
    }
}
