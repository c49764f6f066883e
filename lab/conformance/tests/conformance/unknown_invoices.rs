//! A funder that has lost its store cannot show that an invoice is unpaid (V15h).

use meshpay_conformance::{NodeIndex, Status, World};
use meshpay_protocol::{HistoryState, InvoiceId, InvoiceStatus};

use crate::filings::pass_intervals;
use crate::funding::{BENEFICIARY, FUNDER, FUNDING_PATH, create_open, is_direct};

type Restart = fn(&mut World, NodeIndex);

/// Both ends have a backup from before the voucher that pays the invoice. It is not redeemed.
fn create_paid_invoice() -> (World, InvoiceId) {
    let mut world = create_open(3);
    let invoice = world.create_invoice(BENEFICIARY, 4);
    [FUNDER, BENEFICIARY].into_iter().for_each(|node| world.back_up(node));
    let payment = world.pay_by_voucher([FUNDER, BENEFICIARY], 4, Some(invoice));
    world.run_until_stable(is_direct).unwrap();
    assert_eq!((world.get_status(payment), world.count_sales(payment)), (Some(Status::Saved), 1));
    world.drop_packets();
    (world, invoice)
}

#[test]
fn paid_invoice_does_not_expire_after_lost_disks_at_both_ends_of_its_reservation() {
    for lose_funder_disk in [World::wipe, World::restore_files] as [Restart; 2] {
        for lose_vendor_disk in [World::restore, World::restore_files] as [Restart; 2] {
            for has_funder_resumed in [false, true] {
                let (mut world, invoice) = create_paid_invoice();
                lose_funder_disk(&mut world, FUNDER);
                if has_funder_resumed {
                    world.run_until_stable(|packet| !packet.involves(BENEFICIARY)).unwrap();
                    world.reboot(FUNDER);
                }
                world.drop_packets();
                for restart in [lose_vendor_disk, World::reboot] {
                    restart(&mut world, BENEFICIARY);
                    world.run_until_stable(|_| true).unwrap();
                    let status = world.get_invoice_status(BENEFICIARY, invoice);
                    assert_eq!(status, Some(InvoiceStatus::Unknown));
                }
            }
        }
    }
}

#[test]
fn funder_without_its_store_affects_only_the_invoices_that_wait_for_it() {
    for (restart_funder, expected) in
        [(World::reboot as Restart, InvoiceStatus::Expired), (World::wipe, InvoiceStatus::Unknown)]
    {
        let mut world = create_open(3);
        let earlier = world.create_invoice(BENEFICIARY, 4);
        restart_funder(&mut world, FUNDER);
        world.drop_packets();
        world.reboot(BENEFICIARY);
        let later = world.create_invoice(BENEFICIARY, 4);
        world.run_until_stable(|_| true).unwrap();
        let statuses = [earlier, later].map(|id| world.get_invoice_status(BENEFICIARY, id));
        assert_eq!(statuses, [Some(expected), Some(InvoiceStatus::Open)]);
        assert_eq!(world.get_engine(BENEFICIARY).get_history_state(), HistoryState::Complete);
    }
}

#[test]
fn reservation_from_after_the_loss_lets_an_invoice_expire() {
    let mut world = World::new(&meshpay_conformance::Setup::build_line(3));
    world.wipe(FUNDER);
    world.run_until_stable(|_| true).unwrap();
    world.reserve(&FUNDING_PATH, 10);
    world.deliver_all();
    let invoice = world.create_invoice(BENEFICIARY, 4);
    [FUNDER, BENEFICIARY].into_iter().for_each(|node| world.reboot(node));
    world.run_until_stable(|_| true).unwrap();
    assert_eq!(world.get_invoice_status(BENEFICIARY, invoice), Some(InvoiceStatus::Expired));
}

/// With and without `is_paid`, every node has the same store when the late peer shows the funder its earlier loss.
#[test]
fn loss_that_a_later_boot_of_the_funder_detects_makes_an_invoice_unknown() {
    const LATE_PEER: NodeIndex = 3;
    for (has_funder_restarted, is_paid, expected) in [
        (false, false, InvoiceStatus::Expired),
        (true, false, InvoiceStatus::Unknown),
        (true, true, InvoiceStatus::Unknown),
    ] {
        let setup = meshpay_conformance::Setup::build_graph(&[[0, 1], [1, 2], [0, LATE_PEER]]);
        let mut world = World::new(&setup);
        world.pay(&[FUNDER, LATE_PEER], 1);
        world.deliver_all();
        world.wipe(FUNDER);
        world.run_until_stable(|packet| !packet.involves(LATE_PEER)).unwrap();
        world.reserve(&FUNDING_PATH, 10);
        world.run_until_stable(|packet| !packet.involves(LATE_PEER)).unwrap();
        let invoice = world.create_invoice(BENEFICIARY, 4);
        let mut restart = World::reboot as Restart;
        if is_paid {
            [FUNDER, BENEFICIARY].into_iter().for_each(|node| world.back_up(node));
            let payment = world.pay_by_voucher([FUNDER, BENEFICIARY], 4, Some(invoice));
            world.deliver_matching(is_direct);
            assert_eq!(world.get_status(payment), Some(Status::Saved));
            restart = World::restore;
        }
        world.drop_packets();
        if has_funder_restarted {
            restart(&mut world, FUNDER);
        }
        world.run_until_stable(|packet| !packet.involves(BENEFICIARY)).unwrap();
        world.drop_packets();
        restart(&mut world, BENEFICIARY);
        world.run_until_stable(|_| true).unwrap();
        assert_eq!(world.get_invoice_status(BENEFICIARY, invoice), Some(expected));
    }
}

/// The close request at the ledger is a signed type, which has no room for the mark.
#[test]
#[should_panic(expected = "the paid invoice has expired")]
fn paid_invoice_does_not_expire_although_the_funder_without_its_store_reaches_only_the_ledger() {
    let (mut world, invoice) = create_paid_invoice();
    world.wipe(FUNDER);
    world.restore(BENEFICIARY);
    world.run_until_stable(|it| !it.involves(FUNDER) || !it.involves(BENEFICIARY)).unwrap();
    pass_intervals(&mut world, 3, &FUNDING_PATH);
    let status = world.get_invoice_status(BENEFICIARY, invoice);
    assert_ne!(status, Some(InvoiceStatus::Expired), "the paid invoice has expired");
}
