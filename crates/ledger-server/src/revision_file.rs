//! `ledger.revision`: a revision that the database must include. It exposes an old copy of the database,
//! and a damaged header with which redb opens its previous commit.

use std::fs::{File, OpenOptions};
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use meshpay_protocol::codec::{Digest, decode_prefix, encode, hash};
use meshpay_protocol::ledger::Revision;

use super::ServerError;
use meshpay_platform::directory::sync_parent_directory;

const FILE_NAME: &str = "ledger.revision";
const CHECKSUM_DOMAIN: &str = "revision-file";

pub(super) struct RevisionFile {
    path: PathBuf,
    file: File,
    revision: Option<Revision>,
}

impl RevisionFile {
    /// Opens or creates the file. A missing or torn one holds no revision, and nodes supply theirs.
    pub fn open(data_directory: &Path) -> Result<Self, ServerError> {
        let (path, mut bytes) = (data_directory.join(FILE_NAME), Vec::new());
        let mut open = || -> io::Result<File> {
            let mut file = OpenOptions::new()
                .read(true)
                .write(true)
                .create(true)
                .truncate(false)
                .open(&path)?;
            file.read_to_end(&mut bytes)?;
            sync_parent_directory(&path).map(|()| file)
        };
        let file = open().map_err(|cause| ServerError::Directory { path: path.clone(), cause })?;
        let content = decode_prefix::<(Revision, Digest)>(&bytes).ok();
        let revision = content.and_then(|((revision, checksum), _)| {
            (checksum == hash(CHECKSUM_DOMAIN, &revision)).then_some(revision)
        });
        Ok(Self { path, file, revision })
    }

    pub fn get_revision(&self) -> Option<Revision> {
        self.revision
    }

    /// Makes `revision` the file's content, durably.
    pub fn write_revision(&mut self, revision: Revision) -> Result<(), ServerError> {
        if self.revision.replace(revision) == Some(revision) {
            return Ok(());
        }
        let bytes = encode(&(revision, hash(CHECKSUM_DOMAIN, &revision)));
        let result = self.file.write_all_at(&bytes, 0).and_then(|()| self.file.sync_data());
        result.map_err(|cause| ServerError::Directory { path: self.path.clone(), cause })
    }
}
