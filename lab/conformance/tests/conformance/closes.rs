//! The consents of a close (L8), and funding locks at a close (V9).

use meshpay_conformance::{DAY, DEPOSIT, Forgery, Status, TIMEOUT};
use meshpay_protocol::ChannelPhase;
use meshpay_protocol::ledger::{Action, Consent, LedgerStatus};
use meshpay_protocol::state::Operation::Add;

use crate::dishonest::reveal_secret;
use crate::funding::*;
use crate::*;

fn is_paid_out(world: &World, node: NodeIndex, peer: NodeIndex) -> bool {
    let status = world.get_ledger().get_status(world.get_channel(node, peer).id);
    matches!(status, Some(LedgerStatus::Closed(_)))
}

#[test]
fn idle_channel_is_paid_out_at_the_second_ends_sync() {
    for force in [false, true] {
        let mut world = create_started();
        world.deliver_all();
        world.close_channel(RELAY_1, RELAY_2, force);
        world.sync_ledger(RELAY_1);
        assert!(!is_paid_out(&world, RELAY_1, RELAY_2));
        world.reboot(RELAY_2);
        world.sync_ledger(RELAY_2);
        assert!(is_paid_out(&world, RELAY_1, RELAY_2));
    }
}

#[test]
fn wiped_end_consents_when_a_lock_waits_for_it() {
    let mut world = create_committed();
    world.close_channel(RELAY_1, RELAY_2, true);
    world.wipe(RELAY_2);
    for node in [RELAY_1, RELAY_2, RELAY_1] {
        world.sync_ledger(node);
    }
    assert!(is_paid_out(&world, RELAY_1, RELAY_2));
    assert_eq!(world.check_prompt_closes(), Ok(()));
    assert_eq!(world.assert_heals(), PAID);
}

/// The peer releases the lock off the ledger, and submits the older state that it can still claim.
#[test]
fn draining_end_has_a_whole_window_for_its_next_sync() {
    let mut world = create_settling();
    world.drop_packets();
    world.make_dishonest(PAYEE);
    world.close_channel(RELAY_2, PAYEE, true);
    world.sync_ledger(RELAY_2);
    world.advance_time(DAY);
    world.sync_ledger(RELAY_2);
    world.submit_evidence(
        PAYEE,
        RELAY_2,
        world.list_evidence(PAYEE, RELAY_2).len() - 2,
        Consent::Full,
    );
    world.deliver_forged_list([PAYEE, RELAY_2], Forgery::Concurrent, &[build_release(0)]);
    assert_eq!(count_locks(&world, RELAY_2, PAYEE), 0);
    world.sync_ledger(PAYEE);
    world.advance_time(30 * DAY - TIMEOUT);
    assert!(!is_paid_out(&world, RELAY_2, PAYEE));
    world.sync_ledger(RELAY_2);
    assert!(world.assert_heals()[RELAY_2] >= 0);
}

#[test]
fn end_stops_draining_when_the_window_is_too_short() {
    let mut world = create_locked();
    world.close_channel(RELAY_2, PAYEE, true);
    world.sync_ledger(RELAY_2);
    assert!(!world.get_channel(RELAY_2, PAYEE).is_frozen);
    world.advance_time(DAY + TIMEOUT);
    world.sync_ledger(RELAY_2);
    assert!(world.get_channel(RELAY_2, PAYEE).is_frozen);
}

/// The ledger has paid out on the payee's consent, and the payee does not know.
#[test]
fn end_that_has_consented_signs_no_receipt_for_a_later_lock() {
    for is_rebooted in [false, true] {
        let (mut world, path) = (World::new(&Setup::build_line(2)), [0, 1]);
        let (lock, terms, proof) = world.forge_lock(&path, AMOUNT, 1);
        world.make_dishonest(0);
        world.close_channel(1, 0, true);
        world.drop_packets();
        world.sync_ledger(1);
        let newest = world.list_evidence(0, 1).len() - 1;
        world.submit_evidence(0, 1, newest, Consent::Full);
        assert!(is_paid_out(&world, 1, 0));
        if is_rebooted {
            world.reboot(1);
        }
        let forgery = if is_rebooted { Forgery::Resume(newest) } else { Forgery::Concurrent };
        world.deliver_forged_list(path, forgery, &[Add(lock)]);
        assert_eq!(count_locks(&world, 1, 0), 1);
        if is_rebooted {
            // The countersigned fence leaves only L8 to withhold the receipt (P12).
            world.deliver_forged_list(path, Forgery::Countersigning, &[]);
            assert!(!world.get_channel(1, 0).is_pending);
        }
        reveal_secret(&mut world, &path, &terms, &proof);
        assert_eq!(world.list_known_proofs(0), []);
        assert_eq!(world.assert_heals(), [0, 0]);
    }
}

#[test]
fn relay_stops_using_a_channel_that_its_peer_has_frozen() {
    let mut world = create_locked();
    world.close_channel(PAYEE, RELAY_2, true);
    world.drop_packets();
    world.sync_ledger(PAYEE);
    world.advance_time(2 * DAY);
    world.sync_ledger(PAYEE);
    world.reboot(RELAY_2);
    world.deliver_channel_messages();
    assert_eq!(world.get_channel(RELAY_2, PAYEE).phase, ChannelPhase::Closing);
    assert_eq!(world.assert_heals(), REFUNDED);
    assert_eq!(world.get_status(PAYMENT), Some(Status::Failed));
}

#[test]
fn late_claim_pays_both_hops_although_the_relay_is_wiped() {
    let mut world = create_open(3);
    save_voucher(&mut world, 1);
    world.deliver_all();
    world.close_channel(RELAY, BENEFICIARY, true);
    world.sync_with_honest_nodes();
    world.sync_with_honest_nodes();
    assert!(is_paid_out(&world, RELAY, BENEFICIARY));
    let condition = world.get_condition(&FUNDING_PATH);
    let claim = world.forge_claim(&condition, 3);
    world.make_dishonest(FUNDER);
    world.make_dishonest(BENEFICIARY);
    world.drop_packets();
    (0..3).for_each(|_| world.pass_sync_interval());
    world.advance_time(condition.get_claim_expiry() - world.get_time());
    world.submit_actions(BENEFICIARY, vec![Action::FileClaim { condition: *condition, claim }]);
    world.wipe(RELAY);
    assert_eq!(world.assert_heals()[RELAY], 0);
    let get_balance = |node| world.get_ledger().get_balance(&world.get_identity(node).key()).0;
    assert_eq!([FUNDER, BENEFICIARY].map(get_balance), [DEPOSIT - 3, DEPOSIT + 3]);
}

#[test]
fn close_leaves_only_the_funding_locks_pending_and_they_end_through_the_ledger() {
    const LOCK_COUNT: usize = 256;
    for closer in [RELAY, BENEFICIARY] {
        let mut world = create_many(LOCK_COUNT);
        save_voucher(&mut world, 1);
        world.drop_packets();
        world.close_channel(closer, RELAY + BENEFICIARY - closer, true);
        world.sync_with_honest_nodes();
        world.sync_with_honest_nodes();
        assert!(is_paid_out(&world, RELAY, BENEFICIARY));
        assert_eq!(world.get_ledger().audit().in_pending_locks.0, LOCK_COUNT as u64 - 1);

        (0..LOCK_COUNT).for_each(|reservation| world.close_reservation(FUNDER, reservation));
        world.deliver_all();
        world.sync_ledger(BENEFICIARY);
        world.sync_ledger(RELAY);
        world.deliver_all();
        assert_eq!(world.get_ledger().audit().in_pending_locks.0, 0);
        assert_eq!(world.get_channel(FUNDER, RELAY).funding.lock_count, 0);
        assert_eq!(world.assert_heals(), [-2, 1, 1]);
    }
}

#[test]
fn restored_node_voids_a_channel_that_the_ledger_never_opened() {
    let mut world = World::new(&Setup::build_graph(&[[0, 1], [1, 2]]));
    let certificate = world.forge_certificate([0, 2]);
    world.make_dishonest(2);
    world.restore_key(0);
    world.deliver_forged(2, 0, meshpay_protocol::Message::Certificate(Box::new(certificate)));
    assert_eq!(world.get_channel(0, 2).phase, ChannelPhase::Resuming);
    world.sync_ledger(0);
    let zero = meshpay_protocol::Amount::ZERO;
    assert_eq!(
        world.get_channel(0, 2).phase,
        ChannelPhase::Closed { own_payout: zero, peer_payout: zero }
    );
    world.deliver_matching(|packet| !packet.involves(2));
    assert_eq!(world.get_channel(0, 1).phase, ChannelPhase::Open);
}

/// The payee consents to an idle close on an old copy, and then gets a lock and its secret back.
#[test]
fn committed_lock_on_a_refund_only_channel_is_paid_with_its_offerer_behind_a_gateway() {
    let mut world = create_line();
    world.back_up(PAYEE);
    world.pay(&PATH, AMOUNT);
    world.deliver_matching(|packet| packet.get_kind() != Kind::Secret);
    world.drop_packets();
    world.restore_store(PAYEE);
    world.close_channel(PAYEE, RELAY_2, false);
    for _ in 0..4 {
        world.sync_ledger(PAYEE);
        world.sync_through_gateway(RELAY_2, |_| {});
        world.run_until_stable(|_| true).unwrap();
    }
    assert_eq!(world.get_status(PAYMENT), Some(Status::Saved));
    assert_eq!(world.compute_gain(RELAY_1), 1);
    assert_eq!(world.assert_heals(), PAID);
}

#[test]
fn secret_that_waits_for_a_fence_is_taken_when_the_channel_freezes() {
    let mut world = create_committed();
    world.reboot(PAYEE);
    world.deliver_one(PAYER, Kind::Secret);
    world.drop_packets();
    world.close_channel(RELAY_2, PAYEE, true);
    for node in [RELAY_2, PAYEE, RELAY_2, PAYEE] {
        world.sync_ledger(node);
    }
    assert_eq!((world.count_sales(PAYMENT), world.compute_gain(PAYEE)), (1, AMOUNT as i64));
    assert_eq!(world.assert_heals(), PAID);
}
