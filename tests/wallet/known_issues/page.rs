//! False or missing answers of the wallet page.

use crate::support::browser::Browser;
use crate::support::network::start_single_node;

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
#[should_panic(expected = "the till refuses an amount that the command takes")]
async fn till_takes_an_amount_with_a_thousands_separator() {
    let (node, _directory) = start_single_node(|_| {});
    assert_eq!(node.run_json(&["invoice", "1,250.00"])["amount_cents"], 125_000);
    let browser = Browser::open_wallet(&node).await;
    browser.click_label("Receive").await;
    browser.fill_field("amount", "1,250.00").await;
    browser.click_label("Request payment").await;
    let texts @ [refusal, _] = ["is not an amount", "Waiting for the payment"];
    wait_for_any_text(&browser, texts.map(str::to_owned)).await;
    let is_refused = browser.read_view().await.contains(refusal);
    assert!(!is_refused, "the till refuses an amount that the command takes");
}

async fn wait_for_any_text(browser: &Browser, [first, second]: [String; 2]) {
    browser
        .find_element(&format!("//main[contains(., '{first}') or contains(., '{second}')]"))
        .await;
}
