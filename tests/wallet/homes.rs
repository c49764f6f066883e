//! The permissions of a home, and the settings of a restored one.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use meshpay_runtime::Home;

use crate::network::{Network, Node};
use crate::process::{Exit, assert_contains};

fn set_mode(path: &Path, mode: u32) {
    fs::set_permissions(path, Permissions::from_mode(mode)).unwrap();
}

fn get_mode(path: &Path) -> u32 {
    fs::metadata(path).unwrap().permissions().mode() & 0o7777
}

#[test]
fn other_users_lose_write_access_to_a_home_and_to_the_ledger() {
    let mut network = Network::start(0, &[]);
    let paths = ["home", "home/data", "ledger"].map(|name| network.directory.path().join(name));
    fs::create_dir_all(&paths[1]).unwrap();
    set_mode(&paths[0], 0o777);
    let mut node = Node::initialize(&paths[0], &[]);
    assert_eq!(get_mode(&paths[0]), 0o700);

    paths.iter().for_each(|path| set_mode(path, 0o775));
    node.start();
    network.start_ledger();
    assert_eq!(paths.map(|path| get_mode(&path)), [0o700; 3]);
}

#[test]
fn shared_directory_is_refused_and_keeps_its_mode() {
    let directory = tempfile::tempdir().unwrap();
    set_mode(directory.path(), 0o1777);
    let node = Node { home: Home::new(directory.path()), process: None };
    node.run(&["init"]).expect_error(1, "other users can write to it");
    assert_eq!(get_mode(directory.path()), 0o1777);
}

/// Deletes the home of `node`, and returns a function that runs `restore` with its phrase.
fn delete_home(node: &mut Node) -> impl Fn(&Node, &[&str]) -> Exit + use<> {
    let phrase_path = node.home.get_directory().with_extension("phrase");
    fs::write(&phrase_path, node.run(&["phrase"]).expect_code(0).stdout).unwrap();
    node.kill();
    fs::remove_dir_all(node.home.get_directory()).unwrap();
    move |node, options| {
        let phrase = File::open(&phrase_path).unwrap();
        Exit::run(node.create_command(&["restore"]).args(options).stdin(phrase))
    }
}

#[test]
fn restore_needs_the_address_of_the_ledger() {
    let directory = tempfile::tempdir().unwrap();
    let mut node = Node::initialize(&directory.path().join("home"), &[]);
    let run_restore = delete_home(&mut node);
    run_restore(&node, &[]).expect_error(1, "pass --ledger");
    run_restore(&node, &["--no-ledger", "--udp-listen=127.0.0.1:0"]).expect_code(0);
    node.start();
    assert_contains(&node.run(&["balance"]).stdout, "has no ledger address");
}

#[test]
fn wallet_that_is_restored_from_its_phrase_keeps_its_kind() {
    let mut network = Network::start_line(3);
    network.start_ledger();
    for (node, expected_kind) in network.nodes.iter_mut().zip(["phone", "kiosk"]) {
        let ledger = format!("--ledger={}", node.home.read_config().unwrap().ledger.unwrap());
        delete_home(node)(node, &[&ledger, "--udp-listen=127.0.0.1:0"]).expect_code(0);
        node.start();
        assert_eq!(node.run_json(&["status"])["node"]["kind"], expected_kind);
    }
}
