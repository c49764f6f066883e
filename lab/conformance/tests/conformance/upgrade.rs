//! What a close without ranks, as a ledger of format version 2 recorded it, shows of a store (S10).

use meshpay_protocol::HistoryState::{self, Complete, Lost};

use crate::*;

/// Makes the peer of `node` close their channel alone, and returns what `node` concludes from the outcome.
fn close_in_absence(
    mut world: World,
    node: NodeIndex,
    boot: fn(&mut World, NodeIndex),
) -> HistoryState {
    let peer = 1 - node;
    world.close_channel(peer, node, true);
    for _ in 0..2 {
        world.sync_ledger(peer);
        world.drop_packets();
        world.advance_time(32 * meshpay_conformance::DAY);
    }
    boot(&mut world, node);
    world.deliver_view_without_ranks(node);
    world.get_engine(node).get_history_state()
}

#[test]
fn close_at_any_step_of_a_payment_is_a_loss_only_for_an_old_store() {
    for node in 0..2 {
        let mut world = World::new(&Setup::build_line(2));
        world.back_up(node);
        world.pay(&[0, 1], 3);
        world.deliver_all();
        world.pay(&[0, 1], AMOUNT);
        loop {
            assert_eq!(close_in_absence(world.clone(), node, World::reboot), Complete);
            assert_eq!(close_in_absence(world.clone(), node, World::restore), Lost);
            if world.get_packets().is_empty() {
                break;
            }
            let packet = world.remove_packet(0);
            world.deliver(&packet);
        }
    }
}

#[test]
fn close_with_an_open_reservation_is_no_loss() {
    for node in 0..2 {
        let mut world = World::new(&Setup::build_line(2));
        world.reserve(&[0, 1], AMOUNT);
        world.deliver_all();
        world.pay_by_voucher([0, 1], 3, None);
        world.deliver_all();
        assert_ne!(close_in_absence(world, node, World::reboot), Lost);
    }
}

/// Node 0 has received and paid the same amount since its backup.
fn create_cancelling_payments() -> World {
    let mut world = World::new(&Setup::build_line(2));
    world.back_up(0);
    for path in [[1, 0], [0, 1]] {
        world.pay(&path, AMOUNT);
        world.deliver_all();
    }
    // The next lists drop the settled locks.
    for node in 0..2 {
        world.reboot(node);
        world.deliver_all();
    }
    world
}

#[test]
fn restored_home_has_lost_payments_that_cancel_out() {
    assert_eq!(close_in_absence(create_cancelling_payments(), 0, World::restore_files), Lost);
}

/// A limit of the promises (`journal/bugs/close-without-ranks.md`).
#[test]
#[should_panic(expected = "the rollback is not detected")]
fn rolled_back_store_has_lost_payments_that_cancel_out() {
    let state = close_in_absence(create_cancelling_payments(), 0, World::restore);
    assert_eq!(state, Lost, "the rollback is not detected");
}
