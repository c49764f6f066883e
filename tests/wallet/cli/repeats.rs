//! A repeated request reports what the first one did, and pays nothing twice.

use std::fs;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::process::Command;
use std::time::Duration;

use meshpay_protocol::text::Contact;
use meshpay_runtime::model::derive_payment_ids;
use serde_json::json;

use crate::api::http::send_request;
use crate::cli::outcomes::wipe_store;
use crate::support::network::{DEPOSIT_CENTS, FEE_CENTS, Network, Node, PAYMENT_ID, get_text};
use crate::support::process::{Exit, Process, assert_contains, wait_until};

const OTHER_ID: &str = "ffeeddccbbaa99887766554433221100";

/// Cancels the invoice `id` of 5.00, and returns the id and the text of its replacement.
fn replace_invoice(vendor: &Node, id: &str) -> (String, String) {
    vendor.run(&["cancel", id]).expect_code(0);
    let invoice = vendor.run_json(&["invoice", "5.00", "--replaces", id]);
    (get_text(&invoice["id"]), get_text(&invoice["text"]))
}

/// Wipes the store of node 0 once its channel holds no receipt of node 2.
pub fn erase_history(network: &mut Network) {
    network.pay_invoice(0, 1, "0.01");
    network.wait_until_idle();
    wipe_store(&mut network.nodes[0]);
    network.wait_until_idle();
}

#[test]
fn repeat_of_a_paid_replacement_is_reported_while_another_of_its_sale_is_recovering() {
    let mut network = Network::start_line(3);
    let (original_id, original) = network.nodes[2].create_invoice("5.00", "");
    let (_, replacement) = replace_invoice(&network.nodes[2], &original_id);
    network.nodes[0].run_json(&["pay", &replacement, "--id", PAYMENT_ID]);
    erase_history(&mut network);
    network.nodes[2].kill();
    for (invoice, id) in [(original, OTHER_ID), (replacement, PAYMENT_ID)] {
        let arguments = ["pay", &invoice, "--id", id, "--repeat", "--timeout=1", "--json"];
        assert_eq!(network.nodes[0].run(&arguments).expect_code(4).parse_json()["id"], id);
    }
    network.nodes[2].start();
    network.nodes[0].wait_for_payment_status(PAYMENT_ID, "saved");
}

#[test]
fn repeat_does_not_cancel_a_pending_payment_of_its_sale() {
    request_older_replacement(true);
}

#[test]
fn payment_of_an_older_replacement_does_not_cancel_that_of_the_newer() {
    request_older_replacement(false);
}

fn request_older_replacement(is_repeat: bool) {
    let mut network = Network::start_line(2);
    let (original_id, _) = network.nodes[1].create_invoice("5.00", "");
    let (older_id, older) = replace_invoice(&network.nodes[1], &original_id);
    let (_, newer) = replace_invoice(&network.nodes[1], &older_id);
    network.nodes[1].kill();
    let payer = &network.nodes[0];
    let mut statuses = Vec::new();
    for (id, target, is_repeat) in [(PAYMENT_ID, newer, false), (OTHER_ID, older, is_repeat)] {
        let request = json!({
            "id": id, "target": target, "is_repeat": is_repeat, "wait": "none", "timeout_ms": 600_000
        });
        statuses.push(send_request(payer, "POST", "/v1/payments", &request.to_string()).status);
    }
    assert_eq!(
        payer.run(&["status", PAYMENT_ID, "--json"]).parse_json()["status"],
        "pending",
        "the newer invoice's payment has ended"
    );
    assert_eq!(statuses, [200, if is_repeat { 200 } else { 409 }]);
}

#[test]
fn newer_replacement_is_paid_once_the_payee_has_refused_the_older() {
    let mut network = Network::start_line(2);
    let (original_id, _) = network.nodes[1].create_invoice("5.00", "");
    let (older_id, older) = replace_invoice(&network.nodes[1], &original_id);
    network.nodes[1].kill();
    let request = json!({ "id": PAYMENT_ID, "target": older, "is_first": true, "wait": "none", "timeout_ms": 600_000 });
    send_request(&network.nodes[0], "POST", "/v1/payments", &request.to_string());
    network.nodes[1].start();
    let newer = network.nodes[1].run_json(&["invoice", "5.00", "--replaces", &older_id]);
    network.nodes[0].wait_for_payment_status(PAYMENT_ID, "failed");
    network.nodes[0].run_json(&["pay", &get_text(&newer["text"])]);
    assert_eq!(network.get_idle_balances()[1], DEPOSIT_CENTS + 500);
}

#[test]
fn unknown_payment_does_not_hold_a_fresh_invoice() {
    let mut network = Network::start_line(3);
    for index in [0, 2] {
        crate::cli::outcomes::wipe_store(&mut network.nodes[index]);
    }
    network.wait_until_idle();
    let (_, invoice) = network.nodes[2].create_invoice("5.00", "");
    network.nodes[0].run(&["pay", &invoice, "--id", PAYMENT_ID]).expect_code(4);
    network.nodes[0].wait_for_payment_status(PAYMENT_ID, "unknown");
    network.nodes[0].run_json(&["pay", &invoice]);
    assert_eq!(network.get_idle_balances()[2], DEPOSIT_CENTS + 500);
}

#[test]
fn failed_id_does_not_pay_after_a_disk_loss() {
    let mut network = Network::start_line(3);
    let address = network.nodes[2].get_address();
    let arguments = ["pay", &address, "20.00", "--id", PAYMENT_ID];
    network.nodes[0].run(&[&arguments[..], &["--max-fee=0c"]].concat()).expect_code(3);
    erase_history(&mut network);
    assert_contains(&network.nodes[0].run(&arguments).expect_code(3).stdout, "--first");
    network.nodes[0].run_json(&["pay", &address, "1.00", "--id", OTHER_ID, "--first"]);
    assert_eq!(network.get_idle_balances()[2], DEPOSIT_CENTS + 100);
}

#[test]
#[ignore = "slow"]
fn refund_and_batch_row_that_a_retry_paid_are_reported_as_paid_after_a_disk_loss() {
    let mut network = Network::start_line(3);
    let receipt = get_text(&network.pay_invoice(2, 0, "5.00")["receipt"]);
    let path = network.directory.path().join("list.csv");
    fs::write(&path, format!("address,amount\n{},3\n", network.nodes[2].get_address())).unwrap();
    let run_commands = |node: &Node, option, expected_code| {
        node.run(&["refund", &receipt, option]).expect_code(expected_code);
        node.run(&["pay-all", path.to_str().unwrap(), "--batch=aid", option])
            .expect_code(expected_code);
    };
    for (option, expected_code) in [("--max-fee=0c", 3), ("--max-fee=0c", 3), ("--json", 0)] {
        run_commands(&network.nodes[0], option, expected_code);
    }
    erase_history(&mut network);
    fs::remove_file(path.with_extension("aid.result.csv")).unwrap();
    run_commands(&network.nodes[0], "--force", 0);
    assert_eq!(network.get_idle_balances()[2], DEPOSIT_CENTS - FEE_CENTS + 300);
}

#[test]
fn refund_after_an_equal_payment_needs_force() {
    let network = Network::start_line(2);
    let [first, second, third] =
        [(); 3].map(|()| get_text(&network.pay_invoice(0, 1, "7.35")["receipt"]));
    let vendor = &network.nodes[1];
    // The refund of one sale is no repayment of another.
    for receipt in [first, second] {
        vendor.run_json(&["refund", &receipt]);
    }
    vendor.run_json(&["pay", &network.nodes[0].get_address(), "7.35"]);
    vendor.run(&["refund", &third]).expect_error(1, "the same amount recently");
    vendor.run_json(&["refund", &third, "--force"]);
}

/// Counts the payments of `node` that are not proven older than a day, which a refund may duplicate.
pub fn count_recent_payments(node: &Node) -> usize {
    let body = send_request(node, "GET", "/v1/history?max_age_s=86400", "").body;
    let page: serde_json::Value = serde_json::from_str(&body).unwrap();
    page["entries"].as_array().unwrap().iter().filter(|entry| entry["kind"] == "sent").count()
}

#[test]
fn only_ledger_time_proves_the_age_of_a_payment_after_a_restart() {
    const DAY_S: u64 = 86_400;
    let mut network = Network::start_line(2);
    network.pay_invoice(0, 1, "3.00");
    for offset_s in [60 - jiff::Timestamp::now().as_second(), 2 * DAY_S as i64] {
        network.nodes[0].kill();
        network.nodes[0].home.write_clock_offset(offset_s).unwrap();
        network.nodes[0].start();
        network.wait_until_idle();
        assert_eq!(count_recent_payments(&network.nodes[0]), 1);
    }
    network.start_ledger();
    network.advance_ledger_clock(Duration::from_secs(2 * DAY_S));
    network.nodes[0].run_json(&["channel", "sync"]);
    assert_eq!(count_recent_payments(&network.nodes[0]), 0);
}

#[test]
fn refund_during_an_equal_payment_needs_force() {
    let mut network = Network::start_line(2);
    let [first, second] = [(); 2].map(|()| get_text(&network.pay_invoice(0, 1, "3.00")["receipt"]));
    let address = network.nodes[0].get_address();
    network.wait_until_idle();
    network.nodes[0].kill();
    let vendor = &network.nodes[1];
    let start_payment = |id: &str| {
        let request = json!({
            "id": id, "target": address, "amount_cents": 300, "wait": "none", "timeout_ms": 600_000
        });
        assert_eq!(send_request(vendor, "POST", "/v1/payments", &request.to_string()).status, 200);
    };
    let prepare_refund = |receipt: &str| -> serde_json::Value {
        let request = json!({ "text": receipt }).to_string();
        serde_json::from_str(&send_request(vendor, "POST", "/v1/refunds", &request).body).unwrap()
    };
    // The active refund of one sale is no repayment of another.
    start_payment(&get_text(&prepare_refund(&first)["id"]));
    assert_eq!(prepare_refund(&second)["warnings"], json!([]));
    start_payment(PAYMENT_ID);
    vendor.run(&["refund", &second, "--timeout=1"]).expect_error(1, PAYMENT_ID);
}

#[test]
#[ignore = "slow"]
fn refusal_for_unverified_history_also_names_an_equal_payment() {
    let mut network = Network::start_line(3);
    let receipt = get_text(&network.pay_invoice(0, 1, "3.00")["receipt"]);
    let (path, address) =
        (network.directory.path().join("list.csv"), network.nodes[0].get_address());
    fs::write(&path, format!("address,amount\n{address},3\n")).unwrap();
    network.nodes[1].run_json(&["pay", &address, "3.00"]);
    network.nodes.iter_mut().for_each(Node::kill);
    network.nodes[1].start();
    for arguments in
        [&["refund", &receipt][..], &["pay-all", path.to_str().unwrap(), "--batch=aid"]]
    {
        let exit = network.nodes[1].run(arguments).expect_code(1);
        assert_contains(&exit.stderr, "from a backup");
        assert_contains(&exit.stderr, "the same amount");
    }
}

#[test]
fn refund_is_linked_to_its_sale_after_many_failed_attempts() {
    let network = Network::start_line(2);
    let (sale_id, address) =
        (get_text(&network.pay_invoice(0, 1, "3.00")["id"]), network.nodes[0].get_address());
    let key = address.parse::<Contact>().unwrap().key;
    let id = derive_payment_ids("refund", key, 500, &sale_id)[0].to_string();
    network.nodes[1].run_json(&["pay", &address, "3.00", "--id", &id]);
    network.wait_until_idle();
    for node in &network.nodes {
        assert_eq!(node.run_json(&["history"])["entries"][0]["refund_of"], sale_id);
    }
}

#[test]
fn forced_batch_does_not_fail_a_paid_row_whose_recipient_is_away() {
    let mut network = Network::start_line(3);
    let path = network.directory.path().join("list.csv");
    fs::write(&path, format!("address,amount\n{},5\n", network.nodes[2].get_address())).unwrap();
    let batch = ["pay-all", path.to_str().unwrap(), "--batch", "aid"];
    network.nodes[0].run(&batch).expect_code(0);
    erase_history(&mut network);
    network.nodes[2].kill();
    let result_path = network.directory.path().join("rerun.csv");
    let rerun = [&batch[..], &["--force", "--out", result_path.to_str().unwrap()]].concat();
    let exit = network.nodes[0].run(&[&rerun[..], &["--timeout=2"]].concat());
    assert_contains(&fs::read_to_string(&result_path).unwrap(), ",running,");
    exit.expect_code(4);
    // A row that never started is `running` too, so the advice must not drop it.
    network.nodes[0].run(&batch).expect_error(1, "check with those that it shows as running");
    network.nodes[2].start();
    network.wait_until_idle();
    network.nodes[0].run(&rerun).expect_code(0);
    assert_eq!(network.get_idle_balances()[2], DEPOSIT_CENTS + 500);
}

#[test]
fn repeat_after_its_timeout_reports_the_saved_payment() {
    let network = Network::start_line(2);
    let (payer, target) = (&network.nodes[0], network.nodes[1].get_address());
    payer.run_json(&["pay", &target, "4.00", "--id", PAYMENT_ID]);
    let send_late_request = |id: &str, amount_cents: u64| {
        let body =
            json!({ "id": id, "target": target, "amount_cents": amount_cents, "sent_at_ms": 1000 });
        send_request(payer, "POST", "/v1/payments", &body.to_string()).parse_json()
    };
    assert_eq!(send_late_request(PAYMENT_ID, 400)["status"], "saved");
    assert_eq!(send_late_request(PAYMENT_ID, 500)["code"], "conflict");
    assert_eq!(send_late_request(OTHER_ID, 400)["code"], "expired");
    assert_eq!(network.get_idle_balances()[1], DEPOSIT_CENTS + 400);
}

/// Runs `arguments` at `node`, and calls `interrupt` before the command's request `request_index`.
/// Each request first reads the API's address, which a named pipe delays. Returns `None` if the
/// command ends before that request.
fn run_with_interruption(
    node: &Node,
    arguments: &[&str],
    request_index: usize,
    interrupt: impl FnOnce(),
) -> Option<Exit> {
    let path = node.home.get_api_address_path();
    let (address, next_path) = (fs::read(&path).unwrap(), path.with_extension("next"));
    let replace_with_pipe = || {
        Exit::run(Command::new("mkfifo").arg(&next_path)).expect_code(0);
        fs::rename(&next_path, &path).unwrap();
    };
    let replace_with_file = || {
        fs::write(&next_path, &address).unwrap();
        fs::rename(&next_path, &path).unwrap();
    };
    replace_with_pipe();
    let mut command = node.create_command(arguments);
    let run = std::thread::spawn(move || Exit::run(&mut command));
    let open_pipe = || {
        let mut pipe = None;
        wait_until("the command reads the address or ends", || {
            pipe = fs::File::options().write(true).custom_flags(libc::O_NONBLOCK).open(&path).ok();
            pipe.is_some() || run.is_finished()
        });
        pipe
    };
    for _ in 0..request_index {
        let Some(mut pipe) = open_pipe() else { break };
        replace_with_pipe();
        pipe.write_all(&address).unwrap();
    }
    let pipe = open_pipe();
    replace_with_file();
    interrupt();
    pipe?.write_all(&address).unwrap();
    Some(run.join().unwrap())
}

#[test]
#[ignore = "slow"]
fn rerun_is_no_duplicate_of_its_own_payment_that_fails_meanwhile() {
    let mut network = Network::start_line(3);
    let (path, address) =
        (network.directory.path().join("list.csv"), network.nodes[2].get_address());
    network.nodes[2].kill();
    let payer = &network.nodes[0];
    for request_index in 0.. {
        fs::write(&path, format!("address,amount\n{address},1\n")).unwrap();
        let name = format!("round {request_index}");
        let batch = ["pay-all", path.to_str().unwrap(), "--batch", &name, "--timeout=600"];
        let first_run = Process::spawn(payer.create_command(&batch));
        let get_active_id = || payer.run_json(&["status"])["active_payments"][0]["id"].clone();
        wait_until("the row has a payment", || get_active_id().is_string());
        drop(first_run);
        let id = get_text(&get_active_id());
        let dry_run = [&batch[..], &["--dry-run"]].concat();
        let cancel_payment = || _ = payer.run(&["cancel", &id]);
        let Some(exit) = run_with_interruption(payer, &dry_run, request_index, cancel_payment)
        else {
            return assert!(request_index > 3, "the command reads the node's records");
        };
        assert_ne!(exit.code, Some(1), "before request {request_index}: {}", exit.stderr);
    }
}
