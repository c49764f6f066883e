//! Private directories that survive a power loss.

use std::fs::{self, DirBuilder, File, Permissions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
use std::path::Path;
use std::time::UNIX_EPOCH;

use meshpay_protocol::codec::{Digest, hash};

/// Creates `path` and its missing ancestors with mode 700, and syncs the parent of each.
pub fn create_private_directory(path: &Path) -> io::Result<()> {
    let is_missing = |path: &&Path| !path.as_os_str().is_empty() && !path.exists();
    let missing = Vec::from_iter(path.ancestors().take_while(is_missing));
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    missing.into_iter().try_for_each(sync_parent_directory)
}

/// Sets the mode of an existing directory to 700 if other users can replace its files, or if it is
/// empty. Fails if they still can. It never changes a directory that is shared by design, like `/tmp`.
pub fn restrict_directory(path: &Path) -> io::Result<()> {
    const WRITABLE_BY_OTHERS: u32 = 0o022;
    const STICKY: u32 = 0o1000;
    let read_mode = || fs::metadata(path).map(|it| it.permissions().mode() & 0o7777);
    let (mode, is_empty) = (read_mode()?, path.read_dir()?.next().is_none());
    if mode & STICKY == 0 && (mode & WRITABLE_BY_OTHERS != 0 || is_empty) {
        // The check below decides whether a failure matters.
        fs::set_permissions(path, Permissions::from_mode(0o700)).ok();
    }
    match read_mode()? {
        mode if mode & WRITABLE_BY_OTHERS == 0 => Ok(()),
        mode => Err(io::Error::other(format!(
            "the directory has mode {mode:03o}, so other users can write to it; use one that you own, \
             with mode 700"
        ))),
    }
}

/// Makes the name of `path` durable.
pub fn sync_parent_directory(path: &Path) -> io::Result<()> {
    let parent = path.parent().filter(|parent| !parent.as_os_str().is_empty());
    File::open(parent.unwrap_or(Path::new(".")))?.sync_all()
}

/// A hash of a file's inode number and birth time, which no copy of the file has.
/// Uses the change time only where there is no birth time, since `chmod` and `chown` also set it.
pub fn hash_metadata(metadata: &fs::Metadata) -> Digest {
    let birth_time = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    let time = birth_time.ok_or((metadata.ctime(), metadata.ctime_nsec()));
    hash("witness", &(metadata.ino(), time))
}
