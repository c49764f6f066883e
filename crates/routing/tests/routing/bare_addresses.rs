//! Payments to an address without hints, such as those of `ledger setup`, that the table does not name.

use std::time::Duration;

use meshpay_base::{Address, Instant, NodeKind};
use meshpay_protocol::{Amount, FailureReason, FeePolicy};
use meshpay_routing::{
    ChannelInfo, Output, PathEstimate, QuoteOptions, Radio, Router, RouterConfig, RouterOptions,
    SearchId, SearchRequest,
};

const KIOSK: Address = Address([2; 6]);
const PAYEE: Address = Address([3; 6]);
const TIMEOUT: Duration = Duration::from_secs(30);

/// The mesh after one failed lookup of a phone whose kiosk had not published its location yet.
struct FailedLookup;

impl Radio for FailedLookup {
    fn estimate_path(&self, destination: Address) -> PathEstimate {
        match destination {
            KIOSK => PathEstimate::Live { latency: Duration::from_millis(10), hop_count: 1 },
            _ => PathEstimate::Unreachable,
        }
    }

    fn get_neighbors(&self) -> Vec<(Address, NodeKind)> {
        vec![(KIOSK, NodeKind::Kiosk)]
    }
}

/// Runs a search that gets no answer. Returns the time of its last query to the payee, and its failure.
fn run_search(is_quote: bool) -> (Duration, FailureReason) {
    let config = RouterConfig {
        address: Address([1; 6]),
        kind: NodeKind::Phone,
        fees: FeePolicy::default(),
        max_hop_count: 6,
        options: RouterOptions::default(),
    };
    let (mut now, mut last_query_at) = (Instant(0), Instant(0));
    let mut router = Router::new(config, [0; 32], now);
    let channel = ChannelInfo {
        peer: KIOSK,
        peer_kind: NodeKind::Kiosk,
        outbound: Amount(1000),
        inbound: Amount(1000),
        locked: Amount::ZERO,
        offered_lock_count: 0,
        is_usable: true,
        is_resuming: false,
        is_pending: false,
    };
    router.update_channel(now, channel);
    let request = SearchRequest {
        payee: PAYEE,
        hints: &[],
        amount: Amount(100),
        max_fee: Amount(50),
        deadline: now + TIMEOUT,
        is_invoice: false,
        max_open_attempt_count: 4,
        uses_reservations: true,
    };
    match is_quote {
        true => {
            router.start_quote(now, SearchId(1), request, QuoteOptions::default(), &FailedLookup)
        }
        false => router.start_search(now, SearchId(1), request, &FailedLookup),
    }
    loop {
        match router.poll_output() {
            Some(Output::Send { destination: PAYEE, .. }) => last_query_at = now,
            Some(Output::GiveUp { reason, .. }) => return (last_query_at - Instant(0), reason),
            Some(_) => {}
            None => {
                now = now.max(router.get_next_deadline().expect("the search is running"));
                assert!(now <= request.deadline, "the search has outlasted its deadline");
                router.handle_timeout(now, &FailedLookup);
            }
        }
    }
}

#[test]
fn search_asks_its_payee_until_the_timeout() {
    for is_quote in [false, true] {
        let (last_query_time, reason) = run_search(is_quote);
        assert!(last_query_time > TIMEOUT / 2, "the last query was at {last_query_time:?}");
        assert_eq!(reason, FailureReason::NoRoute);
    }
}
