//! Finding phones.

use std::time::Duration;

use meshpay_base::NodeKind;
use meshpay_mesh::{Event, Message, PathEstimate, Priority};

use crate::network::{Network, create_message, get_address, get_key};

const KIOSK_COUNT: usize = 10;
const ALICE: usize = KIOSK_COUNT;
const BOB: usize = KIOSK_COUNT + 1;
const RELAY: usize = KIOSK_COUNT + 2;

/// A ring of kiosks, with Alice at kiosk 0 and Bob at kiosk 5. Returns Bob's link too.
fn build_town() -> (Network, usize) {
    let mut network = Network::new(&format!("{}PPP", "K".repeat(KIOSK_COUNT)));
    network.connect_path(&Vec::from_iter((0..KIOSK_COUNT).chain([0])));
    network.connect(ALICE, 0);
    let link = network.connect(BOB, 5);
    network.run_for_ms(4000);
    (network, link)
}

fn move_bob(network: &mut Network, link: usize, kiosk: usize) -> usize {
    network.disconnect(link);
    let link = network.connect(BOB, kiosk);
    network.run_for_ms(2000);
    link
}

#[test]
fn phones_find_each_other_seconds_after_the_start_with_no_locator() {
    let (mut network, _) = build_town();
    assert!(network.is_delivered(ALICE, BOB, 500));
    assert!(network.is_delivered(BOB, ALICE, 500));
    assert_eq!(network.meshes[ALICE].get_statistics().delivered_hop_count, 7);
}

#[test]
fn failure_of_an_earlier_packet_leaves_a_phone_that_was_heard_since_reachable() {
    for sender in 0..KIOSK_COUNT - 1 {
        let mut network = Network::new(&format!("{}PP", "K".repeat(KIOSK_COUNT)));
        network.connect_path(&Vec::from_iter((0..KIOSK_COUNT).chain([BOB])));
        network.meshes[sender].add_peer(get_key(BOB), NodeKind::Phone);
        // The resolvers get the binding only after 3 s, so the last one holds this packet.
        network.run_for_ms(1800);
        network.send(sender, create_message(BOB, b"early"));
        network.run_for_ms(200);
        assert!(network.is_delivered(BOB, sender, 900), "sender {sender}");
        let estimate = network.meshes[sender].estimate_path(network.now, get_address(BOB), None);
        assert!(matches!(estimate, PathEstimate::Live { .. }), "sender {sender}: {estimate:?}");
    }
}

#[test]
fn a_stale_locator_delivers_on_the_first_try() {
    let (mut network, mut link) = build_town();
    let locator = network.meshes[BOB].get_locator();
    for (step, kiosk) in [6, 7, 8, 9, 1, 2, 3, 2, 3, 4].into_iter().enumerate() {
        link = move_bob(&mut network, link, kiosk);
        network.send(ALICE, Message { locator, ..create_message(BOB, &[step as u8]) });
        network.run_for_ms(1000);
        assert!(network.find_delivery(BOB, &[step as u8]).is_some(), "step {step}");
    }
}

#[test]
fn a_cached_location_at_a_dead_kiosk_does_not_fail_every_retry() {
    let (mut network, link) = build_town();
    assert!(network.is_delivered(BOB, ALICE, 500));
    network.disconnect(4);
    network.disconnect(5);
    move_bob(&mut network, link, 8);
    assert!(network.is_delivered(ALICE, BOB, 1500));
}

#[test]
fn a_phone_is_found_after_any_kiosk_reboots() {
    for kiosk in 0..KIOSK_COUNT {
        let (mut network, _) = build_town();
        network.reboot(kiosk);
        network.run_for_ms(5000);
        assert!(network.is_delivered(ALICE, BOB, 1000), "kiosk {kiosk}");
    }
}

#[test]
fn a_packet_stops_at_a_named_home_that_has_forgotten_its_phone() {
    for home in 0..KIOSK_COUNT {
        let mut network = Network::new(&format!("{}PP", "K".repeat(KIOSK_COUNT)));
        network.connect_path(&Vec::from_iter((0..KIOSK_COUNT).chain([0, ALICE])));
        let link = network.connect(BOB, home);
        network.run_for_ms(120_000);
        network.disconnect(link);
        network.reboot(home);
        network.run_for_ms(120_000);
        let count_forwarded = |network: &Network| -> u64 {
            network.meshes.iter().map(|mesh| mesh.get_statistics().forwarded_count).sum()
        };
        let earlier_count = count_forwarded(&network);
        network.send(ALICE, create_message(BOB, b"probe"));
        network.run_for_ms(30_000);
        // Two resolvers, the home after each, and the report: each at most half the ring away.
        let hop_count = count_forwarded(&network) - earlier_count;
        assert!(hop_count <= 3 * KIOSK_COUNT as u64, "home {home}: {hop_count} hops");
    }
}

#[test]
fn a_phone_is_found_after_all_other_kiosks_have_rebooted_in_turn() {
    let (mut network, _) = build_town();
    for kiosk in (0..KIOSK_COUNT).filter(|kiosk| *kiosk != 5) {
        network.reboot(kiosk);
        network.run_for_ms(1000);
    }
    network.run_for_ms(20_000);
    assert!(network.is_delivered(ALICE, BOB, 1000));
}

#[test]
fn a_rebooted_phone_with_a_reset_sequence_number_is_found_at_its_new_kiosk() {
    let (mut network, mut link) = build_town();
    for kiosk in [6, 5, 6, 5] {
        link = move_bob(&mut network, link, kiosk);
    }
    network.disconnect(link);
    network.meshes[BOB] = network.create_mesh(BOB);
    network.connect(BOB, 2);
    network.run_for_ms(5000);
    assert!(network.is_delivered(ALICE, BOB, 1000));
}

#[test]
fn an_old_registration_does_not_overtake_a_new_one() {
    let (mut network, link) = build_town();
    let slow_link = network.connect(RELAY, 3);
    network.run_for_ms(1000);
    // Bob registers at kiosk 3 through the relay, but is at kiosk 4 before that arrives.
    network.links[slow_link].latency = Duration::from_secs(3);
    network.disconnect(link);
    let relay_link = network.connect(BOB, RELAY);
    network.run_for_ms(50);
    move_bob(&mut network, relay_link, 4);
    network.run_for_ms(5000);
    assert!(network.is_delivered(3, BOB, 100));
}

#[test]
fn a_phone_whose_link_died_unnoticed_is_found_through_a_neighbor() {
    let (mut network, link) = build_town();
    network.connect_path(&[5, RELAY, BOB]);
    network.run_for_ms(1000);
    network.links[link].is_silent = true;
    assert!(network.is_delivered(ALICE, BOB, 800));
}

#[test]
fn a_peer_that_was_unreachable_is_reported_when_it_returns() {
    let (mut network, link) = build_town();
    network.meshes[ALICE].add_peer(get_key(BOB), NodeKind::Phone);
    network.disconnect(link);
    assert!(!network.is_delivered(ALICE, BOB, 20_000));
    network.events.clear();
    network.connect(BOB, 7);
    network.run_for_ms(1000);
    assert!(
        network
            .events
            .iter()
            .any(|event| event.1 == ALICE && event.2 == Event::Reachable(get_address(BOB)))
    );
}

#[test]
fn an_announcement_saves_a_peer_the_resolver() {
    let (mut network, link) = build_town();
    network.meshes[1].add_peer(get_key(BOB), NodeKind::Phone);
    network.meshes[BOB].add_peer(get_key(1), NodeKind::Kiosk);
    move_bob(&mut network, link, 2);
    network.meshes[BOB].announce_location(network.now);
    network.drain_outputs(BOB);
    network.run_for_ms(500);
    assert!(network.is_delivered(1, BOB, 100));
    assert_eq!(network.meshes[BOB].get_statistics().delivered_hop_count, 2);
}

/// A ring of kiosks, in which kiosk 0 and Bob are channel peers. Bob has no link.
fn build_town_with_peers() -> Network {
    let mut network = Network::new(&format!("{}PPP", "K".repeat(KIOSK_COUNT)));
    network.meshes[0].add_peer(get_key(BOB), NodeKind::Phone);
    network.meshes[BOB].add_peer(get_key(0), NodeKind::Kiosk);
    network.connect_path(&Vec::from_iter((0..KIOSK_COUNT).chain([0])));
    network
}

fn is_bob_absent(network: &Network) -> bool {
    network.meshes[0].estimate_path(network.now, get_address(BOB), None)
        == PathEstimate::Unreachable
}

#[test]
fn a_channel_peer_learns_of_a_departure_and_a_return_without_sending() {
    let mut network = build_town_with_peers();
    let links = network.connect_path(&[5, RELAY, BOB]);
    network.run_for_ms(90_000);
    assert!(!is_bob_absent(&network));
    network.disconnect(links[1]);
    for duration_ms in [2500, 600_000] {
        network.run_for_ms(duration_ms);
        assert!(is_bob_absent(&network));
    }
    network.connect(BOB, 7);
    network.run_for_ms(500);
    assert!(!is_bob_absent(&network));
}

#[test]
fn a_departure_soon_after_another_is_not_reported() {
    let mut network = build_town_with_peers();
    for (stay_ms, is_reported) in [(90_000, true), (10_000, false)] {
        let link = network.connect(BOB, 5);
        network.run_for_ms(stay_ms);
        network.disconnect(link);
        network.run_for_ms(2500);
        assert_eq!(is_bob_absent(&network), is_reported);
    }
}

#[test]
fn a_move_between_kiosks_is_not_a_departure() {
    let mut network = build_town_with_peers();
    let link = network.connect(BOB, 5);
    network.run_for_ms(90_000);
    move_bob(&mut network, link, 6);
    for _ in 0..50 {
        network.run_for_ms(100);
        assert!(!is_bob_absent(&network));
    }
}

#[test]
fn a_channel_peer_that_never_attached_is_absent_until_it_does() {
    let mut network = build_town_with_peers();
    network.run_for_ms(70_000);
    assert!(is_bob_absent(&network));
    network.connect(BOB, 5);
    network.run_for_ms(40_000);
    assert!(!is_bob_absent(&network));
}

#[test]
fn an_announcement_overtakes_tables() {
    let mut network = build_town_with_peers();
    let link = network.connect(BOB, 5);
    network.run_for_ms(90_000);
    move_bob(&mut network, link, 1);
    network.send(1, Message { priority: Priority::Upkeep, ..create_message(0, &[0; 12_000]) });
    network.meshes[BOB].announce_location(network.now);
    network.drain_outputs(BOB);
    for expected_hop_count in [6, 2] {
        let estimate = network.meshes[0].estimate_path(network.now, get_address(BOB), None);
        assert!(
            matches!(estimate, PathEstimate::Live { hop_count, .. } if hop_count == expected_hop_count),
            "{estimate:?}"
        );
        network.run_for_ms(150);
    }
}

#[test]
fn a_ping_finds_a_peer_whose_return_no_kiosk_reports() {
    let mut network = build_town_with_peers();
    let link = network.connect(BOB, 5);
    network.run_for_ms(90_000);
    network.disconnect(link);
    network.run_for_ms(3000);
    network.reboot(5);
    network.connect(BOB, 5);
    network.run_for_ms(1000);
    assert!(is_bob_absent(&network));
    network.run_for_ms(40_000);
    assert!(!is_bob_absent(&network));
}

#[test]
fn a_phone_that_moves_before_its_first_publication_is_found() {
    let mut network = build_town_with_peers();
    network.connect(ALICE, 2);
    let link = network.connect(BOB, 5);
    network.run_for_ms(1000);
    move_bob(&mut network, link, 6);
    network.run_for_ms(10_000);
    assert!(network.is_delivered(ALICE, BOB, 1000));
}

#[test]
fn a_lookup_that_failed_during_a_cut_starts_again_after_it() {
    for kiosk in [0, 1, 2, 7, 8] {
        let (mut network, _) = build_town();
        network.run_for_ms(60_000);
        let previous = (kiosk + KIOSK_COUNT - 1) % KIOSK_COUNT;
        network.disconnect(previous);
        network.disconnect(kiosk + 1);
        network.run_for_ms(3000);
        network.send(kiosk, create_message(BOB, b"held"));
        network.run_for_ms(1000);
        network.connect(previous, kiosk);
        network.run_for_ms(2000);
        assert!(network.find_delivery(BOB, b"held").is_some(), "kiosk {kiosk}");
    }
}

#[test]
fn every_phone_is_reachable_seconds_after_a_restart_on_links_that_delay_and_duplicate() {
    for seed in 0..400 {
        let mut network = Network::new("KKKPPPPPPPP");
        network.set_seed(seed);
        (network.duplicate_rate, network.max_jitter) = (0.2, Duration::from_millis(300));
        for path in [&[3, 0, 1, 2, 4][..], &[1, 5, 6, 7], &[0, 8, 9], &[2, 10]] {
            network.connect_path(path);
        }
        network.run_for_ms(60_000);
        let restarted = [1, 0, 5, 2][seed as usize % 4];
        network.reboot_unnoticed(restarted);
        network.run_for_ms(10_000);
        for phone in 4..11 {
            let is_delivered = network.is_delivered(3, phone, 8000);
            assert!(is_delivered, "seed {seed}: phone {phone} after the restart of {restarted}");
        }
    }
}
