//! Retries, hedges and definite failures.

use std::time::Duration;

use meshpay_protocol::FailureReason;
use meshpay_routing::RouterOptions;

use crate::network::Network;
use crate::towns::{BALANCE_CENTS, create_detour, create_network};

const DIRECT_ROUTE: [usize; 3] = [0, 1, 4];
const DETOUR_ROUTE: [usize; 4] = [0, 2, 5, 4];

#[test]
fn cheapest_route_is_tried_first() {
    let payment = create_detour(RouterOptions::default()).pay_invoice(3, 4, 100);
    assert_eq!((payment.result, payment.attempt_count), (Some(Ok(DIRECT_ROUTE.into())), 1));
}

#[test]
fn depleted_hop_is_retried_elsewhere_and_remembered() {
    let mut network = create_detour(RouterOptions::default());
    network.set_channel([0, 1], [0, 2 * BALANCE_CENTS]);
    for expected_attempt_count in [2, 1] {
        let payment = network.pay_invoice(3, 4, 100);
        assert_eq!(payment.result, Some(Ok(DETOUR_ROUTE.into())));
        assert_eq!(payment.attempt_count, expected_attempt_count);
    }
}

#[test]
fn invoice_hints_avoid_a_depleted_last_hop() {
    let mut network = create_detour(RouterOptions::default());
    network.set_channel([1, 4], [0, 2 * BALANCE_CENTS]);
    let payment = network.pay_invoice(3, 4, 100);
    assert_eq!((payment.result, payment.attempt_count), (Some(Ok(DETOUR_ROUTE.into())), 1));
}

#[test]
fn flat_relay_is_avoided() {
    let mut network = create_detour(RouterOptions::default());
    network.mesh.flat_nodes.insert(1);
    assert_eq!(network.pay_invoice(3, 4, 100).result, Some(Ok(DETOUR_ROUTE.into())));
}

#[test]
fn only_a_hedge_gets_past_a_silent_relay() {
    for (hedge, expected) in [(true, Ok(DETOUR_ROUTE.into())), (false, Err(FailureReason::Timeout))]
    {
        let mut network = create_detour(RouterOptions::default());
        network.max_open_attempt_count = if hedge { 8 } else { 1 };
        network.mesh.silent_nodes.insert(1);
        let payment = network.pay_invoice(3, 4, 100);
        assert_eq!(payment.result, Some(expected));
        assert!(payment.duration < Duration::from_secs(if hedge { 5 } else { 15 }));
    }
}

/// Phone 0 pays phone 1 through one of eight phones, of which only `live_relay` answers.
fn create_fan(live_relay: usize) -> Network {
    let pairs: Vec<_> = (2..10).flat_map(|relay| [[0, relay], [relay, 1]]).collect();
    let mut network = create_network(0, &pairs, RouterOptions::default());
    network.run_before_storm();
    network.mesh.silent_nodes.extend((2..10).filter(|&relay| relay != live_relay));
    network
}

#[test]
fn probes_find_the_only_live_phone_relay_in_time() {
    for live_relay in 2..10 {
        let payment = create_fan(live_relay).pay_invoice(0, 1, 100);
        assert_eq!(payment.result, Some(Ok(vec![live_relay, 1])));
        assert!(payment.duration < Duration::from_secs(5), "{payment:?}");
    }
}

#[test]
fn payment_to_an_address_locks_on_a_confirmed_route() {
    let mut network = create_detour(RouterOptions::default());
    network.set_channel([0, 1], [0, 2 * BALANCE_CENTS]);
    let payment = network.pay_address(3, 4, 600);
    assert_eq!((payment.result, payment.attempt_count), (Some(Ok(DETOUR_ROUTE.into())), 1));
}

#[test]
fn phone_is_probed_unless_it_accepted_in_the_last_second() {
    let mut network = create_detour(RouterOptions::default());
    let pay_after = |delay_ms| {
        network.run_for(Duration::from_millis(delay_ms));
        let payment = network.pay_address(3, 4, 600);
        assert_eq!(payment.result, Some(Ok(DIRECT_ROUTE.into())));
        payment.discovery_message_count > 0
    };
    assert_eq!([0, 0, 1100].map(pay_after), [true, false, true]);
}

#[test]
fn payment_to_an_address_signs_no_lock_on_a_hop_that_refused_a_probe() {
    let mut network = create_detour(RouterOptions::default());
    let hints = network.get_hints(4, None);
    network.set_channel([1, 4], [0, 2 * BALANCE_CENTS]);
    network.set_channel([5, 4], [0, 2 * BALANCE_CENTS]);
    let payment = network.run_payment([3, 4], &hints, 100, Duration::from_secs(600), false);
    assert_eq!(
        (payment.result.unwrap().unwrap_err().as_str(), payment.attempt_count),
        ("no_liquidity", 0)
    );
}

#[test]
fn only_an_invoice_with_a_short_timeout_gives_up_early() {
    for (is_invoice, timeout_s, expected_s) in [(true, 60, 14), (false, 60, 60), (true, 300, 300)] {
        let mut network = create_detour(RouterOptions::default());
        network.mesh.silent_nodes.insert(0);
        let payment =
            network.run_payment([3, 4], &[], 100, Duration::from_secs(timeout_s), is_invoice);
        assert_eq!(payment.result, Some(Err(FailureReason::Timeout)));
        assert_eq!(payment.duration, Duration::from_secs(expected_s));
    }
}

#[test]
fn invoice_with_a_long_timeout_is_hedged_within_seconds() {
    let mut network = create_detour(RouterOptions::default());
    network.mesh.silent_nodes.insert(1);
    let payment = network.run_payment([3, 4], &[], 100, Duration::from_secs(600), true);
    assert_eq!(payment.result, Some(Ok(DETOUR_ROUTE.into())));
    assert!(payment.duration < Duration::from_secs(5));
}

#[test]
fn carried_lock_avoids_a_kiosk_without_report() {
    for (unknown_kiosk, expected_kiosk) in [(1, 2), (2, 1)] {
        let pairs = [[4, 0], [0, 1], [0, 2], [1, 3], [2, 3], [3, 5]];
        let mut network = create_network(4, &pairs, RouterOptions::default());
        network.run_before_storm();
        network.fragment_mesh(Duration::from_secs(60));
        network.mesh.unknown_nodes.insert(unknown_kiosk);
        assert_eq!(network.pay_address(4, 5, 3600).result, Some(Ok(vec![0, expected_kiosk, 3, 5])));
    }
}

#[test]
fn payment_to_the_address_of_a_silent_phone_signs_no_lock_for_3_seconds() {
    for timeout_s in [4, 10] {
        let mut network = create_detour(RouterOptions::default());
        network.mesh.silent_nodes.insert(4);
        let payment = network.pay_address(3, 4, timeout_s);
        assert_eq!(payment.result, Some(Err(FailureReason::Timeout)));
        assert!(payment.first_attempt_delay.is_none_or(|delay| delay >= Duration::from_secs(3)));
    }
}
