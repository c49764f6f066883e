//! The wire format: a frame holds records, a record is a fragment of one stream's message, and a
//! message is a link message or a packet. docs/internals/mesh.md describes the layout.

pub(crate) mod control;
pub(crate) mod dtn;
pub(crate) mod frame;
pub(crate) mod packet;
pub(crate) mod signed;
#[cfg(test)]
mod tests;

use serde::Serialize;
use serde::de::DeserializeOwned;

/// Why bytes from a neighbor were refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WireError {
    /// The frame has a format version that this node does not implement.
    #[error("the neighbor uses frame version {0}, and this node version {own}", own = frame::FRAME_VERSION)]
    UnsupportedVersion(u8),
    /// The bytes end inside a field.
    #[error("the frame or message is truncated")]
    Truncated,
    /// A message, or a list in it, exceeds its limit.
    #[error("length {length} exceeds the limit of {limit}")]
    TooLong {
        /// The received length.
        length: usize,
        /// The largest accepted length.
        limit: usize,
    },
    /// A control message or a header field does not decode.
    #[error("malformed control message or header field")]
    Malformed,
    /// A signature, or the tag of a frame or a message, is missing or wrong.
    #[error("the frame or message fails authentication")]
    Unauthenticated,
}

impl WireError {
    /// Names the kind of input for a log.
    pub(crate) fn as_str(self) -> &'static str {
        match self {
            Self::UnsupportedVersion(_) => "frame of another version",
            Self::Truncated => "truncated frame or message",
            Self::TooLong { .. } => "oversized frame or message",
            Self::Malformed => "malformed message",
            Self::Unauthenticated => "unauthenticated frame or message",
        }
    }
}

impl From<bytes::TryGetError> for WireError {
    fn from(_: bytes::TryGetError) -> Self {
        Self::Truncated
    }
}

pub(crate) fn check_length(length: usize, limit: usize) -> Result<(), WireError> {
    if length > limit { Err(WireError::TooLong { length, limit }) } else { Ok(()) }
}

pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_vec(value).expect("wire types serialize into a vector without error")
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, WireError> {
    meshpay_protocol::codec::decode(bytes).map_err(|_| WireError::Malformed)
}

/// Decodes a value from the start of `bytes` and advances `bytes` past it.
fn decode_prefix<T: DeserializeOwned>(bytes: &mut &[u8]) -> Result<T, WireError> {
    let (value, rest) =
        meshpay_protocol::codec::decode_prefix(bytes).map_err(|_| WireError::Malformed)?;
    *bytes = rest;
    Ok(value)
}

/// `mask` if `is_set`, else zero.
fn encode_flag(is_set: bool, mask: u8) -> u8 {
    if is_set { mask } else { 0 }
}
