//! What commit e099bb6 stored opens whole, and carries on to the right balances.
//!
//! `version-1/generate.py` describes the town. Every channel began with 100.00 at each end, and
//! each relay keeps 2 cents.

use std::fs;
use std::time::SystemTime;

use flate2::read::GzDecoder;
use meshpay_protocol::limits::DISPUTE_WINDOW;
use serde_json::Value;

use crate::network::{Network, Node, draw_loopback_address, get_text};
use crate::process::{assert_contains, wait_until};

const ARCHIVE: &[u8] = include_bytes!("version-1/town.tar.gz");
const ARCHIVE_IP: &str = "127.77.77.77";
const NODE_COUNT: usize = 5;

/// Unpacks the town, with its clocks at the time of the power loss, and returns its manifest too.
fn unpack_town() -> (Network, Value) {
    let (directory, ip) = (tempfile::tempdir().unwrap(), draw_loopback_address().to_string());
    tar::Archive::new(GzDecoder::new(ARCHIVE)).unpack(directory.path()).unwrap();
    let manifest = fs::read(directory.path().join("manifest.json")).unwrap();
    let manifest: Value = serde_json::from_slice(&manifest).unwrap();
    let now_s = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() as i64;
    let network = Network::load(directory, format!("{ip}:7400"), NODE_COUNT);
    for Node { home, .. } in &network.nodes {
        let config = fs::read_to_string(home.get_config_path()).unwrap();
        fs::write(home.get_config_path(), config.replace(ARCHIVE_IP, &ip)).unwrap();
        home.write_clock_offset(manifest["time"].as_i64().unwrap() - now_s).unwrap();
    }
    (network, manifest)
}

fn get_status(node: &Node, id: &Value) -> Value {
    node.run(&["status", &get_text(id), "--json"]).parse_json()
}

/// The fields of a history entry that name the event and its money.
fn select_fields(entry: &Value) -> [&Value; 8] {
    ["sequence", "time", "kind", "change_cents", "counterparty", "id", "memo", "receipt"]
        .map(|field| &entry[field])
}

#[test]
fn homes_of_version_1_open_whole() {
    let (mut network, manifest) = unpack_town();
    for (index, node) in network.nodes.iter_mut().enumerate() {
        node.start();
        let history = node.run_json(&["history", "--limit=100"]);
        let entries = history["entries"].as_array().unwrap().iter().rev();
        let expected = manifest["histories"][index].as_array().unwrap();
        assert_eq!(
            Vec::from_iter(entries.take(expected.len()).map(select_fields)),
            Vec::from_iter(expected.iter().rev().map(select_fields)),
        );
        for receipt in expected.iter().filter_map(|entry| entry["receipt"].as_str()) {
            node.run_json(&["receipt", "verify", receipt]);
        }
        // Each node runs alone, so that it shows what it stored.
        let balance = node.run_json(&["balance"]);
        let funds = [&balance["balance_cents"], &balance["locked_cents"]];
        let expected = [[4088, 5008], [24_100, 5904], [14_502, 5502], [10_392, 504], [10_000, 0]];
        assert_eq!(funds, expected[index], "node {index}");
        let payments = &manifest["payments"];
        if index == 0 {
            assert_eq!(get_status(node, &payments["saved"]["id"])["status"], "saved");
            assert_eq!(get_status(node, &payments["settling"]["id"])["status"], "committed");
            let payees = node.run_json(&["payee", "list"]);
            assert_eq!(payees[0]["name"], "Água Vendor");
            assert_eq!(payees[0]["address"], manifest["addresses"][3]);
        } else if index == 3 {
            assert_eq!(get_status(node, &payments["saved"]["invoice"]["id"])["status"], "paid");
            assert_eq!(get_status(node, &manifest["unpaid_invoice"]["id"])["memo"], "unpaid");
        }
        node.kill();
    }
}

#[test]
fn town_of_version_1_resolves_its_locks_and_dispute_and_pays_out() {
    let (mut network, manifest) = unpack_town();
    network.start_ledger();
    network.nodes.iter_mut().for_each(Node::start);
    let nodes = &network.nodes;
    let wait_for_status = |node: &Node, id: &Value, expected: &[&str]| {
        wait_until(&format!("{id} is one of {expected:?}"), || {
            expected.iter().any(|status| get_status(node, id)["status"] == *status)
        });
    };
    let payments = &manifest["payments"];
    wait_for_status(&nodes[0], &payments["settling"]["id"], &["saved"]);
    wait_for_status(&nodes[0], &payments["accepted"]["id"], &["failed"]);
    wait_for_status(&nodes[3], &payments["pending"]["id"], &["failed"]);
    wait_until("the line is idle", || [0, 2, 3].iter().all(|index| nodes[*index].is_idle()));

    let addresses = [0, 3].map(|index| get_text(&manifest["addresses"][index]));
    nodes[0].run_json(&["pay", "Água Vendor", "1.00"]);
    nodes[3].run_json(&["pay", &addresses[0], "0.50"]);
    network.run_ledger_command(&["fund", &addresses[1], "100.00"]);
    let acceptance = ["channel", "open", &addresses[0], "100.00", "--peer-deposit=100.00"];
    assert_eq!(nodes[3].run_json(&acceptance)["channel"]["own_balance_cents"], 10_000);

    wait_for_status(&nodes[4], &payments["disputed"]["invoice"]["id"], &["checking", "paid"]);
    nodes[4].run_json(&["channel", "sync"]);
    network.advance_ledger_clock(DISPUTE_WINDOW);
    nodes[1].run_json(&["channel", "sync"]);
    wait_for_status(&nodes[1], &payments["disputed"]["id"], &["saved"]);

    // The database now holds records of both versions.
    network.kill_ledger();
    network.start_ledger();
    for node in &network.nodes {
        for channel in node.run_json(&["channel", "sync"]).as_array().unwrap() {
            node.run_json(&["channel", "close", &get_text(&channel["id"])]);
        }
    }
    wait_until("every channel is closed", || {
        let lists = network.nodes.iter().map(|node| node.run_json(&["channel", "sync"]));
        lists.flat_map(|it| it.as_array().unwrap().clone()).all(|it| it["phase"] == "closed")
    });
    let accounts =
        network.nodes.iter().map(|it| it.run_json(&["balance"])["account_cents"].clone());
    let (sent, returned, fees) = (1200 + 2000 + 100, 300 + 50, 5 * 2);
    let expected = [
        30_000 - 700 - (sent + 3 * 4) + returned,
        30_000 - 400 + fees,
        30_000 + 700 + fees,
        20_000 + sent - (returned + 2 * 4),
        10_000 + 400,
    ];
    assert_eq!(Vec::from_iter(accounts), expected);
    assert_eq!(network.run_ledger_command(&["audit"]).parse_json()["in_accounts"], 120_000);
    let statement = network.run_ledger_command(&["statement", &addresses[0]]).stdout;
    assert_contains(&statement, "earlier_balance");
    network.nodes.iter().for_each(|node| drop(node.export_history()));
}
