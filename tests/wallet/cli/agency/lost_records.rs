//! A wallet that may have lost a payment's record does not deny that payment.

use std::fs;

use serde_json::json;

use super::Agency;
use crate::api::http::send_request;
use crate::recovery::old_disks::Backup;
use crate::support::network::{Network, PAYMENT_ID, get_text};
use crate::support::process::{Exit, assert_contains, wait_until};

#[test]
fn takings_count_the_refund_of_a_lost_sale() {
    let mut agency = Agency::start();
    let receipt = get_text(&agency.network.pay_invoice(0, 1, "20.00")["receipt"]);
    agency.network.pay_invoice(0, 1, "0.01");
    agency.erase_history();
    let vendor = &agency.network.nodes[1];
    vendor.run_json(&["refund", &receipt, "--force"]);
    let takings = send_request(vendor, "GET", "/v1/takings", "").parse_json();
    assert_eq!(takings["refund_cents"], 2000);
}

#[test]
fn lost_refund_is_not_refunded() {
    let mut agency = Agency::start();
    let sale = get_text(&agency.network.pay_invoice(1, 0, "20.00")["receipt"]);
    let receipt = get_text(&agency.network.nodes[0].run_json(&["refund", &sale])["receipt"]);
    agency.network.pay_invoice(0, 1, "0.01");
    agency.erase_history();
    agency.network.nodes[1].run(&["refund", &receipt, "--force"]).expect_error(1, "is a refund");
}

#[test]
fn late_repeat_of_a_lost_payment_does_not_say_that_nothing_was_done() {
    let mut agency = Agency::start();
    let request = json!({ "id": PAYMENT_ID, "target": agency.addresses[0], "amount_cents": 400, "sent_at_ms": 1000 });
    let send_late_request = |agency: &Agency| {
        let response =
            send_request(&agency.network.nodes[1], "POST", "/v1/payments", &request.to_string());
        get_text(&response.parse_json()["summary"]["code"])
    };
    assert_eq!(send_late_request(&agency), "error_expired");
    agency.network.nodes[1].run_json(&["pay", &agency.addresses[0], "4.00", "--id", PAYMENT_ID]);
    agency.erase_history();
    assert_eq!(send_late_request(&agency), "error_unrecorded");
}

#[test]
fn takings_of_a_restored_wallet_warn_until_its_peer_has_answered() {
    for is_from_phrase in [false, true] {
        let mut network = Network::start_line(2);
        let read_warnings =
            |network: &Network| network.nodes[1].run_json(&["takings"])["warnings"].to_string();
        let home = network.nodes[1].home.get_directory().to_owned();
        network.nodes.iter_mut().for_each(|node| node.kill());
        let backup = Backup::copy_directory(1, home.clone());
        network.nodes[1].start();
        assert!(!read_warnings(&network).contains("lack sales"), "a plain restart has no warning");
        network.nodes[0].start();
        network.pay_invoice(0, 1, "30.00");
        network.nodes.iter_mut().for_each(|node| node.kill());
        if is_from_phrase {
            let (vendor, path) = (&mut network.nodes[1], home.with_extension("phrase"));
            let config = vendor.home.read_config().unwrap();
            fs::write(&path, vendor.run(&["phrase"]).expect_code(0).stdout).unwrap();
            fs::remove_dir_all(&home).unwrap();
            let mut command =
                vendor.create_command(&["restore", "--phone", "--ledger=127.0.0.1:0"]);
            Exit::run(command.stdin(fs::File::open(path).unwrap())).expect_code(0);
            vendor.home.write_config(&config).unwrap();
            vendor.start();
        } else {
            backup.restore(&mut network);
        }
        assert_contains(&read_warnings(&network), "may lack sales");
        network.sync_ledger_once(1);
        network.nodes[1].restart_with(|_| {});
        assert_contains(&read_warnings(&network), "may lack sales");
        network.nodes[0].start();
        wait_until("the peer has shown the loss", || {
            read_warnings(&network).contains("has lost history")
        });
    }
}
