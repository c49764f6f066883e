//! Locks that the ledger had decided in records which it has lost (X4, X6).

use std::time::Duration;

use meshpay_conformance::{DAY, DEPOSIT, TIMEOUT};
use meshpay_ledger::wire::recovery::{LockResolution, RecoveryStep};
use meshpay_ledger::{RecoveryError, RequestError};
use meshpay_protocol::ledger::Action;

use crate::funding::{BENEFICIARY, FUNDER, RELAY, create_open, is_direct, save_voucher};
use crate::*;

pub const CHANNELS: [[NodeIndex; 2]; 3] = [[PAYER, RELAY_1], [RELAY_1, RELAY_2], [RELAY_2, PAYEE]];

/// Lets 29 days pass `count` times, and the operator resume every held lock before each.
fn pass_intervals(world: &mut World, count: usize) {
    for _ in 0..count {
        world.complete_recovery();
        world.pass_sync_interval();
    }
    world.complete_recovery();
}

/// Lets the honest nodes return their statements, and ends the recovery. It decides no held lock.
fn collect_statements(world: &mut World) {
    run_ledger_syncs(world);
    world.end_recovery();
}

/// Ends the one held lock as its recovered hops show.
fn end_held_lock(world: &mut World) {
    let ids = Vec::from_iter(world.get_recovery_status().held_locks.iter().map(|lock| lock.id));
    assert_eq!(ids.len(), 1);
    let step = RecoveryStep::ResolveLocks { ids, resolution: LockResolution::End };
    world.apply_recovery_step(step).unwrap();
}

fn run_ledger_syncs(world: &mut World) {
    (0..3).for_each(|_| world.sync_with_honest_nodes());
}

pub fn close_last_hop(world: &mut World) {
    world.close_channel(PAYEE, RELAY_2, true);
    world.close_channel(RELAY_2, PAYEE, true);
    run_ledger_syncs(world);
}

#[test]
fn repeated_close_refunds_a_refunded_lock() {
    let mut world = create_committed();
    let secret = world.take_packet(PAYER, Kind::Secret);
    close_last_hop(&mut world);
    world.advance_time(100 * TIMEOUT);
    run_ledger_syncs(&mut world);
    world.deliver_channel_messages();
    assert_eq!(count_locks(&world, PAYER, RELAY_1), 0);
    world.drop_packets();
    world.reset_ledger(&CHANNELS);
    world.sync_ledger(PAYEE);
    world.reboot(PAYEE);
    world.complete_recovery();
    world.deliver(&secret);
    run_ledger_syncs(&mut world);
    assert_eq!(PATH.map(|node| world.compute_gain(node)), REFUNDED);
}

#[test]
fn repeated_close_pays_a_paid_lock() {
    let mut world = create_committed();
    let secret = world.take_packet(PAYER, Kind::Secret);
    close_last_hop(&mut world);
    world.deliver(&secret);
    run_ledger_syncs(&mut world);
    world.run_until_stable(|_| true).unwrap();
    assert_eq!(PATH.map(|node| world.compute_gain(node)), PAID);
    world.reset_ledger(&CHANNELS);
    world.sync_ledger(PAYEE);
    world.reboot(PAYEE);
    world.complete_recovery();
    assert_eq!(PATH.map(|node| world.compute_gain(node)), PAID);
    assert_eq!(world.count_sales(PAYMENT), 1);
}

/// The relay closes the funder's channel without the funder, and resolves its pending locks.
fn close_without_funder(world: &mut World) {
    world.close_channel(RELAY, FUNDER, true);
    for delay in [TIMEOUT, 16 * DAY, 16 * DAY] {
        world.advance_time(delay);
        (0..3).for_each(|_| world.sync_ledger(RELAY));
    }
    world.exchange(RELAY, BENEFICIARY);
    (0..3).for_each(|_| world.sync_ledger(RELAY));
}

#[test]
fn repeated_close_pays_a_funding_lock_whose_next_hop_was_dropped() {
    let mut world = create_open(3);
    save_voucher(&mut world, 4);
    world.close_reservation(FUNDER, 0);
    world.deliver_matching(is_direct);
    close_without_funder(&mut world);
    // The fence of a boot takes the drop along.
    world.reboot(RELAY);
    world.sync_ledger(RELAY);
    world.exchange(RELAY, BENEFICIARY);
    assert!(world.list_funding_locks(RELAY, BENEFICIARY).is_empty());
    assert_eq!([RELAY, BENEFICIARY].map(|node| world.compute_gain(node)), [0, 4]);

    world.reset_ledger(&[[FUNDER, RELAY], [RELAY, BENEFICIARY]]);
    world.sync_ledger(RELAY);
    world.reboot(RELAY);
    world.end_recovery();
    close_without_funder(&mut world);
    assert_eq!([RELAY, BENEFICIARY].map(|node| world.compute_gain(node)), [0, 4]);
}

#[test]
fn relay_repeats_a_filing_that_the_ledger_has_lost() {
    let mut world = create_settling();
    let backup = world.clone();
    world.exchange(RELAY_2, PAYEE);
    world.drop_packets();
    world.sync_ledger(RELAY_2);
    world.restore_ledger(&backup);
    world.sync_ledger(RELAY_2);
    world.end_recovery();
    // The relay forces the close on day 87, so it ends after the claim expiry.
    for _ in 0..6 {
        world.advance_time(29 * DAY);
        world.sync_ledger(RELAY_2);
    }
    let ids = Vec::from_iter(world.get_recovery_status().held_locks.iter().map(|lock| lock.id));
    let step = RecoveryStep::ResolveLocks { ids, resolution: LockResolution::Resume };
    world.apply_recovery_step(step).unwrap();
    assert_eq!(world.compute_gain(RELAY_2), PAID[RELAY_2]);
}

/// The locks of a payment are pending at the ledger on day 87, and the payee withholds the returned filing.
fn withhold_proof() -> (World, Action) {
    let mut world = create_settling();
    let mut settled = world.clone();
    settled.make_dishonest(RELAY_2);
    settled.exchange(RELAY_2, PAYEE);
    let (condition, proof) = settled.list_known_proofs(RELAY_2).remove(0);
    world.drop_packets();
    world.make_dishonest(PAYEE);
    [RELAY_1, PAYEE].into_iter().for_each(|peer| world.close_channel(RELAY_2, peer, true));
    (0..3).for_each(|_| world.pass_sync_interval());
    (world, Action::FileProof { condition, proof })
}

#[test]
fn lock_that_expired_before_a_restore_costs_the_relay_nothing() {
    for is_filing_first in [false, true] {
        let (mut world, filing) = withhold_proof();
        let backup = world.clone();
        world.advance_time(5 * DAY);
        run_ledger_syncs(&mut world);
        world.restore_ledger(&backup);
        if is_filing_first {
            PATH.into_iter().for_each(|node| world.reboot(node));
            world.end_recovery();
        } else {
            collect_statements(&mut world);
        }
        world.submit_actions(PAYEE, vec![filing]);
        pass_intervals(&mut world, 2);
        let gains = PATH.map(|node| world.compute_gain(node));
        assert_eq!(gains, REFUNDED, "the relay pays a lock that it has refunded upstream");
    }
}

#[test]
fn lost_filing_is_paid_although_its_claim_expiry_preceded_the_restore() {
    let (mut world, filing) = withhold_proof();
    let backup = world.clone();
    world.submit_actions(PAYEE, vec![filing]);
    world.advance_time(5 * DAY);
    run_ledger_syncs(&mut world);
    world.restore_ledger(&backup);
    pass_intervals(&mut world, 2);
    assert_eq!(PATH.map(|node| world.compute_gain(node)), PAID);
}

/// A funding lock is pending at the ledger on day 87, and the beneficiary withholds the returned filings,
/// whose totals are 2 and 4.
fn withhold_claims() -> (World, [Action; 2]) {
    let mut world = create_open(3);
    crate::voucher::commit_voucher(&mut world, 4, None);
    world.drop_packets();
    let condition = world.get_condition(&[FUNDER, RELAY, BENEFICIARY]);
    let filings = [2, 4].map(|total| Action::FileClaim {
        claim: world.forge_claim(&condition, total),
        condition: *condition,
    });
    world.make_dishonest(BENEFICIARY);
    world.close_channel(RELAY, BENEFICIARY, true);
    (0..3).for_each(|_| world.pass_sync_interval());
    (world, filings)
}

#[test]
fn funding_lock_that_expired_before_a_restore_costs_the_relay_nothing() {
    for is_filing_first in [true, false] {
        let (mut world, [_, filing]) = withhold_claims();
        let backup = world.clone();
        world.advance_time(10 * DAY);
        run_ledger_syncs(&mut world);
        world.exchange(RELAY, FUNDER);
        assert_eq!([FUNDER, RELAY].map(|node| world.compute_gain(node)), [0, 0]);
        world.restore_ledger(&backup);
        if !is_filing_first {
            world.reboot(RELAY);
            run_ledger_syncs(&mut world);
        }
        world.end_recovery();
        world.submit_actions(BENEFICIARY, vec![filing]);
        pass_intervals(&mut world, 3);
        let gain = world.compute_gain(RELAY);
        assert_eq!(gain, 0, "the relay pays a claim after it has ended the lock upstream");
    }
}

#[test]
fn late_claim_does_not_displace_one_that_was_paid_before_a_restore() {
    let (mut world, [timely_filing, late_filing]) = withhold_claims();
    world.make_dishonest(FUNDER);
    let backup = world.clone();
    world.submit_actions(BENEFICIARY, vec![timely_filing.clone()]);
    world.advance_time(10 * DAY);
    run_ledger_syncs(&mut world);
    world.exchange(RELAY, FUNDER);
    world.restore_ledger(&backup);
    collect_statements(&mut world);
    world.submit_actions(BENEFICIARY, vec![late_filing, timely_filing]);
    pass_intervals(&mut world, 3);
    assert_eq!([RELAY, BENEFICIARY].map(|node| world.compute_gain(node)), [0, 2]);
}

#[test]
fn claim_is_paid_after_a_restore_if_no_node_saw_the_expiry() {
    let (mut world, [_, filing]) = withhold_claims();
    let Action::FileClaim { claim, .. } = filing else { unreachable!() };
    let channel = world.get_channel(BENEFICIARY, RELAY).id;
    let backup = world.clone();
    world.advance_time(10 * DAY);
    world.restore_ledger(&backup);
    collect_statements(&mut world);
    world.submit_actions(BENEFICIARY, vec![Action::End { channel, index: 0, claim: Some(claim) }]);
    pass_intervals(&mut world, 3);
    world.exchange(RELAY, FUNDER);
    assert_eq!([RELAY, BENEFICIARY].map(|node| world.compute_gain(node)), [0, 4]);
}

/// The payee's lock is open, and the payee withholds the returned filing.
pub fn withhold_proof_of_open_lock() -> (World, Action) {
    let mut world = create_committed();
    let secret = world.take_packet(PAYER, Kind::Secret);
    let mut settled = world.clone();
    settled.deliver(&secret);
    settled.make_dishonest(RELAY_2);
    settled.exchange(RELAY_2, PAYEE);
    let (condition, proof) = settled.list_known_proofs(RELAY_2).remove(0);
    world.drop_packets();
    (world, Action::FileProof { condition, proof })
}

#[test]
fn lock_that_was_released_before_a_restore_costs_the_relay_nothing() {
    for (is_close_lost, is_filing_first) in
        [(false, true), (false, false), (true, true), (true, false)]
    {
        let (mut world, filing) = withhold_proof_of_open_lock();
        let before_close = world.clone();
        close_last_hop(&mut world);
        let backup = if is_close_lost { before_close } else { world.clone() };
        world.advance_time(100 * TIMEOUT);
        run_ledger_syncs(&mut world);
        world.deliver_channel_messages();
        assert_eq!(count_locks(&world, PAYER, RELAY_1), 0);
        world.drop_packets();
        world.make_dishonest(PAYEE);
        world.restore_ledger(&backup);
        world.send_one_sync(RELAY_2, true);
        world.reboot(RELAY_2);
        if !is_filing_first {
            run_ledger_syncs(&mut world);
        }
        world.end_recovery();
        world.submit_actions(PAYEE, vec![filing]);
        pass_intervals(&mut world, 3);
        let gains = PATH.map(|node| world.compute_gain(node));
        assert_eq!(gains, REFUNDED, "the relay pays a lock that it has refunded upstream");
    }
}

#[test]
fn funding_lock_that_was_ended_before_a_restore_pays_no_higher_claim() {
    for (is_close_lost, is_filing_first) in
        [(false, true), (false, false), (true, true), (true, false)]
    {
        let mut world = create_open(3);
        crate::voucher::commit_voucher(&mut world, 4, None);
        world.drop_packets();
        let condition = world.get_condition(&[FUNDER, RELAY, BENEFICIARY]);
        let [lower, higher] = [2, 4].map(|total| world.forge_claim(&condition, total));
        let channel = world.get_channel(BENEFICIARY, RELAY).id;
        world.make_dishonest(BENEFICIARY);
        world.close_channel(RELAY, BENEFICIARY, true);
        world.sync_ledger(RELAY);
        let before_close = world.clone();
        (0..2).for_each(|_| world.pass_sync_interval());
        let backup = if is_close_lost { before_close } else { world.clone() };
        let end = Action::End { channel, index: 0, claim: Some(lower) };
        assert_eq!(world.submit_actions(BENEFICIARY, vec![end]).rejections, []);
        run_ledger_syncs(&mut world);
        world.exchange(RELAY, FUNDER);
        assert_eq!([RELAY, BENEFICIARY].map(|node| world.compute_gain(node)), [0, 2]);
        world.restore_ledger(&backup);
        world.send_one_sync(RELAY, true);
        world.reboot(RELAY);
        if !is_filing_first {
            run_ledger_syncs(&mut world);
        }
        world.end_recovery();
        let end = Action::End { channel, index: 0, claim: Some(higher.clone()) };
        let filing = Action::FileClaim { condition: *condition, claim: higher };
        world.submit_actions(BENEFICIARY, vec![filing, end]);
        pass_intervals(&mut world, 4);
        let gains = [RELAY, BENEFICIARY].map(|node| world.compute_gain(node));
        assert_eq!(gains, [0, 2], "the relay pays a claim after it has ended the lock upstream");
    }
}

#[test]
fn held_lock_is_decided_by_no_proof_release_or_expiry() {
    for is_close_lost in [false, true] {
        let (mut world, filing) = withhold_proof_of_open_lock();
        let before_close = world.clone();
        close_last_hop(&mut world);
        if is_close_lost {
            world = before_close;
        }
        world.restore_ledger(&world.clone());
        collect_statements(&mut world);
        close_last_hop(&mut world);
        world.make_dishonest(PAYEE);
        let channel = world.get_channel(PAYEE, RELAY_2).id;
        let fences = world.submit_actions(PAYEE, Vec::new()).fences[&channel];
        let boot_nonce = fences.into_iter().flatten().next().unwrap();
        let release = Action::Release { channel, index: 0, boot_nonce };
        let rejections = world.submit_actions(PAYEE, vec![release]).rejections;
        assert!(rejections[0].message.contains("lock 0 is held"), "{rejections:?}");
        let key = world.get_identity(PAYEE).key();
        let balance = world.get_ledger().get_balance(&key).0;
        let mut expired = world.clone();
        world.submit_actions(PAYEE, vec![filing]);
        expired.advance_ledger_time(200 * DAY);
        for (mut world, expected_gain) in [(world, AMOUNT), (expired, 0)] {
            assert_eq!(world.get_ledger().audit().in_pending_locks.0, AMOUNT);
            let held = world.get_recovery_status().held_locks.remove(0);
            assert_eq!((held.is_filed, held.hops[0].channel), (expected_gain > 0, channel));
            let step = RecoveryStep::ResolveLocks {
                ids: vec![held.id],
                resolution: LockResolution::Resume,
            };
            world.apply_recovery_step(step).unwrap();
            assert_eq!(world.get_ledger().audit().in_pending_locks.0, 0);
            assert_eq!(world.get_ledger().get_balance(&key).0, balance + expected_gain);
        }
    }
}

#[test]
fn lock_that_is_younger_than_the_recovery_is_not_held() {
    let mut world = create_line();
    world.reset_ledger(&CHANNELS);
    collect_statements(&mut world);
    world.advance_time(18 * DAY);
    run_ledger_syncs(&mut world);
    world.pay(&PATH, AMOUNT);
    world.deliver_channel_messages();
    world.deliver_one(PAYEE, Kind::Accept);
    let secret = world.take_packet(PAYER, Kind::Secret);
    close_last_hop(&mut world);
    assert_eq!(world.get_ledger().audit().in_pending_locks.0, AMOUNT);
    world.deliver(&secret);
    run_ledger_syncs(&mut world);
    assert_eq!(world.compute_gain(PAYEE), PAID[PAYEE]);
}

#[test]
fn second_recovery_holds_a_resumed_lock_again() {
    let (mut world, _) = withhold_proof_of_open_lock();
    close_last_hop(&mut world);
    world.restore_ledger(&world.clone());
    world.complete_recovery();
    assert_eq!(world.get_recovery_status().held_locks, []);
    world.restore_ledger(&world.clone());
    collect_statements(&mut world);
    assert_eq!(world.get_recovery_status().held_locks.len(), 1);
}

#[test]
fn lock_that_was_released_before_a_restore_costs_a_wiped_relay_nothing() {
    let (mut world, filing) = withhold_proof_of_open_lock();
    close_last_hop(&mut world);
    let backup = world.clone();
    world.advance_time(100 * TIMEOUT);
    run_ledger_syncs(&mut world);
    world.deliver_channel_messages();
    assert_eq!(count_locks(&world, PAYER, RELAY_1), 0);
    world.drop_packets();
    world.make_dishonest(PAYEE);
    world.wipe(RELAY_2);
    world.restore_ledger(&backup);
    world.end_recovery();
    world.submit_actions(PAYEE, vec![filing]);
    pass_intervals(&mut world, 3);
    let gain = world.compute_gain(PAYEE);
    assert_eq!(gain, 0, "the wiped relay pays a lock that it has refunded upstream");
}

#[test]
fn release_that_a_gateway_passed_on_before_a_restore_costs_the_relay_nothing() {
    let (mut world, filing) = withhold_proof_of_open_lock();
    close_last_hop(&mut world);
    let backup = world.clone();
    world.advance_time(100 * TIMEOUT);
    for _ in 0..3 {
        world.sync_ledger(PAYEE);
        world.sync_through_gateway(RELAY_2, |_| {});
        world.deliver_matching(|packet| !packet.involves(PAYER) || packet.is_channel_message());
    }
    assert_eq!(count_locks(&world, PAYER, RELAY_1), 0);
    world.drop_packets();
    world.make_dishonest(PAYEE);
    world.restore_ledger(&backup);
    collect_statements(&mut world);
    world.submit_actions(PAYEE, vec![filing]);
    pass_intervals(&mut world, 3);
    let gains = PATH.map(|node| world.compute_gain(node));
    assert_eq!(gains, REFUNDED, "the relay pays a lock whose release a gateway has shown");
}

/// Closes every channel of `PATH` with the lock pending, and lets the payee release it. Only `requesters` then
/// sync, before the ledger loses the release and the payee files the proof.
fn file_proof_after_lost_release(requesters: &[NodeIndex]) -> World {
    let (mut world, filing) = withhold_proof_of_open_lock();
    for [offerer, receiver] in CHANNELS {
        world.close_channel(offerer, receiver, true);
        world.close_channel(receiver, offerer, true);
    }
    run_ledger_syncs(&mut world);
    let backup = world.clone();
    world.advance_time(100 * TIMEOUT);
    world.sync_ledger(PAYEE);
    requesters.iter().for_each(|node| world.sync_ledger(*node));
    world.drop_packets();
    world.make_dishonest(PAYEE);
    world.restore_ledger(&backup);
    collect_statements(&mut world);
    world.submit_actions(PAYEE, vec![filing]);
    world
}

#[test]
fn releases_that_both_relays_saw_are_recovered() {
    for order in [[PAYER, RELAY_1, RELAY_2], [RELAY_2, RELAY_1, PAYER]] {
        let mut world = file_proof_after_lost_release(&[RELAY_2, RELAY_1]);
        order.into_iter().for_each(|node| world.sync_ledger(node));
        assert_eq!(world.get_ledger().audit().in_pending_locks.0, 0);
        let gains = PATH.map(|node| world.compute_gain(node));
        assert_eq!(gains, REFUNDED, "a relay keeps the amount of a refunded lock");
    }
}

#[test]
fn every_hop_pays_if_no_relay_saw_the_lost_release() {
    let mut world = file_proof_after_lost_release(&[]);
    world.complete_recovery();
    assert_eq!(PATH.map(|node| world.compute_gain(node)), PAID);
}

#[test]
fn hops_agree_if_only_the_last_relay_saw_the_lost_release() {
    let mut world = file_proof_after_lost_release(&[RELAY_2]);
    (0..2).for_each(|_| world.pass_sync_interval());
    end_held_lock(&mut world);
    let gains = PATH.map(|node| world.compute_gain(node));
    assert_eq!(gains, REFUNDED, "a relay keeps the amount of a refunded lock");
}

/// The ledger loses a release twice, `interval` apart, and the relay repeats it in between.
fn assert_release_survives_two_restores(interval: Duration) {
    let (mut world, filing) = withhold_proof_of_open_lock();
    close_last_hop(&mut world);
    let backup = world.clone();
    world.advance_time(100 * TIMEOUT);
    run_ledger_syncs(&mut world);
    world.deliver_channel_messages();
    assert_eq!(count_locks(&world, PAYER, RELAY_1), 0);
    world.drop_packets();
    world.make_dishonest(PAYEE);
    world.restore_ledger(&backup);
    world.complete_recovery();
    world.advance_time(interval);
    world.restore_ledger(&backup);
    world.end_recovery();
    world.submit_actions(PAYEE, vec![filing]);
    pass_intervals(&mut world, 3);
    let gains = PATH.map(|node| world.compute_gain(node));
    assert_eq!(gains, REFUNDED, "the relay pays a lock whose release was lost twice");
}

#[test]
fn release_survives_two_restores_one_second_apart() {
    assert_release_survives_two_restores(Duration::from_secs(1));
}

#[test]
fn release_survives_two_restores_in_the_same_second() {
    assert_release_survives_two_restores(Duration::ZERO);
}

/// Both hops of a funding lock are pending at the ledger, and the beneficiary ends the last with a total of 2.
/// Only `requesters` then sync, before the ledger loses the ends and the beneficiary files a total of 4.
fn assert_funding_hops_agree_after_lost_end(requesters: &[NodeIndex], sync_count: usize) {
    let mut world = create_open(3);
    crate::voucher::commit_voucher(&mut world, 4, None);
    world.drop_packets();
    let condition = world.get_condition(&[FUNDER, RELAY, BENEFICIARY]);
    let [lower, higher] = [2, 4].map(|total| world.forge_claim(&condition, total));
    let channel = world.get_channel(BENEFICIARY, RELAY).id;
    world.make_dishonest(BENEFICIARY);
    [BENEFICIARY, FUNDER].into_iter().for_each(|peer| world.close_channel(RELAY, peer, true));
    world.sync_ledger(RELAY);
    (0..2).for_each(|_| world.pass_sync_interval());
    let backup = world.clone();
    let end = Action::End { channel, index: 0, claim: Some(lower) };
    assert_eq!(world.submit_actions(BENEFICIARY, vec![end]).rejections, []);
    requesters
        .iter()
        .for_each(|node| (0..sync_count).for_each(|_| world.send_one_sync(*node, true)));
    world.drop_packets();
    world.restore_ledger(&backup);
    collect_statements(&mut world);
    let filing = Action::FileClaim { condition: *condition, claim: higher };
    world.submit_actions(BENEFICIARY, vec![filing]);
    (0..3).for_each(|_| world.sync_ledger(FUNDER));
    // The relay ends the first hop in its second sync.
    if sync_count == 1 {
        end_held_lock(&mut world);
    }
    pass_intervals(&mut world, 5);
    let gains = [FUNDER, RELAY, BENEFICIARY].map(|node| world.compute_gain(node));
    assert_eq!(gains, [-2, 0, 2], "the hops pay different totals");
}

#[test]
fn funding_hops_agree_if_the_funder_saw_the_lost_end() {
    assert_funding_hops_agree_after_lost_end(&[RELAY, FUNDER], 3);
}

#[test]
fn funding_hops_agree_if_only_the_relay_saw_the_lost_end() {
    [1, 3]
        .into_iter()
        .for_each(|sync_count| assert_funding_hops_agree_after_lost_end(&[RELAY], sync_count));
}

#[test]
fn restored_relay_is_paid_although_it_syncs_with_the_restored_ledger_first() {
    let mut world = create_settling();
    world.close_channel(RELAY_1, RELAY_2, true);
    world.close_channel(RELAY_2, RELAY_1, true);
    (0..3).for_each(|_| [RELAY_1, RELAY_2].into_iter().for_each(|it| world.sync_ledger(it)));
    world.back_up(RELAY_2);
    let backup = world.clone();
    world.exchange(RELAY_2, PAYEE);
    for _ in 0..3 {
        world.reboot(RELAY_2);
        [RELAY_2, RELAY_1].into_iter().for_each(|node| world.sync_ledger(node));
        world.exchange(RELAY_2, PAYEE);
    }
    assert_eq!(world.compute_gain(RELAY_2), 1);
    world.restore(RELAY_2);
    world.drop_packets();
    world.restore_ledger(&backup);
    world.retransmit(RELAY_2);
    world.exchange(RELAY_2, PAYEE);
    (0..3).for_each(|_| world.sync_ledger(RELAY_2));
    world.complete_recovery();
    assert_eq!(world.compute_gain(RELAY_2), 1, "the relay has released a lock that it was paid");
}

#[test]
fn proof_in_a_statement_that_is_adopted_after_the_claim_expiry_pays_every_held_hop() {
    for is_refiled_late in [false, true] {
        let (mut world, filing) = withhold_proof();
        let backup = world.clone();
        world.submit_actions(PAYEE, vec![filing.clone()]);
        // Only the payee learns that its hop is paid.
        world.sync_ledger(PAYEE);
        world.restore_ledger(&backup);
        collect_statements(&mut world);
        (0..2).for_each(|_| world.pass_sync_interval());
        if is_refiled_late {
            world.submit_actions(PAYEE, vec![filing]);
        }
        world.sync_ledger(PAYEE);
        let id = world.get_recovery_status().statements[0].id;
        world.apply_recovery_step(RecoveryStep::AdoptStatement(id)).unwrap();
        pass_intervals(&mut world, 3);
        let gains = PATH.map(|node| world.compute_gain(node));
        assert_eq!(gains, PAID, "the relay has paid a lock that is refunded upstream");
    }
}

#[test]
fn held_lock_is_not_decided_before_the_statement_that_shows_its_lost_payout() {
    let (mut world, filing) = withhold_proof();
    let backup = world.clone();
    world.submit_actions(PAYEE, vec![filing]);
    world.sync_ledger(PAYEE);
    world.restore_ledger(&backup);
    collect_statements(&mut world);
    (0..2).for_each(|_| world.pass_sync_interval());
    world.sync_ledger(PAYEE);
    let status = world.get_recovery_status();
    let (lock, statement) = (status.held_locks[0].id, status.statements[0].id);
    for resolution in [LockResolution::Resume, LockResolution::End] {
        let result =
            world.apply_recovery_step(RecoveryStep::ResolveLocks { ids: vec![lock], resolution });
        let error = RecoveryError::LockInUndecidedStatement { lock, statement };
        assert_eq!(result, Err(RequestError::Recovery(error)));
    }
    pass_intervals(&mut world, 3);
    assert_eq!(PATH.map(|node| world.compute_gain(node)), PAID);
}

#[test]
fn proof_in_a_statement_that_a_second_recovery_adopts_pays_every_held_hop() {
    let (mut world, filing) = withhold_proof();
    let backup = world.clone();
    world.submit_actions(PAYEE, vec![filing]);
    world.sync_ledger(PAYEE);
    world.restore_ledger(&backup);
    collect_statements(&mut world);
    world.sync_ledger(PAYEE);
    assert_eq!(world.get_recovery_status().statements.len(), 1);
    (0..2).for_each(|_| world.pass_sync_interval());
    world.restore_ledger(&world.clone());
    collect_statements(&mut world);
    pass_intervals(&mut world, 3);
    let gains = PATH.map(|node| world.compute_gain(node));
    assert_eq!(gains, PAID, "the relay has paid a lock that is refunded upstream");
}

/// The last relay has only its key, and the ledger has lost its channel with the payee. The recovery has ended
/// while the payee is unheard.
fn create_relay_without_its_last_hop() -> World {
    let mut world = create_settling();
    world.drop_packets();
    world.restore_key(RELAY_2);
    world.reset_ledger(&CHANNELS[..2]);
    world.end_recovery();
    world
}

fn sync_without_payee(world: &mut World) {
    for _ in 0..3 {
        world.sync_ledger(RELAY_2);
        world.retransmit(RELAY_2);
        world.deliver_matching(|packet| !packet.involves(PAYEE));
    }
}

#[test]
fn relay_without_a_channel_list_is_paid_although_the_recovery_ends_without_its_payee() {
    for has_late_statement in [false, true] {
        let mut world = create_relay_without_its_last_hop();
        sync_without_payee(&mut world);
        if has_late_statement {
            world.advance_time(29 * DAY);
            world.sync_ledger(PAYEE);
            world.advance_time(2 * DAY);
            sync_without_payee(&mut world);
        }
        world.complete_recovery();
        world.run_until_stable(|_| true).unwrap();
        assert_eq!(PATH.map(|node| world.compute_gain(node)), PAID);
    }
}

#[test]
fn relay_trusts_the_ledgers_list_30_days_after_the_end_of_a_recovery() {
    let mut world = create_relay_without_its_last_hop();
    for (day_count, lock_count) in [(30, 1), (1, 0)] {
        world.advance_time(day_count * DAY);
        sync_without_payee(&mut world);
        assert_eq!(count_locks(&world, RELAY_2, RELAY_1), lock_count);
    }
}

/// As [`create_relay_without_its_last_hop`], but the ledger has an earlier channel of that pair, and the
/// operator has skipped the payee.
fn create_relay_with_skipped_payee() -> World {
    let mut world = create_line();
    close_last_hop(&mut world);
    let backup = world.clone();
    world.open_channel([RELAY_2, PAYEE]);
    world.deliver_all();
    world.pay(&PATH, AMOUNT);
    world.deliver_channel_messages();
    world.deliver_one(PAYEE, Kind::Accept);
    world.deliver_one(PAYER, Kind::Secret);
    world.drop_packets();
    world.restore_key(RELAY_2);
    world.restore_ledger(&backup);
    let step = RecoveryStep::SkipAccount(world.get_identity(PAYEE).key());
    world.apply_recovery_step(step).unwrap();
    world.end_recovery();
    world
}

#[test]
fn relay_without_a_channel_list_is_paid_although_the_operator_skips_its_payee() {
    let mut world = create_relay_with_skipped_payee();
    sync_without_payee(&mut world);
    assert_eq!(count_locks(&world, RELAY_2, RELAY_1), 1, "the relay has refunded a forwarded lock");
    world.complete_recovery();
    world.run_until_stable(|_| true).unwrap();
    // The operator enters no books, so the lost channel's deposits are debts.
    let deposit = DEPOSIT as i64;
    assert_eq!(PATH.map(|node| world.compute_gain(node)), [-12, 1, 1 - deposit, 10 - deposit]);
}

#[test]
fn skipped_account_is_a_complete_peer_once_its_wallet_has_synced() {
    let mut world = create_line();
    world.reset_ledger(&CHANNELS);
    let key = world.get_identity(PAYEE).key();
    world.apply_recovery_step(RecoveryStep::SkipAccount(key)).unwrap();
    world.end_recovery();
    for expected_peers in [vec![], vec![key]] {
        assert_eq!(world.submit_actions(RELAY_2, Vec::new()).complete_peers, Some(expected_peers));
        (0..2).for_each(|_| world.sync_ledger(PAYEE));
    }
}
