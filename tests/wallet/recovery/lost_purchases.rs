//! Refunds at a wallet that has lost history.

use std::thread::{scope, sleep};
use std::time::Duration;

use serde_json::json;

use crate::api::http::send_request;
use crate::cli::outcomes::wipe_store;
use crate::support::network::{Network, get_text};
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
    // A channel's last state would return the purchase.
    for &[_, peer] in channels.iter().filter(|ends| ends[0] == 0) {
        network.pay_invoice(peer, 0, "0.01");
        network.wait_until_idle();
        network.pay_invoice(0, peer, "0.01");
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
    assert_contains(&takings["warnings"].to_string(), "that payers marked as refunds");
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
