//! Private directories that survive a power loss.

use std::fs::{self, DirBuilder, File, Metadata, Permissions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt, fchown};
use std::path::Path;
use std::time::UNIX_EPOCH;

use meshpay_protocol::codec::{Digest, hash};

/// The permission bits of the group and of other users.
pub const ACCESSIBLE_BY_OTHERS: u32 = 0o077;

/// Creates `path` and its missing ancestors with mode 700, and syncs the parent of each.
pub fn create_private_directory(path: &Path) -> io::Result<()> {
    let is_missing = |path: &&Path| !path.as_os_str().is_empty() && !path.exists();
    let missing = Vec::from_iter(path.ancestors().take_while(is_missing));
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    missing.into_iter().try_for_each(sync_parent_directory)
}

/// Creates a file of mode 600. It replaces an existing one, which may have other links or readers.
pub fn create_private_file(path: &Path) -> io::Result<File> {
    match fs::remove_file(path) {
        Err(cause) if cause.kind() != io::ErrorKind::NotFound => Err(cause),
        _ => File::options().read(true).write(true).create_new(true).mode(0o600).open(path),
    }
}

/// Sets the mode of an existing directory to 700 if other users can replace or write its files, or if
/// it has only private entries. Fails if they still can, or if one of them owns it or an entry. It
/// never changes a directory that is shared by design, like `/tmp`.
pub fn restrict_directory(path: &Path) -> io::Result<()> {
    restrict_access(path, false)
}

/// Like [`restrict_directory`], but a subdirectory may have another owner if nobody else can write to `path`.
pub fn restrict_homes_directory(path: &Path) -> io::Result<()> {
    restrict_access(path, true)
}

fn restrict_access(path: &Path, allows_foreign_directories: bool) -> io::Result<()> {
    const WRITABLE_BY_OTHERS: u32 = 0o022;
    const STICKY: u32 = 0o1000;
    check_owner(&fs::metadata(path)?, "the directory")?;
    let read_mode = || fs::metadata(path).map(|it| it.permissions().mode() & 0o7777);
    let (mode, entries) = (read_mode()?, list_entries(path)?);
    let is_exempt =
        |it: &Metadata| allows_foreign_directories && it.is_dir() && mode & WRITABLE_BY_OTHERS == 0;
    let check_owners = |entries: &[(String, Metadata)]| {
        entries
            .iter()
            .filter(|(_, it)| !is_exempt(it))
            .try_for_each(|(name, it)| check_owner(it, name))
    };
    if mode & STICKY == 0 {
        check_owners(&entries)?;
    }
    let needs_restriction = mode & WRITABLE_BY_OTHERS != 0
        || entries.iter().any(|(_, it)| it.is_file() && it.mode() & WRITABLE_BY_OTHERS != 0)
        || entries.iter().all(|(name, it)| {
            it.mode() & ACCESSIBLE_BY_OTHERS == 0 && check_owner(it, name).is_ok()
        });
    if mode & STICKY == 0 && mode & ACCESSIBLE_BY_OTHERS != 0 && needs_restriction {
        // The check below decides whether a failure matters.
        fs::set_permissions(path, Permissions::from_mode(0o700)).ok();
    }
    match read_mode()? {
        // Another user could add an entry until the mode changed.
        mode if mode & WRITABLE_BY_OTHERS == 0 => check_owners(&list_entries(path)?),
        mode => Err(io::Error::other(format!(
            "the directory has mode {mode:03o}, so other users can write to it; use one that you own, \
             with mode 700"
        ))),
    }
}

/// The quoted name and the metadata of each entry. It omits one that a running process has just removed.
fn list_entries(path: &Path) -> io::Result<Vec<(String, Metadata)>> {
    let mut entries = Vec::new();
    for entry in path.read_dir()? {
        let entry = entry?;
        match entry.metadata() {
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => {}
            metadata => {
                let name = entry.file_name();
                entries.push((format!("{:?}", name.to_string_lossy()), metadata?));
            }
        }
    }
    Ok(entries)
}

/// Fails unless the file belongs to the effective user or to root.
pub fn check_owner(metadata: &Metadata, name: &str) -> io::Result<()> {
    match metadata.uid() {
        uid if uid == 0 || uid == rustix::process::geteuid().as_raw() => Ok(()),
        uid => Err(io::Error::other(format!(
            "{name} belongs to another user (uid {uid}); run meshpay as that user, or chown it if you \
             trust its content"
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
pub fn hash_metadata(metadata: &Metadata) -> Digest {
    let birth_time = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    let time = birth_time.ok_or((metadata.ctime(), metadata.ctime_nsec()));
    hash("witness", &(metadata.ino(), time))
}

/// If root has created `file` at `path`, gives it to the owner of its directory, whose node must be able to read it.
pub fn inherit_owner(file: &File, path: &Path) -> io::Result<()> {
    if file.metadata()?.uid() != 0 {
        return Ok(());
    }
    let directory = fs::metadata(path.with_file_name("."))?;
    if directory.uid() == 0 {
        Ok(())
    } else {
        fchown(file, Some(directory.uid()), Some(directory.gid()))
    }
}
