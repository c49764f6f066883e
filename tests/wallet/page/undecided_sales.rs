//! The till and `status` follow a sale until it is decided.

use std::time::Duration;

use crate::api::http::send_request;
use crate::ledger::fence::{back_up_store, restore_store};
use crate::support::browser::Browser;
use crate::support::committed_payment::{PAYEE, WHOLE_CENTS, commit_payment};
use crate::support::network::{Network, Node, get_text};
use crate::support::process::{Process, wait_until};

/// Opens the till of `node` on invoice `id`.
async fn show_invoice(node: &Node, id: &str) -> Browser {
    let browser = Browser::open_wallet(node).await;
    let script = "sessionStorage.setItem('invoice', arguments[0])";
    browser.client.execute(script, vec![id.into()]).await.unwrap();
    browser.click_label("Receive").await;
    browser
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn sale_with_an_expired_replacement_is_undecided_and_then_paid() {
    let (mut network, link, original_id) = commit_payment(WHOLE_CENTS);
    let vendor = &mut network.nodes[PAYEE];
    vendor.kill();
    vendor.start();
    let amount = format!("{WHOLE_CENTS}c");
    let arguments = ["invoice", &amount, "--replaces", &original_id, "--lifetime=1"];
    let id = get_text(&vendor.run_json(&arguments)["id"]);
    let get_status = || vendor.run(&["status", &id, "--json"]);
    wait_until("the replacement has expired", || get_status().parse_json()["status"] == "expired");
    assert_eq!(get_status().expect_code(4).parse_json()["sale_status"], "checking");
    let mut command = Process::spawn(vendor.create_command(&["status", &id, "--wait"]));
    command.wait_for_log("Checking.");
    let browser = show_invoice(vendor, &id).await;
    browser.wait_for_text("Checking…").await;

    link.set_delay(Duration::ZERO);
    browser.wait_for_text("The money is yours").await;
    assert_eq!(command.wait_for_exit(), Some(0));
    assert_eq!(get_status().parse_json()["sale_receipt"]["invoice_id"], original_id);
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn unknown_sale_is_listed_and_turns_paid_by_a_returned_receipt() {
    let mut network = Network::start_line(3);
    // A slow purchase would open a reservation, and its channel would never be idle.
    network.nodes[0].run_json(&["reservation", "automatic", "off"]);
    let (id, invoice) = network.nodes[PAYEE].create_invoice("2.50", "");
    let backup = back_up_store(&network.nodes[PAYEE]);
    network.nodes[0].run_json(&["pay", &invoice]);
    network.wait_until_idle();
    // A channel keeps its latest receipt.
    network.pay_invoice(0, PAYEE, "1.00");
    network.wait_until_idle();
    restore_store(&mut network.nodes[PAYEE], &backup);
    let list_unfinished = |vendor: &Node| {
        let response = send_request(vendor, "GET", "/v1/invoices?is_unfinished=true", "");
        response.parse_json()["invoices"].take()
    };
    // The first boot finds the loss, and the second reads its result.
    for is_reboot in [false, true] {
        let vendor = &mut network.nodes[PAYEE];
        if is_reboot {
            vendor.kill();
        }
        vendor.start();
        wait_until("the invoice is unknown", || {
            vendor.run(&["status", &id, "--json"]).parse_json()["status"] == "unknown"
        });
        assert_eq!(list_unfinished(vendor)[0]["id"], id, "the unknown invoice is not listed");
    }
    network.wait_until_idle();
    let vendor = &network.nodes[PAYEE];
    // A cancelled replacement leaves the till on the original invoice.
    let replacement = vendor.run_json(&["invoice", "2.50", "--replaces", &id]);
    vendor.run(&["cancel", &get_text(&replacement["id"])]).expect_code(4);
    let browser = Browser::open_wallet(vendor).await;
    browser.click_label("Receive").await;
    let sale = browser.find_element("//button[not(@disabled)][starts-with(., 'Not known')]").await;
    browser.click_element(sale).await;
    browser.wait_for_text("This wallet cannot tell").await;

    network.nodes[0].run(&["pay", &get_text(&replacement["text"])]).expect_code(1);
    browser.wait_for_text("The money is yours").await;
    assert_eq!(list_unfinished(vendor), serde_json::json!([]));
}
