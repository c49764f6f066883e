use std::time::Duration;

use meshpay_base::{Instant, LinkId, LinkKind};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use crate::stream::Stream;
use crate::wire::{self, Notice, Packet, Request, Segment};
use crate::{Client, Error, Event};

const NODE: u32 = 7;
const SESSION: u64 = 99;

fn encode_notices(session: u64, items: Vec<Notice>) -> Vec<u8> {
    let segment = Some(Segment { received_count: 1, first_sequence: 0, items });
    wire::encode_envelope(NODE, &Packet { session, sent_us: 0, segment })
}

fn poll_request(client: &mut Client, now: Instant) -> Option<Packet<Request>> {
    let datagram = client.poll_datagram(now)?;
    wire::split_envelopes(&datagram).next().unwrap().unwrap().decode_body().ok()
}

fn connect_client() -> Client {
    let mut client = Client::new(NODE, SESSION, Instant(0));
    poll_request(&mut client, Instant(0)).unwrap();
    let link_up = Notice::LinkUp { link: 3, is_radio: true, mtu_bytes: 512 };
    client.handle_datagram(Instant(0), &encode_notices(SESSION, vec![link_up])).unwrap();
    let expected = Event::LinkUp { link: LinkId(3), kind: LinkKind::Radio, mtu_bytes: 512 };
    assert_eq!(client.poll_event(), Some(expected));
    assert_eq!(poll_request(&mut client, Instant(0)), None);
    let deadline = client.get_next_deadline();
    assert_eq!(poll_request(&mut client, deadline).unwrap().segment.unwrap().received_count, 1);
    client
}

#[test]
fn reset_reports_links_down_and_opens_another_session() {
    let mut client = connect_client();
    let reset = wire::encode_envelope(
        NODE,
        &Packet::<Notice> { session: SESSION, sent_us: 0, segment: None },
    );
    client.handle_datagram(Instant(1), &reset).unwrap();
    client.handle_datagram(Instant(1), &reset).unwrap();
    assert_eq!(client.poll_event(), Some(Event::LinkDown { link: LinkId(3) }));
    assert_eq!(client.poll_event(), None);
    let packet = poll_request(&mut client, Instant(1)).unwrap();
    assert_eq!(packet.session, SESSION + 1);
    assert_eq!(packet.segment.unwrap().items, [Request::Hello]);
}

#[test]
fn packet_of_an_earlier_boot_is_ignored() {
    let mut client = Client::new(NODE, SESSION, Instant(0));
    let datagram = encode_notices(SESSION - 1, vec![Notice::LinkDown { link: 3 }]);
    client.handle_datagram(Instant(0), &datagram).unwrap();
    assert_eq!(client.poll_event(), None);
}

#[test]
fn idle_client_checks_its_session() {
    let mut client = connect_client();
    let deadline = client.get_next_deadline();
    client.handle_timeout(deadline);
    assert_eq!(
        poll_request(&mut client, deadline).unwrap().segment.unwrap().items,
        [Request::Hello]
    );
    assert!(client.get_next_deadline() > deadline);
}

#[test]
fn timeout_repeats_one_segment_until_it_is_acknowledged() {
    let mut stream = Stream::default();
    (0..10).for_each(|link| stream.push_item(Notice::Frame { link, bytes: vec![0; 1000] }));
    let now = Instant(0) + Duration::from_secs(1);
    let count_segments =
        |stream: &mut Stream<_>, now| std::iter::from_fn(|| stream.poll_segment(now)).count();
    assert_eq!(count_segments(&mut stream, Instant(0)), 10);
    assert!(stream.handle_timeout(now));
    assert_eq!(count_segments(&mut stream, now), 1);
    let items = Vec::<Request>::new();
    stream.handle_segment(now, Segment { received_count: 1, first_sequence: 0, items });
    assert_eq!(count_segments(&mut stream, now), 9);
}

#[test]
fn acknowledgement_is_not_delayed_after_many_items_or_bytes() {
    for (frame_length, expected_count) in [(1, 16), (2048, 4)] {
        let mut stream = Stream::<Request>::default();
        let acknowledgement = (0..100).find_map(|first_sequence| {
            let items = vec![Notice::Frame { link: 3, bytes: vec![0; frame_length] }];
            stream.handle_segment(Instant(0), Segment { received_count: 0, first_sequence, items });
            stream.poll_segment(Instant(0))
        });
        assert_eq!(acknowledgement.unwrap().received_count, expected_count);
    }
}

#[test]
fn other_version_is_refused() {
    let mut datagram = encode_notices(SESSION, Vec::new());
    datagram[0] = 1;
    assert_eq!(connect_client().handle_datagram(Instant(0), &datagram), Err(Error::Version(1)));
}

fn build_config() -> ProptestConfig {
    ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() }
}

proptest! {
    #![proptest_config(build_config())]

    #[test]
    fn stream_delivers_every_item_once_in_order(
        item_count in 0u32..300,
        copy_counts in prop::collection::vec(0usize..3, 0..200),
    ) {
        let items: Vec<_> =
            (0..item_count).map(|link| Notice::Frame { link, bytes: vec![0; 300] }).collect();
        let (mut sender, mut receiver) = (Stream::default(), Stream::<Request>::default());
        items.iter().cloned().for_each(|item| sender.push_item(item));
        let mut copy_counts = copy_counts.into_iter();
        let (mut received, mut now) = (Vec::new(), Instant(0));
        while sender.get_queued_count() > 0 {
            prop_assert!(now < Instant(0) + Duration::from_secs(3600));
            let mut segments = Vec::new();
            while let Some(segment) = sender.poll_segment(now) {
                segments.extend(vec![segment; copy_counts.next().unwrap_or(1)]);
            }
            if copy_counts.next() == Some(2) {
                segments.reverse();
            }
            for segment in segments {
                received.extend(receiver.handle_segment(now, segment));
            }
            now = now + Duration::from_secs(2);
            if let Some(acknowledgement) = receiver.poll_segment(now)
                && copy_counts.next() != Some(0)
            {
                sender.handle_segment(now, acknowledgement);
            }
            sender.handle_timeout(now);
        }
        prop_assert_eq!(received, items);
        prop_assert_eq!(sender.get_queued_frame_bytes(), 0);
    }

    #[test]
    fn corrupt_datagram_never_panics_and_truncated_one_is_an_error(
        index: prop::sample::Index,
        byte: u8,
    ) {
        let frame = Notice::Frame { link: 3, bytes: vec![1; 20] };
        let mut datagram = encode_notices(SESSION, vec![Notice::LinkDown { link: 1 }, frame]);
        let index = index.index(datagram.len() - 1) + 1;
        let mut client = connect_client();
        prop_assert_eq!(client.handle_datagram(Instant(0), &datagram[..index]), Err(Error::Truncated));
        datagram[index] = byte;
        if client.handle_datagram(Instant(0), &datagram).is_ok() {
            prop_assert!(std::iter::from_fn(|| client.poll_event()).count() <= datagram.len());
        }
    }
}
