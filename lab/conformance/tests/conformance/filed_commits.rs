//! A commit at the ledger: the lock that its last hop shows, and the claim that the ledger holds (V14).

use meshpay_conformance::{DAY, Kind, NodeIndex, Setup, Status, World};
use meshpay_protocol::ledger::Action;
use meshpay_protocol::message::FunderRequest;
use meshpay_protocol::{Activity, ChannelPhase, Defect, FundingLimits, Identity};

use crate::PAYMENT;
use crate::funding::*;
use crate::voucher::commit_voucher;

/// Lets 120 days pass without a message. Each node syncs with the ledger every 29 days, from its offset on.
pub fn run_partition(world: &mut World, offset_days: [u32; 3]) {
    for day in 0..120 {
        world.advance_time(DAY);
        for node in FUNDING_PATH.into_iter().filter(|node| day % 29 == offset_days[*node]) {
            world.sync_ledger(node);
        }
        world.drop_packets();
    }
}

#[test]
fn lost_commit_is_paid_in_each_order_of_syncs() {
    for path in [&FUNDING_PATH[..], &ENDS] {
        for lose_disk in [World::wipe as fn(&mut World, NodeIndex), World::restore] {
            for offset_days in [[28, 27, 26], [0, 1, 0], [28, 0, 28], [0, 28, 27]] {
                let mut world = World::new(&Setup::build_graph(&[[0, 1], [1, 2], ENDS]));
                world.reserve(path, CAPACITY);
                world.deliver_all();
                world.back_up(BENEFICIARY);
                let [_, commit] = commit_voucher(&mut world, 4, None);
                world.deliver(&commit);
                lose_disk(&mut world, BENEFICIARY);
                run_partition(&mut world, offset_days);
                assert_eq!(world.assert_heals(), [-4, 0, 4]);
            }
        }
    }
}

/// The queries for filings that one role sends in one sync.
const QUERY_COUNT: usize = 1024;

/// Opens [`QUERY_COUNT`] reservations along `other_paths`, and a later one whose commit the beneficiary
/// takes and then loses by `lose_disk`. Checks that it is paid after a partition of 116 days.
fn check_commit_behind_other_locks(
    other_paths: [&[NodeIndex]; 4],
    lose_disk: fn(&mut World, usize),
) {
    let hops = [&FUNDING_PATH[..]].into_iter().chain(other_paths).flat_map(|it| it.windows(2));
    let channels = Vec::from_iter(hops.map(|hop| [hop[0], hop[1]]));
    let funding =
        FundingLimits { max_channel_percent: 100, max_funder_percent: 100, ..Default::default() };
    let mut world = World::new(&Setup { funding, ..Setup::build_graph(&channels) });
    for path in other_paths {
        let lock_count = QUERY_COUNT / other_paths.len();
        (0..lock_count).for_each(|_| _ = world.reserve(path, 1));
        world.deliver_channel_messages();
        let [.., offerer, receiver] = *path else { unreachable!() };
        assert_eq!(world.list_funding_locks(offerer, receiver).len(), lock_count);
    }
    world.drop_packets();
    world.advance_time(std::time::Duration::from_secs(60));
    world.reserve(&FUNDING_PATH, CAPACITY);
    world.deliver_matching(|packet| packet.sender.max(packet.receiver) <= BENEFICIARY);
    world.back_up(BENEFICIARY);
    let [_, commit] = commit_voucher(&mut world, 4, None);
    world.deliver(&commit);
    lose_disk(&mut world, BENEFICIARY);
    // The syncs of `run_partition` with the offsets 28, 27 and 26, past the claim expiry.
    for _ in 0..4 {
        for (day_count, node) in [(27, BENEFICIARY), (1, RELAY), (1, FUNDER)] {
            world.advance_time(day_count * DAY);
            world.sync_ledger(node);
            world.drop_packets();
        }
    }
    world.run_until_stable(|packet| packet.sender.max(packet.receiver) <= BENEFICIARY).unwrap();
    assert_eq!(world.get_status(PAYMENT), Some(Status::Saved), "the lost commit is paid in time");
}

#[test]
fn lost_commit_is_paid_behind_a_full_page_of_expired_locks_at_the_relay() {
    let other_paths: [&[_]; 4] = [&[3, RELAY, 4], &[5, RELAY, 6], &[7, RELAY, 8], &[9, RELAY, 10]];
    check_commit_behind_other_locks(other_paths, World::wipe);
}

#[test]
fn lost_commit_is_paid_behind_a_full_page_of_expired_locks_at_the_beneficiary() {
    // These funders precede the last one by address as well as by expiry.
    let get_address = |node: NodeIndex| Identity::from_seed(&[node as u8; 32]).address();
    let mut funders = (3..).filter(|node| get_address(*node) < get_address(FUNDER));
    let other_paths = [(); 4].map(|()| [funders.next().unwrap(), BENEFICIARY]);
    check_commit_behind_other_locks(other_paths.each_ref().map(|it| &it[..]), World::restore);
}

#[test]
fn busy_channel_stays_open_after_a_reboot() {
    let mut world = create_open(3);
    commit_voucher(&mut world, 4, None);
    for day_count in [1, 28, 2] {
        world.advance_time(day_count * DAY);
        world.drop_packets();
        world.sync_ledger(FUNDER);
        world.sync_ledger(RELAY);
        world.pay(&[RELAY, BENEFICIARY], 1);
        world.deliver_matching(|packet| !packet.involves(FUNDER));
    }
    world.reboot(RELAY);
    for _ in 0..2 {
        world.sync_ledger(RELAY);
        assert_eq!(world.get_channel(RELAY, BENEFICIARY).phase, ChannelPhase::Resuming);
    }
    world.exchange(RELAY, BENEFICIARY);
    assert_eq!(world.get_channel(RELAY, BENEFICIARY).phase, ChannelPhase::Open);
}

#[test]
fn channel_stays_open_without_a_commit_or_after_an_exchange_or_the_beneficiarys_sync() {
    for (has_commit, has_exchange, has_sync) in
        [(false, false, false), (true, true, false), (true, false, true)]
    {
        let mut world = create_open(3);
        if has_commit {
            commit_voucher(&mut world, 4, None);
        }
        for day_count in [1, 28, 2] {
            world.advance_time(day_count * DAY);
            world.drop_packets();
            world.sync_ledger(FUNDER);
            world.sync_ledger(RELAY);
            assert_eq!(world.get_channel(RELAY, BENEFICIARY).phase, ChannelPhase::Open);
            if has_exchange {
                let payment = world.pay(&[RELAY, BENEFICIARY], 1);
                world.deliver_matching(|packet| !packet.involves(FUNDER));
                assert_eq!(world.get_status(payment), Some(Status::Saved));
            }
            if has_sync {
                world.sync_ledger(BENEFICIARY);
            }
        }
        assert_eq!(world.get_channel(FUNDER, RELAY).phase, ChannelPhase::Open);
        world.assert_heals();
        assert!(!has_commit || world.get_status(PAYMENT) == Some(Status::Saved));
    }
}

/// The beneficiary pays a commit over `path` and loses its disk. After the expiry it resumes the last hop,
/// and reboots before it has the commit again.
fn create_with_unresumed_lock(path: &[NodeIndex]) -> World {
    let mut world = World::new(&Setup::build_graph(&[[0, 1], [1, 2], ENDS]));
    world.reserve(path, CAPACITY);
    world.deliver_all();
    let [_, commit] = commit_voucher(&mut world, 4, None);
    world.deliver(&commit);
    world.drop_packets();
    world.wipe(BENEFICIARY);
    world.advance_time(DAY);
    let offerer = path[path.len() - 2];
    world.sync_ledger(offerer);
    world.exchange(offerer, BENEFICIARY);
    world.reboot(BENEFICIARY);
    world.drop_packets();
    world
}

#[test]
fn lost_commit_is_paid_although_the_beneficiary_reboots_between_its_only_resume_and_the_filing() {
    for path in [&FUNDING_PATH[..], &ENDS] {
        for offset_days in [[28, 27, 26], [0, 1, 0], [28, 0, 28], [0, 28, 27]] {
            let mut world = create_with_unresumed_lock(path);
            run_partition(&mut world, offset_days);
            assert_eq!(world.assert_heals(), [-4, 0, 4]);
        }
    }
}

/// Lets the beneficiary leave its claim at the ledger, while its last hop is not paid out.
fn create_with_held_claim() -> World {
    let mut world = create_with_unresumed_lock(&FUNDING_PATH);
    for _ in 0..2 {
        world.advance_time(29 * DAY);
        FUNDING_PATH.into_iter().for_each(|node| world.sync_ledger(node));
    }
    world.advance_time(3 * DAY);
    world.sync_ledger(BENEFICIARY);
    world.drop_packets();
    world
}

#[test]
fn held_claim_is_secret_until_the_last_hop_is_paid_out() {
    let mut world = create_with_held_claim();
    let condition = world.list_funding_locks(RELAY, BENEFICIARY)[0].lock.condition;
    let has_claim = |world: &mut World| {
        let view = world.submit_actions(FUNDER, vec![Action::QueryFilings { condition }]);
        view.funding_filings[0].claim.is_some()
    };
    assert!(!has_claim(&mut world));
    world.sync_ledger(RELAY);
    assert!(has_claim(&mut world));
}

#[test]
fn sale_is_shown_although_the_beneficiary_loses_its_disk_beside_a_held_claim() {
    for offset_days in [[28, 27, 26], [0, 1, 0], [28, 0, 28], [0, 27, 26]] {
        let mut world = create_with_held_claim();
        world.wipe(BENEFICIARY);
        run_partition(&mut world, offset_days);
        assert_eq!(world.compute_gain(BENEFICIARY), 4);
        let sale_count = world.list_activities(BENEFICIARY).into_iter().filter(is_sale).count();
        assert_eq!(sale_count, 1, "offset_days is {offset_days:?}");
        assert_eq!(world.assert_heals(), [-4, 0, 4]);
    }
}

/// The restored beneficiary has had the funder's answer but not its receipt.
fn create_with_lost_returned_receipt() -> World {
    let mut world = create_with_unresumed_lock(&FUNDING_PATH);
    for _ in 0..2 {
        world.advance_time(29 * DAY);
        FUNDING_PATH.into_iter().for_each(|node| world.sync_ledger(node));
    }
    world.advance_time(3 * DAY);
    world.back_up(BENEFICIARY);
    world.drop_packets();
    [BENEFICIARY, RELAY].into_iter().for_each(|node| world.sync_ledger(node));
    world.deliver_matching(|packet| !packet.involves(BENEFICIARY));
    world.drop_packets();
    world.restore(BENEFICIARY);
    world.deliver_one(BENEFICIARY, Kind::Beneficiary);
    world.deliver_one(FUNDER, Kind::Funder);
    world.drop_packets();
    world
}

fn assert_sale_is_shown_after_healing(mut world: World) {
    assert_eq!(world.assert_heals(), [-4, 0, 4]);
    let sale_count = world.list_activities(BENEFICIARY).into_iter().filter(is_sale).count();
    assert_eq!(sale_count, 1, "the beneficiary shows the sale");
}

#[test]
fn funder_repeats_a_lost_returned_receipt() {
    assert_sale_is_shown_after_healing(create_with_lost_returned_receipt());
}

#[test]
fn sale_is_shown_although_its_returned_receipt_is_lost_before_a_long_partition() {
    let mut world = create_with_lost_returned_receipt();
    run_partition(&mut world, [0, 1, 0]);
    assert_sale_is_shown_after_healing(world);
}

#[test]
fn funder_without_a_record_cannot_abort_a_held_claim() {
    let mut world = create_with_held_claim();
    world.wipe(FUNDER);
    world.reboot(BENEFICIARY);
    world.run_until_stable(|packet| !packet.involves(RELAY)).unwrap();
    world.sync_ledger(RELAY);
    world.sync_ledger(BENEFICIARY);
    assert_eq!(world.list_activities(BENEFICIARY).iter().filter(|it| is_sale(it)).count(), 1);
}

/// The ledger holds the claim of a voucher with two draws. The direct one expires six days later, as in a
/// voucher of release 0.4 or of a dishonest funder.
fn create_with_held_draws() -> World {
    let mut world = World::new(&Setup::build_graph(&[[0, 1], [1, 2], ENDS]));
    world.reboot_with_defect(FUNDER, Defect::UnrelatedDraws);
    for (path, offset_days) in [(&ENDS[..], 6), (&FUNDING_PATH, 0)] {
        world.set_clock_offset(FUNDER, offset_days * DAY.as_secs().cast_signed());
        world.reserve(path, CAPACITY);
        world.deliver_all();
    }
    world.pay_by_voucher(ENDS, CAPACITY + 3, None);
    world.deliver_one(FUNDER, Kind::Funder);
    world.deliver_one(BENEFICIARY, Kind::Beneficiary);
    world.reboot(BENEFICIARY);
    world.pass_sync_interval();
    world.pass_sync_interval();
    world.advance_time(3 * DAY);
    world.sync_ledger(BENEFICIARY);
    world.drop_packets();
    world
}

#[test]
fn funder_without_a_record_cannot_close_the_paid_out_draw_of_a_held_claim() {
    let mut world = create_with_held_draws();
    world.sync_ledger(RELAY);
    world.sync_ledger(BENEFICIARY);
    world.wipe(FUNDER);
    world.run_until_stable(|packet| is_direct(packet) && !packet.involves(RELAY)).unwrap();
    world.advance_time(7 * DAY);
    for node in [BENEFICIARY, FUNDER, BENEFICIARY] {
        world.sync_ledger(node);
    }
    assert_eq!(world.count_sales(PAYMENT), 1);
    assert_eq!(world.assert_heals(), [-14, 1, 13]);
}

#[test]
fn second_voucher_on_a_draw_of_a_held_claim_is_not_paid() {
    let mut world = create_with_held_draws();
    let later_condition = world.get_condition(&ENDS);
    // The later draw is not within the margin yet. Its channel resumes, and the funder closes it.
    world.exchange(FUNDER, BENEFICIARY);
    world.close_channel(FUNDER, BENEFICIARY, true);
    world.sync_ledger(FUNDER);
    world.sync_ledger(BENEFICIARY);
    let commit = FunderRequest::Commit(world.forge_commit(&later_condition, [3, 3], 7));
    let message = world.forge_request(&later_condition, FUNDER, commit);
    world.deliver_forged(FUNDER, BENEFICIARY, message);
    world.drop_packets();
    for node in [RELAY, FUNDER, BENEFICIARY] {
        world.sync_ledger(node);
    }
    assert_eq!(world.get_status(PAYMENT), Some(Status::Saved));
    let amounts = world.list_activities(BENEFICIARY).into_iter().filter_map(|it| match it {
        Activity::Received { receipt, .. } => Some(receipt.terms.amount.0),
        _ => None,
    });
    assert_eq!(Vec::from_iter(amounts), [CAPACITY + 3]);
    assert_eq!(world.assert_heals(), [-14, 1, 13]);
}

fn is_sale(activity: &Activity) -> bool {
    matches!(activity, Activity::Received { .. })
}

#[test]
fn image_shows_no_sale_for_a_commit_whose_lock_a_lost_copy_has_ended() {
    let mut world = create_open(3);
    commit_voucher(&mut world, 4, None);
    world.back_up(BENEFICIARY);
    // The funder is away for too long, and files its commit after the end of the lock.
    for day_count in [29, 3] {
        world.advance_time(day_count * DAY);
        world.drop_packets();
        world.sync_ledger(BENEFICIARY);
    }
    world.deliver_matching(|packet| !packet.involves(FUNDER));
    assert!(world.list_funding_locks(RELAY, BENEFICIARY).iter().all(|entry| entry.is_ended));
    world.sync_ledger(FUNDER);
    world.restore(BENEFICIARY);
    run_partition(&mut world, [28, 27, 26]);
    assert_eq!(world.count_sales(PAYMENT), 0);
    assert_ne!(world.get_status(PAYMENT), Some(Status::Saved));
}

#[test]
fn lost_commit_is_paid_although_it_arrived_after_the_last_exchange() {
    let disk_losses: [fn(&mut World, NodeIndex); 3] =
        [World::wipe, World::restore, World::restore_key];
    for path in [&FUNDING_PATH[..], &ENDS] {
        for lose_disk in disk_losses {
            for offset_days in [[28, 27, 26], [0, 1, 0], [28, 0, 28], [0, 28, 27]] {
                let mut world = World::new(&Setup::build_graph(&[[0, 1], [1, 2], ENDS]));
                world.reserve(path, CAPACITY);
                world.deliver_all();
                // The image lacks the claim that the commit follows.
                world.back_up(BENEFICIARY);
                world.pay_by_voucher(ENDS, 2, None);
                world.deliver_all();
                let [_, commit] = commit_voucher(&mut world, 4, None);
                world.advance_time(DAY);
                let offerer = path[path.len() - 2];
                world.sync_ledger(offerer);
                world.pay(&[BENEFICIARY, offerer], 1);
                world.deliver_matching(|packet| !matches!(packet.get_kind(), Kind::Funder));
                world.deliver(&commit);
                world.drop_packets();
                assert_eq!(world.count_sales(1), 1);
                lose_disk(&mut world, BENEFICIARY);
                run_partition(&mut world, offset_days);
                assert_eq!(world.assert_heals()[BENEFICIARY], 2 + 4 - 1);
            }
        }
    }
}

#[test]
fn lost_commit_is_paid_although_the_offerer_lacks_the_countersignature_of_the_lock() {
    for offset_days in [[28, 27, 26], [0, 1, 0], [28, 0, 28], [0, 28, 27]] {
        let mut world = World::new(&Setup::build_line(3));
        world.reserve(&FUNDING_PATH, CAPACITY);
        world.deliver_matching(|packet| (packet.sender, packet.receiver) != (BENEFICIARY, RELAY));
        world.drop_packets();
        let [_, commit] = commit_voucher(&mut world, 4, None);
        world.deliver(&commit);
        assert_eq!(world.count_sales(PAYMENT), 1);
        world.wipe(BENEFICIARY);
        run_partition(&mut world, offset_days);
        assert_eq!(world.assert_heals(), [-4, 0, 4]);
    }
}

/// The beneficiary has lost its disk and a commit. The relay has filed its state, which the beneficiary has seen.
fn create_with_filed_lock() -> World {
    let mut world = create_open(3);
    let [_, commit] = commit_voucher(&mut world, 4, None);
    world.deliver(&commit);
    world.wipe(BENEFICIARY);
    for day_count in [29, 3] {
        world.advance_time(day_count * DAY);
        FUNDING_PATH.into_iter().for_each(|node| world.sync_ledger(node));
    }
    world.drop_packets();
    world
}

#[test]
fn filed_lock_closes_no_channel_if_its_ends_meet_before_the_margin() {
    let mut world = create_with_filed_lock();
    world.reboot(BENEFICIARY);
    assert!(world.get_reservation(BENEFICIARY, 0).is_some());
    world.run_until_stable(|packet| !packet.involves(FUNDER)).unwrap();
    world.sync_ledger(BENEFICIARY);
    assert_eq!(world.assert_heals(), [-4, 0, 4]);
    assert_eq!(world.get_channel(RELAY, BENEFICIARY).phase, ChannelPhase::Open);
}

#[test]
fn commit_is_paid_although_the_offerer_loses_its_disk_after_it_has_filed_the_lock() {
    for offset_days in [[28, 24, 26], [0, 1, 0], [28, 0, 28], [0, 28, 27]] {
        let mut world = create_open(3);
        commit_voucher(&mut world, 4, None);
        world.reboot(BENEFICIARY);
        for day_count in [29, 3] {
            world.advance_time(day_count * DAY);
            world.sync_with_honest_nodes();
        }
        world.wipe(RELAY);
        run_partition(&mut world, offset_days);
        assert_eq!(world.assert_heals(), [-4, 0, 4]);
    }
}

#[test]
fn filed_state_shows_no_sale_for_a_lock_that_a_lost_copy_has_ended() {
    let mut world = create_open(3);
    commit_voucher(&mut world, 4, None);
    for day_count in [29, 3] {
        world.advance_time(day_count * DAY);
        world.drop_packets();
        world.sync_ledger(BENEFICIARY);
        world.sync_ledger(RELAY);
    }
    // The funder files late. The relay files its state while the end of the lock is in flight.
    world.sync_ledger(FUNDER);
    world.sync_ledger(RELAY);
    world.deliver_matching(|packet| !packet.involves(FUNDER));
    assert!(world.list_funding_locks(RELAY, BENEFICIARY).iter().all(|entry| entry.is_ended));
    world.wipe(BENEFICIARY);
    assert_eq!(world.submit_actions(BENEFICIARY, Vec::new()).filed_locks.len(), 1);
    run_partition(&mut world, [28, 27, 26]);
    assert_eq!(world.count_sales(PAYMENT), 0);
    assert_ne!(world.get_status(PAYMENT), Some(Status::Saved));
}

/// A known issue (`journal/decisions/filed-locks.md`).
#[test]
#[should_panic(expected = "CommittedButUnpaid")]
fn commit_is_paid_although_the_offerer_loses_its_disk_before_it_files_the_lock() {
    let mut world = create_open(3);
    commit_voucher(&mut world, 4, None);
    world.reboot(BENEFICIARY);
    world.wipe(RELAY);
    run_partition(&mut world, [28, 26, 27]);
    world.assert_heals();
}

#[test]
fn commit_with_two_draws_closes_no_busy_channel_before_the_beneficiarys_sync() {
    let mut world = create_open(3);
    world.reserve(&FUNDING_PATH, CAPACITY);
    world.deliver_all();
    world.pay_by_voucher(ENDS, CAPACITY + 3, None);
    world.deliver_one(FUNDER, Kind::Funder);
    world.deliver_one(BENEFICIARY, Kind::Beneficiary);
    world.drop_packets();
    world.advance_time(25 * DAY);
    world.sync_ledger(BENEFICIARY);
    for day_count in [1, 22] {
        world.advance_time(day_count * DAY);
        world.pay(&[RELAY, BENEFICIARY], 1);
        world.deliver_matching(|packet| !packet.involves(FUNDER));
        world.sync_ledger(FUNDER);
        world.sync_ledger(RELAY);
    }
    assert_eq!(world.get_channel(RELAY, BENEFICIARY).phase, ChannelPhase::Open);
}
