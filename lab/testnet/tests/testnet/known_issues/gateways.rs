//! A close that needs both ends at the ledger.

use meshpay_node::api::{CloseMode, Request};
use meshpay_protocol::ChannelPhase;

use super::*;

const PAYER: NodeIndex = 0;
const KIOSK: NodeIndex = 1;
const VENDOR: NodeIndex = 2;

#[test]
#[should_panic(expected = "the close waits for the payer's own sync")]
fn close_with_a_reservation_needs_one_end_at_the_ledger_although_that_is_no_gateway() {
    let [control, actual] = [true, false].map(|is_gateway| {
        let mut setup = Setup::create_line(3);
        setup.configs[KIOSK].is_gateway = is_gateway;
        let mut network = setup.start();
        network.open_reservation(PAYER, VENDOR, 200);
        network.stop_node(VENDOR);
        network.set_ledger_reachable(KIOSK, true);
        let id = get_channel(&mut network, [KIOSK, PAYER]).id;
        let request = Request::CloseChannel { id, mode: CloseMode::Cooperative };
        network.send_request(KIOSK, request).unwrap();
        network.advance_time(HOUR);
        matches!(get_channel(&mut network, [KIOSK, PAYER]).phase, ChannelPhase::Closed { .. })
    });
    assert!(control);
    assert!(actual, "the close waits for the payer's own sync");
}
