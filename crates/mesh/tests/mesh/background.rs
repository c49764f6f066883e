//! The traffic that no payment needs: reports of failing links, pings and forwarding pointers.

use std::cell::Cell;

use meshpay_base::NodeKind::{Kiosk, Phone};
use meshpay_mesh::interception::{Control, Received};
use meshpay_mesh::{Carry, Event, Message};

use crate::network::{Network, create_carried_message, create_message, get_address, get_key};

const MINUTE_MS: u64 = 60_000;

thread_local! {
    /// The packets that [`count_control`] has counted in this test.
    static PACKET_COUNT: Cell<usize> = const { Cell::new(0) };
}

/// Counts `message` if it is a control packet for which `is_counted` holds. Returns true, as a filter that drops nothing.
fn count_control(message: &Received, is_counted: fn(Control) -> bool) -> bool {
    if matches!(message, Received::Packet(packet) if packet.get_control().is_some_and(is_counted)) {
        PACKET_COUNT.set(PACKET_COUNT.get() + 1);
    }
    true
}

/// Counts the updates at `NODE`, except the copies of its own record that answer its summaries.
fn count_map_changes<const NODE: usize>(message: &Received) -> bool {
    count_control(message, |control| match control {
        Control::MapUpdate(records) => {
            records.iter().any(|record| record.kiosk != get_address(NODE).into())
        }
        _ => matches!(control, Control::Vicinity(_)),
    })
}

fn create_urgent_message(destination: usize) -> Message {
    let carry = Some(Carry { is_urgent: true, ..Carry::default() });
    Message { carry, ..create_message(destination, b"lock") }
}

fn has_path(network: &Network, source: usize, target: usize) -> bool {
    network.meshes[source].has_backbone_path(get_address(target))
}

/// Ends `link` for 10 s, and returns the new link between its `ends`.
fn interrupt_link(network: &mut Network, link: usize, ends: [usize; 2]) -> usize {
    network.run_for_ms(MINUTE_MS);
    network.disconnect(link);
    network.run_for_ms(10_000);
    network.connect(ends[0], ends[1])
}

/// Returns five kiosks in a line that have been idle for some minutes, and the intermittent link to the last one.
fn create_idle_line() -> (Network, usize) {
    let mut network = Network::new("KKKKK");
    let link = network.connect_path(&[0, 1, 2, 3, 4])[3];
    let link = interrupt_link(&mut network, link, [3, 4]);
    network.run_for_ms(20 * MINUTE_MS);
    (network, link)
}

#[test]
fn idle_kiosks_report_no_short_outage() {
    let (mut network, mut link) = create_idle_line();
    network.filters.insert(2, count_map_changes::<2>);
    for outage_ms in [5000, 30_000, 200_000] {
        network.disconnect(link);
        network.run_for_ms(outage_ms);
        link = network.connect(3, 4);
        network.run_for_ms(MINUTE_MS);
    }
    assert_eq!(PACKET_COUNT.get(), 0);
    assert!(network.is_delivered(0, 4, 500));
}

#[test]
fn idle_kiosk_reports_an_outage_after_five_minutes_or_a_counter_payment() {
    for has_payment in [false, true] {
        let (mut network, link) = create_idle_line();
        network.disconnect(link);
        network.run_for_ms(MINUTE_MS);
        assert!(has_path(&network, 0, 4));
        if has_payment {
            network.send(1, create_urgent_message(3));
            network.run_for_ms(1500);
        } else {
            network.run_for_ms(4 * MINUTE_MS + 2000);
        }
        assert!(!has_path(&network, 0, 4), "has_payment: {has_payment}");
    }
}

#[test]
#[ignore = "slow"]
fn large_map_keeps_a_link_that_returns_and_loses_a_kiosk_that_is_off() {
    // A line of kiosks from 7 on ends in the square 0, 1, 2, 3 and the triangle 4, 5, 6.
    let mut network = Network::new(&"K".repeat(150));
    network.connect_path(&Vec::from_iter([0, 4, 5].into_iter().chain(7..150)));
    let square_link = network.connect_path(&[0, 1, 2, 3, 0])[1];
    let triangle_links = network.connect_path(&[4, 6, 5]);
    let square_link = interrupt_link(&mut network, square_link, [1, 2]);
    network.run_for_ms(2 * MINUTE_MS);
    network.filters.insert(20, count_map_changes::<20>);
    network.disconnect(square_link);
    network.run_for_ms(45_000);
    network.connect(1, 2);
    triangle_links.into_iter().for_each(|link| network.disconnect(link));
    network.run_for_ms(MINUTE_MS);
    assert_eq!(PACKET_COUNT.get(), 0);
    network.run_for_ms(6 * MINUTE_MS);
    assert!(!has_path(&network, 20, 6));
}

#[test]
fn peer_that_was_never_heard_gets_few_pings() {
    let mut network = Network::new("KKP");
    network.meshes[0].add_peer(get_key(2), Phone);
    network.connect(0, 1);
    network.filters.insert(1, |message| {
        count_control(message, |control| matches!(control, Control::Announce(..)))
    });
    network.run_for_ms(8 * 60 * MINUTE_MS);
    assert!((3..=8).contains(&PACKET_COUNT.get()), "{} pings", PACKET_COUNT.get());
}

#[test]
fn former_home_of_a_leaf_gets_one_pointer() {
    const LEAF: usize = 6;
    for former_home in 0..LEAF {
        let mut network = Network::new("KKKKKKP");
        let others = Vec::from_iter((0..LEAF).filter(|kiosk| *kiosk != former_home));
        network.connect_path(&[&others[..], &[former_home]].concat());
        network.meshes[LEAF].set_leaf(network.now, true);
        network.run_for_ms(MINUTE_MS);
        let link = network.connect(former_home, LEAF);
        network.run_for_ms(2 * MINUTE_MS);
        network.disconnect(link);
        network.filters.insert(former_home, |message| {
            count_control(message, |control| matches!(control, Control::Moved(_)))
        });
        network.meshes[LEAF].handle_wake(network.now);
        network.connect(others[0], LEAF);
        network.run_for_ms(2 * MINUTE_MS);
        assert_eq!(PACKET_COUNT.take(), 1, "former_home: {former_home}");
    }
}

/// Returns three kiosks in a line, and a leaf that has announced itself to its channel peer 0 and then gone
/// to sleep at kiosk 2. Node 4 is a leaf too, a channel peer of the first, that sleeps at kiosk 0.
fn create_town_with_sleeping_leaves() -> Network {
    let mut network = Network::new("KKKPP");
    network.connect_path(&[0, 1, 2]);
    for (node, peer, kind) in [(0, 3, Phone), (3, 0, Kiosk), (3, 4, Phone), (4, 3, Phone)] {
        network.meshes[node].add_peer(get_key(peer), kind);
    }
    network.run_for_ms(MINUTE_MS);
    let links = [(2, 3), (0, 4)].map(|(kiosk, leaf)| {
        network.meshes[leaf].set_leaf(network.now, true);
        network.connect(kiosk, leaf)
    });
    network.run_for_ms(2 * MINUTE_MS);
    links.into_iter().for_each(|link| network.disconnect(link));
    network.run_for_ms(2 * MINUTE_MS);
    network
}

#[test]
fn peer_of_a_sleeping_leaf_gets_one_notice_for_a_message() {
    let mut network = create_town_with_sleeping_leaves();
    network.filters.insert(0, |message| {
        count_control(message, |it| {
            matches!(it, Control::Departed(_) | Control::Unreachable { .. })
        })
    });
    network.events.clear();
    network.send(0, create_carried_message(3, b"lock"));
    network.run_for_ms(2000);
    assert_eq!(PACKET_COUNT.get(), 1);
    let is_report = |event: &Event| matches!(event, Event::Undeliverable { destination } if *destination == get_address(3));
    assert!(network.events.iter().any(|(_, node, event)| *node == 0 && is_report(event)));
}

#[test]
fn phone_probes_its_uplink_only_after_an_urgent_message() {
    for (message, has_probes) in
        [(create_urgent_message(0), true), (create_carried_message(0, b"lock"), false)]
    {
        let mut network = Network::new("KKP");
        let uplink = network.connect_path(&[0, 1, 2])[1];
        network.run_for_ms(2 * MINUTE_MS);
        network.send(2, message);
        network.run_for_ms(400);
        network.links[uplink].frames.clear();
        network.run_for_ms(3000);
        assert_eq!(!network.links[uplink].frames.is_empty(), has_probes);
    }
}

#[test]
fn notice_of_a_sleeping_leaf_tells_its_peer_the_kiosk() {
    let mut network = create_town_with_sleeping_leaves();
    // Leaf 4 sleeps while leaf 3 moves from kiosk 2 to kiosk 0, and until the pointer has expired.
    network.meshes[3].handle_wake(network.now);
    let link = network.connect(0, 3);
    network.run_for_ms(MINUTE_MS);
    network.disconnect(link);
    network.run_for_ms(120 * MINUTE_MS);
    network.connect(0, 4);
    network.run_for_ms(MINUTE_MS);
    network.send(4, create_message(3, b"first"));
    network.run_for_ms(MINUTE_MS);
    let frame_count = network.links[0].frames.len();
    network.send(4, create_message(3, b"second"));
    network.run_for_ms(2000);
    assert_eq!(network.links[0].frames.len(), frame_count);
}
