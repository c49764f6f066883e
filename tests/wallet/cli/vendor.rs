//! A vendor's day: takings, the history of a range of days, channels that fill, and refunds.

use serde_json::{Value, json};

use crate::payments::clocks::set_clock_offset;
use crate::support::browser::Browser;
use crate::support::link::Link;
use crate::support::network::{DEPOSIT_CENTS, FEE_CENTS, Network, PAYMENT_ID, get_text};
use crate::support::process::{Exit, assert_contains};

#[test]
fn takings_and_history_follow_local_days() {
    let network = Network::start_line(2);
    let [payer, vendor] = &network.nodes[..] else { panic!("expected two nodes") };
    let (address, now) = (vendor.get_address(), jiff::Timestamp::now());
    // The deposit is of the local today, which after 18:15 UTC is a day ahead.
    let today = (now + std::time::Duration::from_secs(345 * 60))
        .to_zoned_datetime(jiff::tz::TimeZone::UTC)
        .date();
    let [first_day, second_day] =
        [today.tomorrow().unwrap(), today.tomorrow().unwrap().tomorrow().unwrap()];
    // Midnight between the two days is at 18:15 UTC in Nepal. The clock is set back once.
    for (utc_time, amount) in [("18:05", "1.00"), ("18:20", "2.00"), ("09:00", "4.00")] {
        let time: jiff::Timestamp = format!("{first_day}T{utc_time}Z").parse().unwrap();
        for node in [payer, vendor] {
            set_clock_offset(node, time.as_second() - now.as_second());
        }
        payer.run_json(&["pay", &address, amount]);
    }
    network.wait_until_idle();
    let run =
        |arguments: &[&str]| Exit::run(vendor.create_command(arguments).env("TZ", "NPT-5:45"));
    let [first_day, second_day] = [first_day, second_day].map(|day| day.to_string());
    let expected_days = json!([
        { "date": first_day, "count": 2, "amount_cents": 500,
          "refund_count": 0, "refund_cents": 0, "net_cents": 500 },
        { "date": second_day, "count": 1, "amount_cents": 200,
          "refund_count": 0, "refund_cents": 0, "net_cents": 200 },
    ]);
    assert_eq!(run(&["takings", "--json"]).parse_json()["days"], expected_days);
    assert_eq!(
        run(&["takings", "--json", "--since", &second_day]).parse_json()["amount_cents"],
        200
    );

    let range = ["history", "--since", &first_day, "--until", &first_day];
    let page = run(&[&range[..], &["--json"]].concat()).parse_json();
    let amounts: Vec<&Value> =
        page["entries"].as_array().unwrap().iter().map(|it| &it["amount_cents"]).collect();
    assert_eq!(amounts, [400, 100]);
    let text = run(&[&range[..], &["--csv"]].concat()).stdout;
    let rows: Vec<Vec<&str>> =
        text.lines().skip(1).map(|line| line.split(',').skip(3).take(2).collect()).collect();
    assert_eq!(rows, [["100", "10100"], ["400", "10700"]]);
    run(&["history", "--since", "01/02/2027"]).expect_error(2, "YEAR-MONTH-DAY");
    run(&["takings", "--since", &second_day, "--until", &first_day]).expect_error(1, "later than");
}

#[test]
fn vendor_is_warned_while_a_third_of_its_room_is_left() {
    let network = Network::start_line(2);
    let vendor = &network.nodes[1];
    for sale_count in 1..=7 {
        network.pay_invoice(0, 1, &format!("{}c", DEPOSIT_CENTS / 10));
        network.wait_until_idle();
        assert_eq!(vendor.run(&["balance"]).stdout.contains("are filling"), sale_count == 7);
    }
    vendor.run(&["invoice", "10.00"]).expect_error(0, "30.00 more, which is about 3 of your usual");
    vendor.run(&["invoice", "31.00"]).expect_error(0, "can receive at most 30.00 now");
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn till_shows_payments_to_the_address_and_warns_of_full_channels() {
    let mut network = Network::start_line(2);
    let link = Link::insert(&mut network, [0, 1]);
    let [payer, vendor] = &network.nodes[..] else { panic!("expected two nodes") };
    vendor.run_json(&["payee", "add", "Lucia", &payer.get_address()]);
    let browser = Browser::open_wallet(vendor).await;
    browser.click_label("Receive").await;
    browser
        .click_element(browser.find_element("//summary[starts-with(., 'Your address')]").await)
        .await;
    let address = browser.scan_code("till-address").await;
    for amount in ["20.00", "25.00", "30.00"] {
        payer.run_json(&["pay", &address, amount]);
        browser.wait_for_text(&format!("+{amount}")).await;
    }
    browser.wait_for_text("Your channels are filling").await;
    browser.find_element("//details[@open]//img").await;
    assert_contains(&browser.read_view().await, "Lucia");
    browser.capture_view("till-takings").await;

    browser.request_payment("26").await;
    browser.wait_for_text("Your channels can receive at most 25.00").await;
    browser.capture_view("till-full").await;
    link.cut();
    browser.wait_for_text("No other device is in range").await;
}

#[test]
fn refund_reaches_a_distant_payer_once_and_is_retried_after_a_failure() {
    let network = Network::start_line(4);
    let payment = network.pay_invoice(0, 3, "5.00");
    let [id, receipt] = ["id", "receipt"].map(|field| get_text(&payment[field]));
    let vendor = &network.nodes[3];
    network.nodes[0].run(&["refund", &receipt]).expect_error(1, "this wallet has received");
    vendor.run(&["refund", PAYMENT_ID]).expect_error(1, "no received payment");
    vendor.run(&["refund", &id, "--max-fee", "0", "--timeout", "3"]).expect_code(3);
    let refund = vendor.run_json(&["refund", &id]);
    assert_eq!(vendor.run_json(&["refund", &receipt]), refund);
    let balances = network.get_idle_balances();
    assert_eq!([balances[0], balances[3]], [DEPOSIT_CENTS - 2 * FEE_CENTS; 2]);
}

#[test]
fn refund_lowers_the_net_takings_and_is_marked_at_both_ends() {
    let mut network = Network::start_line(3);
    let [id, _] =
        ["20.00", "3.00"].map(|amount| get_text(&network.pay_invoice(0, 2, amount)["id"]));
    network.wait_until_idle();
    network.nodes[2].run(&["refund", &id, "--max-fee", "0", "--timeout", "3"]).expect_code(3);
    let refund_id = network.nodes[2].run_json(&["refund", &id])["id"].clone();
    network.wait_until_idle();
    network.nodes[2].kill();
    network.nodes[2].start();
    for (index, expected) in [(0, [0; 5]), (2, [2, 2300, 1, 2000, 300])] {
        let node = &network.nodes[index];
        let takings = node.run_json(&["takings"]);
        let fields = ["count", "amount_cents", "refund_count", "refund_cents", "net_cents"];
        assert_eq!(fields.map(|field| takings[field].as_i64().unwrap()), expected);
        let mut entries = node.run_json(&["history"])["entries"].as_array().unwrap().clone();
        entries.retain(|entry| entry["kind"] != "failed");
        let marks = [0, 1, 2].map(|it| [&entries[it]["refund_of"], &entries[it]["refunded_by"]]);
        assert_eq!(json!(marks), json!([[id, null], [null, null], [null, refund_id]]));
        assert_contains(&node.run(&["history"]).stdout, "[refunded]");
    }
    // An ordinary payment of a sale's amount is no refund.
    network.nodes[2].run_json(&["pay", &network.nodes[0].get_address(), "3.00"]);
    assert_eq!(network.nodes[0].run_json(&["takings"])["amount_cents"], 300);
    assert_eq!(network.nodes[2].run_json(&["takings"])["net_cents"], 300);
}

#[test]
fn reserved_funds_are_no_room_for_other_customers() {
    let network = Network::start_line(2);
    let [payer, vendor] = &network.nodes[..] else { panic!("expected two nodes") };
    for _ in 0..3 {
        network.pay_invoice(0, 1, "10.00");
    }
    assert!(!vendor.run(&["balance"]).stdout.contains("are filling"));
    payer.run_json(&["reservation", "open", &vendor.get_address(), "65.00"]);
    vendor.run(&["takings"]).expect_error(0, "can receive 5.00 more");
    let json_warnings = vendor.run_json(&["balance"])["warnings"].to_string();
    for text in [vendor.run(&["balance"]).stdout, json_warnings, vendor.run(&["status"]).stdout] {
        assert_eq!(text.matches("besides the 65.00 that customers have").count(), 1, "{text}");
    }
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn vendor_refunds_a_payment_from_the_history_once() {
    let network = Network::start_line(2);
    let payment = network.pay_invoice(0, 1, "20.00");
    let browser = Browser::open_wallet(&network.nodes[1]).await;
    let labels = ["History", "Receipt and refund", "Refund"];
    for label in labels {
        browser.click_label(label).await;
    }
    browser.wait_for_row("Total", "20.00").await;
    browser.capture_view("refund-confirm").await;
    browser.click_label("Pay now").await;
    browser.wait_for_text("Paid").await;
    browser.click_label("New payment").await;
    browser.enter_target(&get_text(&payment["receipt"])).await;
    browser.wait_for_text("You paid this refund at").await;
    assert_eq!(network.get_idle_balances(), [DEPOSIT_CENTS; 2]);
}
