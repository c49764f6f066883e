//! Refunds at a wallet that has lost history.

use std::fs;
use std::thread::{scope, sleep};
use std::time::Duration;

use meshpay_protocol::{Amount, Identity, PaymentId, Receipt, Terms};
use rustix::process::Signal;
use serde_json::json;

use crate::api::deadlines::pause_node;
use crate::api::http::send_request;
use crate::cli::outcomes::wipe_store;
use crate::ledger::closes::find_channel;
use crate::recovery::disk_images::copy_as_image;
use crate::support::network::{DEPOSIT_CENTS, Network, get_text};
use crate::support::process::{assert_contains, wait_until};

/// Returns a network whose node 0 has lost the record of a purchase of `amount` at node 2, and its id.
pub fn lose_purchase(
    channels: &[[usize; 2]],
    node_count: usize,
    amount: &str,
) -> (Network, String) {
    let mut network = Network::start(node_count, channels);
    network.nodes[0].run_json(&["reservation", "automatic", "off"]);
    let id = get_text(&network.pay_invoice(0, 2, amount)["id"]);
    // A channel's last state would return the purchase, or the sale of 0.01 that follows it.
    // `--max-fee=0` keeps a hedged attempt from taking other channels.
    let pay_directly = |payer: usize, payee: usize| {
        let (_, invoice) = network.nodes[payee].create_invoice("0.01", "");
        network.nodes[payer].run_json(&["pay", &invoice, "--max-fee=0"]);
    };
    for &[_, peer] in channels.iter().filter(|ends| ends[0] == 0) {
        pay_directly(peer, 0);
        network.wait_until_idle();
        pay_directly(0, peer);
    }
    network.wait_until_idle();
    wipe_store(&mut network.nodes[0]);
    network.wait_until_idle();
    (network, id)
}

fn check_refund_is_no_sale(network: &Network) {
    wait_until("the refund is in the history", || {
        network.nodes[0].run_json(&["history"])["entries"][0]["kind"] == "received"
    });
    let takings = network.nodes[0].run_json(&["takings"]);
    assert_eq!(takings["amount_cents"], 0, "a received refund counts as a sale");
    assert_contains(
        &takings["warnings"].to_string(),
        "in refunds of purchases of which this wallet has no record",
    );
}

#[test]
fn refund_of_a_lost_purchase_is_no_sale() {
    let (mut network, id) = lose_purchase(&[[0, 1], [1, 2]], 3, "4.00");
    let refund_id = get_text(&network.nodes[2].run_json(&["refund", &id])["id"]);
    check_refund_is_no_sale(&network);
    network.nodes[0].run(&["refund", &refund_id, "--force"]).expect_error(1, "cannot be refunded");

    // Another payment with the same payer, amount and memo is a sale, also after a restart.
    let memo = format!("--memo=Refund of payment {id:.8}");
    network.nodes[2].run_json(&["pay", &network.nodes[0].get_address(), "4.00", &memo]);
    network.wait_until_idle();
    network.nodes[0].kill();
    network.nodes[0].start();
    assert_eq!(network.nodes[0].run_json(&["takings"])["amount_cents"], 400);
}

#[test]
fn split_refund_of_a_lost_purchase_is_no_sale() {
    let (network, id) = lose_purchase(&[[0, 1], [1, 2], [0, 3], [3, 2]], 4, "150.00");
    // Neither channel of node 2 can then carry the refund alone.
    let channels = network.nodes[2].run_json(&["channel", "list"]);
    for channel in channels.as_array().unwrap() {
        let peer = network
            .nodes
            .iter()
            .find(|node| node.run_json(&["status"])["node"]["key"] == channel["peer_key"]);
        let amount = format!("{}c", channel["own_balance_cents"].as_i64().unwrap() - 10_000);
        network.nodes[2].run_json(&["pay", &peer.unwrap().get_address(), &amount]);
    }
    assert_eq!(network.nodes[2].run_json(&["refund", &id])["part_count"], 2);
    check_refund_is_no_sale(&network);
}

#[test]
fn refund_of_a_lost_purchase_by_a_voucher_is_no_sale() {
    let (network, id) = lose_purchase(&[[0, 1], [1, 2]], 3, "4.00");
    network.nodes[2].run_json(&["reservation", "open", &network.nodes[0].get_address(), "5.00"]);
    let refund = network.nodes[2].run_json(&["refund", &id]);
    assert!(refund["parts"][0]["reservation_id"].is_string(), "{refund}");
    check_refund_is_no_sale(&network);
}

#[test]
fn refund_after_an_older_loss_is_prepared_once_the_channel_peer_answers() {
    let mut network = Network::start_line(3);
    network.nodes[0].run_json(&["reservation", "automatic", "off"]);
    network.pay_invoice(2, 0, "1.00");
    network.wait_until_idle();
    wipe_store(&mut network.nodes[2]);
    network.wait_until_idle();
    let receipt = network.pay_invoice(0, 2, "4.00")["receipt"].clone();
    network.wait_until_idle();
    network.nodes.iter_mut().for_each(|node| node.kill());
    let [_, relay, vendor] = &mut network.nodes[..] else { unreachable!() };
    vendor.start();
    let body = json!({ "text": receipt }).to_string();
    // The timeout exceeds that of `send_request`, so the test fails if the node waits for the payer.
    let response = scope(|scope| {
        let request =
            scope.spawn(|| send_request(vendor, "POST", "/v1/refunds?timeout_ms=600000", &body));
        sleep(Duration::from_secs(1));
        relay.start();
        request.join().unwrap()
    });
    assert_eq!(response.parse_json()["warnings"], json!([]), "{response:?}");
}

#[test]
fn id_of_a_refund_to_another_wallet_marks_no_payment() {
    let (network, _) = lose_purchase(&[[0, 1], [1, 2]], 3, "4.00");
    let (vendor, customer) = (&network.nodes[0], &network.nodes[2]);
    let body = json!({ "text": network.pay_invoice(1, 2, "5.00")["receipt"] }).to_string();
    let id = get_text(&send_request(customer, "POST", "/v1/refunds", &body).parse_json()["id"]);
    customer.run_json(&["pay", &vendor.get_address(), "5.00", "--id", &id]);
    network.wait_until_idle();
    assert_eq!(vendor.run_json(&["takings"])["amount_cents"], 500, "the sale counts as a refund");
}

/// The customer signs a receipt of a payment that the vendor never made.
#[test]
fn refund_of_a_forged_receipt_is_a_sale() {
    let (network, _) = lose_purchase(&[[0, 1], [1, 2]], 3, "4.00");
    let (vendor, customer) = (&network.nodes[0], &network.nodes[2]);
    let genuine: Receipt = get_text(&network.pay_invoice(0, 2, "1.00")["receipt"]).parse().unwrap();
    let terms = Terms { payment_id: PaymentId([7; 16]), amount: Amount(500), ..genuine.terms };
    let identity = Identity::from_seed(&customer.home.read_seed().unwrap());
    customer.run_json(&["refund", &Receipt::sign(&identity, terms).to_string(), "--force"]);
    network.wait_until_idle();
    assert_eq!(vendor.run_json(&["takings"])["amount_cents"], 500, "the sale counts as a refund");
}

#[test]
fn refund_of_a_lost_purchase_is_no_sale_although_the_vendor_restarts_before_paying_it() {
    let (mut network, sale_id) = lose_purchase(&[[0, 1], [1, 2]], 3, "4.00");
    let vendor = &mut network.nodes[2];
    let history = vendor.run_json(&["history"]);
    let sale = history["entries"].as_array().unwrap().iter().find(|it| it["kind"] == "received");
    let body = json!({ "text": sale.expect(&sale_id)["receipt"] }).to_string();
    let refund = send_request(vendor, "POST", "/v1/refunds", &body).parse_json();
    vendor.kill();
    vendor.start();
    wait_until("the channel has resumed", || vendor.is_idle());
    let [target, id] = ["target", "id"].map(|field| get_text(&refund[field]));
    vendor.run_json(&["pay", &target, "4.00", "--id", &id]);
    let takings = network.nodes[0].run_json(&["takings"]);
    assert_eq!(takings["amount_cents"], 0, "a received refund counts as a sale");
}

/// Node 1 buys through node 0, boots from an earlier image, and gets the refund through node 2.
#[test]
fn refund_of_a_lost_purchase_is_no_sale_although_the_loss_is_detected_later() {
    let mut network = Network::start(4, &[[0, 1], [0, 3], [1, 2], [2, 3]]);
    network.nodes[1].run_json(&["reservation", "automatic", "off"]);
    network.nodes[3].run_json(&["reservation", "automatic", "off"]);
    network.pay_invoice(1, 2, &format!("{DEPOSIT_CENTS}c"));
    network.wait_until_idle();
    let home = network.nodes[1].home.get_directory().to_owned();
    let image = home.with_extension("image");
    pause_node(&network.nodes[1]);
    copy_as_image(&home, &image);
    network.nodes[1].get_process().send_signal(Signal::CONT);
    let sale_id = get_text(&network.pay_invoice(1, 3, "4.00")["id"]);
    // The channel's last state would return the purchase.
    for _ in 0..2 {
        network.wait_until_idle();
        network.pay_invoice(1, 0, "0.01");
    }
    network.wait_until_idle();
    network.nodes[..2].iter_mut().for_each(|node| node.kill());
    fs::remove_dir_all(&home).unwrap();
    fs::rename(image, home).unwrap();
    network.nodes[1].start();
    wait_until("a channel has resumed", || find_channel(&network, 1, 2)["phase"] == "open");
    wait_until("the refund is saved", || {
        network.nodes[3].run(&["refund", &sale_id]).code == Some(0)
    });
    network.nodes[0].start();
    wait_until("the loss is detected", || {
        network.nodes[1].run_json(&["status"])["node"]["history"] == "lost"
    });
    let takings = network.nodes[1].run_json(&["takings"]);
    assert_eq!(takings["amount_cents"], 0, "a received refund counts as a sale");
}

/// The token of a purchase verifies for every id with the prefix of its refund.
#[test]
fn token_of_a_lost_purchase_marks_only_one_refund() {
    let (network, sale_id) = lose_purchase(&[[0, 1], [1, 2]], 3, "4.00");
    let refund_id = get_text(&network.nodes[2].run_json(&["refund", &sale_id])["id"]);
    let other_id = format!("{refund_id:.16}{:016}", 0);
    network.nodes[2].run_json(&["pay", &network.nodes[0].get_address(), "4.00", "--id", &other_id]);
    network.wait_until_idle();
    assert_eq!(network.nodes[0].run_json(&["takings"])["amount_cents"], 400);
}
