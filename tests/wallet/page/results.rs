//! The page reads amounts as the commands do, and shows how each request has ended.

use std::time::Duration;

use meshpay_runtime::model::PayRequest;
use serde_json::json;

use crate::api::http::send_request;
use crate::ledger::refills::start_funded_line;
use crate::payments::reservations::start_town_of;
use crate::support::browser::Browser;
use crate::support::network::{Network, get_text, start_single_node};
use crate::support::process::Process;

const PAYMENT_ID: &str = "000102030405060708090a0b0c0d0e0f";

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn till_takes_an_amount_with_a_thousands_separator() {
    let (node, _directory) = start_single_node(|_| {});
    let browser = Browser::open_wallet(&node).await;
    let script = "const { parseAmount } = await import('/format.js');
        try { return parseAmount(arguments[0]); } catch { return null; }";
    let parse = async |text: &str| browser.client.execute(script, vec![json!(text)]).await.unwrap();
    let valid =
        ["1,250.00", "1.000,50", "1\u{202f}234,5", "1'234.50", "1,23,456.00", "٢٫٥٠", ",5", "2."];
    for text in valid {
        assert_eq!(parse(text).await, node.run_json(&["invoice", text])["amount_cents"], "{text}");
    }
    for (text, expected_cents) in [("1 000", 100_000), ("1,250,000", 125_000_000), ("7", 700)] {
        assert_eq!(parse(text).await, expected_cents, "{text}");
    }
    for text in [
        "1.250",
        "2,500",
        "1,2.5",
        "1.234.56",
        "1 2.50",
        "1,234 567.00",
        "1 00",
        "1.50.000",
        ".",
        "",
    ] {
        assert_eq!(parse(text).await, json!(null), "{text}");
    }
    browser.request_payment("1,250.00").await;
    browser.wait_for_text("1250.00").await;
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn old_purchase_that_a_restart_makes_recent_does_not_come_first() {
    let network = Network::start_line(2);
    network.pay_invoice(0, 1, "0.88");
    let browser = Browser::open_wallet(&network.nodes[0]).await;
    // Until a restart, the node omits a purchase of five minutes ago from the recent entries.
    let script = "window.isPurchaseOld = true;
        const readJson = Response.prototype.json;
        Response.prototype.json = async function () {
            const body = await readJson.call(this);
            return window.isPurchaseOld && this.url.includes('max_age_s') ? { ...body, entries: [] } : body;
        };";
    browser.client.execute(script, vec![]).await.unwrap();
    browser.click_label("Pay").await;
    browser.enter_target(&network.nodes[1].create_invoice("0.88", "").1).await;
    browser.wait_for_row("Total", "0.88").await;
    assert!(!browser.read_view().await.contains("You paid this payee"));
    browser.client.execute("window.isPurchaseOld = false", vec![]).await.unwrap();
    browser.click_label("Pay now").await;
    browser.wait_for_text("You hold the payee").await;
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn reservation_that_fails_after_its_screen_was_left_stays_until_it_is_dismissed() {
    let mut network = start_town_of(3);
    let browser = Browser::open_wallet(&network.nodes[0]).await;
    browser.click_labels(["Pay", "Water"]).await;
    browser.wait_for_text("Reserve money at this payee").await;
    network.nodes[1].kill();
    browser.reserve_amount("2").await;
    browser.click_labels(["Continue without waiting", "Balance"]).await;
    browser.wait_for_text("Waits for the payee to accept it").await;
    // A funding lock that has left stays until the kiosk returns.
    tokio::time::sleep(Duration::from_millis(PayRequest::DEFAULT_TIMEOUT_MS)).await;
    network.nodes[1].start();
    browser.wait_for_text("Nothing was reserved").await;
    browser.click_label("Dismiss").await;
    browser.find_element("//main[not(contains(., 'Nothing was reserved'))]").await;
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn running_payment_is_in_the_history_and_leaves_its_result_on_another_tab() {
    let mut network = Network::start_line(2);
    let address = network.nodes[1].get_address();
    network.nodes[1].kill();
    let payer = &network.nodes[0];
    let browser = Browser::open_wallet(payer).await;
    let arguments = ["pay", &address, "1.00", "--id", PAYMENT_ID, "--timeout=600"];
    let _command = Process::spawn(payer.create_command(&arguments));
    for tab in ["History", "Balance"] {
        browser.click_label(tab).await;
        browser
            .wait_for_text(if tab == "History" { "Channel deposit" } else { "You can pay" })
            .await;
        browser.wait_for_text("Looking for a route").await;
    }
    payer.run(&["cancel", PAYMENT_ID]).expect_code(0);
    browser.wait_for_text("Payments that have ended").await;
    browser.wait_for_text("Nothing is paid").await;
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn kept_request_shows_whether_it_was_paid_and_a_refunded_sale_is_marked() {
    let network = Network::start_line(2);
    let [payer, payee] = &network.nodes[..] else { panic!("expected two nodes") };
    let till = Browser::open_wallet(payee).await;
    let mut invoices = Vec::new();
    for amount in ["3", "4"] {
        invoices.push(till.request_payment(amount).await);
        till.click_label("Back, and keep this request").await;
        till.wait_for_text("Requests that are not final").await;
    }
    let payment = payer.run_json(&["pay", &invoices[0]]);
    let response = send_request(payee, "GET", "/v1/invoices", "");
    payee.run(&["cancel", &get_text(&response.parse_json()["invoices"][0]["id"])]).expect_code(0);
    for (label, amount) in [("Paid", "3.00"), ("Not paid", "4.00")] {
        till.find_element(&format!(
            "//button[starts-with(., '{label},')][contains(., '{amount}')]"
        ))
        .await;
    }
    payee.run_json(&["refund", &get_text(&payment["receipt"])]);
    till.find_element("//section[.//*[starts-with(text(), 'Latest')]]//p[.='Refunded']").await;
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn refills_above_the_account_get_a_warning() {
    let (mut network, _) = start_funded_line(2, 0);
    network.nodes[0].run_json(&["channel", "sync"]);
    network.kill_ledger();
    let browser = Browser::open_wallet(&network.nodes[0]).await;
    browser.click_label("Channels").await;
    for (amount, total) in [("80", "80.00"), ("5", "85.00")] {
        assert!(!browser.read_view().await.contains("You have queued"));
        browser.click_label("Add money").await;
        browser.fill_field("amount", amount).await;
        browser.click_label("Refill").await;
        browser.wait_for_text(&format!("A refill of {total} is queued")).await;
    }
    browser.wait_for_text("You have queued 85.00, but your account held 80.00").await;
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn channel_names_the_fee_of_its_reservation_and_zero_is_not_offered_for_payment() {
    let network = start_town_of(3);
    network.nodes[0].run_json(&["reservation", "open", "Water", "15.00"]);
    let browser = Browser::open_wallet(&network.nodes[0]).await;
    browser.click_label("Channels").await;
    browser.wait_for_text("That includes any relay fees").await;
    browser.wait_for_row("Reserved", "15.02").await;
    browser.click_labels(["Pay", "Water"]).await;
    browser.fill_field("amount", "0").await;
    browser.wait_for_text("Enter at least 0.01").await;
    assert!(!browser.read_view().await.contains("Pay now"));
    browser.fill_field("amount", "0.50").await;
    browser.wait_for_row("Total", "0.50").await;
}
