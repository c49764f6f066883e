//! On a carried channel, payments get the turn and the funds before funding locks.

use std::time::Duration;

use meshpay_conformance::{DEPOSIT, Setup, Status, World};
use meshpay_protocol::ReservationPhase;

use crate::funding::{BENEFICIARY, FUNDER, FUNDING_PATH, RELAY, get_phase, list_totals};

/// The relay's peers are out of reach. It has an open lock of 1 cent, and `lock_count` funding locks
/// of a tenth of its funds queued.
fn create_waiting(lock_count: usize) -> World {
    let mut world = World::new(&Setup::build_line(3));
    world.set_reachable(RELAY, false);
    world.pay(&[RELAY, BENEFICIARY], 1);
    world.deliver_channel_messages();
    for _ in 0..lock_count {
        world.reserve(&FUNDING_PATH, DEPOSIT / 10);
    }
    world.deliver_channel_messages();
    assert_eq!([FUNDER, RELAY].map(|node| list_totals(&world, node).len()), [lock_count, 0]);
    world
}

#[test]
fn funding_lock_stops_waiting_when_the_channel_has_no_open_payment() {
    let mut world = create_waiting(1);
    world.deliver_all();
    assert_eq!(get_phase(&world, 0), Some(ReservationPhase::Open));
}

#[test]
fn payment_displaces_a_waiting_funding_lock() {
    let mut world = create_waiting(1);
    let payment = world.pay(&[RELAY, BENEFICIARY], DEPOSIT - 1);
    world.deliver_all();
    assert_eq!(world.get_status(payment), Some(Status::Saved));
    assert_eq!(world.get_channel(FUNDER, RELAY).own_balance.0, DEPOSIT);
    assert_eq!(world.assert_heals(), [0, -1000, 1000]);
}

#[test]
fn payments_take_along_a_limited_share_and_the_rest_follows_once_the_peer_is_reachable() {
    let mut world = create_waiting(2);
    for _ in 0..2 {
        world.pay(&[RELAY, BENEFICIARY], 5);
        world.deliver_channel_messages();
        assert_eq!(list_totals(&world, RELAY).len(), 1);
    }
    world.set_reachable(RELAY, true);
    world.advance_time(Duration::from_secs(10));
    world.deliver_channel_messages();
    assert_eq!(list_totals(&world, RELAY).len(), 2);
}
