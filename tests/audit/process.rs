//! Commands and long-running processes.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use rustix::process::{
    Pid, Resource, Rlimit, Signal, WaitId, WaitIdOptions, getrlimit, kill_process, prlimit, waitid,
};

/// Bounds every wait, so that a defect fails the audit instead of hanging it.
pub const TIMEOUT: Duration = Duration::from_secs(180);

/// A process group is orphaned only once, so more early ends of one pause have an unknown cause.
const MAX_PAUSE_ATTEMPT_COUNT: usize = 2;

/// `AUDIT_BINARY` selects another build of `meshpay`, such as an earlier release.
pub fn create_command(arguments: &[&str]) -> Command {
    let binary = std::env::var_os("AUDIT_BINARY").unwrap_or(env!("CARGO_BIN_EXE_meshpay").into());
    let mut command = Command::new(binary);
    command.args(arguments).stdin(Stdio::null());
    command
}

/// Runs `meshpay`, and returns its standard output or its error message.
pub fn run_command(arguments: &[&str]) -> Result<Vec<u8>, String> {
    read_output(&mut create_command(arguments))
}

pub fn read_output(command: &mut Command) -> Result<Vec<u8>, String> {
    let output = tokio::task::block_in_place(|| command.output()).unwrap();
    let describe_error = || format!("{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    output.status.success().then(|| output.stdout.clone()).ok_or_else(describe_error)
}

/// Compiles the library that makes a pause look like a suspend into `directory`.
pub fn build_suspend_library(directory: &Path) -> PathBuf {
    let (source, library) = ("tests/wallet/api/suspend.c", directory.join("suspend.so"));
    read_output(Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library)).unwrap();
    library
}

/// Polls `is_met`, and returns false after [`TIMEOUT`].
pub async fn wait_until<F: Future<Output = bool>>(is_met: impl Fn() -> F) -> bool {
    let start = Instant::now();
    while !is_met().await {
        if start.elapsed() > TIMEOUT {
            return false;
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    true
}

/// A process that can be restarted. It is killed when it is dropped.
pub struct Service {
    arguments: Vec<String>,
    log_path: PathBuf,
    /// The library that stops the monotonic clock in a suspend.
    suspend_library: Option<PathBuf>,
    child: Mutex<Option<Child>>,
}

impl Service {
    pub fn new(arguments: &[&str], log_path: PathBuf, suspend_library: Option<PathBuf>) -> Self {
        let arguments = arguments.iter().map(|&it| it.into()).collect();
        Self { arguments, log_path, suspend_library, child: Mutex::default() }
    }

    pub fn spawn(arguments: &[&str], log_path: PathBuf, suspend_library: Option<PathBuf>) -> Self {
        let service = Self::new(arguments, log_path, suspend_library);
        service.start();
        service
    }

    pub fn start(&self) {
        self.start_with_clock_offset(0);
    }

    /// The offset of the wall clock needs the suspend library.
    pub fn start_with_clock_offset(&self, offset_s: u64) {
        let log = File::options().create(true).append(true).open(&self.log_path).unwrap();
        let mut command = create_command(&[]);
        command.args(&self.arguments).stdout(log.try_clone().unwrap()).stderr(log);
        if let Some(library) = &self.suspend_library {
            command.env("LD_PRELOAD", library).env("SUSPEND_FILE", self.get_suspend_path());
            command.env("WALL_OFFSET_S", offset_s.to_string());
        }
        *self.child.lock().unwrap() = Some(command.spawn().unwrap());
    }

    /// Sends SIGKILL. Returns a description if the process had exited by itself.
    pub fn kill(&self) -> Option<String> {
        let mut child = self.child.lock().unwrap().take()?;
        child.kill().ok();
        let code = child.wait().ok()?.code()?;
        Some(format!("exit code {code}; see {}", self.log_path.display()))
    }

    pub fn send_signal(&self, signal: Signal) {
        if let Some(child) = &*self.child.lock().unwrap() {
            kill_process(Pid::from_child(child), signal).unwrap();
        }
    }

    /// Sends SIGSTOP and waits until every thread has stopped. A thread that waits for the disk can
    /// delay that for seconds, while the others run on.
    pub async fn stop(&self) {
        self.send_signal(Signal::STOP);
        while self.is_executing() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    }

    /// Stops the process for one whole call of `wait`, and leaves it stopped. Returns the start of
    /// that call. A pause that ends early is injected again, and then fails the audit.
    pub async fn stop_during<F: Future<Output = ()>>(
        &self,
        mut wait: impl FnMut() -> F,
    ) -> Instant {
        for _ in 0..MAX_PAUSE_ATTEMPT_COUNT {
            self.stop().await;
            let start = Instant::now();
            wait().await;
            if !self.is_executing() {
                return start;
            }
            println!("{:?} received a SIGCONT that the audit did not send", self.arguments);
        }
        panic!("none of {MAX_PAUSE_ATTEMPT_COUNT} pauses of {:?} held", self.arguments);
    }

    /// Whether the process is neither stopped nor ended. The kernel continues a stopped process when
    /// its process group is orphaned, such as by the exit of the shell that started the audit.
    fn is_executing(&self) -> bool {
        let options = WaitIdOptions::STOPPED
            | WaitIdOptions::EXITED
            | WaitIdOptions::NOHANG
            | WaitIdOptions::NOWAIT;
        let pid = Pid::from_child(self.child.lock().unwrap().as_ref().unwrap());
        waitid(WaitId::Pid(pid), options).unwrap().is_none()
    }

    fn get_suspend_path(&self) -> PathBuf {
        self.log_path.with_extension("suspend")
    }

    /// Holds the monotonic clock of the stopped process back by another `duration_s`.
    pub fn delay_monotonic_clock(&self, duration_s: u64) {
        let file = File::options().create(true).append(true).open(self.get_suspend_path()).unwrap();
        file.set_len(file.metadata().unwrap().len() + duration_s).unwrap();
        assert!(!self.is_executing(), "the clock of {:?} was delayed as it ran", self.arguments);
    }

    /// While `is_full`, every write of the process to a file fails.
    pub fn set_disk_full(&self, is_full: bool) {
        let inherited = getrlimit(Resource::Fsize);
        let limit = if is_full { Rlimit { current: Some(0), ..inherited } } else { inherited };
        if let Some(child) = &*self.child.lock().unwrap() {
            prlimit(Some(Pid::from_child(child)), Resource::Fsize, limit).unwrap();
        }
    }
}

impl Drop for Service {
    fn drop(&mut self) {
        self.kill();
    }
}

/// Pauses a ledger process, and sends it SIGCONT in each of the first `interruption_count` attempts.
async fn check_interrupted_pause(interruption_count: usize) {
    let directory = tempfile::tempdir().unwrap();
    let data_option = format!("--data-dir={}/ledger", directory.path().display());
    let arguments = ["ledger", "serve", "--listen=127.0.0.1:0", &data_option];
    let service = Service::spawn(&arguments, directory.path().join("ledger.log"), None);
    let (mut attempt_count, mut interruption_time) = (0, Instant::now());
    let interrupt_pause = || {
        attempt_count += 1;
        if attempt_count <= interruption_count {
            service.send_signal(Signal::CONT);
            interruption_time = Instant::now();
        }
        async {}
    };
    let start = service.stop_during(interrupt_pause).await;
    assert!(start >= interruption_time, "the pause includes an interruption");
    assert!(!service.is_executing());
}

#[tokio::test]
async fn pause_that_ends_early_is_injected_again() {
    check_interrupted_pause(1).await;
}

#[tokio::test]
#[should_panic(expected = "none of 2 pauses")]
async fn pause_that_never_holds_fails_the_audit() {
    check_interrupted_pause(MAX_PAUSE_ATTEMPT_COUNT).await;
}
