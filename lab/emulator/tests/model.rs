//! The link model against the rules of `docs/reference/scenarios.md`.

use meshpay_base::{LinkId, LinkKind, NodeKind};
use meshpay_emulator::model::{Impairments, LinkEvent, LinkEventKind, LinkModel, SendError};
use meshpay_scenario::{
    Channel, Contact, Contacts, LinkSettings, Node, NodeId, Scenario, Settings,
};

const MS: i64 = 1000;
/// With 20 bytes of frame overhead, this payload takes 16 ms at 250 kbit/s.
const PAYLOAD_BYTES: usize = 480;

/// Three nodes, 100 s, no loss. Contacts are `(start_ms, end_ms, node_a, node_b)`.
fn build_scenario(contacts: &[(u64, u64, NodeId, NodeId)]) -> Scenario {
    let mut settings = Settings::new("test", 100_000_000);
    settings.link.loss_rate = 0.0;
    let mut scenario = Scenario::new(settings, vec![Node::new(NodeKind::Phone); 3]);
    let build_contact = |&(start_ms, end_ms, node_a, node_b): &(u64, u64, _, _)| Contact {
        start_us: start_ms * 1000,
        end_us: end_ms * 1000,
        node_a,
        node_b,
    };
    scenario.contacts = Contacts::Stored(contacts.iter().map(build_contact).collect());
    scenario
}

fn start_model(scenario: &Scenario) -> LinkModel<'_> {
    let mut model = LinkModel::new(scenario, 1);
    (0..3).for_each(|node| model.get_topology().set_node_running(-60_000 * MS, node, true));
    model
}

fn collect_events(model: &mut LinkModel, until_ms: i64) -> Vec<LinkEvent> {
    std::iter::from_fn(|| model.poll_event(until_ms * MS)).collect()
}

/// Returns the time in milliseconds and the name of each event of `node`.
fn describe_events(events: &[LinkEvent], node: NodeId) -> Vec<(i64, &'static str)> {
    let describe_event = |event: &LinkEvent| match event.kind {
        LinkEventKind::Up { .. } => (event.time_us / MS, "up"),
        LinkEventKind::Down => (event.time_us / MS, "down"),
        LinkEventKind::Frame(_) => (event.time_us / MS, "frame"),
        LinkEventKind::Drained => (event.time_us / MS, "drained"),
    };
    events.iter().filter(|event| event.node == node).map(describe_event).collect()
}

fn send_payload(
    model: &mut LinkModel,
    time_ms: i64,
    node: NodeId,
    link: LinkId,
) -> Result<(), SendError> {
    model.send_frame(time_ms * MS, node, link, vec![7; PAYLOAD_BYTES], PAYLOAD_BYTES / 4)
}

/// Returns the events of node 0 for the contacts `(start_ms, end_ms)` of nodes 0 and 1.
fn run_contacts(intervals: &[(u64, u64)]) -> Vec<(i64, &'static str)> {
    let contacts: Vec<_> = intervals.iter().map(|&(start, end)| (start, end, 0, 1)).collect();
    let scenario = build_scenario(&contacts);
    let events = collect_events(&mut start_model(&scenario), 100_000);
    assert_eq!(describe_events(&events, 0), describe_events(&events, 1));
    describe_events(&events, 0)
}

#[test]
fn both_ends_are_told_after_setup_and_after_loss_detection() {
    assert_eq!(run_contacts(&[(5000, 9000)]), [(6000, "up"), (11_000, "down")]);
}

#[test]
fn contact_at_time_zero_needs_no_setup() {
    assert_eq!(run_contacts(&[(0, 500)]), [(0, "up"), (2500, "down")]);
}

#[test]
fn contact_no_longer_than_setup_gives_no_link() {
    assert_eq!(run_contacts(&[(5000, 6000)]), []);
}

#[test]
fn touching_and_overlapping_contacts_merge() {
    let events = run_contacts(&[(5000, 5500), (5500, 8000), (7000, 9000)]);
    assert_eq!(events, [(6000, "up"), (11_000, "down")]);
}

#[test]
fn new_contact_before_detection_ends_the_old_link_first() {
    let events = run_contacts(&[(0, 3000), (3500, 9000)]);
    assert_eq!(events, [(0, "up"), (3500, "down"), (4500, "up"), (11_000, "down")]);
}

#[test]
fn directions_share_the_rate_and_each_queues_four_frames() {
    let scenario = build_scenario(&[(0, 9000, 0, 1)]);
    let mut model = start_model(&scenario);
    let link = collect_events(&mut model, 0)[0].link;
    (0..4).for_each(|_| send_payload(&mut model, 0, 0, link).unwrap());
    assert_eq!(send_payload(&mut model, 0, 0, link), Err(SendError::QueueFull));
    send_payload(&mut model, 0, 1, link).unwrap();
    let events = collect_events(&mut model, 1000);
    let sent = [(16, "drained"), (32, "drained"), (48, "drained"), (64, "drained"), (90, "frame")];
    assert_eq!(describe_events(&events, 0), sent);
    let received = [(26, "frame"), (42, "frame"), (58, "frame"), (74, "frame"), (80, "drained")];
    assert_eq!(describe_events(&events, 1), received);
}

#[test]
fn oversized_frames_and_foreign_links_are_refused() {
    let scenario = build_scenario(&[(0, 9000, 0, 1)]);
    let mut model = start_model(&scenario);
    let link = collect_events(&mut model, 0)[0].link;
    let too_large = SendError::TooLarge { byte_count: 513, mtu_bytes: 512 };
    assert_eq!(model.send_frame(0, 0, link, vec![0; 513], 0), Err(too_large));
    assert_eq!(send_payload(&mut model, 0, 2, link), Err(SendError::UnknownLink));
    assert_eq!(send_payload(&mut model, 0, 0, LinkId(u32::MAX)), Err(SendError::UnknownLink));
}

#[test]
fn device_rate_caps_sent_and_received_bits_of_all_links() {
    let mut scenario = build_scenario(&[(0, 9000, 0, 1), (0, 9000, 0, 2)]);
    scenario.settings.link.device_rate_bps = Some(250_000);
    let mut model = start_model(&scenario);
    let events = collect_events(&mut model, 0);
    send_payload(&mut model, 0, 0, events[0].link).unwrap();
    send_payload(&mut model, 0, 2, events[2].link).unwrap();
    let events = collect_events(&mut model, 1000);
    assert_eq!(describe_events(&events, 0), [(16, "drained"), (42, "frame")]);
}

#[test]
fn capped_device_serves_its_links_in_turn() {
    let mut scenario = build_scenario(&[(0, 9000, 0, 1), (0, 9000, 0, 2)]);
    scenario.settings.link.device_rate_bps = Some(250_000);
    let mut model = start_model(&scenario);
    let events = collect_events(&mut model, 0);
    (0..4).for_each(|_| send_payload(&mut model, 0, 0, events[0].link).unwrap());
    assert_eq!(send_payload(&mut model, 0, 0, events[0].link), Err(SendError::QueueFull));
    (0..2).for_each(|_| send_payload(&mut model, 0, 0, events[2].link).unwrap());
    let events = collect_events(&mut model, 1000);
    assert_eq!(describe_events(&events, 1), [26, 58, 90, 106].map(|time_ms| (time_ms, "frame")));
    assert_eq!(describe_events(&events, 2), [42, 74].map(|time_ms| (time_ms, "frame")));
}

#[test]
fn frame_waits_for_the_next_connection_event() {
    for device_rate_bps in [None, Some(250_000)] {
        let mut scenario = build_scenario(&[(0, 90_000, 0, 1)]);
        scenario.settings.link.connection_interval_us = 50_000;
        scenario.settings.link.device_rate_bps = device_rate_bps;
        let mut model = start_model(&scenario);
        let link = collect_events(&mut model, 0)[0].link;
        let arrivals_ms = (0..50).map(|index| {
            send_payload(&mut model, 201 * index, 0, link).unwrap();
            let arrival_ms =
                describe_events(&collect_events(&mut model, 201 * index + 200), 1)[0].0;
            (arrival_ms % 50, arrival_ms - 201 * index)
        });
        let (mut phases_ms, mut delays_ms): (Vec<_>, Vec<_>) = arrivals_ms.unzip();
        phases_ms.dedup();
        delays_ms.sort_unstable();
        assert_eq!((phases_ms.len(), delays_ms), (1, (26..76).collect()));
    }
}

#[test]
fn links_between_kiosks_use_the_backbone_radio() {
    let mut scenario = build_scenario(&[(1000, 9000, 0, 1), (1000, 9000, 0, 2)]);
    scenario.nodes[..2].fill(Node::new(NodeKind::Kiosk));
    scenario.settings.link.device_rate_bps = Some(125_000);
    scenario.settings.backbone_link = Some(LinkSettings {
        rate_bps: 2_000_000,
        device_rate_bps: Some(2_000_000),
        mtu_bytes: 1200,
        latency_us: 3000,
        setup_us: 100_000,
        ..scenario.settings.link
    });
    let mut model = start_model(&scenario);
    let events = collect_events(&mut model, 2000);
    let build_up = |mtu_bytes| LinkEventKind::Up { kind: LinkKind::Radio, mtu_bytes };
    assert_eq!((events[0].time_us, &events[0].kind), (1100 * MS, &build_up(1200)));
    assert_eq!((events[2].time_us, &events[2].kind), (2000 * MS, &build_up(512)));
    for event in [&events[2], &events[0]] {
        send_payload(&mut model, 2000, 0, event.link).unwrap();
    }
    let events = collect_events(&mut model, 3000);
    assert_eq!(
        [1, 2].map(|node| describe_events(&events, node)),
        [[(2005, "frame")], [(2042, "frame")]]
    );
}

#[test]
fn frames_not_serialized_by_the_end_of_a_contact_are_lost_silently() {
    let scenario = build_scenario(&[(0, 20, 0, 1)]);
    let mut model = start_model(&scenario);
    let link = collect_events(&mut model, 0)[0].link;
    (0..2).for_each(|_| send_payload(&mut model, 0, 0, link).unwrap());
    let mut events = collect_events(&mut model, 1000);
    send_payload(&mut model, 1000, 0, link).unwrap();
    events.extend(collect_events(&mut model, 9000));
    assert_eq!(describe_events(&events, 1), [(26, "frame"), (2020, "down")]);
    let sender_events = [(16, "drained"), (32, "drained"), (1016, "drained"), (2020, "down")];
    assert_eq!(describe_events(&events, 0), sender_events);
}

#[test]
fn power_loss_ends_links_and_a_restart_sets_them_up_again() {
    let scenario = build_scenario(&[(0, 90_000, 0, 1)]);
    let mut model = start_model(&scenario);
    for (time_ms, is_running) in [(10_000, false), (20_000, true), (30_000, false), (30_100, true)]
    {
        model.get_topology().set_node_running(time_ms * MS, 1, is_running);
    }
    let events = collect_events(&mut model, 50_000);
    assert_eq!(describe_events(&events, 1), [(0, "up"), (21_000, "up"), (31_100, "up")]);
    let peer_events =
        [(0, "up"), (12_000, "down"), (21_000, "up"), (30_100, "down"), (31_100, "up")];
    assert_eq!(describe_events(&events, 0), peer_events);
}

#[test]
fn internet_links_last_until_the_storm_and_are_not_counted() {
    let mut scenario = build_scenario(&[]);
    scenario.channels.push(Channel::new([0, 2], [1, 1]));
    let mut model = start_model(&scenario);
    let up = collect_events(&mut model, -60_000).remove(0);
    assert!(matches!(up.kind, LinkEventKind::Up { kind: LinkKind::Internet, .. }));
    send_payload(&mut model, -1000, 0, up.link).unwrap();
    send_payload(&mut model, -10, 0, up.link).unwrap();
    assert_eq!(
        describe_events(&collect_events(&mut model, 9000), 2),
        [(-950, "frame"), (0, "down")]
    );
    let traffic = model.summarize_traffic(9000 * MS);
    assert_eq!((traffic.link_count, traffic.nodes[0].sent_bytes), (0, 0));
}

#[test]
fn permanent_contact_continues_one_that_lasts_to_the_end() {
    let scenario = build_scenario(&[(0, 100_000, 0, 1)]);
    let mut model = start_model(&scenario);
    model.get_topology().add_permanent_contact(100_000 * MS, 1, 0);
    model.get_topology().add_permanent_contact(100_000 * MS, 0, 2);
    let events = collect_events(&mut model, 900_000);
    assert_eq!(describe_events(&events, 0), [(0, "up"), (101_000, "up")]);
}

#[test]
fn loss_and_duplication_follow_their_rates() {
    let mut scenario = build_scenario(&[(0, 100_000, 0, 1)]);
    scenario.settings.link.loss_rate = 0.2;
    let mut model = start_model(&scenario);
    model
        .get_topology()
        .set_impairments(Impairments { duplicate_rate: 0.5, ..Impairments::default() });
    let link = collect_events(&mut model, 0)[0].link;
    (0..4000).for_each(|index| send_payload(&mut model, index * 20, 0, link).unwrap());
    let arrival_count = describe_events(&collect_events(&mut model, 99_000), 1).len();
    assert!((700..900).contains(&model.get_frame_counts().lost));
    assert!(
        (4600..5000).contains(&arrival_count),
        "expected about 4000 * 0.8 * 1.5: {arrival_count}"
    );
}

#[test]
fn traffic_is_counted_per_node_and_per_link_window() {
    let scenario = build_scenario(&[(0, 25_000, 0, 1)]);
    let mut model = start_model(&scenario);
    let link = collect_events(&mut model, 0)[0].link;
    (0..10).for_each(|index| send_payload(&mut model, 11_000 + index * 20, 1, link).unwrap());
    collect_events(&mut model, 100_000);
    let traffic = model.summarize_traffic(100_000 * MS);
    assert_eq!((traffic.nodes[1].sent_bytes, traffic.nodes[1].sent_payment_bytes), (5000, 1250));
    let windows: Vec<_> = traffic
        .windows
        .iter()
        .map(|w| (w.overhead_bytes, w.max_link_bytes, w.link_count))
        .collect();
    assert_eq!(windows, [(0, 0, 1), (3750, 5000, 1), (0, 0, 1)]);
    // 3,750 of the 312,500 bytes of a window are 12 permille.
    assert_eq!((traffic.overhead_permille_counts[0], traffic.overhead_permille_counts[12]), (2, 1));
}
