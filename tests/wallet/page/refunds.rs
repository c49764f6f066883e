//! The page's refunds while the vendor's history is not complete.

use crate::cli::repeats::erase_history;
use crate::support::browser::Browser;
use crate::support::network::{Network, get_text};

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn confirmed_refund_starts_without_another_answer_of_the_payer() {
    let mut network = Network::start_line(3);
    let sale = network.pay_invoice(2, 0, "2.00");
    erase_history(&mut network);
    let browser = Browser::open_wallet(&network.nodes[0]).await;
    browser.click_label("Pay").await;
    browser.enter_target(&get_text(&sale["receipt"])).await;
    browser.wait_for_row("Total", "2.02").await;
    network.nodes[2].kill();
    browser.click_label("Pay now").await;
    // Either button shows that the node has the request, so the spending lock is released.
    browser.find_element("//button[.='New payment' or .='Stop this payment']").await;
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn unverified_vendor_waits_for_the_payer_and_refunds_without_the_ledger() {
    let mut network = Network::start_line(3);
    let sale = network.pay_invoice(0, 1, "2.00");
    network.wait_until_idle();
    network.kill_ledger();
    network.nodes.iter_mut().for_each(|node| node.kill());
    network.nodes[1].start();
    let browser = Browser::open_wallet(&network.nodes[1]).await;
    for label in ["History", "Receipt and refund", "Refund"] {
        browser.click_label(label).await;
    }
    browser.wait_for_text("Preparing the payment").await;
    browser.click_label("Cancel").await;
    network.nodes[0].start();
    browser.enter_target(&get_text(&sale["receipt"])).await;
    browser.wait_for_row("Total", "2.00").await;
    browser.click_label("Pay now").await;
    browser.wait_for_text("Paid").await;
}
