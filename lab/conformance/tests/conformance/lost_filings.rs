//! The offerer of a lock repeats the filing that both the ledger and the lock's receiver have lost.

use crate::funding::{CAPACITY, is_direct};
use crate::*;

fn run_visits(world: &mut World, nodes: &[NodeIndex]) {
    (0..3).for_each(|_| nodes.iter().for_each(|node| world.visit_ledger(*node)));
}

/// Lets the ledger pay the lock of the node before `relay`, and `relay` drop its forward. Then restores
/// `relay` from its backup, and a ledger on which every channel is open.
fn restore_after_payout(world: &mut World, relay: NodeIndex) {
    let (offerer, receiver) = (relay - 1, relay + 1);
    world.exchange(relay, receiver);
    world.drop_packets();
    world.close_channel(offerer, relay, true);
    world.close_channel(relay, offerer, true);
    run_visits(world, &[offerer, relay]);
    world.retransmit(offerer);
    world.deliver_matching(|packet| packet.is_channel_message() && !packet.involves(relay));
    for _ in 0..2 {
        world.reboot(relay);
        world.visit_ledger(relay);
        world.exchange(relay, receiver);
    }
    world.restore(relay);
    world.drop_packets();
    world.reset_ledger(&[[PAYER, RELAY_1], [RELAY_1, RELAY_2], [RELAY_2, PAYEE]]);
    world.visit_ledger(offerer);
    world.reboot(offerer);
    world.retransmit(relay);
    world.exchange(relay, receiver);
    run_visits(world, &[offerer, relay]);
}

#[test]
fn payer_repeats_the_proof_that_a_restored_relay_has_lost() {
    let mut world = create_started();
    world.back_up(RELAY_1);
    world.deliver_channel_messages();
    world.deliver_one(PAYEE, Kind::Accept);
    world.deliver_one(PAYER, Kind::Secret);
    world.exchange(RELAY_2, PAYEE);
    restore_after_payout(&mut world, RELAY_1);
    assert_eq!(PATH.map(|node| world.compute_gain(node)), PAID);
}

#[test]
fn relay_repeats_the_claim_that_the_restored_next_relay_has_lost() {
    let mut world = create_line();
    world.reserve(&PATH, CAPACITY);
    world.deliver_all();
    world.back_up(RELAY_2);
    world.pay_by_voucher([PAYER, PAYEE], 4, None);
    world.deliver_matching(is_direct);
    world.close_reservation(PAYER, 0);
    world.deliver_matching(is_direct);
    restore_after_payout(&mut world, RELAY_2);
    assert_eq!([RELAY_2, PAYEE].map(|node| world.compute_gain(node)), [0, 4]);
}
