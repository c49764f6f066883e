//! `ledger.copy_marker-NUMBER`: an empty file that tells the ledger's own directory from a copy.
//!
//! The database holds the hash of its metadata. It is renamed after each revision, so a restore has to
//! create the old name again, even over the running directory.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use meshpay_protocol::codec::Digest;

use super::ServerError;
use meshpay_platform::directory::{hash_metadata, sync_parent_directory};

const FILE_PREFIX: &str = "ledger.witness-";

pub(super) struct CopyMarkerFile {
    path: PathBuf,
    digest: Digest,
}

impl CopyMarkerFile {
    /// Keeps the copy marker with the digest `expected` if its number is at most `revision_number`, as after
    /// a crash before a rename. Otherwise it creates a new one. It removes all others.
    pub fn open(
        data_directory: &Path,
        expected: Option<Digest>,
        revision_number: u64,
    ) -> Result<Self, ServerError> {
        let open = || -> io::Result<Self> {
            let mut found = None;
            for entry in fs::read_dir(data_directory)? {
                let entry = entry?;
                let name = entry.file_name();
                let number =
                    name.to_str().and_then(|it| it.strip_prefix(FILE_PREFIX)?.parse().ok());
                let Some(number) = number else { continue };
                let (path, digest) = (entry.path(), hash_metadata(&entry.metadata()?));
                if Some(digest) == expected && revision_number >= number {
                    found = Some(Self { path, digest });
                } else {
                    fs::remove_file(path)?;
                }
            }
            found
                .map_or_else(|| Self::create(data_directory.join(format_name(revision_number))), Ok)
        };
        open().map_err(|cause| ServerError::Directory { path: data_directory.to_owned(), cause })
    }

    fn create(path: PathBuf) -> io::Result<Self> {
        File::create_new(&path)?.sync_all()?;
        Self::sync_name(path)
    }

    fn sync_name(path: PathBuf) -> io::Result<Self> {
        sync_parent_directory(&path)?;
        Ok(Self { digest: hash_metadata(&fs::metadata(&path)?), path })
    }

    pub fn get_digest(&self) -> Digest {
        self.digest
    }

    /// Renames the file after `revision_number`, durably. Without birth times, that changes its digest.
    pub fn set_number(&mut self, revision_number: u64) -> Result<(), ServerError> {
        let path = self.path.with_file_name(format_name(revision_number));
        if path != self.path {
            let result = fs::rename(&self.path, &path).and_then(|()| Self::sync_name(path.clone()));
            *self = result.map_err(|cause| ServerError::Directory { path, cause })?;
        }
        Ok(())
    }
}

fn format_name(revision_number: u64) -> String {
    format!("{FILE_PREFIX}{revision_number}")
}
