//! An invoice that waits for an absent channel peer (`journal/invoice-and-absent-peer.md`).

use meshpay_protocol::limits::DISPUTE_WINDOW;

use super::owned::close_with_reservation;
use crate::closes::{find_channel, restore_from_phrase};
use crate::frozen_channels::close_with_unseen_payout;
use crate::network::Network;
use crate::process::wait_until;

const VENDOR: usize = 1;

#[test]
#[should_panic(expected = "the invoice is final")]
fn invoice_is_final_without_a_peer_that_left_before_its_boot() {
    let mut network = Network::start_line(3);
    network.nodes[2].kill();
    let restart_vendor = |network: &mut Network| {
        network.nodes[VENDOR].kill();
        network.nodes[VENDOR].start();
        wait_until("a channel has resumed", || find_channel(network, VENDOR, 0)["phase"] == "open");
    };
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

/// See `journal/refund-beside-frozen-channel.md`.
#[test]
#[should_panic(expected = "the invoice is final")]
fn invoice_of_the_closing_boot_is_final_with_every_peer_in_contact() {
    let mut network = Network::start_line(3);
    let (id, _) = network.nodes[VENDOR].create_invoice("2.00", "");
    close_with_unseen_payout(&mut network);
    // Node 2 has time to answer the resume.
    std::thread::sleep(std::time::Duration::from_secs(3));
    let invoice = network.nodes[VENDOR].run(&["status", &id, "--json"]).parse_json();
    assert_ne!(invoice["status"], "checking", "the invoice is final");
}

/// See `journal/invoice-after-an-isolated-boot.md`.
#[test]
#[should_panic(expected = "the invoice is final")]
fn invoice_is_final_after_a_boot_without_the_peer_of_a_closed_channel() {
    // About 7 of 10 networks show the bug, so each attempt starts a new one.
    for attempt_index in 0..20 {
        let mut network = Network::start_line(4);
        close_with_reservation(&mut network);
        network.kill_ledger();
        network.nodes[2].kill();
        network.nodes[2].start();
        restore_from_phrase(&mut network, VENDOR);
        let wait_for_channels = |network: &Network| {
            wait_until("both peers have answered", || {
                find_channel(network, VENDOR, 0)["phase"] == "open"
                    && find_channel(network, VENDOR, 2)["phase"] == "closing"
            });
        };
        wait_for_channels(&network);
        let (id, _) = network.nodes[VENDOR].create_invoice("2.00", "");
        network.nodes[VENDOR].kill();
        network.nodes[2].kill();
        network.nodes[0].kill();
        network.nodes[VENDOR].start();
        std::thread::sleep(std::time::Duration::from_secs(1));
        network.nodes[VENDOR].kill();
        network.nodes[0].start();
        network.nodes[2].start();
        network.nodes[VENDOR].start();
        wait_for_channels(&network);
        let invoice = network.nodes[VENDOR].run(&["status", &id, "--json"]).parse_json();
        assert_ne!(
            invoice["status"], "checking",
            "the invoice is final in attempt {attempt_index}"
        );
    }
}
