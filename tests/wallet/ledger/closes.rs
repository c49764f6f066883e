//! A close holds up no other channel, and pays out once both ends have agreed.

use std::time::Duration;

use meshpay_protocol::limits::{DISPUTE_WINDOW, DRAIN_PERIOD};
use serde_json::Value;

use crate::recovery::restores::run_with_input;
use crate::support::link::Link;
use crate::support::network::{DEPOSIT_CENTS, FEE_CENTS, Network, Node, PAYMENT_ID, get_text};
use crate::support::process::{Process, assert_contains, wait_until};

/// The channel of node `own` with node `peer`, as `own` lists it.
pub fn find_channel(network: &Network, own: usize, peer: usize) -> Value {
    let key =
        meshpay_protocol::Identity::from_seed(&network.nodes[peer].home.read_seed().unwrap()).key();
    let channels = network.nodes[own].run_json(&["channel", "list"]);
    let mut channels = channels.as_array().unwrap().iter();
    channels.rfind(|it| it["peer_key"] == key.to_string()).cloned().unwrap_or_default()
}

pub fn close_channel(network: &Network, [own, peer]: [usize; 2], options: &[&str]) {
    let id = get_text(&find_channel(network, own, peer)["id"]);
    network.nodes[own].run_json(&[&["channel", "close", &id], options].concat());
}

/// Waits until no node has a lock, and returns what each holds in channels and at the ledger.
fn get_totals(network: &Network) -> Vec<i64> {
    let has_no_lock = |node: &Node| {
        let channels = node.run_json(&["channel", "list"]);
        channels
            .as_array()
            .unwrap()
            .iter()
            .all(|it| it["locks"][0].is_null() && it["is_pending"] == false)
    };
    wait_until("no lock is left", || network.nodes.iter().all(has_no_lock));
    let sum_funds = |node: &Node| {
        let balance = node.run_json(&["balance"]);
        ["balance_cents", "account_cents", "later_payout_cents"]
            .iter()
            .map(|it| balance[it].as_i64().unwrap())
            .sum::<i64>()
    };
    network.nodes.iter().map(sum_funds).collect()
}

pub fn wait_for_payout(network: &Network, [own, peer]: [usize; 2]) -> Value {
    wait_until("the channel is closed", || find_channel(network, own, peer)["phase"] == "closed");
    find_channel(network, own, peer)["own_payout_cents"].clone()
}

/// Starts a payment of 20.00 from node 0 to `payee`, and returns when its lock has reached `payee`.
fn start_slow_payment(network: &Network, payee: usize) -> Process {
    let (_, invoice) = network.nodes[payee].create_invoice("20.00", "");
    let payment =
        Process::spawn(network.nodes[0].create_command(&["pay", &invoice, "--id", PAYMENT_ID]));
    wait_until("the lock has arrived", || {
        find_channel(network, payee, payee - 1)["locks"][0].is_object()
    });
    payment
}

#[test]
#[ignore = "slow"]
fn payment_to_a_payee_that_forced_a_close_is_refunded() {
    for [has_ledger, has_relay_ledger] in [[true, true], [true, false], [false, false]] {
        let mut network = Network::start_line(3);
        if !has_relay_ledger {
            network.nodes[1].kill();
            network.nodes[1].edit_config(|config| config.ledger = None);
            network.nodes[1].start();
            network.wait_until_idle();
        }
        if has_ledger {
            network.start_ledger();
        }
        let link = Link::insert(&mut network, [1, 2]);
        network.pay_invoice(0, 2, "1.00");
        let (expected, address) = (get_totals(&network), network.nodes[2].get_address());
        // The relay signs the lock before it hears of the close.
        link.cut();
        close_channel(&network, [2, 1], &["--force"]);
        network.nodes[2].run(&["channel", "sync"]);
        network.nodes[0].run(&["pay", &address, "20.00", "--timeout=3"]).expect_code(3);
        link.set_delay(Duration::ZERO);
        if has_relay_ledger {
            wait_for_payout(&network, [1, 2]);
        }
        assert_eq!(get_totals(&network), expected, "{has_ledger}, {has_relay_ledger}");
    }
}

#[test]
#[ignore = "slow"]
fn forced_close_of_a_middle_channel_settles_a_payment_on_every_hop() {
    for has_ledger in [true, false] {
        let mut network = Network::start_line(4);
        let link = Link::insert(&mut network, [0, 1]);
        if has_ledger {
            network.start_ledger();
        }
        link.set_delay(Duration::from_millis(700));
        let _payment = start_slow_payment(&network, 3);
        close_channel(&network, [1, 2], &["--force"]);
        network.nodes[0].wait_for_payment_status(PAYMENT_ID, "saved");
        if has_ledger {
            assert_eq!(wait_for_payout(&network, [1, 2]), DEPOSIT_CENTS - 2000 - FEE_CENTS);
            wait_for_payout(&network, [2, 1]);
        }
        let relay_total = 2 * DEPOSIT_CENTS + FEE_CENTS;
        let expected =
            [DEPOSIT_CENTS - 2000 - 2 * FEE_CENTS, relay_total, relay_total, DEPOSIT_CENTS + 2000];
        assert_eq!(get_totals(&network), expected);
        for node in &network.nodes {
            assert!(!node.list_history_kinds().contains(&"adjustment".into()));
        }
    }
}

#[test]
fn payee_without_the_ledger_finishes_a_close_through_its_peer() {
    let mut network = Network::start_line(3);
    network.pay_invoice(0, 2, "1.00");
    let (expected, (_, invoice)) =
        (get_totals(&network), network.nodes[2].create_invoice("20.00", ""));
    network.nodes[2].kill();
    let _payment =
        Process::spawn(network.nodes[0].create_command(&["pay", &invoice, "--id", PAYMENT_ID]));
    wait_until("the relay has signed the lock", || {
        find_channel(&network, 1, 2)["locks"][0].is_object()
    });
    network.nodes[0].run(&["cancel", PAYMENT_ID]);
    network.start_ledger();
    close_channel(&network, [1, 2], &["--force"]);
    wait_until("the window runs", || find_channel(&network, 1, 2)["phase"] == "disputed");
    network.advance_ledger_clock(2 * DRAIN_PERIOD);
    network.nodes[1].run_json(&["channel", "sync"]);

    network.nodes[2].edit_config(|config| config.ledger = None);
    network.nodes[2].start();
    assert_eq!(wait_for_payout(&network, [2, 1]), DEPOSIT_CENTS + 100);
    assert_eq!(get_totals(&network), expected);
}

#[test]
fn ends_that_meet_only_at_the_ledger_are_paid_at_once() {
    for options in [&[][..], &["--force", "--accept-risk"]] {
        let mut network = Network::start_line(2);
        network.pay_invoice(0, 1, "40.00");
        network.wait_until_idle();
        network.nodes.iter_mut().for_each(Node::kill);
        network.start_ledger();
        for ends in [[0, 1], [1, 0]] {
            network.nodes[ends[0]].start();
            close_channel(&network, ends, options);
            network.nodes[ends[0]].run_json(&["channel", "sync"]);
            network.nodes[ends[0]].kill();
        }
        assert_eq!(
            network.run_ledger_command(&["audit"]).parse_json()["in_accounts"],
            2 * DEPOSIT_CENTS
        );
        network.nodes[1].start();
        assert_eq!(wait_for_payout(&network, [1, 0]), DEPOSIT_CENTS + 4000);
    }
}

/// Replaces node `index` with a wallet that has only its phrase and its configuration.
pub fn restore_from_phrase(network: &mut Network, index: usize) {
    let node = &mut network.nodes[index];
    let (config, phrase) = (node.home.read_config().unwrap(), node.run(&["phrase"]).stdout);
    node.kill();
    std::fs::remove_dir_all(node.home.get_directory()).unwrap();
    run_with_input(node, &["restore", "--no-ledger", "--phone"], &phrase).expect_code(0);
    node.edit_config(|restored| *restored = config);
    node.start();
}

#[test]
fn phrase_alone_restores_the_balance_beside_the_peer() {
    let mut network = Network::start_line(3);
    network.pay_invoice(0, 2, "40.00");
    network.wait_until_idle();
    restore_from_phrase(&mut network, 2);
    wait_until("the balance is back", || network.nodes[2].get_balance() == DEPOSIT_CENTS + 4000);
    network.pay_invoice(2, 0, "1.00");
    network.start_ledger();
    assert_eq!(network.nodes[2].run_json(&["channel", "sync"])[0]["phase"], "open");
}

#[test]
fn restored_wallet_must_insist_on_a_forced_close() {
    let mut network = Network::start_line(2);
    network.pay_invoice(0, 1, "40.00");
    network.wait_until_idle();
    network.nodes[0].kill();
    network.start_ledger();
    restore_from_phrase(&mut network, 1);
    let node = &network.nodes[1];
    let id = get_text(&node.run_json(&["channel", "sync"])[0]["id"]);
    assert_eq!(node.run_json(&["balance"])["unconfirmed_cents"], DEPOSIT_CENTS);
    let refusal = node.run(&["channel", "close", &id, "--force"]).expect_code(1).stderr;
    assert_contains(&refusal, "pays you 100.00 of the channel's 200.00");
    assert_eq!(node.run_json(&["channel", "sync"])[0]["phase"], "resuming");

    // A close without force starts no window.
    node.run_json(&["channel", "close", "--all"]);
    node.run_json(&["channel", "sync"]);
    network.advance_ledger_clock(2 * DISPUTE_WINDOW);
    assert_eq!(node.run_json(&["channel", "sync"])[0]["phase"], "closing");
    assert_eq!(node.run_json(&["balance"])["closing_cents"], DEPOSIT_CENTS);

    node.run_json(&["channel", "close", &id, "--force", "--accept-risk"]);
    assert_eq!(node.run_json(&["channel", "sync"])[0]["phase"], "disputed");
    network.nodes[0].start();
    assert_eq!(wait_for_payout(&network, [1, 0]), DEPOSIT_CENTS + 4000);
}

#[test]
fn wiped_end_leaves_the_window_open_for_its_disk() {
    let mut network = Network::start_line(2);
    network.pay_invoice(0, 1, "40.00");
    network.wait_until_idle();
    network.nodes.iter_mut().for_each(Node::kill);
    let [lost, misplaced] = [0, 1].map(|index| network.nodes[index].home.get_data_directory());
    std::fs::remove_dir_all(lost).unwrap();
    std::fs::rename(&misplaced, misplaced.with_extension("old")).unwrap();
    network.start_ledger();
    network.nodes[0].start();
    close_channel(&network, [0, 1], &["--force", "--accept-risk"]);
    network.nodes[0].run_json(&["channel", "sync"]);
    network.nodes[0].kill();

    let node = &mut network.nodes[1];
    node.start();
    assert_eq!(node.run_json(&["channel", "sync"])[0]["phase"], "disputed");
    node.kill();
    std::fs::remove_dir_all(&misplaced).unwrap();
    std::fs::rename(misplaced.with_extension("old"), misplaced).unwrap();
    node.start();
    assert_eq!(wait_for_payout(&network, [1, 0]), DEPOSIT_CENTS + 4000);
}

#[test]
fn lock_that_is_pending_at_the_ledger_stays_in_the_balance_and_the_history() {
    let mut network = Network::start_line(2);
    let link = Link::insert(&mut network, [0, 1]);
    link.set_delay(Duration::from_millis(700));
    let _payment = start_slow_payment(&network, 1);
    link.cut();
    network.nodes[1].kill();
    network.start_ledger();
    close_channel(&network, [0, 1], &["--force"]);
    let node = &network.nodes[0];
    node.run_json(&["channel", "sync"]);
    let get_funds = || {
        let balance = node.run_json(&["balance"]);
        ["balance_cents", "closing_cents", "locked_cents", "account_cents"]
            .map(|it| balance[it].clone())
    };
    assert_eq!(get_funds(), [8000, 8000, 2000, 0]);
    network.advance_ledger_clock(DISPUTE_WINDOW + DRAIN_PERIOD);
    node.run_json(&["channel", "sync"]);
    assert_eq!(get_funds(), [0, 0, 2000, 8000]);
    assert!(!node.list_history_kinds().contains(&"adjustment".into()));
    network.advance_ledger_clock(2 * DISPUTE_WINDOW);
    node.run_json(&["channel", "sync"]);
    assert_eq!(get_funds(), [0, 0, 0, 10_000]);
    assert!(!node.list_history_kinds().contains(&"adjustment".into()));
}

#[test]
fn channel_with_a_reservation_closes_at_once_and_the_reservation_ends_later() {
    let mut network = Network::start_line(3);
    let address = network.nodes[2].get_address();
    network.nodes[0].run_json(&["reservation", "open", &address, "20.00"]);
    assert!(network.pay_invoice(0, 2, "10.00")["reservation_id"].is_string());
    network.nodes[0].kill();
    network.start_ledger();
    close_channel(&network, [1, 2], &[]);
    wait_until("the vendor has its sale", || {
        wait_for_payout(&network, [2, 1]) == DEPOSIT_CENTS + 1000
    });
    let get_pending = |network: &Network| {
        network.run_ledger_command(&["audit"]).parse_json()["in_pending_locks"].clone()
    };
    assert_eq!(get_pending(&network), 1000);

    network.nodes[0].start();
    wait_until("the funder has the rest", || {
        network.nodes[0].get_balance() == DEPOSIT_CENTS - 1000 - FEE_CENTS / 2
    });
    assert_eq!(get_pending(&network), 0);
    assert_eq!(get_totals(&network)[1], 2 * DEPOSIT_CENTS + FEE_CENTS / 2);
    for node in &network.nodes {
        assert!(!node.list_history_kinds().contains(&"adjustment".into()));
    }
}
