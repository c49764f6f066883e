//! False or missing answers of the wallet page.

use crate::support::browser::Browser;
use crate::support::network::Network;

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
#[should_panic(expected = "the old entry has the new name")]
async fn old_entry_keeps_the_name_that_its_payee_had() {
    let network = Network::start_line(2);
    let (browser, payee) = (Browser::open_wallet(&network.nodes[0]).await, &network.nodes[1]);
    browser.click_label("Pay").await;
    for name in ["Rosa", "Carmen"] {
        payee.run_json(&["name", name]);
        browser.enter_target(&payee.get_address()).await;
        browser.wait_for_text(name).await;
        browser.click_label("Cancel").await;
        if name == "Rosa" {
            network.pay_invoice(0, 1, "1.00");
        }
    }
    browser.click_label("History").await;
    browser.wait_for_text("Channel deposit").await;
    assert!(browser.read_view().await.contains("Rosa"), "the old entry has the new name");
}
