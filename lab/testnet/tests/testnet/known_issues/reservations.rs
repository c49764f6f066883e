//! Reservations that cannot pay when they are needed.

use super::*;

const PAYER: NodeIndex = 0;

#[test]
#[should_panic(expected = "the rebooted vendor refuses the reservation")]
fn rebooted_vendor_takes_reserved_money_while_its_kiosk_is_off() {
    let [kiosk, vendor] = [1, 2];
    let mut network = Setup::create_line(3).start();
    network.connect_nodes([PAYER, vendor]);
    network.open_reservation(PAYER, vendor, 1000);
    network.advance_time(10 * SECOND);
    network.stop_node(kiosk);
    network.pay_invoice(PAYER, vendor, 200);
    network.restart_node(vendor, DiskState::Intact);
    network.advance_time(MINUTE);
    let is_saved = try_payment(&mut network, [PAYER, vendor], 200);
    assert!(is_saved, "the rebooted vendor refuses the reservation");
}
