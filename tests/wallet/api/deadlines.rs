//! No payment starts after its client's timeout.

use std::io::{BufRead, BufReader, Write};
use std::net::{Shutdown, SocketAddr};
use std::time::Duration;

use rustix::process::Signal;
use serde_json::json;

use crate::api::http::{format_request, open_connection, send_request};
use crate::support::network::{DEPOSIT_CENTS, Network, Node, PAYMENT_ID, get_text};
use crate::support::process::{Process, assert_contains, wait_until};

/// Returns once every thread of `node` has stopped.
pub fn pause_node(node: &Node) {
    node.get_process().send_signal(Signal::STOP);
}

#[test]
#[ignore = "slow"]
fn paused_node_pays_no_request_without_sent_at_ms_after_its_timeout() {
    let network = Network::start_line(2);
    let (payer, target) = (&network.nodes[0], network.nodes[1].get_address());
    let timeout = Duration::from_secs(10);
    let body = json!({
        "id": PAYMENT_ID, "target": target, "amount_cents": 400, "timeout_ms": timeout.as_millis(),
    });
    let mut connection = open_connection(payer);
    let request = format_request(payer, "POST", "/v1/payments", &body.to_string());
    pause_node(payer);
    connection.write_all(request.as_bytes()).unwrap();
    std::thread::sleep(timeout + Duration::from_secs(1));
    payer.get_process().send_signal(Signal::CONT);
    let mut status_line = String::new();
    BufReader::new(connection).read_line(&mut status_line).unwrap();
    assert_eq!(network.get_idle_balances()[1], DEPOSIT_CENTS, "paid after the timeout");
    assert_contains(&status_line, "400");
    // The pause does not count against a later request, and the id is unused.
    assert_eq!(send_request(payer, "POST", "/v1/payments", &body.to_string()).status, 200);
    assert_eq!(network.get_idle_balances()[1], DEPOSIT_CENTS + 400);
}

#[test]
#[ignore = "slow"]
fn close_of_a_connection_does_not_restart_the_timeout_at_a_paused_node() {
    const LATER_ID: &str = "ffeeddccbbaa99887766554433221100";
    let network = Network::start_line(2);
    let (payer, target) = (&network.nodes[0], network.nodes[1].get_address());
    let timeout = Duration::from_secs(15);
    let send_payment = |id: &str, amount_cents: u64| {
        let body = json!({
            "id": id, "target": target, "amount_cents": amount_cents, "timeout_ms": timeout.as_millis(),
        });
        let mut connection = open_connection(payer);
        let request = format_request(payer, "POST", "/v1/payments", &body.to_string());
        connection.write_all(request.as_bytes()).unwrap();
        connection
    };
    pause_node(payer);
    let connection = send_payment(PAYMENT_ID, 400);
    std::thread::sleep(timeout + Duration::from_secs(1));
    connection.shutdown(Shutdown::Both).unwrap();
    // Neither the pause nor the close cancels a request that is within its timeout.
    drop(send_payment(LATER_ID, 1));
    payer.get_process().send_signal(Signal::CONT);
    payer.wait_for_payment_status(LATER_ID, "saved");
    assert_eq!(network.get_idle_balances()[1], DEPOSIT_CENTS + 1, "paid after the timeout");
}

#[test]
#[ignore = "slow"]
fn paused_node_pays_no_command_with_first_after_its_timeout() {
    check_command_at_paused_node(&["4.00", "--id", PAYMENT_ID, "--first"], 4);
}

#[test]
fn paused_node_pays_no_command_with_all_after_its_timeout() {
    // The link outlasts this pause, so that the quote succeeds.
    check_command_at_paused_node(&["--all"], 2);
}

#[test]
#[ignore = "slow"]
fn paused_node_starts_no_refund_or_reservation_after_its_timeout() {
    let network = Network::start_line(2);
    let (vendor, customer) = (&network.nodes[1], network.nodes[0].get_address());
    let receipt = get_text(&network.pay_invoice(0, 1, "4.00")["receipt"]);
    run_command_at_paused_node(vendor, &["refund", &receipt], 2);
    run_command_at_paused_node(vendor, &["reservation", "open", &customer, "3.00"], 2);
    assert_eq!(vendor.get_balance(), DEPOSIT_CENTS + 400, "started after the timeout");
    assert_eq!(vendor.run_json(&["reservation", "list"]), json!([]));
}

#[test]
#[ignore = "slow"]
fn later_segment_does_not_restart_the_timeout_at_a_paused_node() {
    let network = Network::start_line(2);
    let (payer, target) = (&network.nodes[0], network.nodes[1].get_address());
    let format_payment = |amount_cents: u64, timeout_ms: u64| {
        let body = json!({
            "id": format!("{amount_cents:032x}"), "target": target,
            "amount_cents": amount_cents, "timeout_ms": timeout_ms,
        });
        format_request(payer, "POST", "/v1/payments", &body.to_string())
    };
    let reservation = json!({ "target": target, "amount_cents": 400, "timeout_ms": 4000 });
    let requests = [
        format_payment(100, 4000).replace("HTTP/1.0", "HTTP/1.1"),
        format_payment(200, 4000),
        format_request(payer, "POST", "/v1/reservations", &reservation.to_string()),
    ];
    // The node's heartbeat stops without a connection.
    std::thread::sleep(Duration::from_secs(1));
    pause_node(payer);
    let [mut pipelined, reset, _open] = requests.map(|request| {
        let mut connection = open_connection(payer);
        connection.write_all(request.as_bytes()).unwrap();
        connection
    });
    std::thread::sleep(Duration::from_secs(5));
    pipelined.write_all(format_payment(1, 120_000).as_bytes()).unwrap();
    rustix::net::sockopt::set_socket_linger(&reset, Some(Duration::ZERO)).unwrap();
    reset.shutdown(Shutdown::Write).unwrap();
    drop(reset);
    payer.get_process().send_signal(Signal::CONT);
    payer.wait_for_payment_status(&format!("{:032x}", 1), "saved");
    assert_eq!(payer.get_balance(), DEPOSIT_CENTS - 1, "started after the timeout");
    assert_eq!(payer.run_json(&["reservation", "list"]), json!([]));
}

#[test]
fn idle_time_before_a_connection_does_not_count_against_its_pipelined_request() {
    let network = Network::start_line(2);
    let (payer, target) = (&network.nodes[0], network.nodes[1].get_address());
    let body = json!({ "id": PAYMENT_ID, "target": target, "amount_cents": 1, "timeout_ms": 4000 });
    let request = format_request(payer, "POST", "/v1/payments", &body.to_string());
    let requests = request.replace("HTTP/1.0", "HTTP/1.1") + &request;
    std::thread::sleep(Duration::from_secs(4));
    let mut connection = open_connection(payer);
    connection.write_all(requests.as_bytes()).unwrap();
    let mut status_line = String::new();
    BufReader::new(connection).read_line(&mut status_line).unwrap();
    assert_contains(&status_line, "200");
}

fn check_command_at_paused_node(options: &[&str], timeout_s: u64) {
    let network = Network::start_line(2);
    let (payer, target) = (&network.nodes[0], network.nodes[1].get_address());
    run_command_at_paused_node(payer, &[&["pay", &target], options].concat(), timeout_s);
    assert_eq!(network.get_idle_balances()[1], DEPOSIT_CENTS, "paid after the timeout");
}

/// Runs a command with `arguments` while `payer` is paused for longer than its `timeout_s`.
fn run_command_at_paused_node(payer: &Node, arguments: &[&str], timeout_s: u64) {
    let Some(SocketAddr::V4(api)) = payer.home.find_api_address().unwrap() else {
        panic!("expected an IPv4 address");
    };
    let established =
        format!("{:08X}:{:04X} 01 ", u32::from_ne_bytes(api.ip().octets()), api.port());
    pause_node(payer);
    let option = format!("--timeout={timeout_s}");
    let arguments = [arguments, &[&option]].concat();
    let mut command = Process::spawn(payer.create_command(&arguments));
    wait_until("the command has connected", || {
        std::fs::read_to_string("/proc/net/tcp").unwrap().contains(&established)
    });
    std::thread::sleep(Duration::from_secs(timeout_s + 1));
    payer.get_process().send_signal(Signal::CONT);
    command.wait_for_exit();
}
