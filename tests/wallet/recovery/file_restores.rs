//! A restore from files is detected, also over the existing home, and an upgrade is not taken for one.

use std::fs;
use std::process::Command;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::json;

use crate::api::http::send_request;
use crate::api::tokens::{create_token, get_info};
use crate::ledger::closes::{find_channel, wait_for_payout};
use crate::support::network::{DEPOSIT_CENTS, Network, Node, PAYMENT_ID, get_text};
use crate::support::process::{Exit, assert_contains, wait_until};
use crate::upgrade::compatibility::{VERSION_5, unpack_town};

/// Scripts that put the directory `$1.backup` back into the home `$1`.
const OVERWRITE_HOME: &str = "cp -a $1.backup/. $1";
const REPLACE_HOME: &str = "rm -r $1 && cp -a $1.backup $1";
const REPLACE_DATA: &str = "rm -r $1/data && cp -a $1.backup/data $1";

fn run_script(node: &Node, script: &str) {
    Exit::run(Command::new("sh").args(["-c", script, "sh"]).arg(node.home.get_directory()))
        .expect_code(0);
}

/// Copies the home of the running `node`, so that no boot lies between the backup and the next change.
fn back_up_home(node: &Node) {
    node.get_process().send_signal(Signal::STOP);
    run_script(node, "cp -a $1 $1.backup");
    node.get_process().send_signal(Signal::CONT);
}

fn restore_home(node: &mut Node, script: &str) {
    node.kill();
    run_script(node, script);
    node.start();
}

/// Waits until `node` has none of the store's copy markers that its backup has.
fn wait_for_new_store_marker(node: &Node) {
    let home = node.home.get_directory();
    let entries = fs::read_dir(home.with_added_extension("backup")).unwrap();
    let names = entries.map(|entry| entry.unwrap().file_name());
    for name in names.filter(|name| name.to_string_lossy().starts_with("store.witness-")) {
        wait_until("the store's copy marker is replaced", || !home.join(&name).exists());
    }
}

fn is_store_taken_for_copy(node: &Node) -> bool {
    node.get_process().get_log().contains("the store was restored, copied or lost")
}

#[test]
fn failed_id_does_not_pay_after_a_restore_from_files() {
    for script in [OVERWRITE_HOME, REPLACE_HOME, REPLACE_DATA] {
        let mut network = Network::start_line(2);
        let address = network.nodes[1].get_address();
        network.nodes[1].kill();
        back_up_home(&network.nodes[0]);
        // Its amount fails the payment without a signature, which the peer could show.
        let request = json!({ "id": PAYMENT_ID, "target": address, "amount_cents": 10 * DEPOSIT_CENTS, "is_first": true, "timeout_ms": 1000 });
        send_request(&network.nodes[0], "POST", "/v1/payments", &request.to_string());
        network.nodes[0].wait_for_payment_status(PAYMENT_ID, "failed");
        restore_home(&mut network.nodes[0], script);
        network.nodes[1].start();
        network.wait_until_idle();

        let payer = &network.nodes[0];
        let exit = payer.run(&["pay", &address, "1.00", "--id", PAYMENT_ID]);
        assert_ne!(exit.code, Some(0), "a failed id has paid after `{script}`");
        assert_contains(&format!("{}{}", exit.stdout, exit.stderr), "--first");
        payer.run_json(&["pay", &address, "2.00", "--id", &"7".repeat(32), "--first"]);
        assert_eq!(network.get_idle_balances()[0], DEPOSIT_CENTS - 200);
    }
}

#[test]
fn orderly_stop_exposes_a_backup_that_lacks_only_saved_payments() {
    let mut network = Network::start_line(2);
    back_up_home(&network.nodes[0]);
    network.pay_invoice(0, 1, "1.00");
    network.nodes[0].get_process().send_signal(Signal::TERM);
    wait_until("the node has stopped", || !network.nodes[0].home.is_in_use());
    restore_home(&mut network.nodes[0], OVERWRITE_HOME);
    assert!(is_store_taken_for_copy(&network.nodes[0]));
}

#[test]
#[ignore = "slow"]
fn hub_that_is_restored_from_files_forwards_no_redeemed_money() {
    let [funder, hub, grocer, baker, relay] = [0, 1, 2, 3, 4];
    for script in [OVERWRITE_HOME, REPLACE_DATA] {
        let mut network =
            Network::start(5, &[[funder, relay], [relay, hub], [hub, baker], [hub, grocer]]);
        network.nodes[funder].run_json(&["reservation", "automatic", "off"]);
        let arguments =
            ["reservation", "open", "--hub", &network.nodes[hub].get_address(), "10.00"];
        let id = get_text(&network.nodes[funder].run_json(&arguments)["id"]);
        network.nodes[relay].kill();
        let pay_vendor = |network: &Network, vendor: usize| {
            let invoice = network.nodes[vendor].create_invoice("9.00", "").1;
            network.nodes[funder].run(&["pay", &invoice, "--timeout=10"])
        };
        // The quote's probe resumes the hub channel.
        let invoice = network.nodes[baker].create_invoice("9.00", "").1;
        wait_until("the hub serves", || {
            network.nodes[funder].run(&["pay", &invoice, "--quote"]).code == Some(0)
        });
        [funder, hub].into_iter().for_each(|index| back_up_home(&network.nodes[index]));
        pay_vendor(&network, baker).expect_code(0);
        network.nodes[relay].start();
        network.nodes[funder].run(&["reservation", "close", &id]);
        wait_until("the hub has redeemed the payment", || {
            find_channel(&network, hub, relay)["own_balance_cents"].as_i64()
                >= Some(DEPOSIT_CENTS + 900)
        });

        [relay, baker, funder].into_iter().for_each(|index| network.nodes[index].kill());
        restore_home(&mut network.nodes[hub], script);
        assert!(is_store_taken_for_copy(&network.nodes[hub]), "`{script}` is undetected");
        restore_home(&mut network.nodes[funder], OVERWRITE_HOME);
        wait_until("the grocer's channel has resumed", || {
            find_channel(&network, hub, grocer)["phase"] == "open"
        });
        assert_ne!(
            pay_vendor(&network, grocer).code,
            Some(0),
            "the hub has paid twice after `{script}`"
        );
    }
}

#[test]
fn restore_revives_no_revoked_token() {
    for script in [OVERWRITE_HOME, REPLACE_HOME] {
        let mut network = Network::start(2, &[]);
        let node = &mut network.nodes[0];
        let tokens = [create_token(node, "till"), node.home.read_token().unwrap()];
        back_up_home(node);
        node.run_json(&["token", "revoke", "till"]);
        node.kill();
        fs::write(node.home.get_token_path(), "a".repeat(32)).unwrap();
        node.start();
        assert_eq!(get_info(node, &"a".repeat(32)).status, 200);
        restore_home(node, script);
        assert_eq!(tokens.map(|token| get_info(node, &token).status), [401; 2], "{script}");
        assert_contains(&node.get_process().get_log(), "it now holds a new token");
        node.run_json(&["status"]);
    }
}

#[test]
fn home_from_before_the_first_start_gets_its_channel_from_the_peer() {
    let mut network = Network::start(2, &[]);
    // The same wallet, as `init` has left it.
    let node = &mut network.nodes[0];
    let (seed, config) = (node.home.read_seed().unwrap(), node.home.read_config().unwrap());
    node.kill();
    fs::remove_dir_all(node.home.get_directory()).unwrap();
    node.home.initialize(&seed, &config).unwrap();
    run_script(node, "cp -a $1 $1.backup");
    node.start();
    assert!(!is_store_taken_for_copy(node));
    network.start_ledger();
    network.open_channel([0, 1]);
    network.kill_ledger();
    network.wait_until_idle();
    network.pay_invoice(0, 1, "5.00");
    network.wait_until_idle();

    restore_home(&mut network.nodes[0], REPLACE_HOME);
    wait_until("the channel is back", || network.nodes[0].get_balance() == DEPOSIT_CENTS - 500);
    network.wait_until_idle();
    network.pay_invoice(0, 1, "1.00");
}

#[test]
#[ignore = "slow"]
fn restored_vendor_starts_no_dispute_window_with_its_old_state() {
    let day = Duration::from_secs(86_400);
    let mut network = Network::start_line(2);
    let arguments = ["reservation", "open", &network.nodes[1].get_address(), "10.00"];
    network.nodes[0].run_json(&["reservation", "automatic", "off"]);
    let id = get_text(&network.nodes[0].run_json(&arguments)["id"]);
    back_up_home(&network.nodes[1]);
    network.nodes[0].run(&["reservation", "close", &id]);
    wait_until("the reservation has ended", || find_channel(&network, 1, 0)["reserved_cents"] == 0);
    network.pay_invoice(0, 1, "30.00");
    network.wait_until_idle();
    network.nodes[0].kill();
    wait_for_new_store_marker(&network.nodes[1]);
    network.nodes[1].kill();
    network.start_ledger();
    network.advance_ledger_clock(80 * day);
    restore_home(&mut network.nodes[1], OVERWRITE_HOME);
    for _ in 0..3 {
        (0..2).for_each(|_| _ = network.nodes[1].run_json(&["channel", "sync"]));
        network.advance_ledger_clock(20 * day);
    }
    assert_ne!(find_channel(&network, 1, 0)["phase"], "closed", "the old state was paid out");
    assert_contains(&network.nodes[1].run(&["channel", "list"]).stdout, "--accept-risk");

    network.nodes[0].start();
    assert_eq!(wait_for_payout(&network, [1, 0]), DEPOSIT_CENTS + 3000);
}

#[test]
fn town_of_version_5_is_no_copy_until_its_files_are_put_back() {
    let (mut network, manifest) = unpack_town(VERSION_5);
    let node = &mut network.nodes[3];
    let tokens = [get_text(&manifest["till_token"]), node.home.read_token().unwrap()];
    run_script(node, "cp -a $1 $1.backup");
    for name in ["second", "third"] {
        node.start();
        assert!(!is_store_taken_for_copy(node));
        assert!(!node.run(&["status"]).expect_code(0).stdout.contains("restored or copied"));
        // The upgrade replaces the owner's token, which the page of release 0.5 may have exposed.
        assert_eq!(tokens.each_ref().map(|token| get_info(node, token).status), [200, 401]);
        node.run_json(&["token", "create", name, "--scope=till"]);
        node.kill();
    }
    // Release 0.5 refuses this version, and would not maintain the copy markers.
    assert_eq!(fs::read(node.home.get_channel_list_path()).unwrap()[0], 6);

    for script in [OVERWRITE_HOME, REPLACE_HOME] {
        restore_home(node, script);
        assert!(is_store_taken_for_copy(node), "{script}");
        assert_contains(&node.run(&["status"]).stdout, "restored or copied");
        assert_eq!(get_info(node, &tokens[0]).status, 401, "{script}");
    }
    assert_eq!(get_info(node, &tokens[1]).status, 401);
}

#[test]
fn backup_that_lacks_only_a_saved_payment_is_detected_after_a_kill() {
    let mut network = Network::start_line(2);
    back_up_home(&network.nodes[1]);
    network.pay_invoice(0, 1, "1.00");
    wait_for_new_store_marker(&network.nodes[1]);
    restore_home(&mut network.nodes[1], OVERWRITE_HOME);
    assert!(is_store_taken_for_copy(&network.nodes[1]));
}

#[test]
fn backup_of_version_5_revives_no_token_that_was_revoked_before_the_upgrade() {
    let (mut network, _) = unpack_town(VERSION_5);
    let node = &mut network.nodes[0];
    let revoked_token = node.home.read_token().unwrap();
    run_script(node, "cp -a $1 $1.backup");
    fs::write(node.home.get_token_path(), "a".repeat(32)).unwrap();
    node.start();
    restore_home(node, OVERWRITE_HOME);
    assert_eq!(get_info(node, &revoked_token).status, 401);
}

#[test]
fn token_command_changes_nothing_under_a_running_node_of_version_5() {
    let (network, _) = unpack_town(VERSION_5);
    let (node, arguments) = (&network.nodes[3], ["token", "revoke", "front"]);
    let lock = fs::File::open(node.home.get_directory().join("home.lock")).unwrap();
    lock.lock().unwrap();
    node.run(&arguments).expect_error(1, "restart it");
    lock.unlock().unwrap();
    node.run(&arguments).expect_code(0);
}
