//! Proofs and claims that reach the ledger after a disk loss, while the nodes stay apart for months.

use std::fs;
use std::time::Duration;

use serde_json::Value;

use crate::support::link::Link;
use crate::support::network::{DEPOSIT_CENTS, FEE_CENTS, Network, Node, PAYMENT_ID, get_text};
use crate::support::process::{Process, wait_until};

pub const PAYER: usize = 0;
pub const VENDOR: usize = 1;
pub const RELAY: usize = 2;
pub const AMOUNT_CENTS: i64 = 800;
const LEDGER_SYNC_INTERVAL: Duration = Duration::from_secs(20 * 24 * 60 * 60);

/// The channels lead through the relay and the links through the vendor, so the payer reaches the vendor
/// while the relay is off.
pub fn start_network() -> Network {
    let network = Network::start(3, &[[PAYER, RELAY], [RELAY, VENDOR]]);
    network.nodes[PAYER].run_json(&["reservation", "automatic", "off"]);
    network
}

fn erase_store(node: &mut Node) {
    node.kill();
    fs::remove_dir_all(node.home.get_data_directory()).unwrap();
}

pub fn get_status(node: &Node, id: &str) -> Value {
    node.run(&["status", id, "--json"]).parse_json()["status"].clone()
}

fn get_channel(node: &Node) -> Value {
    node.run_json(&["channel", "list"])[0].clone()
}

/// The first sync gives `node` the ledger's time, and the second does what is due by it.
fn visit_ledger(node: &Node) {
    for _ in 0..2 {
        node.run_json(&["channel", "sync"]);
    }
}

/// Advances the ledger's clock `interval_count` times. The running nodes sync it after each.
pub fn pass_intervals(network: &Network, interval_count: usize) {
    for _ in 0..interval_count {
        network.advance_ledger_clock(LEDGER_SYNC_INTERVAL);
        network.nodes.iter().filter(|node| node.process.is_some()).for_each(visit_ledger);
    }
}

/// What the ledger has paid `node` for one channel, beyond its deposit.
pub fn get_account_gain(node: &Node) -> i64 {
    visit_ledger(node);
    node.run_json(&["balance"])["account_cents"].as_i64().unwrap() - DEPOSIT_CENTS
}

/// Pays from a reservation of `capacity` while the relay is off. Returns the ids of the reservation and
/// of the invoice.
fn pay_by_voucher(network: &mut Network, capacity: &str) -> (String, String) {
    let address = network.nodes[VENDOR].get_address();
    let reservation = network.nodes[PAYER].run_json(&["reservation", "open", &address, capacity]);
    network.nodes[RELAY].kill();
    let (invoice, text) = network.nodes[VENDOR].create_invoice("8.00", "");
    network.nodes[PAYER].run_json(&["pay", &text]);
    (get_text(&reservation["id"]), invoice)
}

/// Only the payer, which is off, holds the claim for the returned invoice. The others run.
pub fn start_with_lost_voucher() -> (Network, String) {
    let mut network = start_network();
    let (_, invoice) = pay_by_voucher(&mut network, "10.00");
    network.nodes[PAYER].kill();
    erase_store(&mut network.nodes[VENDOR]);
    network.start_ledger();
    [VENDOR, RELAY].into_iter().for_each(|index| network.nodes[index].start());
    wait_until("the vendor has resumed", || get_channel(&network.nodes[VENDOR])["phase"] == "open");
    (network, invoice)
}

/// The relay has paid the vendor, and has lost its store before the payer got the settlement. All nodes are
/// off. Returns `None` if the settlement arrived first.
pub fn try_losing_settlement() -> Option<Network> {
    let mut network = start_network();
    let link = Link::insert(&mut network, [PAYER, VENDOR]);
    let (invoice, text) = network.nodes[VENDOR].create_invoice("8.00", "");
    link.set_delay(Duration::from_millis(700));
    let arguments = ["pay", &text, "--id", PAYMENT_ID, "--timeout", "80"];
    let _payment = Process::spawn(network.nodes[PAYER].create_command(&arguments));
    wait_until("the invoice is paid", || get_status(&network.nodes[VENDOR], &invoice) == "paid");
    link.cut();
    erase_store(&mut network.nodes[RELAY]);
    let is_open = get_status(&network.nodes[PAYER], PAYMENT_ID) == "committed";
    network.nodes.iter_mut().for_each(Node::kill);
    is_open.then_some(network)
}

#[test]
fn relay_that_lost_a_settlement_is_paid_through_the_ledger() {
    let mut network = (0..10).find_map(|_| try_losing_settlement()).expect("a link is cut in time");
    network.start_ledger();
    [PAYER, VENDOR].into_iter().for_each(|index| network.nodes[index].start());
    pass_intervals(&network, 6);
    network.nodes[VENDOR].kill();
    network.nodes[RELAY].start();
    assert_eq!(get_account_gain(&network.nodes[RELAY]), AMOUNT_CENTS + FEE_CENTS);
}

#[test]
fn relay_that_lost_the_claim_of_an_ended_lock_is_paid_through_the_ledger() {
    let mut network = start_network();
    let (reservation, _) = pay_by_voucher(&mut network, "8.00");
    network.nodes[PAYER].run_json(&["reservation", "close", &reservation]);
    wait_until("the vendor has signed the end", || {
        get_channel(&network.nodes[VENDOR])["is_pending"] == true
            && network.nodes[VENDOR].run_json(&["reservation", "list"])[0]["phase"] == "closing"
    });
    network.nodes[PAYER].kill();
    network.nodes[RELAY].start();
    wait_until("the relay has countersigned the end", || {
        network.nodes[VENDOR].run_json(&["reservation", "list"]) == Value::Array(Vec::new())
    });
    erase_store(&mut network.nodes[RELAY]);
    network.start_ledger();
    pass_intervals(&network, 6);
    network.nodes[VENDOR].kill();
    [PAYER, RELAY].into_iter().for_each(|index| network.nodes[index].start());
    let id = get_text(&get_channel(&network.nodes[PAYER])["id"]);
    network.nodes[PAYER].run_json(&["channel", "close", &id, "--force", "--accept-risk"]);
    pass_intervals(&network, 3);
    assert_eq!(get_account_gain(&network.nodes[RELAY]), AMOUNT_CENTS + FEE_CENTS);
}

#[test]
fn vendor_that_lost_a_voucher_is_paid_when_the_payer_returns_after_100_days() {
    let (mut network, _) = start_with_lost_voucher();
    pass_intervals(&network, 5);
    network.nodes[PAYER].start();
    visit_ledger(&network.nodes[PAYER]);
    visit_ledger(&network.nodes[VENDOR]);
    let balance = network.nodes[VENDOR].run_json(&["balance"]);
    assert_eq!(balance["owned_cents"], DEPOSIT_CENTS + AMOUNT_CENTS);
}

#[test]
fn vendor_shows_no_lost_voucher_as_paid_after_its_lock_was_refunded() {
    let (mut network, invoice) = start_with_lost_voucher();
    pass_intervals(&network, 6);
    network.nodes[RELAY].kill();
    let replacement = network.nodes[VENDOR].run_json(&["invoice", "8.00", "--replaces", &invoice]);
    network.nodes[PAYER].start();
    let (payer, vendor) = (&network.nodes[PAYER], &network.nodes[VENDOR]);
    wait_until("the returned receipt has cancelled the replacement", || {
        payer.run(&["pay", &get_text(&replacement["text"])]).expect_error(1, "You paid this");
        get_status(vendor, &get_text(&replacement["id"])) == "cancelled"
    });
    assert_eq!(vendor.run_json(&["balance"])["owned_cents"], DEPOSIT_CENTS);
    assert_ne!(get_status(vendor, &invoice), "paid");
}
