//! A node that continues after a pause moves no money for a client that has left.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::api::deadlines::pause_node;
use crate::api::http::{format_request, open_connection, send_request};
use crate::support::network::{DEPOSIT_CENTS, Network, Node, get_text};
use crate::support::process::{assert_contains, wait_until};

/// More than the 2 s for which the request of a disconnected client is still carried out.
const PAUSE_DURATION: Duration = Duration::from_secs(3);

fn write_request(node: &Node, path: &str, body: &Value, suffix: &str) -> TcpStream {
    let mut connection = open_connection(node);
    let request = format_request(node, "POST", path, &body.to_string()) + suffix;
    connection.write_all(request.as_bytes()).unwrap();
    connection
}

fn create_batch(name: &str, payees: &[&Node], amount_cents: u64) -> Value {
    let rows = payees
        .iter()
        .map(|it| json!({ "address": it.get_address(), "amount_cents": amount_cents }));
    json!({ "batch": name, "recipients": Vec::from_iter(rows), "parallel_count": 1, "timeout_ms": 600_000 })
}

/// Waits until no run has rows left to start.
fn wait_for_runs(node: &Node) {
    wait_until("every batch has ended", || {
        let mut entries = std::fs::read_dir(node.home.get_directory()).unwrap().flatten();
        !entries.any(|it| it.file_name().to_string_lossy().starts_with("pay-all.run-"))
    });
}

#[test]
fn paused_node_carries_out_only_the_requests_whose_clients_still_wait() {
    let network = Network::start_line(2);
    let (payer, payee) = (&network.nodes[0], &network.nodes[1]);
    let channel_id =
        get_text(&send_request(payer, "GET", "/v1/channels", "").parse_json()[0]["id"]);
    let purchases = json!([{ "payee": payee.get_address(), "amount_cents": 100 }]);
    let requests = [
        ("/v1/channels".into(), json!({ "peer": payee.get_address(), "deposit_cents": 100 })),
        (format!("/v1/channels/{channel_id}/accept"), json!({})),
        (
            format!("/v1/channels/{channel_id}/refill"),
            json!({ "deposit_cents": DEPOSIT_CENTS + 100 }),
        ),
        (format!("/v1/channels/{channel_id}/close"), json!({})),
        ("/v1/prepare".into(), json!({ "purchases": purchases })),
    ];
    let batches = [("Left", 100), ("Line end", 200), ("Waiting", 1)];
    let batches = batches.map(|(name, amount_cents)| create_batch(name, &[payee], amount_cents));
    pause_node(payer);
    let mut connections =
        Vec::from_iter(requests.iter().map(|(path, body)| write_request(payer, path, body, "")));
    connections.push(write_request(payer, "/v1/batches", &batches[0], ""));
    connections.push(write_request(payer, "/v1/batches", &batches[1], "\r\n"));
    let waiting = write_request(payer, "/v1/batches", &batches[2], "");
    drop(connections);
    std::thread::sleep(PAUSE_DURATION);
    payer.get_process().send_signal(Signal::CONT);
    let mut status_line = String::new();
    BufReader::new(waiting).read_line(&mut status_line).unwrap();
    assert_contains(&status_line, "200");
    wait_for_runs(payer);
    assert_eq!(network.get_idle_balances()[1], DEPOSIT_CENTS + 1);
    let channel = &send_request(payer, "GET", "/v1/channels", "").parse_json()[0];
    assert_eq!((&channel["phase"], &channel["refill"]), (&json!("open"), &Value::Null));
    wait_until("the node has refused each request", || {
        payer.get_process().get_log().matches("its client has disconnected").count()
            == requests.len()
    });
}

#[test]
fn batch_starts_no_further_row_after_its_client_has_left() {
    for (suffix, is_paused) in [("\r\n", false), ("", true)] {
        let network = Network::start_line(3);
        let [last, payer, first] = &network.nodes[..] else { unreachable!() };
        let batch = create_batch("Week 1", &[first, last], 100);
        pause_node(first);
        let connection = write_request(payer, "/v1/batches", &batch, suffix);
        wait_until("the first row runs", || {
            payer.run_json(&["status"])["active_payments"][0].is_object()
        });
        if is_paused {
            pause_node(payer);
        }
        drop(connection);
        [first, payer].into_iter().for_each(|node| node.get_process().send_signal(Signal::CONT));
        wait_for_runs(payer);
        let balances = network.get_idle_balances();
        assert_eq!(balances[0], DEPOSIT_CENTS, "with {suffix:?} after the body");
    }
}
