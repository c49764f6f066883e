//! The models of refills (D1 to D5). Each payment needs the refill, since it exceeds the opening's deposit.

use super::Model;
use super::steps::Fault::{
    self, DelayedSync, DiskLoss, ForgedRefill, Forgery, KeyRestore, LedgerRestore, LostAnswer,
    Network, OldChannelList, Reboot, Stall,
};
use super::steps::Request::{
    Attempt, BackUp, Close, CloseReservation, ForgeOutcome, Fund, PassSyncInterval, Pay,
    PayByVoucher, PayThroughHub, Refill, Reserve, SyncLedger, SyncOnce,
};
use crate::{DEPOSIT, Kind, Packet, REFILL_FUNDS, TIMEOUT, World};

const ONE_HOP: &[usize] = &[0, 1];
const TWO_HOPS: &[usize] = &[0, 1, 2];
const REFILL: u64 = 500;
const LARGE_AMOUNT: u64 = DEPOSIT + 200;

fn create_model(name: &'static str, node_count: usize, fault_count: u8, faults: &[Fault]) -> Model {
    Model::new(name, node_count, fault_count, faults).with_preparation(fund_and_back_up)
}

/// The model `refill-disks` covers the orders of a resume.
fn is_handshake(packet: &Packet) -> bool {
    packet.get_kind() == Kind::Handshake
}

/// The backups of the nodes and of the ledger lack every refill.
fn fund_and_back_up(world: &mut World) {
    world.fund_refills();
    world.iter_nodes().for_each(|node| world.back_up(node));
    world.back_up_ledger();
}

/// Node 0 has its certificate, and its offer of the refill is in flight.
fn refill_first_hop(world: &mut World) {
    fund_and_back_up(world);
    world.refill_channel([0, 1], REFILL);
}

/// Node 0 has paid node 1 more than the opening allowed.
fn spend_refill(world: &mut World) {
    refill_first_hop(world);
    world.pay(ONE_HOP, LARGE_AMOUNT);
    world.deliver_all();
}

/// Node 0 has booted from a backup with a refill that exceeds its account. Two later syncs with it are still on their way.
fn restore_queued_refill(world: &mut World) {
    fund_and_back_up(world);
    world.request_refill([0, 1], REFILL_FUNDS + 1);
    world.back_up(0);
    (0..2).for_each(|_| world.delay_sync(0));
    world.advance_time(TIMEOUT);
    world.restore(0);
}

/// Node 0 is restored from a backup with a queued refill, whose refusal has since become final.
fn restore_refused_refill(world: &mut World) {
    fund_and_back_up(world);
    world.request_refill([0, 1], REFILL_FUNDS + 1);
    world.delay_sync(0);
    world.back_up(0);
    world.sync_ledger(0);
    world.forget_refused_refill([0, 1]);
    world.restore(0);
}

/// The relay has its certificate, and only its pending list has the refill and the forward that spends it.
fn forward_on_refill(world: &mut World) {
    refill_first_hop(world);
    world.deliver_all();
    world.pay(&[1, 2], 1);
    world.refill_channel([1, 2], REFILL);
    world.pay(TWO_HOPS, LARGE_AMOUNT);
    world.deliver_matching(|packet| !packet.involves(2));
    world.deliver_one(1, Kind::Update);
    world.deliver_one(2, Kind::Update);
    world.deliver_matching(is_handshake);
    world.take_packet(2, Kind::Accept);
    let (state, side) = world.get_state(1, 2);
    assert!(state.sides[side].refill.is_none() && world.get_channel(1, 2).locks.len() == 2);
}

pub(super) fn list_models() -> Vec<Model> {
    vec![
        // The peer never reaches the ledger.
        create_model("refill", 2, 2, &[LostAnswer, DelayedSync(&[0]), Reboot])
            .with_script(&[Refill([0, 1], REFILL), SyncOnce(0), SyncOnce(0)])
            .with_script(&[Pay(ONE_HOP, LARGE_AMOUNT)]),
        create_model("crossing-refills", 2, 1, &[Network, Reboot, Stall])
            .with_script(&[Refill([0, 1], REFILL), SyncLedger(0), Pay(ONE_HOP, LARGE_AMOUNT)])
            .with_script(&[Refill([1, 0], 300), SyncLedger(1)]),
        // The second certificate may replace the first before any list has it.
        create_model("successive-refills", 2, 1, &[LostAnswer, DelayedSync(&[0]), Network])
            .with_script(&[Refill([0, 1], 100), SyncOnce(0), Refill([0, 1], REFILL), SyncOnce(0)])
            .with_script(&[Pay(ONE_HOP, LARGE_AMOUNT)]),
        // The account covers the refill only after the operator's deposit (D1b).
        create_model("refused-refill", 2, 2, &[LostAnswer, DelayedSync(&[0]), Reboot])
            .with_preparation(restore_queued_refill)
            .without_payment()
            .with_instant_packets(|_| true)
            .with_script(&[SyncOnce(0), SyncOnce(0)])
            .with_script(&[Fund(0, 1)])
            .with_invariant(World::check_refusals),
        // No later funding lets the backup's request through (U5a).
        create_model("restored-refill", 2, 2, &[LostAnswer, DelayedSync(&[0]), Reboot])
            .with_preparation(restore_refused_refill)
            .without_payment()
            .with_instant_packets(|_| true)
            .with_script(&[SyncOnce(0), SyncOnce(0)])
            .with_script(&[Fund(0, 1)]),
        create_model(
            "refill-disks",
            2,
            2,
            &[DiskLoss(&[0, 1]), OldChannelList(0), KeyRestore(&[0, 1])],
        )
        .with_script(&[Refill([0, 1], REFILL), SyncLedger(0), Pay(ONE_HOP, LARGE_AMOUNT)])
        .with_instant_packets(|it| it.get_kind() == Kind::Certificate),
        // The restored peer refuses the refill until it has pinned its ledger.
        create_model("refill-toward-restored-key", 2, 2, &[Network, Reboot])
            .with_preparation(|world| {
                fund_and_back_up(world);
                world.restore_key(1);
                world.deliver_all();
            })
            .with_script(&[Refill([0, 1], REFILL), SyncLedger(0), Pay(ONE_HOP, LARGE_AMOUNT)])
            .with_script(&[SyncLedger(1)]),
        create_model("refill-beside-locks", 3, 1, &[DiskLoss(&[1, 2]), Reboot])
            .with_script(&[Pay(TWO_HOPS, 10)])
            .with_script(&[Refill([1, 2], REFILL), SyncLedger(1), BackUp(1)]),
        create_model("refill-and-cooperative-close", 2, 1, &[LostAnswer, DelayedSync(&[0])])
            .with_script(&[Refill([0, 1], REFILL), SyncOnce(0), Pay(ONE_HOP, LARGE_AMOUNT)])
            .with_script(&[Close { ends: [1, 0], force: false }, SyncLedger(1)]),
        create_model("refill-and-forced-close", 2, 1, &[LostAnswer, DiskLoss(&[0, 1])])
            .with_instant_packets(is_handshake)
            .with_script(&[Refill([0, 1], REFILL), SyncOnce(0), Pay(ONE_HOP, LARGE_AMOUNT)])
            .with_script(&[Close { ends: [1, 0], force: true }, SyncLedger(1)]),
        create_model("declared-lock-spends-refill", 3, 1, &[DiskLoss(&[2]), LedgerRestore])
            .with_preparation(forward_on_refill)
            .with_instant_packets(|it| is_handshake(it) || it.involves(0))
            .with_script(&[Close { ends: [1, 2], force: true }, SyncLedger(1), SyncLedger(2)]),
        // The depositor can submit a state from before any of its refills, or forge one.
        create_model("dishonest-depositor", 2, 2, &[Forgery, ForgedRefill])
            .with_preparation(|world| {
                world.make_dishonest(0);
                spend_refill(world);
            })
            .with_script(&[Refill([0, 1], 2 * REFILL), SyncOnce(0)]),
        // The peer can withhold its countersignature, or claim the depositor's certificate for itself.
        create_model("dishonest-peer-of-depositor", 2, 2, &[Forgery, ForgedRefill])
            .with_preparation(|world| {
                fund_and_back_up(world);
                world.make_dishonest(1);
            })
            .with_script(&[Refill([0, 1], REFILL), SyncLedger(0), Pay(ONE_HOP, LARGE_AMOUNT)]),
        // The peer poses as the ledger, with an endorsement from the time at which its key was the ledger's.
        create_model("dishonest-peer-of-restored-key", 2, 2, &[Forgery, ForgedRefill, Reboot])
            .with_preparation(|world| {
                fund_and_back_up(world);
                world.forge_certifier([0, 1]);
            })
            .with_script(&[Pay(&[1, 0], 10), SyncLedger(1)]),
        // The peer poses as the ledger, and reports a close that has paid a new invoice (S9g).
        create_model("forged-outcome", 2, 2, &[Network, Reboot])
            .with_preparation(|world| {
                world.make_dishonest(0);
                world.restore_key(1);
                world.drop_packets();
                world.create_invoice(1, 10 * DEPOSIT);
            })
            .without_payment()
            .with_instant_packets(|_| true)
            .with_script(&[ForgeOutcome([0, 1], 10 * DEPOSIT)])
            .with_script(&[SyncLedger(1)]),
        create_model("ledger-loses-refill", 2, 1, &[LedgerRestore])
            .with_preparation(spend_refill)
            .with_script(&[Close { ends: [1, 0], force: true }, SyncLedger(1), SyncLedger(0)]),
        create_model("ledger-and-end-lose-refill", 2, 1, &[DiskLoss(&[0, 1])])
            .with_preparation(|world| {
                spend_refill(world);
                world.restore_ledger_backup();
            })
            .with_instant_packets(is_handshake)
            .with_script(&[Close { ends: [1, 0], force: true }, SyncLedger(1), SyncLedger(0)]),
        create_model("ledger-loses-undelivered-refill", 2, 1, &[LedgerRestore])
            .with_preparation(refill_first_hop)
            .with_script(&[Pay(ONE_HOP, LARGE_AMOUNT)])
            .with_script(&[Refill([0, 1], 2 * REFILL), SyncLedger(0)]),
        // Only the peer returns the refill, and perhaps after the end of the recovery.
        create_model("ledger-loses-dishonest-refill", 2, 2, &[LedgerRestore, Forgery])
            .with_preparation(|world| {
                world.make_dishonest(0);
                spend_refill(world);
            })
            .with_script(&[PassSyncInterval]),
        create_model("refill-under-reservation", 3, 1, &[DiskLoss(&[0, 1])])
            .with_preparation(|world| {
                fund_and_back_up(world);
                world.reserve(TWO_HOPS, 10);
                world.deliver_all();
            })
            .with_instant_packets(is_handshake)
            .with_script(&[PayByVoucher([0, 2], 3), CloseReservation(0)])
            .with_script(&[Refill([0, 1], REFILL), SyncLedger(0)]),
        create_model("refill-under-hub-channel", 4, 1, &[Reboot])
            .with_preparation(|world| {
                fund_and_back_up(world);
                world.reserve_at_hub(TWO_HOPS, 12);
                world.deliver_all();
            })
            .with_instant_packets(|it| is_handshake(it) || it.involves(0))
            .with_script(&[PayThroughHub(&[0, 2, 3], 3)])
            .with_script(&[Refill([1, 2], REFILL), SyncLedger(1)]),
    ]
}

pub(super) fn list_walk_models() -> Vec<Model> {
    const ALL: &[usize] = &[0, 1, 2];
    let combine = |name, faults: &[Fault]| {
        let refill =
            |ends: [usize; 2], cents| [Refill(ends, cents), SyncOnce(ends[0]), SyncOnce(ends[0])];
        create_model(name, 3, 6, faults)
            .with_script(&[refill([0, 1], 300), refill([0, 1], REFILL)].concat())
            .with_script(&[refill([1, 2], REFILL), refill([1, 0], 100)].concat())
            .with_script(&refill([2, 1], 50))
            .with_script(&[Pay(TWO_HOPS, 600), Pay(TWO_HOPS, 601), Attempt(TWO_HOPS)])
            .with_script(&[Reserve(&[2, 1, 0], 10), PayByVoucher([2, 0], 3), Pay(&[2, 1], 20)])
            .with_script(&[Close { ends: [2, 1], force: true }, SyncLedger(2), SyncLedger(1)])
            .with_script(&[Close { ends: [0, 1], force: false }, SyncLedger(0), SyncLedger(1)])
    };
    vec![
        combine("refills-honest", &[Network, Reboot, LostAnswer, DelayedSync(ALL), DiskLoss(ALL)])
            .with_script(&[0, 1, 2, 1, 0].map(BackUp)),
        combine("refills-lost-by-ledger", &[Network, Reboot, LostAnswer, LedgerRestore]),
        combine("refills-dishonest-relay", &[Network, LostAnswer, Forgery, ForgedRefill])
            .with_preparation(|world| {
                fund_and_back_up(world);
                world.make_dishonest(1);
            }),
    ]
}
