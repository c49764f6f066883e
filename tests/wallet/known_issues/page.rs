//! False or missing answers of the wallet page.

use crate::payments::reservations::start_town_of;
use crate::support::browser::Browser;

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
#[should_panic(expected = "the page names no fee beside the larger amount")]
async fn page_explains_why_a_channel_holds_more_than_its_reservation() {
    let network = start_town_of(3);
    network.nodes[0].run_json(&["reservation", "open", "Water", "15.00"]);
    let browser = Browser::open_wallet(&network.nodes[0]).await;
    browser.wait_for_row("Reserved at Water", "15.00").await;
    browser.click_label("Channels").await;
    let row = browser.find_element("//main//div[span='Reserved']/strong").await;
    let is_explained =
        row.text().await.unwrap() == "15.00" || browser.read_view().await.contains("fee");
    assert!(is_explained, "the page names no fee beside the larger amount");
}
