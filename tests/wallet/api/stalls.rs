//! Requests that must not keep a node from paying or answering.

use std::fs::File;
use std::io::{Read, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use meshpay_protocol::PaymentId;
use meshpay_runtime::EmbeddedNode;
use meshpay_runtime::link::RadioDriver;
use meshpay_runtime::model::{PayRequest, PaymentStatus, Wait};
use serde_json::json;

use crate::api::http::{format_request, open_connection, send_request};
use crate::support::network::Network;
use crate::support::process::{assert_contains, retry_interrupted, wait_until};

#[test]
fn payment_is_saved_during_a_flood_of_requests_without_the_token() {
    const CONNECTION_COUNT: usize = 128;
    const MAX_HEAD_BYTES: usize = 1024;
    let network = Network::start_line(3);
    let requests = "GET /openapi.json HTTP/1.1\r\nHost: localhost\r\n\r\n".repeat(200);
    let (payer, invoice) = (&network.nodes[0], network.nodes[2].create_invoice("1.00", "").1);
    let document_length = send_request(payer, "GET", "/openapi.json", "").body.len();
    let start_cpu_time = payer.get_process().get_cpu_time();
    let (start, byte_count) = (Instant::now(), Arc::new(AtomicUsize::new(0)));
    for _ in 0..CONNECTION_COUNT {
        let (mut reader, requests) = (open_connection(payer), requests.clone());
        let mut writer = reader.try_clone().unwrap();
        writer.write_all(requests.as_bytes()).unwrap();
        // Both threads end with the node.
        std::thread::spawn(move || while writer.write_all(requests.as_bytes()).is_ok() {});
        let (byte_count, mut buffer) = (byte_count.clone(), vec![0; 1 << 16]);
        std::thread::spawn(move || {
            while let Ok(length @ 1..) = retry_interrupted(|| reader.read(&mut buffer)) {
                byte_count.fetch_add(length, Ordering::Relaxed);
            }
        });
    }
    assert_eq!(payer.run_json(&["pay", &invoice, "--timeout=60"])["status"], "saved");
    // A count, unlike a timeout, holds on a slow machine. Each connection's first request is free.
    let response_count = byte_count.load(Ordering::Relaxed) / (document_length + MAX_HEAD_BYTES);
    let max_count = CONNECTION_COUNT + start.elapsed().as_millis() as usize;
    assert!(
        response_count <= max_count,
        "{response_count} responses; expected at most {max_count}"
    );
    let cpu_time = payer.get_process().get_cpu_time() - start_cpu_time;
    assert!(cpu_time < Duration::from_secs(5), "the payer ran for {cpu_time:?}");
    // A stall of the machine can fail one such payment. A delay by the flood fails all.
    wait_until("a payment with a timeout of 5 s is saved", || {
        let invoice = network.nodes[2].create_invoice("1.00", "").1;
        payer.run(&["pay", &invoice, "--timeout=5"]).code == Some(0)
    });
}

#[test]
#[ignore = "slow"]
fn requests_without_the_token_take_a_millisecond_each() {
    const REQUEST_COUNT: usize = 500;
    let network = Network::start_line(2);
    let request = "GET /missing HTTP/1.1\r\nHost: localhost\r\n";
    let requests =
        format!("{request}\r\n").repeat(REQUEST_COUNT) + request + "Connection: close\r\n\r\n";
    let mut streams = [(); 4].map(|()| open_connection(&network.nodes[0]));
    let start = Instant::now();
    streams.iter_mut().for_each(|stream| stream.write_all(requests.as_bytes()).unwrap());
    for stream in &streams {
        let responses = std::io::read_to_string(stream).unwrap();
        assert_eq!(responses.matches("HTTP/1.1 40").count(), REQUEST_COUNT + 1);
    }
    // All connections share one queue.
    let (elapsed_ms, min_ms) =
        (start.elapsed().as_millis() as usize, streams.len() * REQUEST_COUNT);
    assert!(elapsed_ms >= min_ms, "the requests took {elapsed_ms} ms; expected at least {min_ms}");
}

#[test]
#[ignore = "slow"]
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
