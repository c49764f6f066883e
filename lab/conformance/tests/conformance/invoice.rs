//! The status of an invoice at its payee (P13), and its payment at its payer.

use meshpay_conformance::{HOLD_DURATION, Status, TIMEOUT};
use meshpay_protocol::InvoiceStatus::{self, Cancelled, Checking, Expired, Open, Unknown};
use meshpay_protocol::{InvoiceId, ReleaseCause};

use crate::*;

/// The payer has committed to an invoice, and the secret is in flight.
fn create_committed_invoice() -> (World, InvoiceId) {
    let mut world = create_line();
    let id = world.create_invoice(PAYEE, AMOUNT);
    world.back_up(PAYEE);
    world.pay_invoice(&PATH, AMOUNT, Some(id));
    world.deliver_matching(|packet| packet.get_kind() != Kind::Secret);
    (world, id)
}

fn get_status(world: &World, id: InvoiceId) -> InvoiceStatus {
    world.get_invoice_status(PAYEE, id).expect("the payee has a record")
}

#[test]
fn invoice_with_a_committed_payer_is_checking_until_it_is_paid() {
    let faults: [fn(&mut World); 2] =
        [|world| world.reboot(PAYEE), |world| world.advance_time(TIMEOUT)];
    for fault in faults {
        let (mut world, id) = create_committed_invoice();
        assert_eq!(get_status(&world, id), Open);
        fault(&mut world);
        assert_eq!(get_status(&world, id), Checking);
        world.deliver_channel_messages();
        assert_eq!(get_status(&world, id), Checking);
        assert_eq!(world.assert_heals(), PAID);
        assert_eq!(get_status(&world, id).as_str(), "paid");
    }
}

#[test]
fn invoice_of_a_vanished_payer_expires_once_its_release_is_countersigned() {
    let (mut world, id) = create_committed_invoice();
    world.advance_time(HOLD_DURATION);
    assert_eq!(get_status(&world, id), Checking);
    world.exchange(RELAY_2, PAYEE);
    assert_eq!(get_status(&world, id), Expired);
    assert_eq!(world.assert_heals(), REFUNDED);
}

#[test]
fn invoice_of_an_earlier_boot_expires_once_the_channels_have_resumed_and_stays_so() {
    let mut world = create_line();
    let id = world.create_invoice(PAYEE, AMOUNT);
    world.reboot(PAYEE);
    assert_eq!(get_status(&world, id), Checking);
    world.deliver_all();
    assert_eq!(get_status(&world, id), Expired);
    world.reboot(PAYEE);
    assert_eq!(get_status(&world, id), Expired);
    world.cancel_invoice(PAYEE, id);
    assert_eq!(get_status(&world, id), Expired);
}

#[test]
fn restored_payee_does_not_call_a_paid_invoice_expired() {
    let (mut world, id) = create_committed_invoice();
    world.deliver_all();
    // The list of the next payment drops the settled lock.
    world.pay(&[RELAY_2, PAYEE], 1);
    world.deliver_all();
    world.restore(PAYEE);
    assert_eq!(get_status(&world, id), Checking);
    for _ in 0..2 {
        world.deliver_all();
        assert_eq!(get_status(&world, id), Unknown);
        world.reboot(PAYEE);
    }
}

#[test]
fn cancelled_invoice_is_refused() {
    let mut world = create_line();
    let id = world.create_invoice(PAYEE, AMOUNT);
    world.cancel_invoice(PAYEE, id);
    assert_eq!(get_status(&world, id), Cancelled);
    world.pay_invoice(&PATH, AMOUNT, Some(id));
    assert_eq!(world.assert_heals(), REFUNDED);
    assert_eq!(world.get_causes(PAYMENT), [ReleaseCause::InvoiceCancelled]);
}

#[test]
fn cancel_and_secret_are_decided_by_their_order() {
    let (mut world, id) = create_committed_invoice();
    let mut secret_first = world.clone();
    world.cancel_invoice(PAYEE, id);
    assert_eq!(get_status(&world, id), Checking);
    assert_eq!(world.assert_heals(), REFUNDED);
    assert_eq!(get_status(&world, id), Cancelled);

    secret_first.deliver_one(PAYER, Kind::Secret);
    secret_first.cancel_invoice(PAYEE, id);
    assert_eq!(get_status(&secret_first, id), Checking);
    assert_eq!(secret_first.assert_heals(), PAID);
}

#[test]
fn payer_starts_no_second_payment_of_an_invoice() {
    let (mut world, id) = create_committed_invoice();
    let while_running = world.pay_invoice(&PATH, AMOUNT, Some(id));
    world.deliver_all();
    world.reboot(PAYER);
    let after_saved = world.pay_invoice(&PATH, AMOUNT, Some(id));
    let statuses = [PAYMENT, while_running, after_saved].map(|index| world.get_status(index));
    assert_eq!(statuses, [Some(Status::Saved), None, None]);
}

#[test]
fn payer_pays_an_invoice_again_after_a_failure() {
    let mut world = create_line();
    let id = world.create_invoice_for(PAYEE, AMOUNT, 2 * TIMEOUT);
    world.start_payment([PAYER, PAYEE], AMOUNT, Some(id));
    world.advance_time(TIMEOUT);
    world.pay_invoice(&PATH, AMOUNT, Some(id));
    assert_eq!(world.assert_heals(), PAID);
}
