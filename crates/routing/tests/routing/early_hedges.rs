//! The hedges of a counter payment whose relays may be out of reach.

use std::time::Duration;

use meshpay_protocol::FailureReason;
use meshpay_routing::RouterOptions;

use crate::network::Network;
use crate::towns::{BALANCE_CENTS, create_detour, create_network};

const PAYER: usize = 0;
const PAYEE: usize = 1;
/// The short route has the relay 2, and the long one the relays 3 and 4.
const TWO_ROUTES: [[usize; 2]; 5] = [[PAYER, 2], [2, PAYEE], [PAYER, 3], [3, 4], [4, PAYEE]];

/// Joins phones by `channels`. The mesh reports a path to `silent_node`, which answers nothing.
fn create_phones(channels: &[[usize; 2]], silent_node: usize) -> Network {
    let mut network = create_network(0, channels, RouterOptions::default());
    network.run_before_storm();
    network.mesh.silent_nodes.insert(silent_node);
    network
}

#[test]
fn lock_toward_a_silent_phone_is_hedged_before_a_probe_returns() {
    let mut network = create_phones(&TWO_ROUTES, 2);
    // No probe returns, as on a route that is too long for a probe and a lock within 5 s.
    network.mesh.silent_nodes.insert(PAYER);
    let payment = network.pay_invoice(PAYER, PAYEE, 100);
    assert_eq!((payment.result, payment.attempt_count), (Some(Ok(vec![3, 4, PAYEE])), 2));
    assert!(payment.duration < Duration::from_secs(1), "{:?}", payment.duration);
}

#[test]
fn hedge_that_could_freeze_the_money_of_the_next_purchase_is_not_early() {
    let are_early = [2, 3].map(|balance_factor| {
        let mut network = create_phones(&TWO_ROUTES, 2);
        network.mesh.silent_nodes.insert(PAYER);
        let payment = network.pay_invoice(PAYER, PAYEE, 2 * BALANCE_CENTS / balance_factor);
        assert_eq!(payment.result, Some(Ok(vec![3, 4, PAYEE])));
        payment.duration < Duration::from_secs(1)
    });
    assert_eq!(are_early, [false, true]);
}

#[test]
fn hedge_takes_a_longer_route_that_shares_no_relay() {
    let shared_relay = [[PAYER, 2], [PAYER, 3], [2, 4], [3, 4], [4, PAYEE]];
    let detour = [[PAYER, 5], [5, 6], [6, 7], [7, 8], [8, PAYEE]];
    let mut network = create_phones(&[shared_relay, detour].concat(), 4);
    network.mesh.silent_nodes.insert(PAYER);
    let payment = network.pay_invoice(PAYER, PAYEE, 100);
    assert_eq!((payment.result, payment.attempt_count), (Some(Ok(vec![5, 6, 7, 8, PAYEE])), 2));
}

#[test]
fn lock_that_only_kiosks_relay_is_not_hedged_early() {
    let mut network = create_detour(RouterOptions::default());
    network.mesh.silent_nodes.extend([1, 3]);
    let payment = network.pay_invoice(3, 4, 100);
    assert!(matches!(payment.result, Some(Ok(_))), "{payment:?}");
    assert!(payment.duration > Duration::from_secs(1), "{:?}", payment.duration);
}

#[test]
fn only_congestion_in_its_own_classes_keeps_a_counter_payment_from_hedging() {
    let results = [false, true].map(|is_background| {
        let mut network = create_phones(&TWO_ROUTES, 2);
        network.mesh.congested_nodes.extend(0..5);
        network.mesh.neighbors.insert(PAYER, vec![PAYEE]);
        network.mesh.is_congestion_background = is_background;
        network.pay_invoice(PAYER, PAYEE, 100).result.unwrap()
    });
    assert_eq!(results, [Err(FailureReason::Timeout), Ok(vec![3, 4, PAYEE])]);
}
