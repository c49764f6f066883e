//! Serializes the runs of `ledger setup`, since each acts on what its checks have read.

use std::fs::{File, TryLockError};
use std::path::Path;

use anyhow::{Context, ensure};
use meshpay_ledger_server::key_file;
use meshpay_platform::directory::create_private_directory;

use crate::console::print_diagnostic;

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

/// Locks the directory `homes`, if it exists.
pub fn lock_homes(homes: &Path) -> anyhow::Result<Option<File>> {
    let describe_failure = || format!("cannot lock --homes {}", homes.display());
    if !homes.try_exists().with_context(describe_failure)? {
        return Ok(None);
    }
    let file = File::open(homes).with_context(describe_failure)?;
    let result = file.try_lock();
    ensure!(
        !matches!(result, Err(TryLockError::WouldBlock)),
        "nothing was changed: --homes {} is in use by another meshpay process",
        homes.display()
    );
    result.map(|()| Some(file)).with_context(describe_failure)
}

/// Creates and locks `homes`, which did not exist during the checks.
pub fn create_locked_homes(homes: &Path) -> anyhow::Result<Option<File>> {
    create_private_directory(homes)
        .with_context(|| format!("cannot create {}", homes.display()))?;
    let lock = lock_homes(homes)?;
    ensure!(
        homes.read_dir()?.next().is_none(),
        "nothing was changed: another process has created --homes {}; run the command again",
        homes.display()
    );
    Ok(lock)
}
