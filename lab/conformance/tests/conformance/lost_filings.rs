//! The offerer of a lock returns the payout that both the ledger and the lock's receiver have lost.

use meshpay_conformance::DEPOSIT;

use crate::funding::{CAPACITY, is_direct};
use crate::*;

fn run_ledger_syncs(world: &mut World, nodes: &[NodeIndex]) {
    (0..3).for_each(|_| nodes.iter().for_each(|node| world.sync_ledger(*node)));
}

/// Lets the ledger pay the lock of the node before `relay`, and `relay` drop its forward. Then restores
/// `relay` from its backup, and a ledger on which every channel is open.
fn restore_after_payout(world: &mut World, relay: NodeIndex) {
    let (offerer, receiver) = (relay - 1, relay + 1);
    world.exchange(relay, receiver);
    world.drop_packets();
    world.close_channel(offerer, relay, true);
    world.close_channel(relay, offerer, true);
    run_ledger_syncs(world, &[offerer, relay]);
    world.retransmit(offerer);
    world.deliver_matching(|packet| packet.is_channel_message() && !packet.involves(relay));
    for _ in 0..2 {
        world.reboot(relay);
        world.sync_ledger(relay);
        world.exchange(relay, receiver);
    }
    world.restore(relay);
    world.drop_packets();
    world.reset_ledger(&[[PAYER, RELAY_1], [RELAY_1, RELAY_2], [RELAY_2, PAYEE]]);
    world.sync_ledger(offerer);
    world.reboot(offerer);
    world.retransmit(relay);
    world.exchange(relay, receiver);
    run_ledger_syncs(world, &[offerer, relay]);
    world.complete_recovery();
}

#[test]
fn payer_returns_the_proof_that_a_restored_relay_has_lost() {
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
fn relay_returns_the_claim_that_the_restored_next_relay_has_lost() {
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

#[test]
fn payer_returns_the_proof_of_a_channel_that_the_ledger_has_lost() {
    let mut world = create_line();
    world.pay(&[PAYER, RELAY_1], 1);
    world.deliver_all();
    world.close_channel(PAYER, RELAY_1, false);
    world.deliver_all();
    world.sync_with_honest_nodes();
    let backup = world.clone();
    world.open_channel([PAYER, RELAY_1]);
    world.deliver_all();
    world.pay(&PATH, AMOUNT);
    world.deliver_channel_messages();
    world.deliver_one(PAYEE, Kind::Accept);
    world.deliver_one(PAYER, Kind::Secret);
    world.exchange(RELAY_2, PAYEE);
    world.drop_packets();
    // The payer submits last, and gets the statement of an outcome with a pending lock.
    world.close_channel(RELAY_1, PAYER, true);
    world.close_channel(PAYER, RELAY_1, true);
    run_ledger_syncs(&mut world, &[PAYER, RELAY_1]);
    world.back_up(RELAY_1);
    for _ in 0..3 {
        world.reboot(RELAY_1);
        run_ledger_syncs(&mut world, &[RELAY_1, PAYER]);
        world.exchange(RELAY_1, RELAY_2);
    }
    let get_balance = |world: &World, node| {
        let key = world.get_identity(node).key();
        world.get_ledger().get_balance(&key).0
    };
    let [payer_balance, relay_balance] = [PAYER, RELAY_1].map(|node| get_balance(&backup, node));
    let lock_amount = PAID[PAYER].unsigned_abs();
    world.restore(RELAY_1);
    world.drop_packets();
    world.restore_ledger(&backup);
    world.sync_ledger(PAYER);
    world.end_recovery();
    // The books have both deposits of the channel.
    [PAYER, RELAY_1].into_iter().for_each(|node| world.fund_account(node, DEPOSIT, 0));
    assert_eq!(
        get_balance(&world, PAYER),
        payer_balance + DEPOSIT - lock_amount,
        "the channel is missing"
    );
    world.retransmit(RELAY_1);
    world.exchange(RELAY_1, RELAY_2);
    run_ledger_syncs(&mut world, &[RELAY_1, PAYER]);
    let balance = get_balance(&world, RELAY_1);
    assert_eq!(
        balance,
        relay_balance + DEPOSIT + lock_amount,
        "the relay has released a paid lock"
    );
}
