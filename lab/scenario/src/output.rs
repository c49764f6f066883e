//! Replaces a set of files in a directory only once all new ones are complete.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use crate::Error;

/// The subdirectory that holds the new files until they are complete.
const STAGING_NAME: &str = "meshpay-incomplete";
/// In the staging directory: the file that its writer locks, and where replaced files go.
const LOCK_NAME: &str = "lock";
const REPLACED_NAME: &str = "replaced";

/// New output for a directory. The earlier output stays whole until [`StagedOutput::commit`].
///
/// Dropping it deletes the staged files. Those of a killed process are deleted by the next writer.
pub struct StagedOutput {
    directory: PathBuf,
    staging_directory: PathBuf,
    is_kept: bool,
    _lock: File,
}

impl StagedOutput {
    /// Creates `directory` if needed, and an empty staging directory in it.
    pub fn create(directory: &Path) -> Result<Self, Error> {
        let staging_directory = directory.join(STAGING_NAME);
        let wrap_error = |cause| Error::from_io(directory, cause);
        fs::create_dir_all(&staging_directory).map_err(wrap_error)?;
        let lock = File::create(staging_directory.join(LOCK_NAME)).map_err(wrap_error)?;
        lock.try_lock().map_err(|_| Error::from_file(directory, "is in use by another run"))?;
        for entry in fs::read_dir(&staging_directory).map_err(wrap_error)? {
            let entry = entry.map_err(wrap_error)?;
            if entry.file_type().map_err(wrap_error)?.is_dir() {
                fs::remove_dir_all(entry.path()).map_err(wrap_error)?;
            } else if entry.file_name() != LOCK_NAME {
                fs::remove_file(entry.path()).map_err(wrap_error)?;
            }
        }
        Ok(Self { directory: directory.to_owned(), staging_directory, is_kept: false, _lock: lock })
    }

    /// Returns the directory into which the new files go.
    pub fn get_path(&self) -> &Path {
        &self.staging_directory
    }

    /// Leaves the staged files in place for diagnosis, and returns their directory.
    pub fn keep_files(mut self) -> PathBuf {
        self.is_kept = true;
        self.staging_directory.clone()
    }

    /// Replaces the entries `names` of the directory with the staged ones, and removes those that
    /// are not staged. The first name is removed first and added last, so a directory that has it
    /// never mixes two outputs, also after a crash.
    pub fn commit(mut self, names: &[impl AsRef<Path>]) -> Result<(), Error> {
        let wrap_error = |cause| Error::from_io(&self.directory, cause);
        let sync_path = |path: &Path| File::open(path)?.sync_all();
        let move_entry = |name: &Path, source: &Path, target: &Path| {
            let path = source.join(name);
            if path.symlink_metadata().is_err() {
                return Ok(());
            }
            fs::rename(path, target.join(name))
        };
        let names = names.iter().map(AsRef::as_ref);
        let staged_paths = names.clone().map(|name| self.staging_directory.join(name));
        for path in staged_paths.filter(|path| path.exists()) {
            sync_path(&path).map_err(wrap_error)?;
        }
        let replaced_directory = self.staging_directory.join(REPLACED_NAME);
        fs::create_dir(&replaced_directory).map_err(wrap_error)?;
        // After a failed rename, the staging directory holds the only copies.
        self.is_kept = true;
        for name in names.clone() {
            move_entry(name, &self.directory, &replaced_directory).map_err(wrap_error)?;
        }
        for name in names.rev() {
            move_entry(name, &self.staging_directory, &self.directory).map_err(wrap_error)?;
        }
        sync_path(&self.directory).map_err(wrap_error)?;
        self.is_kept = false;
        Ok(())
    }
}

impl Drop for StagedOutput {
    fn drop(&mut self) {
        if !self.is_kept {
            // What is left behind is deleted by the next writer.
            fs::remove_dir_all(&self.staging_directory).ok();
        }
    }
}
