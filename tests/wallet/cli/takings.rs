//! The takings depend neither on the order of the history nor on the intervals of a span.

use meshpay_runtime::model::derive_payment_ids;
use serde_json::{Value, json};

use crate::api::http::send_request;
use crate::cli::outcomes::pay_until_committed;
use crate::support::link::Link;
use crate::support::network::{Network, Node, PAYMENT_ID, get_text};

/// The counts of sales and refunds, and the net amount.
fn summarize_takings(node: &Node) -> Value {
    let takings = node.run_json(&["takings"]);
    json!([takings["count"], takings["refund_count"], takings["net_cents"]])
}

/// The refund's id is known in advance, so the vendor's payment with it precedes the purchase at both ends.
#[test]
fn refund_that_precedes_its_sale_in_the_history_is_linked_at_both_ends() {
    let mut network = Network::start_line(2);
    let link = Link::insert(&mut network, [0, 1]);
    let (customer, vendor) = (&network.nodes[0], &network.nodes[1]);
    let key = get_text(&customer.run_json(&["status"])["node"]["key"]).parse().unwrap();
    let refund_id = derive_payment_ids("refund", key, 0, PAYMENT_ID)[0].to_string();
    vendor.run_json(&["pay", &customer.get_address(), "4.00", "--id", &refund_id]);
    network.wait_until_idle();

    let (_, invoice) = vendor.create_invoice("4.00", "");
    let mut payment = pay_until_committed(&network, &link, &invoice);
    assert_eq!(summarize_takings(customer), json!([0, 0, 0]), "the refund counts as a sale");
    link.set_delay(std::time::Duration::ZERO);
    payment.wait_for_exit();
    customer.wait_for_payment_status(PAYMENT_ID, "saved");
    network.wait_until_idle();

    for (node, expected) in network.nodes.iter_mut().zip([[0, 0, 0], [1, 1, 0]]) {
        // The second round builds the index from the whole history at once.
        for _ in 0..2 {
            assert_eq!(summarize_takings(node), json!(expected));
            let entries = &node.run_json(&["history"])["entries"];
            assert_eq!(entries[0]["refunded_by"], refund_id);
            assert_eq!(entries[1]["refund_of"], PAYMENT_ID);
            node.kill();
            node.start();
        }
    }
    network.nodes[0].run(&["refund", &refund_id, "--force"]).expect_error(1, "cannot be refunded");
}

#[test]
fn span_of_the_takings_is_exact_to_the_second() {
    let network = Network::start_line(2);
    network.pay_invoice(0, 1, "1.00");
    network.wait_until_idle();
    let vendor = &network.nodes[1];
    let time = vendor.run_json(&["history"])["entries"][0]["time"].as_u64().unwrap();
    for (span, expected_count) in [
        (format!("since={time}&until={}", time + 1), 1),
        (format!("since={}", time - 1), 1),
        (format!("since={}", time + 1), 0),
        (format!("until={time}"), 0),
        (format!("since={time}&until={}", time - 1), 0),
    ] {
        let takings = send_request(vendor, "GET", &format!("/v1/takings?{span}"), "").parse_json();
        assert_eq!(takings["amount_cents"], 100 * expected_count, "{span}");
        assert_eq!(takings["latest_sales"].as_array().unwrap().len(), expected_count, "{span}");
    }
}

#[test]
fn payment_that_fails_turns_no_sale_into_its_refund() {
    let mut network = Network::start_line(2);
    let [customer_address, vendor_address] = [0, 1].map(|it| network.nodes[it].get_address());
    let key = get_text(&network.nodes[1].run_json(&["status"])["node"]["key"]).parse().unwrap();
    let sale_id = derive_payment_ids("refund", key, 0, PAYMENT_ID)[0].to_string();
    network.nodes[0].run_json(&["pay", &vendor_address, "4.00", "--id", &sale_id]);
    network.wait_until_idle();
    network.nodes[0].kill();
    let vendor = &network.nodes[1];
    let request = json!({
        "id": PAYMENT_ID, "target": customer_address, "amount_cents": 400, "is_first": true,
        "wait": "none", "timeout_ms": 600_000
    });
    send_request(vendor, "POST", "/v1/payments", &request.to_string());
    assert_eq!(summarize_takings(vendor), json!([1, 0, 400]), "the sale counts as a refund");
    vendor.run(&["cancel", PAYMENT_ID]);
    assert_eq!(summarize_takings(vendor), json!([1, 0, 400]));
}
