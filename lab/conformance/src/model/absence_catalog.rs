//! The models in which the nodes stay apart for months after a disk loss.

use super::Model;
use super::steps::Fault::{
    DelayedSync, DiskLoss, ForgedVouchers, Forgery, LostAnswer, Network, Reboot,
};
use super::steps::Request::{BackUp, CloseReservation, Pay, PayByVoucher, SyncLedger};
use crate::{DAY, Kind, World};

const PATH: &[usize] = &[0, 1, 2];

fn back_up_all(world: &mut World) {
    world.iter_nodes().for_each(|node| world.back_up(node));
}

pub(super) fn list_absence_models() -> Vec<Model> {
    let lose_disk = |name| Model::new(name, 3, 1, &[DiskLoss(PATH)]).with_absences();
    let hold_claim = |name, faults| {
        Model::new(name, 3, 1, faults).with_script(&[SyncLedger(2)]).with_script(&[SyncLedger(1)])
    };
    vec![
        lose_disk("absence-after-payment").with_script(&[Pay(PATH, 10)]),
        lose_disk("absence-after-voucher")
            .with_preparation(|world| {
                world.reserve(PATH, 10);
                world.deliver_all();
                back_up_all(world);
                world.set_all_unreachable();
            })
            .with_script(&[PayByVoucher([0, 2], 3), CloseReservation(0)]),
        // The beneficiary may resume its last hop after the expiry, and restart before it has the commit.
        Model::new("lost-commit", 3, 1, &[Reboot, Network])
            .with_absences()
            .with_preparation(|world| lose_paid_commit(world, PATH)),
        Model::new("lost-commit-direct", 2, 1, &[Reboot, Network])
            .with_absences()
            .with_preparation(|world| lose_paid_commit(world, &[0, 1])),
        hold_claim("held-claim", &[Reboot, LostAnswer, DelayedSync(&[2]), DiskLoss(&[1, 2])])
            .with_preparation(approach_claim_expiry),
        hold_claim("held-claim-dishonest-funder", &[ForgedVouchers(PATH)]).with_preparation(
            |world| {
                approach_claim_expiry(world);
                world.make_dishonest(0);
            },
        ),
        hold_claim("held-claim-dishonest-relay", &[Forgery]).with_preparation(|world| {
            approach_claim_expiry(world);
            world.make_dishonest(1);
        }),
    ]
}

/// The beneficiary has rebooted, and has only the ledger's copy of a commit. Its next sync is within the
/// margin of the claim expiry.
fn approach_claim_expiry(world: &mut World) {
    world.reserve(PATH, 10);
    world.deliver_all();
    world.pay_by_voucher([0, 2], 3, None);
    world.deliver_one(0, Kind::Funder);
    world.deliver_one(2, Kind::Beneficiary);
    world.drop_packets();
    world.pass_expiry();
    world.sync_ledger(1);
    world.pay(&[1, 2], 1);
    world.deliver_matching(|packet| !packet.involves(0));
    world.reboot(2);
    world.pass_sync_interval();
    world.pass_sync_interval();
    world.advance_time(3 * DAY);
    world.back_up(2);
    world.drop_packets();
}

/// The last node of `path` pays a commit, and loses its disk with the receipt and the claim. The node before
/// it has synced since the expiry.
fn lose_paid_commit(world: &mut World, path: &[usize]) {
    let beneficiary = path[path.len() - 1];
    world.reserve(path, 10);
    world.deliver_all();
    world.pay_by_voucher([0, beneficiary], 3, None);
    world.deliver_one(0, Kind::Funder);
    world.deliver_one(beneficiary, Kind::Beneficiary);
    world.deliver_one(0, Kind::Funder);
    world.pass_expiry();
    world.sync_ledger(path[path.len() - 2]);
    world.drop_packets();
    world.wipe(beneficiary);
}

/// Payments of both kinds cross two relays in both directions. The absences follow each fault.
pub(super) fn list_walk_models() -> Vec<Model> {
    const LINE: &[usize] = &[0, 1, 2, 3];
    let model =
        Model::new("mixed-absences", 4, 8, &[Network, Reboot, DiskLoss(LINE), DiskLoss(LINE)])
            .with_absences()
            .with_preparation(|world| {
                world.reserve(LINE, 10);
                world.deliver_all();
                for path in [LINE, &[3, 2, 1, 0]] {
                    world.pay(path, 10);
                }
                world.deliver_channel_messages();
            })
            .with_script(&[Pay(LINE, 20), Pay(&[3, 2, 1], 30), Pay(PATH, 40)])
            .with_script(&[PayByVoucher([0, 3], 3), PayByVoucher([0, 3], 4), CloseReservation(0)])
            .with_script(&[0, 1, 2, 3].map(BackUp));
    vec![model]
}
