//! Cut-through forwarding: a relay sends the start of a lock on before its end has arrived.
//!
//! That is only a speculation. The complete packet is policed, routed and queued like any other, and
//! then omits what the neighbor already has (`journal/decisions/cut-through.md`).

use std::time::Duration;

use meshpay_base::{Instant, Rate, TokenBucket};

use crate::Priority;
use crate::wire::frame::{Record, Stream};

pub(super) const CUT_THROUGH_STREAM: Stream = Stream::Packets(Priority::Lock);
/// Bounds a prefix, and a packet that is divided into short fragments.
pub(super) const MAX_CUT_THROUGH_BYTES: usize = 768;
/// How long a prefix keeps bulk frames and other prefixes off the link.
const PREFIX_TIMEOUT: Duration = Duration::from_millis(300);
/// In milliseconds for which prefixes are open; one whose packet does not follow counts until its
/// timeout. That bounds what a neighbor gains by sending prefixes past the queues.
const OPEN_TIME_RATE: Rate = Rate::per_second(250, 3000);

/// The start of a packet that the neighbor holds.
#[derive(Debug, Default)]
pub(super) struct SentPrefix {
    bytes: Vec<u8>,
    opened_at: Instant,
    open_time_bucket: TokenBucket,
}

impl SentPrefix {
    /// Until when the link waits for the rest of a packet, if that is after `now`.
    pub fn find_deadline(&self, now: Instant) -> Option<Instant> {
        Some(self.opened_at + PREFIX_TIMEOUT).filter(|at| *at > now && !self.bytes.is_empty())
    }

    /// The record with up to `max_bytes` more of `prefix`, unless another prefix is open.
    pub fn extend_prefix<'a>(
        &mut self,
        now: Instant,
        prefix: &'a [u8],
        max_bytes: usize,
    ) -> Option<Record<'a>> {
        if !prefix.starts_with(&self.bytes) && self.find_deadline(now).is_none() {
            self.close_prefix(now, &[]);
        }
        let is_first = self.bytes.is_empty();
        if is_first {
            self.opened_at = now;
        }
        if prefix.len() >= MAX_CUT_THROUGH_BYTES
            || self.open_time_bucket.get_ready_time(OPEN_TIME_RATE) > now
        {
            return None;
        }
        let bytes = prefix.strip_prefix(&self.bytes[..])?.chunks(max_bytes).next()?;
        self.bytes.extend_from_slice(bytes);
        Some(Record { stream: CUT_THROUGH_STREAM, is_first, is_last: false, bytes })
    }

    /// Returns how many bytes of the stream's next `message` the neighbor already holds.
    pub fn close_prefix(&mut self, now: Instant, message: &[u8]) -> usize {
        let bytes = std::mem::take(&mut self.bytes);
        if bytes.is_empty() {
            return 0;
        }
        let (offset, open_time) = match message.starts_with(&bytes) {
            true => (bytes.len(), PREFIX_TIMEOUT.min(now - self.opened_at)),
            false => (0, PREFIX_TIMEOUT),
        };
        self.open_time_bucket.consume(now, OPEN_TIME_RATE, open_time.as_millis() as usize);
        offset
    }
}
