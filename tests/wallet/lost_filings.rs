//! A payer repeats the proof that both the ledger and its relay have lost.

use std::fs;
use std::time::Duration;

use crate::closes::{close_channel, find_channel};
use crate::committed_payment::{
    PAYEE, PAYER, RELAY, WHOLE_CENTS, commit_payment, find_payee_lock, link_payer_to_payee,
    visit_ledger,
};
use crate::disk_images::copy_as_image;
use crate::network::{DEPOSIT_CENTS, FEE_CENTS, Network, PAYMENT_ID};
use crate::old_ledger::{accept_old_database, back_up_ledger};
use crate::process::wait_until;

/// Lets node `own` visit the ledger until its channel with `peer` has `phase` and, if closed, no lock.
fn wait_for_phase(network: &Network, [own, peer]: [usize; 2], phase: &str) {
    wait_until(&format!("the channel of node {own} is {phase}"), || {
        visit_ledger(&network.nodes[own]);
        let channel = find_channel(network, own, peer);
        channel["phase"] == phase && (phase != "closed" || channel["locks"][0].is_null())
    });
}

#[test]
fn saved_payment_stays_paid_after_a_restore_of_the_ledger_and_the_relay() {
    let (mut network, link, _) = commit_payment(WHOLE_CENTS);
    let backup = back_up_ledger(&mut network, "old");
    network.nodes[RELAY].kill();
    let home = network.nodes[RELAY].home.get_directory().to_owned();
    let image = home.with_extension("image");
    copy_as_image(&home, &image);
    link_payer_to_payee(&mut network);
    wait_until("the payee has the secret", || {
        find_payee_lock(&network, RELAY)["waits_for"] == "peer"
    });
    // The payer and the relay never run at the same time, so only the ledger resolves the first hop.
    network.start_ledger();
    close_channel(&network, [PAYER, RELAY], &["--force", "--accept-risk"]);
    wait_for_phase(&network, [PAYER, RELAY], "disputed");
    network.nodes[PAYER].kill();
    link.set_delay(Duration::ZERO);
    network.nodes[RELAY].start();
    wait_until("the relay has paid the payee", || {
        network.nodes[PAYEE].get_balance() == DEPOSIT_CENTS + WHOLE_CENTS
    });
    (0..3).for_each(|_| visit_ledger(&network.nodes[RELAY]));
    network.nodes[RELAY].kill();
    network.nodes[PAYER].start();
    wait_for_phase(&network, [PAYER, RELAY], "closed");
    network.nodes[PAYER].wait_for_payment_status(PAYMENT_ID, "saved");
    network.nodes[PAYER].kill();
    network.nodes[RELAY].start();
    wait_for_phase(&network, [RELAY, PAYER], "closed");
    // The next lists of the last hop drop the lock.
    for [payer, payee] in [[RELAY, PAYEE], [PAYEE, RELAY]] {
        network.nodes[payer].run_json(&["reservation", "automatic", "off"]);
        network.pay_invoice(payer, payee, "1.00");
    }
    network.nodes[RELAY].kill();

    accept_old_database(&mut network, &backup);
    network.nodes[PAYER].start();
    wait_for_phase(&network, [PAYER, RELAY], "disputed");
    network.nodes[PAYER].kill();
    fs::remove_dir_all(&home).unwrap();
    fs::rename(image, home).unwrap();
    network.nodes[RELAY].start();
    wait_for_phase(&network, [RELAY, PAYER], "closed");
    assert_eq!(
        find_channel(&network, RELAY, PAYER)["own_payout_cents"],
        DEPOSIT_CENTS + WHOLE_CENTS + FEE_CENTS,
        "the saved payment is refunded at the relay's expense"
    );
}
