//! Delivery where no live path ever exists.

use std::time::Duration;

use meshpay_mesh::Message;

use crate::network::{Network, create_carried_message, create_message, get_address};

const NODE_COUNT: usize = 48;

/// Lets `phone` stay at each of `nodes` for 30 s, with a minute out of range after each.
fn walk_past(network: &mut Network, phone: usize, nodes: &[usize]) {
    for &node in nodes {
        let link = network.connect(phone, node);
        network.run_for_ms(30_000);
        network.disconnect(link);
        network.run_for_ms(60_000);
    }
}

/// Lets all phones from 16 stay at each of `kiosks` for 30 s.
fn move_crowd(network: &mut Network, kiosks: [usize; 2]) {
    for kiosk in kiosks {
        let links: Vec<_> = (16..NODE_COUNT).map(|phone| network.connect(phone, kiosk)).collect();
        network.run_for_ms(30_000);
        links.into_iter().for_each(|link| network.disconnect(link));
        network.run_for_ms(60_000);
    }
}

/// Kiosks 0, 1 and 2 along a road and out of each other's range, after walkers have passed both
/// ways. Each has a resident (3 to 5), so none of them sprays. Phones from 12 are unused.
fn build_road() -> Network {
    let mut network = Network::new(&format!("KKK{}", "P".repeat(NODE_COUNT - 3)));
    (0..3).for_each(|kiosk| _ = network.connect(kiosk, kiosk + 3));
    for phone in 6..12 {
        walk_past(&mut network, phone, if phone % 2 == 0 { &[0, 1, 2] } else { &[2, 1, 0] });
    }
    network
}

#[test]
fn different_walkers_carry_a_packet_across_two_gaps() {
    let mut network = build_road();
    assert!(network.meshes[0].is_partitioned());
    let get_delay = |kiosk| {
        network.meshes[0].estimate_carry_delay(network.now, get_address(kiosk), None).unwrap()
    };
    assert!(get_delay(2) > get_delay(1));
    network.send(3, create_carried_message(2, b"carried"));
    network.send(3, create_message(2, b"not carried"));
    network.run_for_ms(300_000);
    walk_past(&mut network, 12, &[1, 0, 1]);
    walk_past(&mut network, 13, &[0, 1, 2]);
    assert_eq!(Vec::from_iter(network.iter_deliveries(2).map(|delivery| delivery.1)), [b"carried"]);
}

#[test]
fn a_packet_follows_a_phone_that_has_left_for_another_district() {
    let mut network = build_road();
    walk_past(&mut network, 12, &[0]);
    let locator = network.meshes[12].get_locator();
    network.connect(12, 1);
    network.send(3, Message { locator, ..create_carried_message(12, b"follows") });
    // One walker brings the new location back, and the next one takes the packet.
    walk_past(&mut network, 13, &[2, 1, 0, 1]);
    walk_past(&mut network, 14, &[2, 0, 1]);
    assert!(network.find_delivery(12, b"follows").is_some());
}

#[test]
fn a_retained_copy_reaches_a_phone_that_passes_the_carriers() {
    let mut network = build_road();
    let link = network.connect(12, 2);
    (13..16).for_each(|phone| walk_past(&mut network, phone, &[1, 2, 1]));
    assert!(network.meshes[1].estimate_carry_delay(network.now, get_address(12), None).is_some());
    move_crowd(&mut network, [2, 1]);
    network.send(4, create_carried_message(12, b"retained"));
    network.run_for_ms(900_000);
    // The kiosk hands out all of its copies, and none of them arrives.
    move_crowd(&mut network, [0, 1]);
    assert_eq!(network.find_delivery(12, b"retained"), None);
    network.disconnect(link);
    walk_past(&mut network, 12, &[1]);
    assert!(network.find_delivery(12, b"retained").is_some());
}

#[test]
fn gossip_locates_a_phone_in_another_district() {
    let mut network = build_road();
    network.connect(12, 1);
    let get_delay = |network: &Network, node| {
        network.meshes[0].estimate_carry_delay(network.now, get_address(node), None)
    };
    assert_eq!(get_delay(&network, 12), None);
    walk_past(&mut network, 13, &[2, 1, 0]);
    assert!(get_delay(&network, 12).is_some());
    assert_eq!(get_delay(&network, 12), get_delay(&network, 1));
}

#[test]
fn a_kiosk_infers_a_partition_from_the_size_of_its_town() {
    let mut network = Network::new("KKP");
    let links = network.connect_path(&[0, 1, 2]);
    for (delay_ms, kiosk_count, expected) in
        [(20_000, 10, false), (60_000, 3, false), (0, 10, true)]
    {
        network.run_for_ms(delay_ms);
        network.meshes[1].set_town_kiosk_count(network.now, kiosk_count);
        network.drain_outputs(1);
        assert_eq!(network.meshes[1].is_partitioned(), expected);
    }
    network.run_for_ms(1000);
    network.disconnect(links[1]);
    network.run_for_ms(10_000);
    assert!(network.meshes[2].is_partitioned());
}

#[test]
fn phones_carry_packets_where_there_is_no_kiosk() {
    let mut network = Network::new("PPPP");
    network.send(0, create_carried_message(3, b"sprayed"));
    network.send(
        0,
        Message { lifetime: Duration::from_secs(100), ..create_carried_message(3, b"expires") },
    );
    walk_past(&mut network, 1, &[0, 2]);
    walk_past(&mut network, 2, &[3]);
    assert_eq!(Vec::from_iter(network.iter_deliveries(3).map(|delivery| delivery.1)), [b"sprayed"]);
}

#[test]
fn a_carrier_keeps_only_the_newest_packet_of_a_topic() {
    let mut network = Network::new("PPP");
    for payload in [b"old", b"new"] {
        network.send(0, Message { topic: Some(1), ..create_carried_message(2, payload) });
        walk_past(&mut network, 1, &[0]);
    }
    walk_past(&mut network, 1, &[2]);
    assert_eq!(Vec::from_iter(network.iter_deliveries(2).map(|delivery| delivery.1)), [b"new"]);
}

#[test]
fn a_full_store_evicts_its_oldest_packets() {
    let mut network = Network::new("PP");
    for index in 0..1000u16 {
        network.send(0, create_carried_message(1, &index.to_le_bytes().repeat(500)));
        network.run_for_ms(200);
    }
    network.run_for_ms(10_000);
    assert!(network.meshes[0].get_statistics().custody_eviction_count > 600);
    walk_past(&mut network, 0, &[1]);
    let is_delivered =
        |index: u16| network.find_delivery(1, &index.to_le_bytes().repeat(500)).is_some();
    assert!(!is_delivered(0));
    assert!((700..1000).all(is_delivered));
}
