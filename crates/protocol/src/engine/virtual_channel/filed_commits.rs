//! Shows a funding lock with a filed commit to a peer that may have lost it: by a filed state, or else by
//! a close (V14). After the close of L4, the peer's next sync may be too late.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meshpay_base::Timestamp;

use crate::amount::Amount;
use crate::channel::Channel;
use crate::engine::channel_set::ChannelSet;
use crate::engine::{Defect, Effect, Services};
use crate::funding::{FundingCondition, FundingLock};
use crate::ledger::{AccountView, Action, FiledLock, FundingFilings};
use crate::limits::{CLAIM_PERIOD, MAX_EXPIRY_DISTANCE, OFF_LEDGER_MARGIN};
use crate::lock::ChannelId;
use crate::route::RoutedLock;

/// The conditions that one role asks for in one sync. Each has about 90 bytes.
pub(in crate::engine) const MAX_QUERY_COUNT: usize = 1024;

/// From the expiry of a lock until its offerer shows it. That sync and the beneficiary's take a margin each.
const LOCK_FILING_DELAY: Duration =
    Duration::from_secs(CLAIM_PERIOD.as_secs() - 2 * OFF_LEDGER_MARGIN.as_secs());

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

/// An open outgoing funding lock that has expired or has a lead, and whose receiver may be its beneficiary.
struct WatchedLock<'a> {
    channel: &'a Channel,
    lock: &'a FundingLock,
    total: Amount,
    /// Its index, if the newest state that the peer has signed holds it.
    signed_index: Option<u64>,
}

impl WatchedLock<'_> {
    /// Returns by how much a commit with several draws brings this lock's days forward, since another draw
    /// may expire that much earlier. That draw's filed state shows this lock only if it is signed (V16c),
    /// and in a voucher of an earlier release it may have another last hop (V16f).
    fn get_lead(&self) -> Duration {
        let has_lead = self.signed_index.is_none() || self.lock.condition.id.is_legacy();
        if has_lead { MAX_EXPIRY_DISTANCE } else { Duration::ZERO }
    }
}

impl ChannelSet {
    /// The watched locks at `time`. The peer may have taken vouchers on one whose countersignature is lost.
    fn iter_watched_locks(&self, time: Timestamp) -> impl Iterator<Item = WatchedLock<'_>> {
        let locks = self.iter().filter(|channel| !channel.is_frozen()).flat_map(move |channel| {
            let signed = &channel.copy.record.evidence.state.sides[channel.copy.side].funding;
            let entries = channel.get_funding_set(channel.copy.side).iter_due(move |it| it <= time);
            let committed = entries.filter(|(_, it)| !it.is_ended).map(move |(index, entry)| {
                let signed_index = signed.get_open(index).map(|_| index);
                WatchedLock { channel, lock: &entry.lock, total: entry.get_total(), signed_index }
            });
            committed.chain(channel.iter_signed_funding_locks().map(move |(_, lock)| WatchedLock {
                channel,
                lock,
                total: Amount::ZERO,
                signed_index: None,
            }))
        });
        locks.filter(move |it| {
            it.lock.condition.expiry <= time + it.get_lead() && may_be_last_hop(it.channel, it.lock)
        })
    }

    /// The conditions of those locks, the oldest first.
    fn list_watched_conditions(&self, time: Timestamp) -> Vec<FundingCondition> {
        let mut conditions =
            Vec::from_iter(self.iter_watched_locks(time).map(|it| it.lock.condition));
        conditions.sort_by_key(|condition| condition.expiry);
        conditions
    }

    /// The queries for the commits of those locks.
    pub fn list_commit_queries(&self, time: Timestamp) -> Vec<Action> {
        self.commit_queries.list_queries(self.list_watched_conditions(time))
    }

    /// Acts on the commits in `view` at `time`, and requests another sync if a lock is missing there.
    /// Returns the channels that must close.
    pub(in crate::engine) fn handle_filed_commits(
        &mut self,
        services: &mut Services,
        time: Timestamp,
        view: &AccountView,
    ) -> BTreeSet<ChannelId> {
        let (filings, conditions) = (&view.funding_filings, self.list_watched_conditions(time));
        let min_age = LOCK_FILING_DELAY - MAX_EXPIRY_DISTANCE;
        if self.commit_queries.advance(&conditions, filings, (time, min_age)) {
            services.outbox.push(Effect::LedgerSyncNeeded);
        }
        let offers =
            filings.iter().filter_map(|it| Some((it.condition, it.find_undecided_offer()?)));
        let offers = BTreeMap::from_iter(offers);
        let mut indices = std::mem::take(&mut self.committed_lock_indices);
        indices.retain(|id, index| {
            self.get(*id).is_some_and(|it| it.own_state().funding.get_open(*index).is_some())
        });
        let mut due_ids = BTreeSet::new();
        for watched in self.iter_watched_locks(time) {
            let WatchedLock { channel, lock, total, signed_index } = watched;
            let condition = lock.condition;
            let Some(offer) = offers.get(&condition).filter(|it| it.total > total) else {
                continue;
            };
            let has_lead =
                !offer.other_draws.is_empty() && !services.config.has_defect(Defect::NoDrawLead);
            let time = if has_lead { time + watched.get_lead() } else { time };
            if time < condition.expiry + LOCK_FILING_DELAY {
                continue;
            }
            // A held claim needs the payout by the claim expiry. L4 would close a funder's channel later.
            match signed_index {
                Some(index) if time + OFF_LEDGER_MARGIN < condition.get_claim_expiry() => {
                    let highest = indices.entry(channel.id).or_default();
                    *highest = index.max(*highest);
                }
                _ => _ = due_ids.insert(channel.id),
            }
        }
        self.committed_lock_indices = indices;
        // An offerer that has lost its store knows such a lock only from the state that it had filed.
        let lost = view.filed_locks.iter().filter(|FiledLock { location, is_outgoing, entry }| {
            *is_outgoing
                && entry.lock.condition.get_claim_expiry() <= time + OFF_LEDGER_MARGIN
                && (self.get(location.channel))
                    .is_some_and(|it| it.own_state().next_lock_index <= location.index)
        });
        due_ids.extend(lost.map(|it| it.location.channel));
        due_ids
    }
}

/// Whether the peer of `channel` may be the beneficiary of the outgoing `lock`. Only its funder knows.
fn may_be_last_hop(channel: &Channel, lock: &FundingLock) -> bool {
    !lock.is_own(&channel.identity)
        || (lock.open_own_route(&channel.identity, channel.peer_address))
            .is_some_and(|(_, nodes)| nodes.len() == 1)
}
