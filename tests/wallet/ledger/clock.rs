//! A ledger whose machine boots with a clock that is behind.

use std::time::Duration;

use crate::cli::repeats::count_recent_payments;
use crate::support::network::{Network, Node};
use crate::support::process::build_clock_shim;

pub const DAY_S: i64 = 86_400;
/// The offset of a clock that was never set.
pub const UNSET_OFFSET_S: i64 = -10_000 * DAY_S;

fn restart_ledger(network: &mut Network, offset_s: i64) {
    network.kill_ledger();
    let library = build_clock_shim(network.directory.path());
    network.start_ledger_with(|command| {
        command.env("LD_PRELOAD", &library).env("WALL_OFFSET_S", offset_s.to_string());
    });
}

fn restart_nodes(network: &mut Network, offset_s: i64) {
    network.nodes.iter_mut().for_each(Node::kill);
    for node in &mut network.nodes {
        node.home.write_clock_offset(offset_s).unwrap();
        node.start();
    }
    network.wait_until_idle();
}

/// Pays with the given clock offsets, corrects all clocks to an offset of two days, and expects the
/// payment to count as recent still.
fn expect_recent_payment_after_correction(ledger_offset_s: i64, node_offset_s: i64) {
    let mut network = Network::start_line(2);
    let restart = |network: &mut Network, ledger_offset_s, node_offset_s| {
        restart_ledger(network, ledger_offset_s);
        restart_nodes(network, node_offset_s);
        network.nodes[0].run_json(&["channel", "sync"]);
    };
    restart(&mut network, ledger_offset_s, node_offset_s);
    network.pay_invoice(0, 1, "3.00");
    restart(&mut network, 2 * DAY_S, 2 * DAY_S);
    assert_eq!(count_recent_payments(&network.nodes[0]), 1);
}

/// Boots a line of nodes with the clock offsets `offsets_s`. Only those in `requester_indices`
/// sync with a ledger with `ledger_offset_s`.
pub fn boot_line(offsets_s: &[i64], ledger_offset_s: i64, requester_indices: &[usize]) -> Network {
    let mut network = Network::start_line(offsets_s.len());
    network.nodes.iter_mut().for_each(Node::kill);
    for (node, offset_s) in network.nodes.iter().zip(offsets_s) {
        node.home.write_clock_offset(*offset_s).unwrap();
    }
    restart_ledger(&mut network, ledger_offset_s);
    for &index in requester_indices {
        network.nodes[index].start();
        network.nodes[index].run_json(&["channel", "sync"]);
    }
    network.kill_ledger();
    for index in (0..offsets_s.len()).rev().filter(|index| !requester_indices.contains(index)) {
        network.nodes[index].start();
    }
    network.wait_until_idle();
    network
}

/// Boots three nodes with unset clocks, and then the first again with the clock offset `offset_s`.
pub fn boot_line_with_one_set_clock(offset_s: i64) -> Network {
    let mut network = boot_line(&[UNSET_OFFSET_S; 3], 0, &[]);
    network.nodes[0].kill();
    network.nodes[0].home.write_clock_offset(offset_s).unwrap();
    network.nodes[0].start();
    network.wait_until_idle();
    network
}

#[test]
fn set_and_unset_clocks_pay_each_other_after_syncs_with_a_ledger_with_an_unset_clock() {
    let mut network = boot_line_with_one_set_clock(20 * DAY_S);
    restart_ledger(&mut network, UNSET_OFFSET_S);
    for node in &network.nodes {
        node.run_json(&["channel", "sync"]);
    }
    network.pay_invoice(0, 2, "1.00");
    network.pay_invoice(2, 0, "1.00");
}

#[test]
fn node_without_any_time_source_accepts_a_correct_date() {
    boot_line_with_one_set_clock(20 * DAY_S).pay_invoice(0, 2, "1.00");
}

#[test]
fn payer_learns_the_date_that_its_peer_learned_after_their_resume() {
    boot_line_with_one_set_clock(20 * DAY_S).pay_invoice(2, 0, "1.00");
}

#[test]
fn relay_forwards_after_a_sync_with_a_ledger_with_a_saved_clock() {
    boot_line(&[20 * DAY_S; 3], 0, &[1]).pay_invoice(0, 2, "1.00");
}

#[test]
fn correcting_a_saved_ledger_clock_does_not_end_the_repeat_check_of_an_unset_payer() {
    expect_recent_payment_after_correction(0, UNSET_OFFSET_S);
}

#[test]
fn correcting_two_saved_clocks_does_not_end_the_repeat_check() {
    expect_recent_payment_after_correction(0, 0);
}

#[test]
fn running_time_of_the_ledger_adds_up_across_restarts() {
    let mut network = Network::start_line(2);
    restart_ledger(&mut network, 0);
    restart_nodes(&mut network, 0);
    network.nodes[0].run_json(&["channel", "sync"]);
    network.pay_invoice(0, 1, "3.00");
    // The ledger runs for 13 hours after each downtime, and the payer then boots without it.
    let recent_counts = [2 * DAY_S, 4 * DAY_S].map(|offset_s| {
        restart_ledger(&mut network, offset_s);
        network.advance_ledger_clock(Duration::from_hours(13));
        network.nodes[0].run_json(&["channel", "sync"]);
        network.kill_ledger();
        restart_nodes(&mut network, offset_s + DAY_S);
        count_recent_payments(&network.nodes[0])
    });
    assert_eq!(recent_counts, [1, 0]);
}

#[test]
fn setting_the_ledger_clock_does_not_end_the_repeat_check() {
    expect_recent_payment_after_correction(UNSET_OFFSET_S, UNSET_OFFSET_S);
}

#[test]
fn correcting_a_saved_ledger_clock_does_not_end_the_repeat_check() {
    expect_recent_payment_after_correction(0, 2 * DAY_S);
}

#[test]
fn relay_forwards_after_a_sync_with_a_ledger_with_an_unset_clock() {
    let mut network = Network::start_line(3);
    restart_nodes(&mut network, 20 * DAY_S);
    for index in [0, 2] {
        network.nodes[index].kill();
    }
    restart_ledger(&mut network, UNSET_OFFSET_S);
    network.nodes[1].run_json(&["channel", "sync"]);
    network.kill_ledger();
    for index in [0, 2] {
        network.nodes[index].start();
    }
    network.wait_until_idle();
    network.pay_invoice(0, 2, "1.00");
    assert!(!network.nodes[1].run(&["balance"]).stdout.contains("clock"));
}
