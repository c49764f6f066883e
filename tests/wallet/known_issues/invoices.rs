//! An invoice that waits for an absent channel peer (`journal/bugs/invoice-and-absent-peer.md`).

use meshpay_protocol::limits::DISPUTE_WINDOW;

use crate::cli::outcomes::wipe_store;
use crate::recovery::frozen_channels::{restart_vendor, start_with_unseen_payout};
use crate::support::network::{Network, get_text};

const VENDOR: usize = 1;

#[test]
#[should_panic(expected = "the invoice is final")]
fn invoice_is_final_without_a_peer_that_left_before_its_boot() {
    let mut network = Network::start_line(3);
    network.nodes[2].kill();
    restart_vendor(&mut network);
    let (id, _) = network.nodes[VENDOR].create_invoice("2.00", "");
    restart_vendor(&mut network);
    network.start_ledger();
    let vendor = &network.nodes[VENDOR];
    vendor.run(&["cancel", &id]);
    network.advance_ledger_clock(DISPUTE_WINDOW);
    vendor.run_json(&["channel", "sync"]);
    let invoice = vendor.run(&["status", &id, "--json"]).parse_json();
    assert_ne!(invoice["status"], "checking", "the invoice is final");
}

/// See `journal/bugs/rolled-back-disk-image.md`.
#[test]
#[should_panic(expected = "the later channel has refused the invoice")]
fn invoice_is_paid_over_a_later_channel_while_the_older_peer_is_away() {
    let mut network = Network::start(3, &[[0, 1]]);
    let (_, invoice) = network.nodes[VENDOR].create_invoice("3.00", "");
    network.nodes[0].kill();
    network.start_ledger();
    network.open_channel([VENDOR, 2]);
    network.pay_invoice(2, VENDOR, "1.00");
    let payment = network.nodes[2].run(&["pay", &invoice, "--json"]).parse_json();
    assert_ne!(payment["status"], "failed", "the later channel has refused the invoice");
}

/// See `journal/bugs/refund-beside-frozen-channel.md`.
#[test]
#[ignore = "slow"]
#[should_panic(expected = "the refund needs --force")]
fn refund_is_paid_although_the_peer_of_a_closed_channel_has_lost_its_store() {
    let mut network = start_with_unseen_payout();
    let id = get_text(&network.pay_invoice(0, VENDOR, "2.00")["id"]);
    wipe_store(&mut network.nodes[2]);
    restart_vendor(&mut network);
    let exit = network.nodes[VENDOR].run(&["refund", &id]);
    assert!(!exit.stderr.contains("add --force"), "the refund needs --force");
}
