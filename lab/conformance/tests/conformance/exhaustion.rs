//! A dishonest node cannot take all of a kiosk's lock slots, funds, memory, disk or ledger syncs.

use meshpay_conformance::{DEPOSIT, Forgery, Kind, Setup, Status, TIMEOUT, World};
use meshpay_protocol::codec::encode;
use meshpay_protocol::ledger::Action;
use meshpay_protocol::limits::{
    MAX_AUTOMATIC_CHANNEL_COUNT, MAX_CHANNEL_COUNT, MAX_LOCK_COUNT, MAX_SYNC_REQUEST_BYTES,
};
use meshpay_protocol::state::Operation::Add;
use meshpay_protocol::{Amount, Message, PaymentId, Proof, SecretHash, Terms};

use crate::dishonest::{deliver_without, reveal_secret};
use crate::*;

const KIOSK: NodeIndex = 1;
const VENDOR: NodeIndex = 2;
const RESIDENT: NodeIndex = 3;
const SECOND_KIOSK: NodeIndex = 4;
const ATTACK_PATH: [NodeIndex; 3] = [PAYER, KIOSK, VENDOR];

/// The dishonest payer reaches the kiosk directly and through a second kiosk.
fn create_kiosk() -> World {
    let spokes = [PAYER, VENDOR, RESIDENT, SECOND_KIOSK].map(|node| [KIOSK, node]);
    World::new(&Setup::build_graph(&[&spokes[..], &[[PAYER, SECOND_KIOSK]]].concat()))
}

/// The dishonest payer offers one lock of `cents` per seed along `path`, and countersigns nothing.
fn offer_locks(
    world: &mut World,
    path: &[NodeIndex],
    cents: u64,
    seeds: std::ops::Range<usize>,
) -> Vec<(Terms, Proof)> {
    let locks: Vec<_> = seeds.map(|seed| world.forge_lock(path, cents, seed as u8)).collect();
    let list: Vec<_> = locks.iter().map(|(lock, ..)| Add(lock.clone())).collect();
    world.deliver_forged_list([path[0], path[1]], Forgery::Concurrent, &list);
    deliver_without(world, PAYER);
    locks.into_iter().map(|(_, terms, proof)| (terms, proof)).collect()
}

#[track_caller]
fn assert_resident_can_pay(world: &mut World) {
    let payment = world.pay(&[RESIDENT, KIOSK, VENDOR], AMOUNT);
    deliver_without(world, PAYER);
    assert_eq!(world.get_status(payment), Some(Status::Saved), "{:?}", world.get_causes(payment));
    world.assert_heals();
}

#[test]
fn unresolved_locks_do_not_take_all_slots() {
    let mut world = create_kiosk();
    offer_locks(&mut world, &ATTACK_PATH, 1, 0..MAX_LOCK_COUNT);
    assert!(count_locks(&world, KIOSK, VENDOR) >= MAX_LOCK_COUNT / 2);
    assert_resident_can_pay(&mut world);
}

#[test]
fn unresolved_locks_on_two_routes_do_not_take_all_slots() {
    let mut world = create_kiosk();
    offer_locks(&mut world, &ATTACK_PATH, 1, 0..MAX_LOCK_COUNT);
    offer_locks(&mut world, &[PAYER, SECOND_KIOSK, KIOSK, VENDOR], 1, 100..100 + MAX_LOCK_COUNT);
    assert_resident_can_pay(&mut world);
}

/// The payer's locks all claim rank 0, and reach the vendor's kiosk on the same channel as the resident's.
#[test]
fn unresolved_locks_leave_slots_and_funds_to_a_payment_on_their_route() {
    for (cents, lock_count) in [(1, MAX_LOCK_COUNT), (DEPOSIT / 20 - 2, 20)] {
        let edges = [
            [PAYER, SECOND_KIOSK],
            [RESIDENT, SECOND_KIOSK],
            [SECOND_KIOSK, KIOSK],
            [KIOSK, VENDOR],
        ];
        let mut world = World::new(&Setup::build_graph(&edges));
        offer_locks(&mut world, &[PAYER, SECOND_KIOSK, KIOSK, VENDOR], cents, 0..lock_count);
        assert!(count_locks(&world, KIOSK, VENDOR) >= lock_count / 2);
        let payment = world.pay(&[RESIDENT, SECOND_KIOSK, KIOSK, VENDOR], AMOUNT);
        deliver_without(&mut world, PAYER);
        assert_eq!(world.get_status(payment), Some(Status::Saved), "locks of {cents} cents");
        world.assert_heals();
    }
}

/// A settled lock keeps its slot until the upstream peer countersigns (C4).
#[test]
fn settlements_without_a_countersignature_do_not_take_all_slots() {
    let mut world = create_kiosk();
    let share_count = MAX_LOCK_COUNT * 3 / 4;
    for seeds in [0..share_count, share_count..MAX_LOCK_COUNT] {
        let locks = offer_locks(&mut world, &ATTACK_PATH, 1, seeds);
        world.set_stalled(VENDOR, true);
        for (terms, proof) in locks {
            reveal_secret(&mut world, &ATTACK_PATH, &terms, &proof);
        }
        world.set_stalled(VENDOR, false);
        deliver_without(&mut world, PAYER);
    }
    assert_resident_can_pay(&mut world);
}

#[test]
fn unresolved_locks_do_not_take_all_liquidity() {
    let mut world = create_kiosk();
    offer_locks(&mut world, &ATTACK_PATH, DEPOSIT / 10 - 1, 0..10);
    assert!(world.get_channel(KIOSK, VENDOR).own_balance >= Amount(DEPOSIT / 4));
    assert_resident_can_pay(&mut world);
}

/// The engine's debug text shows all that it holds in memory. Numbers have a fixed size.
#[test]
fn message_flood_leaves_nothing_in_memory() {
    let mut world = create_kiosk();
    let path = [PAYER, KIOSK];
    let (terms, proof) = offer_locks(&mut world, &path, 1, 0..1).remove(0);
    reveal_secret(&mut world, &path, &terms, &proof);
    world.advance_time(TIMEOUT);
    let mut measure_flood = |indices: std::ops::Range<u8>| {
        for index in indices {
            let (unknown_id, hash) = (PaymentId([index; 16]), SecretHash([index; 20]));
            for payment_id in [unknown_id, terms.payment_id] {
                let last_hop = meshpay_base::Address([index; 6]);
                let secret = meshpay_protocol::Secret([index; 20]);
                for message in [
                    Message::Abort { payment_id, attempt: hash.into() },
                    Message::Secret { payment_id, secret, last_hop },
                    Message::ClosePayment { payment_id, payer_locator: vec![1; 32] },
                    Message::ChannelQuery,
                ] {
                    world.deliver_forged(PAYER, KIOSK, message);
                }
            }
            world.drop_packets();
        }
        format!("{:?}", world.get_engine(KIOSK)).replace(char::is_numeric, "").len()
    };
    assert_eq!(measure_flood(1..11), measure_flood(11..111));
}

#[test]
fn free_proposals_do_not_take_all_channels() {
    let mut world = create_kiosk();
    world.receive_proposals(
        KIOSK,
        &meshpay_ledger::provision::derive_identities(1, MAX_CHANNEL_COUNT as u32),
    );
    let engine = world.get_engine(KIOSK);
    let answers = engine.answer_proposals();
    let accepted_count = answers.iter().filter(|it| matches!(it, Action::Answer { .. })).count();
    assert_eq!(engine.iter_channels().count() + accepted_count, MAX_AUTOMATIC_CHANNEL_COUNT);
    assert_eq!(answers.len(), engine.iter_proposals().count(), "the others are refused");
}

#[test]
fn lock_that_returns_to_a_relay_is_released_on_every_hop() {
    for path in [&[0, 1, 2, 1, 4][..], &[0, 1, 2, 3, 1, 4]] {
        let mut world = World::new(&Setup::build_graph(&[[0, 1], [1, 2], [2, 3], [1, 3], [1, 4]]));
        let (lock, ..) = world.forge_lock(path, AMOUNT, 1);
        world.deliver_forged_list([0, 1], Forgery::Concurrent, &[Add(lock)]);
        world.deliver_matching(|packet| !packet.involves(0));
        world.deliver_forged_list([0, 1], Forgery::Countersigning, &[]);
        assert_eq!([2, 4].map(|peer| count_added_locks(&world, 1, peer)), [1, 0]);
        assert_eq!([0, 2, 3].map(|peer| count_locks(&world, 1, peer)), [0; 3]);
        assert_resident_can_pay(&mut world);
    }
}

/// An onion hides the loop from the kiosk, which therefore forwards the lock once.
#[test]
fn route_with_a_loop_is_not_forwarded_twice() {
    for path in [
        &[PAYER, KIOSK, RESIDENT, KIOSK, VENDOR][..],
        &[PAYER, KIOSK, SECOND_KIOSK, PAYER, SECOND_KIOSK],
    ] {
        let mut world = create_kiosk();
        offer_locks(&mut world, path, AMOUNT, 0..1);
        for peer in [PAYER, VENDOR, RESIDENT, SECOND_KIOSK] {
            assert_eq!(count_added_locks(&world, KIOSK, peer), u64::from(peer == path[2]));
        }
        assert_resident_can_pay(&mut world);
    }
}

#[test]
fn closures_of_unknown_payments_are_rate_limited() {
    let mut world = create_kiosk();
    let count_refusals = |world: &mut World, indices: std::ops::Range<u128>| {
        world.drop_packets();
        for payment_id in indices.map(|index| PaymentId(index.to_be_bytes())) {
            world.deliver_forged(
                PAYER,
                KIOSK,
                Message::ClosePayment { payment_id, payer_locator: Vec::new() },
            );
        }
        world.get_packets().iter().filter(|packet| packet.get_kind() == Kind::Refusal).count()
    };
    assert_eq!(count_refusals(&mut world, 0..1600), 1025);
    world.advance_time(std::time::Duration::from_secs(10));
    assert_eq!(count_refusals(&mut world, 1200..1600), 200);
}

/// Each peer pays a cent per slot, and countersigns no settlement.
#[test]
#[ignore = "slow"]
fn small_proofs_neither_displace_a_dispute_nor_are_filed_twice() {
    let peers = [PAYER, 3, 4, 5, 6];
    let spokes = peers.into_iter().chain([VENDOR]).map(|node| [KIOSK, node]);
    let mut world = World::new(&Setup::build_graph(&Vec::from_iter(spokes)));
    world.close_channel(KIOSK, VENDOR, true);
    // The node decides on its consent at one sync, and submits at the next.
    world.send_one_sync(KIOSK, true);
    for path in peers.map(|peer| [peer, KIOSK]) {
        let locks = (0..=u8::MAX).map(|seed| world.forge_lock(&path, 1, seed));
        let (list, sales): (Vec<_>, Vec<_>) =
            locks.map(|(lock, terms, proof)| (Add(lock), (terms, proof))).unzip();
        world.deliver_forged_list(path, Forgery::Concurrent, &list);
        for (terms, proof) in sales {
            reveal_secret(&mut world, &path, &terms, &proof);
        }
        world.drop_packets();
    }
    let prepare_actions = |world: &World| world.list_sync_actions(KIOSK);
    let actions = prepare_actions(&world);
    assert!(matches!(actions[0], Action::Submit { .. }));
    assert!(actions.len() < peers.len() * MAX_LOCK_COUNT);
    assert!(
        actions.iter().map(|action| encode(action).len()).sum::<usize>() <= MAX_SYNC_REQUEST_BYTES
    );
    world.sync_ledger(KIOSK);
    assert_eq!(prepare_actions(&world), []);
}

/// Without a limit per funder, the locks count as those of a funder that gives each a new key.
#[test]
fn funding_locks_from_one_phone_leave_room_for_another_funder() {
    let funding = meshpay_protocol::FundingLimits { max_funder_percent: 100, ..Default::default() };
    let spokes = [PAYER, VENDOR, RESIDENT].map(|node| [KIOSK, node]);
    let mut world =
        World::new(&Setup { funding, phones: vec![PAYER], ..Setup::build_graph(&spokes) });
    let mut reserve = |funder, cents| {
        let reservation = world.reserve(&[funder, KIOSK, VENDOR], cents);
        world.deliver_all();
        world.get_reservation(funder, reservation).is_some()
    };
    assert!(reserve(PAYER, 400) && reserve(PAYER, 200) && !reserve(PAYER, 1));
    assert!(reserve(RESIDENT, 200));
    world.assert_heals();
}
