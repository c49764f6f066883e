//! The messages that routers send while no customer waits.

use std::time::Duration;

use meshpay_routing::RouterOptions;

use crate::network::{Network, get_address};
use crate::towns::{BALANCE_CENTS, create_network, create_town};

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

/// Node 24 needs both of its channels. Some probes to node 25 are lost, and the others are refused.
#[test]
fn split_toward_an_absent_payee_probes_at_a_bounded_rate() {
    let mut pairs = vec![[24, 0], [24, 1]];
    for middle in 2..20 {
        pairs.extend([0, 1, 20, 21, 22, 23].map(|kiosk| [kiosk, middle]));
    }
    pairs.extend((20..24).map(|kiosk| [kiosk, 25]));
    let mut network = create_network(24, &pairs, RouterOptions::default());
    network.run_before_storm();
    let hints = network.get_hints(25, None);
    network.mesh.silent_nodes.insert(20);
    network.mesh.flat_nodes.extend([21, 25]);
    let payment = network.run_payment([24, 25], &hints, BALANCE_CENTS * 3 / 2, 2 * HOUR, false);
    assert!(payment.duration >= HOUR, "{payment:?}");
    let max_count = 64 + payment.duration.as_secs() as usize / 20;
    assert!((48..=max_count).contains(&payment.probe_count), "{payment:?}");
}

#[test]
fn kiosk_among_sleeping_phones_polls_often_only_while_its_balances_change_often() {
    let count_timeouts = |change_interval: Duration| {
        let mut network = create_network(2, &[[0, 1]], RouterOptions::default());
        network.mesh.is_sleep_common = true;
        for index in 0..HOUR.as_secs() / change_interval.as_secs() {
            network.set_channel([0, 1], [1000 + index, 1000]);
            network.run_for(change_interval);
        }
        network.timeout_counts[&0]
    };
    let [busy_count, quiet_count] = [5, 100].map(Duration::from_secs).map(count_timeouts);
    assert!(busy_count > 90 && quiet_count < 60, "{busy_count} and {quiet_count} timeouts");
}

#[test]
fn long_search_ignores_new_neighbors_but_not_its_payee() {
    let mut network = create_network(2, &[[0, 1], [2, 3]], RouterOptions::default());
    network.run_before_storm();
    network.start_long_search(0, 3, 24 * HOUR);
    network.run_for(2 * HOUR);
    let deadline = network.routers[0].get_next_deadline();
    network.routers[0].handle_reachable_node(network.now, get_address(2));
    assert_eq!(network.routers[0].get_next_deadline(), deadline);
    network.routers[0].handle_reachable_node(network.now, get_address(3));
    assert!(network.routers[0].get_next_deadline() < deadline);
}
