//! The messages of a reservation that only internet links along its path can carry.

use std::time::Duration;

use crate::api::http::send_request;
use crate::recovery::voucher_draws::{
    CHANNELS, count_unfinished_reservations, insert_internet_links, open_reservation,
};
use crate::support::committed_payment::PAYER;
use crate::support::network::Network;
use crate::support::process::wait_until;

#[test]
#[ignore = "slow"]
fn close_request_is_repeated_when_the_internet_link_of_the_first_hop_returns() {
    let mut network = Network::start(4, &CHANNELS);
    network.nodes[PAYER].run_json(&["reservation", "automatic", "off"]);
    let (id, kiosk_index) = open_reservation(&network, 2000);
    let links = insert_internet_links(&mut network);
    links[kiosk_index].cut();
    let payer = &network.nodes[PAYER];
    wait_until("the link is down", || {
        payer.run_json(&["status"])["node"]["statistics"]["link_count"] == 1
    });
    send_request(payer, "POST", &format!("/v1/reservations/{id}/close"), "{}");
    links[kiosk_index].set_delay(Duration::ZERO);
    wait_until("the reservation has closed", || count_unfinished_reservations(payer) == 0);
}
