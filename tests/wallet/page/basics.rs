//! The wallet page in Chromium, on a phone's screen.

use std::path::Path;

use meshpay_runtime::Home;
use serde_json::json;

use crate::api::storage::limit_file_size;
use crate::support::browser::Browser;
use crate::support::network::{Network, Node};
use crate::support::process::{Process, assert_contains, create_command, wait_until};

/// Starts `cluster up` with two phones and a kiosk between them. Returns it with the phones.
fn start_cluster(directory: &Path) -> (Process, [Node; 2]) {
    for (name, content) in [
        (
            "scenario.toml",
            "name = 'till'\nduration_s = 900\npre_storm_s = 2\nfees.base_cents = 2\n",
        ),
        ("nodes.csv", "id,kind\n0,phone\n1,kiosk\n2,phone\n"),
        ("channels.csv", "node_a,node_b,balance_a,balance_b\n0,1,10000,10000\n1,2,10000,10000\n"),
        ("contacts.csv", "start_s,end_s,node_a,node_b\n0,900,0,1\n0,900,1,2\n0,900,0,2\n"),
        ("payments.csv", "time_s,payer,payee,amount,timeout_s,method\n"),
    ] {
        std::fs::write(directory.join(name), content).unwrap();
    }
    let mut command = create_command(&["cluster", "up", ".", "--out", "out"]);
    command.current_dir(directory);
    let cluster = Process::spawn(command);
    cluster.wait_for_log("The storm has started");
    let homes = ["0", "2"].map(|id| Home::new(directory.join("out/processes/homes").join(id)));
    (cluster, homes.map(|home| Node { home, process: None }))
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn resident_pays_the_code_on_the_vendors_till() {
    let directory = tempfile::tempdir().unwrap();
    let (_cluster, [payer, payee]) = start_cluster(directory.path());
    let resident = Browser::open_wallet(&payer).await;
    let vendor = Browser::open_wallet(&payee).await;
    assert_eq!(resident.client.current_url().await.unwrap().fragment(), Some("balance"));

    vendor.click_label("Receive").await;
    vendor.fill_field("amount", "2.5").await;
    vendor.fill_field("memo", "Water, 20 litres").await;
    vendor.click_label("Request payment").await;
    vendor.wait_for_text("Waiting for the payment").await;
    let invoice = vendor.scan_code("till-memo").await;

    resident.click_label("Pay").await;
    resident.enter_target(&invoice).await;
    resident.wait_for_text("Water, 20 litres").await;
    resident.wait_for_text("2.52").await;
    resident.capture_view("pay-confirm").await;
    resident.click_label("Pay now").await;
    for (browser, name) in [(&resident, "pay-paid"), (&vendor, "till-paid")] {
        browser.wait_for_text("Paid").await;
        assert_contains(&browser.read_view().await, "2.50");
        browser.capture_view(name).await;
    }
    resident.client.refresh().await.unwrap();
    resident.wait_for_text("Paid").await;
    wait_until("the payer is idle", || payer.is_idle());
    assert_eq!(payer.get_balance(), 10_000 - 250 - 2);

    let markup = "<img src=x onerror=alert(1)><b>bold</b>";
    payer.run_json(&["pay", &payee.create_invoice("1.00", markup).1]);
    resident.click_label("History").await;
    resident.wait_for_text(markup).await;
    resident.capture_view("history").await;
    resident.click_label("Receipt").await;
    let receipt = resident.find_element("//details[@open]//p").await.text().await.unwrap();
    assert_eq!(payer.run_json(&["receipt", "verify", &receipt])["receipt"]["amount_cents"], 100);
    for (label, name) in [("Channels", "channels"), ("Balance", "balance")] {
        resident.click_label(label).await;
        resident.wait_for_text("96.46").await;
        resident.capture_view(name).await;
    }
    resident.click_label("Pay").await;
    resident.wait_for_text("Or paste an invoice").await;
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn resident_saves_pays_and_removes_a_payee() {
    let network = Network::start_line(2);
    let (payer, name) = (&network.nodes[0], "<b>Well</b> & co");
    let browser = Browser::open_wallet(payer).await;
    browser.click_label("Pay").await;
    browser.enter_target(&network.nodes[1].get_address()).await;
    browser.fill_field("amount", "7").await;
    browser.click_label("Save this payee").await;
    browser.fill_field("name", name).await;
    browser.click_label("Save").await;
    browser.wait_for_text("Remove this payee").await;
    browser.wait_for_row("Total", "7.00").await;
    browser.click_label("Cancel").await;
    browser.click_label(name).await;
    browser.fill_field("amount", "500").await;
    browser.wait_for_text("You have 100.00, and this payment needs 500.00.").await;
    browser.click_label("Try anyway").await;
    browser.click_label("Try again").await;
    browser.fill_field("amount", "5").await;
    browser.click_label("Pay now").await;
    browser.wait_for_text("Paid").await;
    assert_contains(&browser.read_view().await, name);
    assert_eq!(network.get_idle_balances(), [9500, 10_500]);
    assert_eq!(payer.run_json(&["payee", "list"])[0]["name"], name);

    for label in ["New payment", name, "Remove this payee", "Remove"] {
        browser.click_label(label).await;
    }
    browser.wait_for_text("Or paste an invoice").await;
    assert_eq!(payer.run_json(&["payee", "list"]), json!([]));
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn page_explains_errors_failures_and_locked_funds() {
    let mut network = Network::start_line(2);
    let (browser, address) =
        (Browser::open_wallet(&network.nodes[0]).await, network.nodes[1].get_address());
    browser.click_label("Pay").await;
    browser.enter_target("hello").await;
    browser.wait_for_text("This is not a meshpay invoice or address. Scan or copy").await;
    browser.enter_target(&address).await;
    browser.fill_field("amount", "1.234").await;
    browser.click_label("Pay now").await;
    browser.wait_for_text("\"1.234\" is not an amount").await;
    browser.fill_field("amount", "12").await;
    browser.click_label("Fee and timeout").await;
    browser.fill_field("timeout", "5").await;
    browser.wait_for_row("Total", "12.00").await;
    browser.capture_view("pay-address").await;

    // The payee stays linked, but cannot answer the lock.
    limit_file_size(&network.nodes[1], Some(0));
    browser.click_label("Pay now").await;
    browser.find_element("//p[@class='next-step']").await;
    assert_contains(&browser.read_view().await, "Not paid");
    browser.capture_view("pay-failed").await;
    browser.click_label("Balance").await;
    browser.wait_for_text("Locked in your channel with").await;
    assert_contains(&browser.read_view().await, "Waits for");
    browser.capture_view("balance-locked").await;

    network.nodes[0].kill();
    browser.wait_for_text("The node does not answer").await;
    limit_file_size(&network.nodes[1], None);
    network.nodes[0].start();
    browser.wait_for_node(&network.nodes[0]).await;
    browser.find_element("//p[@class='amount'][.='100.00'][not(//*[.='Locked funds'])]").await;
}
