//! Known issues of the takings (`journal/bugs/refund-of-a-lost-purchase.md`).

use std::fs;

use meshpay_protocol::{Amount, Identity, PaymentId, Receipt, Terms};
use meshpay_runtime::model::derive_payment_ids;
use rustix::process::Signal;
use serde_json::json;

use crate::api::deadlines::pause_node;
use crate::api::http::send_request;
use crate::ledger::closes::find_channel;
use crate::recovery::disk_images::copy_as_image;
use crate::recovery::lost_purchases::lose_purchase;
use crate::support::network::{DEPOSIT_CENTS, Network, get_text};
use crate::support::process::wait_until;

/// The vendor pays with the refund's id and an unmarked secret, as release 0.3 did.
#[test]
#[should_panic(expected = "a received refund counts as a sale")]
fn unmarked_refund_of_a_lost_purchase_is_no_sale() {
    let (network, sale_id) = lose_purchase(&[[0, 1], [1, 2]], 3, "4.00");
    let key = get_text(&network.nodes[0].run_json(&["status"])["node"]["key"]).parse().unwrap();
    let id = derive_payment_ids("refund", key, 0, &sale_id)[0].to_string();
    network.nodes[2].run_json(&["pay", &network.nodes[0].get_address(), "4.00", "--id", &id]);
    let takings = network.nodes[0].run_json(&["takings"]);
    assert_eq!(takings["amount_cents"], 0, "a received refund counts as a sale");
}

/// The customer signs a receipt of a payment that the vendor never made (`journal/bugs/sale-labeled-as-a-refund.md`).
#[test]
#[should_panic(expected = "the sale counts as a refund")]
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
#[should_panic(expected = "a received refund counts as a sale")]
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
#[should_panic(expected = "a received refund counts as a sale")]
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
