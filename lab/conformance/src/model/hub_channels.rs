//! The models of hub channels. Node 0 funds one through node 1, node 2 is the hub, and node 3 the payee.

use meshpay_protocol::codec::Digest;
use meshpay_protocol::limits::MAX_HUB_LOCK_COUNT;
use meshpay_protocol::message::hash_refusal;
use meshpay_protocol::state::Operation;
use meshpay_protocol::{HistoryState, Message, PaymentStatus, ReleaseCause, ReleaseReason};

use super::Model;
use super::steps::Fault::{
    self, DiskLoss, FileRestore, ForgedPayment, Forgery, KeyRestore, LedgerRestore, Network,
    Reboot, Stall,
};
use super::steps::Request::{
    self, Attempt, BackUp, Close, CloseReservation, HubAttempt, Part, PassDeadline, PassExpiry,
    PassGracePeriod, PassSyncInterval, Pay, PayThroughHub, Resend, ReserveAtHub, SyncLedger,
};
use crate::{Kind, Packet, Violation, World};

const FUNDING_PATH: &[usize] = &[0, 1, 2];
const PATH: &[usize] = &[0, 2, 3];
const ALL: &[usize] = &[0, 1, 2, 3];
/// The two payments and the hub's fees use all of it.
const CAPACITY: u64 = 12;
const FIRST: Request = PayThroughHub(PATH, 3);
const SECOND: Request = PayThroughHub(PATH, 7);

/// Other models cover the orders of a ledger channel's resume.
fn create_model(name: &'static str, fault_count: u8, faults: &[Fault]) -> Model {
    Model::new(name, 4, fault_count, faults)
        .with_instant_packets(|it| it.get_kind() == Kind::Handshake)
}

/// The relay under the hub channel is away until the healing.
fn create_offline_model(name: &'static str, fault_count: u8, faults: &[Fault]) -> Model {
    Model::new(name, 4, fault_count, faults).with_absent_node(1)
}

/// Whether `packet` is between the relay and another node, or a step of a ledger channel's resume.
fn is_of_relay_or_resume(packet: &Packet) -> bool {
    packet.involves(1) || packet.get_kind() == Kind::Handshake
}

/// The hub channel has resumed, and every node has a backup from then. The hub's claims travel only with
/// other operations.
fn open(world: &mut World) {
    world.reserve_at_hub(FUNDING_PATH, CAPACITY);
    world.deliver_all();
    world.iter_nodes().for_each(|node| world.back_up(node));
    world.set_reachable(2, false);
}

/// The first payment's lock is open on both hops, and its accept is in flight.
fn open_and_lock(world: &mut World) {
    open(world);
    world.pay_through_hub(PATH, 3);
    world.deliver_channel_messages();
}

/// The first payment is saved, and the hub's settlement is in flight to the funder.
fn open_and_settle(world: &mut World) {
    open_and_lock(world);
    world.deliver_matching(|packet| packet.get_kind() != Kind::Hub);
}

/// The first payment is complete on the hub channel, and not redeemed.
fn open_and_pay(world: &mut World) {
    open_and_lock(world);
    world.deliver_all();
}

/// The first payment is saved, and the hub has ended its funding lock and dropped the proof (H6). The funder still has
/// the open lock.
fn end_funding_before_settlement(world: &mut World) {
    let is_delivered = |it: &Packet| !(it.receiver == 0 && it.is_channel_message());
    open_and_lock(world);
    world.deliver_matching(is_delivered);
    world.close_reservation(0, 0);
    world.deliver_matching(is_delivered);
    world.pay(&[2, 3], 1);
    world.deliver_matching(is_delivered);
    world.drop_packets();
}

/// Checks that the hub channel has not refunded the saved payment to the funder (H5c).
fn check_no_refund(world: &World) -> Result<(), Violation> {
    let state = world.get_engine(0).find_hub_channel_state(world.get_identity(2).address());
    let is_refunded =
        state.is_some_and(|(_, it)| it.sides.iter().any(|side| side.balance.0 == CAPACITY));
    (!is_refunded).then_some(()).ok_or(Violation::FailedButPaid(0))
}

pub(super) fn list_models() -> Vec<Model> {
    [
        list_honest_models(),
        list_disk_models(),
        list_backup_models(),
        list_ledger_models(),
        list_dishonest_models(),
    ]
    .concat()
}

fn list_honest_models() -> Vec<Model> {
    vec![
        create_model("hub-opening", 1, &[Network, Reboot, DiskLoss(&[0, 2])])
            .with_instant_packets(is_of_relay_or_resume)
            .with_preparation(|world| _ = world.start_payment([0, 3], 3, None))
            .with_script(&[ReserveAtHub(FUNDING_PATH, CAPACITY), HubAttempt(PATH, None)]),
        create_model("hub-cancelled", 1, &[Reboot, DiskLoss(&[0, 2])])
            .with_script(&[ReserveAtHub(FUNDING_PATH, CAPACITY), CloseReservation(0)])
            .without_payment(),
        create_offline_model("hub-payment", 1, &[Network, Reboot, Stall])
            .with_preparation(open)
            .with_script(&[FIRST, PassDeadline]),
        create_offline_model("hub-two-locks", 1, &[Reboot, DiskLoss(&[0, 2])])
            .with_instant_packets(|it| it.involves(2) && it.involves(3))
            .with_preparation(open)
            .with_script(&[FIRST, SECOND]),
        create_model("hub-close", 1, &[Network, Reboot, DiskLoss(&[0, 2])])
            .with_instant_packets(is_of_relay_or_resume)
            .with_preparation(open_and_lock)
            .with_script(&[CloseReservation(0)]),
        create_model("hub-asks-for-close", 1, &[Reboot, DiskLoss(&[0, 2])])
            .with_instant_packets(is_of_relay_or_resume)
            .with_preparation(open)
            .with_script(&[FIRST])
            .with_script(&[CloseReservation(2)]),
        create_offline_model("hub-grace-period", 1, &[Reboot, DiskLoss(&[0, 2])])
            .with_preparation(|world| {
                open_and_lock(world);
                world.deliver_one(3, Kind::Accept);
            })
            .with_script(&[PassGracePeriod]),
        create_model("hub-expiry", 1, &[Reboot, DiskLoss(&[0, 2])])
            .with_instant_packets(is_of_relay_or_resume)
            .with_preparation(open_and_lock)
            .with_script(&[PassExpiry]),
        // Both parts have one condition, and so one proof in the hub's claim.
        create_offline_model("hub-split", 1, &[Reboot, DiskLoss(&[0, 2, 3])])
            .with_preparation(|world| {
                open(world);
                world.start_payment([0, 3], 9, None);
            })
            .with_script(&[HubAttempt(PATH, Some(4)), HubAttempt(PATH, Some(5))]),
        create_offline_model("hub-mixed-split", 1, &[Reboot, DiskLoss(&[0, 2, 3])])
            .with_channels(&[[0, 1], [1, 2], [2, 3], [0, 3]])
            .with_preparation(|world| {
                open(world);
                world.start_payment([0, 3], 9, None);
                world.start_hub_attempt(0, PATH, Some(4));
                world.deliver_all();
            })
            .with_script(&[Part(&[0, 3], 5)]),
    ]
}

fn list_disk_models() -> Vec<Model> {
    let lose_disk = |name, nodes: &'static [usize]| {
        create_offline_model(name, 1, &[DiskLoss(nodes), KeyRestore(nodes), FileRestore(nodes[0])])
            .with_preparation(open)
            .with_script(&[BackUp(nodes[0])])
            .with_script(&[FIRST])
    };
    vec![
        lose_disk("hub-funder-disk", &[0]),
        lose_disk("hub-disk", &[2]),
        create_offline_model("hub-disk-after-end", 1, &[DiskLoss(&[2]), FileRestore(2)])
            .with_preparation(end_funding_before_settlement)
            .with_invariant(check_no_refund),
        create_offline_model("hub-payee-disk", 1, &[DiskLoss(&[3])])
            .with_preparation(|world| {
                world.create_invoice(3, 3);
                open(world);
            })
            .with_script(&[FIRST]),
        create_model("hub-relay-disk", 1, &[DiskLoss(&[1])])
            .with_preparation(open_and_settle)
            .with_script(&[CloseReservation(0)]),
        create_offline_model("hub-second-payment", 1, &[Reboot, DiskLoss(&[0, 2])])
            .with_preparation(open_and_pay)
            .with_script(&[SECOND]),
        // No ledger channel of the funder shows the payment (S10).
        create_model("hub-resent-id", 1, &[DiskLoss(&[0])])
            .with_preparation(open_and_pay)
            .with_script(&[Resend(3), PassDeadline])
            .with_script(&[SyncLedger(0)]),
        // The ordinary payment gives the hub a list in which it can drop the proof (H6).
        create_offline_model("hub-dropped-lock", 1, &[DiskLoss(&[2])])
            .with_preparation(open_and_settle)
            .with_script(&[Pay(&[2, 3], 20)]),
        // The backup holds a forward that was never delivered.
        create_model("hub-fence", 2, &[DiskLoss(&[2])])
            .with_instant_packets(|it| it.involves(1))
            .with_preparation(|world| {
                open(world);
                world.pay_through_hub(PATH, 3);
                world.deliver_matching(|packet| !packet.involves(3));
                world.back_up(2);
                world.drop_packets();
            }),
        // The ends may have no contact until every claim has expired (H9).
        create_model("hub-absence", 1, &[DiskLoss(&[0, 2])])
            .with_absences()
            .with_preparation(open_and_lock),
        // The hub's next channel does not resume either, so no backup returns (H6c).
        create_offline_model("hub-absence-after-payment", 1, &[DiskLoss(&[2])])
            .with_absences()
            .with_preparation(open_and_pay),
    ]
}

/// The hub loses its disk, and only its next channel can give the voucher back (H5d, H6a to H6c).
fn list_backup_models() -> Vec<Model> {
    let lose_hub_disk = |name| {
        create_model(name, 1, &[DiskLoss(&[2]), KeyRestore(&[2]), FileRestore(2)])
            .with_instant_packets(|it| it.get_kind() == Kind::Handshake || it.involves(1))
            .with_invariant(|world| world.check_hub_after_departure_of_funder())
    };
    vec![
        // The ordinary payment gives the hub a list in which it can drop the forward.
        lose_hub_disk("hub-backup")
            .with_preparation(open_and_lock)
            .with_script(&[Pay(&[2, 3], 20)]),
        lose_hub_disk("hub-replaced-backup").with_preparation(open_and_pay).with_script(&[SECOND]),
        lose_hub_disk("hub-backup-of-two-locks")
            .with_preparation(redeem_beside_open_lock)
            .with_script(&[Pay(&[2, 3], 20)]),
        lose_hub_disk("hub-backup-on-closed-channel")
            .with_preparation(open_and_pay)
            .with_script(&[Close { ends: [3, 2], force: true }, SyncLedger(3), SyncLedger(2)]),
        // The funder shows the state from before its payment, and then closes or spends the capacity again.
        Model::new("hub-backup-against-old-state", 5, 1, &[Reboot])
            .with_channels(&[[0, 1], [1, 2], [2, 3], [2, 4]])
            .with_instant_packets(|it| !it.involves(3))
            .with_preparation(|world| {
                open_and_pay(world);
                world.make_dishonest(0);
                world.restore(0);
                world.wipe(2);
                world.deliver_matching(|packet| !packet.involves(3));
            })
            .with_script(&[PayThroughHub(&[0, 2, 4], CAPACITY - 1)])
            .with_script(&[CloseReservation(0)]),
        // Only the next channel exposes the image (H5e).
        create_model("hub-backup-on-image", 1, &[Reboot])
            .with_instant_packets(|it| !it.involves(3))
            .with_script(&[CloseReservation(0)])
            .with_script(&[SyncLedger(2)])
            .with_preparation(|world| {
                open(world);
                pay_and_restore_image(world);
            }),
        // The last hop exposes the image, which lacks the next channel (H5d).
        Model::new("hub-backup-on-unknown-channel", 5, 1, &[Reboot])
            .with_channels(&[[0, 1], [1, 2], [2, 4]])
            .with_instant_packets(|it| !it.involves(3))
            .with_script(&[CloseReservation(0)])
            .with_script(&[SyncLedger(2)])
            .with_preparation(|world| {
                world.back_up(2);
                let earlier = world.clone();
                world.open_channel([2, 3]);
                world.deliver_all();
                open(world);
                pay_and_restore_image(world);
                world.restore_from(2, &earlier);
                // The payee's resume tells the hub of their channel, as the announcement of a neighbor does (S9e).
                world.reboot(3);
            }),
        // The hub signs on the next channel before or after the last hop shows the funding lock (H6d).
        create_model("hub-backup-before-last-hop", 1, &[Reboot])
            .with_instant_packets(|it| !it.involves(1))
            .with_invariant(|world| world.check_hub_after_departure_of_funder())
            .with_preparation(|world| {
                open_and_pay(world);
                world.make_dishonest(0);
                world.wipe(2);
                world.deliver_matching(|packet| !packet.involves(0) && !packet.involves(1));
            })
            .with_script(&[Pay(&[2, 3], 20)]),
    ]
}

/// Pays without a redeem, and boots both ends of the hub channel from their backups.
fn pay_and_restore_image(world: &mut World) {
    world.pay_through_hub(PATH, 7);
    world.deliver_matching(|packet| !packet.involves(1));
    world.drop_packets();
    world.make_dishonest(0);
    [0, 2].into_iter().for_each(|node| world.restore(node));
}

/// The first payment is redeemed. The backup in the second one's forward lists both locks, and its secret is in flight.
fn redeem_beside_open_lock(world: &mut World) {
    open_and_lock(world);
    let accept = world.take_packet(3, Kind::Accept);
    world.pay_through_hub(PATH, 7);
    world.deliver_channel_messages();
    let second_accept = world.take_packet(3, Kind::Accept);
    world.deliver(&accept);
    world.set_reachable(2, true);
    world.deliver_all();
    assert_eq!(world.list_funding_locks(1, 2)[0].get_total().0, 4);
    world.set_reachable(2, false);
    world.deliver(&second_accept);
}

fn list_ledger_models() -> Vec<Model> {
    let close = |name, ends: [usize; 2]| {
        create_model(name, 1, &[DiskLoss(&[0, 2])])
            .with_instant_packets(|it| {
                it.involves(1) || !matches!(it.get_kind(), Kind::Hub | Kind::Secret | Kind::Update)
            })
            .with_preparation(open_and_lock)
            .with_script(&[Close { ends, force: true }, SyncLedger(ends[0])])
    };
    vec![
        close("hub-first-hop-closes", [1, 0]),
        close("hub-last-hop-closes", [1, 2]),
        close("hub-next-hop-closes", [3, 2]),
    ]
}

fn list_dishonest_models() -> Vec<Model> {
    vec![
        create_model("hub-dishonest-funder", 2, &[ForgedPayment(PATH), Forgery]).with_preparation(
            |world| {
                open(world);
                world.make_dishonest(0);
            },
        ),
        // The funder withholds its countersignature, or signs its close flag beside the settlement (H3).
        create_model("hub-unsigned-settlement", 1, &[Forgery, Reboot]).with_preparation(|world| {
            open_and_settle(world);
            world.make_dishonest(0);
            world.drop_packets();
        }),
        // No claim can list that many locks, so the hub must not forward one (H1a).
        create_model("hub-too-many-locks", 1, &[Reboot, DiskLoss(&[3])])
            .with_preparation(offer_too_many_locks)
            .without_payment(),
        // The funder's signature is no voucher, so it could not pay the hub (H2).
        create_model("hub-false-voucher", 1, &[Reboot, DiskLoss(&[3])])
            .with_preparation(offer_lock_without_voucher)
            .without_payment(),
        // The hub has ended the funding lock unasked, and the funder still offers a lock (H4).
        create_model("hub-lock-after-end", 2, &[ForgedPayment(PATH)])
            .with_preparation(|world| {
                open(world);
                world.make_dishonest(0);
                (0..2).for_each(|_| world.pass_sync_interval());
                world.drop_packets();
            })
            .without_payment(),
        // The funder spends the capacity again at a hub whose payee's channel shows the old disk (H5).
        create_model("hub-spent-twice", 1, &[Network]).with_preparation(|world| {
            open(world);
            world.pay_through_hub(PATH, CAPACITY - 1);
            world.deliver_all();
            world.exchange(1, 2);
            world.close_reservation(0, 0);
            world.deliver_all();
            world.make_dishonest(0);
            world.restore(0);
            world.restore(2);
            world.take_packets(|packet| packet.involves(0) && packet.involves(1));
            world.deliver_matching(|packet| packet.get_kind() == Kind::Hub);
            world.pay_through_hub(PATH, 3);
        }),
        create_model("hub-dishonest", 1, &[Forgery])
            .with_preparation(|world| {
                open(world);
                world.make_dishonest(2);
            })
            .with_script(&[FIRST]),
        // The hub has released one of two parts, and keeps the voucher that lists both (M1b).
        create_model("hub-dishonest-split", 1, &[Forgery])
            .with_channels(&[[0, 1], [1, 2], [2, 3], [0, 3]])
            .with_instant_packets(|it| it.involves(1) || it.involves(3))
            .with_preparation(|world| {
                open(world);
                world.make_dishonest(2);
                world.start_payment([0, 3], 9, None);
                [4, 5].into_iter().for_each(|cents| world.start_hub_attempt(0, PATH, Some(cents)));
                world.deliver_channel_messages();
                let reason = ReleaseReason::Clear { cause: ReleaseCause::Aborted, hop_count: 0 };
                let release = Operation::Release { index: 0, reason };
                world.deliver_forged_list([2, 0], crate::Forgery::Concurrent, &[release]);
                world.take_packets(|packet| packet.get_kind() == Kind::Hub);
            })
            .with_script(&[Part(&[0, 3], 4), Part(&[0, 3], 5)]),
        // The hub has the proof and the payee refuses, so only the end of the funding lock decides (H10).
        create_model("hub-false-refusal", 2, &[Forgery])
            .with_instant_packets(|it| it.involves(1))
            .with_preparation(refuse_after_settling),
        create_model("hub-dishonest-relay", 1, &[Forgery])
            .with_preparation(|world| {
                open_and_settle(world);
                world.make_dishonest(1);
            })
            .with_script(&[CloseReservation(0)]),
        create_model("hub-dishonest-payee", 1, &[Forgery])
            .with_preparation(|world| {
                open_and_lock(world);
                world.make_dishonest(3);
            })
            .with_script(&[CloseReservation(0)]),
    ]
}

/// The dishonest funder has offered one lock more than the limit, and sent the payee the secret of the first.
fn offer_too_many_locks(world: &mut World) {
    world.reserve_at_hub(FUNDING_PATH, 4 * CAPACITY);
    world.deliver_all();
    let seeds = 0..=MAX_HUB_LOCK_COUNT as u8;
    let locks = Vec::from_iter(seeds.map(|seed| world.forge_lock(PATH, 1, seed)));
    let list = Vec::from_iter(locks.iter().map(|(lock, ..)| Operation::Add(lock.clone())));
    world.deliver_forged_list([0, 2], crate::Forgery::Concurrent, &list);
    world.deliver_matching(|packet| !packet.involves(0));
    world.drop_packets();
    let (last_hop, (_, terms, proof)) = (world.get_identity(2).address(), &locks[0]);
    let secret = Message::Secret { payment_id: terms.payment_id, secret: proof.secret, last_hop };
    world.deliver_forged(0, 3, secret);
}

/// The dishonest funder has signed its lock with its identity key, and committed if the payee has accepted.
fn offer_lock_without_voucher(world: &mut World) {
    open(world);
    world.pay_through_hub(PATH, 3);
    world.make_dishonest(0);
    let mut message = world.take_packet(0, Kind::Hub).get_message().clone();
    let update = message.get_update_mut().expect("the lock is in an update");
    update.signature = Some(world.get_identity(0).sign(&Digest([0; 32])));
    world.deliver_forged(0, 2, message);
    world.deliver_matching(|packet| !packet.involves(0) || !packet.involves(2));
    world.drop_packets();
}

/// The dishonest payee has given the dishonest hub its proof, and the funder a refusal.
fn refuse_after_settling(world: &mut World) {
    open(world);
    [2, 3].into_iter().for_each(|node| world.make_dishonest(node));
    world.pay_through_hub(PATH, 3);
    world.deliver_channel_messages();
    world.deliver_one(3, Kind::Accept);
    world.deliver_one(0, Kind::Secret);
    world.drop_packets();
    let payment = world.get_engine(0).iter_active_payments().next().expect("it is committed");
    let PaymentStatus::Committed { secret, .. } = payment.status else { unreachable!() };
    let (payment_id, attempt) = (payment.order.id, Some(secret.to_hash().into()));
    let digest = hash_refusal(&world.get_identity(0).key(), &payment_id, attempt.as_ref());
    let (history, signature) = (HistoryState::Complete, world.get_identity(3).sign(&digest));
    world.deliver_forged(3, 0, Message::Refusal { payment_id, attempt, history, signature });
}

/// Models that combine everything, for random executions. Nodes 0 and 4 fund a hub channel each.
pub(super) fn list_walk_models() -> Vec<Model> {
    fn prepare(world: &mut World) {
        world.reserve_at_hub(FUNDING_PATH, 100);
        world.reserve_at_hub(&[4, 1, 2], 30);
        world.deliver_all();
        world.start_payment([0, 3], 9, None);
    }
    let combine = |name, faults: &[Fault]| {
        Model::new(name, 5, 8, faults)
            .with_channels(&[[0, 1], [1, 2], [2, 3], [4, 1]])
            .with_script(&[
                HubAttempt(PATH, Some(4)),
                Part(&[0, 1, 2, 3], 5),
                Attempt(&[0, 1, 2, 3]),
            ])
            .with_script(&[FIRST, SECOND, FIRST, SECOND, FIRST, CloseReservation(0)])
            .with_script(&[const { PayThroughHub(&[4, 2, 3], 8) }; 5])
            .with_script(&[Pay(&[2, 3], 40), Pay(&[3, 2, 1], 50), PayThroughHub(&[0, 2, 1], 5)])
            .with_script(&[Close { ends: [1, 2], force: false }, SyncLedger(1), SyncLedger(2)])
            .with_script(&[Close { ends: [3, 2], force: true }, SyncLedger(3), SyncLedger(2)])
            .with_script(
                &[
                    &[PassDeadline, PassGracePeriod, PassExpiry][..],
                    &[const { PassSyncInterval }; 4],
                ]
                .concat(),
            )
    };
    let dishonest = |name| combine(name, &[Network, Reboot, Stall, Forgery, Forgery]);
    vec![
        combine("hubs-honest", &[Network, Reboot, Stall, DiskLoss(ALL), DiskLoss(ALL)])
            .with_preparation(prepare)
            .with_script(&[0, 1, 2, 3, 2, 1, 0].map(BackUp)),
        dishonest("hubs-dishonest-funder").with_preparation(|world| {
            prepare(world);
            world.make_dishonest(0);
        }),
        dishonest("hubs-dishonest-hub").with_preparation(|world| {
            prepare(world);
            world.make_dishonest(2);
        }),
        create_split_walk("hubs-split", &[Network, Reboot, DiskLoss(&[0, 1, 2, 3, 4])]),
        create_split_walk("hubs-ledger-restore", &[Network, Reboot, LedgerRestore]),
    ]
}

/// Node 0 splits a payment over two hub channels at node 2 and one at node 4, while the channels around them close.
fn create_split_walk(name: &'static str, faults: &[Fault]) -> Model {
    Model::new(name, 5, 6, faults)
        .with_channels(&[[0, 1], [1, 2], [2, 3], [1, 4], [4, 3]])
        .with_preparation(|world| {
            world.reserve_at_hub(FUNDING_PATH, 60);
            world.reserve_at_hub(&[0, 1, 4], 60);
            world.deliver_all();
            world.back_up_ledger();
            world.start_payment([0, 3], 9, None);
            world.start_hub_attempt(0, PATH, Some(2));
            world.reserve_at_hub(FUNDING_PATH, 50);
            world.deliver_all();
        })
        .with_script(&[HubAttempt(PATH, Some(3)), HubAttempt(&[0, 4, 3], Some(4))])
        .with_script(&[PayThroughHub(&[0, 2, 1], 4), PayThroughHub(&[0, 4, 1, 2], 4)])
        .with_script(&[0, 1, 2, 3, 2, 1, 0].map(BackUp))
        .with_script(&[Close { ends: [0, 1], force: true }, SyncLedger(0), SyncLedger(1)])
        .with_script(&[Close { ends: [2, 1], force: false }, SyncLedger(2), SyncLedger(1)])
        .with_script(&[Close { ends: [3, 2], force: true }, SyncLedger(3), SyncLedger(2)])
        .with_script(&[PassGracePeriod, PassExpiry, PassSyncInterval, PassSyncInterval])
}
