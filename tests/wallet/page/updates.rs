//! An open page shows what has changed at its node since it was drawn.

use rustix::process::Signal;
use serde_json::json;

use crate::cli::funds::stop_kiosk;
use crate::cli::outcomes::wipe_store;
use crate::cli::repeats::erase_history;
use crate::payments::clocks::set_clock_offset;
use crate::payments::reservations::start_town_of;
use crate::support::browser::Browser;
use crate::support::network::{DEPOSIT_CENTS, Network, PAYMENT_ID};
use crate::support::process::Process;

/// Reloads the first node's Pay tab after its request to pay 3.00 to `address`.
async fn show_stored_request(network: &Network, address: &str) -> Browser {
    let browser = Browser::open_wallet(&network.nodes[0]).await;
    let request =
        json!({ "id": PAYMENT_ID, "target": address, "amount_cents": 300, "is_repeat": true });
    let script = "sessionStorage.setItem('payment', JSON.stringify(arguments[0]));
        history.replaceState(null, '', '#pay')";
    browser.client.execute(script, vec![request]).await.unwrap();
    browser.client.refresh().await.unwrap();
    browser
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn saved_name_pays_only_its_current_address() {
    let network = Network::start_line(3);
    let payer = &network.nodes[0];
    let move_name = |index: usize| {
        payer.run_json(&["payee", "remove", "Ben"]);
        payer.run_json(&["payee", "add", "Ben", &network.nodes[index].get_address()]);
    };
    payer.run_json(&["payee", "add", "Ben", &network.nodes[1].get_address()]);
    let browser = Browser::open_wallet(payer).await;
    browser.click_label("Pay").await;
    browser.locate_label("Ben").await;
    move_name(2);
    browser.enter_target("Ben").await;
    browser.fill_field("amount", "7").await;
    browser.click_label("Pay now").await;
    browser.wait_for_text("Paid").await;
    let balances = network.get_idle_balances();
    assert_eq!(balances[2], DEPOSIT_CENTS + 700);

    browser.click_labels(["New payment", "Ben"]).await;
    browser.fill_field("amount", "3").await;
    browser.wait_for_row("Total", "3.02").await;
    move_name(1);
    browser.click_label("Pay now").await;
    browser.wait_for_text("Nothing was sent, because this address is no longer saved").await;
    assert_eq!(network.get_idle_balances(), balances);

    // An unreadable address book stops no payment to an address.
    std::fs::write(payer.home.get_directory().join("payees.toml"), "[invalid").unwrap();
    browser.wait_for_row("Total", "3.02").await;
    browser.click_label("Pay now").await;
    browser.wait_for_text("Paid").await;
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn plan_reserves_nothing_at_the_former_address_of_a_saved_name() {
    let network = start_town_of(3);
    let resident = &network.nodes[0];
    let browser = Browser::open_wallet(resident).await;
    browser.click_labels(["Prepare for an outage", "Add a vendor"]).await;
    let add_vendor = async || {
        browser.fill_field("payee", "water").await;
        browser.fill_field("amount", "2.50").await;
        browser.click_label("Add to the plan").await;
        browser.find_element("//button[not(@disabled)][starts-with(., 'Reserve ')]").await
    };
    let move_name = |index: usize| {
        resident.run_json(&["payee", "remove", "Water"]);
        resident.run_json(&["payee", "add", "Water", &network.nodes[index].get_address()]);
    };
    add_vendor().await;
    move_name(1);
    browser.wait_for_text("Water was removed from the plan").await;
    browser.wait_for_text("No vendor is known yet").await;

    // The name changes between the page's last poll and the tap: no later timer of the poll fires.
    move_name(2);
    let button = add_vendor().await;
    let script = "const done = arguments[0], schedule = setTimeout;
        window.setTimeout = (task, delayMs) => delayMs === 1000 ? done() : schedule(task, delayMs)";
    browser.client.execute_async(script, vec![]).await.unwrap();
    move_name(1);
    browser.click_element(button).await;
    browser.wait_for_text("Nothing was reserved, because an address is no longer saved").await;
    assert_eq!(resident.run_json(&["reservation", "list"]), json!([]));
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn takings_keep_the_sales_of_a_clock_that_was_fast() {
    let network = Network::start_line(2);
    let browser = Browser::open_wallet(&network.nodes[1]).await;
    let script = "return Math.round((new Date().setHours(12) - Date.now()) / 1000)";
    let noon_offset_s = browser.client.execute(script, vec![]).await.unwrap().as_f64().unwrap();
    for (error_s, amount) in [(3600, "9.00"), (0, "2.00")] {
        set_clock_offset(&network.nodes[1], noon_offset_s as i64 + error_s);
        network.nodes[0].run_json(&["pay", &network.nodes[1].get_address(), amount]);
    }
    browser.click_label("Receive").await;
    browser.wait_for_row("2 sales", "11.00").await;
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn reserved_amount_falls_on_both_tabs_with_the_kiosk_off() {
    let mut network = start_town_of(3);
    network.nodes[0].run_json(&["reservation", "open", "Water", "5.00"]);
    stop_kiosk(&mut network);
    network.pay_invoice(0, 2, "2.50");
    let browser = Browser::open_wallet(&network.nodes[0]).await;
    browser.wait_for_row("Reserved", "2.51").await;
    browser.click_label("Channels").await;
    browser.wait_for_text("With kiosk").await;
    browser.wait_for_row("Reserved", "2.51").await;
    browser.wait_for_row("Also held", "2.51").await;
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn warning_follows_a_running_payment_and_a_refusal_names_its_payment() {
    let mut network = Network::start_line(3);
    let (payer, address) = (&network.nodes[0], network.nodes[2].get_address());
    payer.run_json(&["payee", "add", "Ben", &address]);
    let browser = Browser::open_wallet(payer).await;
    network.nodes[1].get_process().send_signal(Signal::STOP);
    let arguments = ["pay", &address, "3.00", "--id", PAYMENT_ID, "--first", "--timeout=600"];
    let _payment = Process::spawn(payer.create_command(&arguments));
    payer.wait_for_payment_status(PAYMENT_ID, "pending");
    browser.click_labels(["Pay", "Ben"]).await;
    browser.wait_for_text("Your payment of 3.00 to this payee is still running").await;
    network.nodes[1].get_process().send_signal(Signal::CONT);
    browser.wait_for_text("You paid this payee 3.00").await;

    browser.fill_field("amount", "1").await;
    browser.wait_for_row("Total", "1.02").await;
    payer.get_process().send_signal(Signal::STOP);
    browser.click_labels(["Pay now", "History"]).await;
    browser.find_element("//h1[.='History']").await;
    network.nodes[0].kill();
    // The page holds this lock until its request has failed.
    let script = "return navigator.locks.request('spending', () => null)";
    browser.client.execute(script, vec![]).await.unwrap();
    network.nodes[0].start();
    browser.wait_for_node(&network.nodes[0]).await;
    browser.click_label("Pay").await;
    browser.wait_for_text("Your payment of 1.00 to Ben at").await;
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn unknown_payment_is_followed_until_it_is_decided() {
    let mut network = Network::start_line(3);
    network.nodes[0].run_json(&["reservation", "automatic", "off"]);
    network.pay_invoice(0, 2, "1.00");
    network.wait_until_idle();
    [0, 2].into_iter().for_each(|index| wipe_store(&mut network.nodes[index]));
    network.wait_until_idle();
    let (payer, address) = (&network.nodes[0], network.nodes[2].get_address());
    payer.run(&["pay", &address, "3.00", "--id", PAYMENT_ID]).expect_code(4);
    let browser = show_stored_request(&network, &address).await;
    browser.wait_for_text("Not known").await;
    // The user vouches that the id has not paid, and the payee has refused it for good.
    payer.run(&["pay", &address, "3.00", "--id", PAYMENT_ID, "--first"]).expect_code(3);
    browser.wait_for_text("Not paid").await;
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn remedy_after_a_restore_names_no_command_line_option() {
    let mut network = Network::start_line(3);
    erase_history(&mut network);
    let browser = show_stored_request(&network, &network.nodes[2].get_address()).await;
    browser.wait_for_text("Pay again.").await;
    let view = browser.read_view().await;
    assert!(!view.contains("--first"), "{view}");
}
