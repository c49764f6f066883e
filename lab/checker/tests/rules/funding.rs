//! Virtual channels: one payment with a voucher, on a reservation over the relay.

use meshpay_checker::Rule::*;
use meshpay_history::FundingLockChange::{self, Added, Ended, Recovered, Redeemed};
use meshpay_history::PaymentStatus::{Committed, Failed};
use meshpay_history::{
    ChannelName, Entry, FaultKind, Fingerprint, LockChange, NodeEvent, StateCause,
};

use crate::history::*;

pub const RESERVATION: Fingerprint = Fingerprint([5; 8]);
pub const CAPACITY: u64 = 5 * AMOUNT;
/// The amounts of the funding locks, by hop.
const AMOUNTS: [u64; 2] = [5 * (AMOUNT + FEE), CAPACITY];

impl History {
    /// Starts with both funding locks open, and a voucher in place of the attempt.
    fn new_reserved() -> Self {
        let mut history = Self::new(&[]);
        history.records.pop();
        let route = [RELAY, PAYEE].map(|node| get_identity(node).address()).to_vec();
        let (reservation, capacity, fee) = (RESERVATION, CAPACITY, 5 * FEE);
        let event = NodeEvent::Reservation { reservation, route, capacity, fee };
        history.push(Entry::Node { node: PAYER, event });
        history.change_funding_lock(0, 0, Added).change_funding_lock(1, 0, Added);
        let event = NodeEvent::Voucher {
            payment: PAYMENT,
            hash: HASH,
            reservation,
            total: AMOUNT,
            part: None,
        };
        history.push(Entry::Node { node: PAYER, event });
        history
    }

    pub fn report_funding_lock(
        &mut self,
        hop: u32,
        side: u32,
        total: u64,
        change: FundingLockChange,
    ) -> &mut Self {
        let event = NodeEvent::FundingLock {
            channel: ChannelName([hop as u8; 8]),
            peer: get_identity(hop + 1 - side).address(),
            outgoing: side == 0,
            index: 1,
            reservation: RESERVATION,
            amount: AMOUNTS[hop as usize],
            capacity: CAPACITY,
            total,
            reference: (hop == 1).then_some((ChannelName([0; 8]), 1)),
            change,
        };
        self.push(Entry::Node { node: hop + side, event })
    }

    /// Moves both ends of `hop` to a version in which the funding lock has a claim of `total`.
    pub fn change_funding_lock(
        &mut self,
        hop: u32,
        total: u64,
        change: FundingLockChange,
    ) -> &mut Self {
        let amount = AMOUNTS[hop as usize];
        let payout = amount * total / CAPACITY;
        for side in [1, 0] {
            let end = self.get_end(hop, side);
            end.reserved_cents = (change != Ended).then_some(amount - payout);
            end.balances = [BALANCE - payout - end.reserved_cents.unwrap_or(0), BALANCE + payout];
            self.report_funding_lock(hop, side, total, change).advance_end(hop, side);
        }
        self
    }

    /// Ends the last hop's lock and then the first hop's with `totals`, and closes the channels.
    fn end_reservation(&mut self, totals: [u64; 2]) -> &mut Self {
        self.change_funding_lock(1, totals[1], Ended).change_funding_lock(0, totals[0], Ended);
        self.close_channels()
    }
}

#[test]
fn redeemed_voucher_keeps_every_promise() {
    let mut history = History::new_reserved();
    history.save_payment().change_funding_lock(1, AMOUNT, Redeemed);
    let verdict = history.end_reservation([AMOUNT; 2]).assert_violations(&[]);
    assert_eq!(verdict.check_counts[&RisingClaim], 10);
}

#[test]
fn incoming_funding_lock_that_was_only_loaded_is_judged_by_its_payout() {
    for (is_loaded, paid_cents, expected) in [
        (true, AMOUNT + FEE, &[][..]),
        (true, 0, &[NodeBalance]),
        (false, 0, &[RelayCovered, NodeBalance]),
    ] {
        let mut history = History::new(&[PAYER]);
        history.restart_node(RELAY, FaultKind::Reboot).report_state(1, 0, StateCause::Resumed);
        if is_loaded {
            history.report_funding_lock(0, 1, 0, FundingLockChange::Signed);
        }
        history.change_funding_lock(1, 0, Added).change_funding_lock(1, AMOUNT, Ended);
        history.get_end(0, 0).balances = [BALANCE - paid_cents, BALANCE + paid_cents];
        history.close_channels().assert_violations(expected);
    }
}

#[test]
fn saved_voucher_that_no_lock_pays_is_a_violation() {
    let mut history = History::new_reserved();
    history
        .save_payment()
        .end_reservation([0; 2])
        .assert_violations(&[SavedIsSettled, NodeBalance]);
}

#[test]
fn failed_voucher_that_is_paid_is_a_violation() {
    let mut history = History::new_reserved();
    history.push_reply(Failed, None).end_reservation([AMOUNT; 2]);
    history.assert_violations(&[PaidAtMostOnce, NodeBalance]);
}

#[test]
fn relay_that_ends_its_incoming_lock_with_a_lower_claim_is_poorer() {
    let mut history = History::new_reserved();
    history.save_payment().end_reservation([0, AMOUNT]);
    history.assert_violations(&[AtomicOutcome, RelayCovered, NodeBalance]);
}

#[test]
fn payment_by_both_a_voucher_and_a_route_is_a_violation() {
    let mut history = History::new_reserved();
    history.save_payment().change_funding_lock(1, AMOUNT, Ended);
    history.change_funding_lock(0, AMOUNT, Ended).add_lock(0, AMOUNT + FEE).add_lock(1, AMOUNT);
    history.resolve_lock(1, LockChange::Settled).resolve_lock(0, LockChange::Settled);
    history.close_channels().assert_violations(&[PaidAtMostOnce, NodeBalance]);
}

#[test]
fn claim_never_falls_with_the_disks_intact() {
    let mut history = History::new_reserved();
    history.change_funding_lock(1, 2 * AMOUNT, Redeemed).save_payment();
    history.end_reservation([AMOUNT; 2]).assert_violations(&[RisingClaim]);
}

#[test]
fn funding_lock_must_end_in_the_drain() {
    let mut history = History::new_reserved();
    history.push_reply(Failed, None).close_channels().assert_violations(&[LockBound]);
}

#[test]
fn funding_lock_must_survive_a_resume() {
    for (is_recovered, expected) in [(true, &[LockBound][..]), (false, &[NothingForgotten])] {
        let mut history = History::new_reserved();
        history.push_reply(Failed, None).change_funding_lock(1, 0, Ended);
        for side in 0..2 {
            history.restart_node(side, FaultKind::Reboot);
            if !is_recovered {
                let end = history.get_end(0, side);
                (end.version, end.balances, end.reserved_cents) = (2, [BALANCE; 2], None);
            }
            history.report_state(0, side, StateCause::Resumed);
            if is_recovered {
                history.report_funding_lock(0, side, 0, Recovered);
            }
        }
        history.close_channels().assert_violations(expected);
    }
}

#[test]
fn lost_claim_is_excused_only_if_both_ends_lost_their_disks_in_time() {
    let violations = &[SavedIsSettled, NodeBalance][..];
    for (nodes, is_late, expected) in [
        (&[PAYER, PAYEE][..], false, &[][..]),
        (&[PAYEE], false, violations),
        (&[PAYER, PAYEE], true, violations),
    ] {
        let mut history = History::new_reserved();
        history.save_payment();
        if is_late {
            history.end_reservation([0; 2]).set_time(DRAIN_S + 1.0);
        }
        for &node in nodes {
            let (hop, side) = (node / 2, node / 2);
            history.restart_node(node, FaultKind::EmptyDisk);
            history.report_state(hop, side, StateCause::Resumed);
        }
        if !is_late {
            history.end_reservation([0; 2]);
        }
        history.assert_violations(expected);
    }
}

#[test]
fn fault_of_the_funder_after_the_reservation_ended_excuses_no_lost_claim() {
    for (kind, duration_s) in [(FaultKind::EmptyDisk, 0.0), (FaultKind::Reboot, 1e9)] {
        let mut history = History::new_reserved();
        history.save_payment().restart_node(PAYEE, FaultKind::EmptyDisk);
        history.report_state(1, 1, StateCause::Resumed).end_reservation([0; 2]);
        history.set_time(DRAIN_S + 1.0).push_fault(PAYER, kind, duration_s);
        history.assert_violations(&[SavedIsSettled, NodeBalance]);
    }
}

#[test]
fn absent_funder_excuses_no_lock_that_the_beneficiary_ended() {
    let mut history = History::new_reserved();
    history.save_payment().restart_node(PAYEE, FaultKind::EmptyDisk);
    history.report_state(1, 1, StateCause::Resumed).end_reservation([0; 2]);
    history.push_fault(PAYER, FaultKind::Reboot, 1e9);
    history.assert_violations(&[SavedIsSettled, NodeBalance]);
}

#[test]
fn absent_funder_keeps_an_invoice_checking_only_after_a_boot_of_the_payee() {
    use meshpay_history::InvoiceStatus::{Checking, Open};
    for (has_rebooted, expected) in [(true, &[][..]), (false, &[FinalInvoice])] {
        let mut history = History::new_reserved();
        let mut entries = history.records.iter().map(|record| record.entry.clone());
        let mut request = entries.find(|it| matches!(it, Entry::Request { .. })).unwrap();
        if let Entry::Request { index, payer, .. } = &mut request {
            (*index, *payer) = (1, RELAY);
        }
        let mut reply = history.push_reply(Failed, None).records.last().unwrap().entry.clone();
        if let Entry::Reply { index, .. } = &mut reply {
            *index = 1;
        }
        history.push(Entry::Invoice { index: 1, status: Open }).push(request).push(reply);
        history.set_time(5.0).push_fault(PAYER, FaultKind::Reboot, 1e9);
        if has_rebooted {
            history.restart_node(PAYEE, FaultKind::Reboot).report_state(1, 1, StateCause::Resumed);
            history.report_funding_lock(1, 1, 0, Recovered);
        }
        history.push(Entry::Invoice { index: 1, status: Checking }).close_channels();
        history.assert_violations(expected);
    }
}

#[test]
fn invoice_of_a_rebooted_payee_may_be_unknown_only_if_its_funder_has_lost_its_disk() {
    use meshpay_history::InvoiceStatus::{Open, Unknown};
    for (funder_kind, has_payee_rebooted, is_allowed) in [
        (FaultKind::EmptyDisk, true, true),
        (FaultKind::EmptyDisk, false, false),
        (FaultKind::Reboot, true, false),
    ] {
        let mut history = History::new_reserved();
        history.set_time(1.0).push(Entry::Invoice { index: 0, status: Open });
        history.push_reply(Failed, None).set_time(5.0).restart_node(PAYER, funder_kind);
        history.report_state(0, 0, StateCause::Resumed);
        if has_payee_rebooted {
            history.restart_node(PAYEE, FaultKind::Reboot).report_state(1, 1, StateCause::Resumed);
        }
        history.push(Entry::Invoice { index: 0, status: Unknown }).end_reservation([0, 0]);
        let verdict = history.check_records().unwrap();
        assert_eq!(verdict.violations.iter().all(|it| it.rule != FinalInvoice), is_allowed);
    }
}

#[test]
fn disk_loss_before_a_reservation_allows_unknown_only_if_a_later_boot_detects_it() {
    use meshpay_history::InvoiceStatus::{Open, Unknown};
    // The funder's channel resumes at `resume_time_s`, and the invoice becomes unknown at 6 s.
    for (first_fault, has_rebooted, resume_time_s, resumed_version, is_allowed) in [
        (FaultKind::EmptyDisk, true, 5.0, 2, true),
        (FaultKind::StaleDisk, true, 5.0, 2, true),
        (FaultKind::Reboot, true, 5.0, 2, false),
        (FaultKind::EmptyDisk, false, 5.0, 2, false),
        (FaultKind::EmptyDisk, true, 3.5, 2, false),
        (FaultKind::EmptyDisk, true, 7.0, 2, false),
        (FaultKind::EmptyDisk, true, 5.0, 0, false),
    ] {
        let mut history = History::new(&[]);
        let resume_within = |history: &mut History, range: std::ops::Range<f64>| {
            if range.contains(&resume_time_s) {
                history.get_end(0, 0).version = resumed_version;
                history.set_time(resume_time_s).report_state(0, 0, StateCause::Resumed);
            }
        };
        history.set_time(1.0).restart_node(PAYER, first_fault);
        let route = [RELAY, PAYEE].map(|node| get_identity(node).address()).to_vec();
        let event =
            NodeEvent::Reservation { reservation: RESERVATION, route, capacity: CAPACITY, fee: 0 };
        history.set_time(2.0).push(Entry::Node { node: PAYER, event });
        history.set_time(3.0).push(Entry::Invoice { index: 0, status: Open });
        history.push_reply(Failed, None).restart_node(PAYEE, FaultKind::Reboot);
        resume_within(&mut history, 3.0..4.0);
        if has_rebooted {
            history.set_time(4.0).restart_node(PAYER, FaultKind::Reboot);
        }
        resume_within(&mut history, 4.0..6.0);
        history.set_time(6.0).push(Entry::Invoice { index: 0, status: Unknown });
        resume_within(&mut history, 6.0..8.0);
        let verdict = history.close_channels().check_records().unwrap();
        assert_eq!(
            verdict.violations.iter().all(|it| it.rule != FinalInvoice),
            is_allowed,
            "{first_fault:?}, {has_rebooted}, {resume_time_s} s, version {resumed_version}"
        );
    }
}

#[test]
fn committed_voucher_that_the_payee_shows_as_paid_must_be_redeemed() {
    for (total, is_paid) in [(AMOUNT, true), (0, false)] {
        let mut history = History::new_reserved();
        history.report_commit().push_reply(Committed, None);
        history.push(Entry::Paid { index: 0, amount: AMOUNT });
        history.end_reservation([total; 2]).push_fault(PAYER, FaultKind::Reboot, 1e9);
        history.assert_violations(if is_paid { &[] } else { &[SavedIsSettled, NodeBalance] });
    }
}

#[test]
fn end_that_no_node_logged_is_judged_by_the_final_balances() {
    for (total, expected) in [(AMOUNT, &[][..]), (0, &[FinalAgreement, NodeBalance])] {
        let mut history = History::new_reserved();
        let record_count = history.save_payment().records.len();
        history.change_funding_lock(1, total, Ended).change_funding_lock(0, total, Ended);
        history.records.truncate(record_count);
        for node in [PAYER, RELAY, PAYEE] {
            history.restart_node(node, FaultKind::Reboot);
        }
        for cause in [StateCause::Loaded, StateCause::Resumed] {
            for (hop, side) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
                history.report_state(hop, side, cause);
            }
        }
        history.close_channels().assert_violations(expected);
    }
}
