//! One-time keys, which stand for the two ends of a lock.
//!
//! A one-time key is an identity key plus `t` times the base point, where `t` is the hash of a
//! [`Blinding`], as in BIP 32. Without the blinding it cannot be linked to the identity key.

use curve25519_dalek::{EdwardsPoint, Scalar};
use ed25519_dalek::VerifyingKey;
use ed25519_dalek::hazmat::{ExpandedSecretKey, raw_sign};
use meshpay_base::define_bytes;
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha512};

use crate::codec::{Digest, hash};
use crate::keys::{Identity, NodeKey, SharedSecret, Signature};

define_bytes! {
    /// The secret from which the two ends of a lock derive their one-time keys.
    Blinding, 16
}

/// One end of a payment or a virtual channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum End {
    /// The payer or the funder.
    Payer,
    /// The payee or the beneficiary.
    Payee,
}

impl Blinding {
    /// The blinding of the lock that `name` identifies. `name` must be unique and is public, so a
    /// `payer` that lost its disk derives the blinding again from the lock.
    pub fn derive(payer: &Identity, name: &impl Serialize) -> Self {
        Self(payer.derive_private_digest("blinding", name).truncate())
    }

    /// The one-time key of `end`, whose identity key is `key`. `None` if `key` is invalid.
    pub fn blind_key(self, end: End, key: &NodeKey) -> Option<NodeKey> {
        self.to_offset(end).blind_key(key)
    }

    /// The inverse of [`blind_key`](Self::blind_key).
    pub fn unblind_key(self, end: End, one_time_key: &NodeKey) -> Option<NodeKey> {
        self.to_offset(end).unblind_key(one_time_key)
    }

    /// The private half of the one-time key of `identity` as `end`.
    pub fn blind_identity(self, end: End, identity: &Identity) -> OneTimeKey {
        self.to_offset(end).blind_identity(identity)
    }

    pub(crate) fn to_offset(self, end: End) -> KeyOffset {
        KeyOffset::new(end, &self.0)
    }
}

/// The scalar `t` of a one-time key.
#[derive(Clone, Copy)]
pub(crate) struct KeyOffset(Scalar);

impl KeyOffset {
    /// `bytes` must contain a [`Blinding`], or depend on one.
    pub fn new(end: End, bytes: &[u8]) -> Self {
        let domain = match end {
            End::Payer => "meshpay/1/payer-key\0",
            End::Payee => "meshpay/1/payee-key\0",
        };
        let digest = Sha512::new().chain_update(domain).chain_update(bytes).finalize();
        Self(Scalar::from_bytes_mod_order_wide(&digest.into()))
    }

    pub fn blind_key(self, key: &NodeKey) -> Option<NodeKey> {
        let sum = key.decompress()?.to_edwards() + EdwardsPoint::mul_base(&self.0);
        Some(NodeKey(sum.compress().to_bytes()))
    }

    pub fn unblind_key(self, one_time_key: &NodeKey) -> Option<NodeKey> {
        Self(-self.0).blind_key(one_time_key)
    }

    pub fn blind_identity(self, identity: &Identity) -> OneTimeKey {
        let scalar = *identity.to_scalar() + self.0;
        OneTimeKey::new(identity, scalar, EdwardsPoint::mul_base(&scalar).into())
    }

    /// As [`blind_identity`](Self::blind_identity), without a curve multiplication. `one_time_key` must
    /// be the result of [`blind_key`](Self::blind_key) for `identity`.
    pub fn restore_key_pair(
        self,
        identity: &Identity,
        one_time_key: &NodeKey,
    ) -> Option<OneTimeKey> {
        Some(OneTimeKey::new(identity, *identity.to_scalar() + self.0, one_time_key.decompress()?))
    }
}

/// A one-time key pair.
pub struct OneTimeKey {
    secret: ExpandedSecretKey,
    public: VerifyingKey,
}

impl OneTimeKey {
    fn new(identity: &Identity, scalar: Scalar, public: VerifyingKey) -> Self {
        // Two keys with a known difference must never sign with one nonce.
        let hash_prefix = identity.derive_private_digest("nonce-prefix", public.as_bytes()).0;
        Self { secret: ExpandedSecretKey { scalar, hash_prefix }, public }
    }

    /// The public key.
    pub fn key(&self) -> NodeKey {
        NodeKey(self.public.to_bytes())
    }

    /// This key pair with signature nonces that also depend on `label`. Its signatures are valid under the
    /// same key, and only the owner of that key can tell which label gave one.
    pub(crate) fn with_nonce_label(mut self, label: &impl Serialize) -> Self {
        self.secret.hash_prefix = hash("labeled-nonce-prefix", &(self.secret.hash_prefix, label)).0;
        self
    }

    /// An ordinary Ed25519 signature of `digest` under [`key`](Self::key).
    pub fn sign(&self, digest: &Digest) -> Signature {
        Signature(raw_sign::<Sha512>(&self.secret, &digest.0, &self.public).to_bytes())
    }

    /// The secret that `other` derives with [`Identity::agree_secret`]. `None` if `other` is invalid.
    pub(crate) fn agree_secret(&self, other: &NodeKey) -> Option<SharedSecret> {
        SharedSecret::agree(&self.secret.scalar, other, [self.key(), *other])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_time_key_signs_and_leads_back_to_its_identity() {
        let (identity, digest) = (Identity::from_seed(&[1; 32]), Digest([2; 32]));
        let mut keys = vec![identity.key()];
        for (name, end) in [(1u8, End::Payer), (1, End::Payee), (2, End::Payee)] {
            let blinding = Blinding::derive(&identity, &name);
            let key = blinding.blind_key(end, &identity.key()).unwrap();
            let signature = blinding.blind_identity(end, &identity).sign(&digest);
            assert!(key.verify(&digest, &signature));
            assert!(keys.iter().all(|other| !other.verify(&digest, &signature)));
            assert_eq!(blinding.unblind_key(end, &key), Some(identity.key()));
            keys.push(key);
        }
    }
}
