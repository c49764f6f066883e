//! Reservations that cannot pay when they are needed.

use meshpay_node::api::{PastPurchase, Request};

use super::*;

const PAYER: NodeIndex = 0;

#[test]
#[should_panic(expected = "every reservation expires within 10 days")]
fn prepare_renews_a_reservation_that_would_expire_during_the_outage() {
    let vendor = 2;
    let mut network = Setup::create_line(3).start();
    network.prepare_reservation(PAYER, vendor);
    skip_time(&mut network, 6 * DAY);
    network.advance_time(MINUTE);
    let purchases = vec![PastPurchase { payee: network.get_address(vendor), amount: Amount(300) }];
    network.send_request(PAYER, Request::Prepare { purchases, is_dry_run: false }).unwrap();
    network.advance_time(10 * MINUTE);
    let expiry = network.list_reservations(PAYER).iter().map(|view| view.expiry).max().unwrap();
    assert!(expiry > network.get_now().wall + 10 * DAY, "every reservation expires within 10 days");
}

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
