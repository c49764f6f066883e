//! Known issues of the takings (`journal/bugs/refund-of-a-lost-purchase.md`).

use meshpay_runtime::model::derive_payment_ids;

use crate::recovery::lost_purchases::lose_purchase;
use crate::support::network::get_text;

/// The vendor pays with the refund's id but without its token, as release 0.3 did.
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
