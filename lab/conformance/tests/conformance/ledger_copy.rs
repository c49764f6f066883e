//! Outcomes that a dishonest peer has obtained from a test copy of the ledger, which has the same key
//! (`journal/bugs/outcome-of-a-ledger-copy.md`).

use meshpay_conformance::{DAY, Packet};
use meshpay_ledger::wire::recovery::RecoveryStep;
use meshpay_protocol::Message;
use meshpay_protocol::ledger::{Action, ChannelStatement};

use crate::lost_decisions::CHANNELS;
use crate::*;

/// Returns a line whose ledger has revisions, so that it notices the statements of a copy.
fn create_synced_line() -> World {
    let mut world = create_line();
    world.enable_revisions(&CHANNELS);
    world.sync_with_honest_nodes();
    world
}

/// Returns a clone of `world` whose ledger is a test copy.
fn start_ledger_copy(world: &World) -> World {
    let mut copy = world.clone();
    copy.restore_ledger(world);
    copy.apply_recovery_step(RecoveryStep::Dismiss).unwrap();
    copy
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

#[test]
fn relay_is_paid_by_the_real_ledger_without_an_outcome_of_a_copy() {
    let mut world = create_synced_line();
    let secret = commit_payment(&mut world);
    assert_relay_is_paid(world, &secret);
}

#[test]
#[should_panic(expected = "the relay has refunded a lock that it pays")]
fn relay_refunds_no_lock_by_a_statement_of_a_ledger_copy() {
    let mut world = create_synced_line();
    let mut copy = start_ledger_copy(&world);
    copy.close_channel(PAYEE, RELAY_2, true);
    for _ in 0..2 {
        copy.sync_ledger(PAYEE);
        copy.advance_time(16 * DAY);
        world.advance_time(16 * DAY);
        world.sync_with_honest_nodes();
    }
    let mut view = copy.submit_actions(PAYEE, Vec::new());
    let listing = view.channels.remove(0);
    let close = listing.status.get_outcome().cloned().zip(view.attestations.into_values().next());
    let statement =
        ChannelStatement { certificate: listing.certificate, close, refills: listing.refills };
    let secret = commit_payment(&mut world);
    world.deliver_forged(PAYEE, RELAY_2, Message::ClosedChannel(Box::new(statement)));
    assert_relay_is_paid(world, &secret);
}

#[test]
#[should_panic(expected = "the relay has refunded a lock that it pays")]
fn relay_refunds_no_lock_by_a_close_result_of_a_ledger_copy() {
    let mut world = create_synced_line();
    let secret = commit_payment(&mut world);
    let channel = world.get_channel(PAYEE, RELAY_2).id;
    let mut copy = start_ledger_copy(&world);
    world.deliver(&secret);
    world.drop_packets();
    world.deliver_forged(PAYEE, RELAY_2, Message::CloseNotice(channel));
    world.fail_sync(RELAY_2);
    let packets = world.take_packets(|it| matches!(it.get_message(), Message::CloseActions(_)));
    let Message::CloseActions(actions) = packets[0].get_message() else { unreachable!() };
    // The payee has the copy close the channel, and release the lock after its grace period.
    copy.close_channel(PAYEE, RELAY_2, true);
    copy.sync_ledger(PAYEE);
    let forward = vec![Action::Forward(actions.clone())];
    copy.submit_actions(PAYEE, forward.clone());
    copy.sync_ledger(PAYEE);
    copy.advance_time(DAY);
    world.advance_time(DAY);
    copy.sync_ledger(PAYEE);
    let result = copy.submit_actions(PAYEE, forward).close_results.remove(0);
    world.deliver_forged(PAYEE, RELAY_2, Message::CloseResult(Box::new(result)));
    assert_relay_is_paid(world, &secret);
}
