//! A vendor's sales beside a channel that only the ledger can end (`journal/invoice-beside-frozen-channel.md`).

use crate::closes::{close_channel, find_channel, wait_for_payout};
use crate::network::Network;
use crate::process::wait_until;

pub const VENDOR: usize = 1;

pub fn restart_vendor(network: &mut Network) {
    network.nodes[VENDOR].kill();
    network.nodes[VENDOR].start();
    wait_until("a channel has resumed", || find_channel(network, VENDOR, 0)["phase"] == "open");
}

/// Starts a line of three nodes, and calls [`close_with_unseen_payout`].
pub fn start_with_unseen_payout() -> Network {
    let mut network = Network::start_line(3);
    close_with_unseen_payout(&mut network);
    network
}

/// The ledger pays out the vendor's channel with node 2 while the vendor is off, and then stops.
pub fn close_with_unseen_payout(network: &mut Network) {
    network.nodes[2].kill();
    network.start_ledger();
    close_channel(network, [VENDOR, 2], &[]);
    // The visits choose the consent, submit it and read the result.
    for _ in 0..3 {
        network.nodes[VENDOR].run_json(&["channel", "sync"]);
    }
    network.nodes[VENDOR].kill();
    network.nodes[2].start();
    wait_for_payout(network, [2, VENDOR]);
    network.kill_ledger();
    restart_vendor(network);
}

#[test]
fn invoice_does_not_wait_for_a_channel_whose_consent_precedes_its_boot() {
    let mut network = start_with_unseen_payout();
    let (id, _) = network.nodes[VENDOR].create_invoice("1.00", "");
    network.pay_invoice(0, VENDOR, "2.00");
    restart_vendor(&mut network);
    wait_until("the unpaid invoice has expired", || {
        network.nodes[VENDOR].run(&["status", &id, "--json"]).parse_json()["status"] == "expired"
    });
    assert_eq!(find_channel(&network, VENDOR, 2)["phase"], "closing");
}
