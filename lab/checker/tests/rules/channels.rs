//! Channel states, restarts and payouts.

use meshpay_checker::Rule::*;
use meshpay_history::FaultKind::{EmptyDisk, Reboot, StaleDisk};
use meshpay_history::LockChange::{Released, Settled, Signed};
use meshpay_history::StateCause::{Loaded, Resumed, Updated};
use meshpay_history::{Entry, PaymentStatus};

use crate::history::*;

#[test]
fn state_with_another_total_is_a_violation() {
    let mut history = History::new_saved();
    history.get_end(0, 0).balances[1] += 1;
    history.advance_end(0, 0).get_end(0, 0).balances[1] -= 1;
    history.get_end(0, 1).version += 1;
    history
        .advance_end(0, 1)
        .advance_end(0, 0)
        .close_channels()
        .assert_violations(&[ConstantTotal]);
}

#[test]
fn payout_with_another_total_or_none_is_a_violation() {
    let mut history = History::new_saved();
    history.close_channels().records.pop();
    history.assert_violations(&[ConstantTotal]);
    history.push(Entry::Payout {
        node_a: PAYEE,
        node_b: RELAY,
        payout_a: 1101,
        payout_b: 900,
        refill_a: 0,
        refill_b: 0,
    });
    history.assert_violations(&[ConstantTotal]);
}

#[test]
fn payout_that_differs_from_the_views_is_a_violation() {
    let mut history = History::new_saved();
    history
        .close_channels()
        .push_payout(1, BALANCE + AMOUNT + FEE)
        .assert_violations(&[FinalAgreement]);
}

#[test]
fn balance_change_without_a_lock_is_a_violation() {
    let mut history = History::new_saved();
    for side in 0..2 {
        history.get_end(0, side).balances = [BALANCE - AMOUNT, BALANCE + AMOUNT];
        history.advance_end(0, side);
    }
    history.close_channels().assert_violations(&[FinalAgreement]);
}

#[test]
fn ends_that_resolve_a_lock_differently_are_a_violation() {
    let mut history = History::new_overdue();
    history
        .resolve_lock(1, Released)
        .resolve_lock_at(0, 1, Settled)
        .resolve_lock_at(0, 0, Released);
    let verdict = history.close_channels().check_records().unwrap();
    for rule in [OnePendingState, AtomicOutcome, FinalAgreement] {
        assert!(
            verdict.violations.iter().any(|finding| finding.rule == rule),
            "{rule:?}: {verdict}"
        );
    }
}

#[test]
fn lead_of_two_versions_is_a_violation_beyond_the_time_tolerance() {
    for (tolerance_us, expected) in [(0, &[OnePendingState][..]), (50_000, &[])] {
        let mut history = History::new_saved();
        history.header.time_tolerance_us = tolerance_us;
        history
            .advance_end(0, 0)
            .advance_end(0, 0)
            .set_time(1.04)
            .advance_end(0, 1)
            .advance_end(0, 1);
        history.close_channels().assert_violations(expected);
    }
}

#[test]
fn pending_state_must_complete_in_a_long_contact_only() {
    for (contact_end_s, expected) in [(109.0, &[][..]), (110.0, &[ExchangeAgreement])] {
        let mut history = History::new_saved();
        history.get_end(0, 0).pending_list = Some(1);
        history.report_state(0, 0, Updated).set_time(100.0).push_contact(
            PAYER,
            RELAY,
            contact_end_s,
        );
        history.set_time(200.0).advance_end(0, 1).advance_end(0, 0);
        history.close_channels().assert_violations(expected);
    }
}

#[test]
fn reboot_must_load_the_reported_state() {
    for (kind, expected) in [(Reboot, &[NothingForgotten][..]), (StaleDisk, &[])] {
        let mut history = History::new_saved();
        history.restart_node(PAYEE, kind).get_end(1, 1).version -= 1;
        history.report_state(1, 1, Loaded).get_end(1, 1).version += 1;
        history.report_state(1, 1, Resumed).close_channels().assert_violations(expected);
    }
}

#[test]
fn signing_before_the_resume_is_a_violation() {
    let mut history = History::new_saved();
    history
        .restart_node(PAYEE, Reboot)
        .report_state(1, 1, Loaded)
        .advance_end(1, 1)
        .advance_end(1, 0);
    history.close_channels().assert_violations(&[NoOldState]);
}

#[test]
fn resuming_below_the_peers_version_is_a_violation() {
    let mut history = History::new_saved();
    let newest = *history.get_end(1, 1);
    *history.get_end(1, 1) = End { version: 0, balances: [BALANCE; 2], ..newest };
    history.restart_node(PAYEE, EmptyDisk).report_state(1, 1, Resumed);
    *history.get_end(1, 1) = newest;
    history.report_state(1, 1, Updated).close_channels().assert_violations(&[NoOldState]);
}

#[test]
fn second_list_for_one_version_needs_a_disk_loss() {
    for (kind, expected) in [(Reboot, &[NoOldState][..]), (EmptyDisk, &[])] {
        let mut history = History::new_saved();
        history.get_end(1, 1).pending_list = Some(1);
        history.report_state(1, 1, Updated).restart_node(PAYEE, kind);
        history.get_end(1, 1).pending_list = Some(2);
        history.report_state(1, 1, Resumed).close_channels().assert_violations(expected);
    }
}

#[test]
fn lock_that_vanishes_without_a_resolution_is_a_violation() {
    let mut history = History::new_overdue();
    history.release_locks().remove_lock_events(Released).close_channels();
    history.assert_violations(&[NothingForgotten]);
}

#[test]
fn outcome_that_both_ends_failed_to_log_is_inferred() {
    let mut history = History::new_locked(&[]);
    let record_count = history.records.len();
    history.resolve_lock(1, Settled).records.truncate(record_count);
    history.restart_node(RELAY, Reboot).restart_node(PAYEE, Reboot).report_state(0, 1, Resumed);
    for cause in [Loaded, Resumed] {
        history.report_state(1, 0, cause).report_state(1, 1, cause);
    }
    history.save_payment().resolve_lock(0, Settled).close_channels().assert_violations(&[]);
}

#[test]
fn later_power_loss_does_not_excuse_a_missing_resolution() {
    let mut history = History::new_saved();
    history.set_time(2.0).restart_node(PAYER, Reboot).restart_node(RELAY, EmptyDisk);
    history.restart_node(PAYEE, Reboot).remove_lock_events(Settled).close_channels();
    history.assert_violations(&[NothingForgotten]);
}

#[test]
fn resolution_that_the_peer_never_saw_is_undone_by_a_disk_loss_only() {
    for (kind, is_kept) in [(EmptyDisk, true), (Reboot, false)] {
        let mut history = History::new_locked(&[]);
        let open_end = *history.get_end(1, 1);
        history.resolve_lock_at(1, 1, Settled).restart_node(PAYEE, kind);
        *history.get_end(1, 1) = open_end;
        history.report_state(1, 1, Resumed).release_locks().push_reply(PaymentStatus::Failed, None);
        history.close_channels().assert_violations(if is_kept {
            &[]
        } else {
            &[NoOldState, AtomicOutcome]
        });
    }
}

#[test]
fn disk_loss_of_both_ends_is_listed_apart_unless_they_resumed_in_between() {
    for has_resumed in [false, true] {
        let mut history = History::new_saved();
        history.restart_node(RELAY, EmptyDisk).report_state(0, 1, Resumed);
        if has_resumed {
            history.report_state(1, 0, Resumed);
        }
        history.restart_node(PAYEE, EmptyDisk);
        history.close_channels().push_payout(1, BALANCE);
        let verdict = history.assert_violations(if has_resumed {
            &[FinalAgreement, NodeBalance]
        } else {
            &[]
        });
        assert_eq!(verdict.outside_guarantee_count, if has_resumed { 0 } else { 2 });
    }
}

#[test]
fn version_that_the_peer_lost_with_its_disk_need_not_be_resumed() {
    for (kind, expected) in [(EmptyDisk, &[][..]), (Reboot, &[NoOldState])] {
        let mut history = History::new_saved();
        history.advance_end(1, 1).restart_node(RELAY, Reboot).restart_node(PAYEE, kind);
        history.report_state(1, 0, Resumed).report_state(1, 1, Resumed).advance_end(1, 0);
        history.close_channels().assert_violations(expected);
    }
}

#[test]
fn signed_lock_may_go_unreported_only_if_both_ends_failed_to_log_a_version() {
    let cases = [([2, 2], &[][..]), ([0, 1], &[NothingForgotten]), ([0, 0], &[NothingForgotten])];
    for (loaded_versions, expected) in cases {
        let mut history = History::new(&[]);
        history.report_lock(0, 0, AMOUNT + FEE, Signed);
        for (side, version) in (0..).zip(loaded_versions) {
            history.restart_node(side, Reboot).get_end(0, side).version = version;
            history.report_state(0, side, Loaded);
        }
        history.push_reply(PaymentStatus::Failed, None).close_channels();
        history.assert_violations(expected);
    }
}

/// A power loss drops the event of a signed list. The offerer signs another list for that version, and
/// later boots from an old copy of the store, which reports the first list.
#[test]
fn lock_that_an_old_disk_reports_first_is_void_only_if_its_disk_was_lost() {
    let cases = [
        (EmptyDisk, 1, &[][..]),
        (Reboot, 1, &[NothingForgotten]),
        (EmptyDisk, 0, &[NothingForgotten]),
    ];
    for (first_fault, version_count, expected) in cases {
        let mut history = History::new(&[]);
        let initial_end = *history.get_end(0, 0);
        history.set_time(1.0).restart_node(PAYER, first_fault).report_state(0, 0, Resumed);
        for _ in 0..version_count {
            history.set_time(2.0).advance_end(0, 1).advance_end(0, 0);
        }
        let newest_end = std::mem::replace(history.get_end(0, 0), initial_end);
        history.get_end(0, 0).pending_list = Some(1);
        history.set_time(3.0).restart_node(PAYER, StaleDisk).report_state(0, 0, Loaded);
        history.report_lock(0, 0, AMOUNT + FEE, Signed);
        *history.get_end(0, 0) = newest_end;
        history.set_time(4.0).report_state(0, 0, Resumed);
        history.push_reply(PaymentStatus::Failed, None).close_channels();
        history.assert_violations(expected);
    }
}

/// Crashes drop the events of both commits, so only boots report the lock.
#[test]
fn lock_that_only_boots_report_may_vanish_only_with_its_offerers_disk() {
    for (kind, expected) in [(StaleDisk, &[][..]), (Reboot, &[NothingForgotten])] {
        let mut history = History::new(&[]);
        let initial_end = *history.get_end(0, 1);
        history.restart_node(PAYER, Reboot).report_state(0, 0, Loaded);
        history.report_lock(0, 0, AMOUNT + FEE, Signed).set_time(1.0);
        history.restart_node(PAYER, kind).report_state(0, 0, Loaded);
        let end = history.get_end(0, 1);
        (end.version, end.locked_cents) = (1, Some(AMOUNT + FEE));
        end.balances[0] -= AMOUNT + FEE;
        history.set_time(2.0).restart_node(RELAY, Reboot).report_state(0, 1, Loaded);
        *history.get_end(0, 1) = initial_end;
        history.set_time(3.0).restart_node(RELAY, EmptyDisk).report_state(1, 0, Resumed);
        history.report_state(0, 0, Resumed).report_state(0, 1, Resumed);
        history.push_reply(PaymentStatus::Failed, None).close_channels();
        assert_eq!(history.assert_violations(expected).outside_guarantee_count, 0);
    }
}

#[test]
fn disk_loss_of_both_ends_excuses_no_earlier_breach() {
    let mut history = History::new_saved();
    history.restart_node(PAYEE, Reboot).report_state(1, 1, Updated).set_time(2.0);
    history.restart_node(RELAY, EmptyDisk).restart_node(PAYEE, EmptyDisk);
    history.close_channels().assert_violations(&[NoOldState]);
}
