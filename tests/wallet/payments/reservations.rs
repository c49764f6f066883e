//! Reservations: paying a vendor while every relay is off, and the channels catching up.

mod automatic;

use std::fs;
use std::time::Duration;

use meshpay_runtime::model::format_amount;
use rustix::process::Signal;
use serde_json::Value;

use crate::api::deadlines::pause_node;
use crate::cli::outcomes::wipe_store;
use crate::support::browser::Browser;
use crate::support::network::{DEPOSIT_CENTS, FEE_CENTS, Network, Node, get_text};
use crate::support::process::{Process, assert_contains, wait_until};

pub const VENDOR: usize = 4;
const SLOW_PURCHASE_TIME: Duration = Duration::from_secs(3);

pub fn start_town() -> Network {
    start_town_of(VENDOR + 1)
}

/// Starts a line of channels, and a link between its ends. The first saves the last as Water.
pub fn start_town_of(node_count: usize) -> Network {
    let vendor = node_count - 1;
    let mut network = Network::start_line(node_count);
    let addresses =
        [0, vendor].map(|it| network.nodes[it].home.read_config().unwrap().udp_listen.unwrap());
    for (index, neighbor) in [(0, addresses[1]), (vendor, addresses[0])] {
        let node = &mut network.nodes[index];
        node.kill();
        node.edit_config(|config| config.neighbors.push(neighbor.into()));
        node.start();
    }
    network.wait_until_idle();
    network.nodes[0].run_json(&["payee", "add", "Water", &network.nodes[vendor].get_address()]);
    network
}

fn get_cents(node: &Node, field: &str) -> i64 {
    node.run_json(&["balance"])[field].as_i64().unwrap()
}

fn wait_for_redemption(node: &Node) {
    wait_until("the node's channel shows every payment", || {
        node.run_json(&["reservation", "list"])
            .as_array()
            .unwrap()
            .iter()
            .all(|it| it["unredeemed_cents"] == 0)
    });
}

#[test]
fn vendor_is_paid_with_every_relay_off_and_the_channels_catch_up() {
    let mut network = start_town();
    let id = get_text(&network.nodes[0].run_json(&["reservation", "open", "Water", "20.00"])["id"]);
    assert_contains(&network.nodes[0].run(&["balance"]).stdout, "at Water (");
    wait_until("the relay holds the funds", || get_cents(&network.nodes[1], "relayed_cents") > 0);
    assert_contains(&network.nodes[0].run(&["channel", "list"]).stdout, "20.06 more is held");
    assert!(!network.nodes[1].list_history_kinds().contains(&"adjustment".to_owned()));
    network.nodes[..VENDOR].iter_mut().for_each(Node::kill);
    network.nodes[0].start();

    let payment = network.pay_invoice(0, VENDOR, "2.50");
    assert_eq!(payment["reservation_id"], id);
    let (payer, vendor) = (&network.nodes[0], &network.nodes[VENDOR]);
    vendor.run_json(&["receipt", "verify", &get_text(&payment["receipt"])]);
    assert!(!vendor.run(&["balance"]).stdout.contains("No channel can carry"));
    assert_contains(&payer.run(&["pay", "Water", "7.50"]).expect_code(0).stdout, "Reservation");
    assert_eq!(get_cents(payer, "reserved_cents"), 1000 + 3 * FEE_CENTS / 2);
    assert_eq!(
        ["balance_cents", "unredeemed_cents"].map(|it| get_cents(vendor, it)),
        [DEPOSIT_CENTS, 1000]
    );
    assert_eq!(payer.list_history_kinds(), ["deposit", "sent", "sent", "reserved", "balance"]);
    assert_eq!(
        vendor.list_history_kinds(),
        ["deposit", "received", "received", "unredeemed", "balance"]
    );

    network.nodes[1..VENDOR].iter_mut().for_each(Node::start);
    for index in [VENDOR, 0] {
        wait_for_redemption(&network.nodes[index]);
    }
    assert_eq!(network.nodes[VENDOR].get_balance(), DEPOSIT_CENTS + 1000);
    network.nodes[VENDOR].run_json(&["reservation", "close", &id]);
    let relay = 2 * DEPOSIT_CENTS + FEE_CENTS / 2;
    let payer = DEPOSIT_CENTS - 1000 - 3 * FEE_CENTS / 2;
    assert_eq!(network.get_idle_balances(), [payer, relay, relay, relay, DEPOSIT_CENTS + 1000]);
    for node in &network.nodes {
        assert_eq!(node.run_json(&["reservation", "list"]), Value::Array(Vec::new()));
        assert!(!node.list_history_kinds().contains(&"adjustment".to_owned()));
    }
}

#[test]
fn relay_counts_what_it_paid_downstream_and_has_not_redeemed_upstream() {
    let mut network = start_town();
    let id = get_text(&network.nodes[0].run_json(&["reservation", "open", "Water", "20.00"])["id"]);
    network.nodes[1].kill();
    network.pay_invoice(0, VENDOR, "5.00");
    network.nodes[0].kill();
    network.nodes[1].start();
    let expect_funds = |relay: &Node, relayed_cents: i64| {
        wait_until(&format!("relayed_cents is {relayed_cents}"), || {
            get_cents(relay, "relayed_cents") == relayed_cents
        });
        // The next two relays' fees for a quarter of the capacity are 1 cent.
        assert_eq!(get_cents(relay, "unredeemed_cents"), 501);
        assert_eq!(relay.get_balance() + relayed_cents + 501, 2 * DEPOSIT_CENTS);
        assert_contains(&relay.run(&["balance"]).stdout, "5.01  It was paid to you");
        assert!(!relay.list_history_kinds().contains(&"adjustment".to_owned()));
    };
    expect_funds(&network.nodes[1], 1503);
    network.nodes[1].kill();
    network.nodes[1].start();
    expect_funds(&network.nodes[1], 1503);

    network.nodes[0].start();
    wait_until("the relay has redeemed", || get_cents(&network.nodes[1], "unredeemed_cents") == 0);
    network.nodes[0].run_json(&["reservation", "close", &id]);
    assert_eq!(network.get_idle_balances()[..2], [DEPOSIT_CENTS - 501, 2 * DEPOSIT_CENTS]);
}

#[test]
fn vendor_that_loses_its_disk_before_redeeming_gets_its_money() {
    let mut network = start_town();
    let id = get_text(&network.nodes[0].run_json(&["reservation", "open", "Water", "20.00"])["id"]);
    network.nodes[1..VENDOR].iter_mut().for_each(Node::kill);
    network.pay_invoice(0, VENDOR, "10.00");
    wipe_store(&mut network.nodes[VENDOR]);
    network.nodes[1..VENDOR].iter_mut().for_each(Node::start);
    network.nodes[0].run_json(&["reservation", "close", &id]);
    assert_eq!(network.get_idle_balances()[VENDOR], DEPOSIT_CENTS + 1000);
}

#[test]
fn reservation_that_cannot_open_says_why_and_holds_nothing() {
    let network = start_town();
    let payer = &network.nodes[0];
    for (amount, expected) in [("500.00", "you have 100.00"), ("90.00", "Up to 24.94 fits")] {
        let exit =
            payer.run(&["reservation", "open", "Water", amount, "--timeout", "8"]).expect_code(3);
        assert_contains(&exit.stdout, expected);
    }
    payer
        .run(&["reservation", "close", "0123456789abcdef"])
        .expect_error(1, "no reservation has id");
    assert_eq!(network.get_idle_balances()[0], DEPOSIT_CENTS);
}

#[test]
fn quote_and_shortage_take_reserved_money_into_account() {
    let network = start_town();
    let (payer, relay_address) = (&network.nodes[0], network.nodes[1].get_address());
    payer.run_json(&["reservation", "open", "Water", "20.00"]);
    payer.run_json(&["pay", &relay_address, "75.00"]);
    for options in [&[][..], &["--quote"]] {
        let exit = payer.run(&[&["pay", &relay_address, "10.00"], options].concat()).expect_code(3);
        assert_contains(&exit.stdout, "4.94 can be paid now. Of your 25.00, 20.06 is in your res");
    }
    let quote = payer.run_json(&["pay", "Water", "10.00", "--quote"]);
    assert_eq!(quote["fee_cents"], 3 * FEE_CENTS / 2);
    assert_eq!(payer.run_json(&["pay", "Water", "10.00"])["fee_cents"], quote["fee_cents"]);
}

#[test]
fn paying_all_empties_the_balance_and_leaves_the_reservation() {
    let network = start_town();
    let payer = &network.nodes[0];
    payer.run_json(&["reservation", "open", "Water", "20.00"]);
    payer.run_json(&["pay", &network.nodes[1].get_address(), "70.00"]);
    let payment = payer.run_json(&["pay", "Water", "--all"]);
    assert_eq!(payment["amount_cents"], 1000 - 6 * FEE_CENTS);
    assert_eq!(payment["reservation_id"], Value::Null);
    assert_eq!(
        ["balance_cents", "reserved_cents"].map(|it| get_cents(payer, it)),
        [0, 2000 + 3 * FEE_CENTS]
    );
}

/// Makes a slow purchase of node 0 at node 2.
fn make_slow_purchase(network: &Network) {
    let (payer, vendor) = (&network.nodes[0], &network.nodes[2]);
    let invoice = vendor.create_invoice("6.00", "").1;
    pause_node(vendor);
    let mut payment = Process::spawn(payer.create_command(&["pay", &invoice]));
    wait_until("the payment has a lock", || get_cents(payer, "locked_cents") > 0);
    std::thread::sleep(SLOW_PURCHASE_TIME);
    vendor.get_process().send_signal(Signal::CONT);
    assert_eq!(payment.wait_for_exit(), Some(0));
}

/// Makes the wallet of node 0 reserve at node 2. Returns how much.
pub fn trigger_automatic_reservation(network: &Network) -> i64 {
    make_slow_purchase(network);
    let payer = &network.nodes[0];
    let get_phase = || payer.run_json(&["reservation", "list"])[0]["phase"].clone();
    wait_until("the reservation is open", || get_phase() == "open");
    get_cents(payer, "releasable_cents")
}

#[test]
fn quote_and_batch_count_the_reservations_that_a_payment_releases() {
    let network = Network::start_line(3);
    let releasable_cents = trigger_automatic_reservation(&network);
    assert!(releasable_cents >= 600, "releasable_cents is {releasable_cents}");
    let payer = &network.nodes[0];
    let [relay, vendor] = [1, 2].map(|index| network.nodes[index].get_address());
    let run_quote = |address: &str, cents: i64| {
        payer.run(&["pay", address, &format!("{cents}c"), "--quote", "--json"])
    };
    // The reservation alone does not cover this amount.
    let quote = run_quote(&vendor, 8000).expect_code(0).parse_json();
    assert_eq!([&quote["amount_cents"], &quote["fee_cents"]], [8000, FEE_CENTS]);
    assert!(payer.get_balance() < 8000);

    payer.run_json(&["pay", &relay, "--all"]);
    assert_eq!(payer.get_balance(), 0);
    run_quote(&relay, releasable_cents).expect_code(0);
    run_quote(&relay, releasable_cents + 100).expect_code(3);
    let path = network.directory.path().join("recipients.csv");
    let run_batch = |cents: i64| {
        let amount = format_amount(cents);
        fs::write(&path, format!("address,amount\n{relay},{amount}\n")).unwrap();
        payer.run(&["pay-all", path.to_str().unwrap(), "--batch", "wages"])
    };
    run_batch(releasable_cents + 100).expect_error(1, "nothing was paid");
    assert_eq!(get_cents(payer, "releasable_cents"), releasable_cents);
    run_batch(releasable_cents).expect_code(0);
    assert_eq!(network.get_idle_balances()[0], 0);
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn resident_reserves_pays_and_closes_on_the_page() {
    let mut network = start_town();
    let resident = Browser::open_wallet(&network.nodes[0]).await;
    let vendor = Browser::open_wallet(&network.nodes[VENDOR]).await;
    for label in ["Pay", "Water", "Reserve money at this payee"] {
        resident.click_label(label).await;
    }
    resident.fill_field("reserved_amount", "20").await;
    resident.capture_view("reserve-form").await;
    resident.click_label("Reserve").await;
    resident.wait_for_text("20.00 is reserved").await;
    resident.click_label("Balance").await;
    resident.wait_for_text("It can be paid with no other device").await;
    resident.capture_view("reserve-balance").await;

    network.nodes[1..VENDOR].iter_mut().for_each(Node::kill);
    let invoice = vendor.request_payment("10").await;
    resident.click_label("Pay").await;
    resident.enter_target(&invoice).await;
    resident.wait_for_text("Reserved at this payee").await;
    resident.capture_view("reserve-confirm").await;
    resident.click_label("Pay now").await;
    vendor.wait_for_text("Paid").await;
    for (label, text, name) in [
        ("Balance", "Incoming", "reserve-vendor"),
        ("Channels", "Not yet in your balance", "reserve-customers"),
    ] {
        vendor.click_label(label).await;
        vendor.wait_for_text(text).await;
        vendor.capture_view(name).await;
    }

    network.nodes[1..VENDOR].iter_mut().for_each(Node::start);
    resident.click_label("Balance").await;
    wait_for_redemption(&network.nodes[0]);
    resident.client.refresh().await.unwrap();
    for label in ["Close this reservation", "Return the unspent money"] {
        resident.click_label(label).await;
    }
    resident.find_element("//p[@class='amount'][.='89.97']").await;
    assert_eq!(network.get_idle_balances()[VENDOR], DEPOSIT_CENTS + 1000);
}
