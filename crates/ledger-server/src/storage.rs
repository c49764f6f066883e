//! One replica's disk, and the copy of the ledger's state that it keeps in memory.

mod checkpoint;
pub(crate) mod database;
mod log;
pub(crate) mod metadata;
mod snapshot;
mod state_machine;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Mutex, MutexGuard, RwLock};
use std::time::Duration;

use meshpay_ledger::{LedgerState, Record, RecordKey};
use meshpay_platform::copy_marker::{CopyMarkerFile, CopyMarkers};
use meshpay_protocol::codec::DecodeError;
use meshpay_protocol::{Amount, CopyMarkerId, NodeKey};
use openraft::BasicNode;
use redb::{Durability, ReadTransaction, WriteTransaction};

use self::checkpoint::Checkpoint;
use self::database::{Database, LOG, RECORDS, insert_records, read_metadata, write_metadata};
use self::metadata::{AppliedState, Metadata, ReplicaIdentity};
pub(crate) use self::snapshot::Snapshot;
use crate::ServerError;
use crate::raft_types::{EncodedRecord, LeaderId, LogId, Membership, ReplicaId, Vote};

const FIRST_REPLICA_ID: ReplicaId = 1;
/// How far the last commit in a copy may follow its birth time: both are rounded, and the ledger may be running.
const BIRTH_TIME_MARGIN: Duration = Duration::from_secs(2);
const COPY_MARKER_PREFIX: &str = "ledger.witness-";
const POISONED: &str = "a storage task has panicked";

/// A shared handle. The methods that are not `async` and can fail block on the disk.
#[derive(Clone)]
pub(crate) struct Storage(Arc<Shared>);

struct Shared {
    directory: PathBuf,
    ledger_key: NodeKey,
    /// The end of the log when the database was opened.
    boot_log_id: Option<LogId>,
    /// Absent after [`Storage::close`].
    database: RwLock<Option<Database>>,
    /// Also held from the start of any change of `metadata` until its end.
    checkpoint: Mutex<Checkpoint>,
    metadata: Mutex<Metadata>,
    /// Absent while the disk is suspect.
    copy_marker: Mutex<Option<CopyMarkerFile>>,
    /// The applied records in memory, so that a new leader need not read them. Absent while the leader
    /// uses it as its working copy, and until it is loaded again.
    standby: Mutex<Option<LedgerState>>,
    staging_lock: Arc<tokio::sync::Mutex<()>>,
    /// The size of the entries that this process has appended to the log.
    appended_bytes: AtomicU64,
    /// The first failure of [`Storage::run_blocking`]. openraft reports only its text.
    failure: Mutex<Option<ServerError>>,
}

impl Storage {
    /// Opens and verifies the database in `directory`. One that has never been served becomes the only
    /// replica of a new cluster. With `is_old` it counts as a copy.
    pub fn open(directory: &Path, ledger_key: NodeKey, is_old: bool) -> Result<Self, ServerError> {
        let database = Database::open(directory)?;
        let stored = database.read(|transaction| read_metadata(&transaction))?;
        let birth_time = database.read_birth_time();
        let storage = Self(Arc::new(Shared {
            directory: directory.to_owned(),
            ledger_key,
            boot_log_id: stored.as_ref().and_then(|metadata| metadata.last_log_id),
            database: RwLock::new(Some(database)),
            checkpoint: Mutex::new(Checkpoint::new(AppliedState::default())),
            metadata: Mutex::default(),
            copy_marker: Mutex::default(),
            standby: Mutex::default(),
            staging_lock: Arc::default(),
            appended_bytes: AtomicU64::default(),
            failure: Mutex::default(),
        }));
        let state = storage.read_state()?;
        let mut metadata = stored.clone().unwrap_or_else(|| Metadata {
            copy_marker_digest: state.get_copy_marker(),
            copy_marker_number: state.get_revision_number(),
            ..build_single_replica_metadata()
        });
        let (markers, number) =
            (CopyMarkers::new(directory, COPY_MARKER_PREFIX), metadata.copy_marker_number);
        let marker = (metadata.copy_marker_digest)
            .map_or(Ok(None), |digest| markers.find_marker(CopyMarkerId { number, digest }))
            .map_err(|cause| storage.wrap_directory_error(cause))?;
        metadata.is_disk_suspect |= is_old
            || match metadata.copy_marker_digest {
                Some(_) => marker.is_none(),
                None if stored.is_some() => false,
                // Release 0.3 had no copy marker. Only a copy of its database is younger than its last commit.
                None => {
                    state.audit().supply > Amount::ZERO
                        && birth_time
                            .is_none_or(|time| time + BIRTH_TIME_MARGIN >= state.get_time())
                }
            };
        // Earlier releases do not know the log, and refuse a header in the current format.
        let header = stored.is_none().then(|| {
            let (time, supply) = (state.get_time(), state.audit().supply);
            (RecordKey::Header, Record::Header { key: ledger_key, time, supply })
        });
        *storage.0.copy_marker.lock().expect(POISONED) = marker;
        *storage.lock_standby() = Some(state);
        *storage.0.checkpoint.lock().expect(POISONED) = Checkpoint::new(metadata.applied.clone());
        storage.write(Durability::Immediate, |transaction, target| {
            transaction.open_table(LOG)?;
            insert_records(transaction, RECORDS, &EncodedRecord::encode_all(header.as_slice()))?;
            *target = metadata;
            Ok(())
        })?;
        Ok(storage)
    }

    /// Waits for running transactions, and closes the database. Later calls fail.
    pub fn close(&self) {
        self.0.database.write().expect(POISONED).take();
    }

    pub fn get_metadata(&self) -> Metadata {
        self.0.metadata.lock().expect(POISONED).clone()
    }

    /// Whether the log reached `log_id` when the database was opened.
    pub fn is_from_before_boot(&self, log_id: Option<LogId>) -> bool {
        log_id <= self.0.boot_log_id
    }

    /// Changes the metadata durably.
    pub async fn update_metadata(
        &self,
        update: impl FnOnce(&mut Metadata) + Send + 'static,
    ) -> io::Result<()> {
        self.run_blocking(|storage| {
            storage.write(Durability::Immediate, |_, metadata| {
                update(metadata);
                Ok(())
            })
        })
        .await
    }

    /// Records that the disk has caught up, and gives it a copy marker if it has none.
    pub fn confirm_disk(&self) -> Result<(), ServerError> {
        let mut slot = self.0.copy_marker.lock().expect(POISONED);
        let metadata = self.get_metadata();
        let digest = match &*slot {
            Some(_) if !metadata.is_disk_suspect => return Ok(()),
            Some(marker) => marker.get_digest(),
            None => {
                let marker = CopyMarkers::new(&self.0.directory, COPY_MARKER_PREFIX)
                    .create_marker(metadata.copy_marker_number)
                    .and_then(|marker| marker.remove_others().map(|()| marker));
                slot.insert(marker.map_err(|cause| self.wrap_directory_error(cause))?).get_digest()
            }
        };
        self.write(Durability::Immediate, |_, metadata| {
            metadata.copy_marker_digest = Some(digest);
            metadata.is_disk_suspect = false;
            Ok(())
        })
    }

    fn rename_copy_marker(&self) -> Result<(), ServerError> {
        let Some(marker) = &mut *self.0.copy_marker.lock().expect(POISONED) else { return Ok(()) };
        let metadata = self.get_metadata();
        let result = marker.set_number(metadata.copy_marker_number);
        result.map_err(|cause| self.wrap_directory_error(cause))?;
        if metadata.copy_marker_digest == Some(marker.get_digest()) {
            return Ok(());
        }
        self.write(Durability::Immediate, |_, metadata| {
            metadata.copy_marker_digest = Some(marker.get_digest());
            Ok(())
        })
    }

    /// Whether the disk is confirmed and the standby state is loaded or in use. It does not block.
    pub fn is_ready_to_lead(&self) -> bool {
        !self.get_metadata().is_disk_suspect
            && self.0.standby.try_lock().ok().is_none_or(|it| it.is_some())
    }

    /// Confirms the disk, and loads the standby state.
    pub fn prepare_to_lead(&self) -> Result<(), ServerError> {
        self.confirm_disk()?;
        let mut standby = self.lock_standby();
        if standby.is_none() {
            *standby = Some(self.read_state()?);
        }
        Ok(())
    }

    /// Returns the applied state as the leader's working copy, with the metadata that matches it.
    pub fn take_standby(&self) -> Result<(LedgerState, Metadata), ServerError> {
        let mut standby = self.lock_standby();
        self.save_checkpoint()?;
        let state = standby.take().map_or_else(|| self.read_state(), Ok)?;
        Ok((state, self.get_metadata()))
    }

    fn lock_standby(&self) -> MutexGuard<'_, Option<LedgerState>> {
        self.0.standby.lock().expect(POISONED)
    }

    fn read_state(&self) -> Result<LedgerState, ServerError> {
        self.save_checkpoint()?;
        self.use_database(|database| database.read_state(self.0.ledger_key))
    }

    /// Runs `task` on a thread that may block, and keeps its error for [`take_failure`](Self::take_failure).
    pub async fn run_blocking<T: Send + 'static>(
        &self,
        task: impl FnOnce(&Self) -> Result<T, ServerError> + Send + 'static,
    ) -> io::Result<T> {
        let storage = self.clone();
        tokio::task::spawn_blocking(move || task(&storage)).await?.map_err(|error| {
            let message = error.to_string();
            self.0.failure.lock().expect(POISONED).get_or_insert(error);
            io::Error::other(message)
        })
    }

    pub fn take_failure(&self) -> Option<ServerError> {
        self.0.failure.lock().expect(POISONED).take()
    }

    fn read<T>(
        &self,
        read: impl FnOnce(ReadTransaction) -> Result<T, redb::Error>,
    ) -> Result<T, ServerError> {
        self.use_database(|database| database.read(read))
    }

    fn write<T>(
        &self,
        durability: Durability,
        write: impl FnOnce(&WriteTransaction, &mut Metadata) -> Result<T, redb::Error>,
    ) -> Result<T, ServerError> {
        self.write_at(&self.0.checkpoint.lock().expect(POISONED).applied, durability, write)
    }

    /// Commits `write`, after which the table of records reflects `applied`. The caller holds `checkpoint`.
    fn write_at<T>(
        &self,
        applied: &AppliedState,
        durability: Durability,
        write: impl FnOnce(&WriteTransaction, &mut Metadata) -> Result<T, redb::Error>,
    ) -> Result<T, ServerError> {
        let mut metadata = self.get_metadata();
        let result = self.use_database(|database| {
            database.write(durability, |transaction| {
                let result = write(transaction, &mut metadata)?;
                write_metadata(transaction, &metadata.rewind_to(applied)).map(|()| result)
            })
        })?;
        *self.0.metadata.lock().expect(POISONED) = metadata;
        Ok(result)
    }

    fn use_database<T>(
        &self,
        task: impl FnOnce(&Database) -> Result<T, ServerError>,
    ) -> Result<T, ServerError> {
        match &*self.0.database.read().expect(POISONED) {
            Some(database) => task(database),
            None => Err(self.wrap_database_error(redb::Error::DatabaseClosed)),
        }
    }

    pub fn wrap_database_error(&self, cause: redb::Error) -> ServerError {
        ServerError::Database { path: Database::build_path(&self.0.directory), cause }
    }

    fn wrap_decode_error(&self, cause: DecodeError) -> ServerError {
        ServerError::CorruptRecord { path: Database::build_path(&self.0.directory), cause }
    }

    fn wrap_directory_error(&self, cause: io::Error) -> ServerError {
        ServerError::Directory { path: self.0.directory.clone(), cause }
    }
}

/// The metadata of a new cluster with one replica. Its records count as a purged first entry, so a
/// replica that joins gets them as a snapshot. Its address is unknown until the cluster grows.
pub(crate) fn build_single_replica_metadata() -> Metadata {
    let leader_id = LeaderId { term: 1, node_id: FIRST_REPLICA_ID };
    let log_id = Some(LogId::new(leader_id, 1));
    let nodes = std::collections::BTreeMap::from([(FIRST_REPLICA_ID, BasicNode::new(""))]);
    let membership = Membership::new(log_id, nodes.into());
    Metadata {
        identity: Some(ReplicaIdentity {
            cluster_id: rand::random(),
            replica_id: FIRST_REPLICA_ID,
        }),
        vote: Some(Vote::new(leader_id.term, leader_id.node_id)),
        last_log_id: log_id,
        purged_log_id: log_id,
        applied: AppliedState { log_id, membership, ..AppliedState::default() },
        ..Metadata::default()
    }
}
