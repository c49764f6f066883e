//! Paths between kiosks, and meshes without kiosks.

use meshpay_mesh::{DropReason, Event, Locator, PathEstimate};

use crate::network::{Network, create_message, get_address};

/// Kiosks in a ring; link `i` joins kiosk `i` to the next.
fn build_ring(kiosk_count: usize) -> Network {
    let mut network = Network::new(&"K".repeat(kiosk_count));
    network.connect_path(&Vec::from_iter((0..kiosk_count).chain([0])));
    network.run_for_ms(30_000);
    network
}

#[test]
fn a_packet_takes_the_shortest_path() {
    let mut network = build_ring(12);
    assert!(network.is_delivered(0, 9, 200));
    assert_eq!(network.meshes[9].get_statistics().delivered_hop_count, 3);
    let estimate = network.meshes[0].estimate_path(network.now, get_address(5), None);
    assert!(matches!(estimate, PathEstimate::Live { hop_count: 5, .. }));
}

#[test]
fn a_packet_backtracks_around_a_link_whose_end_nobody_was_told_of() {
    let mut network = build_ring(12);
    network.links[3].is_silent = true;
    assert!(network.is_delivered(0, 5, 500));
    // Three links out, three back, and seven the other way round.
    assert_eq!(network.meshes[5].get_statistics().delivered_hop_count, 13);
}

#[test]
fn a_new_link_is_flooded_at_once_only_if_it_has_no_short_detour() {
    for (far_end, expected_hop_count) in [(4, 9), (6, 5)] {
        let mut network = build_ring(19);
        network.connect(0, far_end);
        network.run_for_ms(1000);
        assert!(network.is_delivered(15, 6, 500));
        assert_eq!(network.meshes[6].get_statistics().delivered_hop_count, expected_hop_count);
    }
}

#[test]
fn the_record_of_a_minor_change_is_delayed() {
    // A minor change saves one link, so it changes a route only by breaking a tie.
    let mut network = build_ring(20);
    network.connect(0, 2);
    for (duration_ms, is_flooded, expected_hop_count) in
        [(20_000, false, 10), (60_000, true, 10 + 9)]
    {
        let frame_count = network.links[4].frames.len();
        network.run_for_ms(duration_ms);
        assert_eq!(network.links[4].frames.len() > frame_count, is_flooded);
        network.events.clear();
        assert!(network.is_delivered(6, 16, 500));
        assert_eq!(network.meshes[16].get_statistics().delivered_hop_count, expected_hop_count);
    }
}

#[test]
fn a_lasting_outage_reaches_the_map() {
    let mut network = build_ring(12);
    network.disconnect(3);
    network.run_for_ms(90_000);
    assert!(network.is_delivered(0, 5, 500));
    assert_eq!(network.meshes[5].get_statistics().delivered_hop_count, 7);
}

#[test]
fn a_packet_for_a_kiosk_that_is_cut_off_stops_and_is_reported() {
    let mut network = build_ring(12);
    network.disconnect(4);
    network.disconnect(5);
    network.send(0, create_message(5, b"waits"));
    network.run_for_ms(2000);
    let expected = Event::Undeliverable { destination: get_address(5) };
    assert!(network.events.iter().any(|event| event.1 == 0 && event.2 == expected));
    assert!(
        network.meshes.iter().all(|mesh| mesh
            .get_statistics()
            .drop_counts
            .get_count(DropReason::HopLimit)
            == 0)
    );
    network.connect_path(&[4, 5, 6]);
    network.run_for_ms(200);
    assert!(network.find_delivery(5, b"waits").is_some());
}

#[test]
fn a_rebooted_kiosk_overrides_its_record_of_higher_sequence_number() {
    let mut network = Network::new("KKKKK");
    network.connect_path(&[0, 1, 2]);
    for _ in 0..5 {
        let link = network.connect(2, 3);
        network.run_for_ms(30_000);
        network.disconnect(link);
        network.run_for_ms(30_000);
    }
    network.reboot(2);
    network.connect(2, 4);
    network.run_for_ms(3000);
    assert!(network.is_delivered(0, 4, 200));
}

#[test]
fn a_storm_of_link_changes_does_not_stall_the_other_links() {
    let mut network = Network::new("KKKKPPPP");
    network.connect_path(&[0, 1, 2]);
    network.connect_path(&[4, 5, 6, 7, 4]);
    network.run_for_ms(10_000);
    for _ in 0..200 {
        let links = [network.connect(1, 3), network.connect(1, 4)];
        assert!(network.is_delivered(0, 2, 100));
        links.into_iter().for_each(|link| network.disconnect(link));
    }
    assert!(network.meshes[..3].iter().all(|mesh| mesh.get_statistics().link_stall_count == 0));
    // Two frames per message, and far fewer than one update per change.
    assert!(network.links[0].frames.len() < 2 * 200 + 100);
}

#[test]
fn phones_bridge_two_groups_of_kiosks() {
    let mut network = Network::new("KKKKKKPPP");
    network.connect_path(&[0, 1, 2, 6, 7, 8, 3, 4, 5]);
    network.run_for_ms(10_000);
    assert!(network.is_delivered(0, 5, 300));
    assert!(network.is_delivered(5, 0, 300));
}

#[test]
fn phones_bridge_a_link_between_kiosks_as_soon_as_it_fails() {
    let mut network = Network::new("KKKKPP");
    let links = network.connect_path(&[0, 1, 2, 3]);
    network.connect_path(&[1, 4, 5, 2]);
    network.run_for_ms(30_000);
    network.links[links[1]].is_silent = true;
    assert!(network.is_delivered(0, 3, 1000));
    assert!(network.is_delivered(3, 0, 1000));
}

#[test]
fn a_bridge_that_moves_every_few_seconds_is_used_at_once() {
    let mut network = Network::new(&format!("{}P", "K".repeat(60)));
    network.connect_path(&Vec::from_iter(0..30));
    network.connect_path(&Vec::from_iter(30..60));
    network.connect(60, 30);
    network.run_for_ms(30_000);
    for step in 0..24 {
        let link = network.connect([1, 7][step % 2], 60);
        network.run_for_ms(500);
        assert!(network.is_delivered(4, 31, 400), "step {step}");
        network.run_for_ms(2000);
        network.disconnect(link);
    }
}

#[test]
fn distant_kiosks_learn_of_a_cut_within_seconds() {
    let mut network = Network::new(&"K".repeat(12));
    let links = network.connect_path(&Vec::from_iter(0..12));
    network.run_for_ms(30_000);
    network.disconnect(links[10]);
    network.run_for_ms(3000);
    let estimate = network.meshes[0].estimate_path(
        network.now,
        get_address(11),
        Some(Locator::from_kiosk(get_address(11))),
    );
    assert_eq!(estimate, PathEstimate::Unreachable);
}

#[test]
fn every_kiosk_of_a_clique_larger_than_a_record_is_reachable() {
    let mut network = Network::new(&"K".repeat(32));
    network.connect_path(&[31, 30, 0]);
    for kiosk in 0..30 {
        for other in 0..kiosk {
            network.connect(kiosk, other);
        }
    }
    network.run_for_ms(30_000);
    for kiosk in 0..30 {
        assert!(network.is_delivered(31, kiosk, 200), "kiosk {kiosk}");
    }
}

#[test]
fn phones_without_a_kiosk_find_each_other() {
    let mut network = Network::new(&"P".repeat(8));
    let links = network.connect_path(&[0, 1, 2, 3, 4, 5, 6, 7, 0]);
    network.run_for_ms(100);
    assert!(network.is_delivered(0, 3, 600));
    assert!(network.is_delivered(3, 0, 100));
    network.disconnect(links[1]);
    assert!(network.is_delivered(0, 3, 1000));
}

#[test]
fn searches_that_outnumber_the_duplicate_cache_still_end() {
    let mut network = Network::new(&"P".repeat(30));
    for node in 0..30 {
        network.connect_path(&[(node + 1) % 30, node, (node + 7) % 30]);
    }
    network.run_for_ms(100);
    for absent in 100..140 {
        (0..30).for_each(|node| network.send(node, create_message(absent * 30 + node, b"lost")));
        network.run_for_ms(100);
    }
    network.run_for_ms(15_000);
    let frame_count = network.count_frames();
    network.run_for_ms(60_000);
    assert_eq!(network.count_frames(), frame_count);
    assert!(network.is_delivered(0, 15, 1000));
}

#[test]
fn phones_that_lose_their_kiosk_do_not_count_to_infinity() {
    let mut network = Network::new(&format!("K{}", "P".repeat(20)));
    let uplink = network.connect(0, 1);
    for node in 0..20 {
        network.connect_path(&[(node + 1) % 20 + 1, node + 1, (node + 5) % 20 + 1]);
    }
    network.run_for_ms(5000);
    let frame_count = network.count_frames();
    network.disconnect(uplink);
    network.run_for_ms(1000);
    assert!(network.meshes[1..].iter().all(|mesh| mesh.get_kiosk_hop_count().is_none()));
    // 40 links, each with a few advertisements and acknowledgements in both directions.
    assert!(network.count_frames() - frame_count < 40 * 10);
}

#[test]
fn kiosks_that_hear_only_a_central_one_reach_each_others_phones() {
    for outer_count in [20, 51, 100] {
        let kinds = "K".repeat(1 + outer_count) + &"P".repeat(outer_count);
        let mut network = Network::new(&kinds);
        for kiosk in 1..=outer_count {
            network.connect_path(&[0, kiosk, outer_count + kiosk]);
        }
        network.run_for_ms(30_000);
        for destination in 2..kinds.len() {
            assert!(network.is_delivered(1, destination, 500), "{destination} of {outer_count}");
        }
    }
}

#[test]
fn batch_of_estimates_equals_the_single_ones() {
    let mut network = build_ring(6);
    network.connect_by(meshpay_base::LinkKind::Internet, 0, 1);
    network.run_for_ms(1000);
    let (mesh, addresses) = (&network.meshes[0], Vec::from_iter((1..8).map(get_address)));
    let expected =
        Vec::from_iter(addresses.iter().map(|&it| mesh.estimate_path(network.now, it, None)));
    assert!(matches!(expected[0], PathEstimate::Live { hop_count: 0, .. }));
    assert_eq!(mesh.estimate_paths(network.now, &addresses), expected);
}
