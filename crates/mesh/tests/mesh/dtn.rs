//! Delivery where no live path ever exists.

use std::time::Duration;

use meshpay_base::NodeKind;
use meshpay_mesh::{Carry, Message, PathEstimate, Priority, PurgeToken, Spread};

use crate::network::{Network, create_carried_message, create_message, get_address, get_key};

const TOKEN: PurgeToken = PurgeToken([7; 8]);

/// Lets `phone` stay at each of `nodes` for 10 s, with a minute out of range after each.
fn walk_past(network: &mut Network, phone: usize, nodes: &[usize]) {
    for &node in nodes {
        let link = network.connect(phone, node);
        network.run_for_ms(10_000);
        network.disconnect(link);
        network.run_for_ms(60_000);
    }
}

/// Kiosks 0 to 4 along a road and out of each other's range, after walkers have passed both ways.
/// Phones from 7 are unused.
fn build_road() -> Network {
    let mut network = Network::new("KKKKKPPPPPPPPPPP");
    network.run_for_ms(60_000);
    for (left, right) in (0..5).zip((0..5).rev()).cycle().take(10) {
        let links = [network.connect(5, left), network.connect(6, right)];
        network.run_for_ms(10_000);
        links.into_iter().for_each(|link| network.disconnect(link));
        network.run_for_ms(60_000);
    }
    network
}

fn create_protected_message(destination: usize, payload: &[u8], spread: Spread) -> Message {
    let carry = Some(Carry { purge_token: Some(TOKEN), spread, ..Carry::default() });
    Message { carry, ..create_carried_message(destination, payload) }
}

fn list_payloads(network: &Network, node: usize) -> Vec<&[u8]> {
    network.iter_deliveries(node).map(|delivery| delivery.1).collect()
}

fn count_bundles(network: &Network, node: usize) -> u64 {
    network.meshes[node].get_statistics().bundle_count
}

#[test]
fn different_walkers_carry_a_packet_across_two_gaps() {
    let mut network = build_road();
    network.send(2, create_carried_message(4, b"carried"));
    network.send(2, create_message(4, b"not carried"));
    walk_past(&mut network, 7, &[2, 3]);
    walk_past(&mut network, 8, &[4, 3, 4]);
    assert_eq!(list_payloads(&network, 4), [b"carried"]);
}

#[test]
fn age_tells_how_far_a_kiosk_is() {
    let network = build_road();
    let (mesh, now) = (&network.meshes[0], network.now);
    let delays = [1, 2, 3, 4].map(|kiosk| mesh.estimate_carry_delay(now, get_address(kiosk), None));
    assert!(delays[0].is_some() && delays.is_sorted_by(|near, far| near < far), "{delays:?}");
    assert_eq!(mesh.estimate_path(now, get_address(1), None), PathEstimate::Unreachable);
    assert_eq!(mesh.get_contact_age(now, get_address(15)), None);
}

#[test]
fn a_phone_with_many_channels_is_a_landmark() {
    let mut network = Network::new("PPPP");
    (10..16).for_each(|peer| network.meshes[0].add_peer(get_key(peer), NodeKind::Phone));
    network.run_for_ms(60_000);
    walk_past(&mut network, 2, &[0, 1, 3]);
    let get_age = |node| network.meshes[3].get_contact_age(network.now, get_address(node));
    assert!(get_age(0).is_some_and(|age| (200..230).contains(&age.as_secs())), "{:?}", get_age(0));
    assert_eq!(get_age(1), None);
}

#[test]
fn only_an_epidemic_spreads_away_from_the_destination() {
    for (spread, expected_count) in [(Spread::Narrow, 0), (Spread::Epidemic, 1)] {
        let mut network = build_road();
        network.connect(8, 1);
        walk_past(&mut network, 7, &[4]);
        network.send(7, create_protected_message(4, b"directed", spread));
        network.run_for_ms(120_000);
        walk_past(&mut network, 7, &[1]);
        assert_eq!(count_bundles(&network, 8), expected_count, "{spread:?}");
    }
}

#[test]
fn a_packet_follows_the_locations_of_a_phone_that_has_walked_on() {
    let mut network = build_road();
    walk_past(&mut network, 7, &[1]);
    let locator = network.meshes[7].get_locator();
    walk_past(&mut network, 7, &[2]);
    network.connect(7, 3);
    network.send(0, Message { locator, ..create_carried_message(7, b"follows") });
    walk_past(&mut network, 8, &[0, 1]);
    walk_past(&mut network, 9, &[1, 2]);
    walk_past(&mut network, 10, &[2, 3]);
    assert_eq!(list_payloads(&network, 7), [b"follows"]);
}

#[test]
fn a_bundle_takes_the_live_route_from_the_first_kiosk_that_has_one() {
    let mut network = Network::new("KKKKKKPP");
    network.connect_path(&[0, 1, 2, 3, 4, 5, 6]);
    network.run_for_ms(10_000);
    network.send(7, create_carried_message(6, b"routed"));
    network.run_for_ms(60_000);
    walk_past(&mut network, 7, &[0]);
    assert_eq!(list_payloads(&network, 6), [b"routed"]);
}

#[test]
fn dead_kiosks_do_not_change_the_path_to_a_live_one() {
    let mut network = Network::new("KKKKKP");
    let links = [2, 3, 4].map(|kiosk| network.connect(0, kiosk));
    network.connect_path(&[5, 0, 1]);
    network.run_for_ms(60_000);
    links.into_iter().for_each(|link| network.disconnect(link));
    network.run_for_ms(60_000);
    let estimate = network.meshes[5].estimate_path(network.now, get_address(1), None);
    assert!(!matches!(estimate, PathEstimate::Unreachable), "{estimate:?}");
    network.send(5, create_carried_message(1, b"live"));
    network.run_for_ms(100);
    assert_eq!(list_payloads(&network, 1), [b"live"]);
}

#[test]
fn phones_carry_packets_where_there_is_no_kiosk() {
    let mut network = Network::new("PPPP");
    network.send(0, create_carried_message(3, b"carried"));
    let lifetime = Duration::from_secs(100);
    network.send(0, Message { lifetime, ..create_carried_message(3, b"expires") });
    walk_past(&mut network, 1, &[0]);
    network.run_for_ms(2_000_000);
    walk_past(&mut network, 2, &[1, 3]);
    assert_eq!(list_payloads(&network, 3), [b"carried"]);
}

#[test]
fn a_newer_packet_of_a_topic_replaces_the_older_at_a_carrier() {
    let mut network = Network::new("PPPP");
    network.send(0, Message { topic: Some(1), ..create_carried_message(3, b"old") });
    walk_past(&mut network, 1, &[0]);
    network.send(0, Message { topic: Some(1), ..create_carried_message(3, b"new") });
    walk_past(&mut network, 2, &[0, 1]);
    walk_past(&mut network, 1, &[3]);
    assert_eq!(list_payloads(&network, 3), [b"new"]);
}

#[test]
fn only_the_right_token_purges_a_packet() {
    for (token, expected_count) in [(TOKEN, 0), (PurgeToken([8; 8]), 1)] {
        let mut network = Network::new("PPPP");
        network.send(0, create_protected_message(2, b"purged", Spread::Narrow));
        walk_past(&mut network, 1, &[0, 2]);
        assert_eq!(list_payloads(&network, 2), [b"purged"]);
        network.meshes[2].purge(network.now, token);
        walk_past(&mut network, 1, &[2, 3]);
        assert_eq!(count_bundles(&network, 3), expected_count);
        assert_eq!(list_payloads(&network, 2).len(), 1);
    }
}

#[test]
fn a_packet_with_the_same_topic_from_an_impostor_replaces_nothing() {
    let mut network = Network::new("PPPP");
    network.meshes[3] = network.create_mesh(0);
    let message = create_protected_message(2, b"genuine", Spread::Narrow);
    network.send(0, Message { topic: Some(1), ..message });
    walk_past(&mut network, 1, &[0]);
    for payload in [b"false 1", b"false 2"] {
        network.send(3, Message { topic: Some(1), ..create_carried_message(2, payload) });
        walk_past(&mut network, 1, &[3]);
    }
    walk_past(&mut network, 1, &[2]);
    assert!(network.find_delivery(2, b"genuine").is_some());
}

#[test]
fn an_exhausted_budget_passes_on_what_ends_a_lock_first() {
    let mut network = Network::new("PPPP");
    network.options.replica_bytes_per_hour = Some(60_000);
    network.meshes[1] = network.create_mesh(1);
    for index in 0..20 {
        let priority = if index == 0 { Priority::Resolve } else { Priority::Lock };
        network.send(0, Message { priority, ..create_carried_message(3, &[index; 1000]) });
    }
    walk_past(&mut network, 1, &[0, 2]);
    walk_past(&mut network, 2, &[3]);
    assert!(network.find_delivery(3, &[0; 1000]).is_some());
    assert!(count_bundles(&network, 2) <= 7, "{}", count_bundles(&network, 2));
}

#[test]
fn a_full_store_evicts_its_oldest_packets() {
    let mut network = Network::new("PP");
    for index in 0..2000u16 {
        network.send(0, create_carried_message(1, &index.to_le_bytes().repeat(500)));
        network.run_for_ms(200);
    }
    network.run_for_ms(10_000);
    assert!(network.meshes[0].get_statistics().bundle_eviction_count > 1000);
    network.connect(0, 1);
    network.run_for_ms(60_000);
    let is_delivered =
        |index: u16| network.find_delivery(1, &index.to_le_bytes().repeat(500)).is_some();
    assert!(!is_delivered(0));
    assert!((1400..2000).all(is_delivered));
}

#[test]
fn an_urgent_packet_crosses_a_long_chain_of_phones_where_bundles_are_common() {
    let measure_delay = |is_urgent| {
        let mut network = Network::new(&"P".repeat(41));
        network.connect_path(&Vec::from_iter(0..40));
        (0..20).for_each(|index| network.send(0, create_carried_message(40, &[index])));
        network.run_for_ms(20_000);
        let (sent_at, carry) = (network.now, Some(Carry { is_urgent, ..Carry::default() }));
        network.send(0, Message { carry, ..create_carried_message(39, b"far") });
        network.run_for_ms(20_000);
        network.find_delivery(39, b"far").unwrap() - sent_at
    };
    let [urgent_delay, normal_delay] = [true, false].map(measure_delay);
    assert!(urgent_delay < Duration::from_secs(2), "{urgent_delay:?}");
    assert!(urgent_delay < normal_delay * 2 / 3, "{urgent_delay:?} against {normal_delay:?}");
}
