//! The choice of a route follows the radio, and the start of a payment follows the load.

use std::time::Duration;

use meshpay_routing::RouterOptions;

use crate::network::Network;
use crate::towns::create_network;

/// Phone 5 pays phone 6 through kiosk 1 or through kiosk 2.
fn create_diamond() -> Network {
    let pairs = [[5, 0], [0, 1], [1, 3], [0, 2], [2, 3], [3, 4], [4, 6]];
    let mut network = create_network(5, &pairs, RouterOptions::default());
    network.run_before_storm();
    network
}

#[test]
fn delays_from_a_neighbor_change_the_route() {
    for (slow_relay, expected_relay) in [(1, 2), (2, 1)] {
        let mut network = create_diamond();
        network.mesh.neighbors.insert(5, vec![0]);
        network.mesh.delays.insert([0, slow_relay], Duration::from_millis(600));
        network.run_for(Duration::from_secs(60));
        assert_eq!(
            network.pay_invoice(5, 6, 100).result,
            Some(Ok(vec![0, expected_relay, 3, 4, 6]))
        );
    }
}

#[test]
fn payer_waits_up_to_a_second_for_its_kiosk_on_a_slow_radio() {
    for (link_delay_ms, expected_ms) in [(150, 300), (900, 1000)] {
        let mut network = create_diamond();
        network.mesh.neighbors.insert(5, vec![0]);
        network.mesh.link_delay = Some(Duration::from_millis(link_delay_ms));
        network.run_for(Duration::from_secs(60));
        let payment = network.pay_invoice(5, 6, 100);
        assert_eq!(payment.first_attempt_delay, Some(Duration::from_millis(expected_ms)));
    }
}

#[test]
fn carried_route_follows_the_payers_own_carry_delays() {
    for (far_relay, expected_relay) in [(1, 2), (2, 1)] {
        let mut network = create_diamond();
        network.fragment_mesh(Duration::from_secs(60));
        for kiosk in 0..5 {
            let delay_s = if kiosk == far_relay { 400 } else { 20 };
            network.mesh.delays.insert([kiosk, 5], Duration::from_secs(delay_s));
        }
        let payment = network.pay_address(5, 6, 3600);
        assert_eq!(payment.result, Some(Ok(vec![0, expected_relay, 3, 4, 6])));
    }
}

#[test]
fn lock_that_cannot_arrive_by_its_deadline_is_not_offered() {
    let mut network = create_diamond();
    network.fragment_mesh(Duration::from_secs(60));
    network.mesh.delays.extend((0..5).map(|kiosk| ([kiosk, 5], Duration::from_secs(900))));
    let payment = network.pay_address(5, 6, 600);
    assert!(matches!(payment.result, Some(Err(_))));
    assert_eq!(payment.attempt_count, 0);
}

#[test]
fn settled_phone_becomes_a_relay() {
    // Phone 3 pays kiosk 2 through the distant kiosk 1, or through phone 4.
    let pairs = [[3, 0], [0, 1], [1, 2], [0, 4], [4, 2]];
    for (has_settled, expected_relay) in [(false, 1), (true, 4)] {
        let mut network = create_network(3, &pairs, RouterOptions::default());
        network.run_before_storm();
        network.mesh.delays.extend([[0, 1], [1, 2]].map(|pair| (pair, Duration::from_millis(200))));
        network.mesh.neighbors.extend([(3, vec![2]), (2, vec![0])]);
        if has_settled {
            network.mesh.neighbors.insert(4, vec![0]);
            network.mesh.delays.insert([2, 4], Duration::from_millis(40));
        }
        network.run_for(Duration::from_secs(150));
        assert_eq!(network.pay_invoice(3, 2, 100).result, Some(Ok(vec![0, expected_relay, 2])));
    }
}
