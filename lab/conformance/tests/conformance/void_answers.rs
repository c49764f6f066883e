//! No final answer follows from a void channel that the ledger can fund again.

use meshpay_conformance::{DAY, Status};
use meshpay_protocol::{InvoiceId, InvoiceStatus, ReservationPhase};

use crate::funding::{
    BENEFICIARY, ENDS, FUNDER, RELAY, create_open, get_phase, is_direct, save_voucher,
};
use crate::voucher::commit_voucher;
use crate::*;

const PAIR: [NodeIndex; 2] = [0, 1];
const LINE: [[NodeIndex; 2]; 2] = [[FUNDER, RELAY], [RELAY, BENEFICIARY]];

/// Restores a ledger that has only `channels`. The nodes sync it, and then repeat their messages.
pub fn restore_channels(world: &mut World, channels: &[[NodeIndex; 2]]) {
    world.reset_ledger(channels);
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
fn assert_undecided(world: &World, payee: NodeIndex, invoice: InvoiceId) {
    assert!(!world.was_shown(PAYMENT, Status::Failed), "the payment has failed");
    assert_eq!(world.get_invoice_status(payee, invoice), Some(InvoiceStatus::Checking));
}

#[track_caller]
fn assert_paid(world: &World, payee: NodeIndex, invoice: InvoiceId, expected_gain: i64) {
    assert_eq!(world.get_status(PAYMENT), Some(Status::Saved));
    assert!(matches!(world.get_invoice_status(payee, invoice), Some(InvoiceStatus::Paid(_))));
    assert_eq!(world.compute_gain(payee), expected_gain);
}

#[test]
fn settlement_on_a_void_channel_is_undecided_until_the_channel_returns() {
    for needs_reboot in [false, true] {
        let (mut world, invoice) = create_settling_pair();
        restore_channels(&mut world, &[]);
        if needs_reboot {
            PAIR.into_iter().for_each(|node| world.reboot(node));
            run_rounds(&mut world);
        }
        assert_undecided(&world, 1, invoice);
        restore_channels(&mut world, &[PAIR]);
        assert_paid(&world, 1, invoice, 10);
    }
}

#[test]
fn secret_for_a_void_channel_pays_when_the_channel_returns() {
    let (mut world, invoice) = create_committed_pair();
    world.drop_packets();
    restore_channels(&mut world, &[]);
    world.cancel_invoice(1, invoice);
    run_rounds(&mut world);
    assert_undecided(&world, 1, invoice);
    restore_channels(&mut world, &[PAIR]);
    assert_paid(&world, 1, invoice, 10);
}

#[test]
fn forfeited_channel_fails_its_payment_and_ends_its_invoice() {
    let (mut world, invoice) = create_settling_pair();
    restore_channels(&mut world, &[]);
    world.open_channel(PAIR);
    run_rounds(&mut world);
    assert_eq!(world.get_status(PAYMENT), Some(Status::Failed));
    assert_eq!(world.get_invoice_status(1, invoice), Some(InvoiceStatus::Expired));
}

#[test]
fn payer_keeps_a_refused_payment_whose_lock_is_on_a_void_channel() {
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
    world.sync_ledger(PAYER);
    world.deliver(&refusal);
    assert_eq!(world.get_status(PAYMENT), Some(Status::Committed));
}

#[test]
fn old_store_of_a_payee_ends_no_invoice_beside_a_void_channel() {
    let (mut world, invoice) = create_committed_pair();
    world.deliver_all();
    world.restore(1);
    world.drop_packets();
    restore_channels(&mut world, &[]);
    assert_undecided(&world, 1, invoice);
}

#[test]
fn old_store_of_a_payer_fails_no_payment_with_a_lock_on_a_void_channel() {
    let mut world = World::new(&Setup::build_line(2));
    world.pay(&PAIR, AMOUNT);
    world.deliver_channel_messages();
    world.reset_ledger(&[]);
    world.sync_ledger(PAYER);
    world.back_up(PAYER);
    world.deliver_one(1, Kind::Accept);
    world.deliver_one(PAYER, Kind::Secret);
    world.restore(PAYER);
    world.drop_packets();
    world.sync_ledger(PAYER);
    assert!(!world.was_shown(PAYMENT, Status::Failed), "the payment has failed");
    restore_channels(&mut world, &[PAIR]);
    assert_eq!(world.get_status(PAYMENT), Some(Status::Saved));
}

#[test]
fn wiped_relay_keeps_its_incoming_lock_beside_a_void_channel() {
    let channels = [[PAYER, RELAY_1], [RELAY_1, RELAY_2], [RELAY_2, PAYEE]];
    let mut world = create_settling();
    world.wipe(RELAY_2);
    world.drop_packets();
    restore_channels(&mut world, &channels[..2]);
    assert_eq!(count_locks(&world, RELAY_1, RELAY_2), 1, "the relay has released the lock");
    restore_channels(&mut world, &channels);
    assert_eq!(PATH.map(|node| world.compute_gain(node)), PAID);
}

#[test]
fn summary_does_not_rule_out_a_lock_on_a_void_channel() {
    let mut world = create_settling();
    world.drop_packets();
    world.restore_key(RELAY_2);
    world.reset_ledger(&[[PAYER, RELAY_1], [RELAY_1, RELAY_2]]);
    world.sync_ledger(PAYEE);
    for _ in 0..3 {
        world.retransmit(RELAY_2);
        world.deliver_all();
    }
    assert_eq!(count_locks(&world, RELAY_1, RELAY_2), 1, "the relay has released the lock");
}

#[test]
fn reservation_on_a_void_first_hop_is_not_closed() {
    let mut world = create_open(3);
    save_voucher(&mut world, 4);
    world.drop_packets();
    world.reset_ledger(&LINE[1..]);
    world.sync_ledger(FUNDER);
    assert_eq!(get_phase(&world, 0), Some(ReservationPhase::Closing));
    restore_channels(&mut world, &LINE);
    assert_eq!(get_phase(&world, 0), None);
    assert_eq!(ENDS.map(|node| world.compute_gain(node))[1], 4);
}

#[test]
fn reservation_on_a_void_last_hop_is_not_closed() {
    let mut world = create_open(3);
    save_voucher(&mut world, 4);
    world.drop_packets();
    restore_channels(&mut world, &LINE[..1]);
    let view = world.get_reservation(BENEFICIARY, 0);
    assert_eq!(view.map(|it| it.phase), Some(ReservationPhase::Closing));
    restore_channels(&mut world, &LINE);
    assert_eq!(world.get_reservation(BENEFICIARY, 0), None);
    assert_eq!(world.compute_gain(BENEFICIARY), 4);
}

#[test]
fn old_store_of_a_beneficiary_keeps_a_voucher_on_a_void_last_hop() {
    let mut world = create_open(3);
    let invoice = world.create_invoice(BENEFICIARY, 4);
    world.back_up(BENEFICIARY);
    let [_, commit] = commit_voucher(&mut world, 4, Some(invoice));
    world.deliver(&commit);
    world.deliver_matching(is_direct);
    world.restore(BENEFICIARY);
    world.drop_packets();
    world.reset_ledger(&LINE[..1]);
    world.sync_ledger(BENEFICIARY);
    world.drop_packets();
    world.reset_ledger(&LINE);
    world.sync_ledger(BENEFICIARY);
    world.deliver_channel_messages();
    assert_undecided(&world, BENEFICIARY, invoice);
    run_rounds(&mut world);
    assert_paid(&world, BENEFICIARY, invoice, 4);
}
