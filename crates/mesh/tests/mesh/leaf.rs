//! Leaves, and the mailboxes of their kiosks.

use crate::network::{Network, create_carried_message};

const HOUR_MS: u64 = 3_600_000;
const SENDER: usize = 4;
const LEAF: usize = 5;

fn set_leaf(network: &mut Network, node: usize) {
    network.meshes[node].set_leaf(network.now, true);
    network.drain_outputs(node);
}

/// Kiosks 0 to 3 in a line, the sender at kiosk 0, and a leaf that went to sleep at kiosk 3.
fn build_town_with_sleeping_leaf() -> Network {
    let mut network = Network::new("KKKKPP");
    network.connect_path(&[SENDER, 0, 1, 2, 3]);
    set_leaf(&mut network, LEAF);
    network.run_for_ms(60_000);
    let link = network.connect(3, LEAF);
    network.run_for_ms(15_000);
    network.disconnect(link);
    network.run_for_ms(8 * HOUR_MS);
    network
}

fn wake_leaf_at(network: &mut Network, kiosk: usize) {
    network.meshes[LEAF].handle_wake(network.now);
    network.connect(kiosk, LEAF);
    network.run_for_ms(3000);
}

#[test]
fn leaf_gets_a_message_of_20_hours_ago_at_any_kiosk_also_after_its_reboot() {
    for (kiosk, is_rebooted) in [(3, false), (1, false), (3, true), (1, true)] {
        let mut network = build_town_with_sleeping_leaf();
        network.send(SENDER, create_carried_message(LEAF, b"lock"));
        network.run_for_ms(20 * HOUR_MS);
        if is_rebooted {
            network.reboot(LEAF);
            set_leaf(&mut network, LEAF);
        }
        wake_leaf_at(&mut network, kiosk);
        let delivery = network.find_delivery(LEAF, b"lock");
        assert!(delivery.is_some(), "kiosk: {kiosk}, is_rebooted: {is_rebooted}");
    }
}

#[test]
fn flood_of_one_sender_leaves_another_senders_message_in_the_mailbox() {
    let mut network = build_town_with_sleeping_leaf();
    network.send(SENDER, create_carried_message(LEAF, b"lock"));
    for index in 0..200u8 {
        network.send(2, create_carried_message(LEAF, &[index; 2000]));
        network.run_for_ms(1000);
    }
    network.run_for_ms(2 * HOUR_MS);
    wake_leaf_at(&mut network, 3);
    assert!(network.find_delivery(LEAF, b"lock").is_some());
    assert_eq!(network.iter_deliveries(LEAF).count(), 1 + 6);
}

#[test]
fn leaf_carries_no_bundle_of_another_node() {
    let mut network = Network::new("PPPP");
    set_leaf(&mut network, 1);
    network.connect_path(&[1, 0, 2]);
    network.run_for_ms(5000);
    network.send(0, create_carried_message(3, b"lock"));
    network.run_for_ms(60_000);
    assert_eq!([1, 2].map(|node| network.meshes[node].get_statistics().bundle_count), [0, 1]);
}

#[test]
fn phone_routes_through_a_leaf_only_without_another_route() {
    let mut network = Network::new("KPPPP");
    set_leaf(&mut network, 1);
    network.connect_path(&[0, 1, 4]);
    let longer_path = network.connect_path(&[0, 2, 3, 4]);
    network.run_for_ms(30_000);
    let count_forwarded = |network: &Network| network.meshes[1].get_statistics().forwarded_count;
    let forwarded_count = count_forwarded(&network);
    assert!(network.is_delivered(4, 0, 2000));
    assert_eq!(count_forwarded(&network), forwarded_count);
    network.disconnect(longer_path[2]);
    network.run_for_ms(5000);
    assert!(network.is_delivered(4, 0, 2000));
}

#[test]
fn packets_for_a_sleeping_leaf_are_seldom_copied_around_honest_kiosks() {
    const SIDE: usize = 6;
    let (sender, leaf) = (2 * SIDE, 2 * SIDE + 1);
    let mut network = Network::new(&format!("{}PP", "K".repeat(2 * SIDE)));
    // A ladder, so that every kiosk has a way around its next hop.
    network.connect_path(&Vec::from_iter([sender].into_iter().chain(0..SIDE)));
    network.connect_path(&Vec::from_iter(SIDE..2 * SIDE));
    (0..SIDE).for_each(|kiosk| _ = network.connect(kiosk, SIDE + kiosk));
    set_leaf(&mut network, leaf);
    let link = network.connect(SIDE - 1, leaf);
    network.run_for_ms(60_000);
    network.disconnect(link);
    let mut count_hops = |packet_count: u8| {
        let count_forwarded = |network: &Network| -> u64 {
            network.meshes.iter().map(|mesh| mesh.get_statistics().forwarded_count).sum()
        };
        let earlier_count = count_forwarded(&network);
        for _ in 0..packet_count {
            network.send(sender, create_carried_message(leaf, &network.now.0.to_le_bytes()));
            network.run_for_ms(10_000);
        }
        count_forwarded(&network) - earlier_count
    };
    count_hops(20);
    // Each packet and its two reports cross the ladder once.
    let hop_count = count_hops(20);
    assert!(hop_count <= 20 * 4 * SIDE as u64, "{hop_count} hops");
}
