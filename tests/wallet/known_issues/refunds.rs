//! A refund that waits for a payout which the vendor has not seen (`journal/refund-beside-frozen-channel.md`).

use std::thread::sleep;
use std::time::Duration;

use crate::frozen_channels::{VENDOR, restart_vendor, start_with_unseen_payout};
use crate::network::get_text;

#[test]
#[should_panic(expected = "a channel peer has not answered since it started")]
fn refund_does_not_wait_for_a_channel_that_was_paid_out_before_the_sale() {
    let mut network = start_with_unseen_payout();
    let id = get_text(&network.pay_invoice(0, VENDOR, "2.00")["id"]);
    restart_vendor(&mut network);
    // Node 2 has time to answer the resume.
    sleep(Duration::from_secs(3));
    network.nodes[VENDOR].run_json(&["refund", &id]);
}
