//! A voucher with several draws whose beneficiary loses its disk (V16c to V16f).

use meshpay_conformance::{DAY, Kind, LIFETIME, NodeIndex, Setup, Status, World};
use meshpay_protocol::ledger::Action;
use meshpay_protocol::{ChannelPhase, Defect};

use crate::PAYMENT;
use crate::filed_commits::run_partition;
use crate::funding::*;

/// Needs both reservations.
const CENTS: u64 = CAPACITY + 3;

/// The days of each node's first ledger sync in a partition.
const SYNC_OFFSETS: [[u32; 3]; 9] = [
    [28, 27, 26],
    [25, 22, 21],
    [0, 1, 0],
    [28, 0, 28],
    [0, 28, 27],
    [14, 14, 2],
    [2, 15, 3],
    [7, 3, 14],
    [15, 5, 3],
];

/// Opens one reservation along [`FUNDING_PATH`], and one along `later_path` whose funder's clock is
/// `offset_days` ahead. The beneficiary's messages to the relay about the second are delivered only with
/// `is_countersigned`.
fn create_with_two_reservations(
    later_path: &[NodeIndex],
    offset_days: u32,
    is_countersigned: bool,
) -> World {
    let mut world = create_triangle();
    reserve_twice(&mut world, [&FUNDING_PATH, later_path], offset_days, is_countersigned);
    world
}

fn create_triangle() -> World {
    World::new(&Setup::build_graph(&[[0, 1], [1, 2], ENDS]))
}

/// As [`create_with_two_reservations`], along any two paths of `world`.
fn reserve_twice(
    world: &mut World,
    [earlier_path, later_path]: [&[NodeIndex]; 2],
    offset_days: u32,
    is_countersigned: bool,
) {
    world.reserve(earlier_path, CAPACITY);
    world.deliver_all();
    world.set_clock_offset(FUNDER, (offset_days * DAY).as_secs().cast_signed());
    world.reserve(later_path, CAPACITY);
    world.set_clock_offset(FUNDER, 0);
    world.deliver_matching(|packet| {
        is_countersigned || (packet.sender, packet.receiver) != (BENEFICIARY, RELAY)
    });
    world.drop_packets();
}

/// The beneficiary shows the sale, and its receipt and claims are lost in flight.
fn pay_without_receipt(world: &mut World) {
    world.pay_by_voucher(ENDS, CENTS, None);
    world.deliver_one(FUNDER, Kind::Funder);
    world.deliver_one(BENEFICIARY, Kind::Beneficiary);
    world.deliver_matching(|packet| packet.sender == FUNDER);
    assert_eq!(world.count_sales(PAYMENT), 1);
    world.drop_packets();
}

fn assert_paid_after_each_partition(world: &World) {
    for offset_days in SYNC_OFFSETS {
        let mut world = world.clone();
        run_partition(&mut world, offset_days);
        assert_eq!(
            world.assert_heals()[BENEFICIARY],
            CENTS.cast_signed(),
            "offset_days is {offset_days:?}"
        );
    }
}

#[test]
fn voucher_does_not_draw_on_two_last_hops_with_different_expiries() {
    let mut world = create_with_two_reservations(&ENDS, 6, true);
    world.pay_by_voucher(ENDS, CENTS, None);
    assert!(world.get_packets().iter().all(|packet| packet.get_kind() != Kind::Funder));
    let payment = world.pay_by_voucher(ENDS, CAPACITY, None);
    world.deliver_matching(is_direct);
    assert_eq!(world.get_status(payment), Some(Status::Saved));
}

#[test]
fn reservation_gives_up_a_fourteenth_of_its_lifetime_to_share_an_expiry() {
    for (delay, is_shared) in [(LIFETIME / 15, true), (LIFETIME / 13, false)] {
        let mut world = create_open(3);
        world.advance_time(delay);
        world.reserve(&FUNDING_PATH, CAPACITY);
        let [first, second] =
            [0, 1].map(|index| world.get_reservation(FUNDER, index).unwrap().expiry);
        assert_eq!(first == second, is_shared);
    }
}

#[test]
fn lost_commit_is_paid_although_its_draws_expire_on_different_days() {
    for (offset_days, is_countersigned) in [(6, true), (14, true), (14, false)] {
        let mut world = create_with_two_reservations(&FUNDING_PATH, offset_days, is_countersigned);
        pay_without_receipt(&mut world);
        world.wipe(BENEFICIARY);
        assert_paid_after_each_partition(&world);
    }
}

/// The beneficiary loses its disk. Both last hops resume after the expiry, and the beneficiary then reboots.
fn assert_paid_after_late_resumes(mut world: World) {
    world.wipe(BENEFICIARY);
    world.advance_time(7 * DAY);
    for offerer in [FUNDER, RELAY] {
        world.sync_ledger(offerer);
        world.exchange(offerer, BENEFICIARY);
    }
    world.reboot(BENEFICIARY);
    assert_paid_after_each_partition(&world);
}

#[test]
fn lost_commit_is_paid_over_two_last_hops_with_one_expiry() {
    let mut world = create_with_two_reservations(&ENDS, 0, true);
    pay_without_receipt(&mut world);
    assert_paid_after_late_resumes(world);
}

/// The beneficiary has shown the sale of a voucher of release 0.4. Its draw along the second of `paths`
/// expires `offset_days` after the other.
fn create_with_legacy_sale(paths: [&[NodeIndex]; 2], offset_days: u32) -> World {
    let mut world = create_triangle();
    world.run_before_upgrade(|world| {
        reserve_twice(world, paths, offset_days, true);
        pay_without_receipt(world);
    });
    world
}

#[test]
fn lost_commit_of_release_0_4_is_paid_although_its_draws_are_unrelated() {
    assert_paid_after_late_resumes(create_with_legacy_sale([&FUNDING_PATH, &ENDS], 6));
}

#[test]
fn lost_commit_of_release_0_4_is_paid_although_only_filed_states_show_its_locks() {
    for paths in [[&FUNDING_PATH[..], &ENDS], [&ENDS, &FUNDING_PATH]] {
        let mut world = create_with_legacy_sale(paths, 14);
        world.wipe(BENEFICIARY);
        assert_paid_after_each_partition(&world);
    }
}

#[test]
fn relay_forwards_no_new_lock_of_release_0_4() {
    let mut world = create_triangle();
    world.reboot_with_defect(FUNDER, Defect::LegacyReservations);
    world.deliver_all();
    world.reserve(&FUNDING_PATH, CAPACITY);
    world.deliver_all();
    assert_eq!(world.list_funding_locks(RELAY, BENEFICIARY), []);
    assert_eq!(world.assert_heals(), [0, 0, 0]);
}

/// A request is built with the time of the previous sync, at which the later lock had not expired.
#[test]
fn offerer_without_a_signature_closes_in_its_first_sync_from_day_16() {
    let mut world = create_with_two_reservations(&FUNDING_PATH, 14, false);
    pay_without_receipt(&mut world);
    world.advance_time(13 * DAY);
    [FUNDER, RELAY].into_iter().for_each(|node| world.sync_ledger(node));
    assert_eq!(world.get_channel(RELAY, BENEFICIARY).phase, ChannelPhase::Open);
    world.advance_time(29 * DAY);
    world.send_one_sync(RELAY, true);
    assert_ne!(world.get_channel(RELAY, BENEFICIARY).phase, ChannelPhase::Open);
}

/// The beneficiary has redeemed only the draw at the relay.
fn create_with_one_redeemed_draw() -> World {
    let mut world = create_with_two_reservations(&ENDS, 0, true);
    pay_without_receipt(&mut world);
    world.exchange(RELAY, BENEFICIARY);
    world.drop_packets();
    world
}

#[test]
fn lost_commit_is_paid_whole_although_only_one_of_its_draws_was_redeemed() {
    let mut world = create_with_one_redeemed_draw();
    world.wipe(BENEFICIARY);
    assert_paid_after_each_partition(&world);
}

#[test]
fn ledger_completes_a_claim_that_was_filed_before_the_commit() {
    let mut world = create_with_one_redeemed_draw();
    let entry = world.list_funding_locks(RELAY, BENEFICIARY).remove(0);
    let condition = world.list_funding_locks(FUNDER, BENEFICIARY)[0].lock.condition;
    world.wipe(BENEFICIARY);
    let filing = Action::FileClaim { condition: entry.lock.condition, claim: entry.claim.unwrap() };
    assert_eq!(world.submit_actions(RELAY, vec![filing]).rejections, []);
    world.send_one_sync(FUNDER, false);
    let view = world.submit_actions(RELAY, vec![Action::QueryFilings { condition }]);
    assert!(view.funding_filings[0].claim.is_some());
}
