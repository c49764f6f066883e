//! The rows that other runs of `pay-all` are about to pay, which the node's records cannot show yet.
//!
//! Each run lists its due rows in a file in the home, and locks that file while its process lives.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind, Write as _};
use std::path::{Path, PathBuf};

use anyhow::Context as _;
use meshpay_protocol::{NodeKey, PaymentId};
use meshpay_runtime::Home;
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

use super::name::BatchName;
use super::recipients::Recipient;
use super::status::Status;
use crate::console::print_diagnostic;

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
    _lock: File,
}

impl RunRegistry {
    /// Waits for the checks of other runs. The lock is on the token's file, which every run can open
    /// and no other user can.
    pub fn lock_home(home: &Home) -> anyhow::Result<Self> {
        let path = home.get_token_path();
        let result = File::open(&path).and_then(|file| {
            if file.try_lock().is_err() {
                print_diagnostic("Waiting for the checks of another run of `pay-all`.");
                file.lock()?;
            }
            Ok(file)
        });
        let lock = result.with_context(|| format!("cannot lock {}", path.display()))?;
        Ok(Self { directory: home.get_directory().to_owned(), _lock: lock })
    }

    /// Returns the rows of the live runs. Call it before reading the node's records, so that the
    /// payments of a run that ends meanwhile are in those.
    pub fn list_planned_payments(&self) -> anyhow::Result<Vec<PlannedPayment>> {
        let describe_failure = |path: &Path| format!("cannot read {}", path.display());
        let entries =
            fs::read_dir(&self.directory).and_then(Iterator::collect::<Result<Vec<_>, _>>);
        let mut payments = Vec::new();
        for entry in entries.with_context(|| describe_failure(&self.directory))? {
            if entry.file_name().to_string_lossy().starts_with(FILE_PREFIX) {
                match read_run(&entry.path()) {
                    Err(cause) if cause.kind() == ErrorKind::NotFound => {}
                    rows => payments.extend(rows.with_context(|| describe_failure(&entry.path()))?),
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
    ) -> anyhow::Result<NamedTempFile> {
        let rows = recipients.iter().zip(statuses).filter_map(|(recipient, status)| {
            let Status::Due { next_id: id, .. } = *status else { return None };
            let Recipient { key: payee, amount_cents, .. } = *recipient;
            Some(PlannedPayment { id, payee, amount_cents, memo: batch.to_string() })
        });
        let create_file = || -> io::Result<_> {
            let mut file = NamedTempFile::with_prefix_in(FILE_PREFIX, &self.directory)?;
            file.as_file().lock()?;
            file.write_all(&serde_json::to_vec(&Vec::from_iter(rows))?)?;
            Ok(file)
        };
        create_file()
            .with_context(|| format!("cannot create a file in {}", self.directory.display()))
    }
}

/// Returns the rows in `path`, or removes the file if its run was killed.
fn read_run(path: &Path) -> io::Result<Vec<PlannedPayment>> {
    let file = File::open(path)?;
    match file.try_lock() {
        Ok(()) => fs::remove_file(path).map(|()| Vec::new()),
        Err(TryLockError::WouldBlock) => Ok(serde_json::from_reader(io::BufReader::new(file))?),
        Err(TryLockError::Error(cause)) => Err(cause),
    }
}
