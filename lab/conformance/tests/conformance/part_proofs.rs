//! One proof pays every part of a split payment, whoever loses a disk (M3, L3).

use meshpay_conformance::{DAY, Forgery, HOLD_DURATION, Packet, Status};
use meshpay_protocol::ChannelPhase;
use meshpay_protocol::ledger::Action;

use crate::filings::pass_intervals;
use crate::split::{
    create_committed_parts, create_half_settled, create_pending, drop_first_part_and_wipe,
    lock_part,
};
use crate::*;

/// Both relays have countersigned their part, and `relay` has lost its disk before it passed that on.
/// Returns the undelivered receipt.
fn create_wiped_relay(relay: NodeIndex) -> (World, Packet) {
    let (mut world, secrets) = create_committed_parts();
    world.deliver(&secrets);
    world.deliver_matching(|packet| !packet.involves(PAYER));
    let receipt = world.take_packet(PAYEE, Kind::Receipt);
    world.wipe(relay);
    world.drop_packets();
    (world, receipt)
}

#[test]
fn saved_payer_files_the_proof_until_each_part_has_settled() {
    for [relay, other_relay] in [[RELAY_1, RELAY_2], [RELAY_2, RELAY_1]] {
        for is_saved_by_settlement in [false, true] {
            let (mut world, receipt) = create_wiped_relay(relay);
            if is_saved_by_settlement {
                world.exchange(PAYER, other_relay);
            }
            world.deliver(&receipt);
            assert_eq!(world.get_status(PAYMENT), Some(Status::Saved));
            world.reboot(PAYER);
            pass_intervals(&mut world, 4, &[PAYER, RELAY_1, RELAY_2]);
            assert_eq!(world.assert_heals(), PAID);
        }
    }
}

#[test]
fn payer_keeps_no_proof_of_a_settled_part() {
    for has_receipt in [true, false] {
        let (mut world, receipt) = create_wiped_relay(RELAY_1);
        for _ in 0..2 {
            if has_receipt {
                world.deliver(&receipt);
            }
            world.run_until_stable(Packet::is_channel_message).unwrap();
        }
        assert_eq!(PATH.map(|node| world.compute_gain(node)), PAID);
        pass_intervals(&mut world, 2, &[PAYER]);
        assert_eq!(world.list_sync_actions(PAYER), []);
    }
}

#[test]
fn part_is_paid_although_the_receipt_is_lost_and_the_payee_stays_off_the_ledger() {
    let (mut world, _) = create_wiped_relay(RELAY_1);
    world.exchange(PAYER, RELAY_2);
    assert_eq!(world.get_status(PAYMENT), Some(Status::Saved));
    pass_intervals(&mut world, 4, &[PAYER, RELAY_1, RELAY_2]);
    world.exchange(RELAY_1, PAYEE);
    assert_eq!(world.compute_gain(RELAY_1), PAID[RELAY_1], "the relay is paid for its part");
}

#[test]
fn wiped_payee_settles_a_part_with_the_proof_in_another_channel() {
    for relays in [[RELAY_1, RELAY_2], [RELAY_2, RELAY_1]] {
        let mut world = create_half_settled();
        world.wipe(PAYEE);
        relays.into_iter().for_each(|relay| world.exchange(relay, PAYEE));
        world.run_until_stable(|packet| !packet.involves(PAYER)).unwrap();
        assert_eq!((world.compute_gain(PAYEE), world.count_sales(PAYMENT)), (PAID[PAYEE], 1));
    }
}

#[test]
fn wiped_payer_gives_a_wiped_payee_the_proof_from_its_first_hop() {
    let mut world = create_half_settled();
    drop_first_part_and_wipe(&mut world);
    world.wipe(PAYER);
    world.exchange(PAYER, RELAY_1);
    world.run_until_stable(|_| true).unwrap();
    assert_eq!(PATH.map(|node| world.compute_gain(node)), PAID);
}

#[test]
fn payer_keeps_the_proof_if_a_relay_claims_a_part_with_the_signature_of_another() {
    let mut world = create_half_settled();
    let (state, side) = world.get_state(RELAY_1, PAYEE);
    let proof = state.sides[side].locks[&0].proof.clone().unwrap();
    drop_first_part_and_wipe(&mut world);
    let settlement = Operation::Settle { index: 0, proof };
    world.deliver_forged_list([RELAY_2, PAYER], Forgery::Concurrent, &[settlement]);
    assert_eq!(world.compute_gain(PAYER), PAID[PAYER]);
    [RELAY_1, RELAY_2].into_iter().for_each(|relay| world.exchange(relay, PAYEE));
    pass_intervals(&mut world, 5, &[PAYER, PAYEE]);
    assert_eq!(world.compute_gain(PAYEE), PAID[PAYEE]);
}

#[test]
fn saved_payment_is_paid_whole_although_its_wiped_payee_reaches_only_the_ledger() {
    for has_contact in [true, false] {
        let mut world = create_half_settled();
        world.wipe(PAYEE);
        world.exchange(PAYER, RELAY_1);
        assert_eq!(world.get_status(PAYMENT), Some(Status::Saved));
        if has_contact {
            world.run_until_stable(|_| true).unwrap();
        }
        pass_intervals(&mut world, 5, &PATH);
        world.run_until_stable(|_| true).unwrap();
        let gain = world.compute_gain(PAYEE);
        assert_eq!(gain, PAID[PAYEE], "the payee has the whole amount, has_contact: {has_contact}");
    }
}

#[test]
fn committed_set_fails_only_if_its_wiped_payee_gets_no_secret_before_the_claim_expiry() {
    for (interval_count, status, gains) in [(2, Status::Saved, PAID), (5, Status::Failed, REFUNDED)]
    {
        let (mut world, _) = create_committed_parts();
        world.reboot(PAYER);
        world.wipe(PAYEE);
        for _ in 0..interval_count {
            world.pass_sync_interval();
            world.drop_packets();
        }
        assert_eq!(world.get_status(PAYMENT), Some(Status::Committed));
        world.run_until_stable(|_| true).unwrap();
        assert_eq!(world.get_status(PAYMENT), Some(status));
        assert_eq!(world.assert_heals(), gains);
    }
}

#[test]
fn saved_payment_is_paid_whole_while_the_first_hop_keeps_the_proof_that_payer_and_payee_have_lost()
{
    let mut world = create_half_settled();
    world.exchange(PAYER, RELAY_1);
    assert_eq!(world.get_status(PAYMENT), Some(Status::Saved));
    [PAYER, PAYEE].into_iter().for_each(|node| world.wipe(node));
    pass_intervals(&mut world, 5, &PATH);
    world.exchange(RELAY_1, PAYEE);
    assert_eq!(world.compute_gain(PAYEE), PAID[PAYEE]);
}

/// The payee is wiped, and each of `nodes` syncs with the ledger every 29 days, in that order.
fn assert_paid_whole_after_months_apart(mut world: World, nodes: &[NodeIndex]) {
    world.wipe(PAYEE);
    pass_intervals(&mut world, 6, nodes);
    assert_eq!(world.get_status(PAYMENT), Some(Status::Saved));
    world.run_until_stable(|_| true).unwrap();
    assert_eq!(world.compute_gain(PAYEE), PAID[PAYEE], "the payee has the whole amount");
}

#[test]
fn payment_that_is_saved_late_is_paid_whole_although_its_payee_is_wiped() {
    for nodes in [[PAYEE, RELAY_2, PAYER, RELAY_1], [PAYEE, RELAY_2, RELAY_1, PAYER], PATH] {
        assert_paid_whole_after_months_apart(create_half_settled(), &nodes);
    }
}

#[test]
fn payment_that_is_saved_late_is_paid_whole_although_its_payee_has_an_old_disk() {
    let (mut world, secrets) = create_committed_parts();
    world.back_up(PAYEE);
    world.deliver(&secrets);
    world.exchange(RELAY_1, PAYEE);
    world.drop_packets();
    world.restore(PAYEE);
    pass_intervals(&mut world, 6, &[PAYEE, RELAY_2, PAYER, RELAY_1]);
    assert_eq!(world.get_status(PAYMENT), Some(Status::Saved));
    assert_eq!(world.assert_heals(), PAID);
}

#[test]
fn payment_whose_first_part_settles_late_is_paid_whole_although_its_payee_is_wiped() {
    let nodes = [PAYEE, RELAY_2, PAYER, RELAY_1];
    let (mut world, secrets) = create_committed_parts();
    world.reboot(PAYEE);
    world.run_until_stable(Packet::is_channel_message).unwrap();
    pass_intervals(&mut world, 1, &nodes);
    world.deliver(&secrets);
    world.exchange(RELAY_1, PAYEE);
    world.drop_packets();
    assert_paid_whole_after_months_apart(world, &nodes);
}

/// The first part has saved the payment, and the second is open on both hops.
fn create_saved_with_open_part() -> World {
    let mut world = create_half_settled();
    world.exchange(PAYER, RELAY_1);
    world.drop_packets();
    assert_eq!(world.get_status(PAYMENT), Some(Status::Saved));
    world
}

#[test]
fn wiped_payee_is_paid_whole_although_its_relay_has_two_exchanges_per_contact() {
    let mut world = create_saved_with_open_part();
    world.wipe(PAYEE);
    for _ in 0..5 {
        world.advance_time(24 * DAY);
        [PAYER, RELAY_1, PAYEE].into_iter().for_each(|node| world.sync_ledger(node));
        world.reboot(RELAY_2);
        (0..2).for_each(|_| world.send_one_sync(RELAY_2, true));
        world.drop_packets();
    }
    world.run_until_stable(|_| true).unwrap();
    assert_eq!(world.compute_gain(PAYEE), PAID[PAYEE]);
}

#[test]
fn open_part_closes_no_channel_before_the_margin() {
    let mut world = create_saved_with_open_part();
    pass_intervals(&mut world, 2, &[PAYER, RELAY_2, PAYEE]);
    for peer in [PAYER, PAYEE] {
        assert_eq!(world.get_channel(RELAY_2, peer).phase, ChannelPhase::Open);
    }
}

#[test]
fn ledger_learns_nothing_of_an_overdue_part_in_the_first_30_days() {
    let mut world = create_saved_with_open_part();
    world.wipe(PAYEE);
    world.exchange(RELAY_2, PAYEE);
    pass_intervals(&mut world, 1, &PATH);
    for node in PATH {
        assert_eq!(world.list_sync_actions(node), []);
    }
}

#[test]
fn payer_files_the_proofs_of_300_payments_in_one_sync() {
    let routes = (1..=6).map(|index| [PAYER, 2 * index, 2 * index + 1]);
    let hops = routes
        .clone()
        .flat_map(|[payer, relay, payee]| [[payer, relay], [relay, payee], [payer, payee]]);
    let mut world = World::new(&Setup::build_graph(&Vec::from_iter(hops.chain([[PAYER, 1]]))));
    for route @ [_, relay, payee] in routes {
        for _ in 0..50 {
            let payment = world.start_payment([PAYER, payee], 2, None);
            world.start_part(payment, &route, 1);
            world.start_part(payment, &[PAYER, payee], 1);
            world.deliver_matching(|packet| packet.get_kind() != Kind::Secret);
        }
        world.deliver_matching(|packet| !packet.involves(relay));
        world.drop_packets();
    }
    pass_intervals(&mut world, 1, &[PAYER]);
    world.advance_time(2 * DAY);
    world.send_one_sync(PAYER, true);
    let actions = world.list_sync_actions(PAYER);
    assert_eq!(actions.iter().filter(|it| matches!(it, Action::FileProof { .. })).count(), 300);
}

#[test]
fn parts_share_a_condition_until_the_payer_gives_one_up() {
    let (world, _) = create_committed_parts();
    let [first, second] = [RELAY_1, RELAY_2].map(|relay| get_incoming_lock(&world, relay, PAYER));
    assert_eq!(first.condition, second.condition);
    let mut world = create_pending();
    lock_part(&mut world, 0);
    world.abort_parts(PAYMENT);
    world.drop_packets();
    lock_part(&mut world, 1);
    let [first, second] = [RELAY_1, RELAY_2].map(|relay| get_incoming_lock(&world, relay, PAYER));
    assert_ne!(first.condition.hash, second.condition.hash);
}

#[test]
fn filed_proof_does_not_pay_a_released_part_whose_relay_has_lost_the_release() {
    let channels = [[PAYER, RELAY_1], [RELAY_1, RELAY_2], [PAYER, PAYEE]];
    let mut world = World::new(&Setup::build_graph(&channels));
    world.start_payment([PAYER, PAYEE], AMOUNT, None);
    world.start_part(PAYMENT, &[PAYER, PAYEE], 5);
    world.deliver_all();
    let filing = world.forge_set_filing([PAYER, PAYEE], 5);
    // The second relay has no channel with the payee. It gets no countersignature for its release.
    world.start_part(PAYMENT, &PATH, 5);
    world.deliver_matching(|packet| packet.receiver != RELAY_2);
    world.deliver_one(RELAY_1, Kind::Update);
    world.deliver_matching(|packet| packet.receiver != RELAY_2);
    world.drop_packets();
    assert_eq!(world.get_causes(PAYMENT), [ReleaseCause::UnknownPeer, ReleaseCause::Aborted]);
    assert_eq!(count_locks(&world, RELAY_2, RELAY_1), 1);
    (0..2).for_each(|_| world.start_part(PAYMENT, &[PAYER, PAYEE], 5));
    world.deliver_all();
    assert_eq!(world.submit_actions(PAYEE, vec![filing]).rejections, []);
    assert_eq!(world.get_status(PAYMENT), Some(Status::Saved));
    world.wipe(RELAY_1);
    pass_intervals(&mut world, 2, &PATH);
    world.close_channel(RELAY_2, RELAY_1, true);
    pass_intervals(&mut world, 3, &PATH);
    assert_eq!(world.assert_heals(), [-10, 0, 0, 10]);
}

#[test]
fn release_that_follows_the_first_submission_precedes_a_filed_proof() {
    let mut settled = create_settling();
    settled.exchange(RELAY_2, PAYEE);
    let (state, side) = settled.get_state(RELAY_2, PAYEE);
    let entry = &state.sides[side].locks[&0];
    let filing =
        Action::FileProof { condition: entry.lock.condition, proof: entry.proof.clone().unwrap() };
    let mut world = create_committed();
    world.close_channel(PAYEE, RELAY_2, false);
    world.exchange(RELAY_2, PAYEE);
    world.sync_ledger(PAYEE);
    world.drop_packets();
    world.advance_time(HOLD_DURATION);
    world.deliver_matching(|packet| packet.is_channel_message() && packet.receiver != PAYEE);
    assert_eq!(count_locks(&world, RELAY_1, RELAY_2), 0);
    world.wipe(RELAY_2);
    assert_eq!(world.submit_actions(PAYER, vec![filing]).rejections, []);
    pass_intervals(&mut world, 3, &PATH);
    world.run_until_stable(Packet::is_channel_message).unwrap();
    assert_eq!(PATH.map(|node| world.compute_gain(node)), REFUNDED);
}

#[test]
fn relay_forwards_two_parts_of_one_set() {
    let mut world = create_line();
    world.start_payment([PAYER, PAYEE], AMOUNT, None);
    (0..2).for_each(|_| world.start_part(PAYMENT, &PATH, AMOUNT / 2));
    world.deliver_all();
    assert_eq!(PATH.map(|node| world.compute_gain(node)), [-14, 2, 2, 10]);
    assert_eq!(world.count_sales(PAYMENT), 1);
}
