//! Nodes see the link model's times, whatever their datagrams wait for on the way to the emulator.

use super::*;
use crate::process::send_time::SendTimeEstimator;

/// Returns the milliseconds until node `index` has an event, and discards it.
fn measure_wait_ms(network: &mut Network<'_>, index: usize) -> u64 {
    let has_event = |_: &u64| {
        network.advance_ms(1);
        !network.take_events(index).is_empty()
    };
    (1..10_000).find(has_event).expect("an event arrives")
}

/// Returns the milliseconds that a frame takes if its datagram reaches the emulator after `delay_ms`.
fn measure_transfer_ms(delay_ms: u64) -> u64 {
    let scenario = build_scenario();
    let (mut network, link) = Network::connect(&scenario);
    network.clients[0].send_frame(link, vec![7; 100], 0);
    let datagram = network.clients[0].poll_datagram(network.now).unwrap();
    network.advance_ms(delay_ms);
    network.receive_datagram(get_address(0), &datagram);
    delay_ms + measure_wait_ms(&mut network, 1)
}

#[test]
fn delay_on_the_way_to_the_emulator_overlaps_the_latency() {
    // The latency is 10 ms, and the airtime 3.84 ms.
    assert_eq!([0, 3, 12, 30].map(measure_transfer_ms), [14, 14, 14, 31]);
}

#[test]
fn frame_with_a_wrong_send_time_is_not_refused_for_a_full_queue() {
    let scenario = build_scenario();
    let (mut network, link) = Network::connect(&scenario);
    let stopped_clock = network.now;
    (0..4).for_each(|_| network.clients[0].send_frame(link, vec![7; 100], 0));
    measure_wait_ms(&mut network, 0);
    network.clients[0].send_frame(link, vec![7; 100], 0);
    let datagram = network.clients[0].poll_datagram(stopped_clock).unwrap();
    network.receive_datagram(get_address(0), &datagram);
    network.advance_ms(100);
    assert_eq!(network.take_events(1).len(), 5);
}

#[test]
fn neighbor_detects_a_lost_machine_after_the_loss_detection_time() {
    let scenario = build_scenario();
    let (mut network, _) = Network::connect(&scenario);
    network.is_partitioned[1] = true;
    let expected_ms = scenario.settings.link.loss_detect_us / 1000;
    let wait_ms = measure_wait_ms(&mut network, 0);
    assert!(wait_ms.abs_diff(expected_ms) <= 20, "the link ended after {wait_ms} ms");
}

#[test]
fn estimate_lies_between_the_send_time_and_the_arrival() {
    let mut estimator = SendTimeEstimator::default();
    for index in 0..1000 {
        let (sent_at, delay_us) = (Instant(index * 50_000), 300 + index * 7919 % 4000);
        let arrival = Instant(sent_at.0 + delay_us);
        let estimate = estimator.estimate_send_time(arrival, sent_at.0 + (1 << 40));
        assert!((sent_at..=arrival).contains(&estimate), "packet {index}");
        assert!(estimate - sent_at < Duration::from_micros(500), "packet {index}");
    }
}

#[test]
fn estimate_recovers_after_the_node_clock_has_stood_still() {
    let mut estimator = SendTimeEstimator::default();
    estimator.estimate_send_time(Instant(0), 0);
    let errors_ms = [3, 6, 10].map(|time_s| {
        let now = Instant(time_s * SECOND_US);
        (now - estimator.estimate_send_time(now, now.0 - 2 * SECOND_US)).as_millis()
    });
    assert_eq!(errors_ms, [100, 100, 0]);
}
