//! A dishonest payee that reaches a copy of the ledger, which has the same key (X9).

use meshpay_conformance::{DAY, Packet};
use meshpay_ledger::wire::recovery::RecoveryStep;
use meshpay_protocol::Message;
use meshpay_protocol::ledger::ChannelStatement;

use crate::lost_decisions::CHANNELS;
use crate::*;

/// Returns a line whose ledger has revisions, so that it notices the statements of a copy.
fn create_synced_line() -> World {
    let mut world = create_line();
    world.enable_revisions(&CHANNELS);
    world.sync_with_honest_nodes();
    world
}

/// Returns a clone of `world` whose ledger is a copy. With `is_declared`, its operator has called it the only one.
fn start_ledger_copy(world: &World, is_declared: bool) -> World {
    let mut copy = world.clone();
    copy.restore_ledger(world);
    if is_declared {
        copy.apply_recovery_step(RecoveryStep::Dismiss).unwrap();
    }
    copy
}

/// Makes the payee force a close at `copy`, and passes the dispute window in both worlds.
fn close_at_copy(world: &mut World, copy: &mut World) {
    copy.close_channel(PAYEE, RELAY_2, true);
    for _ in 0..2 {
        copy.sync_ledger(PAYEE);
        copy.advance_time(16 * DAY);
        world.advance_time(16 * DAY);
        world.sync_with_honest_nodes();
    }
}

/// Commits a payment along [`PATH`], and returns the undelivered secret.
fn commit_payment(world: &mut World) -> Packet {
    world.pay(&PATH, AMOUNT);
    world.deliver_channel_messages();
    world.deliver_one(PAYEE, Kind::Accept);
    world.take_packet(PAYER, Kind::Secret)
}

/// Makes the payee claim its lock with `secret` at the real ledger, whose operator rejects each statement of
/// the copy. Panics unless every node ends with the gain of a paid payment.
fn assert_relay_is_paid(mut world: World, secret: &Packet) {
    world.run_until_stable(|packet| !packet.involves(PAYEE)).unwrap();
    world.deliver(secret);
    world.close_channel(PAYEE, RELAY_2, true);
    world.drop_packets();
    for _ in 0..3 {
        PATH.into_iter().rev().for_each(|node| world.sync_ledger(node));
        if world.get_ledger().is_recovering() {
            world.apply_recovery_step(RecoveryStep::Dismiss).unwrap();
            PATH.into_iter().for_each(|node| world.sync_ledger(node));
            for statement in world.get_recovery_status().statements {
                world.apply_recovery_step(RecoveryStep::RejectStatement(statement.id)).unwrap();
            }
        }
        world.pass_sync_interval();
    }
    world.run_until_stable(|packet| !packet.involves(PAYEE)).unwrap();
    let gains = PATH.map(|node| world.compute_gain(node));
    assert_ne!(gains, [0, 0, -10, 10], "the relay has refunded a lock that it pays");
    assert_eq!(gains, [-12, 1, 1, 10]);
}

/// Passes the copy's statement of the last channel to the relay while a lock is open on that channel.
fn pass_statement_of_copy(is_declared: bool) {
    let mut world = create_synced_line();
    let mut copy = start_ledger_copy(&world, is_declared);
    close_at_copy(&mut world, &mut copy);
    let mut view = copy.submit_actions(PAYEE, Vec::new());
    let listing = view.channels.remove(0);
    let close = listing.status.get_outcome().cloned().zip(view.attestations.into_values().next());
    let statement =
        ChannelStatement { certificate: listing.certificate, close, refills: listing.refills };
    let secret = commit_payment(&mut world);
    world.deliver_forged(PAYEE, RELAY_2, Message::ClosedChannel(Box::new(statement)));
    assert_relay_is_paid(world, &secret);
}

/// Diverts the relay's syncs to the copy while a lock is open on the last channel.
fn divert_syncs_to_copy(is_declared: bool) {
    let mut world = create_synced_line();
    let mut copy = start_ledger_copy(&world, is_declared);
    close_at_copy(&mut world, &mut copy);
    let secret = commit_payment(&mut world);
    (0..3).for_each(|_| world.divert_sync(RELAY_2, &mut copy));
    assert_relay_is_paid(world, &secret);
}

#[test]
fn relay_refunds_no_lock_by_a_statement_of_a_ledger_copy() {
    pass_statement_of_copy(false);
}

#[test]
fn relay_refunds_no_lock_by_a_view_of_a_ledger_copy() {
    divert_syncs_to_copy(false);
}

/// A limit: the copy equals a ledger that was moved.
#[test]
#[should_panic(expected = "the relay has refunded a lock that it pays")]
fn relay_refunds_no_lock_by_a_statement_of_a_second_declared_ledger() {
    pass_statement_of_copy(true);
}

/// The same limit.
#[test]
#[should_panic(expected = "the relay has refunded a lock that it pays")]
fn relay_refunds_no_lock_by_a_view_of_a_second_declared_ledger() {
    divert_syncs_to_copy(true);
}
