//! The payment rules, P1 to P10.

use std::sync::Arc;

use meshpay_conformance::{DAY, Forgery, Kind, Packet, Setup, Status, TIMEOUT, World};
use meshpay_protocol::state::Operation::{Add, Settle};
use meshpay_protocol::{Amount, Lock, Message, Proof, Receipt, Secret, Signature};

use crate::*;

pub fn read_secret(packet: &Packet) -> Secret {
    let Message::Secret { secret, .. } = packet.get_message() else { panic!("{packet:?}") };
    *secret
}

#[test]
fn payment_settles_on_every_hop_without_a_retransmission() {
    let mut world = create_started();
    world.deliver_all();
    assert_eq!(world.get_status(PAYMENT), Some(Status::Saved));
    assert_eq!(PATH.map(|node| world.compute_gain(node)), PAID);
    assert!(PATH.iter().all(|node| world.get_engine(*node).rejected_message_count() == 0));
    assert_eq!(world.assert_heals(), PAID);
}

#[test]
fn accept_after_the_deadline_is_aborted() {
    let mut world = create_locked();
    world.advance_time(TIMEOUT);
    assert_eq!(world.get_status(PAYMENT), Some(Status::Failed));
    world.deliver_one(PAYEE, Kind::Accept);
    world.deliver_one(PAYER, Kind::Abort);
    assert_eq!(world.assert_heals(), REFUNDED);
}

/// The payer committed and was wiped, and its abort reached the payee before `secret`.
fn create_aborted_before_secret() -> (World, Packet) {
    let mut world = create_committed();
    let secret = world.take_packet(PAYER, Kind::Secret);
    world.wipe(PAYER);
    world.retransmit(PAYEE);
    world.deliver_one(PAYEE, Kind::Accept);
    world.deliver_one(PAYER, Kind::Abort);
    (world, secret)
}

#[test]
fn committed_payment_is_not_shown_as_saved() {
    let (mut world, _) = create_aborted_before_secret();
    assert_eq!(world.assert_heals(), REFUNDED);
    assert!(
        world.was_shown(PAYMENT, Status::Committed) && !world.was_shown(PAYMENT, Status::Saved)
    );
}

#[test]
fn secret_after_an_abort_is_discarded() {
    let (mut world, secret) = create_aborted_before_secret();
    world.deliver(&secret);
    assert_eq!(world.assert_heals(), REFUNDED);
}

#[test]
fn bare_secret_settles_no_lock() {
    let mut world = create_committed();
    let secret = world.take_packet(PAYER, Kind::Secret);
    world.deliver_forged_list([RELAY_2, RELAY_1], Forgery::Concurrent, &[build_release(0)]);
    world.deliver_forged(PAYER, RELAY_1, secret.get_message().clone());
    world.exchange(PAYER, RELAY_1);
    assert_eq!((count_locks(&world, PAYER, RELAY_1), world.compute_gain(PAYER)), (0, 0));
    assert_eq!(world.assert_heals()[RELAY_1], 0);
}

#[test]
fn wiped_payer_aborts_a_retransmitted_accept() {
    let mut world = create_committed();
    world.drop_packets();
    world.wipe(PAYER);
    world.run_until_stable(|_| true).unwrap();
    assert_eq!(count_locks(&world, PAYER, RELAY_1) + count_locks(&world, PAYEE, RELAY_2), 0);
    assert_eq!(world.assert_heals(), REFUNDED);
}

#[test]
fn committed_payer_ignores_the_release_of_its_first_hop() {
    let mut world = create_committed();
    world.drop_packets();
    world.deliver_forged_list([RELAY_1, PAYER], Forgery::Concurrent, &[build_release(0)]);
    world.advance_time(TIMEOUT);
    assert_eq!(count_locks(&world, PAYER, RELAY_1), 0);
    assert_eq!(world.get_status(PAYMENT), Some(Status::Committed));
    assert_eq!(world.assert_heals(), [0, -11, 1, 10]);
}

#[test]
fn no_clock_refunds_a_forwarded_lock() {
    let mut world = create_committed();
    // A recovered lock does not time out at the payee (P11).
    world.reboot(PAYEE);
    world.advance_time(20 * DAY);
    world.deliver_channel_messages();
    world.deliver_one(PAYER, Kind::Secret);
    assert_eq!(world.assert_heals(), PAID);
}

#[test]
fn paid_survives_a_wipe_and_a_dishonest_abort() {
    let mut world = create_settling();
    assert_eq!(world.count_sales(PAYMENT), 0);
    assert!(world.get_packets().iter().all(Packet::is_channel_message));
    let hash = get_incoming_lock(&world, PAYEE, RELAY_2).condition.hash;
    world.exchange(RELAY_2, PAYEE);
    assert_eq!(world.count_sales(PAYMENT), 1);
    world.wipe(PAYEE);
    world.exchange(RELAY_2, PAYEE);
    let payment_id = meshpay_protocol::PaymentId([0; 16]);
    world.deliver_forged(PAYER, PAYEE, Message::Abort { payment_id, attempt: hash.into() });
    assert_eq!(world.assert_heals(), PAID);
}

#[test]
fn relay_cannot_settle_before_the_payee() {
    let mut world = create_committed();
    assert!(world.get_packets().iter().all(|packet| packet.receiver == PAYEE));
    // The relay is given the secret, which the payer never sends it, and still lacks the receipt.
    let secret = read_secret(&world.take_packet(PAYER, Kind::Secret));
    let proof = Proof { secret, receipt: Signature([0; 64]) };
    world.deliver_forged_list([RELAY_1, PAYER], Forgery::Concurrent, &[Settle { index: 0, proof }]);
    assert_eq!(world.get_engine(PAYER).rejected_message_count(), 1);
    assert_eq!(count_locks(&world, PAYER, RELAY_1), 1);
    assert_eq!(world.assert_heals(), PAID);
}

#[test]
fn locks_with_one_hash_are_resolved_independently() {
    let (relay, payees) = (1, [2, 3]);
    let mut world = World::new(&Setup::build_graph(&[[PAYER, relay], [relay, 2], [relay, 3]]));
    let (lock, _, proof) = world.forge_lock(&[PAYER, relay, payees[0]], AMOUNT, 1);
    let payee = world.get_identity(payees[0]).key();
    let (misrouted, ..) =
        world.forge_lock_with(&[PAYER, relay, payees[1]], AMOUNT + 1, 1, |it| it.payee = payee);
    world.deliver_forged_list([PAYER, relay], Forgery::Concurrent, &[Add(lock), Add(misrouted)]);
    world.deliver_matching(|packet| !packet.involves(PAYER));
    world.deliver_forged_list([PAYER, relay], Forgery::Countersigning, &[]);
    let open: Vec<_> =
        world.get_channel(relay, PAYER).locks.iter().map(|lock| lock.index).collect();
    assert_eq!(open, [0]);

    let Message::Accept { payment_id, .. } =
        *world.take_packet(payees[0], Kind::Accept).get_message()
    else {
        panic!()
    };
    let last_hop = world.get_identity(relay).address();
    world.deliver_forged(
        PAYER,
        payees[0],
        Message::Secret { payment_id, secret: proof.secret, last_hop },
    );
    assert_eq!(world.assert_heals(), [-11, 1, 10, 0]);
}

#[test]
fn payee_releases_a_lock_that_differs_from_the_terms() {
    let changes: [fn(&mut Lock); 4] = [
        |lock| lock.deadline.0 -= 1,
        |lock| lock.amount.0 -= 1,
        |lock| lock.condition.hash.0[0] ^= 1,
        |lock| lock.payload[40] ^= 1,
    ];
    for change in changes {
        let mut world = create_started();
        world.deliver_matching(|packet| !packet.involves(PAYEE));
        world.drop_packets();
        let mut lock = build_forward(&world, RELAY_2, RELAY_1);
        change(&mut lock);
        world.deliver_forged_list([RELAY_2, PAYEE], Forgery::Concurrent, &[Add(Arc::new(lock))]);
        assert_eq!(count_locks(&world, PAYEE, RELAY_2), 1);
        assert!(world.get_packets().iter().all(Packet::is_channel_message));
        world.deliver_forged_list([RELAY_2, PAYEE], Forgery::Countersigning, &[]);
        assert_eq!(count_locks(&world, PAYEE, RELAY_2), 0);
        assert_eq!(world.assert_heals(), REFUNDED);
    }
}

#[test]
fn restored_payer_repeats_no_secret_or_boot_nonce() {
    let mut world = create_line();
    world.back_up(PAYER);
    let run_attempt = |world: &mut World| {
        world.start_attempt(PAYMENT, &PATH);
        world.deliver_channel_messages();
        let hash = world.get_channel(PAYER, RELAY_1).locks.last().unwrap().hash;
        (hash, world.get_engine(PAYER).boot_nonce())
    };
    world.start_payment([PAYER, PAYEE], AMOUNT, None);
    let first = run_attempt(&mut world);
    world.restore(PAYER);
    world.request_payment(PAYMENT, false);
    let second = run_attempt(&mut world);
    assert!(first.0 != second.0 && first.1 != second.1);
    assert_eq!(world.assert_heals(), PAID);
}

/// The payer commits a second attempt while the first secret is in flight.
#[test]
fn payment_retried_after_a_rollback_is_paid_once() {
    let mut world = create_line();
    world.back_up(PAYER);
    world.pay(&PATH, AMOUNT);
    world.deliver_matching(|packet| packet.get_kind() != Kind::Secret);
    let first_secret = world.take_packet(PAYER, Kind::Secret);
    world.restore(PAYER);
    world.request_payment(PAYMENT, false);
    world.start_attempt(PAYMENT, &PATH);
    world.deliver_matching(|packet| packet.get_kind() != Kind::Secret);
    world.deliver(&first_secret);
    world.deliver_all();
    assert_eq!(world.assert_heals(), PAID);
}

#[test]
fn invoice_takes_one_of_two_concurrent_payers() {
    let mut world = World::new(&Setup::build_line(3));
    let invoice = Some(world.create_invoice(1, AMOUNT));
    let payments = [0, 2].map(|payer| world.pay_invoice(&[payer, 1], AMOUNT, invoice));
    world.deliver_channel_messages();
    assert_eq!(world.assert_heals(), [-10, 10, 0]);
    assert_eq!(world.get_causes(payments[1]), [ReleaseCause::InvoiceTaken]);
}

#[test]
fn lock_that_arrives_after_its_abort_is_released() {
    let mut world = create_started();
    world.deliver_matching(|packet| !packet.involves(PAYEE));
    let lock = world.take_packet(RELAY_2, Kind::Update);
    // In the fork the lock arrives in time, so the payee accepts it.
    let mut fork = world.clone();
    fork.deliver(&lock);
    fork.advance_time(TIMEOUT);
    fork.deliver_one(PAYEE, Kind::Accept);
    world.deliver(&fork.take_packet(PAYER, Kind::Abort));
    world.deliver(&lock);
    world.advance_time(TIMEOUT);
    assert!(world.get_packets().iter().any(|packet| packet.get_kind() == Kind::Accept));
    world.deliver_all();
    assert_eq!(PATH.map(|node| world.compute_gain(node)), REFUNDED);
}

#[test]
fn rebooted_payee_asks_again_and_releases() {
    let mut world = create_locked();
    world.drop_packets();
    world.advance_time(TIMEOUT);
    world.reboot(PAYEE);
    world.deliver_all();
    assert_eq!(PATH.map(|node| world.compute_gain(node)), REFUNDED);
}

#[test]
fn concurrent_list_is_no_countersignature() {
    let mut world = create_settling();
    world.drop_packets();
    world.pay(&[RELAY_2, PAYEE], 1);
    let version = world.get_channel(PAYEE, RELAY_2).version;
    world.deliver_one(RELAY_2, Kind::Update);
    assert_eq!(world.get_channel(PAYEE, RELAY_2).version, version + 1);
    assert_eq!(world.count_sales(PAYMENT), 0);
    assert_eq!(world.assert_heals(), [-12, 1, 0, 11]);
}

/// Node 0 pays an invoice of node 1, which is restored. Node 2 then pays it, with a lock that
/// arrives after the resume, or in its pending list during the resume.
fn pay_invoice_twice(world: &mut World, is_in_resume: bool) -> PaymentIndex {
    let invoice = Some(world.create_invoice(1, AMOUNT));
    world.back_up(1);
    world.pay_invoice(&[0, 1], AMOUNT, invoice);
    world.deliver_all();
    world.restore(1);
    if !is_in_resume {
        world.exchange(1, 2);
    }
    let second = world.pay_invoice(&[2, 1], AMOUNT, invoice);
    world.deliver_matching(|packet| !packet.involves(0));
    second
}

#[test]
fn restored_payee_does_not_sell_an_invoice_twice() {
    for is_in_resume in [false, true] {
        let mut world = World::new(&Setup::build_line(3));
        let second = pay_invoice_twice(&mut world, is_in_resume);
        assert_eq!(world.assert_heals(), [-10, 10, 0]);
        assert_eq!(world.get_causes(second), [ReleaseCause::InvoiceUnknown]);
    }
}

#[test]
fn commit_on_a_recovered_accept_pays_an_invoice_twice() {
    let mut world = create_defective_line(3, meshpay_protocol::Defect::CommitOnRecoveredAccept);
    pay_invoice_twice(&mut world, true);
    assert_eq!(world.heal(), Err(meshpay_conformance::Violation::PaidTwice(PAYMENT)));
}

#[test]
fn receipt_for_other_terms_settles_no_lock() {
    let mut world = create_committed();
    let secret = read_secret(&world.take_packet(PAYER, Kind::Secret));
    let payee = world.get_identity(PAYEE).clone();
    let (mut terms, _) = get_incoming_lock(&world, PAYEE, RELAY_2).open_terms(&payee).unwrap();
    terms.amount = Amount(1);
    let receipt = Receipt::sign(&payee, terms);
    let proof = Proof { secret, receipt: receipt.signature };
    world.deliver_forged_list([PAYEE, RELAY_2], Forgery::Concurrent, &[Settle { index: 0, proof }]);
    let compact = meshpay_protocol::message::CompactReceipt::new(&receipt);
    world.deliver_forged(PAYEE, PAYER, Message::Receipt(compact, Some(secret)));
    assert_eq!(world.get_engine(RELAY_2).rejected_message_count(), 1);
    assert_eq!(world.get_status(PAYMENT), Some(Status::Committed));
    assert_eq!(world.assert_heals(), REFUNDED);
}

#[test]
fn one_of_two_parallel_attempts_is_paid() {
    let mut world = World::new(&Setup::build_graph(&[[0, 1], [0, 2], [1, 3], [2, 3]]));
    let payment = world.pay(&[0, 1, 3], AMOUNT);
    world.start_attempt(payment, &[0, 2, 3]);
    world.deliver_channel_messages();
    assert_eq!(world.take_packets(|packet| packet.get_kind() == Kind::Accept).len(), 2);
    assert_eq!(world.assert_heals().iter().filter(|gain| **gain == 1).count(), 1);
    assert_eq!(world.compute_gain(3), 10);
}
