//! Locks end, and leave their slots, without the ledger and without nodes that have left.

use std::fs;

use rustix::process::Signal;

use crate::ledger::closes::{close_channel, find_channel, wait_for_payout};
use crate::support::network::{DEPOSIT_CENTS, Network, PAYMENT_ID};
use crate::support::process::{Process, wait_until};

pub const KIOSK: usize = 1;

pub fn count_locks(network: &Network, own: usize, peer: usize) -> usize {
    find_channel(network, own, peer)["locks"].as_array().unwrap().len()
}

pub fn close_payee_channel(network: &mut Network) {
    network.start_ledger();
    close_channel(network, [2, KIOSK], &[]);
    wait_for_payout(network, [2, KIOSK]);
    wait_for_payout(network, [KIOSK, 2]);
}

/// Leaves node 0 paused with a signed lock toward node 2, which the killed kiosk has not seen.
pub fn sign_undelivered_lock(network: &mut Network) -> Process {
    let (_, invoice) = network.nodes[2].create_invoice("20.00", "");
    network.nodes[0].run_json(&["pay", &invoice, "--quote"]);
    network.nodes[KIOSK].get_process().send_signal(Signal::STOP);
    let arguments = ["pay", &invoice, "--id", PAYMENT_ID, "--timeout=600"];
    let payment = Process::spawn(network.nodes[0].create_command(&arguments));
    wait_until("the payer has signed the lock", || count_locks(network, 0, KIOSK) > 0);
    network.nodes[KIOSK].kill();
    network.nodes[0].run(&["cancel", PAYMENT_ID]);
    network.nodes[0].get_process().send_signal(Signal::STOP);
    payment
}

fn expect_refund(network: &Network) {
    network.nodes[0].get_process().send_signal(Signal::CONT);
    wait_until("the lock is refunded", || count_locks(network, 0, KIOSK) == 0);
    assert_eq!(network.nodes[0].get_balance(), DEPOSIT_CENTS);
}

#[test]
fn rebooted_relay_refunds_a_lock_toward_a_closed_channel_without_the_ledger() {
    let mut network = Network::start_line(3);
    let _payment = sign_undelivered_lock(&mut network);
    network.nodes[KIOSK].start();
    close_payee_channel(&mut network);
    network.kill_ledger();
    network.nodes[KIOSK].kill();
    network.nodes[KIOSK].start();
    expect_refund(&network);
}

#[test]
fn relay_without_its_channel_list_refunds_a_lock_toward_a_reopened_channel() {
    let mut network = Network::start_line(3);
    close_payee_channel(&mut network);
    network.open_channel([KIOSK, 2]);
    network.kill_ledger();
    network.wait_until_idle();
    let _payment = sign_undelivered_lock(&mut network);
    fs::remove_file(network.nodes[KIOSK].home.get_channel_list_path()).unwrap();
    network.nodes[KIOSK].start();
    expect_refund(&network);
}

/// Nodes 0, 2 and 3 each have a channel with the kiosk, and `limited` has `slot_count` slots.
fn start_star(limited: usize, slot_count: usize) -> Network {
    let mut network = Network::start(4, &[[0, KIOSK], [KIOSK, 2], [KIOSK, 3]]);
    network.nodes[limited].kill();
    network.nodes[limited].edit_config(|config| config.lock_slot_count = Some(slot_count));
    network.nodes[limited].start();
    network.wait_until_idle();
    network
}

#[test]
fn settled_lock_of_an_absent_customer_leaves_its_slot() {
    let mut network = start_star(KIOSK, 1);
    network.pay_invoice(3, 2, "1.00");
    network.wait_until_idle();
    network.nodes[3].kill();
    network.nodes[KIOSK].kill();
    network.nodes[KIOSK].start();
    wait_until("the kiosk has resumed", || {
        [0, 2].iter().all(|peer| find_channel(&network, KIOSK, *peer)["phase"] == "open")
    });
    assert_eq!(network.pay_invoice(0, 2, "1.00")["status"], "saved");
}

#[test]
fn carried_locks_toward_an_absent_payee_leave_a_slot_for_the_counter() {
    let slot_count = 4;
    let mut network = start_star(0, slot_count);
    let absent = network.nodes[3].get_address();
    network.nodes[0].run_json(&["pay", &absent, "1.00"]);
    network.wait_until_idle();
    network.nodes[3].kill();
    let ids = Vec::from_iter((1..=slot_count).map(|index| format!("{index:032x}")));
    let _payments = Vec::from_iter(ids.iter().map(|id| {
        let arguments = ["pay", &absent, "1.00", "--timeout=600", "--id", id];
        let payment = Process::spawn(network.nodes[0].create_command(&arguments));
        network.nodes[0].wait_for_payment_status(id, "pending");
        payment
    }));
    wait_until("the locks are signed", || count_locks(&network, 0, KIOSK) >= slot_count - 1);
    assert_eq!(network.pay_invoice(0, 2, "1.00")["status"], "saved");
}
