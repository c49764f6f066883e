//! A lock that arrives in a resume: whether it is admitted (V2), and which invoices wait for its funder (V15).

use meshpay_conformance::{DAY, Setup, World};
use meshpay_protocol::{FundingLimits, InvoiceStatus, ReservationPhase};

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

/// Returns a world whose reservation takes more of the relay's funds than the beneficiary now admits.
fn create_above_limit(is_delivered: bool) -> World {
    let mut world = World::new(&Setup::build_line(3));
    world.back_up(BENEFICIARY);
    world.reserve(&FUNDING_PATH, CAPACITY);
    world.deliver_matching(|packet| is_delivered || !packet.involves(BENEFICIARY));
    world.drop_packets();
    world.set_funding_limits(
        BENEFICIARY,
        FundingLimits { max_funder_percent: 0, ..Default::default() },
    );
    world
}

#[test]
fn admission_limits_do_not_close_a_reservation_that_a_lost_store_has_accepted() {
    for lose_disk in [World::wipe, World::restore] {
        let mut world = create_above_limit(true);
        lose_disk(&mut world, BENEFICIARY);
        world.run_until_stable(|_| true).unwrap();
        assert_eq!(get_phase(&world, 0), Some(ReservationPhase::Open));
        save_voucher(&mut world, 4);
    }
}

#[test]
fn admission_limits_apply_to_a_lock_that_arrives_in_a_resume() {
    let mut world = create_above_limit(false);
    world.reboot(BENEFICIARY);
    world.run_until_stable(|_| true).unwrap();
    assert_eq!(get_phase(&world, 0), None);
}
