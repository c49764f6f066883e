//! Payments whose first hop is a hub channel.

use std::time::Duration;

use meshpay_base::NodeKind;
use meshpay_node::PowerMode;
use meshpay_node::api::{PayRequest, Request, Wait};
use meshpay_protocol::{Amount, FailureReason, Path, PaymentStatus};
use meshpay_testnet::{DEPOSIT_CENTS, DiskState, FEE_CENTS, NodeIndex, Setup, TestNetwork};

const PAYER: NodeIndex = 0;
/// A phone that the payer's only channel leads to.
const RELAY: NodeIndex = 1;
const HUB: NodeIndex = 2;
const SECOND_HUB: NodeIndex = 3;
/// Has a channel with each hub.
const VENDOR: NodeIndex = 4;
/// Has a channel only with the second hub.
const FAR_VENDOR: NodeIndex = 5;
const HUB_CENTS: u64 = 2000;

/// Starts a market in which every node hears the payer and both hubs.
fn start_market() -> TestNetwork {
    start_market_with(PowerMode::Relay)
}

fn start_market_with(payer_mode: PowerMode) -> TestNetwork {
    let channels = [
        [PAYER, RELAY],
        [RELAY, HUB],
        [RELAY, SECOND_HUB],
        [HUB, SECOND_HUB],
        [HUB, VENDOR],
        [SECOND_HUB, VENDOR],
        [SECOND_HUB, FAR_VENDOR],
    ];
    let payer_links = [HUB, SECOND_HUB, VENDOR, FAR_VENDOR].map(|node| [PAYER, node]);
    let links = [&channels[..], &payer_links, &[[HUB, FAR_VENDOR]]].concat();
    let mut setup = Setup { links, ..Setup::create(6, &channels) };
    [RELAY, VENDOR].into_iter().for_each(|node| setup.configs[node].kind = NodeKind::Phone);
    setup.configs[PAYER].power.mode = payer_mode;
    setup.start()
}

/// Silences the relay two links away, while the mesh still reports a path to it.
fn suspend_relay(network: &mut TestNetwork) {
    network.disconnect_nodes([PAYER, RELAY]);
    network.advance_time(Duration::from_secs(10));
    network.pay_invoice(PAYER, RELAY, 1);
    network.advance_time(Duration::from_secs(2));
    network.set_overloaded(RELAY, true);
}

/// Pays a new invoice of `payee`. Returns the payment's path and duration.
#[track_caller]
fn pay_vendor(network: &mut TestNetwork, payee: NodeIndex, cents: u64) -> (Path, Duration) {
    let start = network.get_now().monotonic;
    let status = network.pay_invoice(PAYER, payee, cents).status;
    let PaymentStatus::Saved { path: Some(path), .. } = status else { panic!("{status:?}") };
    (path, network.get_now().monotonic - start)
}

#[test]
fn hub_pays_vendors_while_the_relay_under_it_is_off() {
    let mut network = start_market();
    let id = network.open_hub_channel(PAYER, HUB, HUB_CENTS);
    network.stop_node(RELAY);
    network.advance_time(Duration::from_secs(1));
    for (vendor, hop_count) in [(VENDOR, 2), (FAR_VENDOR, 3)] {
        let (path, duration) = pay_vendor(&mut network, vendor, 300);
        assert_eq!((path.hub_reservation, path.nodes.len()), (Some(id), hop_count));
        assert!(duration < Duration::from_millis(300), "duration is {duration:?}");
    }
    network.restart_node(RELAY, DiskState::Intact);
    network.send_request(PAYER, Request::CloseReservation { id }).unwrap();
    let balances = network.get_idle_balances();
    // The relay's fee for 20.00 is 0.02, and its share of 6.06 rounds down.
    assert_eq!(balances[PAYER], DEPOSIT_CENTS - 600 - 3 * FEE_CENTS);
    assert_eq!(balances[VENDOR..], [2 * DEPOSIT_CENTS + 300, DEPOSIT_CENTS + 300]);
}

#[test]
fn payer_that_has_just_booted_pays_through_its_hub() {
    let mut network = start_market();
    let id = network.open_hub_channel(PAYER, HUB, HUB_CENTS);
    network.stop_node(RELAY);
    network.restart_node(PAYER, DiskState::Intact);
    let (path, duration) = pay_vendor(&mut network, FAR_VENDOR, 300);
    assert_eq!(path.hub_reservation, Some(id));
    assert!(duration < Duration::from_secs(1), "duration is {duration:?}");
}

#[test]
fn first_payment_after_a_reboot_of_the_hub_is_repeated_at_once() {
    let mut network = start_market();
    network.open_hub_channel(PAYER, HUB, HUB_CENTS);
    network.stop_node(RELAY);
    network.restart_node(HUB, DiskState::Intact);
    network.advance_time(Duration::from_secs(30));
    let (path, duration) = pay_vendor(&mut network, VENDOR, 300);
    assert_eq!(path.nodes.len(), 2);
    assert!(duration < Duration::from_millis(500), "duration is {duration:?}");
}

#[test]
fn no_lock_goes_to_a_sleeping_phone_while_a_hub_can_pay() {
    let mut network = start_market_with(PowerMode::Leaf);
    // The ordinary route is as short as the hub's.
    network.open_hub_channel(PAYER, HUB, HUB_CENTS);
    suspend_relay(&mut network);
    pay_vendor(&mut network, FAR_VENDOR, HUB_CENTS - 100);
    assert!(!network.list_channels(PAYER)[0].is_pending);
}

#[test]
fn second_hub_pays_when_the_first_is_silent() {
    for silent_hub in [HUB, SECOND_HUB] {
        let mut network = start_market();
        let ids = [HUB, SECOND_HUB].map(|hub| network.open_hub_channel(PAYER, hub, HUB_CENTS));
        network.stop_node(RELAY);
        network.set_overloaded(silent_hub, true);
        let mut durations = [(); 4].map(|()| {
            let (path, duration) = pay_vendor(&mut network, VENDOR, 300);
            assert_eq!(path.hub_reservation, Some(ids[usize::from(silent_hub == HUB)]));
            duration.as_millis()
        });
        durations.sort();
        assert!(durations[2] < 300 && durations[3] < 1500, "durations are {durations:?}");
    }
}

#[test]
fn payment_is_split_among_hub_channels_at_one_hub_and_at_two() {
    for hubs in [[HUB, HUB], [HUB, SECOND_HUB]] {
        let mut network = start_market();
        let mut ids = hubs.map(|hub| Some(network.open_hub_channel(PAYER, hub, HUB_CENTS / 2)));
        network.stop_node(RELAY);
        network.advance_time(Duration::from_secs(30));
        let (path, _) = pay_vendor(&mut network, VENDOR, HUB_CENTS * 3 / 4);
        let mut used_ids = Vec::from_iter(path.parts.iter().map(|part| part.hub_reservation));
        ids.sort();
        used_ids.sort();
        assert_eq!(used_ids, ids);
    }
}

#[test]
fn payment_to_an_address_is_split_among_hubs_while_a_wider_channel_is_out_of_reach() {
    let mut network = start_market();
    for hub in [HUB, SECOND_HUB] {
        network.open_hub_channel(PAYER, hub, HUB_CENTS / 2);
    }
    network.stop_node(RELAY);
    network.advance_time(Duration::from_secs(30));
    let address = network.get_address(VENDOR);
    let request = network.build_pay_request(&address, Some(HUB_CENTS * 3 / 4));
    let status = network.send_payment(PAYER, request).status;
    let PaymentStatus::Saved { path: Some(path), .. } = status else { panic!("{status:?}") };
    assert_eq!(path.parts.len(), 2);
}

#[test]
fn max_fee_covers_the_hub_and_the_relays_under_it() {
    let mut network = start_market();
    network.open_hub_channel(PAYER, HUB, HUB_CENTS);
    network.stop_node(RELAY);
    network.advance_time(Duration::from_secs(30));
    // The whole capacity costs the relay's whole fee.
    let (_, invoice) = network.create_invoice(VENDOR, HUB_CENTS - FEE_CENTS);
    let fee = Amount(2 * FEE_CENTS);
    assert_eq!(network.request_quote(PAYER, &invoice, None, None).map(|it| it.fee), Ok(fee));
    for max_fee in [Amount(fee.0 - 1), fee] {
        let mut request = network.build_pay_request(&invoice, None);
        request.max_fee = Some(max_fee);
        match network.send_payment(PAYER, request).status {
            PaymentStatus::Saved { path, .. } => assert_eq!([path.unwrap().fee, max_fee], [fee; 2]),
            PaymentStatus::Failed(reason, _) => {
                assert_eq!(reason, FailureReason::FeeAboveLimit { fee, max_fee })
            }
            status => panic!("{status:?}"),
        }
    }
}

#[test]
fn remote_payment_to_an_address_goes_through_a_hub() {
    let mut network = start_market();
    let id = network.open_hub_channel(PAYER, HUB, HUB_CENTS);
    network.stop_node(RELAY);
    network.disconnect_nodes([PAYER, FAR_VENDOR]);
    let address = network.get_address(FAR_VENDOR);
    for skips_reservations in [true, false] {
        let mut request = network.build_pay_request(&address, Some(300));
        request.skips_reservations = skips_reservations;
        let hub_reservation = match network.send_payment(PAYER, request).status {
            PaymentStatus::Saved { path, .. } => path.unwrap().hub_reservation,
            _ => None,
        };
        assert_eq!(hub_reservation, (!skips_reservations).then_some(id));
    }
}

#[test]
fn hub_channel_is_in_no_address_and_no_table() {
    let mut network = start_market();
    let get_views = |network: &mut TestNetwork| {
        let counts =
            Vec::from_iter((0..6).map(|it| network.get_info(it).statistics.known_channel_count));
        (counts, network.get_address(PAYER).len())
    };
    network.advance_time(Duration::from_secs(600));
    let expected = get_views(&mut network);
    network.open_hub_channel(PAYER, HUB, HUB_CENTS);
    network.stop_node(RELAY);
    pay_vendor(&mut network, VENDOR, 300);
    network.restart_node(RELAY, DiskState::Intact);
    network.advance_time(Duration::from_secs(600));
    assert_eq!(get_views(&mut network), expected);
}

#[test]
fn split_avoids_a_silent_hub_within_one_round_of_probes() {
    for silent_hub in [HUB, SECOND_HUB] {
        let mut network = start_market();
        for hub in [HUB, HUB, SECOND_HUB, SECOND_HUB] {
            network.open_hub_channel(PAYER, hub, HUB_CENTS / 2);
        }
        network.stop_node(RELAY);
        network.advance_time(Duration::from_secs(30));
        network.set_overloaded(silent_hub, true);
        let (path, duration) = pay_vendor(&mut network, VENDOR, HUB_CENTS * 3 / 4);
        assert!(
            path.part_count == 2 && duration < Duration::from_millis(500),
            "{path:?} in {duration:?}"
        );
    }
}

#[test]
fn hub_pays_while_a_voucher_waits_behind_an_undecided_one() {
    let mut network = start_market();
    let id = network.open_reservation(PAYER, VENDOR, HUB_CENTS);
    let reservation = network.list_reservations(PAYER).into_iter().find(|view| view.id == id);
    let is_under_hub = reservation.unwrap().path.unwrap().nodes[1] == network.get_info(HUB).address;
    let [last_relay, hub] = if is_under_hub { [HUB, SECOND_HUB] } else { [SECOND_HUB, HUB] };
    let hub_id = network.open_hub_channel(PAYER, hub, HUB_CENTS);
    [RELAY, last_relay].into_iter().for_each(|node| network.stop_node(node));
    network.advance_time(Duration::from_secs(30));

    // The vendor restarts before the commit arrives, and decides it only after its last relay has answered.
    let (_, invoice) = network.create_invoice(VENDOR, 100);
    let request = PayRequest { wait: Wait::Decided, ..network.build_pay_request(&invoice, None) };
    let first_id = network.send_payment(PAYER, request).order.id;
    network.restart_node(VENDOR, DiskState::Intact);
    network.advance_time(Duration::from_secs(10));
    assert!(matches!(network.get_payment_status(PAYER, first_id), PaymentStatus::Committed { .. }));

    let (path, duration) = pay_vendor(&mut network, VENDOR, 300);
    assert_eq!(path.hub_reservation, Some(hub_id));
    assert!(duration < Duration::from_secs(2), "duration is {duration:?}");
}
