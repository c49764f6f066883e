//! Funding locks on channels and at relays: V1, V6, V8, their limits and their resume.

use std::sync::Arc;
use std::time::Duration;

use meshpay_conformance::{DAY, Forgery, Kind, NodeIndex, Packet, Setup, Status, World};
use meshpay_protocol::codec::encode;
use meshpay_protocol::funding::FundingLock;
use meshpay_protocol::funding::{DirectClaim, FundingClaim};
use meshpay_protocol::limits::{FUNDING_BATCH_SIZE, MAX_LOCK_COUNT};
use meshpay_protocol::state::{ListError, Operation};
use meshpay_protocol::{Amount, FundingLimits, ReservationPhase};

pub const FUNDER: NodeIndex = 0;
pub const RELAY: NodeIndex = 1;
pub const BENEFICIARY: NodeIndex = 2;
pub const FUNDING_PATH: [NodeIndex; 3] = [FUNDER, RELAY, BENEFICIARY];
pub const ENDS: [NodeIndex; 2] = [FUNDER, BENEFICIARY];
pub const CAPACITY: u64 = 10;

/// A line of `node_count` nodes, in which the funder holds the accept of reservation 0.
pub fn create_open(node_count: usize) -> World {
    let mut world = World::new(&Setup::build_line(node_count));
    world.reserve(&FUNDING_PATH, CAPACITY);
    world.deliver_all();
    assert_eq!(get_phase(&world, 0), Some(ReservationPhase::Open));
    world
}

pub fn get_phase(world: &World, reservation: usize) -> Option<ReservationPhase> {
    world.get_reservation(FUNDER, reservation).map(|view| view.phase)
}

pub fn is_direct(packet: &Packet) -> bool {
    !packet.is_channel_message()
}

/// Pays `cents` with a voucher, and delivers no channel message.
#[track_caller]
pub fn save_voucher(world: &mut World, cents: u64) {
    let payment = world.pay_by_voucher(ENDS, cents, None);
    world.deliver_matching(is_direct);
    assert_eq!(world.get_status(payment), Some(Status::Saved));
}

/// The totals of the funding locks that `offerer` offered the next node of the line.
pub fn list_totals(world: &World, offerer: NodeIndex) -> Vec<u64> {
    let entries = world.list_funding_locks(offerer, offerer + 1);
    entries.iter().map(|entry| entry.get_total().0).collect()
}

/// A line of three with `lock_count` open reservations of one cent.
pub fn create_many(lock_count: usize) -> World {
    let funding =
        FundingLimits { max_channel_percent: 100, max_funder_percent: 100, ..Default::default() };
    let mut world = World::new(&Setup { funding, ..Setup::build_line(3) });
    for _ in 0..lock_count {
        world.reserve(&FUNDING_PATH, 1);
    }
    world.deliver_all();
    assert_eq!(list_totals(&world, RELAY).len(), lock_count);
    world
}

/// Delivers all messages, and returns the size of each.
fn measure_messages(world: &mut World) -> Vec<usize> {
    let mut sizes = Vec::new();
    while !world.get_packets().is_empty() {
        let packet = world.remove_packet(0);
        sizes.push(encode(packet.get_message()).len());
        world.deliver(&packet);
    }
    sizes
}

#[test]
fn fees_follow_the_share_that_is_spent() {
    for (cents, expected) in [(4, [-4, 0, 0, 4]), (5, [-6, 1, 0, 5]), (10, [-12, 1, 1, 10])] {
        let mut world = World::new(&Setup::build_line(4));
        world.reserve(&[0, 1, 2, 3], CAPACITY);
        world.deliver_all();
        for _ in 0..cents {
            world.pay_by_voucher([0, 3], 1, None);
            world.deliver_all();
        }
        assert_eq!(world.assert_heals(), expected);
    }
}

#[test]
fn funding_locks_take_no_ordinary_slot() {
    let mut world = create_many(MAX_LOCK_COUNT);
    let payment = world.pay(&FUNDING_PATH, 5);
    world.deliver_all();
    assert_eq!(world.get_status(payment), Some(Status::Saved));
}

#[test]
fn ends_that_agree_resume_without_their_funding_locks() {
    let [few, many] = [1, 100].map(|lock_count| {
        let mut world = create_many(lock_count);
        world.reboot(RELAY);
        measure_messages(&mut world)
    });
    assert_eq!(few.len(), many.len());
    assert!(many.iter().sum::<usize>() < 2000, "{many:?}");
}

#[test]
fn wiped_relay_gets_every_funding_lock_back_in_pages() {
    let mut world = create_many(3 * FUNDING_BATCH_SIZE);
    let expected = [FUNDER, RELAY].map(|offerer| world.list_funding_locks(offerer, offerer + 1));
    world.wipe(RELAY);
    let sizes = measure_messages(&mut world.clone());
    let max_size = 250 * FUNDING_BATCH_SIZE;
    assert!(sizes.iter().all(|size| *size < max_size), "{sizes:?}");
    // Each round delivers four flights, and loses the fifth.
    for _ in 0..3 {
        world.iter_nodes().for_each(|node| world.retransmit(node));
        for _ in 0..4 {
            world.take_packets(|_| true).iter().for_each(|packet| world.deliver(packet));
        }
        world.drop_packets();
    }
    world.reboot(RELAY);
    let [incoming, outgoing] = expected;
    assert_eq!(world.list_funding_locks(FUNDER, RELAY), incoming);
    let (state, side) = world.get_state(RELAY, BENEFICIARY);
    assert!(state.sides[side].funding.iter().map(|(_, entry)| entry).eq(&outgoing));
    assert_eq!(world.assert_heals(), [0; 3]);
}

#[test]
fn restored_relay_fetches_only_the_pages_that_changed() {
    let mut world = create_many(8 * FUNDING_BATCH_SIZE);
    world.back_up(RELAY);
    world.close_reservation(FUNDER, 100);
    world.deliver_all();
    let [restored, wiped] = [World::restore, World::wipe].map(|lose_disk| {
        let mut world = world.clone();
        lose_disk(&mut world, RELAY);
        let byte_count = measure_messages(&mut world).iter().sum::<usize>();
        assert_eq!(list_totals(&world, FUNDER).len(), 8 * FUNDING_BATCH_SIZE - 1);
        byte_count
    });
    assert!(2 * restored < wiped, "{restored} and {wiped} bytes");
}

#[test]
fn relay_caps_the_share_of_one_funder_and_of_all() {
    let funding = FundingLimits { max_channel_percent: 50, ..Default::default() };
    let mut world =
        World::new(&Setup { funding, ..Setup::build_graph(&[[0, 1], [1, 2], [3, 1], [4, 1]]) });
    let mut reserve = |funder, cents| {
        let reservation = world.reserve(&[funder, RELAY, BENEFICIARY], cents);
        world.deliver_all();
        world.get_reservation(funder, reservation).is_some()
    };
    assert!(reserve(0, 200) && !reserve(0, 51) && reserve(0, 50));
    assert!(reserve(3, 240) && !reserve(4, 11) && reserve(4, 10));
    let payment = world.pay(&FUNDING_PATH, 500);
    world.deliver_all();
    assert_eq!(world.get_status(payment), Some(Status::Saved));
    assert_eq!(world.assert_heals(), [-501, 1, 500, 0, 0]);
}

/// Delivers a copy of the funder's lock, with `change` applied, to the relay.
fn offer_changed_lock(change: impl FnOnce(&mut FundingLock)) -> World {
    let mut world = create_open(3);
    let mut lock = FundingLock::clone(&world.list_funding_locks(FUNDER, RELAY)[0].lock);
    change(&mut lock);
    let list = [Operation::AddFunding(Arc::new(lock))];
    world.deliver_forged_list([FUNDER, RELAY], Forgery::Concurrent, &list);
    world.deliver_matching(|packet| !packet.involves(FUNDER));
    world
}

#[test]
fn changed_funding_lock_is_ended_and_pays_nothing() {
    let changes: [fn(&mut FundingLock); 6] = [
        |lock| lock.amount.0 += 1,
        |lock| lock.amount = lock.condition.capacity,
        |lock| lock.condition.id.0[0] ^= 1,
        |lock| lock.condition.expiry = lock.condition.expiry + 60 * DAY,
        |lock| lock.condition.expiry.0 += 1,
        |lock| lock.payload.clear(),
    ];
    for change in changes {
        let mut world = offer_changed_lock(change);
        assert_eq!(list_totals(&world, RELAY).len(), 1);
        assert_eq!(world.assert_heals()[RELAY..], [0, 0]);
    }
}

#[test]
fn two_locks_with_one_condition_are_redeemed_alike() {
    let mut world = offer_changed_lock(|_| {});
    let condition = world.get_condition(&FUNDING_PATH);
    let commit = world.forge_commit(&condition, [4, 4], 1);
    crate::voucher::deliver_commit(&mut world, commit);
    world.deliver_matching(|packet| !packet.involves(FUNDER));
    assert_eq!(list_totals(&world, RELAY), [4, 4]);
    assert_eq!(world.assert_heals()[RELAY..], [0, 8]);
}

#[test]
fn invalid_redeem_is_rejected() {
    let mut world = create_open(3);
    save_voucher(&mut world, 3);
    world.deliver_all();
    let condition = world.get_condition(&FUNDING_PATH);
    let redeem = |claim| Operation::Redeem { index: 0, claim };
    let forge = |total| world.forge_claim(&condition, total);
    let forge_edited = |edit: fn(&mut DirectClaim)| {
        let mut claim = forge(4).as_direct().unwrap().clone();
        edit(&mut claim);
        Arc::new(FundingClaim::Direct(claim))
    };
    let raised = forge_edited(|claim| claim.voucher.total = Amount(5));
    let without_receipt = forge_edited(|claim| claim.proof.receipt = claim.voucher.signature);
    let mut fields = meshpay_protocol::message::CompactCondition::new(&condition);
    fields.id.0[0] ^= 1;
    let other_condition = meshpay_protocol::funding::OpenedCondition::new(
        fields,
        world.get_identity(FUNDER),
        meshpay_protocol::End::Payer,
        condition.beneficiary,
    )
    .unwrap();
    let end = Operation::End { index: 0, claim: None, reason: None };
    let cases = [
        (vec![redeem(forge(4))], Ok(())),
        (vec![redeem(forge(3))], Err(ListError::ClaimNotHigher(0))),
        (vec![redeem(forge(CAPACITY + 1))], Err(ListError::InvalidProof(0))),
        (vec![redeem(raised)], Err(ListError::InvalidProof(0))),
        (vec![redeem(without_receipt)], Err(ListError::InvalidProof(0))),
        (vec![redeem(world.forge_claim(&other_condition, 4))], Err(ListError::InvalidProof(0))),
        (vec![redeem(forge(4)), redeem(forge(5))], Err(ListError::RepeatedOperation(0))),
        (vec![end.clone(), end.clone()], Err(ListError::RepeatedOperation(0))),
        (vec![crate::build_release(0)], Err(ListError::LockNotOpen(0))),
    ];
    let (state, side) = world.get_state(BENEFICIARY, RELAY);
    for (list, expected) in cases {
        assert_eq!(state.validate(side, &list), expected, "{list:?}");
    }
    assert_eq!(state.validate(side.opposite(), &[end]), Err(ListError::LockNotOpen(0)));
    let drop = Operation::Drop { index: 0 };
    assert_eq!(state.validate(side.opposite(), &[drop]), Err(ListError::LockNotSettled(0)));
}

/// The beneficiary's peer is out of reach, and two payments are saved.
fn create_deferring() -> World {
    let mut world = create_open(3);
    world.set_reachable(BENEFICIARY, false);
    save_voucher(&mut world, 1);
    save_voucher(&mut world, 2);
    assert!(world.get_packets().is_empty());
    world
}

#[test]
fn deferred_claim_travels_with_a_lock_and_does_not_delay_it() {
    let mut world = create_deferring();
    world.pay(&[BENEFICIARY, RELAY], 5);
    world.deliver_one(BENEFICIARY, Kind::Update);
    assert_eq!(crate::count_locks(&world, RELAY, BENEFICIARY), 1);
    assert_eq!(world.get_channel(RELAY, BENEFICIARY).funding.outgoing_amount, Amount(CAPACITY - 3));
}

#[test]
fn deferred_claim_is_redeemed_after_the_delay_or_once_the_peer_is_reachable() {
    let max_delay = Duration::from_secs(FundingLimits::default().max_redeem_delay_s.into());
    let mut world = create_deferring();
    world.advance_time(max_delay / 2);
    world.deliver_all();
    assert_eq!(list_totals(&world, FUNDER), [0]);
    let mut reachable = world.clone();
    reachable.set_reachable(BENEFICIARY, true);
    reachable.advance_time(Duration::from_secs(10));
    world.advance_time(max_delay / 2);
    for mut world in [world, reachable] {
        world.deliver_all();
        assert_eq!(list_totals(&world, FUNDER), [3]);
    }
}

#[test]
fn wiped_funder_gets_its_money_back_without_waiting_for_the_expiry() {
    let mut world = World::new(&Setup::build_line(3));
    world.reserve(&FUNDING_PATH, CAPACITY);
    world.deliver_one(FUNDER, Kind::Update);
    world.wipe(FUNDER);
    world.run_until_stable(|_| true).unwrap();
    assert!(list_totals(&world, FUNDER).is_empty() && list_totals(&world, RELAY).is_empty());
    assert_eq!(world.assert_heals(), [0; 3]);
}

#[test]
fn wiped_relay_finds_the_final_claim_in_its_outgoing_channel() {
    for resumes_both in [false, true] {
        let mut world = create_open(3);
        save_voucher(&mut world, 1);
        world.close_reservation(FUNDER, 0);
        world.deliver_matching(|packet| is_direct(packet) || !packet.involves(FUNDER));
        // More traffic gives the relay a list in which it could drop the ended lock.
        world.pay(&[RELAY, BENEFICIARY], 5);
        world.deliver_matching(|packet| !packet.involves(FUNDER));
        world.drop_packets();
        world.wipe(RELAY);
        world.deliver_matching(|packet| resumes_both || packet.involves(FUNDER));
        assert_eq!(world.list_funding_locks(FUNDER, RELAY)[0].is_ended, resumes_both);
        assert_eq!(world.assert_heals(), [-1, -5, 6]);
    }
}

#[test]
fn ended_lock_is_dropped_once_upstream_has_countersigned() {
    let mut world = create_open(3);
    save_voucher(&mut world, 1);
    world.close_reservation(FUNDER, 0);
    world.deliver_all();
    assert_eq!(list_totals(&world, RELAY), [1]);
    world.pay(&FUNDING_PATH, 5);
    world.deliver_all();
    assert!(list_totals(&world, FUNDER).is_empty() && list_totals(&world, RELAY).is_empty());
}

#[test]
fn funding_lock_on_a_restored_backup_is_void_after_a_fence() {
    let mut world = World::new(&Setup::build_line(3));
    world.reserve(&FUNDING_PATH, CAPACITY);
    world.deliver_matching(|packet| !packet.involves(BENEFICIARY));
    world.drop_packets();
    world.back_up(RELAY);
    world.wipe(RELAY);
    world.deliver_channel_messages();
    assert!(list_totals(&world, FUNDER).is_empty());
    world.restore(RELAY);
    world.deliver_all();
    assert!(list_totals(&world, RELAY).is_empty());
    assert_eq!(world.assert_heals(), [0; 3]);
}

#[test]
fn cooperative_close_waits_for_the_funding_lock_and_pays_its_claim() {
    let mut world = create_open(3);
    save_voucher(&mut world, 4);
    world.close_channel(RELAY, BENEFICIARY, false);
    assert_eq!(world.assert_heals(), [-4, 0, 4]);
    assert!(world.get_state(RELAY, BENEFICIARY).0.is_final());
}

#[test]
fn open_incoming_lock_delays_a_redeem_only_for_seconds() {
    let mut world = create_open(3);
    world.pay(&FUNDING_PATH, 5);
    world.deliver_channel_messages();
    world.drop_packets();
    save_voucher(&mut world, 3);
    world.deliver_channel_messages();
    assert_eq!(list_totals(&world, RELAY), [0]);
    for _ in 0..2 {
        world.advance_time(Duration::from_secs(10));
        world.deliver_channel_messages();
    }
    assert_eq!(
        (list_totals(&world, FUNDER), crate::count_locks(&world, FUNDER, RELAY)),
        (vec![3], 1)
    );
}

#[test]
#[ignore = "slow"]
fn burst_of_funding_locks_waits_for_the_last_hop_and_then_opens_and_closes() {
    let funders = [FUNDER, 3, 4];
    let mut world = World::new(&Setup::build_graph(&[[0, 1], [1, 2], [3, 1], [4, 1]]));
    let owners = Vec::from_iter(funders.into_iter().cycle().take(690));
    owners.iter().for_each(|funder| _ = world.reserve(&[*funder, RELAY, BENEFICIARY], 1));
    world.deliver_matching(|packet| !packet.involves(BENEFICIARY));
    world.deliver_all();
    assert_eq!(list_totals(&world, RELAY).len(), owners.len());
    for (reservation, funder) in owners.into_iter().enumerate() {
        world.close_reservation(funder, reservation);
    }
    world.deliver_all();
    assert_eq!(funders.map(|funder| world.compute_gain(funder)), [0; 3]);
}
