//! `ledger.witness-NUMBER`: an empty file that tells a replica's own directory from a copy.
//!
//! The database holds its number and the hash of its metadata. It is renamed after each change, so a
//! restore has to create the old name again, even over the running directory, and an old database
//! beside it has a lower number.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use meshpay_platform::directory::{hash_metadata, sync_parent_directory};
use meshpay_protocol::codec::Digest;

const FILE_PREFIX: &str = "ledger.witness-";

pub(super) struct CopyMarkerFile {
    path: PathBuf,
    digest: Digest,
}

impl CopyMarkerFile {
    /// Finds the marker with `digest`. Its number may be below `max_number`, as after a crash before
    /// a rename.
    pub fn find(
        data_directory: &Path,
        digest: Option<Digest>,
        max_number: u64,
    ) -> io::Result<Option<Self>> {
        let mut markers = list_markers(data_directory)?.into_iter();
        let found = markers.find(|(number, it)| *number <= max_number && Some(it.digest) == digest);
        Ok(found.map(|(_, marker)| marker))
    }

    /// Replaces all markers with a new one.
    pub fn create(data_directory: &Path, number: u64) -> io::Result<Self> {
        for (_, marker) in list_markers(data_directory)? {
            fs::remove_file(marker.path)?;
        }
        let path = data_directory.join(format_name(number));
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

    /// Renames the file after `number`, durably. Without birth times, that changes its digest.
    pub fn set_number(&mut self, number: u64) -> io::Result<()> {
        let path = self.path.with_file_name(format_name(number));
        if path != self.path {
            fs::rename(&self.path, &path)?;
            *self = Self::sync_name(path)?;
        }
        Ok(())
    }
}

fn list_markers(data_directory: &Path) -> io::Result<Vec<(u64, CopyMarkerFile)>> {
    let mut markers = Vec::new();
    for entry in fs::read_dir(data_directory)? {
        let entry = entry?;
        let name = entry.file_name();
        if let Some(number) =
            name.to_str().and_then(|it| it.strip_prefix(FILE_PREFIX)?.parse().ok())
        {
            let digest = hash_metadata(&entry.metadata()?);
            markers.push((number, CopyMarkerFile { path: entry.path(), digest }));
        }
    }
    Ok(markers)
}

fn format_name(number: u64) -> String {
    format!("{FILE_PREFIX}{number}")
}
