//! Short names for kiosks, and the hash that derives them.

use meshpay_base::Address;
use serde::{Deserialize, Serialize};

/// A 32-bit hash of a kiosk's address. Also a position on the ring of resolvers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct KioskId(#[serde(with = "postcard::fixint::le")] pub u32);

impl KioskId {
    /// Marks an endpoint whose address is an alias.
    pub const ALIAS: Self = Self(0);
}

impl From<Address> for KioskId {
    fn from(address: Address) -> Self {
        Self((hash_bytes(0, &address.0) as u32).max(1))
    }
}

/// The low half of a [`KioskId`]. It only has to tell the neighbors of one kiosk apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShortId(#[serde(with = "postcard::fixint::le")] pub u16);

impl From<KioskId> for ShortId {
    fn from(kiosk: KioskId) -> Self {
        Self(kiosk.0 as u16)
    }
}

/// Random per boot, because the mesh stores no counter. A repeated one hides a restart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Boot(#[serde(with = "postcard::fixint::le")] pub u16);

/// A link or a bridge between two kiosks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Edge {
    pub from: ShortId,
    pub to: ShortId,
}

impl Edge {
    pub fn new(from: impl Into<ShortId>, to: impl Into<ShortId>) -> Self {
        Self { from: from.into(), to: to.into() }
    }

    /// Whether a route that avoids `self` cannot use `other`. A loop stands for all edges of its kiosk.
    pub fn excludes(self, other: Edge) -> bool {
        self.has_same_ends(other)
            || (self.from == self.to && [other.from, other.to].contains(&self.to))
    }

    /// Whether `self` and `other` join the same kiosks, in either direction.
    pub fn has_same_ends(self, other: Edge) -> bool {
        self == other || (self.from == other.to && self.to == other.from)
    }
}

/// A non-cryptographic hash that is the same on every platform. It is part of the wire format.
pub(crate) fn hash_bytes(seed: u64, bytes: &[u8]) -> u64 {
    bytes.chunks(8).fold(seed, |state, chunk| {
        let mut word = [0; 8];
        word[..chunk.len()].copy_from_slice(chunk);
        let mixed = (state ^ u64::from_le_bytes(word)).wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mixed = (mixed ^ (mixed >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        mixed ^ (mixed >> 31)
    })
}

/// Whether the wrapping sequence number `candidate` comes after `current`.
pub(crate) fn is_sequence_newer(candidate: u16, current: u16) -> bool {
    candidate.wrapping_sub(current).cast_signed() > 0
}
