//! A relay files the proof of a settled part for a payee that has lost it (M3e).

use meshpay_conformance::Status;

use crate::filings::pass_intervals;
use crate::split::create_half_settled;
use crate::*;

/// The payment is saved by its first part, which only the last hop still holds. The second part is open.
pub fn create_dropped_first_hop() -> World {
    let mut world = create_half_settled();
    world.exchange(PAYER, RELAY_1);
    assert_eq!(world.get_status(PAYMENT), Some(Status::Saved));
    // The fence of this boot drops the settled lock from the first hop.
    world.reboot(PAYER);
    world.exchange(PAYER, RELAY_1);
    world.drop_packets();
    let lock_counts = [(PAYER, RELAY_1), (RELAY_1, PAYEE)].map(|(offerer, receiver)| {
        let (state, side) = world.get_state(offerer, receiver);
        state.sides[side].locks.len()
    });
    assert_eq!(lock_counts, [0, 1]);
    world
}

#[test]
fn saved_split_is_paid_whole_although_payer_and_payee_lose_their_disks() {
    for restart_payer in [World::reboot, World::wipe] {
        let mut world = create_dropped_first_hop();
        restart_payer(&mut world, PAYER);
        world.wipe(PAYEE);
        pass_intervals(&mut world, 5, &PATH);
        world.run_until_stable(|_| true).unwrap();
        assert_eq!(PATH.map(|node| world.compute_gain(node)), PAID);
    }
}

#[test]
fn saved_split_is_paid_whole_although_the_payee_loses_its_disk_and_the_payer_never_returns() {
    let mut world = create_dropped_first_hop();
    world.wipe(PAYEE);
    pass_intervals(&mut world, 5, &PATH[1..]);
    world.run_until_stable(|packet| !packet.involves(PAYER)).unwrap();
    assert_eq!([RELAY_1, RELAY_2, PAYEE].map(|node| world.compute_gain(node)), PAID[1..]);
}
