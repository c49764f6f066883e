//! A wallet that is restored without the ledger after it has spent a payout with another peer.

use crate::cli::owned::{assert_only_channel_funds, get_owned_cents, wait_for_open_channel};
use crate::ledger::closed_last_hop::cut_off_from_ledger;
use crate::ledger::closes::{close_channel, find_channel, restore_from_phrase};
use crate::support::network::{DEPOSIT_CENTS, FEE_CENTS, Network};
use crate::support::process::wait_until;

const SECOND_PEER: usize = 0;
pub const PAYER: usize = 1;
const FIRST_PEER: usize = 2;
const VENDOR: usize = 3;

fn close_with_peer(network: &Network, peer: usize) {
    close_channel(network, [PAYER, peer], &[]);
    wait_until("both ends have the outcome", || {
        let phases = [[PAYER, peer], [peer, PAYER]].map(|[own, other]| {
            network.nodes[own].run_json(&["channel", "sync"]);
            find_channel(network, own, other)["phase"].clone()
        });
        phases == ["closed"; 2]
    });
}

/// Reserves 7.00 of node 1 at node 3, kills node 3, and closes the channel of nodes 1 and 2 at the ledger.
pub fn close_with_reservation(network: &mut Network) {
    let (payer, vendor_address) = (&network.nodes[PAYER], network.nodes[VENDOR].get_address());
    payer.run_json(&["reservation", "automatic", "off"]);
    wait_until("a route exists", || {
        payer.run(&["pay", &vendor_address, "1.00", "--quote"]).code == Some(0)
    });
    payer.run_json(&["reservation", "open", &vendor_address, "7.00"]);
    network.nodes[VENDOR].kill();
    network.start_ledger();
    close_with_peer(network, FIRST_PEER);
}

fn open_with_second_peer(network: &Network, deposit: &str) {
    let address = network.nodes[SECOND_PEER].get_address();
    network.nodes[PAYER].run_json(&["channel", "open", &address, deposit]);
    for index in [SECOND_PEER, PAYER] {
        network.nodes[index].run_json(&["channel", "sync"]);
    }
    wait_for_open_channel(&network.nodes[PAYER]);
}

/// Node 1 spends 40.00 of a payout on a channel with node 0, and closes that. It opens a successor
/// with `next_deposit`, if present, and is restored.
pub fn restore_after_spending(next_deposit: Option<&str>) -> Network {
    let mut network = Network::start(4, &[[PAYER, FIRST_PEER], [FIRST_PEER, VENDOR]]);
    close_with_reservation(&mut network);
    open_with_second_peer(&network, "43.00");
    network.pay_invoice(PAYER, SECOND_PEER, "40.00");
    close_with_peer(&network, SECOND_PEER);
    if let Some(deposit) = next_deposit {
        open_with_second_peer(&network, deposit);
    }
    assert_eq!(get_owned_cents(&network.nodes[PAYER]), DEPOSIT_CENTS - 4000);

    cut_off_from_ledger(&network.nodes[PAYER]);
    restore_from_phrase(&mut network, PAYER);
    wait_until("the payer knows the payout and any open channel", || {
        network.nodes[FIRST_PEER].run_json(&["channel", "sync"]);
        find_channel(&network, PAYER, FIRST_PEER)["phase"] == "closed"
            && (next_deposit.is_none()
                || find_channel(&network, PAYER, SECOND_PEER)["phase"] == "open")
    });
    network
}

#[test]
fn restored_wallet_does_not_own_a_payout_that_it_spent_with_another_peer() {
    for (next_deposit, balance_cents) in [(Some("3.00"), 300), (None, 0)] {
        let network = restore_after_spending(next_deposit);
        assert_only_channel_funds(&network.nodes[PAYER], balance_cents + 700 + FEE_CENTS);
    }
}
