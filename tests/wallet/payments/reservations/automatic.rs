//! Automatic reservations never harm their owner.

use rustix::process::Signal;
use serde_json::Value;

use super::{SLOW_PURCHASE_TIME, get_cents, make_slow_purchase, trigger_automatic_reservation};
use crate::support::network::{DEPOSIT_CENTS, FEE_CENTS, Network, Node, get_text};
use crate::support::process::{Process, wait_until};

const KIOSK: usize = 1;
const WATER: usize = 2;
const BAKER: usize = 3;

/// Starts a customer and two vendors around a kiosk. The customer also hears both vendors.
fn start_market() -> Network {
    let mut network = Network::start(4, &[[0, KIOSK], [KIOSK, WATER], [KIOSK, BAKER]]);
    for [index, neighbor_index] in [[0, WATER], [WATER, 0], [0, BAKER], [BAKER, 0]] {
        let address = network.nodes[neighbor_index].home.read_config().unwrap().udp_listen.unwrap();
        network.nodes[index].edit_config(|config| config.neighbors.push(address.into()));
    }
    network.nodes.iter_mut().for_each(Node::kill);
    network.nodes.iter_mut().for_each(Node::start);
    network.wait_until_idle();
    network
}

fn list_phases(node: &Node) -> Vec<Value> {
    let list = node.run_json(&["reservation", "list"]);
    list.as_array().unwrap().iter().map(|reservation| reservation["phase"].clone()).collect()
}

/// Fails a purchase at the baker that needs the money reserved for water, with `absent_index` off.
fn check_failed_purchase(absent_index: usize) {
    let mut network = start_market();
    trigger_automatic_reservation(&network);
    let (payer, kiosk_address) = (&network.nodes[0], network.nodes[KIOSK].get_address());
    payer.run_json(&["pay", &kiosk_address, &format!("{}c", payer.get_balance() - 1125)]);
    let invoice = network.nodes[BAKER].create_invoice("12.00", "").1;
    network.nodes[absent_index].kill();

    network.nodes[0].run(&["pay", &invoice, "--timeout", "8"]).expect_code(3);
    assert_eq!(list_phases(&network.nodes[0]), ["open"]);
    assert_eq!(network.nodes[0].get_balance(), 1125);
    assert!(network.pay_invoice(0, WATER, "1.00")["reservation_id"].is_string());
}

#[test]
fn purchase_without_a_relay_closes_no_reservation() {
    check_failed_purchase(KIOSK);
}

#[test]
#[ignore = "slow"]
fn purchase_at_an_absent_payee_closes_no_reservation() {
    check_failed_purchase(BAKER);
}

#[test]
#[ignore = "slow"]
fn failed_purchase_opens_no_reservation() {
    let mut network = start_market();
    let invoice = network.nodes[BAKER].create_invoice("12.00", "").1;
    network.nodes[BAKER].kill();
    network.nodes[0].run(&["pay", &invoice, "--timeout", "6"]).expect_code(3);
    assert_eq!(list_phases(&network.nodes[0]), [""; 0]);
    network.nodes[BAKER].start();
    network.wait_until_idle();
    assert_eq!(get_cents(&network.nodes[0], "reserved_cents"), 0);
}

#[test]
#[ignore = "slow"]
fn closed_reservation_stays_closed_over_a_restart() {
    let mut network = start_market();
    trigger_automatic_reservation(&network);
    let id = get_text(&network.nodes[0].run_json(&["reservation", "list"])[0]["id"]);
    network.nodes[0].run_json(&["reservation", "close", &id]);
    network.nodes[0].kill();
    network.nodes[0].start();
    network.wait_until_idle();
    make_slow_purchase(&network);
    assert_eq!(list_phases(&network.nodes[0]), [""; 0]);
    network.wait_until_idle();
}

#[test]
#[ignore = "slow"]
fn reservation_that_the_vendor_closed_stays_closed() {
    let network = start_market();
    trigger_automatic_reservation(&network);
    let id = get_text(&network.nodes[0].run_json(&["reservation", "list"])[0]["id"]);
    network.nodes[WATER].run_json(&["reservation", "close", &id]);
    wait_until("the reservation has ended", || list_phases(&network.nodes[0]).is_empty());
    make_slow_purchase(&network);
    assert_eq!(list_phases(&network.nodes[0]), [""; 0]);
    network.wait_until_idle();
}

/// Checks a purchase across a paused relay. Returns whether the wallet has opened a reservation for it.
fn check_paused_purchase() -> bool {
    let network = Network::start_line(3);
    let [payer, kiosk, vendor] = &network.nodes[..] else { panic!("expected three nodes") };
    let invoice = vendor.create_invoice("2.00", "").1;
    payer.run_json(&["pay", &invoice, "--quote"]);
    kiosk.get_process().send_signal(Signal::STOP);
    let get_statistics = |node: &Node| node.run_json(&["status"])["node"]["statistics"].take();
    let mut payment = Process::spawn(payer.create_command(&["pay", &invoice, "--timeout=600"]));
    wait_until("the payment has started", || get_statistics(payer)["active_payment_count"] == 1);
    std::thread::sleep(SLOW_PURCHASE_TIME);
    for node in [payer, vendor] {
        wait_until("the link is down", || get_statistics(node)["link_count"] == 0);
    }
    assert!(payment.is_running(), "the payment has ended during the pause");
    kiosk.get_process().send_signal(Signal::CONT);
    assert_eq!(payment.wait_for_exit(), Some(0));

    // The wallet opens no reservation if it took the pause for a partition or for congestion.
    let has_reservation = !list_phases(payer).is_empty();
    if has_reservation {
        wait_until("only the reservation is locked", || {
            list_phases(payer) == ["open"]
                && network.nodes.iter().all(|node| get_statistics(node)["open_lock_count"] == 0)
        });
    }
    payer.run_json(&["reservation", "automatic", "off"]);
    for reservation in payer.run_json(&["reservation", "list"]).as_array().unwrap() {
        payer.run(&["reservation", "close", &get_text(&reservation["id"])]);
    }
    assert_eq!(
        network.get_idle_balances(),
        [DEPOSIT_CENTS - 200 - FEE_CENTS, 2 * DEPOSIT_CENTS + FEE_CENTS, DEPOSIT_CENTS + 200]
    );
    has_reservation
}

#[test]
fn purchase_across_a_paused_relay_leaves_only_its_reservation_locked() {
    assert!((0..10).any(|_| check_paused_purchase()), "no pause has led to a reservation");
}
