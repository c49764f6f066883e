//! A part that reaches a restarted payee does not wait for one that it has recovered.

use std::time::Duration;

use crate::ledger::closes::find_channel;
use crate::support::committed_payment::{MAX_SETUP_COUNT, SPLIT_CENTS};
use crate::support::link::Link;
use crate::support::network::{Network, PAYMENT_ID};
use crate::support::process::{Process, wait_until};

const ABSENT_RELAY: usize = 0;
const PAYER: usize = 1;
const PAYEE: usize = 2;
const SLOW_RELAY: usize = 3;

fn has_lock(network: &Network, own: usize, peer: usize) -> bool {
    find_channel(network, own, peer)["locks"][0].is_object()
}

/// Starts a payment, and cuts the slow relay's link when the other part has reached the payee. Returns
/// `None` if the cut comes too late.
fn deliver_first_part() -> Option<(Network, Link)> {
    let channels = [ABSENT_RELAY, SLOW_RELAY].map(|relay| [[PAYER, relay], [relay, PAYEE]]);
    let mut network = Network::start(4, channels.as_flattened());
    let link = Link::insert(&mut network, [PAYEE, SLOW_RELAY]);
    let (address, amount) = (network.nodes[PAYEE].get_address(), format!("{SPLIT_CENTS}c"));
    let payer = &network.nodes[PAYER];
    wait_until("a route exists", || {
        payer.run(&["pay", &address, &amount, "--quote"]).code == Some(0)
    });
    link.set_delay(Duration::from_millis(700));
    let arguments = ["pay", &address, &amount, "--id", PAYMENT_ID, "--timeout=20"];
    let mut payment = Process::spawn(payer.create_command(&arguments));
    wait_until("the first part has arrived", || {
        has_lock(&network, PAYEE, ABSENT_RELAY) || !payment.is_running()
    });
    link.cut();
    let locks = [ABSENT_RELAY, SLOW_RELAY].map(|relay| has_lock(&network, PAYEE, relay));
    (locks == [true, false]).then_some((network, link))
}

#[test]
#[ignore = "slow"]
fn new_part_is_refunded_at_the_deadline_although_the_relay_of_a_recovered_one_is_absent() {
    let (mut network, link) = (0..MAX_SETUP_COUNT).find_map(|_| deliver_first_part()).unwrap();
    network.nodes[ABSENT_RELAY].kill();
    network.nodes[PAYEE].kill();
    network.nodes[PAYEE].start();
    link.set_delay(Duration::ZERO);

    network.nodes[PAYER].wait_for_payment_status(PAYMENT_ID, "failed");
    wait_until("the second part is refunded", || {
        [PAYER, PAYEE].into_iter().all(|peer| !has_lock(&network, SLOW_RELAY, peer))
    });
}
