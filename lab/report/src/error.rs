//! The errors of this crate.

use std::io;
use std::path::{Path, PathBuf};

use meshpay_checker::InvalidRecord;

/// Why a run cannot be recorded or checked.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A result file cannot be written.
    #[error("{}: {cause}", path.display())]
    Io { path: PathBuf, cause: io::Error },
    /// The result files cannot replace the earlier ones.
    #[error(transparent)]
    Output(#[from] meshpay_scenario::Error),
    /// The history cannot be read or written.
    #[error(transparent)]
    History(#[from] meshpay_history::Error),
    /// The runner pushed a record that cannot be part of a history.
    #[error("invalid history record: {0}")]
    InvalidRecord(#[from] InvalidRecord),
    /// As `InvalidRecord`, with the history so far in `directory`.
    #[error("invalid history record: {cause}; the history is in {}", directory.display())]
    InvalidRun { cause: InvalidRecord, directory: PathBuf },
}

impl Error {
    /// Returns a function that names `path` in an I/O error.
    pub(crate) fn wrap_io<E: Into<io::Error>>(path: &Path) -> impl FnOnce(E) -> Self + '_ {
        move |cause| Self::Io { path: path.to_owned(), cause: cause.into() }
    }
}
