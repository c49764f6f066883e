//! The parts of a payment share one outcome if their payee restarts while the ledger holds one.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::time::Duration;

use rustix::process::Signal;

use crate::api::send_request;
use crate::closes::{close_channel, find_channel};
use crate::link::Link;
use crate::network::{DEPOSIT_CENTS, Network, Node, PAYMENT_ID};
use crate::outcomes::wipe_store;
use crate::process::{Process, wait_until};

const PAYER: usize = 0;
const RELAY: usize = 1;
const PAYEE: usize = 2;
/// More than one channel holds.
const AMOUNT_CENTS: i64 = DEPOSIT_CENTS * 3 / 2;
const MAX_SETUP_COUNT: usize = 5;

/// Commits a payment with a direct and a relayed part, and cuts the payee's only link before the secrets
/// arrive. Returns that link and the invoice's id. A set-up in which the cut comes too late is repeated.
fn commit_split_payment() -> (Network, Link, String) {
    for _ in 0..MAX_SETUP_COUNT {
        let mut network = Network::start(3, &[[PAYER, RELAY], [RELAY, PAYEE], [PAYER, PAYEE]]);
        let link = Link::insert(&mut network, [RELAY, PAYEE]);
        let (id, invoice) = network.nodes[PAYEE].create_invoice(&format!("{AMOUNT_CENTS}c"), "");
        let payer = &network.nodes[PAYER];
        wait_until("a route exists", || payer.run(&["pay", &invoice, "--quote"]).code == Some(0));
        link.set_delay(Duration::from_millis(700));
        let _payment = Process::spawn(payer.create_command(&["pay", &invoice, "--id", PAYMENT_ID]));
        wait_until("the payer has decided", || {
            let answer = send_request(payer, "GET", &format!("/v1/payments/{PAYMENT_ID}"), "");
            answer.parse_json()["status"].as_str().is_some_and(|status| status != "pending")
        });
        link.cut();
        let awaits_secret =
            |peer| find_channel(&network, PAYEE, peer)["locks"][0]["waits_for"] == "payer";
        if [PAYER, RELAY].into_iter().all(awaits_secret) {
            return (network, link, id);
        }
    }
    panic!("the secrets arrived before the cut in each of {MAX_SETUP_COUNT} set-ups");
}

fn visit_ledger(node: &Node) {
    node.run_json(&["channel", "sync"]);
}

fn wait_for_close(network: &Network, peer: usize) {
    wait_until("the payee's channel is closed", || {
        network.nodes.iter().for_each(visit_ledger);
        find_channel(network, PAYEE, peer)["phase"] == "closed"
    });
}

/// Returns the requests that reach the address of the stopped ledger during one visit of the payee.
fn intercept_requests(network: &Network, ledger_address: SocketAddr) -> Vec<Vec<u8>> {
    let listener = TcpListener::bind(ledger_address).unwrap();
    listener.set_nonblocking(true).unwrap();
    let mut command = Process::spawn(network.nodes[PAYEE].create_command(&["channel", "sync"]));
    let mut requests = Vec::new();
    wait_until("the payee's visit has failed", || {
        while let Ok((mut stream, _)) = listener.accept() {
            let mut request = Vec::new();
            stream.read_to_end(&mut request).unwrap();
            requests.push(request);
        }
        !command.is_running()
    });
    assert!(!requests.is_empty());
    requests
}

fn deliver_request(ledger_address: SocketAddr, request: &[u8]) {
    let mut stream = TcpStream::connect(ledger_address).unwrap();
    stream.write_all(request).unwrap();
    stream.shutdown(Shutdown::Write).unwrap();
    stream.read_to_end(&mut Vec::new()).unwrap();
}

/// Waits until the payment is saved and the payee has no lock, and checks that it has the whole amount.
#[track_caller]
fn assert_paid_in_full(network: &Network) {
    network.nodes[PAYER].wait_for_payment_status(PAYMENT_ID, "saved");
    wait_until("the payee has no lock", || {
        network.nodes.iter().for_each(visit_ledger);
        [PAYER, RELAY].iter().all(|peer| find_channel(network, PAYEE, *peer)["locks"][0].is_null())
    });
    let balance = network.nodes[PAYEE].run_json(&["balance"]);
    let total: i64 =
        ["balance_cents", "account_cents"].iter().filter_map(|it| balance[it].as_i64()).sum();
    assert_eq!(total - 2 * DEPOSIT_CENTS, AMOUNT_CENTS, "the payee's gain from a saved payment");
}

#[test]
fn delayed_release_of_an_earlier_boot_refunds_no_part_of_a_saved_payment() {
    let (mut network, link, invoice_id) = commit_split_payment();
    let ledger_address = network.nodes[PAYEE].home.read_config().unwrap().ledger.unwrap();
    network.start_ledger();
    close_channel(&network, [RELAY, PAYEE], &[]);
    wait_for_close(&network, RELAY);
    network.kill_ledger();
    network.nodes[PAYEE].run(&["cancel", &invoice_id]);
    let requests = intercept_requests(&network, ledger_address);

    network.nodes[PAYEE].kill();
    network.start_ledger();
    wipe_store(&mut network.nodes[PAYEE]);
    (0..2).for_each(|_| visit_ledger(&network.nodes[PAYEE]));
    network.nodes[PAYEE].get_process().send_signal(Signal::STOP);
    requests.iter().for_each(|request| deliver_request(ledger_address, request));
    network.kill_ledger();
    network.nodes[PAYEE].get_process().send_signal(Signal::CONT);

    link.set_delay(Duration::ZERO);
    network.nodes[PAYER].wait_for_payment_status(PAYMENT_ID, "saved");
    network.start_ledger();
    assert_paid_in_full(&network);
}
