//! The ledger rules, L1 to L6.

use meshpay_conformance::{DAY, Forgery, Kind, START, Status, TIMEOUT};
use meshpay_protocol::Activity;
use meshpay_protocol::ChannelPhase;
use meshpay_protocol::ledger::{Action, LedgerStatus};
use meshpay_protocol::limits::CLAIM_PERIOD;
use meshpay_protocol::state::Operation::{Add, Settle};

use crate::dishonest::reveal_secret;
use crate::*;

fn is_closed(world: &World, node: NodeIndex, peer: NodeIndex) -> bool {
    matches!(world.get_channel(node, peer).phase, ChannelPhase::Closed { .. })
}

fn assert_open(world: &World, node: NodeIndex, peer: NodeIndex) {
    let status = world.get_ledger().get_status(world.get_channel(node, peer).id);
    assert_eq!(status, Some(LedgerStatus::Open));
}

#[test]
fn proof_after_the_upstream_close_still_pays_the_relay() {
    let mut world = create_committed();
    // A recovered lock does not time out at the payee (P11).
    world.reboot(PAYEE);
    world.close_channel(PAYER, RELAY_1, true);
    world.pass_sync_interval();
    world.advance_time(2 * DAY);
    world.sync_with_honest_nodes();
    assert!(is_closed(&world, RELAY_1, PAYER));
    assert_eq!(world.assert_heals(), PAID);
}

/// The payee settles just before the relay's sync at which L4 would close the channel.
#[test]
fn relay_that_honours_a_late_proof_files_it_in_time() {
    let mut world = create_settling();
    world.make_dishonest(PAYEE);
    world.make_dishonest(RELAY_1);
    world.retransmit(PAYEE);
    let settlement = world.take_packet(PAYEE, Kind::Update);
    world.drop_packets();
    world.advance_time(DAY);
    world.pass_sync_interval();
    world.pass_sync_interval();
    world.advance_time(29 * DAY);
    world.deliver(&settlement);
    assert_eq!(count_locks(&world, RELAY_2, PAYEE), 0);
    assert_eq!(world.assert_heals()[RELAY_2], 1);
}

/// After the sync at which L4 closes the channel, the relay takes no proof off the ledger.
#[test]
fn relay_closes_before_claim_expiry_and_ignores_a_later_settlement() {
    let mut world = create_settling();
    let settlement = world.take_packet(PAYEE, Kind::Update);
    world.make_dishonest(PAYEE);
    for _ in 0..3 {
        world.pass_sync_interval();
    }
    assert!(matches!(world.get_channel(RELAY_2, PAYEE).phase, ChannelPhase::Disputed { .. }));
    world.advance_time(10 * DAY);
    world.deliver(&settlement);
    assert_eq!(world.assert_heals(), REFUNDED);
}

#[test]
fn relay_with_a_reset_clock_refuses_an_expired_claim() {
    let mut world = create_line();
    let (lock, ..) = world.forge_lock(&PATH, AMOUNT, 1);
    for _ in 0..4 {
        world.pass_sync_interval();
    }
    world.set_clock_offset(RELAY_1, START.0 as i64 - world.get_time().0 as i64);
    world.reboot(RELAY_1);
    world.deliver_all();
    world.deliver_forged_list([PAYER, RELAY_1], Forgery::Concurrent, &[Add(lock)]);
    assert_eq!(
        (count_locks(&world, RELAY_1, PAYER), count_locks(&world, RELAY_1, RELAY_2)),
        (1, 0)
    );
    assert_eq!(world.assert_heals(), REFUNDED);
}

#[test]
fn refund_on_the_ledger_closes_no_other_channel() {
    let mut world = create_locked();
    world.advance_time(TIMEOUT);
    world.close_channel(RELAY_2, PAYEE, true);
    world.sync_with_honest_nodes();
    world.run_until_stable(|_| true).unwrap();
    world.advance_time(30 * DAY);
    world.sync_ledger(PAYEE);
    world.sync_ledger(RELAY_2);
    assert!(is_closed(&world, RELAY_2, PAYEE));
    assert_eq!(world.assert_heals(), REFUNDED);
    assert_open(&world, PAYER, RELAY_1);
    assert_open(&world, RELAY_1, RELAY_2);
}

#[test]
fn clock_jump_closes_no_channel_and_leaves_no_trace() {
    let mut world = create_committed();
    world.set_clock_offset(RELAY_1, 365 * DAY.as_secs() as i64);
    world.sync_ledger(RELAY_1);
    world.reboot(RELAY_1);
    world.deliver_channel_messages();
    world.set_clock_offset(RELAY_1, 0);
    world.pay(&PATH, AMOUNT);
    assert_eq!(world.assert_heals(), PAID.map(|gain| 2 * gain));
    assert_open(&world, PAYER, RELAY_1);
    assert_open(&world, RELAY_1, RELAY_2);
}

/// The offerer holds no signature of its own lock, and the receiver has lost the offerer's.
#[test]
fn honest_close_keeps_a_lock_that_a_wiped_peer_forwarded() {
    let mut world = create_started();
    world.deliver_matching(|packet| !(packet.sender == RELAY_1 && packet.receiver == PAYER));
    assert_eq!(world.get_status(PAYMENT), Some(Status::Saved));
    world.drop_packets();
    world.close_channel(PAYER, RELAY_1, true);
    world.wipe(RELAY_1);
    assert_eq!(world.assert_heals(), PAID);
}

/// A close takes the place of the last resume, so the fence must also stop the ledger.
#[test]
fn close_from_a_backup_does_not_revive_a_fenced_lock() {
    let mut world = create_started();
    world.deliver_matching(|packet| !packet.involves(PAYEE));
    world.drop_packets();
    world.back_up(RELAY_2);
    world.wipe(RELAY_2);
    world.deliver_matching(|packet| !packet.involves(PAYER));
    world.restore(RELAY_2);
    world.close_channel(RELAY_2, PAYEE, true);
    world.drop_packets();
    world.pass_sync_interval();
    world.pass_sync_interval();
    let status = world.get_ledger().get_status(world.get_channel(PAYEE, RELAY_2).id);
    assert!(matches!(status, Some(LedgerStatus::Closed(outcome)) if outcome.locks.is_empty()));
    assert_eq!(world.assert_heals(), REFUNDED);
}

/// The relay sees its incoming lock again only after the dispute, which ends after claim expiry.
#[test]
fn wiped_relay_files_a_proof_before_it_sees_the_incoming_lock() {
    let mut world = create_settling();
    world.deliver_matching(|packet| !packet.involves(PAYER));
    world.drop_packets();
    world.wipe(RELAY_1);
    world.deliver_matching(|packet| !packet.involves(PAYER));
    for _ in 0..3 {
        world.pass_sync_interval();
    }
    assert_eq!(world.assert_heals(), PAID);
}

/// The release is merged with the peer's concurrent list, and the peer never learns of it.
#[test]
fn payee_repeats_an_undelivered_release_at_the_ledger() {
    let mut world = create_locked();
    world.advance_time(TIMEOUT);
    world.deliver_one(PAYEE, Kind::Accept);
    world.deliver_one(PAYER, Kind::Abort);
    world.close_channel(RELAY_2, PAYEE, false);
    world.deliver_one(RELAY_2, Kind::Update);
    world.drop_packets();
    world.close_channel(RELAY_2, PAYEE, true);
    world.pass_sync_interval();
    world.advance_time(DAY);
    world.sync_ledger(PAYEE);
    assert_eq!(world.get_ledger().audit().in_pending_locks.0, 0);
    assert_eq!(world.assert_heals(), REFUNDED);
}

/// At a payee, a lock in a resume is not checked against the deadline.
#[test]
fn payee_signs_no_receipt_for_a_claim_that_it_cannot_enforce() {
    let (mut world, path) = (World::new(&Setup::build_line(2)), [0, 1]);
    let expired =
        |terms: &mut meshpay_protocol::Terms| terms.deadline.0 -= 2 * CLAIM_PERIOD.as_secs();
    let (lock, terms, proof) = world.forge_lock_with(&path, AMOUNT, 1, expired);
    world.make_dishonest(0);
    world.reboot(1);
    let newest = world.list_evidence(0, 1).len() - 1;
    world.deliver_forged_list(path, Forgery::Resume(newest), &[Add(lock)]);
    assert_eq!(count_locks(&world, 1, 0), 1);
    reveal_secret(&mut world, &path, &terms, &proof);
    assert_eq!(world.list_known_proofs(0), []);
    assert_eq!(world.assert_heals(), [0, 0]);
}

#[test]
fn proof_that_pays_downstream_on_the_ledger_pays_upstream_too() {
    let mut world = create_committed();
    let secret = crate::payment::read_secret(&world.take_packet(PAYER, Kind::Secret));
    let (payee, lock) =
        (world.get_identity(PAYEE).clone(), get_incoming_lock(&world, PAYEE, RELAY_2));
    let receipt = meshpay_protocol::Receipt::sign(&payee, lock.open_terms(&payee).unwrap().0);
    let proof = meshpay_protocol::Proof { secret, receipt: receipt.signature };
    world.make_dishonest(PAYEE);
    for _ in 0..3 {
        world.pass_sync_interval();
    }
    world.advance_time(lock.get_claim_expiry() - world.get_time());
    world.submit_actions(
        PAYEE,
        vec![Action::FileProof { condition: lock.condition, proof: proof.clone() }],
    );
    world.deliver_forged_list([PAYEE, RELAY_2], Forgery::Concurrent, &[Settle { index: 0, proof }]);
    assert_eq!(world.assert_heals(), PAID);
}

/// The filed proof pays the first hop on the ledger, so the last hop must not be refunded.
#[test]
fn wiped_payee_does_not_release_a_late_lock_whose_proof_it_filed() {
    let mut world = create_settling();
    world.drop_packets();
    world.pass_sync_interval();
    world.pass_sync_interval();
    world.wipe(PAYEE);
    world.drop_packets();
    world.advance_time(29 * DAY);
    world.sync_ledger(PAYER);
    world.sync_ledger(PAYEE);
    assert_eq!(world.assert_heals(), PAID);
}

#[test]
fn payout_and_fee_from_the_ledger_enter_the_history_once() {
    for restore in [|_: &mut World, _| {}, World::reboot, World::restore_store] {
        let mut world = create_committed();
        world.close_channel(PAYER, RELAY_1, true);
        world.back_up(RELAY_1);
        assert_eq!(world.assert_heals(), PAID);
        restore(&mut world, RELAY_1);
        world.sync_ledger(RELAY_1);
        let (mut payout_cents, mut fee_cents) = (0, 0);
        for activity in world.list_activities(RELAY_1) {
            match activity {
                Activity::ChannelPaidOut { payout, .. } => payout_cents += payout.0,
                Activity::FeeEarned { fee } => fee_cents += fee.0,
                _ => {}
            }
        }
        assert_eq!((payout_cents, fee_cents), (meshpay_conformance::DEPOSIT + 12, 1));
    }
}
