//! Lost homes and lost connections.

use std::fs::{self, File};
use std::io::Write;

use meshpay_runtime::Home;
use rustix::process::Signal;
use serde_json::json;

use crate::api::http::{format_request, open_connection, send_request};
use crate::cli::outcomes::wipe_store;
use crate::ledger::closes::find_channel;
use crate::ledger::fence::{back_up_store, restore_store};
use crate::recovery::frozen_channels::{VENDOR, close_with_unseen_payout, restart_vendor};
use crate::support::network::{DEPOSIT_CENTS, Network, Node, PAYMENT_ID, get_text};
use crate::support::process::{Exit, Process, assert_contains, wait_until};

pub fn run_with_input(node: &Node, arguments: &[&str], input: &str) -> Exit {
    let mut file = tempfile::NamedTempFile::new().unwrap();
    file.write_all(input.as_bytes()).unwrap();
    Exit::run(node.create_command(arguments).stdin(File::open(file.path()).unwrap()))
}

#[test]
fn restore_recovers_balances_from_the_peers() {
    let mut network = Network::start_line(3);
    let backup = network.directory.path().join("backup.bin");
    let node = &network.nodes[1];
    fs::copy(node.home.get_channel_list_path(), &backup).unwrap();
    let (config, phrase) = (node.home.read_config().unwrap(), node.run(&["phrase"]).stdout);
    network.pay_invoice(0, 2, "7.00");
    network.pay_invoice(1, 0, "3.00");
    let balances = network.get_idle_balances();
    let other_phrase = network.nodes[0].run(&["phrase"]).stdout;

    network.nodes[1] =
        Node { home: Home::new(network.directory.path().join("new")), process: None };
    let node = &mut network.nodes[1];
    let arguments = ["restore", "--no-ledger", "--channel-list", backup.to_str().unwrap()];
    run_with_input(node, &arguments, &other_phrase).expect_error(1, "another wallet");
    run_with_input(node, &arguments, "one two").expect_error(1, "has 2 words");
    assert!(!node.home.is_initialized());
    run_with_input(node, &arguments, &phrase).expect_code(0);
    assert_eq!(node.home.read_config().unwrap().kind, config.kind);
    node.edit_config(|restored| *restored = config);
    node.start();

    assert_eq!(network.get_idle_balances(), balances);
    let channels = network.nodes[1].run_json(&["channel", "list"]);
    assert_eq!([&channels[0]["phase"], &channels[1]["phase"]], ["open", "open"]);
    let rows = network.nodes[1].export_history();
    assert!(rows.iter().any(|row| row["kind"] == "adjustment"), "{rows:?}");
    network.pay_invoice(0, 2, "1.00");
}

#[test]
fn client_that_disconnects_and_repeats_pays_once() {
    let network = Network::start_line(2);
    let (payer, address) = (&network.nodes[0], network.nodes[1].get_address());
    network.nodes[1].get_process().send_signal(Signal::STOP);
    let body = json!({ "id": PAYMENT_ID, "target": address, "amount_cents": 400 }).to_string();
    let mut connection = open_connection(payer);
    connection.write_all(format_request(payer, "POST", "/v1/payments", &body).as_bytes()).unwrap();
    payer.wait_for_payment_status(PAYMENT_ID, "pending");
    drop(connection);
    network.nodes[1].get_process().send_signal(Signal::CONT);

    let arguments = ["pay", &address, "4.00", "--id", PAYMENT_ID];
    let payment = payer.run_json(&[&arguments[..], &["--repeat"]].concat());
    assert_eq!(payer.run_json(&arguments), payment);
    payer.run(&["pay", &address, "5.00", "--id", PAYMENT_ID]).expect_error(1, "already used");
    assert_eq!(network.get_idle_balances(), [DEPOSIT_CENTS - 400, DEPOSIT_CENTS + 400]);
}

#[test]
fn repeat_after_the_loss_of_the_store_returns_the_receipt() {
    let mut network = Network::start_line(2);
    let address = network.nodes[1].get_address();
    let arguments = ["pay", &address, "4.00", "--id", PAYMENT_ID];
    let receipt = get_text(&network.nodes[0].run_json(&arguments)["receipt"]);
    let balances = network.get_idle_balances();
    let payer = &mut network.nodes[0];
    payer.kill();
    fs::remove_dir_all(payer.home.get_data_directory()).unwrap();
    payer.start();
    assert_eq!(payer.run_json(&[&arguments[..], &["--repeat"]].concat())["receipt"], receipt);
    assert_eq!(network.get_idle_balances(), balances);
}

#[test]
fn pay_command_outlives_a_crash_of_its_node() {
    let mut network = Network::start_line(2);
    let address = network.nodes[1].get_address();
    network.nodes[1].get_process().send_signal(Signal::STOP);
    let payer = &mut network.nodes[0];
    let arguments = ["pay", &address, "4.00", "--id", PAYMENT_ID, "--timeout", "80"];
    let mut command = Process::spawn(payer.create_command(&arguments));
    payer.wait_for_payment_status(PAYMENT_ID, "pending");
    payer.kill();
    payer.start();
    network.nodes[1].get_process().send_signal(Signal::CONT);
    assert_eq!(command.wait_for_exit(), Some(3));
    command.wait_for_log("(interrupted)");
    assert_eq!(network.get_idle_balances(), [DEPOSIT_CENTS; 2]);
}

#[test]
fn saved_payment_does_not_fail_on_a_pending_backup_beside_a_wiped_peer() {
    let mut network = Network::start_line(3);
    let address = network.nodes[2].get_address();
    // Without a resume, the payer signs no lock before the backup.
    network.nodes[..2].iter_mut().for_each(|node| node.kill());
    let payer = &mut network.nodes[0];
    payer.start();
    let arguments = ["pay", &address, "4.00", "--id", PAYMENT_ID, "--timeout", "600"];
    let mut command = Process::spawn(payer.create_command(&arguments));
    payer.wait_for_payment_status(PAYMENT_ID, "pending");
    let backup = back_up_store(payer);
    network.nodes[1].start();
    network.nodes[0].wait_for_payment_status(PAYMENT_ID, "saved");
    assert_eq!(command.wait_for_exit(), Some(0));
    network.wait_until_idle();

    network.nodes.iter_mut().for_each(|node| node.kill());
    restore_store(&mut network.nodes[0], &backup);
    wipe_store(&mut network.nodes[1]);
    network.start_ledger();
    let payer = &mut network.nodes[0];
    payer.start();
    payer.run_json(&["channel", "sync"]);
    wait_until("the channel has resumed", || payer.is_idle());
    let status = payer.run(&["status", PAYMENT_ID, "--json"]).parse_json()["status"].clone();
    assert_eq!(status, "recovering", "only the payee knows the outcome");
    network.nodes[2].start();
    network.nodes[0].wait_for_payment_status(PAYMENT_ID, "saved");
}

/// The vendor has paid node 3 through node 2. Both have returned to earlier stores, and node 2 has answered
/// for their closed channel. `None` if the vendor's store lacks the last signature of node 2, so that no answer counts.
fn try_restoring_beside_closed_channel() -> Option<Network> {
    let mut network = Network::start_line(4);
    let address = network.nodes[3].get_address();
    // The vendor's settlement is the last list, so it stores the countersignature.
    network.pay_invoice(2, VENDOR, "1.00");
    network.wait_until_idle();
    let relay_backup = back_up_store(&network.nodes[2]);
    network.nodes[2].kill();
    restart_vendor(&mut network);
    let payer = &network.nodes[VENDOR];
    wait_until("the resume has ended", || find_channel(&network, VENDOR, 0)["is_pending"] == false);
    // After the restore, the invoice is `checking` until node 2 has answered.
    let (invoice_id, _) = payer.create_invoice("1.00", "");
    let request = json!({
        "id": PAYMENT_ID, "target": address, "amount_cents": 400, "is_first": true,
        "wait": "none", "timeout_ms": 600_000,
    });
    send_request(payer, "POST", "/v1/payments", &request.to_string());
    payer.wait_for_payment_status(PAYMENT_ID, "pending");
    let payer_backup = back_up_store(payer);
    network.nodes[2].start();
    network.nodes[VENDOR].wait_for_payment_status(PAYMENT_ID, "saved");
    network.wait_until_idle();

    network.nodes[3].kill();
    restore_store(&mut network.nodes[VENDOR], &payer_backup);
    restore_store(&mut network.nodes[2], &relay_backup);
    network.nodes[VENDOR].start();
    close_with_unseen_payout(&mut network);
    let is_answered = (0..100).any(|_| {
        std::thread::sleep(std::time::Duration::from_millis(200));
        let exit = network.nodes[VENDOR].run(&["status", &invoice_id, "--json"]);
        exit.parse_json()["status"] == "expired"
    });
    is_answered.then_some(network)
}

#[test]
fn saved_payment_does_not_fail_on_the_final_ranks_of_an_old_peer() {
    let mut network =
        (0..10).find_map(|_| try_restoring_beside_closed_channel()).expect("the answer counts");
    let payment = network.nodes[VENDOR].run(&["status", PAYMENT_ID, "--json"]).parse_json();
    assert_eq!(payment["status"], "recovering", "only the payee knows the outcome");
    network.nodes[3].start();
    network.nodes[VENDOR].wait_for_payment_status(PAYMENT_ID, "saved");
}

#[test]
#[ignore = "slow"]
fn request_that_outwaits_its_deadline_at_a_frozen_node_pays_nothing() {
    let network = Network::start_line(2);
    let (payer, address) = (&network.nodes[0], network.nodes[1].get_address());
    payer.get_process().send_signal(Signal::STOP);
    payer.run(&["pay", &address, "4.00", "--timeout", "2"]).expect_error(4, "--repeat");
    payer.get_process().send_signal(Signal::CONT);
    let request =
        json!({ "id": PAYMENT_ID, "target": address, "amount_cents": 1, "sent_at_ms": 0 });
    assert_contains(
        &send_request(payer, "POST", "/v1/payments", &request.to_string()).body,
        "expired",
    );
    assert_eq!(network.get_idle_balances(), [DEPOSIT_CENTS; 2]);
    assert_eq!(payer.list_history_kinds(), ["deposit", "balance"]);
}
