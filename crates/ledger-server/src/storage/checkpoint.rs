//! Applied records wait in memory, and enter the database in bulk. The log holds them meanwhile.
//!
//! Writing them with each batch would put their scattered pages into the next append's sync, first on
//! the leader and then on a follower.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use redb::Durability;

use super::database::RECORDS;
use super::metadata::AppliedState;
use super::{POISONED, Storage};
use crate::ServerError;

/// A checkpoint delays appends, so it must take much less than an election timeout.
const MAX_UNSAVED_RECORD_COUNT: usize = 2000;
const MAX_UNSAVED_DURATION: Duration = Duration::from_secs(1);

/// How the table of records differs from the applied state.
pub(super) struct Checkpoint {
    /// The position that the table reflects. The stored metadata has this one.
    pub applied: AppliedState,
    pub unsaved_records: BTreeMap<Vec<u8>, Vec<u8>>,
    time: Instant,
}

impl Checkpoint {
    pub fn new(applied: AppliedState) -> Self {
        Self { applied, unsaved_records: BTreeMap::new(), time: Instant::now() }
    }
}

impl Storage {
    /// Brings the table of records up to the applied state.
    pub(super) fn save_checkpoint(&self) -> Result<(), ServerError> {
        let mut checkpoint = self.0.checkpoint.lock().expect(POISONED);
        let applied = self.get_metadata().applied;
        if applied.log_id == checkpoint.applied.log_id {
            return Ok(());
        }
        self.write_at(&applied, Durability::Immediate, |transaction, _| {
            let mut table = transaction.open_table(RECORDS)?;
            for (key, value) in &checkpoint.unsaved_records {
                table.insert(&key[..], &value[..])?;
            }
            Ok(())
        })?;
        *checkpoint = Checkpoint::new(applied);
        Ok(())
    }

    pub(super) fn save_checkpoint_if_due(&self) -> Result<(), ServerError> {
        let checkpoint = self.0.checkpoint.lock().expect(POISONED);
        let is_due = checkpoint.unsaved_records.len() >= MAX_UNSAVED_RECORD_COUNT
            || checkpoint.time.elapsed() >= MAX_UNSAVED_DURATION;
        drop(checkpoint);
        if is_due { self.save_checkpoint() } else { Ok(()) }
    }
}
