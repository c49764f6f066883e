//! The datagram format.
//!
//! A datagram is a sequence of envelopes: version (1 byte), node index (4), body length (2), body.
//! A gateway concatenates and splits envelopes without decoding their bodies.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// The first byte of every envelope.
pub const VERSION: u8 = 4;
/// The size of a receive buffer that holds any datagram.
pub const MAX_DATAGRAM_BYTES: usize = 65_507;
/// The largest frame payload that a session carries.
pub const MAX_FRAME_BYTES: usize = 48 * 1024;

const HEADER_BYTES: usize = 7;

/// Why a datagram was discarded.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The sender uses another version of the protocol.
    #[error("emulator protocol version is {0}; expected {VERSION}")]
    Version(u8),
    /// The datagram ends inside an envelope.
    #[error("emulator datagram is truncated")]
    Truncated,
    /// The body of an envelope is not a packet.
    #[error("emulator packet for node {0} is malformed")]
    Malformed(u32),
}

/// One packet of one node's session, still encoded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Envelope<'a> {
    /// The node's index in the scenario.
    pub node: u32,
    /// The header and the body.
    pub bytes: &'a [u8],
}

impl Envelope<'_> {
    /// Decodes the body.
    pub fn decode_body<T: DeserializeOwned>(&self) -> Result<T, Error> {
        postcard::from_bytes(&self.bytes[HEADER_BYTES..]).map_err(|_| Error::Malformed(self.node))
    }
}

/// Iterates over the envelopes of `datagram`, and ends after the first error.
pub fn split_envelopes(mut datagram: &[u8]) -> impl Iterator<Item = Result<Envelope<'_>, Error>> {
    std::iter::from_fn(move || {
        let remaining = std::mem::take(&mut datagram);
        (!remaining.is_empty()).then(|| {
            let envelope = read_envelope(remaining)?;
            datagram = &remaining[envelope.bytes.len()..];
            Ok(envelope)
        })
    })
}

fn read_envelope(bytes: &[u8]) -> Result<Envelope<'_>, Error> {
    let [version, node @ .., length_low, length_high] =
        *bytes.first_chunk::<HEADER_BYTES>().ok_or(Error::Truncated)?;
    if version != VERSION {
        return Err(Error::Version(version));
    }
    let body_length = usize::from(u16::from_le_bytes([length_low, length_high]));
    let bytes = bytes.get(..HEADER_BYTES + body_length).ok_or(Error::Truncated)?;
    Ok(Envelope { node: u32::from_le_bytes(node), bytes })
}

/// Returns the envelope that holds `body`.
///
/// # Panics
///
/// If `body` takes more than 65,535 bytes, which no packet of a stream does.
pub fn encode_envelope(node: u32, body: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(256);
    bytes.push(VERSION);
    bytes.extend(node.to_le_bytes());
    bytes.extend([0, 0]);
    postcard::to_extend(body, &mut bytes).expect("a vector accepts every packet");
    let body_length = u16::try_from(bytes.len() - HEADER_BYTES).expect("packets are bounded");
    bytes[HEADER_BYTES - 2..HEADER_BYTES].copy_from_slice(&body_length.to_le_bytes());
    bytes
}

/// The body of a session's envelope.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Packet<T> {
    /// Chosen at random by the node.
    pub session: u64,
    /// When the packet was sent, by the sender's monotonic clock.
    pub sent_us: u64,
    /// Absent when the emulator does not know `session`: the node must start another.
    pub segment: Option<Segment<T>>,
}

/// A range of one stream, and the acknowledgement of the opposite stream.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Segment<T> {
    /// How many items of the opposite stream have arrived in order.
    pub received_count: u64,
    /// The position of `items[0]` in its stream.
    pub first_sequence: u64,
    /// Empty in a bare acknowledgement.
    pub items: Vec<T>,
}

/// An item of a stream.
pub trait Item: Clone {
    /// Returns the length of the frame that the item carries, or 0.
    fn get_frame_length(&self) -> usize;
}

/// An item from a node to the emulator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// Opens a session, and later checks that the emulator still knows it.
    Hello,
    /// Transmits a frame, of which `payment_byte_count` bytes are payment traffic.
    Frame {
        link: u32,
        payment_byte_count: u32,
        #[serde(with = "serde_bytes")]
        bytes: Vec<u8>,
    },
}

/// An item from the emulator to a node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Notice {
    /// A link carries frames from now on.
    LinkUp { link: u32, is_radio: bool, mtu_bytes: u32 },
    /// A link has ended.
    LinkDown { link: u32 },
    /// A frame has arrived.
    Frame {
        link: u32,
        #[serde(with = "serde_bytes")]
        bytes: Vec<u8>,
    },
    /// `frame_count` frames have left the link's queue.
    Drained { link: u32, frame_count: u32 },
}

impl Item for Request {
    fn get_frame_length(&self) -> usize {
        if let Self::Frame { bytes, .. } = self { bytes.len() } else { 0 }
    }
}

impl Item for Notice {
    fn get_frame_length(&self) -> usize {
        if let Self::Frame { bytes, .. } = self { bytes.len() } else { 0 }
    }
}
