//! Payments on a channel whose opening the ledger has lost (X3 to X5).

use meshpay_conformance::{DAY, DEPOSIT, Status};
use meshpay_ledger::wire::recovery::RecoveryStep;
use meshpay_protocol::{InvoiceId, InvoiceStatus, ReservationPhase};

use crate::funding::{BENEFICIARY, FUNDER, RELAY, create_open, get_phase, is_direct, save_voucher};
use crate::lost_decisions::CHANNELS;
use crate::voucher::commit_voucher;
use crate::*;

const PAIR: [NodeIndex; 2] = [0, 1];
const LINE: [[NodeIndex; 2]; 2] = [[FUNDER, RELAY], [RELAY, BENEFICIARY]];

/// Restores a ledger that has only `channels`, and lets the nodes return their statements.
fn restore_channels(world: &mut World, channels: &[[NodeIndex; 2]]) {
    world.reset_ledger(channels);
    world.sync_with_honest_nodes();
}

/// Ends the recovery, and lets the nodes sync and repeat their messages.
fn finish_recovery(world: &mut World) {
    world.complete_recovery();
    run_rounds(world);
}

fn run_rounds(world: &mut World) {
    for _ in 0..3 {
        world.sync_with_honest_nodes();
        world.iter_nodes().for_each(|node| world.retransmit(node));
        world.deliver_all();
    }
}

/// A pair in which node 1 has signed the settlement of the returned invoice. The settlement is lost.
fn create_settling_pair() -> (World, InvoiceId) {
    let (mut world, invoice) = create_committed_pair();
    world.deliver_one(PAYER, Kind::Secret);
    world.drop_packets();
    (world, invoice)
}

fn create_committed_pair() -> (World, InvoiceId) {
    let mut world = World::new(&Setup::build_line(2));
    let invoice = world.create_invoice(1, AMOUNT);
    world.back_up(1);
    world.pay_invoice(&PAIR, AMOUNT, Some(invoice));
    world.deliver_channel_messages();
    world.back_up(PAYER);
    world.deliver_one(1, Kind::Accept);
    (world, invoice)
}

#[track_caller]
fn assert_paid(world: &World, payee: NodeIndex, invoice: InvoiceId, expected_gain: i64) {
    assert_eq!(world.get_status(PAYMENT), Some(Status::Saved));
    assert!(matches!(world.get_invoice_status(payee, invoice), Some(InvoiceStatus::Paid(_))));
    assert_eq!(world.compute_gain(payee), expected_gain);
}

#[test]
fn settlement_on_a_lost_channel_is_paid_during_the_recovery_and_after_it() {
    for needs_reboot in [false, true] {
        let (mut world, invoice) = create_settling_pair();
        restore_channels(&mut world, &[]);
        if needs_reboot {
            PAIR.into_iter().for_each(|node| world.reboot(node));
        }
        run_rounds(&mut world);
        assert!(world.get_ledger().is_recovering());
        assert_paid(&world, 1, invoice, 10);
        finish_recovery(&mut world);
        world.close_channel(0, 1, false);
        run_rounds(&mut world);
        assert_eq!(world.get_ledger().audit().in_accounts.0, 2 * DEPOSIT);
        assert_paid(&world, 1, invoice, 10);
    }
}

#[test]
fn rejected_channel_fails_its_payment_and_ends_its_invoice() {
    let (mut world, invoice) = create_settling_pair();
    restore_channels(&mut world, &[]);
    let id = world.get_recovery_status().statements[0].id;
    world.apply_recovery_step(RecoveryStep::RejectStatement(id)).unwrap();
    finish_recovery(&mut world);
    assert_eq!(world.get_ledger().audit().supply.0, 0);
    world.open_channel(PAIR);
    run_rounds(&mut world);
    assert_eq!(world.get_status(PAYMENT), Some(Status::Failed));
    assert_eq!(world.get_invoice_status(1, invoice), Some(InvoiceStatus::Expired));
}

#[test]
fn payer_keeps_a_refused_payment_whose_lock_is_on_a_lost_channel() {
    let (mut world, _) = create_committed_pair();
    // A copy of the payee releases the lock and signs the refusal.
    let mut refusing = world.clone();
    refusing.drop_packets();
    refusing.advance_time(DAY);
    refusing.deliver_channel_messages();
    refusing.retransmit(PAYER);
    refusing.deliver_one(PAYER, Kind::Secret);
    let refusal = refusing.take_packet(1, Kind::Refusal);
    world.make_dishonest(1);
    world.drop_packets();
    world.reset_ledger(&[]);
    world.end_recovery();
    world.sync_ledger(PAYER);
    world.deliver(&refusal);
    assert_eq!(world.get_status(PAYMENT), Some(Status::Committed));
}

#[test]
fn old_store_of_a_payee_ends_no_invoice_beside_a_lost_channel() {
    let (mut world, invoice) = create_committed_pair();
    world.deliver_all();
    world.restore(1);
    world.drop_packets();
    world.reset_ledger(&[]);
    world.end_recovery();
    world.sync_with_honest_nodes();
    assert_eq!(world.get_invoice_status(1, invoice), Some(InvoiceStatus::Checking));
    finish_recovery(&mut world);
    assert_eq!(world.compute_gain(1), 10);
    assert_ne!(world.get_invoice_status(1, invoice), Some(InvoiceStatus::Expired));
}

#[test]
fn old_store_of_a_payer_fails_no_payment_with_a_lock_on_a_lost_channel() {
    let mut world = World::new(&Setup::build_line(2));
    world.pay(&PAIR, AMOUNT);
    world.deliver_channel_messages();
    restore_channels(&mut world, &[]);
    world.back_up(PAYER);
    world.deliver_one(1, Kind::Accept);
    world.deliver_one(PAYER, Kind::Secret);
    world.restore(PAYER);
    world.drop_packets();
    world.sync_ledger(PAYER);
    finish_recovery(&mut world);
    assert!(!world.was_shown(PAYMENT, Status::Failed), "the payment has failed");
    assert_eq!(world.get_status(PAYMENT), Some(Status::Saved));
}

#[test]
fn relay_is_paid_whichever_channel_the_ledger_loses_and_whatever_the_relay_has_lost() {
    let losses: [fn(&mut World, NodeIndex); 3] = [World::reboot, World::wipe, World::restore_key];
    for (lost_index, lose_disk) in (0..3).flat_map(|index| losses.map(|loss| (index, loss))) {
        let (mut world, mut channels) = (create_settling(), CHANNELS.to_vec());
        channels.remove(lost_index);
        world.drop_packets();
        lose_disk(&mut world, RELAY_2);
        world.reset_ledger(&channels);
        // The relay asks the ledger before any peer has returned the channel.
        world.sync_ledger(RELAY_2);
        world.exchange(RELAY_2, RELAY_1);
        assert_eq!(count_locks(&world, RELAY_1, RELAY_2), 1, "the relay has released the lock");
        finish_recovery(&mut world);
        assert_eq!(PATH.map(|node| world.compute_gain(node)), PAID);
    }
}

#[test]
fn reservation_stays_open_and_is_paid_whichever_hop_the_ledger_loses() {
    for channels in [&LINE[1..], &LINE[..1]] {
        let mut world = create_open(3);
        save_voucher(&mut world, 4);
        world.drop_packets();
        restore_channels(&mut world, channels);
        finish_recovery(&mut world);
        assert_eq!(get_phase(&world, 0), Some(ReservationPhase::Open));
        world.close_reservation(FUNDER, 0);
        run_rounds(&mut world);
        assert_eq!([RELAY, BENEFICIARY].map(|node| world.compute_gain(node)), [0, 4]);
    }
}

#[test]
fn old_store_of_a_beneficiary_keeps_a_voucher_on_a_lost_last_hop() {
    let mut world = create_open(3);
    let invoice = world.create_invoice(BENEFICIARY, 4);
    world.back_up(BENEFICIARY);
    let [_, commit] = commit_voucher(&mut world, 4, Some(invoice));
    world.deliver(&commit);
    world.deliver_matching(is_direct);
    world.restore(BENEFICIARY);
    world.drop_packets();
    restore_channels(&mut world, &LINE[..1]);
    assert_eq!(world.get_invoice_status(BENEFICIARY, invoice), Some(InvoiceStatus::Checking));
    finish_recovery(&mut world);
    world.close_reservation(FUNDER, 0);
    run_rounds(&mut world);
    assert_paid(&world, BENEFICIARY, invoice, 4);
}

/// Restores a ledger with only `channels`. With `is_ended`, the recovery ends before any node is heard.
fn lose_channels(world: &mut World, channels: &[[NodeIndex; 2]], is_ended: bool) {
    world.reset_ledger(channels);
    if is_ended {
        world.end_recovery();
    }
    world.sync_with_honest_nodes();
}

/// Lets `relay` pay `peer`, and reboots it twice. Each fence includes every drop that the relay allows.
fn settle_and_drop(world: &mut World, relay: NodeIndex, peer: NodeIndex) {
    world.exchange(relay, peer);
    for _ in 0..2 {
        world.reboot(relay);
        world.sync_ledger(relay);
        world.exchange(relay, peer);
    }
}

#[test]
fn relay_keeps_the_proof_for_a_lost_incoming_channel() {
    for is_ended in [false, true] {
        let mut world = create_settling();
        lose_channels(&mut world, &[CHANNELS[0], CHANNELS[2]], is_ended);
        settle_and_drop(&mut world, RELAY_2, PAYEE);
        finish_recovery(&mut world);
        assert_eq!(PATH.map(|node| world.compute_gain(node)), PAID);
    }
}

#[test]
fn relay_keeps_the_claim_for_a_lost_incoming_channel() {
    for is_ended in [false, true] {
        let mut world = create_open(3);
        save_voucher(&mut world, 4);
        world.close_reservation(FUNDER, 0);
        world.deliver_matching(is_direct);
        lose_channels(&mut world, &LINE[1..], is_ended);
        settle_and_drop(&mut world, RELAY, BENEFICIARY);
        finish_recovery(&mut world);
        assert_eq!([RELAY, BENEFICIARY].map(|node| world.compute_gain(node)), [0, 4]);
    }
}

#[test]
fn restored_payer_denies_no_payment_on_a_lost_channel_whose_peer_is_unheard() {
    let mut world = create_line();
    world.back_up(PAYER);
    let backup = world.clone();
    world.open_channel([PAYER, PAYEE]);
    world.deliver_matching(|packet| !packet.involves(RELAY_1));
    world.pay(&[PAYER, PAYEE], AMOUNT);
    world.deliver_matching(|packet| !packet.involves(RELAY_1));
    assert_eq!(world.get_status(PAYMENT), Some(Status::Saved));
    world.drop_packets();
    world.restore_files(PAYER);
    world.restore_ledger(&backup);
    world.end_recovery();
    world.sync_ledger(PAYER);
    world.run_until_stable(|packet| !packet.involves(PAYEE)).unwrap();
    assert!(!world.is_not_found(PAYMENT), "the payer denies a saved payment");
    // Every wallet has had to sync by then, so the ledger's list counts again.
    world.advance_time(31 * DAY);
    world.sync_ledger(PAYER);
    assert!(world.get_engine(PAYER).confirm_no_payment().is_ok());
}
