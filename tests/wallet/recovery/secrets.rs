//! A payee that has lost its store keeps, or gets again, the secrets of its locks.

use std::time::Duration;

use meshpay_protocol::limits::OFF_LEDGER_MARGIN;
use meshpay_protocol::{PaymentId, Store};
use meshpay_runtime::RedbStore;

use crate::cli::outcomes::wipe_store;
use crate::ledger::closes::close_channel;
use crate::support::committed_payment::*;
use crate::support::network::{Network, PAYMENT_ID};
use crate::support::process::wait_until;

/// Advances the ledger's clock by `step_count` steps of 16 days. Every node syncs after each.
fn advance_ledger_time(network: &Network, step_count: usize) {
    for _ in 0..step_count {
        network.advance_ledger_clock(OFF_LEDGER_MARGIN * 16 / 30);
        network.nodes.iter().for_each(visit_ledger);
    }
}

#[test]
fn part_of_a_saved_payment_is_settled_after_its_relay_forces_the_close() {
    let (mut network, _link, _) = commit_payment(SPLIT_CENTS);
    link_payer_to_payee(&mut network);
    network.nodes[PAYER].wait_for_payment_status(PAYMENT_ID, "saved");
    wipe_store(&mut network.nodes[PAYEE]);
    network.start_ledger();
    advance_ledger_time(&network, 4);
    wait_for_close(&network, RELAY);
    assert_paid_in_full(&network, SPLIT_CENTS);
}

#[test]
#[ignore = "slow"]
fn payer_does_not_abort_a_payment_that_a_filed_proof_has_saved() {
    let (mut network, link, _) = commit_payment(WHOLE_CENTS);
    link_payer_to_payee(&mut network);
    wait_until("the payee settles", || find_payee_lock(&network, RELAY)["waits_for"] == "peer");
    network.start_ledger();
    close_channel(&network, [PAYER, RELAY], &[]);
    advance_ledger_time(&network, 2);
    wait_until("the payment is saved", || {
        network.nodes.iter().for_each(visit_ledger);
        get_payment_status(&network) == "saved"
    });
    wipe_store(&mut network.nodes[PAYEE]);
    // The payer's mesh may still carry the settlement.
    link_payer_to_payee(&mut network);
    link.set_delay(Duration::ZERO);
    assert_paid_in_full(&network, WHOLE_CENTS);
}

#[test]
#[ignore = "slow"]
fn secret_that_arrives_on_a_closing_channel_is_taken_without_the_payer() {
    // Nothing shows the arrival of the secret, so a slow machine needs a longer contact.
    let is_paid_after = |contact_s| {
        let (mut network, link, invoice_id) = commit_payment(WHOLE_CENTS);
        network.nodes[RELAY].kill();
        wipe_store(&mut network.nodes[PAYEE]);
        network.start_ledger();
        close_channel(&network, [PAYEE, RELAY], &[]);
        (0..2).for_each(|_| visit_ledger(&network.nodes[PAYEE]));
        network.kill_ledger();
        link.set_delay(Duration::ZERO);
        network.nodes[RELAY].start();
        wait_until("the lock is recovered", || find_payee_lock(&network, RELAY).is_object());
        std::thread::sleep(Duration::from_secs(contact_s));
        network.nodes[PAYER].kill();

        network.start_ledger();
        [PAYEE, RELAY].repeat(6).into_iter().for_each(|it| visit_ledger(&network.nodes[it]));
        network.nodes[PAYEE].run(&["status", &invoice_id, "--json"]).parse_json()["status"]
            == "paid"
    };
    assert!([3, 20].into_iter().any(is_paid_after), "the payee has dropped the secret");
}

#[test]
#[ignore = "slow"]
fn split_sale_is_shown_after_a_disk_loss_between_its_parts() {
    let (mut network, link, invoice_id) = commit_payment(SPLIT_CENTS);
    link_payer_to_payee(&mut network);
    network.nodes[PAYER].wait_for_payment_status(PAYMENT_ID, "saved");
    // The payer's next list drops the settled part.
    for [payer, payee] in [[PAYEE, PAYER], [PAYER, PAYEE]] {
        network.pay_invoice(payer, payee, "1.00");
    }
    wipe_store(&mut network.nodes[PAYEE]);
    link.set_delay(Duration::ZERO);
    network.start_ledger();
    assert_paid_in_full(&network, SPLIT_CENTS);
    wait_until("the payee shows the sale", || {
        let output = network.nodes[PAYEE].run(&["status", &invoice_id, "--json"]);
        output.parse_json()["status"] == "paid"
    });
}

#[test]
fn payment_is_saved_when_its_payee_returns_within_the_margin() {
    let (mut network, link, _) = commit_payment(WHOLE_CENTS);
    network.nodes[PAYEE].kill();
    network.nodes[PAYEE].start();
    network.start_ledger();
    advance_ledger_time(&network, 4);
    wait_for_close(&network, RELAY);
    link.set_delay(Duration::ZERO);
    assert_paid_in_full(&network, WHOLE_CENTS);
}

/// Links the payee for `contact_s` seconds within the margin and without the ledger, and then kills it.
/// Nothing shows the arrival of the secret, so a slow machine needs a longer contact.
fn deliver_secret_late(contact_s: u64) -> (Network, String) {
    let (mut network, link, invoice_id) = commit_payment(WHOLE_CENTS);
    network.nodes[PAYEE].kill();
    network.nodes[PAYEE].start();
    network.start_ledger();
    advance_ledger_time(&network, 4);
    wait_for_close(&network, RELAY);
    network.kill_ledger();
    drop(link);
    link_payer_to_payee(&mut network);
    std::thread::sleep(Duration::from_secs(contact_s));
    network.nodes[PAYEE].kill();
    (network, invoice_id)
}

#[test]
#[ignore = "slow"]
fn late_secret_is_taken_after_a_reboot_without_the_payer() {
    let is_paid_after = |contact_s| {
        let (mut network, invoice_id) = deliver_secret_late(contact_s);
        [PAYER, RELAY].into_iter().for_each(|it| network.nodes[it].kill());
        network.start_ledger();
        let payee = &mut network.nodes[PAYEE];
        payee.start();
        (0..4).for_each(|_| visit_ledger(payee));
        payee.run(&["status", &invoice_id, "--json"]).parse_json()["status"] == "paid"
    };
    assert!([5, 30].into_iter().any(is_paid_after), "the payee has dropped the secret");
}

/// Whether the stopped payee has stored a secret, and the record of the proof that it has signed.
fn has_late_proof(network: &Network) -> bool {
    // The first key byte of the records `IncomingPayment` and `DeferredSecrets`.
    const RECORD_KINDS: [u8; 2] = [5, 34];
    let path = network.directory.path().join("store-copy");
    std::fs::copy(network.nodes[PAYEE].home.get_store_path(), &path).unwrap();
    let store = RedbStore::open_file(&path).unwrap();
    RECORD_KINDS
        .iter()
        .all(|&kind| !store.scan_backward(&[kind], &[kind + 1], 1).unwrap().is_empty())
}

#[test]
#[ignore = "slow"]
fn retry_is_paid_after_a_late_secret_has_missed_the_claim_expiry() {
    let mut networks = [5, 30].into_iter().map(|contact_s| deliver_secret_late(contact_s).0);
    let mut network = networks.find(has_late_proof).expect("the secret reaches the payee");
    network.start_ledger();
    for _ in 0..2 {
        network.advance_ledger_clock(OFF_LEDGER_MARGIN * 16 / 30);
        network.nodes[..PAYEE].iter().for_each(visit_ledger);
    }
    network.nodes[PAYEE].start();
    wait_until("the payment has failed", || {
        network.nodes.iter().for_each(visit_ledger);
        get_payment_status(&network) == "failed"
    });
    network.open_channel([PAYER, PAYEE]);
    let (payer, address) = (&network.nodes[PAYER], network.nodes[PAYEE].get_address());
    let arguments = ["pay", &address, "1.00"];
    wait_until("a route exists", || {
        payer.run(&[&arguments[..], &["--quote"]].concat()).code == Some(0)
    });
    let retry_id = PAYMENT_ID.parse::<PaymentId>().unwrap().to_retry(1).to_string();
    payer.run(&[&arguments[..], &["--id", &retry_id]].concat()).expect_code(0);
}
