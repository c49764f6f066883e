//! Drops copies of messages that this boot has handled.
//!
//! The protocol tolerates duplicates, but it answers many of them, so a carrier that replays
//! recordings could fill the node's own share of its links. A retransmission is sealed anew and is
//! never a copy.

use crate::fifo_map::FifoMap;

/// How many messages are remembered. A copy of an older one is handled again.
const CAPACITY: usize = 1024;

/// The end of an envelope's authentication tag, which a third party cannot predict.
type Fingerprint = [u8; 8];

#[derive(Debug, Default)]
pub(crate) struct DuplicateFilter {
    seen: FifoMap<Fingerprint, (), CAPACITY>,
}

impl DuplicateFilter {
    /// Remembers the authenticated `envelope`, and returns whether it is new.
    pub fn insert_envelope(&mut self, envelope: &[u8]) -> bool {
        let Some(&fingerprint) = envelope.last_chunk() else { return true };
        self.seen.insert(fingerprint, ())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_is_dropped_until_the_original_is_evicted() {
        let mut filter = DuplicateFilter::default();
        let mut insert_number =
            |number: usize| filter.insert_envelope(&(number as u64).to_be_bytes());
        assert!((0..CAPACITY).all(&mut insert_number));
        assert!(!insert_number(0));
        assert!(insert_number(CAPACITY) && insert_number(0));
    }
}
