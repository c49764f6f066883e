//! An open request at the till, and a till's link.

use crate::payments::clocks::set_clock_offset;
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
    till.wait_for_text("This till link is no longer valid").await;
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn payment_of_another_customer_neither_looks_nor_sounds_like_the_sale() {
    let network = Network::start(3, &[[0, 2], [1, 2]]);
    let [customer, other_customer, payee] = &network.nodes[..] else {
        panic!("expected three nodes")
    };
    let till = Browser::open_wallet(payee).await;
    till.start_counting_tones().await;
    let invoice = till.request_payment("3").await;

    other_customer.run_json(&["pay", &payee.get_address(), "3.00"]);
    till.find_element("//*[contains(text(), 'paid 3.00 to your address')]").await;
    assert_eq!(till.get_tone_count().await, 0);
    till.find_element("//main[not(.//*[contains(@class, 'success')])]").await;
    till.wait_for_text("This request is not paid.").await;

    customer.run_json(&["pay", &invoice]);
    till.find_element("//*[contains(@class, 'verdict success')]").await;
    assert_eq!(till.get_tone_count().await, 2);
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn request_omits_an_earlier_payment_that_a_fast_clock_has_dated_later() {
    let network = Network::start_line(2);
    let [payer, payee] = &network.nodes[..] else { panic!("expected two nodes") };
    set_clock_offset(payee, 3600);
    payer.run_json(&["pay", &payee.get_address(), "3.00"]);
    set_clock_offset(payee, 0);
    let till = Browser::open_wallet(payee).await;
    till.request_payment("3").await;
    let view = till.read_view().await;
    assert!(!view.contains("to your address"), "{view}");
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn payment_to_the_address_stays_beside_its_sale_after_other_sales_a_crash_and_a_new_code() {
    let mut network = Network::start_line(2);
    let till = Browser::open_wallet(&network.nodes[1]).await;
    till.request_payment("6.66").await;
    let address = network.nodes[1].get_address();
    for amount in ["6.66"].into_iter().chain(["0.01"; 6]) {
        network.nodes[0].run_json(&["pay", &address, amount]);
    }
    network.nodes[1].kill();
    // The new code is of a later second than the payment.
    std::thread::sleep(std::time::Duration::from_secs(1));
    network.nodes[1].start();
    till.wait_for_node(&network.nodes[1]).await;
    let warning = "//*[contains(text(), 'paid 6.66 to your address')]";
    till.find_element(&format!("//main[.//*[contains(@class, 'verdict failure')]]{warning}")).await;
    till.click_label("Show a new code for this sale").await;
    till.find_element(&format!("//main[.//img[@class='qr-code']]{warning}")).await;
}
