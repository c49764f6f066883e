//! When a hub waits for its backups, and when it drops those of unknown hub channels (H5d, H5e, H6d, H6e). The nodes are
//! those of `hub_backups`.

use meshpay_conformance::{DAY, NodeIndex, Setup, Status, World};
use meshpay_protocol::{Defect, ReleaseCause};

use crate::hub_backups::{
    BACKUP_TIMEOUT, CAPACITY, FUNDER, HUB, PAYEES, RELAY, count_backups, create_open,
    is_last_hop_open, is_without_first_payee, pay_without_relay,
};

fn reboot_hub(world: &mut World) {
    world.reboot(HUB);
    world.run_until_stable(|_| true).unwrap();
}

/// Closes the reservation while the first payee is away, lets that payee return, and returns the hub's gain.
fn close_before_payee_returns(world: &mut World) -> i64 {
    world.run_until_stable(is_without_first_payee).unwrap();
    world.close_reservation(FUNDER, 0);
    world.run_until_stable(is_without_first_payee).unwrap();
    assert!(is_last_hop_open(world));
    world.sync_ledger(HUB);
    world.run_until_stable(|_| true).unwrap();
    assert!(!is_last_hop_open(world));
    world.compute_gain(HUB)
}

#[test]
fn restart_of_a_restored_hub_does_not_repeat_the_wait() {
    let mut world = create_open();
    world.restore_files(HUB);
    // A restart during the wait continues it.
    reboot_hub(&mut world);
    let payment = world.pay_through_hub(&[FUNDER, HUB, PAYEES[0]], 1);
    world.run_until_stable(|_| true).unwrap();
    assert_eq!(world.get_causes(payment), [ReleaseCause::Unreachable]);
    world.advance_time(BACKUP_TIMEOUT);
    for _ in 0..2 {
        reboot_hub(&mut world);
        assert_eq!(pay_without_relay(&mut world, PAYEES[0], 1), Some(Status::Saved));
    }
}

#[test]
fn hub_channel_from_after_a_restore_pays_after_a_restart() {
    let mut world = World::new(&Setup::build_graph(&[[0, 1], [1, 2], [2, 3]]));
    world.back_up(HUB);
    world.restore_files(HUB);
    world.run_until_stable(|_| true).unwrap();
    world.reserve_at_hub(&[FUNDER, RELAY, HUB], CAPACITY);
    world.deliver_all();
    reboot_hub(&mut world);
    assert_eq!(pay_without_relay(&mut world, PAYEES[0], 1), Some(Status::Saved));
}

#[test]
fn hub_on_an_unexposed_image_keeps_its_funding_lock_until_the_payee_answers() {
    for lose_funder_disk in [World::wipe, World::restore, World::restore_files] {
        let mut world = create_open();
        assert_eq!(pay_without_relay(&mut world, PAYEES[0], 10), Some(Status::Saved));
        lose_funder_disk(&mut world, FUNDER);
        world.restore(HUB);
        assert_eq!(close_before_payee_returns(&mut world), 1);
    }
}

#[test]
fn absent_peer_of_a_rebooted_hub_delays_no_payment_and_a_close_only_until_the_timeout() {
    let mut world = create_open();
    world.reboot(HUB);
    // The funder's reboot resumes the hub channel (H5a).
    world.reboot(FUNDER);
    world.run_until_stable(is_without_first_payee).unwrap();
    assert_eq!(pay_without_relay(&mut world, PAYEES[1], 10), Some(Status::Saved));
    world.close_reservation(FUNDER, 0);
    world.run_until_stable(is_without_first_payee).unwrap();
    assert!(is_last_hop_open(&world));
    world.advance_time(BACKUP_TIMEOUT);
    world.run_until_stable(is_without_first_payee).unwrap();
    assert!(!is_last_hop_open(&world));
}

#[test]
fn hub_on_an_exposed_image_waits_for_a_channel_that_the_image_lacks() {
    let mut world = World::new(&Setup::build_graph(&[[0, 1], [1, 2], [2, 4]]));
    world.back_up(HUB);
    world.open_channel([HUB, PAYEES[0]]);
    world.deliver_all();
    world.reserve_at_hub(&[FUNDER, RELAY, HUB], CAPACITY);
    world.deliver_all();
    assert_eq!(pay_without_relay(&mut world, PAYEES[0], 10), Some(Status::Saved));
    world.wipe(FUNDER);
    world.restore(HUB);
    assert_eq!(close_before_payee_returns(&mut world), 1);
}

#[test]
fn payee_returns_the_backups_of_a_closed_channel_without_the_ledger() {
    for restore_hub in [World::restore_key, World::restore_files, World::restore] {
        let mut world = create_open();
        assert_eq!(pay_without_relay(&mut world, PAYEES[0], 10), Some(Status::Saved));
        world.close_channel(PAYEES[0], HUB, false);
        for _ in 0..2 {
            world.run_until_stable(|packet| !packet.involves(RELAY)).unwrap();
            [PAYEES[0], HUB].into_iter().for_each(|node| world.sync_ledger(node));
        }
        world.drop_packets();
        world.wipe(FUNDER);
        restore_hub(&mut world, HUB);
        world.run_until_stable(|_| true).unwrap();
        world.close_reservation(FUNDER, 0);
        world.advance_time(BACKUP_TIMEOUT);
        world.run_until_stable(|_| true).unwrap();
        assert_eq!(world.list_funding_locks(RELAY, HUB)[0].get_total().0, 11);
    }
}

/// Ends the hub channel, wipes the hub, and returns the number of backups that remain after a further list.
fn count_orphans_after_wipe(absent_node: Option<NodeIndex>) -> usize {
    let mut world = create_open();
    pay_without_relay(&mut world, PAYEES[0], 10);
    world.close_reservation(FUNDER, 0);
    world.run_until_stable(|_| true).unwrap();
    assert_eq!(count_backups(&world, PAYEES[0]), 1);
    world.wipe(HUB);
    world.sync_ledger(HUB);
    for _ in 0..2 {
        world.run_until_stable(|it| absent_node.is_none_or(|node| !it.involves(node))).unwrap();
        world.pay(&[HUB, PAYEES[0]], 1);
    }
    count_backups(&world, PAYEES[0])
}

#[test]
fn wiped_hub_drops_the_backups_of_an_ended_hub_channel() {
    assert_eq!(count_orphans_after_wipe(None), 0);
}

#[test]
#[should_panic(expected = "the backup keeps its slot")]
fn wiped_hub_drops_the_backups_of_an_ended_hub_channel_although_a_peer_is_away() {
    assert_eq!(count_orphans_after_wipe(Some(PAYEES[1])), 0, "the backup keeps its slot");
}

#[test]
#[should_panic(expected = "the hub has lost what it forwarded")]
fn hub_is_paid_for_a_forward_of_release_0_5_after_both_ends_lose_their_disks() {
    let mut world = create_open();
    world.reboot_with_defect(HUB, Defect::NoVoucherBackup);
    world.reboot(FUNDER);
    world.run_until_stable(|_| true).unwrap();
    assert_eq!(pay_without_relay(&mut world, PAYEES[0], 10), Some(Status::Saved));
    [FUNDER, HUB].into_iter().for_each(|node| world.wipe(node));
    world.run_until_stable(|_| true).unwrap();
    world.close_reservation(FUNDER, 0);
    world.run_until_stable(|_| true).unwrap();
    assert_eq!(world.compute_gain(HUB), 1, "the hub has lost what it forwarded");
}

#[test]
#[should_panic(expected = "the hub has lost what it forwarded")]
fn hub_on_an_image_is_paid_although_its_restored_funder_spends_again() {
    let mut world = create_open();
    assert_eq!(pay_without_relay(&mut world, PAYEES[0], 10), Some(Status::Saved));
    world.restore_files(FUNDER);
    world.restore(HUB);
    world.run_until_stable(is_without_first_payee).unwrap();
    world.pay_through_hub(&[FUNDER, HUB, PAYEES[1]], CAPACITY - 1);
    world.run_until_stable(is_without_first_payee).unwrap();
    world.sync_ledger(HUB);
    world.run_until_stable(|_| true).unwrap();
    assert_eq!(world.compute_gain(PAYEES[1]), CAPACITY as i64 - 1);
    world.close_reservation(FUNDER, 0);
    world.run_until_stable(|_| true).unwrap();
    assert!(!is_last_hop_open(&world));
    assert!(world.compute_gain(HUB) >= 0, "the hub has lost what it forwarded");
}

#[test]
#[should_panic(expected = "the hub has lost what it forwarded")]
fn hub_on_an_image_is_paid_although_it_boots_a_month_after_the_expiry() {
    let mut world = create_open();
    assert_eq!(pay_without_relay(&mut world, PAYEES[0], 10), Some(Status::Saved));
    world.pass_expiry();
    world.advance_time(40 * DAY);
    world.drop_packets();
    world.wipe(FUNDER);
    world.restore(HUB);
    world.run_until_stable(is_without_first_payee).unwrap();
    world.sync_ledger(HUB);
    world.run_until_stable(is_without_first_payee).unwrap();
    world.run_until_stable(|_| true).unwrap();
    assert!(!is_last_hop_open(&world));
    assert_eq!(world.compute_gain(HUB), 1, "the hub has lost what it forwarded");
}

#[test]
#[should_panic(expected = "the payee can tell a hub's forward")]
fn forward_of_a_hub_looks_like_that_of_a_relay() {
    let mut world = create_open();
    pay_without_relay(&mut world, PAYEES[0], 10);
    let (state, payee_side) = world.get_state(PAYEES[0], HUB);
    let mut entries = state.sides[payee_side.opposite()].locks.values();
    let lock = &entries.next().unwrap().lock;
    assert!(lock.route.get_backup().is_none(), "the payee can tell a hub's forward");
}
