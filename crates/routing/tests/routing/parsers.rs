//! Damaged messages and hints never panic a router or lift its limits.

use std::time::Duration;

use meshpay_base::{Address, Instant, NodeKind};
use meshpay_protocol::Amount;
use meshpay_protocol::ReleaseCause;
use meshpay_routing::{
    ChannelInfo, DecodeError, MAX_MESSAGE_BYTES, MessageError, Output, PathEstimate, Radio, Router,
    RouterConfig, RouterOptions, SearchId, SearchRequest,
};
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;

use crate::network::{MAX_FEE_CENTS, get_address};

const NOW: Instant = Instant(20_000_000);
const DEADLINE: Instant = Instant(50_000_000);

struct FixedRadio(PathEstimate);

impl Radio for FixedRadio {
    fn estimate_path(&self, _: Address) -> PathEstimate {
        self.0
    }
}

const RADIO: FixedRadio = FixedRadio(PathEstimate::Internet);

/// Node `node` of a line, with a search for `node + 3` that has no route.
fn create_router(node: usize) -> Router {
    let config = RouterConfig {
        address: get_address(node),
        kind: NodeKind::Kiosk,
        fees: Default::default(),
        max_hop_count: 6,
        options: RouterOptions::default(),
    };
    let mut router = Router::new(config, [0; 32], Instant(0));
    for peer in [node - 1, node + 1].map(get_address) {
        let channel = ChannelInfo {
            peer,
            peer_kind: NodeKind::Kiosk,
            outbound: Amount(500),
            inbound: Amount(500),
            locked: Amount(0),
            offered_lock_count: 0,
            is_usable: true,
            is_resuming: false,
            is_pending: false,
        };
        router.update_channel(Instant(0), channel);
    }
    router.handle_timeout(NOW, &RADIO);
    router.start_search(NOW, SearchId(1), create_request(get_address(node + 3), &[], 100), &RADIO);
    router
}

fn take_payloads(router: &mut Router) -> Vec<Vec<u8>> {
    std::iter::from_fn(|| router.poll_output())
        .filter_map(|output| match output {
            Output::Send { payload, .. } => Some(payload),
            _ => None,
        })
        .collect()
}

/// What node 1 sends to node 2, and what node 2 sends in response.
fn collect_valid_messages() -> Vec<Vec<u8>> {
    let [mut first, mut second] = [1, 2].map(create_router);
    let hints = second.get_hints(NOW, 160, None, &RADIO);
    first.start_search(NOW, SearchId(2), create_request(get_address(3), &hints, 100), &RADIO);
    // The second route of a search is probed.
    let (route, cause) = ([2, 3].map(get_address), ReleaseCause::Restarted);
    first.handle_attempt_failed(NOW, SearchId(2), &route, 1, cause, &RADIO);
    first.start_search(
        NOW,
        SearchId(3),
        SearchRequest { is_invoice: false, ..create_request(get_address(3), &hints, 100) },
        &RADIO,
    );
    let mut messages = take_payloads(&mut first);
    for payload in &messages {
        second.handle_message(NOW, get_address(1), payload, &RADIO).unwrap();
    }
    messages.extend(take_payloads(&mut second));
    messages
}

fn apply_edits(mut bytes: Vec<u8>, edits: &[(Index, u8)]) -> Vec<u8> {
    for (index, value) in edits {
        *index.get_mut(&mut bytes) = *value;
    }
    bytes
}

fn create_edits() -> impl Strategy<Value = Vec<(Index, u8)>> {
    prop::collection::vec((any::<Index>(), prop_oneof![0..4u8, any::<u8>()]), 0..4)
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn rejected_bytes_change_nothing(body in prop::collection::vec(any::<u8>(), 0..300)) {
        let mut router = create_router(2);
        take_payloads(&mut router);
        let payload = [&[2], body.as_slice()].concat();
        if router.handle_message(NOW, get_address(1), &payload, &RADIO).is_err() {
            prop_assert_eq!(router.poll_output(), None);
            prop_assert_eq!(router.get_known_channel_count(), 0);
        }
    }

    #[test]
    fn search_ends_after_damaged_messages(
        damages in prop::collection::vec((any::<Index>(), create_edits()), 1..12),
    ) {
        let messages = collect_valid_messages();
        let mut router = create_router(2);
        for (index, edits) in damages {
            let payload = apply_edits(index.get(&messages).clone(), &edits);
            let _ = router.handle_message(NOW, get_address(1), &payload, &RADIO);
        }
        router.handle_timeout(DEADLINE, &RADIO);
        let mut outputs = std::iter::from_fn(|| router.poll_output());
        let has_given_up = outputs.any(|output| matches!(output, Output::GiveUp { .. }));
        prop_assert!(has_given_up);
    }

    #[test]
    fn damaged_hints_yield_only_routes_to_the_payee(edits in create_edits(), amount in any::<u64>(), shift in 0..64u32) {
        let hints = create_router(4).get_hints(NOW, 160, None, &RADIO);
        let mut router = create_router(2);
        let (hints, payee) = (apply_edits(hints, &edits), get_address(4));
        router.start_search(NOW, SearchId(2), create_request(payee, &hints, amount >> shift), &RADIO);
        while let Some(output) = router.poll_output() {
            if let Output::Attempt { route, .. } = output {
                prop_assert!(route.len() <= 6 && route.last().map(|hop| hop.node) == Some(payee));
            }
        }
    }

    #[test]
    fn hints_fit_their_limit(max_byte_count in 0..100usize) {
        let hints = create_router(2).get_hints(NOW, max_byte_count, None, &RADIO);
        prop_assert!(hints.len() <= max_byte_count);
        prop_assert!(max_byte_count < 40 || !hints.is_empty());
    }
}

#[test]
fn errors_name_the_version_and_the_size() {
    let mut router = create_router(2);
    let mut handle_payload =
        |payload: &[u8]| router.handle_message(NOW, get_address(1), payload, &RADIO);
    assert_eq!(handle_payload(&[9, 0]), Err(DecodeError::UnknownVersion(9).into()));
    let size = MAX_MESSAGE_BYTES + 1;
    assert_eq!(handle_payload(&vec![1; size]), Err(DecodeError::TooLong(size).into()));
}

#[test]
fn repeated_requests_are_rate_limited() {
    let mut limited_count = 0;
    for payload in collect_valid_messages() {
        let mut router = create_router(2);
        for index in 0..2000 {
            let now = NOW + Duration::from_micros(index);
            let result = router.handle_message(now, get_address(1), &payload, &RADIO);
            assert!(!matches!(result, Err(MessageError::Malformed(_))));
            limited_count += usize::from(result == Err(MessageError::RateLimit));
        }
        assert!(take_payloads(&mut router).len() < 500, "payload {payload:?}");
    }
    assert!(limited_count > 0);
}

fn create_request(payee: Address, hints: &[u8], amount_cents: u64) -> SearchRequest<'_> {
    SearchRequest {
        payee,
        hints,
        amount: Amount(amount_cents),
        max_fee: Amount(MAX_FEE_CENTS),
        max_open_attempt_count: 8,
        uses_reservations: true,
        deadline: DEADLINE,
        is_invoice: true,
    }
}
