//! Which invoices wait for the funder of a lock that arrives in a resume (V15).

use meshpay_conformance::{DAY, Setup, World};
use meshpay_protocol::InvoiceStatus;

use crate::funding::*;
use crate::voucher::resume_channels;

#[test]
fn invoice_of_a_boot_without_a_resume_does_not_wait_for_an_absent_funder() {
    for has_second_boot in [false, true] {
        let mut world = World::new(&Setup::build_line(4));
        world.reboot(BENEFICIARY);
        let invoice = world.create_invoice(BENEFICIARY, 1);
        world.reserve(&FUNDING_PATH, CAPACITY);
        world.deliver_matching(|packet| !packet.involves(BENEFICIARY));
        world.drop_packets();
        world.reboot(BENEFICIARY);
        world.exchange(RELAY, BENEFICIARY);
        assert!(world.get_reservation(BENEFICIARY, 0).is_some());
        if has_second_boot {
            world.reboot(BENEFICIARY);
        }
        world.run_until_stable(|packet| !packet.involves(FUNDER)).unwrap();
        world.advance_time(DAY);
        let status = world.get_invoice_status(BENEFICIARY, invoice);
        assert_eq!(status, Some(InvoiceStatus::Expired));
    }
}

#[test]
fn copy_from_before_the_resume_does_not_deny_a_voucher() {
    let mut world = World::new(&Setup::build_line(3));
    world.reboot(BENEFICIARY);
    let invoice = world.create_invoice(BENEFICIARY, 1);
    world.back_up(BENEFICIARY);
    world.reserve(&FUNDING_PATH, CAPACITY);
    world.run_until_stable(|_| true).unwrap();
    world.pay_by_voucher(ENDS, 1, Some(invoice));
    world.deliver_matching(is_direct);
    assert!(matches!(world.get_invoice_status(BENEFICIARY, invoice), Some(InvoiceStatus::Paid(_))));
    world.drop_packets();
    world.restore(BENEFICIARY);
    resume_channels(&mut world);
    world.advance_time(DAY);
    assert_eq!(world.get_invoice_status(BENEFICIARY, invoice), Some(InvoiceStatus::Unknown));
}
