//! What a funder keeps for a beneficiary that is absent or has lost its disk (V7, V15).

use meshpay_conformance::{Kind, LEDGER_SYNC_INTERVAL, World};
use meshpay_protocol::{HistoryState, InvoiceId};

use crate::funding::{BENEFICIARY, ENDS, FUNDER, RELAY, create_open, is_direct, save_voucher};
use crate::voucher_recovery::get_invoice_status;

#[test]
fn record_with_a_claim_finishes_after_the_claim_expiry_without_the_beneficiary() {
    let mut world = create_open(3);
    save_voucher(&mut world, 4);
    world.drop_packets();
    for _ in 0..6 {
        world.advance_time(LEDGER_SYNC_INTERVAL);
        world.reboot(FUNDER);
        [RELAY, FUNDER].into_iter().for_each(|node| world.sync_ledger(node));
        world.run_until_stable(|packet| !packet.involves(BENEFICIARY)).unwrap();
    }
    assert_eq!(world.get_engine(FUNDER).get_history_state(), HistoryState::Complete);
    world.retransmit(FUNDER);
    assert!(!world.get_packets().iter().any(is_direct));
    assert_eq!(world.assert_heals(), [-4, 0, 4]);
}

#[test]
fn lost_receipt_is_returned_from_behind_300_history_entries() {
    let mut world = create_open(3);
    let invoice = world.create_invoice(BENEFICIARY, 4);
    world.back_up(BENEFICIARY);
    world.pay_by_voucher(ENDS, 4, Some(invoice));
    world.deliver_all();
    for _ in 0..300 {
        world.start_payment([FUNDER, RELAY], 1, None);
    }
    world.advance_time(meshpay_conformance::TIMEOUT);
    world.restore(BENEFICIARY);
    world.run_until_stable(|_| true).unwrap();
    assert_eq!(get_invoice_status(&world, invoice), "paid");
}

#[test]
fn lost_returned_receipt_is_sent_again() {
    for rebooted_nodes in [&[][..], &[FUNDER], &[BENEFICIARY], &ENDS] {
        let mut world = create_open(3);
        let invoice = world.create_invoice(BENEFICIARY, 4);
        world.back_up(BENEFICIARY);
        world.pay_by_voucher(ENDS, 4, Some(invoice));
        world.deliver_all();
        world.restore(BENEFICIARY);
        world.run_until_stable(|packet| packet.get_kind() != crate::Kind::ReturnedReceipt).unwrap();
        rebooted_nodes.iter().for_each(|node| world.reboot(*node));
        world.run_until_stable(|_| true).unwrap();
        assert_eq!(get_invoice_status(&world, invoice), "paid", "the vendor shows the sale");
        world.retransmit(FUNDER);
        assert!(world.get_packets().is_empty(), "the acknowledgement ends the retransmission");
    }
}

/// The beneficiary has lost an unredeemed voucher that paid the returned invoice.
fn create_lost_voucher() -> (meshpay_conformance::World, meshpay_protocol::InvoiceId) {
    let mut world = create_open(3);
    let invoice = world.create_invoice(BENEFICIARY, 4);
    world.back_up(BENEFICIARY);
    world.pay_by_voucher(ENDS, 4, Some(invoice));
    world.deliver_matching(is_direct);
    world.drop_packets();
    world.restore(BENEFICIARY);
    (world, invoice)
}

#[test]
fn returned_receipt_is_taken_although_its_lock_is_dropped_before_it_arrives() {
    let (mut world, invoice) = create_lost_voucher();
    let is_delivered =
        |packet: &meshpay_conformance::Packet| packet.get_kind() != crate::Kind::ReturnedReceipt;
    world.run_until_stable(|packet| is_direct(packet) && is_delivered(packet)).unwrap();
    world.close_reservation(FUNDER, 0);
    world.run_until_stable(is_delivered).unwrap();
    assert_eq!(world.compute_gain(BENEFICIARY), 4);
    // The relay's next list drops the ended lock.
    world.pay(&[RELAY, BENEFICIARY], 1);
    world.run_until_stable(is_delivered).unwrap();
    assert!(world.list_funding_locks(RELAY, BENEFICIARY).is_empty());
    world.reboot(FUNDER);
    world.run_until_stable(|_| true).unwrap();
    assert_eq!(get_invoice_status(&world, invoice), "paid", "the vendor shows the sale");
    world.retransmit(FUNDER);
    assert!(world.get_packets().is_empty(), "the acknowledgement ends the retransmission");
}

#[test]
fn receipt_that_returns_within_the_margin_is_repeated_until_its_claim_is_redeemed() {
    let (mut world, invoice) = create_lost_voucher();
    world.run_until_stable(|packet| !is_direct(packet)).unwrap();
    let is_delivered =
        |packet: &meshpay_conformance::Packet| packet.get_kind() != crate::Kind::ReturnedReceipt;
    world.advance_time(61 * meshpay_conformance::DAY);
    world.run_until_stable(|packet| is_direct(packet) && is_delivered(packet)).unwrap();
    world.retransmit(FUNDER);
    world.deliver_one(FUNDER, crate::Kind::ReturnedReceipt);
    assert_ne!(get_invoice_status(&world, invoice), "paid");
    world.deliver_matching(is_direct);
    world.run_until_stable(|_| true).unwrap();
    assert_eq!(world.compute_gain(BENEFICIARY), 4);
    assert_eq!(get_invoice_status(&world, invoice), "paid", "the vendor shows the sale");
    world.retransmit(FUNDER);
    assert!(world.get_packets().is_empty(), "the acknowledgement ends the retransmission");
}

#[test]
fn receipt_is_returned_although_the_vendor_reboots_with_the_claim_of_its_last_hop() {
    let mut world = create_open(3);
    let invoice = world.create_invoice(BENEFICIARY, 4);
    world.back_up(BENEFICIARY);
    world.pay_by_voucher(ENDS, 4, Some(invoice));
    world.run_until_stable(|_| true).unwrap();
    world.restore(BENEFICIARY);
    world.run_until_stable(|packet| !packet.involves(FUNDER)).unwrap();
    assert_eq!(get_invoice_status(&world, invoice), "unknown");
    world.reboot(BENEFICIARY);
    world.run_until_stable(|_| true).unwrap();
    assert_eq!(get_invoice_status(&world, invoice), "paid");
}

/// Returns a world in which a restored vendor lacks the receipt of the returned invoice, and the funder
/// repeats its close request.
fn create_closing_with_lost_receipt() -> (World, InvoiceId) {
    let mut world = create_open(3);
    let invoice = world.create_invoice(BENEFICIARY, 4);
    world.back_up(BENEFICIARY);
    world.pay_by_voucher(ENDS, 4, Some(invoice));
    world.run_until_stable(|_| true).unwrap();
    assert_eq!(get_invoice_status(&world, invoice), "paid");
    world.close_reservation(FUNDER, 0);
    world.run_until_stable(|packet| !packet.involves(BENEFICIARY)).unwrap();
    world.restore(BENEFICIARY);
    world.run_until_stable(|packet| !packet.involves(FUNDER)).unwrap();
    // The funder's close request arrives before the beneficiary repeats its query.
    world.drop_packets();
    world.retransmit(FUNDER);
    (world, invoice)
}

#[test]
fn lost_receipt_is_returned_although_the_funder_has_closed_the_reservation() {
    let (mut world, invoice) = create_closing_with_lost_receipt();
    world.deliver_all();
    world.run_until_stable(|_| true).unwrap();
    assert_eq!(get_invoice_status(&world, invoice), "paid", "the vendor shows the sale");
}

#[test]
fn query_for_lost_receipts_outlasts_the_lock_and_a_reboot() {
    let (mut world, invoice) = create_closing_with_lost_receipt();
    world.deliver_one(FUNDER, Kind::Funder);
    world.deliver_channel_messages();
    world.drop_packets();
    assert_eq!(world.get_engine(BENEFICIARY).iter_incoming_reservations().count(), 0);
    world.reboot(BENEFICIARY);
    world.run_until_stable(|_| true).unwrap();
    assert_eq!(get_invoice_status(&world, invoice), "paid");
    assert_eq!(world.assert_heals(), [-4, 0, 4]);
}

#[test]
fn query_for_lost_receipts_ends_at_a_funder_without_a_record() {
    let (mut world, _) = create_closing_with_lost_receipt();
    world.deliver_one(FUNDER, Kind::Funder);
    world.drop_packets();
    world.wipe(FUNDER);
    world.run_until_stable(is_direct).unwrap();
    world.drop_packets();
    world.retransmit(BENEFICIARY);
    assert!(!world.get_packets().iter().any(|packet| packet.get_kind() == Kind::Beneficiary));
}
