//! What channel peers do when they come into contact.

use std::time::Duration;

use meshpay_testnet::{DiskState, Setup};

const CUSTOMER: usize = 0;
const KIOSK: usize = 1;
const VENDOR: usize = 2;

#[test]
fn claim_is_redeemed_as_soon_as_the_channel_peer_is_in_reach() {
    // The absences cover a whole interval of the channel's poll.
    for absence_s in 30..40 {
        let mut network = Setup::create_line(3).start();
        network.open_reservation(CUSTOMER, VENDOR, 1000);
        network.connect_nodes([CUSTOMER, VENDOR]);
        network.disconnect_nodes([CUSTOMER, KIOSK]);
        network.disconnect_nodes([KIOSK, VENDOR]);
        network.advance_time(Duration::from_secs(30));
        network.pay_invoice(CUSTOMER, VENDOR, 500);
        network.disconnect_nodes([CUSTOMER, VENDOR]);
        network.advance_time(Duration::from_secs(absence_s));
        let balance = network.get_info(VENDOR).funds.balance;
        network.connect_nodes([KIOSK, VENDOR]);
        network.advance_time(Duration::from_secs(1));
        let redeemed_cents = network.get_info(VENDOR).funds.balance.0 - balance.0;
        assert_eq!(redeemed_cents, 500, "after an absence of {absence_s} s");
    }
}

#[test]
fn disk_image_that_no_peer_exposes_learns_its_later_channel_from_a_neighbor() {
    let mut network = Setup::create_line(3).start();
    network.stop_node(CUSTOMER);
    let mut image = network.copy_disk(KIOSK);
    let vendor_key = network.get_info(VENDOR).key;
    image.store = Default::default();
    image.channel_list.has_store = false;
    let channels = &mut image.channel_list.channels;
    channels.retain(|it| it.certificate.body.opening.find_side(&vendor_key).is_none());
    network.restart_node(KIOSK, DiskState::Image(image));
    network.advance_time(Duration::from_secs(2));
    assert_eq!(network.list_channels(KIOSK).len(), 2);
    network.pay_invoice(KIOSK, VENDOR, 100);
}
