//! Split payments, M1 to M4. The payer reaches the payee through each of two relays.

use meshpay_conformance::{Forgery, HOLD_DURATION, Packet, Status, TIMEOUT};
use meshpay_protocol::message::{PartSet, hash_refusal};
use meshpay_protocol::{AttemptId, HistoryState, Message, PaymentId};

use crate::*;

const PATHS: [[NodeIndex; 3]; 2] = [[PAYER, RELAY_1, PAYEE], [PAYER, RELAY_2, PAYEE]];
const PART_AMOUNTS: [u64; 2] = [4, 6];
pub const PAYMENT_ID: PaymentId = PaymentId([0; 16]);

fn is_not_secret(packet: &Packet) -> bool {
    packet.get_kind() != Kind::Secret
}

pub fn create_pending() -> World {
    let channels = [[PAYER, RELAY_1], [PAYER, RELAY_2], [RELAY_1, PAYEE], [RELAY_2, PAYEE]];
    let mut world = World::new(&Setup::build_graph(&channels));
    world.start_payment([PAYER, PAYEE], AMOUNT, None);
    world
}

pub fn lock_part(world: &mut World, index: usize) {
    world.start_part(PAYMENT, &PATHS[index], PART_AMOUNTS[index]);
    world.deliver_matching(is_not_secret);
}

/// Both parts are committed. Returns the secrets, which are not in flight.
pub fn create_committed_parts() -> (World, Packet) {
    let mut world = create_pending();
    lock_part(&mut world, 0);
    assert_eq!(world.get_status(PAYMENT), Some(Status::Pending));
    lock_part(&mut world, 1);
    let secrets = world.take_packet(PAYER, Kind::Secret);
    (world, secrets)
}

/// The id of the part that passes `relay`.
pub fn get_part_id(world: &World, relay: NodeIndex) -> AttemptId {
    get_incoming_lock(world, relay, PAYER).to_salted_id()
}

/// The settlement of the first part is countersigned, and that of the second is lost in flight.
pub fn create_half_settled() -> World {
    let (mut world, secrets) = create_committed_parts();
    world.deliver(&secrets);
    world.exchange(RELAY_1, PAYEE);
    world.drop_packets();
    world
}

/// Lets the first relay drop the settled part, and wipes the payee.
pub fn drop_first_part_and_wipe(world: &mut World) {
    world.exchange(PAYER, RELAY_1);
    world.reboot(RELAY_1);
    for peer in [PAYER, PAYEE] {
        world.exchange(RELAY_1, peer);
    }
    let (state, side) = world.get_state(RELAY_1, PAYEE);
    assert!(state.sides[side].locks.is_empty());
    world.drop_packets();
    world.wipe(PAYEE);
}

#[test]
fn parts_are_paid_together_with_one_receipt_for_the_whole() {
    let (mut world, secrets) = create_committed_parts();
    world.deliver(&secrets);
    world.exchange(RELAY_1, PAYEE);
    assert_eq!(world.count_sales(PAYMENT), 0);
    world.deliver_all();
    assert_eq!((world.get_status(PAYMENT), world.count_sales(PAYMENT)), (Some(Status::Saved), 1));
    assert_eq!(world.assert_heals(), PAID);
}

#[test]
fn incomplete_set_is_aborted_at_the_deadline_without_a_retransmission() {
    let mut world = create_pending();
    lock_part(&mut world, 0);
    world.advance_time(TIMEOUT);
    world.deliver_all();
    assert_eq!(PATH.map(|node| world.compute_gain(node)), REFUNDED);
}

#[test]
fn parts_cannot_exceed_the_amount() {
    let mut world = create_pending();
    lock_part(&mut world, 1);
    lock_part(&mut world, 1);
    assert_eq!(world.get_causes(PAYMENT), [ReleaseCause::InvalidTerms]);
}

#[test]
fn payee_releases_a_part_that_a_relay_has_shrunk() {
    let mut world = create_pending();
    world.start_part(PAYMENT, &PATHS[0], PART_AMOUNTS[0]);
    world.deliver_matching(|packet| !packet.involves(PAYEE));
    world.drop_packets();
    let mut lock = build_forward(&world, RELAY_1, PAYER);
    lock.amount.0 -= 1;
    world.deliver_forged_list(
        [RELAY_1, PAYEE],
        Forgery::Concurrent,
        &[Operation::Add(lock.into())],
    );
    assert_eq!(count_locks(&world, PAYEE, RELAY_1), 1);
    assert!(world.get_packets().iter().all(Packet::is_channel_message));
}

#[test]
fn part_of_a_saved_payment_does_not_wait_for_the_absent_relay_of_another() {
    let (mut world, secrets) = create_committed_parts();
    world.back_up(PAYEE);
    world.deliver(&secrets);
    world.exchange(RELAY_1, PAYEE);
    world.exchange(PAYER, RELAY_1);
    world.drop_packets();
    world.restore(PAYEE);
    world.deliver_matching(|packet| !packet.involves(RELAY_1));
    assert_eq!([PAYER, PAYEE].map(|peer| count_locks(&world, RELAY_2, peer)), [0, 0]);
    assert_eq!(world.assert_heals(), PAID);
}

#[test]
fn release_on_a_backup_does_not_refund_a_part_of_a_paid_set() {
    let (mut world, secrets) = create_committed_parts();
    world.advance_time(HOLD_DURATION);
    world.drop_packets();
    world.back_up(PAYEE);
    world.wipe(PAYEE);
    world.deliver_channel_messages();
    world.deliver(&secrets);
    world.exchange(RELAY_2, PAYEE);
    world.drop_packets();
    world.restore(PAYEE);
    assert_eq!(world.assert_heals(), PAID);
}

#[test]
fn wiped_payee_keeps_the_rest_of_a_set_that_it_cannot_complete() {
    let (mut world, secrets) = create_committed_parts();
    world.deliver(&secrets);
    world.exchange(RELAY_1, PAYEE);
    drop_first_part_and_wipe(&mut world);
    world.deliver_channel_messages();
    world.deliver(&secrets);
    world.deliver_channel_messages();
    assert_eq!(count_locks(&world, PAYEE, RELAY_2), 1);
    assert_eq!(world.assert_heals(), PAID);
}

#[test]
fn saved_payer_gives_a_wiped_payee_the_secrets_and_the_receipt() {
    let mut world = create_half_settled();
    drop_first_part_and_wipe(&mut world);
    world.reboot(PAYER);
    assert_eq!(world.get_status(PAYMENT), Some(Status::Saved));
    world.deliver_channel_messages();
    world.advance_time(2 * HOLD_DURATION);
    assert_eq!(world.assert_heals(), PAID);
}

#[test]
fn secrets_of_an_incomplete_set_get_no_receipt() {
    for is_rebooted in [false, true] {
        let mut world = create_pending();
        lock_part(&mut world, 0);
        let mut fork = world.clone();
        lock_part(&mut fork, 1);
        let secrets = fork.take_packet(PAYER, Kind::Secret);
        let Message::Secrets { set, .. } = secrets.get_message() else { panic!("{secrets:?}") };
        if is_rebooted {
            world.reboot(PAYEE);
            world.deliver_channel_messages();
        }
        let singles = set.parts.iter().map(|part| vec![*part]);
        for parts in singles.chain([set.parts.clone()]) {
            let set = Box::new(PartSet { parts, receipt: None });
            world.deliver_forged(PAYER, PAYEE, Message::Secrets { payment_id: PAYMENT_ID, set });
        }
        assert_eq!(world.assert_heals()[PAYEE], 0);
    }
}

#[test]
fn payee_shows_no_payment_of_which_a_part_can_still_be_aborted() {
    let mut world = create_half_settled();
    let attempt = get_part_id(&world, RELAY_2);
    drop_first_part_and_wipe(&mut world);
    world.deliver_matching(|packet| !packet.involves(PAYER));
    world.deliver_forged(PAYER, PAYEE, Message::Abort { payment_id: PAYMENT_ID, attempt });
    assert_eq!(world.assert_heals()[PAYEE], PART_AMOUNTS[0] as i64);
    assert_eq!(world.count_sales(PAYMENT), 0);
}

#[test]
fn refusal_of_one_part_does_not_fail_a_payment_whose_other_part_is_settled() {
    let (mut world, secrets) = create_committed_parts();
    let attempt = Some(get_part_id(&world, RELAY_1));
    world.deliver_forged_list([PAYEE, RELAY_1], Forgery::Concurrent, &[build_release(0)]);
    world.exchange(PAYER, RELAY_1);
    let payer = world.get_identity(PAYER).key();
    let signature =
        world.get_identity(PAYEE).sign(&hash_refusal(&payer, &PAYMENT_ID, attempt.as_ref()));
    let history = HistoryState::Complete;
    let refusal = Message::Refusal { payment_id: PAYMENT_ID, attempt, history, signature };
    world.deliver_forged(PAYEE, PAYER, refusal);
    world.drop_packets();
    assert_eq!(world.get_status(PAYMENT), Some(Status::Committed));
    world.deliver(&secrets);
    world.exchange(RELAY_2, PAYEE);
    assert_eq!(world.assert_heals()[PAYER], -(PART_AMOUNTS[1] as i64 + 1));
    assert_eq!(world.get_status(PAYMENT), Some(Status::Saved));
}

#[test]
fn payer_aborts_the_rest_of_a_set_whose_first_part_timed_out() {
    let mut world = create_pending();
    lock_part(&mut world, 0);
    world.advance_time(TIMEOUT / 2);
    lock_part(&mut world, 1);
    world.drop_packets();
    world.advance_time(HOLD_DURATION - TIMEOUT / 2);
    world.exchange(RELAY_1, PAYEE);
    world.reboot(PAYEE);
    assert_eq!(world.assert_heals(), REFUNDED);
    assert_eq!(world.get_status(PAYMENT), Some(Status::Failed));
}

/// The payee boots after the first part, and gets the second while the first part's relay is absent.
fn lock_parts_around_boot(boot: fn(&mut World, NodeIndex)) -> World {
    let mut world = create_pending();
    world.back_up(PAYEE);
    lock_part(&mut world, 0);
    boot(&mut world, PAYEE);
    world.exchange(RELAY_2, PAYEE);
    world.start_part(PAYMENT, &PATHS[1], PART_AMOUNTS[1]);
    world.run_until_stable(|packet| !packet.involves(RELAY_1)).unwrap();
    world
}

#[test]
fn new_part_ends_at_the_deadline_although_the_relay_of_a_recovered_one_is_absent() {
    for boot in [World::reboot, World::restore] {
        let mut world = lock_parts_around_boot(boot);
        world.advance_time(TIMEOUT);
        world.drop_packets();
        world.run_until_stable(|packet| !packet.involves(RELAY_1)).unwrap();
        assert_eq!([PAYER, PAYEE].map(|peer| count_locks(&world, RELAY_2, peer)), [0, 0]);
        assert_eq!(world.assert_heals(), REFUNDED);
    }
}

#[test]
fn set_with_a_recovered_part_is_committed_at_its_fence_without_a_retransmission() {
    let mut world = lock_parts_around_boot(World::reboot);
    world.exchange(RELAY_1, PAYEE);
    world.deliver_all();
    assert_eq!(world.get_status(PAYMENT), Some(Status::Saved));
    assert_eq!(world.assert_heals(), PAID);
}
