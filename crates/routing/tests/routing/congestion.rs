//! What a payer holds back when it or its kiosk has met congestion.

use std::time::Duration;

use meshpay_protocol::FailureReason;
use meshpay_routing::RouterOptions;

use crate::towns::{create_detour, create_town};

#[test]
fn remote_payment_signs_no_unconfirmed_lock_once_its_kiosk_reports_congestion() {
    for is_congested in [false, true] {
        let mut network = create_town(30, 600);
        network.run_before_storm();
        network.mesh.silent_nodes.insert(555);
        network.mesh.congested_nodes.extend((0..30).filter(|_| is_congested));
        let payment = network.pay_address(100, 555, 600);
        assert_eq!(payment.attempt_count == 0, is_congested, "{payment:?}");
        let expected_range = Duration::from_secs(10)..Duration::from_secs(80);
        assert!(payment.first_attempt_delay.is_none_or(|delay| expected_range.contains(&delay)));
    }
}

#[test]
fn congested_payer_locks_at_once_at_the_counter_and_starts_no_hedge() {
    let mut network = create_detour(RouterOptions::default());
    network.mesh.silent_nodes.insert(1);
    network.mesh.congested_nodes.insert(3);
    let payment = network.pay_invoice(3, 4, 100);
    assert_eq!((payment.result, payment.attempt_count), (Some(Err(FailureReason::Timeout)), 1));
    assert!(payment.first_attempt_delay < Some(Duration::from_millis(300)));
}

#[test]
fn payments_wait_for_the_window_but_a_counter_payment_does_not() {
    let mut network = create_detour(RouterOptions::default());
    (0..100).for_each(|_| network.start_idle_search(3, 0));
    assert_eq!(network.attempted_idle_searches.len(), 32);
    let payment = network.pay_invoice(3, 0, 100);
    assert_eq!(payment.first_attempt_delay, Some(Duration::ZERO));
    network.run_for(Duration::from_secs(30));
    assert_eq!(network.attempted_idle_searches.len(), 100);
}

#[test]
fn congested_batch_locks_without_probes() {
    let mut network = create_detour(RouterOptions::default());
    network.mesh.congested_nodes.insert(3);
    network.mesh.silent_nodes.insert(4);
    (0..100).for_each(|_| network.start_idle_search(3, 4));
    network.run_for(Duration::from_secs(30));
    // The first 32 searches start before the payer has a batch.
    assert_eq!(network.attempted_idle_searches.len(), 100 - 32);
}
