//! How many bytes of a message go into one frame.

use super::estimator::RadioEstimator;
use crate::Priority;
use crate::wire::frame::{MAX_HEADER_BYTES, Stream};

/// An urgent frame cannot preempt a bulk one, so those are short on a slow link: about 15 ms, unless
/// headers would then take much of it.
const BULK_FRAMES_PER_S: usize = 66;
const MIN_BULK_FRAME_BYTES: usize = 170;
/// A frame and its acknowledgement cost about this much, so a shorter remainder gets no frame of its own.
const MAX_BULK_EXCESS_BYTES: usize = 48;
/// A relay waits for one fragment of a lock: about 2 ms, or a third of a usual lock.
const LOCK_FRAGMENTS_PER_S: usize = 500;
const MIN_LOCK_FRAGMENT_BYTES: usize = 140;

#[derive(Clone, Copy, Debug)]
pub(crate) struct FrameLimits {
    max_bytes: usize,
    bytes_per_s: usize,
    /// Whether the only link messages in the frame are those of the handshake.
    pub is_restricted: bool,
}

impl FrameLimits {
    pub fn new(mtu_bytes: usize, radio: &RadioEstimator) -> Self {
        Self {
            max_bytes: mtu_bytes - MAX_HEADER_BYTES,
            bytes_per_s: radio.get_bytes_per_s(),
            is_restricted: false,
        }
    }

    pub fn with_restriction(self, is_restricted: bool) -> Self {
        Self { is_restricted, ..self }
    }

    /// The same limits without the short frames of bulk streams.
    pub fn with_full_frames(self) -> Self {
        Self { bytes_per_s: usize::MAX, ..self }
    }

    /// The bytes of records up to which `stream` fills a frame.
    pub fn get_capacity(self, stream: Stream) -> usize {
        match stream {
            Stream::Link | Stream::Packets(Priority::Resolve | Priority::Lock) => self.max_bytes,
            _ => {
                (self.bytes_per_s / BULK_FRAMES_PER_S).max(MIN_BULK_FRAME_BYTES).min(self.max_bytes)
            }
        }
    }

    pub fn compute_airtime_ms(self, byte_count: usize) -> usize {
        (1000 * byte_count).div_ceil(self.bytes_per_s.max(1))
    }

    /// How many of `remaining_bytes` of `stream` follow `used_bytes` in a frame.
    pub fn fit_fragment(self, stream: Stream, used_bytes: usize, remaining_bytes: usize) -> usize {
        let capacity = self.get_capacity(stream);
        let fits =
            used_bytes + remaining_bytes <= self.max_bytes.min(capacity + MAX_BULK_EXCESS_BYTES);
        if fits { remaining_bytes } else { capacity - used_bytes }
    }

    /// The length of equal fragments of `remaining_bytes` that are short enough for cut-through.
    pub fn divide_lock(self, remaining_bytes: usize) -> usize {
        let max_bytes = (self.bytes_per_s / LOCK_FRAGMENTS_PER_S).max(MIN_LOCK_FRAGMENT_BYTES);
        remaining_bytes.div_ceil(remaining_bytes.div_ceil(max_bytes).max(1))
    }
}
