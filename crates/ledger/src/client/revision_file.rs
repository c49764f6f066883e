//! The last revision that the operator has seen, on a disk that a rollback of the ledger does not touch.

use std::path::PathBuf;
use std::{fs, io};

use meshpay_protocol::NodeKey;
use meshpay_protocol::codec::{Digest, decode, encode, hash};
use meshpay_protocol::ledger::Revision;

#[derive(Clone, Debug)]
pub(super) struct RevisionFile(pub PathBuf);

fn compute_checksum(ledger_key: NodeKey, revision: Revision) -> Digest {
    hash("operator-revision", &(ledger_key, revision))
}

impl RevisionFile {
    /// Returns `None` if the file is missing, damaged, or from another ledger than `ledger_key`.
    pub fn read_revision(&self, ledger_key: NodeKey) -> Option<Revision> {
        let (revision, checksum) = decode(&fs::read(&self.0).ok()?).ok()?;
        (compute_checksum(ledger_key, revision) == checksum).then_some(revision)
    }

    /// Replaces the file atomically, unless it holds `revision` or a later one of the same run.
    pub fn write_revision(&self, ledger_key: NodeKey, revision: Revision) -> io::Result<()> {
        let stored = self.read_revision(ledger_key);
        if stored.is_some_and(|it| it.run_id == revision.run_id && it.number >= revision.number) {
            return Ok(());
        }
        let staged_path = self.0.with_extension(format!("{:x}", rand::random::<u64>()));
        fs::write(&staged_path, encode(&(revision, compute_checksum(ledger_key, revision))))?;
        fs::rename(staged_path, &self.0)
    }
}
