//! A relay loses its disk between paying the payee and being paid (`journal/bugs/relay-loses-proof.md`).

use meshpay_conformance::{HOLD_DURATION, Kind, NodeIndex, Setup, World};

use crate::filings::pass_intervals;

const PAYER: NodeIndex = 0;
const RELAY: NodeIndex = 1;
const PAYEE: NodeIndex = 2;

/// The payee has paid the relay `earlier_cents`. It has then settled a payment of 10 cents or, without its secret,
/// released it. The relay has countersigned that, and lost its disk before the payer heard of it.
fn create_wiped_relay(earlier_cents: Option<u64>, has_secret: bool) -> World {
    let mut world = World::new(&Setup::build_line(3));
    if let Some(cents) = earlier_cents {
        world.pay(&[PAYEE, RELAY], cents);
        world.deliver_all();
    }
    world.pay(&[PAYER, RELAY, PAYEE], 10);
    world.deliver_matching(|packet| packet.get_kind() != Kind::Secret);
    if has_secret {
        world.deliver_one(PAYER, Kind::Secret);
    }
    world.drop_packets();
    world.advance_time(HOLD_DURATION);
    world.exchange(RELAY, PAYEE);
    world.drop_packets();
    world.wipe(RELAY);
    world.run_until_stable(|packet| !packet.involves(PAYEE)).unwrap();
    world
}

/// Lets every claim expire while the payee is away, and returns each node's gain after its return.
fn compute_gains_after_absence(world: &mut World) -> [i64; 3] {
    pass_intervals(world, 6, &[PAYER, RELAY]);
    for _ in 0..2 {
        world.sync_with_honest_nodes();
        world.run_until_stable(|_| true).unwrap();
    }
    [PAYER, RELAY, PAYEE].map(|node| world.compute_gain(node))
}

#[test]
fn nodes_in_reach_cannot_tell_a_lost_settlement_from_a_lost_release() {
    let [mut settled, mut released] = [true, false].map(|it| create_wiped_relay(None, it));
    for node in [PAYER, RELAY] {
        assert!(settled.get_engine(node) == released.get_engine(node), "node {node} differs");
    }
    assert_eq!([settled.assert_heals(), released.assert_heals()], [[-11, 1, 10], [0, 0, 0]]);
}

/// The close would spare the relay the lost payment, but it also undoes every earlier one on that channel.
#[test]
fn forced_close_of_the_next_channel_can_cost_the_relay_more_than_its_lost_settlement() {
    let [waited, closed] = [false, true].map(|is_forced| {
        let mut world = create_wiped_relay(Some(500), true);
        if is_forced {
            world.close_channel(RELAY, PAYEE, true);
        }
        compute_gains_after_absence(&mut world)
    });
    assert_eq!([waited, closed], [[0, 490, -490], [0, 0, 0]]);
}
