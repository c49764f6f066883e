use std::time::Duration;

use meshpay_base::{Address, Instant};
use proptest::collection::vec;
use proptest::option;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use super::control::{Control, LinkMessage};
use super::dtn::{AgeCode, BundleTag, Commitment};
use super::frame::{
    Acknowledgement, FrameHeader, MAX_HEADER_BYTES, MAX_RECORD_BYTES, Record, Stream,
};
use super::packet::{Detour, Endpoint, Packet, Progress, QUEUE_DELAY_STEPS};
use super::{WireError, decode};
use crate::id::{Edge, KioskId, ShortId};
use crate::meter::RateLabel;
use crate::{Priority, PurgeToken, Spread};

fn generate_endpoint() -> impl Strategy<Value = Endpoint> {
    (any::<[u8; 6]>(), any::<u32>(), 0..4).prop_map(|(address, kiosk, form)| match form {
        0 => KioskId(kiosk).into(),
        1 => Endpoint::new(Address(address), None),
        2 => Endpoint::new(Address(address), Some(Address(address).into())),
        _ => Endpoint::new(Address(address), Some(KioskId(kiosk))),
    })
}

fn generate_detour() -> impl Strategy<Value = Detour> {
    let edge = any::<(u16, u16)>().prop_map(|(from, to)| Edge::new(ShortId(from), ShortId(to)));
    (option::of(edge.clone()), vec(any::<u16>().prop_map(ShortId), 0..3), vec(edge, 0..3)).prop_map(
        |(bridge, route, failed_edges)| Detour {
            is_copy: true,
            skips_proof: true,
            bridge,
            diversion_count: route.len() as u8,
            route,
            failed_edges,
        },
    )
}

fn create_packet(source: Endpoint, destination: Endpoint, lifetime: Duration) -> Packet {
    Packet::new(Priority::Lock, source, destination, Instant(0) + lifetime, Vec::new())
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn frames_round_trip(
        (next_sequence, selective_bits, is_rtt_sample) in any::<(u8, u8, bool)>(),
        (sequence, session, kind) in (any::<Option<u8>>(), any::<Option<u16>>(), 0..3),
        (stream_index, is_first, is_last) in (0..Stream::ALL.len(), any::<bool>(), any::<bool>()),
        bytes in vec(any::<u8>(), 0..=MAX_RECORD_BYTES),
    ) {
        let acknowledgement = Acknowledgement { next_sequence, selective_bits, is_rtt_sample };
        let [is_retransmission, defers_ack] = [1, 2].map(|it| sequence.is_some() && it == kind);
        let header = FrameHeader { acknowledgement, sequence, session, is_retransmission, defers_ack };
        let record = Record { stream: Stream::ALL[stream_index], is_first, is_last, bytes: &bytes };
        let mut records = Vec::new();
        record.encode(&mut records);
        let frame = header.encode(&records);
        prop_assert!(frame.len() <= MAX_HEADER_BYTES + records.len());
        let (decoded_header, mut rest) = FrameHeader::decode(&frame).unwrap();
        prop_assert_eq!((decoded_header, Record::decode(&mut rest)), (header, Ok(record)));
        prop_assert!(rest.is_empty());
    }

    #[test]
    fn packets_round_trip(
        (source, destination, detour) in (generate_endpoint(), generate_endpoint(), generate_detour()),
        (is_marked, carry) in (any::<bool>(), option::of((any::<u64>(), 0..3usize))),
        (hop_count, distance, lookup_count, redirect_count) in (any::<u8>(), any::<u8>(), 0..4u8, 0..4u8),
        (is_descending, is_bounced, is_reported) in any::<(bool, bool, bool)>(),
        payload in vec(any::<u8>(), 0..64),
        tag in any::<Option<(bool, u16, u8, Option<[u8; 8]>)>>(),
    ) {
        let progress = Progress {
            queue_delay: QUEUE_DELAY_STEPS[usize::from(hop_count % 16)],
rate_label: RateLabel(hop_count / 16),
            hop_count, distance, lookup_count, redirect_count, is_descending, is_bounced, is_reported,
        };
        let packet = create_packet(source, destination, Duration::from_secs(30));
        let bundle = tag.map(|(is_routed, age_s, code, token)| BundleTag {
            is_routed, age_s, best_age: AgeCode(code), superseded: token.map(PurgeToken), ..BundleTag::INITIAL
        });
        let commitment = carry.map(|carry| Commitment(carry.0));
        let spread = [Spread::Narrow, Spread::Wide, Spread::Epidemic][carry.map_or(0, |carry| carry.1)];
        let packet = Packet { is_control: is_marked && carry.is_none(), is_urgent: is_marked && carry.is_some(), commitment, spread, progress, detour, bundle, payload, ..packet };
        let bytes = packet.encode(Instant(0));
        prop_assert_eq!(Packet::decode(Instant(0), Priority::Lock, &bytes), Ok(packet));
    }

    #[test]
    fn a_lifetime_is_rounded_once_and_by_under_four_percent(lifetime_ms in 4000..100_000_000u64) {
        let endpoint = KioskId(1).into();
        let bytes = create_packet(endpoint, endpoint, Duration::from_millis(lifetime_ms)).encode(Instant(0));
        let decoded = Packet::decode(Instant(0), Priority::Lock, &bytes).unwrap();
        prop_assert!((decoded.expires_at.0 / 1000).abs_diff(lifetime_ms) * 25 < lifetime_ms);
        prop_assert_eq!(decoded.encode(Instant(20_000)), bytes);
    }

    #[test]
    fn arbitrary_bytes_decode_to_no_more_than_their_length(bytes in vec(any::<u8>(), 0..200)) {
        if let Ok(packet) = Packet::decode(Instant(0), Priority::Lock, &bytes) {
            prop_assert!(packet.encode(Instant(0)).len() <= bytes.len());
        }
        if let Ok(record) = Record::decode(&mut &bytes[..]) {
            prop_assert!(record.bytes.len() + 2 <= bytes.len());
        }
        if let Ok(control) = decode::<Control>(&bytes) {
            prop_assert!(super::encode(&control).len() <= bytes.len());
        }
        if let Ok(message) = decode::<LinkMessage>(&bytes) {
            prop_assert!(super::encode(&message).len() <= bytes.len());
        }
    }
}

#[test]
fn the_packet_header_takes_18_bytes_between_kiosks_and_4_more_per_phone() {
    let kiosk = Endpoint::new(Address([1; 6]), Some(Address([1; 6]).into()));
    let phone = Endpoint::new(Address([2; 6]), kiosk.kiosk);
    let get_length = |source, destination| {
        create_packet(source, destination, Duration::from_secs(30)).encode(Instant(0)).len()
    };
    assert_eq!(
        [get_length(kiosk, kiosk), get_length(phone, kiosk), get_length(phone, phone)],
        [18, 22, 26]
    );
}

#[test]
fn an_unknown_frame_version_is_named() {
    assert_eq!(FrameHeader::decode(&[0b0010_0000, 0]), Err(WireError::UnsupportedVersion(1)));
}

#[test]
fn an_age_is_rounded_up_by_less_than_a_tenth() {
    for age_s in 0..4700 {
        let rounded_s = AgeCode::from_seconds(age_s).to_seconds().unwrap();
        assert!(
            (age_s..=age_s + age_s / 10 + 1).contains(&rounded_s),
            "{age_s} became {rounded_s}"
        );
    }
    assert_eq!(AgeCode::from_seconds(5000), AgeCode::UNKNOWN);
}
