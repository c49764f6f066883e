//! Models in which syncs pass a dishonest gateway (U1 to U4).

use super::Model;
use super::steps::Fault::{Clock, DiskLoss, Forgery, Gateway, LostAnswer, OldChannelList, Reboot};
use super::steps::Request::{
    Close, CloseReservation, PassDay, PassDeadline, PassSyncInterval, Pay, Refill, SendToGateway,
    SyncLedger, SyncOnce, SyncOnceAfterInterval,
};
use crate::{DEPOSIT, HOLD_DURATION, Kind, Packet, World};

const TWO_HOPS: &[usize] = &[0, 1, 2];

/// The payer has committed, and its secret is in flight.
fn commit_payment(world: &mut World) {
    world.pay(TWO_HOPS, 10);
    world.deliver_matching(|packet| packet.get_kind() != Kind::Secret);
}

/// The relay reopens its channel after a backup and after an answer that the gateway holds, and commits a payment.
fn reopen_after_held_answer(world: &mut World) {
    world.close_channel(1, 2, false);
    world.deliver_all();
    world.sync_with_honest_nodes();
    world.sync_with_honest_nodes();
    world.back_up(1);
    let index = world.send_to_gateway(1);
    world.apply_gateway_step(crate::GatewayStep::Forward(index));
    world.open_channel([1, 2]);
    world.deliver_all();
    commit_payment(world);
}

/// The relay has submitted an unforced close of its channel with the payee, whose committed lock is open (L9c).
fn start_draining_close(world: &mut World) {
    commit_payment(world);
    world.close_channel(1, 2, false);
    world.deliver_matching(Packet::is_channel_message);
    world.sync_ledger(1);
}

pub(super) fn list_gateway_models() -> Vec<Model> {
    vec![
        // Two answers are outstanding while the channel is paid out, and a day passes.
        Model::new("gateway-order", 2, 2, &[Gateway, Reboot])
            .without_payment()
            .with_instant_packets(|_| true)
            .with_script(&[Close { ends: [0, 1], force: false }, SyncLedger(0)])
            .with_script(&[SendToGateway(1), SendToGateway(1)])
            .with_script(&[PassDay]),
        // The payee has frozen the channel, and the relay reaches the ledger only through a gateway.
        Model::new("gateway-close", 3, 1, &[Gateway, Reboot, DiskLoss(&[1, 2])])
            .with_preparation(|world| {
                commit_payment(world);
                world.close_channel(1, 2, false);
                world.take_packets(Packet::is_channel_message);
                world.sync_ledger(1);
                world.sync_ledger(2);
            })
            .with_instant_packets(|packet| packet.get_kind() != Kind::Secret)
            .with_script(&[SendToGateway(1), SendToGateway(1)])
            .with_script(&[SyncLedger(2), SyncLedger(2)]),
        // No view of the payee makes its lock depend on another window (L9c).
        Model::new("gateway-draining-lock", 3, 1, &[Gateway])
            .with_preparation(start_draining_close)
            .with_instant_packets(|packet| !packet.involves(2))
            .with_script(&[SendToGateway(2), SendToGateway(2)])
            .with_script(&[PassDeadline])
            .with_invariant(World::check_locks_without_ledger),
        // The payee defers its consent, and the relay may force the close after that view (L9c).
        Model::new("gateway-deferred-consent", 3, 1, &[Gateway, Reboot, Clock, DiskLoss(&[1, 2])])
            .with_preparation(start_draining_close)
            .with_instant_packets(|packet| !packet.involves(2))
            .with_script(&[SendToGateway(2)])
            .with_script(&[Close { ends: [1, 2], force: true }, SyncOnce(1)]),
        // The same with a dishonest relay, and a view that the gateway may hold for a whole interval.
        Model::new("gateway-deferred-forgery", 3, 1, &[Gateway, Forgery])
            .with_preparation(|world| {
                start_draining_close(world);
                world.make_dishonest(1);
            })
            .with_instant_packets(|packet| !packet.involves(2))
            .with_script(&[SendToGateway(2)])
            .with_script(&[PassSyncInterval]),
        // Both channels are closed. The payee's release is held, and it may get the secret after a boot.
        Model::new("gateway-release", 3, 1, &[Gateway, Reboot, DiskLoss(&[2])])
            .with_preparation(|world| {
                commit_payment(world);
                world.close_channel(1, 0, true);
                world.close_channel(1, 2, true);
                for node in [1, 0, 2, 1, 0, 2] {
                    world.sync_ledger(node);
                }
                world.take_packets(Packet::is_channel_message);
                world.advance_time(HOLD_DURATION);
            })
            .with_script(&[SendToGateway(2), SyncLedger(2)])
            .with_script(&[SyncOnce(1)]),
        // The payee's consent to an idle close, and the view that makes it give one, race with a lock.
        Model::new("gateway-idle-close", 3, 1, &[Gateway, Reboot, DiskLoss(&[2])])
            .with_preparation(|world| {
                world.close_channel(2, 1, true);
                world.drop_packets();
            })
            .with_instant_packets(|packet| !packet.involves(2))
            .with_script(&[Pay(TWO_HOPS, 10)])
            .with_script(&[SendToGateway(2), SendToGateway(2)])
            .with_script(&[SyncLedger(1)]),
        // The relay's backup lacks a channel. An answer from before its opening must not prove the list complete.
        Model::new("gateway-old-list", 3, 2, &[Gateway, OldChannelList(1), DiskLoss(&[1])])
            .with_preparation(reopen_after_held_answer)
            .with_instant_packets(|packet| !packet.involves(2))
            .with_script(&[SendToGateway(1)]),
        // The same once the relay has that backup, so it cannot notice that the answer lacks the channel.
        Model::new("gateway-restored-list", 3, 1, &[Gateway])
            .with_preparation(|world| {
                reopen_after_held_answer(world);
                world.restore_channel_list(1);
            })
            .with_instant_packets(|packet| !packet.involves(2))
            .with_script(&[SendToGateway(1)]),
        // The payee has only its key, and its committed lock is in a forced close (S9f).
        Model::new("gateway-restored-key", 3, 1, &[Gateway, Reboot])
            .with_preparation(|world| {
                commit_payment(world);
                world.restore_key(2);
                world.deliver_matching(Packet::is_channel_message);
                world.close_channel(1, 2, true);
                world.sync_ledger(1);
            })
            .with_instant_packets(|packet| packet.get_kind() != Kind::Secret)
            .with_script(&[SendToGateway(2), SendToGateway(2), SendToGateway(2)])
            .with_script(&[SyncLedger(1)]),
        // The gateway is the channel peer, and answers with the key that has certified their channel (S9f).
        Model::new("gateway-is-certifier", 2, 2, &[Gateway, Forgery, Reboot])
            .with_preparation(|world| world.forge_certifier([0, 1]))
            .with_instant_packets(|_| true)
            .with_script(&[Pay(&[1, 0], 10)])
            .with_script(&[SendToGateway(1), SyncLedger(1)]),
        // The gateway is the dishonest channel peer, and holds a view for a whole interval.
        Model::new("gateway-is-peer", 3, 2, &[Gateway, Forgery])
            .with_preparation(|world| {
                world.make_dishonest(2);
                commit_payment(world);
                world.deliver_one(0, Kind::Secret);
                world.drop_packets();
            })
            .with_instant_packets(|_| true)
            .with_script(&[SendToGateway(1)])
            .with_script(&[SyncLedger(2)])
            .with_script(&[PassSyncInterval]),
        // The peer may close with any state at any time, and each interval allows one answered sync (L2a).
        Model::new("single-syncs", 2, 2, &[Forgery, LostAnswer, Reboot])
            .with_preparation(|world| {
                world.make_dishonest(0);
                world.pay(&[0, 1], 10);
                world.deliver_all();
            })
            .with_instant_packets(|_| true)
            .with_script(&[const { SyncOnceAfterInterval(1) }; 3])
            .with_script(&[Close { ends: [1, 0], force: false }]),
        // The same for an end that still exchanges signatures on its closing channel.
        Model::new("single-syncs-draining", 3, 1, &[Forgery, LostAnswer, Reboot])
            .with_preparation(|world| {
                start_draining_close(world);
                world.make_dishonest(2);
            })
            .with_instant_packets(|packet| !packet.involves(2))
            .with_script(&[SyncOnceAfterInterval(1), SyncOnceAfterInterval(1)]),
        // Both ends refill through the gateway, and the payment needs the first refill.
        Model::new("gateway-refill", 2, 1, &[Gateway, Reboot, DiskLoss(&[0, 1])])
            .with_preparation(World::fund_refills)
            .with_instant_packets(|_| true)
            .with_script(&[
                Refill([0, 1], 300),
                SendToGateway(0),
                Refill([0, 1], 500),
                SendToGateway(0),
            ])
            .with_script(&[Refill([1, 0], 100), SendToGateway(1)])
            .with_script(&[Pay(&[0, 1], DEPOSIT + 200)]),
        // The beneficiary of a reservation on a closed last hop files its claim through a gateway.
        Model::new("gateway-voucher", 3, 1, &[Gateway, Reboot, DiskLoss(&[2])])
            .with_preparation(|world| {
                world.reserve(TWO_HOPS, 20);
                world.deliver_all();
                world.pay_by_voucher([0, 2], 10, None);
                world.deliver_matching(|packet| !packet.is_channel_message());
                world.drop_packets();
                world.close_channel(1, 2, true);
                world.sync_ledger(1);
            })
            .with_instant_packets(|_| true)
            .with_script(&[SendToGateway(2), SendToGateway(2)])
            .with_script(&[CloseReservation(0), SyncLedger(1)]),
    ]
}
