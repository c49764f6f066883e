//! An answer or an exit code tells whether a request has had an effect.

use std::io::{Read, Write};
use std::process::Command;

use rustix::process::Signal;
use serde_json::json;

use crate::api::http::{format_request, open_connection, send_request};
use crate::support::network::{Network, PAYMENT_ID, start_single_node};
use crate::support::process::{Process, wait_until};

#[test]
fn every_operation_refuses_an_unknown_field_in_its_query_or_body() {
    let (node, _directory) = start_single_node(|_| {});
    let document = send_request(&node, "GET", "/openapi.json", "").parse_json();
    for (path, operations) in document["paths"].as_object().unwrap() {
        let id = "0".repeat(if path.contains("payments") { 32 } else { 16 });
        let path = path.replace("{id}", &id).replace("{key}", &"0".repeat(64));
        for method in operations.as_object().unwrap().keys().map(|it| it.to_uppercase()) {
            for (query, body) in [("?is_unknown=true", ""), ("", r#"{"is_unknown": true}"#)] {
                // A camera frame has no fields.
                if path == "/v1/scans" && query.is_empty() {
                    continue;
                }
                let response = send_request(&node, &method, &format!("{path}{query}"), body);
                let is_named =
                    ["is_unknown", "no body"].iter().any(|it| response.body.contains(it));
                assert!(response.status == 400 && is_named, "{method} {path}{query}: {response:?}");
            }
        }
    }
}

#[test]
fn client_that_disconnects_after_a_complete_request_does_not_cancel_its_payment() {
    let network = Network::start_line(2);
    let (payer, target) = (&network.nodes[0], network.nodes[1].get_address());
    let body = json!({ "id": PAYMENT_ID, "target": target, "amount_cents": 1 }).to_string();
    let request = format_request(payer, "POST", "/v1/payments", &body);
    let head = request.replace(&body, "").replace("HTTP/1.0", "HTTP/1.1\r\nExpect: 100-continue");
    let mut stream = open_connection(payer);
    stream.write_all(head.as_bytes()).unwrap();
    stream.read_exact(&mut [0; "HTTP/1.1 100 Continue\r\n\r\n".len()]).unwrap();
    // The node reads the body and the close together.
    payer.get_process().send_signal(Signal::STOP);
    stream.write_all(body.as_bytes()).unwrap();
    drop(stream);
    payer.get_process().send_signal(Signal::CONT);
    payer.wait_for_payment_status(PAYMENT_ID, "saved");
}

#[test]
fn interrupted_quote_exits_as_unreachable() {
    let mut network = Network::start_line(2);
    let address = network.nodes[1].get_address();
    let payer = &mut network.nodes[0];
    let Some(std::net::SocketAddr::V4(api)) = payer.home.find_api_address().unwrap() else {
        panic!("expected an IPv4 address");
    };
    payer.get_process().send_signal(Signal::STOP);
    let mut quote = Process::spawn(payer.create_command(&["pay", &address, "1.00", "--quote"]));
    let established =
        format!("{:08X}:{:04X} 01 ", u32::from_ne_bytes(api.ip().octets()), api.port());
    wait_until("the command has connected", || {
        std::fs::read_to_string("/proc/net/tcp").unwrap().contains(&established)
    });
    payer.kill();
    assert_eq!(quote.wait_for_exit(), Some(5));
}

#[test]
#[ignore = "needs strace and the permission to attach it"]
fn payee_that_is_saved_but_not_synced_is_reported_as_interrupted() {
    let (node, _directory) = start_single_node(|_| {});
    let body = json!({ "name": "Ana", "address": node.get_address() }).to_string();
    let mut command = Command::new("strace");
    let pid = node.get_process().get_pid().as_raw_nonzero().to_string();
    command.args(["-f", "-p", &pid, "--trace=fsync", "--inject=fsync:error=EIO", "-P"]);
    command.arg(node.home.get_directory());
    let tracer = Process::spawn(command);
    tracer.wait_for_log("attached");
    let response = send_request(&node, "POST", "/v1/payees", &body);
    assert_eq!(send_request(&node, "GET", "/v1/payees", "").parse_json()[0]["name"], "Ana");
    assert_eq!(response.parse_json()["code"], "interrupted");
}
