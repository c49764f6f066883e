//! Channels that carry only payments between their two ends.

use std::time::Duration;

use meshpay_base::NodeKind;
use meshpay_ledger::provision::ChannelPlan;
use meshpay_node::api::{CloseMode, PayRequest, Request, Response};
use meshpay_protocol::{
    Amount, ChannelPhase, ChannelView, HistoryState, IdUse, InvoiceStatus, NodeKey, PaymentStatus,
};
use meshpay_testnet::{DEPOSIT_CENTS, DiskState, NodeIndex, Setup, TestNetwork};

const CUSTOMER: NodeIndex = 0;
const KIOSK: NodeIndex = 1;
const VENDOR: NodeIndex = 2;
/// Has a channel only with the vendor.
const EMPLOYEE: NodeIndex = 3;
const PRIVATE_CENTS: u64 = 2000;
const MINUTE: Duration = Duration::from_secs(60);

/// Starts phones that each hear only the kiosk. The customer has a private channel with the vendor.
fn start_town(public_channels: &[[NodeIndex; 2]]) -> TestNetwork {
    let links = [CUSTOMER, VENDOR, EMPLOYEE].map(|phone| [phone, KIOSK]).into();
    let mut setup = Setup { links, ..Setup::create(4, public_channels) };
    setup.configs[VENDOR].kind = NodeKind::Phone;
    let deposits = [PRIVATE_CENTS, 0].map(Amount);
    setup.channels.push(ChannelPlan { nodes: [CUSTOMER, VENDOR], deposits, is_private: true });
    setup.start()
}

fn start_connected_town() -> TestNetwork {
    start_town(&[[CUSTOMER, KIOSK], [KIOSK, VENDOR]])
}

fn get_private_channel(network: &mut TestNetwork, node: NodeIndex) -> ChannelView {
    network.list_channels(node).into_iter().find(|channel| channel.is_private).unwrap()
}

#[test]
fn private_channel_resumes_when_its_ends_become_neighbors() {
    let mut network = start_connected_town();
    network.advance_time(10 * MINUTE);
    assert_eq!(get_private_channel(&mut network, CUSTOMER).phase, ChannelPhase::Resuming);
    network.connect_nodes([CUSTOMER, VENDOR]);
    network.advance_time(Duration::from_secs(1));
    for node in [CUSTOMER, VENDOR] {
        assert_eq!(get_private_channel(&mut network, node).phase, ChannelPhase::Open);
    }
}

#[test]
fn private_channel_pays_without_a_kiosk_after_either_end_reboots() {
    let mut network = start_connected_town();
    network.stop_node(KIOSK);
    network.connect_nodes([CUSTOMER, VENDOR]);
    for node in [VENDOR, CUSTOMER] {
        network.restart_node(node, DiskState::Intact);
        network.advance_time(Duration::from_secs(2));
        network.pay_invoice(CUSTOMER, VENDOR, 300);
    }
    assert_eq!(get_private_channel(&mut network, CUSTOMER).own_balance.0, PRIVATE_CENTS - 600);
}

#[test]
fn payment_resumes_a_private_channel_over_several_links() {
    let mut network = start_town(&[[KIOSK, VENDOR]]);
    for rebooted_node in [None, Some(VENDOR), Some(CUSTOMER)] {
        rebooted_node.inspect(|&node| network.restart_node(node, DiskState::Intact));
        network.advance_time(MINUTE);
        let start = network.get_now().monotonic;
        network.pay_invoice(CUSTOMER, VENDOR, 300);
        let duration = network.get_now().monotonic - start;
        assert!(duration < Duration::from_secs(3), "{duration:?} after {rebooted_node:?} rebooted");
    }
}

#[test]
fn payment_splits_between_a_private_channel_and_a_kiosk() {
    let mut network = start_connected_town();
    network.connect_nodes([CUSTOMER, VENDOR]);
    network.advance_time(MINUTE);
    network.pay_invoice(CUSTOMER, VENDOR, DEPOSIT_CENTS + PRIVATE_CENTS / 2);
}

#[test]
fn private_channel_is_part_of_no_other_route_or_balance() {
    let mut network = start_town(&[[KIOSK, VENDOR], [VENDOR, EMPLOYEE]]);
    network.connect_nodes([CUSTOMER, VENDOR]);
    network.advance_time(MINUTE);
    network.pay_invoice(CUSTOMER, VENDOR, 1000);
    network.advance_time(10 * MINUTE);
    for [payer, payee] in [[CUSTOMER, EMPLOYEE], [EMPLOYEE, CUSTOMER]] {
        let (_, invoice) = network.create_invoice(payee, 100);
        let request = network.build_pay_request(&invoice, None);
        let status = network.send_payment(payer, request).status;
        assert!(matches!(status, PaymentStatus::Failed { .. }), "{status:?}");
    }
    let funds = network.probe_funds(CUSTOMER);
    assert_eq!((funds.balance.0, funds.max_payable.0), (PRIVATE_CENTS - 1000, 0));
    // The vendor can pay its takings back to the same customer.
    network.pay_invoice(VENDOR, CUSTOMER, 1000);
}

#[test]
fn node_with_an_empty_disk_recovers_a_private_channel_without_meeting_its_peer() {
    for node in [VENDOR, CUSTOMER] {
        let mut network = start_connected_town();
        network.connect_nodes([CUSTOMER, VENDOR]);
        network.advance_time(MINUTE);
        network.pay_invoice(CUSTOMER, VENDOR, 300);
        network.advance_time(MINUTE);
        let expected = get_private_channel(&mut network, node);
        network.disconnect_nodes([CUSTOMER, VENDOR]);
        network.restart_node(node, DiskState::Empty);
        network.advance_time(5 * MINUTE);
        let channel = get_private_channel(&mut network, node);
        assert_eq!(
            (channel.phase, channel.own_balance),
            (ChannelPhase::Open, expected.own_balance)
        );
    }
}

#[test]
fn node_with_an_old_disk_recovers_a_private_channel_without_meeting_its_peer() {
    for node in [VENDOR, CUSTOMER] {
        let mut network = start_connected_town();
        let disk = network.copy_disk(node);
        network.connect_nodes([CUSTOMER, VENDOR]);
        network.advance_time(MINUTE);
        network.pay_invoice(CUSTOMER, VENDOR, 300);
        network.advance_time(MINUTE);
        let expected = get_private_channel(&mut network, node);
        network.disconnect_nodes([CUSTOMER, VENDOR]);
        // The kiosk then shows the node that its disk is old.
        network.pay_invoice(CUSTOMER, KIOSK, 100);
        network.pay_invoice(VENDOR, KIOSK, 100);
        network.restart_node(node, DiskState::Image(disk));
        network.advance_time(5 * MINUTE);
        assert_eq!(get_private_channel(&mut network, node).own_balance, expected.own_balance);
    }
}

#[test]
fn unpaid_invoice_of_an_earlier_boot_expires_without_meeting_the_private_peers() {
    let mut network = start_connected_town();
    let (id, _) = network.create_invoice(VENDOR, 100);
    network.restart_node(VENDOR, DiskState::Intact);
    network.advance_time(120 * MINUTE);
    assert_eq!(network.get_invoice_status(VENDOR, id), InvoiceStatus::Expired);
}

#[test]
fn old_disk_neither_expires_nor_resells_an_invoice_that_a_private_channel_paid() {
    let mut network = start_town(&[[KIOSK, VENDOR], [EMPLOYEE, KIOSK]]);
    network.advance_time(MINUTE);
    let (id, invoice) = network.create_invoice(VENDOR, 300);
    let disk = network.copy_disk(VENDOR);
    let request = network.build_pay_request(&invoice, None);
    assert!(matches!(network.send_payment(CUSTOMER, request).status, PaymentStatus::Saved { .. }));
    network.advance_time(Duration::from_secs(5));
    network.stop_node(CUSTOMER);
    network.restart_node(VENDOR, DiskState::Image(disk));
    network.advance_time(Duration::from_secs(20));
    let request = network.build_pay_request(&invoice, None);
    let status = network.send_payment(EMPLOYEE, request).status;
    assert!(matches!(status, PaymentStatus::Failed { .. }), "{status:?}");
    network.advance_time(120 * MINUTE);
    assert_eq!(network.get_invoice_status(VENDOR, id), InvoiceStatus::Checking);
    network.restart_node(CUSTOMER, DiskState::Intact);
    network.advance_time(60 * MINUTE);
    assert_eq!(get_private_channel(&mut network, VENDOR).own_balance.0, 300);
    assert_ne!(network.get_invoice_status(VENDOR, id), InvoiceStatus::Expired);
}

#[test]
fn repeated_id_pays_once_over_a_private_channel_after_either_end_loses_its_disk() {
    for (node, is_empty) in [(CUSTOMER, false), (CUSTOMER, true), (VENDOR, false), (VENDOR, true)] {
        let mut network = start_connected_town();
        network.advance_time(MINUTE);
        network.stop_node(KIOSK);
        network.connect_nodes([CUSTOMER, VENDOR]);
        let disk = network.copy_disk(node);
        let address = network.get_address(VENDOR);
        let request = PayRequest {
            id_use: IdUse::Unspecified,
            ..network.build_pay_request(&address, Some(300))
        };
        network.send_payment(CUSTOMER, request.clone());
        network.advance_time(MINUTE);
        assert_eq!(get_private_channel(&mut network, VENDOR).own_balance.0, 300);
        network.disconnect_nodes([CUSTOMER, VENDOR]);
        network.restart_node(KIOSK, DiskState::Intact);
        network
            .restart_node(node, if is_empty { DiskState::Empty } else { DiskState::Image(disk) });
        network.advance_time(MINUTE);
        network.send_payment(CUSTOMER, request.clone());
        network.advance_time(5 * MINUTE);
        let status = network.get_payment_status(CUSTOMER, request.id);
        assert!(matches!(status, PaymentStatus::Saved { .. }), "{node} {is_empty}: {status:?}");
        network.connect_nodes([CUSTOMER, VENDOR]);
        network.advance_time(MINUTE);
        assert_eq!(network.probe_funds(VENDOR).balance.0, DEPOSIT_CENTS + 300);
    }
}

#[test]
fn dormant_private_channel_closes_at_the_ledger_with_the_newest_state() {
    for (closer, old_node) in
        [(CUSTOMER, CUSTOMER), (CUSTOMER, VENDOR), (VENDOR, VENDOR), (VENDOR, CUSTOMER)]
    {
        let mut network = start_town(&[[KIOSK, VENDOR]]);
        network.advance_time(MINUTE);
        let disk = network.copy_disk(old_node);
        network.pay_invoice(CUSTOMER, VENDOR, 300);
        network.advance_time(MINUTE);
        network.restart_node(CUSTOMER + VENDOR - old_node, DiskState::Intact);
        network.restart_node(old_node, DiskState::Image(disk));
        [CUSTOMER, VENDOR].into_iter().for_each(|node| network.set_ledger_reachable(node, true));
        let id = get_private_channel(&mut network, closer).id;
        network
            .send_request(closer, Request::CloseChannel { id, mode: CloseMode::Cooperative })
            .unwrap();
        network.advance_time(120 * MINUTE);
        let keys = [CUSTOMER, VENDOR].map(|node| network.get_info(node).key);
        let balances = keys.map(|key| network.ledger.get_balance(&key).0);
        assert_eq!(balances, [PRIVATE_CENTS - 300, 300], "{closer} closes, {old_node} is old");
    }
}

/// Returns the history of the vendor's payments to `payee`, a minute after it was first asked.
fn verify_sent_history(network: &mut TestNetwork, payee: NodeKey) -> HistoryState {
    network.send_request(VENDOR, Request::GetKnownChannelHistory { payee }).unwrap();
    network.advance_time(MINUTE);
    match network.send_request(VENDOR, Request::GetKnownChannelHistory { payee }) {
        Ok(Response::HistoryState(state)) => state,
        response => panic!("expected a history state, and got {response:?}"),
    }
}

#[test]
fn question_about_the_history_resumes_the_private_channels() {
    let mut network = start_connected_town();
    let customer = network.get_info(CUSTOMER).key;
    assert_eq!(verify_sent_history(&mut network, customer), HistoryState::Complete);
}

#[test]
fn absent_private_peer_does_not_hold_up_the_history_of_another_payee() {
    let mut network = start_connected_town();
    let [customer, employee] = [CUSTOMER, EMPLOYEE].map(|node| network.get_info(node).key);
    network.stop_node(CUSTOMER);
    assert_eq!(verify_sent_history(&mut network, employee), HistoryState::Complete);
    assert_eq!(verify_sent_history(&mut network, customer), HistoryState::Unverified);
}
