//! A small scenario in a temporary directory, and the processes that run it.

use std::fs;
use std::io::{BufRead, BufReader, Lines};
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdout, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use meshpay_history::{Entry, Reader};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

/// Only a hang reaches it.
const TIMEOUT: Duration = Duration::from_secs(300);

/// Polls `condition` until it holds.
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// Five nodes in a line of channels and radio links. The two ends are also in range of each other.
pub struct Town {
    directory: TempDir,
}

impl Town {
    /// `payments` and `faults` are the rows of their files.
    pub fn create(duration_s: u32, payments: &str, faults: &str) -> Self {
        let town = Self { directory: tempfile::tempdir().unwrap() };
        let pairs = [(0, 1), (1, 2), (2, 3), (3, 4), (0, 4)];
        let channels: String =
            pairs[..4].iter().map(|(a, b)| format!("{a},{b},5000,5000\n")).collect();
        let contacts: String =
            pairs.iter().map(|(a, b)| format!("0,{duration_s},{a},{b}\n")).collect();
        let settings = format!("name = 'line'\nduration_s = {duration_s}\npre_storm_s = 3\n");
        let files = [
            ("scenario.toml", settings + "[fees]\nbase_cents = 1\n"),
            ("nodes.csv", "id,kind\n0,phone\n1,kiosk\n2,kiosk\n3,phone\n4,phone\n".into()),
            ("channels.csv", format!("node_a,node_b,balance_a,balance_b\n{channels}")),
            ("contacts.csv", format!("start_s,end_s,node_a,node_b\n{contacts}")),
            ("payments.csv", format!("time_s,payer,payee,amount,timeout_s,method\n{payments}")),
            ("faults.csv", format!("time_s,node,kind,duration_s,value\n{faults}")),
        ];
        fs::create_dir(town.get_path("scenario")).unwrap();
        for (name, content) in files {
            fs::write(town.get_path("scenario").join(name), content).unwrap();
        }
        town
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    /// Starts `meshpay` with the words of `arguments`, in the town's directory.
    pub fn start_command(&self, arguments: &str) -> Runner {
        let log = tempfile::NamedTempFile::new_in(&self.directory).unwrap();
        let mut child = Command::new(env!("CARGO_BIN_EXE_meshpay"))
            .args(arguments.split_whitespace())
            .current_dir(&self.directory)
            .stdout(Stdio::piped())
            .stderr(log.reopen().unwrap())
            .spawn()
            .unwrap();
        Runner { lines: BufReader::new(child.stdout.take().unwrap()).lines(), child, log }
    }

    /// Returns the live processes that run in the town's directory and have `argument`.
    pub fn list_processes(&self, argument: &str) -> Vec<Pid> {
        let directory = self.directory.path().canonicalize().unwrap();
        let inspect = |path: PathBuf| {
            let command_line = fs::read_to_string(path.join("cmdline")).ok()?;
            let is_match = fs::read_link(path.join("cwd")).ok()? == directory
                && command_line.split('\0').any(|word| word.ends_with(argument));
            Pid::from_raw(path.file_name()?.to_str()?.parse().ok()?).filter(|_| is_match)
        };
        fs::read_dir("/proc").unwrap().flatten().filter_map(|entry| inspect(entry.path())).collect()
    }

    /// Waits until the file `name` contains `text`.
    pub fn wait_for_text(&self, name: &str, text: &str) {
        let has_text =
            || fs::read_to_string(self.get_path(name)).is_ok_and(|all| all.contains(text));
        wait_until(&format!("{name} contains {text}"), has_text);
    }

    pub fn read_history(&self) -> Vec<Entry> {
        Reader::open(&self.get_path("out")).unwrap().map(|record| record.unwrap().entry).collect()
    }

    /// Returns one column of a result file.
    pub fn read_column(&self, file_name: &str, column_name: &str) -> Vec<String> {
        let mut reader = csv::Reader::from_path(self.get_path("out").join(file_name)).unwrap();
        let index = reader.headers().unwrap().iter().position(|it| it == column_name).unwrap();
        reader.records().map(|row| row.unwrap()[index].to_owned()).collect()
    }
}

/// Returns whether process `pid` is stopped by a signal.
pub fn is_stopped(pid: Pid) -> bool {
    let path = Path::new("/proc").join(pid.as_raw_pid().to_string()).join("status");
    fs::read_to_string(path).is_ok_and(|status| status.contains("State:\tT"))
}

/// A `meshpay` process that is killed when the value is dropped.
pub struct Runner {
    child: Child,
    lines: Lines<BufReader<ChildStdout>>,
    log: tempfile::NamedTempFile,
}

impl Runner {
    /// Returns the rest of the next line of output that starts with `prefix`.
    pub fn read_line(&mut self, prefix: &str) -> String {
        let mut lines = self.lines.by_ref().map(Result::unwrap);
        let line = lines.find_map(|line| Some(line.strip_prefix(prefix)?.to_owned()));
        line.unwrap_or_else(|| panic!("no line starts with {prefix:?}: {}", self.read_log()))
    }

    fn read_log(&self) -> String {
        fs::read_to_string(self.log.path()).unwrap()
    }

    pub fn send_signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.child), signal).unwrap();
    }

    /// Waits for the exit, and returns its status with the remaining output and the diagnostics.
    pub fn wait_for_exit(&mut self) -> (ExitStatus, String) {
        let output: String = self.lines.by_ref().map(|line| line.unwrap() + "\n").collect();
        (self.child.wait().unwrap(), output + &self.read_log())
    }

    /// Waits for an exit with `expected_code`, and returns the output.
    pub fn expect_exit(&mut self, expected_code: i32) -> String {
        let (status, output) = self.wait_for_exit();
        assert_eq!(status.code(), Some(expected_code), "{output}");
        output
    }
}

impl Drop for Runner {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
