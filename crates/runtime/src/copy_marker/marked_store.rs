//! The store of a running node, with the copy marker that each commit changes (S9h).
//!
//! A commit records the marker's next number, and then renames the marker, which takes no sync. A power loss
//! can undo the rename, and a marker may have a lower number than its store (`journal/decisions/renamed-copy-marker.md`).

use std::io;
use std::sync::Mutex;

use meshpay_platform::copy_marker::CopyMarkerFile;
use meshpay_protocol::{CopyMarkerId, WriteBatch};

use super::save_channel_list;
use crate::runtime::Fault;
use crate::{Home, HomeError, RedbStore};

const NOT_POISONED: &str = "a panic ends the node";

enum MarkerState {
    /// This boot has not replaced the marker yet.
    Inherited,
    /// Each commit renames the marker.
    Renamable(CopyMarkerFile),
    /// The file system has no birth times, so a rename would change the marker's digest.
    ReplaceOnly,
}

/// One thread may commit while another calls [`sync_marker`](Self::sync_marker).
pub(crate) struct MarkedStore {
    home: Home,
    pub records: RedbStore,
    /// Locked during each commit.
    state: Mutex<MarkerState>,
    /// Locked during each replacement of the marker.
    replacement_lock: Mutex<()>,
}

impl MarkedStore {
    pub fn new(home: Home, records: RedbStore) -> Self {
        let state = Mutex::new(MarkerState::Inherited);
        Self { home, records, state, replacement_lock: Mutex::default() }
    }

    /// Makes `batch` durable. Unless it has `needs_new_copy_marker`, the caller must call
    /// [`sync_marker`](Self::sync_marker) soon.
    pub fn commit_batch(&self, mut batch: WriteBatch) -> Result<(), Fault> {
        if let Some(channel_list) = &batch.channel_list {
            save_channel_list(&self.home, channel_list)?;
        }
        let mut state = self.state.lock().expect(NOT_POISONED);
        match &mut *state {
            _ if batch.needs_new_copy_marker => {}
            _ if batch.records.is_empty() => return Ok(()),
            MarkerState::Inherited => {}
            MarkerState::ReplaceOnly => return self.commit_records(&batch),
            MarkerState::Renamable(marker) => {
                let id = CopyMarkerId { number: marker.get_id().number + 1, ..marker.get_id() };
                batch.put_copy_marker(id);
                self.commit_records(&batch)?;
                if marker.try_rename(id.number).map_err(|cause| self.wrap_error(cause))? {
                    return Ok(());
                }
                batch = WriteBatch::default();
            }
        }
        let marker = self.replace_marker(batch)?;
        *state = if marker.is_renamable() {
            MarkerState::Renamable(marker)
        } else {
            MarkerState::ReplaceOnly
        };
        Ok(())
    }

    /// Makes every copy that lacks a finished commit mismatch, also after a power loss.
    pub fn sync_marker(&self) -> Result<(), Fault> {
        if matches!(*self.state.lock().expect(NOT_POISONED), MarkerState::ReplaceOnly) {
            return self.replace_marker(WriteBatch::default()).map(drop);
        }
        self.home.get_store_markers().sync_names().map_err(|cause| self.wrap_error(cause))
    }

    /// Commits the records of `batch` with the id of a new marker.
    fn replace_marker(&self, mut batch: WriteBatch) -> Result<CopyMarkerFile, Fault> {
        let _guard = self.replacement_lock.lock().expect(NOT_POISONED);
        let record_id = |id| {
            batch.put_copy_marker(id);
            self.commit_records(&batch)
        };
        self.home.get_store_markers().replace_marker(record_id, |cause| self.wrap_error(cause))
    }

    fn commit_records(&self, batch: &WriteBatch) -> Result<(), Fault> {
        self.records.commit(batch).map_err(|error| Fault::from_database_error(&self.home, error))
    }

    fn wrap_error(&self, cause: io::Error) -> Fault {
        HomeError::wrap_io(self.home.get_directory())(cause).into()
    }

    /// Treats the file system as one without birth times, until the next batch that needs a new marker.
    #[cfg(test)]
    pub fn disable_renames(&self) {
        *self.state.lock().expect(NOT_POISONED) = MarkerState::ReplaceOnly;
    }
}
