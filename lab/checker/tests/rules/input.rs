//! Histories that are malformed.

use meshpay_checker::{InvalidRecord, MAX_NODE_COUNT};
use meshpay_history::{Entry, FaultKind, NodeEvent, Time};
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;

use crate::history::*;

#[test]
fn invalid_record_is_refused_with_its_cause() {
    let channel = |node_b| Entry::Channel { node_a: RELAY, node_b, balance_a: 1, balance_b: 1 };
    let cases = [
        (Entry::Restart { node: 3 }, InvalidRecord::UnknownNode(3)),
        (Entry::Header(History::new(&[]).header), InvalidRecord::MisplacedHeader),
        (channel(PAYER), InvalidRecord::InvalidChannel(RELAY, PAYER)),
        (channel(RELAY), InvalidRecord::InvalidChannel(RELAY, RELAY)),
        (
            Entry::Payout {
                node_a: PAYER,
                node_b: PAYEE,
                payout_a: 1,
                payout_b: 1,
                refill_a: 0,
                refill_b: 0,
            },
            InvalidRecord::UnknownChannel(PAYER, PAYEE),
        ),
    ];
    for (entry, expected) in cases {
        assert_eq!(History::new(&[]).push(entry).check_records(), Err(expected));
    }
    let result = History::new(&[]).set_time(-1.0).push(Entry::Drain).check_records();
    assert_eq!(result, Err(InvalidRecord::OutOfOrder { time: to_time(-1.0), previous: Time(0) }));
    let mut history = History::new(&[]);
    history.header.node_count = MAX_NODE_COUNT + 1;
    assert_eq!(history.check_records(), Err(InvalidRecord::TooManyNodes(MAX_NODE_COUNT + 1)));
}

/// Replaces the numbers of `entry` that the checker computes with.
fn overwrite_numbers(entry: &mut Entry, value: u64) {
    match entry {
        Entry::Channel { balance_a: number, .. }
        | Entry::Request { amount: number, .. }
        | Entry::Paid { amount: number, .. }
        | Entry::Payout { payout_a: number, .. }
        | Entry::Node { event: NodeEvent::State { version: number, .. }, .. }
        | Entry::Node { event: NodeEvent::Lock { amount: number, .. }, .. } => *number = value,
        Entry::Fault { duration_s, .. } => *duration_s = value as f64,
        _ => {}
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn scrambled_history_gets_an_error_or_a_consistent_verdict(
        edits in prop::collection::vec((any::<Index>(), any::<Index>(), prop::option::of(0..64u32)), 0..12),
        tolerance_us in prop::sample::select(vec![0, 50_000, u64::MAX]),
    ) {
        let mut history = History::new_overdue();
        history.push_contact(PAYER, RELAY, 500.0).push_fault(PAYEE, FaultKind::Pause, 5.0);
        history.restart_node(RELAY, FaultKind::EmptyDisk).set_time(90.0).release_locks().close_channels();
        (history.header.time_tolerance_us, history.header.reply_tolerance_us) = (tolerance_us, tolerance_us);
        let records = &mut history.records;
        for (source, target, shift) in edits {
            let mut entry = source.get(records).entry.clone();
            shift.into_iter().for_each(|shift| overwrite_numbers(&mut entry, u64::MAX >> shift));
            target.get_mut(records).entry = entry;
        }
        if let Ok(verdict) = history.check_records() {
            let count: usize = verdict.promises.iter().map(|promise| promise.violation_count).sum();
            prop_assert_eq!(count, verdict.violation_count);
        }
    }
}
