//! When a relay asks for the close of the automatic reservations that it forwards.

use std::time::Duration;

use meshpay_base::{LinkKind, NodeKind};
use meshpay_node::api::{PastPurchase, Request};
use meshpay_protocol::{Amount, ReservationPhase};
use meshpay_testnet::{LinkOptions, NodeIndex, Setup, TestNetwork};

const MINUTE: Duration = Duration::from_secs(60);
/// The kiosks 0 to 3 form a line. The funders and the buyer are peers of kiosk 0.
const VENDOR: NodeIndex = 4;
const BUYER: NodeIndex = 5;
const FUNDER_COUNT: usize = 14;
const RELAY_CENTS: u64 = 400_000;

fn list_open_cents(network: &mut TestNetwork) -> Vec<u64> {
    let views = network.list_reservations(VENDOR).into_iter();
    views.filter(|view| view.phase == ReservationPhase::Open).map(|view| view.capacity.0).collect()
}

/// Starts a connected town in which each funder has prepared at the vendor over the internet.
fn start_prepared_town() -> TestNetwork {
    let funders = BUYER + 1..=BUYER + FUNDER_COUNT;
    let mut channels = vec![[0, 1], [1, 2], [2, 3], [3, VENDOR], [BUYER, 0]];
    channels.extend(funders.clone().map(|funder| [funder, 0]));
    let mut setup = Setup::create(BUYER + FUNDER_COUNT + 1, &channels);
    for (index, config) in setup.configs.iter_mut().enumerate() {
        config.kind = if index < VENDOR { NodeKind::Kiosk } else { NodeKind::Phone };
    }
    for channel in &mut setup.channels {
        let cents = if funders.contains(&channel.nodes[0]) { 30_000 } else { 1_000_000 };
        channel.deposits = [Amount(cents), Amount(1_000_000)];
    }
    setup.channels[1].deposits[0] = Amount(RELAY_CENTS);
    // Without listings, the funders plan no hub.
    setup.configs[VENDOR].reservations.advertise = false;
    setup.links.clear();
    let mut network = setup.boot();
    for &ends in &channels {
        network.set_link(ends, LinkOptions { kind: LinkKind::Internet, ..LinkOptions::default() });
    }
    network.advance_time(MINUTE);
    for funder in funders {
        let purchase = PastPurchase { payee: network.get_address(VENDOR), amount: Amount(400) };
        let request = Request::Prepare { purchases: vec![purchase], is_dry_run: false };
        network.send_request(funder, request).unwrap();
    }
    network.advance_time(MINUTE);
    channels.iter().for_each(|ends| network.disconnect_nodes(*ends));
    channels.iter().for_each(|ends| network.connect_nodes(*ends));
    network.advance_time(2 * MINUTE);
    network
}

#[test]
fn relay_asks_for_no_close_while_its_balance_covers_many_payments() {
    let mut network = start_prepared_town();
    let open_cents = list_open_cents(&mut network);
    assert!(open_cents.len() >= FUNDER_COUNT, "{open_cents:?}");
    let reserved_cents: u64 = open_cents.iter().sum();

    let balance_cents = reserved_cents * 3 / 4;
    network.pay_invoice(BUYER, 3, RELAY_CENTS - reserved_cents - balance_cents);
    network.advance_time(2 * MINUTE);
    assert_eq!(list_open_cents(&mut network), open_cents);

    network.pay_invoice(BUYER, 3, balance_cents - 100);
    network.advance_time(2 * MINUTE);
    let open_count = list_open_cents(&mut network).len();
    assert!((1..open_cents.len()).contains(&open_count), "{open_count} reservations are open");
    network.pay_invoice(BUYER, 3, reserved_cents / 4);
}
