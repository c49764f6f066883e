//! Storage faults and unusable settings at a node's start.

use std::fs;
use std::path::Path;
use std::process::Command;

use crate::support::network::{Network, Node};
use crate::support::process::{Process, assert_contains, wait_until};
use crate::upgrade::compatibility::{VERSION_1, unpack_town};

/// Returns the command that starts `node` so that its first `call` on `path` fails with `errno`.
fn create_faulty_start(node: &Node, path: &Path, call: &str, errno: &str) -> Command {
    let mut command = Command::new("strace");
    // With -D the node is the child, so the test's end kills it.
    command.args(["-Dqf", "-e", &format!("trace={call}"), "-P"]).arg(path);
    command.args(["-e", &format!("inject={call}:error={errno}:when=1")]);
    command.args([env!("CARGO_BIN_EXE_meshpay"), "node", "--home"]).arg(node.home.get_directory());
    command
}

/// Starts `node` with that fault, and waits until it has booted.
fn start_with_error(node: &mut Node, path: &Path, call: &str, errno: &str) {
    let command = create_faulty_start(node, path, call, errno);
    let process = node.process.insert(Process::spawn(command));
    process.wait_for_log("INJECTED");
    wait_until("the node has started", || {
        assert!(process.is_running(), "the node has exited: {}", process.get_log());
        process.get_log().contains("node started")
    });
    wait_until("the node has booted", || node.run(&["balance"]).code == Some(0));
}

#[test]
#[ignore = "needs strace"]
fn read_error_on_a_store_of_version_1_is_retried() {
    let (mut network, _) = unpack_town(VERSION_1);
    let node = &mut network.nodes[0];
    start_with_error(node, &node.home.get_store_path(), "pread64", "EIO");
    assert!(!node.export_history().is_empty());
}

#[test]
#[ignore = "needs strace"]
fn history_log_is_opened_once_its_file_system_is_writable() {
    let mut network = Network::start_line(2);
    let node = &mut network.nodes[0];
    node.kill();
    let path = node.home.get_directory().join("events.jsonl");
    node.edit_config(|config| config.history_log = Some(path.clone()));
    start_with_error(node, &path, "openat", "EROFS");
    network.wait_until_idle();
    network.pay_invoice(0, 1, "1.00");
    assert_contains(&fs::read_to_string(path).unwrap(), "time_us");
}

#[test]
fn check_refuses_a_history_log_with_which_the_node_cannot_start() {
    let directory = tempfile::tempdir().unwrap();
    let node = Node::initialize(&directory.path().join("wallet"), &[]);
    for path in ["missing/events.jsonl", "missing/", ".", "config.toml/events.jsonl"] {
        node.edit_config(|config| config.history_log = Some(path.into()));
        node.run(&["node"]).expect_error(1, path);
        node.run(&["node", "--check"]).expect_error(1, path);
    }
    node.edit_config(|config| config.history_log = Some("events.jsonl".into()));
    node.run(&["node", "--check"]).expect_code(0);
    assert!(!node.home.get_directory().join("events.jsonl").exists());
}

#[test]
#[ignore = "needs strace"]
fn transient_read_error_on_any_file_of_the_start_gives_the_exit_code_for_a_restart() {
    let directory = tempfile::tempdir().unwrap();
    let node = Node::initialize(&directory.path().join("wallet"), &[]);
    for name in ["config.toml", "identity.key", "api.token"] {
        for errno in ["EIO", "ENFILE"] {
            let path = node.home.get_directory().join(name);
            let mut process = Process::spawn(create_faulty_start(&node, &path, "openat", errno));
            assert_eq!(process.wait_for_exit(), Some(5), "{errno} on {name}");
        }
    }
}
