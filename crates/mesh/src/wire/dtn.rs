//! What neighbors exchange to replicate packets.

use bytes::{Buf, BufMut};
use meshpay_base::Address;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::{WireError, encode_flag};
use crate::PurgeToken;
use crate::id::KioskId;

/// A link message of the replication.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DtnMessage {
    Ages(AgeReport),
    /// Bundles that the sender would pass on: 16 bits of each id, and a checksum of the id that
    /// `sequence` salts.
    Inventory {
        sequence: u16,
        digests: DeltaList,
    },
    /// Answers an `Inventory`, with one bit per digest. The deferred ones are on their way from
    /// another neighbor, and are to be listed again.
    Request {
        sequence: u16,
        requested_bits: Vec<u8>,
        deferred_bits: Vec<u8>,
    },
    /// Ends the bundles whose commitments these tokens open.
    Purge(Vec<PurgeToken>),
}

/// The sender's ages of some landmarks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AgeReport {
    /// Whether `ages` is the whole table. The receiver then answers with what it knows better.
    pub is_complete: bool,
    /// The kiosk of which the sender has the freshest report.
    pub nearest_kiosk: Option<KioskId>,
    /// The [`AgeCode`] of each [`LandmarkId`].
    pub ages: DeltaList,
}

/// Pairs of a key and a byte, sorted by key. Each key is stored as its distance from the last.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeltaList(Vec<(u32, u8)>);

impl DeltaList {
    pub(crate) fn len(&self) -> usize {
        self.0.len()
    }

    /// Ends early at a key that overflows.
    pub fn iter(&self) -> impl Iterator<Item = (u32, u8)> {
        self.0.iter().scan(0u32, |key, &(delta, value)| {
            *key = key.checked_add(delta)?;
            Some((*key, value))
        })
    }
}

impl FromIterator<(u32, u8)> for DeltaList {
    /// The keys of `pairs` must not fall.
    fn from_iter<I: IntoIterator<Item = (u32, u8)>>(pairs: I) -> Self {
        let mut last_key = 0;
        let encode = |(key, value)| (key - std::mem::replace(&mut last_key, key), value);
        Self(pairs.into_iter().map(encode).collect())
    }
}

/// Names a node whose report spreads through the town: 19 bits of its address's hash, and a last bit
/// that is set for a phone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LandmarkId(pub u32);

impl LandmarkId {
    pub fn from_kiosk(kiosk: KioskId) -> Self {
        Self(kiosk.0 >> 13 << 1)
    }

    pub fn from_phone(address: Address) -> Self {
        Self(Self::from_kiosk(address.into()).0 | 1)
    }

    pub fn is_kiosk(self) -> bool {
        self.0 & 1 == 0
    }
}

/// An age, in steps of 2 s up to 256 s, of 8 s up to 768 s, and then of 64 s.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AgeCode(pub u8);

impl AgeCode {
    pub const UNKNOWN: Self = Self(u8::MAX);

    /// Rounds up, so that a report that circles can only get older. Over 80 minutes is `UNKNOWN`.
    pub fn from_seconds(age_s: i32) -> Self {
        let code = match age_s.max(0).cast_unsigned() {
            age_s @ ..=256 => age_s.div_ceil(2),
            age_s @ ..=768 => 128 + (age_s - 256).div_ceil(8),
            age_s => 192 + (age_s - 768).div_ceil(64),
        };
        Self(u8::try_from(code).unwrap_or(u8::MAX))
    }

    pub fn to_seconds(self) -> Option<i32> {
        match i32::from(self.0) {
            code @ ..=128 => Some(2 * code),
            code @ ..=192 => Some(256 + 8 * (code - 128)),
            code @ ..255 => Some(768 + 64 * (code - 192)),
            _ => None,
        }
    }
}

/// The hash of a [`PurgeToken`]. Every packet that may be carried holds one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commitment(#[serde(with = "postcard::fixint::le")] pub u64);

impl From<PurgeToken> for Commitment {
    fn from(token: PurgeToken) -> Self {
        Self(u64::from_be_bytes(hash_parts(&[b"purge commitment", &token.0])))
    }
}

/// The first 8 bytes of the SHA-256 of the concatenated `parts`.
pub(crate) fn hash_parts(parts: &[&[u8]]) -> [u8; 8] {
    let digest = parts.iter().fold(Sha256::new(), Sha256::chain_update).finalize();
    std::array::from_fn(|index| digest[index])
}

/// The state of a packet of which bundles exist.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BundleTag {
    /// Whether this copy follows a live route. Otherwise its receiver stores it.
    pub is_routed: bool,
    /// Whether the destination is a phone that is a landmark itself.
    pub is_for_hub: bool,
    /// Whether a kiosk that its holder reaches live has had the packet, and has routed it if it could.
    pub is_at_kiosk: bool,
    /// Whether the kiosks of a connected town have looked for the destination in vain.
    pub is_absent: bool,
    /// Whether the packet is of the class `Resolve` on a live route.
    pub is_resolution: bool,
    /// The seconds since the replication began.
    pub age_s: u16,
    /// The freshest report of the target that this copy has passed.
    pub best_age: AgeCode,
    /// By how much the time since the copy left its origin exceeds the fall of `best_age`.
    pub idle_time: AgeCode,
    /// How long ago the destination was near the kiosk that the packet names.
    pub location_age: AgeCode,
    /// Purges the packet that this one replaces.
    pub superseded: Option<PurgeToken>,
}

const IS_ROUTED: u8 = 0x80;
const IS_FOR_HUB: u8 = 0x40;
const IS_AT_KIOSK: u8 = 0x20;
const HAS_SUPERSEDED: u8 = 0x10;
const IS_RESOLUTION: u8 = 0x08;
const IS_ABSENT: u8 = 0x04;

impl BundleTag {
    /// The tag of a packet whose replication begins. Its kiosk is taken to be a few minutes old.
    pub const INITIAL: Self = Self {
        is_routed: false,
        is_for_hub: false,
        is_at_kiosk: false,
        is_absent: false,
        is_resolution: false,
        age_s: 0,
        best_age: AgeCode::UNKNOWN,
        idle_time: AgeCode(0),
        location_age: AgeCode(128),
        superseded: None,
    };

    pub fn encode(&self, output: &mut Vec<u8>) {
        output.put_u8(
            encode_flag(self.is_routed, IS_ROUTED)
                | encode_flag(self.is_for_hub, IS_FOR_HUB)
                | encode_flag(self.is_at_kiosk, IS_AT_KIOSK)
                | encode_flag(self.is_absent, IS_ABSENT)
                | encode_flag(self.is_resolution, IS_RESOLUTION)
                | encode_flag(self.superseded.is_some(), HAS_SUPERSEDED),
        );
        output.put_u16(self.age_s);
        output.put_slice(&[self.best_age.0, self.idle_time.0, self.location_age.0]);
        output.extend(self.superseded.into_iter().flat_map(|token| token.0));
    }

    /// Decodes a tag from the start of `input` and advances `input` past it.
    pub fn decode(input: &mut &[u8]) -> Result<Self, WireError> {
        let flags = input.try_get_u8()?;
        Ok(Self {
            is_routed: flags & IS_ROUTED != 0,
            is_for_hub: flags & IS_FOR_HUB != 0,
            is_at_kiosk: flags & IS_AT_KIOSK != 0,
            is_absent: flags & IS_ABSENT != 0,
            is_resolution: flags & IS_RESOLUTION != 0,
            age_s: input.try_get_u16()?,
            best_age: AgeCode(input.try_get_u8()?),
            idle_time: AgeCode(input.try_get_u8()?),
            location_age: AgeCode(input.try_get_u8()?),
            superseded: match flags & HAS_SUPERSEDED {
                0 => None,
                _ => Some(PurgeToken(input.try_get_u64()?.to_be_bytes())),
            },
        })
    }
}
