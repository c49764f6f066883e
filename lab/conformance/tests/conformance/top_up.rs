//! One payment that draws on several virtual channels (V16).

use meshpay_conformance::{Kind, Setup, Status, World};
use meshpay_protocol::Amount;

use crate::funding::*;
use crate::voucher::assert_saved;

/// Reservation 0 of 10 cents crosses the relay, and reservation 1 of 5 cents a direct channel.
fn create_topped_up() -> World {
    let mut world = World::new(&Setup::build_graph(&[[0, 1], [1, 2], ENDS]));
    world.reserve(&FUNDING_PATH, CAPACITY);
    world.reserve(&ENDS, 5);
    world.deliver_all();
    ENDS.iter().for_each(|node| world.back_up(*node));
    world
}

fn list_paid_cents(world: &World, node: usize) -> [u64; 2] {
    [0, 1].map(|reservation| world.get_reservation(node, reservation).unwrap().paid.0)
}

/// Lets the funder commit 13 cents. Both commits are in flight.
fn commit_both(world: &mut World) {
    let payment = world.pay_by_voucher(ENDS, 13, None);
    world.deliver_one(FUNDER, Kind::Funder);
    world.deliver_one(BENEFICIARY, Kind::Beneficiary);
    assert_eq!(world.get_status(payment), Some(Status::Committed));
}

#[test]
fn payment_draws_on_two_reservations_without_a_channel_message() {
    let mut world = create_topped_up();
    let (engine, payee) = (world.get_engine(FUNDER), world.get_identity(BENEFICIARY).key());
    assert_eq!(engine.get_voucher_limit(payee, &[]), Amount(15));
    let fees = [4, 13, 16].map(|cents| {
        engine.quote_voucher(payee, Amount(cents), Amount::MAX, &[]).map(|quote| quote.fee)
    });
    assert_eq!(fees, [Some(Amount(0)), Some(Amount(1)), None]);
    save_voucher(&mut world, 13);
    assert_eq!(ENDS.map(|node| list_paid_cents(&world, node)), [[10, 3]; 2]);
    save_voucher(&mut world, 2);
    assert_saved(&mut world, 0, &[-16, 1, 15]);
}

#[test]
fn one_redeemed_draw_completes_the_other_after_a_disk_loss() {
    for node in ENDS {
        for lose_disk in [World::wipe, World::restore] {
            let mut world = create_topped_up();
            commit_both(&mut world);
            world.deliver_one(FUNDER, Kind::Funder);
            world.deliver_matching(|packet| packet.involves(RELAY));
            world.drop_packets();
            lose_disk(&mut world, node);
            world.run_until_stable(|packet| packet.is_channel_message()).unwrap();
            assert_eq!(world.compute_gain(BENEFICIARY), 13);
            assert_saved(&mut world, 0, &[-14, 1, 13]);
        }
    }
}

#[test]
fn beneficiary_that_lacks_a_claim_of_the_second_draw_fetches_it() {
    let mut world = create_topped_up();
    save_voucher(&mut world, 1);
    world.drop_packets();
    world.restore(BENEFICIARY);
    crate::voucher::resume_channels(&mut world);
    save_voucher(&mut world, 13);
    assert_eq!(list_paid_cents(&world, BENEFICIARY), [10, 4]);
}

#[test]
fn commit_with_one_closed_draw_pays_nothing() {
    let mut world = create_topped_up();
    world.close_reservation(FUNDER, 1);
    let close_request = world.take_packet(FUNDER, Kind::Funder);
    world.restore(FUNDER);
    world.drop_packets();
    commit_both(&mut world);
    world.deliver(&close_request);
    assert_eq!(world.assert_heals(), [0; 3]);
    assert_eq!(world.get_status(0), Some(Status::Failed));
}
