//! The two ends of a virtual channel: V2 to V5, V7 and V10. Payment `a` is 1 cent, and `b` is 2.

use meshpay_conformance::{
    DAY, Forgery, HOLD_DURATION, Kind, LIFETIME, Packet, Setup, Status, World,
};
use meshpay_protocol::funding::Draw;
use meshpay_protocol::message::{FunderRequest, VoucherCommit};
use meshpay_protocol::state::Operation;
use meshpay_protocol::{
    Amount, FundingLimits, InvoiceId, InvoiceStatus, Message, ReservationPhase,
};

use crate::funding::*;

/// The second wallet of a line of four.
const OTHER_PAYER: usize = 3;

/// Makes the dishonest funder deliver `commit`.
pub fn deliver_commit(world: &mut World, commit: VoucherCommit) {
    let condition = world.get_condition(&FUNDING_PATH);
    let message = world.forge_request(&condition, RELAY, FunderRequest::Commit(commit));
    world.deliver_forged(FUNDER, BENEFICIARY, message);
}

/// Starts a payment and lets the funder commit. Returns the offer, and the undelivered commit.
#[track_caller]
pub fn commit_voucher(world: &mut World, cents: u64, invoice: Option<InvoiceId>) -> [Packet; 2] {
    world.take_packets(|it| matches!(it.get_message(), Message::Funder(it) if it.is_bare_query()));
    let payment = world.pay_by_voucher(ENDS, cents, invoice);
    let offer = world.take_packet(FUNDER, Kind::Funder);
    world.deliver(&offer);
    world.deliver_one(BENEFICIARY, Kind::Beneficiary);
    assert_eq!(world.get_status(payment), Some(Status::Committed));
    [offer, world.take_packet(FUNDER, Kind::Funder)]
}

/// The beneficiary shows `cents` as paid, its receipt and its redeem are lost, and it is wiped.
fn pay_and_wipe_beneficiary(world: &mut World, cents: u64) -> [Packet; 2] {
    let [offer, commit] = commit_voucher(world, cents, None);
    world.deliver(&commit);
    assert_eq!(world.count_sales(world.iter_payments().end - 1), 1);
    world.drop_packets();
    world.wipe(BENEFICIARY);
    [offer, commit]
}

/// Lets the channels resume, and loses what the two ends say to each other meanwhile.
pub fn resume_channels(world: &mut World) {
    world.deliver_channel_messages();
    world.drop_packets();
}

pub fn assert_saved(world: &mut World, payment: usize, expected_gains: &[i64]) {
    assert_eq!(world.assert_heals(), expected_gains);
    assert_eq!((world.get_status(payment), world.count_sales(payment)), (Some(Status::Saved), 1));
}

#[test]
fn funder_needs_no_resume() {
    let mut world = create_open(3);
    world.reboot(FUNDER);
    let invoice = world.create_invoice(BENEFICIARY, 1);
    let payment = world.pay_by_voucher(ENDS, 1, Some(invoice));
    world.deliver_matching(is_direct);
    assert_eq!(world.get_status(payment), Some(Status::Saved));
    assert!(matches!(world.get_invoice_status(BENEFICIARY, invoice), Some(InvoiceStatus::Paid(_))));
    assert_saved(&mut world, payment, &[-1, 0, 1]);
}

#[test]
fn commit_with_a_wrong_total_is_not_paid() {
    for (amounts, expected) in [([2, 1], 0), ([1, 2], 0), ([0, 0], 0), ([11, 11], 0), ([2, 2], 2)] {
        let mut world = create_open(3);
        let commit = world.forge_commit(&world.get_condition(&FUNDING_PATH), amounts, 1);
        deliver_commit(&mut world, commit);
        assert_eq!(world.assert_heals()[BENEFICIARY], expected, "{amounts:?}");
    }
}

#[test]
fn only_one_of_two_commits_on_one_total_is_paid() {
    let mut world = create_open(3);
    world.back_up(FUNDER);
    let [_, first] = commit_voucher(&mut world, 1, None);
    world.restore(FUNDER);
    let [_, second] = commit_voucher(&mut world, 2, None);
    world.deliver(&first);
    world.deliver(&second);
    assert_saved(&mut world, 0, &[-1, 0, 1]);
    assert_eq!(world.get_status(1), Some(Status::Failed));
}

#[test]
fn second_voucher_waits_for_the_first() {
    let mut world = create_open(3);
    world.pay_by_voucher(ENDS, 1, None);
    world.pay_by_voucher(ENDS, 2, None);
    world.deliver_matching(|packet| packet.sender == FUNDER);
    world.deliver_matching(|packet| packet.sender == BENEFICIARY);
    assert_eq!(
        [0, 1].map(|it| world.get_status(it)),
        [Status::Committed, Status::Pending].map(Some)
    );
    world.deliver_all();
    assert_saved(&mut world, 1, &[-3, 0, 3]);
}

#[test]
fn close_request_carries_the_commit_or_the_claim() {
    for has_receipt in [false, true] {
        let mut world = create_open(3);
        let [_, commit] = commit_voucher(&mut world, 1, None);
        world.deliver(&commit);
        world.deliver_matching(|packet| has_receipt && is_direct(packet));
        world.drop_packets();
        world.wipe(BENEFICIARY);
        resume_channels(&mut world);
        world.close_reservation(FUNDER, 0);
        world.deliver_all();
        assert_eq!(list_totals(&world, FUNDER), [1]);
        assert_saved(&mut world, 0, &[-1, 0, 1]);
    }
}

#[test]
fn closing_aborts_the_offer() {
    let mut world = create_open(3);
    world.pay_by_voucher(ENDS, 1, None);
    world.deliver_one(FUNDER, Kind::Funder);
    world.close_reservation(FUNDER, 0);
    world.deliver_one(BENEFICIARY, Kind::Beneficiary);
    assert_eq!(world.assert_heals(), [0; 3]);
    assert!(!world.was_shown(0, Status::Committed));
}

#[test]
fn commit_after_a_close_request_is_refused() {
    let mut world = create_open(3);
    world.back_up(FUNDER);
    world.close_reservation(FUNDER, 0);
    let close_request = world.take_packet(FUNDER, Kind::Funder);
    world.restore(FUNDER);
    let [_, commit] = commit_voucher(&mut world, 1, None);
    world.deliver(&close_request);
    world.deliver(&commit);
    assert_eq!(world.assert_heals(), [0; 3]);
    assert_eq!((world.get_status(0), world.count_sales(0)), (Some(Status::Failed), 0));
}

#[test]
fn commit_of_a_closed_payment_is_refused() {
    let mut world = create_open(3);
    let [_, commit] = commit_voucher(&mut world, 1, None);
    world.wipe(FUNDER);
    world.request_payment(0, true);
    world.deliver_matching(is_direct);
    assert_eq!(world.get_status(0), Some(Status::Failed));
    world.deliver(&commit);
    assert_eq!(world.assert_heals(), [0; 3]);
}

#[test]
fn wiped_beneficiary_pays_a_repeated_commit_after_the_earlier_claim() {
    let mut world = create_open(3);
    save_voucher(&mut world, 1);
    let [_, commit] = pay_and_wipe_beneficiary(&mut world, 2);
    resume_channels(&mut world);
    world.deliver(&commit);
    world.deliver_matching(is_direct);
    assert_eq!(world.get_status(1), Some(Status::Saved));
    assert_saved(&mut world, 1, &[-3, 0, 3]);
}

#[test]
fn wiped_beneficiary_refuses_nothing_before_its_resume() {
    let mut world = create_open(3);
    let [_, commit] = pay_and_wipe_beneficiary(&mut world, 1);
    world.deliver(&commit);
    world.deliver_matching(is_direct);
    assert_eq!(
        (world.get_status(0), get_phase(&world, 0)),
        (Some(Status::Committed), Some(ReservationPhase::Open))
    );
    assert_saved(&mut world, 0, &[-1, 0, 1]);
}

#[test]
fn commit_on_a_restored_backup_fails_once_another_has_its_total() {
    let mut world = create_open(3);
    commit_voucher(&mut world, 1, None);
    world.back_up(FUNDER);
    let mut before_commit = create_open(3);
    before_commit.back_up(FUNDER);
    world.restore_from(FUNDER, &before_commit);
    save_voucher(&mut world, 2);
    world.restore(FUNDER);
    world.run_until_stable(|_| true).unwrap();
    assert_eq!(world.get_status(0), Some(Status::Failed));
    assert_saved(&mut world, 1, &[-2, 0, 2]);
}

#[test]
fn refusal_fails_nothing_while_the_lock_is_open() {
    let mut world = create_open(3);
    world.make_dishonest(BENEFICIARY);
    let [_, commit] = commit_voucher(&mut world, 1, None);
    for answer in world.forge_answers(&world.get_condition(&FUNDING_PATH)) {
        world.deliver_forged(BENEFICIARY, FUNDER, answer);
    }
    assert_eq!(world.get_status(0), Some(Status::Committed));
    world.drop_packets();
    world.deliver(&commit);
    world.deliver_channel_messages();
    assert_eq!(world.get_status(0), Some(Status::Saved));
    assert!(!world.was_shown(0, Status::Failed));
}

#[test]
fn wiped_beneficiary_releases_no_lock_that_it_does_not_want() {
    let mut world = create_open(3);
    pay_and_wipe_beneficiary(&mut world, 1);
    world.set_funding_limits(
        BENEFICIARY,
        FundingLimits { max_channel_percent: 0, ..Default::default() },
    );
    resume_channels(&mut world);
    world.close_reservation(BENEFICIARY, 0);
    world.deliver_channel_messages();
    assert_eq!(world.get_reservation(BENEFICIARY, 0).unwrap().phase, ReservationPhase::Closing);
    assert_eq!(list_totals(&world, RELAY), [0]);
    assert_saved(&mut world, 0, &[-1, 0, 1]);
}

#[test]
fn backup_that_declined_the_lock_does_not_end_it() {
    let mut world = World::new(&Setup::build_line(3));
    world.set_funding_limits(
        BENEFICIARY,
        FundingLimits { max_channel_percent: 0, ..Default::default() },
    );
    world.reserve(&FUNDING_PATH, CAPACITY);
    resume_channels(&mut world);
    world.back_up(BENEFICIARY);
    world.set_funding_limits(BENEFICIARY, FundingLimits::default());
    world.drop_packets();
    world.wipe(BENEFICIARY);
    world.deliver_all();
    save_voucher(&mut world, 1);
    world.drop_packets();
    world.restore(BENEFICIARY);
    resume_channels(&mut world);
    assert_saved(&mut world, 0, &[-1, 0, 1]);
}

#[test]
fn funder_keeps_its_claim_after_its_first_hop_has_ended() {
    let mut world = create_open(3);
    save_voucher(&mut world, 1);
    let end = Operation::End { index: 0, claim: None, reason: None };
    world.deliver_forged_list([RELAY, FUNDER], Forgery::Concurrent, &[end]);
    world.drop_packets();
    world.wipe(BENEFICIARY);
    world.deliver_matching(|packet| !packet.involves(FUNDER));
    world.close_reservation(BENEFICIARY, 0);
    world.deliver_matching(is_direct);
    assert_eq!(world.assert_heals(), [0, -1, 1]);
}

#[test]
fn voucher_has_no_grace_period() {
    let mut world = create_open(3);
    let [offer, commit] = pay_and_wipe_beneficiary(&mut world, 1);
    resume_channels(&mut world);
    world.deliver(&offer);
    world.drop_packets();
    world.advance_time(2 * HOLD_DURATION);
    world.deliver(&commit);
    assert_saved(&mut world, 0, &[-1, 0, 1]);
}

#[test]
fn old_offer_does_not_free_the_invoice_of_a_commit() {
    let mut world = create_open(4);
    world.pay_by_voucher(ENDS, 2, None);
    let old_offer = world.take_packet(FUNDER, Kind::Funder);
    world.advance_time(meshpay_conformance::TIMEOUT);
    world.drop_packets();
    let invoice = world.create_invoice(BENEFICIARY, 1);
    let [_, commit] = commit_voucher(&mut world, 1, Some(invoice));
    world.deliver(&old_offer);
    let other = world.pay_invoice(&[OTHER_PAYER, BENEFICIARY], 1, Some(invoice));
    world.deliver_matching(|packet| !packet.involves(FUNDER));
    world.drop_packets();
    world.wipe(BENEFICIARY);
    resume_channels(&mut world);
    world.deliver(&commit);
    assert_saved(&mut world, 1, &[-1, 0, 1, 0]);
    assert_eq!(world.get_status(other), Some(Status::Failed));
}

#[test]
fn abandoned_voucher_does_not_fail_the_next_payment_of_its_invoice() {
    let mut world = create_open(3);
    let invoice = world.create_invoice_for(BENEFICIARY, 1, HOLD_DURATION);
    let abandoned = world.pay_by_voucher(ENDS, 1, Some(invoice));
    let late_offer = world.take_packet(FUNDER, Kind::Funder);
    world.advance_time(meshpay_conformance::TIMEOUT);
    assert_eq!(world.get_status(abandoned), Some(Status::Failed));
    world.deliver(&late_offer);
    world.drop_packets();
    let payment = world.pay_by_voucher(ENDS, 1, Some(invoice));
    world.deliver_matching(is_direct);
    assert_eq!(world.get_status(payment), Some(Status::Saved));
    assert_saved(&mut world, payment, &[-1, 0, 1]);
}

#[test]
fn payment_is_paid_by_a_route_or_by_a_delayed_commit() {
    let mut world = create_open(3);
    let [_, commit] = commit_voucher(&mut world, 1, None);
    world.wipe(FUNDER);
    resume_channels(&mut world);
    world.request_payment(0, false);
    world.start_attempt(0, &FUNDING_PATH);
    let is_deliverable = |packet: &Packet| !matches!(packet.get_message(), Message::Funder(_));
    while let Some(index) = world.get_packets().iter().position(is_deliverable) {
        let mut interrupted = world.clone();
        interrupted.deliver(&commit);
        assert_eq!(interrupted.assert_heals()[BENEFICIARY], 1);
        let packet = world.remove_packet(index);
        world.deliver(&packet);
    }
    assert_eq!(world.get_status(0), Some(Status::Saved));
    world.deliver(&commit);
    assert_saved(&mut world, 0, &[-2, 1, 1]);
}

#[test]
fn rejected_copy_of_an_offer_does_not_refuse_its_commit() {
    for lose_disk in [World::reboot, World::wipe] {
        let mut world = create_open(3);
        let invoice = world.create_invoice(BENEFICIARY, 1);
        let [offer, commit] = commit_voucher(&mut world, 1, Some(invoice));
        lose_disk(&mut world, BENEFICIARY);
        resume_channels(&mut world);
        world.deliver(&offer);
        world.deliver_one(BENEFICIARY, Kind::Beneficiary);
        world.deliver(&commit);
        assert_saved(&mut world, 0, &[-1, 0, 1]);
    }
}

#[test]
fn reservation_expires_and_returns_what_is_unspent() {
    let mut world = create_open(3);
    save_voucher(&mut world, 4);
    world.pass_expiry();
    world.deliver_all();
    assert_eq!((get_phase(&world, 0), world.compute_gain(FUNDER)), (None, -4));
}

#[test]
fn beneficiary_that_recovers_its_lock_late_waits_for_the_close_request() {
    let mut world = create_open(3);
    save_voucher(&mut world, 4);
    world.drop_packets();
    world.wipe(BENEFICIARY);
    // The close request arrives throughout, but the relay is away until 40 days after the expiry.
    for _ in 0..2 {
        world.advance_time(20 * DAY + LIFETIME);
        world.sync_with_honest_nodes();
        world.run_until_stable(is_direct).unwrap();
    }
    world.exchange(RELAY, BENEFICIARY);
    world.run_until_stable(|_| true).unwrap();
    assert_eq!(world.compute_gain(BENEFICIARY), 4);
}

#[test]
fn commit_pays_an_invoice_only_in_full_and_once() {
    let mut world = create_open(3);
    let (condition, invoice) =
        (world.get_condition(&FUNDING_PATH), world.create_invoice(BENEFICIARY, 3));
    for (seed, cents, total, expected_total) in [(1, 2, 2, 0), (2, 3, 3, 3), (3, 3, 6, 3)] {
        let (_, terms, proof) =
            world.forge_lock_with(&ENDS, cents, seed, |terms| terms.invoice_id = Some(invoice));
        let (funder, draws) =
            (world.get_identity(FUNDER), vec![Draw::new(&condition, Amount(total))]);
        let commit = VoucherCommit::sign(funder, &condition, draws, (terms, proof.secret));
        deliver_commit(&mut world, commit);
        assert_eq!(world.get_reservation(BENEFICIARY, 0).unwrap().paid, Amount(expected_total));
    }
}
