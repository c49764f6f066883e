//! Answers that must not lead to a second payment: cancelled, checking, already paid and unknown.

use std::fs;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::api::deadlines::pause_node;
use crate::api::http::send_request;
use crate::support::browser::Browser;
use crate::support::link::Link;
use crate::support::network::{DEPOSIT_CENTS, Network, Node, PAYMENT_ID, get_text};
use crate::support::process::{Process, assert_contains, wait_until};

/// Long enough to cut the link between a payer's commit and the secret's arrival.
const SLOW_LINK_DELAY: Duration = Duration::from_millis(1200);

/// Pays `invoice` from node 0 and cuts the link once the payer is committed.
pub fn pay_until_committed(network: &Network, link: &Link, invoice: &str) -> Process {
    link.set_delay(SLOW_LINK_DELAY);
    let arguments = ["pay", invoice, "--id", PAYMENT_ID, "--timeout", "80"];
    let command = Process::spawn(network.nodes[0].create_command(&arguments));
    network.nodes[0].wait_for_payment_status(PAYMENT_ID, "committed");
    link.cut();
    command
}

fn get_status(node: &Node, id: &str) -> Value {
    node.run(&["status", id, "--json"]).parse_json()["status"].clone()
}

pub fn wipe_store(node: &mut Node) {
    node.kill();
    fs::remove_dir_all(node.home.get_data_directory()).unwrap();
    node.start();
}

#[test]
fn invoice_is_checking_after_a_restart_with_a_late_link_and_then_paid() {
    let mut network = Network::start_line(2);
    let link = Link::insert(&mut network, [0, 1]);
    let (id, invoice) = network.nodes[1].create_invoice("3.00", "");
    let mut till = Process::spawn(network.nodes[1].create_command(&["status", &id, "--wait"]));
    let mut payment = pay_until_committed(&network, &link, &invoice);
    let vendor = &mut network.nodes[1];
    vendor.kill();
    vendor.start();
    assert_contains(&vendor.run(&["status", &id]).expect_code(4).stdout, "is checking");
    assert_contains(&vendor.run(&["cancel", &id]).expect_code(4).stdout, "is checking");
    till.wait_for_log("Checking");
    network.nodes[0].run(&["pay", &invoice]).expect_error(4, "You began to pay this at");
    link.set_delay(Duration::ZERO);
    assert_eq!([till.wait_for_exit(), payment.wait_for_exit()], [Some(0); 2]);
    assert_eq!(network.get_idle_balances(), [DEPOSIT_CENTS - 300, DEPOSIT_CENTS + 300]);
}

#[test]
#[ignore = "slow"]
fn invoice_whose_lifetime_ends_in_mid_payment_is_checking_and_then_paid() {
    let mut network = Network::start_line(2);
    let link = Link::insert(&mut network, [0, 1]);
    let vendor = &network.nodes[1];
    let invoice = vendor.run_json(&["invoice", "3.00", "--lifetime", "15"]);
    let later_id = get_text(&vendor.run_json(&["invoice", "1.00", "--lifetime", "15"])["id"]);
    let id = get_text(&invoice["id"]);
    let mut payment = pay_until_committed(&network, &link, &get_text(&invoice["text"]));
    vendor.run(&["status", &later_id, "--wait"]).expect_code(3);
    assert_eq!(get_status(vendor, &id), "checking");
    link.set_delay(Duration::ZERO);
    vendor.run(&["status", &id, "--wait"]).expect_code(0);
    assert_eq!(payment.wait_for_exit(), Some(0));
}

#[test]
fn cancelled_invoice_is_refused_and_paid_one_shows_its_receipt() {
    let network = Network::start_line(2);
    let [payer, vendor] = &network.nodes[..] else { panic!("expected two nodes") };
    let [cancelled, paid, _] =
        ["1.00", "2.00", "3.00"].map(|amount| vendor.create_invoice(amount, ""));
    vendor.run(&["cancel", &cancelled.0]).expect_code(0);
    assert_contains(&payer.run(&["pay", &cancelled.1]).expect_code(3).stdout, "has cancelled");
    let receipt = get_text(&payer.run_json(&["pay", &paid.1])["receipt"]);
    vendor.run(&["cancel", &paid.0]).expect_error(1, "it is paid");

    let page = vendor.run_json(&["invoices"]);
    let statuses: Vec<&Value> =
        page["invoices"].as_array().unwrap().iter().map(|it| &it["status"]).collect();
    assert_eq!(statuses, ["open", "paid", "cancelled"]);
    let before = vendor.run_json(&["invoices", "--limit", "2"])["next_before"].to_string();
    assert_contains(&vendor.run(&["invoices", "--before", &before]).stdout, &cancelled.0);

    vendor.get_process().send_signal(Signal::STOP);
    let exit = payer.run(&["pay", &paid.1]);
    assert_contains(&exit.stdout, &receipt);
    exit.expect_error(1, "You paid this at");
    assert_eq!(payer.run(&["pay", &paid.1, "--json"]).parse_json()["payment"]["receipt"], receipt);
    vendor.get_process().send_signal(Signal::CONT);
    assert_eq!(network.get_idle_balances(), [DEPOSIT_CENTS - 200, DEPOSIT_CENTS + 200]);
}

#[test]
fn pending_payment_is_cancelled() {
    let network = Network::start_line(2);
    let [payer, payee] = &network.nodes[..] else { panic!("expected two nodes") };
    let arguments = ["pay", &payee.get_address(), "4.00", "--id", PAYMENT_ID, "--timeout", "80"];
    payee.get_process().send_signal(Signal::STOP);
    let mut command = Process::spawn(payer.create_command(&arguments));
    payer.wait_for_payment_status(PAYMENT_ID, "pending");
    assert_contains(&payer.run(&["cancel", PAYMENT_ID]).expect_code(0).stdout, "(cancelled)");
    payee.get_process().send_signal(Signal::CONT);
    assert_eq!(command.wait_for_exit(), Some(3));
    assert_eq!(network.get_idle_balances(), [DEPOSIT_CENTS; 2]);
}

#[test]
fn payment_without_a_lock_fails_after_a_reboot_while_the_payee_is_off() {
    let mut network = Network::start_line(3);
    let address = network.nodes[2].get_address();
    [0, 2].into_iter().for_each(|index| network.nodes[index].kill());
    pause_node(&network.nodes[1]);
    let payer = &mut network.nodes[0];
    payer.start();
    let arguments = ["pay", &address, "4.00", "--id", PAYMENT_ID, "--timeout", "80"];
    let command = Process::spawn(payer.create_command(&arguments));
    payer.wait_for_payment_status(PAYMENT_ID, "pending");
    drop(command);
    payer.kill();
    payer.start();
    assert_eq!(get_status(payer, PAYMENT_ID), "recovering");
    network.nodes[1].get_process().send_signal(Signal::CONT);
    wait_until("the payer has resumed", || network.nodes[0].is_idle());
    assert_eq!(get_status(&network.nodes[0], PAYMENT_ID), "recovering");
    network.sync_ledger_once(0);
    network.nodes[0].wait_for_payment_status(PAYMENT_ID, "failed");
}

/// Both ends of the channel may have booted from images that predate the payment's lock.
#[test]
fn payment_without_a_lock_fails_by_the_payees_refusal_after_a_reboot_of_the_relay_too() {
    let mut network = Network::start_line(3);
    let address = network.nodes[2].get_address();
    network.nodes.iter_mut().for_each(Node::kill);
    let payer = &mut network.nodes[0];
    payer.start();
    let arguments = ["pay", &address, "4.00", "--id", PAYMENT_ID, "--timeout", "80"];
    let command = Process::spawn(payer.create_command(&arguments));
    payer.wait_for_payment_status(PAYMENT_ID, "pending");
    drop(command);
    payer.kill();
    payer.start();
    assert_eq!(get_status(payer, PAYMENT_ID), "recovering");
    network.nodes[1].start();
    wait_until("the payer has resumed", || network.nodes[0].is_idle());
    assert_eq!(get_status(&network.nodes[0], PAYMENT_ID), "recovering");
    network.sync_ledger_once(0);
    assert_eq!(get_status(&network.nodes[0], PAYMENT_ID), "recovering");
    network.nodes[2].start();
    network.nodes[0].wait_for_payment_status(PAYMENT_ID, "failed");
}

#[test]
fn wiped_payer_that_reuses_a_paid_id_with_other_terms_learns_of_the_earlier_payment() {
    let mut network = Network::start_line(3);
    let address = network.nodes[2].get_address();
    let ids = ["0", "1", "2"].map(|digit| digit.repeat(32));
    let receipts = ids.each_ref().map(|id| {
        network.nodes[0].run_json(&["pay", &address, "3.00", "--id", id])["receipt"].clone()
    });
    // A channel keeps its latest receipt, which a restored node finds there.
    network.pay_invoice(0, 2, "1.00");
    let balances = network.get_idle_balances();
    wipe_store(&mut network.nodes[0]);
    network.wait_until_idle();

    let (payer, invoice) = (&network.nodes[0], network.nodes[2].create_invoice("3.00", "").1);
    let targets = [&[&address, "4.00"][..], &[&address, "4.00", "--repeat"], &[&invoice]];
    for ((id, target), receipt) in ids.iter().zip(targets).zip(&receipts) {
        payer.run(&[&["pay", "--id", id], target].concat()).expect_error(1, "already used");
        let payment = payer.run_json(&["status", id]);
        assert_eq!([&payment["amount_cents"], &payment["receipt"]], [&json!(300), receipt]);
    }
    assert_eq!(network.get_idle_balances(), balances);
    assert!(!payer.list_history_kinds().contains(&"failed".to_owned()));
    payer.run(&["pay", &invoice]).expect_code(0);
}

#[test]
fn restored_nodes_never_call_a_paid_payment_unpaid() {
    let mut network = Network::start_line(3);
    let address = network.nodes[2].get_address();
    let ids = ["0", "1", "2", "3"].map(|digit| digit.repeat(32));
    let pay = |node: &Node, id: &str, options: &[&str]| {
        node.run(&[&["pay", &address, "4.00", "--id", id], options].concat())
    };
    network.nodes[0].run(&["status", PAYMENT_ID]).expect_error(1, "no payment has id");
    for id in &ids {
        pay(&network.nodes[0], id, &[]).expect_code(0);
    }
    // A channel keeps its latest receipt, which a restored node finds there.
    network.pay_invoice(0, 2, "1.00");
    let invoice_id = network.nodes[2].create_invoice("1.00", "").0;
    let balances = network.get_idle_balances();
    wipe_store(&mut network.nodes[0]);
    network.nodes[0].run(&["status", &ids[0]]).expect_error(4, "cannot know");
    wipe_store(&mut network.nodes[2]);
    network.wait_until_idle();
    network.nodes[2].run(&["status", &invoice_id]).expect_error(4, "cannot know");

    let payer = &network.nodes[0];
    for (id, options) in
        [(&ids[0], &["--repeat"][..]), (&ids[1], &[]), (&ids[2], &["--max-fee", "0"])]
    {
        let output = pay(payer, id, options).expect_code(4).stdout;
        assert_contains(&output, "lost history");
        assert!(!output.contains("Nothing was paid"), "{output}");
        payer.run(&["status", id]).expect_code(4);
    }
    let send_payment = |id: &str, is_first: Option<bool>| {
        let mut request =
            json!({ "id": id, "target": address, "amount_cents": 400, "wait": "final" });
        if let Some(is_first) = is_first {
            request["is_first"] = is_first.into();
        }
        let body = send_request(payer, "POST", "/v1/payments", &request.to_string()).body;
        serde_json::from_str::<Value>(&body).unwrap()["status"].clone()
    };
    assert_eq!(send_payment(&ids[3], None), "unknown");
    assert_eq!(network.get_idle_balances(), balances);
    assert_eq!(send_payment(&"4".repeat(32), Some(true)), "saved");
    let rows = payer.export_history();
    assert!(rows.iter().all(|row| row["kind"] != "sent" || !row["receipt"].is_empty()), "{rows:?}");
    pay(payer, PAYMENT_ID, &["--first"]).expect_code(0);
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn till_is_checking_after_a_restart_with_a_late_link_and_then_paid() {
    let mut network = Network::start_line(2);
    network.nodes[1].edit_config(|config| config.api_listen.set_port(0));
    let link = Link::insert(&mut network, [0, 1]);
    let browser = Browser::open_wallet(&network.nodes[1]).await;
    let invoice = browser.request_payment("3").await;
    let _payment = pay_until_committed(&network, &link, &invoice);
    network.nodes[1].kill();
    browser.wait_for_text("The node does not answer").await;
    network.nodes[1].start();
    browser.find_element("//main[*[@id='outage'][not(text())]]//*[.='Checking…']").await;
    browser.capture_view("till-checking").await;
    browser.click_label("Back, and keep this request").await;
    browser.wait_for_text("Requests that are not final").await;
    browser.capture_view("till-requests").await;
    browser
        .click_element(
            browser.find_element("//button[not(@disabled)][contains(., 'Checking')]").await,
        )
        .await;
    browser.wait_for_text("A payment may be under way").await;
    link.set_delay(Duration::ZERO);
    browser.wait_for_text("Paid").await;
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn abandoned_code_is_refused_and_paid_one_is_recognized() {
    let network = Network::start_line(2);
    let [payer, payee] = &network.nodes[..] else { panic!("expected two nodes") };
    let (resident, vendor) = (Browser::open_wallet(payer).await, Browser::open_wallet(payee).await);
    let abandoned_invoice = vendor.request_payment("30").await;
    vendor.click_label("Cancel this request").await;
    let invoice = vendor.request_payment("3").await;
    resident.click_label("Pay").await;
    for (text, quote, label, expected) in [
        (&abandoned_invoice, "The payee has cancelled", "Try anyway", "The payee has cancelled"),
        (&invoice, "Relay fee", "Pay now", "Paid"),
    ] {
        resident.enter_target(text).await;
        resident.wait_for_text(quote).await;
        resident.click_label(label).await;
        resident.wait_for_text("New payment").await;
        resident.wait_for_text(expected).await;
        assert!(!resident.read_view().await.contains("Try again"));
        resident.click_label("New payment").await;
    }
    vendor.wait_for_text("Paid").await;
    resident.enter_target(&invoice).await;
    resident.wait_for_text("You paid this at").await;
    resident.capture_view("pay-already-paid").await;
    assert!(!resident.read_view().await.contains("Pay now"));
    resident.click_label("Receipt").await;
    resident.wait_for_text("mpr1").await;
    assert_eq!(network.get_idle_balances(), [DEPOSIT_CENTS - 300, DEPOSIT_CENTS + 300]);

    resident.click_label("New payment").await;
    resident.enter_target(&payee.create_invoice("5.00", "").1).await;
    resident.wait_for_row("Total", "5.00").await;
    payee.get_process().send_signal(Signal::STOP);
    resident.click_label("Pay now").await;
    resident.click_label("Stop this payment").await;
    resident.wait_for_text("The payment was cancelled").await;
    payee.get_process().send_signal(Signal::CONT);
    assert_eq!(network.get_idle_balances(), [DEPOSIT_CENTS - 300, DEPOSIT_CENTS + 300]);
}
