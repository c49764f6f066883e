//! Overloaded links and radios.

use std::time::Duration;

use meshpay_base::NodeKind;
use meshpay_mesh::{CONGESTED_QUEUE_DELAY, DropReason, Event, Message, PathEstimate, Priority};

use crate::network::{Network, create_carried_message, create_message, get_address, get_key};

/// For `duration_ms`, each first node of `pairs` offers the second 40 kB/s, which no link carries.
fn flood_pairs(network: &mut Network, pairs: &[[usize; 2]], priority: Priority, duration_ms: u64) {
    for _ in 0..duration_ms / 10 {
        for &[source, destination] in pairs {
            network.send(source, Message { priority, ..create_message(destination, &[0; 400]) });
        }
        network.run_for_ms(10);
    }
}

fn build_line(kinds: &str) -> Network {
    let mut network = Network::new(kinds);
    network.connect_path(&Vec::from_iter(0..kinds.len()));
    network.run_for_ms(10_000);
    network
}

/// 8 kB take 0.3 s of the radio, and 3.5 s if the other links do not yield.
#[test]
fn transit_traffic_yields_a_shared_radio_to_two_neighbors() {
    let mut network = Network::new("KPPPPPPPPP");
    network.shared_radio_node = Some(0);
    (1..10).for_each(|phone| _ = network.connect(0, phone));
    network.run_for_ms(10_000);
    let pairs = Vec::from_iter((2..10).map(|phone| [phone, phone ^ 1]));
    flood_pairs(&mut network, &pairs, Priority::Resolve, 5000);
    for (round, [source, destination]) in (1..).zip([[0, 1], [1, 0]].repeat(3)) {
        let (payload, sent_at) = ([round; 8000], network.now);
        network.send(source, create_message(destination, &payload));
        flood_pairs(&mut network, &pairs, Priority::Resolve, 5000);
        let delay = network.find_delivery(destination, &payload).unwrap() - sent_at;
        assert!(delay < Duration::from_secs(2), "{delay:?} in round {round}");
    }
}

#[test]
fn round_trips_pace_a_radio_whose_driver_hides_its_queue() {
    let mut network = Network::new("KPPPPPPPPP");
    (network.shared_radio_node, network.is_drained_at_once) = (Some(0), true);
    (1..10).for_each(|phone| _ = network.connect(0, phone));
    network.run_for_ms(10_000);
    let pairs = Vec::from_iter((2..10).map(|phone| [phone, phone ^ 1]));
    flood_pairs(&mut network, &pairs, Priority::Resolve, 10_000);
    let delays = (1..=20).map(|round| {
        let (payload, sent_at) = ([round; 100], network.now);
        network.send(1, create_message(0, &payload));
        flood_pairs(&mut network, &pairs, Priority::Resolve, 3000);
        network.find_delivery(0, &payload).unwrap() - sent_at
    });
    let mean_delay = delays.sum::<Duration>() / 20;
    assert!(mean_delay < Duration::from_millis(600), "{mean_delay:?}");
}

#[test]
fn congestion_reaches_the_source_and_is_no_missing_route() {
    let mut network = build_line("PKKP");
    network.meshes[3].add_peer(get_key(0), NodeKind::Phone);
    flood_pairs(&mut network, &[[0, 3], [1, 3]], Priority::RemoteLock, 10_000);
    network.send(0, create_carried_message(3, b"lock"));
    network.send(3, Message { priority: Priority::Resolve, ..create_message(0, b"accept") });
    assert!(network.is_delivered(3, 0, 500));
    assert!(network.find_delivery(3, b"lock").is_some());
    let (source, now, destination) = (&network.meshes[0], network.now, get_address(3));
    assert!(source.get_statistics().drop_counts.get_count(DropReason::QueueLimit) > 0);
    assert!(source.get_queue_delay(now, destination) >= CONGESTED_QUEUE_DELAY);
    assert!(matches!(source.estimate_path(now, destination, None), PathEstimate::Live { .. }));
    assert!(!network.events.iter().any(|event| matches!(event.2, Event::Undeliverable { .. })));
    assert!(network.meshes.iter().all(|mesh| mesh.get_statistics().bundle_count == 0));
    assert!(network.meshes[3].is_congested(now));
    network.run_for_ms(15_000);
    assert_eq!(network.meshes[0].get_queue_delay(network.now, destination), Duration::ZERO);
    assert!(!network.meshes[3].is_congested(network.now));
}

#[test]
fn only_a_queue_in_the_classes_of_counter_payments_is_urgent_congestion() {
    let classes = [Priority::Background, Priority::RemoteLock, Priority::Discovery, Priority::Lock];
    let signals = classes.map(|priority| {
        let mut network = build_line("PKKP");
        network.meshes[3].add_peer(get_key(0), NodeKind::Phone);
        for _ in 0..10 {
            flood_pairs(&mut network, &[[0, 3], [1, 3]], priority, 1000);
            network.send(0, create_message(3, b"lock"));
        }
        let (mesh, now) = (&network.meshes[3], network.now);
        (mesh.is_congested(now), mesh.is_urgent_congested(now))
    });
    assert_eq!(signals, [(true, false), (true, false), (true, true), (true, true)]);
}

#[test]
fn background_traffic_leaves_a_quarter_of_a_link_idle() {
    let delivery_counts = [Priority::Background, Priority::Discovery].map(|priority| {
        let mut network = build_line("PP");
        flood_pairs(&mut network, &[[0, 1]], priority, 20_000);
        network.iter_deliveries(1).count()
    });
    let percent = 100 * delivery_counts[0] / delivery_counts[1];
    assert!((65..85).contains(&percent), "{delivery_counts:?}");
}

/// Without duplicates, each loss costs a timeout of about 40 ms.
#[test]
fn duplicates_hide_most_of_the_delay_of_losses() {
    let [lossless, lossy] = [0.0, 0.08].map(|loss_rate| {
        let mut network = build_line("KKKKKKKKKKK");
        network.loss_rate = loss_rate;
        let mut delays = Vec::from_iter((0..=200).map(|round| {
            let (payload, sent_at) = ([round; 50], network.now);
            network.send(0, create_message(10, &payload));
            network.run_for_ms(3000);
            network.find_delivery(10, &payload).unwrap() - sent_at
        }));
        *delays.select_nth_unstable(150).1
    });
    assert!(lossy < lossless + Duration::from_millis(20), "{lossy:?} against {lossless:?}");
}

#[test]
fn bundle_for_an_absent_phone_waits_for_its_return() {
    let mut network = Network::new("KKKKKKKKKKKKKP");
    let links = network.connect_path(&Vec::from_iter(0..13));
    let (mut last_link, phone_link) = (links[11], network.connect(6, 13));
    network.run_for_ms(60_000);
    network.disconnect(phone_link);
    network.run_for_ms(20_000);
    network.send(0, create_carried_message(13, &[7; 400]));
    network.run_for_ms(60_000);
    let count_copies = |network: &Network| {
        network.links.iter().flat_map(|link| &link.frames).filter(|frame| frame.2 > 400).count()
    };
    let copy_count = count_copies(&network);
    for _ in 0..10 {
        network.disconnect(last_link);
        network.run_for_ms(30_000);
        last_link = network.connect(11, 12);
        network.run_for_ms(30_000);
    }
    assert_eq!(count_copies(&network), copy_count);
    network.connect(9, 13);
    network.run_for_ms(5000);
    assert!(network.find_delivery(13, &[7; 400]).is_some());
}

#[test]
fn link_that_suddenly_becomes_slow_stalls_only_once() {
    for latency_ms in [400, 700, 1200] {
        let mut network = build_line("PP");
        (0..20).for_each(|_| assert!(network.is_delivered(0, 1, 100)));
        network.links[0].latency = Duration::from_millis(latency_ms);
        (0..10).for_each(|_| assert!(network.is_delivered(0, 1, 3000)));
        assert_eq!(network.meshes[0].get_statistics().link_stall_count, 1, "{latency_ms} ms");
    }
}

/// A vendor is in range of all its customers. Their messages about reservations fill its radio for
/// half a minute, while it exchanges updates with its channel peer.
#[test]
fn channel_peers_exchange_updates_while_hundreds_of_links_overload_the_radio() {
    const CUSTOMERS: std::ops::Range<usize> = 2..300;
    const ROUND_TRIP_COUNT: u8 = 10;
    let mut network = Network::new(&format!("K{}", "P".repeat(CUSTOMERS.end - 1)));
    (network.shared_radio_node, network.mtu_bytes) = (Some(0), 244);
    network.meshes[0].add_peer(get_key(1), NodeKind::Phone);
    network.meshes[1].add_peer(get_key(0), NodeKind::Kiosk);
    (1..CUSTOMERS.end).for_each(|phone| _ = network.connect(0, phone));
    network.run_for_ms(60_000);
    for (customer, index) in CUSTOMERS.flat_map(|customer| (0..8).map(move |it| (customer, it))) {
        let message = create_message(0, &[index; 200]);
        let lifetime = Duration::from_secs(3600);
        network.send(customer, Message { is_deferrable: true, lifetime, ..message });
    }
    let start = network.now;
    for (round, [source, destination]) in
        (0..).zip([[0, 1], [1, 0]].repeat(ROUND_TRIP_COUNT.into()))
    {
        let payload = [round; 400];
        network.send(source, create_message(destination, &payload));
        while network.find_delivery(destination, &payload).is_none() {
            assert!(network.now - start < Duration::from_secs(22), "message {round} is late");
            network.run_for_ms(50);
        }
    }
    network.run_for_ms(120_000);
    let deliveries = network.iter_deliveries(0).filter(|it| it.1.len() == 200);
    assert_eq!(deliveries.count(), 8 * CUSTOMERS.len());
}
