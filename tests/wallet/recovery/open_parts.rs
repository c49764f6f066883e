//! The open part of a saved payment, while its relay has no link to the payee (M3).

use std::fs;
use std::time::Duration;

use crate::ledger::closes::find_channel;
use crate::support::committed_payment::*;
use crate::support::link::Link;
use crate::support::network::{DEPOSIT_CENTS, Network, PAYMENT_ID};
use crate::support::process::{build_clock_shim, wait_until};

const DAY: Duration = Duration::from_secs(24 * 60 * 60);

/// The direct part has saved the payment, the payee has lost its store, and the payer has filed its proof
/// on day 31 and stopped. Returns the cut link between relay and payee, and the amount of the open part.
fn start_with_filed_proof() -> (Network, Link, i64) {
    let (mut network, link, _) = commit_payment(SPLIT_CENTS);
    link_payer_to_payee(&mut network);
    network.nodes[PAYER].wait_for_payment_status(PAYMENT_ID, "saved");
    network.nodes[PAYEE].kill();
    fs::remove_dir_all(network.nodes[PAYEE].home.get_data_directory()).unwrap();
    network.start_ledger();
    network.advance_ledger_clock(31 * DAY);
    (0..2).for_each(|_| visit_ledger(&network.nodes[PAYER]));
    network.nodes[PAYER].kill();
    let part_cents = find_channel(&network, RELAY, PAYEE)["locks"][0]["amount_cents"].as_i64();
    (network, link, part_cents.unwrap())
}

/// Lets the relay force the close, and waits until the ledger has paid the wiped payee `part_cents`.
fn assert_paid_at_close(network: &mut Network, part_cents: i64) {
    network.advance_ledger_clock(30 * DAY);
    wait_until("the relay has submitted", || {
        visit_ledger(&network.nodes[RELAY]);
        find_channel(network, RELAY, PAYEE)["phase"] == "disputed"
    });
    network.advance_ledger_clock(28 * DAY);
    network.nodes[PAYEE].start();
    wait_until("the ledger has paid the part", || {
        visit_ledger(&network.nodes[PAYEE]);
        find_channel(network, PAYEE, RELAY)["own_payout_cents"] == DEPOSIT_CENTS + part_cents
    });
}

#[test]
fn wiped_payee_is_paid_by_the_proof_of_another_part() {
    let (mut network, _link, part_cents) = start_with_filed_proof();
    visit_ledger(&network.nodes[RELAY]);
    assert_eq!(find_channel(&network, RELAY, PAYEE)["phase"], "open");
    assert_paid_at_close(&mut network, part_cents);
}

#[test]
fn wiped_payee_is_paid_by_the_proof_of_another_part_after_a_downtime_of_the_ledger() {
    let (mut network, _link, part_cents) = start_with_filed_proof();
    let library = build_clock_shim(network.directory.path());
    network.start_ledger_with(|command| {
        command.arg("--accept-clock-jump").env("LD_PRELOAD", &library);
        command.env("WALL_OFFSET_S", (70 * DAY).as_secs().to_string());
    });
    assert_paid_at_close(&mut network, part_cents);
}
