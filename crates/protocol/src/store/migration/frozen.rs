//! Tools that declare the stored types of formats 2 to 4, which are postcard, and write them in format 5.
//!
//! A frozen type names no current record type, so those change without a change to the migration.

use minicbor::encode::{Error, Write};
use minicbor::{Encode, Encoder};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::codec::{DecodeError, decode_versioned, embedded, encode_stored};

/// Declares structs and enums that decode from postcard, and encode in format 5. The number of each
/// field and variant is its index. A tuple variant names its fields.
#[macro_export]
macro_rules! freeze_v4 {
    () => {};
    (struct $name:ident { $($field:ident: $type:ty),* $(,)? } $($rest:tt)*) => {
        #[doc = concat!("`", stringify!($name), "` in formats 2 to 4.")]
        #[derive(serde::Serialize, serde::Deserialize)]
        pub struct $name { $(pub $field: $type),* }

        impl<C> minicbor::Encode<C> for $name {
            fn encode<W: minicbor::encode::Write>(
                &self,
                encoder: &mut minicbor::Encoder<W>,
                _: &mut C,
            ) -> Result<(), minicbor::encode::Error<W::Error>> {
                encoder.encode(($(&self.$field,)*))?.ok()
            }
        }
        $crate::freeze_v4! { $($rest)* }
    };
    (
        enum $name:ident {
            $(
                $variant:ident
                $(($($item:ident: $item_type:ty),* $(,)?))?
                $({ $($field:ident: $field_type:ty),* $(,)? })?
            ),* $(,)?
        }
        $($rest:tt)*
    ) => {
        #[doc = concat!("`", stringify!($name), "` in formats 2 to 4.")]
        #[derive(serde::Serialize, serde::Deserialize)]
        pub enum $name { $($variant $(($($item_type),*))? $({ $($field: $field_type),* })?),* }

        impl<C> minicbor::Encode<C> for $name {
            fn encode<W: minicbor::encode::Write>(
                &self,
                encoder: &mut minicbor::Encoder<W>,
                _: &mut C,
            ) -> Result<(), minicbor::encode::Error<W::Error>> {
                enum Number { $($variant),* }
                match self {
                    $(Self::$variant $(($($item),*))? $({ $($field),* })? => encoder
                        .encode((Number::$variant as u32, $($($item,)*)? $($($field,)*)?))?
                        .ok(),)*
                }
            }
        }
        $crate::freeze_v4! { $($rest)* }
    };
}

/// A signed value, which format 5 embeds with its postcard bytes.
#[derive(Serialize, Deserialize)]
pub struct Embedded<T>(pub T);

impl<T> From<T> for Embedded<T> {
    fn from(value: T) -> Self {
        Self(value)
    }
}

impl<C, T: Serialize> Encode<C> for Embedded<T> {
    fn encode<W: Write>(
        &self,
        encoder: &mut Encoder<W>,
        context: &mut C,
    ) -> Result<(), Error<W::Error>> {
        embedded::encode(&self.0, encoder, context)
    }
}

/// Bytes, which format 5 stores as a byte string.
#[derive(Serialize, Deserialize)]
pub struct Bytes(Vec<u8>);

impl From<Vec<u8>> for Bytes {
    fn from(bytes: Vec<u8>) -> Self {
        Self(bytes)
    }
}

impl<C> Encode<C> for Bytes {
    fn encode<W: Write>(&self, encoder: &mut Encoder<W>, _: &mut C) -> Result<(), Error<W::Error>> {
        encoder.bytes(&self.0)?.ok()
    }
}

/// Decodes a record of format 2, 3 or 4. The encodings of each extend those of the one before.
pub fn decode_v4<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    let version = bytes.first().copied().filter(|version| (2..4).contains(version));
    decode_versioned(version.unwrap_or(4), bytes)
}

/// Converts a record of format 2, 3 or 4 that holds a `T` to format 5.
pub fn convert_v4<T: DeserializeOwned + Encode<()>>(bytes: &[u8]) -> Result<Vec<u8>, DecodeError> {
    Ok(encode_stored(&decode_v4::<T>(bytes)?))
}
