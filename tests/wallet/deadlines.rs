//! No payment starts after its client's timeout.

use std::io::{BufRead, BufReader, Write};
use std::net::{Shutdown, SocketAddr};
use std::time::Duration;

use rustix::process::Signal;
use serde_json::json;

use crate::api::{format_request, open_connection, send_request};
use crate::network::{DEPOSIT_CENTS, Network, Node, PAYMENT_ID};
use crate::process::{Process, assert_contains, wait_until};

/// Returns once every thread of `node` has stopped.
pub fn pause_node(node: &Node) {
    node.get_process().send_signal(Signal::STOP);
}

#[test]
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
fn paused_node_pays_no_command_with_first_after_its_timeout() {
    check_command_at_paused_node(&["4.00", "--id", PAYMENT_ID, "--first"]);
}

/// A known issue (`journal/late-start-after-a-pause.md`).
#[test]
#[should_panic(expected = "paid after the timeout")]
fn paused_node_pays_no_command_with_all_after_its_timeout() {
    check_command_at_paused_node(&["--all"]);
}

fn check_command_at_paused_node(options: &[&str]) {
    let network = Network::start_line(2);
    let (payer, target) = (&network.nodes[0], network.nodes[1].get_address());
    let Some(SocketAddr::V4(api)) = payer.home.find_api_address().unwrap() else {
        panic!("expected an IPv4 address");
    };
    let established =
        format!("{:08X}:{:04X} 01 ", u32::from_ne_bytes(api.ip().octets()), api.port());
    pause_node(payer);
    let arguments = [&["pay", &target, "--timeout=4"], options].concat();
    let mut command = Process::spawn(payer.create_command(&arguments));
    wait_until("the command has connected", || {
        std::fs::read_to_string("/proc/net/tcp").unwrap().contains(&established)
    });
    std::thread::sleep(Duration::from_secs(5));
    payer.get_process().send_signal(Signal::CONT);
    command.wait_for_exit();
    assert_eq!(network.get_idle_balances()[1], DEPOSIT_CENTS, "paid after the timeout");
}
