//! Runs the commands of `docs/guide/tutorial.md`.

use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use rustix::process::{Signal, kill_process_group};

use crate::support::network::draw_loopback_address;
use crate::support::process::{Process, assert_contains};

/// A shell whose background jobs end with it.
struct Shell(Process);

impl Drop for Shell {
    fn drop(&mut self) {
        kill_process_group(self.0.get_pid(), Signal::KILL).ok();
    }
}

#[test]
fn tutorial_runs_as_written() {
    let page =
        std::fs::read_to_string(concat!(env!("CARGO_MANIFEST_DIR"), "/docs/guide/tutorial.md"))
            .unwrap();
    let blocks = page.split("```sh\n").skip(1).map(|rest| rest.split_once("```").unwrap().0);
    let script =
        blocks.collect::<String>().replace("127.0.0.1", &draw_loopback_address().to_string());
    let directory = tempfile::tempdir().unwrap();
    let binary_directory = Path::new(env!("CARGO_BIN_EXE_meshpay")).parent().unwrap();
    // `.ci/platforms` puts a wrapper there, which runs the kiosk on another architecture.
    let wrapper_directory = std::env::var_os("MESHPAY_TUTORIAL_PATH");
    let binary_directory = wrapper_directory.as_ref().map_or(binary_directory, Path::new);
    let path = format!("{}:{}", binary_directory.display(), std::env::var("PATH").unwrap());
    let mut command = Command::new("bash");
    command.args(["-euxc", &script]).current_dir(&directory).env("PATH", path).process_group(0);

    let mut shell = Shell(Process::spawn(command));
    assert_eq!(shell.0.wait_for_exit(), Some(0));
    shell.0.wait_for_log("At the ledger   10.50");
    assert!(!shell.0.get_log().contains("No channels"), "a sync did not open a proposed channel");
    for expected in [
        "Paid 2.50",
        "Valid receipt",
        "6.50 to 2 recipients",
        "3.00 of 5.00 left",
        "At the ledger   88.00",
    ] {
        assert_contains(&shell.0.get_log(), expected);
    }
}

#[test]
fn sample_configurations_pass_the_check_that_precedes_a_reload() {
    let directory = tempfile::tempdir().unwrap();
    let node = crate::support::network::Node::initialize(&directory.path().join("wallet"), &[]);
    for page in [
        include_str!("../../../docs/reference/node.md"),
        include_str!("../../../docs/guide/deployment.md"),
    ] {
        let sample = page.split("```toml").nth(1).unwrap().split("```").next().unwrap();
        std::fs::write(node.home.get_config_path(), sample).unwrap();
        node.run(&["node", "--check"]).expect_code(0);
    }
    std::fs::write(node.home.get_config_path(), "max_hop_count = 0").unwrap();
    node.run(&["node", "--check"]).expect_error(1, "max_hop_count = 0");
}
