//! The models of repeated requests, and of what a node concludes from its store (S6, S8, S10).

use super::Model;
use super::steps::Fault::{DiskLoss, FileRestore, KeyRestore, Reboot};
use super::steps::Request::{
    Attempt, BackUp, Close, Part, PassDeadline, PassGracePeriod, Pay, Resend, SyncLedger, Voucher,
};
use crate::{Kind, World};

const ONE_HOP: &[usize] = &[0, 1];
const TWO_HOPS: &[usize] = &[0, 1, 2];

/// Node 0 has a backup from before a payment to node 2, which its channel no longer shows.
fn pay_after_backup(world: &mut World) {
    pay_along_after_backup(world, [TWO_HOPS, ONE_HOP]);
}

/// Node 0 has a backup from before a payment along each of `paths`.
fn pay_along_after_backup(world: &mut World, paths: [&[usize]; 2]) {
    world.back_up(0);
    for path in paths {
        world.pay(path, 10);
        world.deliver_all();
    }
}

/// Node 0 has a backup from before a payment to node 1, whose secret is in flight.
fn commit_after_backup(world: &mut World) {
    world.back_up(0);
    world.pay(ONE_HOP, 10);
    world.deliver_matching(|packet| packet.get_kind() != Kind::Secret);
}

pub(super) fn list_history_models() -> Vec<Model> {
    let resend = |name, cents| {
        Model::new(name, 3, 1, &[DiskLoss(&[0]), KeyRestore(&[0]), Reboot])
            .with_preparation(pay_after_backup)
            .with_script(&[Resend(cents), Attempt(TWO_HOPS), PassDeadline])
    };
    // Only the private channel shows that the backup is old (S10i).
    let resend_beside_private_channel = |name, prepare| {
        Model::new(name, 3, 1, &[DiskLoss(&[0]), KeyRestore(&[0]), Reboot])
            .with_private_channel([0, 2])
            .with_preparation(prepare)
            .with_script(&[Resend(10), PassDeadline])
            .with_script(&[SyncLedger(0)])
    };
    vec![
        resend_beside_private_channel("private-channel", |world| {
            pay_along_after_backup(world, [&[0, 2, 1], &[0, 2]]);
        }),
        resend_beside_private_channel("private-channel-peer", |world| {
            pay_along_after_backup(world, [&[0, 2], &[0, 2, 1]]);
        }),
        resend("resent-id", 10),
        resend("reused-id", 20),
        Model::new("reused-id-in-flight", 2, 1, &[DiskLoss(&[0])])
            .with_preparation(commit_after_backup)
            .with_script(&[Resend(20), Attempt(ONE_HOP), PassGracePeriod]),
        // The first request may or may not have reached its commit.
        Model::new("resent-id-undecided", 2, 1, &[DiskLoss(&[0])])
            .with_preparation(|world| {
                world.back_up(0);
                world.pay(ONE_HOP, 10);
            })
            .with_script(&[Resend(10), Attempt(ONE_HOP), PassDeadline]),
        Model::new("resent-voucher", 2, 1, &[DiskLoss(&[0])])
            .with_preparation(|world| {
                world.reserve(ONE_HOP, 100);
                world.deliver_all();
                world.back_up(0);
                world.pay_by_voucher([0, 1], 10, None);
            })
            .with_script(&[Resend(10), Voucher, PassDeadline]),
        Model::new("resent-id-after-close", 3, 1, &[DiskLoss(&[0]), Reboot])
            .with_preparation(pay_after_backup)
            .with_script(&[
                Close { ends: [0, 1], force: true },
                SyncLedger(0),
                SyncLedger(1),
                SyncLedger(0),
            ])
            .with_script(&[Resend(10)]),
        // The backup's channel list lacks the channel that pays.
        Model::new("payment-on-a-later-channel", 3, 1, &[DiskLoss(&[0])])
            .with_preparation(|world| {
                world.back_up(0);
                world.open_channel([0, 2]);
                world.deliver_all();
            })
            .with_script(&[Pay(&[0, 2], 10), Resend(10), PassDeadline]),
        // The same, but node 1 never gets the fence that would expose the backup.
        Model::new("payment-on-a-hidden-channel", 3, 1, &[FileRestore(0)])
            .with_preparation(open_hidden_channel)
            .with_script(&[Pay(&[0, 2], 10), Resend(10), PassDeadline]),
        Model::new("image-without-a-channel", 3, 1, &[DiskLoss(&[0])])
            .with_preparation(|world| {
                open_hidden_channel(world);
                world.mark_hidden_channel();
            })
            .with_script(&[Pay(&[0, 2], 10), Resend(10), PassDeadline]),
        // The list with the lock is lost, so node 1 gets the lock from the ledger's outcome (L7).
        Model::new("ledger-delivered-lock", 3, 2, &[Reboot, DiskLoss(&[1])])
            .with_channels(&[[0, 1], [0, 2]])
            .with_preparation(|world| {
                world.back_up(1);
                world.pay(ONE_HOP, 10);
                world.close_channel(0, 1, true);
                for node in [0, 1, 0] {
                    world.sync_ledger(node);
                }
                world.drop_packets();
            })
            .with_script(&[SyncLedger(1), SyncLedger(1), SyncLedger(1)]),
        Model::new("last-channel-closes", 2, 1, &[Reboot, DiskLoss(&[0])])
            .with_preparation(|world| _ = world.start_payment([0, 1], 10, None))
            .with_script(&[Part(ONE_HOP, 5), Part(ONE_HOP, 5)])
            .with_script(&[Close { ends: [0, 1], force: false }]),
        // The payer aborts an accepted part, and then completes another set.
        Model::new("incomplete-set", 2, 1, &[Reboot, DiskLoss(&[1])])
            .with_preparation(|world| {
                world.start_payment([0, 1], 10, None);
                world.start_part(0, ONE_HOP, 5);
                world.deliver_all();
                world.advance_time(meshpay_protocol::limits::INCOMPLETE_SET_TIMEOUT);
            })
            .with_script(&[BackUp(1), Part(ONE_HOP, 10)]),
    ]
}

fn open_hidden_channel(world: &mut crate::World) {
    world.back_up(0);
    world.open_channel([0, 2]);
    world.run_until_stable(|packet| !packet.involves(1)).expect("no fault happened");
}
