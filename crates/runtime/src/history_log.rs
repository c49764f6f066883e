//! The optional log of a node's protocol events, from which the cluster builds a run's history.

use std::fs::{File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use meshpay_history::NodeEvent;
use rustix::fs::{Access, access};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use crate::clock::get_system_time;
use crate::{Config, Home, HomeError};

/// One JSON line of the history log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryLine {
    /// Microseconds since the Unix epoch by the system's clock, without the node's clock offset.
    pub time_us: u64,
    /// What happened.
    #[serde(flatten)]
    pub event: NodeEvent,
}

#[derive(Debug)]
pub(crate) struct HistoryLog {
    path: PathBuf,
    /// Absent until the device lets the file be opened.
    file: Option<File>,
    has_failed: bool,
}

/// Fails if a node with `config` could not open its `history_log`. It creates no file.
pub fn check_history_log(home: &Home, config: &Config) -> Result<(), HomeError> {
    let Some(path) = locate_file(home, config) else { return Ok(()) };
    let result = match access(&path, Access::WRITE_OK) {
        _ if path.is_dir() || path.as_os_str().as_encoded_bytes().ends_with(b"/") => {
            Err(Errno::ISDIR)
        }
        Err(Errno::NOENT) => access(path.with_file_name("."), Access::WRITE_OK),
        result => result,
    };
    ignore_device_error(&path, result.map_err(io::Error::from))
}

fn locate_file(home: &Home, config: &Config) -> Option<PathBuf> {
    config.history_log.as_ref().map(|path| home.get_directory().join(path))
}

/// A full, read-only or failing device may recover, unlike a wrong `path`.
fn ignore_device_error(path: &Path, result: io::Result<()>) -> Result<(), HomeError> {
    match result.as_ref().err().and_then(Errno::from_io_error) {
        Some(Errno::NOSPC | Errno::DQUOT | Errno::ROFS | Errno::IO) => Ok(()),
        _ => result.map_err(HomeError::wrap_io(path)),
    }
}

impl HistoryLog {
    /// Opens the `history_log` of `config`, if it has one.
    pub fn open(home: &Home, config: &Config) -> Result<Option<Self>, HomeError> {
        let Some(path) = locate_file(home, config) else { return Ok(None) };
        let mut log = Self { path, file: None, has_failed: false };
        let result = log.open_file().map(drop);
        ignore_device_error(&log.path, result)?;
        Ok(Some(log))
    }

    fn open_file(&mut self) -> io::Result<&mut File> {
        let file = match self.file.take() {
            Some(file) => file,
            None => OpenOptions::new().append(true).create(true).mode(0o600).open(&self.path)?,
        };
        Ok(self.file.insert(file))
    }

    /// Appends one line with one unbuffered write, so that it survives SIGKILL. The log is a
    /// diagnostic: a failed write is reported and does not stop the node.
    pub fn append(&mut self, event: NodeEvent) {
        let line = HistoryLine { time_us: get_system_time().as_micros() as u64, event };
        let mut bytes = serde_json::to_vec(&line).expect("a history line has only string keys");
        bytes.push(b'\n');
        if self.has_failed {
            // Terminates the line that the failed write may have torn.
            bytes.insert(0, b'\n');
        }
        let result = self.open_file().and_then(|file| file.write_all(&bytes));
        if let (Err(cause), false) = (&result, self.has_failed) {
            tracing::warn!(%cause, "cannot write the history log; events are missing from it");
        }
        self.has_failed = result.is_err();
    }
}
