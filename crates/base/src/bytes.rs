//! Newtypes over byte arrays: hexadecimal in text formats, raw in binary formats.

use std::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serializer};

/// Defines a newtype over `[u8; $length]` with ordering, hexadecimal text, serde and CBOR support.
#[macro_export]
macro_rules! define_bytes {
    ($(#[$attribute:meta])* $name:ident, $length:expr) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(pub [u8; $length]);

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                formatter.write_str(&$crate::macro_support::hex::encode(self.0))
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                std::fmt::Display::fmt(self, formatter)
            }
        }

        impl std::str::FromStr for $name {
            type Err = $crate::macro_support::hex::FromHexError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                let mut bytes = [0; $length];
                $crate::macro_support::hex::decode_to_slice(text, &mut bytes)?;
                Ok(Self(bytes))
            }
        }

        impl $crate::macro_support::serde::Serialize for $name {
            fn serialize<S>(&self, serializer: S) -> Result<S::Ok, S::Error>
            where
                S: $crate::macro_support::serde::Serializer,
            {
                $crate::macro_support::serialize_array(&self.0, serializer)
            }
        }

        impl<'de> $crate::macro_support::serde::Deserialize<'de> for $name {
            fn deserialize<D>(deserializer: D) -> Result<Self, D::Error>
            where
                D: $crate::macro_support::serde::Deserializer<'de>,
            {
                $crate::macro_support::deserialize_array(deserializer).map(Self)
            }
        }

        const _: () = {
            use $crate::macro_support::minicbor::{self, Decoder, Encoder, decode, encode};

            impl<C> minicbor::Encode<C> for $name {
                fn encode<W: encode::Write>(
                    &self,
                    encoder: &mut Encoder<W>,
                    _: &mut C,
                ) -> Result<(), encode::Error<W::Error>> {
                    encoder.bytes(&self.0)?.ok()
                }
            }

            impl<C> minicbor::Decode<'_, C> for $name {
                fn decode(
                    decoder: &mut Decoder<'_>,
                    context: &mut C,
                ) -> Result<Self, decode::Error> {
                    minicbor::bytes::decode(decoder, context).map(Self)
                }
            }
        };
    };
}

/// Serializes `bytes` as hexadecimal text, or without a length prefix in a binary format.
pub fn serialize_array<S: Serializer, const N: usize>(
    bytes: &[u8; N],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    if serializer.is_human_readable() {
        return serializer.serialize_str(&hex::encode(bytes));
    }
    let mut tuple = serializer.serialize_tuple(N)?;
    for byte in bytes {
        tuple.serialize_element(byte)?;
    }
    tuple.end()
}

/// The inverse of [`serialize_array`].
pub fn deserialize_array<'de, D: Deserializer<'de>, const N: usize>(
    deserializer: D,
) -> Result<[u8; N], D::Error> {
    if !deserializer.is_human_readable() {
        return deserializer.deserialize_tuple(N, ArrayVisitor);
    }
    let text = String::deserialize(deserializer)?;
    let mut bytes = [0; N];
    hex::decode_to_slice(&text, &mut bytes).map_err(|error| {
        D::Error::custom(format_args!("expected {} hexadecimal digits: {error}", 2 * N))
    })?;
    Ok(bytes)
}

struct ArrayVisitor<const N: usize>;

impl<'de, const N: usize> Visitor<'de> for ArrayVisitor<N> {
    type Value = [u8; N];

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{N} bytes")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<[u8; N], A::Error> {
        let mut bytes = [0; N];
        for (index, byte) in bytes.iter_mut().enumerate() {
            *byte = sequence.next_element()?.ok_or_else(|| Error::invalid_length(index, &self))?;
        }
        Ok(bytes)
    }
}
