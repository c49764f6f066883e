//! A ledger whose machine boots with a clock that is behind.

use std::fs;

use crate::network::{Network, Node};
use crate::process::Exit;
use crate::runtime::build_clock_shim;

pub const DAY_S: i64 = 86_400;
/// The offset of a clock that was never set.
const UNSET_OFFSET_S: i64 = -10_000 * DAY_S;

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

/// Pays a batch with the given clock offsets, corrects all clocks to an offset of two days, and returns
/// the result of the same batch under another name.
pub fn repeat_batch_after_correction(ledger_offset_s: i64, node_offset_s: i64) -> Exit {
    let mut network = Network::start_line(2);
    let path = network.directory.path().join("list.csv");
    fs::write(&path, format!("address,amount\n{},3\n", network.nodes[1].get_address())).unwrap();
    let mut run_batch = |name, ledger_offset_s, node_offset_s| {
        restart_ledger(&mut network, ledger_offset_s);
        restart_nodes(&mut network, node_offset_s);
        network.nodes[0].run_json(&["channel", "sync"]);
        network.nodes[0].run(&["pay-all", path.to_str().unwrap(), "--batch", name])
    };
    run_batch("January", ledger_offset_s, node_offset_s).expect_code(0);
    run_batch("Water", 2 * DAY_S, 2 * DAY_S)
}

#[test]
fn setting_the_ledger_clock_does_not_end_the_repeat_check() {
    repeat_batch_after_correction(UNSET_OFFSET_S, UNSET_OFFSET_S)
        .expect_error(1, "in the last 24 hours");
}

#[test]
fn correcting_a_saved_ledger_clock_does_not_end_the_repeat_check() {
    repeat_batch_after_correction(0, 2 * DAY_S).expect_error(1, "in the last 24 hours");
}

#[test]
fn relay_forwards_after_a_visit_to_a_ledger_with_an_unset_clock() {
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
