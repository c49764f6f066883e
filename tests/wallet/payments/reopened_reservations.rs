//! Reservations that open again after a close that nobody chose.

use std::time::{Duration, Instant};

use crate::ledger::closes::{close_channel, wait_for_payout};
use crate::payments::prepared_funds::{
    BOTTLENECK_CENTS, VENDOR, create_cancelled_invoice, list_open_reservations,
    prepare_reservation, start_prepared_line,
};
use crate::support::link::Link;
use crate::support::network::{Network, PAYMENT_ID};
use crate::support::process::{Process, wait_until};

fn pay_out_channel(network: &mut Network, [own, peer]: [usize; 2]) {
    network.start_ledger();
    close_channel(network, [own, peer], &[]);
    for ends in [[own, peer], [peer, own]] {
        wait_for_payout(network, ends);
    }
}

#[test]
fn preparation_reserves_again_after_the_vendor_reopens_its_channel() {
    let (mut network, reserved_cents) = start_prepared_line();
    pay_out_channel(&mut network, [VENDOR, 2]);
    network.open_channel([VENDOR, 2]);
    network.wait_until_idle();
    let result = network.nodes[0].run(&["prepare", "--json"]).parse_json();
    let available_cents = &result["results"][0]["available_cents"];
    assert_eq!(*available_cents, reserved_cents, "the vendor is in the plan: {result}");
}

/// A failed payment has closed a reservation, and the search for its replacement has ended with the link to
/// the vendor cut. Returns `None` if the replacement was funded first.
fn try_interrupting_restoration() -> Option<(Network, Link)> {
    let mut network = Network::start_line(VENDOR + 1);
    let link = Link::insert(&mut network, [2, VENDOR]);
    prepare_reservation(&network);
    let payer = &network.nodes[0];
    payer.run_json(&["reservation", "automatic", "off"]);
    let list_ids = || {
        let list = payer.run_json(&["reservation", "list"]);
        Vec::from_iter(list.as_array().unwrap().iter().map(|it| it["id"].clone()))
    };
    let closed_id = list_ids().remove(0);
    let invoice = create_cancelled_invoice(&network, BOTTLENECK_CENTS - 50);
    wait_until("the vendor answers", || payer.run_json(&["balance"])["releasable_cents"] != 0);
    link.set_delay(Duration::from_millis(400));
    let _payment = Process::spawn(payer.create_command(&["pay", &invoice, "--id", PAYMENT_ID]));
    wait_until("the reservation is closed", || !list_ids().contains(&closed_id));
    link.cut();
    payer.wait_for_payment_status(PAYMENT_ID, "failed");
    wait_until("the search has started", || !list_ids().is_empty());
    // The reply follows a commit, so the start of the search is durable.
    payer.create_invoice("1.00", "");
    let is_unfunded = payer.run_json(&["balance"])["reserved_cents"] == 0;
    // A restart ends the search sooner than its timeout.
    let payer = &mut network.nodes[0];
    payer.kill();
    payer.start();
    is_unfunded.then_some((network, link))
}

/// Expects the first search of the boot to reopen the reservation. Returns the time from the vendor's return.
fn measure_reopening() -> Duration {
    let (network, link) =
        (0..10).find_map(|_| try_interrupting_restoration()).expect("a link is cut in time");
    link.set_delay(Duration::ZERO);
    let (payer, start) = (&network.nodes[0], Instant::now());
    wait_until("the wallet has reopened the reservation", || {
        !list_open_reservations(payer).is_empty()
    });
    let (duration, list) = (start.elapsed(), payer.run_json(&["reservation", "list"]));
    assert_eq!(list.as_array().unwrap().len(), 1, "a search has failed: {list}");
    duration
}

#[test]
#[ignore = "slow"]
fn reservation_is_reopened_when_its_vendor_returns() {
    // A stall of the machine can delay one run. A wait for a timer delays all.
    let is_prompt = (0..5).any(|_| measure_reopening() < Duration::from_secs(10));
    assert!(is_prompt, "the wallet waits for a timer");
}
