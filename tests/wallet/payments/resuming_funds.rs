//! A payment waits for a resuming channel before it closes a prepared reservation.

use std::time::{Duration, Instant};

use crate::support::network::{DEPOSIT_CENTS, Network};
use crate::support::process::wait_until;

#[test]
fn prepared_reservation_stays_open_while_a_sufficient_channel_may_resume() {
    const MIN_WAIT: Duration = Duration::from_secs(4);
    let mut network = Network::start(4, &[[0, 1], [1, 2], [2, 3]]);
    network.pay_invoice(1, 3, "2.00");
    network.nodes[1].run_json(&["prepare"]);
    network.nodes[0].kill();
    network.nodes[1].kill();
    network.nodes[1].start();
    let (payer, payee) = (&network.nodes[1], network.nodes[2].get_address());
    let amount = format!("{}c", DEPOSIT_CENTS - 500);
    wait_until("the reservation can fund the payment", || {
        payer.run(&["pay", &payee, &amount, "--quote"]).code == Some(0)
    });
    let start = Instant::now();
    payer.run_json(&["pay", &payee, &amount]);
    assert!(start.elapsed() >= MIN_WAIT, "the reservation was closed after {:?}", start.elapsed());
}
