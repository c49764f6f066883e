//! A phone that sleeps gives the answers of one that does not, over links with a delay.

use std::time::Duration;

use meshpay_base::NodeKind;
use meshpay_node::api::{HistoryState, PayRequest, Request, Response, Wait};
use meshpay_node::{DeviceStatus, PowerMode, PowerState};
use meshpay_protocol::text::Invoice;
use meshpay_protocol::{Amount, FailureReason, InvoiceStatus, PaymentStatus, ReservationPhase};
use meshpay_testnet::{DiskState, LinkOptions, Setup, TestNetwork, expect_response};

const SECOND: Duration = Duration::from_secs(1);
const MINUTE: Duration = Duration::from_secs(60);
const DAY: Duration = Duration::from_secs(24 * 3600);
const PHONE: usize = 0;
const KIOSK: usize = 1;

fn connect_with_delay(network: &mut TestNetwork, ends: [usize; 2], delay_ms: u64) {
    let delay = Duration::from_millis(delay_ms);
    network.set_link(ends, LinkOptions { delay, ..LinkOptions::default() });
}

/// Starts phones whose only links lead to [`KIOSK`]. They open no automatic reservations.
fn start_star(node_count: usize, channels: &[[usize; 2]], delay_ms: u64) -> TestNetwork {
    let mut setup = Setup::create(node_count, channels);
    setup.links.clear();
    for (index, config) in setup.configs.iter_mut().enumerate() {
        config.kind = if index == KIOSK { NodeKind::Kiosk } else { NodeKind::Phone };
        config.reservations.enabled = false;
    }
    let mut network = setup.boot();
    for phone in (0..node_count).filter(|&node| node != KIOSK) {
        connect_with_delay(&mut network, [phone, KIOSK], delay_ms);
    }
    network.advance_time(MINUTE);
    network
}

fn set_mode(network: &mut TestNetwork, node: usize, mode: PowerMode) {
    network.send_request(node, Request::SetPowerMode(mode)).unwrap();
}

/// Makes `node` a leaf that does not stay awake for a carrier.
fn restrict_background(network: &mut TestNetwork, node: usize) {
    let status = DeviceStatus { is_background_restricted: true, ..DeviceStatus::default() };
    network.report_device_status(node, status);
}

fn wait_for_sleep(network: &mut TestNetwork, node: usize) -> Duration {
    network.wait_until("the leaf sleeps", |network| !network.is_radio_on(node))
}

fn build_address_payment(network: &mut TestNetwork, payee: usize, timeout: Duration) -> PayRequest {
    let target = network.get_address(payee);
    PayRequest { timeout, ..network.build_pay_request(&target, Some(100)) }
}

fn is_saved(status: &PaymentStatus) -> bool {
    matches!(status, PaymentStatus::Saved { .. })
}

/// The part of a reply that must not depend on sleep.
fn summarize_response(response: Response) -> String {
    match response {
        Response::Payment(payment) if is_saved(&payment.status) => "saved".to_owned(),
        Response::Info(info) => {
            format!("{:?}", (info.funds.max_payable, info.funds.max_receivable))
        }
        Response::Invoice(view) => {
            let payee = view.text.unwrap().parse::<Invoice>().unwrap().payee;
            format!("{:?}", (payee.locator, payee.hints.len()))
        }
        Response::Quote(quote) => format!("{:?}", quote.map(|quote| (quote.amount, quote.fee))),
        Response::PaidIds(page) => format!("{}", page.is_some()),
        response => panic!("unexpected {response:?}"),
    }
}

type RequestBuilder = fn(&mut TestNetwork) -> Request;

/// Returns the reply of a prepared phone. A leaf sleeps, and has its link `setup_time` after it wakes.
fn request_from_prepared_phone(
    build_request: RequestBuilder,
    delay_ms: u64,
    setup_time: Option<Duration>,
) -> String {
    let mut network = start_star(4, &[[PHONE, KIOSK], [KIOSK, 2], [KIOSK, 3]], delay_ms);
    network.set_ledger_reachable(KIOSK, true);
    network.send_request(KIOSK, Request::SyncLedger).unwrap();
    network.send_request(PHONE, Request::SetAutomaticReservations { is_enabled: true }).unwrap();
    assert!(network.prepare_reservation(PHONE, 2) > 200);
    set_mode(&mut network, PHONE, setup_time.map_or(PowerMode::Relay, |_| PowerMode::Leaf));
    network.advance_time(20 * MINUTE);
    assert_eq!(network.is_radio_on(PHONE), setup_time.is_none());
    let request = build_request(&mut network);
    if setup_time.is_some() {
        network.disconnect_nodes([PHONE, KIOSK]);
    }
    let id = network.start_request(PHONE, request);
    network.advance_time(setup_time.unwrap_or_default());
    connect_with_delay(&mut network, [PHONE, KIOSK], delay_ms);
    network.wait_for_reply(id).map_or_else(|error| format!("error: {error}"), summarize_response)
}

/// Compares the reply of a leaf that the request wakes with that of a relay, which must succeed.
fn compare_with_relay(build_request: RequestBuilder) {
    for (delay_ms, setup_ms) in [(20, 0), (20, 2000), (100, 500)] {
        let [expected, actual] = [None, Some(Duration::from_millis(setup_ms))]
            .map(|setup_time| request_from_prepared_phone(build_request, delay_ms, setup_time));
        assert!(!expected.to_lowercase().starts_with("err"), "{expected}");
        assert_eq!(actual, expected, "with a delay of {delay_ms} ms and a set-up of {setup_ms} ms");
    }
}

#[test]
fn waking_payment_spends_the_prepared_money() {
    compare_with_relay(|network| {
        let (_, invoice) = network.create_invoice(3, 9900);
        Request::Pay(network.build_pay_request(&invoice, None))
    });
}

#[test]
fn waking_quote_counts_the_prepared_money() {
    compare_with_relay(|network| Request::Quote {
        target: network.get_address(3),
        amount: Some(Amount(9900)),
        max_fee: None,
        batch_id: None,
        timeout: None,
    });
}

#[test]
fn waking_balance_counts_the_peers_in_range() {
    compare_with_relay(|_| Request::ProbeFunds {
        peer: None,
        max_age: 15 * SECOND,
        timeout: 2 * SECOND,
    });
}

#[test]
fn waking_invoice_names_the_kiosk_and_the_channels() {
    compare_with_relay(|_| Request::CreateInvoice {
        amount: Amount(100),
        memo: String::new(),
        lifetime: MINUTE,
    });
}

#[test]
fn waking_sync_uses_the_gateway() {
    compare_with_relay(|_| Request::SyncLedger);
}

#[test]
fn waking_query_of_paid_ids_gets_its_answer() {
    compare_with_relay(|network| Request::QueryPaidIds {
        payee: network.get_info(3).key,
        before: None,
        timeout: 30 * SECOND,
    });
}

#[test]
fn payment_that_is_cancelled_before_the_first_link_locks_nothing() {
    let mut network = start_star(3, &[[PHONE, KIOSK], [KIOSK, 2]], 20);
    set_mode(&mut network, PHONE, PowerMode::Leaf);
    wait_for_sleep(&mut network, PHONE);
    let request = PayRequest { wait: Wait::None, ..build_address_payment(&mut network, 2, MINUTE) };
    let id = network.send_payment(PHONE, request).order.id;
    network.send_request(PHONE, Request::CancelPayment { id }).unwrap();
    network.advance_time(5 * SECOND);
    assert!(matches!(network.get_payment_status(PHONE, id), PaymentStatus::Failed(..)));
    assert_eq!(network.get_idle_balances(), [10_000, 20_000, 10_000]);
}

#[test]
fn leaf_without_a_link_answers_by_the_timeout_of_its_request() {
    let mut network = start_star(3, &[[PHONE, KIOSK], [KIOSK, 2]], 20);
    set_mode(&mut network, PHONE, PowerMode::Leaf);
    network.disconnect_nodes([PHONE, KIOSK]);
    let request = build_address_payment(&mut network, 2, SECOND);
    let (target, amount, timeout) = (request.target.clone(), request.amount, Some(SECOND));
    let quote = Request::Quote { target, amount, max_fee: None, batch_id: None, timeout };
    for request in [Request::Pay(request), quote] {
        wait_for_sleep(&mut network, PHONE);
        let start = network.get_now().monotonic;
        network.send_request(PHONE, request).unwrap();
        assert!(network.get_now().monotonic - start <= SECOND);
    }
}

/// Returns a sleeping leaf without a link, and the request of a reservation with `timeout`.
fn prepare_deferred_reservation(timeout: Duration) -> (TestNetwork, Request) {
    let mut network = start_star(3, &[[PHONE, KIOSK], [KIOSK, 2]], 20);
    set_mode(&mut network, PHONE, PowerMode::Leaf);
    wait_for_sleep(&mut network, PHONE);
    network.disconnect_nodes([PHONE, KIOSK]);
    let (target, amount) = (network.get_address(2), Amount(500));
    (
        network,
        Request::OpenReservation { target, is_routable: false, amount, max_fee: None, timeout },
    )
}

#[test]
fn deferred_reservation_opens_only_before_its_timeout() {
    let failed = ReservationPhase::Failed(FailureReason::Timeout);
    for (suspend_s, expected) in [(0, ReservationPhase::Open), (5, failed), (50, failed)] {
        let (mut network, request) = prepare_deferred_reservation(5 * SECOND);
        network.start_request(PHONE, request);
        network.advance_time(SECOND);
        network.suspend_nodes(suspend_s * SECOND);
        connect_with_delay(&mut network, [PHONE, KIOSK], 20);
        network.advance_time(10 * SECOND);
        assert_eq!(network.list_reservations(PHONE)[0].phase, expected, "after {suspend_s} s");
    }
}

#[test]
fn deferred_reservation_without_a_link_fails_by_its_timeout() {
    for timeout in [SECOND, 2 * SECOND, 10 * SECOND] {
        let (mut network, request) = prepare_deferred_reservation(timeout);
        network.start_request(PHONE, request);
        network.advance_time(timeout);
        let phase = &network.list_reservations(PHONE)[0].phase;
        assert!(matches!(phase, ReservationPhase::Failed(_)), "{phase:?} after {timeout:?}");
    }
}

#[test]
fn deferred_request_whose_client_has_left_has_no_effect() {
    let (mut network, request) = prepare_deferred_reservation(MINUTE);
    let id = network.start_request(PHONE, request);
    network.abandon_request(PHONE, id);
    connect_with_delay(&mut network, [PHONE, KIOSK], 20);
    network.advance_time(10 * SECOND);
    assert!(network.list_reservations(PHONE).is_empty());
}

#[test]
fn wait_for_a_checking_invoice_keeps_a_leaf_awake_for_at_most_two_minutes() {
    let mut setup = Setup::create_line(3);
    setup.configs[PHONE].power.mode = PowerMode::Leaf;
    let mut network = setup.start();
    let (id, _) = network.create_invoice(PHONE, 100);
    network.advance_time(SECOND);
    network.stop_node(KIOSK);
    network.restart_node(PHONE, DiskState::Intact);
    network.advance_time(DAY);
    // The second wait starts after a pause, and so wakes the leaf again.
    for interval_s in [1, 15] {
        network.advance_time(MINUTE);
        wait_for_sleep(&mut network, PHONE);
        for elapsed_s in (0..300).step_by(interval_s as usize) {
            assert_eq!(network.get_invoice_status(PHONE, id), InvoiceStatus::Checking);
            if !(100..=120).contains(&elapsed_s) {
                assert_eq!(network.is_radio_on(PHONE), elapsed_s < 100, "after {elapsed_s} s");
            }
            network.advance_time(interval_s * SECOND);
        }
    }
}

#[test]
fn leaf_stays_awake_for_the_gateway_when_its_direct_sync_times_out() {
    let mut network = start_star(3, &[[PHONE, KIOSK], [KIOSK, 2]], 20);
    for node in [KIOSK, PHONE] {
        network.set_ledger_reachable(node, true);
        network.send_request(node, Request::SyncLedger).unwrap();
    }
    set_mode(&mut network, PHONE, PowerMode::Leaf);
    wait_for_sleep(&mut network, PHONE);
    network.set_ledger_reachable(PHONE, false);
    network.set_ledger_round_trip(PHONE, 30 * SECOND);
    network.send_request(PHONE, Request::SyncLedger).unwrap();
    assert!(wait_for_sleep(&mut network, PHONE) < MINUTE);
}

#[test]
fn question_about_an_unverified_history_wakes_a_leaf() {
    let mut setup = Setup::create_line(3);
    setup.configs[PHONE].power.mode = PowerMode::Leaf;
    let mut network = setup.start();
    let request = Request::GetKnownChannelHistory { payee: network.get_info(2).key };
    let get_history = |network: &mut TestNetwork| {
        expect_response!(network, PHONE, request.clone(), Response::HistoryState)
    };
    network.stop_node(KIOSK);
    network.restart_node(PHONE, DiskState::Intact);
    wait_for_sleep(&mut network, PHONE);
    network.restart_node(KIOSK, DiskState::Intact);
    assert_eq!(get_history(&mut network), HistoryState::Unverified);
    network.advance_time(5 * SECOND);
    assert_eq!(get_history(&mut network), HistoryState::Complete);
    wait_for_sleep(&mut network, PHONE);
    get_history(&mut network);
    assert!(!network.is_radio_on(PHONE), "a complete history needs no other node");
}

#[test]
fn leaf_pays_a_payee_that_returns_shortly_before_the_deadline() {
    for timeout in [50 * SECOND, 100 * SECOND, 10 * MINUTE] {
        let mut network = start_star(3, &[[PHONE, KIOSK], [KIOSK, 2]], 20);
        set_mode(&mut network, PHONE, PowerMode::Leaf);
        wait_for_sleep(&mut network, PHONE);
        let request =
            PayRequest { wait: Wait::None, ..build_address_payment(&mut network, 2, timeout) };
        network.disconnect_nodes([KIOSK, 2]);
        let id = network.send_payment(PHONE, request).order.id;
        network.advance_time(timeout - 25 * SECOND);
        connect_with_delay(&mut network, [KIOSK, 2], 20);
        network.advance_time(30 * SECOND);
        let status = network.get_payment_status(PHONE, id);
        assert!(is_saved(&status), "{status:?} with a timeout of {timeout:?}");
    }
}

/// Makes `sleepers` leaves, one after another, until each takes the others to be asleep. They then relay
/// again. With `is_wake_lost` they do so one at a time, and no announcement arrives.
fn sleep_together(network: &mut TestNetwork, sleepers: [usize; 2], is_wake_lost: bool) {
    for node in sleepers {
        set_mode(network, node, PowerMode::Leaf);
        network.advance_time(5 * SECOND);
    }
    network.advance_time(2 * MINUTE);
    network.set_overloaded(KIOSK, is_wake_lost);
    for node in sleepers {
        assert!(!network.is_radio_on(node));
        set_mode(network, node, PowerMode::Relay);
        network.advance_time(if is_wake_lost { MINUTE } else { Duration::ZERO });
    }
    network.set_overloaded(KIOSK, false);
    network.advance_time(5 * SECOND);
}

#[test]
fn phones_that_slept_together_use_their_channel_and_relay_over_it() {
    const HUB: usize = 2;
    const VENDOR: usize = 3;
    for payer in [HUB, PHONE] {
        for (is_wake_lost, is_invoice) in
            [(false, true), (false, false), (true, true), (true, false)]
        {
            eprintln!("payer {payer}, is_wake_lost: {is_wake_lost}, is_invoice: {is_invoice}");
            let mut network = start_star(4, &[[PHONE, HUB], [HUB, VENDOR]], 20);
            sleep_together(&mut network, [HUB, VENDOR], is_wake_lost);
            if is_invoice {
                network.pay_invoice(payer, VENDOR, 100);
            } else {
                let request = build_address_payment(&mut network, VENDOR, 30 * SECOND);
                let status = network.send_payment(payer, request).status;
                assert!(is_saved(&status), "{status:?}");
            }
        }
    }
}

#[test]
fn phones_that_slept_together_know_each_other_in_reach_without_a_request() {
    let mut network = start_star(3, &[[PHONE, 2]], 20);
    sleep_together(&mut network, [PHONE, 2], false);
    for node in [PHONE, 2] {
        assert_eq!(network.get_info(node).funds.out_of_reach, Amount::ZERO);
    }
}

/// Asserts that [`KIOSK`] waits for no countersignature of a sleeping [`PHONE`].
#[track_caller]
fn assert_nothing_owed(network: &mut TestNetwork, description: &str) {
    network.advance_time(SECOND);
    let (own, key) = (network.list_channels(PHONE).remove(0), network.get_info(PHONE).key);
    let channel = network.list_channels(KIOSK).into_iter().find(|it| it.peer == key).unwrap();
    assert!(channel.version >= own.version, "{description}: {own:?} and {channel:?}");
}

#[test]
fn leaf_countersigns_the_settlement_that_it_gets_after_an_absence() {
    for absence_s in [30, 90, 600] {
        let mut network = start_star(3, &[[PHONE, KIOSK], [KIOSK, 2]], 100);
        set_mode(&mut network, PHONE, PowerMode::Leaf);
        let request = build_address_payment(&mut network, 2, 30 * SECOND);
        network.send_payment(PHONE, PayRequest { wait: Wait::Decided, ..request });
        network.advance_time(Duration::from_millis(150));
        network.disconnect_nodes([PHONE, KIOSK]);
        network.advance_time(absence_s * SECOND);
        connect_with_delay(&mut network, [PHONE, KIOSK], 100);
        network
            .wait_until("the leaf has no lock", |it| it.list_channels(PHONE)[0].locks.is_empty());
        wait_for_sleep(&mut network, PHONE);
        assert_nothing_owed(&mut network, &format!("after {absence_s} s"));
    }
}

#[test]
fn leaf_owes_no_countersignature_when_a_stream_of_payments_has_used_up_its_time() {
    for interval_ms in (0..12).map(|index| 190 + 230 * index) {
        let mut network = start_star(3, &[[PHONE, KIOSK], [KIOSK, 2]], 20);
        restrict_background(&mut network, PHONE);
        network.advance_time(5 * SECOND);
        let start = network.get_now().monotonic;
        while network.is_radio_on(PHONE) {
            assert!(network.get_now().monotonic - start < 2 * MINUTE, "the leaf never sleeps");
            let request = build_address_payment(&mut network, PHONE, 30 * SECOND);
            network.send_payment(2, PayRequest { wait: Wait::None, ..request });
            network.advance_time(Duration::from_millis(interval_ms));
        }
        assert_nothing_owed(&mut network, &format!("with an interval of {interval_ms} ms"));
    }
}

#[test]
fn check_ins_start_at_two_minutes_for_each_new_lock() {
    for is_idle_between in [true, false] {
        let mut network = start_star(4, &[[PHONE, KIOSK], [KIOSK, 2], [KIOSK, 3]], 20);
        restrict_background(&mut network, PHONE);
        for payer in [2, 3] {
            while !network.is_radio_on(PHONE) {
                network.advance_time(SECOND);
            }
            network.advance_time(SECOND);
            let lock_count = network.list_channels(PHONE)[0].locks.len();
            let request = build_address_payment(&mut network, PHONE, DAY);
            network.send_payment(payer, PayRequest { wait: Wait::None, ..request });
            while network.list_channels(PHONE)[0].locks.len() == lock_count {
                network.advance_time(Duration::from_millis(5));
            }
            network.disconnect_nodes([KIOSK, payer]);
            wait_for_sleep(&mut network, PHONE);
            let PowerState::Asleep { check_in_at } = network.get_info(PHONE).power_state else {
                panic!("the leaf is awake")
            };
            let interval = check_in_at - network.get_now().monotonic;
            assert!(interval <= 2 * MINUTE, "{interval:?} for the lock of node {payer}");
            if is_idle_between {
                connect_with_delay(&mut network, [KIOSK, payer], 20);
                network.advance_time(20 * MINUTE);
                assert!(network.list_channels(PHONE)[0].locks.is_empty());
            }
        }
    }
}

#[test]
fn payment_with_a_long_timeout_reaches_a_sleeping_payee_at_its_next_check_in() {
    for (lead_s, has_failed_quote) in [(20, false), (40, true), (110, false), (170, true)] {
        let mut network = start_star(3, &[[PHONE, KIOSK], [KIOSK, 2]], 20);
        set_mode(&mut network, PHONE, PowerMode::Leaf);
        wait_for_sleep(&mut network, PHONE);
        let request = build_address_payment(&mut network, PHONE, DAY);
        let check_in_at = network.get_now().monotonic + network.get_timer_delay(PHONE).unwrap();
        network.advance_time(check_in_at - network.get_now().monotonic - lead_s * SECOND);
        if has_failed_quote {
            network.request_quote(2, &request.target, Some(100), None).unwrap_err();
        }
        let id = network.send_payment(2, PayRequest { wait: Wait::None, ..request }).order.id;
        network.advance_time(check_in_at - network.get_now().monotonic + 15 * SECOND);
        let status = network.get_payment_status(2, id);
        assert!(is_saved(&status), "{status:?} when started {lead_s} s before the check-in");
    }
}
