//! Private files and directories: bounded reads, atomic replacement and locks.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::Path;
use std::str::FromStr;
use std::time::{Duration, Instant};

use meshpay_platform::directory::{self, inherit_owner};
pub(crate) use meshpay_platform::directory::{create_private_file, sync_parent_directory};
use rustix::fs::{FlockOperation, flock};
use rustix::io::Errno;

use crate::HomeError;

/// The most that is read from a text file, a pipe or a device.
const MAX_FILE_BYTES: u64 = 64 << 20;
/// The file in a home that its node locks.
pub(crate) const LOCK_FILE: &str = "home.lock";
/// How long to wait for the lock of a process that is exiting, or of a client that probes it.
const LOCK_TIMEOUT: Duration = Duration::from_secs(1);
pub(crate) const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Exclusive use of a file or a directory, until the value is dropped or the process ends.
#[derive(Debug)]
pub(crate) struct FileLock(File);

impl FileLock {
    /// Locks the edits of the file at `path`, which is replaced by each, through a second file.
    pub fn acquire_beside(path: &Path, timeout: Duration) -> Result<Self, HomeError> {
        let lock_path = path.with_extension("lock");
        // Only a new file changes its owner, since an existing name may be a link to any file.
        let file = match File::options().write(true).create_new(true).mode(0o600).open(&lock_path) {
            Err(cause) if cause.kind() == io::ErrorKind::AlreadyExists => File::open(&lock_path),
            result => result.and_then(|file| inherit_owner(&file, &lock_path).map(|()| file)),
        };
        Self::acquire(file.map_err(HomeError::wrap_io(&lock_path))?, &lock_path, timeout)
    }

    /// Waits up to `timeout` for the lock of `file`, which is open at `path`. The standard library's
    /// locks fail on Android before Rust 1.98.
    pub fn acquire(file: File, path: &Path, timeout: Duration) -> Result<Self, HomeError> {
        let start = Instant::now();
        loop {
            match flock(&file, FlockOperation::NonBlockingLockExclusive) {
                Ok(()) => return Ok(Self(file)),
                Err(Errno::WOULDBLOCK) if start.elapsed() < timeout => {
                    std::thread::sleep(LOCK_POLL_INTERVAL);
                }
                Err(Errno::WOULDBLOCK) => return Err(HomeError::InUse(path.to_owned())),
                Err(cause) => return Err(HomeError::wrap_io(path)(cause.into())),
            }
        }
    }
}

impl Drop for FileLock {
    fn drop(&mut self) {
        // Closing the descriptor leaves the lock with its copy in a forked process.
        flock(&self.0, FlockOperation::Unlock).ok();
    }
}

pub(crate) fn create_private_directory(path: &Path) -> Result<(), HomeError> {
    directory::create_private_directory(path).map_err(HomeError::wrap_io(path))
}

/// Locks the directory itself, which needs no free space and leaves no stale file. The lock is
/// advisory, so this also removes other users' write access.
pub(crate) fn lock_directory(path: &Path) -> Result<FileLock, HomeError> {
    directory::restrict_directory(path).map_err(HomeError::wrap_io(path))?;
    let directory = File::open(path).map_err(HomeError::wrap_io(path))?;
    FileLock::acquire(directory, path, LOCK_TIMEOUT)
}

/// Locks the home at `path` through a file of mode 600, since whoever can open the directory could
/// lock that. A full or read-only disk may not take the file; the directory is locked then.
pub(crate) fn lock_home(path: &Path) -> Result<FileLock, HomeError> {
    directory::restrict_directory(path).map_err(HomeError::wrap_io(path))?;
    let lock_path = path.join(LOCK_FILE);
    let create = |_| File::options().append(true).create(true).mode(0o600).open(&lock_path);
    let Ok(file) = File::open(&lock_path).or_else(create) else { return lock_directory(path) };
    if file
        .metadata()
        .is_ok_and(|it| it.permissions().mode() & directory::ACCESSIBLE_BY_OTHERS != 0)
    {
        // A copy may have widened the mode, and a read-only disk keeps it.
        file.set_permissions(fs::Permissions::from_mode(0o600)).ok();
    }
    FileLock::acquire(file, path, LOCK_TIMEOUT)
}

/// Reads a regular file of any size, because the node writes its channel list without a limit.
pub(crate) fn read_bytes(path: &Path) -> Result<Vec<u8>, HomeError> {
    let metadata = fs::metadata(path).map_err(HomeError::wrap_io(path))?;
    read_bounded_bytes(&open_file(path)?, path, metadata.len().max(MAX_FILE_BYTES))
}

fn open_file(path: &Path) -> Result<File, HomeError> {
    File::open(path).map_err(HomeError::wrap_io(path))
}

fn read_bounded_bytes(file: &File, path: &Path, max_byte_count: u64) -> Result<Vec<u8>, HomeError> {
    let mut bytes = Vec::new();
    file.take(max_byte_count + 1).read_to_end(&mut bytes).map_err(HomeError::wrap_io(path))?;
    if bytes.len() as u64 > max_byte_count {
        return Err(HomeError::wrap_invalid(path)(format!("exceeds {max_byte_count} bytes")));
    }
    Ok(bytes)
}

pub(crate) fn read_text(path: &Path) -> Result<String, HomeError> {
    let bytes = read_bounded_bytes(&open_file(path)?, path, MAX_FILE_BYTES)?;
    String::from_utf8(bytes).map_err(HomeError::wrap_invalid(path))
}

/// Returns `None` if the file does not exist.
pub(crate) fn read_optional_text(path: &Path) -> Result<Option<String>, HomeError> {
    match read_text(path) {
        Err(HomeError::Io { cause, .. }) if cause.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

pub(crate) fn read_optional_value<T: FromStr<Err: ToString>>(
    path: &Path,
) -> Result<Option<T>, HomeError> {
    let value = read_optional_text(path)?.map(|text| text.trim().parse()).transpose();
    value.map_err(HomeError::wrap_invalid(path))
}

/// Replaces `path` atomically with a file of mode 600, and syncs it and its directory.
pub fn write_durably(path: &Path, content: &[u8]) -> Result<(), HomeError> {
    replace_file(path, content, true)
}

pub(crate) fn replace_file(path: &Path, content: &[u8], is_durable: bool) -> Result<(), HomeError> {
    let temporary_path = path.with_added_extension("tmp");
    let result = create_private_file(&temporary_path).and_then(|mut file| {
        inherit_owner(&file, path)?;
        file.write_all(content)?;
        if is_durable {
            file.sync_all()?;
        }
        fs::rename(&temporary_path, path)?;
        if is_durable { sync_parent_directory(path) } else { Ok(()) }
    });
    result.map_err(HomeError::wrap_io(path))
}
