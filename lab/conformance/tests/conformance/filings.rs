//! Who files a proof or a claim after a disk loss (L3, V14).

use meshpay_conformance::{Forgery, Kind, LEDGER_SYNC_INTERVAL, NodeIndex, Setup, Status, World};
use meshpay_protocol::funding::FundingClose;
use meshpay_protocol::ledger::Action;
use meshpay_protocol::state::Operation;
use meshpay_protocol::{Amount, ChannelPhase, InvoiceId};

use crate::funding::{
    BENEFICIARY, ENDS, FUNDER, FUNDING_PATH, RELAY, create_open, is_direct, save_voucher,
};
use crate::voucher::commit_voucher;
use crate::voucher_recovery::get_invoice_status;
use crate::{PAID, PATH, PAYEE, PAYER, PAYMENT, RELAY_1, RELAY_2, create_settling};

/// Lets `interval_count` sync intervals pass without any message. `nodes` sync with the ledger after each.
pub fn pass_intervals(world: &mut World, interval_count: usize, nodes: &[NodeIndex]) {
    for _ in 0..interval_count {
        world.advance_time(LEDGER_SYNC_INTERVAL);
        nodes.iter().for_each(|node| world.sync_ledger(*node));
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
fn saved_payer_files_the_proof_until_a_postponed_claim_expiry() {
    let mut world = create_wiped_relay(RELAY_1);
    world.deliver_one(PAYEE, Kind::Receipt);
    world.advance_time(4 * LEDGER_SYNC_INTERVAL);
    world.resume_ledger();
    world.sync_ledger(PAYER);
    pass_intervals(&mut world, 3, &[PAYER, RELAY_1]);
    assert_eq!(world.assert_heals(), PAID);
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
    assert_eq!(record_counts[0], record_counts[1]);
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

/// As [`pass_intervals`], and `nodes` exchange all their messages after each sync.
pub fn pass_intervals_in_contact(world: &mut World, interval_count: usize, nodes: &[NodeIndex]) {
    for _ in 0..interval_count {
        pass_intervals(world, 1, nodes);
        world
            .run_until_stable(|it| nodes.contains(&it.sender) && nodes.contains(&it.receiver))
            .unwrap();
    }
}

/// The beneficiary has taken a voucher of 4 cents for the returned invoice, has lost that by `lose_disk`,
/// and has resumed its channel.
fn create_lost_voucher(lose_disk: fn(&mut World, NodeIndex)) -> (World, InvoiceId) {
    let mut world = create_open(3);
    let invoice = world.create_invoice(BENEFICIARY, 4);
    let [_, commit] = commit_voucher(&mut world, 4, Some(invoice));
    world.back_up(BENEFICIARY);
    world.deliver(&commit);
    world.deliver_matching(is_direct);
    assert_eq!(world.get_status(PAYMENT), Some(Status::Saved));
    world.drop_packets();
    lose_disk(&mut world, BENEFICIARY);
    world.exchange(RELAY, BENEFICIARY);
    (world, invoice)
}

#[test]
fn lost_voucher_is_paid_if_its_funder_returns_before_the_claim_expiry() {
    for lose_disk in [World::wipe, World::restore] {
        for interval_count in [2, 3] {
            let (mut world, invoice) = create_lost_voucher(lose_disk);
            pass_intervals_in_contact(&mut world, interval_count, &[RELAY, BENEFICIARY]);
            assert_ne!(get_invoice_status(&world, invoice), "expired");
            assert_eq!(world.assert_heals(), [-4, 0, 4]);
        }
    }
}

#[test]
fn funder_files_its_claim_until_a_postponed_claim_expiry() {
    for has_first_hop_ended in [false, true] {
        let (mut world, _) = create_lost_voucher(World::wipe);
        if has_first_hop_ended {
            let end = Operation::End { index: 0, claim: None, reason: None };
            world.deliver_forged_list([RELAY, FUNDER], Forgery::Concurrent, &[end]);
            assert!(world.get_reservation(FUNDER, 0).is_none());
        }
        world.drop_packets();
        world.advance_time(4 * LEDGER_SYNC_INTERVAL);
        world.reboot(FUNDER);
        world.resume_ledger();
        world.sync_ledger(FUNDER);
        pass_intervals(&mut world, 4, &[BENEFICIARY]);
        assert_eq!(world.compute_gain(BENEFICIARY), 4);
    }
}

#[test]
fn close_request_at_the_ledger_ends_the_lock_and_keeps_the_channels_open() {
    let mut world = create_open(3);
    world.reboot(BENEFICIARY);
    for _ in 0..4 {
        pass_intervals_in_contact(&mut world, 1, &[RELAY, BENEFICIARY]);
        world.sync_ledger(FUNDER);
        world.exchange(FUNDER, RELAY);
    }
    assert_eq!(world.compute_gain(FUNDER), 0);
    assert_eq!(ENDS.map(|end| world.get_channel(RELAY, end).phase), [ChannelPhase::Open; 2]);
}

#[test]
fn close_request_needs_the_signature_of_the_funder_and_the_claim_of_its_total() {
    for (signer, total, rejection_count) in [(RELAY, 0, 1), (FUNDER, 4, 0)] {
        let (mut world, _) = create_lost_voucher(World::wipe);
        let condition = world.get_condition(&FUNDING_PATH);
        let close = FundingClose::sign(world.get_identity(signer), &condition, Amount(total));
        let filing = Action::FileClose { condition: *condition, close };
        assert_eq!(world.submit_actions(signer, vec![filing]).rejections.len(), rejection_count);
        pass_intervals_in_contact(&mut world, 2, &[RELAY, BENEFICIARY]);
        assert_eq!(world.assert_heals(), [-4, 0, 4]);
    }
}

#[test]
fn commit_in_the_last_days_of_its_lock_is_paid_once_the_ledger_has_the_claim() {
    let mut world = create_open(3);
    commit_voucher(&mut world, 4, None);
    world.reboot(BENEFICIARY);
    pass_intervals_in_contact(&mut world, 3, &[RELAY, BENEFICIARY]);
    world.run_until_stable(is_direct).unwrap();
    assert_eq!(world.get_status(PAYMENT), Some(Status::Committed));
    world.sync_ledger(BENEFICIARY);
    assert_eq!(world.assert_heals(), [-4, 0, 4]);
}

#[test]
fn commit_that_could_not_be_filed_in_time_is_refused() {
    let mut world = create_open(3);
    commit_voucher(&mut world, 4, None);
    world.reboot(BENEFICIARY);
    pass_intervals_in_contact(&mut world, 3, &[RELAY, BENEFICIARY]);
    world.advance_time(LEDGER_SYNC_INTERVAL);
    world.run_until_stable(is_direct).unwrap();
    pass_intervals_in_contact(&mut world, 2, &FUNDING_PATH);
    assert_eq!(world.get_status(PAYMENT), Some(Status::Failed));
    assert_eq!(FUNDING_PATH.map(|node| world.compute_gain(node)), [0; 3]);
}

#[test]
fn receipt_that_returns_after_the_claim_expiry_shows_nothing_as_paid() {
    // Either end may not have learned yet that the lock has ended.
    for informed_nodes in [&[RELAY][..], &[RELAY, BENEFICIARY], &[FUNDER, RELAY]] {
        for lose_disk in [World::wipe, World::restore] {
            let (mut world, invoice) = create_lost_voucher(lose_disk);
            pass_intervals_in_contact(&mut world, 3, &[RELAY, BENEFICIARY]);
            pass_intervals_in_contact(&mut world, 1, informed_nodes);
            for _ in 0..2 {
                let replacement = world.replace_invoice(BENEFICIARY, invoice, 4);
                world.pay_by_voucher(ENDS, 4, Some(replacement));
                world.run_until_stable(is_direct).unwrap();
                assert_ne!(get_invoice_status(&world, invoice), "paid");
            }
            assert_eq!(world.compute_gain(BENEFICIARY), 0);
        }
    }
}

#[test]
fn returned_receipt_brings_its_claim() {
    let (mut world, invoice) = create_lost_voucher(World::wipe);
    let replacement = world.replace_invoice(BENEFICIARY, invoice, 4);
    world.pay_by_voucher(ENDS, 4, Some(replacement));
    world.deliver_one(FUNDER, Kind::ReturnedReceipt);
    assert_eq!(get_invoice_status(&world, invoice), "paid");
    pass_intervals_in_contact(&mut world, 4, &[RELAY, BENEFICIARY]);
    assert_eq!(world.compute_gain(BENEFICIARY), 4);
}

#[test]
fn voucher_on_two_reservations_is_paid_whole_although_one_has_ended_before_the_disk_loss() {
    // The first reservation has the relays 1 and 3, and the second has relay 4.
    let setup = Setup::build_graph(&[[0, 1], [1, 3], [3, 2], [0, 4], [4, 2]]);
    for (lose_disk, is_dropped, last_hops) in [
        (World::wipe as fn(&mut World, NodeIndex), false, [3, 4]),
        (World::wipe, false, [4, 3]),
        (World::restore, false, [3, 4]),
        (World::restore, true, [3, 4]),
    ] {
        let mut world = World::new(&setup);
        world.reserve(&[FUNDER, 1, 3, BENEFICIARY], 5);
        world.reserve(&[FUNDER, 4, BENEFICIARY], 5);
        world.deliver_all();
        world.back_up(BENEFICIARY);
        commit_voucher(&mut world, 10, None);
        world.drop_packets();
        world.close_reservation(FUNDER, 0);
        world.deliver_matching(|packet| packet.sender == FUNDER);
        world.exchange(3, BENEFICIARY);
        if is_dropped {
            world.exchange(1, 3);
            world.reboot(3);
            world.exchange(1, 3);
            world.exchange(3, BENEFICIARY);
        }
        assert_eq!(world.list_funding_locks(3, BENEFICIARY).is_empty(), is_dropped);
        world.drop_packets();
        lose_disk(&mut world, BENEFICIARY);
        last_hops.into_iter().for_each(|relay| world.exchange(relay, BENEFICIARY));
        world
            .run_until_stable(|packet| !packet.involves(1) && (is_dropped || !is_direct(packet)))
            .unwrap();
        assert_eq!(world.compute_gain(BENEFICIARY), if is_dropped { 5 } else { 10 });
        world.run_until_stable(|_| true).unwrap();
        assert_eq!([0, 1, 2, 3, 4].map(|node| world.compute_gain(node)), [-13, 1, 10, 1, 1]);
    }
}

#[test]
fn commit_whose_receipt_was_lost_is_paid_although_the_beneficiary_never_resumes() {
    let mut world = create_open(3);
    let [_, commit] = commit_voucher(&mut world, 4, None);
    world.deliver(&commit);
    world.wipe(BENEFICIARY);
    pass_intervals(&mut world, 4, &[BENEFICIARY, RELAY, FUNDER]);
    world.assert_heals();
}

#[test]
fn commit_whose_receipt_was_lost_is_paid_from_two_reservations_in_their_last_days() {
    let mut world = create_open(3);
    world.reserve(&FUNDING_PATH, 5);
    world.deliver_all();
    let [_, commit] = commit_voucher(&mut world, 13, None);
    world.deliver(&commit);
    world.wipe(BENEFICIARY);
    pass_intervals_in_contact(&mut world, 3, &[RELAY, BENEFICIARY]);
    world.assert_heals();
}
