//! The models of answers that a node keeps across a boot (S12).

use super::Model;
use super::steps::Fault::{DiskLoss, Reboot};
use super::steps::Request::{BackUp, Close, PassDeadline, Pay, Restart, SyncLedger};
use crate::{Kind, Packet, TIMEOUT, Violation, World};

const TWO_HOPS: &[usize] = &[0, 1, 2];

fn is_handshake(packet: &Packet) -> bool {
    packet.get_kind() == Kind::Handshake
}

/// The payer's abort is in flight, and the relay's channel with the payer has a pending list.
fn abort_behind_pending_list(world: &mut World) {
    world.pay(TWO_HOPS, 10);
    world.deliver_channel_messages();
    world.iter_nodes().for_each(|node| world.back_up(node));
    world.pay(&[1, 0], 1);
    world.advance_time(TIMEOUT);
    world.deliver_one(2, Kind::Accept);
    world.take_packets(|packet| packet.get_kind() != Kind::Abort);
}

/// Checks that the payer's refund needs no further message of the payee, once the relay has the payee's release.
fn check_refund_without_payee(world: &World) -> Result<(), Violation> {
    if !world.get_channel(1, 2).locks.is_empty() {
        return Ok(());
    }
    let mut world = world.clone();
    world.run_until_stable(|packet| !packet.involves(2))?;
    let is_refunded = world.get_channel(0, 1).locks.iter().all(|lock| !lock.is_outgoing);
    is_refunded.then_some(()).ok_or(Violation::HeldUp([0, 1]))
}

/// Node 1 has a backup with an invoice of an earlier boot, whose lock was open at the resume with node 0. The lock
/// has since been settled and dropped, and node 2 has not heard node 1 since its reboot.
fn settle_after_resume(world: &mut World) {
    let invoice = world.create_invoice(1, 10);
    world.pay_invoice(&[0, 1], 10, Some(invoice));
    world.deliver_matching(|packet| packet.get_kind() != Kind::Secret);
    world.reboot(1);
    world.exchange(0, 1);
    world.back_up(1);
    world.deliver_matching(|packet| !packet.involves(2));
    world.pay(&[0, 1], 1);
    world.deliver_matching(|packet| !packet.involves(2));
    world.drop_packets();
}

pub(super) fn list_answer_models() -> Vec<Model> {
    let create_release_model = |name, faults: &[_]| {
        Model::new(name, 3, 2, faults)
            .with_preparation(abort_behind_pending_list)
            .with_instant_packets(is_handshake)
            .without_payment()
    };
    vec![
        create_release_model("stored-release", &[Reboot])
            .with_invariant(check_refund_without_payee),
        create_release_model("stored-release-disks", &[DiskLoss(&[1])]).with_script(&[BackUp(1)]),
        Model { fault_count: 1, ..create_release_model("stored-release-close", &[DiskLoss(&[1])]) }
            .with_preparation(|world| {
                abort_behind_pending_list(world);
                world.deliver_matching(|packet| packet.involves(2));
                world.back_up(1);
                world.reboot(1);
            })
            .with_script(&[Close { ends: [0, 1], force: true }, SyncLedger(0), SyncLedger(1)]),
        // The secret is in flight when its payer loses its disk, and so aborts the committed attempt.
        Model::new("stored-abort", 2, 2, &[Reboot])
            .with_preparation(|world| {
                world.pay(&[0, 1], 10);
                world.deliver_matching(|packet| packet.get_kind() != Kind::Secret);
                let secret = world.take_packet(0, Kind::Secret);
                world.wipe(0);
                world.reboot(1);
                world.deliver_one(1, Kind::Accept);
                world.send(secret);
            })
            .without_payment(),
        // A disk image of the stopped boot still shows the payment as pending (S6d).
        Model::new("orderly-stop", 2, 2, &[DiskLoss(&[0])])
            .with_instant_packets(is_handshake)
            .with_script(&[Pay(&[0, 1], 10), BackUp(0), Restart(0)]),
        Model::new("stored-answer", 3, 1, &[DiskLoss(&[1])]).with_preparation(settle_after_resume),
        Model::new("stored-answer-disks", 3, 2, &[Reboot, DiskLoss(&[1])])
            .with_preparation(|world| {
                let invoice = world.create_invoice(1, 10);
                world.pay_invoice(&[0, 1], 10, Some(invoice));
            })
            .with_absent_node(2)
            .with_instant_packets(is_handshake)
            .with_script(&[BackUp(1), PassDeadline]),
    ]
}
