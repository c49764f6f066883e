//! Payments between nodes whose wall clocks disagree (P3, L5).

use std::time::Duration;

use meshpay_conformance::{DAY, Forgery, START, Status, TIMEOUT};
use meshpay_protocol::state::Operation::Add;

use crate::*;

const WEEK_S: i64 = 7 * DAY.as_secs() as i64;
/// Makes a wall clock show January 1970.
const RESET_S: i64 = -START.0.cast_signed();

#[track_caller]
fn assert_payment_succeeds(mut world: World, description: &str) {
    world.pay(&PATH, AMOUNT);
    world.deliver_all();
    assert_eq!(world.get_status(PAYMENT), Some(Status::Saved), "{description}\n{world:?}");
}

/// Boots each node with its offset, and lets the channels resume.
fn boot_with_offsets(mut world: World, offsets_s: [i64; 4]) -> World {
    for (node, offset_s) in PATH.into_iter().zip(offsets_s) {
        world.set_clock_offset(node, offset_s);
        world.reboot(node);
    }
    world.deliver_all();
    world
}

#[test]
fn payment_succeeds_with_every_combination_of_wrong_clocks() {
    const OFFSETS_S: [i64; 4] = [-WEEK_S, 45, WEEK_S, RESET_S];
    let mut world = create_line();
    // The ledger was last reached a week ago.
    world.advance_time(7 * DAY);
    for combination in 0..256 {
        let offsets_s = PATH.map(|node| OFFSETS_S[combination >> (2 * node) & 3]);
        let description = format!("offsets {offsets_s:?}");
        assert_payment_succeeds(boot_with_offsets(world.clone(), offsets_s), &description);
    }
}

/// Each node boots with the true time, the time at which its power failed, or none.
#[test]
fn payment_succeeds_after_ten_days_without_power_with_any_clocks() {
    const OFFSETS_S: [i64; 3] = [0, -10 * DAY.as_secs().cast_signed(), RESET_S];
    for sync_age in [10 * DAY, 29 * DAY] {
        for requesters in [&[][..], &[PAYER], &[RELAY_1], &[PAYEE]] {
            let mut world = create_line();
            world.advance_time(sync_age);
            for combination in 0..81 {
                let offsets_s =
                    PATH.map(|node| OFFSETS_S[combination / 3_usize.pow(node as u32) % 3]);
                let mut world = boot_with_offsets(world.clone(), offsets_s);
                requesters.iter().for_each(|node| world.sync_ledger(*node));
                world.deliver_all();
                let description =
                    format!("{sync_age:?}, offsets {offsets_s:?}, synced {requesters:?}");
                assert_payment_succeeds(world, &description);
            }
        }
    }
}

#[test]
fn node_with_a_reset_clock_pays_relays_and_receives_after_a_month_without_the_ledger() {
    let mut world = create_line();
    world.advance_time(29 * DAY);
    for reset_node in PATH {
        let offsets_s = PATH.map(|node| if node == reset_node { RESET_S } else { 0 });
        let description = format!("node {reset_node} is reset");
        assert_payment_succeeds(boot_with_offsets(world.clone(), offsets_s), &description);
    }
}

#[test]
fn payment_succeeds_after_the_ledger_ran_ahead() {
    for requesters in [&PATH[..], &[PAYER], &[RELAY_2, PAYEE]] {
        let mut world = create_line();
        world.advance_ledger_time(Duration::from_hours(2));
        requesters.iter().for_each(|node| world.sync_ledger(*node));
        assert_payment_succeeds(world.clone(), "in the boot of the visit");
        assert_payment_succeeds(boot_with_offsets(world, [0; 4]), "after a boot");
    }
}

#[test]
fn lock_that_is_late_is_not_forwarded_whatever_the_clocks_show() {
    for offset_s in [-WEEK_S, 0, WEEK_S] {
        let mut world = boot_with_offsets(create_line(), [0, 0, offset_s, 0]);
        world.pay(&PATH, AMOUNT);
        // Neither hop takes the whole timeout, but both together do.
        world.advance_time(TIMEOUT * 2 / 3);
        world.deliver_one(PAYER, Kind::Update);
        world.advance_time(TIMEOUT * 2 / 3);
        world.deliver_all();
        assert_eq!(count_added_locks(&world, RELAY_1, RELAY_2), 1);
        assert_eq!(count_added_locks(&world, RELAY_2, PAYEE), 0);
        assert_eq!(world.assert_heals(), REFUNDED);
    }
}

#[test]
fn relay_refuses_a_date_outside_the_tolerance() {
    for (offset_day_count, forwarded_count) in [(-16, 0), (16, 1), (18, 0)] {
        let mut world = create_line();
        let (lock, ..) = world.forge_lock_with(&PATH, AMOUNT, 1, |terms| {
            let offset_s = offset_day_count * DAY.as_secs().cast_signed();
            terms.deadline.0 = terms.deadline.0.saturating_add_signed(offset_s);
        });
        world.deliver_forged_list([PAYER, RELAY_1], Forgery::Concurrent, &[Add(lock)]);
        assert_eq!(count_locks(&world, RELAY_1, RELAY_2), forwarded_count);
    }
}

/// A known issue: the peers' time counts only up to 45 days after the last signed time.
#[test]
#[should_panic(expected = "the payer's clock is reset")]
fn node_with_a_reset_clock_pays_after_66_days_without_the_ledger() {
    let mut world = create_line();
    world.advance_time(66 * DAY);
    PATH[1..].iter().for_each(|node| world.sync_ledger(*node));
    assert_payment_succeeds(boot_with_offsets(world.clone(), [0; 4]), "every clock is correct");
    let world = boot_with_offsets(world, [RESET_S, 0, 0, 0]);
    assert_payment_succeeds(world, "the payer's clock is reset");
}

/// The payer has no signed time, so it dates its lock by its reset clock. The payee first sees the lock in a resume.
#[test]
fn recovered_lock_with_a_date_of_1970_is_not_committed() {
    let mut world = World::new(&Setup::build_line(2));
    world.set_clock_offset(0, RESET_S);
    world.restore_key(0);
    world.deliver_matching(|packet| packet.get_kind() != Kind::Handshake);
    let payment = world.pay(&[0, 1], AMOUNT);
    while world.get_channel(0, 1).locks.is_empty() {
        let packets = world.take_packets(|_| true);
        assert!(!packets.is_empty(), "the payer has signed no lock");
        packets.iter().for_each(|packet| world.deliver(packet));
    }
    world.drop_packets();
    world.reboot(1);
    world.deliver_matching(|packet| packet.get_kind() != Kind::Secret);
    assert_ne!(world.get_status(payment), Some(Status::Committed));
    assert_eq!(world.assert_heals(), [0, 0]);
}

#[test]
fn date_that_a_node_learns_after_a_resume_reaches_its_peers() {
    let mut world = create_line();
    world.advance_time(20 * DAY);
    let mut world = boot_with_offsets(world, [RESET_S; 4]);
    world.set_clock_offset(PAYEE, 0);
    world.reboot(PAYEE);
    world.deliver_all();
    assert_payment_succeeds(world, "only the payee has a set clock");
}
