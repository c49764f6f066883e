//! A town whose ledger has lost its roster.

use std::fs;

use meshpay_runtime::Home;

use super::fixture::Town;
use crate::ledger::closes::restore_from_phrase;
use crate::ledger::old_ledger::{back_up_ledger, restore_old_database};
use crate::support::network::Node;
use crate::support::process::{assert_contains, wait_until};

fn run_recovery_command(town: &Town, arguments: &[&str]) -> serde_json::Value {
    town.network.run_ledger_command(&[&["recovery"], arguments, &["--json"]].concat()).parse_json()
}

/// Syncs the nodes until one has returned a statement, and returns its id.
fn wait_for_statement(town: &Town) -> String {
    let get_id = || run_recovery_command(town, &["status"])["statements"][0]["id"].clone();
    wait_until("the ledger has a statement", || {
        town.nodes.values().for_each(|node| drop(node.run(&["channel", "sync"])));
        get_id().is_string()
    });
    get_id().as_str().unwrap().to_owned()
}

#[test]
fn late_statement_of_a_repeated_roster_creates_no_money() {
    const ROWS: &str = "market,kiosk,hall,500,400\nhall,kiosk";
    let mut town = Town::start_ledger();
    let backup = back_up_ledger(&mut town.network, "old");
    town.network.start_ledger();
    town.run_setup(&format!("{ROWS}\nana,,market,50,10")).expect_code(0);
    for name in ["market", "hall", "ana"] {
        fs::rename(town.get_path("homes").join(name), town.get_path(name)).unwrap();
    }
    restore_old_database(&mut town.network, &backup);
    for name in ["market", "hall"] {
        let node = Node { home: Home::new(town.get_path(name)), process: None };
        town.nodes.insert(name.into(), node);
    }
    run_recovery_command(&town, &["end", "--only-ledger", "--without-unheard"]);
    assert_contains(&town.run_setup(ROWS).expect_code(0).stdout, "It creates 900.00");
    let hall = town.nodes.remove("hall").unwrap();
    let market = town.nodes.remove("market").unwrap();
    town.start_node("hall", hall, &[]);
    run_recovery_command(&town, &["adopt", &wait_for_statement(&town)]);
    town.nodes.insert("market".into(), market);
    assert_contains(&town.run_setup(ROWS).expect_code(0).stdout, "It creates 0.00");
    let audit = town.get_audit();
    assert_eq!([&audit["supply"], &audit["in_channels"]], [90_000, 90_000]);
}

const PLANNED_ROWS: &str = "ana,,market,50,20";

#[test]
fn setup_is_refused_while_a_ledger_without_accounts_recovers() {
    let mut town = Town::start_ledger();
    town.add_kiosk("market", &[]);
    town.add_phone("ana", &["market"]);
    run_recovery_command(&town, &["start"]);
    town.run_setup(PLANNED_ROWS).expect_error(1, "recovering");
    assert_eq!(town.get_audit()["supply"], 0);
}

/// Returns a town whose recovery has ended, and has adopted the planned channel of a lost roster.
fn recover_planned_channel() -> Town {
    let mut town = Town::start_ledger();
    town.add_kiosk("market", &[]);
    town.add_phone("ana", &["market"]);
    let backup = back_up_ledger(&mut town.network, "old");
    town.network.start_ledger();
    town.run_setup(PLANNED_ROWS).expect_code(0);
    town.join_all(&["ana"]);
    town.sync_until_funded(7000);
    restore_old_database(&mut town.network, &backup);
    wait_for_statement(&town);
    run_recovery_command(&town, &["end", "--only-ledger", "--without-unheard"]);
    town
}

#[test]
fn lost_roster_is_repeated_after_a_later_recovery() {
    let town = recover_planned_channel();
    town.network.advance_ledger_clock(std::time::Duration::from_secs(60));
    run_recovery_command(&town, &["start"]);
    run_recovery_command(&town, &["dismiss", "--only-ledger"]);
    town.run_setup(PLANNED_ROWS).expect_code(0);
    let audit = town.get_audit();
    assert_eq!([&audit["supply"], &audit["debts"]], [7000, 0]);
}

#[test]
fn restored_wallet_finds_its_account_after_a_recovery() {
    let mut town = recover_planned_channel();
    town.network.nodes.extend(town.nodes.remove("ana"));
    restore_from_phrase(&mut town.network, 0);
    let ana = &town.network.nodes[0];
    wait_until("ana syncs", || ana.run(&["channel", "sync"]).code == Some(0));
    let balance = ana.run(&["balance"]).expect_code(0).stdout;
    assert!(!balance.contains("no account"), "{balance}");
}

#[test]
fn remedies_for_a_lost_roster_with_a_replaced_channel_keep_its_money() {
    let mut town = Town::start_ledger();
    town.add_kiosk("market", &[]);
    town.add_phone("ana", &["market"]);
    let backup = back_up_ledger(&mut town.network, "old");
    town.network.start_ledger();
    town.run_setup(PLANNED_ROWS).expect_code(0);
    town.nodes["ana"].run_json(&["channel", "open", &town.nodes["market"].get_address(), "30.00"]);
    town.sync_until_funded(3000);
    restore_old_database(&mut town.network, &backup);
    wait_for_statement(&town);
    run_recovery_command(&town, &["end", "--only-ledger", "--without-unheard"]);
    let status = town.network.run_ledger_command(&["recovery", "status"]);
    assert_contains(&status.stdout, "first repeat each lost roster");
    town.run_setup(PLANNED_ROWS).expect_error(1, "then credit both deposits with `ledger fund`");
}

#[test]
fn refusal_of_a_join_claims_no_credit_that_the_ledger_has_lost() {
    let mut town = Town::start_ledger();
    town.add_kiosk("market", &[]);
    town.add_phone("ana", &["market"]);
    let backup = back_up_ledger(&mut town.network, "old");
    town.network.start_ledger();
    town.run_setup(PLANNED_ROWS).expect_code(0);
    town.nodes["ana"].run_json(&["town", "join", "--dry-run"]);
    restore_old_database(&mut town.network, &backup);
    let arguments = ["recovery", "end", "--only-ledger", "--without-unheard"];
    let note = town.network.run_ledger_command(&arguments).stderr;
    assert_contains(&note, "removed every unanswered channel proposal");
    let refusal = town.nodes["ana"].run(&["town", "join", "--deposit=50.00"]).stderr;
    assert!(!refusal.contains("has already credited"), "{refusal}");
    assert_contains(&refusal, "must repeat the roster");
    town.run_setup(PLANNED_ROWS).expect_code(0);
    town.join_all(&["ana"]);
}
