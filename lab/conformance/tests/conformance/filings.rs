//! Who files a proof or a claim after a disk loss (L3, V14).

use meshpay_conformance::{Kind, NodeIndex, Status, VISIT_INTERVAL, World};

use crate::funding::{BENEFICIARY, FUNDER, RELAY, create_open, is_direct, save_voucher};
use crate::{PAID, PATH, PAYEE, PAYER, PAYMENT, RELAY_1, RELAY_2, create_settling};

/// Lets `interval_count` visit intervals pass without any message. `nodes` visit the ledger after each.
fn pass_intervals(world: &mut World, interval_count: usize, nodes: &[NodeIndex]) {
    for _ in 0..interval_count {
        world.advance_time(VISIT_INTERVAL);
        nodes.iter().for_each(|node| world.visit_ledger(*node));
        world.drop_packets();
    }
}

/// `relay` has countersigned the settlement of its next hop, and lost its disk before it passed that on.
/// The receipt is in flight.
fn create_wiped_relay(relay: NodeIndex) -> World {
    let mut world = create_settling();
    world.deliver_matching(|packet| packet.sender >= relay && packet.receiver >= relay);
    world.wipe(relay);
    world.take_packets(|packet| packet.get_kind() != Kind::Receipt);
    world
}

#[test]
fn next_node_files_the_proof_that_a_relay_has_lost() {
    for relay in [RELAY_1, RELAY_2] {
        let mut world = create_wiped_relay(relay);
        pass_intervals(&mut world, 4, &PATH[..=relay + 1]);
        assert_eq!(world.assert_heals(), PAID);
    }
}

#[test]
fn saved_payer_files_the_proof_that_a_relay_has_lost() {
    for relay in [RELAY_1, RELAY_2] {
        let mut world = create_wiped_relay(relay);
        world.deliver_one(PAYEE, Kind::Receipt);
        assert_eq!(world.get_status(PAYMENT), Some(Status::Saved));
        world.reboot(PAYER);
        pass_intervals(&mut world, 4, &PATH[..=relay]);
        assert_eq!(world.assert_heals(), PAID);
    }
}

#[test]
fn payer_deletes_its_proof_when_the_first_hop_settles() {
    let record_counts = [true, false].map(|is_receipt_first| {
        let mut world = create_settling();
        world.exchange(RELAY_2, PAYEE);
        world.deliver_matching(|packet| is_receipt_first && packet.get_kind() == Kind::Receipt);
        world.deliver_channel_messages();
        assert_eq!(world.get_status(PAYMENT), Some(Status::Saved));
        world.count_records(PAYER)
    });
    // A payment that its settlement saves keeps its secret instead (P6).
    assert_eq!(record_counts[0] + 1, record_counts[1]);
}

#[test]
fn beneficiary_files_the_claim_of_an_ended_lock_that_a_relay_has_lost() {
    let mut world = create_open(3);
    save_voucher(&mut world, 4);
    world.close_reservation(FUNDER, 0);
    world.deliver_matching(is_direct);
    world.exchange(RELAY, BENEFICIARY);
    assert!(world.list_funding_locks(RELAY, BENEFICIARY)[0].is_ended);
    world.wipe(RELAY);
    pass_intervals(&mut world, 4, &[RELAY, BENEFICIARY]);
    world.close_channel(FUNDER, RELAY, true);
    pass_intervals(&mut world, 3, &[FUNDER, RELAY]);
    assert_eq!(world.assert_heals(), [-4, 0, 4]);
}
