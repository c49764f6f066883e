//! The wallet page under double taps, slow links and a node that stops.

use std::time::Duration;

use rustix::process::Signal;

use crate::support::browser::Browser;
use crate::support::link::Link;
use crate::support::network::{DEPOSIT_CENTS, Network};
use crate::support::process::assert_contains;

const SLOW_LINK_DELAY: Duration = Duration::from_millis(400);

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn repeated_taps_neither_pay_nor_hide_a_payment() {
    let mut network = Network::start_line(2);
    let link = Link::insert(&mut network, [0, 1]);
    link.set_delay(SLOW_LINK_DELAY);
    let [payer, payee] = &network.nodes[..] else { panic!("expected two nodes") };
    let browser = Browser::open_wallet(payer).await;
    browser.click_label("Pay").await;
    for (index, gap_ms) in [120, 250].into_iter().enumerate() {
        let invoice = payee.create_invoice("2.00", "").1;
        // A first pass finds where "Pay now" appears, so that the later taps are sure to hit it.
        browser.enter_target(&invoice).await;
        let pay_position = browser.locate_label("Pay now").await;
        browser.click_label("Cancel").await;
        browser.fill_field("target", &invoice).await;
        let continue_position = browser.locate_label("Continue").await;
        browser
            .tap_screen(&[continue_position, pay_position, pay_position, pay_position], gap_ms)
            .await;
        browser.locate_label("Pay now").await;
        assert_eq!(payer.run_json(&["history"])["entries"].as_array().unwrap().len(), 1 + index);
        assert_eq!(payer.run_json(&["status"])["active_payments"], serde_json::json!([]));

        // The taps go on down the screen, over every position at which a button could appear.
        let (x, y) = pay_position;
        let positions: Vec<_> = (y..660).step_by(40).map(|y| (x, y)).collect();
        browser.tap_screen(&[&[pay_position], &positions[..]].concat(), gap_ms).await;
        browser.wait_for_text("Paid").await;
        browser.click_label("New payment").await;
    }
    assert_eq!(network.get_idle_balances(), [DEPOSIT_CENTS - 400, DEPOSIT_CENTS + 400]);

    browser.enter_target(&payee.get_address()).await;
    browser.wait_for_text("You paid this payee 2.00 at").await;
    browser.capture_view("pay-again-warning").await;
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn request_to_a_paused_node_cannot_be_cancelled_and_its_result_is_shown() {
    let network = Network::start_line(2);
    let [payer, payee] = &network.nodes[..] else { panic!("expected two nodes") };
    let browser = Browser::open_wallet(payer).await;
    browser.click_label("Pay").await;
    browser.enter_target(&payee.create_invoice("3.00", "Bread").1).await;
    let cancel_position = browser.locate_label("Cancel").await;
    payer.get_process().send_signal(Signal::STOP);
    browser.click_label("Pay now").await;
    browser.wait_for_text("The node does not answer").await;
    browser.tap_screen(&[cancel_position], 0).await;
    assert_contains(&browser.read_view().await, "Do not pay again");
    browser.find_element("//main[not(.//button)]").await;
    browser.capture_view("pay-paused").await;

    browser.click_label("Balance").await;
    payer.get_process().send_signal(Signal::CONT);
    browser.wait_for_text("97.00").await;
    browser.wait_for_text("Paid").await;
    browser.click_label("Pay").await;
    browser.wait_for_text("Your last payment: 3.00 to").await;
    browser.find_element("//textarea[@name='target']").await;
    browser.capture_view("pay-last-result").await;
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn finished_sale_and_payment_give_way_to_empty_forms() {
    let network = Network::start_line(2);
    let [payer, payee] = &network.nodes[..] else { panic!("expected two nodes") };
    let (resident, vendor) = (Browser::open_wallet(payer).await, Browser::open_wallet(payee).await);
    let invoice = vendor.request_payment("٢٫٥").await;
    resident.click_label("Pay").await;
    resident.enter_target(&invoice).await;
    resident.click_label("Pay now").await;
    for (browser, label, name) in
        [(&resident, "Pay", "target"), (&vendor, "Request money", "amount")]
    {
        browser.wait_for_text("Paid").await;
        browser.click_label("Balance").await;
        browser.click_label(label).await;
        browser.find_element(&format!("//*[@name='{name}']")).await;
        assert!(!browser.read_view().await.contains("Paid"));
    }
    assert_eq!(payee.get_balance(), DEPOSIT_CENTS + 250);
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn page_follows_its_node_through_a_pause_and_a_restart() {
    let mut network = Network::start_line(2);
    let vendor = &mut network.nodes[1];
    vendor.kill();
    vendor.edit_config(|config| config.api_listen.set_port(0));
    vendor.start();
    let (browser, address) = (Browser::open_wallet(vendor).await, vendor.get_address());
    vendor.get_process().send_signal(Signal::STOP);
    browser.wait_for_text("The node does not answer").await;
    vendor.get_process().send_signal(Signal::CONT);
    browser.find_element("//*[@id='outage'][not(text())]").await;

    vendor.kill();
    browser.click_label("History").await;
    browser.wait_for_text("The node does not answer").await;
    vendor.start();
    browser.wait_for_node(vendor).await;
    browser.wait_for_text("Channel deposit").await;
    network.wait_until_idle();
    network.nodes[0].run_json(&["pay", &address, "1.25"]);
    browser.wait_for_text("+1.25").await;

    let url = browser.client.current_url().await.unwrap();
    let tab = browser.client.new_window(true).await.unwrap();
    browser.client.switch_to_window(tab.handle).await.unwrap();
    browser.client.goto(url.as_str()).await.unwrap();
    browser.wait_for_text("+1.25").await;
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn steady_taps_on_a_new_pay_button_pay_once() {
    let network = Network::start_line(2);
    let browser = Browser::open_wallet(&network.nodes[0]).await;
    let invoice = network.nodes[1].create_invoice("2.00", "").1;
    browser.click_label("Pay").await;
    browser.enter_target(&invoice).await;
    let pay_position = browser.locate_label("Pay now").await;
    browser.click_label("Cancel").await;
    browser.fill_field("target", &invoice).await;
    let positions = [&[browser.locate_label("Continue").await][..], &[pay_position; 10]].concat();
    browser.tap_screen(&positions, 250).await;
    assert_eq!(network.get_idle_balances(), [DEPOSIT_CENTS - 200, DEPOSIT_CENTS + 200]);
}
