//! A relay that pays the next hop while its incoming channel is void is paid when that is funded again.

use std::time::Duration;

use crate::ledger::old_ledger::{accept_old_database, back_up_ledger, provision_channel};
use crate::support::committed_payment::{
    MAX_SETUP_COUNT, PAYEE, PAYER, RELAY, find_payee_lock, get_payment_status, visit_ledger,
};
use crate::support::link::Link;
use crate::support::network::{DEPOSIT_CENTS, FEE_CENTS, Network, PAYMENT_ID};
use crate::support::process::{Process, wait_until};

const AMOUNT_CENTS: i64 = 1000;

/// Commits a payment, cuts the payer's link, and restores a ledger that lacks the first hop.
/// Returns `None` if the secret has arrived first.
fn try_voiding_first_hop() -> Option<(Network, Link)> {
    let mut network = Network::start(3, &[[RELAY, PAYEE]]);
    network.nodes[PAYER].run_json(&["reservation", "automatic", "off"]);
    let backup = back_up_ledger(&mut network, "old");
    network.start_ledger();
    provision_channel(&network, DEPOSIT_CENTS as u64);
    let link = Link::insert(&mut network, [PAYER, RELAY]);
    let invoice = network.nodes[PAYEE].create_invoice(&format!("{AMOUNT_CENTS}c"), "").1;
    let payer = &network.nodes[PAYER];
    wait_until("a route exists", || payer.run(&["pay", &invoice, "--quote"]).code == Some(0));
    link.set_delay(Duration::from_millis(700));
    let _payment = Process::spawn(payer.create_command(&["pay", &invoice, "--id", PAYMENT_ID]));
    wait_until("the payer has decided", || {
        get_payment_status(&network).as_str().is_some_and(|status| status != "pending")
    });
    link.cut();
    let is_committed = get_payment_status(&network) == "committed";
    accept_old_database(&mut network, &backup);
    network.nodes.iter().for_each(visit_ledger);
    (is_committed && find_payee_lock(&network, RELAY)["waits_for"] == "payer")
        .then_some((network, link))
}

#[test]
fn relay_keeps_the_proof_for_a_void_incoming_channel_over_a_restart() {
    let (mut network, link) =
        (0..MAX_SETUP_COUNT).find_map(|_| try_voiding_first_hop()).expect("a link is cut in time");
    link.set_delay(Duration::ZERO);
    wait_until("the relay has paid the payee", || {
        network.nodes[PAYEE].get_balance() == DEPOSIT_CENTS + AMOUNT_CENTS
    });
    // The next lists of the last hop drop every lock that the relay no longer needs.
    for [payer, payee] in [[RELAY, PAYEE], [PAYEE, RELAY]] {
        network.nodes[payer].run_json(&["reservation", "automatic", "off"]);
        network.pay_invoice(payer, payee, "1.00");
    }
    network.nodes[RELAY].kill();
    network.nodes[RELAY].start();
    provision_channel(&network, DEPOSIT_CENTS as u64);
    network.nodes[PAYER].wait_for_payment_status(PAYMENT_ID, "saved");
    let expected = [
        DEPOSIT_CENTS - AMOUNT_CENTS - FEE_CENTS,
        DEPOSIT_CENTS + FEE_CENTS,
        DEPOSIT_CENTS + AMOUNT_CENTS,
    ];
    assert_eq!(network.get_idle_balances(), expected);
}
