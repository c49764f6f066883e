//! Receipts, statuses, deadlines and money.

use meshpay_checker::Finding;
use meshpay_checker::Rule::*;
use meshpay_history::LockChange::{Released, Settled, Signed};
use meshpay_history::PaymentStatus::{Committed, Failed, Recovering, Saved};
use meshpay_history::{Entry, FaultKind, StateCause};

use crate::history::*;

#[test]
fn saved_payment_keeps_every_promise() {
    let verdict = History::new_saved().close_channels().assert_violations(&[]);
    assert!(verdict.promises.iter().take(4).all(|promise| promise.check_count > 0));
    assert_eq!((verdict.locks.judged_count, verdict.locks.path_order_met_count), (2, 2));
}

#[test]
fn missing_forged_or_mismatched_receipt_is_a_violation() {
    let receipts = [
        (None, "no receipt"),
        (Some("mpr1garbage".to_owned()), "does not decode"),
        (Some(build_receipt(RELAY, AMOUNT)), "signature"),
        (Some(build_receipt(PAYEE, AMOUNT - 1)), "amount"),
    ];
    for (receipt, expected) in receipts {
        let mut history = History::new_saved();
        let verdict =
            history.push_reply(Saved, receipt).close_channels().assert_violations(&[ValidReceipt]);
        assert!(verdict.violations[0].message.contains(expected), "{verdict}");
    }
}

#[test]
fn failed_after_saved_is_a_violation() {
    let mut history = History::new_saved();
    history.push_reply(Failed, None).close_channels();
    history.assert_violations(&[FinalStatus, PaidAtMostOnce, NodeBalance]);
}

#[test]
fn committed_may_fail_only_after_the_payers_disk_loss() {
    for (kind, expected) in [(FaultKind::Reboot, &[FinalStatus][..]), (FaultKind::EmptyDisk, &[])] {
        let mut history = History::new_locked(&[]);
        history.push_reply(Committed, None).restart_node(PAYER, kind);
        history.report_state(0, 0, StateCause::Resumed).release_locks().push_reply(Failed, None);
        history.close_channels().assert_violations(expected);
    }
}

#[test]
fn refund_of_a_saved_payment_is_a_violation() {
    let mut history = History::new_locked(&[]);
    history.save_payment().release_locks().close_channels();
    history.assert_violations(&[SavedIsSettled, NodeBalance]);
}

#[test]
fn underpaid_payee_is_a_violation() {
    let mut history = History::new(&[]);
    history.add_lock(0, AMOUNT + FEE).add_lock(1, AMOUNT - 1).save_payment();
    history.resolve_lock(1, Settled).resolve_lock(0, Settled).close_channels();
    history.assert_violations(&[SavedIsSettled, NodeBalance]);
}

#[test]
fn settlement_of_a_failed_payment_is_a_violation() {
    let mut history = History::new_overdue();
    history.resolve_lock(1, Settled).resolve_lock(0, Settled).close_channels();
    history.assert_violations(&[PaidAtMostOnce, NodeBalance]);
}

#[test]
fn clock_refund_upstream_of_a_settlement_is_a_violation() {
    let mut history = History::new_overdue();
    history.resolve_lock(0, Released).resolve_lock(1, Settled).close_channels();
    history.assert_violations(&[AtomicOutcome, RelayCovered, NodeBalance]);
}

#[test]
fn forwarding_more_than_the_incoming_lock_is_a_violation() {
    let mut history = History::new(&[]);
    history.add_lock(0, AMOUNT + FEE).add_lock(1, AMOUNT + FEE + 1).save_payment();
    history.resolve_lock(1, Settled).resolve_lock(0, Settled).close_channels();
    history.assert_violations(&[RelayCovered, NodeBalance]);
}

#[test]
fn dishonest_relay_may_lose_its_own_money() {
    let mut history = History::new_locked(&[RELAY]);
    history.resolve_lock(1, Settled).save_payment().resolve_lock(0, Released).close_channels();
    assert_eq!(history.assert_violations(&[]).locks.exempt_count, 2);
}

#[test]
fn ledger_must_cover_a_relay_whose_dishonest_payer_left_the_lock_open() {
    for (relay_cents, expected) in [(BALANCE + AMOUNT + FEE, &[][..]), (BALANCE, &[NodeBalance])] {
        let mut history = History::new_locked(&[PAYER]);
        history.resolve_lock(1, Settled).close_channels().push_payout(0, relay_cents);
        history.assert_violations(expected);
    }
}

#[test]
fn answer_after_the_deadline_is_a_violation() {
    for (delay_s, expected) in [(0.01, &[][..]), (0.011, &[AnswerByDeadline])] {
        let mut history = History::new(&[]);
        history.set_time(DEADLINE_S + delay_s).push_reply(Failed, None);
        history.close_channels().assert_violations(expected);
    }
}

#[test]
fn paused_payer_answers_once_it_runs_and_partitioned_payer_on_time() {
    let cases = [
        (FaultKind::Pause, 60.01, &[][..]),
        (FaultKind::Pause, 60.011, &[AnswerByDeadline]),
        (FaultKind::Partition, 61.0, &[AnswerByDeadline]),
    ];
    for (kind, answer_s, expected) in cases {
        let mut history = History::new(&[]);
        history.push_fault(PAYER, kind, 60.0).set_time(answer_s).push_reply(Failed, None);
        history.close_channels().assert_violations(expected);
    }
}

#[test]
fn recovering_needs_a_power_loss_and_is_counted() {
    for (has_rebooted, expected) in [(true, &[][..]), (false, &[AnswerByDeadline])] {
        let mut history = History::new(&[]);
        if has_rebooted {
            history.restart_node(PAYER, FaultKind::Reboot);
        }
        history.push_reply(Recovering, None).set_time(100.0).push_reply(Failed, None);
        let verdict = history.close_channels().assert_violations(expected);
        assert_eq!(
            (verdict.recovering_at_deadline_count, verdict.committed_at_deadline_count),
            (1, 0)
        );
    }
}

#[test]
fn payment_without_a_final_status_after_the_drain_is_a_violation() {
    let mut history = History::new(&[]);
    let verdict = history
        .push_reply(Committed, None)
        .close_channels()
        .assert_violations(&[FinishedAfterDrain]);
    assert_eq!(verdict.committed_at_deadline_count, 1);
}

#[test]
fn history_without_a_drain_is_incomplete() {
    History::new_saved().assert_violations(&[FinishedAfterDrain]);
}

#[test]
fn payment_without_a_request_can_only_fail() {
    let mut history = History::new_saved();
    history
        .push(Entry::Paid { index: 1, amount: 5 })
        .close_channels()
        .assert_violations(&[SavedIsSettled]);
}

#[test]
fn disk_loss_of_payer_and_payee_is_listed_apart() {
    let mut history = History::new_saved();
    history.restart_node(PAYER, FaultKind::EmptyDisk).restart_node(PAYEE, FaultKind::StaleDisk);
    let verdict = history.push_reply(Failed, None).close_channels().assert_violations(&[]);
    assert_eq!(verdict.outside_guarantee_count, 3);
    assert!(verdict.to_string().contains("payer 0 and payee 2 lost their disks"), "{verdict}");
}

#[test]
fn disk_loss_of_the_payer_alone_excuses_nothing() {
    let mut history = History::new_saved();
    history.restart_node(PAYER, FaultKind::EmptyDisk).push_reply(Failed, None).close_channels();
    history.assert_violations(&[FinalStatus, PaidAtMostOnce, NodeBalance]);
}

#[test]
fn disk_loss_of_payer_and_payee_excuses_no_relay_loss_or_forged_receipt() {
    let mut history = History::new_locked(&[]);
    history.resolve_lock(0, Released).resolve_lock(1, Settled);
    history.push_reply(Saved, Some(build_receipt(PAYER, AMOUNT))).set_time(1.0);
    history.restart_node(PAYER, FaultKind::EmptyDisk).restart_node(PAYEE, FaultKind::EmptyDisk);
    history.close_channels();
    history.assert_violations(&[
        ValidReceipt,
        SavedIsSettled,
        AtomicOutcome,
        RelayCovered,
        NodeBalance,
    ]);
}

#[test]
fn commit_after_the_deadline_needs_a_pause_that_began_after_the_request() {
    for (pause_start_s, expected) in [(1.0, &[][..]), (-1.0, &[AnswerByDeadline])] {
        let mut history = History::new_locked(&[]);
        history.set_time(pause_start_s).push_fault(PAYER, FaultKind::Pause, 60.0 - pause_start_s);
        history.records.sort_by_key(|record| record.time);
        history.set_time(60.0).report_commit().resolve_lock(1, Settled).save_payment();
        history.resolve_lock(0, Settled).close_channels().assert_violations(expected);
    }
}

#[test]
fn later_disk_losses_excuse_no_earlier_reversal() {
    for nodes in [[RELAY, PAYEE], [PAYER, PAYEE]] {
        let mut history = History::new_saved();
        history.set_time(1.7).push_reply(Failed, None).set_time(900.0);
        for node in nodes {
            history.restart_node(node, FaultKind::EmptyDisk);
        }
        let verdict = history.close_channels().check_records().unwrap();
        let rules: Vec<_> = verdict.violations.iter().map(|finding| finding.rule).collect();
        assert!(rules.contains(&FinalStatus) && rules.contains(&PaidAtMostOnce), "{verdict}");
    }
}

#[test]
fn lost_channel_excuses_only_a_lock_that_was_unresolved_then() {
    for (is_resolved_first, expected) in [(true, &[AtomicOutcome, RelayCovered][..]), (false, &[])]
    {
        let mut history = History::new_locked(&[]);
        history.resolve_lock(1, Settled).push_reply(Failed, None);
        if is_resolved_first {
            history.resolve_lock(0, Released);
        }
        history.set_time(5.0).restart_node(PAYER, FaultKind::StaleDisk);
        history.restart_node(RELAY, FaultKind::StaleDisk);
        if !is_resolved_first {
            history.resolve_lock(0, Released);
        }
        history.close_channels().assert_violations(expected);
    }
}

#[test]
fn lost_channel_excuses_a_shortfall_only_up_to_its_total() {
    for (payee_cents, is_excused) in [(BALANCE + AMOUNT, true), (2 * BALANCE, false)] {
        let mut history = History::new_saved();
        for record in &mut history.records {
            if let Entry::Channel { node_a: PAYER, balance_a, balance_b, .. } = &mut record.entry {
                (*balance_a, *balance_b) = (0, AMOUNT);
            }
        }
        history.restart_node(PAYER, FaultKind::EmptyDisk).restart_node(RELAY, FaultKind::EmptyDisk);
        history.close_channels().push_payout(1, payee_cents);
        history.push(Entry::Payout {
            node_a: 0,
            node_b: 1,
            payout_a: 0,
            payout_b: AMOUNT,
            refill_a: 0,
            refill_b: 0,
        });
        let verdict = history.check_records().unwrap();
        let has_shortfall = |findings: &[Finding]| findings.iter().any(|it| it.rule == NodeBalance);
        assert_eq!(has_shortfall(&verdict.outside_guarantee), is_excused, "{verdict}");
        assert_eq!(has_shortfall(&verdict.violations), !is_excused, "{verdict}");
    }
}

#[test]
fn commit_after_a_pause_over_the_deadline_needs_an_accept_before_the_pause() {
    for (accept_s, expected) in [(0.5, &[][..]), (2.0, &[AnswerByDeadline])] {
        let mut history = History::new_locked(&[]);
        history.set_time(1.0).push_fault(PAYER, FaultKind::Pause, 59.0);
        history.set_time(accept_s).report_accept().records.sort_by_key(|record| record.time);
        history.set_time(60.0).report_commit().resolve_lock(1, Settled).save_payment();
        history.resolve_lock(0, Settled).close_channels().assert_violations(expected);
    }
}

#[test]
fn committed_payment_may_fail_once_its_lock_has_waited_for_the_grace_period() {
    for (release_s, expected) in [(599.0, &[FinalStatus][..]), (630.0, &[])] {
        for report_commit in [History::report_commit, History::report_loaded_commit] {
            let mut history = History::new_locked(&[]);
            report_commit(&mut history).push_reply(Committed, None);
            history.set_time(release_s).release_locks();
            history.push_reply(Failed, None).close_channels().assert_violations(expected);
        }
    }
}

#[test]
fn committed_payment_may_fail_if_its_accepted_but_unreported_last_lock_is_left_to_the_ledger() {
    for (is_accepted, expected) in [(true, &[][..]), (false, &[FinalStatus])] {
        let mut history = History::new(&[]);
        history.add_lock(0, AMOUNT + FEE).report_lock(1, 0, AMOUNT, Signed);
        if is_accepted {
            history.report_accept();
        }
        history.report_commit().push_reply(Committed, None).set_time(900.0);
        for node in [PAYER, PAYEE] {
            history.push(Entry::ForcedClose { node, peer: RELAY });
        }
        history.push_reply(Failed, None).close_channels().assert_violations(expected);
    }
}

#[test]
fn open_last_lock_excuses_a_failure_only_after_the_grace_period_or_the_claim_period() {
    let cases = [(900.0, false, &[][..]), (300.0, true, &[]), (300.0, false, &[FinalStatus])];
    for (failure_s, is_skipped, expected) in cases {
        for change in [Signed, meshpay_history::LockChange::Added] {
            let mut history = History::new(&[]);
            history.add_lock(0, AMOUNT + FEE).report_lock(1, 0, AMOUNT, change);
            history.report_accept().report_commit().push_reply(Committed, None).set_time(failure_s);
            if is_skipped {
                history.push(Entry::ClaimPeriodSkipped);
            }
            for node in [PAYER, PAYEE] {
                history.push(Entry::ForcedClose { node, peer: RELAY });
            }
            history.push_reply(Failed, None).close_channels().assert_violations(expected);
        }
    }
}

#[test]
fn grace_period_of_an_uncommitted_attempt_excuses_no_failure() {
    let mut history = History::new_locked(&[]);
    history.push_reply(Committed, None).set_time(630.0).release_locks();
    history.push_reply(Failed, None).close_channels().assert_violations(&[FinalStatus]);
}

#[test]
fn invoice_status_is_final_and_agrees_with_the_payment() {
    use meshpay_history::InvoiceStatus::*;
    let cases = [
        (&[Open, Checking, Paid][..], false, &[][..]),
        (&[Open, Expired, Paid], false, &[FinalInvoice]),
        (&[Open, Cancelled], false, &[FinalInvoice]),
        (&[Open, Checking], false, &[FinalInvoice]),
        (&[Open], false, &[FinalInvoice]),
        (&[Open, Unknown, Paid], false, &[FinalInvoice]),
        (&[Paid, Checking, Paid], false, &[FinalInvoice]),
        (&[Paid, Checking, Unknown], true, &[]),
        (&[Paid, Checking, Expired], true, &[FinalInvoice]),
    ];
    for (statuses, is_disk_lost, expected) in cases {
        let mut history = History::new_saved();
        for (position, &status) in statuses.iter().enumerate() {
            if position == 1 && is_disk_lost {
                history.restart_node(PAYEE, FaultKind::EmptyDisk);
                history.report_state(1, 1, StateCause::Resumed);
            }
            history.push(Entry::Invoice { index: 0, status });
        }
        history.close_channels().assert_violations(expected);
    }
}

#[test]
fn unknown_payment_needs_the_disk_loss_of_both_parties() {
    for (nodes, expected) in [(&[PAYER][..], &[AnswerByDeadline][..]), (&[PAYER, PAYEE], &[])] {
        let mut history = History::new_saved();
        for &node in nodes {
            history.restart_node(node, FaultKind::EmptyDisk);
        }
        history.push_reply(meshpay_history::PaymentStatus::Unknown, None).close_channels();
        history.assert_violations(expected);
    }
}

#[test]
fn paid_invoice_may_expire_only_on_an_old_disk_whose_channel_peer_lost_its_disk_too() {
    use FaultKind::{EmptyDisk, Reboot, StaleDisk};
    use meshpay_history::InvoiceStatus::{Expired, Paid};
    for (kind, payee_kind, expected) in [
        (EmptyDisk, StaleDisk, &[][..]),
        (EmptyDisk, EmptyDisk, &[FinalInvoice]),
        (Reboot, StaleDisk, &[FinalInvoice]),
        (Reboot, EmptyDisk, &[FinalInvoice]),
    ] {
        let mut history = History::new_saved();
        history.push(Entry::Invoice { index: 0, status: Paid }).set_time(5.0);
        history.restart_node(RELAY, kind).restart_node(PAYEE, payee_kind);
        history.push(Entry::Invoice { index: 0, status: Expired }).close_channels();
        history.assert_violations(expected);
    }
}

#[test]
fn disk_losses_on_a_channel_that_the_payment_did_not_use_excuse_no_expired_invoice() {
    use meshpay_history::InvoiceStatus::{Expired, Paid};
    let mut history = History::new(&[]);
    history.push_reply(Failed, None);
    history.push(Entry::Invoice { index: 0, status: Paid }).set_time(5.0);
    history.restart_node(RELAY, FaultKind::EmptyDisk).restart_node(PAYEE, FaultKind::StaleDisk);
    history.push(Entry::Invoice { index: 0, status: Expired }).close_channels();
    history.assert_violations(&[FinalInvoice]);
}

#[test]
fn receipt_names_the_attempt_whose_lock_the_ledger_must_pay() {
    for (payee_cents, expected) in [(BALANCE + AMOUNT, &[][..]), (BALANCE, &[NodeBalance])] {
        let mut history = History::new_locked(&[]);
        history.push(Entry::ForcedClose { node: PAYER, peer: RELAY });
        history.push(Entry::ForcedClose { node: RELAY, peer: PAYEE }).save_payment();
        history.close_channels().push_payout(0, BALANCE + AMOUNT + FEE).push_payout(1, payee_cents);
        history.assert_violations(expected);
    }
}

#[test]
fn incoming_lock_that_only_a_loaded_state_shows_is_judged_by_its_amount_and_payout() {
    for (locked_cents, paid_cents, expected) in [
        (AMOUNT + FEE, AMOUNT + FEE, &[][..]),
        (AMOUNT + FEE, 0, &[NodeBalance]),
        (AMOUNT - 1, AMOUNT - 1, &[RelayCovered, NodeBalance]),
    ] {
        let mut history = History::new(&[PAYER]);
        let end = history.get_end(0, 1);
        (end.version, end.locked_cents) = (1, Some(locked_cents));
        end.balances[0] -= locked_cents;
        history.restart_node(RELAY, FaultKind::Reboot).report_state(0, 1, StateCause::Loaded);
        history.report_state(1, 0, StateCause::Resumed).add_lock(1, AMOUNT);
        history.resolve_lock(1, Settled).push(Entry::Paid { index: 0, amount: AMOUNT });
        history.get_end(0, 0).balances = [BALANCE - paid_cents, BALANCE + paid_cents];
        history.close_channels().assert_violations(expected);
    }
}
