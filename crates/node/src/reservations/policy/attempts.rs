//! What the wallet remembers of its failed reservations, so that it retries them ever more rarely.

use std::collections::BTreeMap;
use std::time::Duration;

use meshpay_base::Timestamp;
use meshpay_protocol::FundingPriority;
use minicbor::{Decode, Encode};

use super::forecast::CandidateKey;

const MAX_ENTRY_COUNT: usize = 96;
/// The time from one attempt to the next, unless it opens. It doubles with each.
const FIRST_RETRY_DELAY: Duration = Duration::from_secs(3600);
/// The same over the internet, where an attempt is cheap and the routing tables are still filling.
const FIRST_ONLINE_RETRY_DELAY: Duration = Duration::from_secs(10);
const MAX_DOUBLING_COUNT: u8 = 5;
/// How long a path that has refused a priority is expected to refuse it again: in a connected town, where
/// other wallets soon close their reservations, and elsewhere.
const CONNECTED_PRIORITY_LIFETIME: Duration = Duration::from_secs(1800);
const PRIORITY_LIFETIME: Duration = Duration::from_secs(86_400);

#[derive(Clone, Copy, Debug, Default, PartialEq, Encode, Decode)]
struct Entry {
    /// The attempts since a reservation last opened.
    #[n(0)]
    attempt_count: u8,
    #[n(1)]
    retry_at: Timestamp,
    #[n(2)]
    min_priority: FundingPriority,
    #[n(3)]
    refused_at: Timestamp,
}

#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub(crate) struct Attempts(#[n(0)] BTreeMap<CandidateKey, Entry>);

impl Attempts {
    pub fn is_due(&self, time: Timestamp, key: CandidateKey) -> bool {
        // A clock that was set back must not block a candidate for longer than any delay.
        let latest = time + FIRST_RETRY_DELAY * (1 << MAX_DOUBLING_COUNT);
        self.0.get(&key).is_none_or(|entry| entry.retry_at <= time || entry.retry_at > latest)
    }

    /// Returns the time from `time` until the next retry becomes due.
    pub fn find_next_retry(&self, time: Timestamp) -> Option<Duration> {
        let times = self.0.values().map(|entry| entry.retry_at).filter(|retry_at| *retry_at > time);
        times.min().map(|retry_at| Duration::from_secs(retry_at.0 - time.0))
    }

    pub fn get_min_priority(
        &self,
        time: Timestamp,
        key: CandidateKey,
        is_connected: bool,
    ) -> FundingPriority {
        let lifetime = if is_connected { CONNECTED_PRIORITY_LIFETIME } else { PRIORITY_LIFETIME };
        let shared_key = if key.is_hub { CandidateKey::ANY_HUB } else { CandidateKey::ANY_PAYEE };
        let entries = [key, shared_key].into_iter().filter_map(|key| self.0.get(&key));
        let current = entries.filter(|entry| time < entry.refused_at + lifetime);
        current.map(|entry| entry.min_priority).max().unwrap_or_default()
    }

    /// Notes that a reservation at `key` starts to open.
    pub fn delay_retry(&mut self, time: Timestamp, key: CandidateKey, is_online: bool) {
        let entry = self.update_entry(key);
        let delay = if is_online { FIRST_ONLINE_RETRY_DELAY } else { FIRST_RETRY_DELAY };
        entry.retry_at = time + delay * (1 << entry.attempt_count.min(MAX_DOUBLING_COUNT));
        entry.attempt_count = entry.attempt_count.saturating_add(1);
    }

    /// Makes the next attempt at `key` wait at least as long as one over the radio.
    pub fn extend_delay(&mut self, time: Timestamp, key: CandidateKey) {
        let entry = self.update_entry(key);
        entry.retry_at = entry.retry_at.max(time + FIRST_RETRY_DELAY);
    }

    /// Lets another attempt at `key` replace the latest one at once. The earlier ones still count.
    pub fn cancel_attempt(&mut self, key: CandidateKey) {
        if let Some(entry) = self.0.get_mut(&key) {
            entry.attempt_count = entry.attempt_count.saturating_sub(1);
            entry.retry_at = Timestamp(0);
        }
    }

    /// Allows the next attempt at `key` at once, and forgets the earlier ones.
    pub fn reset_delay(&mut self, key: CandidateKey) {
        if let Some(entry) = self.0.get_mut(&key) {
            entry.attempt_count = 0;
            entry.retry_at = Timestamp(0);
        }
    }

    pub fn reset_delays(&mut self) {
        Vec::from_iter(self.0.keys().copied()).into_iter().for_each(|key| self.reset_delay(key));
    }

    /// Notes that the path to `key` has room only from `priority` on.
    pub fn raise_priority(
        &mut self,
        time: Timestamp,
        key: CandidateKey,
        priority: FundingPriority,
    ) {
        let entry = self.update_entry(key);
        let is_current = time < entry.refused_at + CONNECTED_PRIORITY_LIFETIME;
        entry.min_priority = if is_current { priority.max(entry.min_priority) } else { priority };
        entry.refused_at = time;
    }

    /// Returns the entry of `key`, for which the one that matters for the shortest time may have to go.
    fn update_entry(&mut self, key: CandidateKey) -> &mut Entry {
        let get_end = |entry: &Entry| entry.retry_at.max(entry.refused_at + PRIORITY_LIFETIME);
        if self.0.len() >= MAX_ENTRY_COUNT
            && !self.0.contains_key(&key)
            && let Some((&evicted, _)) = self.0.iter().min_by_key(|(_, entry)| get_end(entry))
        {
            self.0.remove(&evicted);
        }
        self.0.entry(key).or_default()
    }
}
