//! Paying with the camera.

use serde_json::json;

use crate::support::browser::Browser;
use crate::support::camera::Camera;
use crate::support::network::{DEPOSIT_CENTS, Network, get_text, start_single_node};
use crate::support::process::wait_until;

impl Browser {
    /// Makes the page count the tones that it starts, in `window.toneCount`.
    pub async fn start_counting_tones(&self) {
        let script = "window.toneCount = 0; const start = OscillatorNode.prototype.start;
            OscillatorNode.prototype.start = function (time) { toneCount += 1; start.call(this, time) }";
        self.client.execute(script, vec![]).await.unwrap();
    }

    pub async fn get_tone_count(&self) -> u64 {
        self.client.execute("return toneCount", vec![]).await.unwrap().as_u64().unwrap()
    }
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn two_taps_pay_the_tills_code_and_the_till_sounds() {
    let network = Network::start_line(2);
    let [payer, payee] = &network.nodes[..] else { panic!("expected two nodes") };
    let (camera, vendor) = (Camera::create(), Browser::open_wallet(payee).await);
    vendor.start_counting_tones().await;
    camera.show_code(&vendor.request_payment("2.50").await);
    let resident = camera.open_wallet(payer, "en").await;
    let script = "const start = navigator.mediaDevices.getUserMedia.bind(navigator.mediaDevices);
        navigator.mediaDevices.getUserMedia = async (it) => (window.stream = await start(it))";
    resident.client.execute(script, vec![]).await.unwrap();
    assert_eq!(vendor.get_tone_count().await, 0);

    resident.click_label("Scan to pay").await;
    resident.click_label("Pay now").await;

    resident.wait_for_text("Paid").await;
    vendor.wait_for_text("Paid").await;
    assert_eq!(vendor.get_tone_count().await, 2);
    assert_eq!(resident.client.execute("return stream.active", vec![]).await.unwrap(), false);
    assert_eq!(network.get_idle_balances(), [DEPOSIT_CENTS - 250, DEPOSIT_CENTS + 250]);

    // A payment to the printed address sounds too.
    vendor.click_label("New request").await;
    vendor.wait_for_row("1 sale", "2.50").await;
    payer.run_json(&["pay", &payee.get_address(), "1.00"]);
    vendor.wait_for_row("2 sales", "3.50").await;
    assert_eq!(vendor.get_tone_count().await, 4);
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn scanned_code_is_paid_once_under_double_taps_reloads_and_two_tabs() {
    let network = Network::start_line(2);
    let [payer, payee] = &network.nodes[..] else { panic!("expected two nodes") };
    let camera = Camera::create();
    let invoice = payee.create_invoice("2.00", "").1;
    let browser = camera.open_wallet(payer, "en").await;
    let first_tab = browser.client.window().await.unwrap();
    let url = browser.client.current_url().await.unwrap().join("#scan").unwrap();
    // Only the page can tell that the second payment to an address repeats the first.
    for (code, amount, expected_notice) in [
        (invoice, None, "You paid this at"),
        (payee.get_address(), Some("3"), "You paid this payee 3.00"),
    ] {
        camera.show_code(&code);
        let second_tab = browser.client.new_window(true).await.unwrap().handle;
        for tab in [&second_tab, &first_tab] {
            browser.client.switch_to_window(tab.clone()).await.unwrap();
            browser.client.goto(url.as_str()).await.unwrap();
            browser.locate_label("Pay now").await;
            browser.client.refresh().await.unwrap();
            if let Some(amount) = amount {
                browser.fill_field("amount", amount).await;
                browser.wait_for_row("Total", "3.00").await;
            }
        }
        let (position, balance) = (browser.locate_label("Pay now").await, payer.get_balance());
        browser.tap_screen(&[position, position], 100).await;
        // An earlier reload cancels the request, which `interruptions.rs` tests.
        wait_until("the payer has locked the amount", || payer.get_balance() < balance);
        browser.client.refresh().await.unwrap();
        browser.wait_for_text("Paid").await;
        browser.client.switch_to_window(second_tab).await.unwrap();
        browser.click_label("Pay now").await;
        browser.wait_for_text(expected_notice).await;
    }
    assert_eq!(network.get_idle_balances(), [DEPOSIT_CENTS - 500, DEPOSIT_CENTS + 500]);
    assert_eq!(payer.run_json(&["status"])["active_payments"], json!([]));
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn blurred_and_foreign_codes_get_a_next_step_and_a_pasted_one_continues() {
    let network = Network::start_line(2);
    let (camera, invoice) = (Camera::create(), network.nodes[1].create_invoice("2.00", "Rice").1);
    let browser = camera.open_wallet(&network.nodes[0], "en").await;
    camera.show_blurred_code(&invoice, 9);
    browser.click_label("Scan to pay").await;
    browser.wait_for_text("No code can be read yet. Hold the phone still").await;
    browser.capture_view("scan-blurred").await;

    browser.click_label("Paste a code instead").await;
    camera.show_code("https://example.com/menu");
    browser.client.refresh().await.unwrap();
    browser.click_label("Scan to pay").await;
    browser.wait_for_text("This is not a meshpay code. Ask the seller").await;
    browser.capture_view("scan-foreign").await;

    browser.click_label("Paste a code instead").await;
    browser.paste_text("target", &invoice).await;
    browser.wait_for_text("Rice").await;
    browser.locate_label("Pay now").await;
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn denied_camera_gets_a_next_step() {
    let (node, _directory) = start_single_node(|_| {});
    let options = ["use-fake-device-for-media-stream", "deny-permission-prompts"];
    let browser = Browser::open_link(&get_text(&node.run_json(&["wallet"])["url"]), &options).await;
    browser.click_label("Scan to pay").await;
    browser.wait_for_text("This page may not use the camera. Allow the camera").await;
    browser.capture_view("scan-denied").await;
    browser.click_label("Paste a code instead").await;
    browser.wait_for_text("Or paste an invoice").await;
}
