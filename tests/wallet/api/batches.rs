//! Batches through the HTTP API and the bindings. `cli/agency.rs` tests the rules that they share with `pay-all`.

use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::process::Command;

use meshpay_protocol::NodeKey;
use meshpay_protocol::text::Contact;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::api::embedding::generate_bindings;
use crate::api::http::{Response, exchange_text, format_request, open_connection, send_request};
use crate::support::network::{DEPOSIT_CENTS, Network, Node, get_text};
use crate::support::process::{Process, wait_until};

const PATH: &str = "/v1/batches";

/// A line of three nodes, whose middle one pays 10.00 to each of the others.
struct Payout {
    network: Network,
    addresses: [String; 2],
}

impl Payout {
    fn start() -> Self {
        let network = Network::start_line(3);
        let addresses = [0, 2].map(|index| network.nodes[index].get_address());
        Self { network, addresses }
    }

    /// Returns a request for the batch "Week 1", with the further or replaced `fields`.
    fn format_body(&self, fields: Value) -> String {
        let recipients =
            self.addresses.each_ref().map(|it| json!({ "address": it, "amount_cents": 1000 }));
        let mut body = json!({ "batch": "Week 1", "recipients": recipients });
        body.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
        body.to_string()
    }

    fn send_batch(&self, fields: Value) -> Response {
        send_request(&self.network.nodes[1], "POST", PATH, &self.format_body(fields))
    }

    /// Sends a request with one payment at a time, and does not read its answer.
    fn start_batch(&self) -> TcpStream {
        let payer = &self.network.nodes[1];
        let body = self.format_body(json!({ "parallel_count": 1, "timeout_ms": 80_000 }));
        let mut stream = open_connection(payer);
        stream.write_all(format_request(payer, "POST", PATH, &body).as_bytes()).unwrap();
        stream
    }

    fn list_active_payees(&self) -> Vec<NodeKey> {
        let payments = send_request(&self.network.nodes[1], "GET", "/v1/payments", "").parse_json();
        payments
            .as_array()
            .unwrap()
            .iter()
            .map(|it| get_text(&it["payee_key"]).parse().unwrap())
            .collect()
    }

    fn wait_for_running_row(&self, row_index: usize) {
        let key = self.addresses[row_index].parse::<Contact>().unwrap().key;
        wait_until("the row is running", || self.list_active_payees() == [key]);
    }

    fn count_runs(&self) -> usize {
        let entries = fs::read_dir(self.network.nodes[1].home.get_directory()).unwrap();
        entries
            .filter(|it| {
                it.as_ref().unwrap().file_name().to_string_lossy().starts_with("pay-all.run-")
            })
            .count()
    }

    #[track_caller]
    fn expect_received(&self, expected_cents: [i64; 2]) {
        let balances = self.network.get_idle_balances();
        assert_eq!([balances[0] - DEPOSIT_CENTS, balances[2] - DEPOSIT_CENTS], expected_cents);
    }
}

#[track_caller]
fn list_statuses(response: &Response) -> Vec<String> {
    assert_eq!(response.status, 200, "{response:?}");
    response.parse_json()["rows"]
        .as_array()
        .unwrap()
        .iter()
        .map(|row| get_text(&row["status"]))
        .collect()
}

#[track_caller]
fn expect_refusal(response: &Response, expected_code: &str) {
    assert_eq!(response.status, 409, "{response:?}");
    assert_eq!(response.parse_json()["summary"]["code"], expected_code, "{response:?}");
}

#[test]
fn repeated_request_pays_only_the_failed_row() {
    let mut payout = Payout::start();
    assert_eq!(list_statuses(&payout.send_batch(json!({ "is_dry_run": true }))), ["due"; 2]);
    payout.expect_received([0, 0]);
    payout.network.nodes[2].kill();
    let first = payout.send_batch(json!({ "timeout_ms": 3000, "total_cents": 2000 }));
    assert_eq!(list_statuses(&first), ["paid", "failed"]);
    assert!(first.parse_json()["rows"][1]["failure"]["summary"]["code"].is_string(), "{first:?}");
    payout.network.nodes[2].start();
    payout.expect_received([1000, 0]);

    let second = payout.send_batch(json!({}));
    assert_eq!(list_statuses(&second), ["paid"; 2]);
    assert_eq!(second.parse_json()["rows"][0], first.parse_json()["rows"][0]);
    assert_eq!(payout.send_batch(json!({ "batch": "week-1" })).body, second.body);
    let receipt = get_text(&second.parse_json()["rows"][1]["receipt"]);
    payout.network.nodes[0].run_json(&[
        "receipt",
        "verify",
        &receipt,
        "--payee",
        &payout.addresses[1],
    ]);
    expect_refusal(&payout.send_batch(json!({ "batch": "Weak 1" })), "error_batch_repeats");
    expect_refusal(&payout.send_batch(json!({ "batch": "Week >1" })), "error_batch_name");
    payout.expect_received([1000, 1000]);

    let next = payout.send_batch(json!({ "batch": "Week 2", "after": ["Week 1"] }));
    assert_eq!(list_statuses(&next), ["paid"; 2]);
    payout.expect_received([2000, 2000]);
}

#[test]
fn request_after_a_crash_in_mid_batch_pays_the_rest() {
    let mut payout = Payout::start();
    payout.network.nodes[2].get_process().send_signal(Signal::STOP);
    let _stream = payout.start_batch();
    payout.wait_for_running_row(1);
    payout.network.nodes[1].kill();
    payout.network.nodes[1].start();
    payout.network.nodes[2].get_process().send_signal(Signal::CONT);
    wait_until("the interrupted payment is final", || payout.list_active_payees().is_empty());
    for _ in 0..2 {
        assert_eq!(list_statuses(&payout.send_batch(json!({}))), ["paid"; 2]);
    }
    payout.expect_received([1000, 1000]);
    assert_eq!(payout.count_runs(), 0);
}

#[test]
fn command_and_request_share_one_batch() {
    let payout = Payout::start();
    let (nodes, path) = (&payout.network.nodes, payout.network.directory.path().join("list.csv"));
    fs::write(&path, format!("address,amount\n{},10\n", payout.addresses[1])).unwrap();
    let run_command = |name| nodes[1].run(&["pay-all", path.to_str().unwrap(), "--batch", name]);
    nodes[0].get_process().send_signal(Signal::STOP);
    let stream = payout.start_batch();
    payout.wait_for_running_row(0);
    // The request has yet to start the command's row.
    run_command("Weak 1").expect_error(1, "pass --after \"Week 1\"");

    drop(stream);
    wait_until("the request has ended", || payout.count_runs() == 0);
    nodes[0].get_process().send_signal(Signal::CONT);
    wait_until("the first row is final", || payout.list_active_payees().is_empty());
    payout.expect_received([1000, 0]);
    run_command("Week 1").expect_code(0);
    assert_eq!(list_statuses(&payout.send_batch(json!({}))), ["paid"; 2]);
    payout.expect_received([1000, 1000]);
}

#[test]
fn concurrent_requests_pay_once_and_are_limited() {
    let payout = Payout::start();
    payout.network.nodes[0].get_process().send_signal(Signal::STOP);
    let _streams = [(); 8].map(|()| payout.start_batch());
    wait_until("all requests have passed their checks", || payout.count_runs() == 8);
    payout.send_batch(json!({})).expect_error(429, "8 batches are running");
    payout.network.nodes[0].get_process().send_signal(Signal::CONT);
    wait_until("all requests have ended", || payout.count_runs() == 0);
    payout.expect_received([1000, 1000]);
}

#[test]
fn wallet_that_has_lost_history_needs_force_and_pays_nobody_twice() {
    let mut payout = Payout::start();
    assert_eq!(list_statuses(&payout.send_batch(json!({}))), ["paid"; 2]);
    // A channel keeps its latest receipt, which a restored node finds there.
    payout.network.pay_invoice(1, 0, "1.00");
    payout.network.wait_until_idle();
    let payer = &mut payout.network.nodes[1];
    payer.kill();
    fs::remove_dir_all(payer.home.get_data_directory()).unwrap();
    payer.start();
    payout.network.wait_until_idle();
    expect_refusal(&payout.send_batch(json!({})), "error_batch_history");
    assert_eq!(list_statuses(&payout.send_batch(json!({ "force": true }))), ["paid"; 2]);
    payout.expect_received([1100, 1000]);
}

#[test]
fn invalid_request_names_the_cause_and_pays_nobody() {
    let payout = Payout::start();
    let (payer, [first, second]) = (&payout.network.nodes[1], &payout.addresses);
    let add_row = |address: &str, amount_cents: u64| json!({ "recipients": [{ "address": first, "amount_cents": 1 }, { "address": address, "amount_cents": amount_cents }] });
    for (fields, expected_status, expected_message) in [
        (add_row("mpa1x", 1), 400, "recipient 2: address is \"mpa1x\""),
        (add_row(first, 2), 400, "recipient 2: the address is the wallet of recipient 1 again"),
        (add_row(second, 0), 400, "amount_cents of recipient 2 is 0"),
        (add_row(second, u64::MAX), 400, "amount_cents of recipient 2 is 18446744073709551615"),
        (add_row(&payer.get_address(), 1), 400, "this wallet's own address"),
        (add_row(second, 20_000), 409, "needs 200.01 and the relays' fees"),
        (json!({ "recipients": [] }), 400, "the length of recipients is 0"),
        (json!({ "total_cents": 20 }), 400, "add up to 2000, but total_cents is 20"),
        (json!({ "batch": "?" }), 400, "batch is \"?\": expected a letter or a digit"),
        (json!({ "after": vec!["a"; 101] }), 400, "the length of after is 101"),
        (json!({ "parallel_count": 0 }), 400, "parallel_count is 0"),
        (json!({ "timeout_ms": 999 }), 400, "timeout_ms is 999"),
    ] {
        payout.send_batch(fields).expect_error(expected_status, expected_message);
    }
    for scope in ["till", "monitor"] {
        let token =
            get_text(&payer.run_json(&["token", "create", scope, "--scope", scope])["token"]);
        let request = format_request(payer, "POST", PATH, &payout.format_body(json!({})));
        let request = request.replace(&payer.home.read_token().unwrap(), &token);
        exchange_text(payer, &request).expect_error(403, "lacks POST /v1/batches");
    }
    payout.expect_received([0, 0]);
}

fn send_list(node: &Node, addresses: impl Iterator<Item = String>) -> Response {
    let recipients =
        Vec::from_iter(addresses.map(|it| json!({ "address": it, "amount_cents": 2 })));
    send_request(
        node,
        "POST",
        PATH,
        &json!({ "batch": "aid", "recipients": recipients }).to_string(),
    )
}

#[test]
fn request_has_at_most_ten_thousand_recipients() {
    let network = Network::start_line(2);
    let node = &network.nodes[0];
    let contact: Contact = node.get_address().parse().unwrap();
    let addresses = (0..10_000).map(|_| {
        let key = meshpay_protocol::Identity::from_seed(&rand::random()).key();
        Contact { key, ..contact.clone() }.to_string()
    });
    send_list(node, addresses).expect_error(409, "the batch needs 200.00");
    // The count is refused before any row is parsed, and the longest addresses fit in the body.
    let create_rows = |count| std::iter::repeat_n("x".repeat(466), count);
    send_list(node, create_rows(10_001)).expect_error(400, "is 10001; expected 1 to 10000");
}

#[test]
#[ignore = "builds the bindings, and needs python3"]
fn python_app_finishes_a_batch_after_a_restart() {
    let directory = generate_bindings();
    let mut payout = Payout::start();
    payout.network.start_ledger();
    let nodes = &mut payout.network.nodes;
    nodes[1].kill();
    // An app's home has no token.
    let (home, token_path) =
        (nodes[1].home.get_directory().to_owned(), nodes[1].home.get_token_path());
    fs::rename(&token_path, home.join("token.backup")).unwrap();
    let mut command = Command::new("python3");
    command.env("PYTHONPATH", directory);
    command.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/wallet/api/batches.py"));
    command.arg(&home).args(&payout.addresses);
    let mut app = Process::spawn(command);
    app.wait_for_log("started");
    payout.network.kill_ledger();
    let nodes = &mut payout.network.nodes;
    nodes[2].get_process().send_signal(Signal::STOP);
    fs::write(home.join("recipient-is-paused"), "").unwrap();
    app.wait_for_log("restarted");
    nodes[2].get_process().send_signal(Signal::CONT);
    assert_eq!(app.wait_for_exit(), Some(0));
    fs::rename(home.join("token.backup"), &token_path).unwrap();
    nodes[1].start();
    payout.expect_received([1000, 1000]);
}
