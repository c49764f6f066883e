//! What a link sends while it is overloaded.

use meshpay_base::Address;

use super::*;
use crate::wire::control::LinkMessage;
use crate::wire::encode;
use crate::wire::frame::{Record, Stream};
use crate::wire::packet::Endpoint;

const START: Instant = Instant(0);

/// Returns an established link with `packet_count` resolutions in transit.
fn create_loaded_link(packet_count: usize) -> Link {
    let mut link = Link::new(512, 0, RttEstimator::default());
    link.neighbor_session = Some(0);
    for _ in 0..packet_count {
        link.push_packet(START, Flow::Link(LinkId(1)), create_packet(), &RadioEstimator::default());
    }
    link
}

fn create_packet() -> Packet {
    let endpoint = Endpoint::new(Address([1; 6]), None);
    let expires_at = START + Duration::from_secs(60);
    Packet::new(Priority::Resolve, endpoint, endpoint, expires_at, vec![0; 400])
}

fn poll_frames(link: &mut Link, now: Instant) -> Vec<Frame> {
    let radio = RadioEstimator::default();
    std::iter::from_fn(|| link.poll_frame(now, LinkId(0), Tier::Urgent, &radio)).collect()
}

#[test]
fn link_messages_do_not_starve_payments() {
    let mut link = create_loaded_link(10);
    while link.scheduler.push_link_message(&LinkMessage::Lost(vec![Address([0; 6]); 5]), true) {}
    let frames = poll_frames(&mut link, START);
    assert_eq!(frames[0].payment_byte_count, 0);
    assert!(frames[1].payment_byte_count > 400);
}

#[test]
fn queued_acknowledgements_do_not_keep_data_out() {
    let mut link = create_loaded_link(0);
    let receive_frame = |link: &mut Link, sequence| {
        let bytes = FrameHeader { sequence: Some(sequence), ..FrameHeader::default() }.encode(&[]);
        link.handle_frame(START, &bytes, &mut RadioEstimator::default(), &mut Vec::new()).unwrap();
        poll_frames(link, START).remove(0)
    };
    for sequence in 0..3 {
        receive_frame(&mut link, sequence);
    }
    link.push_packet(START, Flow::Own, create_packet(), &RadioEstimator::default());
    assert!(receive_frame(&mut link, 3).payment_byte_count > 400);
}

#[test]
fn slow_driver_gets_one_data_frame_at_a_time() {
    for (delay_ms, expected_count) in [(100, 3), (900, 1)] {
        let (mut link, now) = (create_loaded_link(20), START + Duration::from_millis(delay_ms));
        let frame_count = poll_frames(&mut link, START).len();
        let mut radio = RadioEstimator::default();
        link.handle_drained(now, frame_count, &mut radio);
        let frames = std::iter::from_fn(|| link.poll_frame(now, LinkId(0), Tier::Urgent, &radio));
        assert_eq!(frames.count(), expected_count);
    }
}

#[test]
fn direct_flow_outweighs_a_transit_flow() {
    let mut queue = queue::FairQueue::default();
    for (flow, is_local) in [
        (Flow::Link(LinkId(1)), false),
        (Flow::Direct { has_topic: false, has_alias: false }, true),
    ] {
        for _ in 0..10 {
            queue.push(START, flow, Packet { is_local, ..create_packet() }, usize::MAX);
        }
    }
    let packets = std::iter::from_fn(|| queue.pop(START, &mut 0)).take(11);
    assert_eq!(packets.filter(|(packet, ..)| packet.is_local).count(), 10);
}

/// Passes `link` an acknowledgement of `next_sequence`, and returns whether the session must restart.
fn receive_acknowledgement(link: &mut Link, time_ms: u64, next_sequence: u8) -> bool {
    let mut header = FrameHeader::default();
    header.acknowledgement.next_sequence = next_sequence;
    let (now, bytes) = (START + Duration::from_millis(time_ms), header.encode(&[]));
    link.handle_frame(now, &bytes, &mut RadioEstimator::default(), &mut Vec::new()).is_err()
}

#[test]
fn delayed_acknowledgements_do_not_restart_the_session() {
    for (next_sequence, is_stalled) in [(50, false), (250, true)] {
        let mut link = create_loaded_link(0);
        link.sender.is_stalled = is_stalled;
        for time_ms in [0, 1500, 3000] {
            assert!(!receive_acknowledgement(&mut link, time_ms, next_sequence));
            assert!(!receive_acknowledgement(&mut link, time_ms + 10, 0));
        }
    }
}

#[test]
fn persistent_divergence_restarts_the_session_without_a_stall() {
    for next_sequence in [50, 250] {
        let mut link = create_loaded_link(0);
        assert!(!receive_acknowledgement(&mut link, 0, next_sequence));
        assert!(!receive_acknowledgement(&mut link, 1900, next_sequence));
        assert!(receive_acknowledgement(&mut link, 2000, next_sequence));
    }
}

#[test]
fn packet_overtakes_a_lost_frame_and_a_link_message_does_not() {
    let (packet, probe) = (create_packet().encode(START), encode(&LinkMessage::Probe));
    let stream = Stream::Packets(Priority::Resolve);
    let mut frames = [(); 3].map(|()| Vec::new());
    Record { stream: Stream::Link, is_first: true, is_last: true, bytes: &probe }
        .encode(&mut frames[1]);
    Record { stream, is_first: true, is_last: false, bytes: &packet[..9] }.encode(&mut frames[1]);
    Record { stream, is_first: false, is_last: true, bytes: &packet[9..] }.encode(&mut frames[2]);
    let mut receiver = Receiver::default();
    let outputs = [2, 1, 2, 0].map(|sequence| {
        let mut output = Vec::new();
        receiver.handle_frame(START, sequence, &frames[usize::from(sequence)], &mut output);
        output
    });
    let outputs = outputs.each_ref().map(Vec::as_slice);
    assert!(matches!(outputs, [[], [Received::Packet(_)], [], [Received::Link(_)]]), "{outputs:?}");
}

#[test]
fn prefixes_hold_a_link_for_a_bounded_share_of_the_time() {
    for message in [[1, 1], [2, 2]] {
        let (mut prefix, mut open_count) = (cut_through::SentPrefix::default(), 0);
        for step in 0..1000 {
            let [now, next] = [step, step + 1].map(|it| START + Duration::from_millis(200) * it);
            prefix.extend_prefix(now, &[1], 100);
            open_count += usize::from(prefix.find_deadline(next).is_some());
            prefix.close_prefix(next, &message);
        }
        assert!((150..270).contains(&open_count), "{open_count} of 1000 prefixes were sent");
    }
}

#[test]
fn paused_link_sends_one_frame_per_pause_besides_direct_messages_and_locks() {
    let direct = Flow::Direct { has_topic: true, has_alias: false };
    let (duration, radio) = (Duration::from_secs(4), RadioEstimator::default());
    let now = START + 2 * duration;
    for (flow, priority, is_sent) in [
        (Flow::Own, Priority::Resolve, false),
        (Flow::Own, Priority::Discovery, false),
        (Flow::Own, Priority::Lock, true),
        (direct, Priority::Resolve, true),
    ] {
        let mut link = create_loaded_link(0);
        link.pause = Pause::from_request(now, duration);
        for _ in 0..2 {
            link.scheduler.push_link_message(&LinkMessage::Probe, false);
            poll_frames(&mut link, now);
        }
        assert_eq!(link.sender.get_frame_count(), 1);
        link.push_packet(now, flow, Packet { priority, ..create_packet() }, &radio);
        assert_eq!(!poll_frames(&mut link, now).is_empty(), is_sent, "{flow:?}, {priority:?}");
    }
}

#[test]
fn neighbor_cannot_request_a_pause_above_the_limit() {
    let pause = Pause::from_request(START, Duration::from_millis(u16::MAX.into()));
    assert!(!pause.is_active(START + Duration::from_secs(8)));
}
