//! The replicated log. Every change but a purge is on disk before its call returns. Rule R1.

use std::fmt::Debug;
use std::io;
use std::ops::{Bound, RangeBounds};
use std::sync::atomic::Ordering;

use meshpay_protocol::codec::encode;
use openraft::storage::{IOFlushed, LogState, RaftLogStorage};
use openraft::{EntryPayload, RaftLogReader};
use redb::{Durability, ReadableTable};

use super::Storage;
use super::database::LOG;
use crate::ServerError;
use crate::raft_types::{Entry, LogId, Membership, Types, Vote, decode_trusted};

/// A request to append ends with the entry that reaches this size.
const APPEND_BYTES: usize = 2 << 20;

impl Storage {
    pub fn count_appended_bytes(&self) -> u64 {
        self.0.appended_bytes.load(Ordering::Relaxed)
    }

    fn read_entries(
        &self,
        range: (Bound<u64>, Bound<u64>),
        max_bytes: usize,
    ) -> Result<Vec<Entry>, ServerError> {
        self.read(|transaction| {
            let (mut entries, mut byte_count) = (Vec::new(), 0);
            for row in ReadableTable::range(&transaction.open_table(LOG)?, range)? {
                let (_, value) = row?;
                entries.push(decode_trusted(value.value())?);
                byte_count += value.value().len();
                if byte_count >= max_bytes {
                    break;
                }
            }
            Ok(entries)
        })
    }

    fn append_entries(&self, entries: &[Entry]) -> Result<(), ServerError> {
        self.write(Durability::Immediate, |transaction, metadata| {
            let mut table = transaction.open_table(LOG)?;
            for entry in entries {
                let bytes = encode(entry);
                table.insert(entry.log_id.index, &bytes[..])?;
                self.0.appended_bytes.fetch_add(bytes.len() as u64, Ordering::Relaxed);
                metadata.last_log_id = Some(entry.log_id);
                match &entry.payload {
                    EntryPayload::Membership(membership) => {
                        let membership = Membership::new(Some(entry.log_id), membership.clone());
                        metadata.pending_memberships.push(membership);
                    }
                    // The first record is the header, which every batch has for its time.
                    EntryPayload::Normal(batch) if batch.records.len() > 1 => {
                        metadata.copy_marker_number += 1;
                    }
                    _ => {}
                }
            }
            Ok(())
        })?;
        self.rename_copy_marker()
    }

    fn truncate_log(&self, last_log_id: Option<LogId>) -> Result<(), ServerError> {
        self.write(Durability::Immediate, |transaction, metadata| {
            let start_index = last_log_id.map_or(0, |log_id| log_id.index + 1);
            transaction.open_table(LOG)?.retain_in(start_index.., |_, _| false)?;
            let is_kept = |log_id: &Option<LogId>| log_id.is_none_or(|it| it.index < start_index);
            metadata.pending_memberships.retain(|membership| is_kept(membership.log_id()));
            if !is_kept(&metadata.last_log_id) {
                metadata.last_log_id = last_log_id.max(metadata.purged_log_id);
            }
            Ok(())
        })
    }

    fn purge_log(&self, log_id: LogId) -> Result<(), ServerError> {
        self.save_checkpoint()?;
        self.write(Durability::None, |transaction, metadata| {
            transaction.open_table(LOG)?.retain_in(..=log_id.index, |_, _| false)?;
            metadata.purged_log_id = Some(log_id);
            metadata.last_log_id = metadata.last_log_id.max(Some(log_id));
            Ok(())
        })
    }
}

impl RaftLogReader<Types> for Storage {
    async fn try_get_log_entries<R: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<Entry>> {
        let range = (range.start_bound().cloned(), range.end_bound().cloned());
        self.run_blocking(move |storage| storage.read_entries(range, usize::MAX)).await
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let range = (Bound::Included(start), Bound::Excluded(end));
        self.run_blocking(move |storage| storage.read_entries(range, APPEND_BYTES)).await
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.get_metadata().vote)
    }
}

impl RaftLogStorage<Types> for Storage {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let metadata = self.get_metadata();
        Ok(LogState {
            last_purged_log_id: metadata.purged_log_id,
            last_log_id: metadata.last_log_id,
        })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        let vote = *vote;
        self.update_metadata(move |metadata| metadata.vote = Some(vote)).await
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        let entries = Vec::from_iter(entries);
        self.run_blocking(move |storage| storage.append_entries(&entries)).await?;
        callback.io_completed(Ok(()));
        Ok(())
    }

    async fn truncate_after(&mut self, last_log_id: Option<LogId>) -> io::Result<()> {
        self.run_blocking(move |storage| storage.truncate_log(last_log_id)).await
    }

    async fn purge(&mut self, log_id: LogId) -> io::Result<()> {
        self.run_blocking(move |storage| storage.purge_log(log_id)).await
    }
}
