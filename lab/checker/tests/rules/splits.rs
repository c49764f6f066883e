//! Split payments: parts that cross the same two channels one after the other.

use meshpay_checker::Rule::*;
use meshpay_history::LockChange::{self, Released, Settled};
use meshpay_history::{
    Entry, FaultKind, Fingerprint, NodeEvent, PaymentStatus, PublicKey, StateCause,
};

use crate::history::*;

/// Commits a part for each amount of `parts`, and resolves it. The first part pays the whole fee.
fn build_split(parts: &[(u64, LockChange)]) -> History {
    let mut history = History::new(&[]);
    history.records.pop();
    for (index, &(cents, change)) in (0..).zip(parts) {
        let (hash, fee) = if index == 0 { (HASH, FEE) } else { (Fingerprint([index; 8]), 0) };
        history.lock = (hash, index.into());
        let route = [RELAY, PAYEE].map(|node| get_identity(node).address()).to_vec();
        let event = NodeEvent::Attempt { payment: PAYMENT, hash, route, fee, part: Some(cents) };
        history.push(Entry::Node { node: PAYER, event });
        history.add_lock(0, cents + fee).add_lock(1, cents).report_commit();
        history.resolve_lock(1, change).resolve_lock(0, change);
    }
    history
}

#[test]
fn saved_split_payment_needs_settled_parts_that_add_up_to_it() {
    let cases = [
        (&[(60, Settled), (40, Settled)][..], &[][..]),
        (&[(60, Settled), (40, Released)], &[SavedIsSettled, NodeBalance]),
        (&[(60, Settled), (40, Settled), (40, Settled)], &[PaidAtMostOnce, NodeBalance]),
    ];
    for (parts, expected) in cases {
        build_split(parts).save_payment().close_channels().assert_violations(expected);
    }
}

#[test]
fn failed_split_payment_settles_no_part() {
    let mut history = build_split(&[(60, Released), (40, Settled)]);
    history.push_reply(PaymentStatus::Failed, None).close_channels();
    history.assert_violations(&[PaidAtMostOnce, NodeBalance]);
}

#[test]
fn payee_that_loses_its_disk_excuses_no_refunded_part_among_cooperative_nodes() {
    let mut history = build_split(&[(60, Settled), (40, Released)]);
    history.restart_node(PAYEE, FaultKind::EmptyDisk).report_state(1, 1, StateCause::Resumed);
    history.save_payment().close_channels().assert_violations(&[SavedIsSettled, NodeBalance]);
}

#[test]
fn absent_payer_excuses_a_refunded_part_only_if_the_relay_may_have_dropped_the_settled_one() {
    for (may_be_dropped, expected) in [(false, &[SavedIsSettled, NodeBalance][..]), (true, &[])] {
        let mut history = build_split(&[(40, Released)]);
        let hash = Fingerprint([1; 8]);
        history.lock = (hash, 1);
        let route = [RELAY, PAYEE].map(|node| get_identity(node).address()).to_vec();
        let event = NodeEvent::Attempt { payment: PAYMENT, hash, route, fee: 0, part: Some(60) };
        history.push(Entry::Node { node: PAYER, event }).add_lock(0, 60).add_lock(1, 60);
        let payer = get_identity(PAYER).address();
        let event = NodeEvent::SecretReceived { payer, payment: PAYMENT, hash };
        history.report_commit().push(Entry::Node { node: PAYEE, event });
        history.set_time(2.0).resolve_lock(1, Settled).resolve_lock(0, Settled).set_time(3.0);
        if may_be_dropped {
            history.advance_end(1, 0).advance_end(1, 1);
        }
        history.restart_node(PAYEE, FaultKind::EmptyDisk).report_state(1, 1, StateCause::Resumed);
        history.save_payment().push_fault(PAYER, FaultKind::Reboot, 1e9);
        history.close_channels().assert_violations(expected);
    }
}

#[test]
fn settled_part_counts_without_the_event_of_its_commit() {
    let mut history = build_split(&[(60, Settled), (40, Settled)]);
    history.records.retain(|record| {
        !matches!(record.entry, Entry::Node { event: NodeEvent::Committed { .. }, .. })
    });
    history.save_payment().close_channels().assert_violations(&[]);
}

#[test]
fn undecided_part_may_stay_open_only_if_the_payee_rebooted_and_another_part_has_an_absent_node() {
    for (has_rebooted, is_absent, is_saved) in
        [(true, true, false), (true, false, false), (false, true, false), (true, true, true)]
    {
        let mut history = build_split(&[]);
        history.header.node_count = 4;
        let (address, public_key) = (get_identity(3).address(), PublicKey(get_identity(3).key().0));
        history.push(Entry::Identity { node: 3, address, public_key, is_dishonest: false });
        for (hash, relay) in [(Fingerprint([1; 8]), 3), (HASH, RELAY)] {
            let route = [relay, PAYEE].map(|node| get_identity(node).address()).to_vec();
            let event =
                NodeEvent::Attempt { payment: PAYMENT, hash, route, fee: 0, part: Some(50) };
            history.lock.0 = hash;
            history.push(Entry::Node { node: PAYER, event }).report_commit();
        }
        history.add_lock(0, 50).add_lock(1, 50).push_reply(PaymentStatus::Committed, None);
        if is_saved {
            history.save_payment();
        }
        if has_rebooted {
            history.restart_node(PAYEE, FaultKind::Reboot).report_state(1, 1, StateCause::Resumed);
        }
        if is_absent {
            history.push_fault(3, FaultKind::Reboot, 1e9);
        }
        let expected = match (has_rebooted, is_absent) {
            (true, true) if !is_saved => &[][..],
            (true, false) => &[LockBound, FinishedAfterDrain],
            (true, true) => &[LockBound, SavedIsSettled, NodeBalance],
            (false, _) => &[LockBound],
        };
        history.close_channels().assert_violations(expected);
    }
}
