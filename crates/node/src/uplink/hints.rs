//! Decides which peers are told that the ledger has a proposal or a close for them. A phone without a connection
//! would otherwise not ask for weeks.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meshpay_base::Instant;
use meshpay_protocol::{ChannelPhase, Engine, NodeKey};

/// The interval between the repeats of the hints doubles from the first to the longest.
const MIN_INTERVAL: Duration = Duration::from_secs(5);
const MAX_INTERVAL: Duration = Duration::from_secs(1800);
/// The hints after one view.
const MAX_HINT_COUNT: usize = 64;

/// What waits for a peer's sync.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Subject {
    Proposal,
    Close { phase: ChannelPhase, is_frozen: bool, lock_count: usize },
}

#[derive(Debug, Default)]
pub(super) struct SyncHints {
    /// As of the last view.
    subjects: BTreeMap<NodeKey, Subject>,
    repeat_count: u32,
    next_repeat_at: Instant,
}

impl SyncHints {
    /// Returns the peers whose subject the view that `engine` has just applied has changed or ended, or that are due a repeat.
    pub fn list_receivers(&mut self, now: Instant, engine: &Engine) -> Vec<NodeKey> {
        let closes = engine.iter_channels().filter_map(|channel| {
            let lock_count = channel.locks.len() + channel.funding.lock_count;
            let is_finished =
                matches!(channel.phase, ChannelPhase::Closed { .. }) && lock_count == 0;
            let subject =
                Subject::Close { phase: channel.phase, is_frozen: channel.is_frozen, lock_count };
            (!channel.is_usable() && !is_finished).then_some((channel.peer, subject))
        });
        let proposals = engine.iter_proposals().filter(|it| it.is_outgoing && it.refusal.is_none());
        let subjects = closes.chain(proposals.map(|it| (it.peer.key, Subject::Proposal))).collect();
        let old = std::mem::replace(&mut self.subjects, subjects);
        let peers = BTreeSet::from_iter(old.keys().chain(self.subjects.keys()).copied());
        let (mut receivers, unchanged): (Vec<_>, Vec<_>) =
            peers.into_iter().partition(|peer| old.get(peer) != self.subjects.get(peer));
        if !receivers.is_empty() {
            self.repeat_count = 0;
            self.next_repeat_at = self.next_repeat_at.min(now + MIN_INTERVAL);
        }
        if self.next_repeat_at <= now {
            let interval = MIN_INTERVAL.saturating_mul(1 << self.repeat_count.min(10));
            self.repeat_count += 1;
            self.next_repeat_at = now + interval.min(MAX_INTERVAL);
            receivers.extend(unchanged);
        }
        receivers.truncate(MAX_HINT_COUNT);
        receivers
    }
}
