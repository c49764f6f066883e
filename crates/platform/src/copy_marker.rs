//! Copy markers: empty files named `PREFIXNUMBER` that tell the file which a program wrote last from a copy.
//!
//! The *guarded* file records its marker's number and the hash of the marker's metadata, which no copy of
//! the marker has. The number rises with each change that a restore must not undo unnoticed. A restore
//! therefore has to create the old name again, even over the current directory, and an old guarded file
//! alone has a lower number than the marker (`journal/bugs/restore-from-files-undetected.md`).

use std::fs::{self, File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use meshpay_protocol::CopyMarkerId;
use meshpay_protocol::codec::Digest;

use crate::directory::{create_private_file, hash_metadata, inherit_owner, sync_parent_directory};

/// Formats 3 to 5 ended the name of a channel list's marker with this many hexadecimal digits.
const UNNUMBERED_SUFFIX_LENGTH: usize = 16;

/// One marker on the disk.
#[derive(Debug)]
pub struct CopyMarkerFile {
    markers: CopyMarkers,
    path: PathBuf,
    id: CopyMarkerId,
}

impl CopyMarkerFile {
    /// Returns what the guarded file records.
    pub fn get_id(&self) -> CopyMarkerId {
        self.id
    }

    /// Returns the hash of the marker's metadata.
    pub fn get_digest(&self) -> Digest {
        self.id.digest
    }

    /// Renames the marker after `number`, with one sync. Without birth times, that changes its digest.
    /// It suits only a guarded file that is changed in place, since a hard link to the marker stays valid.
    pub fn set_number(&mut self, number: u64) -> io::Result<()> {
        let path = self.markers.build_path(number);
        if path != self.path {
            fs::rename(&self.path, &path)?;
            *self = self.markers.sync_name(number)?;
        }
        Ok(())
    }

    /// Returns whether a rename keeps the marker's digest, which takes a birth time.
    pub fn is_renamable(&self) -> bool {
        fs::metadata(&self.path).is_ok_and(|metadata| metadata.created().is_ok())
    }

    /// Renames the marker after `number`, without a sync. The guarded file must already record `number`.
    /// Returns `false` if the marker needs a replacement: it is missing, has another digest, or has a hard
    /// link that could bring its old name back.
    pub fn try_rename(&mut self, number: u64) -> io::Result<bool> {
        let path = self.markers.build_path(number);
        let metadata = match fs::rename(&self.path, &path).and_then(|()| fs::metadata(&path)) {
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => return Ok(false),
            result => result?,
        };
        (self.path, self.id.number) = (path, number);
        Ok(metadata.nlink() == 1 && hash_metadata(&metadata) == self.id.digest)
    }

    /// Removes the other markers of the guarded file, durably.
    pub fn remove_others(&self) -> io::Result<()> {
        for (marker, metadata) in self.markers.list_markers()? {
            if marker.path == self.path {
                continue;
            }
            if metadata.is_file() && metadata.len() == 0 && metadata.nlink() > 1 {
                // A backup by hard links keeps the inode, which must not match again.
                File::options().write(true).open(&marker.path)?.set_len(1)?;
            }
            fs::remove_file(marker.path)?;
        }
        sync_parent_directory(&self.path)
    }
}

/// The markers of one guarded file. Between two changes there is one.
#[derive(Clone, Debug)]
pub struct CopyMarkers {
    directory: PathBuf,
    prefix: &'static str,
}

impl CopyMarkers {
    /// Names the markers without accessing them.
    pub fn new(directory: &Path, prefix: &'static str) -> Self {
        Self { directory: directory.to_owned(), prefix }
    }

    /// Finds the marker with the digest of `id`. Its number may be below that of `id`, as after a crash
    /// before [`CopyMarkerFile::set_number`].
    pub fn find_marker(&self, id: CopyMarkerId) -> io::Result<Option<CopyMarkerFile>> {
        let found = self.list_markers()?.into_iter().find(|(marker, metadata)| {
            marker.id.number <= id.number && marker.id.digest == id.digest && metadata.len() == 0
        });
        Ok(found.map(|(marker, _)| marker))
    }

    /// Returns whether a guarded file that records `id` is a copy, or older than its markers. One that records
    /// none is current until a marker above number 0 exists.
    pub fn is_copy(&self, id: Option<CopyMarkerId>) -> io::Result<bool> {
        match id {
            Some(id) => Ok(self.find_marker(id)?.is_none()),
            None => Ok(self.find_last_number()? > 0),
        }
    }

    /// Creates the marker `number`, durably.
    pub fn create_marker(&self, number: u64) -> io::Result<CopyMarkerFile> {
        let path = self.build_path(number);
        let file = create_private_file(&path)?;
        inherit_owner(&file, &path)?;
        file.sync_all()?;
        self.sync_name(number)
    }

    /// Replaces the markers and returns the new one, whose id `record_id` must write durably to the guarded file. After a
    /// crash at any step, a current file is still current. For the first marker, `record_id` runs twice.
    pub fn replace_marker<E>(
        &self,
        mut record_id: impl FnMut(CopyMarkerId) -> Result<(), E>,
        wrap_error: impl Fn(io::Error) -> E,
    ) -> Result<CopyMarkerFile, E> {
        let last_number = self.find_last_number().map_err(&wrap_error)?;
        if last_number == 0 {
            // Marker 1 would make a guarded file without an id a copy. The file may already record marker 0.
            let exists = self.build_path(0).try_exists().map_err(&wrap_error)?;
            let marker = if exists { self.sync_name(0) } else { self.create_marker(0) };
            record_id(marker.map_err(&wrap_error)?.id)?;
        }
        let marker = self.create_marker(last_number + 1).map_err(&wrap_error)?;
        record_id(marker.id)?;
        marker.remove_others().map_err(wrap_error)?;
        Ok(marker)
    }

    /// Makes the renames of [`CopyMarkerFile::try_rename`] durable.
    pub fn sync_names(&self) -> io::Result<()> {
        sync_parent_directory(&self.build_path(0))
    }

    fn build_path(&self, number: u64) -> PathBuf {
        self.directory.join(format!("{}{number}", self.prefix))
    }

    fn sync_name(&self, number: u64) -> io::Result<CopyMarkerFile> {
        let path = self.build_path(number);
        sync_parent_directory(&path)?;
        let id = CopyMarkerId { number, digest: hash_metadata(&fs::metadata(&path)?) };
        Ok(CopyMarkerFile { markers: self.clone(), path, id })
    }

    fn find_last_number(&self) -> io::Result<u64> {
        Ok(self.list_markers()?.iter().map(|(marker, _)| marker.id.number).max().unwrap_or(0))
    }

    fn list_markers(&self) -> io::Result<Vec<(CopyMarkerFile, Metadata)>> {
        let mut markers = Vec::new();
        for entry in fs::read_dir(&self.directory)? {
            let entry = entry?;
            let name = entry.file_name();
            let suffix = name.to_str().and_then(|name| name.strip_prefix(self.prefix));
            let Some(number) = suffix.and_then(parse_number) else { continue };
            let metadata = match entry.metadata() {
                // Another process has just replaced the marker.
                Err(cause) if cause.kind() == io::ErrorKind::NotFound => continue,
                result => result?,
            };
            let id = CopyMarkerId { number, digest: hash_metadata(&metadata) };
            markers
                .push((CopyMarkerFile { markers: self.clone(), path: entry.path(), id }, metadata));
        }
        Ok(markers)
    }
}

fn parse_number(suffix: &str) -> Option<u64> {
    match suffix.len() {
        UNNUMBERED_SUFFIX_LENGTH => Some(CopyMarkerId::UNNUMBERED),
        ..UNNUMBERED_SUFFIX_LENGTH => suffix.parse().ok(),
        _ => None,
    }
}
