//! Estimates of an account that only the ledger knows (`journal/bugs/estimate-without-the-ledger.md`).

use std::fs;

use crate::cli::owned::{get_owned_cents, wait_for_open_channel};
use crate::ledger::closed_last_hop::cut_off_from_ledger;
use crate::ledger::closes::{close_channel, restore_from_phrase, wait_for_payout};
use crate::recovery::restore_after_refill::{check_owned_cents, restore_after_refill};
use crate::recovery::spent_payouts::{PAYER, restore_after_spending};
use crate::support::network::{DEPOSIT_CENTS, Network};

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

#[test]
#[should_panic(expected = "the estimate counts no spent money")]
fn restored_wallet_does_not_own_a_payout_that_it_spent_on_a_channel_without_a_successor() {
    let network = restore_after_spending(None);
    let owned_cents = get_owned_cents(&network.nodes[PAYER]);
    assert!(owned_cents <= DEPOSIT_CENTS - 4000, "the estimate counts no spent money");
}
