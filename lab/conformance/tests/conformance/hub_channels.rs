//! Hub channels (H1 to H10). Node 0 funds one at node 2 through node 1, and pays nodes 3 and 4.

use std::time::Duration;

use meshpay_base::Instant;
use meshpay_conformance::{
    Forgery, HOLD_DURATION, Kind, LIFETIME, NodeIndex, Packet, Setup, Status, World,
};
use meshpay_protocol::funding::FundingClaim;
use meshpay_protocol::state::Operation;
use meshpay_protocol::{Activity, HistoryState, HubChannelView, ReleaseCause, ReservationPhase};

const FUNDER: NodeIndex = 0;
const RELAY: NodeIndex = 1;
const HUB: NodeIndex = 2;
const CAPACITY: u64 = 100;
const FIRST_PATH: [NodeIndex; 3] = [FUNDER, HUB, 3];
const SECOND_PATH: [NodeIndex; 3] = [FUNDER, HUB, 4];

fn create_open() -> World {
    let mut world = World::new(&Setup::build_graph(&[[0, 1], [1, 2], [2, 3], [2, 4]]));
    world.reserve_at_hub(&[FUNDER, RELAY, HUB], CAPACITY);
    world.deliver_all();
    world
}

fn get_hub_channel(world: &World) -> Option<HubChannelView> {
    world.get_engine(FUNDER).iter_hub_channels().next()
}

/// Delivers every message while the relay under the hub channel is away.
fn deliver_without_relay(world: &mut World) {
    world.deliver_matching(|packet| !packet.involves(RELAY));
    world.drop_packets();
}

fn pay_without_relay(world: &mut World, path: &[NodeIndex], cents: u64) -> Option<Status> {
    let payment = world.pay_through_hub(path, cents);
    deliver_without_relay(world);
    world.get_status(payment)
}

fn count_hub_messages(world: &World) -> usize {
    let is_with_funder = |it: &&Packet| it.involves(FUNDER) && it.involves(HUB);
    world.get_packets().iter().filter(is_with_funder).count()
}

#[test]
fn funder_pays_several_payees_while_the_relay_is_away() {
    let mut world = create_open();
    assert!(get_hub_channel(&world).unwrap().is_resumed);
    assert_eq!(pay_without_relay(&mut world, &FIRST_PATH, 39), Some(Status::Saved));
    assert_eq!(pay_without_relay(&mut world, &SECOND_PATH, 59), Some(Status::Saved));
    assert_eq!(get_hub_channel(&world).unwrap().spendable.0, 0);
    assert_eq!(pay_without_relay(&mut world, &FIRST_PATH, 1), Some(Status::Pending));
    assert_eq!(world.get_causes(2), [ReleaseCause::NoLiquidity]);
    assert_eq!(world.assert_heals(), [-101, 1, 2, 39, 59]);
}

#[test]
fn close_returns_the_rest_and_deletes_the_channel() {
    let mut world = create_open();
    pay_without_relay(&mut world, &FIRST_PATH, 10);
    world.close_reservation(FUNDER, 0);
    assert_eq!(get_hub_channel(&world), None);
    world.run_until_stable(|_| true).unwrap();
    assert_eq!([FUNDER, HUB].map(|node| world.get_reservation(node, 0)), [None, None]);
    assert_eq!([FUNDER, HUB].map(|node| world.compute_gain(node)), [-11, 1]);
    world.assert_heals();
}

#[test]
fn hub_can_ask_for_the_close() {
    let mut world = create_open();
    world.close_reservation(HUB, 0);
    world.deliver_all();
    assert_eq!(world.get_channel(FUNDER, RELAY).funding.lock_count, 0);
}

#[test]
fn idle_hub_channel_sends_nothing_even_after_a_boot_of_the_hub() {
    let mut world = create_open();
    world.pay_through_hub(&FIRST_PATH, 10);
    world.deliver_all();
    world.reboot(HUB);
    for _ in 0..10 {
        world.advance_time(Duration::from_secs(1000));
        [FUNDER, HUB].into_iter().for_each(|node| world.retransmit(node));
        assert_eq!(count_hub_messages(&world), 0);
        world.deliver_all();
    }
    assert_eq!(world.get_engine(HUB).get_history_state(), HistoryState::Complete);
    // Neither end has a timer before the expiry.
    let expiry = Instant(0) + LIFETIME;
    assert_eq!(
        [FUNDER, HUB].map(|node| world.get_engine(node).get_next_deadline()),
        [Some(expiry); 2]
    );
}

#[test]
fn rebooted_funder_pays_with_its_first_attempt() {
    let mut world = create_open();
    world.reboot(FUNDER);
    assert_eq!(pay_without_relay(&mut world, &FIRST_PATH, 10), Some(Status::Saved));
    world.assert_heals();
}

#[test]
fn rebooted_hub_forwards_the_second_attempt_without_its_last_hop() {
    let mut world = create_open();
    world.reboot(HUB);
    deliver_without_relay(&mut world);
    assert_eq!(pay_without_relay(&mut world, &FIRST_PATH, 10), Some(Status::Pending));
    assert_eq!(world.get_causes(0), [ReleaseCause::Restarted]);
    world.start_hub_attempt(0, &FIRST_PATH, None);
    deliver_without_relay(&mut world);
    assert_eq!(world.get_status(0), Some(Status::Saved));
    world.assert_heals();
}

#[test]
fn hub_that_has_found_its_disk_old_waits_for_its_last_hop() {
    let mut world = create_open();
    world.back_up(HUB);
    pay_without_relay(&mut world, &FIRST_PATH, 10);
    world.restore(HUB);
    world.sync_ledger(HUB);
    deliver_without_relay(&mut world);
    assert_eq!(pay_without_relay(&mut world, &FIRST_PATH, 20), Some(Status::Pending));
    assert_eq!(world.get_causes(1), [ReleaseCause::Unreachable]);
    world.exchange(RELAY, HUB);
    world.start_hub_attempt(1, &FIRST_PATH, None);
    world.deliver_all();
    assert_eq!(world.assert_heals(), [-32, 0, 2, 30, 0]);
}

#[test]
fn hub_takes_no_payment_for_itself() {
    let mut world = create_open();
    assert_eq!(pay_without_relay(&mut world, &[FUNDER, HUB], 10), Some(Status::Pending));
    assert_eq!(world.get_causes(0), [ReleaseCause::UnknownPeer]);
    let payment = world.pay_by_voucher([FUNDER, HUB], 10, None);
    world.deliver_all();
    assert_eq!(world.get_status(payment), Some(Status::Pending));
}

#[test]
fn stuck_lock_blocks_no_later_payment_and_the_ninth_waits() {
    let mut world = create_open();
    let deliver_without_first_payee =
        |world: &mut World| world.deliver_matching(|it| !it.involves(RELAY) && it.sender != 3);
    for _ in 0..7 {
        world.pay_through_hub(&FIRST_PATH, 1);
        deliver_without_first_payee(&mut world);
    }
    let payment = world.pay_through_hub(&SECOND_PATH, 5);
    deliver_without_first_payee(&mut world);
    assert_eq!(world.get_status(payment), Some(Status::Saved));
    world.pay_through_hub(&FIRST_PATH, 1);
    let payment = world.pay_through_hub(&SECOND_PATH, 5);
    deliver_without_first_payee(&mut world);
    assert_eq!(world.get_status(payment), Some(Status::Pending));
    world.deliver_all();
    assert_eq!(world.get_status(payment), Some(Status::Saved));
    world.assert_heals();
}

#[test]
fn split_combines_a_hub_channel_with_a_ledger_channel() {
    let mut world = create_open();
    let payment = world.start_payment([FUNDER, 3], 150, None);
    world.start_hub_attempt(payment, &FIRST_PATH, Some(40));
    world.start_hub_attempt(payment, &FIRST_PATH, Some(50));
    world.start_part(payment, &[FUNDER, RELAY, HUB, 3], 60);
    world.deliver_all();
    assert_eq!(world.get_status(payment), Some(Status::Saved));
    assert_eq!(world.assert_heals(), [-154, 1, 3, 150, 0]);
}

#[test]
fn refused_commit_closes_the_reservation_and_fails_only_with_its_end() {
    let mut world = create_open();
    let payment = world.pay_through_hub(&FIRST_PATH, 10);
    world.deliver_matching(|packet| packet.get_kind() != Kind::Secret);
    world.drop_packets();
    world.advance_time(HOLD_DURATION);
    world.run_until_stable(|it| !it.involves(RELAY) && it.get_kind() != Kind::Secret).unwrap();
    world.run_until_stable(|packet| !packet.involves(RELAY)).unwrap();
    assert_eq!(world.get_status(payment), Some(Status::Committed));
    assert_eq!(world.get_reservation(FUNDER, 0).unwrap().phase, ReservationPhase::Closing);
    world.run_until_stable(|_| true).unwrap();
    assert_eq!(world.get_status(payment), Some(Status::Failed));
    assert_eq!(world.assert_heals(), [0; 5]);
}

#[test]
fn only_the_funder_adds_locks_and_at_most_eight() {
    let forge_adds = |path: [NodeIndex; 3], count: u8| {
        let mut world = create_open();
        let adds = (0..count).map(|seed| Operation::Add(world.forge_lock(&path, 1, seed).0));
        let adds = Vec::from_iter(adds);
        if path[0] == HUB {
            // It gives the hub a balance to offer.
            pay_without_relay(&mut world, &FIRST_PATH, 10);
        }
        world.deliver_forged_list([path[0], path[1]], Forgery::Concurrent, &adds);
        world.get_engine(path[1]).rejected_message_count()
    };
    assert_eq!([8, 9].map(|count| forge_adds(FIRST_PATH, count)), [0, 1]);
    assert_eq!(forge_adds([HUB, FUNDER, RELAY], 1), 1);
}

#[test]
fn repeated_funding_lock_does_not_reopen_a_deleted_channel() {
    let mut world = create_open();
    let lock = world.list_funding_locks(FUNDER, RELAY).remove(0).lock;
    world.close_reservation(FUNDER, 0);
    world.deliver_all();
    world.deliver_forged_list([FUNDER, RELAY], Forgery::Concurrent, &[Operation::AddFunding(lock)]);
    world.deliver_one(RELAY, Kind::Update);
    world.deliver_one(RELAY, Kind::Update);
    assert_eq!(world.list_funding_locks(RELAY, HUB).iter().filter(|it| !it.is_ended).count(), 1);
    assert_eq!(world.find_hub_condition(HUB, FUNDER), None);
}

#[test]
fn claim_holds_a_proof_only_if_the_funder_does_not_countersign() {
    let count_proofs = |world: &World| {
        let claim = world.list_funding_locks(RELAY, HUB).remove(0).claim?;
        let FundingClaim::Hub(claim) = &*claim else { panic!("{claim:?}") };
        Some((claim.get_total().0, claim.iter_proven_locks().count()))
    };
    let mut world = create_open();
    world.pay_through_hub(&FIRST_PATH, 10);
    world.deliver_all();
    assert_eq!(count_proofs(&world), Some((11, 0)));
    world.advance_time(Duration::from_secs(3600));
    world.pay_through_hub(&FIRST_PATH, 20);
    world.deliver_matching(|packet| packet.get_kind() != Kind::Hub || packet.sender == FUNDER);
    world.drop_packets();
    assert_eq!(count_proofs(&world), Some((11, 0)));
    world.advance_time(Duration::from_secs(15 * 60));
    world.deliver_all();
    assert_eq!(count_proofs(&world), Some((32, 1)));
}

#[test]
fn hub_lists_its_fee_once_whether_or_not_the_funder_countersigns_before_the_end() {
    for is_countersigned in [true, false] {
        let mut world = create_open();
        let is_delivered = |packet: &Packet| {
            is_countersigned || packet.get_kind() != Kind::Hub || packet.sender == FUNDER
        };
        world.pay_through_hub(&FIRST_PATH, 10);
        world.deliver_matching(|packet| packet.get_kind() == Kind::Hub);
        world.close_reservation(FUNDER, 0);
        world.deliver_matching(|packet| packet.get_kind() == Kind::Hub);
        world.deliver_matching(is_delivered);
        world.drop_packets();
        assert_eq!(world.get_channel(RELAY, HUB).funding.lock_count, 0);
        assert_eq!(world.assert_heals(), [-11, 0, 1, 10, 0]);
        world.reboot(HUB);
        world.deliver_all();
        let fees = world.list_activities(HUB).into_iter().filter_map(|activity| match activity {
            Activity::FeeEarned { fee } => Some(fee.0),
            _ => None,
        });
        assert_eq!(Vec::from_iter(fees), [1], "is_countersigned: {is_countersigned}");
    }
}

#[test]
fn attempt_fails_when_the_first_hop_ends_before_its_accept() {
    let mut world = create_open();
    let payment = world.pay_through_hub(&FIRST_PATH, 10);
    world.deliver_channel_messages();
    let end = Operation::End { index: 0, claim: None, reason: None };
    world.deliver_forged_list([RELAY, FUNDER], Forgery::Concurrent, &[end]);
    assert_eq!(world.get_causes(payment), [ReleaseCause::UnknownPeer]);
    deliver_without_relay(&mut world);
    assert_eq!(world.get_status(payment), Some(Status::Pending));
    assert_eq!(world.get_channel(HUB, 3).locks, []);
}

#[test]
fn hub_channels_over_one_last_hop_share_its_rank() {
    let mut world = create_open();
    let ranks = [(); 3].map(|()| {
        world.reserve_at_hub(&[FUNDER, RELAY, HUB], 2);
        world.deliver_all();
        world.pay_through_hub(&FIRST_PATH, 1);
        world.deliver_one(FUNDER, Kind::Hub);
        let forward = world.take_packet(HUB, Kind::Update);
        world.deliver(&forward);
        world.deliver_channel_messages();
        world.drop_packets();
        let timing = forward.get_message().get_update().unwrap().timing.as_ref().unwrap();
        timing.ranks.first().copied().unwrap_or(0)
    });
    assert_eq!(ranks, [0, 1, 2]);
}

/// Returns the number of settled locks that the hub keeps on its channel with node 3, after a further list there.
fn count_kept_proofs(world: &mut World) -> usize {
    world.pay(&[HUB, 3], 1);
    world.deliver_matching(|packet| !packet.involves(FUNDER));
    let (state, side) = world.get_state(HUB, 3);
    // The lock of this payment stays until the next list.
    state.sides[side].locks.len() - 1
}

#[test]
fn hub_drops_a_proof_once_the_funder_and_the_last_hop_have_countersigned() {
    let mut world = create_open();
    pay_without_relay(&mut world, &FIRST_PATH, 10);
    world.exchange(RELAY, HUB);
    world.reboot(HUB);
    assert_eq!(count_kept_proofs(&mut world), 0);
}

#[test]
fn hub_without_its_disk_drops_the_proof_of_an_ended_channel() {
    let mut world = create_open();
    pay_without_relay(&mut world, &FIRST_PATH, 10);
    world.close_reservation(FUNDER, 0);
    world.run_until_stable(|_| true).unwrap();
    world.wipe(HUB);
    world.sync_ledger(HUB);
    world.run_until_stable(|_| true).unwrap();
    assert_eq!(count_kept_proofs(&mut world), 0, "the proof keeps its slot");
}

#[test]
#[should_panic(expected = "the proof keeps its slot")]
fn hub_drops_a_redeemed_proof_although_the_funder_never_countersigns() {
    let mut world = create_open();
    world.pay_through_hub(&FIRST_PATH, 10);
    world.deliver_matching(|packet| packet.get_kind() != Kind::Hub || packet.sender == FUNDER);
    world.advance_time(Duration::from_secs(3600));
    world.deliver_matching(|packet| !packet.involves(FUNDER));
    assert_eq!(world.list_funding_locks(RELAY, HUB)[0].get_total().0, 11);
    assert_eq!(count_kept_proofs(&mut world), 0, "the proof keeps its slot");
}

/// A limit of the promises: the channel with the second payee shows no loss, and no other peer answers.
#[test]
#[should_panic(expected = "the capacity is spent twice")]
fn hub_on_an_old_image_refuses_a_lying_funder() {
    let mut world = create_open();
    [FUNDER, HUB].into_iter().for_each(|node| world.back_up(node));
    assert_eq!(pay_without_relay(&mut world, &FIRST_PATH, CAPACITY - 1), Some(Status::Saved));
    [FUNDER, HUB].into_iter().for_each(|node| world.restore(node));
    let is_in_reach = |packet: &Packet| !packet.involves(RELAY) && !packet.involves(3);
    world.deliver_matching(is_in_reach);
    let payment = world.pay_through_hub(&SECOND_PATH, CAPACITY - 1);
    world.deliver_matching(is_in_reach);
    assert_ne!(world.get_status(payment), Some(Status::Saved), "the capacity is spent twice");
}

const PAYEE: NodeIndex = 3;

/// The payee has settled two of three parts, and has lost both with its disk. The funder has set its close flag.
fn create_lost_parts() -> World {
    let mut world = World::new(&Setup::build_graph(&[[0, 1], [1, 2], [2, 3], [2, 4], [4, 3]]));
    world.reserve_at_hub(&[FUNDER, RELAY, HUB], CAPACITY);
    world.deliver_all();
    let payment = world.start_payment([FUNDER, PAYEE], 10, None);
    world.start_hub_attempt(payment, &FIRST_PATH, Some(4));
    (0..2).for_each(|_| world.start_hub_attempt(payment, &[FUNDER, HUB, 4, PAYEE], Some(3)));
    world.deliver_matching(|packet| packet.get_kind() != Kind::Secret);
    world.close_reservation(FUNDER, 0);
    world.deliver_matching(|packet| packet.get_kind() != Kind::Secret);
    world.deliver_one(FUNDER, Kind::Secret);
    world.exchange(4, PAYEE);
    // The fence of a boot is a list in which node 4 can drop the settled parts.
    for _ in 0..2 {
        world.reboot(4);
        world.exchange(HUB, 4);
        world.exchange(4, PAYEE);
    }
    world.drop_packets();
    world.wipe(PAYEE);
    world
}

/// Ends the reservation while the funder misses every settlement, so that only the final claim returns signatures.
fn assert_sale_is_shown(world: &mut World) {
    for _ in 0..3 {
        world.advance_time(Duration::from_secs(3600));
        world.run_until_stable(|it| !it.involves(FUNDER) || !it.involves(HUB)).unwrap();
    }
    assert_eq!(world.get_reservation(FUNDER, 0), None);
    for _ in 0..3 {
        world.sync_with_honest_nodes();
        world.run_until_stable(|_| true).unwrap();
    }
    assert_eq!(world.compute_gain(PAYEE), 10);
    assert_eq!(world.count_sales(0), 1, "the payee shows the sale");
}

#[test]
fn claim_returns_the_signature_of_each_lost_part() {
    assert_sale_is_shown(&mut create_lost_parts());
}

#[test]
fn split_payment_is_shown_although_the_ledger_completed_the_claim_with_one_signature() {
    let mut world = create_lost_parts();
    world.pass_expiry();
    [FUNDER, HUB, FUNDER].into_iter().for_each(|node| world.sync_ledger(node));
    world.advance_time(32 * meshpay_conformance::DAY);
    world.sync_ledger(HUB);
    assert_sale_is_shown(&mut world);
}

#[test]
fn close_request_to_a_funder_without_a_record_starts_no_message_loop() {
    let mut world = create_open();
    pay_without_relay(&mut world, &FIRST_PATH, 10);
    world.wipe(FUNDER);
    world.drop_packets();
    world.close_reservation(HUB, 0);
    assert_eq!(world.run_until_stable(|packet| !packet.involves(RELAY)), Ok(()));
    assert_eq!(world.assert_heals(), [-11, 0, 1, 10, 0]);
}

/// The hub has dropped the proof (H6), so only its last hop can show that the lock is paid.
fn create_dropped_proof(has_image_with_lock: bool) -> World {
    let mut world = create_open();
    world.back_up(HUB);
    world.pay_through_hub(&FIRST_PATH, 10);
    world.deliver_matching(|packet| packet.get_kind() != Kind::Secret);
    if has_image_with_lock {
        world.close_reservation(FUNDER, 0);
        world.deliver_matching(|packet| packet.get_kind() != Kind::Secret);
        world.back_up(HUB);
    }
    let is_delivered = |it: &Packet| !(it.receiver == FUNDER && it.is_channel_message());
    world.deliver_matching(is_delivered);
    world.close_reservation(FUNDER, 0);
    world.deliver_matching(is_delivered);
    world.pay(&[HUB, 3], 1);
    world.deliver_matching(is_delivered);
    world.drop_packets();
    assert_eq!(world.get_status(0), Some(Status::Saved));
    assert_eq!(world.get_reservation(HUB, 0), None);
    world
}

#[test]
fn hub_whose_image_the_ledger_exposes_releases_no_paid_lock() {
    let mut world = create_dropped_proof(true);
    world.close_channel(HUB, 3, false);
    world.exchange(HUB, 3);
    [HUB, 3, HUB].into_iter().for_each(|node| world.sync_ledger(node));
    world.restore(HUB);
    world.drop_packets();
    world.sync_ledger(HUB);
    world.run_until_stable(|packet| !packet.involves(RELAY)).unwrap();
    assert_eq!(count_open_hub_locks(&world), 1, "the hub has released a paid lock");
    assert_eq!(world.assert_heals(), [-11, 0, 0, 11, 0]);
}

#[test]
fn restored_hub_releases_no_lock_that_its_ended_funding_lock_has_paid() {
    let mut world = create_dropped_proof(false);
    world.restore(HUB);
    world.run_until_stable(|packet| !packet.involves(RELAY)).unwrap();
    assert_eq!(count_open_hub_locks(&world), 1, "the hub has released a paid lock");
    assert_eq!(world.assert_heals(), [-11, 0, 0, 11, 0]);
}

#[test]
fn restored_hub_needs_its_last_hop_for_a_refund_only_after_the_close_flag() {
    for is_closing in [false, true] {
        let mut world = create_open();
        world.back_up(HUB);
        pay_without_relay(&mut world, &FIRST_PATH, 10);
        world.pay_through_hub(&FIRST_PATH, 10);
        if is_closing {
            world.close_reservation(FUNDER, 0);
        }
        world.drop_packets();
        world.restore(HUB);
        world.sync_ledger(HUB);
        // The hub hears the funder's pending lists before the next hop's fence.
        world.exchange(FUNDER, HUB);
        world.run_until_stable(|packet| !packet.involves(RELAY)).unwrap();
        assert_eq!(count_open_hub_locks(&world), usize::from(is_closing));
        world.run_until_stable(|_| true).unwrap();
        assert_eq!(world.get_reservation(FUNDER, 0).is_none(), is_closing);
        world.assert_heals();
    }
}

fn count_open_hub_locks(world: &World) -> usize {
    let hub = world.get_identity(HUB).address();
    let (_, state) = world.get_engine(FUNDER).find_hub_channel_state(hub).unwrap();
    state.sides.iter().flat_map(|side| side.iter_open_locks()).count()
}
