//! A flipped bit in the key file is reported, and never taken for another wallet.

use std::fs;
use std::path::PathBuf;

use crate::support::network::{Network, Node, start_single_node};

fn get_key_path(node: &Node) -> PathBuf {
    node.home.get_directory().join("identity.key")
}

/// Flips one bit of the seed, in a digit that stays hexadecimal. A second call restores it.
fn flip_key_bit(node: &Node) {
    let mut bytes = fs::read(get_key_path(node)).unwrap();
    let mut digits = bytes.iter_mut().skip_while(|byte| **byte != b' ');
    *digits.find(|byte| byte.is_ascii_digit()).unwrap() ^= 1;
    fs::write(get_key_path(node), bytes).unwrap();
}

fn write_version_1_key(node: &Node) {
    let digits = node.home.read_seed().unwrap().map(|byte| format!("{byte:02x}")).concat();
    fs::write(get_key_path(node), format!("meshpay-key-v1 {digits}\n")).unwrap();
}

#[track_caller]
fn assert_flipped_key_bit_is_reported(node: &Node) {
    let phrase = node.run_json(&["phrase"]);
    flip_key_bit(node);
    for command in ["phrase", "address", "node"] {
        node.run(&[command]).expect_error(1, "identity.key: the file is damaged");
    }
    flip_key_bit(node);
    assert_eq!(node.run_json(&["phrase"]), phrase);
}

#[test]
fn damaged_key_of_a_new_wallet_is_reported() {
    let directory = tempfile::tempdir().unwrap();
    assert_flipped_key_bit_is_reported(&Node::initialize(&directory.path().join("wallet"), &[]));
}

#[test]
fn damaged_key_of_version_1_is_detected_by_the_channel_list() {
    let mut network = Network::start_line(2);
    network.nodes[0].kill();
    write_version_1_key(&network.nodes[0]);
    assert_flipped_key_bit_is_reported(&network.nodes[0]);
}

#[test]
fn key_of_version_1_is_upgraded_only_if_it_matches_the_store() {
    let (mut node, _directory) = start_single_node(|_| {});
    node.create_invoice("1.00", "");
    let phrase = node.run_json(&["phrase"]);
    node.kill();
    write_version_1_key(&node);
    flip_key_bit(&node);
    node.run(&["node"]).expect_error(1, "identity.key");
    flip_key_bit(&node);
    node.start();
    node.kill();
    assert_eq!(node.run_json(&["phrase"]), phrase);
    assert_flipped_key_bit_is_reported(&node);
}

/// Such a home has no public key that `phrase` could compare its seed with.
#[test]
fn phrase_of_a_key_without_any_checksum_has_a_warning() {
    let directory = tempfile::tempdir().unwrap();
    let node = Node::initialize(&directory.path().join("wallet"), &[]);
    let has_warning = || node.run(&["phrase", "--json"]).expect_code(0).stderr.contains("checksum");
    assert!(!has_warning());
    write_version_1_key(&node);
    assert!(has_warning());
}
