//! A neighbor that sends garbage.

use meshpay_base::{LinkId, LinkKind};
use meshpay_mesh::interception::Packet;
use meshpay_mesh::{DropReason, Priority, WireError};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use crate::network::{Network, create_message};

const LINK_STREAM: u8 = 7;
/// A frame that opens session 7 and holds the hello of a node whose kind is byte 14, and which is no leaf.
const HELLO_FRAME: [u8; 16] = [0x83, 0, 0, 0, 7, 0xf8, 9, 0, 9, 9, 9, 9, 9, 9, 0, 0];

/// A valid frame around one complete, arbitrary message.
fn build_frame(sequence: u8, stream: u8, message: &[u8]) -> Vec<u8> {
    [&[0x81, 1, sequence, stream << 5 | 0x18, message.len() as u8], message].concat()
}

/// Mostly small values, which decode as variants, lengths and flags more often than random bytes.
fn generate_message() -> impl Strategy<Value = Vec<u8>> {
    vec(prop_oneof![3 => 0..4u8, 2 => 0..32u8, 1 => any::<u8>()], 0..40)
}

/// The line phone 0, kiosk 1, kiosk 2, phone 3, with a silent link from `victim` to phone 4.
fn build_network(victim: usize, is_kiosk: bool) -> (Network, LinkId) {
    let mut network = Network::new("PKKPP");
    network.connect_path(&[0, 1, 2, 3]);
    let link = network.connect(victim, 4);
    network.links[link].is_silent = true;
    network.run_for_ms(5000);
    let mut hello = HELLO_FRAME;
    hello[14] = is_kiosk.into();
    network.meshes[victim].handle_frame(network.now, LinkId(link as u32), &hello);
    network.drain_outputs(victim);
    (network, LinkId(link as u32))
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn arbitrary_messages_leave_the_other_links_working(
        (victim, is_kiosk) in (0..2usize, any::<bool>()),
        messages in vec((0..=LINK_STREAM, generate_message()), 1..200),
    ) {
        let (mut network, link) = build_network(victim, is_kiosk);
        for (sequence, (stream, message)) in (1..).zip(&messages) {
            network.meshes[victim].handle_frame(network.now, link, &build_frame(sequence, *stream, message));
            network.drain_outputs(victim);
            network.run_for_ms(5);
        }
        network.run_for_ms(10_000);
        prop_assert!(network.is_delivered(0, 3, 2000));
    }

    #[test]
    fn arbitrary_frames_leave_the_other_links_working(frames in vec((0x80..0xa0u8, generate_message()), 1..200)) {
        let (mut network, link) = build_network(1, false);
        for (flags, rest) in &frames {
            network.meshes[1].handle_frame(network.now, link, &[&[*flags], &rest[..]].concat());
            network.drain_outputs(1);
            network.run_for_ms(5);
        }
        prop_assert!(network.is_delivered(0, 3, 2000));
    }
}

#[test]
fn the_test_hello_is_accepted() {
    let (network, _) = build_network(1, false);
    assert_eq!(network.meshes[1].iter_neighbors().count(), 3);
    assert_eq!(network.meshes[1].get_statistics().drop_counts.get_count(DropReason::Invalid), 0);
}

#[test]
fn a_neighbor_of_version_1_is_named_in_the_statistics() {
    let mut network = Network::new("P");
    let mut hello = HELLO_FRAME;
    hello[0] = 0x23;
    let mesh = &mut network.meshes[0];
    mesh.handle_link_up(network.now, LinkId(0), LinkKind::Radio, 512);
    mesh.handle_frame(network.now, LinkId(0), &hello);
    assert_eq!(
        (mesh.iter_neighbors().count(), mesh.get_statistics().incompatible_version),
        (0, Some(1))
    );
}

#[test]
fn a_message_that_never_ends_is_refused_at_the_limit() {
    let (mut network, link) = build_network(1, false);
    for index in 0..(meshpay_mesh::MAX_PAYLOAD_BYTES + 48 * 1024) / 255 {
        let flags = if index == 0 { 0x10 } else { 0 };
        let frame = [&[0x81, 1, (index + 1) as u8, flags, 255], &[0; 255][..]].concat();
        network.meshes[1].handle_frame(network.now, link, &frame);
    }
    assert!(matches!(
        network.meshes[1].get_statistics().last_error,
        Some(WireError::TooLong { .. })
    ));
}

#[test]
fn a_neighbor_that_floods_requests_is_rate_limited() {
    let (mut network, link) = build_network(1, false);
    for index in 0..1000u16 {
        let query =
            [4, index as u8, (index >> 8) as u8, 0, 0, 8, 8, 8, 8, 8, 8, 7, 7, 7, 7, 7, 7, 255, 0];
        network.meshes[1].handle_frame(
            network.now,
            link,
            &build_frame((index + 1) as u8, LINK_STREAM, &query),
        );
    }
    assert!(network.meshes[1].get_statistics().drop_counts.get_count(DropReason::RateLimit) > 500);
    assert!(network.is_delivered(0, 3, 1000));
}

#[test]
fn a_link_with_too_small_an_mtu_is_ignored() {
    let mut network = Network::new("P");
    network.meshes[0].handle_link_up(network.now, LinkId(0), LinkKind::Radio, 3);
    assert_eq!(network.meshes[0].poll_frame(network.now), None);
}

#[test]
fn dropped_packets_are_counted_by_their_reason() {
    let mut network = Network::new("KKP");
    network.options.relay = false;
    network.meshes[2] = network.create_mesh(2);
    network.connect_path(&[0, 1, 2]);
    network.run_for_ms(5000);
    network.send(0, create_message(9, b"absent"));
    let (source, destination) =
        (network.meshes[1].get_own_endpoint(), network.meshes[0].get_own_endpoint());
    let expires_at = network.now + std::time::Duration::from_secs(10);
    let packet = Packet::new(Priority::Lock, source, destination, expires_at, vec![0]);
    let count_drops = |network: &Network, node: usize, reason| {
        network.meshes[node].get_statistics().drop_counts.get_count(reason)
    };
    let earlier_count = count_drops(&network, 2, DropReason::NotRelayed);
    network.meshes[1].inject_packet(network.now, LinkId(1), packet);
    network.drain_outputs(1);
    network.run_for_ms(10_000);
    assert_eq!(count_drops(&network, 2, DropReason::NotRelayed), earlier_count + 1);
    assert_eq!((0..2).map(|node| count_drops(&network, node, DropReason::NoRoute)).sum::<u64>(), 1);
}
