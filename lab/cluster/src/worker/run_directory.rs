//! The directories that each run replaces. `homes` is also a usual name for one with real wallets.

use std::fs::{self, File};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use meshpay_platform::directory::sync_parent_directory;

use super::remove_path;

const MARKER_NAME: &str = ".cluster-run";

/// Fails unless `directory` is missing, empty, or holds only what a run has put there.
pub(super) fn check_run_directory(directory: &Path) -> Result<()> {
    if !directory.exists() {
        return Ok(());
    }
    let has_marker = directory.join(MARKER_NAME).exists();
    for entry in directory.read_dir().with_context(|| directory.display().to_string())? {
        let path = entry?.path();
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        let stem = name.trim_start_matches("snapshot-").split('.').next().unwrap_or_default();
        ensure!(
            has_marker && (name == MARKER_NAME || stem.parse::<usize>().is_ok()),
            "{} exists and is not from a run, which would delete it; move it, or pass another directory",
            path.display()
        );
    }
    Ok(())
}

/// Replaces the `directory` of an earlier run with an empty one.
pub(super) fn reset_run_directory(directory: &Path) -> Result<()> {
    check_run_directory(directory)?;
    remove_path(fs::remove_dir_all, directory)?;
    let marker_path = directory.join(MARKER_NAME);
    fs::create_dir(directory)
        .and_then(|()| File::create(&marker_path))
        .and_then(|_| sync_parent_directory(&marker_path))
        .with_context(|| format!("cannot create {}", marker_path.display()))
}
