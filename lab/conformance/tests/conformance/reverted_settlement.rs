//! A settled lock that is open again, because both ends of its channel have lost their disks (P5, P6).

use meshpay_conformance::Status;

use crate::*;

/// Saves a payment along `path`. Every node has a backup from when the payee had only the lock.
fn create_saved(path: &[NodeIndex]) -> World {
    let mut world = World::new(&Setup::build_line(path.len()));
    world.pay(path, AMOUNT);
    world.deliver_channel_messages();
    path.iter().for_each(|node| world.back_up(*node));
    // With a relay, the receipt arrives before the first hop's settlement.
    world.deliver_matching(|packet| !(packet.is_channel_message() && packet.involves(PAYER)));
    world.deliver_all();
    assert_eq!(world.get_status(PAYMENT), Some(Status::Saved));
    world
}

#[track_caller]
fn assert_settles_again(world: &mut World, [offerer, payee]: [NodeIndex; 2]) {
    for _ in 0..3 {
        world.iter_nodes().for_each(|node| world.retransmit(node));
        world.deliver_all();
    }
    assert_eq!(count_locks(world, payee, offerer), 0, "the lock stays open");
    assert_eq!(world.compute_gain(payee), AMOUNT as i64);
}

#[test]
fn payer_that_the_receipt_has_saved_returns_the_secret() {
    let mut world = create_saved(&PATH);
    [RELAY_2, PAYEE].into_iter().for_each(|node| world.restore(node));
    assert_settles_again(&mut world, [RELAY_2, PAYEE]);
}

#[test]
fn wiped_payer_gets_the_secret_with_the_receipt_and_returns_it() {
    let payee = 1;
    let mut world = create_saved(&[PAYER, payee]);
    world.wipe(PAYER);
    world.request_payment(PAYMENT, true);
    world.deliver_matching(|packet| !packet.is_channel_message());
    assert_eq!(world.get_status(PAYMENT), Some(Status::Saved));
    world.drop_packets();
    world.restore(payee);
    assert_settles_again(&mut world, [PAYER, payee]);
}
