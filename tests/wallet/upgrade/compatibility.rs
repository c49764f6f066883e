//! What earlier releases stored opens whole, and carries on to the right balances.
//!
//! `releases/generate.py` describes the towns. Every channel began with 100.00 at each end, and
//! each relay keeps 2 cents.

use std::fs;
use std::time::SystemTime;

use flate2::read::GzDecoder;
use meshpay_protocol::Store;
use meshpay_protocol::limits::DISPUTE_WINDOW;
use meshpay_runtime::RedbStore;
use serde_json::Value;

use super::copy_markers::rebind_copy_markers;
use crate::payments::clocks::set_clock_offset;
use crate::support::network::{Network, Node, draw_loopback_address, get_text};
use crate::support::process::{assert_contains, wait_until};

pub const VERSION_1: &[u8] = include_bytes!("releases/version-1.tar.gz");
pub const VERSION_1_LOST: &[u8] = include_bytes!("releases/version-1-lost.tar.gz");
const VERSION_2: &[u8] = include_bytes!("releases/version-2.tar.gz");
const VERSION_3: &[u8] = include_bytes!("releases/version-3.tar.gz");
const VERSION_4: &[u8] = include_bytes!("releases/version-4.tar.gz");
pub const VERSION_5: &[u8] = include_bytes!("releases/version-5.tar.gz");
const VERSION_2_PARTS: &[u8] = include_bytes!("releases/version-2-parts.tar.gz");
const VERSION_3_PARTS: &[u8] = include_bytes!("releases/version-3-parts.tar.gz");
const VERSION_4_PARTS: &[u8] = include_bytes!("releases/version-4-parts.tar.gz");
const VERSION_5_PARTS: &[u8] = include_bytes!("releases/version-5-parts.tar.gz");
/// The stored status, the payer and the payee of each payment in the archives with open parts.
const SPLIT_PAYMENTS: [(&str, usize, usize); 2] = [("committed", 0, 2), ("saved", 3, 4)];
const ARCHIVE_IP: &str = "127.77.77.77";
const NODE_COUNT: usize = 5;

/// Unpacks the town, with its clocks at the time of the power loss, and returns its manifest too.
pub fn unpack_town(archive: &[u8]) -> (Network, Value) {
    let (directory, ip) = (tempfile::tempdir().unwrap(), draw_loopback_address().to_string());
    tar::Archive::new(GzDecoder::new(archive)).unpack(directory.path()).unwrap();
    rebind_copy_markers(directory.path());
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

fn assert_history_starts_with(node: &Node, expected: &Value) {
    let history = node.run_json(&["history", "--limit=100"]);
    let entries = history["entries"].as_array().unwrap().iter().rev();
    let expected = expected.as_array().unwrap();
    assert_eq!(
        Vec::from_iter(entries.take(expected.len()).map(select_fields)),
        Vec::from_iter(expected.iter().rev().map(select_fields)),
    );
    for receipt in expected.iter().filter_map(|entry| entry["receipt"].as_str()) {
        node.run_json(&["receipt", "verify", receipt]);
    }
}

fn wait_for_status(node: &Node, id: &Value, expected: &[&str]) {
    wait_until(&format!("{id} is one of {expected:?}"), || {
        expected.iter().any(|status| get_status(node, id)["status"] == *status)
    });
}

/// Returns the balance of each node's account afterwards.
fn close_all_channels(network: &Network) -> Vec<Value> {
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
    accounts.collect()
}

#[test]
fn homes_of_version_1_open_whole() {
    let (mut network, manifest) = unpack_town(VERSION_1);
    for (index, node) in network.nodes.iter_mut().enumerate() {
        node.start();
        assert_history_starts_with(node, &manifest["histories"][index]);
        // Each node runs alone, so that it shows what it stored.
        let balance = node.run_json(&["balance"]);
        let funds = [&balance["balance_cents"], &balance["locked_cents"]];
        let expected = [[4088, 5008], [24_100, 5904], [14_502, 5502], [10_392, 504], [10_000, 0]];
        assert_eq!(funds, expected[index], "node {index}");
        assert_ne!(get_history_state(node), "lost", "node {index}");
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
    let (mut network, manifest) = unpack_town(VERSION_1);
    network.start_ledger();
    network.nodes.iter_mut().for_each(Node::start);
    let nodes = &network.nodes;
    let payments = &manifest["payments"];
    wait_for_status(&nodes[0], &payments["settling"]["id"], &["saved"]);
    wait_for_status(&nodes[0], &payments["accepted"]["id"], &["failed"]);
    wait_for_status(&nodes[3], &payments["pending"]["id"], &["failed"]);
    wait_for_status(&nodes[3], &manifest["unpaid_invoice"]["id"], &["expired"]);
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
    let (sent, returned, fees) = (1200 + 2000 + 100, 300 + 50, 5 * 2);
    let expected = [
        30_000 - 700 - (sent + 3 * 4) + returned,
        30_000 - 400 + fees,
        30_000 + 700 + fees,
        20_000 + sent - (returned + 2 * 4),
        10_000 + 400,
    ];
    assert_eq!(close_all_channels(&network), expected);
    assert_eq!(network.run_ledger_command(&["audit"]).parse_json()["in_accounts"], 120_000);
    let statement = network.run_ledger_command(&["statement", &addresses[0]]).stdout;
    assert_contains(&statement, "earlier_balance");
    network.nodes.iter().for_each(|node| drop(node.export_history()));
}

fn get_history_state(node: &Node) -> String {
    get_text(&node.run_json(&["status"])["node"]["history"])
}

pub fn wait_for_history_state(node: &Node) -> String {
    node.run_json(&["channel", "sync"]);
    wait_until("the history is verified", || get_history_state(node) != "unverified");
    get_history_state(node)
}

#[test]
fn home_that_lost_its_store_under_version_1_denies_no_payment() {
    let (mut network, manifest) = unpack_town(VERSION_1_LOST);
    network.start_ledger();
    network.nodes.iter_mut().for_each(Node::start);
    let states = [0, 1, 2, 4].map(|index| wait_for_history_state(&network.nodes[index]));
    assert_eq!(states, ["lost", "complete", "complete", "lost"]);
    network.nodes[0]
        .run(&["status", &get_text(&manifest["payments"]["lost"]["id"])])
        .expect_code(4);
}

#[test]
fn first_start_gives_the_store_a_version_that_earlier_releases_refuse() {
    const VERSION_RANGE: std::ops::Range<usize> = 8..16;
    let (mut network, _) = unpack_town(VERSION_4);
    let path = network.nodes[0].home.get_store_path();
    let read_version =
        || u64::from_le_bytes(fs::read(&path).unwrap()[VERSION_RANGE].try_into().unwrap());
    assert_eq!(read_version(), 2);
    network.nodes[0].start();
    assert_eq!(read_version(), 3);
}

const PRIMARY_SLOT_OFFSET: usize = 9;

#[test]
fn store_of_version_1_whose_header_selects_the_previous_commit_opens_whole() {
    let (network, _) = unpack_town(VERSION_1);
    for node in &network.nodes {
        let path = node.home.get_store_path();
        let mut bytes = fs::read(&path).unwrap();
        let [expected, actual] = [0, 1].map(|mask| {
            bytes[PRIMARY_SLOT_OFFSET] ^= mask;
            fs::write(&path, &bytes).unwrap();
            RedbStore::open_file(&path).unwrap().scan_backward(&[], &[0xff], usize::MAX).unwrap()
        });
        assert!(actual == expected, "{} has lost its last commit", path.display());
    }
}

#[test]
fn store_of_version_1_with_a_damaged_transaction_id_is_refused() {
    const TRANSACTION_ID_OFFSETS: [usize; 2] = [168, 296];
    let (network, _) = unpack_town(VERSION_1);
    let path = network.nodes[0].home.get_store_path();
    let mut bytes = fs::read(&path).unwrap();
    let offset = TRANSACTION_ID_OFFSETS[usize::from(bytes[PRIMARY_SLOT_OFFSET] & 1)];
    bytes[offset..offset + 8].fill(0);
    fs::write(&path, &bytes).unwrap();
    assert!(RedbStore::open_file(&path).is_err(), "the store opens without its last commit");
}

#[test]
fn homes_of_version_2_open_whole() {
    assert_homes_with_reservations_open_whole(VERSION_2);
}

#[test]
fn homes_of_version_3_open_whole() {
    assert_homes_with_reservations_open_whole(VERSION_3);
}

#[test]
fn homes_of_version_4_open_whole() {
    assert_homes_with_reservations_open_whole(VERSION_4);
}

#[test]
fn homes_of_version_5_open_whole() {
    assert_homes_with_reservations_open_whole(VERSION_5);
}

fn assert_homes_with_reservations_open_whole(archive: &[u8]) {
    let (mut network, manifest) = unpack_town(archive);
    for (index, node) in network.nodes.iter_mut().enumerate() {
        node.start();
        assert_history_starts_with(node, &manifest["histories"][index]);
        let reservations = node.run_json(&["reservation", "list"]);
        let unredeemed = reservations.as_array().unwrap().iter().map(|it| &it["unredeemed_cents"]);
        let expected: [&[u64]; NODE_COUNT] = [&[500], &[], &[], &[500, 500], &[500]];
        assert_eq!(Vec::from_iter(unredeemed), expected[index], "node {index}");
        assert_ne!(get_history_state(node), "lost", "node {index}");
        node.kill();
    }
}

fn start_town_and_redeem_claims(archive: &[u8]) -> (Network, Value) {
    let (mut network, manifest) = unpack_town(archive);
    network.start_ledger();
    network.nodes.iter_mut().for_each(Node::start);
    let (nodes, payments) = (&network.nodes, &manifest["payments"]);
    wait_for_status(&nodes[1], &payments["committed"]["id"], &["saved"]);
    for (name, payer) in [("saved", 0), ("redeemed", 0), ("unredeemed", 0), ("disputed", 4)] {
        wait_for_status(&nodes[payer], &payments[name]["id"], &["saved"]);
        wait_for_status(&nodes[3], &payments[name]["invoice"]["id"], &["paid"]);
    }
    wait_until("the channels have redeemed the claim", || {
        nodes[0].run_json(&["reservation", "list"])[0]["unredeemed_cents"] == 0
    });
    assert_eq!(network.pay_invoice(0, 3, "5.00")["reservation_id"], manifest["reservations"][0]);
    (network, manifest)
}

fn repeat_batches_and_close_reservations(network: &Network, manifest: &Value) {
    let nodes = &network.nodes;
    let list_path = network.directory.path().join("list.csv");
    // The batches are older than the day in which equal payments make the command ask.
    set_clock_offset(&nodes[1], nodes[1].home.read_clock_offset().unwrap() + 25 * 3600);
    let retyped_names = ["January\u{2013}water", "Lucia's aid - week 1", "Caf\u{e9} aid"];
    for (index, retyped_name) in retyped_names.into_iter().enumerate() {
        let row = format!("{},{}", get_text(&manifest["addresses"][2]), index + 1);
        fs::write(&list_path, format!("address,amount\n{row}\n")).unwrap();
        for name in [&get_text(&manifest["batches"][index]), retyped_name] {
            nodes[1].run_json(&["pay-all", list_path.to_str().unwrap(), "--batch", name]);
        }
    }

    nodes[4].run_json(&["channel", "sync"]);
    for (payer, id) in [0, 4].into_iter().zip(manifest["reservations"].as_array().unwrap()) {
        nodes[payer].run(&["reservation", "close", &get_text(id)]);
    }
}

#[test]
fn town_of_version_2_redeems_its_claims_repeats_no_batch_and_pays_out() {
    let (network, manifest) = start_town_and_redeem_claims(VERSION_2);
    let nodes = &network.nodes;

    // One voucher cannot draw on reservations of both formats, so this payment takes a route.
    let vendor = get_text(&manifest["addresses"][3]);
    let top_up = get_text(&nodes[0].run_json(&["reservation", "open", &vendor, "3.00"])["id"]);
    assert_eq!(network.pay_invoice(0, 3, "7.00")["reservation_id"], Value::Null);
    nodes[0].run_json(&["reservation", "close", &top_up]);

    repeat_batches_and_close_reservations(&network, &manifest);
    let (batches, committed, relay_fees) = (600, 400, 3 * 2);
    let expected = [
        10_000 - 4 - 1503 - 704,
        30_000 - batches - committed + relay_fees + 3,
        20_000 + batches + committed + relay_fees + 2,
        10_000 - 4 + 2000 + 700,
        10_000 - 502,
    ];
    assert_eq!(close_all_channels(&network), expected);
    assert_eq!(get_status(&nodes[3], &manifest["unpaid_invoice"]["id"])["status"], "expired");
    network.nodes.iter().for_each(|node| drop(node.export_history()));
}

#[test]
fn town_of_version_3_redeems_its_claims_repeats_no_batch_and_pays_out() {
    assert_town_with_proposal_pays_out(VERSION_3);
}

#[test]
fn town_of_version_4_redeems_its_claims_repeats_no_batch_and_pays_out() {
    assert_town_with_proposal_pays_out(VERSION_4);
}

#[test]
fn town_of_version_5_redeems_its_claims_repeats_no_batch_and_pays_out() {
    assert_town_with_proposal_pays_out(VERSION_5);
}

fn assert_town_with_proposal_pays_out(archive: &[u8]) {
    let (network, manifest) = start_town_and_redeem_claims(archive);
    let [proposer, vendor] = [0, 3].map(|index| get_text(&manifest["addresses"][index]));
    network.run_ledger_command(&["fund", &vendor, "100.00"]);
    let acceptance = ["channel", "open", &proposer, "100.00", "--peer-deposit=100.00"];
    assert_eq!(network.nodes[3].run_json(&acceptance)["channel"]["own_balance_cents"], 10_000);

    repeat_batches_and_close_reservations(&network, &manifest);
    let (closed, batches, committed, relay_fees) = (700, 600, 400, 2 * 2);
    let expected = [
        30_000 - closed - 4 - 1503,
        40_000 + closed - batches - committed + relay_fees + 3,
        20_000 + batches + committed + relay_fees + 2,
        20_000 - 4 + 2000,
        10_000 - 502,
    ];
    assert_eq!(close_all_channels(&network), expected);
    network.nodes.iter().for_each(|node| drop(node.export_history()));
}

#[test]
fn town_of_version_2_finishes_the_open_parts_of_its_split_payments() {
    assert_open_parts_finish(VERSION_2_PARTS);
}

#[test]
fn town_of_version_3_finishes_the_open_parts_of_its_split_payments() {
    assert_open_parts_finish(VERSION_3_PARTS);
}

#[test]
fn town_of_version_4_finishes_the_open_parts_of_its_split_payments() {
    assert_open_parts_finish(VERSION_4_PARTS);
}

#[test]
fn town_of_version_5_finishes_the_open_parts_of_its_split_payments() {
    assert_open_parts_finish(VERSION_5_PARTS);
}

fn assert_open_parts_finish(archive: &[u8]) {
    let (mut network, manifest) = unpack_town(archive);
    for (status, payer, _) in SPLIT_PAYMENTS {
        let node = &mut network.nodes[payer];
        node.start();
        assert_history_starts_with(node, &manifest["histories"][payer]);
        assert_eq!(get_status(node, &manifest["payments"][status]["id"])["status"], status);
    }
    network.start_ledger();
    [1, 2, 4].into_iter().for_each(|index| network.nodes[index].start());
    assert_parts_are_paid(&network, &manifest);
}

#[test]
fn open_parts_of_version_2_are_paid_although_the_payees_or_the_relay_lose_their_stores() {
    assert_open_parts_survive_lost_stores(VERSION_2_PARTS);
}

#[test]
fn open_parts_of_version_3_are_paid_although_the_payees_or_the_relay_lose_their_stores() {
    assert_open_parts_survive_lost_stores(VERSION_3_PARTS);
}

#[test]
fn open_parts_of_version_4_are_paid_although_the_payees_or_the_relay_lose_their_stores() {
    assert_open_parts_survive_lost_stores(VERSION_4_PARTS);
}

#[test]
fn open_parts_of_version_5_are_paid_although_the_payees_or_the_relay_lose_their_stores() {
    assert_open_parts_survive_lost_stores(VERSION_5_PARTS);
}

fn assert_open_parts_survive_lost_stores(archive: &[u8]) {
    for wiped_indices in [&[2, 4][..], &[1]] {
        let (mut network, manifest) = unpack_town(archive);
        for &index in wiped_indices {
            fs::remove_dir_all(network.nodes[index].home.get_data_directory()).unwrap();
        }
        network.start_ledger();
        network.nodes.iter_mut().for_each(|node| node.start());
        assert_parts_are_paid(&network, &manifest);
    }
}

/// Waits until the [`SPLIT_PAYMENTS`] are paid, and checks each account after the closes.
fn assert_parts_are_paid(network: &Network, manifest: &Value) {
    for (name, payer, payee) in SPLIT_PAYMENTS {
        let payment = &manifest["payments"][name];
        wait_for_status(&network.nodes[payer], &payment["id"], &["saved"]);
        wait_for_status(&network.nodes[payee], &payment["invoice"]["id"], &["paid"]);
    }
    network.wait_until_idle();
    let (payer_cents, payee_cents) = (20_000 - 15_002, 20_000 + 15_000);
    let expected = [payer_cents, 40_000 + 2 * 2, payee_cents, payer_cents, payee_cents];
    assert_eq!(close_all_channels(network), expected);
}
