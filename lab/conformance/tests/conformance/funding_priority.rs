//! On a carried channel, payments get the turn and the funds before funding locks.

use std::time::Duration;

use meshpay_conformance::{DEPOSIT, Setup, Status, World};
use meshpay_protocol::ReservationPhase;

use crate::funding::{BENEFICIARY, FUNDER, FUNDING_PATH, RELAY, get_phase, list_totals};

const MINUTE: Duration = Duration::from_secs(60);

/// The relay's peers are out of reach, and it has `lock_count` locks of a tenth of its funds queued.
fn create_waiting(lock_count: usize) -> World {
    let mut world = World::new(&Setup::build_line(3));
    world.set_reachable(RELAY, false);
    for _ in 0..lock_count {
        world.reserve(&FUNDING_PATH, DEPOSIT / 10);
    }
    world.deliver_all();
    assert_eq!([FUNDER, RELAY].map(|node| list_totals(&world, node).len()), [lock_count, 0]);
    world
}

#[test]
fn waiting_funding_lock_travels_with_a_payment() {
    let mut world = create_waiting(1);
    world.pay(&[RELAY, BENEFICIARY], 5);
    world.deliver_all();
    assert_eq!(get_phase(&world, 0), Some(ReservationPhase::Open));
}

#[test]
fn payment_displaces_a_waiting_funding_lock() {
    let mut world = create_waiting(1);
    let payment = world.pay(&[RELAY, BENEFICIARY], DEPOSIT);
    world.deliver_all();
    assert_eq!(world.get_status(payment), Some(Status::Saved));
    assert_eq!(world.get_channel(FUNDER, RELAY).own_balance.0, DEPOSIT);
    assert_eq!(world.assert_heals(), [0, -1000, 1000]);
}

#[test]
fn funding_locks_take_a_tenth_of_the_funds_an_hour_or_all_once_the_peer_is_reachable() {
    let mut world = create_waiting(2);
    let mut reachable = world.clone();
    let lock_counts = [9, 1, 41, 2].map(|minute_count| {
        world.advance_time(MINUTE * minute_count);
        world.deliver_all();
        list_totals(&world, RELAY).len()
    });
    assert_eq!(lock_counts, [0, 1, 1, 2]);
    reachable.set_reachable(RELAY, true);
    reachable.advance_time(Duration::from_secs(10));
    reachable.deliver_all();
    assert_eq!(list_totals(&reachable, RELAY).len(), 2);
}
