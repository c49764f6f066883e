//! One node's process and files.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use meshpay_daemon::Client;
use meshpay_emulator::process::get_unix_us;
use meshpay_runtime::Home;
use meshpay_scenario::NodeId;
use rustix::process::Signal;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::Directories;
use crate::child::{Process, build_command, describe_log, read_private_bytes};

/// How long the worker waits for the answer of a running node.
pub(super) const CALL_TIMEOUT: Duration = Duration::from_secs(30);
const START_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// What a node's process is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Phase {
    Down,
    Starting,
    Running,
    Paused,
}

pub(super) struct Node {
    pub id: NodeId,
    pub home: Home,
    pub client: Client,
    pub history_path: PathBuf,
    log_path: PathBuf,
    niceness: i32,
    /// The process, and when it started.
    process: Mutex<Option<(Process, i64)>>,
    phase: watch::Sender<Phase>,
}

impl Node {
    pub fn new(id: NodeId, directories: &Directories, niceness: i32) -> Self {
        let home = Home::new(directories.get_home_directory(id));
        let log_directory = directories.get_node_log_directory();
        Self {
            id,
            client: Client::from_home(&home),
            home,
            history_path: log_directory.join(format!("{id}.jsonl")),
            log_path: log_directory.join(format!("{id}.log")),
            niceness,
            process: Mutex::new(None),
            phase: watch::Sender::new(Phase::Down),
        }
    }

    fn lock_process(&self) -> MutexGuard<'_, Option<(Process, i64)>> {
        self.process.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn get_phase(&self) -> Phase {
        *self.phase.borrow()
    }

    /// Waits until the node's phase is one of `phases`, and returns it.
    pub async fn wait_for_phase(&self, phases: &[Phase]) -> Phase {
        let mut receiver = self.phase.subscribe();
        *receiver.wait_for(|phase| phases.contains(phase)).await.expect("self holds the sender")
    }

    /// Starts the process and waits until its API is ready.
    pub async fn start_process(&self) -> Result<()> {
        let address_path = self.home.get_api_address_path();
        remove_path(fs::remove_file, &address_path)?;
        let mut command = build_command("node", &self.log_path)?;
        let process = Process::spawn(command.arg("--home").arg(self.home.get_directory()))?;
        process.set_niceness(self.niceness);
        *self.lock_process() = Some((process, get_unix_us()));
        self.phase.send_replace(Phase::Starting);
        let deadline = Instant::now() + START_TIMEOUT;
        while !address_path.exists() {
            self.check_process()?;
            if Instant::now() > deadline {
                bail!("node {} is not ready after {START_TIMEOUT:?}", self.id);
            }
            sleep(POLL_INTERVAL).await;
        }
        self.phase.send_replace(Phase::Running);
        Ok(())
    }

    /// Returns an error if the process has ended by itself.
    pub fn check_process(&self) -> Result<()> {
        match self.lock_process().as_mut().and_then(|(process, _)| process.poll_exit()) {
            Some(status) => {
                bail!("node {} ended with {status}; {}", self.id, describe_log(&self.log_path))
            }
            None => Ok(()),
        }
    }

    /// Sends SIGKILL and waits until the process is gone.
    pub async fn kill_process(&self) {
        self.send_signal(Signal::KILL);
        self.phase.send_replace(Phase::Down);
        let process = self.lock_process().take();
        let _ = tokio::task::spawn_blocking(move || drop(process)).await;
    }

    pub fn send_signal(&self, signal: Signal) {
        if let Some((process, _)) = self.lock_process().as_mut() {
            process.send_signal(signal);
        }
    }

    /// Freezes or resumes a started process.
    pub fn set_paused(&self, is_paused: bool) {
        let (from, signal, to) = if is_paused {
            (Phase::Running, Signal::STOP, Phase::Paused)
        } else {
            (Phase::Paused, Signal::CONT, Phase::Running)
        };
        if self.get_phase() == from {
            self.send_signal(signal);
            self.phase.send_replace(to);
        }
    }

    /// Returns when the running process started, and its private memory.
    pub fn inspect_process(&self) -> Option<(i64, Option<u64>)> {
        let (pid, boot_unix_us) =
            self.lock_process().as_ref().map(|(process, start)| (process.0.id(), *start))?;
        Some((boot_unix_us, read_private_bytes(pid)))
    }

    /// Copies the data directory while the process is frozen, which gives what a crash would leave.
    pub async fn save_snapshot(&self, snapshot_directory: PathBuf) -> Result<()> {
        let was_running = self.get_phase() == Phase::Running;
        self.set_paused(true);
        while self.lock_process().as_ref().is_some_and(|(process, _)| !process.is_stopped()) {
            sleep(POLL_INTERVAL).await;
        }
        let result =
            replace_directory(snapshot_directory, Some(self.home.get_data_directory())).await;
        self.set_paused(!was_running);
        result
    }

    /// Replaces the data directory of a node that is down with a snapshot, or deletes it.
    pub async fn replace_data(&self, snapshot_directory: Option<PathBuf>) -> Result<()> {
        replace_directory(self.home.get_data_directory(), snapshot_directory).await
    }
}

/// Calls `remove` on `path`, which need not exist.
pub(crate) fn remove_path<'a>(
    remove: impl FnOnce(&'a Path) -> std::io::Result<()>,
    path: &'a Path,
) -> Result<()> {
    match remove(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result.with_context(|| format!("cannot remove {}", path.display())),
    }
}

/// Deletes `target`, and replaces it with a durable copy of the files of `source` if that exists.
async fn replace_directory(target: PathBuf, source: Option<PathBuf>) -> Result<()> {
    tokio::task::spawn_blocking(move || {
        remove_path(fs::remove_dir_all, &target)?;
        let Some(source) = source.filter(|source| source.exists()) else { return Ok(()) };
        copy_files(&source, &target)
            .with_context(|| format!("cannot copy {} to {}", source.display(), target.display()))
    })
    .await?
}

/// The copy appears under its name only when it is complete.
fn copy_files(source: &Path, target: &Path) -> std::io::Result<()> {
    let partial = target.with_extension("partial");
    fs::create_dir_all(&partial)?;
    fs::set_permissions(&partial, fs::metadata(source)?.permissions())?;
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        let path = partial.join(entry.file_name());
        fs::copy(entry.path(), &path)?;
        File::open(path)?.sync_all()?;
    }
    fs::rename(partial, target)
}
