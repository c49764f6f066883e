//! A peer's summary proves that a lock is on no closed or unknown channel (S9).

use meshpay_conformance::{Kind, Setup, World};
use meshpay_protocol::{ChannelPhase, Message};

use crate::*;

const RELAY: NodeIndex = 1;
const VENDOR: NodeIndex = 2;
const ROUTE: [NodeIndex; 3] = [PAYER, RELAY, VENDOR];

/// The payer has signed a lock of each kind. The relay has seen neither, and has closed its next channel.
fn create_locks_toward_closed_channel() -> World {
    let mut world = World::new(&Setup::build_line(3));
    world.set_stalled(PAYER, true);
    world.pay(&ROUTE, AMOUNT);
    world.reserve(&ROUTE, AMOUNT);
    world.set_stalled(PAYER, false);
    world.drop_packets();
    world.close_channel(VENDOR, RELAY, false);
    world.exchange(RELAY, VENDOR);
    world.sync_with_honest_nodes();
    world.drop_packets();
    world
}

fn count_payer_locks(world: &World) -> usize {
    count_locks(world, PAYER, RELAY) + world.get_channel(PAYER, RELAY).funding.lock_count
}

#[test]
fn locks_toward_a_closed_channel_end_without_the_ledger() {
    type Restart = fn(&mut World, NodeIndex);
    let restarts: [[Restart; 2]; 3] = [
        [World::reboot, World::reboot],
        [World::restore_key, World::reboot],
        [World::reboot, World::restore_key],
    ];
    for (index, [restart_relay, restart_vendor]) in restarts.into_iter().enumerate() {
        let mut world = create_locks_toward_closed_channel();
        assert_eq!(count_payer_locks(&world), 2);
        restart_relay(&mut world, RELAY);
        restart_vendor(&mut world, VENDOR);
        world.run_until_stable(|_| true).unwrap();
        assert_eq!(count_payer_locks(&world), 0, "restarts at index {index}");
        assert_eq!(world.assert_heals(), [0; 3]);
    }
}

#[test]
fn two_restored_ends_wait_for_the_ledger() {
    let mut world = create_locks_toward_closed_channel();
    for node in [RELAY, VENDOR] {
        world.back_up(node);
        world.restore_files(node);
    }
    world.run_until_stable(|_| true).unwrap();
    assert_eq!(count_payer_locks(&world), 2);
    assert_eq!(world.assert_heals(), [0; 3]);
}

#[test]
fn summary_for_an_earlier_boot_proves_nothing() {
    let is_summary =
        |it: &meshpay_conformance::Packet| matches!(it.get_message(), Message::ChannelSummary(_));
    let mut world = create_locks_toward_closed_channel();
    world.reboot(RELAY);
    world.deliver_matching(|packet| !is_summary(packet));
    let summary = world.take_packet(VENDOR, Kind::Certificate);
    world.reboot(RELAY);
    world.deliver_matching(|packet| !is_summary(packet));
    world.deliver(&summary);
    world.deliver_matching(|packet| !is_summary(packet));
    assert_eq!(count_payer_locks(&world), 2);
    world.deliver_all();
    assert_eq!(count_payer_locks(&world), 0);
}

#[test]
fn restored_relay_keeps_a_lock_whose_forward_is_pending_on_a_closed_channel() {
    for is_reopened in [false, true] {
        let mut world = World::new(&Setup::build_line(3));
        world.pay(&ROUTE, AMOUNT);
        world.deliver_channel_messages();
        world.deliver_one(VENDOR, Kind::Accept);
        world.drop_packets();
        world.close_channel(RELAY, VENDOR, true);
        for _ in 0..2 {
            world.sync_with_honest_nodes();
        }
        assert!(matches!(world.get_channel(VENDOR, RELAY).phase, ChannelPhase::Closed { .. }));
        if is_reopened {
            world.open_channel([RELAY, VENDOR]);
        }
        world.drop_packets();
        world.restore_key(RELAY);
        world.run_until_stable(|packet| packet.is_channel_message()).unwrap();
        assert_eq!(count_payer_locks(&world), 1);
        assert_eq!(world.assert_heals(), [-11, 1, 10]);
    }
}
