//! The payee's timeout, and its receipts for recovered locks: P11 and P12.

use std::time::Duration;

use meshpay_conformance::{DAY, Forgery, HOLD_DURATION, Packet, Status};
use meshpay_protocol::Message;

use crate::*;

/// A filter for the messages that neither come from `node` nor go to it.
fn isolate(node: NodeIndex) -> impl Fn(&Packet) -> bool {
    move |packet| !packet.involves(node)
}

fn deliver_forged_abort(world: &mut World, hash: meshpay_protocol::SecretHash) {
    let payment_id = meshpay_protocol::PaymentId([0; 16]);
    world.deliver_forged(PAYER, PAYEE, Message::Abort { payment_id, attempt: hash.into() });
}

#[test]
fn vanished_payer_freezes_only_its_own_hop() {
    let mut world = create_locked();
    world.advance_time(HOLD_DURATION - Duration::from_secs(1));
    world.run_until_stable(isolate(PAYER)).unwrap();
    assert_eq!(count_locks(&world, PAYEE, RELAY_2), 1);
    world.advance_time(Duration::from_secs(1));
    world.run_until_stable(isolate(PAYER)).unwrap();
    assert_eq!(count_locks(&world, PAYEE, RELAY_2) + count_locks(&world, RELAY_2, RELAY_1), 0);
    // The first relay is releasing its lock, so it has no reason to close any channel.
    for _ in 0..4 {
        world.advance_time(29 * DAY);
        PATH[1..].iter().for_each(|node| world.sync_ledger(*node));
    }
    for (node, peer) in [(RELAY_1, PAYER), (RELAY_1, RELAY_2), (RELAY_2, PAYEE)] {
        assert_eq!(world.get_channel(node, peer).phase, meshpay_protocol::ChannelPhase::Open);
    }
}

#[test]
fn secret_within_the_grace_period_is_paid_and_after_it_refused() {
    for (delay, gains) in [(HOLD_DURATION / 2, PAID), (HOLD_DURATION, REFUNDED)] {
        let mut world = create_committed();
        world.advance_time(delay);
        assert_eq!(world.assert_heals(), gains);
    }
}

#[test]
fn recovered_lock_never_times_out() {
    let mut world = create_settling();
    world.drop_packets();
    // The payee files its proof once the lock is a month old.
    for _ in 0..2 {
        world.advance_time(16 * DAY);
        world.sync_with_honest_nodes();
    }
    world.close_channel(PAYER, RELAY_1, true);
    world.sync_ledger(PAYER);
    world.drop_packets();
    world.wipe(PAYEE);
    world.exchange(RELAY_2, PAYEE);
    world.advance_time(2 * HOLD_DURATION);
    world.exchange(RELAY_2, PAYEE);
    assert_eq!(count_locks(&world, PAYEE, RELAY_2), 1);
    assert_eq!(world.assert_heals(), PAID);
}

#[test]
fn timed_out_lock_holds_its_invoice_until_the_release_is_countersigned() {
    let (payee, second_payer) = (1, 2);
    let mut world = World::new(&Setup::build_line(3));
    let invoice = Some(world.create_invoice_for(payee, AMOUNT, DAY));
    world.pay_invoice(&[PAYER, payee], AMOUNT, invoice);
    world.deliver_matching(|packet| packet.get_kind() != Kind::Secret);
    let secret = world.take_packet(PAYER, Kind::Secret);
    world.advance_time(HOLD_DURATION);
    let second = world.pay_invoice(&[second_payer, payee], AMOUNT, invoice);
    world.deliver_matching(isolate(PAYER));
    assert_eq!(world.get_causes(second), [ReleaseCause::InvoiceTaken]);

    let mut countersigned = world.clone();
    countersigned.exchange(PAYER, payee);
    countersigned.start_attempt(second, &[second_payer, payee]);
    assert_eq!(countersigned.assert_heals(), [0, 10, -10]);

    world.drop_packets();
    world.wipe(payee);
    world.deliver_channel_messages();
    world.deliver(&secret);
    assert_eq!(world.assert_heals(), [-10, 10, 0]);
}

#[test]
fn restored_settlement_of_an_aborted_lock_is_not_shown_as_paid() {
    let mut world = create_settling();
    let hash = get_incoming_lock(&world, PAYEE, RELAY_2).condition.hash;
    world.drop_packets();
    world.back_up(PAYEE);
    world.wipe(PAYEE);
    world.exchange(RELAY_2, PAYEE);
    deliver_forged_abort(&mut world, hash);
    world.exchange(RELAY_2, PAYEE);
    world.restore(PAYEE);
    assert_eq!(world.assert_heals()[1..], REFUNDED[1..]);
    assert_eq!(world.count_sales(PAYMENT), 0);
}

#[test]
fn restored_payee_refuses_an_attempt_whose_lock_is_gone() {
    let mut world = create_settling();
    world.back_up(PAYEE);
    world.exchange(RELAY_2, PAYEE);
    world.drop_packets();
    // The last relay's next list drops the proof, after the first relay has refunded the payer.
    world.deliver_forged_list([RELAY_1, PAYER], Forgery::Concurrent, &[build_release(0)]);
    let drop = meshpay_protocol::state::Operation::Drop { index: 0 };
    world.deliver_forged_list([RELAY_2, PAYEE], Forgery::Concurrent, &[drop]);
    let last = world.list_evidence(RELAY_2, PAYEE).len() - 1;
    world.restore(PAYEE);
    world.deliver_forged_list([RELAY_2, PAYEE], Forgery::Resume(last), &[]);
    assert_eq!(world.get_status(PAYMENT), Some(Status::Committed));
    world.retransmit(PAYER);
    world.deliver_matching(|packet| !packet.is_channel_message());
    assert_eq!(world.get_status(PAYMENT), Some(Status::Failed));
    assert_eq!(world.compute_gain(PAYER), 0);
}

#[test]
fn receipt_for_a_recovered_lock_waits_for_the_fence() {
    let mut world = create_committed();
    let secret = world.take_packet(PAYER, Kind::Secret);
    world.reboot(PAYEE);
    world.deliver(&secret);
    let lock_wait = world.get_channel(PAYEE, RELAY_2).locks[0].wait;
    assert_eq!(lock_wait, meshpay_protocol::LockWait::Payer);
    // The payee keeps the secret, so the payer need not repeat it.
    world.deliver_channel_messages();
    assert_eq!(world.count_sales(PAYMENT), 1);
    assert_eq!(world.assert_heals(), PAID);
}

#[test]
fn payee_files_no_receipt_while_it_could_still_release_the_lock() {
    let mut world = create_settling();
    let hash = get_incoming_lock(&world, PAYEE, RELAY_2).condition.hash;
    world.drop_packets();
    world.sync_ledger(PAYEE);
    world.wipe(PAYEE);
    world.exchange(RELAY_2, PAYEE);
    deliver_forged_abort(&mut world, hash);
    world.exchange(RELAY_2, PAYEE);
    // A filed proof would reach the payer in the outcome of its first hop.
    world.drop_packets();
    world.close_channel(PAYER, RELAY_1, true);
    for _ in 0..3 {
        world.sync_ledger(PAYER);
        world.pass_sync_interval();
    }
    world.sync_ledger(PAYER);
    assert_ne!(world.get_status(PAYMENT), Some(Status::Saved));
    assert_eq!(PATH.map(|node| world.compute_gain(node))[PAYEE], 0);
}
