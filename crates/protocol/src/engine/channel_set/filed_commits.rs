//! Finds the channels whose peer may have lost a funding lock for which a commit is filed (V14). Without
//! a resume only the close shows it that lock, and after that of L4 its next visit may be too late.

use std::collections::{BTreeMap, BTreeSet};

use meshpay_base::Timestamp;

use super::ChannelSet;
use crate::channel::Channel;
use crate::funding::{FundingEntry, FundingLock};
use crate::ledger::{Action, FundingFilings};
use crate::limits::OFF_LEDGER_MARGIN;
use crate::lock::ChannelId;
use crate::route::RoutedLock;

/// The conditions that one role asks for in one visit. Each has about 90 bytes.
pub(in crate::engine) const MAX_QUERY_COUNT: usize = 1024;

impl ChannelSet {
    /// The open outgoing funding locks that have expired by `time`, with no exchange on their channel since.
    fn iter_idle_expired_locks(
        &self,
        time: Timestamp,
    ) -> impl Iterator<Item = (ChannelId, &FundingEntry)> {
        self.iter().filter(|channel| !channel.is_frozen()).flat_map(move |channel| {
            let exchange_time = self.exchange_times.get(&channel.id).copied().unwrap_or_default();
            let entries = channel.get_funding_set(channel.replica.side).iter();
            entries.map(|(_, entry)| (channel.id, entry)).filter(move |(_, entry)| {
                let expiry = entry.lock.condition.expiry;
                !entry.is_ended
                    && exchange_time < expiry
                    && expiry <= time
                    && may_be_last_hop(channel, &entry.lock)
            })
        })
    }

    /// The queries for the commits of those locks, the oldest first.
    pub fn list_commit_queries(&self, time: Timestamp) -> Vec<Action> {
        let locks = self.iter_idle_expired_locks(time);
        let mut conditions = Vec::from_iter(locks.map(|(_, entry)| entry.lock.condition));
        conditions.sort_by_key(|condition| condition.expiry);
        let selected = conditions.into_iter().take(MAX_QUERY_COUNT);
        selected.map(|condition| Action::QueryFilings { condition }).collect()
    }

    /// The channels that must close at `time` for a commit in `filings`. Two margins before the claim
    /// expiry leave room for a visit of this node and then one of its peer.
    pub(super) fn find_channels_with_due_commit(
        &self,
        time: Timestamp,
        filings: &[FundingFilings],
    ) -> BTreeSet<ChannelId> {
        let totals =
            filings.iter().filter_map(|it| Some((it.condition, it.commit.as_ref()?.offer.total)));
        let totals = BTreeMap::from_iter(totals);
        let due = self.iter_idle_expired_locks(time).filter(|(_, entry)| {
            let condition = &entry.lock.condition;
            condition.get_claim_expiry() <= time + 2 * OFF_LEDGER_MARGIN
                && totals.get(condition).is_some_and(|total| *total > entry.get_total())
        });
        due.map(|(id, _)| id).collect()
    }
}

/// Whether the peer of `channel` may be the beneficiary of the outgoing `lock`. Only its funder knows.
fn may_be_last_hop(channel: &Channel, lock: &FundingLock) -> bool {
    !lock.is_own(&channel.identity)
        || (lock.open_own_route(&channel.identity, channel.peer_address))
            .is_some_and(|(_, nodes)| nodes.len() == 1)
}
