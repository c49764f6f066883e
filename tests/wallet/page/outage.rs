//! The wallet page of a resident and a vendor whose kiosk goes off, with automatic reservations on.

use rustix::process::Signal;

use crate::cli::funds::{get_figures, stop_kiosk};
use crate::payments::reservations::{start_town_of, trigger_automatic_reservation};
use crate::support::browser::Browser;
use crate::support::network::Node;
use crate::support::process::assert_contains;

impl Browser {
    async fn wait_for_owned(&self, amount: &str) {
        self.find_element(&format!("//section[@class='card balance']/p[2][.='{amount}']")).await;
    }

    pub async fn click_labels<const N: usize>(&self, labels: [&str; N]) {
        for label in labels {
            self.click_label(label).await;
        }
    }

    pub async fn reserve_amount(&self, amount: &str) {
        self.click_label("Reserve money at this payee").await;
        self.fill_field("reserved_amount", amount).await;
        self.click_label("Reserve").await;
    }
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn page_says_what_can_be_paid_while_the_kiosk_is_off() {
    let mut network = start_town_of(3);
    network.nodes[0].run_json(&["reservation", "open", "Water", "15.00"]);
    stop_kiosk(&mut network);
    let resident = Browser::open_wallet(&network.nodes[0]).await;
    resident.wait_for_owned("100.00").await;
    resident.wait_for_row("You can pay anyone now", "0.00").await;
    resident.wait_for_row("Reserved at Water", "15.00").await;
    assert_contains(&resident.read_view().await, "kiosk: out of reach, last heard");
    resident.capture_view("outage-balance").await;

    let vendor = Browser::open_wallet(&network.nodes[2]).await;
    vendor.wait_for_row("Anyone can pay you now", "0.00").await;
    let invoice = vendor.request_payment("18").await;
    vendor.wait_for_text("Your channel peer, kiosk").await;
    vendor.capture_view("outage-till").await;
    resident.click_label("Pay").await;
    resident.enter_target(&invoice).await;
    resident.wait_for_text("The reservation is 3.00 short.").await;
    resident.find_element("//section[contains(., '15.00 can be paid now. Of your 100.00')]").await;
    resident.find_element("//main[not(.//button='Pay now')]").await;
    resident.capture_view("outage-refusal").await;

    vendor.click_label("Cancel this request").await;
    let invoice = vendor.request_payment("15").await;
    vendor.click_label("Balance").await;
    resident.click_label("Cancel").await;
    resident.enter_target(&invoice).await;
    resident.wait_for_row("Relay fee", "0.02").await;
    resident.click_label("Pay now").await;
    vendor.wait_for_owned("115.00").await;
    vendor.click_label("Receive").await;
    vendor.wait_for_text("The money is yours").await;

    resident.click_label("New payment").await;
    let expiring = network.nodes[2].run_json(&["invoice", "1.00", "--lifetime=1"]);
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    resident.enter_target(expiring["text"].as_str().unwrap()).await;
    resident.wait_for_text("This invoice expired").await;
    assert!(!resident.read_view().await.contains("Pay now"));
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn automatic_reservation_is_labelled_and_has_a_switch() {
    let network = start_town_of(3);
    trigger_automatic_reservation(&network);
    let resident = Browser::open_wallet(&network.nodes[0]).await;
    resident.wait_for_owned("93.98").await;
    resident.wait_for_text("Automatic: ").await;
    resident.click_label("Turn off").await;
    resident.wait_for_row("Automatic reservations", "Off").await;
    resident.capture_view("automatic").await;
    assert_eq!(network.nodes[0].run_json(&["reservation", "automatic"])["is_enabled"], false);
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn reserve_form_names_what_fits_has_no_cancel_and_keeps_the_invoice() {
    let mut network = start_town_of(3);
    let resident = Browser::open_wallet(&network.nodes[0]).await;
    resident.click_label("Pay").await;
    resident.enter_target(&network.nodes[2].create_invoice("2.00", "Bread").1).await;
    resident.wait_for_row("Total", "2.02").await;
    resident.reserve_amount("60").await;
    resident.find_element("//section[contains(., 'Up to 24.98 fits.')]").await;
    resident.wait_for_row("Total", "2.02").await;
    resident.capture_view("reserve-too-large").await;

    network.nodes[0].get_process().send_signal(Signal::STOP);
    resident.reserve_amount("24.98").await;
    resident.wait_for_text("The node does not answer").await;
    resident.find_element("//main[not(.//button)]").await;
    network.nodes[0].get_process().send_signal(Signal::CONT);
    resident.wait_for_text("24.98 is reserved").await;
    resident.wait_for_text("Bread").await;
    stop_kiosk(&mut network);
    resident.click_label("Pay now").await;
    resident.wait_for_text("Paid").await;
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn resident_prepares_on_the_page_and_pays_with_the_kiosk_off() {
    let mut network = start_town_of(3);
    let resident = Browser::open_wallet(&network.nodes[0]).await;
    resident.click_labels(["Prepare for an outage", "Add a vendor"]).await;
    resident.fill_field("payee", "water").await;
    resident.fill_field("amount", "2.50").await;
    resident.click_label("Add to the plan").await;
    let button =
        resident.find_element("//button[not(@disabled)][starts-with(., 'Reserve ')]").await;
    let label = button.text().await.unwrap();
    resident.capture_view("prepare-plan").await;
    assert_eq!(get_figures(&network.nodes[0], ["reserved_cents"]), [0]);
    resident.click_element(button).await;
    resident.wait_for_text("It can be paid with no other device").await;
    resident.click_label("Balance").await;
    resident.wait_for_row("Reserved at Water", label.trim_start_matches("Reserve ")).await;
    stop_kiosk(&mut network);
    network.pay_invoice(0, 2, "2.50");
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn till_keeps_its_sales_through_refunds_reloads_and_other_payments() {
    let network = start_town_of(3);
    for amount in ["1.00", "20.00", "2.00"] {
        network.pay_invoice(0, 2, amount);
    }
    let vendor = Browser::open_wallet(&network.nodes[2]).await;
    // The newest sale that offers a refund is the one that has none yet.
    for total in ["2.02", "20.02"] {
        vendor.click_labels(["History", "Receipt and refund", "Refund"]).await;
        vendor.wait_for_row("Total", total).await;
        vendor.client.refresh().await.unwrap();
        vendor.wait_for_row("Total", total).await;
        vendor.click_label("Pay now").await;
        vendor.wait_for_text("Paid").await;
    }
    let kiosk_address = network.nodes[1].get_address();
    for _ in 0..52 {
        network.nodes[2].run_json(&["pay", &kiosk_address, "0.01"]);
    }
    vendor.click_label("Receive").await;
    for (label, value) in [("3 sales", "23.00"), ("2 refunds", "−22.00"), ("Net", "1.00")] {
        vendor.wait_for_row(label, value).await;
    }
    vendor.wait_for_text("Latest, at").await;
    vendor.capture_view("till-refunds").await;

    let resident = Browser::open_wallet(&network.nodes[0]).await;
    resident.click_label("History").await;
    resident.wait_for_text("Channel deposit").await;
    let view = resident.read_view().await;
    assert_eq!(
        ["Refund received", "Refunded", "and refund"].map(|it| view.matches(it).count()),
        [2, 2, 0]
    );
    resident.capture_view("history-refunds").await;
    resident.click_label("Receive").await;
    resident.wait_for_row("0 sales", "0.00").await;
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn restarted_till_says_what_it_waits_for_and_finishes_its_sale() {
    let mut network = start_town_of(3);
    network.nodes[0].run_json(&["reservation", "open", "Water", "15.00"]);
    let vendor = Browser::open_wallet(&network.nodes[2]).await;
    vendor.request_payment("3").await;
    network.nodes[1..].iter_mut().for_each(Node::kill);
    network.nodes[2].start();
    vendor.wait_for_node(&network.nodes[2]).await;
    vendor.wait_for_text("Checking").await;
    vendor.capture_view("till-checking").await;
    vendor.click_label("Show a new code for this sale").await;
    vendor.wait_for_text("This device has restarted, and waits for channel peer").await;
    vendor.capture_view("till-waiting").await;
    network.nodes[1].start();
    vendor.find_element("//main[.//img][not(.//*[@class='card warning'])]").await;
    network.nodes[0].run_json(&["pay", &vendor.scan_code("till-replacement").await]);
    vendor.wait_for_text("The money is yours").await;
    assert_eq!(get_figures(&network.nodes[2], ["channel_funds_cents"]), [10_300]);
}
