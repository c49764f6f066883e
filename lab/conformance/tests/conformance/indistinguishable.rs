//! Pairs of executions that a restarted payee cannot tell apart and that need different outcomes.

use meshpay_conformance::Status;
use meshpay_protocol::InvoiceStatus;

use crate::split::lock_part;
use crate::*;

/// The payer reaches the payee through each of two relays.
fn create_diamond() -> World {
    let channels = [[PAYER, RELAY_1], [PAYER, RELAY_2], [RELAY_1, PAYEE], [RELAY_2, PAYEE]];
    World::new(&Setup::build_graph(&channels))
}

/// Boots the payee from its backup, and lets all nodes but the first relay exchange their messages.
fn restore_without_first_relay(world: &mut World) {
    world.drop_packets();
    world.restore(PAYEE);
    world.run_until_stable(|packet| !packet.involves(RELAY_1)).unwrap();
}

/// `journal/decisions/incomplete-sets.md`
#[test]
fn connected_part_waits_since_a_lost_copy_may_have_settled_or_released_the_other() {
    let mut settled = create_diamond();
    let invoice = settled.create_invoice(PAYEE, AMOUNT);
    settled.start_payment([PAYER, PAYEE], AMOUNT, Some(invoice));
    (0..2).for_each(|index| lock_part(&mut settled, index));
    let secrets = settled.take_packet(PAYER, Kind::Secret);
    settled.back_up(PAYEE);
    let mut released = settled.clone();
    settled.deliver(&secrets);
    released.cancel_invoice(PAYEE, invoice);
    for world in [&mut settled, &mut released] {
        world.exchange(RELAY_1, PAYEE);
        restore_without_first_relay(world);
        assert_eq!(count_locks(world, PAYEE, RELAY_2), 1);
    }
    for node in [PAYER, RELAY_2, PAYEE] {
        assert!(settled.get_engine(node) == released.get_engine(node), "node {node} differs");
    }
    assert_eq!([settled.assert_heals(), released.assert_heals()], [PAID, REFUNDED]);
}

/// `journal/bugs/invoice-and-absent-peer.md`
#[test]
fn invoice_waits_since_the_absent_peer_may_have_paid_a_lost_copy() {
    let mut paid = create_diamond();
    paid.reboot(PAYEE);
    paid.run_until_stable(|packet| !packet.involves(RELAY_1)).unwrap();
    let invoice = paid.create_invoice(PAYEE, AMOUNT);
    paid.back_up(PAYEE);
    let mut unpaid = paid.clone();
    paid.pay_invoice(&[PAYER, RELAY_1, PAYEE], AMOUNT, Some(invoice));
    paid.run_until_stable(|packet| !packet.involves(RELAY_2)).unwrap();
    assert_eq!(paid.get_status(PAYMENT), Some(Status::Saved));
    for world in [&mut paid, &mut unpaid] {
        restore_without_first_relay(world);
        world.sync_ledger(PAYEE);
        assert_eq!(world.get_invoice_status(PAYEE, invoice), Some(InvoiceStatus::Checking));
    }
    for node in [RELAY_2, PAYEE] {
        assert!(paid.get_engine(node) == unpaid.get_engine(node), "node {node} differs");
    }
    assert_eq!([paid.assert_heals()[PAYEE], unpaid.assert_heals()[PAYEE]], [PAID[PAYEE], 0]);
}
