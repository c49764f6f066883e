//! Known issues of the takings.

use crate::network::{Network, get_text};
use crate::repeats::erase_history;

#[test]
#[should_panic(expected = "a received refund counts as a sale")]
fn refund_of_a_lost_purchase_is_no_sale() {
    let mut network = Network::start_line(3);
    network.nodes[0].run_json(&["reservation", "automatic", "off"]);
    let id = get_text(&network.pay_invoice(0, 2, "4.00")["id"]);
    erase_history(&mut network);
    network.nodes[2].run_json(&["refund", &id]);
    let takings = network.nodes[0].run_json(&["takings"]);
    assert_eq!(takings["amount_cents"], 0, "a received refund counts as a sale");
}
