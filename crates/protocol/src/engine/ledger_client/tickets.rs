//! Decides which of several outstanding syncs may still be answered (U3).

use std::time::Duration;

use meshpay_base::Instant;

use super::SyncMode;
use crate::ledger::SyncNonce;

/// What the engine needs to know of a sync when its answer arrives. It is valid for one boot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct SyncTicket {
    pub(super) nonce: SyncNonce,
    /// The number of syncs that this boot has signed before.
    pub(super) index: u64,
    signed_at: Instant,
    pub mode: SyncMode,
    /// Whether the answer comes through a gateway.
    pub is_forwarded: bool,
}

impl SyncTicket {
    /// Returns the time from the signature of the request until `now`.
    pub fn get_age(&self, now: Instant) -> Duration {
        now - self.signed_at
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Tickets {
    issued_count: u64,
    /// The value of `issued_count` when the last answer arrived.
    first_valid_index: u64,
}

impl Tickets {
    pub fn issue_ticket(&mut self, now: Instant, nonce: SyncNonce, mode: SyncMode) -> SyncTicket {
        self.issued_count += 1;
        SyncTicket {
            nonce,
            index: self.issued_count - 1,
            signed_at: now,
            mode,
            is_forwarded: false,
        }
    }

    pub fn count_issued(&self) -> u64 {
        self.issued_count
    }

    /// Returns whether `ticket` was issued after the last answer arrived. Only then has the ledger built the answer to
    /// `ticket` after that one, whatever a gateway did with either request.
    pub fn is_valid(&self, ticket: &SyncTicket) -> bool {
        ticket.index >= self.first_valid_index
    }

    /// Invalidates every issued ticket, since an answer has arrived.
    pub fn invalidate_all(&mut self) {
        self.first_valid_index = self.issued_count;
    }
}
