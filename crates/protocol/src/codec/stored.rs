//! The encoding of stored records: the format version, and CBOR in which each field and variant has a
//! number (`docs/internals/protocol.md`).

use minicbor::{Decode, Encode};

use super::DecodeError;

/// The first byte of every stored record and of the channel list.
pub const STORED_VERSION: u8 = 5;

/// Holds most records, so that encoding one allocates once.
const INITIAL_CAPACITY_BYTES: usize = 512;

/// A type that can be written to a record and read from it.
pub trait Stored: Encode<()> + for<'b> Decode<'b, ()> {}

impl<T: Encode<()> + for<'b> Decode<'b, ()>> Stored for T {}

/// Encodes `value` as a record.
pub fn encode_stored(value: &(impl Encode<()> + ?Sized)) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(INITIAL_CAPACITY_BYTES);
    bytes.push(STORED_VERSION);
    minicbor::encode(value, &mut bytes).expect("stored types encode infallibly");
    bytes
}

/// Decodes the result of [`encode_stored`], and skips the fields that `T` lacks.
pub fn decode_stored<T: Stored>(bytes: &[u8]) -> Result<T, DecodeError> {
    let body = super::strip_version(STORED_VERSION, bytes)?;
    let mut decoder = minicbor::Decoder::new(body);
    let value = decoder.decode().map_err(|error| DecodeError::Malformed(error.to_string()))?;
    super::reject_trailing_bytes(value, &body[decoder.position()..])
}

/// Stores a field as a byte string that holds its postcard encoding: `#[cbor(n(0), with = "embedded")]`.
/// It is for signed values, whose bytes never change.
pub mod embedded {
    use minicbor::decode::Error as DecodeError;
    use minicbor::encode::{Error as EncodeError, Write};
    use minicbor::{Decoder, Encoder};

    /// Writes `value` to `encoder`.
    pub fn encode<C, T: serde::Serialize, W: Write>(
        value: &T,
        encoder: &mut Encoder<W>,
        _: &mut C,
    ) -> Result<(), EncodeError<W::Error>> {
        encoder.bytes(&crate::codec::encode(value))?.ok()
    }

    /// Reads a value from `decoder`.
    pub fn decode<C, T: serde::de::DeserializeOwned>(
        decoder: &mut Decoder<'_>,
        _: &mut C,
    ) -> Result<T, DecodeError> {
        crate::codec::decode(decoder.bytes()?).map_err(DecodeError::message)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Encode, Decode)]
    struct Before {
        #[n(0)]
        kept: u64,
        #[n(1)]
        deleted: Vec<String>,
    }

    #[derive(Debug, PartialEq, Encode, Decode)]
    struct After {
        #[n(0)]
        kept: u64,
        #[n(2)]
        optional: Option<u64>,
        #[cbor(n(3), default)]
        defaulted: bool,
    }

    #[test]
    fn record_gains_and_loses_fields_without_a_migration() {
        let bytes = encode_stored(&Before { kept: 7, deleted: vec!["text".to_owned()] });
        assert_eq!(decode_stored(&bytes), Ok(After { kept: 7, optional: None, defaulted: false }));
    }

    #[test]
    fn truncated_extended_and_later_records_are_refused() {
        let bytes = encode_stored(&Before { kept: 7, deleted: vec!["text".to_owned()] });
        for length in 0..bytes.len() {
            assert!(decode_stored::<Before>(&bytes[..length]).is_err(), "length {length}");
        }
        assert!(decode_stored::<Before>(&[&bytes[..], &[0]].concat()).is_err());
        let expected = DecodeError::UnsupportedVersion { found: 6, supported: STORED_VERSION };
        assert_eq!(decode_stored::<Before>(&[&[6], &bytes[1..]].concat()), Err(expected));
    }
}
