//! The wallet page in two tabs, across reloads, and with a person's pauses between taps.

use std::time::Duration;

use fantoccini::wd::WindowHandle;
use rustix::process::Signal;
use serde_json::json;

use crate::api::http::send_request;
use crate::api::storage::limit_file_size;
use crate::cli::funds::get_figures;
use crate::payments::reservations::start_town_of;
use crate::support::browser::Browser;
use crate::support::network::{DEPOSIT_CENTS, FEE_CENTS, Network, get_text};
use crate::support::process::{assert_contains, wait_until};

/// Spans several polls of the page.
const READING_TIME: Duration = Duration::from_secs(3);

impl Browser {
    async fn open_pay_tab(&self) -> WindowHandle {
        let url = self.client.current_url().await.unwrap().join("#pay").unwrap();
        let tab = self.client.new_window(true).await.unwrap().handle;
        self.select_tab(&tab).await;
        self.client.goto(url.as_str()).await.unwrap();
        tab
    }

    /// Shows the confirmation of `target` in a new tab, with a timeout that outlasts the test.
    async fn confirm_in_new_tab(&self, target: &str) -> WindowHandle {
        let tab = self.open_pay_tab().await;
        self.enter_target(target).await;
        self.click_label("Fee and timeout").await;
        self.fill_field("timeout", "600").await;
        tab
    }

    async fn select_tab(&self, tab: &WindowHandle) {
        self.client.switch_to_window(tab.clone()).await.unwrap();
    }
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn second_tab_warns_of_a_payment_that_began_after_its_confirmation() {
    let network = Network::start_line(3);
    // A long pause of the relay would open a reservation, with which no node is idle.
    network.nodes[0].run_json(&["reservation", "automatic", "off"]);
    let (browser, mut tabs) = (Browser::open_wallet(&network.nodes[0]).await, Vec::new());
    for _ in 0..2 {
        tabs.push(browser.confirm_in_new_tab(&network.nodes[2].get_address()).await);
        browser.fill_field("amount", "3").await;
        browser.wait_for_row("Total", "3.02").await;
    }
    network.nodes[1].get_process().send_signal(Signal::STOP);
    for (tab, expected) in tabs.iter().zip(["Looking for a route", "Your payment of 3.00 to this"])
    {
        browser.select_tab(tab).await;
        browser.click_label("Pay now").await;
        browser.wait_for_text(expected).await;
    }
    network.nodes[1].get_process().send_signal(Signal::CONT);
    browser.select_tab(&tabs[0]).await;
    browser.wait_for_text("Paid").await;
    assert_eq!(network.get_idle_balances()[2], DEPOSIT_CENTS + 300);

    browser.select_tab(&tabs[1]).await;
    browser.click_label("Pay now").await;
    browser.wait_for_text("Paid").await;
    assert_eq!(network.get_idle_balances()[2], DEPOSIT_CENTS + 600);
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn every_tab_shows_the_outcome_of_an_invoice() {
    let network = Network::start_line(3);
    // The relay's pause may make the purchase slow, and a channel with a reservation is never idle.
    network.nodes[0].run_json(&["reservation", "automatic", "off"]);
    let browser = Browser::open_wallet(&network.nodes[0]).await;
    let invoice = network.nodes[2].create_invoice("2.00", "").1;
    let earlier_tab = browser.confirm_in_new_tab(&invoice).await;
    browser.wait_for_row("Total", "2.02").await;
    browser.confirm_in_new_tab(&invoice).await;
    browser.wait_for_row("Total", "2.02").await;
    network.nodes[1].get_process().send_signal(Signal::STOP);
    browser.click_label("Pay now").await;
    browser.wait_for_text("Looking for a route").await;
    browser.open_pay_tab().await;
    browser.enter_target(&invoice).await;
    browser.wait_for_text("You began to pay this").await;
    network.nodes[1].get_process().send_signal(Signal::CONT);
    browser.wait_for_text("You paid this at").await;

    browser.select_tab(&earlier_tab).await;
    browser.click_label("Pay now").await;
    browser.wait_for_text("You paid this at").await;
    let view = browser.read_view().await;
    assert!(view.contains("Receipt") && !view.contains("Pay now"), "{view}");
    assert_eq!(network.get_idle_balances()[2], DEPOSIT_CENTS + 200);
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn payment_costs_at_most_the_confirmed_total() {
    let network = Network::start_line(3);
    let [payer, kiosk, payee] = &network.nodes[..] else { panic!("expected three nodes") };
    let (browser, invoice) =
        (Browser::open_wallet(payer).await, payee.create_invoice("2.00", "").1);
    browser.click_label("Pay").await;
    browser.enter_target(&invoice).await;
    browser.wait_for_row("Total", "2.02").await;
    kiosk.edit_config(|config| config.fees.base_cents = 30);
    kiosk.get_process().send_signal(Signal::HUP);
    // The node limits a fee by its latest quote, which is now another client's.
    let body = json!({ "target": invoice }).to_string();
    wait_until("the fee has risen", || {
        send_request(payer, "POST", "/v1/quotes", &body).parse_json()["fee_cents"] == 30
    });
    browser.click_label("Pay now").await;
    browser.find_element("//p[.='Paid' or .='Not paid']").await;
    assert_eq!(network.get_idle_balances()[0], DEPOSIT_CENTS);
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn reservation_is_shown_after_a_reload_and_not_repeated_by_another_tab() {
    let network = start_town_of(3);
    let (browser, vendor) = (Browser::open_wallet(&network.nodes[0]).await, &network.nodes[2]);
    let earlier_tab = browser.confirm_in_new_tab(&vendor.get_address()).await;
    browser.confirm_in_new_tab(&vendor.get_address()).await;
    browser.click_label("Reserve money at this payee").await;
    browser.fill_field("reserved_amount", "2").await;
    vendor.get_process().send_signal(Signal::STOP);
    browser.click_label("Reserve").await;
    browser.wait_for_text("Continue without waiting").await;
    browser.client.refresh().await.unwrap();
    browser.wait_for_text("Reserving…").await;
    vendor.get_process().send_signal(Signal::CONT);
    browser.wait_for_text("2.00 is reserved").await;

    browser.select_tab(&earlier_tab).await;
    browser.reserve_amount("2").await;
    browser.wait_for_text("Nothing was sent, because another reservation of 2.00").await;
    assert_eq!(get_figures(&network.nodes[0], ["reserved_cents"]), [200 + FEE_CENTS]);
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn till_lists_an_undecided_sale_whose_new_code_was_cancelled() {
    let mut network = Network::start_line(3);
    let vendor = Browser::open_wallet(&network.nodes[2]).await;
    vendor.request_payment("3").await;
    network.nodes[1].kill();
    network.nodes[2].kill();
    network.nodes[2].start();
    vendor.wait_for_node(&network.nodes[2]).await;
    vendor.click_label("Show a new code for this sale").await;
    vendor.wait_for_text("Waiting for the payment").await;
    // A script taps, since a warning with the peer's silence draws the button again.
    vendor.locate_label("Cancel this request").await;
    let script = "[...document.querySelectorAll('main button')].at(-1).onclick()";
    vendor.client.execute(script, vec![]).await.unwrap();
    vendor.wait_for_text("Checking, ").await;
    // More invoices than one default page holds.
    for _ in 0..50 {
        send_request(&network.nodes[2], "POST", "/v1/invoices", r#"{"amount_cents":1}"#);
    }
    vendor.client.refresh().await.unwrap();
    let sale = vendor.find_element("//button[not(@disabled)][starts-with(., 'Checking')]").await;
    tokio::time::sleep(READING_TIME).await;
    vendor.click_element(sale).await;
    vendor.wait_for_text("Checking…").await;
    network.nodes[1].start();
    vendor.wait_for_text("Cancelled").await;
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn sale_at_the_till_stays_open_until_it_is_refunded() {
    let network = Network::start_line(3);
    network.pay_invoice(0, 2, "4.00");
    let vendor = Browser::open_wallet(&network.nodes[2]).await;
    vendor.click_labels(["Receive", "Receipt and refund"]).await;
    tokio::time::sleep(READING_TIME).await;
    network.pay_invoice(0, 2, "1.00");
    vendor.wait_for_row("2 sales", "5.00").await;
    vendor.click_element(vendor.find_element("//details[@open]/button[.='Refund']").await).await;
    vendor.wait_for_row("Total", "4.02").await;
    vendor.click_label("Pay now").await;
    vendor.wait_for_text("Paid").await;
    assert_eq!(network.get_idle_balances()[2], DEPOSIT_CENTS + 100 - FEE_CENTS);
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn plan_takes_a_named_vendor_after_a_close_or_says_why_it_omits_one() {
    let network = start_town_of(3);
    let resident = &network.nodes[0];
    network.pay_invoice(0, 2, "2.50");
    let id = get_text(&resident.run_json(&["reservation", "open", "Water", "5.00"])["id"]);
    resident.run_json(&["reservation", "close", &id]);
    wait_until("the money is back", || get_figures(resident, ["reserved_cents"]) == [0]);
    let browser = Browser::open_wallet(resident).await;
    browser.click_labels(["Prepare for an outage", "Add a vendor"]).await;
    for (payee, expected) in [
        ("Water", "//section[@class='card plan'][contains(., 'Water')]"),
        (&network.nodes[1].get_address(), "//section[contains(., 'is not in the plan')]"),
    ] {
        browser.fill_field("payee", payee).await;
        browser.fill_field("amount", "2.50").await;
        browser.click_label("Add to the plan").await;
        browser.find_element(expected).await;
    }
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn saved_name_is_paid_and_the_plan_says_why_that_is_no_purchase() {
    let network = start_town_of(3);
    let browser = Browser::open_wallet(&network.nodes[0]).await;
    browser.click_label("Pay").await;
    browser.enter_target("water").await;
    browser.fill_field("amount", "500").await;
    browser.find_element("//section[contains(., 'The payment is for 500.00, and you have')]").await;
    browser.fill_field("amount", "1.234").await;
    browser.click_label("Pay now").await;
    browser.wait_for_text("\"1.234\" is not an amount").await;
    browser.fill_field("amount", "1").await;
    assert!(!browser.read_view().await.contains("is not an amount"));
    browser.click_label("Pay now").await;
    browser.wait_for_text("Paid").await;
    browser.click_labels(["Balance", "Prepare for an outage"]).await;
    browser.wait_for_text("No vendor is known yet").await;
    assert_contains(&browser.read_view().await, "a payment to an address does not");
    network.wait_until_idle();
    tokio::time::sleep(READING_TIME).await;
    browser.click_label("Ask for vendors").await;
    browser.wait_for_text("Nothing is reserved yet").await;
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn reservation_that_has_not_opened_is_not_shown_as_reserved() {
    let network = start_town_of(3);
    let resident = &network.nodes[0];
    resident.run_json(&["reservation", "open", "Water", "5.00"]);
    let browser = Browser::open_wallet(resident).await;
    let target = network.nodes[2].get_address();
    // The vendor stays linked, but cannot accept the funding lock.
    limit_file_size(&network.nodes[2], Some(0));
    let body = json!({ "target": target, "amount_cents": 300, "timeout_ms": 600_000 });
    assert_eq!(send_request(resident, "POST", "/v1/reservations", &body.to_string()).status, 200);
    browser.wait_for_row("Being reserved", "3.02").await;
    browser.wait_for_row("Reserved", "5.02").await;
    browser.click_label("Channels").await;
    browser.wait_for_text("With kiosk").await;
    browser.wait_for_row("Being reserved", "3.02").await;
    browser.wait_for_row("Reserved", "5.02").await;
    assert!(!browser.read_view().await.contains("Also held"));
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn confirmation_finds_a_later_payment_behind_many_sales() {
    let network = Network::start_line(2);
    let (browser, address) =
        (Browser::open_wallet(&network.nodes[0]).await, network.nodes[1].get_address());
    browser.confirm_in_new_tab(&address).await;
    browser.fill_field("amount", "3").await;
    browser.wait_for_row("Total", "3.00").await;
    network.nodes[0].run_json(&["pay", &address, "3.00"]);
    for _ in 0..60 {
        network.pay_invoice(1, 0, "0.01");
    }
    browser.click_label("Pay now").await;
    browser.wait_for_text("Nothing was sent").await;
    assert_eq!(network.get_idle_balances()[1], DEPOSIT_CENTS + 300 - 60);
}
