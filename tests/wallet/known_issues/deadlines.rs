//! Payments that outlast their client's timeout.

use std::io::Write;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::json;

use crate::api::{format_request, open_connection};
use crate::network::{Network, PAYMENT_ID};
use crate::process::wait_until;

#[test]
#[should_panic(expected = "paid after the timeout")]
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
    connection.write_all(request.as_bytes()).unwrap();
    std::thread::sleep(timeout + Duration::from_secs(1));
    payer.get_process().send_signal(Signal::CONT);
    let get_status = || payer.run(&["status", PAYMENT_ID, "--json"]).parse_json()["status"].clone();
    wait_until("the payment is final", || ["saved", "failed"].iter().any(|it| get_status() == *it));
    assert_eq!(get_status(), "failed", "paid after the timeout");
}
