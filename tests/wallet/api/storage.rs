//! Full, failing, slow, shared and corrupt storage.

use std::fs;
use std::process::Command;

use futures_util::{StreamExt, stream};
use meshpay_protocol::limits::RETAINED_INVOICE_COUNT;
use rustix::process::{Resource, Rlimit, Signal, prlimit};

use crate::api::http::send_request;
use crate::support::network::{DEPOSIT_CENTS, Network, Node, start_single_node};
use crate::support::process::{Process, assert_contains, wait_until};

/// Makes every write past `max_bytes` of a file fail, as a full disk does.
pub fn limit_file_size(node: &Node, max_bytes: Option<u64>) {
    let limit = Rlimit { current: max_bytes, maximum: None };
    prlimit(Some(node.get_process().get_pid()), Resource::Fsize, limit).unwrap();
}

/// Applies the strace `fault` to the node's syncs until the returned process is dropped.
fn inject_sync_fault(node: &Node, fault: &str) -> Process {
    let mut command = Command::new("strace");
    let pid = node.get_process().get_pid().as_raw_nonzero().to_string();
    command.args(["-f", "-p", &pid, "--trace=fdatasync", &format!("--inject=fdatasync:{fault}")]);
    let tracer = Process::spawn(command);
    tracer.wait_for_log("attached");
    tracer
}

/// Pays node 1 while its storage fails with `expected_cause`, then again after `repair_storage`.
fn check_storage_failure(network: &Network, expected_cause: &str, repair_storage: impl FnOnce()) {
    let [payer, payee] = &network.nodes[..] else { panic!("expected two nodes") };
    let address = payee.get_address();
    payer.run(&["pay", &address, "5.00", "--timeout", "3"]).expect_code(3);
    // An accept or a countersignature from the payee would have advanced the channel.
    assert_eq!(payer.run_json(&["channel", "list"])[0]["is_pending"], true);
    payee.get_process().wait_for_log(expected_cause);
    payee.run(&["invoice", "1.00"]).expect_error(5, expected_cause);
    assert_contains(&send_request(payee, "GET", "/metrics", "").body, "meshpay_up 0");

    repair_storage();
    assert_eq!(network.get_idle_balances(), [DEPOSIT_CENTS; 2]);
    payer.run_json(&["pay", &address, "5.00"]);
    assert_eq!(network.get_idle_balances(), [DEPOSIT_CENTS - 500, DEPOSIT_CENTS + 500]);
}

#[test]
fn full_disk_stops_the_node_until_space_returns() {
    let network = Network::start_line(2);
    limit_file_size(&network.nodes[1], Some(0));
    check_storage_failure(&network, "File too large", || limit_file_size(&network.nodes[1], None));
}

#[test]
fn node_that_starts_on_a_full_disk_waits_for_space() {
    let (mut node, _directory) = start_single_node(|_| {});
    let (invoice_id, _) = node.create_invoice("1.00", "");
    node.kill();
    let mut command = Command::new("sh");
    command.args(["-c", r#"ulimit -S -f 0 && exec "$0" node --home "$1""#]);
    command.arg(env!("CARGO_BIN_EXE_meshpay")).arg(node.home.get_directory());
    node.process.insert(Process::spawn(command)).wait_for_log("File too large");
    limit_file_size(&node, None);
    node.get_process().wait_for_log("storage works again");
    assert_eq!(node.run(&["status", &invoice_id, "--json"]).parse_json()["amount_cents"], 100);
}

#[test]
#[ignore = "needs strace and the permission to attach it"]
fn failed_sync_stops_the_node_until_the_device_works() {
    let network = Network::start_line(2);
    let tracer = inject_sync_fault(&network.nodes[1], "error=EIO");
    check_storage_failure(&network, "Input/output error", || drop(tracer));
}

#[test]
#[ignore = "needs strace and the permission to attach it"]
fn stalled_sync_does_not_stall_frame_forwarding() {
    let network = Network::start(3, &[[0, 2]]);
    let tracer = inject_sync_fault(&network.nodes[1], "delay_enter=3600s");
    let mut invoice_command = Process::spawn(network.nodes[1].create_command(&["invoice", "1.00"]));
    let tasks = format!("/proc/{}/task", network.nodes[1].get_process().get_pid().as_raw_nonzero());
    wait_until("a sync is stalled", || {
        let mut tasks = fs::read_dir(&tasks).unwrap().map(|task| task.unwrap().path());
        tasks.any(|task| {
            let call = fs::read_to_string(task.join("syscall")).unwrap_or_default();
            call.starts_with(&format!("{} ", libc::SYS_fdatasync))
        })
    });
    network.pay_invoice(0, 2, "1.00");
    assert!(invoice_command.is_running(), "the invoice was returned before it was durable");
    drop(tracer);
    assert_eq!(invoice_command.wait_for_exit(), Some(0));
}

#[test]
fn second_process_on_a_home_or_data_directory_is_refused() {
    let (node, directory) = start_single_node(|_| {});
    node.run(&["node"]).expect_error(5, "in use by another meshpay process");
    let other = Node::initialize(&directory.path().join("other"), &[]);
    std::os::unix::fs::symlink(node.home.get_data_directory(), other.home.get_data_directory())
        .unwrap();
    other.run(&["node"]).expect_error(5, "data is in use by another meshpay process");
    node.create_invoice("1.00", "");
}

#[test]
fn corrupt_store_is_reported_and_left_in_place() {
    let mut network = Network::start_line(2);
    network.pay_invoice(0, 1, "5.00");
    let balances = network.get_idle_balances();
    let node = &mut network.nodes[1];
    node.create_invoice("1.00", "marker");
    node.kill();
    let path = node.home.get_store_path();
    let original = fs::read(&path).unwrap();
    let mut altered = original.clone();
    for (index, _) in original.windows(6).enumerate().filter(|(_, window)| window == b"marker") {
        altered[index] ^= 1;
    }
    assert_ne!(altered, original);
    let truncated = original[..4096].to_vec();
    for content in [altered, truncated, vec![7; 100_000], Vec::new()] {
        fs::write(&path, &content).unwrap();
        node.run(&["node"]).expect_error(1, "store.redb: the store is corrupt");
        assert!(fs::read(&path).unwrap() == content, "a store of {} bytes changed", content.len());
    }

    // The remedy that the error names.
    fs::rename(node.home.get_data_directory(), network.directory.path().join("corrupt")).unwrap();
    node.start();
    assert_eq!(network.get_idle_balances(), balances);
}

#[test]
fn foreign_store_and_corrupt_channel_list_are_refused() {
    let (mut node, directory) = start_single_node(|_| {});
    let (invoice_id, _) = node.create_invoice("1.00", "");
    let mut process = node.process.take().unwrap();
    process.send_signal(Signal::TERM);
    assert_eq!(process.wait_for_exit(), Some(0));

    let other = Node::initialize(&directory.path().join("other"), &[]);
    fs::create_dir(other.home.get_data_directory()).unwrap();
    fs::copy(node.home.get_store_path(), other.home.get_store_path()).unwrap();
    other.run(&["node"]).expect_error(1, "another identity");

    let path = node.home.get_channel_list_path();
    let original = fs::read(&path).unwrap();
    fs::write(&path, &original[..original.len() - 1]).unwrap();
    node.run(&["node"]).expect_error(1, "channels.bin: malformed");
    fs::write(&path, original).unwrap();
    node.start();
    assert_eq!(node.run(&["status", &invoice_id, "--json"]).parse_json()["amount_cents"], 100);
}

#[tokio::test]
#[ignore = "slow"]
async fn expired_invoices_are_deleted_and_paid_ones_kept() {
    let mut network = Network::start_line(2);
    let (paid_id, invoice) = network.nodes[1].create_invoice("1.00", "");
    network.nodes[0].run_json(&["pay", &invoice]);
    let node = &mut network.nodes[1];
    let unpaid_ids = [(); 2].map(|()| node.create_invoice("1.00", "").0);
    node.kill();
    node.edit_config(|config| config.api_limits.max_requests_per_s = std::num::NonZeroU32::MAX);
    node.start();
    let get_status = |id: &str| node.run(&["status", id, "--json"]).parse_json()["status"].clone();
    wait_until("the invoices have expired", || {
        unpaid_ids.iter().all(|id| get_status(id) == "expired")
    });

    let client = meshpay_daemon::Client::from_home(&node.home);
    let request = serde_json::from_str(r#"{"amount_cents": 1}"#).unwrap();
    let requests = stream::iter(1..RETAINED_INVOICE_COUNT).map(|_| client.create_invoice(&request));
    requests.buffer_unordered(64).for_each(async |invoice| drop(invoice.unwrap())).await;
    assert_eq!(get_status(&paid_id), "paid");
    assert_eq!(unpaid_ids.map(|id| get_status(&id)), [serde_json::Value::Null, "expired".into()]);
}
