//! The place of a lock of either kind in its route: where its receiver forwards it, and from which
//! lock its offerer made it (P1). Each can be read only with that node's identity key, and needs no disk.

mod encoding;
mod report;

use std::sync::OnceLock;

use meshpay_base::Address;
pub use report::ReleaseReason;
pub(crate) use report::Reports;
use serde::{Deserialize, Serialize};

use crate::blinding::{Blinding, End};
use crate::funding::FundingCondition;
use crate::keys::{Identity, NodeKey, SharedSecret};
use crate::limits::MAX_HOP_COUNT;
use crate::lock::{ChannelId, Hop, LockReference};
use crate::onion::{Layer, Onion, derive_hop_secret};
use crate::terms::Condition;

/// A channel id, and 48 bits for one more than the lock's index; zero in the payer's lock.
type ReferenceBytes = [u8; 14];

/// The condition of a lock. It holds the key of the lock's onion, which opens with no other condition.
pub trait OnionContext: Serialize + Sized {
    /// The payer's one-time key.
    fn get_onion_key(&self) -> NodeKey;

    /// The secret that `node` shares with the payer.
    fn derive_secret(&self, node: &Identity) -> Option<SharedSecret> {
        derive_hop_secret(node, &self.get_onion_key(), self)
    }
}

impl OnionContext for Condition {
    fn get_onion_key(&self) -> NodeKey {
        NodeKey(self.terms_hash.0)
    }
}

impl OnionContext for FundingCondition {
    fn get_onion_key(&self) -> NodeKey {
        self.funder
    }
}

/// The routing fields of a lock.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Route {
    /// As formats 1 and 2 signed it. Such a lock is resolved, but never forwarded.
    Clear {
        /// The hops after the receiver.
        hops: Vec<Hop>,
        reference: Option<LockReference>,
    },
    Sealed(SealedRoute),
}

/// An onion, and a reference that only the offerer can decrypt.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SealedRoute {
    onion: Onion,
    reference: ReferenceBytes,
    #[serde(skip)]
    receiver_cache: ReaderCache<Option<(SharedSecret, Option<Hop>)>>,
    #[serde(skip)]
    offerer_cache: ReaderCache<Option<LockReference>>,
}

/// What the first reader has decrypted. It is no part of the value, and a clone starts empty.
#[derive(Debug, Default)]
struct ReaderCache<T>(OnceLock<(Address, T)>);

impl<T: Copy> ReaderCache<T> {
    fn get(&self, reader: &Identity) -> Option<T> {
        self.0.get().filter(|(address, _)| *address == reader.address()).map(|(_, value)| *value)
    }

    fn get_or_compute(&self, reader: &Identity, compute: impl FnOnce() -> T) -> T {
        self.get(reader).unwrap_or_else(|| {
            let value = compute();
            self.0.get_or_init(|| (reader.address(), value));
            value
        })
    }
}

impl<T> Clone for ReaderCache<T> {
    fn clone(&self) -> Self {
        Self(OnceLock::new())
    }
}

impl<T> PartialEq for ReaderCache<T> {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl<T> Eq for ReaderCache<T> {}

impl<T> std::hash::Hash for ReaderCache<T> {
    fn hash<H: std::hash::Hasher>(&self, _: &mut H) {}
}

impl SealedRoute {
    /// The secret of `receiver`, and its next hop. `None` if the onion's key is invalid.
    fn read_step(
        &self,
        receiver: &Identity,
        condition: &impl OnionContext,
    ) -> Option<(SharedSecret, Option<Hop>)> {
        self.receiver_cache.get_or_compute(receiver, || {
            let secret = condition.derive_secret(receiver)?;
            match self.onion.open_layer(&secret) {
                Some(Layer::Forward(hop, _)) => Some((secret, Some(hop))),
                _ => Some((secret, None)),
            }
        })
    }

    /// The secret that `node` shares with the payer, in its incoming and its outgoing lock alike.
    fn derive_secret(
        &self,
        node: &Identity,
        condition: &impl OnionContext,
    ) -> Option<SharedSecret> {
        match self.receiver_cache.get(node) {
            Some(step) => step.map(|(secret, _)| secret),
            None => condition.derive_secret(node),
        }
    }

    fn open_layer(&self, receiver: &Identity, condition: &impl OnionContext) -> Option<Layer> {
        self.onion.open_layer(&self.read_step(receiver, condition)?.0)
    }
}

/// Encrypts or decrypts the reference beside `onion`.
fn mask_reference(offerer: &Identity, onion: &Onion, bytes: ReferenceBytes) -> ReferenceBytes {
    let mask = offerer.derive_private_digest("reference", onion);
    std::array::from_fn(|index| bytes[index] ^ mask.0[index])
}

impl Route {
    /// The route with `onion` of a lock that `offerer` made from its incoming lock `reference`.
    pub(crate) fn seal(offerer: &Identity, onion: Onion, reference: Option<LockReference>) -> Self {
        let mut bytes = ReferenceBytes::default();
        if let Some(LockReference { channel, index }) = reference {
            assert!(index < (1 << 48) - 1, "lock index {index} cannot be reached by counting");
            bytes[..8].copy_from_slice(&channel.0);
            bytes[8..].copy_from_slice(&(index + 1).to_le_bytes()[..6]);
        }
        Self::Sealed(SealedRoute {
            reference: mask_reference(offerer, &onion, bytes),
            onion,
            receiver_cache: ReaderCache::default(),
            offerer_cache: ReaderCache::default(),
        })
    }

    /// Whether the route has a length that a payer can give it.
    pub fn is_well_formed(&self) -> bool {
        match self {
            Self::Clear { hops, .. } => hops.len() < MAX_HOP_COUNT,
            Self::Sealed(sealed) => sealed.onion.is_well_formed(),
        }
    }

    pub(crate) fn get_reference(&self, offerer: &Identity) -> Option<LockReference> {
        match self {
            Self::Clear { reference, .. } => *reference,
            Self::Sealed(sealed) => sealed.offerer_cache.get_or_compute(offerer, || {
                let bytes = mask_reference(offerer, &sealed.onion, sealed.reference);
                let (channel, number) = bytes.split_first_chunk()?;
                let number = number.iter().rev().fold(0, |sum, byte| sum << 8 | u64::from(*byte));
                Some(LockReference { channel: ChannelId(*channel), index: number.checked_sub(1)? })
            }),
        }
    }

    pub(crate) fn get_next_hop(
        &self,
        receiver: &Identity,
        condition: &impl OnionContext,
    ) -> Option<Hop> {
        match self {
            Self::Clear { hops, .. } => hops.first().copied(),
            Self::Sealed(sealed) => sealed.read_step(receiver, condition)?.1,
        }
    }

    /// The identity key and the blinding of the onion's sender, if `receiver` is its last node.
    pub(crate) fn open_sender(
        &self,
        receiver: &Identity,
        condition: &impl OnionContext,
    ) -> Option<(NodeKey, Blinding)> {
        let Self::Sealed(sealed) = self else { return None };
        let Layer::Final(blinding) = sealed.open_layer(receiver, condition)? else { return None };
        Some((blinding.unblind_key(End::Payer, &condition.get_onion_key())?, blinding))
    }

    /// The next hop of `relay`, and the route of the lock that it makes from this one at `reference`.
    pub(crate) fn to_forward(
        &self,
        relay: &Identity,
        condition: &impl OnionContext,
        reference: Option<LockReference>,
    ) -> Option<(Hop, Self)> {
        let Self::Sealed(sealed) = self else { return None };
        let Layer::Forward(hop, onion) = sealed.open_layer(relay, condition)? else { return None };
        Some((hop, Self::seal(relay, onion, reference)))
    }
}
