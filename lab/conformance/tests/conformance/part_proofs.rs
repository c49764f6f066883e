//! A saved payer files the proof of each part that a relay has lost (L3).

use meshpay_conformance::{Packet, Status};

use crate::filings::pass_intervals;
use crate::split::create_committed_parts;
use crate::*;

/// Both relays have countersigned their part, and `relay` has lost its disk before it passed that on.
/// Returns the undelivered receipt.
fn create_wiped_relay(relay: NodeIndex) -> (World, Packet) {
    let (mut world, secrets) = create_committed_parts();
    world.deliver(&secrets);
    world.deliver_matching(|packet| !packet.involves(PAYER));
    let receipt = world.take_packet(PAYEE, Kind::Receipt);
    world.wipe(relay);
    world.drop_packets();
    (world, receipt)
}

#[test]
fn saved_payer_files_the_proof_of_each_part() {
    for [relay, other_relay] in [[RELAY_1, RELAY_2], [RELAY_2, RELAY_1]] {
        for is_saved_by_settlement in [false, true] {
            let (mut world, receipt) = create_wiped_relay(relay);
            if is_saved_by_settlement {
                world.exchange(PAYER, other_relay);
            }
            world.deliver(&receipt);
            assert_eq!(world.get_status(PAYMENT), Some(Status::Saved));
            world.reboot(PAYER);
            pass_intervals(&mut world, 4, &[PAYER, RELAY_1, RELAY_2]);
            assert_eq!(world.assert_heals(), PAID);
        }
    }
}

#[test]
fn payer_keeps_no_proof_of_a_settled_part() {
    let record_counts = [true, false].map(|has_receipt| {
        let (mut world, receipt) = create_wiped_relay(RELAY_1);
        for _ in 0..2 {
            if has_receipt {
                world.deliver(&receipt);
            }
            world.run_until_stable(Packet::is_channel_message).unwrap();
        }
        assert_eq!(PATH.map(|node| world.compute_gain(node)), PAID);
        world.count_records(PAYER)
    });
    // A payment that a settlement saves also stores that part's secret.
    assert_eq!(record_counts[0] + 1, record_counts[1]);
}

/// A known issue (`journal/bugs/relay-loses-proof.md`).
#[test]
#[should_panic(expected = "the relay is paid for its part")]
fn part_is_paid_although_the_receipt_is_lost_and_the_payee_stays_off_the_ledger() {
    let (mut world, _) = create_wiped_relay(RELAY_1);
    world.exchange(PAYER, RELAY_2);
    assert_eq!(world.get_status(PAYMENT), Some(Status::Saved));
    pass_intervals(&mut world, 4, &[PAYER, RELAY_1, RELAY_2]);
    world.exchange(RELAY_1, PAYEE);
    assert_eq!(world.compute_gain(RELAY_1), PAID[RELAY_1], "the relay is paid for its part");
}

#[test]
fn wiped_payee_settles_on_its_open_channel_with_the_filed_secrets() {
    let mut world = crate::split::create_half_settled();
    world.wipe(PAYEE);
    world.exchange(PAYER, RELAY_1);
    world.reboot(PAYER);
    world.run_until_stable(|packet| !packet.involves(PAYER)).unwrap();
    pass_intervals(&mut world, 1, &PATH);
    world.run_until_stable(Packet::is_channel_message).unwrap();
    assert_eq!(PATH.map(|node| world.compute_gain(node)), PAID);
}

#[test]
fn saved_payment_is_paid_whole_although_its_wiped_payee_reaches_only_the_ledger() {
    for has_contact in [true, false] {
        let mut world = crate::split::create_half_settled();
        world.wipe(PAYEE);
        world.exchange(PAYER, RELAY_1);
        assert_eq!(world.get_status(PAYMENT), Some(Status::Saved));
        if has_contact {
            world.run_until_stable(|_| true).unwrap();
        }
        pass_intervals(&mut world, 5, &PATH);
        world.run_until_stable(|_| true).unwrap();
        let gain = world.compute_gain(PAYEE);
        assert_eq!(gain, PAID[PAYEE], "the payee has the whole amount, has_contact: {has_contact}");
    }
}

/// A known issue (`journal/bugs/part-without-its-secret.md`).
#[test]
#[should_panic(expected = "the payee has the whole amount")]
fn saved_payment_is_paid_whole_although_payer_and_payee_lose_the_secrets() {
    let mut world = crate::split::create_half_settled();
    world.exchange(PAYER, RELAY_1);
    assert_eq!(world.get_status(PAYMENT), Some(Status::Saved));
    [PAYER, PAYEE].into_iter().for_each(|node| world.wipe(node));
    pass_intervals(&mut world, 5, &PATH);
    assert_eq!(world.compute_gain(PAYEE), PAID[PAYEE], "the payee has the whole amount");
}

/// The payee is wiped, and each of `nodes` syncs with the ledger every 29 days, in that order.
fn assert_paid_whole_after_months_apart(mut world: World, nodes: &[NodeIndex]) {
    world.wipe(PAYEE);
    pass_intervals(&mut world, 6, nodes);
    assert_eq!(world.get_status(PAYMENT), Some(Status::Saved));
    world.run_until_stable(|_| true).unwrap();
    assert_eq!(world.compute_gain(PAYEE), PAID[PAYEE], "the payee has the whole amount");
}

#[test]
fn payment_that_is_saved_late_is_paid_whole_although_its_payee_is_wiped() {
    for nodes in [[PAYEE, RELAY_2, PAYER, RELAY_1], [PAYEE, RELAY_2, RELAY_1, PAYER], PATH] {
        assert_paid_whole_after_months_apart(crate::split::create_half_settled(), &nodes);
    }
}

#[test]
fn payment_that_is_saved_late_is_paid_whole_although_its_payee_has_an_old_disk() {
    let (mut world, secrets) = create_committed_parts();
    world.back_up(PAYEE);
    world.deliver(&secrets);
    world.exchange(RELAY_1, PAYEE);
    world.drop_packets();
    world.restore(PAYEE);
    pass_intervals(&mut world, 6, &[PAYEE, RELAY_2, PAYER, RELAY_1]);
    assert_eq!(world.get_status(PAYMENT), Some(Status::Saved));
    assert_eq!(world.assert_heals(), PAID);
}

/// A known issue (`journal/bugs/part-of-a-payment-saved-late.md`).
#[test]
#[should_panic(expected = "the payee has the whole amount")]
fn payment_whose_first_part_settles_late_is_paid_whole_although_its_payee_is_wiped() {
    let nodes = [PAYEE, RELAY_2, PAYER, RELAY_1];
    let (mut world, secrets) = create_committed_parts();
    world.reboot(PAYEE);
    world.run_until_stable(Packet::is_channel_message).unwrap();
    pass_intervals(&mut world, 1, &nodes);
    world.deliver(&secrets);
    world.exchange(RELAY_1, PAYEE);
    world.drop_packets();
    assert_paid_whole_after_months_apart(world, &nodes);
}

#[test]
fn secrets_with_a_receipt_replace_those_of_a_committed_payer() {
    let mut world = crate::split::create_half_settled();
    world.wipe(PAYEE);
    world.advance_time(meshpay_conformance::DAY);
    world.sync_ledger(PAYER);
    world.drop_packets();
    // The first relay is paid before it syncs, so it files no proof.
    world.exchange(PAYER, RELAY_1);
    world.exchange(RELAY_2, PAYEE);
    [PAYER, PAYEE].into_iter().for_each(|node| world.sync_ledger(node));
    world.exchange(RELAY_2, PAYEE);
    assert_eq!(count_locks(&world, RELAY_2, PAYEE), 0);
    assert_eq!(world.assert_heals(), PAID);
}
