//! The permissions and the channel list of a home, and the settings of a restored one.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use meshpay_base::{NodeKind, Timestamp};
use meshpay_ledger::Ledger;
use meshpay_ledger::provision::{ChannelPlan, Town};
use meshpay_protocol::{Amount, Identity};
use meshpay_runtime::{Home, read_channel_list};

use crate::support::network::{DEPOSIT_CENTS, Network, Node};
use crate::support::process::{Exit, assert_contains, wait_until};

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
    run_restore(&node, &["--no-ledger", "--phone", "--udp-listen=127.0.0.1:0"]).expect_code(0);
    node.start();
    assert_contains(&node.run(&["balance"]).stdout, "has no ledger address");
}

#[test]
fn wallet_that_is_restored_from_its_phrase_keeps_its_kind() {
    let mut network = Network::start_line(3);
    network.start_ledger();
    for (node, expected_kind) in network.nodes.iter_mut().zip(["phone", "kiosk"]) {
        let ledger = format!("--ledger={}", node.get_ledger_address());
        delete_home(node)(node, &[&ledger, "--udp-listen=127.0.0.1:0"]).expect_code(0);
        node.start();
        assert_eq!(node.run_json(&["status"])["node"]["kind"], expected_kind);
    }
}

#[test]
fn channel_list_from_before_the_first_boot_gets_its_channel_from_the_peer() {
    let mut network = Network::start_line(2);
    let unused = Node::initialize(&network.directory.path().join("unused"), &[]);
    network.pay_invoice(0, 1, "1.00");
    // The store and the witness each show that the list is old.
    for lost_prefix in ["channels.witness", "data"] {
        let expected_cents = network.get_idle_balances()[0];
        let node = &mut network.nodes[0];
        node.kill();
        fs::copy(unused.home.get_channel_list_path(), node.home.get_channel_list_path()).unwrap();
        let mut entries = fs::read_dir(node.home.get_directory()).unwrap().flatten();
        let lost = entries.find(|it| it.file_name().to_string_lossy().starts_with(lost_prefix));
        fs::rename(lost.unwrap().path(), network.directory.path().join(lost_prefix)).unwrap();
        node.start();
        wait_until("the channel is back", || node.get_balance() == expected_cents);
        network.wait_until_idle();
        network.pay_invoice(0, 1, "1.00");
    }
}

/// `ledger setup` of release 0.3 could leave such a list.
#[test]
fn channel_of_another_ledger_carries_no_payment() {
    let mut network = Network::start_line(2);
    network.nodes.iter_mut().for_each(Node::kill);
    let seeds = network.nodes.iter().map(|node| node.home.read_seed().unwrap());
    let town = Town {
        nodes: seeds.map(|seed| (Identity::from_seed(&seed), NodeKind::Phone)).collect(),
        channels: vec![ChannelPlan::new([0, 1], [Amount(50_000); 2])],
    };
    let lists = town.provision(&mut Ledger::new(Identity::from_seed(&[1; 32])), Timestamp(1));
    for (node, foreign) in network.nodes.iter_mut().zip(lists.unwrap()) {
        let mut list = read_channel_list(&node.home.get_channel_list_path()).unwrap();
        list.channels.extend(foreign.channels);
        node.home.write_channel_list(&list).unwrap();
        node.start();
    }
    assert_eq!(network.get_idle_balances(), [DEPOSIT_CENTS; 2]);
    network.pay_invoice(0, 1, "1.00");
    assert_eq!(network.get_idle_balances(), [DEPOSIT_CENTS - 100, DEPOSIT_CENTS + 100]);
}

#[test]
fn kiosk_that_is_restored_without_its_list_or_the_ledger_keeps_its_kind() {
    let mut network = Network::start(3, &[[0, 1]]);
    let node = &mut network.nodes[1];
    let ledger = format!("--ledger={}", node.get_ledger_address());
    let run_restore = delete_home(node);
    for option in [&ledger, "--no-ledger"] {
        run_restore(node, &[option]).expect_error(1, "pass --phone or --kiosk");
    }
    run_restore(node, &[&ledger, "--kiosk", "--udp-listen=127.0.0.1:0"]).expect_code(0);
    node.start();
    assert_eq!(node.run_json(&["status"])["node"]["kind"], "kiosk", "the kiosk runs as a phone");
}

/// Whoever can open the directory can lock it, so that lock must not stop the node.
#[test]
fn other_users_cannot_lock_a_home_that_holds_a_public_file() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("notes.txt");
    fs::write(&path, "").unwrap();
    set_mode(&path, 0o644);
    set_mode(directory.path(), 0o755);
    let mut node = Node::initialize(directory.path(), &[]);
    let public_directory = fs::File::open(directory.path()).unwrap();
    public_directory.lock().unwrap();
    node.start();
    node.run(&["status"]).expect_code(0);
    assert_eq!(get_mode(&directory.path().join("home.lock")), 0o600);
}
