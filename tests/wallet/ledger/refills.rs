//! `channel refill`, with the ledger, the depositor or its peer failing at each step.

use std::sync::atomic::{AtomicBool, Ordering};

use serde_json::Value;

use crate::api::http::send_request;
use crate::cli::outcomes::wipe_store;
use crate::ledger::closes::{close_channel, find_channel};
use crate::ledger::old_ledger::{back_up_ledger, restore_old_database, wait_for_payouts};
use crate::ledger::recovery::{collect_statements, end_recovery};
use crate::support::ledger_proxy::{LedgerProxy, Verdict};
use crate::support::network::{Network, get_text};
use crate::support::process::{assert_contains, wait_until};

/// Starts a line whose node `depositor` has 80.00 in its account, with the ledger running. Returns the id of that
/// node's channel with the next one.
pub fn start_funded_line(node_count: usize, depositor: usize) -> (Network, String) {
    fund_node(Network::start_line(node_count), depositor)
}

fn fund_node(mut network: Network, depositor: usize) -> (Network, String) {
    network.start_ledger();
    network.run_ledger_command(&["fund", &network.nodes[depositor].get_address(), "80.00"]);
    let id = get_text(&find_channel(&network, depositor, depositor + 1)["id"]);
    (network, id)
}

fn get_audit(network: &Network) -> Value {
    network.run_ledger_command(&["audit"]).parse_json()
}

#[test]
fn vendor_with_a_full_channel_sells_again_after_its_kiosk_has_refilled_it() {
    let (mut network, id) = start_funded_line(3, 1);
    network.nodes[2].kill();
    network.nodes[2].edit_config(|config| config.ledger = None);
    network.nodes[2].start();
    network.pay_invoice(1, 2, "100.00");
    let (_, invoice) = network.nodes[2].create_invoice("30.00", "");
    network.nodes[0].run(&["pay", &invoice, "--timeout", "3"]).expect_code(3);

    let text = network.nodes[1].run(&["channel", "refill", &id, "50.00"]).expect_code(0).stdout;
    assert_contains(&text, "total 150.00, and your balance there is 50.00");
    let audit = get_audit(&network);
    assert_eq!([&audit["in_accounts"], &audit["in_channels"]], [3000, 45_000]);
    network.kill_ledger();
    network.wait_until_idle();
    assert_eq!(find_channel(&network, 2, 1)["peer_deposit_cents"], 15_000);
    network.pay_invoice(0, 2, "30.00");
    assert_eq!(network.get_idle_balances(), [6998, 15_002, 23_000]);
    let kinds = network.nodes[1].list_history_kinds();
    assert_eq!(kinds.iter().filter(|kind| *kind == "deposit").count(), 3);
}

/// Starts a line whose kiosk refills by itself although it has a connection.
fn start_line_with_refill_policy() -> (Network, String) {
    let mut network = Network::start_line(3);
    network.nodes[1]
        .restart_with(|config| config.refills.get_or_insert_default().only_in_outage = false);
    fund_node(network, 1)
}

/// Starts a line whose kiosk has emptied its channel to the vendor since its last view. Returns that channel's id.
fn start_kiosk_with_a_due_refill() -> (Network, String) {
    let (network, id) = start_line_with_refill_policy();
    network.nodes[1].run_json(&["channel", "sync"]);
    network.pay_invoice(1, 2, "100.00");
    network.wait_until_idle();
    (network, id)
}

#[test]
fn kiosk_that_has_synced_before_it_had_an_account_refills_by_its_outflow() {
    let (network, _) = start_kiosk_with_a_due_refill();
    for _ in 0..2 {
        network.nodes[1].run_json(&["channel", "sync"]);
    }
    let account_cents = get_audit(&network)["in_accounts"].as_u64().unwrap();
    assert_eq!(account_cents, 4000, "the policy deposits its daily limit");
}

#[test]
fn refused_refill_fails_although_the_kiosks_policy_replaces_it() {
    let (network, id) = start_kiosk_with_a_due_refill();
    network.nodes[1].run(&["channel", "refill", &id, "80.01"]).expect_error(1, "refused");
}

#[test]
fn certified_refill_succeeds_although_the_kiosks_policy_queues_another() {
    let (mut network, id) = start_line_with_refill_policy();
    for index in [0, 2] {
        network.nodes[index].restart_with(|config| config.gateway = Some(false));
    }
    let proxy = LedgerProxy::start(&mut network.nodes[1]);
    network.pay_invoice(1, 2, "100.00");
    network.wait_until_idle();
    static IS_FIRST_SYNC: AtomicBool = AtomicBool::new(true);
    proxy.set_filter(|_| match IS_FIRST_SYNC.swap(false, Ordering::Relaxed) {
        true => Verdict::Forward,
        false => Verdict::DropResponse,
    });
    network.nodes[1].run(&["channel", "refill", &id, "1.00"]).expect_code(0);
}

#[test]
fn refill_without_the_ledger_is_queued_and_takes_effect_after_a_restart() {
    let (mut network, id) = start_funded_line(2, 0);
    network.kill_ledger();
    for _ in 0..2 {
        let exit = network.nodes[0].run(&["channel", "refill", &id, "50.00"]).expect_code(4);
        assert_contains(&exit.stdout, "A refill of 50.00 is queued");
    }
    assert_contains(&network.nodes[0].run(&["channel", "list"]).stdout, "50.00 is queued");
    network.pay_invoice(0, 1, "1.00");
    network.nodes[0].kill();
    network.start_ledger();
    network.nodes[0].start();
    wait_until("the refill is certified", || find_channel(&network, 0, 1)["refill"].is_null());
    assert_eq!(network.get_idle_balances(), [14_900, 10_100]);
    let statement = network.run_ledger_command(&["statement", &network.nodes[0].get_address()]);
    assert_eq!(statement.stdout.matches("channel_refill").count(), 1, "{}", statement.stdout);
}

#[test]
fn refill_whose_answers_are_lost_or_whose_request_is_repeated_debits_once() {
    let (mut network, id) = start_funded_line(2, 0);
    network.nodes[1].restart_with(|config| config.gateway = Some(false));
    let proxy = LedgerProxy::start(&mut network.nodes[0]);
    proxy.set_filter(|_| Verdict::DropResponse);
    for _ in 0..2 {
        network.nodes[0].run(&["channel", "refill", &id, "30.00"]).expect_code(4);
    }
    assert_eq!(get_audit(&network)["in_accounts"], 5000);
    proxy.set_filter(|_| Verdict::Duplicate);
    network.nodes[0].run(&["channel", "refill", &id, "--to", "140.00"]);
    proxy.set_filter(|_| Verdict::Forward);
    network.nodes[0].run_json(&["channel", "refill", &id, "--to", "140.00"]);
    assert_eq!(get_audit(&network)["in_accounts"], 4000);
    assert_eq!(network.get_idle_balances(), [14_000, 10_000]);
    assert_eq!(network.nodes[0].run_json(&["balance"])["owned_cents"], 18_000);
}

#[test]
fn refill_returns_to_a_depositor_that_loses_its_store_before_the_peer_hears_of_it() {
    let (mut network, id) = start_funded_line(2, 0);
    network.pay_invoice(0, 1, "10.00");
    network.wait_until_idle();
    network.nodes[1].kill();
    network.nodes[0].run_json(&["channel", "refill", &id, "50.00"]);
    wipe_store(&mut network.nodes[0]);
    network.nodes[1].start();
    assert_eq!(network.get_idle_balances(), [14_000, 11_000]);
    network.nodes[1].kill();
    network.nodes[0].run_json(&["channel", "refill", &id, "5.00"]);
    network.nodes[0].kill();
    network.nodes[1].start();
    close_channel(&network, [1, 0], &["--force", "--accept-risk"]);
    network.nodes[1].run_json(&["channel", "sync"]);
    network.nodes[1].kill();
    network.nodes[0].start();
    network.nodes[0].run_json(&["channel", "sync"]);
    network.nodes[1].start();
    wait_for_payouts(&network, [17_000, 11_000]);
}

#[test]
fn recovery_from_a_backup_without_the_refill_debits_it_again() {
    let (mut network, id) = start_funded_line(2, 0);
    let backup = back_up_ledger(&mut network, "old");
    network.start_ledger();
    network.nodes[0].run_json(&["channel", "refill", &id, "50.00"]);
    network.pay_invoice(0, 1, "120.00");
    network.wait_until_idle();
    restore_old_database(&mut network, &backup);
    collect_statements(&network);
    let status = network.run_ledger_command(&["recovery", "status"]).stdout;
    assert_contains(&status, &format!("refills channel {id}"));
    end_recovery(&network);
    assert_eq!(get_audit(&network)["in_accounts"], 3000);
    close_channel(&network, [0, 1], &[]);
    wait_for_payouts(&network, [6000, 22_000]);
}

#[test]
fn invalid_refill_names_its_cause_and_moves_nothing() {
    let (network, id) = start_funded_line(2, 0);
    let run_refill =
        |arguments: &[&str]| network.nodes[0].run(&[&["channel", "refill"], arguments].concat());
    run_refill(&[&id, "80.01"]).expect_error(1, "the account holds less than the refill");
    assert_eq!(find_channel(&network, 0, 1)["refill"]["status"], "refused");
    run_refill(&[&id, "0"]).expect_error(1, "at least 0.01");
    run_refill(&[&id, "--to", "10000000000.00"]).expect_error(1, "the deposits must total");
    run_refill(&["0011223344556677", "1.00"]).expect_error(1, "no channel has id");
    run_refill(&[&id]).expect_code(2);
    let path = format!("/v1/channels/{id}/refill");
    let response = send_request(&network.nodes[0], "POST", &path, r#"{"amount_cents":1}"#);
    assert_eq!(response.parse_json()["code"], "invalid_request");
    close_channel(&network, [0, 1], &[]);
    run_refill(&[&id, "1.00"]).expect_error(1, "is closing or closed");
    wait_for_payouts(&network, [18_000, 10_000]);
}

#[test]
#[ignore = "slow"]
fn no_payment_fails_while_both_ends_refill_and_the_ledger_is_killed() {
    const SALE_COUNT: usize = 40;
    const REFILL_COUNT: u64 = 20;
    let (mut network, id) = start_funded_line(2, 0);
    network.run_ledger_command(&["fund", &network.nodes[1].get_address(), "80.00"]);
    let nodes = std::mem::take(&mut network.nodes);
    std::thread::scope(|scope| {
        for (node, peer, amount) in [(&nodes[0], &nodes[1], "2.00"), (&nodes[1], &nodes[0], "1.00")]
        {
            scope.spawn(move || {
                for _ in 0..SALE_COUNT {
                    node.run_json(&["pay", &peer.create_invoice(amount, "").1]);
                }
            });
            let id = &id;
            scope.spawn(move || {
                for deposit_cents in (1..=REFILL_COUNT).map(|index| 10_000 + 300 * index) {
                    let exit =
                        node.run(&["channel", "refill", id, "--to", &format!("{deposit_cents}c")]);
                    assert!(matches!(exit.code, Some(0 | 4)), "{}", exit.stderr);
                }
            });
        }
        (0..5).for_each(|_| network.start_ledger());
    });
    network.nodes = nodes;
    for node in &network.nodes {
        node.run_json(&["channel", "refill", &id, "--to", "160.00"]);
    }
    network.start_ledger();
    assert_eq!(get_audit(&network)["in_channels"], 32_000);
    close_channel(&network, [1, 0], &[]);
    wait_for_payouts(&network, [14_000, 22_000]);
}
