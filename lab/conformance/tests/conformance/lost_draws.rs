//! A voucher with several draws whose beneficiary loses its disk (V16c, V16d).

use meshpay_conformance::{DAY, Kind, LIFETIME, NodeIndex, Setup, Status, World};
use meshpay_protocol::Defect;
use meshpay_protocol::ledger::Action;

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
    let mut world = World::new(&Setup::build_graph(&[[0, 1], [1, 2], ENDS]));
    world.reserve(&FUNDING_PATH, CAPACITY);
    world.deliver_all();
    world.set_clock_offset(FUNDER, (offset_days * DAY).as_secs().cast_signed());
    world.reserve(later_path, CAPACITY);
    world.set_clock_offset(FUNDER, 0);
    world.deliver_matching(|packet| {
        is_countersigned || (packet.sender, packet.receiver) != (BENEFICIARY, RELAY)
    });
    world.drop_packets();
    world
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

/// Both last hops resume after the disk loss and the expiry, and the beneficiary then reboots.
fn assert_paid_after_late_resumes(mut world: World) {
    pay_without_receipt(&mut world);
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
    assert_paid_after_late_resumes(create_with_two_reservations(&ENDS, 0, true));
}

/// A known issue (`journal/decisions/related-draws.md`).
#[test]
#[should_panic(expected = "FailedButPaid")]
fn lost_commit_of_release_0_4_is_paid_although_its_draws_are_unrelated() {
    let mut world = create_with_two_reservations(&ENDS, 6, true);
    world.reboot_with_defect(FUNDER, Defect::UnrelatedDraws);
    world.deliver_all();
    assert_paid_after_late_resumes(world);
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
