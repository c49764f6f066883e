//! Serializes the runs of `ledger setup`, since each acts on what its checks have read.

use std::fs::{File, TryLockError};
use std::io::ErrorKind;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use anyhow::{Context, bail, ensure};
use meshpay_ledger_server::key_file;

use crate::console::print_diagnostic;

/// The file in `--homes` that a run locks. Another user could lock the directory itself.
const LOCK_FILE: &str = ".setup.lock";

/// Waits for any other run that uses the key in `data_directory`. Dropping the file unlocks it.
pub fn lock_ledger_key(data_directory: &Path) -> anyhow::Result<File> {
    let path = data_directory.join(key_file::FILE_NAME);
    let result = File::open(&path).and_then(|file| {
        if file.try_lock().is_err() {
            print_diagnostic("Waiting for another run of `ledger setup`.");
            file.lock()?;
        }
        Ok(file)
    });
    result.with_context(|| path.display().to_string())
}

/// Locks the lock file in `homes`, if it exists.
pub fn lock_homes(homes: &Path) -> anyhow::Result<Option<File>> {
    let path = homes.join(LOCK_FILE);
    if !path.is_file() {
        return Ok(None);
    }
    let describe_failure = || format!("cannot lock {}", path.display());
    let file = File::open(&path).with_context(describe_failure)?;
    let result = file.try_lock();
    ensure!(
        !matches!(result, Err(TryLockError::WouldBlock)),
        "nothing was changed: --homes {} is in use by another meshpay process",
        homes.display()
    );
    result.map(|()| Some(file)).with_context(describe_failure)
}

/// Creates and locks the lock file in `homes`, which did not exist during the checks.
pub fn create_homes_lock(homes: &Path) -> anyhow::Result<Option<File>> {
    let path = homes.join(LOCK_FILE);
    match File::options().write(true).create_new(true).mode(0o600).open(&path) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => bail!(
            "nothing was changed: another process has created {}; run the command again",
            path.display()
        ),
        result => result.with_context(|| format!("cannot create {}", path.display()))?,
    };
    lock_homes(homes)
}
