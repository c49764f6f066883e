//! Locks that are open again after the ledger has lost records.

use meshpay_conformance::{DAY, TIMEOUT};

use crate::funding::{BENEFICIARY, FUNDER, RELAY, create_open, is_direct, save_voucher};
use crate::*;

const CHANNELS: [[NodeIndex; 2]; 3] = [[PAYER, RELAY_1], [RELAY_1, RELAY_2], [RELAY_2, PAYEE]];

fn run_visits(world: &mut World) {
    (0..3).for_each(|_| world.visit_with_honest_nodes());
}

fn close_last_hop(world: &mut World) {
    world.close_channel(PAYEE, RELAY_2, true);
    world.close_channel(RELAY_2, PAYEE, true);
    run_visits(world);
}

#[test]
fn relay_keeps_its_incoming_lock_while_a_void_channel_can_be_funded_again() {
    let mut world = create_committed();
    let secret = world.take_packet(PAYER, Kind::Secret);
    world.reset_ledger(&CHANNELS[..2]);
    world.visit_ledger(RELAY_2);
    assert_eq!(count_locks(&world, RELAY_2, PAYEE), 0, "the channel is not void");
    world.deliver_matching(|packet| !packet.involves(PAYEE));
    world.reset_ledger(&CHANNELS);
    run_visits(&mut world);
    world.deliver(&secret);
    world.run_until_stable(|_| true).unwrap();
    assert_eq!(PATH.map(|node| world.compute_gain(node)), PAID);
}

#[test]
fn repeated_close_refunds_a_refunded_lock() {
    let mut world = create_committed();
    let secret = world.take_packet(PAYER, Kind::Secret);
    close_last_hop(&mut world);
    world.advance_time(100 * TIMEOUT);
    run_visits(&mut world);
    world.deliver_channel_messages();
    assert_eq!(count_locks(&world, PAYER, RELAY_1), 0);
    world.drop_packets();
    world.reset_ledger(&CHANNELS);
    world.visit_ledger(PAYEE);
    world.reboot(PAYEE);
    run_visits(&mut world);
    world.deliver(&secret);
    run_visits(&mut world);
    assert_eq!(PATH.map(|node| world.compute_gain(node)), REFUNDED);
}

#[test]
fn repeated_close_pays_a_paid_lock() {
    let mut world = create_committed();
    let secret = world.take_packet(PAYER, Kind::Secret);
    close_last_hop(&mut world);
    world.deliver(&secret);
    run_visits(&mut world);
    world.run_until_stable(|_| true).unwrap();
    assert_eq!(PATH.map(|node| world.compute_gain(node)), PAID);
    world.reset_ledger(&CHANNELS);
    world.visit_ledger(PAYEE);
    world.reboot(PAYEE);
    run_visits(&mut world);
    assert_eq!(PATH.map(|node| world.compute_gain(node)), PAID);
    assert_eq!(world.count_sales(PAYMENT), 1);
}

/// The relay closes the funder's channel without the funder, and resolves its pending locks.
fn close_without_funder(world: &mut World) {
    world.close_channel(RELAY, FUNDER, true);
    for delay in [TIMEOUT, 16 * DAY, 16 * DAY] {
        world.advance_time(delay);
        (0..3).for_each(|_| world.visit_ledger(RELAY));
    }
    world.exchange(RELAY, BENEFICIARY);
    (0..3).for_each(|_| world.visit_ledger(RELAY));
}

#[test]
fn repeated_close_pays_a_funding_lock_whose_next_hop_was_dropped() {
    let mut world = create_open(3);
    save_voucher(&mut world, 4);
    world.close_reservation(FUNDER, 0);
    world.deliver_matching(is_direct);
    close_without_funder(&mut world);
    // The fence of a boot takes the drop along.
    world.reboot(RELAY);
    world.visit_ledger(RELAY);
    world.exchange(RELAY, BENEFICIARY);
    assert!(world.list_funding_locks(RELAY, BENEFICIARY).is_empty());
    assert_eq!([RELAY, BENEFICIARY].map(|node| world.compute_gain(node)), [0, 4]);

    world.reset_ledger(&[[FUNDER, RELAY], [RELAY, BENEFICIARY]]);
    world.visit_ledger(RELAY);
    world.reboot(RELAY);
    close_without_funder(&mut world);
    assert_eq!([RELAY, BENEFICIARY].map(|node| world.compute_gain(node)), [0, 4]);
}
