//! An open request at the till, and a till's link.

use crate::support::browser::Browser;
use crate::support::network::{DEPOSIT_CENTS, Network, get_text};

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn till_link_sells_until_it_is_revoked_and_leaving_a_request_keeps_it() {
    let network = Network::start_line(2);
    let [payer, payee] = &network.nodes[..] else { panic!("expected two nodes") };
    payee.run_json(&["token", "create", "front", "--scope", "till"]);
    let url = get_text(&payee.run_json(&["wallet", "--till", "front"])["url"]);
    let till = Browser::open_link(&url, &[]).await;
    till.fill_field("amount", "3").await;
    till.click_label("Request payment").await;
    let invoice = till.scan_code("till-scoped").await;

    // Another sale of the same amount is not a payment to the address.
    payer.run_json(&["pay", &payee.create_invoice("3.00", "").1]);
    payer.run_json(&["pay", &payee.get_address(), "3.00"]);
    till.find_element("//main[count(.//*[contains(text(), 'paid 3.00 to your address')]) = 1]")
        .await;
    till.capture_view("till-address-sale").await;

    till.click_label("Back, and keep this request").await;
    till.wait_for_text("Requests that are not final").await;
    payer.run_json(&["pay", &invoice]);
    till.wait_for_row("3 sales", "9.00").await;
    till.find_element("//main[not(.//button='Refund')]").await;
    assert_eq!(network.get_idle_balances()[1], DEPOSIT_CENTS + 900);

    payee.run_json(&["token", "revoke", "front"]);
    till.wait_for_text("Open the link").await;
}
