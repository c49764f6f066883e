//! A mistyped `ledger_key` closes no channel of a restored wallet.

use std::fs;

use meshpay_protocol::Identity;
use meshpay_runtime::read_channel_list;

use crate::support::network::{DEPOSIT_CENTS, Network};
use crate::support::process::{Process, assert_contains, wait_until};

#[test]
fn ledger_key_that_has_certified_no_channel_is_refused_and_changes_nothing() {
    let mut network = Network::start_line(2);
    let peer = &network.nodes[1].home;
    let account_key = Identity::from_seed(&peer.read_seed().unwrap()).key();
    let ledger_key = read_channel_list(&peer.get_channel_list_path()).unwrap().ledger_key;
    let node = &mut network.nodes[0];
    node.kill();
    fs::remove_dir_all(node.home.get_data_directory()).unwrap();
    fs::remove_file(node.home.get_channel_list_path()).unwrap();
    node.start();
    wait_until("the channel is back", || node.get_balance() == DEPOSIT_CENTS && node.is_idle());
    node.kill();

    node.edit_config(|config| config.ledger_key = Some(account_key));
    let mut process = Process::spawn(node.create_command(&["node"]));
    assert_eq!(process.wait_for_exit(), Some(1));
    assert_contains(&process.get_log(), "has certified none of the wallet's channels");
    node.restart_with(|config| config.ledger_key = ledger_key);
    network.wait_until_idle();
    network.pay_invoice(0, 1, "1.00");
    let history = network.nodes[0].run(&["history"]).expect_code(0).stdout;
    assert!(!history.contains("payout"), "{history}");
}
