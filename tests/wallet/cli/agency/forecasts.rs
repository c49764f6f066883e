//! A batch and its dry run count the money and the time that its payments have.

use super::*;
use crate::support::network::draw_loopback_address;

/// Starts an agency whose only channels are private ones, with 100.00 at each end.
fn start_private_agency() -> Agency {
    let ip = draw_loopback_address();
    let mut network = Network::load(tempfile::tempdir().unwrap(), format!("{ip}:7400"), 3);
    network.start_ledger();
    let (homes, path) = (network.directory.path(), network.directory.path().join("list.csv"));
    let roster =
        "name,peer,deposit,peer_deposit,private\n0,1,100,100,yes\n1,,,,\n2,1,100,100,yes\n";
    fs::write(&path, roster).unwrap();
    let [roster_path, homes] = [&path, homes].map(|path| path.to_str().unwrap());
    network.run_ledger_command(&["setup", roster_path, "--homes", homes, "--total=400.00"]);
    let get_address = |index: usize| std::net::SocketAddr::from((ip, 7500 + index as u16));
    for (index, node) in network.nodes.iter_mut().enumerate() {
        node.edit_config(|config| {
            config.udp_listen = Some(get_address(index));
            config.neighbors = Vec::from_iter((index != 1).then(|| get_address(1).into()));
        });
        node.start();
    }
    wait_until("the channels have resumed", || {
        network.nodes[1].run_json(&["balance"])["unconfirmed_channel_count"] == 0
    });
    let addresses = [0, 2].map(|index| network.nodes[index].get_address());
    Agency { path, network, addresses }
}

#[test]
fn batch_spends_each_private_channel_on_its_own_peer() {
    let agency = start_private_agency();
    let stderr = agency.network.nodes[0].run(&["invoice", "10.00"]).expect_code(0).stderr;
    assert_contains(&stderr, "except from a reservation or a private channel");
    assert!(!stderr.contains("No channel can carry"), "{stderr}");

    agency.write_list("address,amount\n{0},100.01\n{2},10\n");
    agency.run("Week 1", &[]).expect_error(1, "the batch needs 0.01");
    agency.write_list("address,amount\n{0},100\n{2},10\n");
    for options in [&["--dry-run"][..], &[]] {
        agency.run("Week 1", options).expect_code(0);
    }
    agency.expect_received([10_000, 1000]);
}

#[test]
#[ignore = "slow"]
fn dry_run_is_undecided_on_an_absent_recipient_for_whom_the_batch_would_wait() {
    let mut agency = Agency::start();
    agency.write_list(LIST);
    agency.network.nodes[2].kill();
    agency.run("Week 1", &["--dry-run"]).expect_code(3);
    let plan = agency.run("Week 1", &["--dry-run", "--timeout=86400", "--json"]);
    let plan = plan.expect_code(4).parse_json();
    assert_eq!(plan["failures"], serde_json::json!([]));
    assert_eq!(plan["undecided"].as_array().map(Vec::len), Some(1));
    assert_eq!(plan["undecided"][0]["name"], "Ben");
}
