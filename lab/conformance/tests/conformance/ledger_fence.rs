//! A release by another boot of the payee never refunds a part of a saved payment (L10, P12).

use meshpay_conformance::{DAY, HOLD_DURATION, Packet, Status, TIMEOUT};
use meshpay_protocol::ledger::Action;
use meshpay_protocol::{ChannelPhase, Message};

use crate::split::{PAYMENT_ID, create_committed_parts, create_pending, lock_part};
use crate::*;

/// Both parts are committed, and one [`TIMEOUT`] from now only the first has timed out. Returns the
/// secrets, which are not in flight.
fn create_staggered_parts() -> (World, Packet) {
    let mut world = create_pending();
    lock_part(&mut world, 0);
    world.advance_time(TIMEOUT / 2);
    lock_part(&mut world, 1);
    let secrets = world.take_packet(PAYER, Kind::Secret);
    world.advance_time(HOLD_DURATION - TIMEOUT * 5 / 4);
    (world, secrets)
}

/// Closes the last channel of the first part at the ledger, without an exchange.
fn close_first_channel(world: &mut World) {
    world.close_channel(RELAY_1, PAYEE, false);
    [RELAY_1, PAYEE, RELAY_1, PAYEE].into_iter().for_each(|node| world.sync_ledger(node));
    world.drop_packets();
    assert!(matches!(world.get_channel(PAYEE, RELAY_1).phase, ChannelPhase::Closed { .. }));
}

/// The first part is pending at the ledger, and the payee's next sync releases it.
fn create_timed_out_part() -> World {
    let (mut world, _) = create_staggered_parts();
    close_first_channel(&mut world);
    world.back_up(PAYEE);
    world.advance_time(TIMEOUT);
    world
}

const BOOTS: [fn(&mut World, NodeIndex); 5] =
    [World::reboot, World::wipe, World::restore, World::restore_channel_list, World::restore_key];

#[test]
fn payee_that_has_forgotten_a_refund_by_the_ledger_signs_no_receipt() {
    for (boot, is_answered) in BOOTS.into_iter().flat_map(|boot| [(boot, false), (boot, true)]) {
        let mut world = create_timed_out_part();
        world.send_one_sync(PAYEE, is_answered);
        boot(&mut world, PAYEE);
        assert_eq!(world.assert_heals(), REFUNDED);
    }
}

#[test]
fn release_that_reaches_the_ledger_after_the_receipt_refunds_nothing() {
    for boot in BOOTS {
        let mut world = create_timed_out_part();
        world.delay_sync(PAYEE);
        world.deliver_channel_messages();
        boot(&mut world, PAYEE);
        world.sync_ledger(PAYEE);
        world.run_until_stable(|_| true).unwrap();
        assert_eq!(world.get_status(PAYMENT), Some(Status::Saved));
        world.deliver_sync(0);
        world.sync_ledger(RELAY_1);
        assert_eq!(world.assert_heals(), PAID);
    }
}

#[test]
fn payee_without_the_ledger_replaces_an_earlier_fence_through_a_gateway() {
    let mut world = create_timed_out_part();
    world.reboot(PAYEE);
    for _ in 0..4 {
        world.sync_through_gateway(PAYEE, |world| {
            world.run_until_stable(|_| true).unwrap();
            world.sync_ledger(RELAY_1);
        });
    }
    assert_eq!(world.compute_gain(PAYEE), AMOUNT as i64);
    assert_eq!(world.assert_heals(), PAID);
}

#[test]
fn old_copy_of_a_frozen_channel_gives_no_receipt() {
    let (mut world, secrets) = create_staggered_parts();
    world.back_up(PAYEE);
    world.advance_time(TIMEOUT);
    world.exchange(RELAY_1, PAYEE);
    world.restore(PAYEE);
    world.close_channel(PAYEE, RELAY_1, true);
    world.sync_ledger(PAYEE);
    world.advance_time(2 * DAY);
    world.sync_ledger(PAYEE);
    assert!(world.get_channel(PAYEE, RELAY_1).is_frozen);
    world.exchange(RELAY_2, PAYEE);
    world.deliver(&secrets);
    assert_eq!(world.assert_heals(), REFUNDED);
}

#[test]
fn release_on_a_backup_is_not_repeated_at_the_ledger() {
    let (mut world, secrets) = create_staggered_parts();
    world.advance_time(TIMEOUT);
    world.drop_packets();
    world.back_up(PAYEE);
    world.wipe(PAYEE);
    world.deliver_channel_messages();
    world.deliver(&secrets);
    world.exchange(RELAY_2, PAYEE);
    world.restore(PAYEE);
    close_first_channel(&mut world);
    assert_eq!(world.assert_heals(), PAID);
}

#[test]
fn delayed_answer_does_not_replace_a_newer_outcome() {
    let mut world = create_timed_out_part();
    let attempt = get_incoming_lock(&world, RELAY_1, PAYER).to_salted_id();
    world.reboot(PAYEE);
    world.sync_through_gateway(PAYEE, |world| {
        world.deliver_channel_messages();
        world.deliver_forged(PAYER, PAYEE, Message::Abort { payment_id: PAYMENT_ID, attempt });
        world.deliver_channel_messages();
        world.sync_ledger(PAYEE);
        assert_eq!(count_locks(world, PAYEE, RELAY_1), 0);
    });
    assert_eq!(count_locks(&world, PAYEE, RELAY_1), 0);
    assert_eq!(world.assert_heals(), REFUNDED);
}

#[test]
fn release_that_a_wiped_relay_has_passed_on_is_never_settled() {
    let mut whole = create_pending();
    whole.start_attempt(PAYMENT, &[PAYER, RELAY_1, PAYEE]);
    whole.deliver_matching(|packet| packet.get_kind() != Kind::Secret);
    whole.drop_packets();
    for (mut world, delay) in [(whole, HOLD_DURATION), (create_staggered_parts().0, TIMEOUT)] {
        world.advance_time(delay);
        world.deliver_one(PAYEE, Kind::Update);
        world.exchange(PAYER, RELAY_1);
        assert_eq!(count_locks(&world, PAYER, RELAY_1), 0);
        world.wipe(RELAY_1);
        world.reboot(PAYEE);
        close_first_channel(&mut world);
        assert_eq!(world.assert_heals(), REFUNDED);
    }
}

#[test]
fn restored_payee_files_the_part_of_a_saved_payment_without_its_relay() {
    let (mut world, secrets) = create_committed_parts();
    world.back_up(PAYEE);
    world.deliver(&secrets);
    world.run_until_stable(|packet| !packet.involves(RELAY_2)).unwrap();
    assert_eq!(world.get_status(PAYMENT), Some(Status::Saved));
    world.drop_packets();
    world.restore(PAYEE);
    world.run_until_stable(|packet| !packet.involves(RELAY_2)).unwrap();
    for _ in 0..5 {
        world.advance_time(21 * DAY);
        [PAYER, RELAY_1, PAYEE].into_iter().for_each(|node| world.sync_ledger(node));
    }
    assert_eq!(world.assert_heals(), PAID);
}

#[test]
fn gateway_that_withholds_the_result_of_a_release_gets_no_proof() {
    for boot in [World::reboot as fn(&mut World, NodeIndex), World::wipe, World::restore] {
        let (mut world, secrets) = create_staggered_parts();
        close_first_channel(&mut world);
        world.back_up(PAYEE);
        world.advance_time(TIMEOUT);
        world.send_one_sync(PAYEE, false);
        world.sync_ledger(RELAY_1);
        world.drop_packets();
        assert_eq!(count_locks(&world, RELAY_1, PAYEE), 0);
        boot(&mut world, PAYEE);
        world.exchange(RELAY_2, PAYEE);
        world.deliver(&secrets);
        world.drop_packets();
        let actions = world.list_sync_actions(PAYEE);
        assert!(matches!(actions[..], [Action::Fence { .. }]), "{actions:?}");
    }
}
