//! Replacement invoices, and receipts that return to their payee (V15).

use meshpay_conformance::{Kind, Status, World};
use meshpay_protocol::message::CompactReceipt;
use meshpay_protocol::{InvoiceId, Message, Receipt};

use crate::funding::*;
use crate::voucher::{assert_saved, commit_voucher, resume_channels};
use crate::voucher_recovery::get_invoice_status;

const CENTS: u64 = 2;

fn replace_invoice(world: &mut World, id: InvoiceId) -> InvoiceId {
    world.replace_invoice(BENEFICIARY, id, CENTS)
}

#[test]
fn invoice_that_a_lost_disk_took_is_neither_expired_nor_paid_twice() {
    for lose_disk in [World::restore, World::wipe] {
        let mut world = create_open(3);
        let invoices = [(); 2].map(|()| world.create_invoice(BENEFICIARY, CENTS));
        world.back_up(BENEFICIARY);
        for invoice in invoices {
            world.pay_by_voucher(ENDS, CENTS, Some(invoice));
            world.deliver_matching(is_direct);
        }
        world.drop_packets();
        lose_disk(&mut world, BENEFICIARY);
        resume_channels(&mut world);
        let replacement = replace_invoice(&mut world, invoices[0]);
        assert_eq!(get_invoice_status(&world, replacement), "open");
        let payment = world.pay_by_voucher(ENDS, CENTS, Some(replacement));
        assert_eq!(world.get_status(payment), None);
        world.deliver_one(FUNDER, Kind::ReturnedReceipt);
        assert_eq!(
            [invoices[0], replacement].map(|id| get_invoice_status(&world, id)),
            ["paid", "cancelled"]
        );
        assert_eq!(replace_invoice(&mut world, replacement), invoices[0]);
        assert_saved(&mut world, 0, &[-4, 0, 4]);
        assert_eq!(get_invoice_status(&world, invoices[1]), "paid");
    }
}

#[test]
fn unpaid_sale_finishes_while_a_funder_is_away() {
    let mut world = create_open(4);
    let original = world.create_invoice(BENEFICIARY, CENTS);
    world.reboot(BENEFICIARY);
    resume_channels(&mut world);
    let replacement = replace_invoice(&mut world, original);
    assert_eq!(replace_invoice(&mut world, original), replacement);
    world.pay_invoice(&[3, BENEFICIARY], CENTS, Some(replacement));
    world.deliver_all();
    assert_eq!(
        [original, replacement].map(|id| get_invoice_status(&world, id)),
        ["checking", "paid"]
    );
    assert_saved(&mut world, 0, &[0, 0, 2, -2]);
    assert_eq!(get_invoice_status(&world, original), "expired");
}

#[test]
fn committed_wallet_continues_only_its_payment_through_two_replacements() {
    let mut world = create_open(3);
    let original = world.create_invoice(BENEFICIARY, CENTS);
    world.reboot(BENEFICIARY);
    resume_channels(&mut world);
    let first = replace_invoice(&mut world, original);
    commit_voucher(&mut world, CENTS, Some(first));
    world.reboot(BENEFICIARY);
    let second = replace_invoice(&mut world, first);
    let payment = world.pay_by_voucher(ENDS, CENTS, Some(second));
    assert_eq!(world.get_status(payment), None);
    world.run_until_stable(|_| true).unwrap();
    let statuses = [original, first, second].map(|id| get_invoice_status(&world, id));
    assert_eq!(statuses, ["expired", "paid", "cancelled"]);
    assert_saved(&mut world, 0, &[-2, 0, 2]);
}

#[test]
fn pending_payment_of_the_original_gives_way_to_the_replacement() {
    let mut world = create_open(3);
    let original = world.create_invoice(BENEFICIARY, CENTS);
    world.pay_by_voucher(ENDS, CENTS, Some(original));
    world.reboot(BENEFICIARY);
    resume_channels(&mut world);
    let replacement = replace_invoice(&mut world, original);
    world.pay_by_voucher(ENDS, CENTS, Some(replacement));
    assert_eq!(world.get_status(0), Some(Status::Failed));
    assert_saved(&mut world, 1, &[-2, 0, 2]);
}

#[test]
fn receipt_of_a_payment_along_a_route_shows_its_invoice_as_paid() {
    let mut world = create_open(3);
    let original = world.create_invoice(BENEFICIARY, CENTS);
    world.back_up(BENEFICIARY);
    world.pay_invoice(&FUNDING_PATH, CENTS, Some(original));
    world.deliver_all();
    // The next list drops the settled lock.
    world.pay(&FUNDING_PATH, 1);
    world.deliver_all();
    world.restore(BENEFICIARY);
    let replacement = replace_invoice(&mut world, original);
    world.pay_invoice(&FUNDING_PATH, CENTS, Some(replacement));
    world.deliver_matching(is_direct);
    assert_eq!(
        [original, replacement].map(|id| get_invoice_status(&world, id)),
        ["paid", "cancelled"]
    );
    assert_saved(&mut world, 0, &[-5, 2, 3]);
}

#[test]
fn receipt_that_the_payer_signed_pays_nothing() {
    let mut world = create_open(3);
    let invoice = world.create_invoice(BENEFICIARY, CENTS);
    let (_, terms, _) = world.forge_lock_with(&ENDS, CENTS, 1, |it| it.invoice_id = Some(invoice));
    let receipt = CompactReceipt::new(&Receipt::sign(world.get_identity(FUNDER), terms));
    world.deliver_forged(FUNDER, BENEFICIARY, Message::ReturnedReceipt(receipt));
    assert_eq!(get_invoice_status(&world, invoice), "open");
}

#[test]
fn receipt_of_a_part_cancels_the_replacement_and_shows_nothing_as_paid() {
    let mut world = create_open(3);
    let original = world.create_invoice(BENEFICIARY, CENTS);
    world.back_up(BENEFICIARY);
    let payment = world.start_payment(ENDS, CENTS, Some(original));
    (0..CENTS).for_each(|_| world.start_part(payment, &FUNDING_PATH, 1));
    world.deliver_all();
    assert_eq!(world.get_status(payment), Some(Status::Saved));
    world.restore(BENEFICIARY);
    let replacement = replace_invoice(&mut world, original);
    world.pay_invoice(&FUNDING_PATH, CENTS, Some(replacement));
    world.deliver_one(FUNDER, Kind::ReturnedReceipt);
    assert_eq!(
        [original, replacement].map(|id| get_invoice_status(&world, id)),
        ["checking", "cancelled"]
    );
}

#[test]
fn sale_is_paid_once_although_the_vendor_loses_a_replacement() {
    for (paid_index, replaced_index) in [(0, 1), (1, 0), (1, 1)] {
        for lose_disk in [World::restore, World::wipe] {
            let mut world = create_open(3);
            let original = world.create_invoice(BENEFICIARY, CENTS);
            world.back_up(BENEFICIARY);
            let mut ids = vec![original];
            for index in 0..2 {
                if index == paid_index {
                    world.pay_by_voucher(ENDS, CENTS, Some(ids[index]));
                    world.deliver_matching(is_direct);
                    assert_eq!(world.get_status(0), Some(Status::Saved));
                }
                world.drop_packets();
                lose_disk(&mut world, BENEFICIARY);
                resume_channels(&mut world);
                ids.push(replace_invoice(&mut world, ids[index.min(replaced_index)]));
            }
            let payment = world.pay_by_voucher(ENDS, CENTS, Some(ids[2]));
            assert_eq!(world.get_status(payment), None);
            world.deliver_one(FUNDER, Kind::ReturnedReceipt);
            assert_eq!(get_invoice_status(&world, ids[2]), "cancelled");
            assert_eq!(replace_invoice(&mut world, ids[2]), ids[paid_index]);
        }
    }
}
