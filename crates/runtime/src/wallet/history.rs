//! The history.

use meshpay_node::api::{Request, Response};

use super::{Answer, Wallet, call_node, check_page_limit};
use crate::model::{HistoryEntry, HistoryPage, HistoryQuery};

impl Wallet {
    /// Returns one page of the history, newest first.
    pub async fn list_history(&self, query: HistoryQuery) -> Answer<HistoryPage> {
        let limit = check_page_limit(query.limit)?;
        let times = query.since.unwrap_or(0)..query.until.unwrap_or(u64::MAX);
        let is_filtered = query.since.or(query.until).is_some();
        let page_size = if is_filtered { HistoryQuery::MAX_LIMIT } else { limit };
        let (mut entries, mut before) = (Vec::new(), query.before);
        // A clock can be set back, so an entry that is too old does not end the search.
        while entries.len() < limit && before != Some(0) {
            let request = Request::ListHistory { before, limit: page_size };
            let page = call_node!(self, request, Response::History);
            before = Some(page.last().map_or(0, |entry| entry.sequence));
            entries.extend(page.into_iter().filter(|entry| times.contains(&entry.time.0)));
        }
        entries.truncate(limit);
        let next_before = entries.get(limit - 1).map(|it| it.sequence).filter(|&it| it > 0);
        Ok(HistoryPage {
            entries: entries.into_iter().map(HistoryEntry::from).collect(),
            next_before,
        })
    }
}
