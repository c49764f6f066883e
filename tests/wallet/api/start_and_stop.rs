//! Starts and stops of a node, as a process and inside a Python program.

use std::fs::{self, File};
use std::io::Write;
use std::process::Command;

use meshpay_runtime::link::RadioDriver;
use meshpay_runtime::{EmbeddedNode, read_channel_list};
use rustix::process::Signal;

use crate::api::embedding::generate_bindings;
use crate::api::port_successor::start_isolated_node;
use crate::api::storage::limit_file_size;
use crate::support::network::{Network, Node};
use crate::support::process::{Exit, Process, wait_until};

#[test]
fn sighup_does_not_kill_a_node_that_waits_for_its_home() {
    let (mut node, _directory) = start_isolated_node();
    node.kill();
    let lock_path = node.home.get_directory().join("home.lock").canonicalize().unwrap();
    let lock = File::open(&lock_path).unwrap();
    // The node gives up after 1 s, which a loaded machine can let pass before the signal.
    wait_until("a node has started after SIGHUP", || {
        lock.lock().unwrap();
        let mut process = Process::spawn(node.create_command(&["node"]));
        let pid = process.get_pid().as_raw_nonzero();
        let has_opened_home = || {
            let mut entries =
                fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
            entries.any(|entry| fs::read_link(entry.path()).is_ok_and(|path| path == lock_path))
        };
        // Until its `exec` is complete, the child has this process's descriptor of the home.
        let is_sleeping =
            || fs::read_to_string(format!("/proc/{pid}/stat")).is_ok_and(|it| it.contains(") S "));
        wait_until("the node waits", || {
            !process.is_running() || is_sleeping() && has_opened_home()
        });
        if process.is_running() {
            process.send_signal(Signal::HUP);
        }
        lock.unlock().unwrap();
        wait_until("the start has ended", || {
            !process.is_running() || process.get_log().contains("configuration reloaded")
        });
        assert!(
            process.is_running() || process.wait_for_exit().is_some(),
            "SIGHUP killed the node"
        );
        process.is_running()
    });
}

#[test]
fn sighup_does_not_kill_a_node_that_reads_its_configuration() {
    let (mut node, directory) = start_isolated_node();
    node.kill();
    let (path, saved_path) = (node.home.get_config_path(), directory.path().join("config.toml"));
    let config = fs::read(&path).unwrap();
    fs::rename(&path, &saved_path).unwrap();
    Exit::run(Command::new("mkfifo").arg(&path)).expect_code(0);
    let mut process = Process::spawn(node.create_command(&["node"]));
    let fifo_path = path.clone();
    let opener = std::thread::spawn(|| File::options().write(true).open(fifo_path).unwrap());
    wait_until("the node has opened its configuration", || opener.is_finished());
    let mut fifo = opener.join().unwrap();
    fifo.write_all(&config).unwrap();
    fs::rename(&saved_path, &path).unwrap();
    process.send_signal(Signal::HUP);
    drop(fifo);
    wait_until("the node has reloaded", || {
        assert!(process.is_running(), "SIGHUP killed the node");
        process.get_log().contains("configuration reloaded")
    });
}

pub fn start_on_full_disk(node: &mut Node) {
    let mut command = Command::new("sh");
    command.args(["-c", r#"ulimit -S -f 0 && exec "$0" node --home "$1""#]);
    command.arg(node.create_command(&[]).get_program()).arg(node.home.get_directory());
    node.process.insert(Process::spawn(command)).wait_for_log("storage failed");
}

#[test]
fn first_start_on_a_full_disk_is_not_reported_as_no_node() {
    let directory = tempfile::tempdir().unwrap();
    let mut node = Node::initialize(&directory.path().join("wallet"), &[]);
    start_on_full_disk(&mut node);
    node.run(&["invoice", "1.00"]).expect_error(5, "full disk");
    limit_file_size(&node, None);
    wait_until("the node sells", || node.run(&["invoice", "1.00"]).code == Some(0));
}

#[test]
fn node_that_starts_on_a_full_disk_tells_its_clients_the_cause() {
    let (mut node, _directory) = start_isolated_node();
    node.kill();
    start_on_full_disk(&mut node);
    node.run(&["invoice", "1.00"]).expect_error(5, "File too large");
    limit_file_size(&node, None);
    node.get_process().wait_for_log("node started");
    wait_until("the node sells", || node.run(&["invoice", "1.00"]).code == Some(0));
}

#[test]
fn channel_list_of_over_64_mib_is_read_back() {
    let mut network = Network::start_line(2);
    network.nodes[0].kill();
    let home = &network.nodes[0].home;
    let mut list = read_channel_list(&home.get_channel_list_path()).unwrap();
    let channel_count = (65 << 20) / meshpay_protocol::codec::encode(&list.channels[0]).len();
    list.channels = vec![list.channels[0].clone(); channel_count];
    home.write_channel_list(&list).unwrap();
    let stored = read_channel_list(&home.get_channel_list_path()).unwrap();
    assert_eq!(stored.channels.len(), channel_count);
}

/// Runs the function `name` of `start_and_stop.py` in a new interpreter.
pub fn run_python_check(name: &str) {
    let directory = tempfile::tempdir().unwrap();
    let mut command = Command::new("python3");
    command.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/wallet/api/start_and_stop.py"));
    command.arg(name).arg(directory.path()).env("PYTHONPATH", generate_bindings());
    assert_eq!(Exit::run(&mut command).expect_code(0).stderr, "");
}

#[test]
#[ignore = "builds the bindings, and needs python3"]
fn embedding_program_exits_cleanly_without_a_stop() {
    (0..20).for_each(|_| run_python_check("exit_without_stop"));
}

#[test]
#[ignore = "builds the bindings, and needs python3"]
fn embedding_program_has_its_directory_back_after_each_concurrent_stop() {
    run_python_check("stop_from_two_threads");
}

#[test]
#[ignore = "builds the bindings, and needs python3"]
fn embedding_program_restarts_its_wallet_beside_a_forked_worker() {
    run_python_check("restart_beside_worker");
    run_python_check("restart_with_port_beside_worker");
}

#[test]
fn embedded_node_waits_for_a_port_that_is_about_to_be_free() {
    let mut network = Network::start_line(2);
    network.nodes[0].kill();
    let home = network.nodes[0].home.clone();
    let config = home.read_config().unwrap();
    let socket = std::net::UdpSocket::bind(config.udp_listen.unwrap()).unwrap();
    std::thread::spawn(move || {
        std::thread::sleep(std::time::Duration::from_millis(200));
        drop(socket);
    });
    let node = EmbeddedNode::start(home, config, None, || None::<RadioDriver>).unwrap();
    let get_info = || node.start_call(async |wallet| wallet.get_info().await)().unwrap();
    wait_until("the channel has resumed", || get_info().balance.max_sendable_cents > 0);
}

#[test]
#[ignore = "builds the bindings, and needs python3"]
fn radio_callback_can_stop_the_node_and_cannot_wait_for_it() {
    run_python_check("call_from_radio_callback");
}

#[test]
#[ignore = "builds the bindings, and needs python3"]
fn embedded_node_that_has_ended_names_the_cause_in_every_call() {
    run_python_check("call_after_corruption");
}
