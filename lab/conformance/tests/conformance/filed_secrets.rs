//! Known issues of the secrets that a payer files at the ledger (M5). Each test passes only while its bug exists.

use std::time::Duration;

use meshpay_conformance::{DAY, Status};
use meshpay_protocol::ChannelPhase;
use meshpay_protocol::codec::encode;

use crate::*;

/// The first part has saved the payment, and the second is open on both hops.
fn create_saved_with_open_part() -> World {
    let mut world = crate::split::create_half_settled();
    world.exchange(PAYER, RELAY_1);
    world.drop_packets();
    assert_eq!(world.get_status(PAYMENT), Some(Status::Saved));
    world
}

fn visit_after(world: &mut World, duration: Duration, nodes: &[NodeIndex]) {
    world.advance_time(duration);
    nodes.iter().for_each(|node| world.visit_ledger(*node));
    world.drop_packets();
}

/// Whether the next visit of `node` contains the hash of the lock that `RELAY_2` forwards.
fn has_lock_hash_in_visit(world: &World, node: NodeIndex) -> bool {
    let hash = encode(&get_incoming_lock(world, RELAY_2, PAYER).condition.hash);
    let request = encode(&world.get_engine(node).clone().prepare_visit(Vec::new()));
    request.windows(hash.len()).any(|window| window == hash)
}

/// `journal/visits-name-the-ends-of-a-part.md`
#[test]
#[should_panic(expected = "the payer's visit names the lock")]
fn payer_visit_does_not_name_an_open_part() {
    let mut world = create_saved_with_open_part();
    assert!(!has_lock_hash_in_visit(&world, PAYER));
    visit_after(&mut world, DAY, &[PAYER]);
    assert!(!has_lock_hash_in_visit(&world, PAYER), "the payer's visit names the lock");
}

/// `journal/visits-name-the-ends-of-a-part.md`
#[test]
#[should_panic(expected = "the payee's visit names the lock")]
fn rebooted_payee_visit_does_not_name_an_open_part() {
    let (mut world, _) = crate::split::create_committed_parts();
    assert!(!has_lock_hash_in_visit(&world, PAYEE));
    world.reboot(PAYEE);
    world.exchange(RELAY_2, PAYEE);
    assert!(!has_lock_hash_in_visit(&world, PAYEE), "the payee's visit names the lock");
}

/// `journal/early-close-for-an-intact-payee.md`
#[test]
#[should_panic(expected = "the channel is open on day 31, has_filing: true")]
fn relay_keeps_its_channel_with_a_payee_that_holds_the_proof() {
    for has_filing in [false, true] {
        let mut world = create_saved_with_open_part();
        let nodes = if has_filing { &[PAYER, PAYEE, RELAY_2][..] } else { &[PAYEE, RELAY_2] };
        for day_count in [20, 11] {
            visit_after(&mut world, day_count * DAY, nodes);
        }
        let is_open = world.get_channel(RELAY_2, PAYEE).phase == ChannelPhase::Open;
        assert!(is_open, "the channel is open on day 31, has_filing: {has_filing}");
    }
}
