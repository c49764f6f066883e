//! An invoice that waits for an absent channel peer (`journal/invoice-and-absent-peer.md`).

use meshpay_protocol::limits::DISPUTE_WINDOW;

use crate::closed_last_hop::{close_last_hop, cut_off_from_ledger, start_reserved_line};
use crate::closes::{find_channel, restore_from_phrase};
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

/// See `journal/invoice-waited-for-a-superseded-channel.md`.
#[test]
#[should_panic(expected = "the invoice is final")]
fn invoice_of_a_restored_node_is_final_beside_a_closed_channel_without_a_successor() {
    let (mut network, link, _) = start_reserved_line();
    link.cut();
    close_last_hop(&mut network);
    network.nodes[VENDOR..].iter().for_each(cut_off_from_ledger);
    network.nodes[2].kill();
    network.nodes[2].start();
    restore_from_phrase(&mut network, VENDOR);
    link.set_delay(std::time::Duration::ZERO);
    let wait_for_channels = |network: &Network| {
        wait_until("both peers have answered", || {
            find_channel(network, VENDOR, 0)["phase"] == "open"
                && find_channel(network, VENDOR, 2)["phase"] == "closing"
        });
    };
    wait_for_channels(&network);
    let (id, _) = network.nodes[VENDOR].create_invoice("2.00", "");
    network.nodes[VENDOR].kill();
    network.nodes[VENDOR].start();
    wait_for_channels(&network);
    let invoice = network.nodes[VENDOR].run(&["status", &id, "--json"]).parse_json();
    assert_ne!(invoice["status"], "checking", "the invoice is final");
}
