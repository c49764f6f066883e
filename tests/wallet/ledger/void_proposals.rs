//! A payee that does not know of its gain on a void channel does not forfeit it by a proposal.

use std::path::PathBuf;
use std::time::Duration;

use meshpay_protocol::{Store, WriteBatch};
use meshpay_runtime::RedbStore;

use crate::cli::outcomes::wipe_store;
use crate::ledger::fence::{back_up_store, restore_store};
use crate::ledger::old_ledger::{accept_old_database, back_up_ledger, restart_nodes};
use crate::ledger::void_channels::{
    close_channels, open_one_sided_channel, run_ledger_syncs, start_funded_nodes,
};
use crate::support::ledger_proxy::{LedgerProxy, Verdict};
use crate::support::network::{Network, Node};
use crate::support::process::{Exit, Process};

const SYNC_ORDER_KEY: [u8; 1] = [37];

/// Deletes the record with the ledger's revision from the store of `node`. Release 0.3 stored none.
fn delete_revision(node: &Node) {
    let store = RedbStore::open_file(&node.home.get_store_path()).unwrap();
    assert!(store.get(&SYNC_ORDER_KEY).unwrap().is_some());
    let records = [(SYNC_ORDER_KEY.to_vec(), None)].into();
    store.commit(&WriteBatch { records, channel_list: None }).unwrap();
}

/// Opens a channel from node 0 to node 1 with a deposit that the returned backup of the ledger lacks.
fn open_channel_after_backup() -> (Network, PathBuf, String) {
    let mut network = start_funded_nodes(&["1.00", "100.00"]);
    let payer = network.nodes[0].get_address();
    let old = back_up_ledger(&mut network, "old");
    network.start_ledger();
    network.run_ledger_command(&["fund", &payer, "99.00"]);
    open_one_sided_channel(&network, [0, 1], "50.00");
    (network, old, payer)
}

/// The ledger has lost a closed channel on which node 1 was paid. Returns the stopped nodes and the payer's address.
fn lose_closed_channel() -> (Network, String) {
    let (mut network, old, payer) = open_channel_after_backup();
    network.pay_invoice(0, 1, "20.00");
    close_channels(&network, [0, 1]);
    network.nodes.iter_mut().for_each(Node::kill);
    accept_old_database(&mut network, &old);
    (network, payer)
}

#[test]
fn wiped_payee_cannot_propose_beside_a_void_channel() {
    let (mut network, payer) = lose_closed_channel();
    let payee = &mut network.nodes[1];
    std::fs::remove_dir_all(payee.home.get_data_directory()).unwrap();
    payee.start();
    payee.run(&["channel", "sync"]).expect_code(0);
    let exit = payee.run(&["channel", "open", &payer, "5.00"]);
    assert_ne!(exit.code, Some(0), "the ledger accepted a proposal that forfeits a void channel");
    network.nodes[1].kill();
    network.nodes[1].start();
    network.nodes[1].run(&["channel", "open", &payer, "5.00"]).expect_error(1, "would forfeit");
}

#[test]
fn payee_without_a_revision_cannot_propose_in_its_first_sync_after_a_restore() {
    let (mut network, payer) = lose_closed_channel();
    network.kill_ledger();
    delete_revision(&network.nodes[1]);
    network.nodes[1].start();
    // The boot's sync must fail before the ledger starts.
    network.nodes[1].run(&["channel", "sync"]).expect_code(5);
    network.start_ledger();
    let exit = network.nodes[1].run(&["channel", "open", &payer, "5.00"]);
    assert_ne!(exit.code, Some(0), "the ledger accepted a proposal that forfeits a void channel");
    network.nodes[1].run(&["channel", "open", &payer, "5.00"]).expect_error(1, "forfeit the 20.00");
}

#[test]
fn wiped_payee_cannot_propose_beside_a_void_channel_that_was_open() {
    let (mut network, old, payer) = open_channel_after_backup();
    network.pay_invoice(0, 1, "20.00");
    network.nodes.iter_mut().for_each(Node::kill);
    accept_old_database(&mut network, &old);
    wipe_store(&mut network.nodes[1]);
    run_ledger_syncs(&network, &[1]);
    let exit = network.nodes[1].run(&["channel", "open", &payer, "5.00"]);
    assert_ne!(exit.code, Some(0), "the ledger accepted a proposal that forfeits a void channel");
    exit.expect_error(1, "up to 50.00");
}

#[test]
fn proposal_that_waits_for_the_first_sync_after_a_restore_fails() {
    let (mut network, old, payer) = open_channel_after_backup();
    network.pay_invoice(0, 1, "20.00");
    close_channels(&network, [0, 1]);
    let proxy = LedgerProxy::start(&mut network.nodes[1]);
    network.nodes.iter_mut().for_each(Node::kill);
    accept_old_database(&mut network, &old);
    proxy.set_filter(|_| Verdict::HoldResponse);
    network.nodes[1].start();
    proxy.wait_for_hold();
    let mut command =
        Process::spawn(network.nodes[1].create_command(&["channel", "open", &payer, "5.00"]));
    // A request that arrives after the response must fail too.
    std::thread::sleep(Duration::from_secs(1));
    proxy.set_filter(|_| Verdict::Forward);
    assert_eq!(command.wait_for_exit(), Some(1), "the proposal forfeits a void channel");
}

/// Node 1 has a store from before its gain on a void channel. Returns the result of its proposal.
pub fn propose_with_old_store() -> (Network, Exit) {
    let (mut network, old, payer) = open_channel_after_backup();
    let store = back_up_store(&network.nodes[1]);
    network.pay_invoice(0, 1, "20.00");
    network.wait_until_idle();
    restore_store(&mut network.nodes[1], &store);
    accept_old_database(&mut network, &old);
    run_ledger_syncs(&network, &[0]);
    network.nodes[1].start();
    run_ledger_syncs(&network, &[1]);
    let exit = network.nodes[1].run(&["channel", "open", &payer, "5.00"]);
    (network, exit)
}

#[test]
fn payer_refuses_the_proposal_of_a_payee_with_an_old_store() {
    let (network, exit) = propose_with_old_store();
    exit.expect_code(0);
    run_ledger_syncs(&network, &[0, 0, 0]);
    let audit = network.run_ledger_command(&["audit"]).parse_json();
    assert_eq!(audit["in_channels"], 0, "the payee has forfeited the void channel");
}

#[test]
fn restarted_end_of_an_unused_void_channel_can_propose() {
    let (mut network, old, payer) = open_channel_after_backup();
    accept_old_database(&mut network, &old);
    restart_nodes(&mut network);
    run_ledger_syncs(&network, &[0, 1]);
    network.nodes[1].run_json(&["channel", "open", &payer, "5.00"]);
}
