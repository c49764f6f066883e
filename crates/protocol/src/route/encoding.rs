//! The encodings of [`Route`] and [`ReleaseReason`]. The clear variants encode as in formats 1 and 2,
//! whose stored states and signatures therefore stay valid.

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{ReleaseReason, Route, SealedRoute};
use crate::amount::FeePolicy;
use crate::codec::{decode, encode};
use crate::lock::{LockSalt, ReleaseCause};

/// The first byte of a sealed variant. A clear one starts with a lower hop count or cause.
const SEALED_TAG: u8 = 0x7f;
/// The first byte of a sealed route with a salt.
const SALTED_TAG: u8 = 0x7e;
/// The first byte of a sealed route with a salt and a voucher backup.
const BACKUP_TAG: u8 = 0x7d;

impl Serialize for Route {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Clear { hops, reference } => (hops, reference).serialize(serializer),
            Self::Sealed(sealed) if !sealed.backup.is_empty() => {
                (BACKUP_TAG, sealed.salt, &sealed.backup, sealed).serialize(serializer)
            }
            Self::Sealed(sealed) if sealed.salt == LockSalt::NONE => {
                (SEALED_TAG, sealed).serialize(serializer)
            }
            Self::Sealed(sealed) => (SALTED_TAG, sealed.salt, sealed).serialize(serializer),
        }
    }
}

impl Serialize for ReleaseReason {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Clear { cause, hop_count } => (cause, hop_count).serialize(serializer),
            Self::Sealed(bytes) => (SEALED_TAG, bytes).serialize(serializer),
        }
    }
}

/// A value whose first byte decides which fields follow.
trait Tagged: Sized {
    fn read_fields<'de, A: SeqAccess<'de>>(tag: u8, fields: &mut A) -> Result<Self, A::Error>;
}

impl Tagged for Route {
    fn read_fields<'de, A: SeqAccess<'de>>(tag: u8, fields: &mut A) -> Result<Self, A::Error> {
        if tag >= BACKUP_TAG {
            let salt = if tag == SEALED_TAG { LockSalt::NONE } else { read_field(fields)? };
            let backup = if tag == BACKUP_TAG { read_field(fields)? } else { Box::default() };
            return Ok(Self::Sealed(SealedRoute { salt, backup, ..read_field(fields)? }));
        }
        let hops = (0..tag).map(|_| read_field(fields)).collect::<Result<_, _>>()?;
        Ok(Self::Clear { hops, reference: read_field(fields)? })
    }
}

impl Tagged for ReleaseReason {
    fn read_fields<'de, A: SeqAccess<'de>>(tag: u8, fields: &mut A) -> Result<Self, A::Error> {
        if tag == SEALED_TAG {
            return read_field(fields).map(Self::Sealed);
        }
        let cause = if tag == encode(&ReleaseCause::Fee(FeePolicy::default()))[0] {
            ReleaseCause::Fee(read_field(fields)?)
        } else {
            decode(&[tag]).map_err(A::Error::custom)?
        };
        Ok(Self::Clear { cause, hop_count: read_field(fields)? })
    }
}

fn read_field<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(fields: &mut A) -> Result<T, A::Error> {
    fields.next_element()?.ok_or_else(|| A::Error::custom("a field is missing"))
}

struct TaggedVisitor<T>(std::marker::PhantomData<T>);

impl<'de, T: Tagged> Visitor<'de> for TaggedVisitor<T> {
    type Value = T;

    fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("a tag byte and its fields")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<T, A::Error> {
        match read_field(&mut fields)? {
            tag @ ..=SEALED_TAG => T::read_fields(tag, &mut fields),
            tag => Err(A::Error::custom(format!("tag {tag} exceeds {SEALED_TAG}"))),
        }
    }
}

fn deserialize_tagged<'de, T: Tagged, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<T, D::Error> {
    deserializer.deserialize_tuple(usize::MAX, TaggedVisitor(std::marker::PhantomData))
}

impl<'de> Deserialize<'de> for Route {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserialize_tagged(deserializer)
    }
}

impl<'de> Deserialize<'de> for ReleaseReason {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserialize_tagged(deserializer)
    }
}
