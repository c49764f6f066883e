//! Child processes and their results.

use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use serde_json::Value;

/// Bounds every wait, so that a defect fails a test instead of hanging it.
pub const TIMEOUT: Duration = Duration::from_secs(90);

/// Returns a `meshpay` command with `arguments`. `MESHPAY_TEST_BINARY` selects another release.
pub fn create_command(arguments: &[&str]) -> Command {
    let binary = std::env::var_os("MESHPAY_TEST_BINARY");
    let mut command = Command::new(binary.unwrap_or(env!("CARGO_BIN_EXE_meshpay").into()));
    command.args(arguments).env_remove("MESHPAY_HOME");
    command
}

#[track_caller]
pub fn wait_until(description: &str, mut is_met: impl FnMut() -> bool) {
    let start = Instant::now();
    while !is_met() {
        assert!(start.elapsed() < TIMEOUT, "timed out waiting until {description}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// Repeats `read` after a signal, such as SIGCHLD, which interrupts a read on a socket with a timeout.
pub fn retry_interrupted<T>(mut read: impl FnMut() -> std::io::Result<T>) -> std::io::Result<T> {
    loop {
        match read() {
            Err(error) if error.kind() == std::io::ErrorKind::Interrupted => {}
            result => return result,
        }
    }
}

#[track_caller]
pub fn assert_contains(text: &str, expected: &str) {
    assert!(text.contains(expected), "expected {expected:?} in:\n{text}");
}

/// The result of a command.
#[derive(Debug)]
pub struct Exit {
    pub code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

impl From<Output> for Exit {
    fn from(output: Output) -> Self {
        let decode = |bytes| String::from_utf8(bytes).unwrap();
        Self {
            code: output.status.code(),
            stdout: decode(output.stdout),
            stderr: decode(output.stderr),
        }
    }
}

impl Exit {
    pub fn run(command: &mut Command) -> Self {
        command.output().unwrap().into()
    }

    #[track_caller]
    pub fn expect_code(self, expected_code: i32) -> Self {
        assert_eq!(self.code, Some(expected_code), "{self:#?}");
        self
    }

    #[track_caller]
    pub fn expect_error(self, expected_code: i32, expected_message: &str) {
        assert_contains(&self.expect_code(expected_code).stderr, expected_message);
    }

    #[track_caller]
    pub fn parse_json(&self) -> Value {
        serde_json::from_str(&self.stdout).unwrap_or_else(|error| panic!("{error}: {self:#?}"))
    }
}

/// A background process, killed when it is dropped.
pub struct Process {
    child: Child,
    log: Arc<Mutex<String>>,
}

impl Process {
    /// Starts `command` and collects its standard output and error.
    pub fn spawn(mut command: Command) -> Self {
        let (reader, writer) = std::io::pipe().unwrap();
        command.stdin(Stdio::null()).stdout(writer.try_clone().unwrap()).stderr(writer);
        let child = command.spawn().unwrap_or_else(|error| panic!("{command:?}: {error}"));
        let log = Arc::<Mutex<String>>::default();
        let shared_log = log.clone();
        std::thread::spawn(move || {
            for line in BufReader::new(reader).lines().map_while(Result::ok) {
                shared_log.lock().unwrap().extend([&line, "\n"]);
            }
        });
        Self { child, log }
    }

    pub fn get_pid(&self) -> Pid {
        Pid::from_child(&self.child)
    }

    pub fn get_log(&self) -> String {
        self.log.lock().unwrap().clone()
    }

    #[track_caller]
    pub fn wait_for_log(&self, expected: &str) {
        wait_until(&format!("the log has {expected:?}"), || self.get_log().contains(expected));
    }

    /// After SIGSTOP, returns only once every thread has stopped.
    pub fn send_signal(&self, signal: Signal) {
        kill_process(self.get_pid(), signal).unwrap();
        if signal == Signal::STOP {
            let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
            let status = waitid(WaitId::Pid(self.get_pid()), options).unwrap();
            assert!(status.is_some_and(|it| it.stopped()), "the process exited before SIGSTOP");
        }
    }

    /// The time that all threads have run. Unlike the elapsed time, it does not grow with the machine's load.
    pub fn get_cpu_time(&self) -> Duration {
        const TICK: Duration = Duration::from_millis(10);
        let text = std::fs::read_to_string(format!("/proc/{}/stat", self.child.id())).unwrap();
        // `utime` and `stime` are the 12th and 13th field after the command's name.
        let fields = text.rsplit_once(')').unwrap().1.split_whitespace().skip(11).take(2);
        fields.map(|tick_count| TICK * tick_count.parse().unwrap()).sum()
    }

    pub fn is_running(&mut self) -> bool {
        self.child.try_wait().unwrap().is_none()
    }

    pub fn has_failed(&mut self) -> bool {
        self.child.try_wait().unwrap().is_some_and(|status| !status.success())
    }

    /// Returns the exit code, or `None` after a fatal signal.
    #[track_caller]
    pub fn wait_for_exit(&mut self) -> Option<i32> {
        wait_until("the process has exited", || !self.is_running());
        self.child.wait().unwrap().code()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.child.kill().ok();
        self.child.wait().ok();
        if std::thread::panicking() {
            eprintln!("--- log of process {}:\n{}", self.child.id(), self.get_log());
        }
    }
}

/// Compiles `suspend.c` into `directory`, and returns the library's path.
pub fn build_clock_shim(directory: &Path) -> PathBuf {
    let library = directory.join("suspend.so");
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/wallet/api/suspend.c");
    Exit::run(Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library))
        .expect_code(0);
    library
}
