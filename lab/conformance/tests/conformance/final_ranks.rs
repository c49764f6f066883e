//! The frozen end of a channel answers for it to an end that has not seen the payout (S10).

use meshpay_conformance::Packet;
use meshpay_protocol::{ChannelPhase, HistoryState, InvoiceId, InvoiceStatus, Message};

use crate::*;

const CUSTOMER: NodeIndex = 0;
const VENDOR: NodeIndex = 1;
const OTHER_PEER: NodeIndex = 2;

/// The vendor has an invoice, and a backup from just after its creation.
fn create_with_invoice() -> (World, InvoiceId) {
    let mut world = World::new(&Setup::build_line(3));
    let invoice = world.create_invoice(VENDOR, AMOUNT);
    world.back_up(VENDOR);
    (world, invoice)
}

/// The customer forces the close, and only the customer sees the payout.
fn close_without_vendor(world: &mut World) {
    world.close_channel(CUSTOMER, VENDOR, true);
    world.drop_packets();
    crate::filings::pass_intervals(world, 3, &[CUSTOMER]);
    assert!(matches!(world.get_channel(CUSTOMER, VENDOR).phase, ChannelPhase::Closed { .. }));
}

/// The vendor closes while the customer is away, which then boots and sees the payout.
fn close_with_vendor_consent(world: &mut World) {
    world.close_channel(VENDOR, CUSTOMER, false);
    world.sync_ledger(VENDOR);
    world.drop_packets();
    world.reboot(CUSTOMER);
    world.sync_ledger(CUSTOMER);
    world.drop_packets();
    assert!(matches!(world.get_channel(CUSTOMER, VENDOR).phase, ChannelPhase::Closed { .. }));
}

fn is_checking_after_contact(world: &mut World, invoice: InvoiceId) -> bool {
    world.run_until_stable(Packet::is_channel_message).unwrap();
    assert_eq!(world.get_channel(VENDOR, OTHER_PEER).phase, ChannelPhase::Open);
    world.get_invoice_status(VENDOR, invoice) == Some(InvoiceStatus::Checking)
}

#[test]
fn unpaid_invoice_is_final_on_the_answer_of_a_closed_peer() {
    let (mut world, invoice) = create_with_invoice();
    close_with_vendor_consent(&mut world);
    world.reboot(VENDOR);
    assert!(!is_checking_after_contact(&mut world, invoice));
}

#[test]
fn invoice_that_a_lost_disk_took_on_the_closed_channel_stays_checking() {
    for close in [close_without_vendor, close_with_vendor_consent] {
        for is_peer_wiped in [false, true] {
            let (mut world, invoice) = create_with_invoice();
            world.pay_invoice(&[CUSTOMER, VENDOR], AMOUNT, Some(invoice));
            world.deliver_all();
            assert_eq!(world.count_sales(PAYMENT), 1);
            close(&mut world);
            if is_peer_wiped {
                world.wipe(CUSTOMER);
                world.sync_ledger(CUSTOMER);
            }
            world.restore(VENDOR);
            assert!(is_checking_after_contact(&mut world, invoice));
        }
    }
}

#[test]
fn peer_with_a_later_channel_does_not_answer_for_the_closed_one() {
    let (mut world, invoice) = create_with_invoice();
    close_with_vendor_consent(&mut world);
    world.back_up(VENDOR);
    world.sync_ledger(VENDOR);
    world.open_channel([VENDOR, CUSTOMER]);
    world.drop_packets();
    world.restore(VENDOR);
    assert!(is_checking_after_contact(&mut world, invoice));
}

#[test]
fn answer_to_an_earlier_boot_does_not_count() {
    let (mut world, invoice) = create_with_invoice();
    close_with_vendor_consent(&mut world);
    world.reboot(VENDOR);
    world.deliver_matching(|packet| packet.receiver == CUSTOMER);
    let answers = world.take_packets(|it| matches!(it.get_message(), Message::FinalRanks(_)));
    world.drop_packets();
    world.reboot(VENDOR);
    world.run_until_stable(|packet| !packet.involves(CUSTOMER)).unwrap();
    world.deliver(&answers[0]);
    assert_eq!(world.get_invoice_status(VENDOR, invoice), Some(InvoiceStatus::Checking));
}

/// A known issue (`journal/bugs/refund-beside-frozen-channel.md`).
#[test]
#[should_panic(expected = "the invoice is final")]
fn unpaid_invoice_is_final_although_the_closed_peer_has_lost_its_store() {
    let (mut world, invoice) = create_with_invoice();
    close_with_vendor_consent(&mut world);
    world.wipe(CUSTOMER);
    world.sync_ledger(CUSTOMER);
    world.reboot(VENDOR);
    assert!(!is_checking_after_contact(&mut world, invoice), "the invoice is final");
}

#[test]
fn unpaid_invoice_is_final_although_neither_end_has_seen_the_payout() {
    let (mut world, invoice) = create_with_invoice();
    world.pay(&[CUSTOMER, VENDOR], AMOUNT);
    world.drop_packets();
    world.close_channel(VENDOR, CUSTOMER, true);
    world.sync_ledger(VENDOR);
    world.sync_ledger(CUSTOMER);
    world.drop_packets();
    [CUSTOMER, VENDOR].into_iter().for_each(|node| world.reboot(node));
    assert!(!is_checking_after_contact(&mut world, invoice), "the invoice is final");
}

/// Whether the invoice stays `Checking` if the vendor forces the close after `prepare`, reboots, and only the
/// customer sees the payout.
fn is_checking_after_forced_close(prepare: impl FnOnce(&mut World)) -> bool {
    let (mut world, invoice) = create_with_invoice();
    prepare(&mut world);
    world.drop_packets();
    world.close_channel(VENDOR, CUSTOMER, true);
    world.sync_ledger(VENDOR);
    [VENDOR, CUSTOMER].into_iter().for_each(|node| world.reboot(node));
    world.drop_packets();
    crate::filings::pass_intervals(&mut world, 2, &[CUSTOMER]);
    assert!(matches!(world.get_channel(CUSTOMER, VENDOR).phase, ChannelPhase::Closed { .. }));
    is_checking_after_contact(&mut world, invoice)
}

#[test]
fn unpaid_invoice_is_final_after_a_forced_close_of_an_idle_channel() {
    assert!(!is_checking_after_forced_close(|_| {}));
}

#[test]
fn unpaid_invoice_is_final_although_the_closed_channel_has_a_pending_lock() {
    let is_checking = is_checking_after_forced_close(|world| {
        world.pay(&[OTHER_PEER, VENDOR, CUSTOMER], AMOUNT);
        world.deliver_channel_messages();
    });
    assert!(!is_checking, "the invoice is final");
}

#[test]
fn unpaid_invoice_is_final_although_a_signature_of_the_closed_peer_was_not_delivered() {
    let is_checking = is_checking_after_forced_close(|world| {
        world.pay(&[CUSTOMER, VENDOR], AMOUNT);
    });
    assert!(!is_checking, "the invoice is final");
}

/// The image precedes a lock that the vendor takes, and whose countersignature the customer never gets.
/// The ledger then pays the lock, which only the lost disk sees.
fn restore_after_payment_at_the_ledger(world: &mut World, invoice: Option<InvoiceId>) {
    world.pay_invoice(&[CUSTOMER, VENDOR], AMOUNT, invoice);
    world.deliver_matching(|packet| packet.sender == CUSTOMER || !packet.is_channel_message());
    world.drop_packets();
    world.close_channel(VENDOR, CUSTOMER, true);
    for node in [VENDOR, CUSTOMER, VENDOR] {
        world.sync_ledger(node);
    }
    world.drop_packets();
    assert_eq!(world.count_sales(PAYMENT), 1);
    world.restore(VENDOR);
}

#[test]
fn invoice_that_the_ledger_has_paid_to_a_lost_disk_stays_checking() {
    let (mut world, invoice) = create_with_invoice();
    restore_after_payment_at_the_ledger(&mut world, Some(invoice));
    assert!(is_checking_after_contact(&mut world, invoice));
}

#[test]
fn unknown_lock_without_an_invoice_leaves_the_history_unverified() {
    let (mut world, invoice) = create_with_invoice();
    restore_after_payment_at_the_ledger(&mut world, None);
    assert!(!is_checking_after_contact(&mut world, invoice));
    assert_eq!(world.get_engine(VENDOR).get_history_state(), HistoryState::Unverified);
}
