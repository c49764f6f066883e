//! A mock of the system's name resolution, which a process loads in place of `getaddrinfo`.

use std::fs;
use std::net::IpAddr;
use std::process::Command;

use tempfile::TempDir;

use super::process::{Exit, Process, wait_until};

pub struct NameServer(TempDir);

impl NameServer {
    pub fn create() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/wallet/support/name_server.c");
        let library = directory.path().join("name_server.so");
        Exit::run(Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(library))
            .expect_code(0);
        Self(directory)
    }

    /// Returns `command`, whose lookups now go to this mock.
    pub fn attach_command(&self, mut command: Command) -> Command {
        let directory = self.0.path();
        command.env("LD_PRELOAD", directory.join("name_server.so"));
        command.env("MESHPAY_TEST_HOSTS", directory);
        command
    }

    pub fn set_addresses(&self, host: &str, addresses: &[IpAddr]) {
        let lines = addresses.iter().map(|address| format!("{address}\n"));
        fs::write(self.0.path().join(host), String::from_iter(lines)).unwrap();
    }

    /// Makes each further lookup take 4 s.
    #[allow(dead_code, reason = "only the replication tests use it")]
    pub fn delay_answers(&self) {
        fs::write(self.0.path().join("slow"), "").unwrap();
    }

    /// Blocks each further lookup for ever.
    pub fn stop_answering(&self) {
        fs::write(self.0.path().join("silent"), "").unwrap();
    }

    #[allow(dead_code, reason = "only the replication tests use it")]
    pub fn wait_for_answer(&self, process: &Process, host: &str) {
        let path = self.0.path().join(format!("answered-{}-{host}", process.get_pid()));
        wait_until(&format!("the process has looked {host} up"), || path.exists());
    }

    pub fn wait_for_blocked_lookup(&self, host: &str) {
        let path = self.0.path().join(format!("blocked-{host}"));
        wait_until(&format!("a lookup of {host} is blocked"), || path.exists());
    }
}
