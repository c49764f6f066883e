//! The messages that routers send while no customer waits.

use std::time::Duration;

use meshpay_routing::RouterOptions;

use crate::network::Network;
use crate::towns::{create_network, create_town};

const HOUR: Duration = Duration::from_secs(3600);

fn count_gossip_bytes(network: &mut Network, duration: Duration) -> usize {
    network.gossip_byte_count = 0;
    network.run_for(duration);
    network.gossip_byte_count
}

#[test]
fn kiosks_poll_their_neighbors_rarely_once_payments_have_stopped() {
    let mut network = create_town(12, 12);
    network.run_before_storm();
    network.run_for(2 * HOUR);
    // Each of 12 kiosks sends 2 neighbors a request of 6 bytes, in at most 6 rounds.
    let byte_count = count_gossip_bytes(&mut network, HOUR);
    assert!((1..=12 * 2 * 6 * 6).contains(&byte_count), "{byte_count} bytes");
}

#[test]
fn gossip_over_the_internet_settles_although_the_tables_are_full() {
    let mut network = create_town(0, 400);
    network.mesh.has_internet = true;
    let first_byte_count = count_gossip_bytes(&mut network, Duration::from_secs(300));
    let later_byte_count = count_gossip_bytes(&mut network, Duration::from_secs(300));
    assert!(
        later_byte_count < first_byte_count / 10,
        "{later_byte_count} after {first_byte_count}"
    );
}

#[test]
fn search_without_a_route_looks_again_less_often_as_the_hours_pass() {
    let mut network = create_network(2, &[[0, 1], [2, 3]], RouterOptions::default());
    network.run_before_storm();
    let payment = network.pay_address(0, 3, 86_400);
    assert!(payment.duration >= 12 * HOUR, "{payment:?}");
    assert!(network.timeout_counts[&0] < 800, "{:?}", network.timeout_counts);
}
