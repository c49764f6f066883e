//! A hub that loses its disk gets the funder's vouchers back from its vendors (H5d, H6a to H6c).

use std::fs;

use crate::support::network::{DEPOSIT_CENTS, FEE_CENTS, Network};
use crate::support::process::wait_until;

const PRICE_CENTS: i64 = 350;
const PAYMENT_COUNT: usize = 3;

/// The indices of the nodes. The links form a line in that order, so a node that stops must be at one of its ends.
#[derive(Clone, Copy)]
struct Market {
    resident: usize,
    relay: usize,
    hub: usize,
    vendors: [usize; 2],
}

/// Pays through the hub while the relay is stopped. Then stops the resident and the hub, and deletes the stores of `wiped_nodes`.
fn start_with_unredeemed_payments(market: Market, wiped_nodes: &[usize]) -> Network {
    let Market { resident, relay, hub, vendors } = market;
    let channels = [[resident, relay], [relay, hub], [hub, vendors[0]], [hub, vendors[1]]];
    let mut network = Network::start(5, &channels);
    let address = network.nodes[hub].get_address();
    network.nodes[resident].run_json(&["reservation", "automatic", "off"]);
    network.nodes[resident].run_json(&["reservation", "open", "--hub", &address, "20.00"]);
    network.nodes[relay].kill();
    for vendor in vendors.into_iter().cycle().take(PAYMENT_COUNT) {
        let payment = network.pay_invoice(resident, vendor, &format!("{PRICE_CENTS}c"));
        assert!(payment["hub_reservation_id"].is_string(), "{payment}");
    }
    [resident, hub].into_iter().for_each(|node| network.nodes[node].kill());
    for &node in wiped_nodes {
        fs::remove_dir_all(network.nodes[node].home.get_data_directory()).unwrap();
    }
    network
}

/// Waits until the hub has all that it has forwarded, and its fees. A channel that has not resumed shows its deposit.
fn wait_until_paid(network: &Network, hub: usize) {
    let expected_cents = 3 * DEPOSIT_CENTS + PAYMENT_COUNT as i64 * FEE_CENTS;
    wait_until("the hub has redeemed all that it has forwarded", || {
        network.nodes[hub].get_balance() == expected_cents
    });
}

#[test]
#[ignore = "slow"]
fn hub_without_its_store_is_paid_although_the_funder_never_returns() {
    let market = Market { resident: 0, hub: 1, vendors: [2, 3], relay: 4 };
    let mut network = start_with_unredeemed_payments(market, &[market.hub]);
    [market.hub, market.relay].into_iter().for_each(|node| network.nodes[node].start());
    wait_until_paid(&network, market.hub);
}

#[test]
#[ignore = "slow"]
fn hub_without_its_store_is_paid_although_the_funder_has_lost_its_store_too() {
    let market = Market { relay: 0, resident: 1, hub: 2, vendors: [3, 4] };
    let Market { resident, relay, hub, vendors } = market;
    let mut network = start_with_unredeemed_payments(market, &[resident, hub]);
    vendors.into_iter().for_each(|vendor| network.nodes[vendor].kill());
    [hub, relay, resident].into_iter().for_each(|node| network.nodes[node].start());
    wait_until("both ends have recovered the reservation, and the resident closes it", || {
        let [funded, received] =
            [resident, hub].map(|node| network.nodes[node].run_json(&["reservation", "list"]));
        funded[0]["phase"] == "closing" && received[0]["is_hub"] == true
    });
    vendors.into_iter().for_each(|vendor| network.nodes[vendor].start());
    wait_until_paid(&network, hub);
}
