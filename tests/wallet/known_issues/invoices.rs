//! An invoice that waits for an absent channel peer (`journal/invoice-and-absent-peer.md`).

use meshpay_protocol::limits::DISPUTE_WINDOW;

use crate::closes::find_channel;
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
