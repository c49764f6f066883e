//! A boot does not wait again for a party that has answered (S12), and an offered refill holds back only locks (D3b).

use meshpay_conformance::{Packet, Status, TIMEOUT};
use meshpay_protocol::InvoiceStatus;

use crate::funding::{BENEFICIARY, FUNDER, RELAY, create_open, is_direct};
use crate::voucher::commit_voucher;
use crate::*;

const VENDOR: NodeIndex = 2;
const TWO_HOPS: [NodeIndex; 3] = [PAYER, RELAY, VENDOR];

type Step = fn(&mut World);

fn create_two_hops() -> World {
    let mut world = World::new(&Setup::build_line(3));
    world.fund_refills();
    world
}

fn run_without(world: &mut World, absent: NodeIndex) {
    world.run_until_stable(|packet| !packet.involves(absent)).unwrap();
}

fn reboot_alone(world: &mut World, node: NodeIndex, boot_count: usize) {
    (0..boot_count).for_each(|_| world.reboot(node));
    world.drop_packets();
}

fn count_payer_locks(world: &World) -> usize {
    world.get_channel(PAYER, RELAY).locks.iter().filter(|lock| lock.is_outgoing).count()
}

/// The payer's lock for a new invoice is open on both hops, and the accept is lost.
fn lock_both_hops(world: &mut World) {
    let invoice = world.create_invoice(VENDOR, AMOUNT);
    world.pay_invoice(&TWO_HOPS, AMOUNT, Some(invoice));
    world.deliver_channel_messages();
    world.drop_packets();
}

/// The payer's lock is open at the relay, whose forward waits behind a list that the vendor has not received.
fn queue_forward(world: &mut World) {
    world.pay(&[RELAY, VENDOR], 1);
    world.pay(&TWO_HOPS, AMOUNT);
    run_without(world, VENDOR);
}

fn cancel_sale(world: &mut World) {
    world.cancel_invoice(VENDOR, world.get_newest_invoice(VENDOR).unwrap());
    run_without(world, PAYER);
}

fn add_pending_list(world: &mut World) {
    world.pay(&[RELAY, PAYER], 1);
}

fn offer_refill(world: &mut World) {
    world.refill_channel([RELAY, PAYER], 500);
}

#[test]
fn relay_refunds_without_the_next_hop_after_any_number_of_boots() {
    let reboot: Step = |world| world.reboot(RELAY);
    let resume_behind_list: Step = |world| {
        world.reboot(RELAY);
        world.exchange(PAYER, RELAY);
        add_pending_list(world);
    };
    // The lock, what keeps the relay from signing toward the payer, and what makes it release the lock.
    let cases: [[Step; 3]; 6] = [
        [lock_both_hops, add_pending_list, cancel_sale],
        [lock_both_hops, reboot, cancel_sale],
        [lock_both_hops, offer_refill, cancel_sale],
        [queue_forward, add_pending_list, |world| world.advance_time(TIMEOUT)],
        [queue_forward, resume_behind_list, |world| run_without(world, PAYER)],
        [queue_forward, reboot, |world| run_without(world, PAYER)],
    ];
    for (case_index, steps) in cases.into_iter().enumerate() {
        for boot_count in 0..=2 {
            let mut world = create_two_hops();
            for step in steps {
                step(&mut world);
                world.drop_packets();
            }
            assert_eq!(count_payer_locks(&world), 1);
            reboot_alone(&mut world, RELAY, boot_count);
            run_without(&mut world, VENDOR);
            assert_eq!(count_payer_locks(&world), 0, "case {case_index}, {boot_count} boots");
            assert_eq!(world.assert_heals()[PAYER].min(0), 0);
        }
    }
}

#[test]
fn relay_ends_an_unused_funding_lock_without_the_next_hop_after_any_number_of_boots() {
    for (block_list, boot_count) in [add_pending_list as Step, |world| world.reboot(RELAY)]
        .into_iter()
        .flat_map(|step| (0..=2).map(move |boot_count| (step, boot_count)))
    {
        let mut world = create_open(3);
        world.close_reservation(FUNDER, 0);
        world.deliver_matching(is_direct);
        block_list(&mut world);
        run_without(&mut world, FUNDER);
        reboot_alone(&mut world, RELAY, boot_count);
        run_without(&mut world, BENEFICIARY);
        assert_eq!(world.get_channel(FUNDER, RELAY).funding.lock_count, 0, "{boot_count} boots");
        world.assert_heals();
    }
}

#[test]
fn relay_signs_a_refund_and_a_settlement_while_its_refill_is_unanswered() {
    let settle: Step = |world| {
        world.retransmit(VENDOR);
        world.deliver_matching(|it| !(it.is_channel_message() && it.involves(PAYER)));
    };
    for (resolve, vendor_gain) in [(cancel_sale as Step, 0), (settle, 10)] {
        // The refill dates from the boot of the lock, or is offered again after a resume.
        for is_resumed_again in [false, true] {
            let mut world = create_two_hops();
            lock_both_hops(&mut world);
            offer_refill(&mut world);
            if is_resumed_again {
                reboot_alone(&mut world, RELAY, 1);
                world.retransmit(RELAY);
                world.deliver_matching(|packet| !has_refill_offer(packet));
                world.drop_packets();
                // The fence has left with the offer, so only its countersignature is missing.
                assert!(world.get_channel(RELAY, PAYER).is_pending);
            }
            resolve(&mut world);
            world.drop_packets();
            if is_resumed_again {
                reboot_alone(&mut world, RELAY, 1);
                run_without(&mut world, VENDOR);
            } else {
                world.retransmit(RELAY);
                world.deliver_one(RELAY, Kind::Handshake);
            }
            assert_eq!(count_payer_locks(&world), 0, "is_resumed_again: {is_resumed_again}");
            assert_eq!(world.assert_heals()[VENDOR], vendor_gain);
        }
    }
}

fn has_refill_offer(packet: &Packet) -> bool {
    matches!(packet.get_message(), meshpay_protocol::Message::Handshake(it) if it.offered_refill.is_some())
}

#[test]
fn payee_keeps_an_abort_that_waits_for_its_resume() {
    for boot_count in 0..=2 {
        let mut world = create_two_hops();
        lock_both_hops(&mut world);
        world.advance_time(TIMEOUT);
        reboot_alone(&mut world, VENDOR, 1);
        run_without(&mut world, RELAY);
        reboot_alone(&mut world, VENDOR, boot_count);
        run_without(&mut world, PAYER);
        assert_eq!(count_locks(&world, VENDOR, RELAY), 0, "{boot_count} boots");
        assert_eq!(world.assert_heals(), [0; 3]);
    }
}

#[test]
fn vendor_keeps_a_commit_that_waits_for_its_last_hop() {
    for (boot_count, is_close) in (0..=2).flat_map(|count| [(count, false), (count, true)]) {
        let mut world = create_open(3);
        let invoice = world.create_invoice(BENEFICIARY, 3);
        commit_voucher(&mut world, 3, Some(invoice));
        if is_close {
            world.close_reservation(FUNDER, 0);
        }
        reboot_alone(&mut world, BENEFICIARY, 1);
        world.run_until_stable(is_direct).unwrap();
        reboot_alone(&mut world, BENEFICIARY, boot_count);
        run_without(&mut world, FUNDER);
        let status = world.get_invoice_status(BENEFICIARY, invoice);
        assert!(matches!(status, Some(InvoiceStatus::Paid(_))), "{status:?}, {boot_count} boots");
        assert_eq!(world.assert_heals()[BENEFICIARY], 3);
    }
}

#[test]
fn payer_keeps_a_refusal_until_its_lock_is_refunded() {
    for boot_count in 0..=2 {
        let mut world = create_two_hops();
        lock_both_hops(&mut world);
        world.retransmit(VENDOR);
        world.deliver_one(VENDOR, Kind::Accept);
        world.drop_packets();
        cancel_sale(&mut world);
        run_without(&mut world, RELAY);
        assert_eq!(world.get_status(PAYMENT), Some(Status::Committed));
        reboot_alone(&mut world, PAYER, boot_count);
        run_without(&mut world, VENDOR);
        assert_eq!(world.get_status(PAYMENT), Some(Status::Failed), "{boot_count} boots");
        assert_eq!(world.assert_heals(), [0; 3]);
    }
}

#[test]
fn payer_keeps_a_refusal_that_waits_for_a_verified_history() {
    for boot_count in 0..=2 {
        let mut world = create_two_hops();
        world.back_up(PAYER);
        world.start_payment([PAYER, VENDOR], AMOUNT, None);
        world.restore(PAYER);
        world.reboot(VENDOR);
        world.request_payment(PAYMENT, true);
        run_without(&mut world, RELAY);
        assert_eq!(world.get_status(PAYMENT), Some(Status::Recovering));
        reboot_alone(&mut world, PAYER, boot_count);
        world.advance_time(TIMEOUT);
        assert_eq!(world.get_status(PAYMENT), Some(Status::Failed), "{boot_count} boots");
    }
}

#[test]
fn orderly_stop_fails_only_the_uncommitted_payments_of_its_own_boot() {
    let create_recovering = || {
        let mut world = create_locked();
        world.reboot(PAYER);
        world
    };
    let cases = [
        (create_started(), Status::Failed),
        (create_locked(), Status::Failed),
        (create_committed(), Status::Committed),
        (create_recovering(), Status::Recovering),
    ];
    for (mut world, expected) in cases {
        world.restart(PAYER);
        assert_eq!(world.get_status(PAYMENT), Some(expected));
        let expected_gains = if expected == Status::Committed { PAID } else { REFUNDED };
        assert_eq!(world.assert_heals(), expected_gains);
    }
}

#[test]
#[should_panic(expected = "the refunded payment waits for its payee")]
fn crashed_payment_fails_once_the_payee_has_refunded_its_lock() {
    let mut world = create_two_hops();
    lock_both_hops(&mut world);
    reboot_alone(&mut world, PAYER, 1);
    cancel_sale(&mut world);
    run_without(&mut world, VENDOR);
    world.advance_time(2 * TIMEOUT);
    assert_eq!(count_payer_locks(&world), 0);
    let status = world.get_status(PAYMENT);
    assert_eq!(status, Some(Status::Failed), "the refunded payment waits for its payee");
}

/// Node 0 has a channel with each of three peers, and has crashed with an open invoice.
fn create_crashed_vendor() -> (World, meshpay_protocol::InvoiceId) {
    let mut world = World::new(&Setup::build_graph(&[[0, 1], [0, 2], [0, 3]]));
    let invoice = world.create_invoice(0, AMOUNT);
    reboot_alone(&mut world, 0, 1);
    (world, invoice)
}

#[test]
fn invoice_is_final_once_each_peer_has_answered_in_any_boot() {
    for boot_counts in [[0, 0], [1, 0], [0, 1], [2, 1]] {
        let (mut world, invoice) = create_crashed_vendor();
        for (peer, boot_count) in [1, 2].into_iter().zip(boot_counts) {
            world.exchange(0, peer);
            reboot_alone(&mut world, 0, boot_count);
            assert_eq!(world.get_invoice_status(0, invoice), Some(InvoiceStatus::Checking));
        }
        world.exchange(0, 3);
        let status = world.get_invoice_status(0, invoice);
        assert_eq!(status, Some(InvoiceStatus::Expired), "boots: {boot_counts:?}");
        world.assert_heals();
    }
}

#[test]
fn later_invoice_waits_again_for_a_peer_that_has_answered() {
    let (mut world, first) = create_crashed_vendor();
    world.exchange(0, 1);
    let second = world.create_invoice(0, AMOUNT);
    reboot_alone(&mut world, 0, 1);
    run_without(&mut world, 1);
    let statuses = [first, second].map(|id| world.get_invoice_status(0, id).unwrap());
    assert_eq!(statuses, [InvoiceStatus::Expired, InvoiceStatus::Checking]);
}

/// A disk image with the stored answer would show the invoice as expired.
#[test]
fn channel_that_has_answered_takes_no_lock_for_an_earlier_invoice() {
    let (mut world, invoice) = create_crashed_vendor();
    world.exchange(0, 1);
    reboot_alone(&mut world, 0, 1);
    world.pay_invoice(&[1, 0], AMOUNT, Some(invoice));
    world.drop_packets();
    world.exchange(0, 1);
    assert_eq!(world.get_causes(PAYMENT), [ReleaseCause::InvoiceUnknown]);
    assert_eq!(count_locks(&world, 0, 1), 0);
}

#[test]
#[should_panic(expected = "the invoice waits for the funder again")]
fn invoice_is_final_once_its_funder_has_answered_in_an_earlier_boot() {
    let mut world = create_open(3);
    let invoice = world.create_invoice(BENEFICIARY, 3);
    reboot_alone(&mut world, BENEFICIARY, 1);
    world.run_until_stable(is_direct).unwrap();
    for boot_count in 0..=1 {
        let mut world = world.clone();
        reboot_alone(&mut world, BENEFICIARY, boot_count);
        run_without(&mut world, FUNDER);
        let is_expired =
            world.get_invoice_status(BENEFICIARY, invoice) == Some(InvoiceStatus::Expired);
        assert!(is_expired || boot_count > 0, "the funder has not answered");
        assert!(is_expired, "the invoice waits for the funder again");
    }
}
