//! Why the ledger has rejected the requests whose clients were told `queued`.

use std::time::Duration;

use meshpay_base::Timestamp;
use meshpay_protocol::state::Opening;
use minicbor::{Decode, Encode};

use super::LedgerRequest;
use crate::api::ApiError;

/// How long a rejection is reported, by the ledger's time.
const LIFETIME: Duration = Duration::from_secs(14 * 24 * 3600);
const MAX_COUNT: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub(super) struct QueuedRejection {
    #[n(0)]
    opening: Opening,
    #[n(1)]
    cause: String,
    /// The ledger's time in the view that has shown it.
    #[n(2)]
    time: Timestamp,
    /// Whether the request was a [`LedgerRequest::Cancel`].
    #[n(3)]
    #[cbor(default)]
    is_cancel: bool,
}

/// The last rejection for each peer, the oldest first.
#[derive(Debug, Default)]
pub(super) struct QueuedRejections {
    entries: Vec<QueuedRejection>,
}

impl QueuedRejections {
    pub fn new(entries: Vec<QueuedRejection>) -> Self {
        Self { entries }
    }

    pub fn get_entries(&self) -> &[QueuedRejection] {
        &self.entries
    }

    /// Records that the view at `time` has rejected the queued `request` with `error`.
    pub fn insert_rejection(&mut self, request: &LedgerRequest, error: &ApiError, time: Timestamp) {
        let Some(opening) = request.get_opening() else { return };
        self.entries.retain(|it| !has_same_parties(&it.opening, opening));
        if self.entries.len() == MAX_COUNT {
            self.entries.remove(0);
        }
        let (opening, cause) = (opening.clone(), error.to_string());
        let is_cancel = matches!(request, LedgerRequest::Cancel(_));
        self.entries.push(QueuedRejection { opening, cause, time, is_cancel });
    }

    /// Removes the rejection about the peer of `request`, which has succeeded. A `Cancel` leaves that of another
    /// proposal, since the user still expects its channel.
    pub fn handle_success(&mut self, request: &LedgerRequest) {
        let Some(opening) = request.get_opening() else { return };
        let is_cancel = matches!(request, LedgerRequest::Cancel(_));
        self.entries.retain(|it| {
            !has_same_parties(&it.opening, opening)
                || is_cancel && !it.is_cancel && it.opening != *opening
        });
    }

    pub fn remove_expired(&mut self, time: Timestamp) {
        self.entries.retain(|it| time < it.time + LIFETIME);
    }

    /// Returns one text for all rejections, if there is any.
    pub fn format_rejections(&self) -> Option<String> {
        let texts = (self.entries.iter())
            .map(|it| format!("channel {}: {}", it.opening.to_channel_id(), it.cause));
        texts.reduce(|first, second| format!("{first}. Another has failed on {second}"))
    }
}

pub(super) fn has_same_parties(first: &Opening, second: &Opening) -> bool {
    first.parties.map(|party| party.key) == second.parties.map(|party| party.key)
}
