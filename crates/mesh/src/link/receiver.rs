//! Puts a link's frames in order and reassembles their messages.

use meshpay_base::Instant;

use super::sender::WINDOW_FRAME_COUNT;
use crate::wire::control::LinkMessage;
use crate::wire::frame::{Acknowledgement, Record, Stream};
use crate::wire::packet::{MAX_PACKET_BYTES, Packet};
use crate::wire::{self, WireError, check_length};

/// The bytes of incomplete messages that one link holds, over all streams.
const MAX_REASSEMBLY_BYTES: usize = MAX_PACKET_BYTES + 32 * 1024;

/// A complete message from a neighbor.
#[derive(Debug)]
pub enum Received {
    Link(LinkMessage),
    Packet(Packet),
    Invalid(WireError),
}

/// An acknowledgement that the neighbor is waiting for.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct PendingAck {
    pub is_rtt_sample: bool,
    pub is_payment: bool,
    pub has_packets: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Receiver {
    next_sequence: u8,
    /// The sequence numbers and records of frames that arrived before an earlier one.
    early_frames: Vec<(u8, Vec<u8>)>,
    /// The first fragments of each stream's current message.
    partial_messages: Vec<(Stream, Vec<u8>)>,
    pub pending_ack: Option<PendingAck>,
}

impl Receiver {
    /// Appends the messages that this frame completes to `output`.
    pub fn handle_frame(
        &mut self,
        now: Instant,
        sequence: u8,
        is_retransmission: bool,
        records: &[u8],
        output: &mut Vec<Received>,
    ) {
        let mut unread = records;
        let streams = std::iter::from_fn(|| Some(Record::decode(&mut unread).ok()?.stream));
        let pending = self.pending_ack.get_or_insert_default();
        pending.is_rtt_sample = !is_retransmission;
        for stream in streams {
            pending.is_payment |= stream.is_payment();
            pending.has_packets |= stream != Stream::Link;
        }

        let offset = usize::from(sequence.wrapping_sub(self.next_sequence));
        if offset == 0 {
            self.read_records(now, records, output);
            while let Some(index) = self.find_early_frame(self.next_sequence) {
                let (_, records) = self.early_frames.swap_remove(index);
                self.read_records(now, &records, output);
            }
        } else if offset < WINDOW_FRAME_COUNT && self.find_early_frame(sequence).is_none() {
            self.early_frames.push((sequence, records.to_vec()));
        }
    }

    /// The acknowledgement for the next outgoing frame.
    pub fn take_acknowledgement(&mut self) -> Acknowledgement {
        let offsets =
            self.early_frames.iter().map(|frame| frame.0.wrapping_sub(self.next_sequence));
        Acknowledgement {
            next_sequence: self.next_sequence,
            selective_bits: offsets.fold(0, |bits, offset| bits | 1 << (offset - 1)),
            is_rtt_sample: self.pending_ack.take().is_some_and(|pending| pending.is_rtt_sample),
        }
    }

    fn find_early_frame(&self, sequence: u8) -> Option<usize> {
        self.early_frames.iter().position(|frame| frame.0 == sequence)
    }

    fn read_records(&mut self, now: Instant, mut records: &[u8], output: &mut Vec<Received>) {
        self.next_sequence = self.next_sequence.wrapping_add(1);
        while !records.is_empty() {
            match Record::decode(&mut records) {
                Ok(record) => output.extend(
                    self.reassemble(now, record)
                        .unwrap_or_else(|error| Some(Received::Invalid(error))),
                ),
                Err(error) => return output.push(Received::Invalid(error)),
            }
        }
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
        self.partial_messages.push((record.stream, bytes));
        Ok(None)
    }
}

fn decode(now: Instant, stream: Stream, bytes: &[u8]) -> Result<Received, WireError> {
    match stream {
        Stream::Link => wire::decode(bytes).map(Received::Link),
        Stream::Packets(priority) => Packet::decode(now, priority, bytes).map(Received::Packet),
    }
}
