//! The reservations that wallets choose by themselves, and how they yield to payments.

use std::time::Duration;

use meshpay_base::{LinkKind, NodeKind};
use meshpay_node::api::{PastPurchase, Request};
use meshpay_protocol::{Amount, FundingPriority, PaymentStatus, ReservationPhase, ReservationView};
use meshpay_testnet::{LinkOptions, NodeIndex, Setup, TestNetwork};

const PAYER: NodeIndex = 0;
const MINUTE: Duration = Duration::from_secs(60);

fn list_open(network: &mut TestNetwork, node: NodeIndex) -> Vec<ReservationView> {
    let mut views = network.list_reservations(node);
    views.retain(|view| view.phase == ReservationPhase::Open);
    views
}

fn prepare_wallet(
    network: &mut TestNetwork,
    payer: NodeIndex,
    payee: NodeIndex,
    purchase_count: usize,
) {
    let purchase = PastPurchase { payee: network.get_address(payee), amount: Amount(400) };
    let request = Request::Prepare { purchases: vec![purchase; purchase_count], is_dry_run: false };
    network.send_request(payer, request).unwrap();
}

/// Starts a network whose only links are internet links between channel peers.
fn start_online(mut setup: Setup) -> TestNetwork {
    let channels = Vec::from_iter(setup.channels.iter().map(|channel| channel.nodes));
    setup.links.clear();
    let mut network = setup.boot();
    for ends in channels {
        network.set_link(ends, LinkOptions { kind: LinkKind::Internet, ..LinkOptions::default() });
    }
    network.advance_time(MINUTE);
    network
}

/// Ends the internet links of `channels`, and brings up `radio_links`.
fn start_outage(
    network: &mut TestNetwork,
    channels: &[[NodeIndex; 2]],
    radio_links: &[[NodeIndex; 2]],
) {
    channels.iter().for_each(|ends| network.disconnect_nodes(*ends));
    radio_links.iter().for_each(|ends| network.connect_nodes(*ends));
    network.advance_time(2 * MINUTE);
}

#[test]
fn prepared_wallet_finds_the_hub_of_a_market_and_pays_a_new_vendor_while_its_relay_is_off() {
    const RELAY: NodeIndex = 1;
    const HUB: NodeIndex = 2;
    const NEW_VENDOR: NodeIndex = 5;
    let channels = [[PAYER, RELAY], [RELAY, HUB], [HUB, 3], [HUB, 4], [HUB, NEW_VENDOR]];
    for use_hubs in [true, false] {
        let mut setup = Setup::create(6, &channels);
        [RELAY, 3, 4].into_iter().for_each(|node| setup.configs[node].kind = NodeKind::Phone);
        setup.configs[PAYER].reservations.use_hubs = use_hubs;
        let mut network = start_online(setup);
        for vendor in [[3; 12], [4; 12]].concat() {
            network.create_invoice(vendor, 400);
        }
        network.advance_time(MINUTE);
        prepare_wallet(&mut network, PAYER, 3, 1);
        network.advance_time(MINUTE);
        network.stop_node(RELAY);
        start_outage(
            &mut network,
            &channels,
            &[[PAYER, HUB], [HUB, NEW_VENDOR], [PAYER, NEW_VENDOR]],
        );

        let (_, invoice) = network.create_invoice(NEW_VENDOR, 300);
        let request = network.build_pay_request(&invoice, None);
        match network.send_payment(PAYER, request).status {
            PaymentStatus::Saved { path, .. } => {
                assert!(use_hubs && path.unwrap().hub_reservation.is_some())
            }
            status => assert!(!use_hubs, "{status:?}"),
        }
    }
}

#[test]
fn wallet_asks_for_the_hubs_of_a_vendor_after_a_slow_purchase() {
    let channels = [[PAYER, 1], [1, 2], [2, 3]];
    let mut network = Setup::create(4, &channels).start();
    for _ in 0..10 {
        network.create_invoice(3, 400);
        network.advance_time(MINUTE);
    }
    network.set_link(
        [1, 2],
        LinkOptions { delay: Duration::from_millis(900), ..LinkOptions::default() },
    );
    network.pay_invoice(PAYER, 3, 400);
    let hub_key = network.get_info(2).key;
    network.wait_until("the wallet has reserved at the hub", |network| {
        list_open(network, PAYER).iter().any(|view| view.is_routable && view.peer == hub_key)
    });
}

#[test]
fn relay_with_little_room_forwards_only_a_smaller_reservation_of_a_higher_priority() {
    let prepare_beside = |reserved_cents| {
        let mut setup = Setup::create(4, &[[PAYER, 1], [3, 1], [1, 2]]);
        setup.channels[0].deposits[0] = Amount(20_000);
        setup.configs.iter_mut().for_each(|config| config.funding.max_funder_percent = 100);
        let mut network = start_online(setup);
        network.open_reservation(3, 2, reserved_cents);
        prepare_wallet(&mut network, PAYER, 2, 1);
        network.advance_time(MINUTE);
        let [view] = &list_open(&mut network, PAYER)[..] else {
            panic!("expected one reservation")
        };
        (view.id.get_priority(), view.capacity)
    };
    let [roomy, crowded] = [100, 6000].map(prepare_beside);
    assert_eq!([roomy.0, crowded.0], [FundingPriority::Low, FundingPriority::High]);
    assert!(crowded.1 < roomy.1);
}

/// Starts a connected town, in which the payer has prepared at node 5 and also reserved there by hand.
/// Node 6 has a channel with the last kiosk, and much money. The payer has `payer_cents`.
fn start_prepared_town(payer_cents: u64, edit_setup: impl FnOnce(&mut Setup)) -> TestNetwork {
    let channels = [[PAYER, 1], [1, 2], [2, 3], [3, 4], [4, 5], [6, 1]];
    let mut setup = Setup::create(7, &channels);
    setup.configs[5].kind = NodeKind::Phone;
    setup.channels.iter_mut().for_each(|channel| channel.deposits = [Amount(1_000_000); 2]);
    setup.channels[0].deposits[0] = Amount(payer_cents);
    edit_setup(&mut setup);
    let mut network = start_online(setup);
    network.open_reservation(PAYER, 5, 100);
    prepare_wallet(&mut network, PAYER, 5, 1);
    network.advance_time(MINUTE);
    start_outage(&mut network, &channels, &channels);
    assert_eq!(list_open(&mut network, PAYER).len(), 2);
    network
}

#[test]
fn relay_that_lacks_funds_has_an_automatic_reservation_closed_and_leaves_the_users_own() {
    let mut network =
        start_prepared_town(30_000, |setup| setup.channels[2].deposits[0] = Amount(20_000));
    network.pay_invoice(6, 4, 5000);
    network.advance_time(MINUTE);
    assert_eq!(list_open(&mut network, PAYER).len(), 2);
    network.pay_invoice(6, 4, 12_000);
    network.advance_time(MINUTE);
    let capacities = list_open(&mut network, PAYER).into_iter().map(|view| view.capacity);
    assert_eq!(Vec::from_iter(capacities), [Amount(100)]);
    network.pay_invoice(6, 4, 2800);
}

#[test]
fn vendor_that_lacks_room_has_the_reservation_of_a_sleeping_customer_closed_when_it_wakes() {
    let mut network =
        start_prepared_town(30_000, |setup| setup.channels[4].deposits[0] = Amount(20_000));
    network.stop_node(PAYER);
    for cents in [400, 400, 400, 15_600, 100] {
        network.pay_invoice(6, 5, cents);
        network.advance_time(MINUTE);
    }
    let capacities = list_open(&mut network, 5).into_iter().map(|view| view.capacity);
    assert_eq!(Vec::from_iter(capacities), [Amount(100)]);
    network.restart_node(PAYER, meshpay_testnet::DiskState::Intact);
    network.wait_until("the automatic reservation has ended", |network| {
        network.list_reservations(5).len() == 1
    });
    network.pay_invoice(6, 5, 2900);
}

#[test]
fn preparation_halves_an_amount_that_exceeds_a_relays_share_for_one_funder() {
    for is_online in [false, true] {
        let mut setup = Setup::create_line(3);
        setup.channels[1].deposits[0] = Amount(2000);
        let mut network = if is_online { start_online(setup) } else { setup.start() };
        let planned_cents = network.prepare_reservation(PAYER, 2);
        let capacity = list_open(&mut network, PAYER)[0].capacity;
        assert!(
            planned_cents > 500 && (250..=500).contains(&capacity.0),
            "{planned_cents} {capacity}"
        );
    }
}
