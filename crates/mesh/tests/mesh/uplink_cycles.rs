//! Two phones that are each other's uplink.

use meshpay_base::LinkId;
use meshpay_mesh::interception::{LinkMessage, Received};

use crate::network::Network;

/// Returns a town in which phones 2 and 3 each prefer the kiosk behind the other to the one behind their
/// own leaf, and the link between them. Phone 6 is at kiosk 0, and phone 7 at kiosk 5.
fn create_cycle() -> (Network, usize) {
    let mut network = Network::new("KPPPPKPP");
    [1, 4].into_iter().for_each(|leaf| network.meshes[leaf].set_leaf(network.now, true));
    network.connect_path(&[6, 0, 1, 2]);
    network.connect_path(&[3, 4, 5, 7]);
    network.run_for_ms(60_000);
    let link = network.connect(2, 3);
    network.run_for_ms(60_000);
    assert_eq!([2, 3].map(|phone| network.meshes[phone].get_kiosk_hop_count()), [Some(3); 2]);
    (network, link)
}

#[test]
fn packets_of_both_phones_reach_either_kiosk() {
    let (mut network, _) = create_cycle();
    for (source, destination) in [(2, 6), (2, 7), (3, 6), (3, 7)] {
        assert!(network.is_delivered(source, destination, 2000), "from {source} to {destination}");
    }
}

#[test]
fn notice_of_a_changed_path_does_not_circle() {
    let (mut network, link) = create_cycle();
    network.links[link].frames.clear();
    let notice = Received::Link(LinkMessage::PathChanged);
    network.meshes[2].resume_message(network.now, LinkId(link as u32), notice);
    network.drain_outputs(2);
    network.run_for_ms(60_000);
    let frame_count = network.links[link].frames.len();
    assert!(frame_count < 10, "{frame_count} frames");
}

#[test]
fn phones_behind_one_leaf_do_not_switch_to_each_other_without_end() {
    let mut network = Network::new("KPPPP");
    network.meshes[1].set_leaf(network.now, true);
    network.connect_path(&[4, 0, 1, 2]);
    network.connect(1, 3);
    network.run_for_ms(60_000);
    let link = network.connect(2, 3);
    network.run_for_ms(60_000);
    let frame_count = network.links[link].frames.len();
    assert!(frame_count < 100, "{frame_count} frames");
    assert!(network.is_delivered(2, 4, 500) && network.is_delivered(3, 4, 500));
}
