//! What a wallet says of its own history.

use crate::disk_images::roll_back_across_channel;
use crate::network::Network;

#[test]
#[should_panic(expected = "the history lacks a sale")]
fn image_that_lacks_a_channel_does_not_call_its_history_complete() {
    let mut network = Network::start(3, &[[0, 1]]);
    roll_back_across_channel(&mut network, |network| _ = network.pay_invoice(2, 1, "3.00"));
    let history = &network.nodes[1].run_json(&["status"])["node"]["history"];
    assert_ne!(history, "complete", "the history lacks a sale");
}
