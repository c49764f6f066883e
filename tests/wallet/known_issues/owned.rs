//! Estimates of an account that only the ledger knows (`journal/estimate-without-the-ledger.md`).

use std::fs;

use crate::closed_last_hop::cut_off_from_ledger;
use crate::closes::{close_channel, find_channel, restore_from_phrase, wait_for_payout};
use crate::network::{DEPOSIT_CENTS, Network};
use crate::owned::{get_owned_cents, wait_for_open_channel};
use crate::process::wait_until;
use crate::restore_after_refill::{check_owned_cents, restore_after_refill};

#[test]
#[should_panic(expected = "the estimate includes the payout")]
fn restored_wallet_owns_a_payout_from_before_the_restore() {
    let mut network = Network::start_line(2);
    network.start_ledger();
    close_channel(&network, [0, 1], &[]);
    for ends in [[0, 1], [1, 0]] {
        wait_for_payout(&network, ends);
    }
    cut_off_from_ledger(&network.nodes[0]);
    restore_from_phrase(&mut network, 0);
    assert_eq!(
        get_owned_cents(&network.nodes[0]),
        DEPOSIT_CENTS,
        "the estimate includes the payout"
    );
}

#[test]
#[should_panic(expected = "the estimate is exact")]
fn restored_wallet_does_not_own_a_withdrawn_payout() {
    let restored = restore_after_refill(2, |network| {
        network.run_ledger_command(&["withdraw", &network.nodes[0].get_address(), "5.00"]);
    });
    check_owned_cents(restored, DEPOSIT_CENTS - 500);
}

/// The certificate is unmarked and the deposit is new money, as for a roster of release 0.3.
#[test]
#[should_panic(expected = "the estimate includes the deposit")]
fn unmarked_channel_with_new_money_takes_nothing_from_the_account() {
    let mut network = Network::start(2, &[]);
    network.start_ledger();
    let [own, peer] = [0, 1].map(|index| network.nodes[index].get_address());
    network.run_ledger_command(&["fund", &own, "50.00"]);
    network.nodes[0].run_json(&["channel", "sync"]);
    let path = network.nodes[0].home.get_channel_list_path();
    let list = fs::read(&path).unwrap();
    network.run_ledger_command(&["fund", &own, "30.00"]);
    network.nodes[0].run_json(&["channel", "open", &peer, "30.00"]);
    network.nodes[1].run_json(&["channel", "sync"]);
    network.kill_ledger();
    network.nodes[0].kill();
    fs::write(&path, list).unwrap();
    network.nodes[0].start();
    wait_for_open_channel(&network.nodes[0]);
    assert_eq!(get_owned_cents(&network.nodes[0]), 8000, "the estimate includes the deposit");
}

const SECOND_PEER: usize = 0;
const PAYER: usize = 1;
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

/// See `journal/payout-spent-with-another-peer.md`.
#[test]
#[should_panic(expected = "the estimate counts no spent money")]
fn restored_wallet_does_not_own_a_payout_that_it_spent_with_another_peer() {
    let open_with_second_peer = |network: &Network, deposit: &str| {
        let address = network.nodes[SECOND_PEER].get_address();
        network.nodes[PAYER].run_json(&["channel", "open", &address, deposit]);
        for index in [SECOND_PEER, PAYER] {
            network.nodes[index].run_json(&["channel", "sync"]);
        }
        wait_for_open_channel(&network.nodes[PAYER]);
    };
    let mut network = Network::start(4, &[[PAYER, FIRST_PEER], [FIRST_PEER, VENDOR]]);
    close_with_reservation(&mut network);
    open_with_second_peer(&network, "43.00");
    network.pay_invoice(PAYER, SECOND_PEER, "40.00");
    close_with_peer(&network, SECOND_PEER);
    open_with_second_peer(&network, "3.00");
    let expected_cents = DEPOSIT_CENTS - 4000;
    assert_eq!(get_owned_cents(&network.nodes[PAYER]), expected_cents);

    cut_off_from_ledger(&network.nodes[PAYER]);
    restore_from_phrase(&mut network, PAYER);
    wait_until("the payer knows the payout and the open channel", || {
        network.nodes[FIRST_PEER].run_json(&["channel", "sync"]);
        find_channel(&network, PAYER, FIRST_PEER)["phase"] == "closed"
            && find_channel(&network, PAYER, SECOND_PEER)["phase"] == "open"
    });
    let owned_cents = get_owned_cents(&network.nodes[PAYER]);
    assert!(
        owned_cents <= expected_cents,
        "the estimate counts no spent money: owned_cents is {owned_cents}, expected at most {expected_cents}"
    );
}
