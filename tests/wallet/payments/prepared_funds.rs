//! Prepared reservations beside payments that need their money, quotes and channel reopenings.

use std::fs;
use std::time::Duration;

use serde_json::Value;

use crate::ledger::closes::{close_channel, wait_for_payout};
use crate::support::link::Link;
use crate::support::network::{DEPOSIT_CENTS, FEE_CENTS, Network, Node};
use crate::support::process::{Process, wait_until};

pub const VENDOR: usize = 3;
/// What the first relay can send the second, which is less than the payer has.
pub const BOTTLENECK_CENTS: i64 = DEPOSIT_CENTS - 100;

pub fn list_open_reservations(node: &Node) -> Vec<Value> {
    let list = node.run_json(&["reservation", "list"]);
    list.as_array().unwrap().iter().filter(|it| it["phase"] == "open").cloned().collect()
}

/// Starts a line whose first node has prepared a reservation at the last. Returns the reserved cents.
pub fn start_prepared_line() -> (Network, i64) {
    let network = Network::start_line(VENDOR + 1);
    let reserved_cents = prepare_reservation(&network);
    (network, reserved_cents)
}

pub fn prepare_reservation(network: &Network) -> i64 {
    network.pay_invoice(1, 2, &format!("{}c", DEPOSIT_CENTS - BOTTLENECK_CENTS));
    network.wait_until_idle();
    let path = network.directory.path().join("purchases.csv");
    let address = network.nodes[VENDOR].get_address();
    fs::write(&path, format!("address,amount\n{address},2.00\n")).unwrap();
    let result = network.nodes[0].run_json(&["prepare", "--purchases", path.to_str().unwrap()]);
    result["results"][0]["available_cents"].as_i64().unwrap()
}

fn create_invoice(network: &Network, cents: i64) -> String {
    network.nodes[VENDOR].create_invoice(&format!("{cents}c"), "").1
}

/// Returns an invoice that its payee refuses only when a lock arrives, and so after any close.
pub fn create_cancelled_invoice(network: &Network, cents: i64) -> String {
    let (id, invoice) = network.nodes[VENDOR].create_invoice(&format!("{cents}c"), "");
    network.nodes[VENDOR].run_json(&["cancel", &id]);
    invoice
}

fn check_quote_and_payment(network: &Network, cents: i64) {
    let invoice = create_invoice(network, cents);
    network.nodes[0].run_json(&["pay", &invoice, "--quote"]);
    network.nodes[0].run_json(&["pay", &invoice]);
}

fn wait_for_replacement(node: &Node, closed: &Value) {
    wait_until("the reservation is open again", || {
        let open = list_open_reservations(node);
        open.iter()
            .any(|it| it["id"] != closed["id"] && it["amount_cents"] == closed["amount_cents"])
    });
}

#[test]
fn payment_closes_the_reservation_that_its_quote_counted_on() {
    let (network, reserved_cents) = start_prepared_line();
    check_quote_and_payment(&network, BOTTLENECK_CENTS - reserved_cents + 50);
}

#[test]
fn quote_counts_the_fees_that_a_close_returns_to_a_relay() {
    let (network, _) = start_prepared_line();
    check_quote_and_payment(&network, BOTTLENECK_CENTS - FEE_CENTS);
}

#[test]
fn failed_payment_reopens_a_reservation_whatever_the_switch_and_the_budget() {
    let (network, reserved_cents) = start_prepared_line();
    let payer = &network.nodes[0];
    payer.run_json(&["reservation", "automatic", "off"]);
    // The budget for one payee is a quarter of the money.
    let spent_cents = DEPOSIT_CENTS - 7 * reserved_cents / 2;
    network.pay_invoice(0, 1, &format!("{spent_cents}c"));
    let reservation = list_open_reservations(payer).remove(0);
    payer.run(&["pay", &create_cancelled_invoice(&network, 3 * reserved_cents)]).expect_code(3);
    wait_for_replacement(payer, &reservation);
}

#[test]
fn reservation_is_reopened_after_a_restart_during_its_close() {
    let mut network = Network::start_line(VENDOR + 1);
    let link = Link::insert(&mut network, [2, VENDOR]);
    prepare_reservation(&network);
    let reservation = list_open_reservations(&network.nodes[0]).remove(0);
    let invoice = create_cancelled_invoice(&network, BOTTLENECK_CENTS - 50);
    wait_until("the vendor answers", || {
        network.nodes[0].run_json(&["balance"])["releasable_cents"] != 0
    });
    link.set_delay(Duration::from_millis(400));
    let _payment = Process::spawn(network.nodes[0].create_command(&["pay", &invoice]));
    wait_until("the close has started", || {
        list_open_reservations(&network.nodes[0]).iter().all(|it| it["id"] != reservation["id"])
    });
    network.nodes[0].kill();
    link.set_delay(Duration::ZERO);
    network.nodes[0].start();
    wait_for_replacement(&network.nodes[0], &reservation);
}

#[test]
fn preparation_reserves_again_after_a_channel_reopening() {
    let (mut network, reserved_cents) = start_prepared_line();
    network.start_ledger();
    close_channel(&network, [0, 1], &[]);
    for ends in [[0, 1], [1, 0]] {
        wait_for_payout(&network, ends);
    }
    network.open_channel([0, 1]);
    network.wait_until_idle();
    let result = network.nodes[0].run_json(&["prepare"]);
    assert_eq!(result["results"][0]["available_cents"], reserved_cents);
}
