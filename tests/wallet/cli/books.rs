//! A vendor's invoices, history and takings show each sale once.

use std::fs;

use serde_json::json;

use crate::api::http::send_request;
use crate::api::storage::limit_file_size;
use crate::cli::outcomes::wipe_store;
use crate::payments::clocks::set_clock_offset;
use crate::support::network::{Network, get_text};
use crate::support::process::{assert_contains, wait_until};

#[test]
fn replacement_of_a_mistyped_invoice_id_is_refused() {
    let network = Network::start_line(2);
    let (id, invoice) = network.nodes[1].create_invoice("5.00", "");
    network.nodes[0].run_json(&["pay", &invoice]);
    let mistyped_id = format!("{:016x}", u64::from_str_radix(&id, 16).unwrap() ^ 1);
    let exit = network.nodes[1].run(&["invoice", "5.00", "--replaces", &mistyped_id]);
    exit.expect_error(1, "has created no invoice with id");
}

#[test]
fn status_shows_a_received_payment() {
    let network = Network::start_line(2);
    let id = get_text(&network.pay_invoice(0, 1, "5.00")["id"]);
    network.wait_until_idle();
    assert_contains(&network.nodes[1].run(&["status", &id]).expect_code(0).stdout, "Received 5.00");
}

#[test]
fn refund_of_a_refund_is_refused() {
    let network = Network::start_line(2);
    let receipt = get_text(&network.pay_invoice(0, 1, "5.00")["receipt"]);
    let refund_receipt = get_text(&network.nodes[1].run_json(&["refund", &receipt])["receipt"]);
    network.wait_until_idle();
    network.nodes[0].run(&["refund", &refund_receipt]).expect_error(1, "cannot be refunded");
}

#[test]
fn takings_equal_the_history_after_a_boot_on_a_replaced_store() {
    let network = Network::start_line(2);
    let (till, address) = (&network.nodes[1], network.nodes[1].get_address());
    for _ in 0..5 {
        network.pay_invoice(0, 1, "1.00");
    }
    network.wait_until_idle();
    till.run_json(&["takings"]);
    limit_file_size(till, Some(0));
    let request = json!({ "amount_cents": 1 }).to_string();
    assert_eq!(send_request(till, "POST", "/v1/invoices", &request).status, 503);
    fs::remove_file(till.home.get_store_path()).unwrap();
    limit_file_size(till, None);
    wait_until("the till has booted", || send_request(till, "GET", "/v1/info", "").status == 200);
    for _ in 0..5 {
        network.nodes[0].run_json(&["pay", &address, "7.00"]);
    }
    network.wait_until_idle();
    let history = till.run_json(&["history"]);
    let sales = history["entries"].as_array().unwrap().iter().filter(|it| it["kind"] == "received");
    let expected_cents: u64 = sales.map(|it| it["amount_cents"].as_u64().unwrap()).sum();
    assert_eq!(till.run_json(&["takings"])["amount_cents"], expected_cents);
}

#[test]
fn takings_warn_of_a_loss_that_was_found_under_a_wrong_clock() {
    let mut network = Network::start_line(2);
    let day =
        (jiff::Timestamp::now() - jiff::SignedDuration::from_hours(48)).strftime("%F").to_string();
    network.pay_invoice(0, 1, "4.00");
    network.wait_until_idle();
    network.nodes[1].home.write_clock_offset(60 - jiff::Timestamp::now().as_second()).unwrap();
    wipe_store(&mut network.nodes[1]);
    network.wait_until_idle();
    set_clock_offset(&network.nodes[1], 0);
    let takings = network.nodes[1].run_json(&["takings", "--since", &day]);
    assert_contains(&takings["warnings"].to_string(), "lost history");
}

#[test]
fn export_of_a_period_without_entries_has_its_header() {
    let network = Network::start_line(2);
    let arguments = ["history", "--csv", "--since=2020-01-01", "--until=2020-01-31"];
    let empty = network.nodes[0].run(&arguments).expect_code(0).stdout;
    let full = network.nodes[0].run(&arguments[..2]).expect_code(0).stdout;
    assert!(empty.starts_with("sequence,time,") && full.starts_with(&empty), "{empty:?}");
}
