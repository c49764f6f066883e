//! The optional log of a node's protocol events, from which the cluster builds a run's history.

use std::fs::{File, OpenOptions};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use meshpay_history::NodeEvent;
use serde::{Deserialize, Serialize};

use crate::HomeError;
use crate::clock::get_system_time;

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
    file: File,
    has_failed: bool,
}

impl HistoryLog {
    pub fn open(path: &Path) -> Result<Self, HomeError> {
        let file = OpenOptions::new().append(true).create(true).mode(0o600).open(path);
        Ok(Self { file: file.map_err(HomeError::wrap_io(path))?, has_failed: false })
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
        let result = self.file.write_all(&bytes);
        if let (Err(cause), false) = (&result, self.has_failed) {
            tracing::warn!(%cause, "cannot write the history log; events are missing from it");
        }
        self.has_failed = result.is_err();
    }
}
