//! The models of split payments (M1 to M4). Node 0 pays node 2, directly and through node 1.

use super::Model;
use super::catalog::{create_lost_release_model, forward_release};
use super::steps::Fault::{
    self, DelayedSync, DiskLoss, ForgedSet, Forgery, LostAnswer, Network, OldChannelList, Reboot,
};
use super::steps::Request::{
    AbortParts, Attempt, BackUp, CancelInvoice, Close, Part, PassDeadline, PassSyncInterval,
    SendToGateway, SyncLedger, SyncOnce,
};
use crate::{Kind, World};

const DIRECT: &[usize] = &[0, 2];
const RELAYED: &[usize] = &[0, 1, 2];

fn create_model(name: &'static str, fault_count: u8, faults: &[Fault]) -> Model {
    Model::new(name, 3, fault_count, faults).with_channels(&[[0, 1], [1, 2], [0, 2]])
}

fn start_payment(world: &mut World) {
    world.start_payment([0, 2], 10, world.get_newest_invoice(2));
}

/// One part is accepted, and the other has not started.
fn accept_first_part(world: &mut World) {
    start_payment(world);
    world.start_part(0, RELAYED, 5);
    world.deliver_all();
}

/// Two equal parts are committed, and the secrets are in flight.
fn commit_parts(world: &mut World) {
    accept_first_part(world);
    world.start_part(0, DIRECT, 5);
    world.deliver_matching(|packet| packet.get_kind() != Kind::Secret);
}

/// The part through node 1 is settled, and dropped only from its first hop. The settlement of the part through
/// node 3 is lost in flight, and the payee's backup lacks the secret.
fn drop_part_from_first_hop(world: &mut World) {
    accept_first_part(world);
    world.start_part(0, &[0, 3, 2], 5);
    world.deliver_matching(|packet| packet.get_kind() != Kind::Secret);
    world.back_up(2);
    world.deliver_one(0, Kind::Secret);
    world.exchange(1, 2);
    world.exchange(0, 1);
    // The fence of this boot is a list in which the payer drops the settled lock.
    world.reboot(0);
    world.exchange(0, 1);
    world.drop_packets();
}

/// The ledger has paid the relay with the signature of the direct part. The relay has then received the
/// signature of the other part, and has had a list in which to drop it (M4c).
fn displace_signature(world: &mut World) {
    commit_parts(world);
    let secrets = world.take_packet(0, Kind::Secret);
    [1, 2].into_iter().for_each(|peer| world.close_channel(0, peer, false));
    [0, 1, 0, 2].into_iter().for_each(|node| world.sync_ledger(node));
    world.drop_packets();
    world.deliver(&secrets);
    [2, 1].into_iter().for_each(|node| world.sync_ledger(node));
    world.exchange(1, 2);
    world.reboot(1);
    world.exchange(1, 2);
    world.drop_packets();
}

/// Two parts are committed. After one [`PassDeadline`], only the relayed one has timed out.
fn commit_staggered_parts(world: &mut World) {
    accept_first_part(world);
    world.advance_time(crate::TIMEOUT / 2);
    world.start_part(0, DIRECT, 5);
    world.deliver_matching(|packet| packet.get_kind() != Kind::Secret);
    world.advance_time(crate::HOLD_DURATION - crate::TIMEOUT * 5 / 4);
}

/// The relayed part is pending at the ledger and has timed out. The payee has not synced since.
fn time_out_part_at_ledger(world: &mut World) {
    commit_staggered_parts(world);
    world.close_channel(1, 2, false);
    [1, 2, 1, 2].into_iter().for_each(|node| world.sync_ledger(node));
    world.take_packets(|packet| packet.is_channel_message());
    world.back_up(2);
    world.advance_time(crate::TIMEOUT);
}

/// Node 3 has released a part, for lack of a channel to the payee, and the release has reached the payer.
/// Node 3 lacks the countersignature. Another set has paid, and the payee has filed a proof of the first one (L7).
fn prove_released_part(world: &mut World, path: &[usize]) {
    start_payment(world);
    world.start_part(0, DIRECT, 5);
    world.deliver_all();
    let filing = world.forge_set_filing([0, 2], 5);
    world.start_part(0, path, 5);
    world.deliver_matching(|packet| packet.receiver != 3);
    world.deliver_one(path[path.len() - 3], Kind::Update);
    world.deliver_matching(|packet| packet.receiver != 3);
    world.drop_packets();
    (0..2).for_each(|_| world.start_part(0, DIRECT, 5));
    world.deliver_all();
    assert_eq!(world.submit_actions(2, vec![filing]).rejections, []);
    (0..2).for_each(|_| world.pass_sync_interval());
    world.drop_packets();
}

/// Node 3 has forced the close of its idle channel with the node before it on `path`, and has then released
/// a part of that node, whose backup holds the unanswered add. Direct parts have paid the payment.
fn release_part_after_submission(world: &mut World, path: &[usize]) {
    let offerer = path[path.len() - 3];
    world.close_channel(3, offerer, true);
    world.sync_ledger(3);
    world.advance_time(20 * crate::DAY);
    world.iter_nodes().filter(|node| *node != offerer).for_each(|node| world.sync_ledger(node));
    world.drop_packets();
    start_payment(world);
    world.start_part(0, DIRECT, 5);
    world.deliver_all();
    world.start_part(0, path, 5);
    world.deliver_matching(|packet| packet.receiver != 3);
    world.back_up(offerer);
    world.deliver_all();
    // The second call fails unless the payer has aborted the first direct part.
    (0..2).for_each(|_| world.start_part(0, DIRECT, 5));
    world.deliver_all();
    world.close_channel(2, 0, true);
    world.sync_ledger(2);
    world.drop_packets();
}

/// Both channels of the payee close under a committed set, with every fault of a ledger sync (L10).
pub(super) fn list_walk_models() -> Vec<Model> {
    let faults =
        [Network, Reboot, LostAnswer, DelayedSync(&[0, 1, 2]), OldChannelList(2), DiskLoss(&[2])];
    // No disk loss before the first close: the payee would withhold its consent (L8), and the other part
    // wait for that channel (`journal/decisions/incomplete-sets.md`).
    let model = create_model("mixed-ledger-faults", 8, &faults[..faults.len() - 1])
        .with_preparation(commit_staggered_parts)
        .with_script(&[PassDeadline]);
    let released = create_model("mixed-ledger-release", 8, &faults).with_preparation(|world| {
        time_out_part_at_ledger(world);
        world.drop_packets();
    });
    Vec::from([model, released].map(|model| {
        model
            .with_script(&[
                Close { ends: [1, 2], force: false },
                SyncLedger(1),
                SyncLedger(2),
                SyncLedger(1),
            ])
            .with_script(&[
                Close { ends: [2, 0], force: false },
                SyncLedger(2),
                SyncLedger(0),
                SyncLedger(2),
            ])
            .with_script(&[
                SendToGateway(2),
                SyncOnce(1),
                SendToGateway(2),
                SyncOnce(1),
                SyncOnce(1),
            ])
            .with_script(&[const { SyncOnce(2) }; 5])
            .with_script(&[const { BackUp(2) }; 3])
    }))
}

pub(super) fn list_split_models() -> Vec<Model> {
    // The payer is no peer of the payee, whose disk loss would then be outside the guarantee.
    let commit_dishonestly = |world: &mut World| {
        accept_first_part(world);
        world.start_part(0, &[0, 3, 2], 5);
        world.deliver_matching(|packet| packet.get_kind() != Kind::Secret);
        world.make_dishonest(0);
    };
    vec![
        create_model("split", 0, &[Network, Reboot])
            .with_preparation(accept_first_part)
            .with_script(&[Part(DIRECT, 5), PassDeadline]),
        create_model("split-or-whole", 0, &[Network, Reboot])
            .with_preparation(accept_first_part)
            .with_script(&[Part(DIRECT, 5)])
            .with_script(&[Attempt(DIRECT)]),
        create_model("split-payer-or-relay-disk", 1, &[DiskLoss(&[0, 1])]).with_preparation(
            |world| {
                accept_first_part(world);
                world.back_up(0);
                world.start_part(0, DIRECT, 5);
            },
        ),
        create_model("split-payee-disk", 1, &[DiskLoss(&[2])])
            .with_preparation(commit_parts)
            .with_script(&[BackUp(2)]),
        // The backup holds an undelivered release of the first part.
        create_model("split-old-release", 2, &[DiskLoss(&[2])]).with_preparation(|world| {
            commit_parts(world);
            let secrets = world.take_packet(0, Kind::Secret);
            world.advance_time(crate::HOLD_DURATION);
            world.drop_packets();
            world.back_up(2);
            world.send(secrets);
        }),
        create_model("split-timeout", 1, &[DiskLoss(&[2])])
            .with_preparation(commit_staggered_parts)
            .with_script(&[PassDeadline]),
        // Three parts of an invoice, two of them on one channel.
        create_model("split-invoice", 1, &[Reboot, DiskLoss(&[2])])
            .with_preparation(|world| {
                world.create_invoice(2, 10);
                world.back_up(2);
                accept_first_part(world);
                world.start_part(0, DIRECT, 2);
                world.start_part(0, DIRECT, 3);
                world.deliver_matching(|packet| packet.get_kind() != Kind::Secret);
            })
            .with_script(&[CancelInvoice(2)]),
        create_model("split-close", 0, &[DiskLoss(&[2])])
            .with_preparation(commit_parts)
            .with_script(&[Close { ends: [1, 2], force: true }, SyncLedger(1)]),
        create_model(
            "split-ledger-release",
            2,
            &[DelayedSync(&[2]), OldChannelList(2), DiskLoss(&[2])],
        )
        .with_preparation(time_out_part_at_ledger)
        .with_script(&[SyncLedger(2)]),
        // A gateway holds the payee's release, and has not reached the ledger with it.
        create_model("split-forwarded-release", 1, &[OldChannelList(2), DiskLoss(&[2])])
            .with_preparation(|world| {
                time_out_part_at_ledger(world);
                world.send_to_gateway(2);
            })
            .with_script(&[SyncLedger(2), SyncOnce(1)]),
        create_lost_release_model("split-lost-release")
            .with_channels(&[[0, 1], [1, 2], [0, 2]])
            .with_preparation(|world| {
                commit_staggered_parts(world);
                world.advance_time(crate::TIMEOUT);
                forward_release(world);
            }),
        create_model("split-dishonest-payer", 1, &[ForgedSet, DiskLoss(&[2])])
            .with_channels(&[[0, 1], [1, 2], [0, 3], [3, 2]])
            .with_preparation(commit_dishonestly),
        // The first hop keeps a part that the payer has given up, and gets the proof of the next set (M1b).
        create_model("split-dishonest-first-hop", 1, &[Forgery])
            .with_preparation(|world| {
                world.make_dishonest(1);
                accept_first_part(world);
            })
            .with_script(&[AbortParts, Part(RELAYED, 10)]),
        // It may release a part, get the proof of a replacement, and close with the state that held both.
        create_model("split-replaced-part", 2, &[Forgery])
            .with_preparation(|world| {
                world.make_dishonest(1);
                accept_first_part(world);
                world.start_part(0, DIRECT, 2);
                world.deliver_all();
            })
            .with_script(&[Part(RELAYED, 8), Part(DIRECT, 2)]),
        create_model("split-released-by-relay", 1, &[DiskLoss(&[0, 1, 3])])
            .with_channels(&[[0, 1], [1, 3], [0, 2]])
            .with_absences()
            .with_preparation(|world| prove_released_part(world, &[0, 1, 3, 2]))
            .with_script(&[Close { ends: [3, 1], force: true }, SyncLedger(3)]),
        create_model("split-released-by-first-hop", 1, &[DiskLoss(&[0, 3])])
            .with_channels(&[[0, 1], [0, 3], [0, 2]])
            .with_absences()
            .with_preparation(|world| prove_released_part(world, &[0, 3, 2]))
            .with_script(&[Close { ends: [3, 0], force: true }, SyncLedger(3)]),
        // The window ends before the next sync of node 3, so the payout lacks its release (M1b).
        create_model("split-released-after-submission", 1, &[DiskLoss(&[1])])
            .with_channels(&[[0, 1], [1, 3], [0, 2]])
            .with_preparation(|world| release_part_after_submission(world, &[0, 1, 3, 2]))
            .with_script(&[SyncLedger(1), PassSyncInterval]),
        create_model("split-absence", 1, &[DiskLoss(&[0, 1, 2])])
            .with_absences()
            .with_preparation(commit_parts),
        create_model("split-proof-on-last-hop", 2, &[Reboot, DiskLoss(&[2])])
            .with_channels(&[[0, 1], [1, 2], [0, 3], [3, 2]])
            .with_absent_node(0)
            .with_instant_packets(|packet| {
                packet.get_kind() == Kind::Handshake && !packet.involves(2)
            })
            .with_preparation(drop_part_from_first_hop)
            .with_invariant(World::check_split_after_absence_of_payer),
        create_model("split-displaced-signature", 2, &[Reboot, DiskLoss(&[2])])
            .with_preparation(displace_signature)
            .with_script(&[SyncLedger(1)]),
        create_model("split-dishonest-payee", 1, &[Forgery]).with_preparation(|world| {
            world.make_dishonest(2);
            commit_parts(world);
        }),
    ]
}
