//! Reassembles the messages of a link. Link messages keep their order. A packet waits only for its
//! own frames.

use meshpay_base::Instant;

use super::cut_through::{CUT_THROUGH_STREAM, MAX_CUT_THROUGH_BYTES};
use super::sender::WINDOW_FRAME_COUNT;
use crate::Priority;
use crate::wire::control::LinkMessage;
use crate::wire::frame::{Acknowledgement, Record, Stream};
use crate::wire::packet::{MAX_PACKET_BYTES, Packet};
use crate::wire::{self, WireError, check_length};

/// The bytes of incomplete messages that one link holds, over all streams.
const MAX_REASSEMBLY_BYTES: usize = MAX_PACKET_BYTES + 32 * 1024;

/// A message from a neighbor.
#[derive(Debug)]
pub enum Received {
    Link(LinkMessage),
    Packet(Packet),
    /// A packet of whose payload only the start has arrived.
    Prefix(Packet),
    Invalid(WireError),
}

/// An acknowledgement that the neighbor is waiting for.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct PendingAck {
    pub is_rtt_sample: bool,
    pub is_payment: bool,
    pub has_packets: bool,
}

/// A frame that arrived before an earlier one.
#[derive(Debug)]
struct EarlyFrame {
    sequence: u8,
    records: Vec<u8>,
    /// The indices of the records whose packets were delivered.
    delivered_indices: Vec<usize>,
}

#[derive(Debug, Default)]
pub(crate) struct Receiver {
    next_sequence: u8,
    early_frames: Vec<EarlyFrame>,
    reassembler: Reassembler,
    pub pending_ack: Option<PendingAck>,
}

impl Receiver {
    /// Notes that the frame with `records` needs an acknowledgement.
    pub fn request_ack(&mut self, is_retransmission: bool, records: &[u8]) {
        let streams = Record::decode_all(records).flatten().map(|record| record.stream);
        let pending = self.pending_ack.get_or_insert_default();
        pending.is_rtt_sample = !is_retransmission;
        for stream in streams {
            pending.is_payment |= stream.is_payment();
            pending.has_packets |= stream != Stream::Link;
        }
    }

    /// Appends the messages that this frame completes to `output`.
    pub fn handle_frame(
        &mut self,
        now: Instant,
        sequence: u8,
        records: &[u8],
        output: &mut Vec<Received>,
    ) {
        let offset = usize::from(sequence.wrapping_sub(self.next_sequence));
        if offset == 0 {
            self.read_next_frame(now, records, &[], output);
            while let Some(index) = self.find_early_frame(self.next_sequence) {
                let frame = self.early_frames.swap_remove(index);
                self.read_next_frame(now, &frame.records, &frame.delivered_indices, output);
            }
            output.extend(self.reassembler.take_prefix(now));
        } else if offset < WINDOW_FRAME_COUNT && self.find_early_frame(sequence).is_none() {
            let (records, delivered_indices) = (records.to_vec(), Vec::new());
            self.early_frames.push(EarlyFrame { sequence, records, delivered_indices });
            self.read_early_packets(now, sequence, output);
        }
    }

    /// The acknowledgement for the next outgoing frame.
    pub fn take_acknowledgement(&mut self) -> Acknowledgement {
        let offsets =
            self.early_frames.iter().map(|frame| frame.sequence.wrapping_sub(self.next_sequence));
        Acknowledgement {
            next_sequence: self.next_sequence,
            selective_bits: offsets.fold(0, |bits, offset| bits | 1 << (offset - 1)),
            is_rtt_sample: self.pending_ack.take().is_some_and(|pending| pending.is_rtt_sample),
        }
    }

    fn find_early_frame(&self, sequence: u8) -> Option<usize> {
        self.early_frames.iter().position(|frame| frame.sequence == sequence)
    }

    fn read_next_frame(
        &mut self,
        now: Instant,
        records: &[u8],
        delivered_indices: &[usize],
        output: &mut Vec<Received>,
    ) {
        self.next_sequence = self.next_sequence.wrapping_add(1);
        for (index, record) in Record::decode_all(records).enumerate() {
            match record.and_then(|record| self.reassembler.reassemble(now, record)) {
                Ok(message) => {
                    output.extend(message.filter(|_| !delivered_indices.contains(&index)))
                }
                Err(error) => output.push(Received::Invalid(error)),
            }
        }
    }

    /// Delivers the packets that lie wholly within the consecutive early frames around `sequence`.
    fn read_early_packets(&mut self, now: Instant, mut sequence: u8, output: &mut Vec<Received>) {
        while self.find_early_frame(sequence.wrapping_sub(1)).is_some() {
            sequence = sequence.wrapping_sub(1);
        }
        let mut reassembler = Reassembler::default();
        while let Some(frame_index) = self.find_early_frame(sequence) {
            let EarlyFrame { records, delivered_indices, .. } = &mut self.early_frames[frame_index];
            for (index, record) in Record::decode_all(records).flatten().enumerate() {
                if let Ok(Some(packet @ Received::Packet(_))) = reassembler.reassemble(now, record)
                    && !delivered_indices.contains(&index)
                {
                    delivered_indices.push(index);
                    output.push(packet);
                }
            }
            sequence = sequence.wrapping_add(1);
        }
        output.extend(reassembler.take_prefix(now));
    }
}

/// Joins the records of consecutive frames.
#[derive(Debug, Default)]
struct Reassembler {
    /// The first fragments of each stream's current message.
    partial_messages: Vec<(Stream, Vec<u8>)>,
    /// Whether that of [`CUT_THROUGH_STREAM`] has grown since [`Self::take_prefix`].
    has_new_prefix: bool,
}

impl Reassembler {
    fn take_prefix(&mut self, now: Instant) -> Option<Received> {
        std::mem::take(&mut self.has_new_prefix).then_some(())?;
        let is_prefix = |(stream, bytes): &&(Stream, Vec<u8>)| {
            *stream == CUT_THROUGH_STREAM && bytes.len() < MAX_CUT_THROUGH_BYTES
        };
        let (_, bytes) = self.partial_messages.iter().find(is_prefix)?;
        Packet::decode_prefix(now, Priority::Lock, bytes).ok().map(Received::Prefix)
    }

    fn reassemble(&mut self, now: Instant, record: Record) -> Result<Option<Received>, WireError> {
        let index = self.partial_messages.iter().position(|(stream, _)| *stream == record.stream);
        let partial = index.map(|index| self.partial_messages.swap_remove(index).1);
        let mut bytes = match (record.is_first, partial) {
            (true, _) if record.is_last => {
                return decode(now, record.stream, record.bytes).map(Some);
            }
            // A first fragment replaces a message that the sender abandoned.
            (true, _) => Vec::new(),
            (false, Some(bytes)) => bytes,
            (false, None) => return Ok(None),
        };
        let other_byte_count: usize = self.partial_messages.iter().map(|other| other.1.len()).sum();
        check_length(other_byte_count + bytes.len() + record.bytes.len(), MAX_REASSEMBLY_BYTES)?;
        bytes.extend_from_slice(record.bytes);
        if record.is_last {
            return decode(now, record.stream, &bytes).map(Some);
        }
        self.has_new_prefix |= record.stream == CUT_THROUGH_STREAM;
        self.partial_messages.push((record.stream, bytes));
        Ok(None)
    }
}

fn decode(now: Instant, stream: Stream, bytes: &[u8]) -> Result<Received, WireError> {
    match stream.get_priority() {
        None => wire::decode(bytes).map(Received::Link),
        Some(priority) => Packet::decode(now, priority, bytes).map(Received::Packet),
    }
}
