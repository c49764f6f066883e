//! The models of a node that knows that its store is a copy (L8c, S8d).

use super::Model;
use super::steps::Fault::{FileRestore, Reboot};
use super::steps::Request::{Attempt, PassDeadline, ResendUnmarked, SyncOnce};
use crate::{DAY, Kind, TIMEOUT, World};

const PATH: &[usize] = &[0, 1, 2];

pub(super) fn list_restore_models() -> Vec<Model> {
    let restore_late = |name, node| {
        Model::new(name, 3, 1, &[FileRestore(node)])
            .with_preparation(pay_after_backup_with_lock)
            .with_script(&[SyncOnce(node), SyncOnce(node)])
            .with_invariant(World::check_absence_of_intact_nodes)
    };
    vec![
        restore_late("old-lock-at-payer", 0),
        restore_late("old-lock-at-relay", 1),
        restore_late("old-lock-at-payee", 2),
        // The payee has signed a settlement, and shows it only after the payer's refund.
        Model::new("withheld-settlement", 3, 2, &[FileRestore(1), Reboot])
            .with_absent_node(2)
            .with_preparation(|world| {
                back_up_with_lock(world);
                world.deliver_one(2, Kind::Accept);
                world.deliver_one(0, Kind::Secret);
                world.drop_packets();
            })
            .with_script(&[SyncOnce(1)])
            .with_invariant(World::check_relay_after_absence_of_payee)
            .without_payment(),
        Model::new("failed-id-on-copy", 2, 2, &[FileRestore(0), Reboot])
            .with_preparation(|world| {
                world.back_up(0);
                world.start_payment([0, 1], 10, None);
                world.advance_time(TIMEOUT);
            })
            .with_script(&[ResendUnmarked, Attempt(&[0, 1]), PassDeadline])
            .without_payment(),
    ]
}

/// Each node has a backup with an open lock on each of its channels.
fn back_up_with_lock(world: &mut World) {
    world.pay(PATH, 10);
    world.deliver_channel_messages();
    world.iter_nodes().for_each(|node| world.back_up(node));
}

/// The backups lack a later payment, and their locks are within the margin of the claim expiry.
fn pay_after_backup_with_lock(world: &mut World) {
    back_up_with_lock(world);
    world.deliver_all();
    world.pay(PATH, 30);
    world.deliver_all();
    world.pass_sync_interval();
    world.pass_sync_interval();
    world.advance_time(3 * DAY);
    world.sync_with_honest_nodes();
}
