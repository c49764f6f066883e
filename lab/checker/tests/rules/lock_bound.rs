//! The lock bound in path order and in any order.

use meshpay_checker::Rule::LockBound;
use meshpay_history::LockChange::{Released, Signed};
use meshpay_history::{Entry, FaultKind, PaymentStatus, StateCause};

use crate::history::*;

/// Gives `pairs` consecutive contacts of `contact_s` from 100 s on.
fn build_contacts(pairs: [[u32; 2]; 3], contact_s: f64) -> History {
    let mut history = History::new_overdue();
    for (start_s, [node_a, node_b]) in [100.0, 200.0, 300.0].into_iter().zip(pairs) {
        history.set_time(start_s).push_contact(node_a, node_b, start_s + contact_s);
    }
    history
}

const PATH_ORDER: [[u32; 2]; 3] = [[PAYER, PAYEE], [RELAY, PAYEE], [PAYER, RELAY]];

#[test]
fn lock_open_after_contacts_in_path_order_is_a_violation() {
    let mut history = build_contacts(PATH_ORDER, 10.0);
    let verdict =
        history.set_time(400.0).release_locks().close_channels().assert_violations(&[LockBound]);
    assert_eq!(
        (verdict.locks.open_past_deadline_count, verdict.locks.path_order_met_count),
        (2, 1)
    );
}

#[test]
fn contacts_too_short_for_an_exchange_do_not_count() {
    let mut history = build_contacts(PATH_ORDER, 9.9);
    let verdict = history.set_time(400.0).release_locks().close_channels().assert_violations(&[]);
    assert_eq!(verdict.locks.any_order_direct_met_count, 2);
}

#[test]
fn contacts_in_another_order_lower_only_the_any_order_share() {
    let mut history = build_contacts([[PAYER, RELAY], [RELAY, PAYEE], [PAYER, PAYEE]], 10.0);
    let verdict = history.set_time(400.0).release_locks().close_channels().assert_violations(&[]);
    assert_eq!(
        (verdict.locks.path_order_met_count, verdict.locks.any_order_direct_met_count),
        (2, 0)
    );
}

#[test]
fn contact_of_a_paused_or_partitioned_node_does_not_count() {
    let cases = [
        (FaultKind::Pause, &[][..]),
        (FaultKind::Suspend, &[]),
        (FaultKind::Partition, &[]),
        (FaultKind::ClockSkew, &[LockBound]),
    ];
    for (kind, expected) in cases {
        let mut history = History::new_overdue();
        history.resolve_lock(1, Released).set_time(100.0).push_contact(PAYER, RELAY, 115.0);
        history.set_time(105.0).push_fault(RELAY, kind, 1.0);
        history
            .set_time(200.0)
            .resolve_lock(0, Released)
            .close_channels()
            .assert_violations(expected);
    }
}

#[test]
fn completed_versions_prove_an_exchange_over_the_mesh() {
    for (version_count, expected) in [(2, &[][..]), (3, &[LockBound])] {
        let mut history = History::new_overdue();
        history.resolve_lock(1, Released).set_time(100.0);
        for _ in 0..version_count {
            history.advance_end(0, 0).advance_end(0, 1);
        }
        history
            .set_time(200.0)
            .resolve_lock(0, Released)
            .close_channels()
            .assert_violations(expected);
    }
}

#[test]
fn restarted_relay_needs_its_next_channel_first() {
    for (has_next_contact, expected) in [(false, &[][..]), (true, &[LockBound])] {
        let mut history = History::new_overdue();
        history.resolve_lock(1, Released).set_time(50.0).restart_node(RELAY, FaultKind::Reboot);
        if has_next_contact {
            history.push_contact(RELAY, PAYEE, 70.0);
        }
        history.set_time(100.0).push_contact(PAYER, RELAY, 150.0).report_state(
            0,
            1,
            StateCause::Resumed,
        );
        history
            .set_time(200.0)
            .resolve_lock(0, Released)
            .close_channels()
            .assert_violations(expected);
    }
}

#[test]
fn reboot_after_the_due_time_excuses_nothing() {
    let mut history = build_contacts(PATH_ORDER, 10.0);
    history.set_time(350.0).restart_node(PAYEE, FaultKind::Reboot).report_state(
        1,
        1,
        StateCause::Resumed,
    );
    history.set_time(400.0).release_locks().close_channels().assert_violations(&[LockBound]);
}

#[test]
fn lock_open_after_the_drain_is_a_violation_unless_a_dishonest_node_froze_it() {
    History::new_overdue().close_channels().assert_violations(&[LockBound]);
    let mut history = History::new_locked(&[PAYEE]);
    history.push_reply(PaymentStatus::Failed, None).close_channels().assert_violations(&[]);
}

#[test]
fn relay_may_wait_for_its_next_channel_only_with_a_recovered_or_forwarded_lock() {
    let cases = [(false, false, &[LockBound][..]), (true, false, &[]), (false, true, &[])];
    for (is_recovered, is_forwarded, expected) in cases {
        let mut history = History::new(&[]);
        history.add_lock(0, AMOUNT + FEE).push_reply(PaymentStatus::Failed, None);
        if is_recovered {
            history.report_state(0, 1, StateCause::Resumed);
        }
        if is_forwarded {
            history.report_lock(1, 0, AMOUNT, Signed);
        }
        history.set_time(100.0).push_contact(PAYER, RELAY, 150.0);
        history.set_time(200.0).restart_node(RELAY, FaultKind::EmptyDisk);
        history.report_state(0, 1, StateCause::Resumed).resolve_lock(0, Released);
        history.close_channels().assert_violations(expected);
    }
}

#[test]
fn unforwarded_lock_may_outlast_the_deadline_only_by_a_wrong_clock() {
    for (skewed_node, expected) in [(PAYER, &[][..]), (RELAY, &[]), (PAYEE, &[LockBound])] {
        let mut history = History::new(&[]);
        history.push_fault(skewed_node, FaultKind::ClockSkew, 1.0).add_lock(0, AMOUNT + FEE);
        history.push_reply(PaymentStatus::Failed, None).push_contact(PAYER, RELAY, 150.0);
        history
            .set_time(60.0)
            .resolve_lock(0, Released)
            .close_channels()
            .assert_violations(expected);
    }
}

#[test]
fn open_lock_is_listed_apart_only_if_its_next_channel_lost_both_copies() {
    for (kind, expected) in [(FaultKind::EmptyDisk, &[][..]), (FaultKind::Reboot, &[LockBound])] {
        let mut history = History::new(&[]);
        history.add_lock(0, AMOUNT + FEE).push_reply(PaymentStatus::Failed, None);
        history.restart_node(RELAY, FaultKind::EmptyDisk).restart_node(PAYEE, kind);
        history.close_channels().assert_violations(expected);
    }
}

#[test]
fn relay_must_sign_a_resolution_without_waiting_for_a_contact() {
    for (sign_s, expected) in [(41.9, &[][..]), (42.1, &[LockBound])] {
        let mut history = History::new_overdue();
        history.header.signing_us = 10_000_000;
        history.resolve_lock(1, Released).set_time(sign_s).sign_list(0);
        history.set_time(900.0).resolve_lock(0, Released).close_channels();
        history.assert_violations(expected);
    }
}

#[test]
fn resolution_that_a_disk_loss_undoes_must_be_signed_in_time_both_times() {
    let cases = [(41.9, 319.9, &[][..]), (42.1, 319.9, &[LockBound]), (41.9, 320.1, &[LockBound])];
    for (first_sign_s, second_sign_s, expected) in cases {
        let mut history = History::new_overdue();
        history.header.signing_us = 10_000_000;
        history.resolve_lock(1, Released).set_time(first_sign_s).resolve_lock_at(0, 1, Released);
        history.set_time(200.0).restart_node(RELAY, FaultKind::EmptyDisk);
        *history.get_end(0, 1) = *history.get_end(0, 0);
        history.report_state(0, 1, StateCause::Resumed).report_state(1, 0, StateCause::Resumed);
        history.set_time(300.0).push_contact(RELAY, PAYEE, 310.0);
        history.set_time(second_sign_s).sign_list(0);
        history.set_time(900.0).resolve_lock(0, Released).close_channels();
        history.assert_violations(expected);
    }
}

#[test]
fn exchange_takes_longer_for_each_lock_that_its_nodes_hold() {
    for (contact_s, expected) in [(11.9, &[][..]), (12.0, &[LockBound])] {
        let mut history = History::new_overdue();
        history.header.exchange_us_per_lock = 1_000_000;
        history.resolve_lock(1, Released);
        history.set_time(100.0).push_contact(PAYER, RELAY, 100.0 + contact_s);
        history.set_time(200.0).resolve_lock(0, Released).close_channels();
        history.assert_violations(expected);
    }
}

#[test]
fn forced_close_leaves_only_its_own_lock_to_the_ledger() {
    for (is_released, expected) in [(true, &[][..]), (false, &[LockBound])] {
        let mut history = History::new_overdue();
        history.push(Entry::ForcedClose { node: PAYEE, peer: RELAY });
        if is_released {
            history.resolve_lock(0, Released);
        }
        history.close_channels().assert_violations(expected);
    }
}

#[test]
fn payer_that_never_returns_may_freeze_only_its_own_hop_after_the_grace_period() {
    for (release_s, expected) in [(632.0, &[][..]), (650.0, &[LockBound])] {
        let mut history = History::new_locked(&[]);
        history.push_fault(PAYER, FaultKind::Reboot, 1e9).push_contact(RELAY, PAYEE, DRAIN_S);
        history.set_time(release_s).resolve_lock(1, Released).close_channels();
        history.assert_violations(expected);
    }
    let mut history = History::new_locked(&[]);
    history.push_fault(PAYER, FaultKind::Reboot, 1e9).push_contact(RELAY, PAYEE, DRAIN_S);
    history.close_channels().assert_violations(&[LockBound]);
}
