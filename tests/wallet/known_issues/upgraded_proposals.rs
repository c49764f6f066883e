//! A proposal in a visit without a revision (`journal/proposal-without-a-revision.md`).

use meshpay_protocol::{Store, WriteBatch};
use meshpay_runtime::RedbStore;

use crate::network::{Network, Node};
use crate::old_ledger::{accept_old_database, back_up_ledger};
use crate::void_channels::{close_channels, open_one_sided_channel, start_funded_nodes};

const VISIT_ORDER_KEY: [u8; 1] = [37];

/// Deletes the record with the ledger's revision from the store of `node`. Release 0.3 stored none.
fn delete_revision(node: &Node) {
    let store = RedbStore::open_file(&node.home.get_store_path()).unwrap();
    assert!(store.get(&VISIT_ORDER_KEY).unwrap().is_some());
    let records = [(VISIT_ORDER_KEY.to_vec(), None)].into();
    store.commit(&WriteBatch { records, channel_list: None }).unwrap();
}

/// The ledger has lost a closed channel on which node 1 was paid. Returns the stopped nodes and the payer's address.
fn lose_closed_channel() -> (Network, String) {
    let mut network = start_funded_nodes(&["1.00", "100.00"]);
    let payer = network.nodes[0].get_address();
    let old = back_up_ledger(&mut network, "old");
    network.start_ledger();
    network.run_ledger_command(&["fund", &payer, "99.00"]);
    open_one_sided_channel(&network, [0, 1], "50.00");
    network.pay_invoice(0, 1, "20.00");
    close_channels(&network, [0, 1]);
    network.nodes.iter_mut().for_each(Node::kill);
    accept_old_database(&mut network, &old);
    (network, payer)
}

#[test]
#[should_panic(expected = "the ledger accepted a proposal that forfeits a void channel")]
fn wiped_payee_cannot_propose_beside_a_void_channel() {
    let (mut network, payer) = lose_closed_channel();
    let payee = &mut network.nodes[1];
    std::fs::remove_dir_all(payee.home.get_data_directory()).unwrap();
    payee.start();
    payee.run(&["channel", "sync"]).expect_code(0);
    let exit = payee.run(&["channel", "open", &payer, "5.00"]);
    assert_ne!(exit.code, Some(0), "the ledger accepted a proposal that forfeits a void channel");
}

#[test]
#[should_panic(expected = "the ledger accepted a proposal that forfeits a void channel")]
fn payee_without_a_revision_cannot_propose_in_its_first_visit_after_a_restore() {
    let (mut network, payer) = lose_closed_channel();
    network.kill_ledger();
    delete_revision(&network.nodes[1]);
    network.nodes[1].start();
    // The boot's visit must fail before the ledger starts.
    network.nodes[1].run(&["channel", "sync"]).expect_code(5);
    network.start_ledger();
    let exit = network.nodes[1].run(&["channel", "open", &payer, "5.00"]);
    assert_ne!(exit.code, Some(0), "the ledger accepted a proposal that forfeits a void channel");
}
