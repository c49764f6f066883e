//! The position of a lock of either kind in its route: where its receiver forwards it, and from which
//! lock its offerer made it (P1). Each can be read only with that node's identity key, and needs no disk.

mod encoding;
mod report;

use std::borrow::Cow;
use std::sync::OnceLock;

use meshpay_base::Address;
pub use report::ReleaseReason;
use report::Reports;
use serde::{Deserialize, Serialize};

use crate::amount::Amount;
use crate::blinding::{Blinding, End};
use crate::funding::FundingCondition;
use crate::keys::{Identity, NodeKey, SharedSecret};
use crate::limits::{MAX_BACKUP_BYTES, MAX_HOP_COUNT};
use crate::lock::{ChannelId, Hop, LockReference, LockSalt};
use crate::onion::{Layer, Onion, derive_hop_secret};
use crate::terms::Condition;

/// A channel id, and 48 bits for one more than the lock's index; zero in the payer's lock.
type ReferenceBytes = [u8; 14];

/// The condition of a lock. It holds the key of the lock's onion, which opens with no other condition.
pub trait OnionContext: Serialize + Sized {
    /// The payer's one-time key.
    fn get_onion_key(&self) -> NodeKey;

    /// The secret that `node` shares with the payer of the lock with `salt`.
    fn derive_secret(&self, node: &Identity, salt: LockSalt) -> Option<SharedSecret> {
        derive_hop_secret(node, &self.get_onion_key(), &salt.append_to(self))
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
    /// [`Route`] encodes it.
    #[serde(skip)]
    salt: LockSalt,
    /// The offerer's sealed copy of a hub voucher, or empty (H6a). [`Route`] encodes it.
    #[serde(skip)]
    backup: Box<[u8]>,
    #[serde(skip)]
    receiver_cache: ReaderCache<Step>,
    #[serde(skip)]
    offerer_cache: ReaderCache<Option<LockReference>>,
}

/// What the receiver of a lock reads in its onion.
#[derive(Clone, Debug, Default)]
struct Step {
    /// `None` if the onion's key is invalid.
    secret: Option<SharedSecret>,
    /// `None` unless the onion was made for `secret`.
    layer: Option<Layer>,
}

/// What the first reader has decrypted. It is no part of the value, and a clone starts empty.
#[derive(Debug, Default)]
struct ReaderCache<T>(OnceLock<(Address, T)>);

impl<T: Clone> ReaderCache<T> {
    fn get(&self, reader: &Identity) -> Option<&T> {
        self.0.get().filter(|(address, _)| *address == reader.address()).map(|(_, value)| value)
    }

    fn get_or_compute(&self, reader: &Identity, compute: impl Fn() -> T) -> Cow<'_, T> {
        self.0.get_or_init(|| (reader.address(), compute()));
        self.get(reader).map_or_else(|| Cow::Owned(compute()), Cow::Borrowed)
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
    fn read_step(&self, receiver: &Identity, condition: &impl OnionContext) -> Cow<'_, Step> {
        self.receiver_cache.get_or_compute(receiver, || {
            let secret = condition.derive_secret(receiver, self.salt);
            Step { secret, layer: secret.and_then(|secret| self.onion.open_layer(&secret)) }
        })
    }

    /// The secret that `node` shares with the payer, in its incoming and its outgoing lock alike.
    fn derive_secret(
        &self,
        node: &Identity,
        condition: &impl OnionContext,
    ) -> Option<SharedSecret> {
        match self.receiver_cache.get(node) {
            Some(step) => step.secret,
            None => condition.derive_secret(node, self.salt),
        }
    }
}

/// Encrypts or decrypts the reference beside `onion`.
fn mask_reference(offerer: &Identity, onion: &Onion, bytes: ReferenceBytes) -> ReferenceBytes {
    let mask = offerer.derive_private_digest("reference", onion);
    std::array::from_fn(|index| bytes[index] ^ mask.0[index])
}

impl Route {
    /// The route with `onion` and `salt` of a lock that `offerer` made from its incoming lock `reference`.
    pub(crate) fn seal(
        offerer: &Identity,
        onion: Onion,
        salt: LockSalt,
        reference: Option<LockReference>,
    ) -> Self {
        let mut bytes = ReferenceBytes::default();
        if let Some(LockReference { channel, index }) = reference {
            assert!(index < (1 << 48) - 1, "lock index {index} cannot be reached by counting");
            bytes[..8].copy_from_slice(&channel.0);
            bytes[8..].copy_from_slice(&(index + 1).to_le_bytes()[..6]);
        }
        Self::Sealed(SealedRoute {
            reference: mask_reference(offerer, &onion, bytes),
            onion,
            salt,
            backup: Box::default(),
            receiver_cache: ReaderCache::default(),
            offerer_cache: ReaderCache::default(),
        })
    }

    /// The salt for which the onion was built.
    pub fn get_salt(&self) -> LockSalt {
        match self {
            Self::Clear { .. } => LockSalt::NONE,
            Self::Sealed(sealed) => sealed.salt,
        }
    }

    /// Returns the sealed voucher backup of the offerer, if there is one (H6a).
    pub fn get_backup(&self) -> Option<&[u8]> {
        match self {
            Self::Sealed(sealed) if !sealed.backup.is_empty() => Some(&sealed.backup),
            _ => None,
        }
    }

    pub(crate) fn set_backup(&mut self, bytes: Vec<u8>) {
        let Self::Sealed(sealed) = self else { unreachable!("a clear route is never forwarded") };
        sealed.backup = bytes.into();
    }

    /// Whether the route has a length that a payer can give it.
    pub fn is_well_formed(&self) -> bool {
        match self {
            Self::Clear { hops, .. } => hops.len() < MAX_HOP_COUNT,
            Self::Sealed(sealed) => {
                sealed.onion.is_well_formed() && sealed.backup.len() <= MAX_BACKUP_BYTES
            }
        }
    }

    pub(crate) fn get_reference(&self, offerer: &Identity) -> Option<LockReference> {
        match self {
            Self::Clear { reference, .. } => *reference,
            Self::Sealed(sealed) => *sealed.offerer_cache.get_or_compute(offerer, || {
                let bytes = mask_reference(offerer, &sealed.onion, sealed.reference);
                let (channel, number) = bytes.split_first_chunk()?;
                let number = number.iter().rev().fold(0, |sum, byte| sum << 8 | u64::from(*byte));
                Some(LockReference { channel: ChannelId(*channel), index: number.checked_sub(1)? })
            }),
        }
    }

    /// The identity key and the blinding of the onion's sender, if `receiver` is its last node.
    pub(crate) fn open_sender(
        &self,
        receiver: &Identity,
        condition: &impl OnionContext,
    ) -> Option<(NodeKey, Blinding)> {
        let Self::Sealed(sealed) = self else { return None };
        let Some(Layer::Final(blinding)) = sealed.read_step(receiver, condition).layer else {
            return None;
        };
        Some((blinding.unblind_key(End::Payer, &condition.get_onion_key())?, blinding))
    }
}

/// A lock of either kind, as the nodes on its route read it.
pub trait RoutedLock: Sized {
    type Condition: OnionContext;

    /// The route, and the condition for which its onion was built.
    fn as_parts(&self) -> (&Route, &Self::Condition);

    /// This lock with `route`, and its amount less `fee`.
    fn to_rerouted(&self, route: Route, fee: Amount) -> Self;

    /// The hop to which `receiver` forwards the lock. `None` if it is the last node, or cannot read the route.
    fn get_next_hop(&self, receiver: &Identity) -> Option<Hop> {
        match self.as_parts() {
            (Route::Clear { hops, .. }, _) => hops.first().copied(),
            (Route::Sealed(sealed), condition) => match sealed.read_step(receiver, condition).layer
            {
                Some(Layer::Forward(hop, _)) => Some(hop),
                _ => None,
            },
        }
    }

    /// The incoming lock from which `offerer` made this one. `None` if the lock is its own.
    fn get_reference(&self, offerer: &Identity) -> Option<LockReference> {
        self.as_parts().0.get_reference(offerer)
    }

    /// The channel on which `offerer` received this lock. `None` if the lock is its own.
    fn get_source(&self, offerer: &Identity) -> Option<ChannelId> {
        self.get_reference(offerer).map(|reference| reference.channel)
    }

    /// Whether `offerer` is the first node of the route.
    fn is_own(&self, offerer: &Identity) -> bool {
        self.get_reference(offerer).is_none()
    }

    /// The writer and reader of this lock's release reports.
    fn as_reports(&self) -> Reports<'_, Self::Condition> {
        let (route, condition) = self.as_parts();
        Reports(route, condition)
    }

    /// The next hop of `relay`, and the lock that it offers there for this one at `reference` (P3).
    fn to_forward(
        &self,
        relay: &Identity,
        reference: Option<LockReference>,
    ) -> Option<(Hop, Self)> {
        let (Route::Sealed(sealed), condition) = self.as_parts() else { return None };
        let Layer::Forward(hop, onion) = sealed.read_step(relay, condition).layer.clone()? else {
            return None;
        };
        Some((hop, self.to_rerouted(Route::seal(relay, onion, sealed.salt, reference), hop.fee)))
    }
}
