//! No payment starts after its client's timeout.

use std::io::{BufRead, BufReader, Write};
use std::time::Duration;

use rustix::process::{Signal, WaitId, WaitIdOptions, waitid};
use serde_json::json;

use crate::api::{format_request, open_connection, send_request};
use crate::network::{DEPOSIT_CENTS, Network, PAYMENT_ID};
use crate::process::assert_contains;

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
    payer.get_process().send_signal(Signal::STOP);
    waitid(WaitId::Pid(payer.get_process().get_pid()), WaitIdOptions::STOPPED).unwrap();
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
