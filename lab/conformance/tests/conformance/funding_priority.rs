//! On a carried channel, payments get the turn and the funds before funding locks.

use std::time::Duration;

use meshpay_conformance::{DEPOSIT, Kind, Setup, Status, World};
use meshpay_protocol::{Message, ReservationPhase};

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
fn funding_lock_joins_a_payment_or_follows_once_the_peer_is_reachable() {
    let [mut paying, mut reachable] = [(); 2].map(|()| create_waiting(2));
    paying.pay(&[RELAY, BENEFICIARY], 5);
    reachable.set_reachable(RELAY, true);
    reachable.advance_time(Duration::from_secs(10));
    for mut world in [paying, reachable] {
        world.deliver_channel_messages();
        assert_eq!(list_totals(&world, RELAY).len(), 2);
    }
}

#[test]
fn partitioned_relay_refuses_a_funding_lock_that_leaves_too_little_for_payments() {
    for (is_reachable, locked_cents, expected_count) in
        [(false, 150, 1), (false, 151, 0), (true, 151, 1)]
    {
        let mut world = World::new(&Setup::build_line(3));
        world.set_reachable(RELAY, is_reachable);
        world.pay(&[RELAY, BENEFICIARY], locked_cents);
        world.reserve(&FUNDING_PATH, DEPOSIT / 10);
        world.deliver_channel_messages();
        assert_eq!(list_totals(&world, FUNDER).len(), expected_count);
    }
}

#[test]
fn refusal_of_a_funding_lock_leaves_a_carried_channel_its_second_list() {
    for is_reachable in [true, false] {
        let mut world = World::new(&Setup::build_line(3));
        world.set_reachable(RELAY, is_reachable);
        world.pay(&[RELAY, FUNDER], 1);
        world.take_packet(RELAY, Kind::Update);
        world.reserve(&FUNDING_PATH, DEPOSIT * 9 / 10);
        world.deliver_one(FUNDER, Kind::Update);
        let has_list = world.get_packets().iter().any(|packet| {
            matches!(packet.get_message(), Message::Update { update, .. } if update.pending_list.is_some())
        });
        assert_eq!(has_list, is_reachable);
        world.deliver_all();
        assert_eq!(world.get_channel(FUNDER, RELAY).own_balance.0, DEPOSIT + 1);
    }
}
