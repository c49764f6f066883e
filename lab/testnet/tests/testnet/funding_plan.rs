//! A payment closes only the reservations that its probed routes need.

use std::time::Duration;

use meshpay_node::api::Request;
use meshpay_protocol::{Amount, PaymentStatus, ReservationPhase};
use meshpay_testnet::{DEPOSIT_CENTS, FEE_CENTS, NodeIndex, Setup, TestNetwork};

const PAYER: NodeIndex = 0;

fn start_network(node_count: usize, channels: &[[NodeIndex; 2]]) -> TestNetwork {
    Setup { links: channels.to_vec(), ..Setup::create(node_count, channels) }.start()
}

/// Lists the payees of the payer's open reservations.
fn list_reserved_payees(network: &mut TestNetwork) -> Vec<NodeIndex> {
    let views = network.list_reservations(PAYER);
    let is_reserved = |node: &NodeIndex| {
        let key = network.get_info(*node).key;
        views.iter().any(|view| view.peer == key && view.phase == ReservationPhase::Open)
    };
    (0..6).filter(is_reserved).collect()
}

#[test]
fn payment_closes_only_the_reservation_on_the_channel_of_its_route() {
    let mut network = start_network(6, &[[PAYER, 1], [1, 2], [1, 3], [PAYER, 4], [4, 5]]);
    let reserved_cents = network.prepare_reservation(PAYER, 2);
    network.prepare_reservation(PAYER, 5);
    network.pay_invoice(4, PAYER, DEPOSIT_CENTS / 2);
    network.pay_invoice(PAYER, 3, DEPOSIT_CENTS - reserved_cents / 2);
    assert_eq!(list_reserved_payees(&mut network), [5]);
}

#[test]
fn payment_closes_no_more_reservations_than_it_needs() {
    let mut network = start_network(6, &[[PAYER, 1], [1, 2], [1, 3], [1, 4], [1, 5]]);
    // Otherwise the wallet's next plan takes the other reservations back for its empty balance.
    network.send_request(PAYER, Request::SetAutomaticReservations { is_enabled: false }).unwrap();
    let reserved_cents = [2, 3, 4].map(|vendor| network.prepare_reservation(PAYER, vendor));
    let free_cents = network.get_info(PAYER).funds.max_sendable.0;
    network.pay_invoice(PAYER, 5, free_cents);
    assert_eq!(list_reserved_payees(&mut network), [2, 3, 4]);
    network.pay_invoice(PAYER, 5, reserved_cents[0] / 2);
    assert_eq!(list_reserved_payees(&mut network).len(), 2);
}

#[test]
fn split_takes_the_money_of_a_reservation_beside_a_narrow_route() {
    let mut network = start_network(6, &[[PAYER, 1], [1, 2], [1, 3], [PAYER, 4], [4, 3], [4, 5]]);
    network.pay_invoice(4, 3, DEPOSIT_CENTS - 1000);
    let reserved_cents = network.prepare_reservation(PAYER, 2);
    assert!(reserved_cents > 500, "the payment must need the reservation of {reserved_cents}");
    let payment = network.pay_invoice(PAYER, 3, DEPOSIT_CENTS + 500);
    let PaymentStatus::Saved { path: Some(path), .. } = payment.status else { unreachable!() };
    assert_eq!((path.part_count, path.fee), (2, Amount(2 * FEE_CENTS)));
}

#[test]
fn payment_that_cannot_arrive_closes_nothing() {
    // Node 3 is full, node 4 is silent, node 5 has no channel, and node 2 costs a fee.
    let channels = [[PAYER, 1], [1, 2], [1, 3], [1, 4]];
    let links = [&channels[..], &[[1, 5]]].concat();
    let mut network = Setup { links, ..Setup::create(6, &channels) }.start();
    network.pay_invoice(1, 3, DEPOSIT_CENTS / 2);
    let cents = DEPOSIT_CENTS - network.prepare_reservation(PAYER, 2) / 2;
    let views = network.list_reservations(PAYER);
    for (payee, max_fee) in [(3, None), (4, None), (5, None), (2, Some(Amount::ZERO))] {
        let (_, invoice) = network.create_invoice(payee, cents);
        network.set_overloaded(4, payee == 4);
        let mut request = network.build_pay_request(&invoice, None);
        request.max_fee = max_fee;
        let status = network.send_payment(PAYER, request).status;
        assert!(matches!(status, PaymentStatus::Failed(..)), "{status:?} at node {payee}");
        network.advance_time(Duration::from_secs(1));
        assert_eq!(network.list_reservations(PAYER), views, "the payee is node {payee}");
    }
}

#[test]
fn payment_takes_reserved_money_while_its_lock_waits_for_a_silent_relay() {
    let channels = [[PAYER, 1], [1, 2], [1, 3], [PAYER, 4], [4, 3], [4, 5]];
    let links = [&channels[..], &[[PAYER, 3]]].concat();
    let mut network = Setup { links, ..Setup::create(6, &channels) }.start();
    let cents = DEPOSIT_CENTS - network.prepare_reservation(PAYER, 2) / 2;
    network.set_overloaded(4, true);
    let start = network.get_now().monotonic;
    network.pay_invoice(PAYER, 3, cents);
    assert!(network.get_now().monotonic - start < Duration::from_secs(5));
}

#[test]
fn quote_and_payment_take_reserved_money_beside_a_channel_peer_that_has_just_failed() {
    for is_silent in [false, true] {
        let mut network = Setup::create(5, &[[1, 2], [2, 3], [2, 4], [1, 0], [0, 4]]).start();
        let cents = DEPOSIT_CENTS - network.prepare_reservation(1, 3) / 2;
        let (_, invoice) = network.create_invoice(4, cents);
        network.pay_invoice(1, 0, 1);
        if is_silent {
            network.set_link_cut([0, 1], true)
        } else {
            network.stop_node(0)
        }
        let quote = network.request_quote(1, &invoice, None, None);
        assert_eq!(quote.map(|it| it.fee), Ok(Amount(FEE_CENTS)));
        let request = network.build_pay_request(&invoice, None);
        let status = network.send_payment(1, request).status;
        assert!(matches!(status, PaymentStatus::Saved { .. }), "{status:?}");
    }
}
