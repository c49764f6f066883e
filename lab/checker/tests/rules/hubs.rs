//! Hub channels: one payment whose first lock is on a hub channel to the relay. The funding lock under it is on
//! the first channel, and holds 1% more than the capacity, as if for a relay.

use meshpay_checker::Rule::*;
use meshpay_checker::{Checker, InvalidRecord};
use meshpay_history::FundingLockChange::{Added, Ended, Recovered};
use meshpay_history::LockChange::{Released, Settled, Signed};
use meshpay_history::PaymentStatus::{Committed, Failed};
use meshpay_history::StateCause::{Loaded, Resumed, Updated};
use meshpay_history::{ChannelName, Entry, FaultKind, NodeEvent, NodeId};

use crate::funding::{CAPACITY, RESERVATION};
use crate::history::*;

const HUB: NodeId = RELAY;
/// The amount of the lock on the hub channel.
const HUB_CENTS: u64 = AMOUNT + FEE;
/// What the payer's client sees: the hub's fee, and 1% of `HUB_CENTS` rounded up.
const TOTAL_FEE: u64 = FEE + 2;

impl History {
    /// Starts with the funding lock open and the hub channel resumed.
    fn new_with_hub(dishonest_nodes: &[NodeId]) -> Self {
        let mut history = Self::new(dishonest_nodes);
        history.first_hop = HUB_CHANNEL;
        history.change_funding_lock(0, 0, Added);
        for side in 0..2 {
            history.get_end(HUB_CHANNEL, side).balances = [CAPACITY, 0];
            history.declare_hub_channel(side, 1 - side).report_state(HUB_CHANNEL, side, Resumed);
        }
        history
    }

    /// Starts with the lock open on the hub channel and on the payee's channel.
    fn new_forwarded(dishonest_nodes: &[NodeId]) -> Self {
        let mut history = Self::new_with_hub(dishonest_nodes);
        history.add_lock(HUB_CHANNEL, HUB_CENTS).add_lock(1, AMOUNT).set_time(1.0);
        history
    }

    /// Starts with the payee paid and the payment saved, and the lock still open on the hub channel.
    fn new_hub_unpaid(dishonest_nodes: &[NodeId]) -> Self {
        let mut history = Self::new_forwarded(dishonest_nodes);
        history.resolve_lock(1, Settled).save_payment().set_shown_fee(TOTAL_FEE).set_time(2.0);
        history
    }

    fn declare_hub_channel(&mut self, node: NodeId, peer: NodeId) -> &mut Self {
        let event = NodeEvent::HubChannel {
            channel: ChannelName([HUB_CHANNEL as u8; 8]),
            peer: get_identity(peer).address(),
            is_funder: node == PAYER,
            reservation: RESERVATION,
            capacity: CAPACITY,
        };
        self.push(Entry::Node { node, event })
    }

    fn set_shown_fee(&mut self, cents: u64) -> &mut Self {
        for record in &mut self.records {
            if let Entry::Reply { fee, .. } = &mut record.entry {
                *fee = Some(cents);
            }
        }
        self
    }

    /// Restarts `node`, and resumes its channels at the ledger.
    fn reboot_hub_end(&mut self, node: NodeId, kind: FaultKind) -> &mut Self {
        self.restart_node(node, kind).report_state(0, node, Resumed);
        self.report_funding_lock(0, node, 0, Recovered);
        if node == HUB {
            self.report_state(1, 0, Resumed);
        }
        self
    }

    /// Erases the hub's disk, while a node on the reservation's route leaves for good.
    fn strand_hub_channel(&mut self) -> &mut Self {
        let route = [PAYEE, HUB].map(|node| get_identity(node).address()).to_vec();
        let event =
            NodeEvent::Reservation { reservation: RESERVATION, route, capacity: CAPACITY, fee: 0 };
        self.push(Entry::Node { node: PAYER, event }).reboot_hub_end(HUB, FaultKind::EmptyDisk);
        self.push_fault(PAYEE, FaultKind::Reboot, 1e9).close_channels()
    }

    fn end_hub_channel(&mut self, total: u64) -> &mut Self {
        self.change_funding_lock(0, total, Ended).close_channels()
    }
}

#[test]
fn hub_payment_keeps_every_promise() {
    let mut history = History::new_hub_unpaid(&[]);
    history.resolve_lock(HUB_CHANNEL, Settled).end_hub_channel(HUB_CENTS).assert_violations(&[]);
    let mut checker = Checker::new(history.header.clone()).unwrap();
    history.records.iter().for_each(|record| checker.push(record).unwrap());
    let (_, run) = checker.finish();
    assert!(run.is_paid_by_hub(&run.payments[&0]));
    assert_eq!(run.get_max_fee(&run.payments[&0]), TOTAL_FEE);
}

#[test]
fn total_must_equal_the_settled_locks() {
    for (total, expected) in [
        (HUB_CENTS - 1, &[RelayCovered][..]),
        (0, &[RelayCovered, NodeBalance]),
        (HUB_CENTS + 1, &[FinalAgreement, PaidAtMostOnce]),
    ] {
        let mut history = History::new_hub_unpaid(&[]);
        history
            .resolve_lock(HUB_CHANNEL, Settled)
            .end_hub_channel(total)
            .assert_violations(expected);
    }
}

#[test]
fn final_total_decides_a_lock_that_the_funder_never_saw_resolved() {
    let unpaid = &[AtomicOutcome, RelayCovered, SavedIsSettled, NodeBalance][..];
    for (total, expected) in [(HUB_CENTS, &[][..]), (0, unpaid)] {
        let mut history = History::new_hub_unpaid(&[]);
        history.sign_list(HUB_CHANNEL).end_hub_channel(total).assert_violations(expected);
    }
}

#[test]
fn released_lock_of_a_failed_payment_must_not_be_claimed() {
    for (total, expected) in [(0, &[][..]), (HUB_CENTS, &[PaidAtMostOnce, NodeBalance])] {
        let mut history = History::new_forwarded(&[HUB]);
        history.report_commit().push_reply(Committed, None).resolve_lock(HUB_CHANNEL, Released);
        history.push_reply(Failed, None).end_hub_channel(total).assert_violations(expected);
    }
}

#[test]
fn shown_fee_includes_the_relays_under_the_hub_channel() {
    let mut history = History::new_hub_unpaid(&[]);
    history.set_shown_fee(FEE).resolve_lock(HUB_CHANNEL, Settled).end_hub_channel(HUB_CENTS);
    history.assert_violations(&[PaidAtMostOnce, NodeBalance]);
}

#[test]
fn hub_lock_is_due_one_exchange_after_the_next_hop() {
    for (release_s, expected) in [(49.0, &[][..]), (51.0, &[LockBound])] {
        let mut history = History::new_forwarded(&[]);
        history.set_time(DEADLINE_S).push_reply(Failed, None).resolve_lock(1, Released);
        history.set_time(40.0).push_contact(PAYER, HUB, 60.0);
        history.set_time(release_s).resolve_lock(HUB_CHANNEL, Released);
        history.end_hub_channel(0).assert_violations(expected);
    }
}

#[test]
fn stranded_hub_channel_excuses_no_lock_that_was_due_before() {
    for (end_s, expected) in [(45.0, &[][..]), (55.0, &[LockBound])] {
        let mut history = History::new_forwarded(&[]);
        history.set_time(DEADLINE_S).push_reply(Failed, None).resolve_lock(1, Released);
        history.set_time(40.0).push_contact(PAYER, HUB, 60.0);
        history.set_time(end_s).strand_hub_channel().assert_violations(expected);
    }
}

#[test]
fn only_an_absent_node_may_keep_the_reservation_from_ending() {
    for (is_absent, expected) in [(true, &[][..]), (false, &[LockBound])] {
        let mut history = History::new_forwarded(&[]);
        history.push_reply(Failed, None);
        if is_absent {
            history.push_fault(PAYEE, FaultKind::Reboot, 1e9);
        } else {
            history.resolve_lock(1, Released).resolve_lock(HUB_CHANNEL, Released);
        }
        history.close_channels().assert_violations(expected);
    }
}

#[test]
fn lock_without_a_reported_route_may_wait_for_any_absent_peer_of_the_hub() {
    for (is_absent, expected) in [(true, &[][..]), (false, &[LockBound])] {
        let mut history = History::new_with_hub(&[]);
        history
            .records
            .retain(|it| !matches!(it.entry, Entry::Node { event: NodeEvent::Attempt { .. }, .. }));
        history.add_lock(HUB_CHANNEL, HUB_CENTS).push_reply(Failed, None);
        if is_absent {
            history.push_fault(PAYEE, FaultKind::Reboot, 1e9);
        }
        history.close_channels().assert_violations(expected);
    }
}

#[test]
fn states_of_a_hub_channel_keep_the_capacity_and_agree() {
    for (balances, expected) in [
        ([CAPACITY, 1], &[ConstantTotal, OnePendingState][..]),
        ([CAPACITY - 1, 1], &[OnePendingState]),
    ] {
        let mut history = History::new_with_hub(&[]);
        history.push_reply(Failed, None).advance_end(HUB_CHANNEL, 0);
        history.get_end(HUB_CHANNEL, 1).balances = balances;
        history.advance_end(HUB_CHANNEL, 1).end_hub_channel(0).assert_violations(expected);
    }
}

#[test]
fn restarted_hub_signs_nothing_before_it_resumes() {
    for (cause, expected) in [(Resumed, &[][..]), (Updated, &[NoOldState])] {
        let mut history = History::new_with_hub(&[]);
        history.push_reply(Failed, None).reboot_hub_end(HUB, FaultKind::Reboot);
        history.report_state(HUB_CHANNEL, 1, cause).end_hub_channel(0).assert_violations(expected);
    }
}

#[test]
fn hub_must_not_forget_a_lock_before_the_reservation_ends() {
    let mut history = History::new_with_hub(&[]);
    history
        .add_lock(HUB_CHANNEL, HUB_CENTS)
        .push_reply(Failed, None)
        .resolve_lock(HUB_CHANNEL, Released);
    history.remove_lock_events(Released).set_time(2.0).end_hub_channel(0);
    history.assert_violations(&[NothingForgotten]);
}

#[test]
fn restarted_hub_owes_an_exchange_only_if_its_funder_has_a_list_pending() {
    for (is_pending, expected) in [(false, &[][..]), (true, &[ExchangeAgreement])] {
        let mut history = History::new_hub_unpaid(&[]);
        history.resolve_lock(HUB_CHANNEL, Settled).set_time(3.0);
        history.reboot_hub_end(HUB, FaultKind::EmptyDisk);
        *history.get_end(HUB_CHANNEL, 1) =
            End { version: 0, balances: [CAPACITY, 0], ..history.ends[HUB_CHANNEL as usize][1] };
        history.get_end(HUB_CHANNEL, 0).pending_list = is_pending.then_some(1);
        history.report_state(HUB_CHANNEL, 1, Loaded).report_state(HUB_CHANNEL, 0, Updated);
        history.set_time(10.0).push_contact(PAYER, HUB, 30.0).set_time(40.0);
        history.end_hub_channel(HUB_CENTS).assert_violations(expected);
    }
}

#[test]
fn ended_hub_channel_owes_no_exchange_although_two_old_disks_return_it_later() {
    let mut history = History::new_with_hub(&[]);
    history
        .push_reply(Failed, None)
        .sign_list(HUB_CHANNEL)
        .set_time(1.0)
        .change_funding_lock(0, 0, Ended);
    history.set_time(10.0).push_contact(PAYER, HUB, 30.0).set_time(40.0);
    history.reboot_hub_end(HUB, FaultKind::StaleDisk).reboot_hub_end(PAYER, FaultKind::StaleDisk);
    history.set_time(50.0).end_hub_channel(0).assert_violations(&[]);
}

#[test]
fn lost_voucher_is_excused_only_if_the_funder_lies_or_loses_its_disk_too() {
    let violations = &[RelayCovered, NodeBalance][..];
    for (dishonest_nodes, nodes, expected) in
        [(&[][..], &[HUB][..], violations), (&[], &[HUB, PAYER], &[]), (&[PAYER], &[HUB], &[])]
    {
        let mut history = History::new_hub_unpaid(dishonest_nodes);
        history.resolve_lock(HUB_CHANNEL, Settled);
        for &node in nodes {
            history.reboot_hub_end(node, FaultKind::EmptyDisk);
        }
        let verdict = history.end_hub_channel(0).assert_violations(expected);
        assert_eq!(verdict.outside_guarantee_count, if expected.is_empty() { 2 } else { 0 });
    }
}

#[test]
fn lost_voucher_excuses_no_more_than_the_locks_of_its_hub_channel() {
    for (lost_cents, expected) in [(0, &[][..]), (10, &[FinalAgreement, NodeBalance])] {
        let mut history = History::new_hub_unpaid(&[]);
        history.resolve_lock(HUB_CHANNEL, Settled);
        history
            .reboot_hub_end(HUB, FaultKind::EmptyDisk)
            .reboot_hub_end(PAYER, FaultKind::EmptyDisk);
        history.end_hub_channel(0).push_payout(1, BALANCE + AMOUNT + lost_cents);
        history.assert_violations(expected);
    }
}

#[test]
fn absent_funder_excuses_no_lost_voucher() {
    for (has_ended, expected) in [(false, &[NodeBalance][..]), (true, &[RelayCovered, NodeBalance])]
    {
        let mut history = History::new_hub_unpaid(&[]);
        history.resolve_lock(HUB_CHANNEL, Settled).reboot_hub_end(HUB, FaultKind::EmptyDisk);
        if has_ended {
            history.change_funding_lock(0, 0, Ended);
        }
        history
            .push_fault(PAYER, FaultKind::Reboot, 1e9)
            .close_channels()
            .assert_violations(expected);
    }
}

#[test]
fn undelivered_lock_is_void_only_once_the_reservation_has_ended() {
    for (has_ended, expected) in [(true, &[][..]), (false, &[NothingForgotten, LockBound])] {
        let mut history = History::new_with_hub(&[]);
        history.report_lock(HUB_CHANNEL, 0, HUB_CENTS, Signed).push_reply(Failed, None);
        if has_ended {
            history.change_funding_lock(0, 0, Ended);
        }
        history.close_channels().assert_violations(expected);
    }
}

#[test]
fn end_of_the_reservation_excuses_no_lock_that_a_later_version_lacks() {
    let mut history = History::new_with_hub(&[]);
    history.report_lock(HUB_CHANNEL, 0, HUB_CENTS, Signed).push_reply(Failed, None).set_time(1.0);
    for side in 0..2 {
        history.get_end(HUB_CHANNEL, side).version += 1;
        history.report_state(HUB_CHANNEL, side, Updated);
    }
    history
        .change_funding_lock(0, 0, Ended)
        .close_channels()
        .assert_violations(&[NothingForgotten]);
}

#[test]
fn reports_of_one_hub_channel_must_name_the_same_ends() {
    let mut history = History::new_with_hub(&[]);
    let result = history.declare_hub_channel(PAYEE, PAYER).check_records();
    assert_eq!(result, Err(InvalidRecord::InvalidChannel(PAYER, PAYEE)));
}

#[test]
fn last_hop_that_outlasts_its_first_hop_is_a_violation_and_names_its_ends() {
    let mut history = History::new(&[]);
    history
        .push_reply(Failed, None)
        .change_funding_lock(0, 0, Added)
        .change_funding_lock(1, 0, Added);
    history.declare_hub_channel(PAYER, PAYEE).change_funding_lock(0, 0, Ended).close_channels();
    assert_eq!(history.assert_violations(&[LockBound]).abandoned_nodes, [RELAY, PAYEE].into());
}
