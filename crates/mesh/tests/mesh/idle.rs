//! What phones without traffic save in a connected town, and how they stay reachable.

use meshpay_base::NodeKind;
use meshpay_mesh::{Message, PathEstimate, Priority};

use crate::network::{Network, create_message, get_address, get_key};

const KIOSK_COUNT: usize = 12;
const ALICE: usize = KIOSK_COUNT;
const BOB: usize = KIOSK_COUNT + 1;
/// The first of seven phones that only relay.
const RELAY: usize = KIOSK_COUNT + 2;

/// A ring of kiosks, whose link `i` joins the kiosks `i` and `i + 1`. Alice is at kiosk 0, and Bob and
/// the first relay are at kiosk 5. All three are idle. Returns Bob's link too.
fn build_idle_town() -> (Network, usize) {
    let mut network = Network::new(&format!("{}PPPPPPPPP", "K".repeat(KIOSK_COUNT)));
    network.meshes[0].add_peer(get_key(BOB), NodeKind::Phone);
    network.meshes[BOB].add_peer(get_key(0), NodeKind::Kiosk);
    network.connect_path(&Vec::from_iter((0..KIOSK_COUNT).chain([0])));
    network.connect(ALICE, 0);
    network.connect(RELAY, 5);
    let link = network.connect(BOB, 4);
    network.run_for_ms(200_000);
    let link = move_phone(&mut network, BOB, link, 5);
    (network, link)
}

fn move_phone(network: &mut Network, phone: usize, link: usize, neighbor: usize) -> usize {
    let new_link = network.connect(phone, neighbor);
    network.run_for_ms(1000);
    network.disconnect(link);
    network.run_for_ms(1000);
    new_link
}

/// Makes the relays `RELAY + 1` to `RELAY + count` idle, and then a chain behind the first relay.
fn extend_relay_chain(network: &mut Network, count: usize) {
    for relay in RELAY + 1..=RELAY + count {
        let link = network.connect(relay, 5);
        network.run_for_ms(1000);
        move_phone(network, relay, link, relay - 1);
    }
}

fn is_bob_absent(network: &Network) -> bool {
    network.meshes[0].estimate_path(network.now, get_address(BOB), None)
        == PathEstimate::Unreachable
}

#[test]
fn contact_of_two_idle_phones_costs_no_frame() {
    let (mut network, _) = build_idle_town();
    let link = network.connect(ALICE, BOB);
    network.run_for_ms(600_000);
    assert_eq!(network.links[link].frames.len(), 0);
}

#[test]
fn contact_of_an_idle_phone_and_a_second_kiosk_costs_two_frames() {
    let (mut network, _) = build_idle_town();
    let link = network.connect(BOB, 6);
    network.run_for_ms(600_000);
    assert_eq!(network.links[link].frames.len(), 2);
}

#[test]
fn lost_answer_to_a_hello_is_repeated() {
    let (mut network, _) = build_idle_town();
    for _ in 0..100 {
        network.loss_rate = 0.3;
        let link = network.connect(BOB, 6);
        network.run_for_ms(500);
        network.loss_rate = 0.0;
        network.run_for_ms(3000);
        assert!(network.meshes[6].iter_neighbors().any(|it| it.0 == get_address(BOB)));
        network.disconnect(link);
    }
}

#[test]
fn idle_phones_in_contact_use_their_link() {
    let (mut network, _) = build_idle_town();
    network.connect(ALICE, BOB);
    network.meshes[BOB].expect_payment(network.now);
    network.drain_outputs(BOB);
    network.run_for_ms(30);
    assert!(network.is_delivered(ALICE, BOB, 100));
    assert_eq!(network.meshes[BOB].get_statistics().delivered_hop_count, 1);
}

#[test]
fn idle_phone_behind_idle_relays_sends_at_once() {
    for (relay_count, limit_ms) in [(1, 200), (4, 450)] {
        let (mut network, link) = build_idle_town();
        extend_relay_chain(&mut network, relay_count - 1);
        let link = move_phone(&mut network, BOB, link, RELAY + relay_count - 1);
        assert_eq!(network.links[link].frames.len(), 0);
        let estimate = network.meshes[BOB].estimate_path(network.now, get_address(0), None);
        assert!(matches!(estimate, PathEstimate::Live { .. }), "{estimate:?}");
        assert!(network.is_delivered(BOB, 0, limit_ms), "{relay_count} relays");
        assert!(network.is_delivered(0, BOB, 200), "{relay_count} relays");
    }
}

#[test]
fn kiosk_finds_an_idle_phone_behind_idle_relays() {
    for relay_count in [1, 3] {
        let (mut network, link) = build_idle_town();
        extend_relay_chain(&mut network, relay_count - 1);
        move_phone(&mut network, BOB, link, RELAY + relay_count - 1);
        network.run_for_ms(20_000);
        assert!(!is_bob_absent(&network));
        assert!(network.is_delivered(0, BOB, 600), "{relay_count} relays");
    }
}

#[test]
fn idle_phone_behind_a_relay_of_a_distant_kiosk_is_reachable_after_its_check_in() {
    let (mut network, link) = build_idle_town();
    network.connect(RELAY + 1, 10);
    network.run_for_ms(1000);
    move_phone(&mut network, BOB, link, RELAY + 1);
    for _ in 0..120 {
        network.run_for_ms(1000);
        assert!(!is_bob_absent(&network));
    }
    assert!(network.is_delivered(0, BOB, 400));
}

#[test]
fn kiosk_searches_once_for_an_idle_phone_that_is_gone() {
    let (mut network, link) = build_idle_town();
    network.disconnect(link);
    let relay_link = network.connect(RELAY + 1, 5);
    network.run_for_ms(1000);
    network.send(0, create_message(BOB, b"lost"));
    network.run_for_ms(1500);
    let frame_count = network.links[relay_link].frames.len();
    network.run_for_ms(8000);
    assert_eq!(network.links[relay_link].frames.len(), frame_count);
}

#[test]
fn idle_phone_that_misses_its_check_in_has_departed() {
    let (mut network, link) = build_idle_town();
    network.disconnect(link);
    network.run_for_ms(120_000);
    assert!(is_bob_absent(&network));
    assert_eq!(network.meshes[BOB].get_kiosk_hop_count(), None);
    network.connect(BOB, RELAY);
    network.run_for_ms(500);
    assert!(!is_bob_absent(&network));
}

#[test]
fn idle_phone_is_found_after_every_move_of_a_long_walk() {
    for move_count in 1..=20 {
        let (mut network, mut link) = build_idle_town();
        for index in 1..=move_count {
            link = move_phone(&mut network, BOB, link, (5 + index) % KIOSK_COUNT);
            network.run_for_ms(600_000);
        }
        assert!(network.is_delivered(ALICE, BOB, 1500), "{move_count} moves");
    }
}

#[test]
fn phones_of_a_busy_kiosk_are_not_idle_until_its_payments_end() {
    let (mut network, _) = build_idle_town();
    for phone in RELAY + 1..RELAY + 7 {
        network.connect(phone, 5);
    }
    network.run_for_ms(1000);
    assert!((BOB..RELAY + 7).all(|phone| network.is_delivered(0, phone, 500)));
    for (delay_ms, is_idle) in [(60_000, false), (600_000, true)] {
        network.run_for_ms(delay_ms);
        // A kiosk measures its load when its links change.
        network.connect(ALICE, 5);
        network.run_for_ms(1000);
        let link = network.connect(BOB, RELAY);
        network.run_for_ms(1000);
        assert_eq!(network.links[link].frames.is_empty(), is_idle);
        network.disconnect(link);
    }
}

#[test]
fn idle_phones_bridge_a_cut() {
    let (mut network, _) = build_idle_town();
    network.connect_path(&[RELAY + 1, 6]);
    network.run_for_ms(1000);
    let link = network.connect(RELAY, RELAY + 1);
    network.disconnect(8);
    network.run_for_ms(60_000);
    assert_eq!(network.links[link].frames.len(), 0);
    network.disconnect(5);
    assert!(network.is_delivered(4, 7, 1000));
}

#[test]
fn uncertified_kiosk_does_not_keep_an_idle_phone_from_a_certified_one() {
    let (mut network, link) = build_idle_town();
    network.uncertified_nodes.push(8);
    network.reboot(8);
    network.run_for_ms(30_000);
    move_phone(&mut network, BOB, link, 8);
    network.connect(BOB, 9);
    network.run_for_ms(1000);
    assert_eq!(network.meshes[BOB].get_locator(), network.meshes[9].get_locator());
}

#[test]
fn upkeep_between_kiosks_needs_no_acknowledgement_of_its_own_and_survives_a_loss() {
    let (mut network, _) = build_idle_town();
    let send_upkeep = |network: &mut Network, source: usize, payload: &[u8]| {
        let message = create_message(1 - source, payload);
        network.send(source, Message { priority: Priority::Upkeep, ..message });
        network.run_for_ms(1000);
    };
    (0..32).for_each(|index| send_upkeep(&mut network, index % 2, b"sample"));
    let frame_count = network.links[0].frames.len();
    (0..10).for_each(|index| send_upkeep(&mut network, index % 2, b"table"));
    assert_eq!(network.links[0].frames.len() - frame_count, 10);
    network.links[0].is_silent = true;
    send_upkeep(&mut network, 0, b"lost");
    network.links[0].is_silent = false;
    network.run_for_ms(16_000);
    assert!(network.find_delivery(1, b"lost").is_some());
}
