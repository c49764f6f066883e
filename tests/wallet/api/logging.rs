//! The node's log, and its exit codes for a supervisor.

use std::io::{Read, Write};
use std::net::TcpListener;

use rustix::fs::{OFlags, fcntl_setfl};
use rustix::process::{Pid, Signal, kill_process};

use crate::support::network::{Node, start_single_node};
use crate::support::process::wait_until;

/// Kills its process if the test fails.
struct ChildGuard(std::process::Child);

impl Drop for ChildGuard {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}

/// Starts the node with a full pipe as its standard error, and returns the pipe's reader.
fn start_with_full_pipe(node: &Node) -> (ChildGuard, std::io::PipeReader) {
    let (reader, mut writer) = std::io::pipe().unwrap();
    fcntl_setfl(&writer, OFlags::NONBLOCK).unwrap();
    while writer.write(b"\n").is_ok() {}
    fcntl_setfl(&writer, OFlags::empty()).unwrap();
    let child = ChildGuard(node.create_command(&["node"]).stderr(writer).spawn().unwrap());
    wait_until("the node answers", || node.run(&["invoice", "1.00"]).code == Some(0));
    (child, reader)
}

#[test]
fn node_answers_and_stops_while_nobody_reads_its_log() {
    let directory = tempfile::tempdir().unwrap();
    let (mut child, _reader) = start_with_full_pipe(&Node::initialize(directory.path(), &[]));
    kill_process(Pid::from_child(&child.0), Signal::TERM).unwrap();
    wait_until("the node has exited", || child.0.try_wait().unwrap().is_some());
    assert!(child.0.wait().unwrap().success());
}

#[test]
fn log_continues_when_its_reader_does() {
    let directory = tempfile::tempdir().unwrap();
    let (_child, mut reader) = start_with_full_pipe(&Node::initialize(directory.path(), &[]));
    let (mut log, mut buffer) = (String::new(), [0; 4096]);
    while !log.contains("node started") {
        let byte_count = reader.read(&mut buffer).unwrap();
        assert!(byte_count > 0, "the log has ended: {}", log.trim());
        log += &String::from_utf8_lossy(&buffer[..byte_count]);
    }
}

#[test]
fn service_is_restarted_only_after_a_failure_that_may_pass() {
    let unit = include_str!("../../../deploy/meshpay.service");
    let codes = unit.lines().find_map(|line| line.strip_prefix("RestartPreventExitStatus="));
    let is_restarted = |node: &Node| {
        let code = node.run(&["node"]).code.unwrap().to_string();
        codes.is_none_or(|codes| codes.split(' ').all(|it| it != code))
    };
    let (mut node, _directory) = start_single_node(|_| {});
    node.kill();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    node.edit_config(|config| config.api_listen = listener.local_addr().unwrap());
    assert!(is_restarted(&node), "a port in use may become free");
    node.edit_config(|config| config.api_listen.set_port(0));
    std::fs::write(node.home.get_store_path(), [0x55; 1 << 20]).unwrap();
    assert!(!is_restarted(&node), "a corrupt store stays corrupt");
}
