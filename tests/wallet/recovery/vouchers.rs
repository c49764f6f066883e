//! Reservations through restarts and old disks, replacement invoices and top-ups.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use meshpay_daemon::Client;
use meshpay_protocol::FundingLimits;
use meshpay_runtime::model::{Invoice, InvoiceRequest, InvoiceStatus};
use serde_json::Value;

use crate::payments::reservations::{VENDOR, start_town};
use crate::support::browser::Browser;
use crate::support::network::{DEPOSIT_CENTS, Network, Node, get_text};
use crate::support::process::{Process, assert_contains, wait_until};

const CUSTOMER: usize = 0;
const DAY: Duration = Duration::from_secs(24 * 60 * 60);

fn open_reservation(network: &Network, amount: &str) -> String {
    get_text(&network.nodes[CUSTOMER].run_json(&["reservation", "open", "Water", amount])["id"])
}

/// Starts the town, with 20.00 reserved and no automatic top-up. Returns the reservation's id too.
fn start_reserved_town() -> (Network, String) {
    let network = start_town();
    network.nodes[CUSTOMER].run_json(&["reservation", "automatic", "off"]);
    let id = open_reservation(&network, "20.00");
    (network, id)
}

fn kill_relays(network: &mut Network) {
    network.nodes[1..VENDOR].iter_mut().for_each(Node::kill);
}

fn start_relays(network: &mut Network) {
    network.nodes[1..VENDOR].iter_mut().for_each(Node::start);
}

fn get_backup_directory(node: &Node) -> PathBuf {
    node.home.get_directory().join("backup")
}

fn copy_files(source: &Path, destination: &Path) {
    fs::create_dir(destination).unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), destination.join(entry.file_name())).unwrap();
    }
}

/// Copies the store of `node`, and waits until the restarted node has verified it.
fn back_up_store(node: &mut Node) {
    node.kill();
    copy_files(&node.home.get_data_directory(), &get_backup_directory(node));
    node.start();
    wait_for_history(node, "complete");
}

/// Ends `node`, and gives it the store of its backup.
fn restore_store(node: &mut Node) {
    node.kill();
    fs::remove_dir_all(node.home.get_data_directory()).unwrap();
    copy_files(&get_backup_directory(node), &node.home.get_data_directory());
}

#[track_caller]
fn wait_for_history(node: &Node, expected: &str) {
    wait_until(&format!("the history is {expected}"), || {
        node.run(&["status", "--json"]).parse_json()["node"]["known_channel_history"] == expected
    });
    if expected != "complete" {
        assert_eq!(node.run_json(&["status"])["node"]["history"], expected);
    }
}

#[track_caller]
fn wait_for_gain(vendor: &Node, cents: i64) {
    wait_until(&format!("the vendor's channel has gained {cents} cents"), || {
        vendor.run_json(&["channel", "list"])[0]["own_balance_cents"] == DEPOSIT_CENTS + cents
    });
}

fn get_status(node: &Node, id: &str) -> Value {
    node.run(&["status", id, "--json"]).parse_json()["status"].clone()
}

fn replace_invoice(vendor: &Node, id: &str, amount_cents: u64) -> Result<Invoice, String> {
    let request = InvoiceRequest { amount_cents, replaces: id.parse().ok(), ..Default::default() };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let client = Client::from_home(&vendor.home);
    runtime.block_on(client.create_invoice(&request)).map_err(|error| error.to_string())
}

#[test]
fn top_up_adds_to_what_one_payment_can_use_with_every_relay_off() {
    let mut network = start_town();
    for node in &mut network.nodes[1..] {
        node.kill();
        node.edit_config(|it| {
            it.funding = Some(FundingLimits { max_funder_percent: 50, ..Default::default() })
        });
        node.start();
    }
    network.wait_until_idle();
    open_reservation(&network, "30.00");
    open_reservation(&network, "15.00");
    kill_relays(&mut network);
    let quote = network.nodes[CUSTOMER].run_json(&["pay", "Water", "40.00", "--quote"]);
    let payment = network.pay_invoice(CUSTOMER, VENDOR, "40.00");
    // All of the first reservation's fee of 6 cents, and two thirds of the second one's.
    assert_eq!([&quote["fee_cents"], &payment["fee_cents"]], [10; 2]);
    assert_eq!([0, 1].map(|index| &payment["parts"][index]["amount_cents"]), [3000, 1000]);
    start_relays(&mut network);
    wait_for_gain(&network.nodes[VENDOR], 4000);
}

#[test]
fn restarted_vendor_finishes_its_sale_with_a_replacement_and_the_original_expires() {
    let (mut network, _) = start_reserved_town();
    let (original, _) = network.nodes[VENDOR].create_invoice("3.00", "");
    network.nodes[CUSTOMER].kill();
    network.nodes[VENDOR].kill();
    network.nodes[VENDOR].start();
    let vendor = &network.nodes[VENDOR];
    assert!(replace_invoice(vendor, &original, 301).unwrap_err().contains("is for 3.00"));
    let replacement = replace_invoice(vendor, &original, 300).unwrap();
    assert_eq!(replacement.original, original.parse().ok());
    network.nodes[VENDOR - 1].run_json(&["pay", &replacement.text.unwrap()]);
    let shown = replace_invoice(vendor, &original, 300).unwrap();
    assert_eq!((shown.id, shown.status), (replacement.id, InvoiceStatus::Paid));
    assert_eq!(get_status(vendor, &original), "checking");
    network.nodes[CUSTOMER].start();
    network.nodes[VENDOR].wait_for_payment_status(&original, "expired");
    [CUSTOMER, VENDOR]
        .iter()
        .for_each(|index| wait_for_history(&network.nodes[*index], "complete"));
}

#[test]
fn vendor_with_an_old_disk_asks_its_funders_and_no_sale_is_paid_twice() {
    let (mut network, _) = start_reserved_town();
    back_up_store(&mut network.nodes[VENDOR]);
    let invoices = ["3.00", "4.00"].map(|amount| network.nodes[VENDOR].create_invoice(amount, ""));
    wait_for_last_hop(&network.nodes[VENDOR]);
    kill_relays(&mut network);
    for (_, text) in &invoices {
        network.nodes[CUSTOMER].run_json(&["pay", text]);
    }
    network.nodes[CUSTOMER].kill();
    restore_store(&mut network.nodes[VENDOR]);
    network.nodes[VENDOR].start();
    let replacement = replace_invoice(&network.nodes[VENDOR], &invoices[0].0, 300).unwrap();
    network.nodes[CUSTOMER].start();
    let exit = network.nodes[CUSTOMER].run(&["pay", &replacement.text.unwrap()]);
    assert!(format!("{exit:?}").contains("You paid this"), "{exit:?}");
    let vendor = &network.nodes[VENDOR];
    invoices.iter().for_each(|(id, _)| vendor.wait_for_payment_status(id, "paid"));
    assert_eq!(get_status(vendor, &replacement.id.to_string()), "cancelled");
    let shown = vendor.run_json(&["status", &replacement.id.to_string()]);
    assert_eq!(shown["sale_receipt"]["invoice_id"], invoices[0].0);
    assert_eq!(
        vendor.run_json(&["invoice", "3.00", "--replaces", &invoices[0].0])["status"],
        "paid"
    );
    wait_for_history(vendor, "lost");
    start_relays(&mut network);
    wait_for_gain(&network.nodes[VENDOR], 700);
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn till_with_an_old_disk_learns_from_the_new_code_that_its_sale_is_paid() {
    let (mut network, _) = start_reserved_town();
    back_up_store(&mut network.nodes[VENDOR]);
    wait_for_last_hop(&network.nodes[VENDOR]);
    kill_relays(&mut network);
    let till = Browser::open_wallet(&network.nodes[VENDOR]).await;
    let invoice = till.request_payment("3").await;
    till.click_label("Channels").await;
    network.nodes[CUSTOMER].run_json(&["pay", &invoice]);
    network.nodes[CUSTOMER].kill();
    restore_store(&mut network.nodes[VENDOR]);
    network.nodes[VENDOR].start();
    till.click_label("Receive").await;
    till.click_label("Show a new code for this sale").await;
    let replacement = till.scan_code("till-old-disk").await;
    network.nodes[CUSTOMER].start();
    network.nodes[CUSTOMER].run(&["pay", &replacement]).expect_error(1, "You paid this");
    till.wait_for_text("The money is yours").await;
}

fn wait_for_last_hop(vendor: &Node) {
    wait_until("the vendor's fence is countersigned", || {
        let channel = &vendor.run_json(&["channel", "list"])[0];
        channel["phase"] == "open" && channel["is_pending"] == false
    });
}

#[test]
fn vendor_with_an_old_disk_is_paid_through_the_ledger() {
    let (mut network, _) = start_reserved_town();
    back_up_store(&mut network.nodes[VENDOR]);
    wait_for_last_hop(&network.nodes[VENDOR]);
    kill_relays(&mut network);
    network.pay_invoice(CUSTOMER, VENDOR, "5.00");
    restore_store(&mut network.nodes[VENDOR]);
    network.start_ledger();
    network.advance_ledger_clock(29 * DAY);
    // The first sync shows the expiry, and the second files the close request.
    for _ in 0..2 {
        network.nodes[CUSTOMER].run_json(&["channel", "sync"]);
    }
    network.nodes[CUSTOMER].kill();
    network.advance_ledger_clock(24 * DAY);
    network.nodes[VENDOR].start();
    start_relays(&mut network);
    let vendor = &network.nodes[VENDOR];
    wait_for_gain(vendor, 500);
    wait_until("the vendor has ended the reservation", || {
        vendor.run_json(&["reservation", "list"]) == Value::Array(Vec::new())
    });
}

#[test]
fn two_old_disks_make_no_sale_on_a_closed_reservation() {
    let (mut network, id) = start_reserved_town();
    [CUSTOMER, VENDOR].iter().for_each(|index| back_up_store(&mut network.nodes[*index]));
    network.nodes[CUSTOMER].run_json(&["reservation", "close", &id]);
    network.wait_until_idle();
    kill_relays(&mut network);
    [CUSTOMER, VENDOR].iter().for_each(|index| restore_store(&mut network.nodes[*index]));
    [CUSTOMER, VENDOR].iter().for_each(|index| network.nodes[*index].start());
    let (invoice, text) = network.nodes[VENDOR].create_invoice("9.00", "");
    let payment =
        network.nodes[CUSTOMER].run(&["pay", &text, "--timeout=5", "--json"]).parse_json();
    assert_eq!(
        [&payment["status"], &get_status(&network.nodes[VENDOR], &invoice)],
        ["failed", "open"]
    );
    assert_contains(&get_text(&payment["failure"]["message"]), "reached the payee in time");
}

#[test]
fn restarted_vendor_sells_when_its_kiosk_returns_whatever_the_switch() {
    let (mut network, id) = start_reserved_town();
    network.nodes[1..].iter_mut().for_each(Node::kill);
    network.nodes[VENDOR].start();
    let mut payment =
        Process::spawn(network.nodes[CUSTOMER].create_command(&["pay", "Water", "1.00"]));
    network.nodes[VENDOR - 1].start();
    assert_eq!(payment.wait_for_exit(), Some(0));

    network.nodes[1..].iter_mut().for_each(Node::kill);
    network.nodes[VENDOR].start();
    let output = network.nodes[CUSTOMER].run(&["pay", "Water", "3.00", "--timeout=5"]);
    assert_eq!(output.code, Some(3), "the vendor has sold before its resume");
    network.nodes[VENDOR - 1].start();
    assert_eq!(network.pay_invoice(CUSTOMER, VENDOR, "2.00")["reservation_id"], id);
}

#[test]
#[ignore = "slow"]
fn restarted_funder_asks_only_before_it_pays_a_payee_that_has_not_answered() {
    let (mut network, _) = start_reserved_town();
    let sale_ids =
        [VENDOR, 1].map(|payer| get_text(&network.pay_invoice(payer, CUSTOMER, "3.00")["id"]));
    [CUSTOMER, VENDOR].iter().for_each(|index| network.nodes[*index].kill());
    let customer = &mut network.nodes[CUSTOMER];
    customer.start();
    customer.run(&["refund", &sale_ids[0]]).expect_error(1, "restarted with a reservation");
    customer.run(&["refund", &sale_ids[1]]).expect_code(0);
}
