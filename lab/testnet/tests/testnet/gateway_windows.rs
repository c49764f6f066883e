//! A kiosk's refills through a phone's connection, and after a reboot.

use std::time::Duration;

use meshpay_node::api::Request;
use meshpay_testnet::{DiskState, NodeIndex, TestNetwork};

use crate::known_issues::{create_setup, get_channel};
use crate::uplink::{fund_account, open_window};

const SECOND: Duration = Duration::from_secs(1);
const MINUTE: Duration = Duration::from_secs(60);
const HOUR: Duration = Duration::from_secs(3600);
const PAYER: NodeIndex = 0;
const KIOSK: NodeIndex = 1;
const VENDOR: NodeIndex = 2;
const GATEWAY: NodeIndex = 3;
const VENDOR_CENTS: u64 = 2000;

/// Starts a town in which every node reaches the ledger, and the kiosk has 500.00 for refills.
fn start_online_town(kiosks: &[NodeIndex]) -> TestNetwork {
    let channels =
        [([PAYER, KIOSK], 9000), ([KIOSK, VENDOR], VENDOR_CENTS), ([GATEWAY, KIOSK], 1000)];
    let mut network = create_setup(&channels, kiosks).start();
    fund_account(&mut network, KIOSK, 50_000);
    for node in [PAYER, KIOSK, VENDOR, GATEWAY] {
        network.set_ledger_reachable(node, true);
        network.send_request(node, Request::SyncLedger).unwrap();
    }
    network.advance_time(MINUTE);
    network
}

/// Disconnects `nodes` from the ledger for 10 minutes and from then on.
fn start_outage(network: &mut TestNetwork, nodes: &[NodeIndex]) {
    nodes.iter().for_each(|node| network.set_ledger_reachable(*node, false));
    if nodes.contains(&GATEWAY) {
        network.send_request(GATEWAY, Request::SyncLedger).unwrap_err();
    }
    network.advance_time(10 * MINUTE);
}

fn is_refilled(network: &mut TestNetwork) -> bool {
    get_channel(network, [KIOSK, VENDOR]).deposits.own.0 > VENDOR_CENTS
}

/// `journal/bugs/online-phone-is-no-gateway.md`
#[test]
fn phone_that_keeps_its_connection_into_an_outage_is_found_as_a_gateway() {
    let [control, actual] = [4, 3].map(|offline_count| {
        let mut network = start_online_town(&[KIOSK]);
        start_outage(&mut network, &[PAYER, KIOSK, VENDOR, GATEWAY][..offline_count]);
        network.pay_invoice(PAYER, VENDOR, VENDOR_CENTS);
        network.set_ledger_reachable(GATEWAY, true);
        network.send_request(GATEWAY, Request::SyncLedger).unwrap();
        network.advance_time(HOUR);
        is_refilled(&mut network)
    });
    assert!(control);
    assert!(actual, "the kiosk has not found the online phone");
}

/// `journal/bugs/one-sync-through-a-phone-gateway.md`
#[test]
fn kiosk_refills_during_the_long_window_of_a_phone() {
    let [control, actual] = [&[KIOSK, GATEWAY][..], &[KIOSK]].map(|kiosks| {
        let mut network = start_online_town(kiosks);
        start_outage(&mut network, &[PAYER, KIOSK, VENDOR, GATEWAY]);
        let start_time = network.get_now().wall;
        network.set_ledger_reachable(GATEWAY, true);
        network.send_request(GATEWAY, Request::SyncLedger).unwrap();
        network
            .wait_until("the kiosk has a view", |it| it.get_info(KIOSK).ledger_time >= start_time);
        network.advance_time(20 * SECOND);
        network.pay_invoice(PAYER, VENDOR, VENDOR_CENTS);
        network.advance_time(HOUR);
        is_refilled(&mut network)
    });
    assert!(control);
    assert!(actual, "the kiosk has not synced again in the phone's window");
}

/// `journal/bugs/reboot-hides-an-outage-from-refills.md`
#[test]
fn kiosk_refills_in_a_window_that_follows_its_reboot() {
    let [control, actual] = [false, true].map(|has_rebooted| {
        let mut network = start_online_town(&[KIOSK, GATEWAY]);
        start_outage(&mut network, &[PAYER, KIOSK, VENDOR, GATEWAY]);
        network.pay_invoice(PAYER, VENDOR, VENDOR_CENTS);
        network.advance_time(10 * MINUTE);
        if has_rebooted {
            network.restart_node(KIOSK, DiskState::Intact);
        }
        network.advance_time(10 * SECOND);
        open_window(&mut network, GATEWAY);
        network.advance_time(5 * MINUTE);
        is_refilled(&mut network)
    });
    assert!(control);
    assert!(actual, "the rebooted kiosk has skipped the window");
}

#[test]
fn kiosk_that_boots_with_its_connection_after_an_outage_refills() {
    let mut network = start_online_town(&[KIOSK, GATEWAY]);
    start_outage(&mut network, &[PAYER, KIOSK, VENDOR, GATEWAY]);
    network.pay_invoice(PAYER, VENDOR, VENDOR_CENTS);
    network.stop_node(KIOSK);
    network.set_ledger_reachable(KIOSK, true);
    network.restart_node(KIOSK, DiskState::Intact);
    network.advance_time(MINUTE);
    assert!(is_refilled(&mut network));
}

/// The kiosk was off when the outage began. It refills only once its connection has failed for 2 minutes.
#[test]
fn kiosk_that_boots_in_a_window_refills_when_its_loss_becomes_an_outage() {
    for is_connection_back in [false, true] {
        let mut network = start_online_town(&[KIOSK, GATEWAY]);
        network.pay_invoice(PAYER, VENDOR, VENDOR_CENTS);
        network.set_ledger_reachable(KIOSK, false);
        network.restart_node(KIOSK, DiskState::Intact);
        network.advance_time(5 * SECOND);
        network.send_request(KIOSK, Request::SyncLedger).unwrap();
        network.advance_time(55 * SECOND);
        assert!(!is_refilled(&mut network));
        network.set_ledger_reachable(KIOSK, is_connection_back);
        network.advance_time(3 * MINUTE);
        assert_eq!(is_refilled(&mut network), !is_connection_back);
    }
}
