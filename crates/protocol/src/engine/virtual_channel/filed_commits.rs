//! Finds the channels whose peer may have lost a funding lock for which a commit is filed (V14). Without
//! a resume only the close shows it that lock, and after that of L4 its next sync may be too late.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meshpay_base::Timestamp;

use crate::channel::Channel;
use crate::engine::channel_set::ChannelSet;
use crate::engine::{Effect, Services};
use crate::funding::{FundingCondition, FundingEntry, FundingLock};
use crate::ledger::{Action, FundingFilings};
use crate::limits::{CLAIM_PERIOD, OFF_LEDGER_MARGIN};
use crate::lock::ChannelId;
use crate::route::RoutedLock;

/// The conditions that one role asks for in one sync. Each has about 90 bytes.
pub(in crate::engine) const MAX_QUERY_COUNT: usize = 1024;

/// A pass that is interrupted for longer than this starts again at the oldest condition.
const PASS_TIMEOUT: Duration = Duration::from_secs(60 * 60);

/// The progress of a pass over more than [`MAX_QUERY_COUNT`] conditions, which takes several syncs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(in crate::engine) struct QueryCursor {
    /// The first condition of the next sync, during a pass.
    next: Option<(Timestamp, FundingCondition)>,
    /// The ledger's time at the last step of a pass. The next pass starts after it.
    time: Timestamp,
}

impl QueryCursor {
    /// The `conditions` from the cursor on, by expiry.
    fn iter_remaining(
        &self,
        conditions: &[FundingCondition],
    ) -> impl Iterator<Item = (Timestamp, FundingCondition)> + use<> {
        let keys = conditions.iter().map(|condition| (condition.expiry, *condition));
        BTreeSet::from_iter(keys.filter(|key| self.next <= Some(*key))).into_iter()
    }

    /// The queries of the next sync: for all `conditions` if they fit, and else for one page of them.
    pub fn list_queries(&self, mut conditions: Vec<FundingCondition>) -> Vec<Action> {
        if conditions.len() > MAX_QUERY_COUNT {
            let page = self.iter_remaining(&conditions).take(MAX_QUERY_COUNT);
            conditions = page.map(|(_, condition)| condition).collect();
        }
        conditions.into_iter().map(|condition| Action::QueryFilings { condition }).collect()
    }

    /// Moves past the `conditions` that `filings` answer at `time`. Returns whether another sync is needed,
    /// because the next one has been expired for `min_age`.
    pub fn advance(
        &mut self,
        conditions: &[FundingCondition],
        filings: &[FundingFilings],
        (time, min_age): (Timestamp, Duration),
    ) -> bool {
        let is_running = self.next.is_some();
        if conditions.len() <= MAX_QUERY_COUNT || is_running && self.time + PASS_TIMEOUT < time {
            self.next = None;
            return is_running;
        }
        let answered = BTreeSet::from_iter(filings.iter().map(|it| it.condition));
        let next = self.iter_remaining(conditions).find(|(_, it)| !answered.contains(it));
        // The cursor only rises during a pass, so each pass ends.
        self.next = next.filter(|key| {
            key.0 + min_age <= time && self.next < Some(*key) && (is_running || self.time < time)
        });
        if is_running || self.next.is_some() {
            self.time = time;
        }
        self.next.is_some()
    }
}

impl ChannelSet {
    /// The open outgoing funding locks that have expired by `time`, and whose channel a filed commit closes
    /// earlier than L4 would. Each comes with that channel, and the time of that close.
    fn iter_watched_locks(
        &self,
        time: Timestamp,
    ) -> impl Iterator<Item = (ChannelId, &FundingEntry, Timestamp)> {
        self.iter().filter(|channel| !channel.is_frozen()).flat_map(move |channel| {
            let exchange_time = self.exchange_times.get(&channel.id).copied().unwrap_or_default();
            let entries = channel.get_funding_set(channel.copy.side).iter().map(|(_, entry)| entry);
            let expired =
                entries.filter(move |it| !it.is_ended && it.lock.condition.expiry <= time);
            expired.filter_map(move |entry| {
                let expiry = entry.lock.condition.expiry;
                // A peer that may not know the lock needs a sync after the close. One that knows it leaves
                // its claim at the ledger, so a relay's close by L4 is in time. A funder's would be later.
                let margin_count = match exchange_time < expiry {
                    true => 2,
                    false => entry.lock.is_own(&channel.identity).then_some(1)?,
                };
                let close_time = expiry + (CLAIM_PERIOD - margin_count * OFF_LEDGER_MARGIN);
                may_be_last_hop(channel, &entry.lock).then_some((channel.id, entry, close_time))
            })
        })
    }

    /// The conditions of those locks, the oldest first.
    fn list_watched_conditions(&self, time: Timestamp) -> Vec<FundingCondition> {
        let locks = self.iter_watched_locks(time);
        let mut conditions = Vec::from_iter(locks.map(|(_, entry, _)| entry.lock.condition));
        conditions.sort_by_key(|condition| condition.expiry);
        conditions
    }

    /// The queries for the commits of those locks.
    pub fn list_commit_queries(&self, time: Timestamp) -> Vec<Action> {
        self.commit_queries.list_queries(self.list_watched_conditions(time))
    }

    /// Requests another sync if `filings` lack one of those locks for which a commit would be due at `time`.
    pub(in crate::engine) fn advance_commit_queries(
        &mut self,
        services: &mut Services,
        time: Timestamp,
        filings: &[FundingFilings],
    ) {
        let (conditions, min_age) =
            (self.list_watched_conditions(time), CLAIM_PERIOD - 2 * OFF_LEDGER_MARGIN);
        if self.commit_queries.advance(&conditions, filings, (time, min_age)) {
            services.outbox.push(Effect::LedgerSyncNeeded);
        }
    }

    /// The channels that must close at `time` for a commit in `filings`.
    pub(in crate::engine) fn find_channels_with_due_commit(
        &self,
        time: Timestamp,
        filings: &[FundingFilings],
    ) -> BTreeSet<ChannelId> {
        let totals =
            filings.iter().filter_map(|it| Some((it.condition, it.commit.as_ref()?.offer.total)));
        let totals = BTreeMap::from_iter(totals);
        let due = self.iter_watched_locks(time).filter(|(_, entry, close_time)| {
            let total = totals.get(&entry.lock.condition);
            *close_time <= time && total.is_some_and(|total| *total > entry.get_total())
        });
        due.map(|(id, ..)| id).collect()
    }
}

/// Whether the peer of `channel` may be the beneficiary of the outgoing `lock`. Only its funder knows.
fn may_be_last_hop(channel: &Channel, lock: &FundingLock) -> bool {
    !lock.is_own(&channel.identity)
        || (lock.open_own_route(&channel.identity, channel.peer_address))
            .is_some_and(|(_, nodes)| nodes.len() == 1)
}
