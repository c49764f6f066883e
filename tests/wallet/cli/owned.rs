//! "You own" where the channel list, the store and the ledger's last answer are of different ages.

use std::fs;
use std::process::Command;

use crate::cli::funds::get_figures;
use crate::ledger::closes::{close_channel, find_channel, restore_from_phrase, wait_for_payout};
use crate::payments::reservations::start_town_of;
use crate::recovery::restores::run_with_input;
use crate::support::network::{DEPOSIT_CENTS, Network, Node, get_text};
use crate::support::process::{Exit, assert_contains, wait_until};

/// Returns the money in the wallet's channels, and that in its account if the figure is current.
pub fn get_owned_cents(node: &Node) -> i64 {
    let funds = node.run_json(&["balance"]);
    let account_cents =
        funds["account_cents"].as_i64().filter(|_| funds["is_account_current"] == true);
    funds["channel_funds_cents"].as_i64().unwrap() + account_cents.unwrap_or(0)
}

/// Returns `owned_cents`, which is absent unless every source has confirmed it.
pub fn find_total_cents(node: &Node) -> Option<i64> {
    node.run_json(&["balance"])["owned_cents"].as_i64()
}

/// Expects `channel_funds_cents` as the only headline figure.
#[track_caller]
pub fn assert_only_channel_funds(node: &Node, expected_cents: i64) {
    assert_eq!(get_figures(node, ["channel_funds_cents"]), [expected_cents]);
    assert_eq!(find_total_cents(node), None, "an unconfirmed total is stated");
}

/// Lets the stopped ledger answer node `index`, and expects a total.
#[track_caller]
pub fn assert_total_after_sync(network: &mut Network, index: usize, expected_cents: i64) {
    network.sync_ledger_once(index);
    wait_until("the wallet states its total", || find_total_cents(&network.nodes[index]).is_some());
    assert_eq!(find_total_cents(&network.nodes[index]), Some(expected_cents));
}

pub fn wait_for_open_channel(node: &Node) {
    wait_until("a channel is open", || {
        let channels = node.run_json(&["channel", "list"]);
        channels.as_array().unwrap().iter().any(|channel| channel["phase"] == "open")
    });
}

#[test]
fn deposit_of_a_channel_that_the_peer_reports_counts_once() {
    let mut network = Network::start(2, &[]);
    network.start_ledger();
    let [own, peer] = [0, 1].map(|index| network.nodes[index].get_address());
    network.run_ledger_command(&["fund", &own, "50.00"]);
    network.nodes[0].run_json(&["channel", "sync"]);
    let path = network.nodes[0].home.get_directory().join("channels.bin");
    let list = fs::read(&path).unwrap();
    network.nodes[0].run_json(&["channel", "open", &peer, "30.00"]);
    network.nodes[1].run_json(&["channel", "sync"]);
    network.kill_ledger();
    network.nodes[0].kill();
    fs::write(&path, list).unwrap();
    for _ in 0..2 {
        network.nodes[0].start();
        wait_for_open_channel(&network.nodes[0]);
        assert_only_channel_funds(&network.nodes[0], 3000);
        assert_eq!(
            get_figures(&network.nodes[0], ["account_cents"]),
            [5000],
            "as the ledger signed it"
        );
        network.nodes[0].kill();
    }
    network.nodes[0].start();
    assert_total_after_sync(&mut network, 0, 5000);
}

#[test]
fn old_channel_list_counts_a_replaced_channel_once() {
    let mut network = Network::start_line(2);
    let path = network.nodes[0].home.get_directory().join("channels.bin");
    let list = fs::read(&path).unwrap();
    network.pay_invoice(0, 1, "5.00");
    network.start_ledger();
    close_channel(&network, [0, 1], &[]);
    for ends in [[0, 1], [1, 0]] {
        wait_for_payout(&network, ends);
    }
    network.nodes[0].run_json(&["channel", "open", &network.nodes[1].get_address(), "60.00"]);
    for index in [1, 0] {
        network.nodes[index].run_json(&["channel", "sync"]);
    }
    network.kill_ledger();
    network.nodes[0].kill();
    fs::write(&path, list).unwrap();
    network.nodes[0].start();
    wait_for_open_channel(&network.nodes[0]);
    assert_only_channel_funds(&network.nodes[0], 6000);
    assert_total_after_sync(&mut network, 0, DEPOSIT_CENTS - 500);
}

#[test]
fn restored_wallet_owns_what_its_lost_copy_submitted() {
    let mut network = Network::start_line(2);
    network.pay_invoice(0, 1, "10.00");
    network.wait_until_idle();
    network.nodes[0].kill();
    network.start_ledger();
    close_channel(&network, [1, 0], &["--force"]);
    wait_until("the close is filed", || find_channel(&network, 1, 0)["phase"] == "disputed");
    restore_from_phrase(&mut network, 1);
    network.nodes[1].run_json(&["channel", "sync"]);
    assert_eq!(get_owned_cents(&network.nodes[1]), DEPOSIT_CENTS + 1000);
}

#[test]
fn restore_refuses_the_list_of_another_wallet_without_channels() {
    let mut network = Network::start(2, &[]);
    network.start_ledger();
    network.run_ledger_command(&["fund", &network.nodes[1].get_address(), "77.00"]);
    network.nodes[1].run_json(&["channel", "sync"]);
    let path = network.nodes[1].home.get_directory().join("channels.bin");
    let node = &mut network.nodes[0];
    let phrase = node.run(&["phrase"]).stdout;
    node.kill();
    fs::remove_dir_all(node.home.get_directory()).unwrap();
    let arguments = ["restore", "--no-ledger", "--channel-list", path.to_str().unwrap()];
    run_with_input(node, &arguments, &phrase).expect_error(1, "belongs to another wallet");
}

#[test]
fn proposer_reads_the_first_message_of_a_channel_that_it_has_not_seen_open() {
    let mut network = Network::start(2, &[]);
    network.start_ledger();
    let [own, peer] = [0, 1].map(|index| network.nodes[index].get_address());
    network.run_ledger_command(&["fund", &own, "50.00"]);
    network.nodes[1].kill();
    network.nodes[0].run_json(&["channel", "open", &peer, "30.00"]);
    network.nodes[0].kill();
    network.nodes[0].edit_config(|config| config.ledger = None);
    network.nodes.iter_mut().for_each(Node::start);
    network.nodes[1].run_json(&["channel", "sync"]);
    wait_for_open_channel(&network.nodes[0]);
    let statistics = &network.nodes[0].run_json(&["status"])["node"]["statistics"];
    assert_eq!(statistics["rejected_message_count"], 0);
    assert_eq!(
        get_figures(&network.nodes[0], ["channel_funds_cents", "proposed_cents"]),
        [3000, 0]
    );
}

/// Node 0 runs without the ledger on a home from before the payout and the reopening of its channel.
fn restore_home_from_before_payout() -> Network {
    let mut network = Network::start_line(2);
    let [home, copy] = ["0", "copy"].map(|name| network.directory.path().join(name));
    network.nodes[0].kill();
    Exit::run(Command::new("cp").arg("-a").args([&home, &copy])).expect_code(0);
    network.nodes[0].start();
    network.wait_until_idle();
    network.start_ledger();
    close_channel(&network, [0, 1], &[]);
    for ends in [[0, 1], [1, 0]] {
        wait_for_payout(&network, ends);
    }
    network.nodes[0].run_json(&["channel", "open", &network.nodes[1].get_address(), "60.00"]);
    for index in [1, 0] {
        network.nodes[index].run_json(&["channel", "sync"]);
    }
    wait_for_open_channel(&network.nodes[0]);
    network.kill_ledger();
    let node = &mut network.nodes[0];
    node.kill();
    fs::remove_dir_all(&home).unwrap();
    fs::rename(&copy, &home).unwrap();
    node.start();
    wait_until("the peer has reported the new channel", || node.get_balance() == 6000);
    network
}

#[test]
fn old_home_that_has_missed_a_payout_states_no_total_until_its_ledger_sync() {
    let mut network = restore_home_from_before_payout();
    assert_only_channel_funds(&network.nodes[0], 6000);
    let text = network.nodes[0].run(&["balance"]).stdout;
    assert!(text.starts_with("In channels    60.00 with reservations\nAt the ledger"), "{text}");
    assert_contains(&text, "Your total needs a ledger sync");
    assert_total_after_sync(&mut network, 0, DEPOSIT_CENTS);
    assert_contains(&network.nodes[0].run(&["balance"]).stdout, "You own        100.00");
}

#[test]
fn wallet_restored_after_its_payout_does_not_know_its_account() {
    let mut network = Network::start_line(2);
    network.start_ledger();
    close_channel(&network, [0, 1], &[]);
    for ends in [[0, 1], [1, 0]] {
        wait_for_payout(&network, ends);
    }
    network.kill_ledger();
    restore_from_phrase(&mut network, 0);
    assert_only_channel_funds(&network.nodes[0], 0);
    assert_contains(&network.nodes[0].run(&["balance"]).stdout, "At the ledger  not known");
    assert_total_after_sync(&mut network, 0, DEPOSIT_CENTS);
}

fn wait_for_countersignatures(network: &Network) {
    wait_until("every channel is open and has no pending state", || {
        network.nodes.iter().all(|node| {
            let channels = node.run_json(&["channel", "list"]);
            let mut channels = channels.as_array().unwrap().iter();
            channels.all(|it| it["phase"] == "open" && it["is_pending"] == false)
        })
    });
}

/// Node `index` loses the record of a voucher, and restarts while the reservation's other end is off.
fn check_funds_after_lost_voucher(index: usize, is_wiped: bool) {
    let mut network = start_town_of(3);
    network.nodes[0].run_json(&["reservation", "open", "Water", "10.00"]);
    wait_for_countersignatures(&network);
    let data = network.nodes[index].home.get_data_directory();
    let copy = network.directory.path().join("copy");
    network.nodes[index].kill();
    Exit::run(Command::new("cp").arg("-a").args([&data, &copy])).expect_code(0);
    network.nodes[index].start();
    wait_for_countersignatures(&network);
    network.nodes[1].kill();
    network.pay_invoice(0, 2, "4.00");
    let expected_cents = get_owned_cents(&network.nodes[index]);
    [0, 2].into_iter().for_each(|end| network.nodes[end].kill());
    fs::remove_dir_all(&data).unwrap();
    if !is_wiped {
        fs::rename(&copy, &data).unwrap();
    }
    [1, index].into_iter().for_each(|it| network.nodes[it].start());
    wait_for_open_channel(&network.nodes[index]);
    network.sync_ledger_once(index);
    let balance = network.nodes[index].run_json(&["balance"]);
    assert!(
        balance["has_unconfirmed_reservation"] == true && balance["owned_cents"].is_null(),
        "{balance}"
    );
    network.nodes[2 - index].start();
    wait_until("the other end has shown its total", || {
        find_total_cents(&network.nodes[index]).is_some()
    });
    assert_eq!(get_owned_cents(&network.nodes[index]), expected_cents);
}

#[test]
fn payer_that_has_lost_a_voucher_waits_for_the_other_end() {
    for is_wiped in [false, true] {
        check_funds_after_lost_voucher(0, is_wiped);
    }
}

#[test]
fn vendor_that_has_lost_a_voucher_waits_for_the_other_end() {
    for is_wiped in [false, true] {
        check_funds_after_lost_voucher(2, is_wiped);
    }
}

#[test]
fn old_store_states_no_total_while_its_unresumed_channel_closes() {
    let mut network = Network::start_line(2);
    let data = network.nodes[0].home.get_data_directory();
    let copy = network.directory.path().join("copy");
    network.nodes[0].kill();
    Exit::run(Command::new("cp").arg("-a").args([&data, &copy])).expect_code(0);
    network.nodes[0].start();
    network.wait_until_idle();
    network.pay_invoice(0, 1, "30.00");
    network.wait_until_idle();
    network.nodes.iter_mut().for_each(|node| node.kill());
    fs::remove_dir_all(&data).unwrap();
    fs::rename(&copy, &data).unwrap();
    network.start_ledger();
    network.nodes[0].start();
    let node = &network.nodes[0];
    node.run_json(&["channel", "close", &get_text(&node.run_json(&["channel", "list"])[0]["id"])]);
    assert_ne!(node.run_json(&["channel", "sync"])[0]["phase"], "resuming");
    let balance = node.run_json(&["balance"]);
    assert!(
        balance["owned_cents"].is_null() && balance["unconfirmed_channel_count"] == 1,
        "{balance}"
    );
}
