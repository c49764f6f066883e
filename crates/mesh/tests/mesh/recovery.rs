//! Links and routes become usable again after a fault has ended.

use std::time::Duration;

use meshpay_base::{LinkId, LinkKind, NodeKind};
use meshpay_mesh::interception::{LinkMessage, Received};
use meshpay_mesh::{Locator, Message, PathEstimate, Priority};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use crate::network::{Network, create_message, get_address, get_key};

/// Two phones that are channel peers, and so challenge each other on every link.
fn create_peers() -> Network {
    let mut network = Network::new("PP");
    network.meshes[0].add_peer(get_key(1), NodeKind::Phone);
    network.meshes[1].add_peer(get_key(0), NodeKind::Phone);
    network
}

fn has_live_path(network: &Network, source: usize, destination: usize) -> bool {
    let estimate =
        network.meshes[source].estimate_path(network.now, get_address(destination), None);
    matches!(estimate, PathEstimate::Live { .. })
}

#[test]
fn longer_latency_does_not_pause_light_traffic() {
    let mut network = Network::new("PKK");
    network.is_drained_at_once = true;
    let link = network.connect_path(&[0, 1, 2])[0];
    network.run_for_ms(10_000);
    network.links[link].latency = Duration::from_millis(700);
    assert!(network.is_delivered(0, 1, 3000));
    for round in 0..20 {
        network.send(0, create_message(1, &[round; 100]));
        let query = Message { priority: Priority::Discovery, ..create_message(2, &[round; 100]) };
        network.send(0, query);
        network.run_for_ms(1000);
        assert!(network.find_delivery(2, &[round; 100]).is_some(), "round {round}");
    }
}

#[test]
fn failed_handshake_is_repeated() {
    let filters: [fn(&Received) -> bool; 3] = [
        |message| !matches!(message, Received::Link(LinkMessage::Hello { .. })),
        |message| !matches!(message, Received::Link(LinkMessage::Identity { .. })),
        |message| !matches!(message, Received::Link(LinkMessage::Proof(_))),
    ];
    for (index, filter) in filters.into_iter().enumerate() {
        let mut network = create_peers();
        // The frame is acknowledged and its message has no effect, as with a corrupted one.
        network.filters.insert(1, filter);
        network.connect(0, 1);
        network.run_for_ms(1000);
        network.filters.clear();
        network.run_for_ms(10_000);
        assert!(network.is_delivered(0, 1, 500), "filter {index}");
        assert!(network.is_delivered(1, 0, 500), "filter {index}");
    }
}

#[test]
fn link_recovers_from_the_hello_of_an_earlier_connection_with_its_id() {
    let mut network = create_peers();
    let mut earlier = network.create_mesh(0);
    earlier.handle_link_up(network.now, LinkId(0), LinkKind::Radio, 512);
    let hello = earlier.poll_frame(network.now).unwrap();
    network.connect(0, 1);
    network.meshes[1].handle_frame(network.now, LinkId(0), &hello.bytes);
    network.drain_outputs(1);
    network.run_for_ms(10_000);
    assert!(network.is_delivered(0, 1, 500) && network.is_delivered(1, 0, 500));
}

#[test]
fn repeated_handshakes_back_off_and_never_trust_a_false_claim() {
    let mut network = Network::new("PP");
    network.meshes[0].add_peer(get_key(2), NodeKind::Phone);
    network.meshes[1].set_hello(get_address(2), NodeKind::Phone);
    network.filters.insert(1, |_| false);
    network.connect(0, 1);
    network.run_for_ms(2000);
    for _ in 0..6000 {
        network.run_for_ms(100);
        assert_eq!(network.meshes[0].iter_neighbors().count(), 0);
    }
    assert!(network.count_frames() < 100, "{} frames", network.count_frames());
}

#[test]
fn former_neighbor_kiosk_is_reached_over_the_backbone() {
    for has_exchange in [false, true] {
        let mut network = Network::new("KKK");
        network.connect_path(&[0, 1, 2]);
        network.run_for_ms(20_000);
        let link = network.connect(0, 2);
        network.run_for_ms(4000);
        assert!(!has_exchange || network.is_delivered(2, 0, 500));
        network.run_for_ms(10_000);
        network.disconnect(link);
        network.run_for_ms(70_000);
        assert!(has_live_path(&network, 0, 2), "has_exchange = {has_exchange}");
        assert!(network.is_delivered(0, 2, 500), "has_exchange = {has_exchange}");
    }
}

#[test]
fn record_that_is_lost_in_an_outage_is_repaired_when_the_link_returns() {
    for outage_ms in [2000, 4000, 7000, 10_000, 100_000] {
        let mut network = Network::new("KKKK");
        let link = network.connect_path(&[0, 1, 2])[0];
        network.run_for_ms(40_000);
        network.links[link].is_silent = true;
        network.connect(2, 3);
        network.run_for_ms(1000);
        network.disconnect(link);
        network.run_for_ms(outage_ms - 1000);
        network.connect(0, 1);
        network.run_for_ms(15_000);
        assert_eq!(network.meshes[0].get_reachable_kiosk_count(), 4, "outage_ms = {outage_ms}");
    }
}

#[test]
fn lost_record_is_repaired_on_an_idle_backbone() {
    let mut network = Network::new("KKKK");
    network.connect_path(&[0, 1, 2]);
    network.run_for_ms(40_000);
    network.filters.insert(0, |message| matches!(message, Received::Link(_)));
    network.connect(2, 3);
    network.run_for_ms(30_000);
    network.filters.clear();
    assert_eq!(network.meshes[0].get_reachable_kiosk_count(), 3);
    network.run_for_ms(300_000);
    assert_eq!(network.meshes[0].get_reachable_kiosk_count(), 4);
}

#[test]
fn offers_are_ignored_while_an_uplink_flaps_and_used_soon_afterwards() {
    let mut network = Network::new("KPP");
    let mut uplink = network.connect_path(&[0, 1, 2])[0];
    network.run_for_ms(10_000);
    for round in 0..120 {
        network.disconnect(uplink);
        network.run_for_ms(500);
        uplink = network.connect(0, 1);
        network.run_for_ms(500);
        assert!(round < 20 || network.meshes[2].get_kiosk_hop_count().is_none(), "round {round}");
    }
    network.run_for_ms(30_000);
    assert_eq!(network.meshes[2].get_kiosk_hop_count(), Some(2));
    assert_eq!(network.meshes[2].get_locator(), Some(Locator::from_kiosk(get_address(0))));
    assert!(network.is_delivered(0, 2, 500));
}

#[test]
fn interrupted_large_message_does_not_block_the_next_contact() {
    let mut network = create_peers();
    let link = network.connect(0, 1);
    network.send(0, create_message(1, &vec![0; 100_000]));
    network.run_for_ms(1000);
    network.disconnect(link);
    network.connect(0, 1);
    network.run_for_ms(300);
    assert!(network.is_delivered(0, 1, 700));
}

/// Adds `latency_ms` to the first link, and relays 2 kB/s over it for 30 s. Returns how many of the 60
/// messages have arrived 3 s later.
fn count_relayed_messages(latency_ms: u64) -> usize {
    let mut network = Network::new("PKK");
    network.is_drained_at_once = true;
    let link = network.connect_path(&[0, 1, 2])[0];
    network.run_for_ms(10_000);
    network.links[link].latency += Duration::from_millis(latency_ms);
    for index in 0..60 {
        network.send(0, create_message(2, &[index; 1000]));
        network.run_for_ms(500);
    }
    network.run_for_ms(3000);
    std::collections::BTreeSet::from_iter(network.iter_deliveries(2).map(|it| it.1[0])).len()
}

#[test]
fn longer_latency_does_not_slow_relayed_traffic() {
    for latency_ms in [0, 100, 300, 700] {
        assert_eq!(count_relayed_messages(latency_ms), 60, "{latency_ms} ms");
    }
}

/// Only the upstream end of the link notices the stall, and the kiosk's search ends after three links.
#[test]
fn distant_phone_registers_again_after_a_stall_on_its_host_route() {
    for link_index in 0..3 {
        let mut network = Network::new("KPPPPP");
        let link = network.connect_path(&[0, 1, 2, 3, 4, 5])[link_index];
        network.run_for_ms(60_000);
        network.links[link].is_silent = true;
        assert!(!network.is_delivered(0, 5, 1500));
        network.links[link].is_silent = false;
        network.run_for_ms(20_000);
        assert!(network.is_delivered(0, 5, 1000), "link {link_index}");
    }
}

/// Asserts that each of `kiosks` reaches every other one live.
fn assert_kiosks_are_connected(network: &mut Network, kiosks: &[usize]) {
    for &source in kiosks {
        for &destination in kiosks.iter().filter(|it| **it != source) {
            assert!(network.is_delivered(source, destination, 2000), "{source} to {destination}");
        }
    }
}

/// Each phone of a chain of 32 is within 16 links of a kiosk.
#[test]
fn long_chain_of_phones_bridges_two_kiosks() {
    for phone_count in [8, 9, 17, 32] {
        let mut network = Network::new(&format!("K{}K", "P".repeat(phone_count)));
        let links = network.connect_path(&Vec::from_iter(0..phone_count + 2));
        network.run_for_ms(60_000);
        assert_kiosks_are_connected(&mut network, &[0, phone_count + 1]);
        network.disconnect(links[phone_count / 2]);
        network.run_for_ms(60_000);
        assert_eq!(network.meshes[0].get_reachable_kiosk_count(), 1, "{phone_count} phones");
    }
}

#[test]
fn phone_bridges_many_kiosks() {
    for kiosk_count in [3, 4, 12] {
        let mut network = Network::new(&format!("{}P", "K".repeat(kiosk_count)));
        (0..kiosk_count).for_each(|kiosk| _ = network.connect(kiosk, kiosk_count));
        network.run_for_ms(120_000);
        assert_kiosks_are_connected(&mut network, &Vec::from_iter(0..kiosk_count));
    }
}

/// The three routes of each phone lead to its own kiosks.
#[test]
fn phones_with_three_kiosks_each_bridge_all_of_them() {
    let mut network = Network::new("KKKKKKKKKPPP");
    (0..9).for_each(|kiosk| _ = network.connect(kiosk, 9 + kiosk / 3));
    network.connect_path(&[9, 10, 11]);
    network.run_for_ms(120_000);
    assert_kiosks_are_connected(&mut network, &Vec::from_iter(0..9));
}

/// Trees of up to 24 nodes have every mixture of long chains and crowded phones.
#[test]
fn kiosks_of_a_random_tree_are_connected() {
    for seed in 0..40 {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        let kinds =
            String::from_iter((0..24).map(|_| if rng.random_bool(0.3) { 'K' } else { 'P' }));
        let mut network = Network::new(&kinds);
        let max_distance = [2, 4, 24][seed as usize % 3];
        for node in 1..kinds.len() {
            network.connect(node, rng.random_range(node.saturating_sub(max_distance)..node));
        }
        network.run_for_ms(120_000);
        println!("seed {seed}: {kinds}");
        let kiosks = Vec::from_iter(kinds.match_indices('K').map(|(index, _)| index));
        assert_kiosks_are_connected(&mut network, &kiosks);
    }
}

/// Kiosk 1 reboots while its vicinity record lacks the edge to kiosk 0. For some delays, its new record
/// has the sequence number of its old one.
#[test]
fn record_of_a_rebooted_kiosk_replaces_one_with_the_same_sequence_number() {
    for (seed, delay_ms) in (0..4).flat_map(|seed| (0..200).step_by(20).map(move |it| (seed, it))) {
        let mut network = Network::new("KKKK");
        network.set_seed(seed);
        network.connect_path(&[1, 2, 3]);
        network.run_for_ms(1000);
        let link = network.connect(0, 1);
        network.run_for_ms(10_000);
        network.disconnect(link);
        network.run_for_ms(200);
        network.reboot(0);
        network.reboot(1);
        network.run_for_ms(delay_ms);
        network.connect(0, 1);
        network.run_for_ms(4000);
        assert!(network.is_delivered(3, 0, 500), "seed {seed}, delay {delay_ms} ms");
    }
}

/// For some delays, the rebooted kiosk 1 receives a new record of kiosk 3, then the summary of kiosk 0, and
/// only then the record of kiosk 2, which makes kiosk 3 reachable.
#[test]
fn record_that_overtakes_those_of_its_path_reaches_a_new_neighbor() {
    let iter_delays = || (0..200).step_by(20);
    for delays_ms in iter_delays().flat_map(|first| iter_delays().map(move |it| [first, it])) {
        let mut network = Network::new("KKKKK");
        network.connect_path(&[1, 2, 3]);
        network.run_for_ms(10_000);
        network.connect(3, 4);
        network.run_for_ms(delays_ms[0]);
        network.reboot(1);
        network.links.last_mut().unwrap().latency = Duration::from_millis(40);
        network.run_for_ms(delays_ms[1]);
        network.connect(0, 1);
        network.run_for_ms(4000);
        assert!(network.is_delivered(0, 4, 500), "delays {delays_ms:?} ms");
    }
}
