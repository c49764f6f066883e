//! Known issues of the takings (`journal/refund-of-a-lost-purchase.md`).

use meshpay_protocol::{Amount, Identity, PaymentId, Receipt, Terms};
use meshpay_runtime::model::derive_payment_ids;

use crate::lost_purchases::lose_purchase;
use crate::network::get_text;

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

/// The customer signs a receipt of a payment that the vendor never made (`journal/sale-labeled-as-a-refund.md`).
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
