//! What a virtual channel keeps through a boot, an old disk or an absent end: V3, V9 and V12 to V14.

use std::sync::Arc;

use chacha20poly1305::{ChaCha20Poly1305, KeyInit, aead::Aead};
use meshpay_conformance::{DAY, Forgery, Kind, Setup, Status, World};
use meshpay_protocol::funding::{DirectClaim, Draw, FundingClaim, FundingId, FundingLock, Voucher};
use meshpay_protocol::ledger::Action;
use meshpay_protocol::message::{FunderRequest, HighestClaim};
use meshpay_protocol::state::Operation;
use meshpay_protocol::{
    Amount, ChannelPhase, HistoryState, InvoiceId, InvoiceStatus, Message, Proof,
};

use crate::funding::*;
use crate::voucher::{assert_saved, commit_voucher, deliver_commit, resume_channels};

fn get_sales_history(world: &World) -> HistoryState {
    world.get_engine(BENEFICIARY).get_history_state()
}

pub fn get_invoice_status(world: &World, id: InvoiceId) -> &'static str {
    world.get_invoice_status(BENEFICIARY, id).as_ref().map_or("unrecorded", InvoiceStatus::as_str)
}

/// Lets `day_count` days pass. Each day `nodes` sync with the ledger and exchange their channels' messages.
fn pass_days(world: &mut World, day_count: usize, nodes: &[usize]) {
    for _ in 0..day_count {
        world.advance_time(DAY);
        nodes.iter().for_each(|node| world.sync_ledger(*node));
        let result = world.run_until_stable(|packet| {
            packet.is_channel_message()
                && [packet.sender, packet.receiver].iter().all(|node| nodes.contains(node))
        });
        result.unwrap();
    }
}

#[test]
fn rebooted_beneficiary_sells_as_soon_as_its_fence_is_countersigned() {
    let mut world = create_open(3);
    world.reboot(BENEFICIARY);
    let invoice = world.create_invoice(BENEFICIARY, 1);
    let payment = world.pay_by_voucher(ENDS, 1, Some(invoice));
    world.deliver_matching(is_direct);
    assert_eq!(world.get_status(payment), Some(Status::Pending));
    let relay = world.get_identity(RELAY).address();
    assert_eq!(world.get_engine(BENEFICIARY).list_voucher_waits(), [relay]);
    // Nothing is retransmitted.
    world.deliver_all();
    assert_eq!(world.get_status(payment), Some(Status::Saved));
    assert_eq!(world.get_engine(BENEFICIARY).list_voucher_waits(), []);
}

#[test]
fn old_vendor_takes_no_voucher_of_a_closed_reservation_before_its_resume() {
    let mut world = create_open(3);
    world.reboot(BENEFICIARY);
    world.run_until_stable(|_| true).unwrap();
    ENDS.iter().for_each(|node| world.back_up(*node));
    world.close_reservation(FUNDER, 0);
    world.deliver_all();
    ENDS.iter().for_each(|node| world.restore(*node));
    let payment = world.pay_by_voucher(ENDS, 9, None);
    world.run_until_stable(is_direct).unwrap();
    assert_ne!(world.get_status(payment), Some(Status::Saved), "sold on a closed reservation");
}

#[test]
fn rebooted_beneficiary_repeats_a_receipt_before_its_resume() {
    let mut world = create_open(3);
    let [_, commit] = commit_voucher(&mut world, 1, None);
    world.deliver(&commit);
    world.drop_packets();
    world.reboot(BENEFICIARY);
    world.run_until_stable(is_direct).unwrap();
    assert_eq!(world.get_status(0), Some(Status::Saved));
}

#[test]
fn restored_ends_of_a_closed_reservation_make_no_receipt() {
    let mut world = create_open(3);
    let condition = world.get_condition(&FUNDING_PATH);
    ENDS.iter().for_each(|node| world.back_up(*node));
    world.close_reservation(FUNDER, 0);
    world.deliver_all();
    ENDS.iter().for_each(|node| world.restore(*node));
    let payment = world.pay_by_voucher(ENDS, 9, None);
    world.run_until_stable(is_direct).unwrap();
    assert_eq!(world.get_status(payment), Some(Status::Pending));
    let commit = world.forge_commit(&condition, [9, 9], 1);
    let request = world.forge_request(&condition, RELAY, FunderRequest::Commit(commit));
    world.deliver_forged(FUNDER, BENEFICIARY, request);
    assert_eq!(world.assert_heals(), [0; 3]);
    assert!(!world.has_paid_lock());
}

#[test]
fn receipt_proves_no_other_total_or_condition() {
    let mut world = create_open(3);
    world.reserve(&FUNDING_PATH, CAPACITY);
    world.deliver_all();
    let conditions = [0, 1].map(|index| {
        world.open_condition(&world.list_funding_locks(FUNDER, RELAY)[index].lock).unwrap()
    });
    let commit = world.forge_commit(&conditions[0], [1, 1], 1);
    let (terms, preimage) =
        (commit.offer.to_terms(&conditions[0]), commit.derive_preimage(&conditions[0]));
    deliver_commit(&mut world, commit);
    world.deliver_all();
    let claim = world.list_funding_locks(FUNDER, RELAY)[0].claim.clone().unwrap();
    let proof = claim.as_direct().unwrap().proof.clone();
    for (index, total) in [(0, CAPACITY), (1, 1)] {
        for secret in [proof.secret, preimage.unwrap()] {
            let (mut world, condition) = (world.clone(), conditions[index]);
            let draws = [Draw::new(&condition, Amount(total))];
            let voucher = Voucher::sign(world.get_identity(FUNDER), &condition, &draws, &terms);
            let claim = Arc::new(FundingClaim::Direct(DirectClaim {
                voucher,
                proof: Proof { secret, ..proof },
            }));
            assert!(!condition.is_met_by(&claim));

            let filing = Action::FileClaim { condition: *condition, claim: claim.clone() };
            assert_eq!(world.submit_actions(FUNDER, vec![filing]).rejections.len(), 1);
            let (state, side) = world.get_state(BENEFICIARY, RELAY);
            let redeem = Operation::Redeem { index: index as u64, claim: claim.clone() };
            assert!(state.validate(side, &[redeem]).is_err());
            let mut message = world.forge_request(&condition, RELAY, FunderRequest::Close(None));
            let Message::Funder(position) = &mut message else { unreachable!() };
            position.claim = HighestClaim::Whole(claim);
            world.deliver_forged(FUNDER, BENEFICIARY, message);
            world.deliver_channel_messages();
            assert_eq!(list_totals(&world, RELAY), [1, 0]);
            assert_eq!(get_sales_history(&world), HistoryState::Complete);
        }
    }
}

#[test]
fn voucher_with_two_totals_for_one_condition_is_not_paid() {
    let mut world = create_open(3);
    let condition = world.get_condition(&FUNDING_PATH);
    let (_, terms, proof) = world.forge_lock(&ENDS, 3, 1);
    let draws = Vec::from([1, 2].map(|total| Draw::new(&condition, Amount(total))));
    let (funder, attempt) = (world.get_identity(FUNDER), (terms, proof.secret));
    let commit = meshpay_protocol::message::VoucherCommit::sign(funder, &condition, draws, attempt);
    deliver_commit(&mut world, commit);
    assert!(!world.has_paid_lock());
}

#[test]
fn new_lock_with_an_id_of_the_earlier_format_is_ended() {
    let mut world = World::new(&Setup::build_line(2));
    world.reserve(&[0, 1], CAPACITY);
    world.deliver_all();
    let mut condition = *world.get_condition(&[0, 1]);
    condition.id = FundingId([7; 16]);
    [condition.funder, condition.beneficiary] = [0, 1].map(|node| world.get_identity(node).key());
    let context = meshpay_protocol::codec::hash("funding-payload", &condition);
    let key = world.get_identity(0).derive_pair_secret(&condition.beneficiary, &context).unwrap();
    let payload = ChaCha20Poly1305::new(&(*key).into()).encrypt(&[0; 12].into(), &[][..]).unwrap();
    let route = meshpay_protocol::Route::Clear { hops: Vec::new(), reference: None };
    let lock = FundingLock { condition, amount: condition.capacity, route, payload };
    assert!(lock.open_terms(world.get_identity(1)).is_some());
    world.deliver_forged_list(
        [0, 1],
        Forgery::Concurrent,
        &[Operation::AddFunding(Arc::new(lock))],
    );
    assert_eq!(list_totals(&world, 0).len(), 2);
    assert!(world.get_channel(1, 0).is_pending);
    assert_eq!(world.get_engine(1).iter_incoming_reservations().count(), 1);
}

#[test]
fn ledger_brings_a_lost_claim_or_commit_back() {
    for (lose_disk, has_receipt) in [
        (World::wipe as fn(&mut World, usize), true),
        (World::restore, true),
        (World::wipe, false),
        (World::restore, false),
    ] {
        let mut world = create_open(3);
        world.back_up(BENEFICIARY);
        let [_, commit] = commit_voucher(&mut world, 4, None);
        world.deliver(&commit);
        world.deliver_matching(|packet| has_receipt && is_direct(packet));
        world.drop_packets();
        lose_disk(&mut world, BENEFICIARY);
        pass_days(&mut world, 30, &[RELAY, BENEFICIARY]);
        world.sync_ledger(FUNDER);
        pass_days(&mut world, 18, &FUNDING_PATH);
        assert_eq!(FUNDING_PATH.map(|node| world.compute_gain(node)), [-4, 0, 4]);
        assert_eq!(world.get_status(0), Some(Status::Saved));
    }
}

#[test]
fn beneficiary_ends_a_lock_unasked_only_on_an_answer_31_days_after_the_expiry() {
    let mut world = create_open(3);
    pass_days(&mut world, 31, &[RELAY, BENEFICIARY]);
    world.advance_time(DAY);
    // This answer gives the time, and was not asked for the condition.
    world.send_one_sync(BENEFICIARY, true);
    world.exchange(RELAY, BENEFICIARY);
    assert_eq!(list_totals(&world, RELAY), [0]);
    world.send_one_sync(BENEFICIARY, true);
    world.exchange(RELAY, BENEFICIARY);
    assert_eq!(list_totals(&world, RELAY), [0; 0]);
}

#[test]
fn funder_of_an_absent_beneficiary_is_refunded_at_the_claim_expiry_on_its_open_channel() {
    let mut world = create_open(3);
    save_voucher(&mut world, 4);
    pass_days(&mut world, 90, &[FUNDER, RELAY]);
    assert_eq!(world.compute_gain(FUNDER), -11);
    pass_days(&mut world, 2, &[FUNDER, RELAY]);
    assert_eq!(FUNDING_PATH.map(|node| world.compute_gain(node)), [-4, 0, 4]);
    assert_eq!(world.get_channel(FUNDER, RELAY).phase, ChannelPhase::Open);
}

#[test]
fn funder_whose_first_hop_is_absent_too_is_refunded_by_the_ledger() {
    let mut world = create_open(3);
    pass_days(&mut world, 152, &[FUNDER]);
    assert_eq!(world.compute_gain(FUNDER), 0);
}

#[test]
fn invoice_of_an_earlier_boot_expires_once_the_funder_has_answered() {
    let mut world = create_open(3);
    save_voucher(&mut world, 1);
    let invoice = world.create_invoice(BENEFICIARY, 2);
    world.reboot(BENEFICIARY);
    resume_channels(&mut world);
    assert_eq!(get_invoice_status(&world, invoice), "checking");
    world.run_until_stable(is_direct).unwrap();
    assert_eq!(get_invoice_status(&world, invoice), "expired");
    assert_eq!(get_sales_history(&world), HistoryState::Complete);
}

#[test]
fn invoice_does_not_wait_for_the_funder_of_a_later_boot() {
    let mut world = World::new(&Setup::build_line(4));
    let earlier = world.create_invoice(BENEFICIARY, 2);
    world.reboot(BENEFICIARY);
    world.exchange(RELAY, BENEFICIARY);
    let later = world.create_invoice(BENEFICIARY, 2);
    world.reserve(&FUNDING_PATH, CAPACITY);
    world.run_until_stable(|packet| !packet.involves(3)).unwrap();
    assert_eq!(get_invoice_status(&world, earlier), "checking");
    world.reboot(BENEFICIARY);
    resume_channels(&mut world);
    assert_eq!([earlier, later].map(|id| get_invoice_status(&world, id)), ["expired", "checking"]);
    assert_eq!(get_sales_history(&world), HistoryState::Unverified);
}

#[test]
fn invoice_does_not_wait_for_a_funder_whose_lock_a_later_resume_lacked() {
    let mut world = World::new(&Setup::build_line(4));
    let earlier = world.create_invoice(BENEFICIARY, 2);
    world.reboot(BENEFICIARY);
    world.exchange(RELAY, BENEFICIARY);
    let later = world.create_invoice(BENEFICIARY, 2);
    world.reserve(&FUNDING_PATH, CAPACITY);
    world.run_until_stable(|packet| !packet.involves(BENEFICIARY)).unwrap();
    world.reboot(BENEFICIARY);
    resume_channels(&mut world);
    assert_eq!([earlier, later].map(|id| get_invoice_status(&world, id)), ["expired", "checking"]);
}

#[test]
fn answer_to_an_earlier_boot_verifies_nothing() {
    let mut world = create_open(3);
    world.reboot(BENEFICIARY);
    world.deliver_one(BENEFICIARY, Kind::Beneficiary);
    let answer = world.take_packet(FUNDER, Kind::Funder);
    world.deliver(&answer);
    world.deliver_all();
    let invoice = world.create_invoice(BENEFICIARY, 2);
    world.back_up(BENEFICIARY);
    world.pay_by_voucher(ENDS, 2, Some(invoice));
    world.deliver_matching(is_direct);
    world.drop_packets();
    world.restore(BENEFICIARY);
    resume_channels(&mut world);
    world.deliver(&answer);
    assert_eq!(get_sales_history(&world), HistoryState::Unverified);
    assert_eq!(get_invoice_status(&world, invoice), "checking");
    world.run_until_stable(|_| true).unwrap();
    assert_eq!(get_sales_history(&world), HistoryState::Lost);
    assert_eq!((get_invoice_status(&world, invoice), world.compute_gain(BENEFICIARY)), ("paid", 2));
}

#[test]
fn invoice_does_not_expire_on_a_disk_that_predates_an_uncountersigned_lock() {
    let mut world = World::new(&Setup::build_line(3));
    let invoice = world.create_invoice(BENEFICIARY, 2);
    world.back_up(BENEFICIARY);
    world.reserve(&FUNDING_PATH, CAPACITY);
    world.deliver_matching(|packet| (packet.sender, packet.receiver) != (BENEFICIARY, RELAY));
    world.pay_by_voucher(ENDS, 2, Some(invoice));
    world.deliver_matching(is_direct);
    assert_eq!(get_invoice_status(&world, invoice), "paid");
    world.drop_packets();
    world.restore(BENEFICIARY);
    resume_channels(&mut world);
    assert_eq!(get_invoice_status(&world, invoice), "checking");
    assert_saved(&mut world, 0, &[-2, 0, 2]);
    assert_eq!(get_invoice_status(&world, invoice), "paid");
}

#[test]
fn cooperative_close_ends_although_its_initiator_loses_its_disk() {
    let mut world = create_open(3);
    world.close_channel(RELAY, FUNDER, false);
    world.exchange(FUNDER, RELAY);
    world.wipe(RELAY);
    world.exchange(FUNDER, RELAY);
    [RELAY, FUNDER, RELAY].into_iter().for_each(|node| world.sync_ledger(node));
    assert!(matches!(world.get_channel(RELAY, FUNDER).phase, ChannelPhase::Closed { .. }));
    assert_eq!(world.assert_heals(), [0; 3]);
}
