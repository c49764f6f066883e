//! Nodes return the decisions of locks that both the ledger and another node have lost.

use std::fs;
use std::time::Duration;

use rustix::process::Signal;

use crate::api::deadlines::pause_node;
use crate::api::http::send_request;
use crate::ledger::closes::{close_channel, find_channel};
use crate::ledger::old_ledger::{back_up_ledger, restore_old_database};
use crate::ledger::recovery::{end_recovery, get_recovery_status};
use crate::recovery::disk_images::copy_as_image;
use crate::support::committed_payment::{
    PAYEE, PAYER, RELAY, WHOLE_CENTS, commit_payment, find_payee_lock, link_payer_to_payee,
    visit_ledger,
};
use crate::support::network::{DEPOSIT_CENTS, FEE_CENTS, Network, PAYMENT_ID, get_text};
use crate::support::process::wait_until;

/// Lets node `own` sync with the ledger until its channel with `peer` has `phase` and, if closed, no lock.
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

    restore_old_database(&mut network, &backup);
    network.nodes[PAYER].start();
    end_recovery(&network);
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

#[test]
#[ignore = "slow"]
fn relay_keeps_nothing_of_a_lock_that_a_restored_payee_had_released() {
    let (mut network, _link, invoice_id) = commit_payment(WHOLE_CENTS);
    network.start_ledger();
    for ends in [[PAYEE, RELAY], [PAYER, RELAY]] {
        close_channel(&network, ends, &["--force", "--accept-risk"]);
    }
    wait_until("both channels are closed", || {
        network.nodes.iter().for_each(visit_ledger);
        let mut ends = [[PAYER, RELAY], [RELAY, PAYER], [RELAY, PAYEE], [PAYEE, RELAY]].into_iter();
        ends.all(|[own, peer]| find_channel(&network, own, peer)["phase"] == "closed")
    });
    network.nodes[PAYER].kill();
    let backup = back_up_ledger(&mut network, "old");
    let home = network.nodes[PAYEE].home.get_directory().to_owned();
    let image = home.with_extension("image");
    pause_node(&network.nodes[PAYEE]);
    copy_as_image(&home, &image);
    network.nodes[PAYEE].get_process().send_signal(Signal::CONT);
    network.start_ledger();
    send_request(&network.nodes[PAYEE], "POST", &format!("/v1/invoices/{invoice_id}/cancel"), "{}");
    for ends in [[PAYEE, RELAY], [RELAY, PAYEE], [RELAY, PAYER]] {
        wait_for_phase(&network, ends, "closed");
    }
    [RELAY, PAYEE].into_iter().for_each(|node| network.nodes[node].kill());

    restore_old_database(&mut network, &backup);
    fs::remove_dir_all(&home).unwrap();
    fs::rename(image, home).unwrap();
    network.nodes[PAYEE].start();
    link_payer_to_payee(&mut network);
    end_recovery(&network);
    wait_until("the payee has the secret", || {
        visit_ledger(&network.nodes[PAYEE]);
        find_payee_lock(&network, RELAY)["waits_for"] != "payer"
    });
    for node in [PAYEE, PAYER] {
        (0..3).for_each(|_| visit_ledger(&network.nodes[node]));
    }
    // The relay was unheard, so the restored payee's proof has paid nothing.
    assert_eq!(get_recovery_status(&network)["held_locks"][0]["is_filed"], true);
    network.nodes[RELAY].start();
    let list_statements =
        || get_recovery_status(&network)["statements"].as_array().unwrap().clone();
    wait_until("the relay has returned both outcomes", || list_statements().len() == 2);
    for statement in list_statements() {
        network.run_ledger_command(&["recovery", "adopt", &get_text(&statement["id"])]);
    }
    for ends in [[RELAY, PAYEE], [RELAY, PAYER], [PAYER, RELAY], [PAYEE, RELAY]] {
        wait_for_phase(&network, ends, "closed");
    }
    let payouts_cents =
        [PAYER, PAYEE].map(|node| find_channel(&network, node, RELAY)["own_payout_cents"].clone());
    assert_eq!(payouts_cents, [DEPOSIT_CENTS; 2], "the relay keeps the amount of a refunded lock");
    network.nodes[PAYER].wait_for_payment_status(PAYMENT_ID, "failed");
}
