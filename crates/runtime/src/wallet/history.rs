//! The history.

use std::time::Duration;

use meshpay_node::api::{Request, Response};

use super::{Answer, Wallet, call_node, check_page_limit};
use crate::model::{HistoryPage, HistoryQuery, TakingsInterval};

impl Wallet {
    /// Returns how many entries are proven to be at least `min_age_s` old.
    pub(super) async fn count_old_entries(&self, min_age_s: u64) -> Answer<u64> {
        let request = Request::CountOldEntries { min_age: Duration::from_secs(min_age_s) };
        Ok(call_node!(self, request, Response::EntryCount))
    }

    /// Returns one page of the history, newest first.
    pub async fn list_history(&self, query: HistoryQuery) -> Answer<HistoryPage> {
        let limit = check_page_limit(query.limit)?;
        let times = query.since.unwrap_or(0)..query.until.unwrap_or(u64::MAX);
        let index = self.update_history_index().await?;
        let first_start = times.start - times.start % TakingsInterval::DURATION_S;
        let mut sequences = (index.iter_intervals(first_start..times.end))
            .map(|interval| interval.sequences.clone())
            .reduce(|all, next| all.start.min(next.start)..all.end.max(next.end))
            .unwrap_or_default();
        if let Some(max_age_s) = query.max_age_s {
            sequences.start = sequences.start.max(self.count_old_entries(max_age_s).await?);
        }
        let mut before = sequences.end.min(query.before.unwrap_or(u64::MAX));
        let (mut entries, mut page_size) = (Vec::new(), limit);
        let mut matches = query.id.map(|id| index.find_sequences(id, before).into_iter());
        // A clock can be set back, so an entry that is too old does not end the search.
        while entries.len() < limit && before > sequences.start {
            if let Some(matches) = &mut matches {
                let Some(sequence) = matches.next() else { break };
                (before, page_size) = (sequence + 1, 1);
            }
            let request = Request::ListHistory { before: Some(before), limit: page_size };
            let page = call_node!(self, request, Response::History);
            before = page.last().map_or(0, |entry| entry.sequence);
            entries.extend(page.into_iter().filter(|entry| {
                entry.sequence >= sequences.start && times.contains(&entry.time.0)
            }));
            page_size = HistoryQuery::MAX_LIMIT;
        }
        entries.truncate(limit);
        let next_before = entries.get(limit - 1).map(|it| it.sequence).filter(|&it| it > 0);
        let entries = entries.into_iter().map(|entry| index.describe_entry(entry)).collect();
        Ok(HistoryPage { entries, next_before })
    }
}
