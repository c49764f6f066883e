//! What the page states is true, and a result stays visible.

use std::time::Duration;

use crate::cli::funds::get_figures;
use crate::payments::reservations::{start_town_of, trigger_automatic_reservation};
use crate::support::browser::Browser;
use crate::support::committed_payment::{PAYEE, PAYER, WHOLE_CENTS, commit_payment};
use crate::support::network::{Network, Node};
use crate::support::process::assert_contains;

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn balance_names_the_reservations_that_its_payable_amount_includes() {
    let network = start_town_of(3);
    trigger_automatic_reservation(&network);
    let resident = Browser::open_wallet(&network.nodes[0]).await;
    resident.wait_for_text("That includes").await;
    let [payable, sendable] =
        get_figures(&network.nodes[0], ["payable_cents", "max_sendable_cents"]);
    let amount = meshpay_protocol::Amount((payable - sendable) as u64);
    resident.wait_for_text(&format!("That includes {amount} of your reservations")).await;
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn balance_after_a_restart_without_the_ledger_shows_the_channels_and_no_total() {
    let mut network = Network::start_line(2);
    network.nodes[0].kill();
    network.nodes[0].start();
    let resident = Browser::open_wallet(&network.nodes[0]).await;
    resident.find_element("//section[p='In your channels and reservations']/p[.='100.00']").await;
    resident.wait_for_text("At the ledger on").await;
    assert!(!resident.read_view().await.contains("You own"));
    resident.capture_view("balance-unconfirmed").await;
    network.sync_ledger_once(0);
    resident.find_element("//section[p='You own']/p[.='100.00']").await;
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn plan_counts_no_failed_payment_as_a_purchase() {
    let network = start_town_of(3);
    network.nodes[0].run_json(&["reservation", "automatic", "off"]);
    for _ in 0..2 {
        let (_, invoice) = network.nodes[2].create_invoice("1.00", "");
        network.nodes[0].run(&["pay", &invoice, "--max-fee=0c"]).expect_code(3);
        network.nodes[0].run_json(&["pay", &invoice]);
    }
    let resident = Browser::open_wallet(&network.nodes[0]).await;
    resident.click_label("Prepare for an outage").await;
    let text = resident.find_element("//p[contains(., 'purchases ·')]").await.text().await.unwrap();
    assert!(text.starts_with("2 purchases"), "{text}");
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn till_warns_of_a_full_channel_after_two_payments_and_beside_another_warning() {
    let mut network = Network::start_line(2);
    network.nodes[1].kill();
    network.nodes[1].home.write_clock_offset(3 * 86_400).unwrap();
    network.nodes[1].start();
    network.sync_ledger_once(1);
    network.wait_until_idle();
    for _ in 0..2 {
        network.nodes[0].run_json(&["pay", &network.nodes[1].get_address(), "50.00"]);
    }
    let vendor = Browser::open_wallet(&network.nodes[1]).await;
    vendor.click_label("Receive").await;
    vendor.wait_for_text("Your channels are filling").await;
    vendor.fill_field("amount", "1").await;
    vendor.click_label("Request payment").await;
    vendor.wait_for_text("Waiting for the payment").await;
    let view = vendor.read_view().await;
    assert_contains(&view, "clock is about");
    assert_contains(&view, "Your channels can receive at most 0.00 now");
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn results_of_an_undecided_payment_and_sale_stay_until_they_are_dismissed() {
    let (mut network, link, _) = commit_payment(WHOLE_CENTS);
    network.nodes[PAYEE].kill();
    network.nodes[PAYEE].start();
    let resident = Browser::open_wallet(&network.nodes[PAYER]).await;
    resident.wait_for_text("On its way").await;
    let vendor = Browser::open_wallet(&network.nodes[PAYEE]).await;
    vendor.click_label("Receive").await;
    vendor.wait_for_text("Checking, ").await;

    link.set_delay(Duration::ZERO);
    resident.find_element("//div[h2='Payments that have ended']//p[.='Paid']").await;
    resident.click_label("Pay").await;
    resident.find_element("//main[.//textarea]//div[h2='Payments that have ended']").await;
    vendor
        .find_element("//div[h2='Requests that have ended']//span[starts-with(., 'Paid, ')]")
        .await;
    for browser in [resident, vendor] {
        browser.click_label("Dismiss").await;
        browser.client.refresh().await.unwrap();
        browser.find_element("//main[.//form][not(.//button='Dismiss')]").await;
    }
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn confirmation_shows_an_outage_and_is_clean_after_it() {
    let mut network = Network::start_line(3);
    let resident = Browser::open_wallet(&network.nodes[0]).await;
    resident.click_label("Pay").await;
    resident.enter_target(&network.nodes[2].create_invoice("2.00", "").1).await;
    resident.wait_for_row("Total", "2.02").await;
    network.nodes[0].kill();
    resident.find_element("//*[@id='outage'][starts-with(., 'The node does not answer')]").await;
    resident.click_label("Pay now").await;
    resident.wait_for_text("Nothing was sent").await;
    network.nodes[0].start();
    resident.wait_for_node(&network.nodes[0]).await;
    resident.wait_for_row("Total", "2.02").await;
    resident.find_element("//body[not(contains(., 'does not answer'))]").await;
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn undecided_sale_names_the_kiosk_that_it_waits_for() {
    let mut network = Network::start_line(3);
    let kiosk = network.nodes[1].run_json(&["address"])["short_address"].take();
    let vendor = Browser::open_wallet(&network.nodes[2]).await;
    vendor.request_payment("3").await;
    network.nodes[1..].iter_mut().for_each(Node::kill);
    network.nodes[2].start();
    vendor.wait_for_node(&network.nodes[2]).await;
    vendor.wait_for_text("Checking").await;
    let view = vendor.read_view().await;
    let number = u64::from_str_radix(kiosk.as_str().unwrap(), 16).unwrap() % 1_000_000;
    let name = format!("No. {:03}-{:03}", number / 1000, number % 1000);
    assert_contains(&view, &format!("This device waits for kiosk {name}"));
    assert!(view.contains("cannot be paid now") && !view.contains("Finish the sale"), "{view}");
    network.nodes[1].start();
    vendor.wait_for_text("Expired").await;
}
