//! What the replication spends, and what it keeps, where bundles are many.

use meshpay_base::LinkId;
use meshpay_mesh::Message;
use meshpay_mesh::interception::*;

use crate::network::{Network, create_carried_message, get_address};

/// Node 0 sends `count` bundles of 1,000 bytes to `destination`, `interval_ms` apart.
fn send_bundles(network: &mut Network, destination: usize, count: u16, interval_ms: u64) {
    let locator = network.meshes[destination].get_locator();
    for index in 0..count {
        let message = create_carried_message(destination, &index.to_le_bytes().repeat(500));
        network.send(0, Message { locator, ..message });
        network.run_for_ms(interval_ms);
    }
}

/// `reporter` meets `node` for 2 s, and tells it that each of `kiosks` has the age `age_s`.
fn report_ages(
    network: &mut Network,
    reporter: usize,
    node: usize,
    kiosks: &[KioskId],
    age_s: i32,
) {
    let mut landmarks = Vec::from_iter(kiosks.iter().map(|kiosk| LandmarkId::from_kiosk(*kiosk)));
    landmarks.sort();
    let ages = landmarks.iter().map(|it| (it.0, AgeCode::from_seconds(age_s).0)).collect();
    let report = AgeReport { is_complete: false, nearest_kiosk: None, ages };
    let link = network.connect(reporter, node);
    let message = LinkMessage::Dtn(DtnMessage::Ages(report));
    network.meshes[reporter].inject_message(LinkId(link as u32), &message);
    network.drain_outputs(reporter);
    network.run_for_ms(2000);
    network.disconnect(link);
}

fn run_contact(network: &mut Network, first: usize, second: usize, duration_ms: u64) {
    let link = network.connect(first, second);
    network.run_for_ms(duration_ms);
    network.disconnect(link);
}

fn count_bundles(network: &Network, node: usize) -> u64 {
    network.meshes[node].get_statistics().bundle_count
}

#[test]
fn carrier_acknowledges_few_frames_of_a_steady_stream_of_bundles() {
    // A message for a phone would start a search, whose queries are acknowledged.
    let mut network = Network::new("PPK");
    let link = network.connect(0, 1);
    send_bundles(&mut network, 2, 200, 1000);
    assert_eq!(count_bundles(&network, 1), 200);
    let frame_count = network.links[link].frames.iter().filter(|frame| frame.1 == 1).count();
    // One request for each bundle. An acknowledgement of each would make 400.
    assert!(frame_count < 300, "the carrier sent {frame_count} frames");
}

#[test]
fn steady_stream_of_bundles_crosses_lossy_links_completely() {
    for loss_rate in [0.01, 0.1] {
        let mut network = Network::new("PPPP");
        network.loss_rate = loss_rate;
        network.connect_path(&[0, 1, 2]);
        send_bundles(&mut network, 3, 200, 500);
        network.run_for_ms(30_000);
        run_contact(&mut network, 2, 3, 60_000);
        assert_eq!(network.iter_deliveries(3).count(), 200, "loss_rate is {loss_rate}");
    }
}

#[test]
fn evicted_bundle_is_not_requested_again() {
    // The store of a kiosk is twice that of a phone.
    let mut network = Network::new("KPP");
    send_bundles(&mut network, 2, 1200, 20);
    run_contact(&mut network, 0, 1, 100_000);
    assert_eq!(count_bundles(&network, 1), 1200);
    assert!(network.meshes[1].get_statistics().bundle_eviction_count > 300);
    run_contact(&mut network, 0, 1, 60_000);
    assert_eq!(count_bundles(&network, 1), 1200);
}

#[test]
fn load_of_a_large_town_is_a_flood_only_in_a_small_one() {
    for (kiosk_count, is_flood) in [(16, true), (128, false)] {
        let mut network = Network::new("PPPPP");
        let kiosks = Vec::from_iter((1..=kiosk_count).map(|index| KioskId(index << 13)));
        report_ages(&mut network, 4, 1, &kiosks, 300);
        network.connect(0, 1);
        // The carrier's first scan measures the town.
        network.send(0, create_carried_message(3, b"first"));
        network.run_for_ms(5000);
        network.filters.insert(2, |it| !matches!(it, Received::Packet(it) if it.is_excess()));
        network.connect(1, 2);
        send_bundles(&mut network, 3, 60, 1000);
        network.run_for_ms(5000);
        let count = count_bundles(&network, 2);
        assert_eq!(
            count < 61,
            is_flood,
            "{count} bundles were within the quota of {kiosk_count} kiosks"
        );
    }
}

#[test]
fn only_a_copy_that_keeps_up_with_its_due_time_spreads() {
    for (delay_s, expected_count) in [(200, 1), (1500, 0)] {
        let mut network = Network::new("PPPPK");
        let kiosk = KioskId::from(get_address(4));
        report_ages(&mut network, 3, 0, &[kiosk], 600);
        let locator = network.meshes[4].get_locator();
        network.send(0, Message { locator, ..create_carried_message(4, b"lagging") });
        run_contact(&mut network, 0, 1, 10_000);
        network.run_for_ms(1000 * delay_s);
        report_ages(&mut network, 3, 1, &[kiosk], 400);
        run_contact(&mut network, 1, 2, 10_000);
        assert_eq!(count_bundles(&network, 2), expected_count, "delay_s is {delay_s}");
        run_contact(&mut network, 1, 4, 10_000);
        assert!(network.find_delivery(4, b"lagging").is_some(), "delay_s is {delay_s}");
    }
}
