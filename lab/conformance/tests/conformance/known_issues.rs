//! The protocol's limits in `docs/promises.md`, and its bugs in `docs/known-issues.md`. Each test
//! passes only while its limit or bug exists.

mod lost_disks;
mod lost_settlement;
mod recovered_locks;

use meshpay_conformance::{DAY, DEPOSIT, Forgery, Kind, Setup, Status, TIMEOUT, World};
use meshpay_protocol::ledger::Action;
use meshpay_protocol::state::Operation::{Add, Settle};
use meshpay_protocol::{Amount, InvoiceStatus};

use crate::dishonest::deliver_without;
use crate::funding::{BENEFICIARY, FUNDER, create_open};
use crate::*;

/// Two nodes, each with a backup from before node 0's saved payment.
fn create_paid_pair() -> World {
    let mut world = World::new(&Setup::build_line(2));
    world.iter_nodes().for_each(|node| world.back_up(node));
    world.pay(&[0, 1], AMOUNT);
    world.deliver_all();
    assert_eq!(world.get_status(PAYMENT), Some(Status::Saved));
    assert_eq!(world.compute_gain(1), 10);
    world
}

#[test]
#[should_panic(expected = "the saved payment is reversed")]
fn saved_payment_survives_old_disks_at_both_ends() {
    let mut world = create_paid_pair();
    world.iter_nodes().for_each(|node| world.restore(node));
    world.run_until_stable(|_| true).unwrap();
    assert_eq!(world.compute_gain(1), 10, "the saved payment is reversed");
}

#[test]
#[should_panic(expected = "the saved payment is reversed")]
fn saved_payment_survives_a_lost_disk_and_a_close_with_an_old_state() {
    let mut world = create_paid_pair();
    world.restore(0);
    world.close_channel(0, 1, true);
    world.wipe(1);
    (0..2).for_each(|_| world.pass_sync_interval());
    assert_eq!(world.compute_gain(1), 10, "the saved payment is reversed");
}

#[test]
#[should_panic(expected = "the saved payment is reversed")]
fn saved_payment_survives_a_dispute_window_without_the_ledger() {
    let mut world = create_paid_pair();
    world.restore(0);
    world.close_channel(0, 1, true);
    world.sync_ledger(0);
    world.advance_time(32 * DAY);
    world.sync_with_honest_nodes();
    assert_eq!(world.compute_gain(1), 10, "the saved payment is reversed");
}

#[test]
#[should_panic(expected = "the saved payment is reversed")]
fn saved_payment_survives_lost_disks_at_both_ends_of_its_reservation() {
    let mut world = create_open(3);
    let payment = world.pay_by_voucher([FUNDER, BENEFICIARY], 9, None);
    world.run_until_stable(crate::funding::is_direct).unwrap();
    assert_eq!(world.get_status(payment), Some(Status::Saved));
    [FUNDER, BENEFICIARY].into_iter().for_each(|node| world.wipe(node));
    world.run_until_stable(|_| true).unwrap();
    assert_eq!(world.compute_gain(BENEFICIARY), 9, "the saved payment is reversed");
}

#[test]
#[should_panic(expected = "the payment is undecided")]
fn payment_is_final_although_its_payee_stays_away() {
    let mut world = create_committed();
    world.drop_packets();
    world.advance_time(10 * DAY);
    world.run_until_stable(|packet| !packet.involves(PAYEE)).unwrap();
    assert_ne!(world.get_status(PAYMENT), Some(Status::Committed), "the payment is undecided");
}

/// Returns the status of the payment ten days after `nodes` have rebooted, without its payee.
fn get_status_after_reboot(mut world: World, nodes: &[NodeIndex]) -> Option<Status> {
    world.drop_packets();
    nodes.iter().for_each(|node| world.reboot(*node));
    world.advance_time(10 * DAY);
    world.run_until_stable(|packet| !packet.involves(PAYEE)).unwrap();
    world.get_status(PAYMENT)
}

#[test]
#[should_panic(expected = "the payment is still recovering")]
fn interrupted_payment_with_a_lock_is_final_although_its_payee_stays_away() {
    let status = get_status_after_reboot(create_locked(), &[PAYER]);
    assert_ne!(status, Some(Status::Recovering), "the payment is still recovering");
}

/// `journal/bugs/saved-then-failed.md`
#[test]
#[should_panic(expected = "the payment is still recovering")]
fn interrupted_payment_without_a_lock_is_final_although_its_peer_has_restarted_too() {
    let mut world = create_line();
    world.start_payment([PAYER, PAYEE], AMOUNT, None);
    assert_eq!(get_status_after_reboot(world.clone(), &[PAYER]), Some(Status::Failed));
    let status = get_status_after_reboot(world, &[PAYER, RELAY_1]);
    assert_ne!(status, Some(Status::Recovering), "the payment is still recovering");
}

#[test]
#[should_panic(expected = "the first hop is still locked")]
fn one_contact_per_channel_in_any_order_resolves_every_lock() {
    let mut world = create_settling();
    world.drop_packets();
    world.advance_time(TIMEOUT);
    for hop in PATH.windows(2) {
        world.exchange(hop[0], hop[1]);
    }
    assert_eq!(count_locks(&world, RELAY_2, PAYEE), 0);
    assert_eq!(count_locks(&world, PAYER, RELAY_1), 0, "the first hop is still locked");
}

#[test]
#[should_panic(expected = "the money is still reserved")]
fn reservation_closes_although_its_vendor_stays_away() {
    let mut world = create_open(3);
    world.close_reservation(FUNDER, 0);
    world.pass_expiry();
    world.run_until_stable(|packet| !packet.involves(BENEFICIARY)).unwrap();
    assert_eq!(world.get_channel(FUNDER, 1).funding.lock_count, 0, "the money is still reserved");
}

#[test]
#[should_panic(expected = "the first hop is still locked")]
fn locks_across_a_frozen_channel_end_without_the_ledger() {
    let mut world = create_committed();
    let secret = world.take_packet(PAYER, Kind::Secret);
    world.close_channel(RELAY_1, RELAY_2, true);
    (0..2).for_each(|_| world.sync_with_honest_nodes());
    world.deliver(&secret);
    world.run_until_stable(|_| true).unwrap();
    assert_eq!(count_locks(&world, RELAY_2, PAYEE), 0);
    assert_eq!(count_locks(&world, PAYER, RELAY_1), 0, "the first hop is still locked");
}

#[test]
#[should_panic(expected = "the relay's funds are frozen")]
fn dishonest_payer_freezes_no_funds_past_the_deadline() {
    let mut world = create_line();
    let (lock, ..) = world.forge_lock(&PATH, DEPOSIT / 2, 0);
    world.deliver_forged_list([PAYER, RELAY_1], Forgery::Concurrent, &[Add(lock)]);
    deliver_without(&mut world, PAYER);
    world.advance_time(2 * TIMEOUT);
    deliver_without(&mut world, PAYER);
    let balance = world.get_channel(RELAY_1, RELAY_2).own_balance;
    assert_eq!(balance, Amount(DEPOSIT), "the relay's funds are frozen");
}

/// Node 1 of `copy` is the second process. It exchanges no message after the fork.
#[test]
#[should_panic(expected = "the paid invoice has expired")]
fn second_process_with_the_same_key_does_not_deny_a_sale() {
    let mut world = World::new(&Setup::build_line(2));
    let invoice = world.create_invoice(1, AMOUNT);
    let mut copy = world.clone();
    let payment = world.start_payment([0, 1], AMOUNT, Some(invoice));
    world.start_attempt(payment, &[0, 1]);
    world.deliver_all();
    assert_eq!(world.get_status(payment), Some(Status::Saved));
    copy.advance_time(DAY);
    let status = copy.get_invoice_status(1, invoice);
    assert_ne!(status, Some(InvoiceStatus::Expired), "the paid invoice has expired");
}

#[test]
#[should_panic(expected = "the honest relay has no fee")]
fn relay_between_two_colluding_relays_earns_its_fee() {
    let path @ [payer, first, honest, last, payee] = [0, 1, 2, 3, 4];
    let mut world = World::new(&Setup::build_line(path.len()));
    world.pay(&path, AMOUNT);
    world.deliver_channel_messages();
    world.make_dishonest(last);
    deliver_without(&mut world, honest);
    let (_, proof) = world.list_known_proofs(last).remove(0);
    world.deliver_forged_list([first, payer], Forgery::Concurrent, &[Settle { index: 0, proof }]);
    world.deliver_forged_list([last, honest], Forgery::Concurrent, &[build_release(0)]);
    world.deliver_forged_list([first, honest], Forgery::Countersigning, &[]);
    assert_eq!(world.get_status(PAYMENT), Some(Status::Saved));
    assert_eq!([payer, payee].map(|node| world.compute_gain(node)), [-13, 10]);
    assert_eq!([first, last].map(|peer| count_locks(&world, honest, peer)), [0, 0]);
    assert_eq!(world.compute_gain(honest), 1, "the honest relay has no fee");
}

#[test]
#[should_panic(expected = "the filing is signed by the payee's account")]
fn filing_of_a_proof_does_not_identify_its_account() {
    let mut world = create_settling();
    world.drop_packets();
    let filing_sync = (0..90).find_map(|_| {
        world.advance_time(DAY);
        world.delay_sync(PAYEE);
        let sync = world.get_delayed_sync(world.count_delayed_syncs() - 1).clone();
        world.send_one_sync(PAYEE, true);
        sync.body.actions.iter().any(|it| matches!(it, Action::FileProof { .. })).then_some(sync)
    });
    let signer = filing_sync.expect("the payee files its proof within 90 days").signer;
    let account = world.get_identity(PAYEE).key();
    assert_ne!(signer, account, "the filing is signed by the payee's account");
}
