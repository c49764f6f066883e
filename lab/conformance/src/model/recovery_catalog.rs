//! The models in which the ledger starts on a backup (X1 to X8).

use meshpay_protocol::ledger::Action;

use super::Model;
use super::steps::Fault::{DiskLoss, LedgerRestore, Network, Reboot};
use super::steps::Request::{
    Close, CloseReservation, PassGracePeriod, PassSyncInterval, Pay, SubmitAction, SyncLedger,
};
use crate::{HOLD_DURATION, Kind, Setup, World};

const PATH: &[usize] = &[0, 1, 2];

/// Commits a payment and withholds its secret. The last hop closes, and the ledger's backup has its lock pending.
fn close_last_hop(world: &mut World) {
    world.pay(PATH, 10);
    world.deliver_matching(|packet| packet.get_kind() != Kind::Secret);
    world.close_channel(1, 2, true);
    [1, 2, 1, 2].into_iter().for_each(|node| world.sync_ledger(node));
    world.take_packets(|packet| packet.get_kind() != Kind::Secret);
    world.back_up_ledger();
}

/// Both hops are pending in the ledger's backup. The ledger pays them, which only the payee sees, and is restored.
/// The recovery ends without the payee.
fn lose_payout_of_last_hop(world: &mut World) {
    close_last_hop(world);
    let secret = world.take_packet(0, Kind::Secret);
    world.close_channel(0, 1, true);
    [0, 1, 0, 1].into_iter().for_each(|node| world.sync_ledger(node));
    world.back_up_ledger();
    world.deliver(&secret);
    world.sync_ledger(2);
    world.restore_ledger_backup();
    [0, 1].into_iter().for_each(|node| world.sync_ledger(node));
    world.end_recovery();
    world.drop_packets();
}

/// The filing of the proof of the payment in [`close_last_hop`].
fn build_proof_filing() -> Action {
    let mut world = World::new(&Setup::build_line(PATH.len()));
    world.make_dishonest(0);
    world.pay(PATH, 10);
    world.deliver_all();
    let (condition, proof) = world.list_known_proofs(0).remove(0);
    Action::FileProof { condition, proof }
}

pub(super) fn list_recovery_models() -> Vec<Model> {
    vec![
        Model::new("ledger-loses-opening", 3, 1, &[LedgerRestore])
            .with_preparation(|world| world.back_up_ledger_with(&[[0, 1]]))
            .with_script(&[Pay(PATH, 10)]),
        // The relay has only its key, and the recovery has ended without its channel with the payee.
        Model::new("recovery-ends-without-payee", 3, 1, &[Reboot, Network])
            .with_preparation(|world| {
                world.pay(PATH, 10);
                world.deliver_matching(|packet| packet.get_kind() != Kind::Secret);
                world.deliver_one(0, Kind::Secret);
                world.drop_packets();
                world.restore_key(1);
                world.reset_ledger(&[[0, 1]]);
                world.end_recovery();
            })
            .with_script(&[SyncLedger(1)]),
        Model::new("ledger-loses-close", 2, 2, &[LedgerRestore, DiskLoss(&[1])])
            .with_preparation(|world| {
                world.back_up_ledger();
                world.pay(&[0, 1], 10);
                world.deliver_all();
            })
            .with_script(&[
                Close { ends: [0, 1], force: true },
                SyncLedger(0),
                SyncLedger(1),
                SyncLedger(0),
            ]),
        Model::new("ledger-loses-decision", 3, 2, &[LedgerRestore, DiskLoss(&[1, 2])])
            .with_preparation(close_last_hop)
            .with_script(&[SyncLedger(2), SyncLedger(1)])
            .with_script(&[PassGracePeriod]),
        Model::new(
            "ledger-loses-release-of-dishonest-payee",
            3,
            2,
            &[LedgerRestore, DiskLoss(&[1])],
        )
        .with_preparation(|world| {
            close_last_hop(world);
            world.drop_packets();
            world.make_dishonest(2);
            world.advance_time(HOLD_DURATION);
        })
        .with_script(&[SyncLedger(2), SyncLedger(1)])
        .with_script(&[SubmitAction(2, Box::new(build_proof_filing()))]),
        // The operator may adopt the payee's statement at any time, also after the claim expiry (X6).
        Model::new("late-statement-of-a-paid-hop", 3, 1, &[Reboot, DiskLoss(&[1])])
            .with_preparation(lose_payout_of_last_hop)
            .with_script(&[const { PassSyncInterval }; 4]),
        Model::new("ledger-loses-funding-end", 3, 1, &[LedgerRestore])
            .with_preparation(|world| {
                world.reserve(PATH, 10);
                world.deliver_all();
                world.pay_by_voucher([0, 2], 3, None);
                world.deliver_matching(|packet| !packet.is_channel_message());
                world.drop_packets();
                world.back_up_ledger();
                world.close_channel(1, 2, true);
                [1, 2, 1].into_iter().for_each(|node| world.sync_ledger(node));
                world.drop_packets();
            })
            .with_script(&[CloseReservation(0), SyncLedger(2), SyncLedger(1)]),
    ]
}
