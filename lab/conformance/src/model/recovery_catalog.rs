//! The models in which the ledger starts on a backup (X1 to X7).

use meshpay_protocol::ledger::Action;

use super::Model;
use super::steps::Fault::{DiskLoss, LedgerRestore};
use super::steps::Request::{
    Close, CloseReservation, PassGracePeriod, Pay, SubmitAction, SyncLedger,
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
