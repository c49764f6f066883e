//! The restart rules, S1 to S9.

use meshpay_conformance::{Kind, Packet, Setup, Status, TIMEOUT, World};
use meshpay_protocol::{ChannelPhase, Message};

use crate::*;

fn assert_resumed(world: &World) {
    assert_eq!(
        [[0, 1], [1, 0]].map(|[a, b]| world.get_channel(a, b).phase),
        [ChannelPhase::Open; 2]
    );
    assert_eq!(world.get_state(0, 1).0, world.get_state(1, 0).0);
}

/// Runs the resume of node 0 until it sends a message that satisfies `filter`, and takes that.
fn take_from_resume(world: &mut World, filter: fn(&Message) -> bool) -> Packet {
    let is_expected = |packet: &Packet| packet.sender == 0 && filter(packet.get_message());
    world.deliver_matching(|packet| !is_expected(packet));
    world.take_packets(is_expected).pop().unwrap()
}

fn is_echo(message: &Message) -> bool {
    matches!(message, Message::Handshake(handshake) if handshake.echo.is_some())
}

fn is_update(message: &Message) -> bool {
    matches!(message, Message::Update { .. })
}

#[test]
fn wiped_payer_does_not_fail_a_paid_payment_at_the_deadline() {
    let mut world = create_settling();
    world.exchange(RELAY_2, PAYEE);
    world.drop_packets();
    world.wipe(PAYER);
    world.request_payment(PAYMENT, true);
    world.exchange(PAYER, RELAY_1);
    world.advance_time(2 * TIMEOUT);
    assert_eq!(count_locks(&world, PAYER, RELAY_1), 1);
    assert_eq!(world.get_status(PAYMENT), Some(Status::Recovering));
    assert_eq!(world.assert_heals(), PAID);
}

#[test]
fn restored_relay_does_not_take_a_retransmitted_lock_as_new() {
    let mut world = create_started();
    world.back_up(RELAY_1);
    world.deliver_matching(|packet| packet.receiver != PAYER);
    world.take_packets(Packet::is_channel_message);
    world.restore(RELAY_1);
    world.exchange(PAYER, RELAY_1);
    assert_eq!(count_locks(&world, PAYER, RELAY_1), 1);
    assert_eq!(world.assert_heals(), PAID);
    assert_eq!(count_added_locks(&world, RELAY_1, RELAY_2), 1);
}

#[test]
fn delayed_resume_does_not_displace_the_live_boot() {
    let mut world = World::new(&Setup::build_line(2));
    world.reboot(0);
    let old = take_from_resume(&mut world, is_echo);
    world.reboot(0);
    world.deliver_all();
    world.deliver(&old);
    world.drop_packets();
    world.pay(&[0, 1], AMOUNT);
    world.deliver_one(0, Kind::Update);
    assert_eq!(count_locks(&world, 1, 0), 1);
    assert_eq!(world.assert_heals(), [-10, 10]);
}

#[test]
fn delayed_resume_does_not_fork_the_channel() {
    for is_delivered_first in [true, false] {
        let mut world = World::new(&Setup::build_line(2));
        world.back_up(0);
        world.pay(&[0, 1], 1);
        world.drop_packets();
        world.reboot(0);
        let old = take_from_resume(&mut world, is_update);
        world.restore(0);
        world.deliver_channel_messages();
        world.pay(&[0, 1], 20);
        if !is_delivered_first {
            world.deliver_channel_messages();
        }
        world.deliver(&old);
        world.deliver_channel_messages();
        assert_resumed(&world);
        assert_eq!(world.assert_heals(), [-20, 20]);
    }
}

#[test]
fn ends_that_boot_together_resume() {
    let mut world = World::new(&Setup::build_line(2));
    world.pay(&[0, 1], AMOUNT);
    world.deliver_all();
    world.reboot(0);
    world.reboot(1);
    world.deliver_all();
    assert_resumed(&world);
}

#[test]
fn restored_relay_does_not_offer_a_queued_lock_again() {
    let mut world = create_line();
    // The pending list of this payment keeps the forwarded lock in the queue.
    world.pay(&[RELAY_1, RELAY_2], 5);
    world.pay(&PATH, AMOUNT);
    world.deliver_one(PAYER, Kind::Update);
    assert_eq!(count_locks(&world, RELAY_1, RELAY_2), 1);
    world.back_up(RELAY_1);
    world.deliver_all();
    world.restore(RELAY_1);
    assert_eq!(world.assert_heals(), [-12, -4, 6, 10]);
    assert_eq!(count_added_locks(&world, RELAY_1, RELAY_2), 2);
}

#[test]
fn restored_payer_infers_nothing_from_an_absent_lock() {
    let mut world = create_locked();
    world.back_up(PAYER);
    world.deliver_all();
    // The list of the next payment drops the settled lock.
    world.pay(&[PAYER, RELAY_1], 5);
    world.deliver_all();
    world.restore(PAYER);
    world.deliver_channel_messages();
    world.advance_time(TIMEOUT);
    assert_eq!(world.get_status(PAYMENT), Some(Status::Recovering));
    assert_eq!(world.assert_heals(), [-17, 6, 1, 10]);
}

#[test]
fn fence_invalidates_an_undelivered_lock_on_a_backup() {
    let mut world = create_started();
    world.deliver_matching(|packet| !packet.involves(PAYEE));
    world.drop_packets();
    world.back_up(RELAY_2);
    world.wipe(RELAY_2);
    world.deliver_matching(|packet| !packet.involves(PAYER));
    assert_eq!(count_locks(&world, RELAY_1, RELAY_2), 0);
    world.restore(RELAY_2);
    world.deliver_matching(|packet| !packet.involves(RELAY_1));
    assert_eq!(world.get_status(PAYMENT), Some(Status::Pending));
    assert_eq!(world.assert_heals(), REFUNDED);
}

#[test]
fn wiped_relay_holds_a_lock_until_the_next_channel_resumes() {
    let mut world = create_settling();
    world.deliver_matching(|packet| !packet.involves(PAYER));
    world.drop_packets();
    world.wipe(RELAY_1);
    world.exchange(PAYER, RELAY_1);
    world.advance_time(TIMEOUT);
    world.exchange(PAYER, RELAY_1);
    assert_eq!(count_locks(&world, PAYER, RELAY_1), 1);
    assert_eq!(world.assert_heals(), PAID);
}

#[test]
fn node_with_an_empty_store_gets_its_balances_from_its_peers() {
    for node in PATH {
        let mut world = create_started();
        world.deliver_all();
        world.wipe(node);
        assert!(
            world.get_engine(node).iter_channels().all(|each| each.phase == ChannelPhase::Resuming)
        );
        world.deliver_all();
        assert_eq!(world.compute_gain(node), PAID[node]);
        world.pay(&PATH, AMOUNT);
        assert_eq!(world.assert_heals(), PAID.map(|gain| 2 * gain));
    }
}

#[test]
fn repeated_request_after_a_wipe_pays_once() {
    for delay in [TIMEOUT / 2, 2 * TIMEOUT] {
        let mut world = create_started();
        world.deliver_all();
        world.wipe(PAYER);
        world.drop_packets();
        world.advance_time(delay);
        world.request_payment(PAYMENT, true);
        world.start_attempt(PAYMENT, &PATH);
        world.deliver_all();
        assert_eq!(world.get_status(PAYMENT), Some(Status::Saved));
        assert_eq!(world.assert_heals(), PAID);
    }
}

#[test]
fn restored_payer_infers_nothing_from_the_release_of_one_attempt() {
    let mut world = World::new(&Setup::build_graph(&[[0, 1], [0, 2], [1, 3], [2, 3]]));
    world.pay(&[0, 1, 3], AMOUNT);
    world.back_up(PAYER);
    world.start_attempt(PAYMENT, &[0, 2, 3]);
    world.deliver_matching(|packet| !packet.involves(1));
    world.restore(PAYER);
    world.deliver_matching(|packet| packet.involves(1));
    assert_eq!((count_added_locks(&world, 0, 1), count_locks(&world, 0, 1)), (1, 0));
    assert_eq!(world.get_status(PAYMENT), Some(Status::Recovering));
    assert_eq!(world.assert_heals(), [-11, 0, 1, 10]);
}

#[test]
fn restored_payer_starts_no_attempt_for_a_failed_payment() {
    let mut world = create_line();
    world.start_payment([PAYER, PAYEE], AMOUNT, None);
    world.back_up(PAYER);
    world.advance_time(TIMEOUT);
    world.restore(PAYER);
    world.set_clock_offset(PAYER, -(TIMEOUT.as_secs() as i64));
    world.deliver_channel_messages();
    world.start_attempt(PAYMENT, &PATH);
    assert_eq!(count_locks(&world, PAYER, RELAY_1), 0);
    assert_eq!(world.assert_heals(), REFUNDED);
}

#[test]
fn relay_with_an_old_channel_list_asks_the_next_hop() {
    // The channel to node 4 only makes the payee exist.
    let mut world = World::new(&Setup::build_graph(&[[0, 1], [1, 2], [3, 4]]));
    world.back_up(RELAY_2);
    world.open_channel([RELAY_2, PAYEE]);
    world.deliver_all();
    world.pay(&PATH, AMOUNT);
    world.deliver_channel_messages();
    world.restore(RELAY_2);
    world.exchange(RELAY_1, RELAY_2);
    assert_eq!(count_locks(&world, RELAY_1, RELAY_2), 1);
    assert_eq!(world.assert_heals()[..4], PAID);
}

#[test]
fn replayed_old_messages_do_not_block_a_resume() {
    let mut world = World::new(&Setup::build_line(2));
    world.reboot(0);
    let mut old = world.get_packets().to_vec();
    old.push(take_from_resume(&mut world, is_echo));
    world.deliver(&old[1]);
    world.deliver_all();
    world.reboot(0);
    world.pay(&[0, 1], AMOUNT);
    while !world.get_packets().is_empty() {
        let live = world.take_packets(|_| true);
        old.iter().for_each(|packet| world.deliver(packet));
        // These are the challenges that the replays caused.
        world.drop_packets();
        live.iter().for_each(|packet| world.deliver(packet));
    }
    assert_eq!(world.get_status(PAYMENT), Some(Status::Saved));
    assert_resumed(&world);
}

/// The relay's next list drops the settled lock, so the payee's new state no longer holds it.
#[test]
fn wiped_payee_shows_a_sale_whose_lock_is_dropped_in_the_resume() {
    let mut world = create_settling();
    world.deliver_matching(|packet| packet.receiver != PAYEE);
    world.pay(&[RELAY_2, PAYEE], 5);
    world.drop_packets();
    world.wipe(PAYEE);
    assert_eq!(world.assert_heals(), [-12, 1, -4, 15]);
}

/// The channel list names only the pair's earlier, closed channel.
#[test]
fn relay_with_an_old_channel_list_learns_of_the_next_generation() {
    let mut world = create_line();
    world.back_up(RELAY_2);
    world.reopen_channel([RELAY_2, PAYEE]);
    world.pay(&PATH, AMOUNT);
    world.deliver_channel_messages();
    world.restore(RELAY_2);
    world.run_until_stable(|_| true).unwrap();
    assert_eq!(count_locks(&world, PAYER, RELAY_1), 0);
    assert_eq!(world.assert_heals(), PAID);
}

#[test]
fn wiped_payee_shows_a_sale_whose_drop_has_crossed_its_own_list() {
    let mut world = World::new(&Setup::build_line(2));
    let sale = world.pay(&[1, 0], 20);
    world.deliver_matching(|packet| packet.get_kind() != Kind::Secret);
    world.deliver_one(1, Kind::Secret);
    world.pay(&[1, 0], 1);
    world.deliver_one(1, Kind::Update);
    world.deliver_one(0, Kind::Update);
    world.pay(&[1, 0], 2);
    world.pay(&[0, 1], 4);
    world.deliver_matching(|packet| packet.sender == 0 && packet.get_kind() == Kind::Update);
    world.drop_packets();
    assert_eq!(world.count_sales(sale), 0);
    world.wipe(0);
    world.exchange(0, 1);
    assert_eq!(world.count_sales(sale), 1);
    world.assert_heals();
}

/// Both ends of the first channel lost its lock 0, whose forward is still open. They have resumed,
/// and the payer has signed another lock 0.
fn create_reused_index() -> World {
    let mut world = create_started();
    world.deliver_one(PAYER, Kind::Update);
    world.reboot(RELAY_2);
    world.exchange(RELAY_1, RELAY_2);
    world.drop_packets();
    world.wipe(PAYER);
    world.wipe(RELAY_1);
    world.exchange(PAYER, RELAY_1);
    world.pay(&PATH, AMOUNT);
    assert_eq!(count_added_locks(&world, PAYER, RELAY_1), 0);
    assert_eq!(count_locks(&world, RELAY_2, RELAY_1), 1);
    world
}

#[test]
fn release_of_a_lost_lock_does_not_hide_a_recovered_lock_with_its_index() {
    let mut world = create_reused_index();
    world.reboot(RELAY_1);
    // The relay's fence stays pending, so its resolutions stay queued.
    world.deliver_matching(|packet| packet.involves(RELAY_1) && !is_update(packet.get_message()));
    world.exchange(RELAY_2, PAYEE);
    world.exchange(RELAY_1, RELAY_2);
    assert_eq!([PAYER, RELAY_2].map(|peer| count_locks(&world, RELAY_1, peer)), [1, 0]);
    world.run_until_stable(|_| true).unwrap();
    assert_eq!(count_locks(&world, PAYER, RELAY_1), 0);
    assert_eq!(PATH.map(|node| world.compute_gain(node)), REFUNDED);
}

#[test]
fn release_of_a_lost_lock_does_not_displace_a_settlement_with_its_index() {
    let mut world = create_reused_index();
    world.exchange(RELAY_1, RELAY_2);
    world.exchange(PAYER, RELAY_1);
    // The relay's list with this lock stays pending, so its resolutions stay queued.
    world.pay(&[RELAY_1, PAYER], 5);
    world.run_until_stable(|packet| (packet.sender, packet.receiver) != (RELAY_1, PAYER)).unwrap();
    assert_eq!(world.compute_gain(PAYEE), AMOUNT as i64);
    world.run_until_stable(|_| true).unwrap();
    assert_eq!(PATH.map(|node| world.compute_gain(node)), [-7, -4, 1, 10]);
}
