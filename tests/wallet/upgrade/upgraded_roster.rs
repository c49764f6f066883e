//! A roster of release 0.2 stored neither the account's balance nor a credential in a home.

use std::fs;

use meshpay_protocol::Amount;
use meshpay_protocol::ledger::ChannelList;

use crate::cli::owned::{
    assert_only_channel_funds, assert_total_after_sync, wait_for_open_channel,
};
use crate::support::network::{Network, Node};

#[test]
fn total_is_absent_until_the_home_has_read_its_account() {
    let mut network = Network::start_line(2);
    network.nodes.iter_mut().for_each(Node::kill);
    for node in &network.nodes {
        let bytes = fs::read(node.home.get_channel_list_path()).unwrap();
        let list = ChannelList {
            account_balance: Amount::ZERO,
            credential: None,
            has_store: false,
            ..ChannelList::decode(&bytes).unwrap()
        };
        fs::remove_dir_all(node.home.get_data_directory()).unwrap();
        node.home.write_channel_list(&list).unwrap();
    }
    network.nodes.iter_mut().for_each(Node::start);
    let address = network.nodes[0].get_address();
    network.nodes[0].kill();
    network.start_ledger();
    network.run_ledger_command(&["fund", &address, "10.00"]);
    network.kill_ledger();
    network.nodes[0].start();
    wait_for_open_channel(&network.nodes[0]);
    assert_only_channel_funds(&network.nodes[0], 10_000);
    assert!(network.nodes[0].run_json(&["balance"])["account_time"].is_null());
    assert_total_after_sync(&mut network, 0, 11_000);
}
