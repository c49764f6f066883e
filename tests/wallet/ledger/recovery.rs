//! `ledger recovery`, and the money that it gets back from the wallets' statements.

use std::fs;

use serde_json::Value;

use crate::ledger::old_ledger::{
    back_up_ledger, get_path, provision_channel, restart_nodes, restore_disk_image,
    restore_old_database, start_pair_with_backup, wait_for_payouts, withdraw_after_backup,
};
use crate::recovery::disk_images::copy_as_image;
use crate::support::network::{Network, Node, get_text};
use crate::support::process::{assert_contains, wait_until};

pub fn get_recovery_status(network: &Network) -> Value {
    network.run_ledger_command(&["recovery", "status", "--json"]).parse_json()
}

/// Lets every running node return its statements. That takes up to three syncs.
pub fn collect_statements(network: &Network) {
    for node in network.nodes.iter().filter(|node| node.process.is_some()) {
        for _ in 0..3 {
            node.run(&["channel", "sync"]).expect_error(5, "recovering lost records");
        }
    }
}

/// Ends the recovery once every running node is heard.
pub fn end_recovery(network: &Network) {
    collect_statements(network);
    let has_stopped_node = network.nodes.iter().any(|node| node.process.is_none());
    let options = if has_stopped_node { &["--without-unheard"][..] } else { &[] };
    network.run_ledger_command(&[&["recovery", "end", "--only-ledger"], options].concat());
}

fn get_audit(network: &Network) -> Value {
    network.run_ledger_command(&["audit"]).parse_json()
}

fn run_ledger_syncs(network: &Network, node_indices: &[usize]) {
    for index in node_indices {
        network.nodes[*index].run_json(&["channel", "sync"]);
    }
}

/// Starts one node for each of `balances`, and funds its account with that amount.
fn start_funded_nodes(balances: &[&str]) -> Network {
    let mut network = Network::start(balances.len(), &[]);
    network.start_ledger();
    for (node, balance) in network.nodes.iter().zip(balances) {
        node.run_json(&["channel", "sync"]);
        network.run_ledger_command(&["fund", &node.get_address(), balance]);
        node.run_json(&["channel", "sync"]);
    }
    network
}

/// Opens a channel in which only `proposer` has a deposit.
fn open_one_sided_channel(network: &Network, [proposer, peer]: [usize; 2], deposit: &str) {
    let address = network.nodes[peer].get_address();
    network.nodes[proposer].run_json(&["channel", "open", &address, deposit]);
    run_ledger_syncs(network, &[peer, peer, proposer]);
    network.wait_until_idle();
}

fn close_channels(network: &Network, ends: [usize; 2]) {
    network.wait_until_idle();
    network.nodes[ends[0]].run_json(&["channel", "close", "--all"]);
    wait_until("every channel is closed", || {
        let lists = ends.map(|index| network.nodes[index].run_json(&["channel", "sync"]));
        lists.iter().flat_map(|it| it.as_array().unwrap()).all(|it| it["phase"] == "closed")
    });
}

#[test]
fn operator_enters_the_books_and_a_lost_channel_keeps_its_payment() {
    let (mut network, old) = withdraw_after_backup();
    let [payer, payee] = [0, 1].map(|index| network.nodes[index].get_address());
    network.nodes[1].run_json(&["channel", "sync"]);
    network.open_channel([0, 1]);
    network.wait_until_idle();
    network.pay_invoice(0, 1, "20.00");
    restore_old_database(&mut network, &old);
    network.pay_invoice(0, 1, "1.00");
    collect_statements(&network);
    let text = network.run_ledger_command(&["recovery", "status"]).stdout;
    for expected in ["is running", " adds channel ", " owes 100.00"] {
        assert_contains(&text, expected);
    }
    let id = "07".repeat(16);
    for _ in 0..2 {
        network.run_ledger_command(&["recovery", "enter", &payer, "30.00", "--id", &id]);
    }
    network.run_ledger_command(&["fund", &payer, "100.00"]);
    network.run_ledger_command(&["recovery", "end", "--only-ledger"]);
    // The payee's deposit is not entered yet.
    assert_eq!(get_audit(&network)["debts"], 10_000);
    network.start_ledger();
    network.run_ledger_command(&["fund", &payee, "100.00"]);
    assert_eq!(get_audit(&network)["debts"], 0);
    network.nodes[0].run_json(&["channel", "close", "--all"]);
    wait_for_payouts(&network, [14_900, 12_100]);
    network.run_ledger_command(&["withdraw", &payee, "121.00"]);
}

#[test]
fn ledger_with_only_its_key_recovers_the_channels_of_a_roster() {
    let mut network = Network::start(2, &[]);
    network.start_ledger();
    provision_channel(&network, 5000);
    network.pay_invoice(0, 1, "20.00");
    network.kill_ledger();
    for entry in fs::read_dir(get_path(&network, "")).unwrap().map(Result::unwrap) {
        if entry.file_name() != "ledger.key" {
            fs::remove_file(entry.path()).unwrap();
        }
    }
    network.start_ledger_with(|command| _ = command.arg("--recover"));
    assert_eq!(get_recovery_status(&network)["records_time"], 0);
    end_recovery(&network);
    assert_eq!(get_audit(&network)["supply"], 5000);
    network.nodes[0].run_json(&["channel", "close", "--all"]);
    wait_for_payouts(&network, [3000, 2000]);
}

#[test]
fn payments_survive_the_loss_of_two_reopenings() {
    let (mut network, old) = start_pair_with_backup(&[[0, 1]]);
    for _ in 0..2 {
        close_channels(&network, [0, 1]);
        open_one_sided_channel(&network, [0, 1], "90.00");
        network.pay_invoice(0, 1, "10.00");
    }
    for needs_restart in [false, true] {
        network.wait_until_idle();
        restore_old_database(&mut network, &old);
        if needs_restart {
            restart_nodes(&mut network);
        }
        end_recovery(&network);
        assert_eq!(get_audit(&network)["debts"], 0);
        network.wait_until_idle();
        network.pay_invoice(0, 1, "1.00");
    }
    network.nodes[0].run_json(&["channel", "close", "--all"]);
    wait_for_payouts(&network, [7800, 12_200]);
    network.nodes.iter().for_each(|node| _ = node.export_history());
}

#[test]
fn lost_channels_that_used_one_deposit_in_turn_return_from_a_wiped_node() {
    let mut network = start_funded_nodes(&["100.00", "1.00", "1.00"]);
    let old = back_up_ledger(&mut network, "old");
    network.start_ledger();
    open_one_sided_channel(&network, [0, 1], "100.00");
    network.pay_invoice(0, 1, "10.00");
    close_channels(&network, [0, 1]);
    network.nodes[0].run_json(&["channel", "open", &network.nodes[2].get_address(), "90.00"]);
    run_ledger_syncs(&network, &[2, 2, 0]);
    network.nodes.iter_mut().for_each(Node::kill);
    fs::remove_dir_all(network.nodes[0].home.get_data_directory()).unwrap();
    restore_old_database(&mut network, &old);
    network.nodes[0].start();
    end_recovery(&network);
    let audit = get_audit(&network);
    assert_eq!([&audit["in_accounts"], &audit["in_channels"], &audit["debts"]], [1200, 9000, 0]);
}

#[test]
fn payee_with_an_old_home_forfeits_no_lost_channel_by_a_proposal() {
    let mut network = start_funded_nodes(&["100.00", "100.00"]);
    let (old, payer) = (back_up_ledger(&mut network, "old"), network.nodes[0].get_address());
    network.nodes[1].kill();
    let home = network.nodes[1].home.get_directory().to_owned();
    copy_as_image(&home, &home.with_extension("image"));
    network.start_ledger();
    network.nodes[1].start();
    open_one_sided_channel(&network, [0, 1], "50.00");
    network.pay_invoice(0, 1, "20.00");
    close_channels(&network, [0, 1]);
    network.nodes.iter_mut().for_each(Node::kill);
    fs::remove_dir_all(&home).unwrap();
    fs::rename(home.with_extension("image"), home).unwrap();
    restore_old_database(&mut network, &old);
    network.nodes[1].start();
    network.nodes[1].run(&["channel", "open", &payer, "5.00"]).expect_error(5, "recovering");
    end_recovery(&network);
    network.nodes[1].run_json(&["channel", "sync"]);
    network.nodes[1].run_json(&["channel", "open", &payer, "5.00"]);
    network.nodes[0].start();
    wait_until("the payer has returned the channel", || {
        network.nodes[0].run(&["channel", "sync"]).code == Some(0)
    });
    run_ledger_syncs(&network, &[0, 0, 1]);
    assert_eq!(get_audit(&network)["in_channels"], 0, "a new channel has replaced the lost one");
    let id = get_text(&get_recovery_status(&network)["statements"][0]["id"]);
    network.try_ledger_command(&["withdraw", &payer, "100.00"]).expect_error(1, "is undecided");
    network.run_ledger_command(&["recovery", "adopt", &id]);
    run_ledger_syncs(&network, &[0, 1]);
    assert_eq!(network.nodes[1].run_json(&["balance"])["account_cents"], 12_000);
}

#[test]
fn withdrawn_proposal_does_not_open_after_a_restore() {
    let mut network = start_funded_nodes(&["100.00", "100.00"]);
    let peer = network.nodes[1].get_address();
    network.nodes[1].kill();
    let proposal = network.nodes[0].run_json(&["channel", "open", &peer, "80.00"]);
    let old = back_up_ledger(&mut network, "old");
    network.start_ledger();
    network.nodes[0].run_json(&["channel", "close", &get_text(&proposal["id"])]);
    restore_old_database(&mut network, &old);
    network.nodes[1].start();
    end_recovery(&network);
    run_ledger_syncs(&network, &[1, 1, 1]);
    assert_eq!(get_audit(&network)["in_channels"], 0);
}

#[test]
fn wallets_that_used_a_second_ledger_pause_the_ledger_until_a_dismissal() {
    let mut network = start_funded_nodes(&["100.00", "100.00"]);
    let real = back_up_ledger(&mut network, "real");
    network.start_ledger();
    open_one_sided_channel(&network, [0, 1], "50.00");
    restore_disk_image(&mut network, &real);
    network.start_ledger();
    collect_statements(&network);
    network.run_ledger_command(&["recovery", "dismiss", "--only-ledger"]);
    let id = get_text(&get_recovery_status(&network)["statements"][0]["id"]);
    network.run_ledger_command(&["recovery", "reject", &id]);
    network.start_ledger();
    wait_for_payouts(&network, [10_000, 10_000]);
    open_one_sided_channel(&network, [0, 1], "50.00");
    network.pay_invoice(0, 1, "1.00");
    network.nodes[0].run_json(&["channel", "close", "--all"]);
    wait_for_payouts(&network, [9900, 10_100]);
}

#[test]
fn recovery_commands_name_what_is_wrong_and_change_nothing() {
    let network = start_funded_nodes(&["60.00", "40.00"]);
    let (address, id) = (network.nodes[0].get_address(), "00".repeat(32));
    let run = |arguments: &[&str]| network.try_ledger_command(&[&["recovery"], arguments].concat());
    assert_eq!(get_recovery_status(&network), Value::Null);
    run(&["end", "--only-ledger"]).expect_error(1, "never started");
    run(&["enter", &address, "1.00"]).expect_error(1, "has lost no records");
    let epochs = [(); 2].map(|()| run(&["start", "--json"]).parse_json()["epoch"].take());
    assert_eq!(epochs[0], epochs[1]);
    for command in ["end", "dismiss"] {
        run(&[command]).expect_error(1, "pass --only-ledger");
    }
    run(&["adopt", &id]).expect_error(1, "end it first");
    run(&["reject", &id]).expect_error(1, "is not held");
    end_recovery(&network);
    run(&["end", "--only-ledger"]).expect_code(0);
    run(&["dismiss", "--only-ledger"]).expect_error(1, "already finished");
    run(&["end-lock", &id]).expect_error(1, "is not held");
    run(&["resume-locks", "--all"]).expect_code(0);
    assert_eq!(get_audit(&network)["in_accounts"], 10_000);
}
