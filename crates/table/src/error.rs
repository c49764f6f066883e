//! Errors that name a file and a line.

use std::io;
use std::path::{Path, PathBuf};

/// Why a file could not be read or written.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The operating system or the gzip decoder reported an error.
    #[error("{}: {cause}", path.display())]
    Io {
        /// The file or directory.
        path: PathBuf,
        /// The reported error.
        cause: io::Error,
    },
    /// A file is invalid as a whole.
    #[error("{}: {message}", path.display())]
    InvalidFile {
        /// The file.
        path: PathBuf,
        /// The cause, with the offending value.
        message: String,
    },
    /// One line of a file is invalid.
    #[error("{}, line {line_number}: {message}", path.display())]
    InvalidLine {
        /// The file.
        path: PathBuf,
        /// Counted from 1.
        line_number: u64,
        /// The cause, with the offending value.
        message: String,
    },
    /// An option for reading or generating a file is out of range.
    #[error("{0}")]
    InvalidOption(String),
}

impl Error {
    pub fn from_io(path: &Path, cause: impl Into<io::Error>) -> Self {
        Self::Io { path: path.to_owned(), cause: cause.into() }
    }

    pub fn from_file(path: &Path, message: impl Into<String>) -> Self {
        Self::InvalidFile { path: path.to_owned(), message: message.into() }
    }

    pub fn from_line(path: &Path, line_number: u64, message: impl Into<String>) -> Self {
        Self::InvalidLine { path: path.to_owned(), line_number, message: message.into() }
    }
}
