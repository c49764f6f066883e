//! A worker's append-only log: its history records, and what it needs to resume after a crash.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{File, OpenOptions};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError};

use anyhow::{Context, Result, ensure};
use meshpay_history::{Entry, PaymentStatus, Record};
use meshpay_scenario::NodeId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::clock::Clock;
use crate::control::Assignment;

const VERSION: u32 = 1;

/// One line of the log.
#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Line {
    /// The first line.
    Assignment {
        version: u32,
        assignment: Assignment,
    },
    Start(Clock),
    Addresses(BTreeMap<NodeId, String>),
    /// The client of payment `index` is about to pay this invoice or address.
    Target {
        index: u32,
        text: String,
    },
    /// The supervisor of `node` has applied its first `step_count` steps.
    Steps {
        node: NodeId,
        step_count: usize,
    },
    /// The originated payment bytes of the boot of `node` that started at `boot_unix_us`.
    Traffic {
        node: NodeId,
        boot_unix_us: i64,
        byte_count: u64,
    },
    /// The same count before the storm, which belongs to no figure.
    Baseline {
        node: NodeId,
        boot_unix_us: i64,
        byte_count: u64,
    },
    /// A process ended without a fault, or a fault could not be applied.
    Failure(String),
    /// The run is over, so there is nothing to resume.
    Exit,
    Record(Record),
}

/// What the lines so far amount to.
#[derive(Default)]
pub(super) struct State {
    pub assignment: Option<Assignment>,
    pub clock: Option<Clock>,
    pub addresses: BTreeMap<NodeId, String>,
    pub targets: BTreeMap<u32, String>,
    pub statuses: BTreeMap<u32, PaymentStatus>,
    pub paid_indices: BTreeSet<u32>,
    pub step_counts: BTreeMap<NodeId, usize>,
    pub originated_bytes: BTreeMap<(NodeId, i64), u64>,
    pub baseline_bytes: BTreeMap<(NodeId, i64), u64>,
    pub failures: Vec<String>,
    pub has_exited: bool,
    pub records: Vec<Record>,
}

impl State {
    fn apply_line(&mut self, line: Line) {
        match line {
            Line::Assignment { assignment, .. } => self.assignment = Some(assignment),
            Line::Start(clock) => self.clock = Some(clock),
            Line::Addresses(addresses) => self.addresses.extend(addresses),
            Line::Target { index, text } => drop(self.targets.insert(index, text)),
            Line::Steps { node, step_count } => drop(self.step_counts.insert(node, step_count)),
            Line::Traffic { node, boot_unix_us, byte_count } => {
                self.originated_bytes.insert((node, boot_unix_us), byte_count);
            }
            Line::Baseline { node, boot_unix_us, byte_count } => {
                self.baseline_bytes.insert((node, boot_unix_us), byte_count);
            }
            Line::Failure(message) => self.failures.push(message),
            Line::Exit => self.has_exited = true,
            Line::Record(record) => {
                match record.entry {
                    Entry::Reply { index, status, .. } => drop(self.statuses.insert(index, status)),
                    Entry::Paid { index, .. } => drop(self.paid_indices.insert(index)),
                    _ => {}
                }
                self.records.push(record);
            }
        }
    }
}

pub(super) struct Log {
    path: PathBuf,
    file: File,
    state: Mutex<State>,
}

impl Log {
    /// Replaces the log at `path` with that of a new run.
    pub fn create(path: &Path, assignment: Assignment) -> Result<Self> {
        File::create(path).with_context(|| format!("cannot create {}", path.display()))?;
        let log = Self::open(path)?;
        log.append_line(Line::Assignment { version: VERSION, assignment });
        Ok(log)
    }

    /// Replays the log at `path`, which need not exist.
    pub fn open(path: &Path) -> Result<Self> {
        let mut state = State::default();
        for line in read_lines(path)? {
            if let Line::Assignment { version, .. } = line {
                let path = path.display();
                ensure!(version == VERSION, "{path}: version is {version}; expected {VERSION}");
            }
            state.apply_line(line);
        }
        let mut file = OpenOptions::new().create(true).append(true).open(path)?;
        // Terminates a line that a crash tore.
        file.write_all(b"\n")?;
        Ok(Self { path: path.to_owned(), file, state: Mutex::new(state) })
    }

    pub fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Appends `line` with one unbuffered write. A failed write becomes a failure of the run.
    pub fn append_line(&self, line: Line) {
        let mut bytes = serde_json::to_vec(&line).expect("every line has a JSON form");
        bytes.push(b'\n');
        let mut state = self.lock_state();
        if let Err(error) = (&self.file).write_all(&bytes) {
            state.failures.push(format!("cannot write {}: {error}", self.path.display()));
        }
        state.apply_line(line);
    }
}

/// Reads a file of JSON lines, which need not exist. A line that ends early is skipped, since a
/// crash or a running writer may have torn it; any other invalid line is an error.
pub(super) fn read_lines<T: DeserializeOwned>(path: &Path) -> Result<Vec<T>> {
    let bytes = match std::fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        result => result.with_context(|| format!("cannot read {}", path.display()))?,
    };
    let mut values = Vec::new();
    for (line_number, line) in (1..).zip(bytes.split(|byte| *byte == b'\n')) {
        match serde_json::from_slice(line) {
            Err(error) if error.is_eof() => {}
            result => values
                .push(result.with_context(|| format!("{}, line {line_number}", path.display()))?),
        }
    }
    Ok(values)
}

#[cfg(test)]
mod tests {
    use meshpay_history::Time;

    use super::*;

    #[test]
    fn log_resumes_after_a_write_that_was_torn_at_any_byte() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("worker.jsonl");
        let build_line = |index| {
            Line::Record(Record { time: Time(-1_500), entry: Entry::Paid { index, amount: 9 } })
        };
        Log::open(&path).unwrap().append_line(build_line(1));
        let intact = std::fs::read(&path).unwrap();
        let torn = serde_json::to_vec(&build_line(2)).unwrap();
        for length in 0..torn.len() {
            std::fs::write(&path, [&intact, &torn[..length]].concat()).unwrap();
            Log::open(&path).unwrap().append_line(build_line(3));
            assert_eq!(Log::open(&path).unwrap().lock_state().paid_indices, [1, 3].into());
        }
    }

    #[test]
    fn corrupt_line_is_reported_with_its_number() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("worker.jsonl");
        std::fs::write(&path, "\"exit\"\nnot json\n").unwrap();
        assert!(Log::open(&path).err().unwrap().to_string().ends_with("worker.jsonl, line 2"));
    }
}
