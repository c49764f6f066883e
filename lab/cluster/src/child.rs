//! Child processes that never outlive their runner.

use std::fs::OpenOptions;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use meshpay_scenario::NodeKind;
use rustix::process::{Pid, Resource, Signal, WaitId, WaitIdOptions};

/// Holds the runner's process id in the environment of its children.
pub const RUNNER_VARIABLE: &str = "MESHPAY_RUNNER_PID";
/// The increase of niceness that halves a thread's scheduling weight on Linux.
const NICENESS_PER_HALVING: i32 = 3;
const MAX_NICENESS: i32 = 19;
/// A machine with more threads per core that are runnable or wait for the disk is saturated.
const MAX_ACTIVE_THREADS_PER_CORE: usize = 8;
/// A kiosk relays for many phones, so it gets 8 times a phone's weight.
const KIOSK_NICENESS_OFFSET: i32 = -3 * NICENESS_PER_HALVING;
/// A killed grandchild stays in its process group until `init` reaps it, which some never do.
const GROUP_EXIT_TIMEOUT: Duration = Duration::from_secs(2);

static CORE_COUNT: LazyLock<usize> =
    LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from));

/// If a cluster runner started this process, makes the kernel kill it when that runner dies. This
/// also ends a stopped process. It has no effect outside Linux.
pub fn bind_to_runner() -> Result<()> {
    let Ok(runner_pid) = std::env::var(RUNNER_VARIABLE) else { return Ok(()) };
    #[cfg(target_os = "linux")]
    rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
    let is_runner_alive = std::os::unix::process::parent_id().to_string() == runner_pid;
    anyhow::ensure!(is_runner_alive, "the cluster runner (process {runner_pid}) has ended");
    Ok(())
}

/// Raises the limit of open files to the hard limit, for one connection per payee and payment in
/// a worker, and two per ledger request in the coordinator.
pub(crate) fn raise_file_limit() {
    let mut limit = rustix::process::getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    // Small scenarios fit the default limit, and a large one names the cause when it fails.
    let _ = rustix::process::setrlimit(Resource::Nofile, limit);
}

/// Returns the niceness of one of `node_count` nodes. Together they weigh about as much with the
/// scheduler as one thread of this process on each core, so that they cannot starve the emulator, the
/// gateways and the clients (`journal/decisions/emulator-process.md`).
pub(crate) fn compute_node_niceness(kind: NodeKind, node_count: usize) -> i32 {
    let own_niceness = rustix::process::getpriority_process(None).unwrap_or(0);
    let halving_count = (node_count / *CORE_COUNT).max(1).ilog2().cast_signed();
    let phone_niceness = MAX_NICENESS.min(own_niceness + halving_count * NICENESS_PER_HALVING);
    match kind {
        NodeKind::Phone => phone_niceness,
        NodeKind::Kiosk => own_niceness.max(phone_niceness + KIOSK_NICENESS_OFFSET),
    }
}

/// Returns whether threads queue up for this machine's processors or disk. Outside Linux it is `false`.
pub(crate) fn is_machine_saturated() -> bool {
    let text = std::fs::read_to_string("/proc/stat").unwrap_or_default();
    let counts = text.lines().filter_map(|line| match line.split_once(' ')? {
        ("procs_running" | "procs_blocked", count) => count.parse::<usize>().ok(),
        _ => None,
    });
    counts.sum::<usize>() > MAX_ACTIVE_THREADS_PER_CORE * *CORE_COUNT
}

/// Returns a command that runs `subcommand` of this executable and appends its diagnostics to
/// `log_path`. It has its own process group, so that Ctrl-C reaches only the runner.
pub(crate) fn build_command(subcommand: &str, log_path: &Path) -> Result<Command> {
    let log = OpenOptions::new().create(true).append(true).open(log_path);
    // Once a build has replaced the executable, the kernel reports a path that does not exist.
    static EXECUTABLE: LazyLock<Option<PathBuf>> = LazyLock::new(|| std::env::current_exe().ok());
    let mut command = Command::new(EXECUTABLE.as_ref().context("cannot find this executable")?);
    command
        .arg(subcommand)
        .env(RUNNER_VARIABLE, std::process::id().to_string())
        .process_group(0)
        .stdin(Stdio::null())
        .stdout(Stdio::null())
        .stderr(log.with_context(|| format!("cannot open {}", log_path.display()))?);
    Ok(command)
}

/// Returns the last line of the log at `log_path`, with the path.
pub(crate) fn describe_log(log_path: &Path) -> String {
    let text = std::fs::read_to_string(log_path).unwrap_or_default();
    format!("{} ends with: {}", log_path.display(), text.lines().next_back().unwrap_or("nothing"))
}

/// A child that is killed and reaped when the value is dropped.
pub(crate) struct Process(pub Child);

impl Process {
    /// Starts `command`. The kernel kills the child when the calling *thread* ends, so this must
    /// not be called inside `spawn_blocking`.
    pub fn spawn(command: &mut Command) -> Result<Self> {
        let context = format!("cannot start {:?}", command.get_program());
        Ok(Self(command.spawn().context(context)?))
    }

    /// Sets the niceness of the main thread and of later threads. The kernel clamps the value.
    pub fn set_niceness(&self, niceness: i32) {
        let _ = rustix::process::setpriority_process(Some(Pid::from_child(&self.0)), niceness);
    }

    /// Returns the exit status if the child has ended.
    pub fn poll_exit(&mut self) -> Option<ExitStatus> {
        self.0.try_wait().ok().flatten()
    }

    /// Sends `signal` unless the child has ended, after which its id may name another process.
    pub fn send_signal(&mut self, signal: Signal) {
        if self.poll_exit().is_none() {
            let _ = rustix::process::kill_process(Pid::from_child(&self.0), signal);
        }
    }

    /// Kills the child with its process group, and waits up to [`GROUP_EXIT_TIMEOUT`] for the members.
    pub fn kill_group(&mut self) {
        let (group, deadline) = (Pid::from_child(&self.0), Instant::now() + GROUP_EXIT_TIMEOUT);
        if self.poll_exit().is_none() {
            let _ = rustix::process::kill_process_group(group, Signal::KILL);
            let _ = self.0.wait();
            while rustix::process::test_kill_process_group(group).is_ok()
                && Instant::now() < deadline
            {
                std::thread::sleep(Duration::from_millis(5));
            }
        }
    }

    /// Returns whether every thread of the child has stopped, or the child has ended.
    pub fn is_stopped(&self) -> bool {
        let options = WaitIdOptions::STOPPED
            | WaitIdOptions::EXITED
            | WaitIdOptions::NOHANG
            | WaitIdOptions::NOWAIT;
        !matches!(rustix::process::waitid(WaitId::Pid(Pid::from_child(&self.0)), options), Ok(None))
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// Returns the resident memory that process `pid` workers with no other, on Linux.
pub(crate) fn read_private_bytes(pid: u32) -> Option<u64> {
    let text = std::fs::read_to_string(format!("/proc/{pid}/smaps_rollup")).ok()?;
    let private_lines = text.lines().filter(|line| line.starts_with("Private_"));
    private_lines.map(|line| Some(line.split_whitespace().nth(1)?.parse::<u64>().ok()? << 10)).sum()
}
