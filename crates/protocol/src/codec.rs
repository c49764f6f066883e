//! The binary encodings: postcard for signed and transmitted values, and CBOR for stored records.

mod budget;
mod stored;

use std::cell::Cell;

use meshpay_base::define_bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use sha2::{Digest as _, Sha256};

use self::budget::Budgeted;
pub use self::stored::{STORED_VERSION, Stored, decode_stored, embedded, encode_stored};

/// The elements of a decoded value's sequences occupy at most this, plus twice the length of the input.
const BASE_DECODING_BUDGET_BYTES: usize = 8 << 20;

define_bytes! {
    /// A SHA-256 hash.
    Digest, 32
}

impl Digest {
    /// The first `N` bytes.
    pub fn truncate<const N: usize>(&self) -> [u8; N] {
        std::array::from_fn(|index| self.0[index])
    }
}

/// Why bytes could not be decoded.
#[derive(Clone, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum DecodeError {
    /// The bytes are truncated, have trailing data or hold an invalid field.
    #[error("malformed encoding: {0}")]
    Malformed(String),
    /// The leading format version is not one that this release reads.
    #[error("format version {found} is not supported; this release reads version {supported}")]
    UnsupportedVersion { found: u8, supported: u8 },
}

/// Encodes `value` with postcard.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    const INFALLIBLE: &str = "protocol types have a known length and encode infallibly";
    // Measuring first is cheaper than growing the buffer byte by byte.
    let mut bytes = vec![0; postcard::serialized_size(value).expect(INFALLIBLE)];
    postcard::to_slice(value, &mut bytes).expect(INFALLIBLE);
    bytes
}

/// Decodes exactly one value from `bytes`.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    let (value, rest) = decode_prefix(bytes)?;
    reject_trailing_bytes(value, rest)
}

/// Decodes one value from the start of `bytes`, in bounded memory, and returns the rest too.
pub fn decode_prefix<T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, &[u8]), DecodeError> {
    let remaining_bytes = Cell::new(BASE_DECODING_BUDGET_BYTES + 2 * bytes.len());
    let mut deserializer = postcard::Deserializer::from_bytes(bytes);
    T::deserialize(Budgeted::new(&mut deserializer, &remaining_bytes))
        .and_then(|value| Ok((value, deserializer.finalize()?)))
        .map_err(|error| DecodeError::Malformed(error.to_string()))
}

/// Encodes `value`, and appends zeros up to a multiple of `block_bytes`, so that its length tells little.
pub(crate) fn encode_padded<T: Serialize>(value: &T, block_bytes: usize) -> Vec<u8> {
    let mut bytes = encode(value);
    bytes.resize(bytes.len().next_multiple_of(block_bytes), 0);
    bytes
}

/// Decodes one value from the start of `bytes`.
pub(crate) fn decode_padded<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    decode_prefix(bytes).ok().map(|(value, _)| value)
}

/// Encodes `value` after one byte of format `version`.
pub fn encode_versioned<T: Serialize + ?Sized>(version: u8, value: &T) -> Vec<u8> {
    encode(&(version, value))
}

/// The inverse of [`encode_versioned`].
pub fn decode_versioned<T: DeserializeOwned>(version: u8, bytes: &[u8]) -> Result<T, DecodeError> {
    decode(strip_version(version, bytes)?)
}

fn strip_version(version: u8, bytes: &[u8]) -> Result<&[u8], DecodeError> {
    match bytes.split_first() {
        Some((&found, _)) if found != version => {
            Err(DecodeError::UnsupportedVersion { found, supported: version })
        }
        Some((_, body)) => Ok(body),
        None => Err(DecodeError::Malformed("the input is empty".to_owned())),
    }
}

fn reject_trailing_bytes<T>(value: T, rest: &[u8]) -> Result<T, DecodeError> {
    match rest.len() {
        0 => Ok(value),
        byte_count => Err(DecodeError::Malformed(format!("{byte_count} bytes follow the value"))),
    }
}

/// Hashes `value` in `domain`: SHA-256 over `meshpay/1/`, `domain`, a zero byte and the encoding.
pub fn hash<T: Serialize + ?Sized>(domain: &str, value: &T) -> Digest {
    hash_encoding(domain, &encode(value))
}

/// As [`hash`], for a value that is already encoded.
pub(crate) fn hash_encoding(domain: &str, bytes: &[u8]) -> Digest {
    let hasher = Sha256::new().chain_update("meshpay/1/").chain_update(domain).chain_update([0]);
    Digest(hasher.chain_update(bytes).finalize().into())
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::limits::MAX_OPERATION_COUNT;
    use crate::state::{Operation, OperationList};

    #[test]
    fn nested_sequences_share_one_memory_limit() {
        type Lists = BTreeMap<usize, Option<Result<Box<OperationList>, ()>>>;
        let list = Box::new(vec![Operation::Close; MAX_OPERATION_COUNT]);
        let build_lists =
            |count| Lists::from_iter((0..count).map(|index| (index, Some(Ok(list.clone())))));
        assert!(decode(&encode(&build_lists(50))) == Ok(build_lists(50)));
        let error = decode::<Lists>(&encode(&build_lists(500))).map(drop).unwrap_err();
        assert!(error.to_string().contains("memory limit"), "{error}");
    }
}
