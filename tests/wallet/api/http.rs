//! The HTTP API, on the wire.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::num::NonZeroU32;

use meshpay_daemon::Client;
use meshpay_runtime::LogFormat;
use meshpay_runtime::model::{Event, PaymentStatus};
use serde_json::{Value, json};

use crate::support::network::{Network, Node, get_text, start_single_node};
use crate::support::process::{TIMEOUT, assert_contains, retry_interrupted, wait_until};

#[derive(Debug)]
pub struct Response {
    pub status: u16,
    pub body: String,
}

impl Response {
    #[track_caller]
    pub fn expect_error(&self, expected_status: u16, expected_message: &str) {
        assert_eq!(self.status, expected_status, "{self:?}");
        assert_contains(&get_text(&self.parse_json()["message"]), expected_message);
    }

    pub fn parse_json(&self) -> Value {
        serde_json::from_str(&self.body).unwrap_or_else(|error| panic!("{error}: {self:?}"))
    }
}

pub fn open_connection(node: &Node) -> TcpStream {
    let stream = TcpStream::connect(node.home.find_api_address().unwrap().unwrap()).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    stream
}

pub fn format_request(node: &Node, method: &str, path: &str, body: &str) -> String {
    format!(
        "{method} {path} HTTP/1.0\r\nAuthorization: Bearer {}\r\n\
         Content-Type: application/json\r\nContent-Length: {}\r\n\r\n{body}",
        node.home.read_token().unwrap(),
        body.len()
    )
}

/// Sends `request` and reads the response, or the head of an event stream.
pub fn exchange_text(node: &Node, request: &str) -> Response {
    let mut stream = open_connection(node);
    stream.write_all(request.as_bytes()).unwrap();
    let (mut bytes, mut buffer) = (Vec::new(), [0; 4096]);
    // A refusal can reset the connection after the response, when part of the request is unread.
    while let Ok(length @ 1..) = retry_interrupted(|| stream.read(&mut buffer)) {
        bytes.extend(&buffer[..length]);
        if String::from_utf8_lossy(&bytes).contains("content-type: text/event-stream") {
            break;
        }
    }
    let text = String::from_utf8(bytes).unwrap();
    let (head, body) = text.split_once("\r\n\r\n").unwrap();
    Response { status: head[9..12].parse().unwrap(), body: body.to_owned() }
}

pub fn send_request(node: &Node, method: &str, path: &str, body: &str) -> Response {
    exchange_text(node, &format_request(node, method, path, body))
}

#[test]
fn every_documented_operation_is_served_and_needs_the_token() {
    let (node, _directory) = start_single_node(|_| {});
    let response = exchange_text(&node, "GET /openapi.json HTTP/1.0\r\n\r\n");
    let document = response.parse_json();
    for reference in response.body.split("#/components/schemas/").skip(1) {
        let name = reference.split('"').next().unwrap();
        assert!(document["components"]["schemas"][name].is_object(), "schema {name} is missing");
    }
    let (token, mut operation_count) = (node.home.read_token().unwrap(), 0);
    for (path, operations) in document["paths"].as_object().unwrap() {
        for method in operations.as_object().unwrap().keys() {
            let request =
                format_request(&node, &method.to_uppercase(), &path.replace("{id}", "0"), "");
            let response = exchange_text(&node, &request);
            assert!([200, 400, 502].contains(&response.status), "{method} {path}: {response:?}");
            for wrong_token in ["", &token[1..], &"0".repeat(token.len())] {
                exchange_text(&node, &request.replace(&token, wrong_token))
                    .expect_error(401, "api.token");
            }
            operation_count += 1;
        }
    }
    assert_eq!(operation_count, 46);
}

#[test]
fn malformed_and_oversized_requests_get_a_named_error() {
    let (node, _directory) = start_single_node(|_| {});
    let large_body = json!({ "amount_cents": 1, "memo": "x".repeat(9000) }).to_string();
    let nested_body = format!("{{\"memo\":{}", "[".repeat(4000));
    for (method, path, body, expected_status, expected_message) in [
        ("POST", "/v1/invoices", "{", 400, "line 1 column 1"),
        ("POST", "/v1/invoices", r#"{"amount_cents":-1}"#, 400, "amount_cents"),
        ("POST", "/v1/invoices", r#"{"amount_cents":1,"ttl":5}"#, 400, "unknown field `ttl`"),
        (
            "POST",
            "/v1/invoices",
            r#"{"amount_cents":1,"lifetime_s":18446744073709551615}"#,
            400,
            "lifetime",
        ),
        ("POST", "/v1/invoices", &nested_body, 400, "memo"),
        ("POST", "/v1/invoices", &large_body, 413, "8192 bytes"),
        ("POST", "/v1/payments", r#"{"id":"12","target":""}"#, 400, "32 hexadecimal digits"),
        ("POST", "/v1/qr", r#"{"text":"<svg>"}"#, 400, "letters and digits"),
        ("POST", "/v1/scans?width=0", "", 400, "0 bytes and width 0"),
        ("POST", "/v1/scans?width=2", "abc", 400, "expected whole rows"),
        ("GET", "/v1/history?limit=0", "", 400, "limit is 0"),
        (
            "GET",
            "/v1/invoices/0123456789abcdef?timeout_ms=18446744073709551615",
            "",
            400,
            "timeout_ms",
        ),
        ("GET", "/v1/invoices/0123456789abcdef", "", 404, "no record of invoice"),
        ("GET", "/v2", "", 404, "no such route"),
        ("DELETE", "/v1/info", "", 405, "method"),
    ] {
        send_request(&node, method, path, body).expect_error(expected_status, expected_message);
    }
    let large_head = format!("GET /v1/info HTTP/1.0\r\nPadding: {}\r\n\r\n", "x".repeat(40_000));
    assert_eq!(exchange_text(&node, &large_head).status, 431);
    assert_eq!(
        send_request(&node, "POST", "/v1/scans?width=1", "x").parse_json()["texts"],
        json!([])
    );
    assert_eq!(send_request(&node, "GET", "/v1/info", "").status, 200);
}

#[test]
fn rate_limit_refuses_and_recovers() {
    let (node, _directory) =
        start_single_node(|it| it.api_limits.max_requests_per_s = NonZeroU32::MIN);
    let get_info = || send_request(&node, "GET", "/v1/info", "");
    assert_eq!(get_info().status, 200);
    let refusal = (0..100).map(|_| get_info()).find(|response| response.status != 200);
    refusal.unwrap().expect_error(429, "max_requests_per_s = 1");
    wait_until("a request is admitted", || get_info().status == 200);
}

#[test]
fn connection_limit_refuses_and_recovers() {
    let (node, _directory) =
        start_single_node(|it| it.api_limits.max_connection_count = NonZeroU32::MIN);
    let mut stream = open_connection(&node);
    stream.write_all(format_request(&node, "GET", "/v1/events", "").as_bytes()).unwrap();
    stream.read_exact(&mut [0]).unwrap();
    send_request(&node, "GET", "/v1/info", "").expect_error(429, "max_connection_count = 1");
    drop(stream);
    wait_until("a connection is admitted", || {
        send_request(&node, "GET", "/v1/info", "").status == 200
    });
}

#[tokio::test]
async fn events_metrics_and_logs_report_a_payment() {
    let mut network = Network::start_line(2);
    network.nodes[0].kill();
    network.nodes[0].edit_config(|config| config.log.format = LogFormat::Json);
    network.nodes[0].start();
    network.wait_until_idle();
    let [payer, payee] = [0, 1].map(|index| Client::from_home(&network.nodes[index].home));
    let mut payer_events = payer.subscribe_events().await.unwrap();
    let mut payee_events = payee.subscribe_events().await.unwrap();
    let payment = network.pay_invoice(0, 1, "2.00");

    let read_events = async {
        let receipt = loop {
            match payee_events.receive_event().await.unwrap() {
                Event::Received { receipt } => break receipt,
                event => assert!(matches!(event, Event::Invoice { .. }), "{event:?}"),
            }
        };
        assert_eq!(payment["receipt"], receipt.text);
        let mut statuses = Vec::new();
        while statuses.last() != Some(&PaymentStatus::Saved) {
            let Event::Payment { payment } = payer_events.receive_event().await.unwrap() else {
                panic!("expected a payment");
            };
            statuses.push(payment.status);
        }
        assert!(
            statuses.ends_with(&[PaymentStatus::Committed, PaymentStatus::Saved]),
            "{statuses:?}"
        );
    };
    tokio::time::timeout(TIMEOUT, read_events).await.unwrap();

    network.wait_until_idle();
    let metrics = send_request(&network.nodes[0], "GET", "/metrics", "").body;
    for line in ["meshpay_up 1", "meshpay_payments_saved_total 1", "meshpay_balance_cents 9800"] {
        assert_contains(&metrics, &format!("\n{line}\n"));
    }
    let process = network.nodes[0].get_process();
    process.wait_for_log("payment finished");
    let lines: Vec<Value> =
        process.get_log().lines().map(|it| serde_json::from_str(it).unwrap()).collect();
    assert!(
        lines.iter().any(|line| line["payment"] == payment["id"] && line["amount_cents"] == 200)
    );
}

#[test]
fn api_verifies_a_receipt_as_the_command_does() {
    let network = Network::start_line(2);
    let receipt = get_text(&network.pay_invoice(0, 1, "2.00")["receipt"]);
    for (node, is_valid) in network.nodes.iter().zip([false, true]) {
        let payee = node.get_address();
        let body = json!({ "receipt": receipt, "payee": payee }).to_string();
        let verdict = send_request(node, "POST", "/v1/receipts/verify", &body).parse_json();
        assert_eq!(verdict["is_valid"], is_valid);
        let arguments = ["receipt", "verify", &receipt, "--payee", &payee, "--json"];
        assert_eq!(verdict, node.run(&arguments).parse_json());
    }
}
