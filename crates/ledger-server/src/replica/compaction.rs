//! Purges the log. A replica that lacks a purged entry gets a snapshot, and then needs the entries after it.

use std::io;
use std::time::Duration;

use tokio::time::sleep;

use super::{Replica, Session};

/// The entries between two purges of the log, and those that a purge leaves at least.
pub(super) const KEPT_ENTRY_COUNT: u64 = 1000;
/// A purge delays the appends, so a long log is purged in steps.
const MAX_PURGED_ENTRY_COUNT: u64 = 5 * KEPT_ENTRY_COUNT;
/// How much the leader's log may grow while a replica that is behind postpones the purge.
const MAX_POSTPONED_BYTES: u64 = 256 << 20;
const PURGE_INTERVAL: Duration = Duration::from_millis(100);

impl Replica {
    /// Keeps the entries that a running replica still needs. Returns only if Raft has stopped.
    pub(super) async fn compact_log(&self, session: &Session) -> io::Result<()> {
        // The count of appended bytes when the log last had no surplus entry.
        let mut start_bytes = self.storage.count_appended_bytes();
        loop {
            sleep(PURGE_INTERVAL).await;
            let metrics = session.get_raft_metrics();
            let purged_index = metrics.purged.map_or(0, |it| it.index);
            let mut end_index =
                metrics.snapshot.map_or(0, |it| it.index.saturating_sub(KEPT_ENTRY_COUNT));
            if end_index <= purged_index {
                start_bytes = self.storage.count_appended_bytes();
            } else if self.storage.count_appended_bytes() - start_bytes < MAX_POSTPONED_BYTES {
                let running =
                    metrics.replication.iter().flatten().filter(|(id, _)| self.is_running(**id));
                end_index = running
                    .map(|(_, matched)| matched.map_or(0, |it| it.index))
                    .fold(end_index, u64::min);
            }
            if end_index > purged_index {
                let index = end_index.min(purged_index + MAX_PURGED_ENTRY_COUNT);
                session.raft.trigger().purge_log(index).await.map_err(io::Error::other)?;
            }
        }
    }
}
