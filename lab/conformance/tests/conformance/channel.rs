//! The channel rules, C1 to C5.

use meshpay_conformance::{DAY, Forgery, Kind, Setup, World};
use meshpay_protocol::ChannelPhase;
use meshpay_protocol::ledger::LedgerStatus;
use meshpay_protocol::limits::MAX_LOCK_COUNT;
use meshpay_protocol::state::Operation::{Add, Close};

use crate::*;

#[test]
fn late_lock_is_committed_and_then_released() {
    let mut world = create_started();
    world.advance_time(5 * DAY);
    world.deliver_all();
    assert_eq!(
        (count_added_locks(&world, PAYER, RELAY_1), count_locks(&world, PAYER, RELAY_1)),
        (1, 0)
    );
    assert_eq!(count_added_locks(&world, RELAY_1, RELAY_2), 0);
    world.pay(&PATH, AMOUNT);
    assert_eq!(world.assert_heals(), PAID);
}

/// The fence of the wiped boot puts the other copy one version ahead.
#[test]
fn end_that_signed_two_lists_adopts_the_other_copy() {
    assert_fork_heals(World::new(&Setup::build_line(2)), 1);
}

/// The copies have equal versions, which only a boot without a fence reaches.
#[test]
fn end_that_signed_two_lists_adopts_a_copy_of_equal_version() {
    assert_fork_heals(create_defective_line(2, meshpay_protocol::Defect::NoFence), 0);
}

fn assert_fork_heals(mut world: World, version_difference: u64) {
    world.pay(&[0, 1], 1);
    world.pay(&[1, 0], 20);
    world.deliver_one(0, Kind::Update);
    world.drop_packets();
    world.back_up(1);
    let forked = world.get_state(1, 0).0.clone();
    world.wipe(1);
    world.deliver_channel_messages();
    assert_eq!(world.get_state(0, 1).0.version, forked.version + version_difference);
    assert_ne!(*world.get_state(0, 1).0, forked);
    world.restore(1);
    world.exchange(0, 1);
    assert_eq!(world.get_state(0, 1).0, world.get_state(1, 0).0);
    assert_eq!(world.assert_heals(), [-1, 1]);
}

#[test]
fn wiped_relay_finds_the_proof_in_its_outgoing_channel() {
    let mut world = create_settling();
    world.deliver_matching(|packet| !packet.involves(PAYER));
    // More traffic gives the relay a list in which it could drop the settled lock.
    world.pay(&[RELAY_1, RELAY_2], 5);
    world.deliver_matching(|packet| !packet.involves(PAYER));
    world.drop_packets();
    world.wipe(RELAY_1);
    world.deliver_channel_messages();
    assert_eq!(world.assert_heals(), [-12, -4, 6, 10]);
}

#[test]
fn wiped_relay_drops_a_settled_lock_once_upstream_has_countersigned() {
    let mut world = create_settling();
    world.deliver_matching(|packet| !packet.involves(PAYER));
    world.drop_packets();
    world.wipe(RELAY_1);
    let pay_and_find_lock = |world: &mut World| {
        world.pay(&[RELAY_1, RELAY_2], 5);
        world.deliver_matching(|packet| !packet.involves(PAYER));
        let (state, side) = world.get_state(RELAY_1, RELAY_2);
        state.sides[side].locks.contains_key(&0)
    };
    assert!(pay_and_find_lock(&mut world));
    world.exchange(PAYER, RELAY_1);
    assert!(!pay_and_find_lock(&mut world));
    assert_eq!(world.assert_heals(), [-12, -9, 11, 10]);
}

#[test]
fn close_flag_pays_nothing_while_a_lock_is_open() {
    let mut world = create_line();
    world.make_dishonest(PAYER);
    world.close_channel(RELAY_1, PAYER, false);
    let (lock, terms, proof) = world.forge_lock(&PATH, AMOUNT, 1);
    world.deliver_forged_list([PAYER, RELAY_1], Forgery::Concurrent, &[Add(lock), Close]);
    world.deliver_matching(|packet| !packet.involves(PAYER));
    for index in 0..world.list_evidence(PAYER, RELAY_1).len() {
        let mut world = world.clone();
        world.submit_evidence(PAYER, RELAY_1, index, meshpay_protocol::ledger::Consent::Withheld);
        let status = world.get_ledger().get_status(world.get_channel(PAYER, RELAY_1).id);
        assert!(matches!(status, Some(LedgerStatus::Disputed { .. })));
        crate::dishonest::reveal_secret(&mut world, &PATH, &terms, &proof);
        assert_eq!(world.assert_heals(), PAID);
    }
}

#[test]
fn locks_wait_for_a_free_slot() {
    let mut world = World::new(&Setup::build_line(2));
    let payment_count = MAX_LOCK_COUNT + 10;
    for _ in 0..payment_count {
        world.pay(&[0, 1], 1);
    }
    world.deliver_channel_messages();
    assert_eq!(count_locks(&world, 0, 1), MAX_LOCK_COUNT);
    world.assert_heals();
    assert!((0..payment_count).all(|payment| world.count_sales(payment) == 1));
}

#[test]
#[ignore = "slow"]
fn two_full_lists_merge() {
    let mut world = World::new(&Setup::build_line(2));
    for path in [[0, 1], [1, 0]] {
        // The locks queue up during the stalled commit of the first payment.
        world.set_stalled(path[0], true);
        for _ in 0..MAX_LOCK_COUNT {
            world.pay(&path, 1);
        }
        world.set_stalled(path[0], false);
    }
    let version = world.get_channel(0, 1).version;
    world.deliver_channel_messages();
    assert_eq!(
        (world.get_channel(0, 1).version, count_locks(&world, 0, 1)),
        (version + 1, 2 * MAX_LOCK_COUNT)
    );
    assert_eq!(world.assert_heals(), [0, 0]);
    assert!((0..2 * MAX_LOCK_COUNT).all(|payment| world.count_sales(payment) == 1));
}

#[test]
fn cooperative_close_waits_for_the_lock_and_then_pays_at_once() {
    let mut world = create_committed();
    world.close_channel(RELAY_1, RELAY_2, false);
    world.exchange(RELAY_1, RELAY_2);
    world.sync_with_honest_nodes();
    assert_eq!(world.get_channel(RELAY_2, RELAY_1).phase, ChannelPhase::Closing);
    world.deliver_all();
    world.sync_with_honest_nodes();
    assert!(matches!(world.get_channel(RELAY_1, RELAY_2).phase, ChannelPhase::Closed { .. }));
    assert_eq!(world.assert_heals(), PAID);
}

#[test]
fn reply_omits_a_crossed_list_and_repeats_it_if_that_was_lost() {
    for is_reachable in [true, false] {
        let mut world = World::new(&Setup::build_line(2));
        world.set_reachable(0, is_reachable);
        world.pay(&[0, 1], 1);
        world.pay(&[1, 0], 20);
        world.take_packet(0, Kind::Update);
        world.deliver_one(1, Kind::Update);
        let reply = world.take_packet(0, Kind::Update);
        let meshpay_protocol::Message::Update { update, .. } = reply.get_message() else {
            panic!("{reply:?} is no update")
        };
        assert_eq!(update.last_list.is_none(), is_reachable);
        world.deliver(&reply);
        world.deliver_all();
        assert_eq!([0, 1].map(|node| world.compute_gain(node)), [19, -19]);
        assert_eq!(world.get_engine(1).rejected_message_count(), 0);
    }
}

#[test]
fn waiting_lock_joins_the_version_of_a_carried_list_and_leaves_the_next_one_free() {
    for is_reachable in [true, false] {
        let mut world = World::new(&Setup::build_line(2));
        world.set_reachable(0, is_reachable);
        world.pay(&[0, 1], 1);
        world.pay(&[0, 1], 2);
        world.deliver_one(0, Kind::Update);
        world.take_packet(1, Kind::Update);
        world.pay(&[1, 0], 20);
        world.deliver_one(1, Kind::Update);
        world.take_packet(0, Kind::Update);
        world.pay(&[0, 1], 4);
        let has_update = world.get_packets().iter().any(|packet| packet.get_kind() == Kind::Update);
        assert_eq!(has_update, !is_reachable);
        assert_eq!(world.get_state(0, 1).0.version, world.get_state(1, 0).0.version + 1);
        world.exchange(0, 1);
        world.deliver_all();
        assert_eq!(world.assert_heals(), [13, -13]);
    }
}
