//! The refill on the page's Channels tab.

use crate::ledger::refills::start_funded_line;
use crate::support::browser::Browser;

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn refill_is_queued_until_the_ledger_returns_and_its_form_outlasts_a_payment() {
    let (mut network, _) = start_funded_line(2, 0);
    network.kill_ledger();
    let browser = Browser::open_wallet(&network.nodes[0]).await;
    browser.click_label("Channels").await;
    browser.click_label("Add money").await;
    browser.fill_field("amount", "50").await;
    network.pay_invoice(0, 1, "1.00");
    browser.wait_for_row("Yours", "99.00").await;
    browser.capture_view("refill-form").await;
    browser.click_label("Refill").await;
    browser.wait_for_text("A refill of 50.00 is queued").await;
    network.sync_ledger_once(0);
    browser.wait_for_row("Yours", "149.00").await;
    assert!(!browser.read_view().await.contains("queued"));
}
