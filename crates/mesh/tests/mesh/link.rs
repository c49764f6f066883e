//! Reliability and scheduling on single links.

use std::time::Duration;

use meshpay_base::{LinkId, LinkKind};
use meshpay_mesh::{
    DropReason, Event, MAX_PAYLOAD_BYTES, MIN_MTU_BYTES, Message, PathEstimate, Priority,
};

use crate::network::{Network, create_message, get_address};

fn connect_pair() -> Network {
    let mut network = Network::new("PP");
    network.connect(0, 1);
    network.run_for_ms(1000);
    network
}

fn create_bulk(destination: usize, priority: Priority) -> Message {
    Message { priority, ..create_message(destination, &[0; 400]) }
}

#[test]
fn the_largest_payload_crosses_lossy_links_intact() {
    let mut network = Network::new("PKKP");
    (network.loss_rate, network.mtu_bytes) = (0.05, 182);
    network.connect_path(&[0, 1, 2, 3]);
    network.run_for_ms(20_000);
    let payload: Vec<u8> = (0..MAX_PAYLOAD_BYTES).map(|index| (index % 251) as u8).collect();
    network.send(0, Message { lifetime: Duration::from_secs(300), ..create_message(3, &payload) });
    network.run_for_ms(300_000);
    assert!(network.find_delivery(3, &payload).is_some());
}

#[test]
fn a_larger_payload_is_undeliverable() {
    let mut network = connect_pair();
    network
        .send(0, Message { topic: Some(7), ..create_message(1, &vec![0; MAX_PAYLOAD_BYTES + 1]) });
    let expected = Event::Undeliverable { destination: get_address(1) };
    assert_eq!(network.events.last().map(|event| &event.2), Some(&expected));
}

#[test]
fn the_smallest_mtu_works() {
    let mut network = Network::new("PKP");
    network.mtu_bytes = MIN_MTU_BYTES;
    network.connect_path(&[0, 1, 2]);
    network.run_for_ms(5000);
    assert!(network.is_delivered(0, 2, 2000));
}

#[test]
fn every_message_crosses_twenty_lossy_links() {
    let mut network = Network::new(&"K".repeat(21));
    network.loss_rate = 0.05;
    network.connect_path(&Vec::from_iter(0..=20));
    network.run_for_ms(30_000);
    // 300 frames on each link also wrap its sequence numbers.
    assert_eq!((0..300).filter(|_| network.is_delivered(0, 20, 3000)).count(), 300);
}

#[test]
fn a_lock_is_forwarded_before_its_end_arrives() {
    let mut network = Network::new(&"K".repeat(11));
    network.connect_path(&Vec::from_iter(0..=10));
    network.run_for_ms(25_000);
    let [(lock_ms, lock_frame_count), (whole_ms, _)] =
        [Priority::Lock, Priority::Resolve].map(|priority| {
            let (sent_at, frame_count) = (network.now, network.count_frames());
            let payload = [priority as u8; 340];
            network.send(0, Message { priority, ..create_message(10, &payload) });
            network.run_for_ms(300);
            let delay = network.find_delivery(10, &payload).unwrap() - sent_at;
            (delay.as_millis(), network.count_frames() - frame_count)
        });
    assert!(lock_ms < 160 && whole_ms > 220, "{lock_ms} ms for a lock, and {whole_ms} ms whole");
    // Three fragments and one acknowledgement on each link.
    assert_eq!(lock_frame_count, 40);
}

#[test]
fn locks_that_meet_on_lossy_links_arrive_intact_and_once_unless_a_link_stalls() {
    let count_stalls = |network: &Network| -> u64 {
        network.meshes.iter().map(|mesh| mesh.get_statistics().link_stall_count).sum()
    };
    let mut stall_count = 0;
    for seed in 1..=10 {
        let mut network = Network::new("KKKKKP");
        network.set_seed(seed);
        (network.loss_rate, network.mtu_bytes) = (0.02, 182);
        network.connect_path(&[0, 2, 3, 4, 5]);
        network.connect(1, 2);
        network.run_for_ms(20_000);
        for round in 0..100 {
            let earlier_stall_count = count_stalls(&network);
            let payloads = [0, 1].map(|source| {
                Vec::from_iter((0..200 + 7 * round).map(|it| (it * 3 + source) as u8))
            });
            for (source, payload) in payloads.iter().enumerate() {
                network.send(source, create_message(5, payload));
                network.run_for_ms(round as u64 % 20);
            }
            network.run_for_ms(2000);
            // A stalled link's packets are rerouted, although only their acknowledgements may be lost.
            let max_count = 1 + count_stalls(&network) - earlier_stall_count;
            for payload in payloads {
                let count = network.iter_deliveries(5).filter(|it| it.1 == payload).count() as u64;
                assert!((1..=max_count).contains(&count), "seed {seed}, round {round}: {count}");
            }
        }
        stall_count += count_stalls(&network);
    }
    assert!(stall_count <= 20, "{stall_count} stalls in 1,000 rounds");
}

#[test]
fn a_slow_link_is_not_taken_for_a_dead_one() {
    let mut network = Network::new("PP");
    let link = network.connect(0, 1);
    network.links[link].latency = Duration::from_millis(400);
    (0..5).for_each(|_| assert!(network.is_delivered(0, 1, 3000)));
    let stall_count = network.meshes[0].get_statistics().link_stall_count;
    (0..20).for_each(|_| assert!(network.is_delivered(0, 1, 1000)));
    assert_eq!(network.meshes[0].get_statistics().link_stall_count, stall_count);
}

#[test]
fn a_resolution_waits_for_at_most_one_discovery_frame() {
    let mut network = connect_pair();
    for round in 0..50u8 {
        (0..20).for_each(|_| network.send(0, create_bulk(1, Priority::Discovery)));
        network.run_for_ms(100 + u64::from(round));
        let sent_at = network.now;
        network.send(0, Message { priority: Priority::Resolve, ..create_message(1, &[round]) });
        network.run_for_ms(100);
        let frames =
            network.links[0].frames.iter().filter(|frame| frame.0 > sent_at && frame.1 == 0);
        assert!(frames.take_while(|frame| frame.2 == 0).count() <= 1);
        assert!(network.find_delivery(1, &[round]).is_some());
    }
    assert_eq!(network.meshes[0].get_statistics().max_resolve_wait_frame_count, 1);
}

#[test]
fn discovery_and_upkeep_get_a_share_of_a_link_full_of_locks() {
    let mut network = Network::new("KKK");
    network.connect_path(&[0, 1, 2]);
    network.run_for_ms(10_000);
    for (priority, payload) in [(Priority::Discovery, b"d"), (Priority::Upkeep, b"u")] {
        (0..50).for_each(|_| network.send(0, create_bulk(2, Priority::Lock)));
        network.send(0, Message { priority, ..create_message(1, payload) });
        network.run_for_ms(400);
        assert!(network.find_delivery(1, payload).is_some());
    }
}

#[test]
fn a_backlog_in_one_direction_does_not_starve_the_other() {
    let mut network = connect_pair();
    for _ in 0..20 {
        (0..50).for_each(|_| network.send(0, create_bulk(1, Priority::Resolve)));
        assert!(network.is_delivered(1, 0, 150));
    }
    assert!(network.meshes.iter().all(|mesh| mesh.get_statistics().link_stall_count == 0));
}

#[test]
fn a_sender_that_floods_under_changing_addresses_gets_only_its_share() {
    // Phones 3 to 7 stand for one neighbor's invented addresses: all enter kiosk 0 by one link.
    let mut network = Network::new("KKPPPPPPP");
    network.connect_path(&[8, 0, 1]);
    network.connect(2, 0);
    (3..8).for_each(|flooder| _ = network.connect(flooder, 2));
    network.run_for_ms(10_000);
    for _ in 0..30 {
        for _ in 0..10 {
            (3..8).for_each(|flooder| network.send(flooder, create_bulk(1, Priority::Lock)));
            network.send(1, create_bulk(0, Priority::Lock));
        }
        assert!(network.is_delivered(8, 1, 300));
    }
    assert!(network.meshes[0].get_statistics().drop_counts.get_count(DropReason::QueueLimit) > 0);
}

#[test]
fn a_newer_message_supersedes_a_queued_one_of_its_topic() {
    let mut network = connect_pair();
    (0..10).for_each(|_| network.send(0, create_bulk(1, Priority::Lock)));
    for (topic, payload) in [(1, b"old"), (2, b"any"), (1, b"new")] {
        network.send(0, Message { topic: Some(topic), ..create_message(1, payload) });
    }
    network.run_for_ms(1000);
    let is_delivered = |payload: &[u8; 3]| network.find_delivery(1, payload).is_some();
    assert_eq!([b"old", b"any", b"new"].map(is_delivered), [false, true, true]);
}

#[test]
fn a_link_recovers_when_only_one_end_restarts_it() {
    let mut network = connect_pair();
    (0..5).for_each(|_| assert!(network.is_delivered(0, 1, 100)));
    network.meshes[1] = network.create_mesh(1);
    network.meshes[1].handle_link_up(network.now, LinkId(0), LinkKind::Radio, 512);
    network.drain_outputs(1);
    assert!(network.is_delivered(0, 1, 1000));
    assert!(network.is_delivered(1, 0, 1000));
}

#[test]
fn a_stalled_link_delivers_when_it_works_again() {
    let mut network = connect_pair();
    network.links[0].is_silent = true;
    network.send(0, create_message(1, b"late"));
    network.run_for_ms(1000);
    assert_eq!(
        network.meshes[0].estimate_path(network.now, get_address(1), None),
        PathEstimate::Unreachable
    );
    network.links[0].is_silent = false;
    network.run_for_ms(3000);
    assert!(network.find_delivery(1, b"late").is_some());
}

#[test]
fn an_internet_link_carries_only_its_ends_messages() {
    let mut network = Network::new("PKP");
    network.connect_by(LinkKind::Internet, 0, 1);
    network.connect_by(LinkKind::Internet, 1, 2);
    network.run_for_ms(5000);
    assert!(network.is_delivered(0, 1, 100));
    assert!(!network.is_delivered(0, 2, 10_000));
    assert_eq!(network.meshes[0].get_locator(), None);
}

#[test]
fn an_idle_contact_costs_one_frame_from_each_end() {
    assert_eq!(connect_pair().count_frames(), 2);
}

#[test]
fn both_ends_learn_each_other_when_hellos_are_lost() {
    let mut network = Network::new("PP");
    network.loss_rate = 0.3;
    for _ in 0..200 {
        let link = network.connect(0, 1);
        network.run_for_ms(20_000);
        assert!(network.meshes.iter().all(|mesh| mesh.iter_neighbors().count() == 1));
        network.disconnect(link);
    }
}

#[test]
fn a_link_recovers_from_a_hello_of_an_earlier_session() {
    let mut network = connect_pair();
    (0..5)
        .for_each(|_| assert!(network.is_delivered(0, 1, 100) && network.is_delivered(1, 0, 100)));
    let mut earlier = network.create_mesh(0);
    earlier.handle_link_up(network.now, LinkId(0), LinkKind::Radio, 512);
    let hello = earlier.poll_frame(network.now).unwrap();
    network.meshes[1].handle_frame(network.now, LinkId(0), &hello.bytes);
    network.drain_outputs(1);
    assert!(network.is_delivered(0, 1, 3000));
    assert!(network.is_delivered(1, 0, 100));
}

#[test]
fn a_link_recovers_from_frames_that_the_driver_dropped_without_a_credit() {
    let mut network = connect_pair();
    assert!(network.is_delivered(0, 1, 500));
    (0..3).for_each(|_| network.meshes[0].send(network.now, create_bulk(1, Priority::Lock)));
    assert_eq!(std::iter::from_fn(|| network.meshes[0].poll_frame(network.now)).count(), 3);
    network.run_for_ms(4000);
    assert!(network.is_delivered(0, 1, 500));
}

#[test]
fn a_lock_for_a_neighbor_overtakes_resolutions_in_transit() {
    let mut network = Network::new("KKKKK");
    for other in [0, 2, 3, 4] {
        network.connect(1, other);
    }
    network.run_for_ms(10_000);
    for _ in 0..10 {
        for source in 2..5 {
            (0..20).for_each(|_| network.send(source, create_bulk(0, Priority::Resolve)));
        }
        assert!(network.is_delivered(1, 0, 200));
    }
}

#[test]
fn new_link_with_a_round_trip_of_five_seconds_delivers() {
    for kind in [meshpay_base::LinkKind::Radio, meshpay_base::LinkKind::Internet] {
        let mut network = Network::new("KP");
        let link = network.connect_by(kind, 0, 1);
        network.links[link].latency = Duration::from_millis(2600);
        network.run_for_ms(60_000);
        for _ in 0..5 {
            assert!(network.is_delivered(1, 0, 20_000), "{kind:?}");
        }
    }
}
