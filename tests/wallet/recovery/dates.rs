//! A payment that returns after a loss keeps its date.

use crate::payments::reservations::start_town_of;
use crate::support::network::{Network, Node};
use crate::support::process::wait_until;

const OFFSET_S: i64 = 3 * 86_400;

fn list_payment_times(node: &Node) -> Vec<i64> {
    let page = node.run_json(&["history"]);
    let entries = page["entries"].as_array().unwrap().iter();
    let payments = entries.filter(|entry| entry["kind"] == "sent" || entry["kind"] == "received");
    payments.map(|entry| entry["time"].as_i64().unwrap()).collect()
}

/// Pays, wipes node `index`, and starts it with a clock that is three days later.
fn check_dates_after_wipe(mut network: Network, index: usize) {
    let payee = network.nodes.len() - 1;
    let paid_at = network.pay_invoice(0, payee, "1.00")["created_at"].as_i64().unwrap();
    wait_until("the payee can spend the payment", || network.nodes[payee].get_balance() == 10_100);
    let node = &mut network.nodes[index];
    node.kill();
    std::fs::remove_dir_all(node.home.get_data_directory()).unwrap();
    node.home.write_clock_offset(OFFSET_S).unwrap();
    node.start();
    wait_until("the payment has returned", || !list_payment_times(node).is_empty());
    let delay_s = list_payment_times(node)[0] - paid_at;
    assert!((0..3600).contains(&delay_s), "node {index} dates it {delay_s} s late");

    // A new payment has the date of the wall clock, like every other entry.
    wait_until("a payment is saved", || {
        let invoice = network.nodes[payee].create_invoice("2.00", "").1;
        network.nodes[0].run(&["pay", &invoice]).code == Some(0)
    });
    let node = &network.nodes[index];
    wait_until("it has an entry", || list_payment_times(node).len() == 2);
    assert!(list_payment_times(node)[0] >= paid_at + OFFSET_S);
}

#[test]
fn payment_that_a_channel_returns_is_not_dated_at_the_restore() {
    for index in [0, 1] {
        check_dates_after_wipe(Network::start_line(2), index);
    }
}

#[test]
fn sale_that_a_reservation_returns_is_not_dated_at_the_restore() {
    let network = start_town_of(3);
    network.nodes[0].run_json(&["reservation", "open", "Water", "10.00"]);
    check_dates_after_wipe(network, 2);
}
