//! A vendor's sales beside a channel that only the ledger can end (`journal/bugs/invoice-beside-frozen-channel.md`).

use crate::ledger::closes::{close_channel, find_channel, restore_from_phrase, wait_for_payout};
use crate::recovery::spent_payouts::close_with_reservation;
use crate::support::network::{Network, get_text};
use crate::support::process::wait_until;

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
    // The syncs choose the consent, submit it and read the result.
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

/// See `journal/bugs/refund-beside-frozen-channel.md`.
#[test]
fn invoice_of_the_closing_boot_is_final_with_every_peer_in_contact() {
    let mut network = Network::start_line(3);
    let (id, _) = network.nodes[VENDOR].create_invoice("2.00", "");
    close_with_unseen_payout(&mut network);
    wait_until("the unpaid invoice has expired", || {
        network.nodes[VENDOR].run(&["status", &id, "--json"]).parse_json()["status"] == "expired"
    });
}

#[test]
fn refund_does_not_wait_for_a_channel_that_was_paid_out_before_the_sale() {
    let mut network = start_with_unseen_payout();
    let id = get_text(&network.pay_invoice(0, VENDOR, "2.00")["id"]);
    restart_vendor(&mut network);
    wait_until("the refund is made", || {
        network.nodes[VENDOR].run(&["refund", &id]).code == Some(0)
    });
}

/// Returns a line of four without the ledger. The vendor was restored from its phrase after its channel with
/// node 2 had closed with a pending lock.
pub fn start_restored_beside_closed_channel() -> Network {
    let mut network = Network::start_line(4);
    close_with_reservation(&mut network);
    network.kill_ledger();
    network.nodes[2].kill();
    network.nodes[2].start();
    restore_from_phrase(&mut network, VENDOR);
    network
}

#[test]
fn wallet_restored_in_an_outage_shows_a_closed_channel_as_closed() {
    let network = start_restored_beside_closed_channel();
    wait_until("the peer has passed the outcome on", || {
        find_channel(&network, VENDOR, 2)["phase"] == "closed"
    });
}

/// See `journal/bugs/invoice-after-an-isolated-boot.md`.
#[test]
#[ignore = "slow"]
fn invoice_is_final_after_a_boot_without_the_peer_of_a_closed_channel() {
    // In about 3 of 10 networks the vendor freezes the channel in time, so each attempt starts a new one.
    for _ in 0..5 {
        let mut network = start_restored_beside_closed_channel();
        let wait_for_channels = |network: &Network| {
            wait_until("both peers have answered", || {
                find_channel(network, VENDOR, 0)["phase"] == "open"
                    && find_channel(network, VENDOR, 2)["phase"] == "closed"
            });
        };
        wait_for_channels(&network);
        let (id, _) = network.nodes[VENDOR].create_invoice("2.00", "");
        [VENDOR, 2, 0].into_iter().for_each(|index| network.nodes[index].kill());
        network.nodes[VENDOR].start();
        std::thread::sleep(std::time::Duration::from_secs(1));
        network.nodes[VENDOR].kill();
        [0, 2, VENDOR].into_iter().for_each(|index| network.nodes[index].start());
        wait_for_channels(&network);
        wait_until("the unpaid invoice has expired", || {
            network.nodes[VENDOR].run(&["status", &id, "--json"]).parse_json()["status"]
                == "expired"
        });
    }
}
