//! Requests that must not keep a node from paying or answering.

use std::fs::File;
use std::io::{Read, Write};

use futures_util::FutureExt;
use meshpay_protocol::PaymentId;
use meshpay_runtime::EmbeddedNode;
use meshpay_runtime::link::RadioDriver;
use meshpay_runtime::model::{PayRequest, PaymentStatus, Wait};
use serde_json::json;

use crate::api::{format_request, open_connection, send_request};
use crate::network::Network;
use crate::process::{assert_contains, wait_until};

#[test]
fn payment_is_saved_during_a_flood_of_requests_without_the_token() {
    let network = Network::start_line(3);
    let requests = "GET /openapi.json HTTP/1.1\r\nHost: localhost\r\n\r\n".repeat(200);
    let (payer, invoice) = (&network.nodes[0], network.nodes[2].create_invoice("1.00", "").1);
    for _ in 0..128 {
        let (mut reader, requests) = (open_connection(payer), requests.clone());
        let mut writer = reader.try_clone().unwrap();
        writer.write_all(requests.as_bytes()).unwrap();
        // Both threads end with the node.
        std::thread::spawn(move || while writer.write_all(requests.as_bytes()).is_ok() {});
        std::thread::spawn(move || std::io::copy(&mut reader, &mut std::io::sink()));
    }
    assert_eq!(payer.run_json(&["pay", &invoice, "--timeout=5"])["status"], "saved");
}

#[test]
fn payment_is_saved_while_another_process_locks_the_address_book() {
    let network = Network::start_line(2);
    let payer = &network.nodes[0];
    let lock = File::create(payer.home.get_directory().join("payees.lock")).unwrap();
    lock.lock().unwrap();
    let body = json!({ "name": "Water", "address": network.nodes[1].get_address() }).to_string();
    // Their timeouts add up to more than that of the payment.
    let (sender, receiver) = std::sync::mpsc::channel();
    for _ in 0..16 {
        let (mut stream, sender) = (open_connection(payer), sender.clone());
        stream.write_all(format_request(payer, "POST", "/v1/payees", &body).as_bytes()).unwrap();
        std::thread::spawn(move || {
            let mut response = String::new();
            stream.read_to_string(&mut response).ok();
            sender.send(response).ok();
        });
    }
    assert_eq!(network.pay_invoice(0, 1, "1.00")["status"], "saved");
    assert_eq!(send_request(payer, "GET", "/v1/payees", "").body, "[]");
    assert_contains(&receiver.recv().unwrap(), "payees.lock is in use");
}

#[test]
fn abandoned_repeats_do_not_count_toward_the_limit_of_open_requests() {
    let mut network = Network::start_line(3);
    let request = PayRequest {
        amount_cents: Some(100),
        timeout_ms: Some(3_600_000),
        wait: Some(Wait::Final),
        ..PayRequest::new(PaymentId([1; 16]), network.nodes[2].get_address())
    };
    network.nodes[0].kill();
    let home = network.nodes[0].home.clone();
    let config = home.read_config().unwrap();
    let node = EmbeddedNode::start(home, config, None, || None::<RadioDriver>).unwrap();
    let get_info = || node.start_call(async |wallet| wallet.get_info().await)().unwrap();
    wait_until("the channel has resumed", || get_info().balance.max_sendable_cents > 0);
    network.nodes[2].kill();
    let payment = node.start_call(async move |wallet| {
        let first = PayRequest { is_first: true, wait: Some(Wait::None), ..request.clone() };
        wallet.create_payment(first).await?;
        for _ in 0..170 {
            for _ in 0..100 {
                // One poll passes the request to the node. The drop is a client's disconnect.
                let repeat = tokio::task::unconstrained(wallet.create_payment(request.clone()));
                assert!(repeat.now_or_never().is_none());
            }
            wallet.get_info().await?;
        }
        wallet.cancel_payment(request.id).await
    })();
    let payment = payment.unwrap();
    assert_eq!(payment.status, PaymentStatus::Failed);
    assert_eq!(json!(payment.failure)["reason"], "cancelled");
}
