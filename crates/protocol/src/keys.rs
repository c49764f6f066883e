//! Identity keys, signatures and pairwise encryption.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, LazyLock, Mutex, PoisonError};

use chacha20::ChaCha20;
use chacha20::cipher::{KeyIvInit, StreamCipher};
use chacha20poly1305::ChaCha20Poly1305;
use chacha20poly1305::aead::{Aead, KeyInit};
use curve25519_dalek::Scalar;
use curve25519_dalek::constants::EIGHT_TORSION;
use ed25519_dalek::{Signer, SigningKey, Verifier, VerifyingKey};
use hkdf::Hkdf;
use hmac::{Hmac, Mac as _};
use meshpay_base::{Address, define_bytes};
use serde::Serialize;
use sha2::Sha256;
use zeroize::Zeroizing;

use crate::codec::{Digest, encode, hash, hash_encoding};

/// The number of pairwise keys that an identity caches.
const PAIR_KEY_CACHE_SIZE: usize = 4096;
/// The same for the keys of links. A phone keeps meeting new neighbors, which would fill the first cache.
const LINK_KEY_CACHE_SIZE: usize = 64;

/// The same for the secrets of one-time keys. All attempts of a reservation, and each step of its lock, use one key.
const SHARED_SECRET_CACHE_SIZE: usize = 16;

type PairKey = Zeroizing<[u8; 32]>;

#[derive(Default)]
struct PairKeyCache {
    lasting: BTreeMap<NodeKey, PairKey>,
    /// The most recently used last.
    for_links: VecDeque<(NodeKey, PairKey)>,
}
const DECOMPRESSED_KEY_COUNT: usize = 64;

/// The length of a truncated HMAC. Each forgery attempt costs a message.
pub const MAC_BYTES: usize = 8;

static SMALL_ORDER_ENCODINGS: LazyLock<[[u8; 32]; 8]> =
    LazyLock::new(|| EIGHT_TORSION.map(|point| point.compress().to_bytes()));

thread_local! {
    /// Direct-mapped. One payment uses its payee's key four times, and a miss costs a square root.
    static DECOMPRESSED_KEYS: RefCell<Vec<Option<VerifyingKey>>> =
        RefCell::new(vec![None; DECOMPRESSED_KEY_COUNT]);
}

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
        Address(hash_encoding("address", &self.0).truncate())
    }

    /// Whether `signature` is this key's signature of `digest`. Verification is strict, so every
    /// node and the ledger judge a signature alike.
    #[must_use]
    pub fn verify(&self, digest: &Digest, signature: &Signature) -> bool {
        let signature = ed25519_dalek::Signature::from_bytes(&signature.0);
        // Equals `verify_strict` without decompressing R: only R's canonical encoding can verify.
        !SMALL_ORDER_ENCODINGS.contains(signature.r_bytes())
            && self.decompress().is_some_and(|key| key.verify(&digest.0, &signature).is_ok())
    }

    /// Whether the bytes are a curve point that can sign and agree on a key.
    pub fn is_valid(&self) -> bool {
        self.decompress().is_some()
    }

    pub(crate) fn decompress(&self) -> Option<VerifyingKey> {
        DECOMPRESSED_KEYS.with_borrow_mut(|cache| {
            let slot = &mut cache[usize::from(self.0[0]) % DECOMPRESSED_KEY_COUNT];
            if slot.is_none_or(|key| key.as_bytes() != &self.0) {
                *slot = VerifyingKey::from_bytes(&self.0).ok().filter(|key| !key.is_weak());
            }
            *slot
        })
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
    pair_keys: Mutex<PairKeyCache>,
    /// By the one-time key and the identity key, the most recently used last.
    shared_secrets: Mutex<VecDeque<([NodeKey; 2], PairKey)>>,
}

impl Identity {
    /// Derives the key pair from 32 secret bytes.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let signing_key = SigningKey::from_bytes(seed);
        let key = NodeKey(signing_key.verifying_key().to_bytes());
        let (pair_keys, shared_secrets) = Default::default();
        let secrets = Arc::new(Secrets { signing_key, pair_keys, shared_secrets });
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
        let mut cache = self.secrets.pair_keys.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(pair_key) = cache.lasting.get(other) {
            return expand_pair_key(pair_key, context);
        }
        let pair_key = self.take_pair_key(&mut cache, other)?;
        if cache.lasting.len() >= PAIR_KEY_CACHE_SIZE {
            cache.lasting.pop_first();
        }
        expand_pair_key(cache.lasting.entry(*other).or_insert(pair_key), context)
    }

    /// As [`Self::derive_pair_secret`], for a neighbor that this node may never meet again.
    pub fn derive_link_secret(
        &self,
        other: &NodeKey,
        context: &Digest,
    ) -> Option<Zeroizing<[u8; 32]>> {
        let mut cache = self.secrets.pair_keys.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(pair_key) = cache.lasting.get(other) {
            return expand_pair_key(pair_key, context);
        }
        let pair_key = self.take_pair_key(&mut cache, other)?;
        if cache.for_links.len() >= LINK_KEY_CACHE_SIZE {
            cache.for_links.pop_front();
        }
        cache.for_links.push_back((*other, pair_key.clone()));
        expand_pair_key(&pair_key, context)
    }

    /// A hash of `value` that only this identity can compute.
    pub fn derive_private_digest<T: Serialize + ?Sized>(&self, domain: &str, value: &T) -> Digest {
        let hmac = create_hmac(self.secrets.signing_key.as_bytes(), domain, &[&encode(value)]);
        Digest(hmac.finalize().into_bytes().into())
    }

    /// The secret that this identity shares with the holder of `one_time_key`. It is not cached.
    pub(crate) fn agree_secret(&self, one_time_key: &NodeKey) -> Option<SharedSecret> {
        SharedSecret::agree(&self.to_scalar(), one_time_key, [*one_time_key, self.key])
    }

    /// The secret between `keys`, a one-time key and an identity key of which this node owns one.
    /// It calls `agree` unless the secret was used recently.
    pub(crate) fn get_or_agree_secret(
        &self,
        keys: [NodeKey; 2],
        agree: impl FnOnce() -> Option<SharedSecret>,
    ) -> Option<SharedSecret> {
        let lock_cache =
            || self.secrets.shared_secrets.lock().unwrap_or_else(PoisonError::into_inner);
        let cached = {
            let mut cache = lock_cache();
            let index = cache.iter().position(|(cached_keys, _)| *cached_keys == keys);
            index.and_then(|index| cache.remove(index))
        };
        let secret = cached.map(|(_, bytes)| SharedSecret(*bytes)).or_else(agree)?;
        let mut cache = lock_cache();
        if cache.len() >= SHARED_SECRET_CACHE_SIZE {
            cache.pop_front();
        }
        cache.push_back((keys, Zeroizing::new(secret.0)));
        Some(secret)
    }

    pub(crate) fn to_scalar(&self) -> Zeroizing<Scalar> {
        Zeroizing::new(self.secrets.signing_key.to_scalar())
    }

    /// Removes the key that is shared with `other` from the cache of links, or else computes it.
    fn take_pair_key(&self, cache: &mut PairKeyCache, other: &NodeKey) -> Option<PairKey> {
        if let Some(index) = cache.for_links.iter().position(|entry| entry.0 == *other) {
            return cache.for_links.remove(index).map(|entry| entry.1);
        }
        // X25519, computed on the Edwards curve in 60% of the Montgomery ladder's time.
        let scalar = Zeroizing::new(self.secrets.signing_key.to_scalar_bytes());
        let shared =
            Zeroizing::new(other.decompress()?.to_edwards().mul_clamped(*scalar).to_montgomery());
        let salt = hash("pair", &(self.key.min(*other), self.key.max(*other)));
        let (extracted, _) = Hkdf::<Sha256>::extract(Some(&salt.0), shared.as_bytes());
        Some(Zeroizing::new(extracted.into()))
    }
}

fn expand_pair_key(pair_key: &PairKey, context: &Digest) -> Option<Zeroizing<[u8; 32]>> {
    let mut key = Zeroizing::new([0; 32]);
    Hkdf::<Sha256>::from_prk(&**pair_key).ok()?.expand(&context.0, &mut *key).ok()?;
    Some(key)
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

fn create_hmac(key: &[u8; 32], domain: &str, parts: &[&[u8]]) -> Hmac<Sha256> {
    let hmac = Hmac::new_from_slice(key).expect("HMAC takes a key of any length");
    let prefix: [&[u8]; 3] = [b"meshpay/1/", domain.as_bytes(), &[0]];
    prefix.iter().chain(parts).fold(hmac, |hmac, part| hmac.chain_update(part))
}

/// What the holder of a one-time key shares with one node.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct SharedSecret(pub(crate) [u8; 32]);

impl SharedSecret {
    /// Diffie-Hellman of `scalar` and `other`. `keys` are the one-time key and the identity key.
    pub(crate) fn agree(scalar: &Scalar, other: &NodeKey, keys: [NodeKey; 2]) -> Option<Self> {
        // Clearing the cofactor keeps a key of mixed order from revealing bits of `scalar`.
        let point = (other.decompress()?.to_edwards() * scalar).mul_by_cofactor();
        Some(Self(hash("shared-secret", &(keys, point.compress().to_bytes())).0))
    }

    /// The secret for one `context`, since a one-time key may serve several.
    pub(crate) fn bind_to(&self, context: &impl Serialize) -> Self {
        Self(self.derive_key("context", &encode(context)))
    }

    fn derive_key(&self, domain: &str, context: &[u8]) -> [u8; 32] {
        create_hmac(&self.0, domain, &[b"key", context]).finalize().into_bytes().into()
    }

    /// XORs `bytes` with the ChaCha20 stream of `domain`.
    pub(crate) fn apply_stream(&self, domain: &str, bytes: &mut [u8]) {
        ChaCha20::new(&self.derive_key(domain, &[]).into(), &[0; 12].into()).apply_keystream(bytes);
    }

    pub(crate) fn compute_mac<const N: usize>(&self, domain: &str, bytes: &[u8]) -> [u8; N] {
        Digest(self.start_mac(domain, bytes).finalize().into_bytes().into()).truncate()
    }

    pub(crate) fn verify_mac(&self, domain: &str, bytes: &[u8], mac: &[u8]) -> bool {
        self.start_mac(domain, bytes).verify_truncated_left(mac).is_ok()
    }

    fn start_mac(&self, domain: &str, bytes: &[u8]) -> Hmac<Sha256> {
        create_hmac(&self.0, domain, &[b"mac", bytes])
    }

    /// The cipher of `domain` and `context`. The caller must never use one nonce twice with it.
    pub(crate) fn derive_cipher(&self, domain: &str, context: &[u8]) -> Cipher {
        Cipher(ChaCha20Poly1305::new(&self.derive_key(domain, context).into()))
    }
}

impl std::fmt::Debug for SharedSecret {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("SharedSecret")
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

#[cfg(test)]
mod tests {
    use curve25519_dalek::EdwardsPoint;
    use sha2::{Digest as _, Sha512};

    use super::*;

    #[test]
    fn link_secrets_equal_pair_secrets_and_keep_few_keys() {
        let (own, context) = (Identity::from_seed(&[0; 32]), hash("test", &0));
        for index in (1..=200).chain(190..=200) {
            let other = Identity::from_seed(&[index; 32]);
            let expected = other.derive_pair_secret(&own.key(), &context).unwrap();
            assert_eq!(own.derive_link_secret(&other.key(), &context), Some(expected));
        }
        let cache = own.secrets.pair_keys.lock().unwrap();
        assert_eq!((cache.lasting.len(), cache.for_links.len()), (0, LINK_KEY_CACHE_SIZE));
    }

    #[test]
    fn shared_secret_is_agreed_again_only_after_its_eviction() {
        let own = Identity::from_seed(&[0; 32]);
        let needs_agreement = |index: usize| {
            let (key, mut has_agreed) = (Identity::from_seed(&[index as u8; 32]).key(), false);
            let secret = own.get_or_agree_secret([key, own.key()], || {
                has_agreed = true;
                own.agree_secret(&key)
            });
            assert_eq!(secret, own.agree_secret(&key));
            has_agreed
        };
        assert!((1..=SHARED_SECRET_CACHE_SIZE).all(needs_agreement));
        let indices = [1, SHARED_SECRET_CACHE_SIZE + 1, 1, 3, 2];
        assert_eq!(indices.map(needs_agreement), [false, true, false, false, true]);
    }

    /// Covers every pair of a key and an R of small, mixed or prime order.
    #[test]
    fn verification_equals_verify_strict() {
        let points = [Scalar::ZERO, Scalar::from(7u8)].map(|scalar| {
            EIGHT_TORSION
                .map(|torsion| (scalar, (EdwardsPoint::mul_base(&scalar) + torsion).compress().0))
        });
        let mut verdicts = std::collections::BTreeSet::new();
        for (secret, key) in points.as_flattened() {
            let reference = VerifyingKey::from_bytes(key).unwrap();
            for (nonce, r) in points.as_flattened() {
                for message in (0..16).map(|byte| [byte; 32]) {
                    let challenge = Sha512::digest([*r, *key, message].as_flattened());
                    let s = nonce + Scalar::from_bytes_mod_order_wide(&challenge.into()) * secret;
                    let signature = ed25519_dalek::Signature::from_components(*r, s.to_bytes());
                    let is_valid =
                        NodeKey(*key).verify(&Digest(message), &Signature(signature.to_bytes()));
                    assert_eq!(is_valid, reference.verify_strict(&message, &signature).is_ok());
                    verdicts.insert((reference.verify(&message, &signature).is_ok(), is_valid));
                }
            }
        }
        assert_eq!(verdicts, [(false, false), (true, false), (true, true)].into());
    }

    #[test]
    fn pair_key_equals_that_of_the_montgomery_ladder() {
        let [own, other] = [1, 2].map(|seed| Identity::from_seed(&[seed; 32]));
        for torsion in EIGHT_TORSION {
            let point = other.key.decompress().unwrap().to_edwards() + torsion;
            let key = NodeKey(point.compress().0);
            let shared =
                point.to_montgomery().mul_clamped(own.secrets.signing_key.to_scalar_bytes());
            let salt = hash("pair", &(own.key.min(key), own.key.max(key)));
            let (expected, _) = Hkdf::<Sha256>::extract(Some(&salt.0), shared.as_bytes());
            let pair_key = own.take_pair_key(&mut PairKeyCache::default(), &key);
            assert_eq!(pair_key.unwrap()[..], expected[..]);
        }
    }
}
