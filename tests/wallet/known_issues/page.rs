//! Known issues of the wallet page.

use crate::api::port_successor::{Successor, start_isolated_node};
use crate::support::browser::Browser;

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
#[should_panic(expected = "the successor's page can call the wallet")]
async fn page_that_a_successor_has_served_cannot_call_the_restarted_node() {
    let (mut node, _directory) = start_isolated_node();
    let browser = Browser::open_wallet(&node).await;
    let successor = Successor::replace_node(&mut node, "text/html", "<main><p>Other</p></main>");
    browser.client.refresh().await.unwrap();
    browser.wait_for_text("Other").await;
    successor.restart_node(&mut node);
    let script = "return import('/signature.js').then(async (module) => {
        module.adoptToken();
        return (await module.fetchFromNode('/v1/info', { method: 'GET' })).status;
    })";
    let status = browser.client.execute(script, vec![]).await.unwrap();
    assert_ne!(status, 200, "the successor's page can call the wallet");
}
