//! The rows that other runs of a batch are about to pay, which the node's records cannot show yet.
//!
//! Each run lists its due rows in a file in the home, and locks that file until the run ends.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write as _};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use meshpay_protocol::{NodeKey, PaymentId};
use rustix::fs::{FlockOperation, flock};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

use super::name::BatchName;
use super::recipients::Recipient;
use super::status::Status;
use crate::files::{FileLock, LOCK_POLL_INTERVAL};
use crate::{Home, HomeError};

const FILE_PREFIX: &str = "pay-all.run-";

/// A due row of a run.
#[derive(Serialize, Deserialize)]
pub struct PlannedPayment {
    pub id: PaymentId,
    pub payee: NodeKey,
    pub amount_cents: u64,
    pub memo: String,
}

/// The runs of one home. While it exists, no other run passes its check for repeats.
pub struct RunRegistry {
    directory: PathBuf,
    _lock: FileLock,
}

impl RunRegistry {
    /// Waits for the checks of other runs, and calls `report_wait` once if it must. The lock is on the
    /// token's file, which every run can open and no other user can. An app's home has no token.
    /// Returns `None` after `timeout`: a stopped process keeps its lock.
    pub async fn lock_home(
        home: &Home,
        timeout: Duration,
        report_wait: impl FnOnce(),
    ) -> Result<Option<Self>, HomeError> {
        let start = Instant::now();
        let (path, mut report_wait) = (home.get_token_path(), Some(report_wait));
        loop {
            let result = match File::open(&path) {
                Ok(file) => FileLock::acquire(file, &path, Duration::ZERO),
                Err(cause) if cause.kind() == ErrorKind::NotFound => FileLock::acquire_beside(
                    &home.get_directory().join(FILE_PREFIX),
                    Duration::ZERO,
                ),
                Err(cause) => Err(HomeError::wrap_io(&path)(cause)),
            };
            if !matches!(result, Err(HomeError::InUse(_))) {
                return Ok(Some(Self {
                    directory: home.get_directory().to_owned(),
                    _lock: result?,
                }));
            }
            if start.elapsed() > timeout {
                return Ok(None);
            }
            if let Some(report_wait) = report_wait.take() {
                report_wait();
            }
            tokio::time::sleep(LOCK_POLL_INTERVAL).await;
        }
    }

    /// Returns the rows of the live runs. Call it before reading the node's records, so that the
    /// payments of a run that ends meanwhile are in those.
    pub fn list_planned_payments(&self) -> Result<Vec<PlannedPayment>, HomeError> {
        let entries =
            fs::read_dir(&self.directory).and_then(Iterator::collect::<Result<Vec<_>, _>>);
        let mut payments = Vec::new();
        for entry in entries.map_err(HomeError::wrap_io(&self.directory))? {
            if entry.file_name().to_string_lossy().starts_with(FILE_PREFIX) {
                match read_run(&entry.path()) {
                    Err(cause) if cause.kind() == ErrorKind::NotFound => {}
                    rows => payments.extend(rows.map_err(HomeError::wrap_io(&entry.path()))?),
                }
            }
        }
        Ok(payments)
    }

    /// Lists the due rows of this run until the returned file is dropped, and admits the next run.
    pub fn register_run(
        self,
        batch: &BatchName,
        recipients: &[Recipient],
        statuses: &[Status],
    ) -> Result<NamedTempFile, HomeError> {
        let rows = recipients.iter().zip(statuses).filter_map(|(recipient, status)| {
            let Status::Due { next_id: id, .. } = *status else { return None };
            let Recipient { key: payee, amount_cents, .. } = *recipient;
            Some(PlannedPayment { id, payee, amount_cents, memo: batch.to_string() })
        });
        let create_file = || -> io::Result<_> {
            let mut file = NamedTempFile::with_prefix_in(FILE_PREFIX, &self.directory)?;
            flock(file.as_file(), FlockOperation::LockExclusive)?;
            file.write_all(&serde_json::to_vec(&Vec::from_iter(rows))?)?;
            Ok(file)
        };
        create_file().map_err(HomeError::wrap_io(&self.directory))
    }
}

/// Returns the rows in `path`, or removes the file if its run was killed.
fn read_run(path: &Path) -> io::Result<Vec<PlannedPayment>> {
    let file = File::open(path)?;
    match flock(&file, FlockOperation::NonBlockingLockExclusive) {
        Ok(()) => fs::remove_file(path).map(|()| Vec::new()),
        Err(Errno::WOULDBLOCK) => Ok(serde_json::from_reader(io::BufReader::new(file))?),
        Err(cause) => Err(cause.into()),
    }
}
