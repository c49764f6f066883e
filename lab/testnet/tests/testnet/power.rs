//! Power modes, and payments to and from phones that sleep.

use std::time::Duration;

use meshpay_node::api::{PayRequest, Request, Response, Wait};
use meshpay_node::{DeviceStatus, PowerMode, PowerState};
use meshpay_protocol::{Amount, InvoiceStatus, PaymentId, PaymentStatus, ReservationPhase};
use meshpay_testnet::{DiskState, Setup, TestNetwork};

const MINUTE: Duration = Duration::from_secs(60);
const PAYER: usize = 0;
const PAYEE: usize = 4;

/// Starts a line of nodes in which `leaves` never relay, and returns once those sleep.
fn start_with_leaves(mut setup: Setup, leaves: &[usize]) -> TestNetwork {
    leaves.iter().for_each(|&leaf| setup.configs[leaf].power.mode = PowerMode::Leaf);
    let mut network = setup.start();
    network.wait_until("the leaves sleep", |network| {
        leaves.iter().all(|&leaf| !network.is_radio_on(leaf))
    });
    network
}

fn is_relaying(network: &mut TestNetwork, node: usize) -> bool {
    network.get_info(node).power_state == PowerState::Relaying
}

#[test]
fn idle_leaf_has_no_timer_but_its_check_in_and_reads_do_not_wake_it() {
    let mut network = start_with_leaves(Setup::create_line(3), &[PAYER]);
    network.list_channels(PAYER);
    assert!(network.get_timer_delay(PAYER) > Some(28 * MINUTE));
    let awake_second_count = (0..2 * 3600)
        .filter(|_| {
            network.advance_time(Duration::from_secs(1));
            network.is_radio_on(PAYER)
        })
        .count();
    assert!((30..=60).contains(&awake_second_count), "awake for {awake_second_count} s in 2 hours");
}

#[test]
fn sleeping_leaves_wake_to_pay_an_invoice_and_sleep_again() {
    let mut network = start_with_leaves(Setup::create_line(4), &[PAYER, 3]);
    network.advance_time(10 * MINUTE);
    let start = network.get_now().monotonic;
    network.pay_invoice(PAYER, 3, 500);
    assert!(network.get_now().monotonic - start < Duration::from_secs(5));
    let awake_time = network.wait_until("the payer sleeps", |network| !network.is_radio_on(PAYER));
    assert!(awake_time < MINUTE, "awake for {awake_time:?}");
    let channels = network.list_channels(PAYER);
    assert!(channels.iter().all(|channel| channel.locks.is_empty() && !channel.is_pending));
}

#[test]
fn sleeping_payer_fails_its_payment_at_the_deadline() {
    let mut network = start_with_leaves(Setup::create_line(3), &[PAYER]);
    let target = network.get_address(2);
    network.stop_node(2);
    let request = network.build_pay_request(&target, Some(500));
    let request = PayRequest { timeout: 5 * MINUTE, wait: Wait::Decided, ..request };
    let start = network.get_now().monotonic;
    let status = network.send_payment(PAYER, request).status;
    assert!(matches!(status, PaymentStatus::Failed(..)), "{status:?}");
    assert!(network.get_now().monotonic - start <= 5 * MINUTE);
}

#[test]
fn sleeping_funder_fails_its_reservation_at_the_deadline() {
    let mut network = start_with_leaves(Setup::create_line(3), &[PAYER]);
    let target = network.get_address(2);
    [1, 2].into_iter().for_each(|node| network.stop_node(node));
    let (amount, timeout) = (Amount(500), MINUTE);
    let request =
        Request::OpenReservation { target, is_routable: false, amount, max_fee: None, timeout };
    network.send_request(PAYER, request).unwrap();
    network.advance_time(timeout + Duration::from_secs(1));
    let views = network.list_reservations(PAYER);
    assert!(matches!(views[0].phase, ReservationPhase::Failed(..)), "{views:?}");
    assert!(network.get_timer_delay(PAYER) > Some(20 * MINUTE));
}

#[test]
fn sleeping_payer_answers_its_quote_by_the_deadline() {
    let mut network = start_with_leaves(Setup::create_line(4), &[PAYER]);
    let target = network.get_address(3);
    network.set_link_cut([2, 3], true);
    let (start, timeout) = (network.get_now().monotonic, 2 * MINUTE);
    network.request_quote(PAYER, &target, Some(500), Some(timeout)).unwrap_err();
    assert!(network.get_now().monotonic - start <= timeout);
}

#[test]
fn sleeping_payee_expires_its_invoice_at_the_end_of_its_lifetime() {
    let mut network = start_with_leaves(Setup::create_line(3), &[2]);
    let (amount, memo, lifetime) = (Amount(500), String::new(), 20 * MINUTE);
    let response = network.send_request(2, Request::CreateInvoice { amount, memo, lifetime });
    let Ok(Response::Invoice(view)) = response else { panic!("{response:?}") };
    network.advance_time(lifetime + Duration::from_secs(1));
    assert!(!network.is_radio_on(2));
    assert_eq!(network.get_invoice_status(2, view.record.id), InvoiceStatus::Expired);
}

#[test]
fn phone_relays_while_its_battery_and_its_user_allow_it() {
    let mut network = Setup::create_line(3).start();
    for (mode, battery_percent, is_charging, is_relay_expected) in [
        (PowerMode::Auto, None, false, true),
        (PowerMode::Auto, Some(90), false, true),
        (PowerMode::Auto, Some(10), false, false),
        (PowerMode::Auto, Some(10), true, true),
        (PowerMode::Leaf, Some(100), true, false),
        (PowerMode::Relay, Some(10), false, true),
    ] {
        for node in [PAYER, 1] {
            network.send_request(node, Request::SetPowerMode(mode)).unwrap();
            let status = DeviceStatus { battery_percent, is_charging, ..DeviceStatus::default() };
            network.report_device_status(node, status);
        }
        network.advance_time(MINUTE);
        let states = [is_relaying(&mut network, PAYER), network.is_radio_on(PAYER)];
        assert_eq!(states, [is_relay_expected; 2], "{mode:?} at {battery_percent:?}%");
        assert!(is_relaying(&mut network, 1), "a kiosk has stopped relaying");
    }
}

#[test]
fn phone_that_its_system_suspends_relays_only_after_minutes_of_use() {
    let mut network = Setup::create_line(3).start();
    let status = DeviceStatus { is_background_restricted: true, ..DeviceStatus::default() };
    network.report_device_status(PAYER, DeviceStatus { is_screen_on: true, ..status });
    network.advance_time(4 * MINUTE);
    assert!(!is_relaying(&mut network, PAYER) && network.is_radio_on(PAYER));
    network.advance_time(2 * MINUTE);
    assert!(is_relaying(&mut network, PAYER));
    network.report_device_status(PAYER, status);
    assert!(!is_relaying(&mut network, PAYER));
}

/// Two sleeping phones with a line of three kiosks between them. Neither phone has a link.
fn start_apart() -> TestNetwork {
    let mut network = start_with_leaves(Setup::create_line(5), &[PAYER, PAYEE]);
    [[PAYER, 1], [3, PAYEE]].into_iter().for_each(|ends| network.disconnect_nodes(ends));
    network.advance_time(60 * MINUTE);
    network
}

/// Gives `phone` a link to `kiosk` and a lit screen for 15 s, and then lets 2 hours pass.
fn visit_kiosk(network: &mut TestNetwork, phone: usize, kiosk: usize) {
    let ends = [phone.min(kiosk), phone.max(kiosk)];
    network.report_device_status(phone, DeviceStatus { is_screen_on: true, ..Default::default() });
    network.connect_nodes(ends);
    network.advance_time(Duration::from_secs(15));
    network.disconnect_nodes(ends);
    network.report_device_status(phone, DeviceStatus::default());
    network.advance_time(120 * MINUTE);
}

/// Starts a payment with a day's timeout while the payer has no link.
fn start_remote_payment(network: &mut TestNetwork) -> PaymentId {
    let target = network.get_address(PAYEE);
    let request = network.build_pay_request(&target, Some(500));
    let request = PayRequest { timeout: 1440 * MINUTE, wait: Wait::None, ..request };
    let id = request.id;
    network.send_payment(PAYER, request);
    id
}

fn is_saved(network: &mut TestNetwork, id: PaymentId) -> bool {
    matches!(network.get_payment_status(PAYER, id), PaymentStatus::Saved { .. })
}

#[test]
fn phones_that_are_never_awake_together_save_a_payment_in_five_wakes_at_any_kiosks() {
    for kiosks in [[1, 3, 1, 3, 1], [2, 1, 3, 2, 1]] {
        let mut network = start_apart();
        let id = start_remote_payment(&mut network);
        for (phone, kiosk) in [PAYER, PAYEE, PAYER, PAYEE, PAYER].into_iter().zip(kiosks) {
            assert!(!is_saved(&mut network, id));
            visit_kiosk(&mut network, phone, kiosk);
        }
        assert!(is_saved(&mut network, id), "not saved after visits to the kiosks {kiosks:?}");
    }
}

#[test]
fn reboot_of_every_kiosk_delays_a_payment_to_a_sleeping_phone_by_one_wake_of_each_end() {
    let mut network = start_apart();
    let id = start_remote_payment(&mut network);
    visit_kiosk(&mut network, PAYER, 1);
    (1..=3).for_each(|kiosk| network.restart_node(kiosk, DiskState::Intact));
    network.advance_time(10 * MINUTE);
    for _ in 0..3 {
        visit_kiosk(&mut network, PAYEE, 3);
        visit_kiosk(&mut network, PAYER, 1);
    }
    assert!(is_saved(&mut network, id));
}

#[test]
fn payment_to_a_sleeping_phone_locks_its_amount_once() {
    let mut network = start_apart();
    start_remote_payment(&mut network);
    (0..3).for_each(|_| visit_kiosk(&mut network, PAYER, 1));
    assert_eq!(network.list_channels(PAYER)[0].locks.len(), 1);
}

#[test]
fn leaf_without_a_route_waits_one_hour_for_a_carrier_unless_its_system_suspends_it() {
    for (is_background_restricted, expected_states) in [(false, [true, false]), (true, [false; 2])]
    {
        let mut network = start_apart();
        let status = DeviceStatus { is_background_restricted, ..DeviceStatus::default() };
        network.report_device_status(PAYER, status);
        start_remote_payment(&mut network);
        let states = [55, 10].map(|minute_count| {
            network.advance_time(minute_count * MINUTE);
            network.is_radio_on(PAYER)
        });
        assert_eq!(states, expected_states, "is_background_restricted: {is_background_restricted}");
    }
}
