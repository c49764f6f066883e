//! Frame headers and records.

use bytes::{Buf, BufMut};

use super::{WireError, encode_flag};
use crate::Priority;
use crate::handshake::FRAME_TAG_BYTES;

/// The version of the mesh's wire format. Nodes of different versions exchange nothing.
pub const FRAME_VERSION: u8 = 4;
const VERSION_SHIFT: u8 = 5;
const HAS_SEQUENCE: u8 = 1;
const HAS_SESSION: u8 = 2;
const HAS_SELECTIVE_ACKS: u8 = 4;
/// Without [`HAS_SEQUENCE`] it marks a numbered frame that asks for no acknowledgement.
const IS_RETRANSMISSION: u8 = 8;
const IS_RTT_SAMPLE: u8 = 16;

pub(crate) const MAX_HEADER_BYTES: usize = 6;
pub(crate) const RECORD_HEADER_BYTES: usize = 2;
pub(crate) const MAX_RECORD_BYTES: usize = 0x3ff;
/// In a record header, this value follows those of the priorities.
const LINK_CLASS: u16 = 7;

/// What a node has received on a link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Acknowledgement {
    /// Every earlier frame has arrived.
    pub next_sequence: u8,
    /// Bit `i` is set if frame `next_sequence + 1 + i` has arrived.
    pub selective_bits: u8,
    /// Whether this is the immediate answer to a first transmission, and so measures a round trip.
    pub is_rtt_sample: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct FrameHeader {
    pub acknowledgement: Acknowledgement,
    /// Absent in a frame that only acknowledges.
    pub sequence: Option<u8>,
    /// The sender's random session number; present in the first frame of a session.
    pub session: Option<u16>,
    pub is_retransmission: bool,
    /// Whether the acknowledgement of a later frame will do for this one. Never in a retransmission.
    pub defers_ack: bool,
}

/// Returns `frame` as its sender would have sent it had nothing arrived. A fault test can replay such
/// frames on a new link, which the acknowledgements of an old one would restart.
pub fn clear_acknowledgement(frame: &[u8]) -> Result<Vec<u8>, WireError> {
    let (header, records) = FrameHeader::decode(frame)?;
    Ok(FrameHeader { acknowledgement: Acknowledgement::default(), ..header }.encode(records))
}

impl FrameHeader {
    /// The frame that consists of this header and `records`.
    pub fn encode(&self, records: &[u8]) -> Vec<u8> {
        let Acknowledgement { next_sequence, selective_bits, is_rtt_sample } = self.acknowledgement;
        let mut bytes = Vec::with_capacity(MAX_HEADER_BYTES + records.len() + FRAME_TAG_BYTES);
        bytes.push(
            FRAME_VERSION << VERSION_SHIFT
                | encode_flag(self.sequence.is_some() && !self.defers_ack, HAS_SEQUENCE)
                | encode_flag(self.session.is_some(), HAS_SESSION)
                | encode_flag(selective_bits != 0, HAS_SELECTIVE_ACKS)
                | encode_flag(self.is_retransmission || self.defers_ack, IS_RETRANSMISSION)
                | encode_flag(is_rtt_sample, IS_RTT_SAMPLE),
        );
        bytes.push(next_sequence);
        if selective_bits != 0 {
            bytes.push(selective_bits);
        }
        bytes.extend(self.sequence);
        if let Some(session) = self.session {
            bytes.put_u16(session);
        }
        bytes.extend_from_slice(records);
        bytes
    }

    /// Splits a frame into its header and its records.
    pub fn decode(mut bytes: &[u8]) -> Result<(Self, &[u8]), WireError> {
        let flags = bytes.try_get_u8()?;
        if flags >> VERSION_SHIFT != FRAME_VERSION {
            return Err(WireError::UnsupportedVersion(flags >> VERSION_SHIFT));
        }
        let is_set = |mask| flags & mask != 0;
        let acknowledgement = Acknowledgement {
            next_sequence: bytes.try_get_u8()?,
            selective_bits: if is_set(HAS_SELECTIVE_ACKS) { bytes.try_get_u8()? } else { 0 },
            is_rtt_sample: is_set(IS_RTT_SAMPLE),
        };
        let defers_ack = is_set(IS_RETRANSMISSION) && !is_set(HAS_SEQUENCE);
        let header = Self {
            acknowledgement,
            sequence: (is_set(HAS_SEQUENCE) || defers_ack)
                .then(|| bytes.try_get_u8())
                .transpose()?,
            session: is_set(HAS_SESSION).then(|| bytes.try_get_u16()).transpose()?,
            is_retransmission: is_set(IS_RETRANSMISSION) && !defers_ack,
            defers_ack,
        };
        Ok((header, bytes))
    }
}

/// A sequence of messages on a link. Fragments of different streams interleave.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Stream {
    Packets(Priority),
    /// The packets beyond a quota, which must not block the others of their class.
    Excess(Priority),
    /// Messages for the neighbor itself.
    Link,
}

impl Stream {
    pub const ALL: [Stream; 15] = [
        Stream::Packets(Priority::Resolve),
        Stream::Packets(Priority::Lock),
        Stream::Packets(Priority::Discovery),
        Stream::Packets(Priority::RemoteLock),
        Stream::Packets(Priority::Background),
        Stream::Packets(Priority::Bundle),
        Stream::Packets(Priority::Upkeep),
        Stream::Excess(Priority::Resolve),
        Stream::Excess(Priority::Lock),
        Stream::Excess(Priority::Discovery),
        Stream::Excess(Priority::RemoteLock),
        Stream::Excess(Priority::Background),
        Stream::Excess(Priority::Bundle),
        Stream::Excess(Priority::Upkeep),
        Stream::Link,
    ];

    pub fn new(priority: Priority, is_excess: bool) -> Self {
        if is_excess { Self::Excess(priority) } else { Self::Packets(priority) }
    }

    pub fn get_index(self) -> usize {
        match self {
            Stream::Packets(priority) => priority as usize,
            Stream::Excess(priority) => Self::ALL.len() / 2 + priority as usize,
            Stream::Link => Self::ALL.len() - 1,
        }
    }

    pub fn is_payment(self) -> bool {
        self.get_priority().is_some_and(Priority::is_payment)
    }

    pub fn get_priority(self) -> Option<Priority> {
        match self {
            Stream::Packets(priority) | Stream::Excess(priority) => Some(priority),
            Stream::Link => None,
        }
    }
}

/// One fragment of a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Record<'a> {
    pub stream: Stream,
    pub is_first: bool,
    pub is_last: bool,
    /// At most [`MAX_RECORD_BYTES`].
    pub bytes: &'a [u8],
}

impl<'a> Record<'a> {
    pub fn encode(&self, output: &mut Vec<u8>) {
        output.reserve(RECORD_HEADER_BYTES + self.bytes.len());
        output.put_u16(
            self.stream.get_priority().map_or(LINK_CLASS, |priority| priority as u16) << 13
                | u16::from(self.is_first) << 12
                | u16::from(self.is_last) << 11
                | u16::from(matches!(self.stream, Stream::Excess(_))) << 10
                | self.bytes.len() as u16,
        );
        output.extend_from_slice(self.bytes);
    }

    /// The records of a frame, up to the first error.
    pub fn decode_all(mut input: &'a [u8]) -> impl Iterator<Item = Result<Self, WireError>> {
        std::iter::from_fn(move || {
            (!input.is_empty()).then(|| Self::decode(&mut input).inspect_err(|_| input = &[]))
        })
    }

    /// Decodes the first record of `input` and advances `input` past it.
    pub fn decode(input: &mut &'a [u8]) -> Result<Self, WireError> {
        let header = input.try_get_u16()?;
        let length = usize::from(header) & MAX_RECORD_BYTES;
        Ok(Self {
            stream: match header >> 13 {
                LINK_CLASS => Stream::Link,
                class => Stream::ALL[usize::from(class + (header >> 10 & 1) * LINK_CLASS)],
            },
            is_first: header & 1 << 12 != 0,
            is_last: header & 1 << 11 != 0,
            bytes: input.split_off(..length).ok_or(WireError::Truncated)?,
        })
    }
}
