//! The models in which the nodes stay apart for months after a disk loss.

use meshpay_protocol::Defect;

use super::Model;
use super::steps::Fault::{
    DelayedSync, DiskLoss, ForgedVouchers, Forgery, LostAnswer, Network, Reboot,
};
use super::steps::Request::{BackUp, CloseReservation, Pay, PayByVoucher, SyncLedger};
use crate::{DAY, Kind, LEDGER_SYNC_INTERVAL, LIFETIME, World};

const PATH: &[usize] = &[0, 1, 2];
const DIRECT_PATH: &[usize] = &[0, 2];
const TRIANGLE: &[[usize; 2]] = &[[0, 1], [1, 2], [0, 2]];

fn back_up_all(world: &mut World) {
    world.iter_nodes().for_each(|node| world.back_up(node));
}

pub(super) fn list_absence_models() -> Vec<Model> {
    let lose_disk = |name| Model::new(name, 3, 1, &[DiskLoss(PATH)]).with_absences();
    let hold_claim = |name, faults| {
        Model::new(name, 3, 1, faults).with_script(&[SyncLedger(2)]).with_script(&[SyncLedger(1)])
    };
    let lose_legacy_draws =
        |name| Model::new(name, 3, 1, &[Reboot]).with_channels(TRIANGLE).with_absences();
    let hold_legacy_claim = |name, faults| {
        Model::new(name, 3, 1, faults).with_channels(TRIANGLE).with_script(&[SyncLedger(2)])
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
        // The commit may arrive at any time after an exchange that follows the expiry.
        Model::new("late-lost-commit", 3, 1, &[DiskLoss(&[2])])
            .with_absences()
            .with_preparation(delay_commit_past_expiry),
        // A voucher can draw on the direct reservation and a relayed one, or on the two relayed ones (V16c).
        Model::new("lost-draws", 3, 1, &[Reboot])
            .with_channels(TRIANGLE)
            .with_absences()
            .with_preparation(|world| {
                reserve_with_offsets(world, &[(DIRECT_PATH, 6, 11), (PATH, 3, 10), (PATH, 0, 5)]);
                pay_draws_without_receipt(world);
                wipe_before_late_resumes(world);
            }),
        // Release 0.4 drew on any two reservations (V16f).
        lose_legacy_draws("legacy-draws").with_preparation(|world| {
            pay_legacy_draws(world, [(DIRECT_PATH, 6, 10), (PATH, 0, 10)]);
            wipe_before_late_resumes(world);
        }),
        // Without a reboot, only filed states show the locks.
        lose_legacy_draws("legacy-filed-draws").with_preparation(|world| {
            pay_legacy_draws(world, [(PATH, 14, 10), (DIRECT_PATH, 0, 10)]);
            world.wipe(2);
            world.advance_time(14 * DAY);
            world.sync_with_honest_nodes();
            world.drop_packets();
        }),
        // The beneficiary's next sync leaves such a claim at the ledger, and closes both last hops.
        hold_legacy_claim("legacy-held-claim", &[Reboot, LostAnswer, DiskLoss(&[0, 1, 2])])
            .with_preparation(approach_legacy_claim_expiry),
        hold_legacy_claim("legacy-held-claim-dishonest-funder", &[ForgedVouchers(DIRECT_PATH)])
            .with_preparation(|world| {
                approach_legacy_claim_expiry(world);
                world.make_dishonest(0);
            }),
        // Time passes between the reservations, and the second takes the first's expiry (V16e).
        Model::new("lost-draws-of-one-expiry", 3, 1, &[DiskLoss(&[2])])
            .with_channels(TRIANGLE)
            .with_absences()
            .with_preparation(pay_with_two_draws),
        // Only the relay has the claim, so the ledger must file it on the direct draw (V16d).
        Model::new("one-redeemed-draw", 3, 1, &[Reboot])
            .with_channels(TRIANGLE)
            .with_absences()
            .with_preparation(|world| {
                pay_with_two_draws(world);
                world.deliver_one(0, Kind::Funder);
                world.deliver_one(2, Kind::Beneficiary);
                world.deliver_matching(|packet| packet.sender == 0);
                world.drop_packets();
                world.exchange(1, 2);
                world.drop_packets();
                world.wipe(2);
                world.drop_packets();
            }),
        // The ledger alone shows the sale to a beneficiary that has lost its disk beside a held claim (V14h).
        // Once the funder has answered, the sale waits for its receipt instead (V15f).
        hold_claim("held-claim-sale", &[DiskLoss(&[2])])
            .with_absent_node(0)
            .with_preparation(approach_claim_expiry)
            .with_invariant(World::check_sales_after_partition),
        // The funder repeats that receipt after any absence.
        hold_claim("held-claim-receipt", &[DiskLoss(&[2])])
            .with_preparation(approach_claim_expiry)
            .with_invariant(World::check_sales_after_reunion),
        hold_claim("filed-lock", &[Reboot, LostAnswer, DelayedSync(&[2])])
            .with_preparation(approach_claim_expiry_without_lock),
        hold_claim("filed-lock-dishonest-funder", &[ForgedVouchers(PATH)]).with_preparation(
            |world| {
                approach_claim_expiry_without_lock(world);
                world.make_dishonest(0);
            },
        ),
        hold_claim("held-claim", &[Reboot, LostAnswer, DelayedSync(&[2]), DiskLoss(&[1, 2])])
            .with_preparation(approach_claim_expiry),
        hold_claim("held-claim-dishonest-funder", &[ForgedVouchers(PATH)]).with_preparation(
            |world| {
                approach_claim_expiry(world);
                world.make_dishonest(0);
            },
        ),
        Model::new("held-claim-two-draws", 3, 1, &[ForgedVouchers(DIRECT_PATH)])
            .with_channels(TRIANGLE)
            .with_script(&[SyncLedger(1), SyncLedger(0)])
            .with_preparation(|world| {
                hold_claim_of_two_draws(world);
                world.make_dishonest(0);
            }),
        hold_claim("held-claim-dishonest-relay", &[Forgery]).with_preparation(|world| {
            approach_claim_expiry(world);
            world.make_dishonest(1);
        }),
    ]
}

/// The funder has offered a voucher with draws on two last hops.
fn pay_with_two_draws(world: &mut World) {
    for path in [DIRECT_PATH, PATH] {
        world.reserve(path, 10);
        world.deliver_all();
        world.advance_time(LIFETIME / 20);
    }
    world.pay_by_voucher([0, 2], 13, None);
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

/// The beneficiary pays a commit with two draws, and its receipt and claims are lost in flight.
fn pay_draws_without_receipt(world: &mut World) {
    world.pay_by_voucher([0, 2], 13, None);
    world.deliver_one(0, Kind::Funder);
    world.deliver_one(2, Kind::Beneficiary);
    world.deliver_matching(|packet| packet.sender == 0);
    world.drop_packets();
}

/// The beneficiary loses its disk. Both last hops resume after the latest expiry.
fn wipe_before_late_resumes(world: &mut World) {
    world.wipe(2);
    world.advance_time(7 * DAY);
    for offerer in [0, 1] {
        world.sync_ledger(offerer);
        world.exchange(offerer, 2);
    }
    world.drop_packets();
}

/// The beneficiary pays a commit of release 0.4 on `reservations` before the upgrade.
fn pay_legacy_draws(world: &mut World, reservations: [(&[usize], u32, u64); 2]) {
    world.run_before_upgrade(|world| {
        reserve_with_offsets(world, &reservations);
        pay_draws_without_receipt(world);
    });
}

/// The rebooted beneficiary has accepted a voucher of release 0.4, and has only the ledger's copy of its commit.
/// Its next sync is within the margin of the earlier draw's claim expiry, and before that of the direct draw.
fn approach_legacy_claim_expiry(world: &mut World) {
    world.run_before_upgrade(|world| {
        reserve_with_offsets(world, &[(DIRECT_PATH, 6, 10), (PATH, 0, 10)]);
        world.pay_by_voucher([0, 2], 13, None);
        world.deliver_one(0, Kind::Funder);
        world.deliver_one(2, Kind::Beneficiary);
    });
    world.pass_sync_interval();
    world.pass_sync_interval();
    world.advance_time(3 * DAY);
    world.back_up(2);
    world.drop_packets();
}

/// Opens a reservation for each path, offset of the funder's clock in days, and capacity.
fn reserve_with_offsets(world: &mut World, reservations: &[(&[usize], u32, u64)]) {
    for &(path, offset_days, cents) in reservations {
        world.set_clock_offset(0, (offset_days * DAY).as_secs().cast_signed());
        world.reserve(path, cents);
        world.deliver_all();
    }
    world.set_clock_offset(0, 0);
}

/// The ledger holds the claim of a voucher with two draws. The direct one expires six days later, and its
/// channel has resumed since. The beneficiary has consented to both payouts.
fn hold_claim_of_two_draws(world: &mut World) {
    world.reboot_with_defect(0, Defect::UnrelatedDraws);
    reserve_with_offsets(world, &[(DIRECT_PATH, 6, 10), (PATH, 0, 10)]);
    world.pay_by_voucher([0, 2], 13, None);
    world.deliver_one(0, Kind::Funder);
    world.deliver_one(2, Kind::Beneficiary);
    world.reboot(2);
    world.pass_sync_interval();
    world.pass_sync_interval();
    world.advance_time(3 * DAY);
    world.sync_ledger(2);
    world.drop_packets();
    world.exchange(0, 2);
    world.close_channel(0, 2, true);
    world.sync_ledger(0);
    world.sync_ledger(2);
    world.drop_packets();
}

/// The commit is in flight, and the last hop has had an exchange since the expiry.
fn delay_commit_past_expiry(world: &mut World) {
    world.reserve(PATH, 10);
    world.deliver_all();
    world.back_up(2);
    world.pay_by_voucher([0, 2], 3, None);
    world.deliver_one(0, Kind::Funder);
    world.deliver_one(2, Kind::Beneficiary);
    let commit = world.take_packet(0, Kind::Funder);
    world.pass_expiry();
    world.sync_ledger(1);
    world.pay(&[1, 2], 1);
    world.deliver_matching(|packet| !packet.involves(0));
    world.drop_packets();
    world.send(commit);
}

/// As [`approach_claim_expiry`], for a beneficiary that has lost its disk. Only the relay's filed state
/// shows it the lock.
fn approach_claim_expiry_without_lock(world: &mut World) {
    delay_commit_past_expiry(world);
    world.drop_packets();
    world.wipe(2);
    for _ in 0..2 {
        world.advance_time(LEDGER_SYNC_INTERVAL);
        [2, 0, 1].into_iter().for_each(|node| world.sync_ledger(node));
    }
    world.advance_time(3 * DAY);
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
