//! A hub gets its vouchers back from its next channels (H5d, H6a to H6c). Node 0 funds a hub channel at node 2 through
//! node 1, and pays nodes 3 and 4.

use std::time::Duration;

use meshpay_conformance::{Kind, NodeIndex, Packet, Setup, Status, World};
use meshpay_protocol::limits::MAX_BACKUP_COUNT;
use meshpay_protocol::{FundingLimits, ReleaseCause};

use crate::filings::{pass_intervals, pass_intervals_in_contact};

pub(crate) const FUNDER: NodeIndex = 0;
pub(crate) const RELAY: NodeIndex = 1;
pub(crate) const HUB: NodeIndex = 2;
pub(crate) const PAYEES: [NodeIndex; 2] = [3, 4];
const OTHERS: [NodeIndex; 4] = [RELAY, HUB, PAYEES[0], PAYEES[1]];
pub(crate) const CAPACITY: u64 = 100;
pub(crate) const BACKUP_TIMEOUT: Duration = Duration::from_secs(600);
const DISK_LOSSES: [fn(&mut World, NodeIndex); 2] = [World::wipe, World::restore];

pub(crate) fn create_open() -> World {
    let mut world = World::new(&Setup::build_graph(&[[0, 1], [1, 2], [2, 3], [2, 4]]));
    world.reserve_at_hub(&[FUNDER, RELAY, HUB], CAPACITY);
    world.deliver_all();
    [FUNDER, HUB].into_iter().for_each(|node| world.back_up(node));
    world
}

pub(crate) fn pay_without_relay(world: &mut World, payee: NodeIndex, cents: u64) -> Option<Status> {
    let payment = world.pay_through_hub(&[FUNDER, HUB, payee], cents);
    world.deliver_matching(|packet| !packet.involves(RELAY));
    world.drop_packets();
    world.get_status(payment)
}

pub(crate) fn count_backups(world: &World, payee: NodeIndex) -> usize {
    let (state, side) = world.get_state(HUB, payee);
    state.sides[side].locks.values().filter(|it| it.lock.route.get_backup().is_some()).count()
}

pub(crate) fn is_last_hop_open(world: &World) -> bool {
    world.list_funding_locks(RELAY, HUB).first().is_some_and(|entry| !entry.is_ended)
}

/// The funder has paid the first payee 10 cents, and both ends of the hub channel have lost that payment.
fn create_lost_at_both_ends(lose_disk: fn(&mut World, NodeIndex)) -> World {
    let mut world = create_open();
    assert_eq!(pay_without_relay(&mut world, PAYEES[0], 10), Some(Status::Saved));
    [FUNDER, HUB].into_iter().for_each(|node| lose_disk(&mut world, node));
    world
}

pub(crate) fn is_without_first_payee(packet: &Packet) -> bool {
    !packet.involves(PAYEES[0])
}

#[test]
fn hub_without_its_disk_is_paid_although_the_funder_never_returns() {
    for lose_disk in DISK_LOSSES {
        let mut world = create_open();
        for (payee, cents) in [(3, 10), (4, 20), (3, 5), (3, 7)] {
            assert_eq!(pay_without_relay(&mut world, payee, cents), Some(Status::Saved));
        }
        lose_disk(&mut world, HUB);
        pass_intervals_in_contact(&mut world, 8, &OTHERS);
        assert_eq!(OTHERS.map(|node| world.compute_gain(node)), [0, 4, 22, 20]);
    }
}

/// Varies the order of overlapping payments, redeems and drops, and wipes the hub after each step.
#[test]
fn hub_is_paid_after_a_disk_loss_at_any_step_of_overlapping_payments() {
    for seed in 0..12u64 {
        let (mut world, mut random) = (create_open(), seed);
        for step in 0..60 {
            random = random.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            let (choice, packet_count) = ((random >> 33) as usize, world.get_packets().len());
            if step % 9 == 0 {
                world.pay_through_hub(&[FUNDER, HUB, PAYEES[choice % 2]], 2 + step / 9);
            } else if packet_count > 0 {
                let packet = world.get_packets()[choice % packet_count].clone();
                world.take_packets(|other| *other == packet);
                world.deliver(&packet);
            }
            if step % 6 == seed % 6 {
                let mut world = world.clone();
                world.drop_packets();
                world.wipe(HUB);
                world.make_dishonest(FUNDER);
                assert!(world.assert_heals()[HUB] >= 0, "seed {seed}, step {step}");
            }
        }
    }
}

#[test]
fn hub_is_paid_although_the_funder_has_lost_its_disk_too() {
    let [wipe, restore] = DISK_LOSSES;
    // Only a disk image waits for the ledger, or for the timeout (H5d).
    for (lose_disk, has_ledger, delay) in [
        (wipe, false, Duration::ZERO),
        (wipe, true, Duration::ZERO),
        (restore, true, Duration::ZERO),
        (restore, false, BACKUP_TIMEOUT),
    ] {
        let mut world = create_lost_at_both_ends(lose_disk);
        if has_ledger {
            world.sync_ledger(HUB);
        }
        world.run_until_stable(|_| true).unwrap();
        world.advance_time(delay);
        world.close_reservation(FUNDER, 0);
        world.run_until_stable(|_| true).unwrap();
        assert!(!is_last_hop_open(&world));
        assert_eq!([FUNDER, HUB].map(|node| world.compute_gain(node)), [-11, 1]);
    }
}

#[test]
fn hub_without_its_disk_neither_forwards_nor_ends_before_its_next_channels_have_resumed() {
    let mut world = create_lost_at_both_ends(World::restore);
    world.wipe(HUB);
    world.run_until_stable(is_without_first_payee).unwrap();
    let payment = world.pay_through_hub(&[FUNDER, HUB, PAYEES[1]], CAPACITY - 1);
    world.run_until_stable(is_without_first_payee).unwrap();
    assert_eq!(world.get_causes(payment), [ReleaseCause::Unreachable]);
    world.close_reservation(FUNDER, 0);
    world.run_until_stable(is_without_first_payee).unwrap();
    assert!(is_last_hop_open(&world));
    world.reboot(HUB);
    world.sync_ledger(HUB);
    world.run_until_stable(is_without_first_payee).unwrap();
    assert!(is_last_hop_open(&world));
    world.run_until_stable(|_| true).unwrap();
    assert!(!is_last_hop_open(&world));
    assert_eq!(world.compute_gain(HUB), 1);
}

#[test]
fn absent_peer_of_a_restored_hub_delays_the_close_only_until_the_timeout() {
    let mut world = create_open();
    pay_without_relay(&mut world, PAYEES[1], 10);
    world.wipe(HUB);
    world.close_reservation(FUNDER, 0);
    world.run_until_stable(is_without_first_payee).unwrap();
    assert!(is_last_hop_open(&world));
    world.advance_time(BACKUP_TIMEOUT);
    world.run_until_stable(is_without_first_payee).unwrap();
    assert!(!is_last_hop_open(&world));
    assert_eq!([FUNDER, HUB].map(|node| world.compute_gain(node)), [-11, 1]);
}

#[test]
#[should_panic(expected = "the hub has lost what it forwarded")]
fn hub_is_paid_although_its_funder_loses_its_disk_too_and_the_payee_returns_late() {
    let mut world = create_lost_at_both_ends(World::wipe);
    world.run_until_stable(is_without_first_payee).unwrap();
    world.close_reservation(FUNDER, 0);
    world.advance_time(BACKUP_TIMEOUT);
    world.run_until_stable(is_without_first_payee).unwrap();
    world.run_until_stable(|_| true).unwrap();
    assert_eq!(world.compute_gain(HUB), 1, "the hub has lost what it forwarded");
}

/// The payee has the secret of a forward that both ends of the hub channel have lost.
fn create_open_forward() -> (World, Packet) {
    let mut world = create_open();
    world.pay_through_hub(&[FUNDER, HUB, PAYEES[0]], 10);
    world.deliver_matching(|packet| packet.get_kind() != Kind::Secret);
    let secret = world.take_packet(FUNDER, Kind::Secret);
    world.drop_packets();
    [FUNDER, HUB].into_iter().for_each(|node| world.wipe(node));
    world.run_until_stable(|it| !it.involves(FUNDER) || !it.involves(PAYEES[0])).unwrap();
    (world, secret)
}

#[test]
fn hub_keeps_its_funding_lock_for_an_open_forward_that_the_funder_denies() {
    let (mut world, secret) = create_open_forward();
    world.close_reservation(FUNDER, 0);
    world.run_until_stable(|it| !it.involves(FUNDER) || !it.involves(PAYEES[0])).unwrap();
    assert!(is_last_hop_open(&world));
    world.deliver(&secret);
    world.run_until_stable(|_| true).unwrap();
    assert!(!is_last_hop_open(&world));
    assert_eq!([HUB, PAYEES[0]].map(|node| world.compute_gain(node)), [1, 10]);
}

#[test]
fn hub_files_the_backup_of_an_open_forward_whose_proof_comes_after_its_last_sync() {
    let (mut world, secret) = create_open_forward();
    world.deliver(&secret);
    world.drop_packets();
    pass_intervals(&mut world, 3, &[HUB, RELAY]);
    world.sync_ledger(PAYEES[0]);
    pass_intervals(&mut world, 5, &OTHERS);
    assert_eq!([HUB, PAYEES[0]].map(|node| world.compute_gain(node)), [1, 10]);
}

#[test]
fn backup_returns_with_the_outcome_of_a_closed_channel() {
    let mut world = create_open();
    pay_without_relay(&mut world, PAYEES[0], 10);
    world.wipe(HUB);
    world.close_channel(PAYEES[0], HUB, true);
    pass_intervals(&mut world, 8, &OTHERS);
    assert_eq!([HUB, PAYEES[0]].map(|node| world.compute_gain(node)), [1, 10]);
}

#[test]
fn later_forward_replaces_the_backup_and_a_redeem_ends_it() {
    let mut world = create_open();
    for _ in 0..10 {
        pay_without_relay(&mut world, PAYEES[0], 1);
    }
    let count_after_next_list = |world: &mut World| {
        world.pay(&[HUB, PAYEES[0]], 1);
        world.deliver_matching(|packet| !packet.involves(RELAY));
        count_backups(world, PAYEES[0])
    };
    assert_eq!(count_after_next_list(&mut world), 1);
    world.run_until_stable(|_| true).unwrap();
    assert_eq!(count_after_next_list(&mut world), 0);
}

#[test]
#[ignore = "slow"]
fn channel_with_the_most_backups_takes_other_payments_and_a_new_funder_after_a_redeem() {
    let mut world = World::new(&Setup::build_graph(&[[0, 1], [1, 2], [2, 3], [2, 4]]));
    let limits = FundingLimits { max_funder_percent: 80, ..FundingLimits::default() };
    [RELAY, HUB].into_iter().for_each(|node| world.set_funding_limits(node, limits));
    world.deliver_all();
    for _ in 0..=MAX_BACKUP_COUNT {
        world.reserve_at_hub(&[FUNDER, RELAY, HUB], 2);
        world.deliver_all();
    }
    for reservation in 0..MAX_BACKUP_COUNT {
        let payment = world.start_payment([FUNDER, PAYEES[0]], 1, None);
        world.start_attempt_on_reservation(payment, reservation, &[FUNDER, HUB, PAYEES[0]], None);
        world.deliver_matching(|packet| !packet.involves(RELAY));
        assert_eq!(world.get_status(payment), Some(Status::Saved), "reservation {reservation}");
    }
    assert_eq!(pay_without_relay(&mut world, PAYEES[0], 1), Some(Status::Pending));
    assert_eq!(world.get_causes(MAX_BACKUP_COUNT), [ReleaseCause::TooManyLocks]);
    let payment = world.pay(&[HUB, PAYEES[0]], 1);
    world.deliver_matching(|packet| !packet.involves(RELAY));
    assert_eq!(world.get_status(payment), Some(Status::Saved));
    assert_eq!(count_backups(&world, PAYEES[0]), MAX_BACKUP_COUNT);
    world.run_until_stable(|_| true).unwrap();
    assert_eq!(pay_without_relay(&mut world, PAYEES[0], 1), Some(Status::Saved));
    assert_eq!(count_backups(&world, PAYEES[0]), 1);
}
