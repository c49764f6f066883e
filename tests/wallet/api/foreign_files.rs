//! Files of another user or another wallet, in a home or in the ledger's directory.

use std::fs::{self, Permissions};
use std::os::unix::fs::{PermissionsExt, chown};

use meshpay_ledger_server::Server;
use meshpay_protocol::ledger::ChannelList;
use meshpay_runtime::link::RadioDriver;
use meshpay_runtime::{EmbeddedNode, Home, read_channel_list};

use crate::support::network::{Network, Node};

#[test]
fn keys_are_never_written_into_existing_files() {
    let (directory, link) = (tempfile::tempdir().unwrap(), tempfile::NamedTempFile::new().unwrap());
    for name in ["identity.key.tmp", "config.toml.tmp", "ledger.key.new", "ledger.redb.new"] {
        fs::hard_link(link.path(), directory.path().join(name)).unwrap();
    }
    let node = Node { home: Home::new(directory.path()), process: None };
    // Only root can give a file to another user.
    if rustix::process::geteuid().is_root() {
        for path in [directory.path(), link.path()] {
            chown(path, Some(61_001), None).unwrap();
            node.run(&["init"]).expect_error(1, "belongs to another user (uid 61001)");
            chown(path, Some(0), None).unwrap();
        }
    }
    node.run(&["init"]).expect_code(0);
    Server::initialize(directory.path(), &[1; 32]).unwrap();
    assert_eq!(fs::read(link.path()).unwrap(), b"");
}

#[test]
fn readable_directories_expose_no_files() {
    let mut network = Network::start(2, &[]);
    let root = network.directory.path().to_owned();
    let set_mode =
        |name, mode| fs::set_permissions(root.join(name), Permissions::from_mode(mode)).unwrap();
    let get_mode = |name| fs::metadata(root.join(name)).unwrap().permissions().mode() & 0o777;
    network.nodes.iter_mut().for_each(Node::kill);
    ["0", "1", "ledger"].into_iter().for_each(|name| set_mode(name, 0o755));
    set_mode("1/config.toml", 0o666);
    set_mode("ledger/ledger.redb", 0o644);
    network.nodes.iter_mut().for_each(Node::start);
    network.start_ledger();
    assert_eq!(["0", "1", "ledger/ledger.redb"].map(get_mode), [0o700, 0o700, 0o600]);
    set_mode("ledger/ledger.key", 0o644);
    network.try_ledger_command(&["audit"]).expect_error(1, "chmod 600");
}

#[test]
fn channel_list_of_another_wallet_is_refused_at_the_boot() {
    // With a channel, only the credential tells the lists of its two ends apart.
    for channels in [&[][..], &[[0, 1]]] {
        let mut network = Network::start(2, channels);
        network.start_ledger();
        network.run_ledger_command(&["fund", &network.nodes[1].get_address(), "77.00"]);
        network.nodes[1].run_json(&["channel", "sync"]);
        network.nodes.iter_mut().for_each(Node::kill);
        let list = read_channel_list(&network.nodes[1].home.get_channel_list_path()).unwrap();
        let home = Home::new(network.directory.path().join("restored"));
        home.create_without_key(&ChannelList { is_restored: true, ..list }).unwrap();
        let start_node = |owner: &Node| {
            let seed = Some(owner.home.read_seed().unwrap());
            EmbeddedNode::start(home.clone(), "".parse().unwrap(), seed, || None::<RadioDriver>)
        };
        let error = start_node(&network.nodes[0]).map(drop).expect_err("the list was accepted");
        assert!(error.to_string().contains("channels.bin"), "{error}");
        start_node(&network.nodes[1]).unwrap().stop().unwrap();
    }
}

#[test]
fn later_roster_leaves_the_home_of_a_service_user_reachable() {
    let mut network = Network::start(0, &[]);
    network.start_ledger();
    let [roster, homes] = ["roster.csv", "homes"].map(|name| network.directory.path().join(name));
    let run_setup = |text| {
        fs::write(&roster, text).unwrap();
        network.run_ledger_command(&[
            "setup",
            roster.to_str().unwrap(),
            "--homes",
            homes.to_str().unwrap(),
        ]);
    };
    run_setup("name\nmarket\n");
    let is_root = rustix::process::geteuid().is_root();
    if is_root {
        fs::set_permissions(&homes, Permissions::from_mode(0o755)).unwrap();
        chown(homes.join("market"), Some(61_001), None).unwrap();
        let node = Node { home: Home::new(&homes), process: None };
        node.run(&["init"]).expect_error(1, "belongs to another user");
    }
    run_setup("name\nmarket\nana\n");
    let mode = fs::metadata(&homes).unwrap().permissions().mode() & 0o777;
    assert_eq!(mode, if is_root { 0o755 } else { 0o700 });
}
