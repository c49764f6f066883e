//! A node that knows that its store is old starts no dispute window unasked (L8c).

use meshpay_conformance::{DAY, LEDGER_SYNC_INTERVAL, NodeIndex, Setup, World};
use meshpay_protocol::ledger::LedgerStatus;

const PATH: &[NodeIndex] = &[0, 1, 2];

/// Each node has a backup with an open lock of either kind, which lacks a later payment and is 140 days old.
fn create_old_backups(is_funding_lock: bool) -> World {
    let mut world = World::new(&Setup::build_line(3));
    if is_funding_lock {
        world.reserve(PATH, 10);
        world.deliver_all();
    } else {
        world.pay(PATH, 10);
        world.deliver_channel_messages();
    }
    world.iter_nodes().for_each(|node| world.back_up(node));
    if is_funding_lock {
        world.close_reservation(0, 0);
    }
    world.deliver_all();
    world.pay(PATH, 30);
    world.deliver_all();
    (0..5).for_each(|_| world.pass_sync_interval());
    world.advance_time(DAY);
    world
}

/// Returns the ledger's status of each channel of `node`.
fn list_statuses(world: &World, node: NodeIndex) -> Vec<LedgerStatus> {
    let channels = world.get_engine(node).iter_channels();
    channels.map(|channel| world.get_ledger().get_status(channel.id).unwrap()).collect()
}

#[test]
fn restored_node_freezes_its_old_states_and_waits_for_its_peers() {
    for is_funding_lock in [false, true] {
        let backed_up = create_old_backups(is_funding_lock);
        let expected_gains = backed_up.clone().assert_heals();
        for (node, reboot_index) in
            [0, 1, 2].into_iter().flat_map(|node| (0..4).map(move |it| (node, it)))
        {
            let mut world = backed_up.clone();
            world.restore_files(node);
            for index in 0..3 {
                if index == reboot_index {
                    world.reboot(node);
                }
                world.sync_ledger(node);
                world.advance_time(LEDGER_SYNC_INTERVAL);
            }
            world.drop_packets();
            for status in list_statuses(&world, node) {
                let is_frozen =
                    matches!(&status, LedgerStatus::Disputed(it) if it.ends_at.is_none());
                assert!(is_frozen, "node {node}, funding lock: {is_funding_lock}: {status:?}");
            }
            assert_eq!(world.assert_heals(), expected_gains);
        }
    }
}

#[test]
fn loss_that_one_peer_shows_prevents_the_window_on_another_channel() {
    let mut world = create_old_backups(false);
    world.restore(1);
    world.exchange(0, 1);
    world.drop_packets();
    world.sync_ledger(1);
    let status = world.get_ledger().get_status(world.get_channel(1, 2).id).unwrap();
    assert!(matches!(&status, LedgerStatus::Disputed(it) if it.ends_at.is_none()), "{status:?}");
}

#[test]
fn channel_that_has_resumed_since_the_restore_is_forced_closed() {
    let mut world = World::new(&Setup::build_line(2));
    world.back_up(0);
    world.restore_files(0);
    world.deliver_all();
    world.pay(&[0, 1], 10);
    world.deliver_channel_messages();
    world.reboot(0);
    for _ in 0..5 {
        world.advance_time(LEDGER_SYNC_INTERVAL);
        world.sync_ledger(0);
    }
    assert!(matches!(list_statuses(&world, 0)[..], [LedgerStatus::Closed(_)]));
}

#[test]
#[should_panic(expected = "the sync has closed the channel")]
fn restored_channel_stays_open_if_its_peer_answers_just_after_the_first_sync() {
    let mut world = create_old_backups(true);
    world.restore_files(2);
    world.sync_ledger(2);
    world.deliver_all();
    assert_eq!(list_statuses(&world, 2), [LedgerStatus::Open], "the sync has closed the channel");
}

#[test]
fn restore_that_release_0_5_has_detected_starts_no_window_after_the_upgrade() {
    let mut world = World::new(&Setup::build_line(2));
    world.reserve(&[0, 1], 10);
    world.deliver_all();
    world.back_up(1);
    world.pay(&[0, 1], 30);
    world.deliver_all();
    world.restore_files_before_upgrade(1);
    world.sync_ledger(1);
    world.reboot(1);
    for _ in 0..5 {
        world.advance_time(LEDGER_SYNC_INTERVAL);
        world.sync_ledger(1);
    }
    let statuses = list_statuses(&world, 1);
    assert!(matches!(&statuses[..], [LedgerStatus::Disputed(it)] if it.ends_at.is_none()));
}

#[test]
#[should_panic(expected = "the old state is paid out")]
fn unexposed_image_starts_no_window_with_its_old_state() {
    let mut world = create_old_backups(true);
    world.restore(2);
    for _ in 0..3 {
        world.sync_ledger(2);
        world.advance_time(LEDGER_SYNC_INTERVAL);
    }
    let is_closed = matches!(list_statuses(&world, 2)[..], [LedgerStatus::Closed(_)]);
    assert!(!is_closed, "the old state is paid out");
}

/// Returns whether the ledger has paid out the channel of a funder whose beneficiary is gone for 200 days.
fn is_paid_out_without_the_peer(is_moved: bool) -> bool {
    let mut world = World::new(&Setup::build_line(2));
    world.reserve(&[0, 1], 10);
    world.deliver_all();
    world.back_up(0);
    if is_moved {
        world.restore_files(0)
    } else {
        world.reboot(0)
    }
    for _ in 0..8 {
        world.advance_time(LEDGER_SYNC_INTERVAL);
        world.sync_ledger(0);
    }
    matches!(list_statuses(&world, 0)[..], [LedgerStatus::Closed(_)])
}

#[test]
#[should_panic(expected = "the moved wallet is not paid out")]
fn wallet_that_has_moved_with_its_current_state_is_paid_out_without_its_peer() {
    assert!(is_paid_out_without_the_peer(false), "the control is still open");
    assert!(is_paid_out_without_the_peer(true), "the moved wallet is not paid out");
}
