//! Neighbors that lie about their address, forge routing messages or drop packets.

use std::time::Duration;

use meshpay_base::{LinkId, NodeKind};
use meshpay_mesh::interception::*;
use meshpay_mesh::{Carry, DropReason, Locator, Message, PathEstimate, Priority, WireError};

use crate::network::*;

/// Passes everything but the packets of the nodes' own messages.
fn drop_messages(message: &Received) -> bool {
    !matches!(message, Received::Packet(packet) if !packet.is_control)
}

fn get_id(node: usize) -> KioskId {
    get_address(node).into()
}

impl Network {
    fn set_filter(&mut self, node: usize, filter: fn(&Received) -> bool) {
        self.filters.insert(node, filter);
    }

    fn forge_control(&mut self, node: usize, destination: Endpoint, control: &Control) {
        let (source, expires_at) =
            (self.meshes[node].get_own_endpoint(), self.now + Duration::from_secs(10));
        let packet = Packet::new(
            Priority::Discovery,
            source,
            destination,
            expires_at,
            encode_control(control),
        );
        self.meshes[node].route_forged_packet(self.now, Packet { is_control: true, ..packet });
        self.drain_outputs(node);
        self.run_for_ms(1000);
    }

    /// Makes the phone `node` claim on `link` that it hears `kiosk`.
    fn forge_offer(&mut self, node: usize, link: usize, kiosk: KioskId) {
        let offer =
            Offer { kiosk, component: ShortId(7), hop_count: 1, kiosk_count: 1, is_busy: false };
        let message = LinkMessage::Advertisement([offer].into_iter().collect());
        self.meshes[node].inject_message(LinkId(link as u32), &message);
        self.drain_outputs(node);
        self.run_for_ms(1000);
    }

    /// Whether a new message of a counter payment reaches `destination` within `limit_ms`.
    fn is_payment_delivered(&mut self, source: usize, destination: usize, limit_ms: u64) -> bool {
        let payload = self.now.0.to_le_bytes();
        let carry = Some(Carry { is_urgent: true, ..Carry::default() });
        self.send(source, Message { carry, ..create_carried_message(destination, &payload) });
        self.run_for_ms(limit_ms);
        self.find_delivery(destination, &payload).is_some()
    }
}

#[test]
fn hello_with_another_address_attracts_no_packet() {
    for (attached_to, is_silent) in [(0, false), (1, false), (0, true), (1, true)] {
        let mut network = Network::new("PKKPP");
        network.connect_path(&[0, 1, 2, 3]);
        network.run_for_ms(10_000);
        network.meshes[4].set_hello(get_address(3), NodeKind::Phone);
        network.set_filter(4, if is_silent { |_| false } else { drop_messages });
        network.connect(attached_to, 4);
        network.run_for_ms(1000);
        assert!(network.is_delivered(0, 3, 700));
        network.run_for_ms(1000);
        // A new link does not renew the wait for a proof.
        network.connect(attached_to, 4);
        network.run_for_ms(50);
        assert!(network.is_delivered(0, 3, 100));
        assert!(network.meshes[attached_to].get_statistics().unproven_neighbor_count > 0);
    }
}

#[test]
fn proven_link_refuses_a_frame_without_its_tag() {
    let mut network = Network::new("KK");
    let link = LinkId(network.connect(0, 1) as u32);
    network.run_for_ms(5000);
    assert_eq!(network.meshes[0].get_neighbor_key(get_address(1)), Some(get_key(1)));
    assert_eq!(network.meshes[0].get_statistics().last_error, None);
    network.meshes[0].handle_frame(
        network.now,
        link,
        &[meshpay_mesh::FRAME_VERSION << 5, 9, 0, 0, 0, 0],
    );
    assert_eq!(network.meshes[0].get_statistics().last_error, Some(WireError::Unauthenticated));
}

#[test]
fn proven_link_reads_no_untagged_frame_of_its_session_when_the_sequence_wraps() {
    let mut network = Network::new("KK");
    let link = network.connect(0, 1);
    network.run_for_ms(5000);
    let untagged = network.links[link].hellos[&1].clone();
    for index in 0..600_u32 {
        for node in [0, 1] {
            network.send(node, create_message(1 - node, &index.to_le_bytes()));
            network.run_for_ms(100);
            assert!(network.find_delivery(1 - node, &index.to_le_bytes()).is_some());
        }
        let messages =
            network.meshes[0].intercept_frame(network.now, LinkId(link as u32), &untagged);
        assert!(messages.is_empty(), "the link has read {messages:?} after message {index}");
    }
}

#[test]
fn forged_records_bindings_and_reports_change_no_route() {
    let mut network = Network::new("PKKKPK");
    network.connect_path(&[0, 1, 2, 3, 4]);
    network.connect(1, 5);
    network.run_for_ms(10_000);
    assert!(network.is_delivered(4, 0, 500));
    network.set_filter(5, drop_messages);
    let (forger, credential) = (get_identity(5), Some(get_credential(2, NodeKind::Kiosk)));
    let record = KioskRecord {
        kiosk: get_id(2),
        sequence: 1000,
        boot: Boot(0),
        is_urgent: true,
        edges: Vec::new(),
        signature: UNSIGNED,
        identity: Some(PublicIdentity { key: get_key(2), credential }),
    };
    let binding = Binding { key: get_key(4), ..Binding::sign(&forger, get_id(5), u32::MAX) };
    // Kiosk 2 would override a forged record that reached it.
    network.set_filter(2, |message| !matches!(message, Received::Packet(it) if matches!(it.get_control(), Some(Control::MapUpdate(_)))));
    for control in [
        Control::MapUpdate(vec![record.sign(&forger)]),
        Control::Moved(binding),
        Control::Unreachable { destination: get_address(3), payload_hash: [0; 4] },
    ] {
        network.forge_control(5, get_id(1).into(), &control);
        let estimate = network.meshes[1].estimate_path(network.now, get_address(3), None);
        assert!(matches!(estimate, PathEstimate::Live { .. }), "{control:?}");
        assert!(network.is_delivered(0, 4, 200), "{control:?}");
    }
}

#[test]
fn edge_that_its_target_does_not_list_attracts_no_packet() {
    let mut network = Network::new("KKKKKK");
    network.connect_path(&[5, 0, 1, 2, 3, 4]);
    network.run_for_ms(10_000);
    network.set_filter(5, |message| matches!(message, Received::Link(_)));
    let mut edges = vec![(get_id(0), 2), (get_id(4), 2)];
    edges.sort_unstable();
    let (kiosk, boot, signature) = (get_id(5), Boot(0), UNSIGNED);
    let record = KioskRecord {
        kiosk,
        sequence: 1000,
        boot,
        is_urgent: true,
        edges,
        signature,
        identity: None,
    };
    network.forge_control(
        5,
        get_id(0).into(),
        &Control::MapUpdate(vec![record.sign(&get_identity(5))]),
    );
    assert!(network.is_delivered(0, 4, 100));
}

#[test]
fn false_notice_of_a_departure_is_ignored() {
    let mut network = Network::new("KKPP");
    network.meshes[0].add_peer(get_key(2), NodeKind::Phone);
    network.meshes[2].add_peer(get_key(0), NodeKind::Kiosk);
    network.connect_path(&[3, 0, 1, 2]);
    network.run_for_ms(70_000);
    let binding = Binding { key: get_key(2), ..Binding::sign(&get_identity(3), get_id(1), 9) };
    network.forge_control(3, get_id(0).into(), &Control::Departed(binding));
    let estimate = network.meshes[0].estimate_path(network.now, get_address(2), None);
    assert!(matches!(estimate, PathEstimate::Live { .. }));
}

#[test]
fn uncertified_nodes_are_used_only_where_no_other_path_exists() {
    let mut network = Network::new("PKPKK");
    network.uncertified_nodes.push(1);
    network.reboot(1);
    network.connect_path(&[0, 1, 4]);
    let links = network.connect_path(&[0, 2, 3, 4]);
    network.run_for_ms(10_000);
    assert_eq!(network.meshes[0].get_locator(), Some(Locator::from_kiosk(get_address(3))));
    assert!(network.is_delivered(3, 1, 200) && network.is_delivered(1, 2, 200));
    network.disconnect(links[0]);
    network.run_for_ms(2000);
    assert!(network.is_delivered(0, 2, 300) && network.is_delivered(2, 0, 300));
}

#[test]
fn town_without_credentials_routes_as_usual() {
    let mut network = Network::new("PPKKKKKP");
    network.uncertified_nodes.extend(0..8);
    (0..8).for_each(|node| network.reboot(node));
    network.connect_path(&Vec::from_iter(0..8));
    network.run_for_ms(10_000);
    assert!(network.is_delivered(0, 7, 400) && network.is_delivered(7, 0, 400));
}

#[test]
fn packets_go_around_a_node_that_drops_them() {
    // The kinds, the short path from the first node to the last, which node on it drops, and a detour.
    let cases: [(&str, &[usize], usize, &[usize]); 4] = [
        ("KKKKK", &[0, 1, 2], 1, &[0, 3, 4, 2]),
        ("KKPPP", &[0, 1, 2], 1, &[0, 3, 4, 2]),
        ("KPPPP", &[0, 1, 2], 1, &[0, 3, 4, 2]),
        ("KKKKPP", &[0, 1, 2, 3], 1, &[0, 4, 5, 2]),
    ];
    for (kinds, path, dropper, detour) in cases {
        let ends = [path[0], path[path.len() - 1]];
        for [source, destination] in [ends, [ends[1], ends[0]]] {
            let mut network = Network::new(kinds);
            network.connect_path(path);
            network.connect_path(detour);
            network.run_for_ms(60_000);
            assert!(network.is_delivered(destination, source, 500));
            network.set_filter(dropper, drop_messages);
            assert!(
                network.is_payment_delivered(source, destination, 1200),
                "{kinds} from {source}"
            );
            assert!(
                network.is_payment_delivered(source, destination, 100),
                "{kinds} from {source}"
            );
            let counts = network.meshes.iter().map(|mesh| mesh.get_statistics().recovered_count);
            assert_eq!(counts.sum::<u64>(), 1, "{kinds} from {source}");
        }
    }
}

#[test]
fn remote_locks_go_around_a_node_that_still_drops_after_its_first_avoidance() {
    let mut network = Network::new("KKKP");
    network.connect_path(&[0, 1, 2]);
    network.connect_path(&[0, 3, 2]);
    network.run_for_ms(60_000);
    network.set_filter(1, drop_messages);
    assert!(network.is_payment_delivered(0, 2, 1200));
    network.run_for_ms(10_000);
    for index in 0..3 {
        let (priority, carry) = (Priority::RemoteLock, Some(Carry::default()));
        network.send(0, Message { priority, carry, ..create_message(2, &[index]) });
        network.run_for_ms(5000);
    }
    assert!(network.find_delivery(2, &[2]).is_some());
}

#[test]
fn claim_of_congestion_prevents_no_detour() {
    for (kinds, priority) in
        [("KKKKK", Priority::Lock), ("KKKPP", Priority::Lock), ("KKKKK", Priority::Discovery)]
    {
        let mut network = Network::new(kinds);
        let link = LinkId(network.connect_path(&[0, 1, 2])[0] as u32);
        network.connect_path(&[0, 3, 4, 2]);
        network.run_for_ms(60_000);
        network.set_filter(1, drop_messages);
        let mut claim = create_junk_packet(&network);
        (claim.destination.address, claim.progress.queue_delay) = (Some(get_address(0)), u8::MAX);
        for index in 0..40 {
            network.meshes[1].inject_packet(network.now, link, claim.clone());
            network.drain_outputs(1);
            let carry = Some(Carry { is_urgent: priority == Priority::Lock, ..Carry::default() });
            network.send(0, Message { priority, carry, ..create_message(2, &[index]) });
            network.run_for_ms(1000);
        }
        assert!(!network.meshes[0].is_congested(network.now));
        network.run_for_ms(5000);
        let lost_index = (10..40).find(|index| network.find_delivery(2, &[*index]).is_none());
        assert_eq!(lost_index, None, "{kinds} {priority:?}");
    }
}

#[test]
fn offers_of_a_phone_that_changes_them_every_second_are_ignored() {
    let mut network = Network::new("KPPPP");
    let links = network.connect_path(&[0, 1, 2, 3, 4]);
    network.run_for_ms(10_000);
    (10..30).for_each(|kiosk| network.forge_offer(4, links[3], get_id(kiosk)));
    assert_eq!(network.meshes[3].get_locator(), Some(Locator::from_kiosk(get_address(0))));
}

#[test]
fn bridge_that_its_target_does_not_list_attracts_no_packet() {
    let mut network = Network::new("KPPKPK");
    let links = network.connect_path(&[4, 0, 1, 2, 3, 5]);
    network.run_for_ms(10_000);
    network.set_filter(4, |message| matches!(message, Received::Link(_)));
    network.forge_offer(4, links[0], get_id(5));
    assert!(network.is_delivered(0, 5, 200));
}

#[test]
fn delivered_packet_is_not_copied() {
    let mut network = Network::new("PKKKPK");
    network.connect_path(&[0, 1, 2, 3, 4]);
    network.connect_path(&[1, 5, 3]);
    network.run_for_ms(60_000);
    assert!(network.is_payment_delivered(0, 4, 5000));
    assert_eq!(network.iter_deliveries(4).count(), 1);
}

#[test]
fn search_does_not_flood_a_connected_town() {
    let mut network = Network::new("PKKKKK");
    let links = network.connect_path(&[0, 1, 2, 3, 4, 5]);
    network.run_for_ms(100_000);
    let frame_count = network.links[links[3]].frames.len();
    let query = Query::new(QueryId(1), get_address(0), get_address(9), u8::MAX);
    network.meshes[0].inject_message(LinkId(0), &LinkMessage::Query(query));
    network.drain_outputs(0);
    network.run_for_ms(500);
    assert_eq!(network.links[links[3]].frames.len(), frame_count);
}

#[test]
fn bundles_from_one_neighbor_do_not_displace_a_carried_message() {
    let mut network = Network::new("PPPP");
    let link = network.connect(0, 1);
    network.send(0, create_carried_message(3, b"honest"));
    network.run_for_ms(10_000);
    network.disconnect(link);
    let link = network.connect(2, 1);
    network.run_for_ms(1000);
    for index in 0..1500 {
        let [source, destination] = [8, 9].map(|node| Endpoint::new(get_address(node), None));
        let expires_at = network.now + Duration::from_secs(3600);
        let packet = Packet {
            commitment: Some(Commitment(index << 48)),
            bundle: Some(BundleTag::INITIAL),
            ..Packet::new(Priority::Bundle, source, destination, expires_at, vec![0; 1000])
        };
        network.meshes[2].inject_packet(network.now, LinkId(link as u32), packet);
        network.drain_outputs(2);
        network.run_for_ms(300);
    }
    assert!(network.meshes[1].get_statistics().bundle_eviction_count > 0);
    network.disconnect(link);
    network.connect(1, 3);
    network.run_for_ms(10_000);
    assert!(network.find_delivery(3, b"honest").is_some());
}

/// Three kiosks in a line, and the uncertified phone 3 on the returned link to kiosk 0.
fn create_network_with_uncertified_phone() -> (Network, LinkId) {
    let mut network = Network::new("KKKP");
    network.uncertified_nodes.push(3);
    network.reboot(3);
    let links = network.connect_path(&[3, 0, 1, 2]);
    network.run_for_ms(10_000);
    (network, LinkId(links[0] as u32))
}

/// A packet from phone 3 to kiosk 2.
fn create_junk_packet(network: &Network) -> Packet {
    let (source, destination) =
        (Endpoint::new(get_address(3), None), Endpoint::new(get_address(2), Some(get_id(2))));
    let expires_at = network.now + Duration::from_secs(10);
    Packet::new(Priority::Resolve, source, destination, expires_at, vec![0; 1000])
}

#[test]
fn uncertified_neighbor_cannot_signal_congestion() {
    let (mut network, link) = create_network_with_uncertified_phone();
    let mut packet = create_junk_packet(&network);
    packet.progress.queue_delay = u8::MAX;
    network.meshes[3].inject_packet(network.now, link, packet);
    network.drain_outputs(3);
    network.run_for_ms(1000);
    assert_eq!(network.iter_deliveries(2).count(), 1);
    assert!(!network.meshes.iter().any(|mesh| mesh.is_congested(network.now)));
}

#[test]
fn flood_from_an_uncertified_neighbor_is_demoted_and_limited() {
    let (mut network, link) = create_network_with_uncertified_phone();
    network.set_filter(
        1,
        |message| !matches!(message, Received::Packet(it) if it.priority == Priority::Resolve && !it.is_excess()),
    );
    for _ in 0..300 {
        let packet = create_junk_packet(&network);
        network.meshes[3].inject_packet(network.now, link, packet);
        network.drain_outputs(3);
        network.run_for_ms(200);
    }
    // At most 8 packets stay within the quota, which kiosk 1 drops, and the later ones are refused.
    let demoted_count = network.iter_deliveries(2).count();
    assert!((100..=120).contains(&demoted_count), "{demoted_count}");
    let refused_count =
        network.meshes[0].get_statistics().drop_counts.get_count(DropReason::RateLimit) as usize;
    assert!(demoted_count + refused_count >= 292, "{refused_count}");
}

/// Certified phone 4 fills its links to three phones of kiosk 0. From there on, the flood and phone 5
/// share every link and every ingress.
#[test]
fn flood_of_any_class_and_label_delays_no_other_class() {
    use Priority::*;
    let priorities = [Resolve, Lock, Discovery, RemoteLock, Background, Upkeep];
    for (priority, load_step) in priorities.into_iter().flat_map(|it| [(it, 0.0), (it, 0.3)]) {
        let mut network = Network::new("KKKKPPPPP");
        network.connect_path(&[5, 0, 1, 3, 2]);
        let links = [6, 7, 8].map(|phone| network.connect_path(&[4, phone, 0])[0]);
        network.run_for_ms(10_000);
        let flood_for_one_second = |network: &mut Network| {
            for count in 1..=25 {
                let mut packet = Packet { priority, ..create_junk_packet(network) };
                packet.progress.rate_label = RateLabel::from_load(count as f32 * load_step);
                for link in links {
                    network.meshes[4].inject_packet(
                        network.now,
                        LinkId(link as u32),
                        packet.clone(),
                    );
                }
                network.drain_outputs(4);
                network.run_for_ms(40);
            }
        };
        (0..60).for_each(|_| flood_for_one_second(&mut network));
        for (index, priority) in (1..).zip(priorities) {
            network.send(5, Message { priority, ..create_message(2, &[index; 200]) });
        }
        flood_for_one_second(&mut network);
        let is_delivered = |index| network.find_delivery(2, &[index; 200]).is_some();
        assert!((1..=6).all(is_delivered), "{priority:?} flood with load_step {load_step}");
        assert!(
            network.meshes[0].get_statistics().drop_counts.get_count(DropReason::QueueLimit) > 0
        );
        assert!(!network.meshes[5].is_congested(network.now));
    }
}

#[test]
fn proof_timeout_fires_before_a_longer_one_that_started_earlier() {
    let mut network = Network::new("KPPP");
    let link = network.connect(0, 1);
    // The proof timeout of node 2 exceeds 9 s, and that of node 3 is below 2 s.
    for (silent_node, latency_ms) in [(2, 150), (3, 5)] {
        network.links[link].latency = std::time::Duration::from_millis(latency_ms);
        for _ in 0..50 {
            network.send(0, create_message(1, b"round-trip sample"));
            network.run_for_ms(10 * latency_ms);
        }
        network.meshes[0].add_peer(get_key(silent_node), NodeKind::Phone);
        network.set_filter(silent_node, |_| false);
        network.connect(0, silent_node);
        network.run_for_ms(50);
    }
    assert_eq!(network.meshes[0].get_statistics().unproven_neighbor_count, 0);
    network.run_for_ms(2000);
    assert_eq!(network.meshes[0].get_statistics().unproven_neighbor_count, 1);
}
