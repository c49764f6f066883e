//! What the page shows of an interrupted payment or sale.

use serde_json::{Value, json};

use crate::api::http::send_request;
use crate::support::browser::Browser;
use crate::support::network::{DEPOSIT_CENTS, Network, PAYMENT_ID, get_text};

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn reload_before_the_request_is_sent_is_not_reported_as_a_restart() {
    let network = Network::start_line(2);
    let browser = Browser::open_wallet(&network.nodes[0]).await;
    browser.click_label("Pay").await;
    browser.wait_for_text("Or paste an invoice").await;
    // The page stores this just before it sends the request.
    let repeat = json!({
        "id": PAYMENT_ID, "target": network.nodes[1].get_address(), "amount_cents": 300, "is_repeat": true
    });
    let script = "sessionStorage.setItem('payment', JSON.stringify(arguments[0]))";
    browser.client.execute(script, vec![repeat]).await.unwrap();
    browser.client.refresh().await.unwrap();
    browser.wait_for_text("Try again").await;
    browser.click_label("Technical details").await;
    let view = browser.read_view().await;
    assert!(view.contains("did not reach") && !view.contains("This device restarted"), "{view}");
    assert_eq!(network.get_idle_balances()[1], DEPOSIT_CENTS);
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn till_lists_an_undecided_sale_behind_a_full_page_of_invoices() {
    let mut network = Network::start_line(3);
    network.nodes[1].create_invoice("3.00", "");
    let (replaced_id, _) = network.nodes[1].create_invoice("4.00", "");
    network.nodes[1..].iter_mut().for_each(|node| node.kill());
    network.nodes[1].start();
    let vendor = &network.nodes[1];
    let replacement = vendor.run_json(&["invoice", "4.00", "--replaces", &replaced_id]);
    network.nodes[0].run_json(&["pay", &get_text(&replacement["text"])]);
    let create_invoices = || {
        for _ in 0..50 {
            let body = send_request(vendor, "POST", "/v1/invoices", r#"{"amount_cents":1}"#).body;
            assert_eq!(serde_json::from_str::<Value>(&body).unwrap()["status"], "open");
        }
    };
    std::thread::scope(|scope| (0..20).for_each(|_| _ = scope.spawn(create_invoices)));
    let browser = Browser::open_wallet(vendor).await;
    browser.click_label("Receive").await;
    browser.wait_for_text("Requests that are not final").await;
    let view = browser.read_view().await;
    assert_eq!(view.matches("Checking, ").count(), 1, "only the unpaid sale is listed");
    browser.find_element("//button[starts-with(., 'Checking')][contains(., '3.00')]").await;
}
