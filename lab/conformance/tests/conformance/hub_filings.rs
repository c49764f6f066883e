//! What the ends of a hub channel file at the ledger, and when a hub ends its funding lock unasked (H8, H9).
//! Node 0 funds the hub, node 3, through the relays 1 and 2, and pays node 4.

use meshpay_conformance::{DAY, Forgery, Kind, NodeIndex, Packet, Setup, Status, World};
use meshpay_protocol::state::Operation;

use crate::filings::{pass_intervals, pass_intervals_in_contact};

const FUNDER: NodeIndex = 0;
const FIRST_RELAY: NodeIndex = 1;
const LAST_RELAY: NodeIndex = 2;
const HUB: NodeIndex = 3;
const PAYEE: NodeIndex = 4;
const ALL_NODES: [NodeIndex; 5] = [FUNDER, FIRST_RELAY, LAST_RELAY, HUB, PAYEE];
const PATH: [NodeIndex; 3] = [FUNDER, HUB, PAYEE];

fn create_open() -> World {
    let mut world = World::new(&Setup::build_line(5));
    world.reserve_at_hub(&ALL_NODES[..=HUB], 100);
    world.deliver_all();
    world.back_up(HUB);
    world
}

/// Pays 10 cents while the relays are away, and delivers only the messages that pass `filter`.
fn pay_partly(world: &mut World, filter: impl Fn(&Packet) -> bool) -> Option<Status> {
    let payment = world.pay_through_hub(&PATH, 10);
    world
        .deliver_matching(|it| !it.involves(FIRST_RELAY) && !it.involves(LAST_RELAY) && filter(it));
    world.drop_packets();
    world.get_status(payment)
}

/// The payee has the secret, and no other node has seen its proof.
fn create_unproven() -> World {
    let mut world = create_open();
    let payment = world.pay_through_hub(&PATH, 10);
    world.deliver_matching(|packet| packet.get_kind() != Kind::Secret);
    world.deliver_one(FUNDER, Kind::Secret);
    world.drop_packets();
    assert_eq!(world.get_status(payment), Some(Status::Committed));
    world
}

fn is_last_hop_open(world: &World) -> bool {
    world.list_funding_locks(LAST_RELAY, HUB).first().is_some_and(|entry| !entry.is_ended)
}

/// Lets two intervals pass, in which the funder reaches only the ledger. The hub has rebooted.
fn pass_end_dates(world: &mut World) {
    world.reboot(HUB);
    for _ in 0..2 {
        pass_intervals(world, 1, &[FUNDER]);
        for node in [HUB, LAST_RELAY] {
            world.sync_ledger(node);
        }
        world.run_until_stable(|packet| !packet.involves(FUNDER)).unwrap();
    }
}

#[test]
fn proof_that_the_payee_files_after_the_last_sync_of_the_hub_pays_the_hub() {
    for (lose_disk, filer) in [(World::reboot as fn(&mut World, _), HUB), (World::wipe, FUNDER)] {
        let mut world = create_unproven();
        lose_disk(&mut world, HUB);
        pass_intervals(&mut world, 3, &[filer, FIRST_RELAY, LAST_RELAY]);
        world.sync_ledger(PAYEE);
        pass_intervals(&mut world, 5, &ALL_NODES);
        assert_eq!([FUNDER, HUB, PAYEE].map(|node| world.compute_gain(node)), [-11, 1, 10]);
    }
}

#[test]
fn funder_files_the_voucher_that_the_hub_has_lost() {
    for lose_disk in [World::wipe, World::restore] {
        let mut world = create_open();
        assert_eq!(pay_partly(&mut world, |_| true), Some(Status::Saved));
        lose_disk(&mut world, HUB);
        pass_intervals(&mut world, 8, &ALL_NODES);
        assert_eq!(world.assert_heals(), [-11, 0, 0, 1, 10]);
    }
}

#[test]
fn funder_files_its_voucher_although_a_dishonest_relay_has_ended_the_first_hop() {
    let mut world = create_open();
    pay_partly(&mut world, |_| true);
    world.wipe(HUB);
    let end = Operation::End { index: 0, claim: None, reason: None };
    world.deliver_forged_list([FIRST_RELAY, FUNDER], Forgery::Concurrent, &[end]);
    assert!(world.get_reservation(FUNDER, 0).is_none());
    world.reboot(FUNDER);
    pass_intervals(&mut world, 2, &[FUNDER, LAST_RELAY, HUB, PAYEE]);
    assert!(world.get_engine(FUNDER).iter_hub_channels().next().is_none());
    let record_count = world.count_records(FUNDER);
    pass_intervals(&mut world, 6, &[FUNDER, LAST_RELAY, HUB, PAYEE]);
    world.exchange(HUB, PAYEE);
    assert_eq!(world.compute_gain(HUB), 1);
    assert!(world.count_records(FUNDER) < record_count, "the closed hub channel is still stored");
}

#[test]
fn filed_close_request_ends_the_lock_with_the_higher_claim() {
    for lose_disk in [World::reboot, World::wipe, World::restore] {
        let mut world = create_open();
        pay_partly(&mut world, |_| true);
        lose_disk(&mut world, HUB);
        pass_end_dates(&mut world);
        assert!(!is_last_hop_open(&world));
        assert_eq!(world.assert_heals(), [-11, 0, 0, 1, 10]);
    }
}

#[test]
fn filed_close_request_ends_the_lock_if_the_funder_has_missed_the_settlement() {
    let mut world = create_unproven();
    world.exchange(HUB, PAYEE);
    world.drop_packets();
    pass_end_dates(&mut world);
    assert!(!is_last_hop_open(&world));
    assert_eq!(world.assert_heals(), [-11, 0, 0, 1, 10]);
}

#[test]
fn funder_without_a_voucher_files_a_plain_close_request() {
    let mut world = create_open();
    world.wipe(FUNDER);
    world.exchange(FUNDER, FIRST_RELAY);
    world.drop_packets();
    pass_end_dates(&mut world);
    assert!(!is_last_hop_open(&world));
}

#[test]
fn hub_keeps_the_lock_open_while_a_filed_voucher_lists_a_lock_that_it_has_lost() {
    for lose_disk in [World::wipe, World::restore] {
        let mut world = create_unproven();
        lose_disk(&mut world, HUB);
        pass_intervals_in_contact(&mut world, 1, &[LAST_RELAY, HUB]);
        world.sync_ledger(FUNDER);
        pass_intervals_in_contact(&mut world, 1, &[LAST_RELAY, HUB]);
        assert!(is_last_hop_open(&world));
        pass_intervals(&mut world, 6, &ALL_NODES);
        assert_eq!(world.assert_heals(), [-11, 0, 0, 1, 10]);
    }
}

#[test]
fn hub_ends_the_lock_of_an_absent_funder_only_after_a_resume_in_this_boot() {
    for has_rebooted in [false, true] {
        let mut world = create_open();
        pay_partly(&mut world, |_| true);
        if has_rebooted {
            world.reboot(HUB);
        }
        pass_intervals_in_contact(&mut world, 1, &ALL_NODES[1..]);
        assert!(is_last_hop_open(&world));
        pass_intervals_in_contact(&mut world, 1, &ALL_NODES[1..]);
        assert_eq!(is_last_hop_open(&world), has_rebooted);
        assert_eq!(world.assert_heals(), [-11, 0, 0, 1, 10]);
    }
}

#[test]
fn hub_does_not_count_an_open_forward_that_its_claim_has_paid() {
    let mut world = create_unproven();
    pass_intervals(&mut world, 1, &ALL_NODES);
    world.advance_time(15 * DAY);
    [PAYEE, HUB].into_iter().for_each(|node| world.sync_ledger(node));
    assert_eq!(world.get_reservation(HUB, 0).unwrap().paid.0, 11);
    assert_eq!(world.get_channel(HUB, PAYEE).locks.len(), 1);
    assert_eq!(world.compute_owned_gain(HUB), 1);
}
