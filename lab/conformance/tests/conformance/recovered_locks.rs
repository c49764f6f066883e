//! Why a recovered lock never times out (P11): a lost copy of the payee's store may have filed its proof.
//!
//! Neither the fence, an open channel nor a young lock rules that out.

use meshpay_conformance::{DAY, HOLD_DURATION, Status};

use crate::*;

/// The payee has a disk image from before the secret, and has signed a settlement that reached nobody.
fn create_settled_after_image() -> World {
    let mut world = create_committed();
    world.back_up(PAYEE);
    world.deliver_one(PAYER, Kind::Secret);
    world.drop_packets();
    world
}

/// Boots the payee from its image, and lets the grace period pass after the fence, with no message of the payer.
fn restore_and_pass_grace_period(world: &mut World) {
    world.restore(PAYEE);
    world.exchange(RELAY_2, PAYEE);
    world.advance_time(2 * HOLD_DURATION);
    world.exchange(RELAY_2, PAYEE);
    world.drop_packets();
    assert_eq!(count_locks(world, PAYEE, RELAY_2), 1, "the payee has released its lock");
}

/// Lets the ledger pay the first hop with the filed proof, which saves the payment.
fn assert_paid_after_first_hop_closes(world: &mut World) {
    world.close_channel(PAYER, RELAY_1, true);
    for node in [PAYER, RELAY_1].repeat(3) {
        world.sync_ledger(node);
        world.drop_packets();
    }
    assert_eq!(world.assert_heals(), PAID);
    assert_eq!(world.get_status(PAYMENT), Some(Status::Saved));
}

#[test]
fn image_keeps_a_lock_whose_proof_a_forced_close_has_filed() {
    let mut world = create_settled_after_image();
    world.close_channel(PAYEE, RELAY_2, true);
    for _ in 0..2 {
        world.sync_ledger(PAYEE);
        world.advance_time(DAY);
    }
    world.sync_ledger(PAYEE);
    world.drop_packets();
    restore_and_pass_grace_period(&mut world);
    assert_paid_after_first_hop_closes(&mut world);
}

#[test]
fn image_with_its_saved_time_keeps_a_lock_whose_proof_was_filed_on_day_32() {
    let mut world = create_settled_after_image();
    for _ in 0..2 {
        world.advance_time(16 * DAY);
        world.sync_with_honest_nodes();
    }
    world.close_channel(PAYER, RELAY_1, true);
    world.sync_ledger(PAYER);
    world.drop_packets();
    world.set_clock_offset(PAYEE, -32 * DAY.as_secs().cast_signed());
    restore_and_pass_grace_period(&mut world);
    assert_paid_after_first_hop_closes(&mut world);
}
