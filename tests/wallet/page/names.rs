//! The name on an invoice or an address.

use serde_json::json;

use crate::api::http::send_request;
use crate::support::browser::Browser;
use crate::support::network::{Network, Node};
use crate::support::process::assert_contains;

#[test]
fn named_and_unnamed_codes_are_payable_and_the_name_survives_a_restart() {
    let mut network = Network::start_line(2);
    let unnamed_address = network.nodes[1].get_address();
    network.nodes[1].run(&["name", "a\u{202e}b"]).expect_error(1, "expected printable text");
    network.nodes[1].run_json(&["name", " Rosa "]);
    network.nodes[1].kill();
    let offline_address = network.nodes[1].get_address();
    network.nodes[1].start();
    network.wait_until_idle();
    let [payer, payee] = &network.nodes[..] else { panic!("expected two nodes") };
    for (text, expected_name) in [
        (unnamed_address, None),
        (offline_address, Some("Rosa")),
        (payee.get_address(), Some("Rosa")),
        (payee.create_invoice("1.00", "").1, Some("Rosa")),
    ] {
        let response =
            send_request(payer, "POST", "/v1/decode", &json!({ "text": text }).to_string());
        assert_eq!(response.parse_json()["claimed_name"], json!(expected_name));
        assert_eq!(payer.run_json(&["pay", &text, "1.00"])["status"], "saved");
    }
    assert_eq!(payee.run_json(&["name", "--remove"]), json!({ "name": null }));
}

#[test]
fn name_that_looks_like_a_saved_one_is_reported_and_cannot_be_saved() {
    let network = Network::start_line(3);
    let [payer, payee, imitator] = &network.nodes[..] else { panic!("expected three nodes") };
    let decode = |node: &Node| {
        let body = json!({ "text": node.get_address() }).to_string();
        send_request(payer, "POST", "/v1/decode", &body).parse_json()["imitated_name"].take()
    };
    payee.run_json(&["name", "Ali Water"]);
    payer.run_json(&["payee", "add", "Ali Water", &payee.get_address()]);
    for name in ["Ali  Water", "AIi Water", "Ali Water ✓", "\u{410}li Water"] {
        imitator.run_json(&["name", name]);
        let exit = payer.run(&["payee", "add", name, &imitator.get_address()]);
        exit.expect_error(1, "another payee is named \"Ali Water\"");
        assert_eq!([decode(payee), decode(imitator)], [json!(null), json!("Ali Water")]);
    }
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn name_is_unverified_until_the_payee_is_saved_and_an_imitation_gets_a_warning() {
    let network = Network::start_line(3);
    let [payer, payee, imitator] = &network.nodes[..] else { panic!("expected three nodes") };
    let (name, browser) = ("<b>Rosa</b>", Browser::open_wallet(payer).await);
    let vendor = Browser::open_wallet(payee).await;
    vendor.click_labels(["Receive", "Put your name on your codes"]).await;
    vendor.fill_field("own_name", name).await;
    vendor.click_label("Save").await;
    vendor.wait_for_text("Change your name").await;

    browser.click_label("Pay").await;
    browser.enter_target(&vendor.request_payment("2").await).await;
    browser.wait_for_text("unverified").await;
    assert_contains(&browser.read_view().await, name);
    browser.click_labels(["Save this payee", "Save"]).await;
    browser.wait_for_text("Remove this payee").await;
    browser.wait_for_row("To", name).await;
    assert_eq!(payer.run_json(&["payee", "list"])[0]["name"], name);

    // The last two end with a character that is displayed as a blank.
    for imitation in ["<b>rosá</b>", "<b>Rosa</b>\u{3164}", "<b>Rosa</b>\u{2800}"] {
        imitator.run_json(&["name", imitation]);
        browser.click_label("Cancel").await;
        browser.enter_target(&imitator.get_address()).await;
        browser.wait_for_text("This is not the").await;
        browser.wait_for_text("unverified").await;
    }
    browser.capture_view("pay-imitation").await;
}
